//! Small structures that are derived from the timestamps of a section, and cached like its columns.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Section;
use crate::{CacheSlot, Result};

/// The timestamps between two samples take one or two cache lines.
pub const ROWS_PER_TIME_SAMPLE: usize = 16;
/// With fewer rows for each entry, a search reads few cache lines without samples.
const MIN_SAMPLED_ENTRY_ROWS: usize = ROWS_PER_TIME_SAMPLE / 2;
/// A vector of keys can be read at the index of any sample, and after the last.
const KEY_PADDING: usize = 16;

/// The boundaries between some periods, and the slot for the periods of each entry.
type PeriodSlot = (Box<[i64]>, Arc<CacheSlot<Vec<u64>>>);

#[derive(Debug, Default)]
pub(crate) struct TimeSummaries {
    samples: CacheSlot<Vec<u32>>,
    period_slots: Mutex<Vec<PeriodSlot>>,
}

impl TimeSummaries {
    fn get_period_slot(&self, boundaries: &[i64]) -> Arc<CacheSlot<Vec<u64>>> {
        let mut slots = self.period_slots.lock();
        if let Some((_, slot)) = slots.iter().find(|(known_boundaries, _)| **known_boundaries == *boundaries) {
            return slot.clone();
        }
        slots.retain(|(_, slot)| Arc::strong_count(slot) > 1 || slot.is_loaded());
        slots.push_mut((boundaries.into(), Arc::default())).1.clone()
    }
}

/// The highest bits of the raw form of every [`ROWS_PER_TIME_SAMPLE`]th timestamp of a section, from the first on.
#[derive(Clone, Copy)]
pub struct TimeSamples<'a> {
    /// One per sample, followed by sixteen zeros.
    pub keys: &'a [u32],
    /// The number of low bits that a key lacks.
    pub shift: u32,
    /// That of the section.
    pub entry_count: usize,
}

impl<'a> Section<'a> {
    /// Returns the samples of [`Self::timestamps`], unless the entries are small.
    pub fn read_time_samples(&self) -> Result<Option<TimeSamples<'a>>> {
        if self.row_count() < MIN_SAMPLED_ENTRY_ROWS * self.entry_count() {
            return Ok(None);
        }
        let shift = self.descriptor.rows.timestamps.packing.width.saturating_sub(u32::BITS);
        let keys = self.run.container.get_or_compute(&self.descriptor.time_summaries.samples, |container| {
            let timestamps = container.read_column(&self.descriptor.rows.timestamps)?;
            let rows = (0..timestamps.len()).step_by(ROWS_PER_TIME_SAMPLE);
            Ok(rows.map(|row| (timestamps.get_raw(row) >> shift) as u32).chain([0; KEY_PADDING]).collect())
        })?;
        Ok(Some(TimeSamples { keys, shift, entry_count: self.entry_count() }))
    }

    /// Returns one word for each entry, with a bit for each period in which it has a row, hidden or not. `boundaries`
    /// divide the section's times into those periods. Unless the words are cached, `compute` makes them.
    pub fn read_period_sets(&self, boundaries: &[i64], compute: impl FnOnce() -> Vec<u64>) -> Result<&'a [u64]> {
        let slot = self.descriptor.time_summaries.get_period_slot(boundaries);
        Ok(self.run.container.get_or_compute(&slot, |_| Ok(compute()))?)
    }
}
