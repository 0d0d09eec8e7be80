//! Runs one request on this node's part of a snapshot.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use userseq_model::{HashRange, catch_panic};
use userseq_storage::Snapshot;

use crate::analysis::{Scan, get_analysis};
use crate::derived::derive_fields;
use crate::dictionary::DictionaryCache;
use crate::partial::ScanSummary;
use crate::pool::Pool;
use crate::projection::{Inputs, ProjectionCache, build_projection};
use crate::request::Round;
use crate::round_cache::RoundCache;
use crate::scan::Plan;
use crate::scan_output::ScanOutput;
use crate::simulated_scan::simulate_scan;
use crate::tasks::Tasks;
use crate::top_groups::GroupRound;
use crate::warnings::Observations;
use crate::{
    BuildPriority, Evictor, MemoryPool, Partial, ProjectionDefinition, ProjectionStatistics, Reservation, ScanControl,
    ScanError, ScanRequest,
};

/// The scan threads and caches of one node.
pub struct Engine {
    pub(crate) pool: Pool,
    pub(crate) program_loader: Option<Arc<dyn crate::ProgramLoader>>,
    dictionaries: DictionaryCache,
    outputs: Arc<RoundCache<KeptOutput>>,
    projections: Arc<ProjectionCache>,
    _evictor: Option<Arc<Evictor>>,
    memory: MemoryPool,
    max_dictionary_bytes: usize,
    dictionary_memory: Mutex<Reservation>,
}

struct KeptOutput {
    output: ScanOutput,
    summary: ScanSummary,
    memory: Reservation,
}

impl Engine {
    /// Starts `thread_count` scan threads. With none, scans run on the caller's thread.
    pub fn new(thread_count: usize) -> Self {
        Self {
            pool: Pool::new(thread_count),
            program_loader: None,
            dictionaries: DictionaryCache::default(),
            outputs: Arc::new(RoundCache::new(usize::MAX)),
            projections: Arc::new(ProjectionCache::new(MemoryPool::default(), usize::MAX, None)),
            _evictor: None,
            memory: MemoryPool::default(),
            max_dictionary_bytes: usize::MAX,
            dictionary_memory: Mutex::default(),
        }
    }

    /// Limits the memory of all queries together. The dictionaries may keep a quarter of it, and so may the scan
    /// outputs for later rounds, though the newest is kept until a query needs its memory. Projections may
    /// keep half of it, until a query needs that.
    pub fn with_memory_limit(self, byte_count: usize) -> Self {
        let (outputs, memory) = (Arc::new(RoundCache::new(byte_count / 4)), MemoryPool::new(byte_count));
        let projections = Arc::new(ProjectionCache::new(memory.clone(), byte_count / 2, None));
        let (evicted_outputs, evicted_projections) = (Arc::clone(&outputs), Arc::clone(&projections));
        let evict = move || evicted_outputs.evict_oldest_entry() || evicted_projections.evict_parts();
        let _evictor = Some(memory.register_evictor(evict));
        Self { outputs, projections, _evictor, memory, max_dictionary_bytes: byte_count / 4, ..self }
    }

    /// Returns the memory that scans, aggregates and results share.
    pub fn memory_pool(&self) -> &MemoryPool {
        &self.memory
    }

    /// Sets the size up to which the dictionary of a run is translated whole before a scan. No answer depends on it.
    pub fn with_max_eager_code_count(mut self, code_count: usize) -> Self {
        self.dictionaries.max_eager_code_count = code_count;
        self
    }

    /// Makes every query that can use a projection build one, in cells of about `cell_rows`, and keeps at most
    /// `capacity_bytes` of them. No answer depends on it.
    pub fn with_forced_projections(self, cell_rows: usize, capacity_bytes: usize) -> Self {
        Self {
            projections: Arc::new(ProjectionCache::new(self.memory.clone(), capacity_bytes, Some(cell_rows))),
            ..self
        }
    }

    /// Makes a scan build `row_count` rows of any cell of a projection, in place of the default. It must follow the
    /// other settings. No answer depends on it.
    pub fn with_scan_build_budget(self, row_count: usize) -> Self {
        self.projections.min_scan_budget_rows.store(row_count, Ordering::Relaxed);
        self
    }

