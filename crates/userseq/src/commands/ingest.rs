//! `userseq ingest`.
//!
//! Batches are committed one after another, so the first copy of an event in the input wins. Each batch holds the
//! rows that arrived during the previous commit: a slow stream is sent at once, and a fast one in large batches.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::{env, iter, thread};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use indicatif::ProgressBar;
use serde::Serialize;
use userseq_client::Client;
use userseq_client::wire::{DatasetDefinition, ReadReport};
use userseq_formats::{BatchGroup, Format, ReadOptions, Units, encode_live_body, open_inputs, read_stream};
use userseq_model::{EventBatch, IdentityPrecision, PrecisionMap, Schema, assign_occurrences};

use crate::connection::{ClientArguments, find_schema, wait_until_visible};
use crate::inputs::{InputArguments, count_cores, extend_schema, parse_inputs, start_input_bar};
use crate::output::print_json;
use crate::progress::start_spinner;
use crate::render::format_count;
use crate::row_counts::RowCounts;

const BATCH_ROW_COUNT: usize = 100_000;
const BATCH_BYTE_COUNT: usize = 16 << 20;
/// A stream yields many small batches, and this many can wait for the next commit.
const QUEUED_BATCH_COUNT: usize = 64;
/// The distinct rows of standard input that are counted in memory: the capacity of a map of 42 MiB.
const MAX_STREAM_MEMORY_ROW_COUNT: usize = 7 << 18;

#[derive(Args)]
pub struct IngestArguments {
    /// The name of an existing dataset
    dataset: String,
    /// The events. A file or directory is validated before any of it is sent; standard input is sent as it arrives
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Add the columns of the file that the dataset lacks to it
    #[arg(long)]
    add_columns: bool,
    #[command(flatten)]
    input: InputArguments,
}

/// What has been committed so far.
#[derive(Default, Serialize)]
struct Summary {
    /// The sequence of the last batch.
    sequence: Option<u64>,
    event_count: u64,
    conflict_count: u64,
    batch_count: u64,
    #[serde(skip)]
    rounded_value_count: u64,
}

impl IngestArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let client = arguments.create_writer()?;
        let mut schema = find_schema(&client, &self.dataset).await?.with_context(|| {
            format!("dataset {:?} does not exist; `userseq load` or `userseq dataset put` creates it", self.dataset)
        })?;
        let options = self.input.create_read_options()?.adapt_to_schema(&schema);
        if self.add_columns {
            ensure!(self.file != Path::new("-"), "--add-columns requires a file or a directory");
            schema = extend_schema(schema, &open_inputs(std::slice::from_ref(&self.file), &options)?)?;
        }
        let (files, progress) = open_files(&self.file, &options, &schema)?;
        if self.add_columns {
            client.add_columns(&self.dataset, &DatasetDefinition::from_schema(&schema)).await?;
        }
        let (runtime, reader_client, dataset) =
            (tokio::runtime::Handle::current(), client.clone(), self.dataset.clone());
        let freeze_precision = move || Ok(runtime.block_on(reader_client.freeze_precision(&dataset))?);
        let row_counts =
            RowCounts::new(if self.file == Path::new("-") { MAX_STREAM_MEMORY_ROW_COUNT } else { usize::MAX });
        let batches = start_reader(files, freeze_precision, row_counts, progress.clone());
        let mut summary = Summary::default();
        let outcome = send_batches(&client, &self.dataset, batches, &mut summary, &progress).await;
        progress.finish_and_clear();
        self.input.report_rejected_rows(&options)?;
        outcome.with_context(|| {
            format!("stopped after {} events; sending the same input again adds no duplicates", summary.event_count)
        })?;
        if let Some(sequence) = summary.sequence {
            wait_until_visible(&client, sequence).await;
        }
        print_json(&ReadReport { rounded_value_count: summary.rounded_value_count, outcome: summary })
    }
}

/// The units of each file. A file is opened only when its turn comes.
type Files = Box<dyn Iterator<Item = userseq_formats::Result<Units>> + Send>;

