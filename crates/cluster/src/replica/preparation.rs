//! Turns sealed bulk loads into runs before they commit, beside the follower, so that they do not delay live events.
//!
//! Invariant: a store that has prepared a load has every staged slice of its range on this node's disk. The prepared
//! runs themselves are not durable; after a restart the load is prepared again.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, Commit, Dataset, Load, LoadId, LoadStatus, Replacement, Sequence};
use userseq_model::{Error, ErrorCode, HashRange, IdentityRules, Result};
use userseq_runtime::{JobPriority, NodeId, Request};
use userseq_storage::{PreparedLoad, StorageError};

use super::Replicas;
use super::purge::get_deleted_sequence;
use super::state::{Interruption, OpenStore, Preparation, PreparationSummary, Replica};
use super::store_queue::StoreQueue;
use super::swap::Rewriter;
use crate::context::{Context, wait_for};
use crate::error::ClusterError;
use crate::load::{FetchError, Selection, StagedLoads};
use crate::log::get_dataset_id;
use crate::multicast::{Multicast, register_relay};
use crate::query::predict_scanned_ranges;
use crate::space::Reservation;

/// Asks how far the recipient's replicas have come with a sealed load. It waits briefly for all of them to finish.
#[derive(Serialize, Deserialize)]
pub(crate) struct PollLoad {
    pub load_id: LoadId,
    /// Whether the summaries need their counts, whose size grows with the number of event types.
    pub needs_counts: bool,
}

impl Request for PollLoad {
    const SERVICE: &'static str = "replica.poll_load";
    /// The ranges that are prepared or have failed. Those that are absent are in progress or have no store.
    type Response = Result<Vec<(HashRange, Result<PreparationSummary, FetchError>)>>;
}

impl Multicast for PollLoad {
    const RELAY_SERVICE: &'static str = "replica.poll_load.relay";
    const ABANDONS_STRAGGLERS: bool = true;
    type Output = Vec<(HashRange, Result<PreparationSummary, FetchError>)>;

    fn get_timeout(context: &Context, _: NodeId) -> Duration {
        context.settings().rpc_timeout
    }
}

/// Prepares the loads of all stores, a few at a time.
pub(super) struct LoadPreparer {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    staged: Arc<StagedLoads>,
    rewriter: Arc<Rewriter>,
    queue: StoreQueue,
}

impl LoadPreparer {
    pub fn start(replicas: &Arc<Replicas>, staged: Arc<StagedLoads>, rewriter: Arc<Rewriter>) -> Arc<Self> {
        let (context, job_limit) = (&replicas.context, replicas.context.config.get_job_limit());
        let preparer = Arc::new(Self {
            context: context.clone(),
            replicas: replicas.clone(),
            staged,
            rewriter,
            queue: StoreQueue::new(job_limit, job_limit),
        });
        context.register(&preparer, Self::serve_load_poll);
        register_relay::<PollLoad>(context);
        preparer
    }

    pub async fn prepare_loads(&self, replica: &Replica, store: &Arc<OpenStore>) -> Result<Infallible, Interruption> {
        // After an interruption, a load that was taken is gone.
        store.preparations.lock().retain(|_, preparation| !matches!(preparation, Preparation::Taken(_)));
        let mut _guards = Vec::new();
        loop {
            let change = store.catalog_change.notified();
            let loads =
                self.replicas.active_loads.list_loads(&self.context.catalog.get_state(), replica.key.dataset_id);
            let loads = list_pending_loads(loads, store);
            let is_pending = |load_id: &LoadId| loads.iter().any(|load| load.id == *load_id);
            let obsolete: Vec<_> =
                store.preparations.lock().extract_if(.., |load_id, _| !is_pending(load_id)).collect();
            if !obsolete.is_empty() {
                // Dropping a prepared load deletes its files.
                self.context.environment().run_blocking(|| drop(obsolete)).await;
            }
            _guards = Vec::from_iter(loads.iter().map(|load| self.staged.register_preparation(load.id)));
            let mut needs_retry = false;
            for load in loads {
                if matches!(store.preparations.lock().get(&load.id), None | Some(Preparation::Failed(_))) {
                    let preparation = self.prepare_load(store, &load).await?;
                    needs_retry |= matches!(preparation, Preparation::Failed(_));
                    store.preparations.lock().insert(load.id, preparation);
                    self.replicas.notify_change();
                } else if load.status != LoadStatus::Committed(store.applied_sequence().next()) {
                    self.update_load(store, load.id).await?;
                }
                needs_retry |= load.status == LoadStatus::Sealed && self.recount_load(store, load.id).await?;
            }
            if needs_retry {
                self.context.sleep_before_retry().await;
            } else {
                change.await;
            }
        }
    }

