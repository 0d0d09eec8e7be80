//! A forward pass over the steps before the breakdown step, which finds the latest start that leads to each of its
//! events. That start leaves the most of the window to the later steps.

use userseq_model::Timestamp;

use super::Steps;
use super::items::Item;
use super::steps::{build_step_set, iter_steps};
use super::ties::Tie;
use crate::control::get_heap_bytes;

/// A start whose window holds no event.
pub(super) const NO_START: Timestamp = Timestamp::MIN;

#[derive(Clone, Default)]
pub(super) struct LatestStarts {
    /// A stack of states of the pass, each with one entry per step. The top one is for the slab that is read next.
    states: Vec<OpenChain>,
    /// A stack of the results for the slab: a start for each untied event of the breakdown step, and for each tie one
    /// per step up to the breakdown step, that of the chains that enter the tie there.
    pub starts: Vec<Timestamp>,
}

/// The latest chain that has reached a step.
#[derive(Clone, Copy)]
struct OpenChain {
    start: Timestamp,
    max_next_time: Timestamp,
}

const NO_CHAIN: OpenChain = OpenChain { start: NO_START, max_next_time: Timestamp::MIN };

impl LatestStarts {
    pub fn begin_user(&mut self, steps: &Steps) {
        self.states.clear();
        self.states.resize(steps.breakdown_step, NO_CHAIN);
    }

    /// Pushes the state after the slab of `items`. Call it for every slab but the last, in time order.
    pub fn skip_slab(&mut self, steps: &Steps, items: &mut [Item], tie: &mut Tie) {
        self.states.extend_from_within(self.states.len() - steps.breakdown_step..);
        self.advance_state(steps, items, tie);
    }

    /// Sets [`Self::starts`] and pops the state. Call it for every slab, last first.
    pub fn find_starts(&mut self, steps: &Steps, items: &mut [Item], tie: &mut Tie) {
        self.advance_state(steps, items, tie);
        self.states.truncate(self.states.len() - steps.breakdown_step);
    }

    fn advance_state(&mut self, steps: &Steps, items: &mut [Item], tie: &mut Tie) {
        let (Self { states, starts }, last_step) = (self, steps.breakdown_step);
        let (state_offset, earlier_steps) = (states.len() - last_step, build_step_set(0..last_step));
        let chains = &mut states[state_offset..];
        let find_start = |chains: &[OpenChain], step: usize, time: Timestamp| match step.checked_sub(1) {
            Some(previous) if time <= chains[previous].max_next_time => chains[previous].start,
            Some(_) => NO_START,
            None => time,
        };
        let extend_chain = |chains: &mut [OpenChain], step: usize, time: Timestamp, start: Timestamp| {
            if start != NO_START {
                let max_next_time = time + steps.limits[step + 1].unwrap_or(steps.window);
                chains[step] = OpenChain { start: start.max(chains[step].start), max_next_time };
            }
        };
        starts.clear();
        for items in items.chunk_by_mut(|left, right| left.time == right.time) {
            let Item { time, roles, .. } = items[0];
            if items.len() == 1 {
                starts.extend(roles.has_step(last_step).then(|| find_start(chains, last_step, time)));
                // Later steps go first, so that the event fills only one step of a chain.
                let mut changed_steps = (roles.steps | roles.exclusions) & earlier_steps;
                while let Some(step) = changed_steps.checked_ilog2().map(|step| step as usize) {
                    changed_steps ^= 1 << step;
                    if roles.has_exclusion(step) {
                        chains[step] = NO_CHAIN;
                    }
                    if roles.has_step(step) {
                        let start = find_start(chains, step, time);
                        extend_chain(chains, step, time, start);
                    }
                }
                continue;
            }
            tie.index_items(steps, items);
            let first_index = starts.len();
            starts.extend((0..=last_step).map(|step| find_start(chains, step, time)));
            iter_steps(tie.roles.exclusions & earlier_steps).for_each(|step| chains[step] = NO_CHAIN);
            for first_step in iter_steps(tie.roles.steps & earlier_steps) {
                let start = starts[first_index + first_step];
                let mut visit = |step, _, _: &_| extend_chain(chains, step, time, start);
                tie.fill_steps(steps, first_step..last_step, None, None, &mut visit);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.states) + get_heap_bytes(&self.starts)
    }
}
