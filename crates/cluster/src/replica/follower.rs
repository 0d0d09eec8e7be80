//! Applies the commit log to one store.
//!
//! Invariant: commits are applied in sequence order, without a gap, and only once their epoch is closed.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use userseq_catalog::{CatalogState, Commit, Dataset, DatasetId, LoadId, Replacement, Sequence};
use userseq_model::{DeletionFilter, HashRange, Result};
use userseq_runtime::JobPriority;
use userseq_storage::{MergeInput, PreparedLoad, StorageError};

use super::Replicas;
use super::deletion_runs::DeletionRuns;
use super::maintenance::Maintenance;
use super::state::{Interruption, OpenStore, Replica, ReplicaKey};
use super::store_queue::StoreQueue;
use crate::NodeConfig;
use crate::context::{Context, wait_for};
use crate::log::{LiveStep, LogCursor, LogReader, Step, get_dataset_id, plan_step};

/// The most deletions that a store applies in one job.
const MAX_DELETIONS_PER_JOB: usize = 64;

/// What a store applies next.
enum Action {
    /// The commits up to `sequence` have nothing for the store.
    Skip {
        sequence: Sequence,
    },
    Live(LiveStep),
    Load {
        sequence: Sequence,
        load_id: LoadId,
    },
    /// A replacement whose rows are lost. It still deletes the events of its base.
    LostReplacement {
        sequence: Sequence,
        replacement: Replacement,
    },
    /// The commits up to `sequence` have only these deletions for the store.
    Deletions {
        sequence: Sequence,
        filters: Vec<(Sequence, Arc<DeletionFilter>)>,
    },
}

/// Applies commits to all stores, a few at a time.
pub(super) struct Follower {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    log_reader: Arc<LogReader>,
    maintenance: Arc<Maintenance>,
    /// A deletion that was not prepared takes seconds in each store, so unscanned ones leave room for the others.
    queue: StoreQueue,
    /// The snapshot that was published when the node started.
    initial_sequence: OnceLock<Sequence>,
    deletion_runs: DeletionRuns,
}

impl Follower {
    pub fn new(replicas: &Arc<Replicas>, log_reader: Arc<LogReader>, maintenance: Arc<Maintenance>) -> Self {
        let context = &replicas.context;
        Self {
            context: context.clone(),
            replicas: replicas.clone(),
            log_reader,
            maintenance,
            queue: StoreQueue::new(2 * context.config.get_job_limit(), context.config.get_job_limit()),
            initial_sequence: OnceLock::new(),
            deletion_runs: DeletionRuns::default(),
        }
    }

    pub async fn follow_log(&self, replica: &Replica, store: &Arc<OpenStore>) -> Result<Infallible, Interruption> {
        self.get_initial_sequence();
        let mut cursor = LogCursor::new(replica.key.dataset_id, replica.key.range);
        loop {
            let change = store.catalog_change.notified();
            let (state, history_check) = read_state_and_check_history(store, || self.context.catalog.get_state());
            let Ok(dataset) = state.get_dataset_by_id(replica.key.dataset_id).cloned() else {
                // The dataset was dropped, so the replica is about to be released.
                return std::future::pending().await;
            };
            history_check?;
            match plan_action(&state, &self.context.config, &self.deletion_runs, replica, store.applied_sequence())? {
                Some(Action::Skip { sequence }) => {
                    let epoch_hash = state.epochs.get(&sequence).map(|epoch| epoch.hash);
                    let skip = move |store: &OpenStore| {
                        store.skip_unless_frozen(sequence, epoch_hash);
                        Ok(())
                    };
                    store.run_job(&self.context, skip).await?;
                    self.replicas.notify_change();
                }
                Some(Action::Live(step)) => self.apply_segments(state, dataset, store, step, &mut cursor).await?,
                Some(Action::Load { sequence, load_id }) => self.apply_load(state, store, sequence, load_id).await?,
                Some(Action::LostReplacement { sequence, replacement }) => {
                    self.apply_lost_replacement(state, dataset, store, sequence, replacement).await?
                }
                Some(Action::Deletions { sequence, filters }) => {
                    self.apply_deletions(state, store, sequence, filters).await?;
                    self.replicas.projection_builder.request_update(store.key());
                    self.replicas.warm_up_requests.add_dataset(dataset.id);
                }
                None => {
                    drop(state);
                    cursor.release_window();
                    change.await;
                }
            }
        }
    }

    /// The first call, which needs a catalog that is ready, determines the result.
    fn get_initial_sequence(&self) -> Sequence {
        *self.initial_sequence.get_or_init(|| self.context.catalog.get_state().published.sequence)
    }

