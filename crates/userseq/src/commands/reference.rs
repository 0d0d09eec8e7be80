//! `userseq reference`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde::Deserialize;
use userseq_client::wire::{DatasetDefinition, DeletionRequest, TableDefinition};
use userseq_formats::{Input, ReadOptions, assign_batch_ids, open_inputs};
use userseq_model::query::Scope;
use userseq_model::{
    DeclaredKey, EventBatch, IdScheme, MIN_TIMESTAMP, Query, QueryResponse, QueryStats, Schema, Timestamp,
    parse_timestamp,
};
use userseq_reference::{Commit, CommitKind, Dataset, TableContent, is_response_open};

use super::query::read_query;
use crate::inputs::{
    InputArguments, count_cores, infer_schema, parse_inputs, parse_load_inputs, read_text_file, start_input_bar,
};
use crate::output::{OutputFormat, print_json, print_text};
use crate::progress::start_spinner;
use crate::render::render_response;

const COMMITS_HELP: &str = r#"The file of --commits lists commits in order; paths are relative to it, and sequences default to 1, 2, ...:
  [{"kind": "bulk", "files": ["monday.parquet"]}, {"kind": "live", "files": ["batch.ndjson"], "sequence": 7},
   {"kind": "deletion", "deletion": {"user_ids": ["42"]}}]
A query's "snapshot" then selects the commits up to that sequence."#;

#[derive(Args)]
#[command(after_help = COMMITS_HELP)]
pub struct ReferenceArguments {
    /// A file with the query as JSON, - for standard input, or the JSON itself
    query_file: PathBuf,
    /// The events, read as one bulk load. They must fit in memory
    #[arg(value_name = "FILE", required_unless_present = "commits", conflicts_with = "commits")]
    files: Vec<PathBuf>,
    /// Replay a JSON list of live and bulk commits instead
    #[arg(long, value_name = "FILE")]
    commits: Option<PathBuf>,
    /// A table for the query, which precedes all commits. KEY is a property, or user_id. Repeatable. Its file takes
    /// --date-order, --decimal-separator and --float-labels only if it is invalid without them
    #[arg(long, value_name = "NAME=KEY=FILE")]
    table: Vec<String>,
    /// The dataset's definition, as JSON with `properties`, `event_order` and `identity` [default: inferred from the events]
    #[arg(long, value_name = "FILE")]
    schema: Option<PathBuf>,
    /// The time of the commits, in RFC 3339. It is `now` in the query, and later events do not advance `complete_until` [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    watermark: Option<Timestamp>,
    /// Show every row and period of a long table
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    input: InputArguments,
}

/// An entry of the list of commits.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CommitEntry {
    kind: EntryKind,
    #[serde(default)]
    files: Vec<PathBuf>,
    /// What an entry of the kind `deletion` removes.
    deletion: Option<DeletionRequest>,
    sequence: Option<u64>,
    /// The key of a live batch, which distinguishes it from one with the same rows.
    idempotency_key: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum EntryKind {
    Live,
    Bulk,
    Deletion,
}

