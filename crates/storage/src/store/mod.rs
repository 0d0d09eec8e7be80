//! The store of one hash range of one dataset.
//!
//! Invariants:
//! - For every retained sequence, the rows that are visible in the layers are exactly the events of the commits up to
//!   it, each identity once. Merges, flushes, splits and installs never change that.
//! - A hidden row was deleted or is a copy of a visible row. It is never shown again.
//! - The applied sequence, the durable sequence and the floor only grow.
//! - The manifest lists only synced files, and reproduces every retained snapshot up to the durable sequence. Later
//!   commits are lost in a crash, and the caller applies them again.
//! - The state lock is never held during I/O, encoding or probing, so maintenance does not delay commits or scans.

mod apply;
mod deletion;
mod directory;
mod flush;
mod kept_columns;
mod layer;
mod load;
mod manifest;
mod mask_history;
mod merge;
mod policy;
mod prepared_merge;
mod preview;
mod rewind;
mod state;
mod swap;
mod transfer;
mod warm_up;
mod windows;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use userseq_model::{AtomicSequence, HashRange, Sequence};

use deletion::{PreparedDeletion, find_purged_sequence};
pub(crate) use directory::{Directory, RunFile, RunFileWriter};
use directory::{INCOMPLETE_MARKER_NAME, MANIFEST_NAME};
use flush::Checkpoint;
use layer::Layer;
pub use load::PreparedLoad;
use manifest::Manifest;
pub use preview::RunObserver;
use state::State;
pub use transfer::{Export, Installer};
pub use warm_up::{ColumnId, WarmUpBudget};
pub use windows::WindowLayout;

use crate::error::WithPath;
use crate::sync::{Condvar, Mutex};
use crate::{Disk, Result, Snapshot, StoreOptions};

/// The size of a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatistics {
    /// The events of the newest snapshot. After a split it is an estimate until the runs are merged.
    pub event_count: u64,
    /// Those of them in other open layers than the largest, which a compaction would fold into it.
    pub delta_event_count: u64,
    /// The runs of the newest snapshot.
    pub run_count: usize,
    /// The layers of the newest snapshot, which bound the number of runs that hold one user. The sealed layers that
    /// divide a window by hash count as one.
    pub layer_count: usize,
    /// Those of them that are sealed.
    pub sealed_layer_count: usize,
    /// Whether a swap is running, is due, or will be after the next flush.
    pub has_pending_swap: bool,
    /// The size of the runs that the next flush writes.
    pub memory_bytes: u64,
    /// The size of the run files of the retained snapshots.
    pub disk_bytes: u64,
    /// An estimate of the part of `disk_bytes` that the events of the newest snapshot take.
    pub visible_bytes: u64,
    /// The bytes written to disk since the store was opened.
    pub written_bytes: u64,
}

/// The events of one hash range of one dataset, at every retained sequence.
///
/// All methods block and may be called concurrently. After a [`crate::StorageError::Io`], stop using the store. A directory
/// must have one owner: drop the store and its [`PreparedLoad`]s before opening, replacing or destroying it.
#[derive(Debug)]
pub struct Store {
    directory: Directory,
    hash_range: HashRange,
    options: StoreOptions,
    state: Mutex<State>,
    merge_ended: Condvar,
    /// Serializes commits.
    apply_lock: Mutex<()>,
    prepared_deletion: Mutex<Option<PreparedDeletion>>,
    /// What the manifest on disk lists. The lock serializes flushes.
    checkpoint: Mutex<Checkpoint>,
    durable_sequence: AtomicSequence,
    purged_sequence: AtomicSequence,
}

