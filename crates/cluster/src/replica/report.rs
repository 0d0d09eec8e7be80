//! Reports the progress of the replicas to the catalog.
//!
//! Invariant: a report holds for every dataset, including those that this node has not heard of. Its sequences are
//! capped at the newest epoch of the state from which the datasets were listed, and later datasets are empty there.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use userseq_catalog::{CatalogState, Progress, RangeProgress};
use userseq_model::{HashRange, Result};
use userseq_storage::StoreStatistics;

use super::state::ReplicaKey;
use super::{Replicas, Table};
use crate::status::ReadProgress;

/// Replicas finish an epoch at nearly the same time. One report covers all that finish within this interval.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(5);
/// A report reads every store, so a node with many reports less often.
const REPORT_INTERVAL_PER_STORE: Duration = Duration::from_micros(30);

/// The sums from which each store derives its share of the node's memory.
#[derive(Default)]
pub(super) struct StoreTotals {
    pub event_count: u64,
    pub unflushed_store_count: usize,
}

impl Replicas {
    pub(super) async fn report_progress(self: Arc<Self>) {
        let mut disk_reading: Option<(Instant, u64)> = None;
        loop {
            let (replica_change, catalog_change) = (self.changes.notified(), self.context.watch_next_change());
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
            let stores = self.list_store_statistics();
            self.context.set_unflushed_bytes(stores.iter().map(|store| store.memory_bytes).sum());
            *self.totals.lock() = StoreTotals {
                event_count: stores.iter().map(|store| store.event_count).sum(),
                unflushed_store_count: stores.iter().filter(|store| store.memory_bytes > 0).count(),
            };
            tokio::time::sleep(MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_STORE * stores.len() as u32)).await;
            tokio::select! {
                biased;
                () = replica_change => {}
                () = catalog_change => {}
            }
        }
    }

    pub fn list_store_statistics(&self) -> Vec<StoreStatistics> {
        self.get_table().replicas.values().filter_map(|replica| Some(replica.get_store()?.statistics())).collect()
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
    for dataset in state.datasets.values() {
        let replica = table.replicas.get(&ReplicaKey { dataset_id: dataset.id, range });
        let (mut applied_sequence, mut durable_sequence) = (dataset.created_sequence, dataset.created_sequence);
        match replica.and_then(|replica| replica.get_store()) {
            Some(store) => {
                let statistics = store.statistics();
                progress.event_count += statistics.event_count;
                progress.byte_count += statistics.disk_bytes + statistics.memory_bytes;
                applied_sequence = applied_sequence.max(store.applied_sequence());
                durable_sequence = durable_sequence.max(store.durable_sequence());
            }
            // The store of a new dataset is about to be created.
            None if replica.is_none() && dataset.created_sequence >= state.log_floor => {}
            None => progress.is_recovering = true,
        }
        progress.applied_sequence = progress.applied_sequence.min(applied_sequence);
        progress.durable_sequence = progress.durable_sequence.min(durable_sequence);
    }
    progress
}
