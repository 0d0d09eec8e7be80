//! Finds the depth of each of a few groups by searching a user's decoded steps.
//!
//! It raises lower bounds as [`search`](super::search) does, once for each depth and held value. The deepest goes first,
//! and only the groups that have no chain yet are sought, so most users are done after a few chains.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};
use userseq_model::Timestamp;
use userseq_model::query::MAX_FUNNEL_STEPS;

use super::super::grow_to;
use super::Steps;
use super::counts::{Chain, FunnelCounts};
use super::step_lists::StepLists;
use crate::control::get_heap_bytes;
use crate::scan::User;

/// One bit per group.
type GroupSet = u64;

pub(super) const MAX_GROUPS: usize = GroupSet::BITS as usize;
const LANE_COUNT: usize = 16;
/// The unit of cost is one search in a list. The flat passes take this many events for it.
const EVENTS_PER_SEARCH: usize = 8;
/// The searches that cost as much as starting one flat pass.
const SEARCHES_PER_PASS: usize = 8;
/// A search skips this many events of other values or groups for one more unit.
const SKIPPED_EVENTS_PER_SEARCH: usize = 256;
const SEARCHES_PER_EXCLUSION_PIECE: usize = 3;

#[derive(Clone, Default)]
pub(super) struct ListSearch {
    /// Per held value: the last round that tried it, and a superset of the groups that have it in that user.
    value_states: Vec<(u64, GroupSet)>,
    /// Numbers the pairs of user and depth from 1.
    round: u64,
    /// The current user's chains, with their groups.
    chains: Vec<(usize, Chain)>,
    bounds: Bounds,
}

/// Each is indexed by step.
#[derive(Clone, Default)]
struct Bounds {
    /// No chain that is still sought has an earlier event.
    min_indexes: [usize; MAX_FUNNEL_STEPS],
    /// The time and the index of the event of the current chain. It can be a later one of the same time.
    events: [(Timestamp, usize); MAX_FUNNEL_STEPS],
}

/// The search for the chains of one depth and held value.
struct Query<'a, S> {
    simd: S,
    steps: &'a Steps,
    user: User<'a>,
    lists: &'a StepLists,
    bounds: &'a mut Bounds,
    budget: usize,
    has_one_group: bool,
    depth: usize,
    /// `None` if the chain has fewer than two held steps.
    value: Option<u32>,
    sought_groups: GroupSet,
}

impl ListSearch {
    /// Records the chains of `user`. Returns false, having recorded nothing, if there are too many groups, if flat
    /// passes are cheaper, or if tied events need a matching.
    pub fn add_chains(&mut self, steps: &Steps, user: User, lists: &StepLists, counts: &mut FunnelCounts) -> bool {
        let groups = lists.get_list(steps.breakdown_step).groups.get(..lists.count_events(steps.breakdown_step));
        // The groups of a user with only one are numbered from it, since many properties are constant per user.
        let first_group = groups.map_or(0, |groups| groups[0]);
        let has_durations = counts.has_durations();
        let user_groups = match groups {
            Some(groups) if counts.grouper.group_count() <= MAX_GROUPS => Some(groups),
            Some(groups) if groups.iter().any(|group| *group != first_group) => return false,
            _ => None,
        };
        let group_offset = if user_groups.is_some() { 0 } else { first_group as usize };
        self.chains.clear();
        let outcome = dispatch!(Level::new(), simd => self.find_chains(simd, steps, user, (lists, user_groups.unwrap_or(&[0])), has_durations));
        outcome
            .inspect(|()| self.chains.iter().for_each(|(group, chain)| counts.add_chain(group_offset + group, *chain)))
            .is_some()
    }

    #[inline(always)]
    fn find_chains<S: Simd>(
        &mut self,
        simd: S,
        steps: &Steps,
        user: User,
        (lists, groups): (&StepLists, &[u32]),
        has_durations: bool,
    ) -> Option<()> {
        let (grouped, grouped_count) = (lists.get_list(steps.breakdown_step), lists.count_events(steps.breakdown_step));
        let mut open_groups = groups.iter().fold(0, |set, group| set | (1 as GroupSet).wrapping_shl(*group));
        let has_one_group = open_groups.count_ones() == 1;
        let event_count: usize = (0..lists.max_depth).map(|step| lists.count_events(step)).sum();
        let budget = event_count / EVENTS_PER_SEARCH + SEARCHES_PER_PASS * lists.max_depth;
        budget.checked_sub(2 * open_groups.count_ones() as usize * lists.max_depth)?;
        let Self { value_states, round, chains, bounds } = self;
        let value_states = grow_to(value_states, lists.reader.key_grouper.group_count());
        let first_round = *round + 1;
        let mut query =
            Query { simd, steps, user, lists, bounds, budget, has_one_group, depth: 0, value: None, sought_groups: 0 };
        for depth in (steps.breakdown_step.max(1) + 1..=lists.max_depth).rev() {
            // Another value can have an earlier chain.
            let is_exhaustive = has_durations && depth == steps.count;
            let (held_steps, sought_groups) = (steps.held.start..steps.held.end.min(depth), open_groups);
            let rarest_step = held_steps.clone().min_by_key(|step| lists.count_events(*step));
            let is_held = held_steps.len() > 1;
            let values = match rarest_step {
                Some(step) if is_held => &lists.get_list(step).values[..lists.count_events(step)],
                _ => &[0],
            };
            *round += 1;
            for &value in values {
                query.sought_groups = if is_exhaustive { sought_groups } else { open_groups };
                if is_held {
                    let (last_round, value_groups) = &mut value_states[value as usize];
                    if *last_round == *round {
                        continue;
                    }
                    if std::mem::replace(last_round, *round) < first_round {
                        *value_groups = GroupSet::MAX;
                        if !has_one_group && steps.held.contains(&steps.breakdown_step) {
                            query.budget = query.budget.checked_sub(grouped_count / SKIPPED_EVENTS_PER_SEARCH)?;
                            let get_bit =
                                |(group, other): (&u32, &u32)| GroupSet::from(*other == value).wrapping_shl(*group);
                            *value_groups =
                                groups.iter().zip(&*grouped.values).map(get_bit).fold(0, |set, bit| set | bit);
                        }
                    }
                    query.sought_groups &= *value_groups;
                }
                (query.depth, query.value) = (depth, is_held.then_some(value));
                query.bounds.min_indexes[..depth].fill(0);
                while query.sought_groups != 0 && query.find_chain()? {
                    let events = &query.bounds.events;
                    let group = groups[if has_one_group { 0 } else { events[steps.breakdown_step].1 }];
                    chains.push((group as usize, Chain { depth, start: events[0].0, finish: events[depth - 1].0 }));
                    (query.sought_groups, open_groups) =
                        (query.sought_groups & !(1 << group), open_groups & !(1 << group));
                }
                if open_groups == 0 && !is_exhaustive {
                    break;
                }
            }
            if open_groups == 0 {
                break;
            }
        }
        while steps.breakdown_step == 0 && open_groups != 0 {
            chains.push((open_groups.trailing_zeros() as usize, Chain { depth: 1, ..Chain::default() }));
            open_groups &= open_groups - 1;
        }
        Some(())
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.value_states) + get_heap_bytes(&self.chains)
    }
}

