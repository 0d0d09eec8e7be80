//! Finds a user's earliest chain by searching, without reading every event.
//!
//! Every rule of a funnel bounds the time of a step from below: by the previous step, by the last exclusion before
//! the next step, by the next step's limit, and for the start by any step's time minus the window. So the search
//! keeps a lower bound per step, takes the first event at each bound, and raises a bound whenever a rule is broken.
//! Bounds never fall, which makes the work near-linear at worst and usually a few searches per user.

use userseq_model::Timestamp;
use userseq_model::query::{MAX_FUNNEL_STEPS, UNBOUNDED_RANGE};

use super::Steps;
use super::chains::Chain;
use super::matching::Matching;
use crate::scan::{EventRef, User};

/// A step that must be filled by one particular event.
type Pin<'a> = Option<(usize, &'a EventRef<'a>)>;

#[derive(Clone, Default)]
pub(super) struct ChainSearch {
    /// No chain of the depth sought has a step before these times.
    min_times: [Timestamp; MAX_FUNNEL_STEPS],
    /// The time of the latest event found for each step. While it meets the bounds, no search is needed.
    found_times: [Timestamp; MAX_FUNNEL_STEPS],
    matching: Matching,
}

impl ChainSearch {
    #[inline]
    pub fn reset(&mut self, steps: &Steps) {
        self.min_times[..steps.count].fill(steps.start_times.start);
        self.found_times[..steps.count].fill(Timestamp::MIN);
    }

    pub fn continue_from(&mut self, other: &Self) {
        (self.min_times, self.found_times) = (other.min_times, other.found_times);
    }

    /// Returns the earliest chain of `max_depth` steps within the bounds, or else the greatest depth reached.
    pub fn find_chain(&mut self, steps: &Steps, user: User, max_depth: usize, pin: Pin) -> Chain {
        let (mut depth, mut step) = (0, 0);
        while step < max_depth {
            let times = match step {
                0 => self.min_times[0]..steps.start_times.end,
                _ => self.min_times[step].max(self.min_times[step - 1])..UNBOUNDED_RANGE.end,
            };
            if self.found_times[step] < times.start {
                let event = match pin {
                    Some((pinned_step, event)) if pinned_step == step => {
                        Some(*event).filter(|event| times.contains(&event.time))
                    }
                    _ => user.get_series(step).find_first(times),
                };
                let Some(event) = event else { break };
                self.found_times[step] = event.time;
            }
            self.min_times[step] = self.found_times[step];
            step = if step == 0 { 1 } else { self.check_step(steps, user, step, pin) };
            depth = depth.max(step);
        }
        Chain { depth, start: self.min_times[0], finish: self.min_times[max_depth - 1] }
    }

    /// Returns the earliest chain of `depth` steps that fills `step` at exactly `time`. Times must not decrease from
    /// call to call.
    #[inline]
    pub fn find_chain_at(
        &mut self,
        steps: &Steps,
        user: User,
        depth: usize,
        step: usize,
        time: Timestamp,
    ) -> Option<Chain> {
        if self.min_times[step] > time {
            return None;
        }
        self.min_times[step] = time;
        let chain = self.find_chain(steps, user, depth, None);
        if chain.depth < depth {
            self.min_times[step] = Timestamp::MAX;
        }
        (self.min_times[step] == time).then_some(chain)
    }

    /// Checks `step` against the steps before it. Returns the step to search next: the following one, or the one
    /// whose bound had to be raised.
    #[inline]
    fn check_step(&mut self, steps: &Steps, user: User, step: usize, pin: Pin) -> usize {
        let (previous_time, time) = (self.min_times[step - 1], self.min_times[step]);
        if time - steps.window > self.min_times[0] {
            self.min_times[0] = time - steps.window;
            return 0;
        }
        if time == previous_time && steps.overlaps_other[step] && !self.has_distinct_events(steps, user, step, pin) {
            self.min_times[step] += 1;
            return step;
        }
        self.min_times[step - 1] = steps.find_earliest_time(user, step - 1, previous_time, time);
        if self.min_times[step - 1] > previous_time { step - 1 } else { step + 1 }
    }

    /// Returns whether the steps that share the time of `last_step` can each take a different event.
    fn has_distinct_events(&mut self, steps: &Steps, user: User, last_step: usize, pin: Pin) -> bool {
        let time = self.min_times[last_step];
        self.matching.clear();
        (0..=last_step).rev().take_while(|step| self.min_times[*step] == time).all(|step| match pin {
            Some((pinned_step, event)) if pinned_step == step => {
                self.matching.add_step(std::iter::once(event.id()), steps.count)
            }
            _ => {
                self.matching.add_step(user.get_series(step).iter_events_at(time).map(|event| event.id()), steps.count)
            }
        })
    }
}
