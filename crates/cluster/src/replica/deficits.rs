//! Reports what the replicas of this node lack for good, when an operator abandons data.
//!
//! Invariant: a report stays true. The replica is durable up to it and applies no segment without a holder afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_catalog::{CatalogState, Commit, DatasetId, LostInterval, SegmentId, Sequence};
use userseq_model::Result;

use super::Replicas;
use super::directories::Directories;
use super::stale::{can_rewind, find_common_sequence, find_required_schema, find_resume_point};
use super::state::{OpenStore, Replica, ReplicaKey};
use crate::abandonment::{Deficit, DeficitReport, ListDeficits, ListUnreadableSegments, UnassignedStore};
use crate::context::{Context, wait_for};
use crate::load::{FetchError, StagedLoads};
use crate::multicast::register_relay;
use crate::slices::{FileKey, SliceFiles};

/// Answers [`ListDeficits`] and [`ListUnreadableSegments`].
pub(super) struct DeficitReporter {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    directories: Arc<Directories>,
    files: Arc<SliceFiles>,
    staged: Arc<StagedLoads>,
    /// The released stores that passed a scrub. A request that is repeated after a timeout skips them.
    verified_paths: Mutex<BTreeSet<String>>,
}

impl DeficitReporter {
    pub fn register(
        replicas: &Arc<Replicas>,
        directories: Arc<Directories>,
        files: Arc<SliceFiles>,
        staged: Arc<StagedLoads>,
    ) -> Arc<Self> {
        let context = &replicas.context;
        let reporter = Arc::new(Self {
            context: context.clone(),
            replicas: replicas.clone(),
            directories,
            files,
            staged,
            verified_paths: Mutex::default(),
        });
        context.register(&reporter, Self::serve_deficits);
        context.register(&reporter, Self::serve_unreadable_segments);
        register_relay::<ListDeficits>(context);
        register_relay::<ListUnreadableSegments>(context);
        reporter
    }

    /// Returns why no replica must continue from the released `store`.
    pub async fn find_obstacle(&self, state: &CatalogState, store: &OpenStore) -> Result<Option<String>> {
        let dataset = state.get_dataset_by_id(store.key().dataset_id)?;
        let replica = Replica::new(store.key(), dataset.created_sequence, Vec::new());
        Ok(self.find_stale_deficit(state, &replica, store, true).await?.obstacle)
    }

    async fn serve_unreadable_segments(self: Arc<Self>, request: ListUnreadableSegments) -> Result<Vec<SegmentId>> {
        let (files, mut segment_ids) = (self.files.clone(), request.segment_ids);
        // A read that fails for a transient reason does not mark the file as damaged.
        let verify_segments = move || {
            segment_ids
                .retain(|id| files.read_all_range_slices(FileKey(*id)).is_none() && !files.contains(FileKey(*id)));
            segment_ids
        };
        let segment_ids = self.context.environment().run_blocking(verify_segments).await;
        self.context.check_in_service().map(|()| segment_ids)
    }

    async fn serve_deficits(self: Arc<Self>, request: ListDeficits) -> Result<DeficitReport> {
        let find_table =
            || Some(self.replicas.get_table()).filter(|table| table.placement.version >= request.placement_version);
        let table = wait_for(&self.replicas.changes, find_table).await;
        let state = self.context.catalog.read_linearizable().await?;
        let mut report = DeficitReport::default();
        for (key, replica) in &table.replicas {
            report.deficits.push((
                key.dataset_id,
                key.range,
                self.find_smallest_deficit(&state, replica, request.is_preview).await?,
            ));
        }
        for (path, key) in self.directories.list_unassigned_stores(&self.context, &state).await? {
            let (ReplicaKey { dataset_id, range }, directory) = (key, self.describe_directory(&path));
            let store = UnassignedStore { dataset_id, range, directory, sequence: None, obstacle: None };
            report.unassigned_stores.push(store);
        }
        for store in self.directories.list_released_stores() {
            let Ok(dataset) = state.get_dataset_by_id(store.key().dataset_id) else { continue };
            let replica = Replica::new(store.key(), dataset.created_sequence, Vec::new());
            if store.applied_sequence() > replica.get_start_sequence(&state) {
                let obstacle = match self.find_obstacle(&state, &store).await? {
                    None if request.is_preview => self.find_damage(&store).await?,
                    obstacle => obstacle,
                };
                report.unassigned_stores.push(UnassignedStore {
                    dataset_id: dataset.id,
                    range: replica.key.range,
                    directory: self.describe_directory(store.path()),
                    sequence: store.check_history(&state).is_ok().then(|| store.applied_sequence()),
                    obstacle,
                });
            }
        }
        self.context.check_in_service().map(|()| report)
    }

