//! The background work of one store: flushes, merges, snapshot expiry and scrubs.
//!
//! None of it changes what a retained snapshot contains.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use userseq_catalog::{DatasetId, Sequence};
use userseq_model::{HashRange, Result};
use userseq_runtime::{JobPriority, NodeId, Request};
use userseq_storage::StorageError;

use super::Replicas;
use super::expiry::ExpiryPreparer;
use super::purge::{abort_overdue_loads, purge_store, reserve_rewrite_space};
use super::state::{Interruption, OpenStore, Replica};
use super::swap::Rewriter;
use crate::context::{Context, wait_for};
use crate::error::ClusterError;
use crate::multicast::{Multicast, register_relay};

/// The timeout of one node's part of a compaction, whose duration grows with its data.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// Scrubs read about 2 MB a second, so a node with little data finds damage long before `scrub_interval`.
const SCRUBBED_EVENTS_PER_SECOND: u64 = 200_000;
/// The scrub of a store costs as much as this many more events.
const SCRUB_STORE_COST: u64 = 100_000;
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(40);

/// Merges everything up to `sequence` into the base of each of the recipient's stores, and returns their ranges.
#[derive(Serialize, Deserialize)]
pub(crate) struct CompactDataset {
    pub dataset_id: DatasetId,
    pub sequence: Sequence,
}

impl Request for CompactDataset {
    const SERVICE: &'static str = "replica.compact_dataset";
    type Response = Result<Vec<HashRange>>;
}

impl Multicast for CompactDataset {
    const RELAY_SERVICE: &'static str = "replica.compact_dataset.relay";
    type Output = Vec<HashRange>;

    fn get_timeout(_: &Context, _: NodeId) -> Duration {
        COMPACTION_TIMEOUT
    }
}

/// Runs the background work of all stores, within bounds that they share.
pub(super) struct Maintenance {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    pub rewriter: Arc<Rewriter>,
    expiry_preparer: Arc<ExpiryPreparer>,
    flushes: Semaphore,
    memory_merges: Semaphore,
    disk_merges: Arc<Semaphore>,
    scrubs: Semaphore,
}

impl Maintenance {
    pub fn start(replicas: &Arc<Replicas>) -> Arc<Self> {
        let context = &replicas.context;
        let job_limit = context.config.get_job_limit();
        let disk_merges = Arc::new(Semaphore::new(job_limit.div_ceil(2)));
        let maintenance = Arc::new(Self {
            context: context.clone(),
            replicas: replicas.clone(),
            rewriter: Rewriter::start(replicas, disk_merges.clone()),
            expiry_preparer: ExpiryPreparer::start(replicas),
            flushes: Semaphore::new(job_limit),
            memory_merges: Semaphore::new(job_limit),
            disk_merges,
            scrubs: Semaphore::new(1),
        });
        context.register(&maintenance, Self::serve_compaction);
        register_relay::<CompactDataset>(context);
        context.environment().spawn(abort_overdue_loads(replicas.clone()));
        maintenance
    }

    pub async fn maintain_store(&self, store: &Arc<OpenStore>) -> Result<Infallible, Interruption> {
        let Err(error) = tokio::select! {
            biased;
            result = self.flush_periodically(store) => result,
            result = self.merge_in_memory(store) => result,
            result = self.merge_on_disk(store) => result,
            result = self.rewriter.rewrite_when_due(store) => result,
            result = self.rewriter.publish_prepared_merges(store) => result,
            result = self.expiry_preparer.prepare_expiries(store) => result,
            result = self.scrub_periodically(store) => result,
        };
        Err(error.into())
    }

    async fn flush_periodically(&self, store: &Arc<OpenStore>) -> Result<Infallible, StorageError> {
        loop {
            let delay = self.context.environment().add_jitter(self.context.settings().flush_interval);
            let is_requested = timeout(delay, store.flush_request.notified()).await.is_ok();
            if is_requested || store.has_unflushed_changes() || store.has_changed_files() {
                self.flush_store(store).await?;
            } else if store.statistics().layer_count > 1 {
                store.disk_merge_request.notify_one();
            }
        }
    }

    async fn flush_store(&self, store: &Arc<OpenStore>) -> Result<(), StorageError> {
        let _permit = self.flushes.acquire().await;
        store.run_job_at(&self.context, JobPriority::Feed, |store| store.flush()).await?;
        self.replicas.notify_change();
        store.disk_merge_request.notify_one();
        store.swap_request.notify_one();
        Ok(())
    }

    /// Requests a flush if `store` exceeds its share of the node's memory, and waits for one if it exceeds it twice.
    pub async fn limit_memory(&self, store: &Arc<OpenStore>) -> Result<(), StorageError> {
        let store_count = self.replicas.totals.lock().unflushed_store_count.max(1) as u64;
        let byte_limit = self.context.config.get_unflushed_byte_limit() / store_count;
        let memory_bytes = store.count_memory_bytes();
        if memory_bytes > 2 * byte_limit {
            self.flush_store(store).await?;
        } else if memory_bytes > byte_limit {
            store.flush_request.notify_one();
        }
        Ok(())
    }

    /// Gives `store` a share of the node's memory for cached layers, in proportion to its events.
    fn update_cache_limit(&self, store: &OpenStore) {
        let node_event_count = self.replicas.totals.lock().event_count;
        let share = store.estimate_event_count() as f64 / node_event_count.max(1) as f64;
        store.set_cache_byte_limit((self.context.config.get_cached_byte_limit() as f64 * share.min(1.0)) as usize);
    }

