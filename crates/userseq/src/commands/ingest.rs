//! `userseq ingest`.
//!
//! Batches are committed one after another, so the first copy of an event in the input wins. Each batch holds the
//! rows that arrived during the previous commit: a slow stream is sent at once, and a fast one in large batches.

mod file_load;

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
use userseq_formats::{
    BatchGroup, Format, Units, assign_stream_ids, encode_live_body, open_inputs, read_stream, select_rows,
};
use userseq_model::{DeclaredKey, EventBatch, IdKind, IdScheme, Schema};

use self::file_load::{FileLoad, FirstPass};
use super::export::print_warning;
use crate::connection::{ClientArguments, find_schema, wait_until_visible};
use crate::inputs::{InputArguments, extend_schema, start_input_bar, warn_of_absent_columns};
use crate::output::print_json;
use crate::progress::start_spinner;
use crate::render::format_count;
use crate::row_counts::RowCounts;
use crate::signals::TerminationSignals;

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
    /// The events. A file or directory is validated before any of it is sent, and its rows without an id or key are
    /// committed as one load; standard input is sent as it arrives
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

/// Where the live batches go.
struct Destination<'a> {
    client: &'a Client,
    dataset: &'a str,
    /// Whether a load has recorded their rows as those of a file.
    is_from_file: bool,
}

impl IngestArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let client = arguments.create_writer()?;
        let mut schema = find_schema(&client, &self.dataset).await?.with_context(|| {
            format!("dataset {:?} does not exist; `userseq load` or `userseq dataset put` creates it", self.dataset)
        })?;
        let options = self.input.create_read_options()?.adapt_to_schema(&schema);
        let identity = client.get_dataset(&self.dataset).await?.identity;
        let key = identity.key.clone();
        let mut destination = Destination { client: &client, dataset: &self.dataset, is_from_file: false };
        let mut summary = Summary::default();
        let outcome = if self.file == Path::new("-") {
            ensure!(!self.add_columns, "--add-columns requires a file or a directory");
            let units = read_stream("standard input", Box::new(std::io::stdin()), &options, &schema)?;
            let progress = start_spinner("Sending");
            let scheme = client.get_id_scheme(&self.dataset).await?;
            let (mut assign_ids, mut unchecked_options) =
                (create_id_generator(scheme, schema.clone()), Some(options.clone()));
            let (dataset, parse_options) = (self.dataset.clone(), options.parsing);
            let prepare_batch = move |batch| {
                unchecked_options.take().inspect(|options| warn_of_absent_columns(options, "standard input"));
                parse_options.check_live_rows((&dataset, &identity), &schema.parsing, std::slice::from_ref(&batch))?;
                assign_ids(batch)
            };
            let batches = start_reader(iter::once(Ok(units)), prepare_batch, progress.clone());
            let outcome = send_batches(&destination, batches, &mut summary, progress).await;
            self.input.report_rejected_rows(&options)?;
            if outcome.is_ok() {
                let describe_commits = || format!("{} events were committed", summary.event_count);
                options.check_stream_columns("standard input").with_context(describe_commits)?;
            }
            outcome
        } else {
            let inputs = open_inputs(std::slice::from_ref(&self.file), &options)?;
            if self.add_columns {
                schema = extend_schema(schema, &inputs)?;
            }
            let load = FileLoad { client: &client, dataset: &self.dataset, schema: &schema, key: &key };
            let FirstPass { commit, row_count } =
                load.run(inputs.clone(), || self.input.report_rejected_rows(&options)).await?;
            if let Some(ReadReport { outcome: commit, rounded_value_count }) = commit {
                let (sequence, event_count) = (Some(commit.sequence), commit.event_count);
                // A second pass counts the rounded values of all rows again.
                let rounded_value_count = if event_count == row_count { rounded_value_count } else { 0 };
                let batch_count = u64::from(event_count > 0);
                summary = Summary { sequence, event_count, conflict_count: 0, batch_count, rounded_value_count };
                destination.is_from_file = true;
            } else if self.add_columns {
                client.add_columns(&self.dataset, &DatasetDefinition::from_schema(&schema)).await?;
            }
            let inputs = if summary.event_count < row_count { inputs } else { Vec::new() };
            let progress = start_input_bar("Sending", &inputs);
            let keep_rows_with_ids = move |batch: EventBatch| {
                let rows = list_rows(&batch, &key, true);
                Ok(select_rows(batch, &rows))
            };
            let files = inputs.into_iter().map(move |input| input.read_units(&schema));
            let batches = start_reader(files, keep_rows_with_ids, progress.clone());
            // Since the first pass, a signal no longer ends the process.
            let sending = send_batches(&destination, batches, &mut summary, progress);
            TerminationSignals::install()?.run_interruptibly(sending).await
        };
        outcome.with_context(|| {
            format!("stopped after {} events; sending the same input again adds no duplicates", summary.event_count)
        })?;
        if let Some(sequence) = summary.sequence {
            wait_until_visible(&client, sequence).await;
        }
        print_json(&ReadReport { rounded_value_count: summary.rounded_value_count, outcome: summary })
    }
}

