//! Finds the best chain through every event of the breakdown step, in one backward pass over a user's events.
//!
//! For each event, the pass computes the earliest time at which a chain through it reaches each later step. The depth
//! is the number of those times in the window of the chain's start: the event itself, or the one that
//! [`LatestStarts`] finds. [`NeighborSearch`] and [`BulkStarts`] keep most events of a common step out of the pass.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::Funnel;

use super::Steps;
use super::counts::{Chain, FunnelCounts};
use super::finish_times::{FinishTimes, StepTimes};
use super::items::Item;
use super::latest_starts::{LatestStarts, NO_START};
use super::matching::Matching;
use super::neighbors::NeighborSearch;
use super::slab::SlabReader;
use super::starts::BulkStarts;
use super::steps::{StepSet, build_step_set, iter_steps};
use super::ties::{Pin, Tie, are_interchangeable};
use crate::control::get_heap_bytes;
use crate::memory::{abort_if_cancelled, push_charged};
use crate::scan::simd::vectorize;
use crate::scan::{EventRef, Piece, Plan, User};

/// The number of items between two checks of whether the rest of the user can be skipped.
const FINAL_CHECK_INTERVAL: usize = 64;

/// Takes funnels of up to `N` steps.
#[derive(Clone)]
pub(super) struct Sweep<const N: usize> {
    /// The steps after the breakdown step.
    later_steps: StepSet,
    finish_times: FinishTimes<N>,
    latest_starts: LatestStarts,
    neighbors: NeighborSearch,
    bulk_starts: BulkStarts,
    has_bulk_starts: bool,
    tie: Tie,
    /// The step, held value and times of the chains that enter a tie. They are recorded when all are computed.
    tied_chains: Vec<(usize, u32, StepTimes<N>)>,
    /// The indexes of the tied items that the best chain takes.
    taken_items: Vec<usize>,
}

impl<const N: usize> Sweep<N> {
    pub fn new(plan: &Plan, funnel: &Funnel, steps: &Steps) -> Self {
        Self {
            later_steps: build_step_set(steps.breakdown_step + 1..steps.count),
            finish_times: FinishTimes::new(steps),
            latest_starts: LatestStarts::default(),
            neighbors: NeighborSearch::default(),
            bulk_starts: BulkStarts::new(plan, funnel, steps),
            has_bulk_starts: false,
            tie: Tie::default(),
            tied_chains: Vec::new(),
            taken_items: Vec::new(),
        }
    }

    /// Records the chains of `user`: all of them, or those from `only_start`.
    pub fn add_chains(
        &mut self,
        steps: &Steps,
        user: User,
        only_start: Option<EventRef>,
        slabs: &mut SlabReader,
        counts: &mut FunnelCounts,
    ) {
        let max_depth = steps.find_max_depth(user);
        if max_depth <= steps.breakdown_step {
            return;
        }
        self.begin_user(steps, user, max_depth, slabs);
        slabs.kept_event = only_start.map(|start| start.id());
        let mut times =
            only_start.map_or_else(|| steps.find_chain_times(user), |start| start.time..start.time + steps.window + 1);
        if steps.breakdown_step > 0 {
            self.skip_to_last_slab(steps, user, times.clone(), slabs, counts);
        }
        while let Some(slab_times) = slabs.split_last_slab(user, &mut times) {
            slabs.read_slab(user, &slab_times, &mut counts.grouper);
            self.finish_times.reserve_values(slabs.item_reader.value_count());
            if let Some(start) = only_start {
                slabs.items.iter_mut().for_each(|item| item.roles.steps &= !StepSet::from(item.event != start.id()));
            }
            self.neighbors.add_neighbors(steps, user, &slab_times, &mut slabs.items);
            if steps.breakdown_step > 0 {
                self.latest_starts.find_starts(steps, &mut slabs.items, &mut self.tie);
            }
            let mut item_count = slabs.items.len();
            while item_count > 0 {
                abort_if_cancelled();
                item_count = self.add_last_items(steps, user, &mut slabs.items[..item_count], counts);
                if item_count > 0 && !self.has_bulk_starts && counts.is_user_final(steps, user, max_depth) {
                    return;
                }
            }
            if self.has_bulk_starts {
                self.bulk_starts.count_starts(steps, user, &slab_times, counts);
            }
            if !times.is_empty() && counts.is_user_final(steps, user, max_depth) {
                return;
            }
        }
    }

