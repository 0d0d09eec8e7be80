//! A load keeps the stored values of the columns that its files lack, on every replica.

use std::ops::Range;

use userseq_catalog::{LoadId, LoadPart, SealLoad};
use userseq_cluster::SliceAddress;
use userseq_model::EventBatch;

use crate::harness::{Cluster, DATASET, create_batch, create_config, create_schema, encode_slice, retry};

fn create_batch_without_columns(event_ids: Range<i64>) -> EventBatch {
    EventBatch { properties: Vec::new(), ..create_batch(event_ids, 0) }
}

#[tokio::test(start_paused = true)]
async fn a_sealed_load_keeps_the_values_of_the_commits_before_its_own() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..300).await;
    let batches = vec![create_batch_without_columns(100..600), create_batch(0..150, -7)];
    let load_id = cluster.node(0).begin_load(DATASET, None).await.unwrap().load_id;
    cluster.stage_part(0, load_id, 0, 1, &batches).await;
    cluster.node(0).catalog().propose(SealLoad { load_id: LoadId(load_id) }).await.unwrap();
    cluster.ingest(1, 250..400).await;
    cluster.check_events().await;
    // This node prepares the load again, at another snapshot than the others.
    cluster.cut_power(2).await;
    cluster.load(1, 200..450).await;
    cluster.ingest(1, 420..500).await;
    cluster.commit_load(0, (load_id, batches)).await;
    cluster.start_node(2).await;
    cluster.wait_until_healthy().await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_column_of_the_last_row_of_a_part_clears_values_in_every_partition() {
    let mut config = create_config();
    config.settings.staged_merge_file_count = 4;
    let mut cluster = Cluster::start(6, config).await;
    cluster.ingest(0, 0..1000).await;
    // This node copies the columns with the merged rows of a peer.
    cluster.cut_power(5).await;
    let load_id = retry(async || cluster.node(0).begin_load(DATASET, None).await).await.load_id;
    let create_slices = |first_id: i64| {
        (0..20).map(move |index| first_id + 20 * index).map(|id| create_batch_without_columns(id..id + 20))
    };
    let mut parts =
        [Vec::from_iter(create_slices(0).chain([create_batch(400..401, -1)])), create_slices(500).collect()];
    for (batches, part) in parts.iter().zip(0..) {
        let (node, mut event_count) = (cluster.node(0), 0);
        for (batch, slice_index) in batches.iter().zip(0..) {
            let address = SliceAddress { part, attempt: 1, slice_index };
            event_count +=
                retry(async || node.add_parsed_slice(load_id, address, encode_slice(batch), &create_schema()).await)
                    .await;
        }
        let finished_part = LoadPart { attempt: 1, slice_count: batches.len() as u32, event_count };
        retry(async || node.finish_load_part(load_id, part, finished_part).await).await;
    }
    parts[0].iter_mut().for_each(|batch| batch.file_columns = std::sync::Arc::new(["version".to_owned()].into()));
    cluster.start_node(5).await;
    cluster.commit_load(0, (load_id, parts.concat())).await;
    cluster.wait_until_healthy().await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn the_status_counts_each_dropped_correction_once_while_a_node_is_down() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.load(0, 0..100).await;
    cluster.ingest(0, 60..130).await;
    cluster.cut_power(2).await;
    let status = retry(async || cluster.node(0).get_dataset_status(DATASET, false).await).await;
    assert_eq!((status.live_duplicates.correction_count, status.repeated_ids.checked_event_count), (40, 130));
}