    /// A scan builds only small changes of a projection. Where more is missing it reads the runs, and passes the id of
    /// the dataset and the hash ranges to `observer`, which should have [`Self::build_projection`] called in the
    /// background. Only the first observer is kept.
    pub fn observe_projection_misses(&self, observer: impl Fn(u64, Vec<HashRange>) + Send + Sync + 'static) {
        self.projections.miss_observer.get_or_init(|| Box::new(observer));
    }

    /// Returns the ascending ranges of the users of `dataset_id` for whom its projections are built, or all users if it
    /// has none.
    pub fn list_projected_ranges(&self, dataset_id: u64) -> Vec<HashRange> {
        self.projections.list_projected_ranges(dataset_id)
    }

    /// Returns the definitions of the projections that queries have caused.
    pub fn list_projections(&self) -> Vec<ProjectionDefinition> {
        self.projections.list_definitions()
    }

    /// Builds for `next` the projections that `current`, an earlier state of the same store, has. It runs on this thread.
    pub fn prepare_projections(&self, current: &Snapshot, next: &Snapshot) -> Result<(), ScanError> {
        self.projections.list_projections_of(current).into_iter().try_for_each(|(definition, ranges)| {
            let ranges = ranges.into_iter().filter_map(|range| range.intersect(next.hash_range()));
            let inputs = Vec::from_iter(ranges.map(|range| (next.clone(), range)));
            self.build_projection(&definition, &inputs, BuildPriority::Upcoming).map(drop)
        })
    }

    /// Builds what is missing of a projection for `inputs`. Returns `false` if the cache had no room.
    pub fn build_projection(
        &self,
        definition: &ProjectionDefinition,
        inputs: &[(Snapshot, HashRange)],
        priority: BuildPriority,
    ) -> Result<bool, ScanError> {
        let (tasks, thread_count) =
            (Tasks { pool: &self.pool, control: &ScanControl::new(usize::MAX) }, self.pool.worker_count());
        *tasks.control.lock_reservation() = self.memory.reserve(0)?;
        let dictionaries = &self.dictionaries.select_dataset(definition.dataset_id);
        let Some(inputs) = Inputs::new((inputs, definition.start_time), dictionaries, &self.projections, thread_count)
        else {
            return Ok(true);
        };
        let outcome = catch_panic(|| build_projection(tasks, &inputs, definition, priority))?;
        tasks.control.lock_reservation().shrink_to(0);
        self.trim_dictionaries(|max_bytes| dictionaries.trim(max_bytes));
        outcome
    }

    /// Frees the projections of `dataset_id`, except their cells that have users of `ranges`.
    pub fn retain_projections(&self, dataset_id: u64, ranges: &[HashRange]) {
        self.projections.retain_ranges(dataset_id, ranges);
    }

    /// Returns the counters of the projections.
    pub fn get_projection_statistics(&self) -> ProjectionStatistics {
        self.projections.get_statistics()
    }

    /// Drops the scan outputs that no round has used since the previous call, the dictionaries and projections of removed
    /// runs, and the projections that queries have stopped using.
    pub fn evict_idle_outputs(&self) {
        self.projections.expire_projections();
        self.projections.collect_garbage();
        self.outputs.evict_idle_entries();
        self.trim_dictionaries(|max_bytes| self.dictionaries.trim_all(max_bytes));
    }

    /// Aggregates the users of each snapshot that lie in its hash range. The ranges must be disjoint.
    /// Blocks until the scan ends. Only a first round may be [shortened](ScanControl::shorten) meanwhile.
    pub fn scan(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        control: &ScanControl,
    ) -> Result<Partial, ScanError> {
        let simulated_inputs = simulate_scan(request, inputs, control);
        let inputs = simulated_inputs.as_deref().unwrap_or(inputs);
        control.use_pool(&self.memory)?;
        let outcome = control.measure_cpu(|| catch_panic(|| self.answer_round(request, inputs, control))?);
        control.lock_reservation().shrink_to(0);
        self.trim_dictionaries(|max_bytes| self.dictionaries.select_dataset(request.get_dataset_id()).trim(max_bytes));
        outcome
    }