    /// Decides which events of `user` are read, searched for and counted in bulk.
    fn begin_user(&mut self, steps: &Steps, user: User, max_depth: usize, slabs: &mut SlabReader) {
        self.finish_times.clear();
        let mut read_roles = self.neighbors.plan_searches(steps, user, max_depth);
        // A search for the second step needs every start in the slab.
        let allows_bulk = max_depth == 1 || read_roles.has_step(1);
        let is_bulk = |piece: &Piece| allows_bulk && self.bulk_starts.accepts_piece(piece);
        let start_pieces = steps.get_series(user, 0).pieces;
        if start_pieces.iter().all(is_bulk) {
            read_roles.exclusions &= !1;
        }
        slabs.begin_user(user, |piece, roles| {
            let is_counted_in_bulk = roles.has_step(0) && is_bulk(piece);
            Some(roles.intersection(read_roles)).filter(|roles| !roles.is_empty() && !is_counted_in_bulk)
        });
        self.has_bulk_starts = start_pieces.iter().any(is_bulk);
        if self.has_bulk_starts {
            self.bulk_starts.begin_user(steps);
        }
    }

    /// Runs the forward pass up to the last slab of `times`.
    fn skip_to_last_slab(
        &mut self,
        steps: &Steps,
        user: User,
        mut times: Range<Timestamp>,
        slabs: &mut SlabReader,
        counts: &mut FunnelCounts,
    ) {
        self.latest_starts.begin_user(steps);
        let earlier_slabs: Vec<_> = std::iter::from_fn(|| slabs.split_last_slab(user, &mut times)).skip(1).collect();
        for slab_times in earlier_slabs.iter().rev() {
            slabs.read_slab(user, slab_times, &mut counts.grouper);
            self.neighbors.add_neighbors(steps, user, slab_times, &mut slabs.items);
            self.latest_starts.skip_slab(steps, &mut slabs.items, &mut self.tie);
        }
    }

    /// Advances the pass over about [`FINAL_CHECK_INTERVAL`] of `items`, and returns the number that remain.
    fn add_last_items(&mut self, steps: &Steps, user: User, items: &mut [Item], counts: &mut FunnelCounts) -> usize {
        vectorize(
            #[inline(always)]
            || {
                let mut end = items.len();
                while end > items.len().saturating_sub(FINAL_CHECK_INTERVAL) {
                    let item = items[end - 1];
                    if end > 1 && items[end - 2].time == item.time {
                        let start = end - items[..end].iter().rev().take_while(|other| other.time == item.time).count();
                        if are_interchangeable(steps, &items[start..end]) {
                            self.add_interchangeable_items(steps, user, &mut items[start..end], counts);
                        } else {
                            self.add_tied_items(steps, user, &mut items[start..end], counts);
                        }
                        end = start;
                    } else {
                        if let Some(chain) = self.add_item(steps, user, item) {
                            counts.add_chain(item.group as usize, chain);
                        }
                        end -= 1;
                    }
                }
                end
            },
        )
    }

    /// Advances the pass over the only item of a timestamp. Returns its chain, if it matches the breakdown step.
    #[inline(always)]
    fn add_item(&mut self, steps: &Steps, user: User, item: Item) -> Option<Chain> {
        let (Item { time, roles, value, .. }, mut chain) = (item, None);
        if roles.has_step(steps.breakdown_step) {
            let start = self.latest_starts.starts.pop().unwrap_or(time);
            chain = Some(self.finish_times.continue_chain(steps.breakdown_step, time, value).build_chain(steps, start));
        }
        if self.has_bulk_starts && roles.has_step(1) {
            self.bulk_starts.add_second_step(steps, user, &self.finish_times.continue_chain(1, time, value).0);
        }
        self.finish_times.add_item(&item, roles.steps & self.later_steps);
        iter_steps(roles.exclusions).for_each(|step| self.finish_times.add_exclusion(step, time));
        chain
    }

    /// Like [`Self::add_tied_items`], if the `items` [`are_interchangeable`]. They then pass one after another, and
    /// each has the chain of the last.
    #[inline(always)]
    fn add_interchangeable_items(&mut self, steps: &Steps, user: User, items: &mut [Item], counts: &mut FunnelCounts) {
        items.sort_unstable_by_key(|item| item.value);
        for same_value in items.chunk_by(|left, right| left.value == right.value) {
            let mut chain = None;
            for item in same_value.iter().take(steps.count) {
                chain = self.add_item(steps, user, *item);
            }
            if let Some(chain) = chain {
                same_value.iter().for_each(|item| counts.add_chain(item.group as usize, chain));
            }
        }
    }

