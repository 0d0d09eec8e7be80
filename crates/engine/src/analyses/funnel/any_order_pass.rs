//! Funnels in any order, with one backward pass over a user's merged events.

use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8, mask64x8};
use userseq_model::Timestamp;

use super::super::lists::Column;
use super::Steps;
use super::any_order_automaton::{Automaton, EMPTY_STATE, LANE_COUNT, UNKNOWN_STATE};
use super::counts::{ChainColumns, FunnelCounts};
use super::merged_steps::MergedSteps;
use crate::scan::{NEVER, Plan, User};

#[derive(Clone)]
pub(super) struct AnyOrderPass {
    merged: MergedSteps,
    automaton: Automaton,
    /// Per event: those of the chain that starts at it.
    depths: Column<u32>,
    /// The times of its events, if there are durations.
    step_times: Column<[Timestamp; LANE_COUNT]>,
}

impl AnyOrderPass {
    pub fn new(plan: &Arc<Plan>, steps: &Steps) -> Self {
        let (depths, step_times) = Default::default();
        Self {
            merged: MergedSteps::new(plan),
            automaton: Automaton::new(steps.roles.iter().map(|roles| roles.steps).collect()),
            depths,
            step_times,
        }
    }

    /// Records the chains of `user`.
    pub fn add_chains(&mut self, steps: &Steps, user: User, counts: &mut FunnelCounts) {
        let times = steps.start_times.start..steps.start_times.end + steps.window;
        self.merged.read_user(steps, user, &times, &mut counts.grouper);
        let has_durations = counts.has_durations();
        while dispatch!(Level::new(), simd => self.compute_chains(simd, steps, has_durations)).is_none() {}
        let (events, depths, step_times) = (&self.merged.events, &mut self.depths, &mut *self.step_times);
        depths.truncate(events.count_before(steps.start_times.end));
        // Any event of a tie can replace one that the chain of the first has at that time.
        if events.has_ties() {
            for index in (1..depths.len()).filter(|index| events.times[index - 1] == events.times[*index]) {
                depths[index] = depths[index - 1];
                if has_durations {
                    step_times[index] = step_times[index - 1];
                }
            }
        }
        depths.iter_mut().zip(&*events.tags).for_each(|(depth, steps)| *depth *= u32::from(*steps != 0));
        let get_finish =
            |index: usize| step_times[index][..steps.count].iter().fold(Timestamp::MIN, |max, time| max.max(*time));
        let (groups, starts) = (events.groups.get_padded(), &events.times);
        counts.add_user(ChainColumns { groups, depths, starts, get_finish, has_unordered_finishes: false });
    }

    /// Returns `None` if it must be called again.
    #[inline(always)]
    fn compute_chains<S: Simd>(&mut self, simd: S, steps: &Steps, has_durations: bool) -> Option<()> {
        let (events, len, window) = (&self.merged.events, self.merged.events.len(), steps.window);
        let (times, tags) = (&events.times[..len], &events.tags[..len]);
        let (depths, step_times) =
            (&mut self.depths.reset(len)[..len], self.step_times.reset(if has_durations { len } else { 0 }));
        let (mut state, mut lanes) = (EMPTY_STATE, i64x8::splat(simd, NEVER));
        let mut transitions = &self.automaton.transitions[..];
        for index in (0..len).rev() {
            let mut transition = transitions[(state + tags[index]) as usize];
            if transition.next_state == UNKNOWN_STATE {
                transition = self.automaton.add_transition(state, tags[index])?;
                transitions = &self.automaton.transitions[..];
            }
            let [shifted_lanes, entered_lanes] = [transition.shifted_lanes, transition.entered_lanes];
            let time = i64x8::splat(simd, times[index]);
            let unshifted = mask64x8::from_bitmask(simd, entered_lanes.into()).select(time, lanes);
            lanes = mask64x8::from_bitmask(simd, shifted_lanes.into())
                .select(lanes.rotate_elements_right::<1>(), unshifted);
            state = transition.next_state;
            depths[index] = lanes.simd_le(time + window).to_bitmask().count_ones();
            if has_durations {
                lanes.store_array(&mut step_times[index]);
            }
        }
        Some(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.merged.memory_bytes()
            + self.automaton.memory_bytes()
            + self.depths.memory_bytes()
            + self.step_times.memory_bytes()
    }
}
