//! The scripted cases that need a crash, a lost reply or a damaged file.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use userseq_formats::Format;
use userseq_model::OwnedId;
use userseq_testkit::cases::{create_schema, expect_event_count, parse_events};
use userseq_testkit::cluster::LocalCluster;
use userseq_testkit::{CommitKind, TestDataset};

use crate::BINARY;
use crate::dataset::{ClusterDataset, encode_events, get_shared_cluster};

/// Kills the only node, calls `change_disk` with its data directory, and restarts it.
fn crash_node(dataset: &mut ClusterDataset, change_disk: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let cluster = Arc::get_mut(&mut dataset.cluster).context("the cluster is shared")?;
    cluster.kill_node(0)?;
    change_disk(&cluster.nodes[0].data_dir)?;
    cluster.restart_node(0)
}

/// Copies the files of `source` into `target`, and keeps the other files of `target`.
fn overlay_directory(source: &Path, target: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-R").arg(source.join(".")).arg(target).status()?;
    ensure!(status.success(), "cannot copy {} to {}", source.display(), target.display());
    Ok(())
}

#[test]
fn a_repeated_swap_doubles_nothing() -> Result<()> {
    let dataset = &mut ClusterDataset::create(Arc::new(LocalCluster::start(Path::new(BINARY), 1)?), 0)?;
    let (schema, copy) = (create_schema(), dataset.cluster.directory().join("before_swap"));
    for event in parse_events("user", "V@1 V@2 V@3") {
        dataset.commit(&schema, CommitKind::Live, &[event])?;
    }
    expect_event_count(dataset, 3)?;
    crash_node(dataset, |directory| overlay_directory(directory, &copy))?;
    expect_event_count(dataset, 3)?;
    dataset.compact(&schema)?;
    // The disk now has the new base beside the delta, and metadata that has not retired the delta.
    crash_node(dataset, |directory| overlay_directory(&copy, directory))?;
    for _ in 0..2 {
        expect_event_count(dataset, 3)?;
        dataset.compact(&schema)?;
        expect_event_count(dataset, 3)?;
        crash_node(dataset, |_| Ok(()))?;
    }
    expect_event_count(dataset, 3)
}

#[test]
fn a_retry_after_many_batches_and_a_swap_counts_once() -> Result<()> {
    const OTHER_BATCH_COUNT: u64 = 10_000;
    let (dataset, schema) = (&mut ClusterDataset::create(get_shared_cluster()?, 0)?, create_schema());
    dataset.put_schema(&schema)?;
    let mut events = parse_events("user", "V@1 V@2");
    events[1].event_id = OwnedId::MISSING;
    let body = encode_events(&schema, &events, Format::Ndjson)?;
    let lost_reply = dataset.send_body(Format::Ndjson, body.clone(), Some("first"))?;

    let other_batches = futures::stream::iter(0..OTHER_BATCH_COUNT).map(|index| {
        let body = format!("user_id,timestamp,event_type,event_id\nuser,2025-06-01T00:00:00Z,click,{index}\n");
        dataset.client.send_events(&dataset.name, Format::Csv.content_type(), body.into(), None)
    });
    dataset.runtime.block_on(other_batches.buffer_unordered(128).try_collect::<Vec<_>>())?;
    dataset.compact(&schema)?;

    assert_eq!(dataset.send_body(Format::Ndjson, body.clone(), Some("first"))?, lost_reply);
    // Once its key has expired, a retry is a new commit of the same identities.
    assert!(dataset.send_body(Format::Ndjson, body, None)?.sequence > lost_reply.sequence);
    expect_event_count(dataset, OTHER_BATCH_COUNT + 2)
}

#[test]
fn a_cut_off_last_line_is_an_error_that_names_the_row() -> Result<()> {
    let dataset = &mut ClusterDataset::create(get_shared_cluster()?, 0)?;
    dataset.put_schema(&create_schema())?;
    let body = "user_id,event_type,timestamp\nuser,click,1748736001\nuser,click,1748736002\nuser,click,17487";
    let outcomes =
        [dataset.send_body(Format::Csv, body.into(), None), dataset.load_bodies(vec![(Format::Csv, body.into())])];
    for outcome in outcomes {
        let message = format!("{:#}", outcome.expect_err("the last timestamp reads as 1970"));
        assert!(["row 4", "timestamp", "17487"].iter().all(|part| message.contains(part)), "{message}");
    }
    dataset.commit(&create_schema(), CommitKind::Live, &parse_events("user", "V@5"))?;
    expect_event_count(dataset, 1)
}