    /// Runs the short merges, which must not queue behind the long ones.
    async fn merge_in_memory(&self, store: &Arc<OpenStore>) -> Result<Infallible, StorageError> {
        loop {
            let permit = self.memory_merges.acquire().await;
            let has_merged =
                store.run_job_at(&self.context, JobPriority::Feed, |store| store.merge_memory_layers()).await?;
            drop(permit);
            if !has_merged || !store.is_memory_merge_due() {
                store.memory_merge_request.notified().await;
            }
        }
    }

    /// Merges flushed layers. Without room to rewrite the store, it waits for the next flush.
    async fn merge_on_disk(&self, store: &Arc<OpenStore>) -> Result<Infallible, StorageError> {
        loop {
            self.update_cache_limit(store);
            // A job starts a thread, and most requests find nothing to do.
            if !(store.is_disk_merge_due() && self.run_disk_merge(store).await?) {
                store.disk_merge_request.notified().await;
            }
        }
    }

    /// Returns whether another merge may be due.
    async fn run_disk_merge(&self, store: &Arc<OpenStore>) -> Result<bool, StorageError> {
        let permit = self.disk_merges.acquire().await;
        let Ok(reservation) = self.context.reserve_disk_space(store.count_disk_bytes()).await else {
            return Ok(false);
        };
        // An ordinary merge could claim those deltas. It would remove their masks within the budget, and keep the permit
        // from the stores that scans read.
        if self.rewriter.is_delta_merge_due(store) {
            drop((permit, reservation));
            self.rewriter.merge_replaced_deltas(store).await?;
            // It merges nothing while a compaction waits, and repeating it at once would spin.
            return Ok(!store.has_replaced_deltas());
        }
        store.run_job_at(&self.context, JobPriority::Background, |store| store.merge_disk_layers()).await
    }

    async fn scrub_periodically(&self, store: &Arc<OpenStore>) -> Result<Infallible, StorageError> {
        loop {
            let node_cost = self.replicas.totals.lock().event_count
                + self.replicas.get_table().replicas.len() as u64 * SCRUB_STORE_COST;
            let interval = Duration::from_secs(node_cost / SCRUBBED_EVENTS_PER_SECOND).max(MIN_SCRUB_INTERVAL);
            let delay = self.context.environment().add_jitter(interval.min(self.context.settings().scrub_interval));
            let _ = timeout(delay, store.scrub_request.notified()).await;
            let _permit = self.scrubs.acquire().await;
            store.run_job_at(&self.context, JobPriority::Background, |store| store.scrub()).await?;
        }
    }

    async fn serve_compaction(self: Arc<Self>, request: CompactDataset) -> Result<Vec<HashRange>> {
        let CompactDataset { dataset_id, sequence } = request;
        let list_current_stores = || {
            let table = self.replicas.get_table();
            let replicas = table.iter_replicas(dataset_id, HashRange::FULL);
            let stores: Vec<_> = replicas.filter_map(|replica| Some((replica.clone(), replica.get_store()?))).collect();
            stores.iter().all(|(_, store)| store.applied_sequence() >= sequence).then_some(stores)
        };
        let stores =
            timeout(self.context.settings().bulk_rpc_timeout, wait_for(&self.replicas.changes, list_current_stores))
                .await;
        let stores = stores.map_err(|_| ClusterError::ReplicaBehind(sequence))?;
        try_join_all(stores.iter().map(|(replica, store)| self.compact_store(replica, store))).await
    }

    async fn compact_store(&self, replica: &Replica, store: &Arc<OpenStore>) -> Result<HashRange> {
        let _permit = self.rewriter.acquire_rewrite_permits(store).await;
        let _reservation = reserve_rewrite_space(&self.context, store).await?;
        let compact_and_purge = async {
            store.run_job_at(&self.context, JobPriority::Background, |store| store.compact()).await?;
            purge_store(&self.replicas, store).await
        };
        let result = compact_and_purge.await;
        if let Some(error) = result.as_ref().err().filter(|error| error.is_corruption()) {
            replica.report_damage(store, error.to_string());
        }
        result?;
        self.replicas.notify_change();
        Ok(store.hash_range())
    }
}

/// Releases, in all stores, the snapshots that no query may read any more, and requests the work that is due.
pub(super) async fn release_snapshots(replicas: Arc<Replicas>) {
    loop {
        replicas.context.environment().sleep_until_tick(replicas.context.config.catalog.epoch_interval).await;
        replicas.pins.lock().remove_expired_pins();
        let (table, state) = (replicas.get_table(), replicas.context.catalog.get_state());
        let stores = table.replicas.values().filter_map(|replica| replica.get_store());
        let floors = stores.map(|store| (replicas.get_snapshot_floor(&state, store.key().dataset_id), store));
        let floors: Vec<_> =
            floors.filter(|(floor, store)| store.applied_sequence().min(*floor) > store.floor()).collect();
        if !floors.is_empty() {
            let set_floors = || floors.into_iter().for_each(|(floor, store)| store.set_floor(floor));
            replicas.context.environment().run_blocking(set_floors).await;
        }
        table.replicas.values().filter_map(|replica| replica.get_store()).for_each(|store| request_due_work(&store));
    }
}

/// Requests the flush that frees replaced files, and the merges that recent scans have made worthwhile.
fn request_due_work(store: &OpenStore) {
    if store.has_expired_files() {
        store.flush_request.notify_one();
    }
    if store.is_merge_due_after_scans() {
        store.memory_merge_request.notify_one();
        store.disk_merge_request.notify_one();
    }
}
