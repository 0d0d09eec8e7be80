//! Applies the commit log to one store.
//!
//! Invariants:
//! - Commits are applied in sequence order, without a gap, and only once their epoch is closed.
//! - No step spans an epoch boundary, so the store retains every snapshot that the catalog can publish.

use std::convert::Infallible;
use std::sync::Arc;

use userseq_catalog::{CatalogState, Commit, Dataset, Deletion, LoadId, Segment, Sequence};
use userseq_model::{DeletionFilter, Error, Result};
use userseq_storage::{Slice, StorageError};

use super::Replicas;
use super::state::{Interruption, OpenStore, Replica, ReplicaKey};
use crate::slices::Piece;

/// A step takes no further segment once it reads about this many bytes.
const MAX_STEP_BYTES: u64 = 16 << 20;

/// What a store applies next.
enum Step {
    /// The segments of the dataset up to `sequence`, possibly none.
    Live {
        sequence: Sequence,
        segments: Vec<Arc<Segment>>,
    },
    Load {
        sequence: Sequence,
        load_id: LoadId,
    },
    Deletion {
        sequence: Sequence,
        filter: Arc<DeletionFilter>,
    },
}

impl Replicas {
    pub(super) async fn follow_log(
        &self,
        replica: &Replica,
        store: &Arc<OpenStore>,
    ) -> Result<Infallible, Interruption> {
        loop {
            let change = self.context.watch_next_change();
            let state = self.context.catalog.get_state();
            let Ok(dataset) = state.get_dataset_by_id(replica.key.dataset_id).cloned() else {
                // The dataset was dropped, so the replica is about to be released.
                return std::future::pending().await;
            };
            store.check_history(&state)?;
            let step = plan_step(&state, replica, store.applied_sequence())?;
            match step {
                Some(Step::Live { sequence, segments }) => {
                    self.apply_segments(state, dataset, store, sequence, segments).await?
                }
                Some(Step::Load { sequence, load_id }) => self.apply_load(state, store, sequence, load_id).await?,
                Some(Step::Deletion { sequence, filter }) => {
                    self.apply_deletion(state, store, sequence, filter).await?
                }
                None => {
                    drop(state);
                    change.await;
                }
            }
        }
    }

    /// Applies `segments`, or pauses and applies nothing if they cannot be read or stored now.
    async fn apply_segments(
        &self,
        state: Arc<CatalogState>,
        dataset: Arc<Dataset>,
        store: &Arc<OpenStore>,
        sequence: Sequence,
        segments: Vec<Arc<Segment>>,
    ) -> Result<(), StorageError> {
        let has_segments = !segments.is_empty();
        let pieces = if has_segments { self.fetch_pieces(&state, store, &segments).await } else { Ok(Vec::new()) };
        let Ok(pieces) = pieces.inspect_err(|error| tracing::debug!("{} cannot follow the log: {error}", store.key()))
        else {
            self.context.sleep_before_retry().await;
            return Ok(());
        };
        let (epoch, catalog) = (state.epochs.get(&sequence).copied(), self.context.catalog.clone());
        let apply = move |store: &OpenStore| {
            let slices = remove_void_batches(&segments, pieces)?;
            store.apply_unless_frozen(epoch, || {
                // This replica may have reported a segment as lost while it was being read.
                let state = catalog.get_state();
                let has_holder = |id| state.segments.get(id).is_some_and(|segment| !segment.holders.is_empty());
                if segments.iter().all(|segment| has_holder(&segment.id)) {
                    store.apply_live(sequence, &dataset.schema, &slices)?;
                }
                Ok(())
            })
        };
        let permit = self.limits.applications.acquire().await;
        store.run_job(&self.context, apply).await?;
        drop(permit);
        self.notify_change();
        if has_segments {
            store.memory_merge_request.notify_one();
            self.limit_memory(store).await?;
        }
        Ok(())
    }

    async fn fetch_pieces(
        &self,
        state: &CatalogState,
        store: &OpenStore,
        segments: &[Arc<Segment>],
    ) -> Result<Vec<Piece>> {
        self.context.check_flush_space().inspect_err(|error| self.handle_full_disk(store, error))?;
        self.files.fetch_segments(state, segments, store.hash_range()).await
    }