    /// Applies `step`, or pauses and applies nothing if its segments cannot be read or stored now.
    async fn apply_segments(
        &self,
        state: Arc<CatalogState>,
        dataset: Arc<Dataset>,
        store: &Arc<OpenStore>,
        step: LiveStep,
        cursor: &mut LogCursor,
    ) -> Result<(), StorageError> {
        let inputs = self.read_step(&state, store, &step, cursor).await;
        let Ok(inputs) = inputs.inspect_err(|error| tracing::debug!("{} cannot follow the log: {error}", store.key()))
        else {
            self.context.sleep_before_retry().await;
            return Ok(());
        };
        let segment_ids = Vec::from_iter(step.iter_segments(dataset.id).map(|segment| segment.id));
        let sequence = step.through;
        let (epoch, catalog) = (state.epochs.get(&sequence).copied(), self.context.catalog.clone());
        let apply = move |store: &OpenStore| {
            store.apply_unless_frozen(epoch, || {
                // This replica may have reported a segment as lost while it was being read.
                let state = catalog.get_state();
                let has_holder = |id| state.segments.get(id).is_some_and(|segment| !segment.holders.is_empty());
                if segment_ids.iter().all(has_holder) {
                    let rules = state.get_identity_rules(&dataset, sequence);
                    store.apply_live_inputs(sequence, &dataset.schema, rules, &inputs)?;
                }
                Ok(())
            })
        };
        // Live commits are short, and may use all permits.
        let permit = self.queue.acquire_permits(true).await;
        store.run_job_at(&self.context, JobPriority::Replication, apply).await?;
        drop(permit);
        self.replicas.notify_change();
        if store.is_memory_merge_due() {
            store.memory_merge_request.notify_one();
        }
        self.maintenance.limit_memory(store).await
    }

    async fn read_step(
        &self,
        state: &CatalogState,
        store: &OpenStore,
        step: &LiveStep,
        cursor: &mut LogCursor,
    ) -> Result<Vec<MergeInput>> {
        // A restart loses the unflushed commits of that snapshot. If all disks are nearly full, no replica could serve it.
        if store.applied_sequence() >= self.get_initial_sequence() {
            self.context.check_flush_space().inspect_err(|error| store.handle_full_disk(&self.context, error))?;
        }
        let list_ranges = |applied_sequences: Range<Sequence>| {
            let table = self.replicas.get_table();
            let replicas = table.iter_replicas(store.key().dataset_id, HashRange::FULL);
            let stores = replicas.filter_map(|replica| replica.get_store());
            let stores = stores.filter(|store| applied_sequences.contains(&store.applied_sequence()));
            stores.map(|store| store.hash_range()).collect()
        };
        self.log_reader.read_step(state, step, cursor, list_ranges).await
    }

    /// Applies a committed load, or waits briefly and applies nothing if it is not prepared yet.
    async fn apply_load(
        &self,
        state: Arc<CatalogState>,
        store: &Arc<OpenStore>,
        sequence: Sequence,
        load_id: LoadId,
    ) -> Result<(), StorageError> {
        let epoch = state.epochs.get(&sequence).copied();
        let probed_sequence = state.loads.get(&load_id).and_then(|load| load.probed_sequence);
        let Some(mut load) = self.wait_for_prepared_load(store, load_id).await else { return Ok(()) };
        // Only the current state has every property that the load was prepared with.
        let state = self.context.catalog.get_state();
        let apply = move |store: &OpenStore| {
            let Ok(dataset) = state.get_dataset_by_id(store.key().dataset_id) else { return Ok(()) };
            store.reorder_load_properties(&mut load, &dataset.schema)?;
            if let Some(probed_sequence) = probed_sequence {
                load.hide_repeats_after(probed_sequence, state.get_identity_rules(dataset, sequence));
            }
            store.apply_unless_frozen(epoch, || store.apply_load(sequence, load))
        };
        store.run_job(&self.context, apply).await?;
        self.replicas.projection_builder.request_update(store.key());
        self.replicas.notify_change();
        store.load_commit.notify_waiters();
        // The staged slices can be deleted, and the base swapped, as soon as the load is in the manifest.
        store.flush_request.notify_one();
        Ok(())
    }

    async fn apply_lost_replacement(
        &self,
        state: Arc<CatalogState>,
        dataset: Arc<Dataset>,
        store: &Arc<OpenStore>,
        sequence: Sequence,
        Replacement { range, base_sequence, .. }: Replacement,
    ) -> Result<(), StorageError> {
        let epoch = state.epochs.get(&sequence).copied();
        let apply = move |store: &OpenStore| {
            let mut load = store.prepare_load(&dataset.schema, &[])?;
            store.add_replaced_range(&mut load, base_sequence, &range)?;
            store.apply_unless_frozen(epoch, || store.apply_load(sequence, load))
        };
        let _permit = self.queue.acquire_permits(self.replicas.is_scanned(store.key())).await;
        store.run_job(&self.context, apply).await?;
        self.replicas.notify_change();
        Ok(())
    }

