//! Runs one request on this node's part of a snapshot.

use std::sync::Arc;

use userseq_model::{HashRange, catch_panic};
use userseq_storage::Snapshot;

use crate::analysis::{Scan, get_analysis};
use crate::dictionary::DictionaryCache;
use crate::partial::ScanSummary;
use crate::pool::Pool;
use crate::request::{Round, list_event_types};
use crate::round_cache::RoundCache;
use crate::scan::Plan;
use crate::scan_output::ScanOutput;
use crate::{Partial, ScanControl, ScanError, ScanRequest};

/// The scan threads and caches of one node.
pub struct Engine {
    pool: Pool,
    dictionaries: DictionaryCache,
    outputs: RoundCache<(ScanOutput, ScanSummary)>,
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
    /// Blocks until the scan ends. Only a first round may be [shortened](ScanControl::shorten) meanwhile.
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
        let mut first_output = None;
        if matches!(request.round, Round::First) {
            let (output, summary) = run_scan()?;
            match output.try_into_reply() {
                Ok(aggregate) => return Ok(Partial { aggregate, summary }),
                Err(output) => first_output = Some((*output, summary)),
            }
        }
        let kept_inputs = control.list_kept_inputs(inputs);
        let key =
            (request.query_id, kept_inputs.iter().map(|(snapshot, range)| (snapshot.sequence(), *range)).collect());
        let entry = self.outputs.get_or_compute(&key, || {
            let (output, summary) = first_output.map_or_else(run_scan, Ok)?;
            let byte_count = output.memory_bytes();
            Ok(((output, summary), byte_count))
        })?;
        if matches!(&request.round, Round::Paths(round) if round.is_usually_last(request.query())) {
            self.outputs.mark_finished(&key);
        }
        let (output, summary) = &*entry;
        let summary = if request.round.carries_totals() { summary.clone() } else { ScanSummary::default() };
        Ok(Partial { aggregate: output.answer_round(request), summary })
    }

    fn run_scan(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        control: &ScanControl,
    ) -> Result<(ScanOutput, ScanSummary), ScanError> {
        let query = request.parse_query()?;
        let analysis = get_analysis(query);
        let reads = analysis.describe_reads(query);
        let plan = Arc::new(Plan::new(query, &request.schema, reads, inputs, &self.dictionaries)?);
        let evict_finished_outputs = &|| self.outputs.evict_finished_entries();
        let output =
            analysis.scan(&Scan { request, plan: &plan, pool: &self.pool, control, evict_finished_outputs })?;
        let known_event_types =
            list_event_types(query).into_iter().filter(|name| plan.event_types.contains(name)).cloned().collect();
        let mut summary = ScanSummary { known_event_types, ..ScanSummary::default() };
        for (snapshot, range) in control.list_kept_inputs(inputs) {
            summary.event_count += snapshot.count_events_in(range)?;
            if let Some(bound) = request.timestamp_bound {
                summary.latest_timestamp = summary.latest_timestamp.max(snapshot.find_latest_timestamp(range, bound)?);
            }
        }
        Ok((output, summary))
    }
}
