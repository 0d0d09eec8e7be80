//! Funnels. The *depth* of a user is the number of steps reached, and steps are indexed from 0.
//!
//! Without groups or a held property, [`search`] jumps from step to step and reads few events. Otherwise every start
//! event may matter: [`sweep`] makes one backward pass over the later steps, and [`starts`] then gives each start
//! event its depth in bulk. Both leave events that share a timestamp to [`matching`].

mod held_join;
mod matching;
mod search;
mod slab;
mod starts;
mod sweep;
mod sweep_state;

use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::{Condition, Exclusion, Funnel, HoldConstant, Predicate};
use userseq_model::{FunnelRow, Query, QueryResult, Timestamp};

use self::search::ChainSearch;
use self::starts::Starts;
use self::sweep::Sweep;
use super::{accumulate_from_end, name_period};
use crate::group_table::GroupTable;
use crate::scan::{GroupSums, Plan, Reads, Scanner, Selection, Series, User};

/// Returns the held property, unless it is held on one step alone, which only asks for a non-null value.
fn get_shared_hold(funnel: &Funnel) -> Option<&HoldConstant> {
    funnel.hold_constant.as_ref().filter(|hold| hold.step_indexes.len() > 1)
}

fn sort_exclusions(funnel: &Funnel) -> Vec<&Exclusion> {
    let mut exclusions: Vec<&Exclusion> = funnel.exclusions.iter().collect();
    exclusions.sort_by_key(|exclusion| exclusion.step_index);
    exclusions
}

/// Selects each step, then each exclusion in the order of the steps.
pub(crate) fn describe_reads(query: &Query, funnel: &Funnel) -> Reads {
    let times = query.range.start..query.range.end + funnel.window;
    let matchers = funnel.steps.iter().chain(sort_exclusions(funnel).into_iter().map(|exclusion| &exclusion.matcher));
    let mut selections: Vec<Selection> = matchers.map(|matcher| Selection::new(matcher, times.clone())).collect();
    selections[0].times = query.range.clone();
    if let Some(hold) = &funnel.hold_constant {
        for selection in &mut selections[hold.step_indexes.clone()] {
            selection.matcher.conditions.push(Condition { field: hold.field.clone(), predicate: Predicate::IsNotNull });
        }
    }
    Reads { selections, operand: get_shared_hold(funnel).map(|hold| hold.field.clone()), interval: funnel.interval }
}

/// The shape of the funnel, shared by both algorithms.
struct Steps {
    count: usize,
    window: i64,
    /// The times of start events.
    start_times: Range<Timestamp>,
    /// The steps that share the held value; empty, or at least two.
    held: Range<usize>,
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

    /// Returns whether a chain loses nothing by taking the earliest event of `step` that it can.
    #[inline]
    fn takes_first_event(&self, step: usize) -> bool {
        self.exclusions[step].is_empty() && !self.held.contains(&step)
    }

    /// Returns the earliest time that `step` can have if the next step happens at `next_time`, given exclusions
    /// at or after `min_time`.
    #[inline]
    fn find_earliest_time(&self, user: User, step: usize, min_time: Timestamp, next_time: Timestamp) -> Timestamp {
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

/// Scans funnels of up to `N` steps.
#[derive(Clone)]
pub(crate) struct FunnelScanner<const N: usize> {
    steps: Arc<Steps>,
    starts: Starts<N>,
    algorithm: Algorithm<N>,
}

#[derive(Clone)]
enum Algorithm<const N: usize> {
    Search(Box<ChainSearch>),
    Sweep(Box<Sweep<N>>),
}

impl<const N: usize> FunnelScanner<N> {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel) -> Self {
        let steps = Arc::new(Steps::new(plan, funnel));
        let starts = Starts::new(plan, &steps);
        let algorithm = if starts.has_one_group() && steps.held.is_empty() {
            Algorithm::Search(Box::default())
        } else {
            Algorithm::Sweep(Box::new(Sweep::new(plan, &steps)))
        };
        Self { steps, starts, algorithm }
    }
}

impl<const N: usize> Scanner for FunnelScanner<N> {
    type Output = GroupSums;

    fn prefetch(&self, user: User) {
        match &self.algorithm {
            Algorithm::Search(_) => search::prefetch(&self.steps, user),
            Algorithm::Sweep(_) => user.get_series(0).prefetch_stream(&self.steps.start_times, true),
        }
    }

    fn scan_user(&mut self, user: User) {
        if user.get_series(0).has_no_rows() {
            return;
        }
        match &mut self.algorithm {
            Algorithm::Search(search) => self.starts.add_ungrouped_user(search.find_depth(&self.steps, user)),
            Algorithm::Sweep(sweep) => sweep.scan_user(user, &mut self.starts),
        }
    }

    fn memory_bytes(&self) -> usize {
        self.starts.memory_bytes()
            + if let Algorithm::Sweep(sweep) = &self.algorithm { sweep.memory_bytes() } else { 0 }
    }

    fn finish(self, output: &mut GroupSums) {
        self.starts.finish(output);
    }
}

/// Builds the rows from the number of users at each depth, from 1.
pub(crate) fn build_result(query: &Query, funnel: &Funnel, mut table: GroupTable) -> QueryResult {
    if query.breakdown.is_empty() && funnel.interval.is_none() {
        table.ensure_total_row(funnel.steps.len());
    }
    let (rows, truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters.iter().sum()));
    let rows = rows.into_iter().map(|row| FunnelRow {
        group: row.group,
        period: name_period(funnel.interval, row.period),
        users: accumulate_from_end(row.counters),
    });
    QueryResult::Funnel { rows: rows.collect(), truncated }
}
