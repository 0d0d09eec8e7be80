//! The hidden rows of a run at every retained sequence.
//!
//! Only the newest mask is stored as bitmaps. An earlier one is stored as its difference from the next, so the history
//! grows with the hidden rows, and not with the rows of the run times the commits.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use userseq_model::Sequence;

use crate::Run;
use crate::mask::{Mask, MaskDifference};

/// The hidden rows of a run from a sequence on.
pub(super) type VersionedMask = (Sequence, Arc<Mask>);

/// A mask that a later one has replaced.
#[derive(Debug, Deserialize, Serialize)]
pub(super) struct EarlierMask {
    /// The rows that the next mask hides and this one does not.
    later_rows: MaskDifference,
    /// Lets readers share the bitmaps, and the caches that identify a mask by its address.
    #[serde(skip)]
    bitmaps: Mutex<Weak<Mask>>,
}

/// Masks in ascending order of sequence. Each includes the previous one.
#[derive(Clone, Debug, Default)]
pub(super) struct MaskHistory {
    earlier: Vec<(Sequence, Arc<EarlierMask>)>,
    latest: Option<VersionedMask>,
    /// Keeps the bitmaps of the last earlier mask, which queries read until the latest commit is visible.
    previous_bitmaps: Option<Arc<Mask>>,
    /// Keeps the bitmaps that were last computed, which a pinned snapshot reads again.
    computed_bitmaps: Arc<Mutex<Option<Arc<Mask>>>>,
}

impl MaskHistory {
    /// Restores a history from the results of [`Self::get_earlier_masks`] and [`Self::get_latest_mask`]. Manifests before
    /// format 6 have all masks in `full_masks`. Returns `None` unless they are masks of `run`.
    pub fn restore(
        earlier_masks: &[(Sequence, Arc<EarlierMask>)],
        full_masks: &[VersionedMask],
        run: &Run,
    ) -> Option<Self> {
        let mut history = Self { earlier: earlier_masks.to_vec(), ..Self::default() };
        for (sequence, mask) in full_masks {
            history.hide_rows(*sequence, mask.matches_run(run).then(|| Mask::clone(mask))?);
        }
        let is_subset = |(_, earlier): &(_, Arc<EarlierMask>)| {
            history.latest.as_ref().is_some_and(|(_, latest)| latest.includes(&earlier.later_rows))
        };
        earlier_masks.iter().all(is_subset).then_some(history)
    }

    pub fn get_earlier_masks(&self) -> &[(Sequence, Arc<EarlierMask>)] {
        &self.earlier
    }

    pub fn get_latest_mask(&self) -> Option<&VersionedMask> {
        self.latest.as_ref()
    }

    /// Returns the number of rows that the latest mask hides.
    pub fn count_hidden_rows(&self) -> usize {
        self.latest.as_ref().map_or(0, |(_, mask)| mask.hidden_count())
    }

    /// Returns the sequences at which rows were hidden.
    pub fn iter_sequences(&self) -> impl Iterator<Item = Sequence> {
        self.earlier.iter().map(|(sequence, _)| *sequence).chain(self.latest.as_ref().map(|(sequence, _)| *sequence))
    }

    /// Returns the rows that are hidden at `sequence`.
    pub fn find_mask(&self, sequence: Sequence) -> Option<Arc<Mask>> {
        let (latest_sequence, latest_mask) = self.latest.as_ref()?;
        if *latest_sequence <= sequence {
            return Some(latest_mask.clone());
        }
        let index = self.earlier.iter().rposition(|(first_sequence, _)| *first_sequence <= sequence)?;
        let mut bitmaps = self.earlier[index].1.bitmaps.lock();
        bitmaps.upgrade().or_else(|| {
            let mut mask = Mask::clone(latest_mask);
            self.earlier[index..].iter().for_each(|(_, earlier)| mask.subtract_difference(&earlier.later_rows));
            mask.remove_empty_sections();
            let mask = Arc::new(mask);
            *bitmaps = Arc::downgrade(&mask);
            *self.computed_bitmaps.lock() = Some(mask.clone());
            Some(mask)
        })
    }

    /// Also hides the rows of `mask` from `sequence` on, which must not precede any earlier change.
    pub fn hide_rows(&mut self, sequence: Sequence, mut mask: Mask) {
        if let Some((previous_sequence, previous)) = self.latest.take() {
            let (later_rows, bitmaps) = (mask.compute_difference(&previous), Arc::downgrade(&previous).into());
            self.earlier.push((previous_sequence, Arc::new(EarlierMask { later_rows, bitmaps })));
            mask.extend(&previous);
            self.previous_bitmaps = Some(previous);
        }
        self.latest = Some((sequence, Arc::new(mask)));
    }

    /// Drops the masks that no snapshot from `floor` on reads.
    pub fn release_masks(&mut self, floor: Sequence) {
        let superseded_count = self.iter_sequences().skip(1).take_while(|sequence| *sequence <= floor).count();
        let Some((first_sequence, _)) = self.earlier.drain(..superseded_count).next() else { return };
        // A purge must still find the first sequence that hid a row.
        if let Some((sequence, _)) = self.earlier.first_mut() {
            *sequence = first_sequence;
        } else {
            *self = Self { latest: self.latest.take().map(|(_, mask)| (first_sequence, mask)), ..Self::default() };
        }
    }
}
