//! One backward pass over a user's later steps and exclusions.
//!
//! For each event, the pass computes the earliest time at which a chain through it reaches each later step. The
//! results for the second step tell [`Starts`] how deep any start event gets. A start event whose type another step
//! accepts could be needed twice, so it takes part in the pass instead. Events are merged in slabs of bounded size.

use std::hint::select_unpredictable;
use std::sync::Arc;

use userseq_model::query::Funnel;

use super::Steps;
use super::matching::Matching;
use super::slab::{Item, NO_VALUE, Slab};
use super::starts::Starts;
use super::sweep_state::{FinishTimes, StepTimes, UNREACHABLE, ValueNumbers};
use crate::control::get_heap_bytes;
use crate::scan::{GroupSums, Plan, Scanner, User};

/// Scans funnels of up to `N` steps.
#[derive(Clone)]
pub(crate) struct SweepScanner<const N: usize> {
    starts: Starts<N>,
    slab: Slab,
    chains: Chains<N>,
}

#[derive(Clone)]
struct Chains<const N: usize> {
    steps: Arc<Steps>,
    has_swept_starts: bool,
    state: FinishTimes<N>,
    values: ValueNumbers,
    matching: Matching,
    /// The chains at the current time, by their first item. They join `state` when all of them are computed.
    pending_chains: Vec<(Item, StepTimes<N>)>,
}

impl<const N: usize> SweepScanner<N> {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel) -> Self {
        let steps = &Arc::new(Steps::new(plan, funnel));
        let slab = Slab::new(plan, steps);
        let chains = Chains {
            steps: steps.clone(),
            has_swept_starts: slab.has_swept_starts,
            state: FinishTimes::new(steps.count),
            values: ValueNumbers::default(),
            matching: Matching::default(),
            pending_chains: Vec::new(),
        };
        Self { starts: Starts::new(plan, steps, slab.has_swept_starts), slab, chains }
    }
}

impl<const N: usize> Scanner for SweepScanner<N> {
    type Output = GroupSums;

    fn prefetch(&self, user: User) {
        user.get_series(0).prefetch_stream(&self.chains.steps.start_times, true);
    }

    fn scan_user(&mut self, user: User) {
        if user.get_series(0).has_no_rows() {
            return;
        }
        let Self { starts, slab, chains } = self;
        let (steps, start_pieces) = (&chains.steps, user.get_series(0).pieces);
        let first_time =
            start_pieces.iter().map(|piece| piece.first_time).min().unwrap_or(0).max(steps.start_times.start);
        let last_time = start_pieces.iter().map(|piece| piece.last_time).max().unwrap_or(0).min(steps.start_times.end);
        let mut times = first_time..last_time + steps.window + 1;
        (0..steps.count).for_each(|step| chains.state.clear_step(step));
        chains.values.clear();
        while !times.is_empty() {
            let items = slab.collect(user, &mut times, &mut chains.values, starts);
            for tied_items in items.chunk_by_mut(|left, right| left.time == right.time).rev() {
                chains.add_items(user, tied_items, starts);
            }
        }
        starts.add_user(user, &slab.is_swept_start);
    }

    fn finish(self, output: &mut GroupSums) {
        self.starts.finish(output);
    }

    fn memory_bytes(&self) -> usize {
        let Chains { state, values, pending_chains, .. } = &self.chains;
        self.starts.memory_bytes()
            + self.slab.memory_bytes()
            + state.memory_bytes()
            + values.memory_bytes()
            + get_heap_bytes(pending_chains)
    }
}