impl Store {
    /// Opens the store in `directory` at its durable sequence, with the hash range that it was created with.
    /// If there is none, creates an empty store for `hash_range` at sequence 0.
    pub fn open(disk: Arc<dyn Disk>, directory: &str, hash_range: HashRange, options: StoreOptions) -> Result<Self> {
        let has_manifest = Self::exists(&*disk, directory)?;
        let directory = Directory::create(disk, directory, options.column_cache.clone())?;
        let path = directory.get_path(MANIFEST_NAME);
        let bytes = has_manifest.then(|| directory.read_required(&path)).transpose()?;
        let manifest = bytes.clone().map_or(Ok(Manifest::empty(hash_range)), |bytes| Manifest::decode(bytes, &path))?;
        let state = manifest.open_state(&directory)?;
        state.mark_old_windows(&options.window_layout);
        let checkpoint = Checkpoint::new(bytes.unwrap_or_default(), &state.layers);
        directory.remove_unlisted_files(|number| checkpoint.files.contains_key(&number))?;
        directory.next_file_number.store(checkpoint.files.keys().last().map_or(0, |last| last + 1), Ordering::Relaxed);
        Ok(Self {
            directory,
            hash_range: manifest.hash_range,
            options,
            durable_sequence: state.sequences.applied().into(),
            purged_sequence: find_purged_sequence(&state.layers, state.sequences.applied()).into(),
            state: Mutex::new(state),
            merge_ended: Condvar::new(),
            apply_lock: Mutex::new(()),
            prepared_deletion: Mutex::new(None),
            checkpoint: Mutex::new(checkpoint),
        })
    }

    /// Returns whether `directory` holds a store that was flushed at least once.
    pub fn exists(disk: &dyn Disk, directory: &str) -> Result<bool> {
        Ok(disk.list(directory).with_read_path(directory)?.iter().any(|name| name == MANIFEST_NAME))
    }

    /// Returns whether `directory` holds a copy or a split that was not completed. Any other directory without a
    /// manifest may hold the intact runs of a store that has lost it.
    pub fn is_incomplete(disk: &dyn Disk, directory: &str) -> Result<bool> {
        let names = disk.list(directory).with_read_path(directory)?;
        Ok(names.iter().any(|name| name == INCOMPLETE_MARKER_NAME) && !names.iter().any(|name| name == MANIFEST_NAME))
    }

    /// Removes the store in `directory`, if any. After a crash it is either intact or absent. Snapshots stay readable.
    pub fn destroy(disk: &dyn Disk, directory: &str) -> Result<()> {
        if Self::exists(disk, directory)? {
            let path = format!("{directory}/{MANIFEST_NAME}");
            disk.remove_file(&path).with_read_path(&path)?;
            disk.sync_directory(directory).with_path(directory)?;
        }
        disk.remove_directory(directory).with_read_path(directory)
    }

    /// Returns the hashes of the users that the store holds.
    pub fn hash_range(&self) -> HashRange {
        self.hash_range
    }

    /// Returns the sequence of the newest snapshot.
    pub fn applied_sequence(&self) -> Sequence {
        self.state.lock().sequences.applied()
    }

    /// Returns the sequence at which the store would reopen after a crash.
    pub fn durable_sequence(&self) -> Sequence {
        self.durable_sequence.load()
    }

    /// Records `tag`, such as a hash of the commit log, for the applied `sequence`. It is saved by the next flush and
    /// is kept by splits and exports.
    pub fn set_history_tag(&self, sequence: Sequence, tag: u64) {
        let sequences = &mut self.state.lock().sequences;
        let previous = sequences.history_tag.replace((sequence, tag));
        sequences.earlier_tags.extend(previous.filter(|(previous_sequence, _)| *previous_sequence < sequence));
    }

    /// Returns the last (sequence, tag) that was recorded. Its sequence may precede the applied one.
    pub fn history_tag(&self) -> Option<(Sequence, u64)> {
        self.state.lock().sequences.history_tag
    }

    /// Returns the last (sequence, tag) and those of the retained snapshots, oldest first.
    pub fn list_history_tags(&self) -> Vec<(Sequence, u64)> {
        let sequences = &self.state.lock().sequences;
        sequences.earlier_tags.iter().copied().chain(sequences.history_tag).collect()
    }

