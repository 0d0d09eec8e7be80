//! The options that describe input files, and parsing those files in parallel.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::{fs, io, thread};

use anyhow::{Context, Result};
use clap::Args;
use indicatif::ProgressBar;
use jiff::tz::TimeZone;
use rayon::iter::Either;
use userseq_client::wire::ReadSettings;
use userseq_formats::{Input, Quoting, ReadOptions, RejectedRows, Unit, describe_similar_event_types};
use userseq_model::{
    DateLabels, DateOrder, DecimalSeparator, EventBatch, FloatLabels, PropertyType, Schema, TimestampRounding,
    ZeroPadding,
};

use crate::progress::{start_bar, start_spinner};

/// Lets a parser run about a million rows ahead of the consumer, which covers a typical Parquet row group.
const BUFFERED_BATCHES_PER_UNIT: usize = 32;

/// How to read the columns and values of input files.
#[derive(Args)]
#[command(next_help_heading = "Input options")]
pub struct InputArguments {
    /// Read the column FROM as TO, or drop it if TO is empty (repeatable)
    #[arg(long = "rename", value_name = "FROM=TO", value_parser = parse_rename)]
    renames: Vec<(String, String)>,
    /// Take user_id from the first of these columns that is neither empty nor a placeholder. They are not read as properties
    #[arg(long = "user-id", value_name = "A,B,...", value_delimiter = ',')]
    user_id_columns: Vec<String>,
    /// The column names of files that have no header row
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    header: Option<Vec<String>>,
    /// The event type of every row
    #[arg(long, value_name = "NAME")]
    event_type: Option<String>,
    /// The order of day and month in dates such as 03/04/2026
    #[arg(long, value_name = "dmy|mdy")]
    date_order: Option<DateOrder>,
    /// The decimal separator of numbers such as 1,500
    #[arg(long, value_name = "point|comma")]
    decimal_separator: Option<DecimalSeparator>,
    /// How a CSV file quotes or escapes its values
    #[arg(long, value_name = "standard|backslash|escaped|none")]
    quoting: Option<Quoting>,
    /// Whether a value such as 7.0 in a string property is the label 7, or text such as a version; verbatim
    /// also keeps every such id as text
    #[arg(long, value_name = "integer|text|verbatim")]
    float_labels: Option<FloatLabels>,
    /// Whether a value such as 13/03/2026 in a string property is the date 2026-03-13, or text
    #[arg(long, value_name = "date|text")]
    date_labels: Option<DateLabels>,
    /// Whether a value such as 0800 in a numeric property is a number, or an error
    #[arg(long, value_name = "allow|refuse")]
    zero_padding: Option<ZeroPadding>,
    /// How timestamps lose their digits after the microseconds
    #[arg(long, value_name = "round|truncate")]
    timestamp_rounding: Option<TimestampRounding>,
    /// The IANA time zone of timestamps that have no offset [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = TimeZone::get)]
    pub timezone: Option<TimeZone>,
    /// Skip invalid rows and write them to FILE, instead of failing
    #[arg(long, value_name = "FILE")]
    rejected_rows: Option<PathBuf>,
}

fn parse_rename(text: &str) -> Result<(String, String)> {
    let (from, to) = text.rsplit_once('=').context("expected FROM=TO")?;
    Ok((from.to_owned(), to.to_owned()))
}

impl InputArguments {
    /// Returns the options for readers, creating the file of rejected rows if one was requested.
    pub fn create_read_options(&self) -> Result<ReadOptions> {
        Ok(ReadOptions {
            renames: self.renames.clone(),
            user_id_columns: self.user_id_columns.clone(),
            header: self.header.clone(),
            event_type: self.event_type.clone(),
            parsing: self.describe_settings().get_parse_options(),
            quoting: self.quoting,
            partition_values: Vec::new(),
            null_text_partitions: Vec::new(),
            shadowing_properties: Vec::new(),
            timezone: self.timezone.clone(),
            replaced_range: None,
            table_key: None,
            table_key_type: None,
            table_defaults: Default::default(),
            absent_stream_columns: Arc::default(),
            midnight_zones: Default::default(),
            drops_properties: false,
            rejected_rows: self.rejected_rows.as_deref().map(RejectedRows::create).transpose()?.map(Arc::new),
        })
    }

