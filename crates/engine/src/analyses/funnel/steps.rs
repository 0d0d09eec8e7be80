//! The rules of a funnel, in the form that all of its algorithms share.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::{Condition, Funnel, HoldConstant, Matcher, Predicate, StepOrder};

use crate::scan::{Plan, Series, User};

/// One bit per step.
pub(super) type StepSet = u32;

#[inline(always)]
pub(super) fn build_step_set(steps: Range<usize>) -> StepSet {
    ((1u64 << steps.end) - (1 << steps.start)) as StepSet
}

/// Iterates over the members of `steps` in increasing order.
#[inline(always)]
pub(super) fn iter_steps(mut steps: StepSet) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let step = (steps != 0).then(|| steps.trailing_zeros() as usize)?;
        steps &= steps - 1;
        Some(step)
    })
}

/// What an event, or every event of a selection, matches.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Roles {
    pub steps: StepSet,
    /// The steps after which it is excluded.
    pub exclusions: StepSet,
}

impl Roles {
    pub fn for_step(step: usize) -> Self {
        Self { steps: 1 << step, exclusions: 0 }
    }

    pub fn for_exclusion(step: usize) -> Self {
        Self { steps: 0, exclusions: 1 << step }
    }

    #[inline(always)]
    pub fn has_step(self, step: usize) -> bool {
        self.steps >> step & 1 != 0
    }

    #[inline(always)]
    pub fn has_exclusion(self, step: usize) -> bool {
        self.exclusions >> step & 1 != 0
    }

    pub fn union(self, other: Self) -> Self {
        Self { steps: self.steps | other.steps, exclusions: self.exclusions | other.exclusions }
    }

    pub fn intersection(self, other: Self) -> Self {
        Self { steps: self.steps & other.steps, exclusions: self.exclusions & other.exclusions }
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }
}

/// Returns the held property, unless it is held on one step alone, which only asks for a non-null value.
pub(super) fn get_shared_hold(funnel: &Funnel) -> Option<&HoldConstant> {
    funnel.hold_constant.as_ref().filter(|hold| hold.step_indexes.len() > 1)
}

/// Lists each distinct matcher of the steps, then each exclusion in the order of the steps, then for adjacent steps
/// all events.
pub(super) fn list_selections(funnel: &Funnel) -> Vec<(Matcher, Roles)> {
    let mut selections: Vec<(Matcher, Roles)> = Vec::new();
    for (step, mut matcher) in funnel.steps.iter().cloned().enumerate() {
        if let Some(hold) = funnel.hold_constant.as_ref().filter(|hold| hold.step_indexes.contains(&step)) {
            matcher.conditions.push(Condition { field: hold.field.clone(), predicate: Predicate::IsNotNull });
        }
        match selections.iter_mut().find(|(other, _)| *other == matcher) {
            Some((_, roles)) => roles.steps |= 1 << step,
            None => selections.push((matcher, Roles::for_step(step))),
        }
    }
    for exclusion in &funnel.exclusions {
        selections.push((exclusion.matcher.clone(), Roles::for_exclusion(exclusion.step_index)));
    }
    selections.sort_by_key(|(_, roles)| roles.exclusions);
    selections
        .extend((funnel.order == StepOrder::Adjacent).then(|| (funnel.adjacent_events.clone(), Roles::default())));
    selections
}

/// Returns the matcher of the first step if a first match without the held value rules out its user. Its selection
/// follows those of [`list_selections`].
pub(super) fn find_first_time_matcher(funnel: &Funnel) -> Option<&Matcher> {
    let is_first_step_held = funnel.hold_constant.as_ref().is_some_and(|hold| hold.step_indexes.start == 0);
    (funnel.is_first_time && is_first_step_held).then(|| &funnel.steps[0])
}

pub(super) struct Steps {
    pub count: usize,
    pub order: StepOrder,
    pub window: i64,
    /// The times of start events.
    pub start_times: Range<Timestamp>,
    /// The steps that share the held value; empty, or at least two.
    pub held: Range<usize>,
    /// Per step: the longest time since the previous one.
    pub limits: Vec<Option<i64>>,
    pub breakdown_step: usize,
    /// Whether only the chains that reach the second step are needed, since all starts are counted separately.
    pub omits_first_step: bool,
    /// Whether the events of a user may be decoded at once, unless they are too many.
    pub uses_lists: bool,
    /// The selection of each step. If no steps overlap, it equals the step.
    pub selections: Vec<usize>,
    /// The selections of the exclusions that follow each step.
    pub exclusions: Vec<Range<usize>>,
    /// The selection of [`find_first_time_matcher`], which has no roles.
    pub first_time_selection: Option<usize>,
    /// Per selection.
    pub roles: Vec<Roles>,
    /// Whether an event of each step can also match another step.
    pub overlaps_other: Vec<bool>,
    /// Per step: whether an event can match both an earlier step, and this or a later one.
    pub may_repeat_event: Vec<bool>,
}

