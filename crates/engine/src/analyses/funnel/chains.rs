//! Counts users by their best chain in each group.

use std::cmp::Reverse;

use userseq_model::query::Funnel;
use userseq_model::{Amount, DurationBucket, TimeToConvert, Timestamp};

use super::super::grow_to;
use crate::control::get_heap_bytes;
use crate::scan::{GroupSums, Grouper};

/// Events that fill the first `depth` steps. The times matter only if they fill all.
#[derive(Clone, Copy, Default)]
pub(super) struct Chain {
    pub depth: usize,
    pub start: Timestamp,
    pub finish: Timestamp,
}

#[derive(Clone)]
pub(super) struct BestChains {
    step_count: usize,
    duration_bounds: Option<Vec<i64>>,
    /// Per group: the current user's deepest chain, and of those the earliest.
    chains: Vec<Chain>,
    /// The groups in which the current user has a chain.
    user_groups: Vec<usize>,
    /// Per group: the users at each depth, then the sum of the durations, then the users in each of their buckets.
    counters: Vec<i128>,
}

impl BestChains {
    pub fn new(funnel: &Funnel) -> Self {
        let (step_count, duration_bounds) = (funnel.steps.len(), funnel.time_to_convert.clone());
        Self { step_count, duration_bounds, chains: Vec::new(), user_groups: Vec::new(), counters: Vec::new() }
    }

    pub fn counters_per_group(&self) -> usize {
        self.step_count + self.duration_bounds.as_ref().map_or(0, |bounds| bounds.len() + 2)
    }

    /// Returns the least depth at which a chain from `start` could improve on the current user's best in `group`.
    #[inline]
    pub fn get_useful_depth(&self, group: usize, start: Timestamp) -> usize {
        let best = self.chains.get(group).copied().unwrap_or_default();
        let may_be_earlier = self.duration_bounds.is_some() && best.depth == self.step_count && start <= best.start;
        best.depth + usize::from(!may_be_earlier)
    }

    /// Records a chain of the current user.
    #[inline]
    pub fn add(&mut self, group: usize, chain: Chain) {
        let best = &mut grow_to(&mut self.chains, group + 1)[group];
        if best.depth == 0 && chain.depth > 0 {
            self.user_groups.push(group);
        }
        *best = std::cmp::min_by_key(*best, chain, |chain| (Reverse(chain.depth), chain.start, chain.finish));
    }

    /// Counts the current user.
    pub fn end_user(&mut self) {
        let width = self.counters_per_group();
        for group in self.user_groups.drain(..) {
            let Chain { depth, start, finish } = std::mem::take(&mut self.chains[group]);
            let counters = &mut grow_to(&mut self.counters, (group + 1) * width)[group * width..];
            counters[depth - 1] += 1;
            if let Some(bounds) = self.duration_bounds.as_ref().filter(|_| depth == self.step_count) {
                counters[depth] += i128::from(finish - start);
                counters[depth + 1 + bounds.partition_point(|bound| *bound <= finish - start)] += 1;
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.chains) + get_heap_bytes(&self.user_groups) + get_heap_bytes(&self.counters)
    }

    pub fn add_to_sums(&self, grouper: &Grouper, sums: &mut GroupSums) {
        grouper.add_rows_to_sums(&self.counters, self.counters_per_group(), sums);
    }
}

/// Builds the distribution from the counters that follow those of the depths. Missing ones are 0.
pub(super) fn build_time_to_convert(bounds: &[i64], counters: &[i128]) -> TimeToConvert {
    let get_counter = |index: usize| counters.get(index).copied().unwrap_or(0);
    let user_count: i128 = counters.iter().skip(1).sum();
    let bounds = bounds.iter().map(|bound| Some(Amount::from_millionths((*bound).into()))).chain([None]);
    TimeToConvert {
        mean_seconds: (user_count > 0)
            .then(|| Amount((Amount::from_millionths(get_counter(0)).0 + user_count / 2) / user_count)),
        buckets: bounds
            .zip(1..)
            .map(|(below_seconds, index)| DurationBucket { below_seconds, users: get_counter(index) as u64 })
            .collect(),
    }
}
