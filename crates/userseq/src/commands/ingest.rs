//! `userseq ingest`.
//!
//! Invariant: the first copy of an event wins, so no stored event changes.
//!
//! Standard input is sent in live batches, one after another. Each holds the rows that arrived during the previous commit: a slow
//! stream is sent at once, and a fast one in large batches. So is a file whose ids decide which of its rows are new. Any other file
//! is one bulk load that keeps the stored events, and so has the checks of `userseq load` (`journal/ingested-files.md`).

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::{env, iter, thread};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use indicatif::ProgressBar;
use serde::Serialize;
use userseq_client::Client;
use userseq_client::wire::{DatasetDefinition, LoadCounts, LoadRequest, ReadReport};
use userseq_formats::{
    BatchGroup, Format, Input, ReadOptions, Units, assign_stream_ids, encode_live_body, open_inputs, read_stream,
};
use userseq_loader::Loader;
use userseq_model::{ConflictPolicy, Coverage, EventBatch, IdScheme, Schema};

use super::export::print_warning;
use crate::connection::{ClientArguments, find_schema, wait_until_visible};
use crate::inputs::{
    InputArguments, count_cores, extend_schema, parse_indexed_inputs, parse_inputs, start_input_bar,
    warn_of_absent_columns,
};
use crate::output::print_json;
use crate::progress::start_spinner;
use crate::render::format_count;
use crate::row_counts::RowCounts;
use crate::upload::{FileArguments, complete_load};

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
    /// The events. A file or directory is validated before any of it is committed; standard input is sent as it arrives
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
    /// The sequence of the last commit.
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
        let schema = find_schema(&client, &self.dataset).await?.with_context(|| {
            format!("dataset {:?} does not exist; `userseq load` or `userseq dataset put` creates it", self.dataset)
        })?;
        let options = self.input.create_read_options()?.adapt_to_schema(&schema);
        let summary = match self.reads_standard_input() {
            true => self.send_stream(&client, schema, &options).await?,
            false => self.send_files(&client, schema, &options).await?,
        };
        if let Some(sequence) = summary.sequence {
            wait_until_visible(&client, sequence).await;
        }
        print_json(&ReadReport { rounded_value_count: summary.rounded_value_count, outcome: summary })
    }

    fn reads_standard_input(&self) -> bool {
        self.file == Path::new("-")
    }

    async fn send_stream(&self, client: &Client, schema: Schema, options: &ReadOptions) -> Result<Summary> {
        ensure!(!self.add_columns, "--add-columns requires a file or a directory");
        let identity = client.get_dataset(&self.dataset).await?.identity;
        let units = read_stream("standard input", Box::new(std::io::stdin()), options, &schema)?;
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
        let batches = start_reader(units, prepare_batch, progress.clone());
        let summary = self.send_live_rows(client, batches, options, progress).await?;
        let describe_commits = || format!("{} events were committed", summary.event_count);
        options.check_stream_columns("standard input").with_context(describe_commits)?;
        Ok(summary)
    }

    async fn send_files(&self, client: &Client, mut schema: Schema, options: &ReadOptions) -> Result<Summary> {
        let inputs = open_inputs(std::slice::from_ref(&self.file), options)?;
        if self.add_columns {
            schema = extend_schema(schema, &inputs)?;
        }
        if self.needs_load(client, &inputs, &schema).await? {
            return self.load_files(client, inputs, &schema, options).await;
        }
        if self.add_columns {
            client.add_columns(&self.dataset, &DatasetDefinition::from_schema(&schema)).await?;
        }
        let progress = start_input_bar("Sending", &inputs);
        let mut parsed_batches = parse_inputs(inputs, schema, count_cores(), progress.clone());
        let (sender, batches) = mpsc::sync_channel(QUEUED_BATCH_COUNT);
        thread::spawn(move || parsed_batches.try_for_each(|batch| sender.send(batch).ok()));
        self.send_live_rows(client, batches, options, progress).await
    }

    /// Returns whether a row of `inputs` may repeat another one, or a stored event, under another id. If not, all rows are valid.
    async fn needs_load(&self, client: &Client, inputs: &[Input], schema: &Schema) -> Result<bool> {
        let identity = client.get_dataset(&self.dataset).await?.identity;
        let (mut coverage, progress) = (Coverage::default(), start_input_bar("Validating", inputs));
        let inputs = inputs.iter().map(Input::without_rejected_row_output).collect();
        for (_, batch) in parse_indexed_inputs(inputs, schema.clone(), count_cores(), progress.clone()) {
            coverage.merge(&Coverage::from_batches(&[batch?], &identity.key));
            if !coverage.has_common_id() {
                progress.finish_and_clear();
                return Ok(true);
            }
        }
        Ok(!identity.append
            && client.get_write_history(&self.dataset).await?.find_rows_ambiguous_with_file(&coverage).is_some())
    }

    async fn send_live_rows(
        &self,
        client: &Client,
        batches: Receiver<Result<EventBatch>>,
        options: &ReadOptions,
        progress: ProgressBar,
    ) -> Result<Summary> {
        let (mut summary, is_from_file) = (Summary::default(), !self.reads_standard_input());
        let outcome = send_batches(client, &self.dataset, is_from_file, batches, &mut summary, progress).await;
        self.input.report_rejected_rows(options)?;
        outcome.with_context(|| {
            format!("stopped after {} events; sending the same input again adds no duplicates", summary.event_count)
        })?;
        Ok(summary)
    }

    async fn load_files(
        &self,
        client: &Client,
        inputs: Vec<Input>,
        schema: &Schema,
        options: &ReadOptions,
    ) -> Result<Summary> {
        let (dataset, source) = (&self.dataset, FileArguments { files: vec![self.file.clone()], threads: None });
        let (part, definition) = (source.read_part(inputs, schema).await?, DatasetDefinition::from_schema(schema));
        let request = LoadRequest { dataset: Some(definition), keep_stored_events: true, ..LoadRequest::default() };
        let loader =
            Loader { client, dataset, load_id: client.begin_load_with(dataset, None, &request).await?.load_id };
        let upload = async {
            Ok(part.upload(&loader, 0, None, || self.input.report_rejected_rows(options)).await?.rounded_value_count)
        };
        let ReadReport { outcome: commit, rounded_value_count } =
            complete_load(&loader, ConflictPolicy::KeepFirst.into(), false, upload).await?;
        if let Some(LoadCounts { replaced_count: row_count @ 1.., .. }) = commit.counts {
            eprintln!(
                "note: {row_count} rows were dropped because their events are stored; `userseq load` replaces events"
            );
        }
        Ok(Summary {
            sequence: Some(commit.sequence),
            event_count: commit.event_count,
            conflict_count: commit.counts.map_or(0, |counts| counts.conflict_count),
            batch_count: 1,
            rounded_value_count,
        })
    }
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

/// Parses `units` on a thread, and passes each batch through `prepare_batch`.
fn start_reader(
    mut units: Units,
    mut prepare_batch: impl FnMut(EventBatch) -> Result<EventBatch> + Send + 'static,
    progress: ProgressBar,
) -> Receiver<Result<EventBatch>> {
    let (sender, receiver) = mpsc::sync_channel(QUEUED_BATCH_COUNT);
    thread::spawn(move || {
        let mut forward_batches = || -> Result<()> {
            while let Some(unit) = units.next().transpose()? {
                progress.inc(unit.byte_count());
                for batch in unit.read_batches() {
                    sender.send(Ok(prepare_batch(batch?)?))?;
                }
            }
            Ok(())
        };
        if let Err(error) = forward_batches() {
            // The receiver is gone only if the command has already failed.
            let _ = sender.send(Err(error));
        }
    });
    receiver
}

async fn send_batches(
    client: &Client,
    dataset: &str,
    is_from_file: bool,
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
        if batches.iter().all(EventBatch::is_empty) {
            continue;
        }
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