    /// Takes a prepared load. Returns `None` after a short wait, so that the log floor is read again.
    async fn wait_for_prepared_load(&self, store: &OpenStore, load_id: LoadId) -> Option<PreparedLoad> {
        let take_load = || store.take_prepared_load(load_id, |_| true).map(|(load, _)| load);
        tokio::time::timeout(self.context.settings().retry_interval, wait_for(&self.replicas.changes, take_load))
            .await
            .ok()
    }

    async fn apply_deletions(
        &self,
        state: Arc<CatalogState>,
        store: &Arc<OpenStore>,
        sequence: Sequence,
        filters: Vec<(Sequence, Arc<DeletionFilter>)>,
    ) -> Result<(), StorageError> {
        let epoch = state.epochs.get(&sequence).copied();
        let apply = move |store: &OpenStore| {
            store.apply_unless_frozen(epoch, || {
                for (sequence, filter) in &filters {
                    store.skip_commits(Sequence(sequence.0 - 1));
                    store.apply_deletion(*sequence, filter)?;
                }
                store.skip_commits(sequence);
                Ok(())
            })
        };
        let _permit = self.queue.acquire_permits(self.replicas.is_scanned(store.key())).await;
        store.run_job(&self.context, apply).await?;
        self.replicas.notify_change();
        Ok(())
    }
}

/// Returns a state from `read_state`, and whether `store` has its history.
fn read_state_and_check_history(
    store: &OpenStore,
    mut read_state: impl FnMut() -> Arc<CatalogState>,
) -> (Arc<CatalogState>, Result<(), Interruption>) {
    loop {
        let state = read_state();
        match store.check_history(&state) {
            // The task that skips for idle stores may have moved this one past `state`.
            Err(_) if !Arc::ptr_eq(&state, &read_state()) => {}
            outcome => return (state, outcome),
        }
    }
}

/// Returns the action after `applied_sequence`, or `None` if every closed epoch is applied or the next
/// segment has no holder.
fn plan_action(
    state: &CatalogState,
    config: &NodeConfig,
    deletion_runs: &DeletionRuns,
    replica: &Replica,
    applied_sequence: Sequence,
) -> Result<Option<Action>, Interruption> {
    let (ReplicaKey { dataset_id, range }, start_sequence) = (replica.key, replica.get_start_sequence(state));
    if applied_sequence < start_sequence {
        return match applied_sequence {
            Sequence::ZERO => Ok(Some(Action::Skip { sequence: start_sequence })),
            _ => Err(Interruption::Abandoned(start_sequence)),
        };
    }
    if applied_sequence < state.log_floor {
        return Err(Interruption::BelowLogFloor { applied_sequence, log_floor: state.log_floor });
    }
    let mut deletion_count = 0;
    let mut is_unrelated = |commit: Commit| match commit {
        Commit::Segment(segment) => get_dataset_id(segment) != dataset_id,
        Commit::Load(load) => load.dataset_id != dataset_id,
        // `plan_deletions` skips a long run without a walk.
        Commit::Deletion(deletion) => {
            deletion_count += 1;
            deletion.dataset_id != dataset_id && deletion_count <= MAX_DELETIONS_PER_JOB
        }
        Commit::Gap(_) => false,
    };
    let unrelated_epochs = state.iter_epochs(applied_sequence).take_while(|epoch| {
        let mut commits = state.iter_commits(epoch.previous_sequence.max(applied_sequence), epoch.sequence);
        commits.all(|(_, commit)| is_unrelated(commit))
    });
    if let Some(epoch) = unrelated_epochs.last() {
        return Ok(Some(Action::Skip { sequence: epoch.sequence }));
    }
    let (sequence, commit) = match plan_step(state, config, applied_sequence) {
        None => return Ok(None),
        Some(Step::Live(step)) if step.iter_segments(dataset_id).next().is_some() => {
            return Ok(Some(Action::Live(step)));
        }
        Some(Step::Live(step)) => return Ok(Some(Action::Skip { sequence: step.through })),
        Some(Step::Single(sequence, commit)) => (sequence, commit),
    };
    Ok(match commit {
        Commit::Gap(_) if state.is_unreadable(commit, dataset_id, range) => {
            return Err(Interruption::Abandoned(sequence));
        }
        Commit::Load(load) if load.dataset_id == dataset_id && !state.is_commit_lost(dataset_id, range, sequence) => {
            Some(Action::Load { sequence, load_id: load.id })
        }
        Commit::Load(load) if load.dataset_id == dataset_id => Some(match state.find_replacement(load.id).cloned() {
            Some(replacement) => Action::LostReplacement { sequence, replacement },
            None => Action::Skip { sequence },
        }),
        Commit::Deletion(_) => Some(plan_deletions(state, deletion_runs, dataset_id, applied_sequence)),
        Commit::Segment(segment) if get_dataset_id(segment) == dataset_id => None,
        Commit::Load(_) | Commit::Segment(_) | Commit::Gap(_) => Some(Action::Skip { sequence }),
    })
}

