//! What the engine asks of an analysis. Each is implemented on the options that the query gives it.

use std::sync::Arc;

use userseq_model::{Query, QueryResult, Result, Timestamp, query};

use crate::group_partial::{GroupOutput, GroupPartial};
use crate::group_slices::Sampling;
use crate::lookups::sample::{keep_selected_groups, sample_users};
use crate::memory::MemoryAccount;
use crate::partial::Aggregate;
use crate::pool::Pool;
use crate::request::Round;
use crate::scan::{BatchScanner, GroupSums, Plan, Reads, scan_users};
use crate::scan_output::ScanOutput;
use crate::{ScanControl, ScanError, ScanRequest};

pub(crate) trait Analysis {
    /// Names the events and fields that [`Self::scan`] reads.
    fn describe_reads(&self, query: &Query) -> Reads;

    /// Aggregates the users of one node.
    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError>;

    /// Concludes the round of `request` from the aggregate of all users.
    fn conclude_round(
        &self,
        request: &ScanRequest,
        aggregate: Aggregate,
        complete_until: Timestamp,
    ) -> Result<Conclusion>;

    fn as_grouped(&self) -> Option<&dyn GroupedAnalysis> {
        None
    }
}

/// An [`Analysis`] whose aggregate is a row of counters per group. Its rounds follow from the number of groups.
pub(crate) trait GroupedAnalysis {
    fn describe_reads(&self, query: &Query) -> Reads;

    /// Chooses a scanner and passes it to [`Scan::scan_groups`].
    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError>;

    fn build_result(&self, query: &Query, partial: GroupPartial, complete_until: Timestamp) -> Result<QueryResult>;

    /// Returns whether the rows of a group depend on no other group.
    fn can_slice_groups(&self) -> bool {
        true
    }
}

pub(crate) enum Conclusion {
    Done(QueryResult),
    NextRound(ScanRequest),
}

pub(crate) fn get_analysis(query: &Query) -> &dyn Analysis {
    match &query.analysis {
        query::Analysis::Count(analysis) => analysis,
        query::Analysis::Funnel(analysis) => analysis,
        query::Analysis::Retention(analysis) => analysis,
        query::Analysis::Paths(analysis) => analysis,
        query::Analysis::Attribution(analysis) => analysis,
        query::Analysis::Frequency(analysis) => analysis,
        query::Analysis::Users(analysis) => analysis,
        query::Analysis::Timeline(analysis) => analysis,
    }
}

impl<A: GroupedAnalysis> Analysis for A {
    fn describe_reads(&self, query: &Query) -> Reads {
        GroupedAnalysis::describe_reads(self, query)
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        GroupedAnalysis::scan(self, scan)
    }

    fn conclude_round(
        &self,
        request: &ScanRequest,
        aggregate: Aggregate,
        complete_until: Timestamp,
    ) -> Result<Conclusion> {
        let partial = aggregate.into_groups();
        Ok(match partial.sampling.and_then(|sampling| sampling.count_slices(&partial.groups)) {
            Some(count) => Conclusion::NextRound(request.with_round(Round::AllSlices(count))),
            None => Conclusion::Done(self.build_result(request.query(), partial, complete_until)?),
        })
    }

    fn as_grouped(&self) -> Option<&dyn GroupedAnalysis> {
        Some(self)
    }
}

/// A request that is planned for this node's data.
pub(crate) struct Scan<'a> {
    pub request: &'a ScanRequest,
    pub plan: &'a Arc<Plan>,
    pub pool: &'a Pool,
    pub control: &'a ScanControl,
    /// Drops the cached outputs of the queries that have probably had their last round.
    pub evict_finished_outputs: &'a dyn Fn(),
}

impl Scan<'_> {
    /// Runs `scanner` on every user or, if the query has a `sample`, finds the users behind one of its numbers.
    pub fn scan_groups(&self, scanner: impl BatchScanner<Output = GroupSums>) -> Result<ScanOutput, ScanError> {
        let query = self.request.query();
        if let Some(sample) = &query.sample {
            return sample_users(self, sample, scanner, keep_selected_groups);
        }
        let sums = scan_users(self.pool, self.plan, self.control, scanner)?;
        let mut partial = MemoryAccount::new(self.control).run_charged(|| sums.into_partial(self.plan))?;
        if !query.breakdown.is_empty() && get_analysis(query).as_grouped().is_some_and(|it| it.can_slice_groups()) {
            partial.sampling = Some(Sampling::new(query.breakdown.len(), self.request.max_partial_bytes));
        }
        Ok(ScanOutput::Groups(GroupOutput::new(partial)))
    }
}
