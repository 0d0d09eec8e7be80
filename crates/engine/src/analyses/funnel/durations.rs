//! Counts the times to convert of each group.

use userseq_model::{Amount, DurationBucket, TimeToConvert, Timestamp};

use super::super::{grow_to, swap_states};
use super::counts::swap_rows;
use crate::control::get_heap_bytes;

#[derive(Clone)]
pub(super) struct Durations {
    bounds: Vec<i64>,
    /// Per group: the current user's earliest complete chain.
    chains: Vec<ChainTimes>,
    /// Per group: the sum of the durations.
    sums: Vec<i128>,
    /// Per group and bucket: the users.
    user_counts: Vec<u32>,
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
        Self { bounds, chains: Vec::new(), sums: Vec::new(), user_counts: Vec::new() }
    }

    fn count_buckets(&self) -> usize {
        self.bounds.len() + 1
    }

    pub fn count_group_bytes(&self) -> usize {
        size_of::<ChainTimes>() + size_of::<i128>() + self.count_buckets() * size_of::<u32>()
    }

    /// Records a complete chain of the current user.
    #[inline]
    pub fn add_chain(&mut self, group: usize, start: Timestamp, finish: Timestamp) {
        let chain = &mut grow_to(&mut self.chains, group + 1)[group];
        *chain = ChainTimes(start, finish).min(*chain);
    }

    /// Counts the current user in `groups`, which must be all those that have a complete chain.
    pub fn end_user(&mut self, groups: impl Iterator<Item = usize>) {
        let bucket_count = self.count_buckets();
        let sums = grow_to(&mut self.sums, self.chains.len());
        let user_counts = grow_to(&mut self.user_counts, self.chains.len() * bucket_count);
        for group in groups {
            let ChainTimes(start, finish) = std::mem::take(&mut self.chains[group]);
            sums[group] += i128::from(finish - start);
            user_counts[group * bucket_count + self.bounds.partition_point(|bound| *bound <= finish - start)] += 1;
        }
    }

    /// Exchanges the counters of two groups between two users.
    pub fn swap_groups(&mut self, left: usize, right: usize) {
        let bucket_count = self.count_buckets();
        swap_states(&mut self.sums, left, right);
        swap_rows(&mut self.user_counts, bucket_count, left, right);
    }

    /// Iterates over the sum of `group`, in which a user has converted, and then the users in each of its buckets.
    pub fn iter_counters(&self, group: usize) -> impl Iterator<Item = i128> {
        let user_counts = &self.user_counts[group * self.count_buckets()..][..self.count_buckets()];
        std::iter::once(self.sums[group]).chain(user_counts.iter().map(|count| i128::from(*count)))
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.chains) + get_heap_bytes(&self.sums) + get_heap_bytes(&self.user_counts)
    }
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
