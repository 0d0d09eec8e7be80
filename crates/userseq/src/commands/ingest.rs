//! `userseq ingest`.
//!
//! Invariant: the first copy of an event wins, so no stored event changes.
//!
//! Standard input is sent in live batches, one after another. Each holds the rows that arrived during the previous commit: a slow
//! stream is sent at once, and a fast one in large batches. Files are sent by the module [`files`].

mod files;

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::{env, iter, thread};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use indicatif::ProgressBar;
use serde::Serialize;
use userseq_client::Client;
use userseq_client::wire::{Commit, ReadReport};
use userseq_formats::{BatchGroup, Format, ReadOptions, Units, assign_stream_ids, encode_live_body, read_stream};
use userseq_model::{DeclaredKey, EventBatch, IdScheme, Schema};

use super::export::print_warning;
use crate::connection::{ClientArguments, find_schema, wait_until_visible};
use crate::feed_scheme::FeedScheme;
use crate::inputs::{InputArguments, warn_of_absent_columns};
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
    /// The events. A file or directory is committed whole or not at all; standard input is sent as it arrives
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Add the columns of the file that the dataset lacks to it
    #[arg(long)]
    add_columns: bool,
    /// Commit a file that was written before as other users, timestamps or event types, and keep those events too
    #[arg(long)]
    allow_reread: bool,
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
    #[serde(skip)]
    has_warned: bool,
}

impl Summary {
    /// Adds the `commit` of the live `batches`, and prints the first warning.
    fn add_batch(&mut self, commit: Commit, batches: &[EventBatch]) {
        if let Some(warning) = commit.identity_warning.filter(|_| !std::mem::replace(&mut self.has_warned, true)) {
            print_warning(&warning);
        }
        self.sequence = Some(commit.sequence);
        self.event_count += commit.event_count;
        self.conflict_count += commit.conflict_count;
        self.batch_count += 1;
        self.rounded_value_count += EventBatch::count_rounded_values(batches);
    }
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
        ensure!(!self.allow_reread, "--allow-reread requires a file or a directory");
        let identity = client.get_dataset(&self.dataset).await?.identity;
        let units = read_stream("standard input", Box::new(std::io::stdin()), options, &schema)?;
        let progress = start_spinner("Sending");
        let scheme = FeedScheme::fetch(client, &self.dataset).await?;
        let (first_schema, key) = (schema.clone(), identity.key.clone());
        let (mut assign_ids, mut unchecked_options) =
            (create_id_generator(scheme.scheme.clone(), schema.clone()), Some(options.clone()));
        let (dataset, parse_options) = (self.dataset.clone(), options.parsing);
        let prepare_batch = move |batch| {
            unchecked_options.take().inspect(|options| warn_of_absent_columns(options, "standard input"));
            parse_options.check_live_rows((&dataset, &identity), &schema.parsing, std::slice::from_ref(&batch))?;
            assign_ids(batch)
        };
        let batches = start_reader(units, prepare_batch, progress.clone());
        let mut summary = Summary::default();
        let outcome =
            send_batches(client, &self.dataset, (scheme, &first_schema, &key), batches, &mut summary, progress).await;
        self.input.report_rejected_rows(options)?;
        outcome.with_context(|| {
            format!("stopped after {} events; sending the same input again adds no duplicates", summary.event_count)
        })?;
        let describe_commits = || format!("{} events were committed", summary.event_count);
        options.check_stream_columns("standard input").with_context(describe_commits)?;
        Ok(summary)
    }
}

/// Returns the function that generates the missing ids of each batch of a stream. A row has the id of one of another stream
/// only if both streams begin with the same row. Without `append`, the replicas compare the values of the others.
fn create_id_generator(scheme: IdScheme, schema: Schema) -> impl FnMut(EventBatch) -> Result<EventBatch> {
    let (mut row_counts, mut first_hash) = (RowCounts::new(MAX_STREAM_MEMORY_ROW_COUNT), None);
    move |mut batch| {
        let get_salt = |hash, timestamp| {
            let salt = *first_hash.get_or_insert(hash);
            if scheme.omits_stream_salt(timestamp) { 0 } else { salt }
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
    (mut scheme, schema, key): (FeedScheme, &Schema, &DeclaredKey),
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
    while let Some(body) = bodies.recv().await {
        let (body, batches) = body?;
        if batches.iter().all(EventBatch::is_empty) {
            continue;
        }
        ensure!(
            !scheme.refresh((client, dataset), &batches, (schema, key)).await?,
            "a restore or the load of an export has changed how dataset {dataset:?} identifies rows without an event_id"
        );
        let commit = client.send_events(dataset, Format::Arrow.content_type(), body, None).await?;
        scheme.record_commit(&batches, key);
        summary.add_batch(commit, &batches);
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