    /// Takes the node out of service if `store` has no room for its next commit and the other replicas have gone on,
    /// because it would hold the log floor until their disks are full too. While they wait as well, it still answers.
    pub(super) fn handle_full_disk(&self, store: &OpenStore, error: &Error) {
        if store.applied_sequence() < self.context.catalog.get_state().published.sequence {
            self.context.catalog.take_out_of_service(&error.message);
        }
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
        let Some(load) = self.wait_for_prepared_load(store, load_id).await else { return Ok(()) };
        let apply = move |store: &OpenStore| store.apply_unless_frozen(epoch, || store.apply_load(sequence, load));
        store.run_job(&self.context, apply).await?;
        self.notify_change();
        // The staged slices can be deleted, and the base swapped, as soon as the load is in the manifest.
        store.flush_request.notify_one();
        Ok(())
    }

    async fn apply_deletion(
        &self,
        state: Arc<CatalogState>,
        store: &Arc<OpenStore>,
        sequence: Sequence,
        filter: Arc<DeletionFilter>,
    ) -> Result<(), StorageError> {
        let epoch = state.epochs.get(&sequence).copied();
        let apply =
            move |store: &OpenStore| store.apply_unless_frozen(epoch, || store.apply_deletion(sequence, &filter));
        let _permit = self.limits.applications.acquire().await;
        store.run_job(&self.context, apply).await?;
        self.notify_change();
        Ok(())
    }
}

/// Returns the step after `applied_sequence`, or `None` if every closed epoch is applied or the next
/// segment has no holder.
fn plan_step(
    state: &CatalogState,
    replica: &Replica,
    applied_sequence: Sequence,
) -> Result<Option<Step>, Interruption> {
    let (ReplicaKey { dataset_id, range }, start_sequence) = (replica.key, replica.get_start_sequence(state));
    if applied_sequence < start_sequence {
        return match applied_sequence {
            0 => Ok(Some(Step::Live { sequence: start_sequence, segments: Vec::new() })),
            _ => Err(Interruption::Abandoned(start_sequence)),
        };
    }
    if applied_sequence < state.log_floor {
        return Err(Interruption::BelowLogFloor { applied_sequence, log_floor: state.log_floor });
    }
    let Some(epoch) = state.iter_epochs(applied_sequence).next() else { return Ok(None) };
    let (mut last_sequence, mut segments, mut byte_count) = (applied_sequence, Vec::new(), 0);
    for (sequence, commit) in state.iter_commits(applied_sequence, epoch.sequence) {
        match commit {
            Commit::Gap(_) if state.is_unreadable(commit, dataset_id, range) => {
                return Err(Interruption::Abandoned(sequence));
            }
            Commit::Load(load)
                if load.dataset_id == dataset_id && !state.is_commit_lost(dataset_id, range, sequence) =>
            {
                if last_sequence == applied_sequence {
                    return Ok(Some(Step::Load { sequence, load_id: load.id }));
                }
                break;
            }
            Commit::Deletion(Deletion { dataset_id: id, filter: Some(filter), .. }) if *id == dataset_id => {
                if last_sequence == applied_sequence {
                    return Ok(Some(Step::Deletion { sequence, filter: filter.clone() }));
                }
                break;
            }
            Commit::Segment(segment) if segment.batches.iter().any(|batch| batch.dataset_id == dataset_id) => {
                if segment.holders.is_empty() {
                    break;
                }
                byte_count += ((u128::from(segment.byte_count) * range.width()) >> u64::BITS) as u64;
                segments.push(segment.clone());
            }
            Commit::Load(_) | Commit::Segment(_) | Commit::Deletion(_) | Commit::Gap(_) => {}
        }
        last_sequence = sequence;
        if byte_count >= MAX_STEP_BYTES {
            break;
        }
    }
    Ok((last_sequence > applied_sequence).then_some(Step::Live { sequence: last_sequence, segments }))
}

/// Returns the slices of `pieces`, one per segment, without the batches that repeated an idempotency key.
fn remove_void_batches(segments: &[Arc<Segment>], pieces: Vec<Piece>) -> Result<Vec<Slice>, StorageError> {
    let slices = segments.iter().zip(pieces).filter_map(|(segment, piece)| Some((segment, piece.slice?)));
    slices
        .map(|(segment, slice)| {
            let void_indexes = (0..segment.batches.len()).filter(|&index| segment.batches[index].sequence.is_none());
            slice.without_batches(&void_indexes.collect::<Vec<_>>())
        })
        .collect()
}