fn open_files(path: &Path, options: &ReadOptions, schema: &Schema) -> Result<(Files, ProgressBar)> {
    if path == "-" {
        let units = read_stream("standard input", Box::new(std::io::stdin()), options, schema)?;
        return Ok((Box::new(iter::once(Ok(units))), start_spinner("Sending")));
    }
    let inputs = open_inputs(&[path.to_owned()], options)?;
    if options.rejected_rows.is_none() {
        let progress = start_input_bar("Validating", &inputs);
        parse_inputs(inputs.clone(), schema.clone(), count_cores(), progress.clone())
            .try_for_each(|batch| batch.map(drop))?;
        progress.finish_and_clear();
    }
    let (progress, schema) = (start_input_bar("Sending", &inputs), schema.clone());
    Ok((Box::new(inputs.into_iter().map(move |input| input.read_units(&schema))), progress))
}

/// Parses `files` on a thread, and numbers identical rows without an `event_id` over the whole input. It calls
/// `freeze_precision` before the first batch whose numbers depend on the dataset's precision.
fn start_reader(
    mut files: Files,
    freeze_precision: impl Fn() -> Result<PrecisionMap> + Send + 'static,
    mut row_counts: RowCounts,
    progress: ProgressBar,
) -> Receiver<Result<EventBatch>> {
    let (sender, receiver) = mpsc::sync_channel(QUEUED_BATCH_COUNT);
    thread::spawn(move || {
        let describe_failure =
            || format!("cannot count identical rows in a temporary file in {:?}; set TMPDIR", env::temp_dir());
        let mut precision = PrecisionMap::from(IdentityPrecision::Rounded);
        let mut forward_batches = |mut units: Units| -> Result<()> {
            while let Some(unit) = units.next().transpose()? {
                progress.inc(unit.byte_count());
                for batch in unit.read_batches() {
                    let mut batch = batch?;
                    if precision.needs_ranges(std::slice::from_ref(&batch)) {
                        precision = freeze_precision()?;
                    }
                    if !units.has_occurrence_column() {
                        assign_occurrences(&mut batch, &precision, |fingerprint| row_counts.add_row(fingerprint))
                            .with_context(describe_failure)?;
                    }
                    sender.send(Ok(batch))?;
                }
            }
            Ok(())
        };
        if let Err(error) = files.try_for_each(|units| forward_batches(units?)) {
            // The receiver is gone only if the command has already failed.
            let _ = sender.send(Err(error));
        }
    });
    receiver
}

async fn send_batches(
    client: &Client,
    dataset: &str,
    batches: Receiver<Result<EventBatch>>,
    summary: &mut Summary,
    progress: &ProgressBar,
) -> Result<()> {
    // Encoding the next body overlaps with the commit of the previous one.
    let (sender, mut bodies) = tokio::sync::mpsc::channel(1);
    thread::spawn(move || {
        let mut next_batch = None;
        while let Some(first) = next_batch.take().or_else(|| batches.recv().ok()) {
            sender.blocking_send(encode_body(first, &batches, &mut next_batch)).ok()?;
        }
        Some(())
    });
    while let Some(body) = bodies.recv().await {
        let (body, batches) = body?;
        let commit = client.send_events(dataset, Format::Arrow.content_type(), body, None).await?;
        summary.sequence = Some(commit.sequence);
        summary.event_count += commit.event_count;
        summary.conflict_count += commit.conflict_count;
        summary.batch_count += 1;
        summary.rounded_value_count += EventBatch::count_rounded_values(&batches);
        progress.set_message(format!("{} events", format_count(summary.event_count)));
    }
    Ok(())
}

/// Encodes `first` and the batches that are already waiting behind it. One that does not fit becomes `next_batch`.
fn encode_body(
    first: Result<EventBatch>,
    waiting: &Receiver<Result<EventBatch>>,
    next_batch: &mut Option<Result<EventBatch>>,
) -> Result<(Bytes, Vec<EventBatch>)> {
    let mut group = BatchGroup::new(BATCH_ROW_COUNT, BATCH_BYTE_COUNT);
    for batch in iter::once(first).chain(waiting.try_iter()) {
        let batch = batch?;
        if !group.has_room_for(&batch) {
            *next_batch = Some(Ok(batch));
            break;
        }
        group.push(batch);
    }
    Ok((encode_live_body(&group.batches)?.into(), group.batches))
}
