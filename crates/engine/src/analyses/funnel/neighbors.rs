//! Adds to a slab only those events of a common step that are next to the events of a rare one.
//!
//! After the breakdown step, a chain loses nothing by taking the first event that it can, and before it the last,
//! unless an exclusion, a limit or a held value can make another one better. Of the exclusions that follow an event,
//! only the first matters.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::MAX_FUNNEL_STEPS;

use super::Steps;
use super::costs::estimate_search_cost;
use super::items::{Item, merge_duplicates};
use super::steps::{Roles, build_step_set, iter_steps};
use crate::control::get_heap_bytes;
use crate::memory::{reserve_charged, sort_charged};
use crate::scan::{EventRef, Piece, Series, SortedRuns, User};

#[derive(Clone, Default)]
pub(super) struct NeighborSearch {
    /// In the order of their execution.
    searches: Vec<Search>,
    /// Per step: the increasing times of its items in the slab, if a search has needed or found them.
    step_times: Vec<Vec<Timestamp>>,
    found_items: Vec<Item>,
    runs: SortedRuns<Item>,
}

#[derive(Clone, Copy)]
struct Search {
    /// The step from whose events it searches.
    origin: usize,
    /// The step that it finds, or `None` for the exclusions after `origin`.
    target: Option<usize>,
}

impl Search {
    fn get_series<'a>(self, steps: &Steps, user: User<'a>) -> Series<'a> {
        self.target.map_or_else(|| steps.get_exclusions(user, self.origin), |step| steps.get_series(user, step))
    }

    fn get_roles(self) -> Roles {
        self.target.map_or(Roles::for_exclusion(self.origin), Roles::for_step)
    }
}

impl NeighborSearch {
    /// Chooses which of the first `depth` steps of `user`, and of their exclusions, to search. Returns the others.
    pub fn plan_searches(&mut self, steps: &Steps, user: User, depth: usize) -> Roles {
        self.searches.clear();
        let get_equal_steps = |step: usize| steps.roles[steps.selections[step]].steps;
        let mut read_roles = Roles { steps: get_equal_steps(steps.breakdown_step), exclusions: 0 };
        let mut item_counts = [0; MAX_FUNNEL_STEPS];
        for step in (steps.breakdown_step..depth).chain((0..steps.breakdown_step).rev()) {
            let series = steps.get_series(user, step);
            let (origin, outer_entry) =
                if step > steps.breakdown_step { (step - 1, step + 1) } else { (step + 1, step) };
            item_counts[step] = series.count_rows();
            if read_roles.has_step(step)
                || steps.held.contains(&step)
                || steps.restricts_entry(outer_entry)
                || item_counts[origin] * estimate_search_cost(series) >= item_counts[step]
            {
                read_roles.steps |= get_equal_steps(step);
            } else {
                item_counts[step] = item_counts[origin];
                self.searches.push(Search { origin, target: Some(step) });
            }
        }
        self.searches.retain(|search| search.get_roles().intersection(read_roles).is_empty());
        for step in (0..depth - 1).filter(|step| !steps.exclusions[*step].is_empty()) {
            let exclusions = steps.get_exclusions(user, step);
            if item_counts[step] * estimate_search_cost(exclusions) < exclusions.count_rows() {
                self.searches.push(Search { origin: step, target: None });
            } else {
                read_roles.exclusions |= 1 << step;
            }
        }
        Roles { steps: read_roles.steps & build_step_set(0..depth), ..read_roles }
    }

    /// Runs the searches for the slab of `times`, whose `items` stay sorted and distinct.
    pub fn add_neighbors(&mut self, steps: &Steps, user: User, times: &Range<Timestamp>, items: &mut Vec<Item>) {
        if self.searches.is_empty() {
            return;
        }
        self.step_times.resize_with(steps.count, Vec::new);
        let origins = self.searches.iter().fold(0, |origins, search| origins | 1 << search.origin);
        for step in iter_steps(self.searches.iter().fold(origins, |steps, search| steps & !search.get_roles().steps)) {
            self.step_times[step].clear();
            reserve_charged(&mut self.step_times[step], items.len());
            self.step_times[step].extend(items.iter().filter(|item| item.roles.has_step(step)).map(|item| item.time));
        }
        for index in 0..self.searches.len() {
            let search = self.searches[index];
            let end_time = if search.target == Some(0) { times.end.min(steps.start_times.end) } else { times.end };
            self.run_search(steps, user, search, times.start..end_time);
            if let Some(step) = search.target {
                self.step_times[step].clear();
                self.step_times[step].extend(self.found_items.iter().map(|item| item.time));
            }
            self.runs.add_run(self.found_items.drain(..));
        }
        self.runs.merge(|item| item.time);
        self.runs.reserve_items(items.len());
        self.runs.add_run(items.drain(..));
        self.runs.swap_merged(|item| item.time, items);
        for tied_items in items.chunk_by_mut(|left, right| left.time == right.time).filter(|items| items.len() > 1) {
            sort_charged(tied_items, |left, right| left.event.cmp(&right.event));
        }
        merge_duplicates(items);
    }

    /// Sets `found_items`, in time order.
    fn run_search(&mut self, steps: &Steps, user: User, search: Search, times: Range<Timestamp>) {
        // Most pieces of a bot lie outside the slab.
        let is_in_slab = |piece: &&Piece| piece.first_time < times.end && piece.last_time >= times.start;
        let pieces: Vec<Piece> = search.get_series(steps, user).pieces.iter().filter(is_in_slab).cloned().collect();
        let (series, roles) = (Series { pieces: &pieces }, search.get_roles());
        let is_shared = search.target.is_some_and(|step| steps.overlaps_other[step]);
        let mut add_events = |event: EventRef| {
            let build_item = |event: EventRef| Item { time: event.time, event: event.id(), roles, ..Item::default() };
            if is_shared {
                self.found_items.extend(series.iter_events_at(event.time).take(steps.count).map(build_item));
            } else {
                self.found_items.push(build_item(event));
            }
            event.time
        };
        // An exclusion at the origin's own time has no effect, and another step may need a shared event at it.
        let looks_past_ties = is_shared || search.target.is_none();
        // The edge of the slab stands for the origins in other slabs.
        let origin_times = self.step_times[search.origin].iter();
        if search.target.is_none_or(|step| step > search.origin) {
            visit_successors(std::iter::once(times.start).chain(origin_times.copied()), looks_past_ties, |time| {
                series.find_first(time..times.end).map(&mut add_events)
            });
        } else {
            let negated_times = std::iter::once(1 - times.end).chain(origin_times.rev().map(|time| -time));
            visit_successors(negated_times, looks_past_ties, |time| {
                series.find_last(times.start..1 - time).map(|event| -add_events(event))
            });
            self.found_items.reverse();
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let time_bytes: usize = self.step_times.iter().map(get_heap_bytes).sum();
        time_bytes + get_heap_bytes(&self.found_items) + self.runs.memory_bytes()
    }
}

/// Calls `find_first` once for each distinct successor of `times`. It returns the first time from its argument on.
#[inline]
fn visit_successors(
    times: impl Iterator<Item = Timestamp>,
    looks_past_ties: bool,
    mut find_first: impl FnMut(Timestamp) -> Option<Timestamp>,
) {
    let mut found_time = Timestamp::MIN;
    for time in times {
        while found_time < time + i64::from(looks_past_ties) {
            let Some(next_time) = find_first(time.max(found_time + 1)) else { return };
            found_time = next_time;
        }
    }
}
