//! Merges sorted runs of items without allocating once its buffers have grown.

use crate::control::get_heap_bytes;
use crate::memory::reserve_charged;

/// From this ratio on, one mispredicted branch per item of the shorter run costs less than a merge without branches.
const UNEVEN_LENGTH_RATIO: usize = 3;

/// Collects runs that are each sorted, and merges them in time linear in the items and logarithmic in the runs.
#[derive(Clone)]
pub(crate) struct SortedRuns<T> {
    items: Vec<T>,
    run_ends: Vec<usize>,
    merged: Vec<T>,
}

impl<T> Default for SortedRuns<T> {
    fn default() -> Self {
        Self { items: Vec::new(), run_ends: Vec::new(), merged: Vec::new() }
    }
}

impl<T: Copy> SortedRuns<T> {
    pub fn clear(&mut self) {
        self.items.clear();
        self.run_ends.clear();
    }

    /// Makes room to add and merge `count` more items, within the scan's memory budget.
    #[inline]
    pub fn reserve_items(&mut self, count: usize) {
        let len = self.items.len() + count;
        reserve_charged(&mut self.items, len);
        reserve_charged(&mut self.merged, len);
    }

    /// Appends to the current run.
    #[inline]
    pub fn extend(&mut self, items: impl Iterator<Item = T>) {
        self.items.extend(items);
    }

    /// Removes the items of the current run from `first_index` on that fail `is_kept`.
    pub fn retain_from(&mut self, first_index: usize, mut is_kept: impl FnMut(&T) -> bool) {
        self.items.extract_if(first_index.., |item| !is_kept(item)).for_each(drop);
    }

    #[inline]
    pub fn end_run(&mut self) {
        if self.run_ends.last().copied().unwrap_or(0) < self.items.len() {
            self.run_ends.push(self.items.len());
        }
    }

    #[inline]
    pub fn add_run(&mut self, items: impl Iterator<Item = T>) {
        self.extend(items);
        self.end_run();
    }

    /// Returns the items in the order in which they were added.
    #[inline]
    pub fn as_slice(&self) -> &[T] {
        &self.items
    }

    /// Returns the items of all ended runs, sorted by `get_key`. Equal keys keep the order of their runs.
    #[inline]
    pub fn merge(&mut self, get_key: impl Fn(&T) -> i64) -> &mut [T] {
        while self.run_ends.len() > 1 {
            self.merged.clear();
            let mut start = 0;
            for index in 0..self.run_ends.len().div_ceil(2) {
                let middle = self.run_ends[2 * index];
                let end = self.run_ends.get(2 * index + 1).copied().unwrap_or(middle);
                merge_pair(&self.items[start..middle], &self.items[middle..end], &mut self.merged, &get_key);
                (self.run_ends[index], start) = (end, end);
            }
            self.run_ends.truncate(self.run_ends.len().div_ceil(2));
            std::mem::swap(&mut self.items, &mut self.merged);
        }
        &mut self.items
    }

    /// Like [`Self::merge`], but exchanges the result with the buffer `output` and leaves no runs.
    #[inline]
    pub fn swap_merged(&mut self, get_key: impl Fn(&T) -> i64, output: &mut Vec<T>) {
        self.merge(get_key);
        std::mem::swap(&mut self.items, output);
        self.clear();
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.items) + get_heap_bytes(&self.merged)
    }
}

#[inline]
fn merge_pair<T: Copy>(left: &[T], right: &[T], output: &mut Vec<T>, get_key: impl Fn(&T) -> i64) {
    if right.len() > UNEVEN_LENGTH_RATIO * left.len() {
        return insert_items(left, right, output, |other, item| get_key(other) < get_key(item));
    }
    if left.len() > UNEVEN_LENGTH_RATIO * right.len() {
        return insert_items(right, left, output, |other, item| get_key(other) <= get_key(item));
    }
    let (mut left_index, mut right_index) = (0, 0);
    while let (Some(left_item), Some(right_item)) = (left.get(left_index), right.get(right_index)) {
        let is_left_first = get_key(left_item) <= get_key(right_item);
        output.push(*std::hint::select_unpredictable(is_left_first, left_item, right_item));
        left_index += usize::from(is_left_first);
        right_index += usize::from(!is_left_first);
    }
    output.extend_from_slice(&left[left_index..]);
    output.extend_from_slice(&right[right_index..]);
}

/// Copies the stretches of `long_run` that precede each item of `short_run`.
#[inline]
fn insert_items<T: Copy>(short_run: &[T], mut long_run: &[T], output: &mut Vec<T>, precedes: impl Fn(&T, &T) -> bool) {
    for item in short_run {
        while let [other, others @ ..] = long_run
            && precedes(other, item)
        {
            output.push(*other);
            long_run = others;
        }
        output.push(*item);
    }
    output.extend_from_slice(long_run);
}
