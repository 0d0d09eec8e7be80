//! The staged files of a load: their number, their merges, and damage to them.

use std::time::Duration;

use userseq_catalog::LoadPart;
use userseq_cluster::{NodeConfig, SliceAddress};
use userseq_model::{EventBatch, PropertyType, Schema};

use crate::harness::{Cluster, DATASET, create_batch, create_config, create_schema, encode_slice, retry};

const PART_COUNT: u32 = 3;
const SLICES_PER_PART: u32 = 40;
const MERGE_FILE_COUNT: usize = 4;

fn create_merging_config() -> NodeConfig {
    let mut config = create_config();
    config.settings.staged_merge_file_count = MERGE_FILE_COUNT;
    config.settings.max_load_job_bytes = 64 << 10;
    config
}

/// Stages slices that overlap each other, last first and each also with a discarded attempt, and one in five twice.
/// Returns the load, with its batches in input order, and the most files that node 0 had.
async fn stage_out_of_order(cluster: &Cluster) -> ((u64, Vec<EventBatch>), usize) {
    let node = cluster.node(0);
    let (load_id, mut max_file_count) = (node.begin_load(DATASET, None).await.unwrap().load_id, 0);
    let create_slice_batch = |part: u32, slice_index: u32| {
        let position = i64::from(part * SLICES_PER_PART + slice_index);
        create_batch(position % 50 * 20..position % 50 * 20 + 45, position)
    };
    for (slice_index, part) in
        (0..SLICES_PER_PART).rev().flat_map(|index| (0..PART_COUNT).map(move |part| (index, part)))
    {
        let slice = encode_slice(&create_slice_batch(part, slice_index));
        let mut attempts = vec![(2, encode_slice(&create_batch(5000..5010, -1))), (1, slice.clone())];
        attempts.extend(slice_index.is_multiple_of(5).then_some((1, slice)));
        for (attempt, slice) in attempts {
            let address = SliceAddress { part, attempt, slice_index };
            retry(async || node.add_load_slice(load_id, address, slice.clone()).await).await;
            max_file_count = max_file_count.max(cluster.list_files(0, "slices/").len());
        }
    }
    for part in 0..PART_COUNT {
        let finished_part =
            LoadPart { attempt: 1, slice_count: SLICES_PER_PART, event_count: 45 * u64::from(SLICES_PER_PART) };
        retry(async || node.finish_load_part(load_id, part, finished_part).await).await;
    }
    let batches =
        (0..PART_COUNT).flat_map(|part| (0..SLICES_PER_PART).map(move |index| create_slice_batch(part, index)));
    ((load_id, batches.collect()), max_file_count)
}

#[tokio::test(start_paused = true)]
async fn many_slices_stage_into_few_files_and_keep_their_input_order() {
    for node_count in [1, 6] {
        let mut cluster = Cluster::start(node_count, create_merging_config()).await;
        let (load, max_file_count) = stage_out_of_order(&cluster).await;
        assert!(max_file_count <= 40, "264 slices took {max_file_count} files");
        cluster.cut_power(0).await;
        cluster.start_node(0).await;
        cluster.commit_load(0, load).await;
        cluster.check_events().await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_and_missed_rows_are_copied_from_the_merged_files_of_a_peer() {
    let mut cluster = Cluster::start(3, create_merging_config()).await;
    cluster.cut_power(2).await;
    let (load, _) = stage_out_of_order(&cluster).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    for path in cluster.list_files(1, "slices/") {
        cluster.disks[1].corrupt_byte(&path, 700).unwrap();
    }
    cluster.start_node(2).await;
    cluster.commit_load(0, load).await;
    cluster.wait_until_healthy().await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn the_type_of_a_discarded_attempt_reaches_neither_merged_slices_nor_the_dataset() {
    let mut cluster = Cluster::start(3, create_merging_config()).await;
    let node = cluster.node(0);
    let load_id = node.begin_load(DATASET, None).await.unwrap().load_id;
    let wider_schema = Schema::with_properties([("version", PropertyType::Decimal)]).unwrap();
    let batches = Vec::from_iter((0..SLICES_PER_PART.into()).map(|index| create_batch(index..index + 1, 1)));
    for (batch, slice_index) in batches.iter().zip(0..) {
        let wider_batch = EventBatch::from_events(&wider_schema, &Vec::from_iter(batch.iter_events()));
        for (attempt, batch) in [(2, &wider_batch), (1, batch)] {
            let address = SliceAddress { part: 0, attempt, slice_index };
            retry(async || node.add_load_slice(load_id, address, encode_slice(batch)).await).await;
        }
    }
    let part = LoadPart { attempt: 1, slice_count: SLICES_PER_PART, event_count: SLICES_PER_PART.into() };
    node.finish_load_part(load_id, 0, part).await.unwrap();
    cluster.commit_load(0, (load_id, batches)).await;
    cluster.check_events().await;
    assert_eq!(cluster.node(0).get_dataset(DATASET).await.unwrap().schema, create_schema());
}