    /// Returns whether invalid rows are to be written to a file.
    pub fn has_rejected_rows(&self) -> bool {
        self.rejected_rows.is_some()
    }

    /// Returns the options in the form that a node accepts.
    pub fn describe_settings(&self) -> ReadSettings {
        ReadSettings {
            renames: self.renames.clone(),
            user_id_columns: self.user_id_columns.clone(),
            header: self.header.clone(),
            event_type: self.event_type.clone(),
            date_order: self.date_order,
            decimal_separator: self.decimal_separator,
            quoting: self.quoting.map(|quoting| quoting.name().to_owned()),
            float_labels: self.float_labels,
            date_labels: self.date_labels,
            zero_padding: self.zero_padding,
            timestamp_rounding: self.timestamp_rounding,
            timezone: self.timezone.as_ref().and_then(TimeZone::iana_name).map(str::to_owned),
            null_text_partitions: Vec::new(),
        }
    }

    /// Completes the file of rejected rows and reports their number.
    pub fn report_rejected_rows(&self, options: &ReadOptions) -> Result<()> {
        if let (Some(path), Some(rejected_rows)) = (&self.rejected_rows, &options.rejected_rows) {
            let row_count = rejected_rows.finish()?;
            if row_count > 0 {
                eprintln!("warning: skipped {row_count} invalid rows; they are listed in {}", path.display());
            }
        }
        Ok(())
    }
}

/// Reads a whole text file, or standard input for `-`, without the byte-order mark that some editors write.
pub fn read_text_file(path: &Path) -> Result<String> {
    let text = if path == "-" { io::read_to_string(io::stdin()) } else { fs::read_to_string(path) };
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Infers the properties of a new dataset from `inputs`.
pub fn infer_schema(inputs: &[Input]) -> Result<Schema> {
    infer_columns(inputs, &Schema::default())
}

/// Infers the properties of `inputs`, under the names that they have in a dataset with `existing_schema`.
pub fn infer_columns(inputs: &[Input], existing_schema: &Schema) -> Result<Schema> {
    let spinner = start_spinner("Inferring column types");
    let (schema, notes) = userseq_formats::infer_schema_with_notes(inputs, existing_schema)?;
    drop(spinner);
    notes.iter().for_each(|note| print_warning(note));
    Ok(schema)
}

/// Returns `schema` with the columns of `inputs` that it lacks.
pub fn extend_schema(mut schema: Schema, inputs: &[Input]) -> Result<Schema> {
    let inferred = infer_columns(inputs, &schema)?;
    userseq_formats::extend_schema(&mut schema, &inferred)?;
    Ok(schema)
}

/// Returns whether a property of `schema` is `unknown`.
pub fn has_untyped_property(schema: &Schema) -> bool {
    schema.properties.iter().any(|property| property.property_type == PropertyType::Unknown)
}

/// Gives each `unknown` property of `schema` its `inferred` type, which one part of a load cannot tell.
pub fn assign_types(schema: &mut Schema, inferred: &Schema) {
    for property in schema.properties.iter_mut().filter(|property| property.property_type == PropertyType::Unknown) {
        inferred.find_property(&property.name).inspect(|(_, property_type)| property.property_type = *property_type);
    }
}

/// Starts a bar that [`parse_inputs`] advances.
pub fn start_input_bar(label: &'static str, inputs: &[Input]) -> ProgressBar {
    start_bar(label, inputs.iter().map(Input::byte_count).sum())
}

/// Returns the number of cores.
pub fn count_cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Parses `inputs` on `thread_count` threads and yields their batches in argument and row order. The threads run a
/// bounded distance ahead of the consumer and stop when the iterator is dropped.
pub fn parse_inputs(
    inputs: Vec<Input>,
    schema: Schema,
    thread_count: usize,
    progress: ProgressBar,
) -> impl Iterator<Item = Result<EventBatch>> + Send + 'static {
    let batches = parse_indexed_inputs(inputs, schema, thread_count, progress);
    warn_of_similar_event_types(batches.map(|(_, batch)| batch))
}