impl ReferenceArguments {
    pub fn run(self, format: OutputFormat) -> Result<()> {
        let query_json = read_query(&self.query_file)?;
        let entries = match &self.commits {
            Some(path) => read_commit_entries(path)?,
            None => vec![CommitEntry {
                kind: EntryKind::Bulk,
                files: self.files,
                deletion: None,
                sequence: None,
                idempotency_key: None,
            }],
        };
        let (declared_schema, key) = self.schema.as_deref().map(read_definition).transpose()?.unzip();
        let options = declared_schema.iter().fold(self.input.create_read_options()?, ReadOptions::adapt_to_schema);
        let inputs = entries.iter().map(|entry| open_inputs(&entry.files, &options)).collect::<Result<Vec<_>, _>>()?;
        let mut schema = declared_schema.map_or_else(|| infer_schema(&inputs.concat()), Ok)?;
        let contents =
            self.table.iter().map(|argument| read_table(argument, &schema, &options)).collect::<Result<Vec<_>>>()?;
        let tables = Vec::from_iter(contents.iter().map(|content| content.table.clone()));
        let watermark = self.watermark.unwrap_or_else(|| jiff::Timestamp::now().as_microsecond());
        let parse_query = |schema: &Schema| {
            Query::parse_in_scope(&query_json, Scope { schema, tables: &tables, now: Some(watermark) })
        };
        // A mistake in the query shows before the files are read, which may widen the types.
        parse_query(&schema)?;
        let mut commits = read_commits(&entries, inputs, &schema)?;
        widen_columns(&mut schema, &mut commits)?;
        let query = parse_query(&schema)?;
        let first_commits = contents.into_iter().map(CommitKind::Table).chain(key.map(CommitKind::Key));
        commits.splice(..0, first_commits.map(|kind| Commit { sequence: 0, kind, batches: Vec::new() }));
        self.input.report_rejected_rows(&options)?;
        let response = answer_query(&query, &schema, &commits, watermark)?;
        match format {
            OutputFormat::Json => print_json(&response),
            OutputFormat::Table => print_text(render_response(&query, &response, self.full)),
        }
    }
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text_file(path)?).with_context(|| format!("cannot parse {}", path.display()))
}

fn read_commit_entries(path: &Path) -> Result<Vec<CommitEntry>> {
    let mut entries: Vec<CommitEntry> = read_json(path)?;
    for file in entries.iter_mut().flat_map(|entry| &mut entry.files) {
        *file = path.parent().unwrap_or(path).join(&file);
    }
    Ok(entries)
}

fn read_definition(path: &Path) -> Result<(Schema, DeclaredKey)> {
    let DatasetDefinition { properties, event_order, parsing, identity } = read_json(path)?;
    let mut schema = Schema::with_properties(properties.iter().map(|(name, kind)| (name.as_str(), *kind)))?;
    schema.event_order = event_order.unwrap_or(schema.event_order);
    schema.add_parse_settings(&parsing)?;
    let key = identity.key.unwrap_or_default();
    key.get_names().iter().try_for_each(|name| schema.require_property(name).map(drop))?;
    Ok((schema, key))
}

/// Reads the table that a value of `--table` names.
fn read_table(argument: &str, event_schema: &Schema, event_options: &ReadOptions) -> Result<TableContent> {
    let [name, key, path] = argument.splitn(3, '=').collect::<Vec<_>>()[..] else {
        bail!("--table: expected NAME=KEY=FILE, found {argument:?}");
    };
    let options = ReadOptions::default().adapt_to_table(key, event_schema);
    match read_table_file(name, key, path, &options) {
        // `event_options` describe other files, so they apply only to a table that is invalid without them. A pipe cannot be reread.
        Err(_) if Path::new(path).is_file() => {
            let ReadOptions { parsing, .. } = *event_options;
            read_table_file(name, key, path, &ReadOptions { parsing, ..options })
        }
        outcome => outcome,
    }
}

/// Of two rows with one key, the first counts.
fn read_table_file(name: &str, key: &str, path: &str, options: &ReadOptions) -> Result<TableContent> {
    let inputs = open_inputs(&[path.into()], options)?;
    let (mut schema, progress) = (infer_schema(&inputs)?, start_input_bar("Reading", &inputs));
    let batches = parse_inputs(inputs, schema.clone(), count_cores(), progress.clone()).collect::<Result<_>>()?;
    progress.finish_and_clear();
    let (mut commits, mut rows) = ([Commit { sequence: 0, kind: CommitKind::Bulk, batches }], BTreeMap::new());
    widen_columns(&mut schema, &mut commits)?;
    for row in commits[0].batches.iter().flat_map(EventBatch::iter_events) {
        rows.entry(row.user_id.as_id().to_string()).or_insert(row.properties);
    }
    Ok(TableContent { table: TableDefinition::new(name, key, &schema.properties).to_table().into(), rows })
}

