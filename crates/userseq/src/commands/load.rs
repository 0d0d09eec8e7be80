//! `userseq load`.

use std::ops::Range;

use anyhow::{Result, ensure};
use clap::Args;
use userseq_client::Client;
use userseq_client::wire::{DatasetDefinition, LoadCommit, LoadRequest, ReadReport};
use userseq_formats::{Input, ReadOptions, check_inputs, describe_null_words, open_inputs};
use userseq_loader::Loader;
use userseq_model::{EventSelection, Schema, Timestamp};

use super::export::print_warning;
use super::load_objects::{ObjectLoad, find_object_urls};
use super::replacement::{LoadOpener, ReplacementArguments};
use crate::connection::{ClientArguments, find_schema, ignore_not_found, wait_until_visible};
use crate::declaration::DeclarationArguments;
use crate::fingerprint::fingerprint_inputs;
use crate::inputs::{InputArguments, extend_schema, infer_schema};
use crate::output::{OutputFormat, print_json, print_text};
use crate::progress::start_spinner;
use crate::render::escape_text;
use crate::selection::count_selected_events;
use crate::upload::{ConflictArguments, FileArguments, complete_load};

#[derive(Args)]
#[command(
    after_help = "FILE may be s3://BUCKET/KEY or a prefix, which the nodes read themselves, --threads objects each."
)]
pub struct LoadArguments {
    /// The name of the dataset. If it is missing, its properties are inferred from the files
    dataset: String,
    #[command(flatten)]
    source: FileArguments,
    /// Repeating the command with the same key returns the first commit instead of loading again
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Only show the columns and any invalid or conflicting rows. With --url, the files are checked against the dataset,
    /// and the events that --replace-from would delete are counted, which needs a quorum
    #[arg(long)]
    dry_run: bool,
    /// Add the columns that an existing dataset lacks to it
    #[arg(long)]
    add_columns: bool,
    /// The event types that come first among events with one timestamp, if the load creates the dataset
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    event_order: Option<Vec<String>>,
    #[command(flatten)]
    conflicts: ConflictArguments,
    #[command(flatten)]
    declaration: DeclarationArguments,
    #[command(flatten)]
    input: InputArguments,
    #[command(flatten)]
    replacement: ReplacementArguments,
}