impl Steps {
    pub fn new(plan: &Plan, funnel: &Funnel) -> Self {
        let count = funnel.steps.len();
        let roles: Vec<Roles> = list_selections(funnel).into_iter().map(|(_, roles)| roles).collect();
        let find_selections = |sought: Roles| {
            let is_sought = |roles: &Roles| !roles.intersection(sought).is_empty();
            let start = roles.iter().position(is_sought).unwrap_or(0);
            start..roles.iter().rposition(is_sought).map_or(0, |last| last + 1)
        };
        let selections: Vec<usize> = (0..count).map(|step| find_selections(Roles::for_step(step)).start).collect();
        let may_overlap = |left: usize, right: usize| left == right || plan.may_overlap(left, right);
        Self {
            count,
            order: funnel.order,
            window: funnel.window,
            start_times: plan.range.clone(),
            held: get_shared_hold(funnel).map_or(0..0, |hold| hold.step_indexes.clone()),
            limits: funnel.step_limits.clone(),
            breakdown_step: funnel.breakdown_step_index,
            omits_first_step: false,
            uses_lists: false,
            exclusions: (0..count).map(|step| find_selections(Roles::for_exclusion(step))).collect(),
            overlaps_other: (0..count)
                .map(|step| (0..count).any(|other| other != step && may_overlap(selections[other], selections[step])))
                .collect(),
            may_repeat_event: (0..count)
                .map(|step| {
                    selections[..step]
                        .iter()
                        .any(|left| selections[step..].iter().any(|right| may_overlap(*left, *right)))
                })
                .collect(),
            first_time_selection: find_first_time_matcher(funnel).map(|_| roles.len()),
            selections,
            roles,
        }
    }

    #[inline]
    pub fn get_series<'a>(&self, user: User<'a>, step: usize) -> Series<'a> {
        user.get_series(self.selections[step])
    }

    #[inline]
    pub fn get_exclusions<'a>(&self, user: User<'a>, step: usize) -> Series<'a> {
        user.get_union(self.exclusions[step].clone())
    }

    /// Returns the events of every type. Only a funnel with adjacent steps selects them.
    #[inline]
    pub fn get_all_events<'a>(&self, user: User<'a>) -> Series<'a> {
        user.get_series(self.roles.len() - 1)
    }

    /// Returns whether all events of `user` are to be decoded at once, rather than read in slabs.
    #[inline]
    pub fn fits_lists(&self, user: User) -> bool {
        /// The limit on the size of the user's rows, at one time per step each.
        const MAX_USER_BYTES: usize = 16 << 20;
        let row_bytes = self.count.next_power_of_two().max(4) * size_of::<Timestamp>();
        self.uses_lists && user.get_union(0..self.roles.len()).count_rows() * row_bytes <= MAX_USER_BYTES
    }

    /// Returns the steps whose events can give a chain its group.
    pub fn get_grouped_steps(&self) -> StepSet {
        if self.order == StepOrder::Any { build_step_set(0..self.count) } else { 1 << self.breakdown_step }
    }

    /// Returns the number of steps before the first that has no rows.
    #[inline]
    pub fn find_max_depth(&self, user: User) -> usize {
        (0..self.count).take_while(|step| !self.get_series(user, *step).has_no_rows()).count()
    }

    /// Returns a range that holds every chain that begins with the first step.
    #[inline]
    pub fn find_chain_times(&self, user: User) -> Range<Timestamp> {
        let pieces = self.get_series(user, 0).pieces;
        let first_time = pieces.iter().map(|piece| piece.first_time).min().unwrap_or(0);
        let last_time = pieces.iter().map(|piece| piece.last_time).max().unwrap_or(0);
        first_time.max(self.start_times.start)..last_time.min(self.start_times.end) + self.window + 1
    }

    /// Returns whether an exclusion or a limit restricts the move to `step` from the step before it.
    #[inline]
    pub fn restricts_entry(&self, step: usize) -> bool {
        (1..self.count).contains(&step) && (self.limits[step].is_some() || !self.exclusions[step - 1].is_empty())
    }

    /// Returns the earliest time from `min_time` on that `step` can have if the next step happens at `next_time`.
    #[inline]
    pub fn find_earliest_time(&self, user: User, step: usize, min_time: Timestamp, next_time: Timestamp) -> Timestamp {
        let min_time = self.limits[step + 1].map_or(min_time, |limit| min_time.max(next_time - limit));
        if self.exclusions[step].is_empty() {
            return min_time;
        }
        self.get_exclusions(user, step).find_last(min_time..next_time).map_or(min_time, |exclusion| exclusion.time)
    }

    /// Returns whether `step` and the one before it can compete for an event with each other, but with no other step.
    /// Of tied events, any that is not the one of the other step then does as well as the rest.
    #[inline]
    pub fn is_overlapping_pair(&self, step: usize) -> bool {
        self.may_repeat_event[step]
            && !self.may_repeat_event[step - 1]
            && self.may_repeat_event.get(step + 1) != Some(&true)
    }

    /// Returns whether `step` and the one before it share the held value.
    #[inline]
    pub fn continues_hold(&self, step: usize) -> bool {
        self.held.start < step && step < self.held.end
    }
}
