//! Builds runs from slices or from other runs. Live commits, bulk loads and merges all take this path.
//!
//! The hash range is cut into *jobs*, each of which writes one run. A job first merges the dictionaries of its sources,
//! and is then cut into *chunks* of about one block. A chunk is decoded from every source into a table, sorted and
//! encoded, so memory is bounded by a chunk and the run's dictionaries whatever the size of the input. A job whose
//! dictionaries turn out too large is divided again, if necessary into the time slices of one user.

mod block_builder;
mod chunks;
mod dropped_rows;
mod export;
mod index_builder;
mod large_ties;
mod large_user;
mod ordered_rows;
mod run_writer;
mod slice_merge;
mod sort;
mod source;
mod source_reader;
mod survey;
mod table;
#[cfg(test)]
mod tests;
mod ties;
mod users;

use std::sync::Arc;

use userseq_model::{DuplicateCounts, HashRange, IdentityRules, PrecisionMap, Property, Schema};

use chunks::Part;
pub(crate) use export::read_batches;
pub use export::{PageLimits, ReadPosition};
use run_writer::DictionaryWriter;
pub use slice_merge::{MergeInput, Origins};
pub(crate) use sort::sort_by_spread_key;
use source::Source;
use survey::MergeOutcome;
use ties::TieResolver;

use crate::format::{IdEncoding, TextOrder};
use crate::store::{Directory, RunFile};
use crate::{Result, RunView, StoreOptions};

/// Blocks get fewer rows where the decoded properties of one would exceed this size.
const MAX_DECODED_PROPERTY_BYTES: usize = 192 << 20;
/// Jobs are sized by an estimate, so one is divided only if its dictionaries exceed their limit by this factor.
const DICTIONARY_TOLERANCE_FACTOR: usize = 2;

/// The outcome of [`BuildPlan::build_run`].
enum JobOutcome {
    /// The run, unless it has no rows.
    Built(Option<(RunView, Option<Arc<RunFile>>)>),
    /// Nothing was built, because the dictionaries would take about `estimated_bytes`.
    TooLarge { estimated_bytes: usize },
}

/// What a build is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum BuildKind {
    Live,
    /// It also ranks positions.
    Load,
    /// It keeps every visible row.
    RunMerge,
    /// It keeps every row, and every id as it is.
    SliceMerge,
}

impl BuildKind {
    /// Returns whether the build keeps only the first row of each identity.
    fn is_write(self) -> bool {
        matches!(self, Self::Live | Self::Load)
    }
}

/// The inputs of a build. Among a write's rows of one identity, that of the lowest origin, then source, then row wins.
pub(crate) struct BuildPlan<'a> {
    sources: Vec<Source<'a>>,
    properties: Vec<Property>,
    kind: BuildKind,
    rules: IdentityRules,
    /// What the output stores for the origin of each row.
    output_origins: Origins,
}

impl<'a> BuildPlan<'a> {
    /// Plans live commits. The new origins of `inputs` give the commit order.
    pub fn for_live_commits(schema: &Schema, rules: impl Into<IdentityRules>, inputs: &'a [MergeInput]) -> Self {
        Self { kind: BuildKind::Live, output_origins: Origins::Stored, ..Self::for_load(schema, rules, inputs) }
    }

    /// Plans a bulk load. The new origins of `inputs` give the input order, and are not stored.
    pub fn for_load(schema: &Schema, rules: impl Into<IdentityRules>, inputs: &'a [MergeInput]) -> Self {
        let (sources, properties) = (inputs.iter().map(MergeInput::as_source).collect(), schema.properties.clone());
        Self { sources, properties, kind: BuildKind::Load, rules: rules.into(), output_origins: Origins::Fixed(0) }
    }

    /// Makes the runs store, as the origin of each row, the entry of `origins` at its new origin.
    pub fn with_stored_origins(self, origins: Arc<[u32]>) -> Self {
        Self { output_origins: Origins::Mapped(origins), ..self }
    }

    /// Plans a merge of runs, each with the table that maps its origins to the output's (all 0 if it is empty).
    pub fn for_runs(runs: impl Iterator<Item = (&'a RunView, &'a [u32])>) -> Self {
        let sources = Vec::from_iter(runs.map(|(view, origins)| Source::Run { view, origins }));
        // Schemas only grow, so the longest list of properties contains every other.
        let dictionaries = sources.iter().map(Source::dictionaries).max_by_key(|stored| stored.properties.len());
        let mut properties = dictionaries.map(|stored| stored.list_properties()).unwrap_or_default();
        for (index, Property { property_type, .. }) in properties.iter_mut().enumerate() {
            let stored_types = sources.iter().map(|source| source.dictionaries().get_stored_type(index));
            *property_type = stored_types.fold(*property_type, |widest, other| widest.join(other).unwrap_or(widest));
        }
        Self {
            sources,
            properties,
            kind: BuildKind::RunMerge,
            rules: IdentityRules::default(),
            output_origins: Origins::Stored,
        }
    }

