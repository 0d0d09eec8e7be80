//! Decides when a store rewrites its base, to drop replaced and deleted events or to seal old ones.
//!
//! The deltas that a load replaces are merged before its commit or right after it, because their masks slow every scan.
//! The swap waits until loads have paused, so that a night's load and expiry share one rewrite, and then for a random
//! time, so that few stores are rewritten at once. The replicas of a range take turns, so that two of them always scan at
//! full speed. None of this affects an answer.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use userseq_catalog::{CatalogState, DatasetId, LoadStatus};
use userseq_model::{HashRange, Result, Sequence};
use userseq_runtime::{JobPriority, Request};
use userseq_storage::{PreparedLoad, StorageError};

use super::Replicas;
use super::purge::{
    get_deleted_sequence, get_purge_delay, is_purge_blocked, is_purge_due, purge_store, reserve_rewrite_space,
};
use super::state::{OpenStore, ReplicaKey};
use crate::context::{Context, wait_for};

/// A swap waits for this fraction of the purge delay without a load: three minutes on a node with 360 million events.
const QUIET_TIME_DIVISOR: u32 = 20;
/// The replaced deltas of stores that this node does not scan wait for this fraction of it, so that the others go first.
const UNSCANNED_DELAY_DIVISOR: u32 = 200;
/// A prepared merge is published this long after its load has become visible, when few scans still read earlier snapshots.
const PUBLICATION_DELAY: Duration = Duration::from_secs(2);
/// The swaps of one night begin within half the purge delay, or within this time if that is shorter.
const MAX_SWAP_SPREAD: Duration = Duration::from_secs(2 * 3600);
/// A replica stops waiting for its peers after this long, so that one with a hung disk cannot keep deleted events on it.
const PEER_REWRITE_TIMEOUT: Duration = Duration::from_secs(3600);
/// The ratio of all bytes of a store to those of its visible events from which it counts as having two bases.
const SECOND_COPY_RATIO: f64 = 1.75;

/// Asks whether the recipient is rewriting the base of a store that intersects `range`.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckRewrite {
    dataset_id: DatasetId,
    range: HashRange,
}

impl Request for CheckRewrite {
    const SERVICE: &'static str = "replica.check_rewrite";
    type Response = Result<bool>;
}

/// Rewrites the bases of all stores.
pub(super) struct Rewriter {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    /// Shared with the merges on disk.
    disk_merges: Arc<Semaphore>,
}

impl Rewriter {
    pub fn start(replicas: &Arc<Replicas>, disk_merges: Arc<Semaphore>) -> Arc<Self> {
        let context = &replicas.context;
        let rewriter = Arc::new(Self { context: context.clone(), replicas: replicas.clone(), disk_merges });
        context.register(&rewriter, Self::serve_rewrite_check);
        rewriter
    }

    pub async fn rewrite_when_due(&self, store: &Arc<OpenStore>) -> Result<Infallible, StorageError> {
        loop {
            self.wait_until_rewrite_is_due(store).await?;
            let permit = self.acquire_rewrite_permits(store).await;
            if let Ok(_reservation) = reserve_rewrite_space(&self.context, store).await {
                let swap = |store: &OpenStore| if store.swap_base()? { store.flush().map(drop) } else { Ok(()) };
                store.run_job_at(&self.context, JobPriority::Background, swap).await?;
                self.replicas.notify_change();
                purge_store(&self.replicas, store).await?;
            }
            drop(permit);
            self.context.sleep_before_retry().await;
        }
    }

    /// Meanwhile it merges the deltas that loads replace.
    async fn wait_until_rewrite_is_due(&self, store: &Arc<OpenStore>) -> Result<(), StorageError> {
        let spread_share = self.context.environment().generate_random() as f64 / u64::MAX as f64;
        // Since when the swap has been due, and since when no load has been in progress as well.
        let mut start_times = None;
        loop {
            let change = store.catalog_change.notified();
            self.merge_replaced_deltas(store).await?;
            let (state, now) = (self.context.catalog.get_state(), Instant::now());
            start_times = store.is_swap_due().then(|| start_times.unwrap_or((now, now)));
            let is_swap_ready = start_times.as_mut().is_some_and(|(due_time, quiet_time)| {
                let loads = self.replicas.active_loads.list_loads(&state, store.key().dataset_id);
                if loads.iter().any(|load| !matches!(load.status, LoadStatus::Committed(_))) {
                    *quiet_time = now;
                }
                let max_delay = get_purge_delay(&self.replicas, store);
                let delay = max_delay / QUIET_TIME_DIVISOR + (max_delay / 2).min(MAX_SWAP_SPREAD).mul_f64(spread_share);
                now >= (*due_time + max_delay).min(*quiet_time + delay)
            });
            if (is_swap_ready && !self.is_blocked(&state, store)) || is_purge_due(&self.replicas, &state, store) {
                return Ok(());
            }
            drop(state);
            tokio::select! {
                biased;
                () = change => {}
                () = store.swap_request.notified() => {}
                () = self.context.sleep_until_next_check(), if start_times.is_some() => {}
            }
        }
    }

    /// A pin or a replacement keeps the inputs of every rewrite, so a store rewrites its base at most once beside one.
    fn is_blocked(&self, state: &CatalogState, store: &OpenStore) -> bool {
        let is_retained_before = |sequence| is_purge_blocked(&self.replicas, state, store, sequence);
        let has_second_copy = || {
            let statistics = store.statistics();
            statistics.disk_bytes as f64 > SECOND_COPY_RATIO * statistics.visible_bytes as f64
        };
        is_retained_before(get_deleted_sequence(state, store))
            || (is_retained_before(Sequence::MAX) && has_second_copy())
    }

