//! Locates the events of one list among those of another.

use std::hint::select_unpredictable;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8, mask64x8};
use userseq_model::Timestamp;

use super::{Column, EventList, PADDING};
use crate::scan::simd::vectorize;
use crate::scan::{SEARCH_LANES, rank_times};

const LANE_COUNT: usize = 8;
/// If one list is this many times longer than the other, binary searches cost less than a merge.
const MAX_MERGED_RATIO: usize = 16;

impl EventList {
    /// Sets `ranks` to the number of events before each of the first `count` times of `targets` plus `offset`.
    pub fn rank_events(&self, targets: &Self, count: usize, offset: i64, ranks: &mut Column<u32>) {
        if self.len() * MAX_MERGED_RATIO < count {
            return self.rank_dense_events(&targets.times[..count], offset, ranks);
        }
        let ranks = ranks.reset(count);
        if count * MAX_MERGED_RATIO <= self.len() {
            // Searches of the padding are free, and complete the last group that advances together.
            let targets = &targets.times.get_padded()[..count.next_multiple_of(SEARCH_LANES)];
            return rank_times(&self.times, targets, |time| time + offset, ranks);
        }
        let (times, targets) = (self.times.get_padded(), targets.times.get_padded());
        // A block of targets is compared with a block of times, and the one that ends earlier is replaced.
        dispatch!(Level::new(), simd => {
            let (mut index, mut target_index, mut counts) = (0, 0, i64x8::splat(simd, 0));
            while target_index < count {
                let target_vector = i64x8::from_slice(simd, &targets[target_index..][..LANE_COUNT]) + offset;
                let block = &times[index..][..LANE_COUNT];
                let mut sums = [counts, i64x8::splat(simd, 0)];
                for (lane, time) in block.iter().enumerate() {
                    sums[lane % 2] = target_vector.simd_gt(*time).select(sums[lane % 2] + 1, sums[lane % 2]);
                }
                counts = sums[0] + sums[1];
                let outputs = ranks[target_index..][..LANE_COUNT].iter_mut();
                outputs.zip(counts.to_array()).for_each(|(rank, count)| *rank = count as u32);
                let last_target = targets[(target_index + LANE_COUNT).min(count) - 1] + offset;
                let is_complete = last_target <= block[LANE_COUNT - 1];
                target_index += select_unpredictable(is_complete, LANE_COUNT, 0);
                index += select_unpredictable(is_complete, 0, LANE_COUNT);
                let restarted_lanes = mask64x8::from_bitmask(simd, u64::from(is_complete).wrapping_neg());
                counts = restarted_lanes.select(i64x8::splat(simd, index as i64), counts);
            }
        });
    }

    /// Like [`Self::rank_events`], for many `targets` between two events.
    fn rank_dense_events(&self, targets: &[Timestamp], offset: i64, ranks: &mut Column<u32>) {
        let (slots, starts) = ranks.reset(targets.len() + self.len() + PADDING).split_at_mut(targets.len() + PADDING);
        rank_times(targets, &self.times, |time| time + 1 - offset, starts);
        starts[self.len()] = targets.len() as u32;
        vectorize(
            #[inline(always)]
            || {
                let mut start = 0;
                for (&end, rank) in starts[..=self.len()].iter().zip(0..) {
                    loop {
                        slots[start..][..PADDING].fill(rank);
                        start += PADDING;
                        if start >= end as usize {
                            break;
                        }
                    }
                    start = end as usize;
                }
            },
        );
        ranks.truncate(targets.len());
    }

    /// Returns the index of the first event from `index` on that is not before `time`.
    #[inline(always)]
    pub fn seek<S: Simd>(&self, simd: S, mut index: usize, time: Timestamp) -> usize {
        let times = self.times.get_padded();
        while times[index + PADDING - 1] < time {
            index += PADDING;
        }
        for vector in times[index..][..PADDING].as_chunks().0 {
            index += i64x8::load_array_ref(simd, vector).simd_lt(time).to_bitmask().count_ones() as usize;
        }
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_list(len: i64, spacing: i64) -> EventList {
        let mut list = EventList::default();
        list.times.extend_from_slice(&Vec::from_iter((0..len).map(|index| index / 3 * spacing)));
        list.pad_times();
        list
    }

    #[test]
    fn ranks_equal_those_of_a_plain_search() {
        let mut ranks = Column::default();
        for (len, target_count, offset) in (0..5_000).map(|index| (index % 71, index % 137, index % 2)) {
            let (list, targets) = (create_list(len, 2), create_list(target_count + 5, 1 + len % 5));
            list.rank_events(&targets, target_count as usize, offset, &mut ranks);
            let expected = targets.times.iter().map(|time| list.count_before(time + offset) as u32);
            assert_eq!(*ranks, Vec::from_iter(expected.take(target_count as usize)), "{target_count} among {len}");
        }
    }
}
