//! A layer: runs that become visible, are merged and are retired together. Their hash ranges are disjoint, except that
//! the time slices of a user with many distinct strings may be in several runs, as may the combined rows of a load.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use userseq_model::{DeclaredKey, HashRange, Sequence};

use super::RunFile;
use super::mask_history::{MaskHistory, VersionedMask};
use super::prepared_merge::PreparedMerge;
use super::windows::Window;
use crate::duplicates::find_copies;
use crate::mask::Mask;
use crate::{Result, Run, RunView};

#[derive(Clone, Debug)]
pub(super) struct LayerRun {
    pub run: Arc<Run>,
    pub hash_range: HashRange,
    /// Absent while the run is only in memory.
    pub file: Option<Arc<RunFile>>,
    pub masks: MaskHistory,
    /// The mask that was last computed for a snapshot older than some of the run's rows.
    pub history_cache: Arc<Mutex<Option<VersionedMask>>>,
}

impl LayerRun {
    pub fn new((view, file): (RunView, Option<Arc<RunFile>>)) -> Self {
        Self {
            run: view.run,
            hash_range: view.hash_range,
            file,
            masks: MaskHistory::default(),
            history_cache: Arc::default(),
        }
    }

    /// Returns the run with the rows hidden that were replaced or are duplicates at `sequence`.
    pub fn get_view(&self, sequence: Sequence) -> RunView {
        let mask = self.masks.find_mask(sequence);
        RunView { run: self.run.clone(), hash_range: self.hash_range, mask, is_sealed: false }
    }

    /// Like [`Self::get_view`], also hiding the rows whose origin is at least `first_hidden_origin`.
    fn get_historic_view(&self, sequence: Sequence, first_hidden_origin: usize) -> Result<RunView> {
        let view = self.get_view(sequence);
        let mut cache = self.history_cache.lock();
        if cache.as_ref().is_none_or(|(cached_sequence, _)| *cached_sequence != sequence) {
            let mut mask = view.mask.as_deref().cloned().unwrap_or_default();
            mask.hide_origins(&self.run, first_hidden_origin)?;
            *cache = Some((sequence, Arc::new(mask)));
        }
        let mask = cache.as_ref().map(|(_, mask)| mask.clone());
        Ok(RunView { mask, ..view })
    }

