//! Funnels whose steps may happen in any order.
//!
//! From a given start, taking events in time order whenever they can fill one more step fills each number of steps
//! as early as possible. If the next step comes too late for the window, the start jumps forward until it does not.

use userseq_model::Timestamp;

use super::Steps;
use super::chains::Chain;
use super::matching::Matching;
use crate::scan::{EventId, User};

#[derive(Clone, Default)]
pub(super) struct AnyOrderSearch {
    /// The time, event and step of the first few matches of each step.
    candidates: Vec<(Timestamp, EventId, usize)>,
    /// With the roles exchanged: events take distinct steps.
    matching: Matching,
}

impl AnyOrderSearch {
    /// Returns the first of the deepest chains.
    pub fn find_chain(&mut self, steps: &Steps, user: User) -> Chain {
        let (mut best, mut min_time) = (Chain::default(), steps.start_times.start);
        while best.depth < steps.count {
            self.collect_candidates(steps, user, min_time);
            let Some(&(start, ..)) = self.candidates.first().filter(|first| first.0 < steps.start_times.end) else {
                break;
            };
            self.matching.clear();
            let events = self.candidates.chunk_by(|left, right| left.1 == right.1);
            let added_events =
                events.filter(|matches| self.matching.add_step(matches.iter().map(|entry| entry.2 as u64), usize::MAX));
            let mut late_time = None;
            for (depth, finish) in (1..).zip(added_events.map(|matches| matches[0].0)).skip(best.depth) {
                if finish > start + steps.window {
                    late_time = Some(finish);
                    break;
                }
                best = Chain { depth, start, finish };
            }
            let Some(late_time) = late_time else { break };
            min_time = late_time - steps.window;
        }
        best
    }

    fn collect_candidates(&mut self, steps: &Steps, user: User, min_time: Timestamp) {
        self.candidates.clear();
        for step in 0..steps.count {
            let series = user.get_series(step);
            // Other steps can take all but one of this many events.
            let count = if steps.overlaps_other[step] { steps.count } else { 1 };
            let mut event = series.find_first(min_time..Timestamp::MAX);
            for index in 1..=count {
                let Some(found) = event else { break };
                self.candidates.push((found.time, found.id(), step));
                event = (index < count).then(|| series.find_following(&found)).flatten();
            }
        }
        self.candidates.sort_unstable();
    }
}