    /// Advances the pass over all `items` of a timestamp, which may fill several steps of one chain.
    #[inline(never)]
    fn add_tied_items(&mut self, steps: &Steps, user: User, items: &mut [Item], counts: &mut FunnelCounts) {
        let (time, held_steps) = (items[0].time, build_step_set(steps.held.clone()));
        self.tie.index_items(steps, items);
        if steps.breakdown_step == 0 {
            self.latest_starts.starts.push(time);
        }
        self.find_tied_chains(steps, items, 0..items.len(), self.tie.roles.steps & !held_steps, counts);
        if self.tie.roles.steps & held_steps != 0 {
            let mut indexes = 0..0;
            for same_value in items.chunk_by(|left, right| left.value == right.value) {
                indexes = indexes.end..indexes.end + same_value.len();
                let matched_steps = same_value.iter().fold(0, |steps, item| steps | item.roles.steps);
                self.find_tied_chains(steps, items, indexes.clone(), matched_steps & held_steps, counts);
            }
        }
        let starts = &mut self.latest_starts.starts;
        starts.truncate(starts.len() - (steps.breakdown_step + 1));
        iter_steps(self.tie.roles.exclusions).for_each(|step| self.finish_times.add_exclusion(step, time));
        for (step, value, times) in self.tied_chains.drain(..) {
            self.finish_times.add_chain(step, time, value, &times);
            if self.has_bulk_starts && step == 1 {
                self.bulk_starts.add_second_step(steps, user, &times.0);
            }
        }
    }

    /// Finds the chains that fill one of `matched_steps` with one of the `items` at `indexes`. If those steps are
    /// held, these items have one value.
    #[inline]
    fn find_tied_chains(
        &mut self,
        steps: &Steps,
        items: &[Item],
        indexes: Range<usize>,
        matched_steps: StepSet,
        counts: &mut FunnelCounts,
    ) {
        abort_if_cancelled();
        let Item { time, value, .. } = items[indexes.start];
        let get_value = |step: usize| steps.held.contains(&step).then_some(value);
        for first_step in iter_steps(matched_steps & self.later_steps) {
            let mut times = StepTimes::default();
            let mut visit = |step, value, _: &_| self.finish_times.lower_times(step, time, value, &mut times);
            self.tie.fill_steps(steps, first_step..steps.count, get_value(first_step), None, &mut visit);
            push_charged(&mut self.tied_chains, (first_step, value, times));
        }
        if matched_steps >> steps.breakdown_step & 1 == 0 {
            return;
        }
        // Every event can have the best chain, except those that this chain needs for other steps.
        let (value, mut taken_items) = (get_value(steps.breakdown_step), std::mem::take(&mut self.taken_items));
        taken_items.clear();
        let best_chain = self.find_pinned_chain(steps, time, value, Pin::Unshared, |matching| {
            taken_items.clear();
            taken_items.extend(matching.iter_assigned_candidates());
        });
        for index in indexes.filter(|index| items[*index].roles.has_step(steps.breakdown_step)) {
            let is_taken = taken_items.contains(&index);
            let chain = if is_taken {
                self.find_pinned_chain(steps, time, value, Pin::Item(index), |_| ())
            } else {
                best_chain
            };
            counts.add_chain(items[index].group as usize, chain);
        }
        self.taken_items = taken_items;
    }

    /// Returns the best chain whose breakdown step is `pin`. `on_improvement` gets its assignment of the tied items last.
    fn find_pinned_chain(
        &mut self,
        steps: &Steps,
        time: Timestamp,
        value: Option<u32>,
        pin: Pin,
        mut on_improvement: impl FnMut(&Matching),
    ) -> Chain {
        let (mut best_chain, starts) = (Chain::default(), &self.latest_starts.starts);
        let starts = starts[starts.len() - (steps.breakdown_step + 1)..].iter().enumerate();
        for (first_step, &start) in starts.filter(|(_, start)| **start != NO_START) {
            let mut visit = |step: usize, value: u32, matching: &Matching| {
                if step >= steps.breakdown_step
                    && let chain = self.finish_times.continue_chain(step, time, value).build_chain(steps, start)
                    && chain.is_better(&best_chain)
                {
                    best_chain = chain;
                    on_improvement(matching);
                }
            };
            self.tie.fill_steps(steps, first_step..steps.count, value, Some(pin), &mut visit);
        }
        best_chain
    }

    pub fn memory_bytes(&self) -> usize {
        self.finish_times.memory_bytes()
            + self.latest_starts.memory_bytes()
            + self.neighbors.memory_bytes()
            + self.bulk_starts.memory_bytes()
            + self.tie.memory_bytes()
            + get_heap_bytes(&self.tied_chains)
    }
}
