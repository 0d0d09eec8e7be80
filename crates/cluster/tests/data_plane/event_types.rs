//! What counts against the limit of 10,000 event types.

use std::ops::Range;

use userseq_cluster::SliceAddress;
use userseq_model::{ErrorCode, EventBatch, RESTORE_KEY_PREFIX};
use userseq_reference::{Commit, CommitKind};

use crate::harness::*;
use crate::ingest::create_typed_batch;

/// Begins a load and stages one part for each of `type_ranges`. Returns the id of the load and its rows.
async fn stage_types(
    cluster: &Cluster,
    key: Option<&str>,
    type_ranges: impl IntoIterator<Item = Range<i64>>,
) -> (u64, Vec<EventBatch>) {
    let load_id = retry(async || cluster.node(0).begin_load(DATASET, key).await).await.load_id;
    let batches = Vec::from_iter(type_ranges.into_iter().map(create_typed_batch));
    for (batch, part) in batches.chunks(1).zip(0..) {
        cluster.stage_part(0, load_id, part, 1, batch).await;
    }
    (load_id, batches)
}

async fn ingest_types(cluster: &mut Cluster, type_range: Range<i64>, key: &str) -> Result<(), ErrorCode> {
    let batches = vec![create_typed_batch(type_range)];
    let receipt = cluster.node(0).ingest(DATASET, batches.clone(), Some(key)).await.map_err(|error| error.code)?;
    cluster.commits.push(Commit { sequence: receipt.sequence.0, kind: CommitKind::Live, batches });
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_restore_may_exceed_the_limit_and_its_events_can_be_written_again() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let restore = stage_types(&cluster, Some(&format!("{RESTORE_KEY_PREFIX}1")), [0..6_000, 6_000..10_200]).await;
    cluster.commit_load(1, restore).await;
    let reload = stage_types(&cluster, None, [0..6_000, 6_000..10_100]).await;
    cluster.commit_load(0, reload).await;
    assert_eq!(ingest_types(&mut cluster, 10_100..10_201, "new").await, Err(ErrorCode::TooLarge));
    assert_eq!(ingest_types(&mut cluster, 10_100..10_200, "stored").await, Ok(()));
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_load_whose_key_only_resembles_that_of_a_restore_has_the_ordinary_limit() {
    let cluster = Cluster::start(1, create_config()).await;
    let (node, slice) = (cluster.node(0), encode_slice(&create_typed_batch(0..10_200)));
    for (suffix, fingerprint) in [("monday", None), ("2026-11-01", None), ("20261101", Some(7))] {
        let key = format!("{RESTORE_KEY_PREFIX}{suffix}");
        let load = retry(async || node.begin_load_of_input(DATASET, Some(&key), fingerprint, None).await).await;
        let address = SliceAddress { part: 0, attempt: 1, slice_index: 0 };
        let outcome = node.add_load_slice(load.load_id, address, slice.clone()).await;
        assert_eq!(outcome.map_err(|error| error.code), Err(ErrorCode::TooLarge), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_types_of_uncommitted_writes_do_not_count_against_others() {
    let mut cluster = Cluster::start(1, create_config()).await;
    let (aborted_load_id, _) = stage_types(&cluster, None, [100_000..105_000, 105_000..110_000]).await;
    cluster.node(0).abort_load(aborted_load_id).await.unwrap();
    let (open_load_id, _) = stage_types(&cluster, None, [200_000..205_000, 205_000..209_950]).await;
    assert_eq!(ingest_types(&mut cluster, 0..20, "first").await, Ok(()));
    assert_eq!(ingest_types(&mut cluster, 300_000..309_980, "first").await, Err(ErrorCode::Conflict));
    let load = stage_types(&cluster, None, [20..50, 50..100]).await;
    cluster.commit_load(0, load).await;
    assert_eq!(cluster.node(0).commit_load(open_load_id).await.unwrap_err().code, ErrorCode::TooLarge);
    cluster.check_events().await;
}