    /// Verifies the checksums of the released `store`, and returns a mismatch as an obstacle.
    async fn find_damage(&self, store: &Arc<OpenStore>) -> Result<Option<String>> {
        if !self.verified_paths.lock().contains(store.path()) {
            match store.run_job(&self.context, |store| store.scrub()).await {
                Err(error) if error.is_corruption() => {
                    let (directory, key) = (self.describe_directory(store.path()), store.key());
                    return Ok(Some(format!(
                        "{directory} is the best remaining copy of {key}, but it is damaged: {error}"
                    )));
                }
                outcome => outcome?,
            }
            self.verified_paths.lock().insert(store.path().to_owned());
        }
        Ok(None)
    }

    /// Compares the replica's store, or an empty one, with each of its stale stores.
    async fn find_smallest_deficit(
        &self,
        state: &CatalogState,
        replica: &Replica,
        is_preview: bool,
    ) -> Result<Deficit> {
        let (store, mut stale_stores) = replica.get_all_stores();
        let mut durable_sequence = replica.may_start_empty(state).then(|| replica.get_start_sequence(state));
        if let Some(store) = store {
            let flushed_sequence = store.run_job(&self.context, OpenStore::flush_after_apply).await?;
            durable_sequence = durable_sequence.max(store.has_history(state).then_some(flushed_sequence));
            if !store.has_history(state) || flushed_sequence < state.log_floor {
                // Its task is about to find that out.
                store.run_job(&self.context, OpenStore::freeze_and_flush).await?;
                stale_stores.push(store);
            }
        }
        let mut smallest = match durable_sequence.filter(|sequence| *sequence >= state.log_floor) {
            Some(sequence) => {
                Deficit::new(None, self.list_unobtainable_commits(state, replica, sequence, is_preview).await?)
            }
            None => self.find_deficit_without_store(state, replica, is_preview).await?,
        };
        for store in stale_stores.iter().filter(|store| store.applied_sequence() > replica.get_start_sequence(state)) {
            let deficit = self.find_stale_deficit(state, replica, store, is_preview).await?;
            smallest = std::cmp::min_by_key(smallest, deficit, Deficit::get_rank);
        }
        Ok(smallest)
    }

    /// Gives up the commits up to the log floor, and keeps those that the log still has.
    async fn find_deficit_without_store(
        &self,
        state: &CatalogState,
        replica: &Replica,
        is_preview: bool,
    ) -> Result<Deficit> {
        let sequences = self.list_unobtainable_commits(state, replica, state.log_floor, is_preview).await?;
        let through = state.log_floor.max(replica.get_start_sequence(state));
        Ok(Deficit::new(Some(LostInterval { after: Sequence::ZERO, through, source: None }), sequences))
    }

    async fn find_stale_deficit(
        &self,
        state: &CatalogState,
        replica: &Replica,
        store: &OpenStore,
        is_preview: bool,
    ) -> Result<Deficit> {
        if let Some(through) = find_resume_point(state, replica, store).and_then(|point| point.resume_sequence) {
            // An earlier command has recorded the interval.
            return Ok(Deficit::new(None, self.list_unobtainable_commits(state, replica, through, is_preview).await?));
        }
        let (after, applied_sequence) = (find_common_sequence(state, replica, store), store.applied_sequence());
        let through = after.max(state.log_floor).max(replica.get_start_sequence(state));
        let sequences = self.list_unobtainable_commits(state, replica, through, is_preview).await?;
        // The newest snapshot has commits that an override lost, but also those whose files the lost history deleted.
        let surviving_log_end = state.get_last_override().map_or(Sequence::ZERO, |last| last.sequence);
        let has_unobtainable_commit =
            sequences.first().is_some_and(|first| *first <= applied_sequence.min(surviving_log_end));
        let needs_newest_snapshot =
            has_unobtainable_commit || store.is_ahead_of_catalog(state) || !store.has_snapshot(after);
        let sequence = if needs_newest_snapshot { applied_sequence } else { after };
        let can_follow_log = sequence == after && after == through && can_rewind(state, replica, store, after);
        let interval = LostInterval { after, through, source: Some((store.history_id(), sequence)) };
        let problem = if may_lack_deletion(state, replica.key.dataset_id, &interval) {
            Some("it may hold events that were deleted after its last commit")
        } else if lacks_replacement_base(state, store, &interval, sequence) {
            Some("it cannot tell which events a later replacement deletes")
        } else {
            let has_conflict = find_required_schema(state, store, sequence).is_none();
            has_conflict.then_some("its properties conflict with those that the dataset has gained since the override")
        };
        let obstacle = problem.map(|problem| {
            let directory = self.describe_directory(store.path());
            format!("{directory} is the best remaining copy of {}, but {problem}", replica.key)
        });
        Ok(Deficit { obstacle, ..Deficit::new((!can_follow_log).then_some(interval), sequences) })
    }

