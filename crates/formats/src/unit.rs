//! Units: consecutive rows of an input that convert to events independently of the others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use userseq_model::{EventBatch, ParseSettings, PropertyType, Schema};

use crate::arrow::{USED_SETTINGS_KEY, convert_record_batch};
use crate::binding::{Binding, Target, check_header};
use crate::builder::BatchBuilder;
use crate::error::RowProblem;
use crate::names::Reserved;
use crate::parse::{Conventions, Inference};
use crate::reader::{Block, BlockReader, Blocks, Descriptor, Layout, MAX_BATCH_CELL_COUNT};
use crate::splitting::split_batch;
use crate::text::{Chunk, Syntax};
use crate::{Error, Input, Result};

/// The events of a unit or an input, in order. It ends after its first error.
pub type Batches = Box<dyn Iterator<Item = Result<EventBatch>> + Send>;

/// The state that the units of one input share.
struct Shared {
    binding: Binding,
    /// The target of each column that every row has.
    targets: Vec<Target>,
    /// The targets of all columns in the file. They take precedence over the values in its path.
    own_targets: Vec<Target>,
    file_columns: Arc<BTreeSet<String>>,
    /// The settings under which a client has parsed the values, before it encoded them as this input.
    client_settings: ParseSettings,
    retyped_property: Option<String>,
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
        let (layout, load) = (&reader.layout, input.map(Input::get_load));
        let (header, options) = (layout.get_header(), descriptor.options.clone().adapt_to_schema(schema));
        let names = layout.create_names(&options);
        let is_fixed = layout.is_fixed(&names);
        if is_fixed {
            if input.is_none() {
                header.iter().for_each(|column| options.add_stream_column(column));
                options.check_stream_columns(&descriptor.name)?;
            }
            check_header(&descriptor.name, &header, &options)?;
        }
        let has_occurrence_column = names.has_column(&header, Reserved::Occurrence).into();
        let inference = input.and_then(|input| input.inference.clone()).or_else(|| load.clone().map(Inference::Survey));
        let schema = match options.table_key {
            Some(_) => &Schema { parsing: options.get_key_settings().into(), ..schema.clone() },
            None => schema,
        };
        let conventions = Conventions {
            options,
            schema: schema.clone(),
            inference: inference.unwrap_or(Inference::Stream),
            claims: load.as_ref().map(|load| load.claims.clone()).unwrap_or_default(),
            delimiter: layout.get_delimiter(),
            has_quoted_header: layout.has_quoted_header(),
            may_spell_null: matches!(layout, Layout::Arrow(_)),
            is_export: layout.is_export() || layout.has_export_header(),
        };
        let binding = Binding {
            input: descriptor.name.clone(),
            names,
            conventions,
            load,
            stream_types: Default::default(),
            has_provisional_column: false.into(),
            used_aliases: Default::default(),
            bound_properties: Default::default(),
        };
        let targets = binding.bind_header(&layout.list_fixed_columns(&binding.names))?;
        let own_targets = match input.filter(|input| !is_fixed && !input.is_body) {
            Some(input) => {
                let bind =
                    |columns: &BTreeSet<String>| Vec::from_iter(columns.iter().flat_map(|it| binding.find_target(it)));
                bind(&input.list_columns(|columns| {
                    bind(columns);
                    binding.bound_properties.lock().len() == schema.properties.len()
                })?)
            }
            None => targets.clone(),
        };
        descriptor.options.partition_values.iter().for_each(|(column, _)| _ = binding.find_target(column));
        let file_columns = binding.list_bound_properties();
        let client_settings = layout.parse_metadata(&descriptor.name, USED_SETTINGS_KEY)?.unwrap_or_default();
        let retyped_property = find_retyped_property(layout, schema);
        let shared = Arc::new(Shared {
            binding,
            targets,
            own_targets,
            file_columns,
            client_settings,
            retyped_property,
            has_occurrence_column,
        });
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

    /// Returns a `string` property whose text a client has parsed as another type, before it encoded this input.
    pub(crate) fn get_retyped_property(&self) -> Option<&str> {
        self.shared.retyped_property.as_deref()
    }

