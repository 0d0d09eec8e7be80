//! Reports the progress of the replicas to the catalog.
//!
//! Invariant: a report holds for every dataset, including those that this node has not heard of. Its sequences are
//! capped at the newest epoch of the state from which the datasets were listed, and later datasets are empty there.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use userseq_catalog::{CatalogState, Dataset, Progress, RangeProgress};
use userseq_model::{HashRange, Result};

use super::Replicas;
use super::state::Replica;
use crate::status::ReadProgress;

/// Replicas finish an epoch at nearly the same time. One report covers all that finish within this interval.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(5);
/// A report reads every store, so a node with many reports less often.
const REPORT_INTERVAL_PER_STORE: Duration = Duration::from_micros(50);

/// The sums from which each store derives its share of the node's memory.
#[derive(Default)]
pub(super) struct StoreTotals {
    pub event_count: u64,
    pub unflushed_bytes: u64,
    pub unflushed_store_count: usize,
}

pub(super) async fn report_progress(replicas: Arc<Replicas>) {
    let mut disk_reading: Option<(Instant, u64)> = None;
    loop {
        let (replica_change, catalog_change) = (replicas.changes.notified(), replicas.context.watch_next_change());
        let max_age = replicas.context.config.catalog.epoch_interval;
        let (_, available_bytes) = match disk_reading.filter(|(read_time, _)| read_time.elapsed() < max_age) {
            Some(reading) => reading,
            None => match replicas.context.read_available_bytes().await {
                Ok(available_bytes) => *disk_reading.insert((Instant::now(), available_bytes)),
                Err(_) => return,
            },
        };
        let available_bytes = replicas.context.subtract_disk_reserve(available_bytes);
        let (is_started, (progress, totals)) = (replicas.is_started(), describe_progress(&replicas, available_bytes));
        if is_started {
            replicas.context.catalog.report_progress(progress);
        }
        replicas.context.set_unflushed_bytes(totals.unflushed_bytes);
        *replicas.totals.lock() = totals;
        let store_count = replicas.get_table().replicas.len() as u32;
        let next_report_time = Instant::now() + MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_STORE * store_count);
        tokio::select! {
            biased;
            () = replica_change => {}
            () = catalog_change => {}
        }
        tokio::time::sleep_until(next_report_time).await;
    }
}

pub(crate) async fn serve_progress(replicas: Arc<Replicas>, _: ReadProgress) -> Result<Progress> {
    Ok(describe_progress(&replicas, replicas.context.read_available_bytes().await?).0)
}

fn describe_progress(replicas: &Replicas, available_bytes: u64) -> (Progress, StoreTotals) {
    let (table, state, mut totals) =
        (replicas.get_table(), replicas.context.catalog.get_state(), StoreTotals::default());
    let mut ranges = Vec::from_iter(table.stored_ranges.iter().map(|&range| RangeProgress {
        range,
        applied_sequence: state.closed_sequence,
        durable_sequence: state.closed_sequence,
        event_count: 0,
        byte_count: 0,
        is_recovering: false,
    }));
    for dataset in state.datasets.values() {
        // The table has a replica of a dataset for every one of its ranges, or for none.
        let mut replicas = table.iter_replicas(dataset.id, HashRange::FULL);
        for progress in &mut ranges {
            let replica = replicas.next().filter(|replica| replica.key.range == progress.range);
            add_replica(&state, dataset, replica.map(Arc::as_ref), progress, &mut totals);
        }
    }
    let incomplete_ranges = replicas.context.incomplete_ranges.lock().clone();
    (Progress { placement_version: table.placement.version, ranges, available_bytes, incomplete_ranges }, totals)
}

fn add_replica(
    state: &CatalogState,
    dataset: &Dataset,
    replica: Option<&Replica>,
    progress: &mut RangeProgress,
    totals: &mut StoreTotals,
) {
    let (mut applied_sequence, mut durable_sequence) = (dataset.created_sequence, dataset.created_sequence);
    match replica.and_then(Replica::get_store).filter(|store| store.has_history(state)) {
        Some(store) => {
            let (event_count, memory_bytes) = (store.estimate_event_count(), store.count_memory_bytes());
            progress.event_count += event_count;
            progress.byte_count += store.count_disk_bytes() + memory_bytes;
            totals.event_count += event_count;
            totals.unflushed_bytes += memory_bytes;
            totals.unflushed_store_count += usize::from(memory_bytes > 0);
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
