//! Merges sorted lists a vector at a time.

use std::hint::select_unpredictable;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8, mask32x16, mask64x8, u32x16};

use super::{Column, EventList, PADDING};

/// Up to this many lists may each grow to the size of a merged one.
const MAX_UNFITTED_LIST_COUNT: usize = 8;

/// Collects *runs*, which are each sorted by time.
#[derive(Clone, Default)]
pub(super) struct Runs {
    /// Those from `run_count` on are unused.
    lists: Vec<EventList>,
    run_count: usize,
    ranks: Column<u32>,
    /// One bit per merged event: whether it comes from the shorter run.
    origins: Column<u16>,
}

/// Defines a function that merges one column of two runs, given their `origins`.
macro_rules! define_interleave {
    ($name:ident, $lane:ty, $vector:ident, $mask:ident, $lane_count:literal) => {
        #[inline(always)]
        fn $name<S: Simd>(simd: S, origins: &[u16], [short, long]: [&Column<$lane>; 2], output: &mut Column<$lane>) {
            let len = short.len() + long.len();
            let vectors = output.reset(len)[..len.next_multiple_of($lane_count)].chunks_exact_mut($lane_count);
            let (short, long, mut short_index) = (short.get_padded(), long.get_padded(), 0);
            for (vector, index) in vectors.zip((0..).step_by($lane_count)) {
                let bits = u64::from(origins[index / 16] >> (index % 16)) % (1 << $lane_count);
                let long_values = $vector::from_slice(simd, &long[index - short_index..][..$lane_count]);
                let short_values = $vector::from_slice(simd, &short[short_index..][..$lane_count]);
                let long_values = long_values.expand($mask::from_bitmask(simd, !bits));
                short_values.expand_merge($mask::from_bitmask(simd, bits), long_values).store_slice(vector);
                short_index += bits.count_ones() as usize;
            }
        }
    };
}

define_interleave!(interleave_narrow, u32, u32x16, mask32x16, 16);
define_interleave!(interleave_wide, i64, i64x8, mask64x8, 8);

impl Runs {
    /// Returns the run to which events from `first_time` on can be appended.
    #[inline]
    pub fn select_run(&mut self, first_time: i64) -> &mut EventList {
        let last_run = self.lists[..self.run_count].last();
        if last_run.is_none_or(|run| run.times.last().is_some_and(|time| *time > first_time)) {
            self.run_count += 1;
            if self.lists.len() <= self.run_count {
                self.lists.resize_with(self.run_count + 1, EventList::default);
            }
            self.lists[self.run_count - 1].clear();
        }
        &mut self.lists[self.run_count - 1]
    }

    /// Moves the events of all runs to `output`. Those that share a timestamp keep the order of their runs.
    #[inline]
    pub fn merge_into(&mut self, output: &mut EventList) {
        if self.run_count > 0 && self.lists[self.run_count - 1].len() == 0 {
            self.run_count -= 1;
        }
        self.lists[..self.run_count].iter_mut().for_each(EventList::pad_times);
        while self.run_count > 1 {
            let count_events = |index: &usize| self.lists[*index].len() + self.lists[index + 1].len();
            let index = (0..self.run_count - 1).min_by_key(count_events).expect("there are two runs");
            if self.lists.len() > MAX_UNFITTED_LIST_COUNT {
                self.swap_best_fit(count_events(&index), output);
            }
            self.merge_pair(index, output);
            std::mem::swap(&mut self.lists[index], output);
            self.lists[index + 1..self.run_count].rotate_left(1);
            self.run_count -= 1;
        }
        if std::mem::take(&mut self.run_count) == 0 {
            output.clear();
            return output.pad_times();
        }
        std::mem::swap(&mut self.lists[0], output);
    }

    /// Gives `output` the smallest unused buffers for `len` events, or else the largest. Buffers circulate among the
    /// runs, so each would otherwise grow to the size of the merged list.
    fn swap_best_fit(&mut self, len: usize, output: &mut EventList) {
        let rank_list = |list: &EventList| {
            let capacity = list.times.get_padded().len().saturating_sub(PADDING);
            (capacity < len, capacity.abs_diff(len))
        };
        let unused_lists = self.lists[self.run_count..].iter_mut();
        if let Some(list) =
            unused_lists.min_by_key(|list| rank_list(list)).filter(|it| rank_list(it) < rank_list(output))
        {
            std::mem::swap(list, output);
        }
    }

    fn merge_pair(&mut self, index: usize, output: &mut EventList) {
        let (left, right) = (&self.lists[index], &self.lists[index + 1]);
        let (short, long, offset) = if left.len() < right.len() { (left, right, 0) } else { (right, left, 1) };
        long.rank_events(short, short.len(), offset, &mut self.ranks);
        let origins = self.origins.reset((short.len() + long.len()).div_ceil(16));
        origins.fill(0);
        // Reading a word back would make each event wait for the store of the one before it.
        let (mut word, mut word_index) = (0, 0);
        for (short_index, rank) in self.ranks.iter().enumerate() {
            let index = short_index + *rank as usize;
            word = select_unpredictable(index / 16 == word_index, word, 0) | 1 << (index % 16);
            word_index = index / 16;
            origins[word_index] = word;
        }
        dispatch!(Level::new(), simd => {
            interleave_wide(simd, origins, [&short.times, &long.times], &mut output.times);
            interleave_wide(simd, origins, [&short.ids, &long.ids], &mut output.ids);
            interleave_narrow(simd, origins, [&short.values, &long.values], &mut output.values);
            interleave_narrow(simd, origins, [&short.groups, &long.groups], &mut output.groups);
            interleave_narrow(simd, origins, [&short.tags, &long.tags], &mut output.tags);
        });
        output.pad_times();
    }

    pub fn memory_bytes(&self) -> usize {
        self.lists.iter().map(EventList::memory_bytes).sum::<usize>()
            + self.ranks.memory_bytes()
            + self.origins.memory_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_merges_of_many_runs_keep_few_buffers_of_the_merged_size() {
        let (mut runs, mut output, expected) = (Runs::default(), EventList::default(), Vec::from_iter(0..40_000));
        for _ in 0..100 {
            for first_time in 0..200 {
                runs.select_run(first_time).times.extend_from_slice(&Vec::from_iter((first_time..40_000).step_by(200)));
            }
            runs.merge_into(&mut output);
            assert_eq!(*output.times, expected);
        }
        assert!(runs.memory_bytes() <= 20 * size_of_val(&expected[..]), "{} bytes", runs.memory_bytes());
    }
}
