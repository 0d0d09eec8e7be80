//! `userseq load-begin`, `load-add`, `load-commit` and `load-abort`: one bulk load from many processes.
//!
//! A load is named by its idempotency key, so that machines can agree on a name beforehand, such as the date.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use userseq_client::wire::{DatasetDefinition, Empty, Load, LoadRequest, ReadReport, parse_range};
use userseq_client::{Client, ClientError, generate_idempotency_key};
use userseq_formats::{ReadOptions, describe_null_words, open_inputs};
use userseq_loader::{Loader, get_fingerprint};
use userseq_model::ErrorCode;

use super::export::print_warning;
use super::replacement::ReplacementArguments;
use crate::connection::{ClientArguments, find_schema, wait_until_visible};
use crate::fingerprint::fingerprint_inputs;
use crate::inputs::{InputArguments, assign_types, has_untyped_property, infer_columns, infer_schema};
use crate::output::{print_json, print_outcome};
use crate::upload::{ConflictArguments, FileArguments, commit_load};

const EXAMPLE: &str = "Example:
  userseq load-begin ads --idempotency-key 2026-11-30
  userseq load-add ads --load 2026-11-30 --part 0 a.parquet     # on one machine
  userseq load-add ads --load 2026-11-30 --part 1 b.parquet     # on another
  userseq load-commit ads --load 2026-11-30 --parts 2";

#[derive(Args)]
#[command(after_help = EXAMPLE)]
pub struct BeginArguments {
    /// The name of the dataset
    dataset: String,
    /// Files from which to infer the properties of a missing dataset, or the types of unknown ones. They are not loaded
    #[arg(value_name = "FILE")]
    sample_files: Vec<PathBuf>,
    /// The name of the load. Repeating the command reports its progress [default: random]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    input: InputArguments,
    #[command(flatten)]
    replacement: ReplacementArguments,
}

impl BeginArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let client = arguments.create_writer()?;
        let replace = self.replacement.confirm_range(&self.input, &self.dataset)?.as_ref().map(Into::into);
        let mut request = LoadRequest { replace, ..LoadRequest::default() };
        if let Some(mut schema) = find_schema(&client, &self.dataset).await? {
            if !self.sample_files.is_empty() && has_untyped_property(&schema) {
                let inputs =
                    open_inputs(&self.sample_files, &self.input.create_read_options()?.adapt_to_schema(&schema))?;
                let inferred = infer_columns(&inputs, &schema)?;
                assign_types(&mut schema, &inferred);
                request.dataset = Some(DatasetDefinition::from_schema(&schema));
            }
        } else {
            ensure!(
                !self.sample_files.is_empty(),
                "dataset {:?} does not exist; pass a FILE to infer its properties from, or run `userseq dataset put`",
                self.dataset
            );
            let schema = infer_schema(&open_inputs(&self.sample_files, &self.input.create_read_options()?)?)?;
            request.dataset = Some(DatasetDefinition::from_schema(&schema));
        }
        let key = self.idempotency_key.unwrap_or_else(generate_idempotency_key);
        let load = client.begin_load_with(&self.dataset, Some(&key), &request).await?;
        ensure!(
            request.replace.is_some() || load.replaced_snapshot.is_none(),
            "load {key:?} replaces a time range; repeat its --replace-from and --replace-to, or use a new key"
        );
        print_json(&json!({"load": key, "finished_parts": load.finished_parts, "committed": load.committed}))
    }
}

/// The arguments that identify a load.
#[derive(Args)]
pub struct LoadName {
    /// The name of the dataset
    dataset: String,
    /// The name that load-begin printed
    #[arg(long = "load", alias = "idempotency-key", value_name = "KEY")]
    key: String,
}

impl LoadName {
    async fn open_load<'a>(&'a self, client: &'a Client) -> Result<(Loader<'a>, Load), ClientError> {
        let load = client.resume_load(&self.dataset, &self.key).await?;
        Ok((Loader { client, dataset: &self.dataset, load_id: load.load_id }, load))
    }
}

#[derive(Args)]
#[command(after_help = EXAMPLE)]
pub struct AddArguments {
    #[command(flatten)]
    name: LoadName,
    /// The number of the part. Lower parts come earlier in the input, and a finished part is never sent again
    #[arg(long, value_name = "N")]
    part: u32,
    #[command(flatten)]
    source: FileArguments,
    #[command(flatten)]
    input: InputArguments,
}