    /// Fails only if the store or the disk is unusable. A load that cannot be prepared must not stop the follower.
    async fn prepare_load(&self, store: &Arc<OpenStore>, load: &Load) -> Result<Preparation, StorageError> {
        let replacement = self.context.catalog.get_state().find_replacement(load.id).cloned();
        if let Some(Replacement { base_sequence, .. }) = replacement {
            let application =
                wait_for(&self.replicas.changes, || (store.applied_sequence() >= base_sequence).then_some(()));
            // The store may be waiting for another load, which only this task can prepare.
            if tokio::time::timeout(self.context.settings().retry_interval, application).await.is_err() {
                let error = Error::from(ClusterError::ReplicaBehind(base_sequence));
                return Ok(Preparation::Failed(error.into()));
            }
        }
        let state = self.context.catalog.get_state();
        let earlier_sequence = find_last_unapplied_sequence(&state, store, load);
        let required_sequence = PreparationSummary::find_required_sequence(&state, store.applied_sequence(), load);
        drop(state);
        let permit = self.queue.acquire_permits(self.replicas.is_scanned(store.key())).await;
        loop {
            let (selection, reservation) = match self.select_rows(store, load).await {
                Ok((selection, reservation)) => (Arc::new(selection), reservation),
                Err(error) => return Ok(Preparation::Failed(error)),
            };
            let (dataset, rules, needs_keyless_rows) = match read_load_rules(&self.context.catalog.get_state(), load.id)
            {
                Ok(definition) => definition,
                Err(error) => return Ok(Preparation::Failed(error.into())),
            };
            let job_count =
                selection.estimate_bytes(store.hash_range()).div_ceil(self.context.config.get_load_job_bytes());
            let (staged, rows, replacement) = (self.staged.clone(), selection.clone(), replacement.clone());
            let keeps_stored_events = load.keeps_stored_events;
            let preparation = store.run_job_at(&self.context, JobPriority::Low, move |store| {
                let read_inputs = |range| staged.read_inputs(&rows, range);
                let outcome = store.prepare_load_in_jobs(
                    &dataset.schema,
                    rules,
                    rows.list_file_columns(),
                    job_count.next_power_of_two() as usize,
                    read_inputs,
                );
                // The build itself reads the slices that stay in their files.
                if outcome.as_ref().is_err_and(StorageError::is_corruption) && !rows.is_damaged() {
                    rows.verify_parts(store.hash_range());
                }
                let mut load = outcome?;
                if let Some(Replacement { range, base_sequence, .. }) = replacement {
                    store.add_replaced_range(&mut load, base_sequence, &range)?;
                }
                if keeps_stored_events {
                    load.keep_stored_events();
                }
                if needs_keyless_rows {
                    load.find_keyless_rows()?;
                }
                store.estimate_combined_bytes(&mut load).map(|byte_count| (load, byte_count))
            });
            let (mut prepared_load, combined_bytes) = match preparation.await {
                Ok(outcome) => outcome,
                // The store is intact, and the next selection copies the damaged rows from a peer.
                Err(StorageError::Corrupt { .. }) if selection.is_damaged() => continue,
                Err(error) => return convert_failure(error),
            };
            drop(reservation);
            let _reservation = match self.context.reserve_disk_space(combined_bytes).await {
                Err(error) if combined_bytes > 0 => return Ok(Preparation::Failed(error.into())),
                reservation => reservation,
            };
            let scanned_ranges = predict_scanned_ranges(&self.context.catalog.get_state(), self.context.node_id());
            let update = store.run_job_at(&self.context, JobPriority::Low, move |store| {
                store.update_load(&mut prepared_load)?;
                store.warm_up_load(&prepared_load, &scanned_ranges).map(|()| prepared_load)
            });
            let is_sealed =
                || self.context.catalog.get_state().get_load(load.id).is_ok_and(|it| it.status == LoadStatus::Sealed);
            let outcome = match update.await {
                Ok(prepared_load) if is_sealed() => {
                    self.rewriter
                        .prepare_merge(store, prepared_load, selection.estimate_bytes(store.hash_range()))
                        .await
                }
                outcome => outcome,
            };
            drop(permit);
            return match outcome {
                Ok(prepared_load) => {
                    self.replicas.warm_up_requests.add_dataset(load.dataset_id);
                    self.summarize_load(store, prepared_load, earlier_sequence, required_sequence).await
                }
                Err(error) => convert_failure(error),
            };
        }
    }

