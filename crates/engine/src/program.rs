//! Runs *programs*, computations that another crate defines, on the scan threads and within a query's budget.
//!
//! Invariant: the units of a scan tile its hash ranges, so a program sees all the rows of a user in exactly one unit. The
//! rows outside a row filter are hidden in its snapshots like deleted ones, so no program can read them.

use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_model::query::{Matcher, UNBOUNDED_RANGE};
use userseq_model::{Error, HashRange, RowFilter, Schema, catch_panic};
use userseq_storage::Snapshot;

use crate::partial::{Aggregate, ScanSummary};
use crate::tasks::Tasks;
use crate::{Engine, Partial, ScanControl, ScanError};

/// Small enough for other queries to overtake a program, and large enough to amortize the setup of a unit.
const UNIT_EVENT_COUNT: u64 = 1 << 19;

/// A program, as sent to every node that scans.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProgramRequest {
    /// The input of [`ProgramLoader::load_program`].
    pub code: Bytes,
    /// The id and the schema of each stored dataset that the program reads. There is at least one.
    pub sources: Vec<(u64, Schema)>,
    /// Indexed like `sources`.
    row_filters: Vec<RowFilter>,
}

impl ProgramRequest {
    /// Returns a request for all rows of `sources`.
    pub fn new(code: Bytes, sources: Vec<(u64, Schema)>) -> Self {
        Self { code, row_filters: vec![RowFilter::default(); sources.len()], sources }
    }

    /// Hides the rows outside `row_filter` in each source whose id satisfies `has_events`.
    pub fn with_row_filter(self, row_filter: &RowFilter, has_events: impl Fn(u64) -> bool) -> Self {
        let select_filter =
            |(id, _): &(u64, _)| if has_events(*id) { row_filter.clone() } else { RowFilter::default() };
        Self { row_filters: self.sources.iter().map(select_filter).collect(), ..self }
    }
}

/// The users that a program processes at once.
#[derive(Clone, Debug)]
pub struct Unit {
    /// Their hashes.
    pub range: HashRange,
    /// For each of [`ProgramRequest::sources`], snapshots whose disjoint ranges cover at least `range`.
    pub sources: Arc<[Vec<(Snapshot, HashRange)>]>,
}

impl Unit {
    /// Hides in each source the rows that fail its entry of `matchers`.
    fn select_rows(self, matchers: &[Matcher]) -> Result<Self, ScanError> {
        if matchers.iter().all(|matcher| *matcher == Matcher::default()) {
            return Ok(self);
        }
        let select_source = |(snapshots, matcher): (&Vec<(Snapshot, HashRange)>, &Matcher)| {
            if *matcher == Matcher::default() {
                return Ok(snapshots.clone());
            }
            let parts = snapshots.iter().filter_map(|(snapshot, range)| Some((snapshot, range.intersect(self.range)?)));
            parts
                .map(|(snapshot, range)| Ok((snapshot.select_events(range, &UNBOUNDED_RANGE, matcher)?, range)))
                .collect()
        };
        let sources = self.sources.iter().zip(matchers).map(select_source).collect::<Result<_, ScanError>>()?;
        Ok(Self { range: self.range, sources })
    }
}

/// Turns requests into programs.
pub trait ProgramLoader: Debug + Send + Sync {
    /// Returns a program with an empty output, which charges its memory to `control`.
    fn load_program(&self, request: &ProgramRequest, control: &ScanControl) -> Result<Arc<dyn Program>, ScanError>;
}

/// Accumulates the output of disjoint sets of users, in any order.
pub trait Program: Send + Sync {
    /// Adds the users of `unit`.
    fn add_unit(&self, unit: Unit) -> Result<(), ScanError>;
    /// Adds what [`Self::take_output`] returned for other users.
    fn add_output(&self, output: Bytes) -> Result<(), ScanError>;
    /// Returns the output of all that was added.
    fn take_output(&self) -> Result<Bytes, ScanError>;
}

impl Engine {
    /// Without a `program_loader`, the engine refuses programs.
    pub fn with_program_loader(mut self, program_loader: Option<Arc<dyn ProgramLoader>>) -> Self {
        self.program_loader = program_loader;
        self
    }

    fn load_program(&self, request: &ProgramRequest, control: &ScanControl) -> Result<Arc<dyn Program>, ScanError> {
        let loader =
            self.program_loader.as_ref().ok_or_else(|| Error::invalid_request("this node runs no programs"))?;
        control.use_pool(self.memory_pool())?;
        control.measure_cpu(|| catch_panic(|| loader.load_program(request, control)))?
    }

    /// Runs `request` on the ranges of `inputs`, which each of `sources` covers.
    pub fn run_program(
        &self,
        request: &ProgramRequest,
        inputs: &[(Snapshot, HashRange)],
        sources: Arc<[Vec<(Snapshot, HashRange)>]>,
        control: &ScanControl,
    ) -> Result<Partial, ScanError> {
        let (mut ranges, mut summary) = (Vec::new(), ScanSummary::default());
        for (_, range) in inputs {
            let mut event_count = 0;
            for (snapshot, source_range) in sources.iter().flatten() {
                event_count += source_range.intersect(*range).map_or(Ok(0), |range| snapshot.count_events_in(range))?;
            }
            let unit_count = u128::from(event_count.div_ceil(UNIT_EVENT_COUNT)).clamp(1, range.width());
            ranges.extend((0..unit_count).map(|index| range.get_part(index, unit_count)));
            summary.event_count += event_count;
        }
        let program = self.load_program(request, control)?;
        let (task_program, unit_count) = (Arc::clone(&program), ranges.len());
        let filters = request.row_filters.iter().zip(&request.sources);
        let matchers = filters.map(|(filter, (_, schema))| filter.to_matcher(schema)).collect::<Result<Vec<_>, _>>()?;
        let add_unit = move |index: usize| {
            task_program.add_unit(Unit { range: ranges[index], sources: sources.clone() }.select_rows(&matchers)?)
        };
        let outcomes = Tasks { pool: &self.pool, control }.map_on_pool(0..unit_count, add_unit)?;
        // After one unit has failed, a program may cancel the others.
        let error =
            outcomes.into_iter().filter_map(Result::err).min_by_key(|error| matches!(error, ScanError::Cancelled));
        error.map_or(Ok(()), Err)?;
        create_partial(&*program, summary, control)
    }

    /// Combines the outputs in `partial`, the merged replies of some nodes, into one.
    pub fn reduce_outputs(&self, request: &ProgramRequest, partial: Partial) -> Result<Partial, ScanError> {
        let control = ScanControl::new(usize::MAX);
        let program = self.load_program(request, &control)?;
        catch_panic(|| partial.get_outputs().iter().try_for_each(|output| program.add_output(output.clone())))??;
        create_partial(&*program, partial.summary, &control)
    }
}

fn create_partial(program: &dyn Program, summary: ScanSummary, control: &ScanControl) -> Result<Partial, ScanError> {
    let output = control.measure_cpu(|| catch_panic(|| program.take_output()))??;
    let mut partial = Partial { aggregate: Aggregate::Outputs(vec![output]), summary, ..Partial::default() };
    partial.memory = control.transfer_memory(partial.get_peak_bytes())?;
    Ok(partial)
}

impl Partial {
    /// Returns the outputs of a program, each for other users.
    pub fn get_outputs(&self) -> &[Bytes] {
        if let Aggregate::Outputs(outputs) = &self.aggregate { outputs } else { &[] }
    }
}