/// Returns one action for the consecutive deletions that follow `applied_sequence` in its epoch. An erasure commits once
/// for each user table, so a job for each commit in each store would cost the square of the tables.
fn plan_deletions(
    state: &CatalogState,
    runs: &DeletionRuns,
    dataset_id: DatasetId,
    applied_sequence: Sequence,
) -> Action {
    let run = runs.find_run(state, applied_sequence);
    let find_filter = |sequence| Some((sequence, state.deletions[&sequence].filter.clone()?));
    let filters = run.iter_sequences(dataset_id, applied_sequence).filter_map(find_filter);
    let filters = Vec::from_iter(filters.take(MAX_DELETIONS_PER_JOB));
    let sequence = filters.get(MAX_DELETIONS_PER_JOB - 1).map_or(run.sequences.end, |(sequence, _)| *sequence);
    if filters.is_empty() { Action::Skip { sequence } } else { Action::Deletions { sequence, filters } }
}

#[cfg(test)]
mod tests {
    use userseq_catalog::{DeleteEvents, Epoch, HistoryId, IdempotencyKey, PutDataset};
    use userseq_storage::{MemoryDisk, Store, StoreOptions};

    use super::super::directories::Directory;
    use super::*;

    #[test]
    fn a_store_that_skips_past_the_state_being_read_has_not_diverged() {
        let key = ReplicaKey { dataset_id: DatasetId(1), range: HashRange::FULL };
        let directory = Directory { path: "store".to_owned(), key, history_id: HistoryId::default() };
        let store = Store::open(Arc::new(MemoryDisk::new()), &directory.path, key.range, StoreOptions::default());
        let store = OpenStore::new(store.unwrap(), Arc::new(directory));
        let (old_state, mut new_state) = (Arc::new(CatalogState::default()), CatalogState::default());
        (new_state.last_sequence, new_state.closed_sequence, new_state.closed_hash) = (Sequence(1), Sequence(1), 7);
        store.skip_unless_frozen(new_state.closed_sequence, Some(new_state.closed_hash));

        let (mut first_state, new_state) = (Some(old_state.clone()), Arc::new(new_state));
        let (state, outcome) =
            read_state_and_check_history(&store, || first_state.take().unwrap_or_else(|| new_state.clone()));
        assert!(Arc::ptr_eq(&state, &new_state) && outcome.is_ok());
        assert!(matches!(read_state_and_check_history(&store, || old_state.clone()).1, Err(Interruption::Diverged(_))));
    }

    #[test]
    fn the_deletions_of_an_epoch_take_one_job_in_each_store() {
        let mut state = CatalogState::default();
        let dataset_ids = ["first", "second", "other"].map(|name| {
            state.apply(&PutDataset { name: name.into(), properties: Vec::new(), event_order: None }).unwrap().id
        });
        for (index, &dataset_id) in dataset_ids[..2].iter().cycle().take(8).enumerate() {
            let (filter, key) =
                (DeletionFilter::Users(["ann".into()].into()), IdempotencyKey::new(dataset_id, &index.to_string()));
            state.apply(&DeleteEvents { dataset_id, filter: filter.into(), key }).unwrap();
        }
        let epoch =
            Epoch { previous_sequence: Sequence::ZERO, previous_hash: 0, sequence: Sequence(6), hash: 1, watermark: 0 };
        state.epochs.insert(epoch.sequence, epoch);
        let runs = &DeletionRuns::default();
        let Action::Deletions { sequence, filters } = plan_deletions(&state, runs, dataset_ids[0], Sequence::ZERO)
        else {
            panic!("the dataset has deletions");
        };
        assert_eq!(
            (sequence, Vec::from_iter(filters.iter().map(|(sequence, _)| sequence.0))),
            (Sequence(6), vec![1, 3, 5])
        );
        assert!(matches!(
            plan_deletions(&state, runs, dataset_ids[2], Sequence::ZERO),
            Action::Skip { sequence: Sequence(6) }
        ));
        // All stores share one walk over the commits.
        let run = runs.find_run(&state, Sequence(2));
        assert_eq!(run.sequences, Sequence::ZERO..Sequence(6));
        assert!(run.iter_sequences(dataset_ids[1], Sequence(2)).eq([4, 6].map(Sequence)));
    }
}
