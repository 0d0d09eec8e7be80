//! Counts the times to convert of each group.

use userseq_model::{Amount, DurationBucket, TimeToConvert, Timestamp};

use super::super::grow_to;
use super::counts::swap_rows;
use crate::control::get_heap_bytes;
use crate::scan::simd::prefetch_address;

/// They hold the sum of as many durations as a counter of users can count.
const SUM_WORD_COUNT: usize = 3;
const BLOCK_LEN: usize = 16;

#[derive(Clone)]
pub(super) struct Durations {
    bounds: Vec<i64>,
    /// Per group: the current user's earliest complete chain.
    chains: Vec<ChainTimes>,
    /// Per group: the sum of the durations in [`SUM_WORD_COUNT`] words from the lowest, then the users in each bucket.
    rows: Vec<u32>,
}

/// The start and the finish. The default is later than any chain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ChainTimes(Timestamp, Timestamp);

impl Default for ChainTimes {
    fn default() -> Self {
        Self(Timestamp::MAX, Timestamp::MAX)
    }
}

impl Durations {
    pub fn new(bounds: Vec<i64>) -> Self {
        Self { bounds, chains: Vec::new(), rows: Vec::new() }
    }

    fn count_row_words(&self) -> usize {
        SUM_WORD_COUNT + self.bounds.len() + 1
    }

    pub fn count_group_bytes(&self) -> usize {
        size_of::<ChainTimes>() + self.count_row_words() * size_of::<u32>()
    }

    /// Records a complete chain of the current user.
    #[inline]
    pub fn add_chain(&mut self, group: usize, start: Timestamp, finish: Timestamp) {
        let chain = &mut grow_to(&mut self.chains, group + 1)[group];
        *chain = ChainTimes(start, finish).min(*chain);
    }

    /// Counts the current user in `groups`, which must be all those that have a complete chain.
    pub fn end_user(&mut self, groups: impl Iterator<Item = usize>) {
        if self.chains.is_empty() {
            return;
        }
        let (group_count, mut chains) = (self.chains.len(), std::mem::take(&mut self.chains));
        let take_duration = |group: usize| {
            let ChainTimes(start, finish) = std::mem::take(&mut chains[group]);
            (group as u32, finish - start)
        };
        self.count_durations(group_count, groups.map(take_duration));
        self.chains = chains;
    }

    /// Counts one user for each of `durations`, which come with their groups. Those are below `group_count`.
    #[inline(always)]
    pub fn count_durations(&mut self, group_count: usize, mut durations: impl Iterator<Item = (u32, i64)>) {
        let width = self.count_row_words();
        let rows = grow_to(&mut self.rows, group_count * width);
        loop {
            // The rows of a block are loaded while its buckets are found, in vectors.
            let (mut offsets, mut values, mut buckets, mut len) = ([0; BLOCK_LEN], [0; BLOCK_LEN], [0; BLOCK_LEN], 0);
            for (group, duration) in durations.by_ref().take(BLOCK_LEN) {
                (offsets[len], values[len], len) = (group as usize * width, duration, len + 1);
                prefetch_address(rows.as_ptr().wrapping_add(group as usize * width).cast());
            }
            for bound in self.bounds.iter().take_while(|_| len > 0) {
                buckets.iter_mut().zip(values).for_each(|(bucket, value)| *bucket += usize::from(*bound <= value));
            }
            for index in 0..len {
                let row = &mut rows[offsets[index]..][..width];
                let sum = read_sum(row) + i128::from(values[index]);
                row[..SUM_WORD_COUNT].copy_from_slice(&[sum as u32, (sum >> 32) as u32, (sum >> 64) as u32]);
                row[SUM_WORD_COUNT + buckets[index]] += 1;
            }
            if len < BLOCK_LEN {
                return;
            }
        }
    }

    /// Exchanges the counters of two groups between two users.
    pub fn swap_groups(&mut self, left: usize, right: usize) {
        let width = self.count_row_words();
        swap_rows(&mut self.rows, width, left, right);
    }

    /// Iterates over the sum of `group`, in which a user has converted, and then the users in each of its buckets.
    pub fn iter_counters(&self, group: usize) -> impl Iterator<Item = i128> {
        let row = &self.rows[group * self.count_row_words()..][..self.count_row_words()];
        std::iter::once(read_sum(row)).chain(row[SUM_WORD_COUNT..].iter().map(|count| i128::from(*count)))
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.chains) + get_heap_bytes(&self.rows)
    }
}

#[inline(always)]
fn read_sum(row: &[u32]) -> i128 {
    row[..SUM_WORD_COUNT].iter().rfold(0, |sum, word| sum << u32::BITS | i128::from(*word))
}

/// Builds the distribution from the counters that follow those of the depths. Missing ones are 0.
pub(super) fn build_time_to_convert(bounds: &[i64], counters: &[i128]) -> TimeToConvert {
    let get_counter = |index: usize| counters.get(index).copied().unwrap_or(0);
    let user_count: i128 = counters.iter().skip(1).sum();
    let bounds = bounds.iter().map(|bound| Some(Amount::from_millionths((*bound).into()))).chain([None]);
    TimeToConvert {
        mean_seconds: (user_count > 0)
            .then(|| Amount::from_billionths((get_counter(0) * 1000 + user_count / 2) / user_count)),
        buckets: bounds
            .zip(1..)
            .map(|(below_seconds, index)| DurationBucket { below_seconds, users: get_counter(index) as u64 })
            .collect(),
    }
}
