//! What every component of a node shares: configuration, catalog, network and disk.
//!
//! Invariant: after the first I/O error the node is out of service and [`Context::run_storage_job`] runs nothing more
//! in this boot, so a failed fsync is never retried and trusted.

mod clock;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::time::Instant;
use userseq_catalog::{Catalog, CatalogState, DatasetId, IdempotencyKey};
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::{Environment, JobPriority, NodeId, Request, Rpc};
use userseq_storage::{Disk, StorageError, WithPath};

use self::clock::PeerClocks;
use crate::error::ClusterError;
use crate::log::WriterGroupCache;
use crate::query::HealthMonitor;
use crate::space::DiskSpace;
use crate::{NodeConfig, Settings};

/// How long a peer is avoided after a failed call, in units of [`Settings::rpc_timeout`].
const SUSPICION_TIMEOUT_FACTOR: u32 = 2;
/// The timeout of [`Context::refresh_state`]. It outlasts a leader election.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Context {
    pub config: NodeConfig,
    pub rpc: Rpc,
    pub catalog: Catalog,
    pub disk: Arc<dyn Disk>,
    pub space: DiskSpace,
    pub health: Arc<HealthMonitor>,
    /// See [`userseq_catalog::Progress::incomplete_ranges`].
    pub incomplete_ranges: Mutex<Vec<userseq_model::HashRange>>,
    pub writer_groups: WriterGroupCache,
    peer_clocks: PeerClocks,
    /// Notifies of every catalog change except live commits, which concern nobody until their epoch closes.
    changes: Notify,
    /// The time of the last failed call to each peer that has not answered since.
    failed_calls: Mutex<BTreeMap<NodeId, Instant>>,
    /// The time of the last successful call to each peer.
    successful_calls: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Context {
    pub fn start(config: NodeConfig, rpc: Rpc, catalog: Catalog, disk: Arc<dyn Disk>) -> Arc<Self> {
        let (space, incomplete_ranges, peer_clocks, changes, failed_calls, successful_calls) = Default::default();
        let context = Arc::new(Self {
            config,
            health: HealthMonitor::new(rpc.clone()).into(),
            rpc,
            catalog,
            disk,
            space,
            incomplete_ranges,
            writer_groups: WriterGroupCache::default(),
            peer_clocks,
            changes,
            failed_calls,
            successful_calls,
        });
        context.environment().spawn(context.clone().forward_changes());
        context.start_clock_polling();
        context.start_space_reports();
        context
    }

    pub fn environment(&self) -> &Environment {
        self.rpc.environment()
    }

    pub fn settings(&self) -> &Settings {
        &self.config.settings
    }

    pub fn node_id(&self) -> NodeId {
        self.catalog.node_id()
    }

    /// Serves requests of type `R` with `handler`, which receives a clone of `component`.
    pub fn register<C, R, F>(&self, component: &Arc<C>, handler: fn(Arc<C>, R) -> F)
    where
        C: Send + Sync + 'static,
        R: Request,
        F: Future<Output = R::Response> + Send + 'static,
    {
        let component = component.clone();
        self.rpc.register(move |request| handler(component.clone(), request));
    }

    /// Returns a state with everything that any node has acknowledged, or fails quickly with `no_quorum`.
    pub async fn refresh_state(&self) -> Result<Arc<CatalogState>> {
        let refreshed = tokio::time::timeout(REFRESH_TIMEOUT, self.catalog.read_linearizable()).await;
        refreshed.ok().and_then(Result::ok).ok_or_else(|| {
            Error::new(ErrorCode::NoQuorum, "this node's datasets may be out of date, and the catalog does not answer")
        })
    }

    /// Runs `operation` on the dataset `name`. Repeats it if it failed because this node's state still had a dropped
    /// dataset of that name.
    pub async fn retry_if_recreated<T, F>(&self, name: &str, operation: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let find_id = |state: Arc<CatalogState>| state.get_dataset(name).ok().map(|dataset| dataset.id);
        let Some(first_id) = find_id(self.catalog.get_state()) else { return operation().await };
        match operation().await {
            Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::SnapshotExpired) => {
                let state = self.refresh_state().await.unwrap_or_else(|_| self.catalog.get_state());
                if find_id(state).is_some_and(|id| id != first_id) { operation().await } else { Err(error) }
            }
            outcome => outcome,
        }
    }

    /// Completes at the first catalog change after this call, other than a live commit, even if it is polled later.
    pub fn watch_next_change(&self) -> Notified<'_> {
        self.changes.notified()
    }

    /// Waits until `find` returns a value for the catalog state. Live commits alone do not re-evaluate it.
    pub async fn wait_for<T>(&self, mut find: impl FnMut(Arc<CatalogState>) -> Option<T>) -> T {
        wait_for(&self.changes, || find(self.catalog.get_state())).await
    }

    async fn forward_changes(self: Arc<Self>) {
        let get_key = |state: &CatalogState| {
            let log_position = (state.clock, state.closed_sequence, state.published.sequence, state.log_floor);
            (log_position, state.placement.version, state.member_version, state.last_id)
        };
        let mut previous = self.catalog.get_state();
        loop {
            self.changes.notify_waiters();
            let has_changed =
                |state: &CatalogState| get_key(state) != get_key(&previous) || !state.loads.ptr_eq(&previous.loads);
            let state = self.catalog.wait_until(has_changed).await;
            // A changed member record, such as a new boot, invalidates the node's earlier failures.
            self.failed_calls.lock().retain(|node_id, _| state.members.get(node_id) == previous.members.get(node_id));
            previous = state;
        }
    }

    /// Returns a key that no other commit has.
    pub fn generate_idempotency_key(&self, dataset_id: DatasetId) -> IdempotencyKey {
        let (high, low) = (self.environment().generate_random(), self.environment().generate_random());
        IdempotencyKey::new(dataset_id, &format!("{high:016x}{low:016x}"))
    }

    /// Sleeps for about [`Settings::retry_interval`].
    pub async fn sleep_before_retry(&self) {
        tokio::time::sleep(self.environment().add_jitter(self.settings().retry_interval)).await;
    }

    /// Sleeps until the next round of the periodic local checks, which run once per [`Settings::retry_interval`].
    pub async fn sleep_until_next_check(&self) {
        self.environment().sleep_until_tick(self.settings().retry_interval).await;
    }

    /// Calls `node_id`. Fails before `timeout` if the catalog declares the node down.
    pub async fn call<T, R>(&self, node_id: NodeId, request: &R, timeout: Duration) -> Result<T>
    where
        R: Request<Response = Result<T>>,
    {
        let state = self.catalog.get_state();
        let peer = state.get_peer(node_id).cloned();
        let peer = peer.ok_or(ClusterError::NotMember(node_id))?;
        let was_up = state.is_up(node_id);
        drop(state);
        let response = tokio::select! {
            biased;
            response = self.rpc.call(&peer, request, timeout) => response.map_err(|error| error.to_string()),
            () = self.wait_for(|state| (!state.is_up(node_id)).then_some(())), if was_up => Err("it is down".into()),
        };
        self.record_answer(node_id, response.is_ok());
        if matches!(response, Ok(Ok(_))) {
            self.successful_calls.lock().insert(node_id, Instant::now());
        }
        response.map_err(|reason| ClusterError::NoAnswer { peer, reason })?
    }

    /// Completes once `node_id` has left its probes unanswered for [`Settings::fallback_delay`], as a paused node does.
    pub async fn wait_until_unresponsive(&self, node_id: NodeId) {
        let peer = self.catalog.get_state().get_peer(node_id).filter(|_| node_id != self.node_id()).cloned();
        let Some(peer) = peer else { return std::future::pending().await };
        self.health.wait_until_known_silent(&peer, self.settings().fallback_delay).await;
    }

    /// Returns when a call to `node_id` last succeeded.
    pub fn get_last_success_time(&self, node_id: NodeId) -> Option<Instant> {
        self.successful_calls.lock().get(&node_id).copied()
    }

    /// Clears the suspicion of `node_id`, or raises it.
    pub fn record_answer(&self, node_id: NodeId, has_answered: bool) {
        let mut failed_calls = self.failed_calls.lock();
        if has_answered {
            failed_calls.remove(&node_id)
        } else {
            failed_calls.insert(node_id, Instant::now())
        };
    }

    /// Returns whether a recent call to `node_id` got no answer. It only orders candidates; safety never rests on it.
    pub fn is_suspected(&self, node_id: NodeId) -> bool {
        let timeout = self.settings().rpc_timeout * SUSPICION_TIMEOUT_FACTOR;
        self.failed_calls.lock().get(&node_id).is_some_and(|failure_time| failure_time.elapsed() < timeout)
    }

    /// Returns the other nodes among `node_ids` in random order, but those that are suspected or down last.
    pub fn order_peers(&self, state: &CatalogState, node_ids: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let mut peers: Vec<NodeId> = node_ids.into_iter().filter(|node_id| *node_id != self.node_id()).collect();
        peers.sort_by_cached_key(|&node_id| {
            (!state.is_up(node_id), self.is_suspected(node_id), self.environment().generate_random())
        });
        peers
    }

    /// Returns whether `node_id` is a member in this node's zone.
    pub fn is_in_own_zone(&self, state: &CatalogState, node_id: NodeId) -> bool {
        state.members.get(&node_id).is_some_and(|member| member.zone == self.config.catalog.zone)
    }

    /// Fails if the node is out of service.
    pub fn check_in_service(&self) -> Result<()> {
        match self.catalog.get_out_of_service_reason() {
            Some(reason) => {
                Err(ClusterError::OutOfService { address: self.rpc.address().to_owned(), reason: reason.to_string() }
                    .into())
            }
            None => Ok(()),
        }
    }

    /// Runs `job` on the blocking pool. An I/O error takes the node out of service.
    pub async fn run_storage_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, StorageError> {
        self.run_storage_job_at(JobPriority::Normal, job).await
    }

    /// Like [`Self::run_storage_job`].
    pub async fn run_storage_job_at<T: Send + 'static>(
        self: &Arc<Self>,
        priority: JobPriority,
        job: impl FnOnce(&Self) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, StorageError> {
        let context = self.clone();
        let guarded_job = move || {
            context.check_in_service().map_err(io::Error::other).with_path("")?;
            job(&context).inspect_err(|error| {
                if matches!(error, StorageError::Io { .. }) {
                    context.catalog.take_out_of_service(&error.to_string());
                }
            })
        };
        self.environment().run_blocking_at(priority, guarded_job).await
    }
}

/// Evaluates `find` now and after each notification of `changes`, until it returns a value.
///
/// A `watch` channel would wake its receivers in random order, which makes a `FuturesUnordered` nondeterministic.
pub(crate) async fn wait_for<T>(changes: &Notify, mut find: impl FnMut() -> Option<T>) -> T {
    loop {
        let change = changes.notified();
        if let Some(value) = find() {
            return value;
        }
        change.await;
    }
}
