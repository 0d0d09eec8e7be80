//! Small structures that are derived from the rows of a section, and cached like its columns.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Section;
use super::request_counter::RequestCounter;
use crate::{CacheSlot, CacheValue, Result};

/// The timestamps between two samples take one or two cache lines.
pub const ROWS_PER_TIME_SAMPLE: usize = 16;
/// With fewer rows for each entry, a search reads few cache lines without samples.
const MIN_SAMPLED_ENTRY_ROWS: usize = ROWS_PER_TIME_SAMPLE / 2;
/// Sampling reads all timestamps, which costs about as much as this many searches lose without the samples.
const REQUESTS_PER_SAMPLING: u8 = 8;
/// A vector of keys can be read at the index of any sample, and after the last.
const KEY_PADDING: usize = 16;

/// A run in memory keeps its summaries as long as itself, so those of one section are limited.
const MAX_MEMORY_SUMMARY_COUNT: usize = 8;
/// A section in a file remembers this many keys. A new one replaces the least recently requested.
const MAX_FILE_SUMMARY_COUNT: usize = 32;

/// Names a summary of a section's rows, hidden ones included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SummaryKey {
    /// For each entry: the periods that have a row of it.
    Periods {
        /// The times that divide the rows into periods.
        boundaries: Vec<i64>,
    },
    /// For each entry: the raw codes that it has of a text property with few values.
    Codes {
        /// That of a stored property.
        property_index: usize,
    },
    /// For each row: the types of the user's adjacent events in the block.
    AdjacentTypes {
        /// The types that count, in the order of events that share a timestamp.
        type_codes: Vec<u32>,
        /// Whether the events are the later ones.
        is_forward: bool,
    },
}

struct Summary(Vec<u64>);

impl CacheValue for Summary {
    fn byte_count(&self) -> usize {
        self.0.byte_count()
    }

    fn is_costly(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct SummarySlot {
    key: SummaryKey,
    slot: Arc<CacheSlot<Summary>>,
    /// The requests since the summary was last in memory.
    request_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Summaries {
    samples: CacheSlot<Vec<u32>>,
    sample_requests: RequestCounter,
    /// Those of [`Section::request_row_lookup`].
    pub(super) lookup_requests: RequestCounter,
    /// The most recently requested last.
    slots: Mutex<Vec<SummarySlot>>,
}

impl Summaries {
    /// Counts a request, and returns the slot of `key` if it is loaded or has had `min_request_count` requests.
    fn request_slot(
        &self,
        key: SummaryKey,
        min_request_count: usize,
        is_in_memory: bool,
    ) -> Option<Arc<CacheSlot<Summary>>> {
        let mut slots = self.slots.lock();
        let known_slot = slots.iter().position(|known| known.key == key).map(|index| slots.remove(index));
        if slots.len() == if is_in_memory { MAX_MEMORY_SUMMARY_COUNT } else { MAX_FILE_SUMMARY_COUNT } {
            let is_unused = |known: &SummarySlot| Arc::strong_count(&known.slot) == 1 && !known.slot.is_loaded();
            let replaced_index = if is_in_memory { slots.iter().position(is_unused)? } else { 0 };
            slots.remove(replaced_index);
        }
        let known_slot = known_slot.unwrap_or_else(|| SummarySlot { key, slot: Arc::default(), request_count: 0 });
        let SummarySlot { slot, request_count, .. } = slots.push_mut(known_slot);
        let is_granted = slot.is_loaded() || *request_count + 1 >= min_request_count;
        *request_count = if is_granted { 0 } else { *request_count + 1 };
        is_granted.then(|| slot.clone())
    }
}

/// The highest bits of the raw form of every [`ROWS_PER_TIME_SAMPLE`]th timestamp of a section, from the first on.
#[derive(Clone, Copy)]
pub struct TimeSamples<'a> {
    /// One per sample, followed by sixteen zeros.
    pub keys: &'a [u32],
    /// The number of low bits that a key lacks.
    pub shift: u32,
}

impl<'a> Section<'a> {
    /// Like [`Self::read_time_samples`], for a search that can do without. Samples that are not cached are computed only
    /// once the searches without them have cost as much.
    pub fn request_time_samples(&self) -> Result<Option<TimeSamples<'a>>> {
        let Summaries { samples, sample_requests, .. } = &self.descriptor.summaries;
        let is_granted = samples.is_loaded() || sample_requests.count_request(self.row_count(), REQUESTS_PER_SAMPLING);
        if is_granted { self.read_time_samples() } else { Ok(None) }
    }

    /// Returns the samples of [`Self::timestamps`], unless the entries are small.
    pub fn read_time_samples(&self) -> Result<Option<TimeSamples<'a>>> {
        if self.row_count() < MIN_SAMPLED_ENTRY_ROWS * self.entry_count() {
            return Ok(None);
        }
        let shift = self.descriptor.rows.timestamps.packing.width.saturating_sub(u32::BITS);
        let keys = self.run.container.get_or_compute(&self.descriptor.summaries.samples, |container| {
            let timestamps = container.read_column(&self.descriptor.rows.timestamps)?;
            let rows = (0..timestamps.len()).step_by(ROWS_PER_TIME_SAMPLE);
            Ok(rows.map(|row| (timestamps.get_raw(row) >> shift) as u32).chain([0; KEY_PADDING]).collect())
        })?;
        Ok(Some(TimeSamples { keys, shift }))
    }

    /// Returns the summary `key` if it is cached. Otherwise `compute` makes it at the request number `min_request_count`,
    /// and earlier ones get nothing. So does a request to a section of a run in memory that has too many other summaries.
    pub fn request_summary(
        &self,
        key: SummaryKey,
        min_request_count: usize,
        compute: impl FnOnce() -> Result<Vec<u64>>,
    ) -> Result<Option<&'a [u64]>> {
        let Some(slot) = self.descriptor.summaries.request_slot(key, min_request_count, self.run.is_in_memory()) else {
            return Ok(None);
        };
        Ok(Some(&self.run.container.get_or_compute(&slot, |_| compute().map(Summary))?.0))
    }
}
