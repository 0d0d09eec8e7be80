//! Chooses the algorithm of a funnel.

use userseq_model::query::{Attempts, Funnel, MAX_FUNNEL_STEPS, StepOrder};

use super::Steps;
use super::batch_search::BatchFunnelScanner;
use super::first_step::FirstStepScanner;
use super::forward_join::ForwardJoinScanner;
use super::held_chains;
use super::list_search::MAX_GROUPS;
use super::scanner::FunnelScanner;
use super::start_search::StartSearchScanner;
use crate::ScanError;
use crate::analysis::Scan;
use crate::scan::{BatchScanner, GroupSums, Plan};
use crate::scan_output::ScanOutput;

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
        // Their numbers are at hand, so reading every start costs less than searching for some.
        let has_few_held_values = plan.key.as_ref().is_some_and(|key| key.id_count().is_some());
        let is_held_chains = is_held_starts
            && has_only_time_rules
            && steps.count <= held_chains::MAX_STEPS
            && step_limits.iter().all(Option::is_none);
        let is_forward_join = is_held_chains && has_few_held_values && !plan.breakdown.is_empty();
        // The join reads every start, which pays only if each counts in a group of its own.
        let has_many_groups =
            plan.breakdown.iter().any(|field| field.id_count().is_none_or(|count| count > MAX_GROUPS));
        let strategies = [
            (Self::BatchSearch, is_batch_search),
            (Self::ForwardJoin, is_forward_join && has_many_groups),
            (Self::StartSearch, is_held_chains && !has_few_held_values),
            (Self::HeldStarts, is_held_starts && !has_few_held_values),
            (Self::ListSearch, true),
            (Self::FlatPasses, true),
            (Self::ForwardJoin, is_forward_join && !has_many_groups),
            (Self::StartSearch, is_held_chains && has_few_held_values),
            (Self::HeldStarts, is_held_starts && has_few_held_values),
            (Self::General, true),
        ];
        strategies.into_iter().filter_map(|(strategy, is_applicable)| is_applicable.then_some(strategy)).collect()
    }

    pub fn scan(self, funnel: &Funnel, scan: &Scan) -> Result<ScanOutput, ScanError> {
        let plan = scan.plan;
        match (self, funnel.steps.len()) {
            (Self::BatchSearch, _) => self.run_scanner(funnel, scan, BatchFunnelScanner::new(plan, funnel)),
            (Self::ForwardJoin, _) => self.run_scanner(funnel, scan, ForwardJoinScanner::new(plan, funnel)),
            (Self::StartSearch, _) => self.run_scanner(funnel, scan, StartSearchScanner::new(plan, funnel)),
            (_, ..=4) => self.run_scanner(funnel, scan, FunnelScanner::<4>::new(plan, funnel, self)),
            (_, 5) => self.run_scanner(funnel, scan, FunnelScanner::<8, 4>::new(plan, funnel, self)),
            (_, 6..=8) => self.run_scanner(funnel, scan, FunnelScanner::<8>::new(plan, funnel, self)),
            _ => self.run_scanner(funnel, scan, FunnelScanner::<MAX_FUNNEL_STEPS>::new(plan, funnel, self)),
        }
    }

    fn run_scanner(
        self,
        funnel: &Funnel,
        scan: &Scan,
        scanner: impl BatchScanner<Output = GroupSums>,
    ) -> Result<ScanOutput, ScanError> {
        scan.scan_groups(FirstStepScanner::new(
            scan.plan,
            funnel,
            scanner,
            matches!(self, Self::StartSearch | Self::HeldStarts),
        ))
    }
}