    /// Returns the properties for which the units read so far have a column.
    pub(crate) fn list_bound_properties(&self) -> Arc<BTreeSet<String>> {
        self.shared.binding.list_bound_properties()
    }

    /// Reads the units one after another, on the caller's thread.
    pub fn into_batches(self) -> Batches {
        let batches =
            self.flat_map(|unit| unit.map_or_else(|error| Box::new(std::iter::once(Err(error))), Unit::read_batches));
        Box::new(stop_after_error(batches))
    }
}

fn find_retyped_property(layout: &Layout, schema: &Schema) -> Option<String> {
    let Layout::Arrow(fields) = layout else { return None };
    fields.metadata().get(USED_SETTINGS_KEY)?;
    let is_parsed = |name: &str| {
        let data_type = fields.field_with_name(name).map(|field| field.data_type());
        data_type.is_ok_and(|data_type| data_type.is_numeric() || *data_type == arrow_schema::DataType::Boolean)
    };
    let mut properties = schema.properties.iter().filter(|property| property.property_type == PropertyType::String);
    properties.find(|property| is_parsed(&property.name)).map(|property| property.name.clone())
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
            Block::Arrow { batches, mut first_row } => Box::new(batches.flat_map(move |batch| {
                let events = batch.and_then(|batch| {
                    let events = convert_record_batch(&shared.binding, &shared.targets, &batch, first_row);
                    first_row = first_row.saturating_add(batch.num_rows() as u64);
                    events
                });
                events.map_or_else(|error| vec![Err(error)], |events| events.into_iter().map(Ok).collect())
            })),
        };
        let batches = batches.filter(|batch| !batch.as_ref().is_ok_and(EventBatch::is_empty)).map(move |batch| {
            let mut batch = batch?;
            outer_shared.binding.add_partition_values(&mut batch, &outer_shared.own_targets)?;
            let Shared { binding, client_settings, file_columns, .. } = &*outer_shared;
            batch.parse_settings.aliases = binding.used_aliases.lock().clone();
            batch.parse_settings.merge(client_settings).map_err(|error| Error::from_input(&binding.input, error))?;
            batch.file_columns = file_columns.clone();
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
        if let Err(problem) = &record.row
            && shared.binding.conventions.options.rejected_rows.is_some()
            && let Some(reason) = find_unskippable_reason(record.bytes, chunk)
        {
            let error = RowProblem::clone(problem).locate(&shared.binding.input, record.line);
            return Err(Error::from_input(&shared.binding.input, format!("{reason}, so no row is skipped: {error}")));
        }
        let outcome = record.row.and_then(|row| builder.push_row(record.line, row.header, row.cells()));
        outcome
            .or_else(|problem| shared.binding.reject_row(*problem, record.line, &String::from_utf8_lossy(record.bytes)))
    });
    finish_batch(builder);
    outcome.map_or_else(|error| vec![Err(error)], |()| batches)
}

/// Returns why the malformed `record` of `chunk` may be more or less than one row. Skipping it could lose valid ones.
fn find_unskippable_reason(record: &[u8], chunk: &Chunk) -> Option<&'static str> {
    let is_line_end = |byte: &u8| b"\r\n".contains(byte);
    if record.contains(&b'"') && record.trim_ascii_end().iter().any(is_line_end) {
        Some("a stray quote may enclose several rows")
    } else if record.as_ptr_range().end == chunk.bytes.as_ptr_range().end && !record.last().is_some_and(is_line_end) {
        Some("the last row is malformed and has no line end, as in a truncated file")
    } else {
        None
    }
}

/// Ends `results` after the first error, without advancing it again.
pub(crate) fn stop_after_error<T>(mut results: impl Iterator<Item = Result<T>>) -> impl Iterator<Item = Result<T>> {
    let mut has_failed = false;
    std::iter::from_fn(
        move || if has_failed { None } else { results.next().inspect(|result| has_failed = result.is_err()) },
    )
}
