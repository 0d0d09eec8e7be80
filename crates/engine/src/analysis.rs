//! What the engine asks of an analysis. Each is implemented on the options that the query gives it.

use std::sync::Arc;

use userseq_model::{Query, QueryResult, Result, Timestamp, query};

use crate::dictionary::DictionaryCache;
use crate::lookups::sample::sample_users;
use crate::partial::Aggregate;
use crate::pool::Pool;
use crate::projection::{ProjectedCount, ProjectionCache};
use crate::request::Round;
use crate::scan::{BatchScanner, GroupSums, Plan, Reads};
use crate::scan_output::ScanOutput;
use crate::tasks::Tasks;
use crate::top_groups::{GroupOutput, GroupPartial, GroupRows, Ranking};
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

    /// Returns the orders whose top groups [`Self::build_result`] needs, or none if it needs all groups.
    fn list_rankings(&self) -> Vec<Ranking>;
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
        let mut partial = aggregate.into_groups();
        Ok(match request.create_group_search().plan_next_round(request.round.as_group_round(), &mut partial) {
            Some(round) => Conclusion::NextRound(request.with_round(Round::Groups(round))),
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
    pub dictionaries: &'a DictionaryCache,
    pub projections: &'a Arc<ProjectionCache>,
    /// Drops the cached outputs of the queries that have probably had their last round.
    pub evict_finished_outputs: &'a dyn Fn(),
}

impl Scan<'_> {
    /// Runs `scanner` on every user or, if the query has a `sample`, finds the users behind one of its numbers.
    pub fn scan_groups(&self, scanner: impl BatchScanner<Output = GroupSums>) -> Result<ScanOutput, ScanError> {
        match &self.request.query().sample {
            Some(sample) => sample_users(self, sample, scanner),
            None => Ok(ScanOutput::Groups(self.collect_groups(scanner)?)),
        }
    }

    /// Runs `scanner` on every user.
    pub fn collect_groups(&self, scanner: impl BatchScanner<Output = GroupSums>) -> Result<GroupOutput, ScanError> {
        Ok(self.create_output(GroupRows::scan(self.get_tasks(), self.plan, scanner)?))
    }

    /// Adds `count` to the `sums` of an earlier pass, if there was one. `scanner` must count the same, and gets the users
    /// whose part of the projection is not built.
    pub fn collect_projected_groups(
        &self,
        sums: Vec<GroupSums>,
        count: ProjectedCount,
        scanner: impl BatchScanner<Output = GroupSums>,
    ) -> Result<ScanOutput, ScanError> {
        let scan_runs = || GroupRows::sum_threads(self.get_tasks(), self.plan, scanner);
        let sums = count.count_groups(self.get_tasks(), sums, scan_runs)?;
        let rows = self.get_tasks().run_charged(|| Arc::new(GroupRows::new(self.plan, sums)))?;
        Ok(ScanOutput::Groups(self.create_output(rows)))
    }

    pub fn get_tasks(&self) -> Tasks<'_> {
        Tasks { pool: self.pool, control: self.control }
    }

    fn create_output(&self, rows: Arc<GroupRows>) -> GroupOutput {
        let released_ranges = self.control.lock_tail().released_ranges.clone();
        let has_all_users = self.plan.has_all_users() && released_ranges.is_empty();
        GroupOutput::new(self.request.create_group_search(), rows, has_all_users, released_ranges)
    }
}
