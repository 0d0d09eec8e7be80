//! Collects the [`DatasetStatus`] from one replica of each partition.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_catalog::{DatasetId, Sequence};
use userseq_model::{DatasetStatus, DeclaredKey, HashRange, LiveDuplicates, RepeatedIds, Result};
use userseq_runtime::Request;

use crate::Node;
use crate::partition_scan::{PartitionScanner, call_partitions};

/// About the number of events in a sample, unless that leaves a partition fewer than [`MIN_PARTITION_SAMPLE_COUNT`].
const SAMPLE_EVENT_COUNT: u64 = 10_000_000;
const MIN_PARTITION_SAMPLE_COUNT: u64 = 100_000;

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadDatasetStatus {
    dataset_id: DatasetId,
    range: HashRange,
    sequence: Sequence,
    key: DeclaredKey,
    max_event_count: u64,
}

impl Request for ReadDatasetStatus {
    const SERVICE: &'static str = "replica.read_dataset_status";
    type Response = Result<(LiveDuplicates, Vec<RepeatedIds>)>;
}

impl PartitionScanner {
    pub async fn read_dataset_status(
        self: Arc<Self>,
        request: ReadDatasetStatus,
    ) -> <ReadDatasetStatus as Request>::Response {
        let ReadDatasetStatus { dataset_id, range, sequence, key, max_event_count } = request;
        let scans = self.scan_stores((dataset_id, range, sequence), move |snapshot, range| {
            snapshot.count_repeated_ids(range, &key, max_event_count)
        });
        let repeated_ids = scans.await?;
        Ok((self.replicas.sum_live_duplicates(dataset_id, range), repeated_ids))
    }
}

impl Node {
    /// Returns the status of a dataset after every acknowledged commit. Unless it `checks_all_events`, it checks the ids of
    /// a sample of users.
    pub async fn get_dataset_status(&self, dataset_name: &str, checks_all_events: bool) -> Result<DatasetStatus> {
        let dataset = self.refresh_dataset(dataset_name).await?;
        self.wait_until_published(self.catalog().get_state().last_sequence).await?;
        let state = self.catalog().get_state();
        let sample_count = SAMPLE_EVENT_COUNT / state.placement.partitions.len().max(1) as u64;
        let max_event_count = if checks_all_events { u64::MAX } else { sample_count.max(MIN_PARTITION_SAMPLE_COUNT) };
        let (dataset_id, sequence) = (dataset.id, state.published.sequence);
        let create_request = |range| ReadDatasetStatus {
            dataset_id,
            range,
            sequence,
            key: dataset.identity.key.clone(),
            max_event_count,
        };
        let mut status = DatasetStatus { snapshot: sequence.0, ..DatasetStatus::default() };
        for (live_duplicates, repeated_ids) in call_partitions(&self.context, &state, create_request).await? {
            status.live_duplicates.add(&live_duplicates);
            repeated_ids.into_iter().for_each(|counts| status.repeated_ids.add(counts));
        }
        status.warnings.extend(status.live_duplicates.format_warning());
        status.warnings.extend(status.repeated_ids.format_warning());
        Ok(status)
    }
}