impl<const N: usize> Chains<N> {
    /// Advances the pass over all the `items` of one timestamp.
    #[inline]
    fn add_items(&mut self, user: User, items: &mut [Item], starts: &mut Starts<N>) {
        if let [item @ Item { is_exclusion: false, .. }] = items {
            return self.add_chain(user, item, self.open_chain(item), starts);
        }
        self.pending_chains.clear();
        if items.iter().all(|item| item.event == items[0].event) {
            // One event fills one step, so every chain continues at a later time.
            for item in items.iter().filter(|item| !item.is_exclusion) {
                self.pending_chains.push((*item, self.open_chain(item)));
            }
        } else {
            self.open_tied_chains(items);
        }
        // An exclusion separates earlier times from later ones, but not from its own.
        for exclusion in items.iter().filter(|item| item.is_exclusion) {
            self.state.clear_step(exclusion.step as usize + 1);
        }
        for index in 0..self.pending_chains.len() {
            let (item, finish_times) = self.pending_chains[index];
            self.add_chain(user, &item, finish_times, starts);
        }
    }

    /// Returns the finish times of the best chain that starts at `item` and continues at a later time.
    #[inline(always)]
    fn open_chain(&self, item: &Item) -> StepTimes<N> {
        let step = item.step as usize;
        let mut finish_times = std::array::from_fn(|index| select_unpredictable(index <= step, item.time, UNREACHABLE));
        self.state.continue_chains(&self.steps, step + 1, item.value, &mut finish_times);
        finish_times
    }

    /// Makes the chain that starts at `item` available to the step before it.
    #[inline(always)]
    fn add_chain(&mut self, user: User, item: &Item, finish_times: StepTimes<N>, starts: &mut Starts<N>) {
        if item.step == 0 {
            let depth = finish_times.iter().filter(|time| **time <= item.time + self.steps.window).count();
            return starts.add_swept_start(item.group, depth);
        }
        if item.step == 1 {
            let held_group = self.steps.continues_hold(1).then(|| self.values.get_group(item.value));
            starts.add_second_step(user, held_group, finish_times);
        }
        if item.step > 1 || self.has_swept_starts {
            self.state.add_chain(&self.steps, item.step as usize, item.value, finish_times);
        }
    }

    /// Adds the pending chains of several events that share a timestamp, and may fill several steps at it.
    #[cold]
    fn open_tied_chains(&mut self, items: &mut [Item]) {
        items.sort_unstable_by_key(|item| (item.is_exclusion, item.step, item.value));
        let items = &items[..items.partition_point(|item| !item.is_exclusion)];
        for alike_items in items.chunk_by(|left, right| (left.step, left.value) == (right.step, right.value)) {
            // Each start event has its own group. For later steps, only the best of alike events matters.
            let alternative_count = if alike_items[0].step == 0 { 1 } else { alike_items.len() };
            for first_items in alike_items.chunks(alternative_count) {
                let mut finish_times = self.open_chain(&first_items[0]);
                self.extend_tied_chain(items, first_items, first_items[0].value, &mut finish_times);
                self.pending_chains.push((first_items[0], finish_times));
            }
        }
    }

    /// Improves the chain that starts with one of `first_items` by filling as many further steps as possible from
    /// the sorted `items`.
    fn extend_tied_chain(&mut self, items: &[Item], first_items: &[Item], value: u32, finish_times: &mut StepTimes<N>) {
        let Item { time, step: first_step, .. } = first_items[0];
        self.matching.clear();
        self.matching.add_step(first_items.iter().map(|item| item.event), self.steps.count);
        for step in first_step as usize + 1..self.steps.count {
            let mut candidates = find_equal_range(items, |item| item.step as usize, step);
            if self.steps.held.contains(&step) {
                if value == NO_VALUE {
                    for alike_items in candidates.chunk_by(|left, right| left.value == right.value) {
                        self.extend_tied_chain(items, first_items, alike_items[0].value, finish_times);
                    }
                    return;
                }
                candidates = find_equal_range(candidates, |item| item.value, value);
            }
            if !self.matching.add_step(candidates.iter().map(|item| item.event), self.steps.count) {
                return;
            }
            finish_times[step] = time;
            self.state.continue_chains(&self.steps, step + 1, value, finish_times);
        }
    }
}

fn find_equal_range<K: Ord>(items: &[Item], get_key: impl Fn(&Item) -> K, key: K) -> &[Item] {
    let items = &items[items.partition_point(|item| get_key(item) < key)..];
    &items[..items.partition_point(|item| get_key(item) == key)]
}