    /// Returns whether the snapshot `sequence` is retained.
    pub fn has_snapshot(&self, sequence: Sequence) -> bool {
        self.state.lock().sequences.contains(sequence)
    }

    /// Returns the sequence of the oldest retained snapshot.
    pub fn floor(&self) -> Sequence {
        self.state.lock().sequences.floor()
    }

    /// Releases the snapshots before `floor`, but never the newest. The next flush deletes their files.
    pub fn set_floor(&self, floor: Sequence) {
        let mut state = self.state.lock();
        state.sequences.raise_floor(floor);
        let expired_layers = state.remove_expired_layers();
        state.has_expired_layers |= !expired_layers.is_empty();
        drop(state);
        drop(expired_layers);
    }

    /// Returns the events of the commits up to `sequence`, which must be retained and must not lie inside a group of
    /// commits that was applied together. Each call counts as a scan, which makes merges more worthwhile.
    pub fn snapshot(&self, sequence: Sequence) -> Result<Snapshot> {
        let mut state = self.state.lock();
        state.sequences.check_retained(sequence)?;
        state.uncharged_scan_count += 1;
        let (mut runs, mut open_layers) = (Vec::new(), Vec::new());
        for layer in state.layers.iter().filter(|layer| layer.is_visible_at(sequence)) {
            // A sealed layer has one sequence, so its view reads nothing.
            if layer.is_open() { open_layers.push(layer.clone()) } else { runs.extend(layer.iter_views(sequence)) }
        }
        drop(state);
        let runs = runs.into_iter().chain(open_layers.iter().flat_map(|layer| layer.iter_views(sequence)));
        let runs = runs.collect::<Result<_>>()?;
        Ok(Snapshot::new(sequence, self.hash_range, runs))
    }

    /// Returns [`StoreStatistics::event_count`].
    pub fn estimate_event_count(&self) -> u64 {
        self.state.lock().iter_current_layers().map(|layer| layer.estimate_visible_rows() as u64).sum()
    }

    /// Returns [`StoreStatistics::memory_bytes`].
    pub fn count_memory_bytes(&self) -> u64 {
        let state = self.state.lock();
        let runs = state.layers.iter().filter(|layer| !layer.is_cached()).flat_map(|layer| &layer.runs);
        runs.filter(|run| run.file.is_none()).map(|run| run.run.byte_count() as u64).sum()
    }

    /// Returns [`StoreStatistics::disk_bytes`].
    pub fn count_disk_bytes(&self) -> u64 {
        let state = self.state.lock();
        let runs = state.layers.iter().flat_map(Layer::list_durable_layers).flat_map(|layer| &layer.runs);
        runs.filter(|run| run.file.is_some()).map(|run| run.run.byte_count() as u64).sum()
    }

    /// Returns the store's size. It visits each of up to hundreds of files several times, so do not call it in every epoch.
    pub fn statistics(&self) -> StoreStatistics {
        let (event_count, memory_bytes, disk_bytes) =
            (self.estimate_event_count(), self.count_memory_bytes(), self.count_disk_bytes());
        let state = self.state.lock();
        let iter_open_rows = || state.iter_open_layers().map(|layer| layer.estimate_visible_rows() as u64);
        let sealed_layer_count = BTreeSet::from_iter(state.iter_sealed_layers().map(|(window, _)| window)).len();
        StoreStatistics {
            event_count,
            delta_event_count: iter_open_rows().sum::<u64>() - iter_open_rows().max().unwrap_or(0),
            run_count: state.iter_current_layers().map(|layer| layer.runs.len()).sum(),
            layer_count: state.iter_open_layers().count() + sealed_layer_count,
            sealed_layer_count,
            has_pending_swap: policy::has_pending_swap(&state),
            memory_bytes,
            disk_bytes,
            visible_bytes: state.iter_current_layers().map(Layer::estimate_visible_bytes).sum(),
            written_bytes: self.directory.written_bytes.load(Ordering::Relaxed),
        }
    }
}