impl<S: Simd> Query<'_, S> {
    /// Moves the bounds to the earliest chain, and returns whether there is one. Returns `None` if it gives up.
    #[inline(always)]
    fn find_chain(&mut self) -> Option<bool> {
        let (steps, mut step, mut min_time) = (self.steps, 0, Timestamp::MIN);
        while step < self.depth {
            let list = self.lists.get_list(step);
            let first_index = list.seek(self.simd, self.bounds.min_indexes[step], min_time);
            let index = self.find_match(step, first_index);
            self.budget = self.budget.checked_sub(1 + (index - first_index) / SKIPPED_EVENTS_PER_SEARCH)?;
            if index >= self.lists.count_events(step) {
                return Some(false);
            }
            let time = list.times[index];
            (self.bounds.min_indexes[step], self.bounds.events[step]) = (index, (time, index));
            if let Some(previous_time) = step.checked_sub(1).map(|previous| self.bounds.events[previous].0) {
                if time - steps.window > self.bounds.events[0].0 {
                    (step, min_time) = (0, time - steps.window);
                    continue;
                }
                if steps.restricts_entry(step) {
                    let piece_count = steps.get_exclusions(self.user, step - 1).pieces.len();
                    self.budget = self.budget.checked_sub(piece_count * SEARCHES_PER_EXCLUSION_PIECE)?;
                    min_time = steps.find_earliest_time(self.user, step - 1, previous_time, time);
                    if min_time > previous_time {
                        step -= 1;
                        continue;
                    }
                }
                if time == previous_time && steps.may_repeat_event[step] && !self.take_tied_event(step)? {
                    min_time = time + 1;
                    continue;
                }
            }
            (step, min_time) = (step + 1, time);
        }
        Some(true)
    }

    /// Gives `step` an event at its time that no earlier step has, and returns whether there is one. Returns `None` if
    /// there could be one after moving the earlier steps to other events.
    #[inline(always)]
    fn take_tied_event(&mut self, step: usize) -> Option<bool> {
        let time = self.bounds.events[step].0;
        let tied_steps = self.bounds.events[..step].iter().take_while(|event| event.0 < time).count()..step;
        for searched_step in (tied_steps.start..=step).rev() {
            let (times, get_id) =
                (self.lists.get_list(searched_step).times.get_padded(), self.lists.build_identifier(searched_step));
            let mut index = self.bounds.min_indexes[searched_step];
            while times[index] == time {
                let has_event =
                    |other| self.lists.build_identifier(other)(self.bounds.events[other].1) == get_id(index);
                if !tied_steps.clone().any(has_event) {
                    self.bounds.events[step].1 = index;
                    return (searched_step == step).then_some(true);
                }
                if times[index + 1] != time {
                    break;
                }
                self.budget = self.budget.checked_sub(1)?;
                index = self.find_match(searched_step, index + 1);
            }
        }
        Some(false)
    }

    /// Returns the first event of `step` from `index` on that has the value and a sought group, or the end of the list.
    #[inline(always)]
    fn find_match(&self, step: usize, mut index: usize) -> usize {
        let (simd, list) = (self.simd, self.lists.get_list(step));
        let value = self.value.filter(|_| self.steps.held.contains(&step));
        let is_grouped = step == self.steps.breakdown_step && !self.has_one_group;
        let [low_groups, high_groups] = [0, 32].map(|shift| u32x16::splat(simd, (self.sought_groups >> shift) as u32));
        while index < list.len() {
            let mut matches = u64::MAX;
            if let Some(value) = value {
                let values = u32x16::from_slice(simd, &list.values.get_padded()[index..][..LANE_COUNT]);
                matches = values.simd_eq(value).to_bitmask();
            }
            if is_grouped {
                let groups = u32x16::from_slice(simd, &list.groups.get_padded()[index..][..LANE_COUNT]);
                let bits = groups.simd_lt(32).select(low_groups, high_groups) >> (groups & 31);
                matches &= (bits & 1).simd_eq(1).to_bitmask();
            }
            if matches != 0 {
                return list.len().min(index + matches.trailing_zeros() as usize);
            }
            index += LANE_COUNT;
        }
        list.len()
    }
}
