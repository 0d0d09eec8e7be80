//! Chooses the algorithm of a funnel.

use userseq_model::query::{Attempts, Funnel, MAX_FUNNEL_STEPS, StepOrder};

use super::Steps;
use super::batch_search::BatchFunnelScanner;
use super::first_step::{FirstStepScanner, NoChains, StartCounting, project_starts};
use super::forward_join::ForwardJoinScanner;
use super::held_chains;
use super::list_search::MAX_GROUPS;
use super::scanner::FunnelScanner;
use super::start_search::StartSearchScanner;
use super::steps::{get_shared_hold, list_selections};
use crate::ScanError;
use crate::analysis::Scan;
use crate::projection::{Counted, ProjectedCount};
use crate::scan::{BatchScanner, GroupSums, Plan};
use crate::scan_output::ScanOutput;
use crate::top_groups::GroupRows;

/// Searching for the start of one event costs as much as reading this many.
const STARTS_PER_SEARCH: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Strategy {
    /// [`batch_search`](super::batch_search).
    BatchSearch,
    /// [`forward_join`](super::forward_join).
    ForwardJoin,
    /// [`start_search`](super::start_search).
    StartSearch,
    /// [`Self::FlatPasses`] over only the [`held_starts`](super::held_starts).
    HeldStarts,
    /// A [`list_search`](super::list_search), and [`Self::FlatPasses`] for the users that it gives up.
    ListSearch,
    /// Flat passes over decoded events, and [`Self::General`] for the users that those cannot take.
    FlatPasses,
    /// Takes every funnel and every user.
    General,
}

impl Strategy {
    /// Returns the strategies that can answer `funnel`, the fastest first.
    pub fn list_applicable(plan: &Plan, funnel: &Funnel) -> Vec<Self> {
        // Every field is named, so that a new option does not compile until each strategy accounts for it.
        let Funnel {
            steps: _,
            window: _,
            interval,
            exclusions,
            hold_constant: _,
            step_limits,
            order,
            adjacent_events: _,
            attempts,
            is_first_time: _,
            breakdown_step_index,
            time_to_convert,
        } = funnel;
        let steps = Steps::new(plan, funnel);
        let is_plain = *order == StepOrder::Sequential
            && *attempts == Attempts::All
            && *breakdown_step_index == 0
            && interval.is_none()
            && time_to_convert.is_none()
            && plan.breakdown.len() <= 1;
        let has_only_time_rules = is_plain && exclusions.is_empty() && !steps.overlaps_other.contains(&true);
        let is_batch_search =
            has_only_time_rules && steps.held.is_empty() && plan.breakdown.iter().all(|field| field.fits_id_set());
        let is_held_starts = is_plain
            && steps.continues_hold(1)
            && !steps.overlaps_other[0]
            && plan.key.as_ref().is_some_and(|key| plan.breakdown.iter().all(|field| field.is_same_field(key)));
        // With few held values their numbers are at hand, so reading every start can cost less than searching for some.
        let reads_all_starts = plan.key.as_ref().is_some_and(|key| key.id_count().is_some())
            && plan.count_selected_rows(0) < STARTS_PER_SEARCH * plan.count_selected_rows(steps.selections[1]);
        let is_held_chains = is_held_starts
            && has_only_time_rules
            && steps.count <= held_chains::MAX_STEPS
            && step_limits.iter().all(Option::is_none);
        let is_forward_join = is_held_chains
            && plan.key.as_ref().is_some_and(|key| key.id_count().is_some())
            && !plan.breakdown.is_empty();
        // The join reads every start, which pays only if each counts in a group of its own.
        let has_many_groups =
            plan.breakdown.iter().any(|field| field.id_count().is_none_or(|count| count > MAX_GROUPS));
        let strategies = [
            (Self::BatchSearch, is_batch_search),
            (Self::ForwardJoin, is_forward_join && has_many_groups),
            (Self::StartSearch, is_held_chains && !reads_all_starts),
            (Self::HeldStarts, is_held_starts && !reads_all_starts),
            (Self::ListSearch, true),
            (Self::FlatPasses, true),
            (Self::ForwardJoin, is_forward_join && !has_many_groups),
            (Self::StartSearch, is_held_chains && reads_all_starts),
            (Self::HeldStarts, is_held_starts && reads_all_starts),
            (Self::General, true),
        ];
        strategies.into_iter().filter_map(|(strategy, is_applicable)| is_applicable.then_some(strategy)).collect()
    }