    /// Calls `trim` with the bytes that the dictionaries may keep, and reserves the bytes that it returns.
    fn trim_dictionaries(&self, trim: impl FnOnce(usize) -> usize) {
        let mut memory = self.dictionary_memory.lock();
        let max_bytes =
            self.max_dictionary_bytes.min(memory.byte_count().saturating_add(self.memory.count_free_bytes()));
        let byte_count = trim(max_bytes);
        memory.shrink_to(byte_count);
        match self.memory.reserve(byte_count - memory.byte_count()) {
            Ok(growth) => memory.merge(growth),
            Err(_) => {
                let byte_count = self.dictionaries.trim_all(memory.byte_count());
                memory.shrink_to(byte_count);
            }
        }
    }

    fn answer_round(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        control: &ScanControl,
    ) -> Result<Partial, ScanError> {
        let (tasks, round) = (Tasks { pool: &self.pool, control }, &request.round);
        let get_key = || {
            let kept_inputs = control.list_kept_inputs(inputs);
            (request.query_id, kept_inputs.iter().map(|(snapshot, range)| (snapshot.sequence().0, *range)).collect())
        };
        let run_scan = || -> Result<_, ScanError> {
            let (output, summary) = self.run_scan(request, inputs, control)?;
            let memory = control.transfer_memory(output.memory_bytes())?;
            Ok(Arc::new(KeptOutput { output, summary, memory }))
        };
        let keep_output = |entry: Arc<KeptOutput>| Ok((entry.clone(), entry.memory.byte_count()));
        let entry = match round {
            Round::First => run_scan()?,
            _ => self.outputs.get_or_compute(&get_key(), || keep_output(run_scan()?))?,
        };
        let aggregate = entry.output.answer_round(tasks, round)?;
        match round {
            Round::First if aggregate.is_incomplete() => {
                _ = self.outputs.get_or_compute(&get_key(), || keep_output(entry.clone()))?
            }
            Round::Paths(round) if round.is_usually_last(request.query()) => self.outputs.mark_finished(&get_key()),
            Round::Groups(GroupRound::Candidates(_)) => self.outputs.remove_entry(&get_key()),
            _ => {}
        }
        let carries_totals = round.as_group_round().is_none_or(GroupRound::carries_totals);
        let summary = if carries_totals { entry.summary.clone() } else { ScanSummary::default() };
        let mut partial = Partial { aggregate, summary, memory: Reservation::default() };
        partial.memory = control.transfer_memory(partial.get_peak_bytes())?;
        Ok(partial)
    }

    fn run_scan(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        control: &ScanControl,
    ) -> Result<(ScanOutput, ScanSummary), ScanError> {
        self.projections.advance_clock();
        let query = request.parse_query()?;
        let analysis = get_analysis(query);
        let reads = analysis.describe_reads(query);
        let (inputs, _mapping_readers) = &derive_fields(Tasks { pool: &self.pool, control }, request, inputs)?;
        let dictionaries = &self.dictionaries.select_dataset(request.get_dataset_id());
        let plan = Tasks { pool: &self.pool, control }
            .run_charged(|| Plan::new(query, &request.schema, reads, inputs, dictionaries));
        let plan = Arc::new(plan??);
        let evict_finished_outputs = &|| self.outputs.evict_finished_entries();
        let (Self { pool, projections, .. }, plan) = (self, &plan);
        let output =
            analysis.scan(&Scan { request, plan, pool, control, dictionaries, projections, evict_finished_outputs })?;
        let inputs = control.list_kept_inputs(inputs);
        let observations = Observations::collect(query, &inputs, |name| plan.event_types.contains(name))?;
        let mut summary = ScanSummary { observations, ..ScanSummary::default() };
        for (snapshot, range) in inputs {
            summary.event_count += snapshot.count_events_in(range)?;
            if let Some(bound) = request.timestamp_bound {
                summary.latest_timestamp = summary.latest_timestamp.max(snapshot.find_latest_timestamp(range, bound)?);
            }
        }
        Ok((output, summary))
    }
}
