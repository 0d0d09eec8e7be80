//! Runs one request on this node's part of a snapshot.

use std::sync::Arc;

use userseq_model::HashRange;
use userseq_model::query::{Analysis, MAX_FUNNEL_STEPS};
use userseq_storage::Snapshot;

use crate::analyses::attribution::AttributionScanner;
use crate::analyses::count::CountScanner;
use crate::analyses::funnel::FunnelScanner;
use crate::analyses::paths::{PathCache, PathScanner};
use crate::analyses::retention::RetentionScanner;
use crate::analyses::{attribution, count, funnel, paths, retention};
use crate::dictionary::DictionaryCache;
use crate::pool::Pool;
use crate::request::list_event_types;
use crate::scan::{GroupSums, Plan, Scanner, scan_users};
use crate::{Partial, ScanControl, ScanError, ScanRequest};

/// The scan threads and caches of one node.
pub struct Engine {
    pool: Pool,
    dictionaries: DictionaryCache,
    path_cache: PathCache,
}

impl Engine {
    /// Starts `thread_count` scan threads. With none, scans run on the caller's thread.
    pub fn new(thread_count: usize) -> Self {
        Self {
            pool: Pool::new(thread_count),
            dictionaries: DictionaryCache::default(),
            path_cache: PathCache::default(),
        }
    }

    /// Aggregates the users of each snapshot that lie in its hash range. The ranges must be disjoint.
    /// Blocks until the scan ends.
    pub fn scan(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        control: &ScanControl,
    ) -> Result<Partial, ScanError> {
        control.measure_cpu(|| {
            let query = request.parse_query()?;
            let reads = match &query.analysis {
                Analysis::Count(analysis) => count::describe_reads(query, analysis),
                Analysis::Funnel(analysis) => funnel::describe_reads(query, analysis),
                Analysis::Retention(analysis) => retention::describe_reads(query, analysis),
                Analysis::Paths(analysis) => paths::describe_reads(query, analysis),
                Analysis::Attribution(analysis) => attribution::describe_reads(query, analysis),
            };
            let plan = Arc::new(Plan::new(query, &request.schema, reads, inputs, &self.dictionaries)?);
            let mut partial = match &query.analysis {
                Analysis::Count(_) => self.scan_groups(&plan, control, CountScanner::new(&plan))?,
                Analysis::Funnel(analysis) => match analysis.steps.len() {
                    ..=4 => self.scan_groups(&plan, control, FunnelScanner::<4>::new(&plan, analysis))?,
                    5..=8 => self.scan_groups(&plan, control, FunnelScanner::<8>::new(&plan, analysis))?,
                    _ => self.scan_groups(&plan, control, FunnelScanner::<MAX_FUNNEL_STEPS>::new(&plan, analysis))?,
                },
                Analysis::Retention(analysis) => {
                    self.scan_groups(&plan, control, RetentionScanner::new(&plan, analysis))?
                }
                Analysis::Attribution(analysis) => {
                    self.scan_groups(&plan, control, AttributionScanner::new(&plan, analysis))?
                }
                Analysis::Paths(analysis) => {
                    let scan_paths = || scan_users(&self.pool, &plan, control, PathScanner::new(&plan, analysis));
                    Partial { paths: self.path_cache.answer_round(request, inputs, scan_paths)?, ..Partial::default() }
                }
            };
            partial.event_count = plan.count_events()?;
            partial.known_event_types =
                list_event_types(query).into_iter().filter(|name| plan.event_types.contains(name)).cloned().collect();
            Ok(partial)
        })
    }

    fn scan_groups(
        &self,
        plan: &Arc<Plan>,
        control: &ScanControl,
        scanner: impl Scanner<Output = GroupSums>,
    ) -> Result<Partial, ScanError> {
        Ok(scan_users(&self.pool, plan, control, scanner)?.into_partial(plan))
    }
}