    /// Counts what `load` replaces, once `store` has applied `earlier_sequence` or has had some time to.
    async fn summarize_load(
        &self,
        store: &Arc<OpenStore>,
        mut load: PreparedLoad,
        earlier_sequence: Sequence,
        required_sequence: Sequence,
    ) -> Result<Preparation, StorageError> {
        let application =
            wait_for(&self.replicas.changes, || (store.applied_sequence() >= earlier_sequence).then_some(()));
        let _ = tokio::time::timeout(self.context.settings().rpc_timeout, application).await;
        let wall_time = self.context.read_commit_time().await;
        let summarize = move |store: &OpenStore| {
            let written_bytes = store.statistics().written_bytes;
            let counted_sequence = store.applied_sequence();
            store.update_load(&mut load)?;
            let summary = PreparationSummary {
                counted_sequence,
                required_sequence,
                replaced_count: store.count_replaced_events(&mut load)?,
                overlaps: store.count_overlaps(&mut load)?,
                latest_timestamp: load.find_latest_timestamp(wall_time)?,
                counts: Arc::new(load.get_counts().clone()),
                keyless_rows: Arc::new(load.get_keyless_rows().clone()),
            };
            Ok(Preparation::Prepared { load: load.into(), written_bytes, summary })
        };
        store.run_job_at(&self.context, JobPriority::Low, summarize).await.or_else(convert_failure)
    }

    /// Counts again if `store` was behind when it counted, and has caught up, or if it has applied a load or a deletion since.
    /// Returns whether it has yet to.
    async fn recount_load(&self, store: &Arc<OpenStore>, load_id: LoadId) -> Result<bool, StorageError> {
        let applied_sequence = store.applied_sequence();
        let changed_sequence = find_last_load_or_deletion(&self.context.catalog.get_state(), store);
        let (awaited_sequence, required_sequence) = match store.preparations.lock().get(&load_id) {
            Some(Preparation::Prepared { summary, .. }) if !summary.is_exact() => {
                (summary.required_sequence, summary.required_sequence)
            }
            Some(Preparation::Prepared { summary, .. }) if summary.counted_sequence < changed_sequence => {
                (changed_sequence, summary.required_sequence)
            }
            _ => return Ok(false),
        };
        if applied_sequence < awaited_sequence {
            return Ok(true);
        }
        if let Some((load, _)) = store.take_prepared_load(load_id, |_| true) {
            let preparation = self.summarize_load(store, load, Sequence::ZERO, required_sequence).await?;
            store.preparations.lock().insert(load_id, preparation);
            self.replicas.notify_change();
        }
        Ok(false)
    }

