//! Counts, for each new row of a stream, the earlier identical rows of that stream that have a higher number.
//!
//! Invariant: its memory does not grow with the number of earlier rows.

use super::tie::{Class, Tie};

pub(super) struct StreamNumbers {
    /// The [stream class](Tie::get_stream_class) and the number of each new row, sorted.
    new_rows: Vec<(Class, u64)>,
    /// A Fenwick tree, whose prefix sums are the counts of `new_rows`.
    tree: Vec<i64>,
}

impl StreamNumbers {
    pub fn new<'a>(ties: impl Iterator<Item = &'a Tie>) -> Self {
        let mut new_rows = Vec::from_iter(ties.filter_map(|tie| Some((tie.get_stream_class()?, tie.get_number()))));
        new_rows.sort_unstable();
        new_rows.dedup();
        Self { tree: vec![0; new_rows.len()], new_rows }
    }

    /// Adds an earlier row, and returns whether a new row of `class` has a lower `number`.
    pub fn add_row(&mut self, class: Class, number: u64) -> bool {
        let [start, end] = [0, number].map(|number| self.find_index(class, number));
        if start == end {
            return false;
        }
        for (mut index, delta) in [(start, 1), (end, -1)] {
            while let Some(sum) = self.tree.get_mut(index) {
                *sum += delta;
                index |= index + 1;
            }
        }
        true
    }

    /// Returns the number of added rows of `class` that are above `number`, which must be that of a new row.
    pub fn count_higher_rows(&self, class: Class, number: u64) -> u64 {
        let (mut end, mut row_count) = (self.find_index(class, number) + 1, 0);
        while end > 0 {
            row_count += self.tree[end - 1];
            end &= end - 1;
        }
        row_count.cast_unsigned()
    }

    fn find_index(&self, class: Class, number: u64) -> usize {
        self.new_rows.partition_point(|row| *row < (class, number))
    }
}