    /// Returns the count of the first step, if a projection can answer it in place of the strategy.
    pub fn project_starts(self, scan: &Scan, funnel: &Funnel) -> Result<Option<ProjectedCount>, ScanError> {
        match self {
            Self::ForwardJoin => Ok(None),
            _ => project_starts(scan, funnel, !matches!(self, Self::StartSearch | Self::HeldStarts)),
        }
    }

    /// `projected` is the result of [`Self::project_starts`] or of [`project_depths`], or nothing.
    pub fn scan(
        self,
        funnel: &Funnel,
        scan: &Scan,
        projected: Option<ProjectedCount>,
    ) -> Result<ScanOutput, ScanError> {
        let plan = scan.plan;
        let start_counting = match (projected.as_ref().filter(|count| !count.has_chains()), self) {
            (Some(_), _) => StartCounting::Projection,
            (None, Self::StartSearch | Self::HeldStarts) => StartCounting::AllUsers,
            (None, Self::BatchSearch) => StartCounting::SmallUsersWithoutChains,
            (None, _) => StartCounting::UsersWithoutChains,
        };
        let (pass, omits_first_step) = (
            ChainPass { funnel, scan, projected, start_counting },
            matches!(start_counting, StartCounting::AllUsers | StartCounting::Projection),
        );
        match (self, funnel.steps.len()) {
            (Self::BatchSearch, _) => {
                let general = FunnelScanner::<MAX_FUNNEL_STEPS>::new(plan, funnel, Self::ListSearch, omits_first_step);
                pass.run(BatchFunnelScanner::new(plan, funnel, omits_first_step, general))
            }
            (Self::ForwardJoin, _) => pass.run(ForwardJoinScanner::new(plan, funnel)),
            (Self::StartSearch, _) => pass.run(StartSearchScanner::new(plan, funnel)),
            (_, ..=4) => pass.run(FunnelScanner::<4>::new(plan, funnel, self, omits_first_step)),
            (_, 5) => pass.run(FunnelScanner::<8, 4>::new(plan, funnel, self, omits_first_step)),
            (_, 6..=8) => pass.run(FunnelScanner::<8>::new(plan, funnel, self, omits_first_step)),
            _ => pass.run(FunnelScanner::<MAX_FUNNEL_STEPS>::new(plan, funnel, self, omits_first_step)),
        }
    }
}

/// Returns the count of all steps of `funnel`, if projections can answer it without any strategy.
pub(super) fn project_depths(scan: &Scan, funnel: &Funnel) -> Result<Option<ProjectedCount>, ScanError> {
    let Funnel {
        steps: _,
        window,
        interval: None,
        exclusions,
        hold_constant: _,
        step_limits,
        order: StepOrder::Sequential,
        adjacent_events: _,
        attempts: Attempts::All,
        is_first_time: false,
        breakdown_step_index: 0,
        time_to_convert: None,
    } = funnel
    else {
        return Ok(None);
    };
    let hold = get_shared_hold(funnel);
    if hold.is_some_and(|hold| hold.step_indexes.start > 0)
        || !exclusions.is_empty()
        || step_limits.iter().any(Option::is_some)
        || Steps::new(scan.plan, funnel).overlaps_other.contains(&true)
    {
        return Ok(None);
    }
    let steps = &Vec::from_iter(list_selections(funnel).into_iter().map(|(matcher, _)| matcher));
    ProjectedCount::new(scan, Counted::Depths { steps, window: *window, hold })
}

/// A scan that lacks only the scanner of its strategy.
struct ChainPass<'a> {
    funnel: &'a Funnel,
    scan: &'a Scan<'a>,
    projected: Option<ProjectedCount>,
    start_counting: StartCounting,
}

impl ChainPass<'_> {
    fn run(self, scanner: impl BatchScanner<Output = GroupSums>) -> Result<ScanOutput, ScanError> {
        let Self { funnel, scan, projected, start_counting } = self;
        let scanner = FirstStepScanner::new(scan.plan, funnel, scanner, start_counting);
        match projected {
            Some(depths) if depths.has_chains() => scan.collect_projected_groups(Vec::new(), depths, scanner),
            Some(starts) => {
                let sums = GroupRows::sum_threads(scan.get_tasks(), scan.plan, scanner)?;
                let scanner = FirstStepScanner::new(scan.plan, funnel, NoChains, StartCounting::AllUsers);
                scan.collect_projected_groups(sums, starts, scanner)
            }
            None => scan.scan_groups(scanner),
        }
    }
}