    /// Returns the commits above `after`, which must not be below the log floor, whose events no node can supply.
    async fn list_unobtainable_commits(
        &self,
        state: &CatalogState,
        replica: &Replica,
        after: Sequence,
        is_preview: bool,
    ) -> Result<Vec<Sequence>> {
        if is_preview {
            return Ok(Vec::new());
        }
        let ReplicaKey { dataset_id, range } = replica.key;
        let mut sequences = Vec::new();
        for (sequence, commit) in Vec::from_iter(state.iter_commits(after, state.last_sequence)) {
            match commit {
                Commit::Segment(segment) if segment.holders.is_empty() => {
                    let batches = segment.batches.iter().filter(|batch| batch.dataset_id == dataset_id);
                    sequences.extend(batches.filter_map(|batch| batch.sequence));
                }
                Commit::Gap(batches) if state.is_unreadable(commit, dataset_id, range) => {
                    sequences.extend(batches.iter().filter(|(id, _)| *id == dataset_id).map(|(_, sequence)| sequence));
                }
                Commit::Load(load)
                    if load.dataset_id == dataset_id && !state.is_commit_lost(dataset_id, range, sequence) =>
                {
                    match self.staged.fetch_load(load, range).await {
                        Ok(_) => {}
                        // The replicas have flushed the load meanwhile, and its slices were deleted.
                        Err(FetchError::Missing(_)) if self.context.refresh_state().await?.is_load_garbage(load.id) => {
                        }
                        Err(FetchError::Missing(_)) => sequences.push(sequence),
                        Err(FetchError::Failed(error) | FetchError::Unavailable(error)) => return Err(error),
                    }
                }
                _ => {}
            }
        }
        Ok(sequences)
    }

    fn describe_directory(&self, path: &str) -> String {
        format!("{path} on {}", self.context.rpc.address())
    }
}

/// Returns whether a replacement after `interval` needs a snapshot that the store derived from `source_sequence` of
/// `store` would not have. Only the newest snapshot of a lost history can lack it.
fn lacks_replacement_base(
    state: &CatalogState,
    store: &OpenStore,
    interval: &LostInterval,
    source_sequence: Sequence,
) -> bool {
    let is_base_missing = |base_sequence| {
        if source_sequence <= interval.through {
            base_sequence < source_sequence && !store.has_snapshot(base_sequence)
        } else {
            base_sequence < interval.after
        }
    };
    state.iter_commits(interval.through, state.last_sequence).any(|(_, commit)| {
        matches!(commit, Commit::Load(load) if load.dataset_id == store.key().dataset_id
            && state.find_replacement(load.id).is_some_and(|replacement| is_base_missing(replacement.base_sequence)))
    })
}

/// Returns whether skipping `interval` could bring deleted events back. The catalog no longer has the deletion's filter,
/// and `abandon_data` repeats only the expiries of the current time to live.
fn may_lack_deletion(state: &CatalogState, dataset_id: DatasetId, interval: &LostInterval) -> bool {
    let &LostInterval { after, through, .. } = interval;
    let Ok(dataset) = state.get_dataset_by_id(dataset_id) else { return false };
    after != through
        && state.find_deleted_sequence(dataset, through) > after
        && !state.will_repeat_deletions(dataset, after, through)
}
