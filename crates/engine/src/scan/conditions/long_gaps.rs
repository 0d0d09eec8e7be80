//! Remembers the long runs of rows that a source's test rejects.
//!
//! A piece remembers only its latest gap. Searches that alternate between several positions, such as those for the
//! first and the last touch of each conversion, would otherwise test the rows between rare matches again and again.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

/// Shorter gaps are tested again instead of being remembered.
const MIN_GAP_ROWS: usize = 512;

/// The start of each gap, by its end. No gap contains another.
#[derive(Default)]
pub(crate) struct LongGaps(RefCell<BTreeMap<usize, usize>>);

impl LongGaps {
    /// Returns a gap that contains `row`.
    #[cold]
    pub fn find_gap(&self, row: usize) -> Option<Range<usize>> {
        self.0.borrow().range(row + 1..).next().map(|(end, start)| *start..*end).filter(|gap| gap.contains(&row))
    }

    /// Remembers `gap` if it is long, joined with the known gaps that it overlaps.
    #[inline]
    pub fn add_gap(&self, gap: &Range<usize>) {
        if gap.len() >= MIN_GAP_ROWS {
            self.join_gap(gap.clone());
        }
    }

    #[cold]
    fn join_gap(&self, mut gap: Range<usize>) {
        let mut gaps = self.0.borrow_mut();
        while let Some((&end, &start)) = gaps.range(gap.start + 1..).next().filter(|(_, start)| **start < gap.end) {
            gaps.remove(&end);
            gap = gap.start.min(start)..gap.end.max(end);
        }
        gaps.insert(gap.end, gap.start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joins_overlapping_gaps_but_not_those_of_neighbouring_users() {
        let gaps = LongGaps::default();
        for gap in [1_000..2_000, 3_000..4_000, 4_000..5_000, 1_500..3_500, 6_000..6_010] {
            gaps.add_gap(&gap);
        }
        let expected = [None, Some(1_000..4_000), Some(1_000..4_000), Some(4_000..5_000), None, None];
        assert_eq!([999, 1_000, 3_999, 4_000, 5_000, 6_005].map(|row| gaps.find_gap(row)), expected);
    }
}
