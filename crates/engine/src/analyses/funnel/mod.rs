//! Funnels. The *depth* of a user is the number of steps reached, and steps are indexed from 0.
//!
//! Without groups or a held property, [`search`] jumps from step to step and reads few events. Otherwise every start
//! event may matter: [`sweep`] makes one backward pass over the later steps, and [`starts`] then gives each start
//! event its depth in bulk. Both leave events that share a timestamp to [`matching`]. The options that the sweep does
//! not know run a search per event, in [`chain_scanner`].

mod adjacent;
mod any_order;
mod batch_search;
mod chain_scanner;
mod chains;
mod forward_join;
mod held_join;
mod matching;
mod search;
mod slab;
mod starts;
mod sweep;
mod sweep_state;

use std::ops::Range;

use userseq_model::query::{Attempts, Condition, Exclusion, Funnel, HoldConstant, Matcher, Predicate, StepOrder};
use userseq_model::{FunnelRow, Query, QueryResult, Timestamp};

pub(crate) use self::batch_search::BatchFunnelScanner;
pub(crate) use self::chain_scanner::ChainScanner;
pub(crate) use self::forward_join::ForwardJoinScanner;
pub(crate) use self::sweep::SweepScanner;
use super::{accumulate_from_end, name_period};
use crate::group_table::GroupTable;
use crate::scan::{Plan, Reads, Selection, Series, User};

/// Returns whether the funnel is scanned by [`SweepScanner`] rather than by [`ChainScanner`].
pub(crate) fn needs_sweep(query: &Query, funnel: &Funnel) -> bool {
    let has_groups = !query.breakdown.is_empty() || funnel.interval.is_some();
    (has_groups || get_shared_hold(funnel).is_some())
        && (funnel.order, funnel.attempts, funnel.breakdown_step_index) == (StepOrder::Sequential, Attempts::All, 0)
        && funnel.step_limits.iter().all(Option::is_none)
        && funnel.time_to_convert.is_none()
}

/// Returns the held property, unless it is held on one step alone, which only asks for a non-null value.
fn get_shared_hold(funnel: &Funnel) -> Option<&HoldConstant> {
    funnel.hold_constant.as_ref().filter(|hold| hold.step_indexes.len() > 1)
}

fn sort_exclusions(funnel: &Funnel) -> Vec<&Exclusion> {
    let mut exclusions: Vec<&Exclusion> = funnel.exclusions.iter().collect();
    exclusions.sort_by_key(|exclusion| exclusion.step_index);
    exclusions
}

/// Selects each step, then each exclusion in the order of the steps, then for adjacent steps all events.
pub(crate) fn describe_reads(query: &Query, funnel: &Funnel) -> Reads {
    let times = query.range.start..query.range.end + funnel.window;
    let matchers = funnel.steps.iter().chain(sort_exclusions(funnel).into_iter().map(|exclusion| &exclusion.matcher));
    let mut selections: Vec<Selection> = matchers.map(|matcher| Selection::new(matcher, times.clone())).collect();
    if funnel.order != StepOrder::Any {
        selections[0].times = query.range.clone();
    }
    if funnel.order == StepOrder::Adjacent {
        selections.push(Selection::new(&Matcher::default(), times));
    }
    if let Some(hold) = &funnel.hold_constant {
        for selection in &mut selections[hold.step_indexes.clone()] {
            selection.matcher.conditions.push(Condition { field: hold.field.clone(), predicate: Predicate::IsNotNull });
        }
    }
    Reads {
        selections,
        operand: None,
        key: get_shared_hold(funnel).map(|hold| hold.field.clone()),
        interval: funnel.interval,
    }
}

/// The shape of the funnel, shared by all algorithms.
struct Steps {
    count: usize,
    window: i64,
    /// The times of start events.
    start_times: Range<Timestamp>,
    /// The steps that share the held value; empty, or at least two.
    held: Range<usize>,
    /// Per step: the longest time since the previous one.
    limits: Vec<Option<i64>>,
    breakdown_step: usize,
    /// The selections of the exclusions that follow each step.
    exclusions: Vec<Range<usize>>,
    /// Whether an event of each step can also match another step.
    overlaps_other: Vec<bool>,
}

impl Steps {
    fn new(plan: &Plan, funnel: &Funnel) -> Self {
        let (count, exclusions) = (funnel.steps.len(), sort_exclusions(funnel));
        let find_selection = |step| count + exclusions.partition_point(|exclusion| exclusion.step_index < step);
        Self {
            count,
            window: funnel.window,
            start_times: plan.range.clone(),
            held: get_shared_hold(funnel).map_or(0..0, |hold| hold.step_indexes.clone()),
            limits: funnel.step_limits.clone(),
            breakdown_step: funnel.breakdown_step_index,
            exclusions: (0..count).map(|step| find_selection(step)..find_selection(step + 1)).collect(),
            overlaps_other: (0..count)
                .map(|step| (0..count).any(|other| other != step && plan.may_overlap(other, step)))
                .collect(),
        }
    }

    #[inline]
    fn get_exclusions<'a>(&self, user: User<'a>, step: usize) -> Series<'a> {
        user.get_union(self.exclusions[step].clone())
    }

    #[inline]
    fn get_all_exclusions<'a>(&self, user: User<'a>) -> Series<'a> {
        user.get_union(self.count..self.exclusions[self.count - 1].end)
    }

    /// Returns the events of every type. Only a funnel with adjacent steps, which has no exclusions, selects them.
    #[inline]
    fn get_all_events<'a>(&self, user: User<'a>) -> Series<'a> {
        user.get_series(self.count)
    }

    /// Returns whether a chain loses nothing by taking the earliest event of `step` that it can.
    #[inline]
    fn takes_first_event(&self, step: usize) -> bool {
        self.exclusions[step].is_empty() && !self.held.contains(&step)
    }

    /// Returns the earliest time from `min_time` on that `step` can have if the next step happens at `next_time`.
    #[inline]
    fn find_earliest_time(&self, user: User, step: usize, min_time: Timestamp, next_time: Timestamp) -> Timestamp {
        let min_time = self.limits[step + 1].map_or(min_time, |limit| min_time.max(next_time - limit));
        if self.exclusions[step].is_empty() {
            return min_time;
        }
        self.get_exclusions(user, step).find_last(min_time..next_time).map_or(min_time, |exclusion| exclusion.time)
    }

    /// Returns whether `step` and the one before it share the held value.
    #[inline]
    fn continues_hold(&self, step: usize) -> bool {
        self.held.start < step && step < self.held.end
    }
}

/// Builds the rows from the number of users at each depth, from 1.
pub(crate) fn build_result(query: &Query, funnel: &Funnel, mut table: GroupTable) -> QueryResult {
    if query.breakdown.is_empty() && funnel.interval.is_none() {
        table.ensure_total_row(funnel.steps.len());
    }
    let step_count = funnel.steps.len();
    let (rows, truncated) =
        table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters.iter().take(step_count).sum()));
    let rows = rows.into_iter().map(|row| {
        let (depth_counts, duration_counters) = row.counters.split_at(step_count.min(row.counters.len()));
        FunnelRow {
            group: row.group,
            period: name_period(funnel.interval, row.period),
            users: accumulate_from_end(depth_counts, step_count),
            time_to_convert: funnel
                .time_to_convert
                .as_ref()
                .map(|bounds| chains::build_time_to_convert(bounds, duration_counters)),
        }
    });
    QueryResult::Funnel { rows: rows.collect(), truncated }
}
