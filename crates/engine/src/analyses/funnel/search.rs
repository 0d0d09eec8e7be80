//! Finds the depth of a user by searching, without reading every event.
//!
//! Every rule of a funnel bounds the time of a step from below: by the previous step, by the last exclusion before
//! the next step, and for the start by any step's time minus the window. So the search keeps a lower bound per step,
//! takes the first event at each bound, and raises a bound whenever a rule is broken. Bounds never fall, which makes
//! the work near-linear at worst and usually a few searches per user.

use userseq_model::Timestamp;
use userseq_model::query::{MAX_FUNNEL_STEPS, UNBOUNDED_RANGE};

use super::Steps;
use super::matching::Matching;
use crate::scan::User;

#[derive(Clone, Default)]
pub(super) struct ChainSearch {
    /// No chain that is deeper than the best so far has a step before these times.
    min_times: [Timestamp; MAX_FUNNEL_STEPS],
    /// The time of the latest event found for each step. While it meets the bounds, no search is needed.
    found_times: [Timestamp; MAX_FUNNEL_STEPS],
    matching: Matching,
}

pub(super) fn prefetch(steps: &Steps, user: User) {
    for step in 0..steps.count {
        let series = user.get_series(step);
        if series.has_no_rows() {
            return;
        }
        series.prefetch_search(steps.start_times.start);
    }
}

impl ChainSearch {
    pub fn find_depth(&mut self, steps: &Steps, user: User) -> usize {
        self.min_times[..steps.count].fill(steps.start_times.start);
        self.found_times[..steps.count].fill(Timestamp::MIN);
        let (mut depth, mut step) = (0, 0);
        while step < steps.count {
            let times = match step {
                0 => self.min_times[0]..steps.start_times.end,
                _ => self.min_times[step].max(self.min_times[step - 1])..UNBOUNDED_RANGE.end,
            };
            if self.found_times[step] < times.start {
                let Some(event) = user.get_series(step).find_first(times) else { break };
                self.found_times[step] = event.time;
            }
            self.min_times[step] = self.found_times[step];
            step = if step == 0 { 1 } else { self.check_step(steps, user, step) };
            depth = depth.max(step);
        }
        depth
    }

    /// Checks `step` against the steps before it. Returns the step to search next: the following one, or the one
    /// whose bound had to be raised.
    #[inline]
    fn check_step(&mut self, steps: &Steps, user: User, step: usize) -> usize {
        let (previous_time, time) = (self.min_times[step - 1], self.min_times[step]);
        if time - steps.window > self.min_times[0] {
            self.min_times[0] = time - steps.window;
            return 0;
        }
        if time == previous_time && steps.overlaps_other[step] && !self.has_distinct_events(steps, user, step) {
            self.min_times[step] += 1;
            return step;
        }
        self.min_times[step - 1] = steps.find_earliest_time(user, step - 1, previous_time, time);
        if self.min_times[step - 1] > previous_time { step - 1 } else { step + 1 }
    }

    /// Returns whether the steps that share the time of `last_step` can each take a different event.
    fn has_distinct_events(&mut self, steps: &Steps, user: User, last_step: usize) -> bool {
        let time = self.min_times[last_step];
        self.matching.clear();
        (0..=last_step).rev().take_while(|step| self.min_times[*step] == time).all(|step| {
            self.matching.add_step(user.get_series(step).iter_events_at(time).map(|event| event.id()), steps.count)
        })
    }
}
