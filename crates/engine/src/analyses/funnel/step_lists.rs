//! Decodes the events of each step of a sequential funnel, once for all steps that have the same matcher.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::{Attempts, Funnel, Matcher};

use super::super::lists::{Columns, EventList, ListReader};
use super::Steps;
use super::held_starts::find_held_starts;
use super::steps::list_selections;
use crate::scan::{EventRef, Grouper, NEVER, Plan, Series, User};

/// Returns times that hold all rows of `series`, if it has any.
fn find_span(series: Series) -> Option<Range<Timestamp>> {
    let spans = series.pieces.iter().map(|piece| piece.first_time..piece.last_time + 1);
    spans.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
}

#[derive(Clone)]
pub(super) struct StepLists {
    pub reader: ListReader,
    /// Indexed by step. A step that has the list of an earlier one leaves its own empty.
    lists: Vec<EventList>,
    /// Per step: the index of its list.
    list_indexes: Vec<usize>,
    /// Per step: whether its list can share an event with another list.
    needs_ids: Vec<bool>,
    /// Per step but the first: itself or the step before it, if that has all the events of both.
    outer_steps: Vec<Option<usize>>,
    /// The number of events in the first list that are starts.
    start_count: usize,
    /// The number of steps before the first that has no events.
    pub max_depth: usize,
}

impl StepLists {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel, steps: &Steps) -> Self {
        let find_list = |step: usize| {
            let first_shared_step = usize::from(funnel.attempts == Attempts::First);
            // A step that asks for a non-null value has the matcher of a held one, but not its rules.
            let get_key = |step: usize| (steps.selections[step], steps.held.contains(&step));
            (first_shared_step..step).find(|other| get_key(*other) == get_key(step)).unwrap_or(step)
        };
        let list_indexes = Vec::from_iter((0..steps.count).map(find_list));
        let may_share_event = |step: usize, other: usize| {
            list_indexes[step] != list_indexes[other]
                && plan.may_overlap(steps.selections[step], steps.selections[other])
        };
        let matchers = list_selections(funnel);
        let includes = |outer: usize, inner: usize| {
            let [outer_matcher, inner_matcher] = [outer, inner].map(|step| &matchers[steps.selections[step]].0);
            let accepts_type = |step: usize, type_id: u32| plan.accepts_type(steps.selections[step], type_id);
            // Every field is named, so that a new one does not compile until this accounts for it.
            let Matcher { event_types: _, conditions, alternatives } = outer_matcher;
            (outer > 0 || funnel.attempts == Attempts::All)
                && (alternatives.is_empty() || *alternatives == inner_matcher.alternatives)
                && conditions.iter().all(|condition| inner_matcher.conditions.contains(condition))
                && (1..=plan.event_types.len() as u32).all(|id| accepts_type(outer, id) || !accepts_type(inner, id))
        };
        let find_outer_step = |step: usize| {
            let previous = step.checked_sub(1)?;
            [(step, previous), (previous, step)]
                .into_iter()
                .find(|(outer, inner)| includes(*outer, *inner))
                .map(|(outer, _)| outer)
        };
        Self {
            outer_steps: (0..steps.count).map(find_outer_step).collect(),
            reader: ListReader::new(plan),
            lists: vec![EventList::default(); steps.count],
            needs_ids: (0..steps.count)
                .map(|step| (0..steps.count).any(|other| may_share_event(step, other)))
                .collect(),
            list_indexes,
            start_count: 0,
            max_depth: 0,
        }
    }

    /// Reads the events of `user` that can be in a chain: any, or one from `only_start`.
    pub fn read_user(&mut self, steps: &Steps, user: User, only_start: Option<EventRef>, grouper: &mut Grouper) {
        let mut held_starts = Vec::new();
        let has_held_starts = steps.omits_first_step && find_held_starts(steps, user, &mut held_starts).is_some();
        if !steps.held.is_empty() && !has_held_starts {
            // No state outlives a user, so the held values can be renumbered freely.
            self.reader.key_grouper.align_codes(steps.get_series(user, steps.held.start), |_, _| {});
        }
        let mut times = steps.start_times.clone();
        if self.list_indexes[1..].contains(&0) {
            times.end += steps.window;
        } else if steps.breakdown_step > 0 {
            let Some(grouped_times) = find_span(steps.get_series(user, steps.breakdown_step)) else {
                return self.max_depth = 0;
            };
            times = times.start.max(grouped_times.start - steps.window)..times.end.min(grouped_times.end);
        }
        for step in 0..steps.count {
            self.max_depth = step;
            if self.list_indexes[step] < step {
                continue;
            }
            let columns = Columns {
                has_ids: self.needs_ids[step],
                has_values: steps.held.contains(&step),
                grouper: (step == self.list_indexes[steps.breakdown_step] && !grouper.is_trivial())
                    .then_some(&mut *grouper),
                grouped_until: if step + steps.breakdown_step == 0 { steps.start_times.end } else { NEVER },
            };
            let list = &mut self.lists[step];
            match only_start.filter(|_| step == 0) {
                Some(start) => self.reader.read_events(std::iter::once(start), columns, list),
                None if step == 0 && has_held_starts => {
                    // The event of the second step has the start's value, and so its group.
                    let starts = held_starts.iter().map(|&(time, event)| EventRef { time, ..event });
                    self.reader.read_events(starts, columns, list)
                }
                None => self.reader.read_list(steps.get_series(user, step), &times, columns, list),
            }
            if step == 0 {
                self.start_count = list.count_before(steps.start_times.end);
                let Some(last_start) = list.times[..self.start_count].last() else { return };
                times.end = last_start + steps.window + 1;
            }
            let Some(first_time) = list.times.first() else { return };
            times.start = *first_time;
        }
        self.max_depth = steps.count;
    }

    #[inline(always)]
    pub fn get_list(&self, step: usize) -> &EventList {
        &self.lists[self.list_indexes[step]]
    }

    /// Returns how many events from the start of its list can fill `step`.
    #[inline(always)]
    pub fn count_events(&self, step: usize) -> usize {
        if step == 0 { self.start_count } else { self.get_list(step).len() }
    }

    /// Returns whether `step` has the list of the step before it.
    #[inline]
    pub fn repeats_list(&self, step: usize) -> bool {
        self.list_indexes[step] == self.list_indexes[step - 1]
    }

    /// Returns true only if an event of `step` and one of the step before it are the same whenever their times are.
    pub fn has_unique_times(&self, step: usize) -> bool {
        self.outer_steps[step].is_some_and(|outer_step| !self.get_list(outer_step).has_ties())
    }

    /// Returns a function from an index in the list of `step` to a number that identifies the event in all lists.
    #[inline(always)]
    pub fn build_identifier(&self, step: usize) -> impl Fn(usize) -> i64 {
        let (ids, first_id) = (&*self.get_list(step).ids, !((self.list_indexes[step] as i64) << u32::BITS));
        move |index| ids.get(index).copied().unwrap_or(first_id - index as i64)
    }

    pub fn memory_bytes(&self) -> usize {
        self.reader.memory_bytes() + self.lists.iter().map(EventList::memory_bytes).sum::<usize>()
    }
}