    /// Returns the rows of `load` for `store`, and the disk space for their runs.
    async fn select_rows(&self, store: &OpenStore, load: &Load) -> Result<(Selection, Reservation), FetchError> {
        let range = store.hash_range();
        let rows_with_room = async {
            let selection = self.staged.fetch_load(load, range).await?;
            let byte_count = selection.estimate_bytes(range);
            self.context.check_disk_space(byte_count).await?;
            Ok((selection, byte_count))
        };
        let (selection, byte_count) = rows_with_room.await.inspect_err(|error| match (error, load.status) {
            (FetchError::Failed(error), LoadStatus::Committed(sequence))
                if error.code == ErrorCode::Overloaded && sequence == store.applied_sequence().next() =>
            {
                store.handle_full_disk(&self.context, error);
            }
            _ => {}
        })?;
        Ok((selection, self.context.reserve_disk_space(byte_count).await?))
    }

    /// Updates a prepared load after flushes and merges, while it waits for the other partitions.
    /// The commit, during which live events wait, then processes only the newest epochs.
    async fn update_load(&self, store: &Arc<OpenStore>, load_id: LoadId) -> Result<(), StorageError> {
        let written_bytes = store.statistics().written_bytes;
        if let Some((mut load, summary)) =
            store.take_prepared_load(load_id, |probed_bytes| probed_bytes != written_bytes)
        {
            let update = store.run_job_at(&self.context, JobPriority::Low, move |store| {
                store.update_load(&mut load).map(|()| Preparation::Prepared {
                    load: load.into(),
                    written_bytes,
                    summary,
                })
            });
            let preparation = update.await.or_else(convert_failure)?;
            store.preparations.lock().insert(load_id, preparation);
            self.replicas.notify_change();
        }
        Ok(())
    }

    async fn serve_load_poll(self: Arc<Self>, request: PollLoad) -> <PollLoad as Request>::Response {
        self.context.check_in_service()?;
        let is_finished =
            || self.list_outcomes(request.load_id).iter().all(|(_, outcome)| matches!(outcome, Some(Ok(_))));
        let completion = wait_for(&self.replicas.changes, || is_finished().then_some(()));
        let _ = tokio::time::timeout(self.context.settings().retry_interval, completion).await;
        let outcomes = self.list_outcomes(request.load_id).into_iter();
        let trim_summary = |summary: PreparationSummary| PreparationSummary {
            counts: if request.needs_counts { summary.counts } else { Arc::default() },
            keyless_rows: if request.needs_counts { summary.keyless_rows } else { Arc::default() },
            ..summary
        };
        Ok(outcomes.filter_map(|(range, outcome)| Some((range, outcome?.map(trim_summary)))).collect())
    }

    fn list_outcomes(&self, load_id: LoadId) -> Vec<(HashRange, Option<Result<PreparationSummary, FetchError>>)> {
        let Some(load) = self.context.catalog.get_state().loads.get(&load_id).cloned() else { return Vec::new() };
        let get_outcome = |replica: &Replica| match replica.get_store()?.preparations.lock().get(&load_id)? {
            Preparation::Failed(error) => Some(Err(error.clone())),
            Preparation::Prepared { summary, .. } | Preparation::Taken(summary) => Some(Ok(summary.clone())),
        };
        let table = self.replicas.get_table();
        let replicas = table.iter_replicas(load.dataset_id, HashRange::FULL);
        replicas.map(|replica| (replica.key.range, get_outcome(replica))).collect()
    }
}

/// Returns the dataset of a load, the rules of its rows, and [`CatalogState::needs_keyless_rows`]. They must come from one state:
/// a key that is declared after the commit would apply to a load that an earlier state shows as sealed.
fn read_load_rules(state: &CatalogState, load_id: LoadId) -> Result<(Arc<Dataset>, IdentityRules, bool)> {
    let load = state.get_load(load_id)?;
    let dataset = state.get_load_dataset(load)?;
    let sequence = if let LoadStatus::Committed(sequence) = load.status { sequence } else { Sequence::MAX };
    let rules = state.get_identity_rules(&dataset, sequence);
    Ok((dataset, rules, state.needs_keyless_rows(load)))
}

