//! The mutable state of a store. Every method is quick, because it runs under the store's lock.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};
use userseq_model::{DeclaredKey, DeletionFilter, LiveDuplicates, Sequence, Timestamp};

use super::kept_columns::ChangeQueue;
use super::layer::Layer;
use super::prepared_merge::PreparedMerge;
use crate::{Result, RunView, StorageError};

/// The sequences for which a store can produce a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub(super) struct RetainedSequences {
    /// Ascending, disjoint, inclusive intervals; never empty. A gap lies inside commits that were applied together.
    intervals: Vec<(Sequence, Sequence)>,
    /// An applied sequence and the caller's tag for the commits up to it.
    pub history_tag: Option<(Sequence, u64)>,
    /// The tags that `history_tag` has replaced, from the floor on.
    pub earlier_tags: Vec<(Sequence, u64)>,
}

impl Default for RetainedSequences {
    fn default() -> Self {
        Self { intervals: vec![(Sequence::ZERO, Sequence::ZERO)], history_tag: None, earlier_tags: Vec::new() }
    }
}

impl RetainedSequences {
    pub fn is_valid(&self) -> bool {
        !self.intervals.is_empty() && self.intervals.iter().flat_map(|&(first, last)| [first, last]).is_sorted()
    }

    pub fn floor(&self) -> Sequence {
        self.intervals[0].0
    }

    pub fn applied(&self) -> Sequence {
        self.intervals[self.intervals.len() - 1].1
    }

    pub fn contains(&self, sequence: Sequence) -> bool {
        self.intervals.iter().rev().any(|&(first, last)| (first..=last).contains(&sequence))
    }

    pub fn check_retained(&self, sequence: Sequence) -> Result<()> {
        let (floor, applied_sequence) = (self.floor(), self.applied());
        self.contains(sequence).then_some(()).ok_or(StorageError::SnapshotUnavailable {
            sequence,
            floor,
            applied_sequence,
        })
    }

    /// Forgets the snapshots and tags above `sequence`, which must be retained.
    pub fn truncate(&mut self, sequence: Sequence) {
        self.intervals.retain(|&(first, _)| first <= sequence);
        self.intervals.iter_mut().for_each(|(_, last)| *last = sequence.min(*last));
        self.earlier_tags.extend(self.history_tag);
        self.earlier_tags.retain(|&(tagged_sequence, _)| tagged_sequence <= sequence);
        self.history_tag = self.earlier_tags.pop();
    }

    /// Records that the commits up to `sequence` were applied. If they changed nothing, every sequence on the way is
    /// a snapshot too.
    pub fn advance(&mut self, sequence: Sequence, has_changes: bool) {
        match self.intervals.last_mut() {
            Some((_, last)) if !has_changes => *last = sequence,
            _ => self.intervals.push((sequence, sequence)),
        }
    }

    pub fn raise_floor(&mut self, floor: Sequence) {
        let floor = floor.min(self.applied());
        self.intervals.retain(|&(_, last)| last >= floor);
        self.intervals[0].0 = self.floor().max(floor);
        self.earlier_tags.retain(|&(sequence, _)| sequence >= floor);
    }

    /// Keeps the sequences that `other`, which must have the same applied sequence, also retains.
    pub fn intersect(&mut self, other: &Self) {
        let pairs = self.intervals.iter().flat_map(|left| other.intervals.iter().map(move |right| (left, right)));
        let overlaps = pairs.map(|(left, right)| (left.0.max(right.0), left.1.min(right.1)));
        self.intervals = overlaps.filter(|(first, last)| first <= last).collect();
    }
}

/// A commit that hid rows of the inputs of a running merge or a prepared load.
#[derive(Clone, Debug)]
pub(super) enum MissedCommit {
    /// The runs of a bulk load and the events that it deletes, and the key that identifies them.
    Load(Vec<RunView>, DeclaredKey),
    Deletion(Arc<DeletionFilter>),
}

#[derive(Debug, Default)]
pub(super) struct State {
    pub sequences: RetainedSequences,
    /// Current and retired layers, those of older commits first.
    pub layers: Vec<Layer>,
    /// For each running merge, by the id of its output: the commits since it read its inputs, with their sequences.
    pub missed_commits: BTreeMap<u64, Vec<(Sequence, MissedCommit)>>,
    /// The dropped live rows, by the first hash of the store that dropped them, so that a split does not double them.
    pub live_duplicates: BTreeMap<u64, LiveDuplicates>,
    /// The level of the leaky bucket that limits the comparisons of their values.
    pub recent_comparison_count: u64,
    /// One for each prepared load.
    pub change_queues: Vec<Weak<ChangeQueue>>,
    /// The unpublished merge that the last load has prepared, and the sequence of that load.
    pub committed_merge: Option<(Sequence, Arc<PreparedMerge>)>,
    /// The number of full compactions that wait for the running merges to end.
    pub waiting_compaction_count: usize,
    pub next_layer_id: u64,
    /// Whether a swap is due although the rows that a load has replaced are gone.
    pub is_swap_requested: bool,
    /// The open rows that the last attempt to seal some has left open.
    pub unsealable_row_count: usize,
    /// The cutoff of the last expiry since the store was opened.
    pub expiry_cutoff: Option<Timestamp>,
    /// The snapshots that were taken since the layers' scan overhead was last updated.
    pub uncharged_scan_count: usize,
    /// The most bytes of all cached layers, if there is a limit.
    pub cache_byte_limit: Option<usize>,
    /// Whether the floor has passed a layer since the last flush, which would delete its files.
    pub has_expired_layers: bool,
    /// Whether a merge has replaced files since the last flush, which would list its output instead.
    pub has_merged_files: bool,
}

impl State {
    pub fn allocate_layer_id(&mut self) -> u64 {
        self.next_layer_id += 1;
        self.next_layer_id - 1
    }

    pub fn iter_current_layers(&self) -> impl DoubleEndedIterator<Item = &Layer> + Clone {
        self.layers.iter().filter(|layer| layer.is_current())
    }

    /// Returns the runs of the newest snapshot.
    pub fn list_latest_views(&self) -> Vec<RunView> {
        self.iter_current_layers().flat_map(Layer::iter_latest_views).collect()
    }

    pub fn find_layer(&mut self, id: u64) -> Option<&mut Layer> {
        self.layers.iter_mut().find(|layer| layer.id == id)
    }

    /// Removes and returns the layers that no retained snapshot reads. Drop them after releasing the lock, because
    /// that may unlink files.
    #[must_use]
    pub fn remove_expired_layers(&mut self) -> Vec<Layer> {
        let floor = self.sequences.floor();
        self.layers.iter_mut().for_each(|layer| layer.release_history(floor));
        let is_expired = |layer: &mut Layer| layer.retired_at.is_some_and(|end| end <= floor.max(layer.sequences[0]));
        self.layers.extract_if(.., is_expired).collect()
    }
}
