//! Stores an attribute with many values as runs of equal ids. That is small if the key determines it, as a campaign does
//! its advertiser.

use std::ops::Range;

use super::part::WORD_BITS;
use crate::control::get_heap_bytes;

/// Apart from two runs for each group, a part may have one for this many rows, and [`FREE_RUN_COUNT`] more.
const MIN_ROWS_PER_RUN: usize = 16;
const FREE_RUN_COUNT: usize = 4096;

pub(super) struct IdRuns {
    ids: Vec<u32>,
    /// The first row of each run, and then the number of rows.
    offsets: Vec<u32>,
}

impl IdRuns {
    /// Returns nothing if the runs of `row_ids` are too many for a part with `group_count` groups.
    pub fn new(row_ids: &[u32], group_count: usize) -> Option<Self> {
        let runs = row_ids.chunk_by(u32::eq);
        let run_count = runs.clone().count();
        if run_count > 2 * group_count + row_ids.len() / MIN_ROWS_PER_RUN + FREE_RUN_COUNT {
            return None;
        }
        let (mut ids, mut offsets) = (Vec::with_capacity(run_count), Vec::with_capacity(run_count + 1));
        offsets.push(0);
        for run in runs {
            offsets.push(offsets[ids.len()] + run.len() as u32);
            ids.push(run[0]);
        }
        Some(Self { ids, offsets })
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.ids) + get_heap_bytes(&self.offsets)
    }

    /// Returns the ascending rows whose ids are `accepted`.
    pub fn iter_matches(&self, accepted: &[bool]) -> impl Iterator<Item = Range<usize>> {
        let runs = self.ids.iter().enumerate().filter(|(_, id)| accepted.get(**id as usize) == Some(&true));
        runs.map(|(index, _)| self.offsets[index] as usize..self.offsets[index + 1] as usize)
    }

    /// Clears in `mask` the rows whose ids are not `accepted`.
    pub fn retain_rows(&self, accepted: &[bool], mask: &mut [u64]) {
        let (mut start, row_count) = (0, self.offsets[self.ids.len()] as usize);
        for rows in self.iter_matches(accepted) {
            clear_rows(mask, std::mem::replace(&mut start, rows.end)..rows.start);
        }
        clear_rows(mask, start..row_count);
    }
}

/// `mask` must have a bit for the end of `rows`.
pub(super) fn clear_rows(mask: &mut [u64], rows: Range<usize>) {
    let (first_index, last_index) = (rows.start / WORD_BITS, rows.end / WORD_BITS);
    let earlier_bits = mask[first_index] & !(u64::MAX << (rows.start % WORD_BITS));
    mask[first_index..last_index].fill(0);
    mask[last_index] &= u64::MAX << (rows.end % WORD_BITS);
    mask[first_index] |= earlier_bits;
}
