//! Runs one request on this node's part of a snapshot.

use std::sync::Arc;

use userseq_model::query::{Analysis, MAX_FUNNEL_STEPS};
use userseq_model::{HashRange, catch_panic};
use userseq_storage::Snapshot;

use crate::analyses::attribution::{AttributionScanner, SingleTouchScanner};
use crate::analyses::count::CountScanner;
use crate::analyses::frequency::FrequencyScanner;
use crate::analyses::funnel::{BatchFunnelScanner, ForwardJoinScanner, FunnelScanner};
use crate::analyses::paths::{HashedPaths, PathScanner};
use crate::analyses::retention::RetentionScanner;
use crate::analyses::{attribution, count, frequency, funnel, paths, retention};
use crate::dictionary::DictionaryCache;
use crate::lookups::sample::{keep_selected_groups, sample_users};
use crate::lookups::{self, heaviest, timeline};
use crate::memory::MemoryAccount;
use crate::pool::Pool;
use crate::request::{Round, list_event_types};
use crate::round_cache::RoundCache;
use crate::scan::{BatchScanner, GroupSums, Plan, scan_users};
use crate::scan_output::ScanOutput;
use crate::{Partial, ScanControl, ScanError, ScanRequest};

/// The scan threads and caches of one node.
pub struct Engine {
    pool: Pool,
    dictionaries: DictionaryCache,
    outputs: RoundCache<ScanOutput>,
}

impl Engine {
    /// Starts `thread_count` scan threads. With none, scans run on the caller's thread.
    pub fn new(thread_count: usize) -> Self {
        Self {
            pool: Pool::new(thread_count),
            dictionaries: DictionaryCache::default(),
            outputs: RoundCache::new(usize::MAX),
        }
    }

    /// Limits the memory of the scan outputs that are kept for later rounds. The newest one is kept in any case.
    pub fn with_cache_limit(self, max_byte_count: usize) -> Self {
        Self { outputs: RoundCache::new(max_byte_count), ..self }
    }

    /// Drops the scan outputs that no round has used since the previous call.
    pub fn evict_idle_outputs(&self) {
        self.outputs.evict_idle_entries();
    }

    /// Aggregates the users of each snapshot that lie in its hash range. The ranges must be disjoint.
    /// Blocks until the scan ends.
    pub fn scan(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        control: &ScanControl,
    ) -> Result<Partial, ScanError> {
        control.measure_cpu(|| catch_panic(|| self.answer_round(request, inputs, control))?)
    }

    fn answer_round(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        control: &ScanControl,
    ) -> Result<Partial, ScanError> {
        let run_scan = || self.run_scan(request, inputs, control);
        let first_output = match matches!(request.round, Round::First).then(run_scan).transpose()? {
            Some(output) if output.fits_one_reply() => return Ok(output.into_partial()),
            first_output => first_output,
        };
        let key = (request.query_id, inputs.iter().map(|(snapshot, range)| (snapshot.sequence(), *range)).collect());
        let output = self.outputs.get_or_compute(&key, || {
            let output = first_output.map_or_else(run_scan, Ok)?;
            let byte_count = output.memory_bytes();
            Ok((output, byte_count))
        })?;
        if matches!(&request.round, Round::Paths(round) if round.is_usually_last()) {
            self.outputs.mark_finished(&key);
        }
        Ok(output.answer_round(request))
    }

    fn run_scan(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        control: &ScanControl,
    ) -> Result<ScanOutput, ScanError> {
        let query = request.parse_query()?;
        let reads = match &query.analysis {
            Analysis::Count(analysis) => count::describe_reads(query, analysis),
            Analysis::Funnel(analysis) => funnel::describe_reads(query, analysis),
            Analysis::Retention(analysis) => retention::describe_reads(query, analysis),
            Analysis::Paths(analysis) => paths::describe_reads(query, analysis),
            Analysis::Attribution(analysis) => attribution::describe_reads(query, analysis),
            Analysis::Frequency(analysis) => frequency::describe_reads(query, analysis),
            Analysis::Users(analysis) => lookups::describe_reads(query, &analysis.events),
            Analysis::Timeline(analysis) => lookups::describe_reads(query, &analysis.events),
        };
        let plan = Arc::new(Plan::new(query, &request.schema, reads, inputs, &self.dictionaries)?);
        let scan = Scan { request, plan: &plan, pool: &self.pool, control };
        let mut paths = None;
        let mut partial = match &query.analysis {
            Analysis::Users(_) => heaviest::find_heaviest_users(&scan, query.limit)?,
            Analysis::Timeline(analysis) => timeline::read_page(&scan, analysis, query.limit)?,
            Analysis::Count(_) => scan.scan_groups(CountScanner::new(&plan))?,
            Analysis::Frequency(analysis) => scan.scan_groups(FrequencyScanner::new(&plan, analysis))?,
            Analysis::Funnel(analysis) if let Some(scanner) = BatchFunnelScanner::new(&plan, analysis) => {
                scan.scan_groups(scanner)?
            }
            Analysis::Funnel(analysis) if let Some(scanner) = ForwardJoinScanner::new(&plan, analysis) => {
                scan.scan_groups(scanner)?
            }
            Analysis::Funnel(analysis) => match analysis.steps.len() {
                ..=4 => scan.scan_groups(FunnelScanner::<4>::new(&plan, analysis))?,
                5..=8 => scan.scan_groups(FunnelScanner::<8>::new(&plan, analysis))?,
                _ => scan.scan_groups(FunnelScanner::<MAX_FUNNEL_STEPS>::new(&plan, analysis))?,
            },
            Analysis::Retention(analysis) => scan.scan_groups(RetentionScanner::new(&plan, analysis))?,
            Analysis::Attribution(analysis) if let Some(scanner) = SingleTouchScanner::new(&plan, analysis) => {
                scan.scan_groups(scanner)?
            }
            Analysis::Attribution(analysis) => scan.scan_groups(AttributionScanner::new(&plan, analysis))?,
            Analysis::Paths(analysis) if let Some(sample) = &query.sample => {
                let into_partial = |counts, _: &Plan, _: &_| Partial {
                    paths: HashedPaths::new(counts).list_all_paths(),
                    ..Partial::default()
                };
                sample_users(&scan, sample, PathScanner::new(&plan, analysis), into_partial)?
            }
            Analysis::Paths(analysis) => {
                // The new tables then reuse their memory, instead of faulting in new pages.
                self.outputs.evict_finished_entries();
                let scanned_paths = scan_users(&self.pool, &plan, control, PathScanner::new(&plan, analysis));
                paths = Some(HashedPaths::new(scanned_paths?));
                Partial::default()
            }
        };
        partial.event_count = plan.count_events()?;
        partial.known_event_types =
            list_event_types(query).into_iter().filter(|name| plan.event_types.contains(name)).cloned().collect();
        partial.sampling = request.create_sampling();
        Ok(ScanOutput::new(partial, paths))
    }
}

/// A request that is planned for this node's data.
pub(crate) struct Scan<'a> {
    pub request: &'a ScanRequest,
    pub plan: &'a Arc<Plan>,
    pub pool: &'a Pool,
    pub control: &'a ScanControl,
}

impl Scan<'_> {
    fn scan_groups(&self, scanner: impl BatchScanner<Output = GroupSums>) -> Result<Partial, ScanError> {
        match &self.request.query().sample {
            Some(sample) => sample_users(self, sample, scanner, keep_selected_groups),
            None => {
                let sums = scan_users(self.pool, self.plan, self.control, scanner)?;
                MemoryAccount::new(self.control).run_charged(|| sums.into_partial(self.plan))
            }
        }
    }
}