/// Reads the events of each entry. `inputs` holds the opened files of each.
fn read_commits(entries: &[CommitEntry], inputs: Vec<Vec<Input>>, schema: &Schema) -> Result<Vec<Commit>> {
    let progress = start_input_bar("Reading", &inputs.concat());
    let mut commits: Vec<Commit> = Vec::new();
    for (entry, entry_inputs) in entries.iter().zip(inputs) {
        let previous_sequence = commits.last().map_or(0, |commit| commit.sequence);
        let sequence = entry.sequence.unwrap_or(previous_sequence.saturating_add(1));
        ensure!(sequence > previous_sequence, "sequences must increase, but {sequence} follows {previous_sequence}");
        let mut batches: Vec<_> = match entry.kind {
            EntryKind::Bulk => {
                parse_load_inputs(entry_inputs, schema.clone(), count_cores(), progress.clone()).collect()
            }
            _ => parse_inputs(entry_inputs, schema.clone(), count_cores(), progress.clone()).collect::<Result<_>>(),
        }?;
        assign_batch_ids(&mut batches, entry.idempotency_key.as_deref(), (&IdScheme::default(), schema));
        let kind = match (&entry.kind, entry.deletion.clone(), entry.files.is_empty()) {
            (EntryKind::Live, None, _) => CommitKind::Live,
            (EntryKind::Bulk, None, _) => CommitKind::Bulk,
            (EntryKind::Deletion, Some(request), true) => CommitKind::Deletion(request.into_filter(schema)?),
            _ => bail!("commit {sequence}: the kind \"deletion\" takes the field deletion, and the others take files"),
        };
        commits.push(Commit { sequence, kind, batches });
    }
    progress.finish_and_clear();
    Ok(commits)
}

/// Gives each property one type in `schema` and in all of `commits`.
fn widen_columns(schema: &mut Schema, commits: &mut [Commit]) -> Result<()> {
    schema.widen(commits.iter().flat_map(|commit| &commit.batches).flat_map(EventBatch::iter_properties))?;
    for (name, column) in
        commits.iter_mut().flat_map(|commit| &mut commit.batches).flat_map(|batch| &mut batch.properties)
    {
        if let Cow::Owned(widened) = column.widen(schema.require_property(name)?.1) {
            *column = widened;
        }
    }
    Ok(())
}

fn answer_query(query: &Query, schema: &Schema, commits: &[Commit], watermark: Timestamp) -> Result<QueryResponse> {
    let _spinner = start_spinner("Running the query");
    let start_time = Instant::now();
    let dataset = Dataset::replay(schema, commits);
    let snapshot = query.snapshot.unwrap_or_else(|| commits.last().map_or(0, |commit| commit.sequence));
    let batches = commits.iter().filter(|commit| commit.sequence <= snapshot).flat_map(|commit| &commit.batches);
    let complete_until = EventBatch::find_latest_timestamp(batches, watermark);
    let result = dataset.run_query(query, snapshot, complete_until.unwrap_or(MIN_TIMESTAMP))?;
    let event_types = dataset.list_event_types(snapshot);
    let named_types = query.list_matchers().into_iter().flat_map(|matcher| matcher.event_types.iter().flatten());
    let unknown_types: std::collections::BTreeSet<_> =
        named_types.filter(|name| !event_types.contains(name.as_str())).collect();
    Ok(QueryResponse {
        snapshot,
        watermark,
        complete_until,
        open: is_response_open(query, complete_until.unwrap_or(MIN_TIMESTAMP)),
        lag_seconds: 0.0,
        result,
        warnings: unknown_types.iter().map(|name| format!("no event has the type {name:?}")).collect(),
        stats: QueryStats {
            elapsed_seconds: start_time.elapsed().as_secs_f64(),
            event_count: dataset.count_events(snapshot),
            ..QueryStats::default()
        },
    })
}