impl LoadArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let object_urls = find_object_urls(&self.source.files)?;
        if self.dry_run {
            ensure!(object_urls.is_none(), "--dry-run requires local files");
            return self.check_files(arguments).await;
        }
        let replaced_range = self.replacement.confirm_range(&self.input, &self.dataset)?;
        let client = arguments.create_writer()?;
        ensure!(object_urls.is_none() || !self.input.has_rejected_rows(), "--rejected-rows requires local files");
        let opener = LoadOpener::start(&client, &self.dataset, replaced_range.as_ref().map(Into::into)).await?;
        let commit = match object_urls {
            Some(urls) => {
                let load = ObjectLoad {
                    dataset: &self.dataset,
                    urls: &urls,
                    settings: self.input.describe_settings(),
                    idempotency_key: self.idempotency_key.as_deref(),
                    commit_options: self.conflicts.into(),
                    objects_per_node: self.source.threads.map(usize::from),
                    opener: &opener,
                    adds_columns: self.add_columns,
                    event_order: self.event_order.clone(),
                    identity: self.declaration.to_change(),
                };
                load.run(&client, arguments).await
            }
            None => self.load_files(&client, &opener, replaced_range).await,
        };
        opener.close().await;
        let commit = commit?;
        wait_until_visible(&client, commit.outcome.sequence).await;
        print_json(&commit)
    }

    /// Returns the schema that the dataset has after the load.
    fn choose_schema(&self, existing_schema: Option<Schema>, inputs: &[Input]) -> Result<Schema> {
        let mut schema = match existing_schema {
            Some(schema) if self.add_columns => extend_schema(schema, inputs)?,
            Some(schema) => {
                describe_null_words(inputs, &schema)?.iter().for_each(|note| print_warning(note));
                schema
            }
            None => infer_schema(inputs)?,
        };
        schema.event_order = self.event_order.clone().unwrap_or(schema.event_order);
        Ok(schema)
    }

    async fn load_files(
        &self,
        client: &Client,
        opener: &LoadOpener<'_>,
        replaced_range: Option<Range<Timestamp>>,
    ) -> Result<ReadReport<LoadCommit>> {
        let options = ReadOptions { replaced_range, ..self.input.create_read_options()? };
        let existing_schema = find_schema(client, &self.dataset).await?;
        let options = existing_schema.iter().fold(options, ReadOptions::adapt_to_schema);
        let inputs = open_inputs(&self.source.files, &options)?;
        let schema = self.choose_schema(existing_schema.clone(), &inputs)?;
        let fingerprint = self.idempotency_key.as_ref().map(|_| fingerprint_inputs(&inputs, &self.input));
        let fingerprint = fingerprint.transpose()?;
        let identity = match existing_schema {
            Some(_) => self.declaration.to_change(),
            None => self.declaration.to_first_change(&inputs, &schema)?,
        };
        let part = self.source.read_part(inputs, &schema).await?;
        let mut definition = DatasetDefinition::from_schema(&schema);
        definition.event_order = self.event_order.clone().or(definition.event_order);
        definition.identity = identity;
        let dataset =
            (existing_schema.as_ref() != Some(&schema) || !definition.identity.is_empty()).then_some(definition);
        let request = LoadRequest { dataset, fingerprint, ..LoadRequest::default() };
        let load = opener.begin_load(self.idempotency_key.as_deref(), request).await?;
        if let Some(commit) = load.committed {
            return Ok(ReadReport { outcome: commit, rounded_value_count: 0 });
        }
        let loader = Loader { client, dataset: &self.dataset, load_id: load.load_id };
        let upload = part.upload(&loader, 0, fingerprint, || self.input.report_rejected_rows(&options));
        complete_load(&loader, self.conflicts.into(), false, async { Ok(upload.await?.rounded_value_count) }).await
    }

    async fn check_files(&self, arguments: &ClientArguments) -> Result<()> {
        let replaced_range = self.replacement.parse_range(&self.input)?;
        let options = ReadOptions { replaced_range: replaced_range.clone(), ..self.input.create_read_options()? };
        let client = arguments.get_urls().is_ok().then(|| arguments.create_reader()).transpose()?;
        let dataset = match &client {
            // This moves the client to a node with a quorum, which then counts the replaced events.
            Some(client) if replaced_range.is_some() => ignore_not_found(client.get_dataset(&self.dataset).await)?,
            Some(client) => ignore_not_found(client.get_dataset_allowing_stale(&self.dataset).await)?,
            None => None,
        };
        let schema = dataset.as_ref().map(|dataset| dataset.to_schema());
        let key = self.declaration.to_change().key.or(dataset.map(|dataset| dataset.identity.key)).unwrap_or_default();
        let inputs = open_inputs(&self.source.files, &schema.iter().fold(options, ReadOptions::adapt_to_schema))?;
        let schema = schema.map(|schema| self.choose_schema(Some(schema), &inputs)).transpose()?;
        let spinner = start_spinner("Checking");
        let mut report = check_inputs(&inputs, schema.as_ref(), &key, self.conflicts.on_conflict)?;
        if let Some(range) = replaced_range {
            let (client, selection) = (
                client.map_or_else(|| arguments.create_reader(), Ok)?,
                EventSelection::new(range, None, &Schema::default())?,
            );
            report.deleted_event_count = Some(match schema {
                Some(_) => count_selected_events(&client, &self.dataset, &selection).await?,
                None => 0,
            });
        }
        drop(spinner);
        match arguments.format {
            OutputFormat::Json => print_json(&report)?,
            OutputFormat::Table => {
                print_text(report.to_string().lines().map(|line| escape_text(line) + "\n").collect::<String>())?;
            }
        }
        ensure!(report.problem_count == 0, "the files have {} problems", report.problem_count);
        Ok(())
    }
}