impl AddArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let client = arguments.create_writer()?;
        let (loader, load) = self.name.open_load(&client).await?;
        let replaced_range = load.replace.as_ref().map(|range| parse_range(Some(&range.from), Some(&range.to)));
        let options = ReadOptions { replaced_range: replaced_range.transpose()?, ..self.input.create_read_options()? };
        let mut schema = client.get_dataset(loader.dataset).await?.to_schema();
        for (name, property_type) in &load.properties {
            schema.add_property(name, *property_type)?;
        }
        schema.add_parse_settings(&load.parsing)?;
        let options = options.adapt_to_schema(&schema);
        let inputs = open_inputs(&self.source.files, &options)?;
        describe_null_words(&inputs, &schema)?.iter().for_each(|note| print_warning(note));
        let fingerprint = fingerprint_inputs(&inputs, &self.input)?;
        client.record_part_fingerprint(loader.dataset, loader.load_id, self.part, fingerprint).await?;
        if self.is_part_finished(&load, fingerprint)? {
            return print_json(&json!({"part": self.part, "already_finished": true}));
        }
        ensure!(load.committed.is_none(), "load {:?} is already committed", self.name.key);
        let null_directories = inputs.iter().flat_map(|input| input.list_null_directories());
        let null_directories = null_directories.filter(|(name, _)| schema.find_column(name).is_some()).collect();
        let part = self.source.read_part(inputs, &schema).await?;
        let ReadReport { outcome: mut staged_part, rounded_value_count } =
            part.stage(&loader, self.part, Some(fingerprint)).await?;
        self.input.report_rejected_rows(&options)?;
        staged_part.history.null_directories = null_directories;
        loader.finish_part(self.part, &staged_part).await?;
        // The first attempt to finish counts, and that of another process may have had other files.
        let (_, load) = self.name.open_load(&client).await?;
        ensure!(self.is_part_finished(&load, fingerprint)?, "load {:?} was discarded and begun again", self.name.key);
        let outcome =
            json!({"part": self.part, "already_finished": false, "event_count": staged_part.totals.event_count});
        print_json(&ReadReport { outcome, rounded_value_count })
    }

    /// Fails if the part is finished with input that has another `fingerprint`.
    fn is_part_finished(&self, load: &Load, fingerprint: u64) -> Result<bool> {
        let Ok(index) = load.finished_parts.binary_search(&self.part) else { return Ok(false) };
        ensure!(
            fingerprint as u32 == get_fingerprint(load.finished_attempts[index]),
            "part {} of load {:?} is finished with other files or options; use another --part",
            self.part,
            self.name.key
        );
        Ok(true)
    }
}

#[derive(Args)]
#[command(after_help = EXAMPLE)]
pub struct CommitArguments {
    #[command(flatten)]
    name: LoadName,
    /// The number of parts. Nothing is committed unless exactly this many are finished
    #[arg(long = "parts", value_name = "COUNT")]
    part_count: usize,
    #[command(flatten)]
    conflicts: ConflictArguments,
}

impl CommitArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let client = arguments.create_writer()?;
        let (loader, Load { finished_parts, .. }) = self.name.open_load(&client).await?;
        ensure!(
            finished_parts.len() == self.part_count,
            "expected {} parts in load {:?}, but the finished ones are {finished_parts:?}",
            self.part_count,
            self.name.key
        );
        let commit = commit_load(&loader, self.conflicts.into()).await?;
        wait_until_visible(&client, commit.sequence).await;
        print_json(&commit)
    }
}

pub async fn abort_load(name: &LoadName, arguments: &ClientArguments) -> Result<()> {
    let client = arguments.create_writer()?;
    let (loader, load) = match name.open_load(&client).await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => {
            return print_outcome(arguments.format, &Empty {}, "There is no such load to discard.");
        }
        outcome => outcome?,
    };
    ensure!(load.committed.is_none(), "load {:?} is already committed", name.key);
    loader.abort().await?;
    print_outcome(arguments.format, &Empty {}, "Discarded the load.")
}
