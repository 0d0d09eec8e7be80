//! Turns files into one part of a bulk load.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use userseq_client::ClientError;
use userseq_client::wire::{CommitOptions, FinishedPart, LoadCommit, LoadCounts, ReadReport};
use userseq_formats::{Input, ReadOptions};
use userseq_loader::{Loader, StagedPart, draw_attempt, group_into_slices};
use userseq_model::{ConflictPolicy, ErrorCode, EventBatch, IdScheme, Schema, prepare_standalone_rows};

use crate::inputs::{count_cores, parse_load_inputs, start_input_bar};
use crate::progress::start_spinner;
use crate::render::escape_text;
use crate::render::format_count;
use crate::signals::TerminationSignals;

pub const ABORT_TIMEOUT: Duration = Duration::from_secs(3);
/// More threads only take more memory, unless the cluster is far larger than the loader (`journal/load-pipeline.md`).
const MAX_DEFAULT_THREAD_COUNT: usize = 8;

/// The files of a load or of one part.
#[derive(Args)]
pub struct FileArguments {
    /// Parquet, Arrow, CSV or NDJSON files, optionally compressed with gzip or zstd, or directories of them; - is
    /// standard input. Of two copies of an event, the earlier one wins
    #[arg(value_name = "FILE", required = true)]
    pub files: Vec<PathBuf>,
    /// The number of slices parsed and sent at a time; each takes about 300 MB [default: the cores, up to 8]
    #[arg(long, value_name = "T")]
    pub threads: Option<NonZeroUsize>,
}

/// Files that are being parsed.
pub struct Part {
    groups: BoxStream<'static, Result<Vec<EventBatch>>>,
    concurrency: usize,
    progress: ProgressBar,
    /// The scheme of the generated ids that the files have, if they are an export.
    pub id_scheme: Option<IdScheme>,
}

/// Returns the number of slices that are parsed and sent at a time.
pub fn choose_concurrency(thread_count: Option<NonZeroUsize>) -> usize {
    thread_count.map_or_else(|| count_cores().min(MAX_DEFAULT_THREAD_COUNT), usize::from)
}

/// Returns the scheme of the generated ids of `inputs`, if any is an export. A later export may have a wider one.
pub fn read_id_scheme(inputs: &[Input]) -> Result<Option<IdScheme>> {
    let mut merged_scheme: Option<IdScheme> = None;
    for input in inputs {
        if let Some(scheme) = input.read_id_scheme()? {
            merged_scheme.get_or_insert_default().merge(&scheme);
        }
    }
    Ok(merged_scheme)
}

impl FileArguments {
    /// Starts to parse `inputs`, and returns once the first slice is valid. Most mistakes show in the first rows, so
    /// they are reported before the cluster does any work.
    pub async fn read_part(&self, inputs: Vec<Input>, schema: &Schema) -> Result<Part> {
        let (progress, id_scheme) = (start_input_bar("Loading", &inputs), read_id_scheme(&inputs)?);
        let batches = parse_load_inputs(inputs, schema.clone(), choose_concurrency(self.threads), progress.clone());
        Ok(Part { id_scheme, ..Part::start(batches, self.threads, progress).await? })
    }

    /// Like [`Self::read_part`], but reads all rows first, since they decide the columns that it returns.
    pub async fn read_standalone_table(
        &self,
        inputs: Vec<Input>,
        schema: Schema,
        options: &ReadOptions,
    ) -> Result<(Schema, Part)> {
        let progress = start_input_bar("Loading", &inputs);
        let batches = parse_load_inputs(inputs, schema.clone(), choose_concurrency(self.threads), progress.clone());
        let mut batches = batches.collect::<Result<Vec<_>>>()?;
        let schema = prepare_standalone_rows(&schema, &mut batches, &options.midnight_zones.lock())?;
        Ok((schema, Part::start(batches.into_iter().map(Ok), self.threads, progress).await?))
    }
}

impl Part {
    /// Reads `batches` until they fill a slice or end.
    pub async fn start(
        batches: impl Iterator<Item = Result<EventBatch>> + Send + 'static,
        thread_count: Option<NonZeroUsize>,
        progress: ProgressBar,
    ) -> Result<Self> {
        let mut groups = group_into_slices(batches).fuse().boxed();
        let first_group = groups.next().await.transpose()?;
        let concurrency = choose_concurrency(thread_count);
        Ok(Self {
            groups: stream::iter(first_group.map(Ok)).chain(groups).boxed(),
            concurrency,
            progress,
            id_scheme: None,
        })
    }

