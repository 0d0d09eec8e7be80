//! Funnels in any order, with one backward pass over a user's merged events.

use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8, mask64x8};
use userseq_model::Timestamp;

use super::super::lists::Column;
use super::Steps;
use super::any_order_automaton::{Automaton, EMPTY_STATE, UNKNOWN_STATE};
use super::counts::{ChainColumns, FunnelCounts};
use super::merged_steps::MergedSteps;
use super::steps::build_step_set;
use crate::scan::{NEVER, Plan, User};

#[derive(Clone)]
pub(super) struct AnyOrderPass {
    merged: MergedSteps,
    automaton: Automaton,
    /// Per event: those of the chain that starts at it.
    depths: Column<u32>,
    finishes: Column<Timestamp>,
}

impl AnyOrderPass {
    pub fn new(plan: &Arc<Plan>, steps: &Steps) -> Self {
        let (depths, finishes) = Default::default();
        Self { merged: MergedSteps::new(plan), automaton: Automaton::new(steps), depths, finishes }
    }

    /// Records the chains of `user`.
    pub fn add_chains(&mut self, steps: &Steps, user: User, counts: &mut FunnelCounts) {
        let times = steps.start_times.start..steps.start_times.end + steps.window;
        self.merged.read_user(steps, user, &times, &mut counts.grouper);
        let has_durations = counts.has_durations();
        while dispatch!(Level::new(), simd => self.compute_chains(simd, steps, has_durations)).is_none() {}
        let (events, depths, finishes) = (&self.merged.events, &mut self.depths, &mut self.finishes);
        depths.truncate(events.count_before(steps.start_times.end));
        // Any event of a tie can replace one that the chain of the first has at that time.
        if events.has_ties() {
            for index in (1..depths.len()).filter(|index| events.times[index - 1] == events.times[*index]) {
                (depths[index], finishes[index]) = (depths[index - 1], finishes[index - 1]);
            }
        }
        depths.iter_mut().zip(&*events.tags).for_each(|(depth, steps)| *depth *= u32::from(*steps != 0));
        counts.add_user(ChainColumns { groups: events.groups.get_padded(), depths, starts: &events.times, finishes });
    }

    /// Returns `None` if it must be called again.
    #[inline(always)]
    fn compute_chains<S: Simd>(&mut self, simd: S, steps: &Steps, has_durations: bool) -> Option<()> {
        let (events, len, window) = (&self.merged.events, self.merged.events.len(), steps.window);
        let (times, tags) = (&events.times[..len], &events.tags[..len]);
        let (depths, finishes) = (&mut self.depths.reset(len)[..len], &mut self.finishes.reset(len)[..len]);
        let used_lanes = mask64x8::from_bitmask(simd, build_step_set(0..steps.count).into());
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
                finishes[index] = used_lanes.select(lanes, time).reduce_max();
            }
        }
        Some(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.merged.memory_bytes()
            + self.automaton.memory_bytes()
            + self.depths.memory_bytes()
            + self.finishes.memory_bytes()
    }
}
