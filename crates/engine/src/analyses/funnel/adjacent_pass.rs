//! Funnels whose steps are consecutive events, with one flat pass per step over a user's merged events.

use std::sync::Arc;

use super::super::lists::{Column, EventList};
use super::Steps;
use super::counts::{ChainColumns, FunnelCounts};
use super::merged_steps::MergedSteps;
use crate::scan::simd::vectorize;
use crate::scan::{Plan, User};

#[derive(Clone)]
pub(super) struct AdjacentPass {
    merged: MergedSteps,
    /// Per event in the range: the depth of the chain that starts at it.
    depths: Column<u32>,
}

impl AdjacentPass {
    pub fn new(plan: &Arc<Plan>) -> Self {
        Self { merged: MergedSteps::new(plan), depths: Column::default() }
    }

    /// Records the chains of `user`.
    pub fn add_chains(&mut self, steps: &Steps, user: User, counts: &mut FunnelCounts) {
        self.merged.read_user(steps, user, &steps.find_chain_times(user), &mut counts.grouper);
        let (events, depths) = (&self.merged.events, &mut self.depths);
        if events.len() <= steps.breakdown_step {
            return;
        }
        vectorize(
            #[inline(always)]
            || compute_depths(steps, events, depths),
        );
        counts.add_user(ChainColumns {
            groups: events.groups.get_padded().get(steps.breakdown_step..).unwrap_or_default(),
            depths,
            starts: &events.times,
            finishes: &events.times.get_padded()[steps.count - 1..],
        });
    }

    pub fn memory_bytes(&self) -> usize {
        self.merged.memory_bytes() + self.depths.memory_bytes()
    }
}

#[inline(always)]
fn compute_depths(steps: &Steps, events: &EventList, depths: &mut Column<u32>) {
    let start_count = events.count_before(steps.start_times.end).min(events.len() - steps.breakdown_step);
    depths.assign(events.tags[..start_count].iter().map(|steps| steps & 1));
    for step in 1..steps.count.min(events.len()) {
        let len = start_count.min(events.len() - step);
        let (window, limit) = (steps.window, steps.limits[step].unwrap_or(steps.window));
        let (depths, matched_steps) = (&mut depths[..len], &events.tags[step..][..len]);
        let [starts, previous_times, times] = [0, step - 1, step].map(|offset| &events.times[offset..][..len]);
        let [previous_values, values] = match steps.continues_hold(step) {
            true => [step - 1, step].map(|offset| &events.values[offset..][..len]),
            false => [matched_steps; 2],
        };
        let mut is_any_reached = false;
        for index in 0..len {
            let is_reached = (depths[index] == step as u32)
                & (matched_steps[index] >> step & 1 != 0)
                & (times[index] - starts[index] <= window)
                & (times[index] - previous_times[index] <= limit)
                & (values[index] == previous_values[index]);
            depths[index] += u32::from(is_reached);
            is_any_reached |= is_reached;
        }
        if !is_any_reached {
            break;
        }
    }
    depths.iter_mut().for_each(|depth| *depth *= u32::from(*depth as usize > steps.breakdown_step));
}