/// Fails if `error` makes the store or the disk unusable. Any other error is that of the load.
fn convert_failure(error: StorageError) -> Result<Preparation, StorageError> {
    match error {
        StorageError::Io { .. } | StorageError::Corrupt { .. } => Err(error),
        error => Ok(Preparation::Failed(Error::from(error).into())),
    }
}

/// Returns the sequence of the last load or deletion in the dataset of `store`, or 0.
fn find_last_load_or_deletion(state: &CatalogState, store: &OpenStore) -> Sequence {
    let sequences = state.loads.values().filter_map(|load| match load.status {
        LoadStatus::Committed(sequence) if load.dataset_id == store.key().dataset_id => Some(sequence),
        _ => None,
    });
    sequences.fold(get_deleted_sequence(state, store), Sequence::max)
}

/// Returns the sealed and committed `loads` that `store` has yet to apply, in the order in which it will need them.
fn list_pending_loads(mut loads: Vec<Arc<Load>>, store: &OpenStore) -> Vec<Arc<Load>> {
    let get_sequence = |load: &Load| match load.status {
        LoadStatus::Open => None,
        LoadStatus::Sealed => Some(Sequence::MAX),
        LoadStatus::Committed(sequence) => Some(sequence),
    };
    let applied_sequence = store.applied_sequence();
    loads.retain(|load| get_sequence(load) > Some(applied_sequence));
    loads.sort_by_key(|load| get_sequence(load));
    loads
}

impl PreparationSummary {
    /// Returns the last commit of `state` that a summary of `load` must reflect, if it reflects those up to `after`.
    pub fn find_required_sequence(state: &CatalogState, after: Sequence, load: &Load) -> Sequence {
        let commits = state.iter_commits(after, state.last_sequence);
        let last_commit = commits.filter(|(_, commit)| is_related(commit, load)).last();
        // A store that has yet to apply the truncated part of the log cannot tell what that holds.
        last_commit.map_or(state.log_floor, |(sequence, _)| sequence)
    }
}

/// Returns whether `commit` may change the events that `load` replaces.
fn is_related(commit: &Commit, load: &Load) -> bool {
    match commit {
        Commit::Segment(segment) => get_dataset_id(segment) == load.dataset_id,
        Commit::Load(other) => other.dataset_id == load.dataset_id,
        Commit::Deletion(deletion) => deletion.dataset_id == load.dataset_id,
        Commit::Gap(_) => false,
    }
}

/// Returns the last commit that `store` has yet to apply and that may add events for the sealed `load` to replace, or 0.
/// It is also 0 for a store that lags behind the published snapshot: waiting would delay it further, so it counts again later.
fn find_last_unapplied_sequence(state: &CatalogState, store: &OpenStore, load: &Load) -> Sequence {
    // The task that waits is the one that prepares loads, so `store` cannot pass a load that is unprepared now.
    let is_unprepared_load = |commit: &Commit| {
        matches!(commit, Commit::Load(other) if other.dataset_id == load.dataset_id
            && matches!(store.preparations.lock().get(&other.id), None | Some(Preparation::Failed(_))))
    };
    let commits = state.iter_commits(store.applied_sequence(), state.last_sequence);
    let commits = commits.take_while(|(_, commit)| !is_unprepared_load(commit));
    let mut commits = commits.filter(|(_, commit)| load.status == LoadStatus::Sealed && is_related(commit, load));
    let first_commit = commits.next().filter(|(sequence, _)| *sequence > state.published.sequence);
    first_commit.map_or(Sequence::ZERO, |first_commit| commits.last().unwrap_or(first_commit).0)
}