    /// Estimates the number of (all, hidden) rows in the run's valid range.
    fn estimate_rows(&self) -> (usize, usize) {
        let row_count = self.run.estimate_rows(self.hash_range);
        let hidden_count = self.masks.count_hidden_rows();
        (row_count, (hidden_count as u128 * row_count as u128 / self.run.event_count().max(1) as u128) as usize)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Layer {
    /// Unique within one open store.
    pub id: u64,
    /// Ascending and not empty. A row is visible from `sequences[origin]` on.
    pub sequences: Vec<Sequence>,
    /// The first snapshot that reads the layer's merged successor instead.
    pub retired_at: Option<Sequence>,
    /// For a sealed layer, which has one run: its window.
    pub window: Option<Window>,
    /// The last sequence at which the store had all users of the runs, if a split has taken some away.
    pub narrowed_at: Option<Sequence>,
    /// Whether a running merge has the layer as an input.
    pub is_claimed: bool,
    /// The merge that a load has prepared from this layer, among others.
    pub prepared_merge: Weak<PreparedMerge>,
    /// What scans have spent on the smaller layers since this one was built, in users read.
    pub scan_overhead: usize,
    pub runs: Vec<LayerRun>,
    /// For a cached layer, whose runs are in memory: layers on disk that have the same visible rows at every retained
    /// sequence. The manifest lists these instead, and no scan reads them before a restart.
    pub backing_layers: Arc<[Layer]>,
}

impl Layer {
    pub fn new(id: u64, sequences: Vec<Sequence>, runs: Vec<LayerRun>) -> Self {
        Self {
            id,
            sequences,
            retired_at: None,
            window: None,
            narrowed_at: None,
            is_claimed: false,
            prepared_merge: Weak::new(),
            scan_overhead: 0,
            runs,
            backing_layers: Arc::default(),
        }
    }

    /// Returns an empty layer for the runs of a prepared load.
    pub fn create_uncommitted() -> Self {
        Self::new(u64::MAX, vec![Sequence::MAX], Vec::new())
    }

    pub fn is_current(&self) -> bool {
        self.retired_at.is_none()
    }

    pub fn is_visible_at(&self, sequence: Sequence) -> bool {
        self.sequences[0] <= sequence && self.retired_at.is_none_or(|retired_at| sequence < retired_at)
    }

    pub fn is_open(&self) -> bool {
        self.window.is_none()
    }

    /// Returns whether a rewrite of the layer alone would only repeat it.
    pub fn is_compact(&self) -> bool {
        let is_compact = |run: &LayerRun| {
            run.masks.get_latest_mask().is_none() && run.run.estimate_rows(run.hash_range) == run.run.event_count()
        };
        !self.is_cached() && !self.has_legacy_runs() && self.runs.iter().all(is_compact)
    }

    pub fn is_cached(&self) -> bool {
        !self.backing_layers.is_empty()
    }

    /// Returns whether a file of the layer is of an earlier format.
    pub fn has_legacy_runs(&self) -> bool {
        self.list_durable_layers().iter().flat_map(|layer| &layer.runs).any(|run| run.run.is_legacy())
    }

    /// Returns whether the layer's rows are in files, its own or those of its backing layers.
    pub fn is_flushed(&self) -> bool {
        self.is_cached() || self.runs.iter().all(|run| run.file.is_some())
    }

    /// Returns the layers that represent this one on disk.
    pub fn list_durable_layers(&self) -> &[Self] {
        if self.is_cached() { &self.backing_layers } else { std::slice::from_ref(self) }
    }

    /// Returns whether no hidden row is visible in any snapshot from `floor` on.
    pub fn has_static_masks(&self, floor: Sequence) -> bool {
        self.iter_mask_sequences().all(|sequence| sequence <= self.sequences[0].max(floor))
    }

    /// Returns the sequences at which rows were hidden.
    pub fn iter_mask_sequences(&self) -> impl Iterator<Item = Sequence> {
        self.runs.iter().flat_map(|run| run.masks.iter_sequences())
    }

    /// Returns the last sequence at which the layer's visible rows changed.
    pub fn last_change(&self) -> Sequence {
        self.iter_mask_sequences().chain(self.sequences.iter().copied()).fold(Sequence::ZERO, Sequence::max)
    }

    /// Estimates the number of hidden rows that the layer's files hold.
    pub fn estimate_hidden_rows(&self) -> usize {
        let runs = self.list_durable_layers().iter().flat_map(|layer| &layer.runs);
        runs.filter(|run| run.masks.count_hidden_rows() > 0).map(|run| run.estimate_rows().1).sum()
    }

    /// Estimates the bytes that the visible rows take in the layer's files.
    pub fn estimate_visible_bytes(&self) -> u64 {
        let estimate_run = |run: &LayerRun| {
            let (row_count, hidden_count) = run.estimate_rows();
            run.run.byte_count() as u128 * row_count.saturating_sub(hidden_count) as u128
                / run.run.event_count().max(1) as u128
        };
        let runs = self.list_durable_layers().iter().flat_map(|layer| &layer.runs);
        runs.filter(|run| run.file.is_some()).map(estimate_run).sum::<u128>() as u64
    }

    /// Counts a user once for each block.
    pub fn count_users(&self) -> usize {
        self.runs.iter().flat_map(|run| run.run.blocks()).map(|block| block.user_count).sum()
    }

    /// Returns the layer's runs, followed by those of its backing layers.
    pub fn list_all_runs(&self) -> Vec<&LayerRun> {
        self.runs.iter().chain(self.backing_layers.iter().flat_map(|layer| &layer.runs)).collect()
    }

    /// Estimates the number of visible rows. It is exact unless the layer predates a split.
    pub fn estimate_visible_rows(&self) -> usize {
        self.runs.iter().map(LayerRun::estimate_rows).map(|(all, hidden)| all.saturating_sub(hidden)).sum()
    }

    /// Returns the runs as the newest snapshot sees them.
    pub fn iter_latest_views(&self) -> impl Iterator<Item = RunView> {
        self.runs.iter().map(|run| self.get_view(run, Sequence::MAX))
    }

    fn get_view(&self, run: &LayerRun, sequence: Sequence) -> RunView {
        RunView { is_sealed: self.window.is_some_and(|window| !window.is_late), ..run.get_view(sequence) }
    }

    /// Returns the runs as the snapshot `sequence` sees them.
    pub fn iter_views(&self, sequence: Sequence) -> impl Iterator<Item = Result<RunView>> {
        let visible_origin_count = self.sequences.partition_point(|&first_sequence| first_sequence <= sequence);
        self.runs.iter().map(move |run| {
            if visible_origin_count == self.sequences.len() {
                Ok(self.get_view(run, sequence))
            } else {
                run.get_historic_view(sequence, visible_origin_count)
            }
        })
    }

    /// Returns, for each of [`Self::list_all_runs`], its rows whose identity is also in `others`.
    pub fn find_copies(&self, others: &[RunView], key: &DeclaredKey) -> Result<Vec<Mask>> {
        find_copies(&self.list_initial_views(), others, key)
    }

    /// Returns [`Self::list_all_runs`] without the masks of any commit.
    pub fn list_initial_views(&self) -> Vec<RunView> {
        self.list_all_runs().iter().map(|run| run.get_view(Sequence::ZERO)).collect()
    }

    /// Hides the rows of `masks`, one for each of [`Self::list_all_runs`], from `sequence` on, which must not precede
    /// any earlier change.
    pub fn hide_rows(&mut self, sequence: Sequence, masks: Vec<Mask>) {
        let backing_runs = Arc::make_mut(&mut self.backing_layers).iter_mut().flat_map(|layer| &mut layer.runs);
        let runs = self.runs.iter_mut().chain(backing_runs);
        for (run, mask) in runs.zip(masks).filter(|(_, mask)| mask.hidden_count() > 0) {
            run.masks.hide_rows(sequence, mask);
        }
    }

    /// Removes the runs whose rows are all hidden. No snapshot may have read the layer yet.
    pub fn remove_hidden_runs(&mut self) {
        self.runs.retain(|run| {
            run.masks.get_latest_mask().is_none_or(|(_, mask)| mask.hidden_count() < run.run.event_count())
        });
    }

    /// Drops the masks and cached data that no snapshot from `floor` on reads.
    pub fn release_history(&mut self, floor: Sequence) {
        if self.backing_layers.iter().flat_map(|layer| &layer.runs).any(|run| !run.masks.get_earlier_masks().is_empty())
        {
            Arc::make_mut(&mut self.backing_layers).iter_mut().for_each(|layer| layer.release_history(floor));
        }
        for run in &mut self.runs {
            run.masks.release_masks(floor);
            if let Some(mut cache) = run.history_cache.try_lock() {
                cache.take_if(|(sequence, _)| *sequence < floor);
            }
        }
    }
}
