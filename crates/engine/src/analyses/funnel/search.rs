//! Finds a user's earliest chain by searching, without reading every event.
//!
//! Every rule of a funnel bounds the time of a step from below: by the previous step, by the last exclusion before
//! the next step, by the next step's limit, and for the start by any step's time minus the window. So the search
//! keeps a lower bound per step, takes the first event at each bound, and raises a bound whenever a rule is broken.
//! Bounds never fall, and a few searches per user are usually enough.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::{MAX_FUNNEL_STEPS, UNBOUNDED_RANGE};

use super::Steps;
use super::costs::SearchBudget;
use super::counts::Chain;
use crate::scan::{EventId, User};

#[derive(Clone, Default)]
pub(super) struct ChainSearch {
    /// No deeper chain than those found has a step before these times.
    min_times: [Timestamp; MAX_FUNNEL_STEPS],
    /// The latest event found for each step. While it meets the bounds, no search is needed.
    found_events: [(Timestamp, EventId); MAX_FUNNEL_STEPS],
}

impl ChainSearch {
    /// Returns the earliest complete chain that starts in `start_times`, or else the greatest depth reached.
    /// Returns `None` if the user needs the sweep: for several events of one timestamp that compete for steps, or
    /// because it is cheaper.
    pub fn find_chain(&mut self, steps: &Steps, user: User, start_times: Range<Timestamp>) -> Option<Chain> {
        self.min_times[..steps.count].fill(start_times.start);
        self.found_events[..steps.count].fill((Timestamp::MIN, 0));
        let (mut budget, mut depth, mut step) = (SearchBudget::new(steps), 0, 0);
        while step < steps.count {
            let times = match step {
                0 => self.min_times[0]..start_times.end,
                _ => self.min_times[step].max(self.min_times[step - 1])..UNBOUNDED_RANGE.end,
            };
            if self.found_events[step].0 < times.start {
                budget.charge_search(steps, user)?;
                let Some(event) = steps.get_series(user, step).find_first(times) else { break };
                self.found_events[step] = (event.time, event.id());
            }
            self.min_times[step] = self.found_events[step].0;
            step = if step == 0 { 1 } else { self.check_step(steps, user, step)? };
            depth = depth.max(step);
        }
        Some(Chain { depth, start: self.min_times[0], finish: self.min_times[steps.count - 1] })
    }

    /// Checks `step` against the steps before it. Returns the step to search next: the following one, or the one
    /// whose bound had to be raised.
    #[inline]
    fn check_step(&mut self, steps: &Steps, user: User, step: usize) -> Option<usize> {
        let (previous_time, time) = (self.min_times[step - 1], self.min_times[step]);
        if time - steps.window > self.min_times[0] {
            self.min_times[0] = time - steps.window;
            return Some(0);
        }
        if time == previous_time && self.found_events[..step].contains(&self.found_events[step]) {
            let has_one_event = |step| steps.get_series(user, step).iter_events_at(time).nth(1).is_none();
            let is_same_event = self.found_events[step] == self.found_events[step - 1];
            let is_same_series = steps.selections[step] == steps.selections[step - 1];
            self.min_times[step] += 1;
            return (is_same_event && has_one_event(step) && (is_same_series || has_one_event(step - 1)))
                .then_some(step);
        }
        self.min_times[step - 1] = steps.find_earliest_time(user, step - 1, previous_time, time);
        Some(if self.min_times[step - 1] > previous_time { step - 1 } else { step + 1 })
    }
}