/// Like [`parse_inputs`], for the files of a bulk load, whose rows without an `event_id` get their generated ids.
pub fn parse_load_inputs(
    inputs: Vec<Input>,
    schema: Schema,
    thread_count: usize,
    progress: ProgressBar,
) -> impl Iterator<Item = Result<EventBatch>> + Send + 'static {
    let (sender, receiver) = mpsc::sync_channel(thread_count);
    let (hashed_inputs, mut sources) = (inputs.clone(), Vec::new());
    thread::spawn(move || hashed_inputs.iter().try_for_each(|input| sender.send(input.compute_source_id()).ok()));
    let assign_source = move |(input_index, batch): (usize, Result<EventBatch>)| {
        let mut batch = batch?;
        while sources.len() <= input_index {
            sources.push((receiver.recv()??, 0));
        }
        let (source, position) = &mut sources[input_index];
        batch.assign_source(*source, position);
        Ok(batch)
    };
    warn_of_similar_event_types(parse_indexed_inputs(inputs, schema, thread_count, progress).map(assign_source))
}

/// Yields each batch with the index of its input.
fn parse_indexed_inputs(
    inputs: Vec<Input>,
    schema: Schema,
    thread_count: usize,
    progress: ProgressBar,
) -> impl Iterator<Item = (usize, Result<EventBatch>)> + Send + 'static {
    let (sender, receiver) = mpsc::sync_channel(thread_count.saturating_sub(1));
    thread::spawn(move || {
        inputs.iter().enumerate().try_for_each(|(input_index, input)| {
            let mut units = match input.read_units(&schema) {
                Ok(units) => Either::Left(units),
                Err(error) => Either::Right(std::iter::once(Err(error))),
            };
            units.try_for_each(|unit| sender.send((input_index, start_parser(unit))).ok())
        })
    });
    receiver.into_iter().flat_map(move |(input_index, (byte_count, batches))| {
        progress.inc(byte_count);
        batches.into_iter().map(move |batch| (input_index, batch))
    })
}

/// Passes `batches` on, and at their end names the event types that are probably misspellings of each other.
fn warn_of_similar_event_types(
    mut batches: impl Iterator<Item = Result<EventBatch>>,
) -> impl Iterator<Item = Result<EventBatch>> {
    let mut names = BTreeSet::new();
    std::iter::from_fn(move || {
        let batch = batches.next();
        match &batch {
            Some(Ok(batch)) => names.extend(batch.event_types.dictionary.iter().map(str::to_owned)),
            Some(Err(_)) => {}
            None => {
                describe_similar_event_types(std::mem::take(&mut names).iter()).for_each(|note| print_warning(&note))
            }
        }
        batch
    })
}

pub fn print_warning(note: &str) {
    eprintln!("warning: {}", crate::render::escape_text(note));
}

/// Returns the size of `unit`, and its batches as a thread parses them.
fn start_parser(unit: userseq_formats::Result<Unit>) -> (u64, Receiver<Result<EventBatch>>) {
    let byte_count = unit.as_ref().map_or(0, Unit::byte_count);
    let (sender, receiver) = mpsc::sync_channel(BUFFERED_BATCHES_PER_UNIT);
    thread::spawn(move || match unit {
        Ok(unit) => unit.read_batches().try_for_each(|batch| sender.send(batch.map_err(Into::into)).ok()),
        Err(error) => sender.send(Err(error.into())).ok(),
    });
    (byte_count, receiver)
}

/// Warns if an option names a column that the first rows of a stream lack. The stream may never end, and later rows may have it.
pub fn warn_of_absent_columns(options: &ReadOptions, input: &str) {
    if let Err(error) = options.check_stream_columns(input) {
        eprintln!("warning: {}, in the rows so far", crate::render::escape_text(&error.to_string()));
    }
}
