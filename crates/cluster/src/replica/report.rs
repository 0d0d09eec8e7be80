//! Reports the progress of the replicas to the catalog.
//!
//! Invariant: a report holds for every dataset, including those that this node has not heard of. Its sequences are
//! capped at the newest epoch of the state from which the datasets were listed, and later datasets are empty there.

use std::sync::Arc;

use tokio::time::Instant;
use userseq_catalog::{CatalogState, Dataset, Progress, RangeProgress};
use userseq_model::{HashRange, Result};

use super::state::{Phase, ReplicaKey};
use super::{Replicas, Table};
use crate::status::ReadProgress;

impl Replicas {
    pub(super) async fn report_progress(self: Arc<Self>) {
        let (mut replica_changes, mut catalog_changes) = (self.changes.subscribe(), self.context.watch_changes());
        let mut disk_reading: Option<(Instant, u64)> = None;
        loop {
            tokio::select! {
                biased;
                _ = replica_changes.changed() => {}
                _ = catalog_changes.changed() => {}
            }
            let max_age = self.context.config.catalog.epoch_interval;
            let (_, available_bytes) = match disk_reading.filter(|(read_time, _)| read_time.elapsed() < max_age) {
                Some(reading) => reading,
                None => match self.context.read_available_bytes().await {
                    Ok(available_bytes) => *disk_reading.insert((Instant::now(), available_bytes)),
                    Err(_) => return,
                },
            };
            if self.is_started() {
                self.context.catalog.report_progress(self.describe_progress(available_bytes));
            }
        }
    }

    pub async fn serve_progress(self: Arc<Self>, _: ReadProgress) -> Result<Progress> {
        Ok(self.describe_progress(self.context.read_available_bytes().await?))
    }

    fn describe_progress(&self, available_bytes: u64) -> Progress {
        let (table, state) = (self.get_table(), self.context.catalog.get_state());
        let partitions = table.placement.partitions.iter();
        let partitions = partitions.filter(|partition| partition.is_stored_on(self.context.node_id()));
        let ranges = partitions.map(|partition| describe_range(&state, &table, partition.range)).collect();
        Progress { placement_version: table.placement.version, ranges, available_bytes }
    }
}

fn describe_range(state: &CatalogState, table: &Table, range: HashRange) -> RangeProgress {
    let mut progress = RangeProgress {
        range,
        applied_sequence: state.closed_sequence,
        durable_sequence: state.closed_sequence,
        event_count: 0,
        byte_count: 0,
        is_recovering: false,
    };
    let mut has_recovered_data = false;
    for dataset in state.datasets.values() {
        let replica = table.replicas.get(&ReplicaKey { dataset_id: dataset.id, range });
        has_recovered_data |= add_dataset(&mut progress, state, dataset, replica.map(|replica| replica.get_phase()));
    }
    if progress.is_recovering && !has_recovered_data {
        // Nothing here needs the log yet, and a replica that cannot recover must not hold the floor forever.
        progress.durable_sequence = 0;
    }
    progress
}

/// Lowers `progress` to what holds for `dataset`. Returns whether it has a store or a copy that needs the log.
fn add_dataset(progress: &mut RangeProgress, state: &CatalogState, dataset: &Dataset, phase: Option<Phase>) -> bool {
    let (applied_sequence, durable_sequence) = match &phase {
        Some(Phase::Serving(store)) => {
            let statistics = store.statistics();
            progress.event_count += statistics.event_count;
            progress.byte_count += statistics.disk_bytes + statistics.memory_bytes;
            (store.applied_sequence(), store.durable_sequence())
        }
        Some(Phase::Copying(sequence)) => (0, *sequence),
        None if dataset.created_sequence >= state.log_floor => (0, 0),
        Some(Phase::Waiting) | None => {
            progress.is_recovering = true;
            progress.applied_sequence = 0;
            return false;
        }
    };
    progress.is_recovering |= matches!(phase, Some(Phase::Copying(_)));
    progress.applied_sequence = progress.applied_sequence.min(applied_sequence.max(dataset.created_sequence));
    progress.durable_sequence = progress.durable_sequence.min(durable_sequence.max(dataset.created_sequence));
    true
}
