//! Units: consecutive rows of an input that convert to events independently of the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use userseq_model::{EventBatch, OldValue, Schema};

use crate::arrow::convert_record_batch;
use crate::binding::{Binding, Target};
use crate::builder::BatchBuilder;
use crate::infer::get_survey;
use crate::names::{ColumnNames, Reserved};
use crate::parse::Conventions;
use crate::reader::{Block, BlockReader, Blocks, Descriptor, Layout, MAX_BATCH_CELL_COUNT};
use crate::splitting::split_batch;
use crate::text::{Chunk, Syntax};
use crate::{Input, Result};

/// The events of a unit or an input, in order. It ends after its first error.
pub type Batches = Box<dyn Iterator<Item = Result<EventBatch>> + Send>;

/// The state that the units of one input share.
struct Shared {
    binding: Binding,
    /// The target of each column, for the formats whose columns are fixed.
    targets: Vec<Target>,
    /// The targets of the columns in the file, if its path has values that they take precedence over.
    own_targets: Vec<Target>,
    has_occurrence_column: AtomicBool,
}

/// The units of an input, in row order. Producing one is cheap and sequential; reading it is the work, for any thread.
/// The iterator ends after its first error.
pub struct Units {
    shared: Arc<Shared>,
    blocks: Blocks,
}

impl Units {
    pub(crate) fn new(
        descriptor: &Descriptor,
        reader: BlockReader,
        input: Option<&Input>,
        schema: &Schema,
    ) -> Result<Self> {
        let (survey, inferred_schema) =
            input.map(|input| (input.get_load_survey(), input.get_inferred_schema())).unzip();
        let (header, options) = (reader.layout.get_header(), descriptor.options.clone().adapt_to_schema(schema));
        let mut names = ColumnNames::new(&header, &options);
        if !reader.layout.is_fixed() {
            names.allow_missing_columns(&options);
        }
        let has_occurrence_column = names.has_column(&header, Reserved::Occurrence).into();
        let conventions = Conventions {
            options,
            survey,
            file_survey: input.map(|input| input.survey.clone()),
            stream_evidence: (input.is_none() && !descriptor.options.has_independent_rows).then(Default::default),
            delimiter: reader.layout.get_delimiter(),
            has_quoted_header: reader.layout.has_quoted_header(),
            may_spell_null: matches!(reader.layout, Layout::Arrow(_)) && !reader.layout.is_export(),
            schema: schema.clone(),
            ..Conventions::default()
        };
        let binding = Binding {
            input: descriptor.name.clone(),
            schema: schema.clone(),
            names,
            conventions,
            inferred_schema,
            stream_types: Default::default(),
            has_provisional_column: false.into(),
            source_columns: Default::default(),
            may_be_export: reader.layout.may_be_export(),
        };
        let targets = if reader.layout.is_fixed() { binding.bind_header(&header)? } else { Vec::new() };
        let has_partition_property = |input: &&Input| {
            input
                .partition_values()
                .iter()
                .any(|(name, _)| matches!(binding.find_target(name), Ok(Target::Property(_))))
        };
        let own_targets = match input.filter(|_| !reader.layout.is_fixed()).filter(has_partition_property) {
            Some(input) => {
                get_survey(input)?.columns.iter().filter_map(|column| binding.find_target(&column.name).ok()).collect()
            }
            None => targets.clone(),
        };
        let shared = Arc::new(Shared { binding, targets, own_targets, has_occurrence_column });
        Ok(Self { shared, blocks: Box::new(stop_after_error(reader.blocks)) })
    }

    /// Returns whether the input numbers its identical rows itself, in the reserved column `_occurrence`. Without
    /// that column every derived id has occurrence 0. In NDJSON it is known from the first row and the units read.
    pub fn has_occurrence_column(&self) -> bool {
        self.shared.has_occurrence_column.load(Ordering::Relaxed)
    }

