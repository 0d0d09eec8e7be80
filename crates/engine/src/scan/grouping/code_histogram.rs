//! Counts one user's events by the codes of their run, before any is translated.
//!
//! A user repeats few of a large dictionary's values. The histogram of those stays in the first-level cache, and only
//! the distinct codes then pay for the lookups in the node's large tables.

use crate::control::get_heap_bytes;
use crate::memory::reserve_charged;
use crate::scan::events::chunk::CHUNK_ROWS;
use crate::scan::simd::{OUTPUT_SLACK, select_where_zero};

/// The histogram is emptied once it has this many codes, or before a count can overflow.
const MAX_CODE_COUNT: usize = CHUNK_ROWS;
const MAX_EVENT_COUNT: usize = u16::MAX as usize - 2 * CHUNK_ROWS;
/// The histogram of more codes misses the second-level cache as often as the node's tables do.
pub(super) const MAX_CODE_BOUND: usize = 1 << 18;

#[derive(Clone, Default)]
pub(super) struct CodeHistogram {
    counts_by_code: Vec<u16>,
    /// The first `code_count` have a count.
    codes: Vec<u32>,
    code_count: usize,
    event_count: usize,
    counts: Vec<u32>,
    previous_counts: Vec<u16>,
}

impl CodeHistogram {
    /// Adds at most a chunk of `codes`, which are below `code_bound`. Returns whether it must be emptied now.
    /// [`OUTPUT_SLACK`] elements follow the first `len`.
    #[inline(never)]
    pub fn add_codes(&mut self, codes: &[u32], len: usize, code_bound: usize) -> bool {
        if self.counts_by_code.len() < code_bound {
            reserve_charged(&mut self.counts_by_code, code_bound);
            self.counts_by_code.resize(code_bound, 0);
            self.codes.resize(MAX_CODE_COUNT + CHUNK_ROWS + OUTPUT_SLACK, 0);
            self.previous_counts.resize(CHUNK_ROWS, 0);
        }
        // Listing a new code in this loop would make each store wait for an earlier count.
        let counts = &mut self.counts_by_code[..];
        for (code, previous_count) in codes[..len].iter().zip(&mut self.previous_counts) {
            let count = &mut counts[*code as usize];
            *previous_count = std::mem::replace(count, *count + 1);
        }
        self.code_count += select_where_zero(codes, len, &self.previous_counts, &mut self.codes[self.code_count..]);
        self.event_count += len;
        self.code_count >= MAX_CODE_COUNT || self.event_count > MAX_EVENT_COUNT
    }

    /// Removes and returns the distinct codes and their counts.
    #[inline]
    pub fn take_counts(&mut self) -> (&mut [u32], &[u32]) {
        let codes = &mut self.codes[..std::mem::take(&mut self.code_count)];
        self.counts.clear();
        self.counts
            .extend(codes.iter().map(|code| u32::from(std::mem::take(&mut self.counts_by_code[*code as usize]))));
        self.event_count = 0;
        (codes, &self.counts)
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.counts_by_code)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_asks_to_be_emptied_before_a_count_or_the_list_overflows() {
        for code_bound in [1, 1023, 5000] {
            let (mut histogram, mut totals) = (CodeHistogram::default(), vec![0; code_bound]);
            let codes = Vec::from_iter((0..100 * code_bound.max(2000)).map(|index| (index % code_bound) as u32));
            for (index, chunk) in codes.chunks(CHUNK_ROWS).enumerate() {
                if histogram.add_codes(&[chunk, &[0; OUTPUT_SLACK]].concat(), chunk.len(), code_bound)
                    || (index + 1) * CHUNK_ROWS >= codes.len()
                {
                    let (codes, counts) = histogram.take_counts();
                    codes.iter().zip(counts).for_each(|(code, count)| totals[*code as usize] += *count as usize);
                }
            }
            assert!(totals.iter().all(|total| total.abs_diff(codes.len() / code_bound) <= 1));
            assert_eq!(totals.iter().sum::<usize>(), codes.len());
        }
    }
}