/// Returns the rows of `batch` that have an `event_id` or `key` if `has_id` is set, and else the others.
fn list_rows(batch: &EventBatch, key: &DeclaredKey, has_id: bool) -> Vec<usize> {
    let get_kind = batch.classify_ids(key);
    (0..batch.len()).filter(|row| (get_kind(*row) != IdKind::Generated) == has_id).collect()
}

/// Returns the function that generates the missing ids of each batch of a stream. A row has the id of one of another stream
/// only if both streams begin with the same row. Without `append`, the replicas compare the values of the others.
fn create_id_generator(scheme: IdScheme, schema: Schema) -> impl FnMut(EventBatch) -> Result<EventBatch> {
    let (mut row_counts, mut first_hash) = (RowCounts::new(MAX_STREAM_MEMORY_ROW_COUNT), None);
    move |mut batch| {
        let get_salt = |hash, timestamp| {
            let salt = *first_hash.get_or_insert(hash);
            if scheme.is_legacy(timestamp) && scheme.legacy.is_some_and(|legacy| !legacy.append) { 0 } else { salt }
        };
        assign_stream_ids(&mut batch, (&scheme, &schema), get_salt, |hash| row_counts.add_row(hash)).with_context(
            || format!("cannot count identical rows in a temporary file in {:?}; set TMPDIR", env::temp_dir()),
        )?;
        Ok(batch)
    }
}

/// Parses the units of each of `files` on a thread, and passes each batch through `prepare_batch`.
fn start_reader(
    mut files: impl Iterator<Item = userseq_formats::Result<Units>> + Send + 'static,
    mut prepare_batch: impl FnMut(EventBatch) -> Result<EventBatch> + Send + 'static,
    progress: ProgressBar,
) -> Receiver<Result<EventBatch>> {
    let (sender, receiver) = mpsc::sync_channel(QUEUED_BATCH_COUNT);
    thread::spawn(move || {
        let mut forward_batches = |mut units: Units| -> Result<()> {
            while let Some(unit) = units.next().transpose()? {
                progress.inc(unit.byte_count());
                for batch in unit.read_batches() {
                    sender.send(Ok(prepare_batch(batch?)?))?;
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
    &Destination { client, dataset, is_from_file }: &Destination<'_>,
    batches: Receiver<Result<EventBatch>>,
    summary: &mut Summary,
    progress: ProgressBar,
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
    let mut has_warned = false;
    while let Some(body) = bodies.recv().await {
        let (body, batches) = body?;
        let commit = client.send_file_events(dataset, Format::Arrow.content_type(), body, None, is_from_file).await?;
        if let Some(warning) = commit.identity_warning.filter(|_| !std::mem::replace(&mut has_warned, true)) {
            print_warning(&warning);
        }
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