    /// Returns whether [`Self::merge_replaced_deltas`] has work to do.
    pub fn is_delta_merge_due(&self, store: &OpenStore) -> bool {
        store.has_replaced_deltas() && !self.is_blocked(&self.context.catalog.get_state(), store)
    }

    /// With a time to live, the next expiry rewrites a base without windows within a day, so a load requests no swap.
    fn requests_swap(&self, store: &OpenStore) -> bool {
        let dataset = self.context.catalog.get_state().get_dataset_by_id(store.key().dataset_id).ok().cloned();
        let has_time_to_live = dataset.is_some_and(|dataset| dataset.expiry.time_to_live.is_some());
        !has_time_to_live || store.statistics().sealed_layer_count > 0
    }

    /// Merges the deltas that `load` is going to replace, if scans read `store`. The load takes `load_bytes` in that store.
    pub async fn prepare_merge(
        &self,
        store: &Arc<OpenStore>,
        mut load: PreparedLoad,
        load_bytes: u64,
    ) -> Result<PreparedLoad, StorageError> {
        let ReplicaKey { dataset_id, range } = store.key();
        if self.replicas.warm_up_requests.is_in_share(dataset_id, range) != Some(true)
            || self.is_blocked(&self.context.catalog.get_state(), store)
        {
            return Ok(load);
        }
        // The output stays until the commit, so it must leave room for the load in the other stores, which may be wider.
        let store_count = self.replicas.get_table().iter_replicas(dataset_id, HashRange::FULL).count() as u64;
        let required_bytes = store.count_disk_bytes() + 2 * store_count * load_bytes;
        let (Ok(()), Ok(_reservation)) = (
            self.context.check_disk_space(required_bytes).await,
            self.context.reserve_disk_space(store.count_disk_bytes()).await,
        ) else {
            return Ok(load);
        };
        let requests_swap = self.requests_swap(store);
        let prepare = move |store: &OpenStore| {
            store.update_load(&mut load)?;
            store.prepare_merge(&mut load, requests_swap).map(|()| load)
        };
        store.run_job_at(&self.context, JobPriority::Low, prepare).await
    }

    pub async fn publish_prepared_merges(&self, store: &Arc<OpenStore>) -> Result<Infallible, StorageError> {
        loop {
            let sequence = wait_for(&store.load_commit, || store.get_prepared_merge_sequence()).await;
            self.context.catalog.wait_until(|state| state.published.sequence >= sequence).await;
            tokio::time::sleep(PUBLICATION_DELAY).await;
            store.run_job(&self.context, |store| store.publish_prepared_merge()).await?;
            store.flush_request.notify_one();
        }
    }

    pub async fn merge_replaced_deltas(&self, store: &Arc<OpenStore>) -> Result<(), StorageError> {
        if !self.is_delta_merge_due(store) {
            return Ok(());
        }
        // The masks make each scan half as costly again. A busy node would then leave this merge too little to end that.
        let ReplicaKey { dataset_id, range } = store.key();
        let is_in_share = || self.replicas.warm_up_requests.is_in_share(dataset_id, range);
        if is_in_share() == Some(false) {
            tokio::time::sleep(get_purge_delay(&self.replicas, store) / UNSCANNED_DELAY_DIVISOR).await;
        }
        let _permit = self.disk_merges.acquire().await;
        if !self.is_delta_merge_due(store) {
            return Ok(());
        }
        let priority = if is_in_share() == Some(true) { JobPriority::Unbudgeted } else { JobPriority::Background };
        let Ok(_reservation) = self.context.reserve_disk_space(store.count_disk_bytes()).await else {
            return Ok(());
        };
        let requests_swap = self.requests_swap(store);
        let merge = move |store: &OpenStore| store.merge_replaced_deltas(requests_swap);
        store.run_job_at(&self.context, priority, merge).await?;
        store.flush_request.notify_one();
        Ok(())
    }

    /// Waits until this node may merge on disk, and no other replica that answers is rewriting the range of `store`.
    pub async fn acquire_rewrite_permits<'a>(&'a self, store: &'a OpenStore) -> [Option<SemaphorePermit<'a>>; 2] {
        let (ReplicaKey { dataset_id, range }, deadline) = (store.key(), Instant::now() + PEER_REWRITE_TIMEOUT);
        loop {
            let permits = [self.disk_merges.acquire().await.ok(), store.rewrite_permit.acquire().await.ok()];
            let (state, request) = (self.context.catalog.get_state(), CheckRewrite { dataset_id, range });
            let replicas =
                state.placement.find_partitions(range).iter().flat_map(|partition| partition.replicas.clone());
            let peers = replicas.filter(|node_id| *node_id != self.context.node_id() && state.is_up(*node_id));
            let calls = peers.map(|node_id| self.context.call(node_id, &request, self.context.settings().rpc_timeout));
            let replies = join_all(Vec::from_iter(calls)).await;
            if !replies.contains(&Ok(true)) || Instant::now() >= deadline {
                return permits;
            }
            drop(permits);
            self.context.sleep_before_retry().await;
        }
    }

    async fn serve_rewrite_check(self: Arc<Self>, request: CheckRewrite) -> Result<bool> {
        let table = self.replicas.get_table();
        let mut stores =
            table.iter_replicas(request.dataset_id, request.range).filter_map(|replica| replica.get_store());
        Ok(stores.any(|store| store.rewrite_permit.available_permits() == 0))
    }
}