    /// Stages every slice and then, if `before_finishing` succeeds, adds them to the load as part `number`.
    pub async fn upload(
        self,
        loader: &Loader<'_>,
        number: u32,
        fingerprint: Option<u64>,
        before_finishing: impl FnOnce() -> Result<()>,
    ) -> Result<ReadReport<FinishedPart>> {
        let ReadReport { outcome: staged_part, rounded_value_count } = self.stage(loader, number, fingerprint).await?;
        before_finishing()?;
        loader.finish_part(number, &staged_part).await?;
        Ok(ReadReport { outcome: staged_part.totals, rounded_value_count })
    }

    /// Stages every slice as part `number`.
    pub async fn stage(
        self,
        loader: &Loader<'_>,
        number: u32,
        fingerprint: Option<u64>,
    ) -> Result<ReadReport<StagedPart>> {
        let report_progress = |event_count| self.progress.set_message(format!("{} events", format_count(event_count)));
        let mut rounded_value_count = 0;
        let groups = self.groups.inspect_ok(|batches| rounded_value_count += EventBatch::count_rounded_values(batches));
        let staged_part = loader
            .stage_part(
                number,
                draw_attempt(fingerprint.map(|bits| bits as u32)),
                groups,
                self.concurrency,
                report_progress,
            )
            .await;
        self.progress.finish_and_clear();
        let mut staged_part = staged_part?;
        staged_part.history.id_scheme = self.id_scheme.map(Box::new);
        Ok(ReadReport { outcome: staged_part, rounded_value_count })
    }
}

/// What a load does with rows that contradict earlier rows.
#[derive(Args, Clone, Copy)]
pub struct ConflictArguments {
    /// What to do if over 1% of an event type's rows have the user_id, timestamp and event_id or key of an earlier
    /// row but other values: commit nothing, or drop them
    #[arg(long, value_name = "fail|keep-first", default_value = "fail")]
    pub on_conflict: ConflictPolicy,
    /// Commit a file that was loaded before as other users, timestamps or event types, and keep those events too.
    /// If it has rows without an id or key, it must then replace no event
    #[arg(long)]
    allow_reread: bool,
}

impl From<ConflictArguments> for CommitOptions {
    fn from(ConflictArguments { on_conflict, allow_reread }: ConflictArguments) -> Self {
        Self { on_conflict, allows_reread: allow_reread, ..Self::default() }
    }
}

/// Commits a load once `upload` has finished its parts and counted their rounded values. If that fails or is
/// interrupted, the load is aborted, unless the failure is temporary and the load `is_resumable`. A refused commit
/// aborts it too.
pub async fn complete_load(
    loader: &Loader<'_>,
    options: CommitOptions,
    is_resumable: bool,
    upload: impl Future<Output = Result<u64>>,
) -> Result<ReadReport<LoadCommit>> {
    // If the cluster is unreachable, it discards the load by itself once the load has been idle.
    let abort = async || _ = tokio::time::timeout(ABORT_TIMEOUT, loader.abort()).await;
    let mut signals = TerminationSignals::install()?;
    let mut outcome = signals.run_interruptibly(upload).await;
    if is_resumable && outcome.as_ref().is_err_and(|error| error.downcast_ref().is_some_and(ClientError::is_retryable))
    {
        outcome = outcome.context("the finished parts stay; repeat the command to resume");
    } else if outcome.is_err() {
        abort().await;
    }
    let rounded_value_count = outcome?;
    let outcome = signals.run_interruptibly(commit_load(loader, options)).await;
    if outcome.as_ref().is_err_and(|error| error.downcast_ref().is_some_and(is_refusal)) {
        abort().await;
    }
    Ok(ReadReport { outcome: outcome?, rounded_value_count })
}

/// Commits the finished parts of a load.
pub async fn commit_load(loader: &Loader<'_>, options: CommitOptions) -> Result<LoadCommit> {
    let spinner = start_spinner("Committing");
    let commit = match loader.commit(options).await {
        Err(error) if is_refusal(&error) => Err(error).context("nothing was committed")?,
        outcome => outcome.context("the load may or may not be committed; repeating the command adds no duplicates")?,
    };
    drop(spinner);
    if let Some(LoadCounts { conflict_count, conflict: Some(conflict), .. }) = &commit.counts {
        eprintln!("warning: {conflict_count} conflicting rows were dropped; for example, {}", escape_text(conflict));
    }
    Ok(commit)
}

fn is_refusal(error: &ClientError) -> bool {
    matches!(error.code(), Some(ErrorCode::Conflict | ErrorCode::AmbiguousIdentity))
}