    /// Returns whether a later schema could read a column of the units read so far in another way, because its property
    /// has no type yet or another spelling of its name.
    pub fn has_provisional_column(&self) -> bool {
        self.shared.binding.has_provisional_column.load(Ordering::Relaxed)
    }

    /// Reads the units one after another, on the caller's thread.
    pub fn into_batches(self) -> Batches {
        let batches =
            self.flat_map(|unit| unit.map_or_else(|error| Box::new(std::iter::once(Err(error))), Unit::read_batches));
        Box::new(stop_after_error(batches))
    }
}

impl Iterator for Units {
    type Item = Result<Unit>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.blocks.next()?.map(|(block, byte_count)| Unit { shared: self.shared.clone(), block, byte_count }))
    }
}

/// A Parquet row group, an Arrow record batch or a few megabytes of text.
pub struct Unit {
    shared: Arc<Shared>,
    block: Block,
    byte_count: u64,
}

impl Unit {
    /// The unit's share of the input's bytes, for reporting progress.
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Decodes and validates the rows. No batch is empty.
    pub fn read_batches(self) -> Batches {
        let (shared, outer_shared) = (self.shared.clone(), self.shared);
        let batches: Batches = match self.block {
            Block::Text { syntax, chunk } => {
                Box::new(std::iter::once_with(move || convert_chunk(&shared, &syntax, &chunk)).flatten())
            }
            Block::Arrow { batches, mut first_row } => Box::new(batches.map(move |batch| {
                let batch = batch?;
                let events = convert_record_batch(&shared.binding, &shared.targets, &batch, first_row);
                first_row = first_row.saturating_add(batch.num_rows() as u64);
                events
            })),
        };
        let batches = batches.filter(|batch| !batch.as_ref().is_ok_and(EventBatch::is_empty)).map(move |batch| {
            let mut batch = batch?;
            outer_shared.binding.add_partition_values(&mut batch, &outer_shared.own_targets)?;
            outer_shared.binding.add_source_columns(&mut batch);
            Ok(batch)
        });
        let split = |batch: Result<EventBatch>| {
            batch.map_or_else(|error| vec![Err(error)], |batch| split_batch(batch).into_iter().map(Ok).collect())
        };
        Box::new(stop_after_error(batches).flat_map(split))
    }
}

/// Returns one batch, or several if the rows are so sparse that one would hold mostly nulls.
fn convert_chunk(shared: &Shared, syntax: &Syntax, chunk: &Chunk) -> Vec<Result<EventBatch>> {
    let (mut builder, mut batches) = (BatchBuilder::new(&shared.binding), Vec::new());
    let mut finish_batch = |builder: BatchBuilder| {
        shared.has_occurrence_column.fetch_or(builder.has_column(Reserved::Occurrence), Ordering::Relaxed);
        batches.push(Ok(builder.finish()));
    };
    let outcome = syntax.visit_records(chunk, |record| {
        if builder.count_cells() >= MAX_BATCH_CELL_COUNT {
            finish_batch(builder.take_rows());
        }
        match record.row.and_then(|row| builder.push_row(row.header, row.cells()).map(|()| row)) {
            Ok(row) => {
                row.iter_respelled_fields().for_each(|(column_index, old_text)| {
                    builder.add_respelling(column_index, OldValue::Text(old_text.to_owned()))
                });
                Ok(())
            }
            Err(problem) => shared.binding.reject_row(*problem, record.line, &String::from_utf8_lossy(record.bytes)),
        }
    });
    finish_batch(builder);
    outcome.map_or_else(|error| vec![Err(error)], |()| batches)
}

/// Ends `results` after the first error, without advancing it again.
pub(crate) fn stop_after_error<T>(mut results: impl Iterator<Item = Result<T>>) -> impl Iterator<Item = Result<T>> {
    let mut has_failed = false;
    std::iter::from_fn(
        move || if has_failed { None } else { results.next().inspect(|result| has_failed = result.is_err()) },
    )
}