    /// Returns the precision of the rows of `source` that an earlier format stored without an `event_id`.
    fn get_legacy_precision<'b>(&'b self, source: &Source<'b>) -> &'b PrecisionMap {
        match source {
            Source::Slice { .. } => &self.rules.legacy_precision,
            Source::Run { view, .. } => &view.run.stored.legacy_precision,
        }
    }

    fn create_tie_resolver(&self) -> TieResolver {
        let find_index = |name: &String| self.properties.iter().position(|property| property.name == *name);
        let key_indexes = self.rules.key.get_names().iter().map(find_index).collect::<Option<_>>();
        TieResolver::new(self.kind, key_indexes.unwrap_or_default())
    }

    /// Builds the runs of `range`, as synced files of `directory` or, without one, in memory. No run is empty.
    pub fn build_runs(
        &self,
        range: HashRange,
        options: &StoreOptions,
        directory: Option<&Directory>,
    ) -> Result<Vec<(RunView, Option<Arc<RunFile>>)>> {
        self.build_counted_runs(range, options, directory, None)
    }

    /// Like [`Self::build_runs`]. For a write, it also adds the rows to `counts`.
    pub fn build_counted_runs(
        &self,
        range: HashRange,
        options: &StoreOptions,
        directory: Option<&Directory>,
        mut counts: Option<&mut DuplicateCounts>,
    ) -> Result<Vec<(RunView, Option<Arc<RunFile>>)>> {
        let row_count = self.estimate_rows(range)?;
        let run_rows = options.run_rows.max(1);
        let dictionary_job_count = self.estimate_dictionary_bytes(range)?.div_ceil(options.max_dictionary_bytes.max(1));
        let job_count = row_count.div_ceil(run_rows).max(dictionary_job_count);
        let max_bytes = options.max_dictionary_bytes.saturating_mul(DICTIONARY_TOLERANCE_FACTOR);
        let (mut jobs, mut runs) =
            (Vec::from_iter(range.split(job_count).map(|job| (Part::Users(job), max_bytes))), Vec::new());
        jobs.reverse();
        while let Some((job, max_bytes)) = jobs.pop() {
            match self.build_run(&job, max_bytes, options, directory, counts.as_deref_mut())? {
                JobOutcome::Built(run) => runs.extend(run),
                JobOutcome::TooLarge { estimated_bytes } => {
                    let part_count = estimated_bytes.div_ceil(options.max_dictionary_bytes.max(1)).max(2);
                    match self.split_part(&job, part_count)? {
                        Some(parts) => jobs.extend(parts.into_iter().rev().map(|part| (part, max_bytes))),
                        None => jobs.push((job, usize::MAX)),
                    }
                }
            }
        }
        Ok(runs)
    }

    fn estimate_rows(&self, range: HashRange) -> Result<usize> {
        self.sources.iter().map(|source| source.estimate_rows(range)).sum()
    }

    fn build_run(
        &self,
        job: &Part,
        max_dictionary_bytes: usize,
        options: &StoreOptions,
        directory: Option<&Directory>,
        mut counts: Option<&mut DuplicateCounts>,
    ) -> Result<JobOutcome> {
        let mut writer = DictionaryWriter::new(directory, self.estimate_part_rows(job)?)?;
        let write_dictionary = |texts| writer.write(&texts).map(|()| 0);
        let (mut table, mut readers) = match self.survey_part(job)?.merge_dictionaries(
            TextOrder::Sorted,
            max_dictionary_bytes,
            write_dictionary,
        )? {
            MergeOutcome::Merged(table, readers) => (table, readers),
            MergeOutcome::TooLarge { estimated_bytes } => return Ok(JobOutcome::TooLarge { estimated_bytes }),
        };
        table.output_origins = self.output_origins.clone();
        table.id_encoding =
            IdEncoding { compresses_texts: directory.is_some(), clears_positions: self.kind == BuildKind::Load };
        let max_block_rows = MAX_DECODED_PROPERTY_BYTES / table.count_property_bytes_per_row().max(1);
        let block_rows = options.block_rows.min(max_block_rows).max(1);
        let mut writer = writer.start_blocks(&table, options, self.create_tie_resolver());
        self.visit_chunks(job, block_rows, &mut readers, &mut table, |part, table| {
            if let (Part::TimeSlice(slice), Some(counts)) = (part, &mut counts) {
                counts.add(slice.dropped_counts.clone().unwrap_or_default());
            }
            writer.write_table(table, block_rows)
        })?;
        drop(readers);
        let dropped_rows = writer.block.take_dropped_rows();
        let Some((run, file)) = writer.finish(&table)? else { return Ok(JobOutcome::Built(None)) };
        let run = Arc::new(run);
        if let Some(counts) = counts {
            dropped_rows::add_counts(dropped_rows, &run.open_transient_reader(), counts)?;
        }
        Ok(JobOutcome::Built(Some((
            RunView { run, hash_range: job.get_hash_range(), mask: None, is_sealed: false },
            file,
        ))))
    }
}
