//! Searches for the latest chains of many users at once, in funnels whose only rules are about time.
//!
//! It keeps an upper bound per user and step, and a user has a chain when every bound is the time of an event. Order,
//! window and step limits all have the form "step a is at most so much later than step b", so an event found for one step
//! lowers the bounds of all others at once. That leaves the order of the searches free: the rarest step goes first, and a
//! common one is read only when the rarer ones agree. Going back in time needs no search for the start of the range.

use std::ops::Range;

use userseq_model::Timestamp;

use super::Steps;
use crate::control::get_heap_bytes;
use crate::scan::{EventFinder, Plan, Probes, WORD_BITS, fill_times, iter_word_bits, simd};

/// From this many users in a word on, a vectorised pass over all its users is the faster one.
const MIN_DENSE_USER_COUNT: u32 = 20;

/// Users are indexed like [`UserWords`](crate::scan::UserWords).
#[derive(Clone)]
pub(super) struct ChainBounds {
    start_times: Range<Timestamp>,
    /// The rarest step comes first.
    ranked_steps: Vec<usize>,
    /// A bit for each user whose search is open.
    pub open_users: Vec<u64>,
    pub steps: Vec<StepBounds>,
}

#[derive(Clone, Default)]
pub(super) struct StepBounds {
    /// Indexed by step: how much later than this one that can be.
    max_leads: Vec<i64>,
    /// A bit for each user who seeks a chain that has the step.
    pub seeking_users: Vec<u64>,
    /// A bit for each user whose bound is not known to be the time of an event.
    unsettled_users: Vec<u64>,
    /// Per user: no chain that is sought has the step after this time.
    pub max_times: Vec<Timestamp>,
}

impl StepBounds {
    #[inline(always)]
    fn get_waiting_users(&self, word: usize) -> u64 {
        self.seeking_users[word] & self.unsettled_users[word]
    }
}

impl ChainBounds {
    pub fn new(plan: &Plan, steps: &Steps) -> Self {
        let mut ranked_steps = Vec::from_iter(0..steps.count);
        ranked_steps.sort_by_cached_key(|step| plan.count_selected_rows(*step));
        let find_max_lead = |step: usize, other_step: usize| {
            let limits = (step + 1..=other_step).map(|step| steps.limits[step].unwrap_or(steps.window));
            limits.fold(0, |sum, limit| steps.window.min(sum + limit))
        };
        let create_bounds = |step| StepBounds {
            max_leads: (0..steps.count).map(|other_step| find_max_lead(step, other_step)).collect(),
            ..StepBounds::default()
        };
        let (start_times, steps) = (steps.start_times.clone(), (0..steps.count).map(create_bounds).collect());
        Self { start_times, ranked_steps, open_users: Vec::new(), steps }
    }

    /// Starts a search for events of `sought_steps` for each of `users`.
    pub fn open_searches(&mut self, users: &[u64], sought_steps: Range<usize>) {
        self.open_users.splice(.., users.iter().copied());
        for step in 0..self.steps.len() {
            let (max_time, bounds) = (self.start_times.end - 1 + self.steps[0].max_leads[step], &mut self.steps[step]);
            bounds
                .seeking_users
                .splice(.., users.iter().map(|word| if sought_steps.contains(&step) { *word } else { 0 }));
            bounds.unsettled_users.clone_from(&self.open_users);
            fill_times(&mut bounds.max_times, users, max_time);
        }
    }

    pub fn has_open_users(&self) -> bool {
        self.open_users.iter().any(|word| *word != 0)
    }

    /// Searches once for each step, for the users for whom it is the rarest unsettled one. Each of the minimum times of
    /// `probes` must be the start of the range, and stays so.
    pub fn sweep_steps(&mut self, finders: &[EventFinder], probes: &mut Probes) {
        for rank in 0..self.ranked_steps.len() {
            let step = self.ranked_steps[rank];
            probes.users.clone_from(&self.open_users);
            for &other_step in &self.ranked_steps[..=rank] {
                let StepBounds { seeking_users, unsettled_users, .. } = &self.steps[other_step];
                let inversion = if other_step == step { 0 } else { u64::MAX };
                for ((users, seeking), unsettled) in probes.users.iter_mut().zip(seeking_users).zip(unsettled_users) {
                    *users &= (seeking & unsettled) ^ inversion;
                }
            }
            if probes.users.iter().all(|word| *word == 0) {
                continue;
            }
            std::mem::swap(&mut probes.max_times, &mut self.steps[step].max_times);
            finders[step].find_times::<false>(probes);
            std::mem::swap(&mut probes.max_times, &mut self.steps[step].max_times);
            self.lower_bounds(step, &probes.found_users, &probes.min_times);
            for (word, (users, found_users)) in probes.users.iter().zip(&probes.found_users).enumerate() {
                self.open_users[word] &= !users | found_users;
                self.steps[step].unsettled_users[word] &= !found_users;
            }
            fill_times(&mut probes.min_times, &probes.found_users, self.start_times.start);
        }
    }

    /// Makes `times` the bounds of `step` for `users`, and lowers those of the other steps accordingly.
    pub fn lower_bounds(&mut self, step: usize, users: &[u64], times: &[Timestamp]) {
        for other_step in 0..self.steps.len() {
            let max_lead = self.steps[step].max_leads[other_step];
            let StepBounds { unsettled_users, max_times, .. } = &mut self.steps[other_step];
            let chunks = times.as_chunks::<WORD_BITS>().0.iter().zip(max_times.as_chunks_mut::<WORD_BITS>().0);
            simd::vectorize(
                #[inline(always)]
                || {
                    for ((users, unsettled_users), (times, max_times)) in users.iter().zip(unsettled_users).zip(chunks)
                    {
                        let mut lowered_users = 0;
                        if users.count_ones() >= MIN_DENSE_USER_COUNT {
                            for (bit, (time, max_time)) in times.iter().zip(max_times).enumerate() {
                                let is_lowered = (users >> bit & 1 != 0) & (time + max_lead < *max_time);
                                *max_time = if is_lowered { time + max_lead } else { *max_time };
                                lowered_users |= u64::from(is_lowered) << bit;
                            }
                        } else {
                            for bit in iter_word_bits(*users) {
                                lowered_users |= u64::from(times[bit] + max_lead < max_times[bit]) << bit;
                                max_times[bit] = max_times[bit].min(times[bit] + max_lead);
                            }
                        }
                        *unsettled_users |= lowered_users;
                    }
                },
            );
        }
    }

    /// Returns the open users of a word whose bounds are a chain of the steps that they seek.
    #[inline]
    pub fn find_settled_users(&self, word: usize) -> u64 {
        self.steps.iter().fold(self.open_users[word], |users, bounds| users & !bounds.get_waiting_users(word))
    }

    pub fn memory_bytes(&self) -> usize {
        self.steps.iter().map(|bounds| get_heap_bytes(&bounds.max_times)).sum()
    }
}
