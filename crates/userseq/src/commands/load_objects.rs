//! `userseq load` of `s3://` locations. The nodes read the objects; this process only assigns them.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use userseq_client::Client;
use userseq_client::wire::{
    CommitOptions, DatasetDefinition, IdentityChange, Load, LoadCommit, LoadRequest, ObjectInput, ReadReport,
    ReadSettings,
};
use userseq_formats::{Input, ReadOptions, extend_schema};
use userseq_loader::Loader;
use userseq_model::{ErrorCode, Schema};
use userseq_s3::S3Url;

use super::export::print_warning;
use super::replacement::LoadOpener;
use crate::connection::{ClientArguments, find_schema};
use crate::fingerprint::fingerprint_value;
use crate::inputs::{assign_types, has_untyped_property};
use crate::progress::start_bar;
use crate::upload::complete_load;

/// Each node limits itself further, by its threads and memory.
const DEFAULT_OBJECTS_PER_NODE: usize = 4;

/// Returns `files` as S3 URLs, or `None` if they are local.
pub fn find_object_urls(files: &[PathBuf]) -> Result<Option<Vec<&str>>> {
    let urls: Vec<&str> =
        files.iter().filter_map(|file| file.to_str()).filter(|file| file.starts_with(S3Url::SCHEME)).collect();
    ensure!(urls.is_empty() || urls.len() == files.len(), "one load cannot mix local files and s3:// locations");
    Ok((!urls.is_empty()).then_some(urls))
}

/// A load in which each object is one part.
pub struct ObjectLoad<'a> {
    pub dataset: &'a str,
    pub urls: &'a [&'a str],
    pub settings: ReadSettings,
    pub idempotency_key: Option<&'a str>,
    pub commit_options: CommitOptions,
    pub objects_per_node: Option<usize>,
    pub opener: &'a LoadOpener<'a>,
    pub adds_columns: bool,
    pub event_order: Option<Vec<String>>,
    pub identity: IdentityChange,
}

impl ObjectLoad<'_> {
    pub async fn run(self, client: &Client, arguments: &ClientArguments) -> Result<ReadReport<LoadCommit>> {
        let inputs = self.list_inputs(client).await?;
        self.check_named_columns(client, &inputs).await?;
        let schema = match find_schema(client, self.dataset).await? {
            Some(mut schema) if self.adds_columns || has_untyped_property(&schema) => {
                let inferred = self.infer_schema(client, &inputs, &schema, arguments).await?;
                assign_types(&mut schema, &inferred);
                if self.adds_columns {
                    extend_schema(&mut schema, &inferred)?;
                }
                schema
            }
            Some(schema) => schema,
            None => self.infer_schema(client, &inputs, &Schema::default(), arguments).await?,
        };
        let mut definition = DatasetDefinition::from_schema(&schema);
        definition.event_order = self.event_order.clone().or(definition.event_order);
        definition.identity = self.identity.clone();
        // The fingerprint discards the parts of an earlier run if its listing, which numbered them, was another.
        let fingerprint = Some(fingerprint_value(&inputs)?);
        let request = LoadRequest { dataset: Some(definition), fingerprint, ..LoadRequest::default() };
        let load = self.opener.begin_load(self.idempotency_key, request).await?;
        if let Some(commit) = load.committed {
            return Ok(ReadReport { outcome: commit, rounded_value_count: 0 });
        }
        let loader = Loader { client, dataset: self.dataset, load_id: load.load_id };
        let upload = self.load_objects(client, &load, &inputs, &schema, arguments);
        complete_load(&loader, self.commit_options, self.idempotency_key.is_some(), upload).await
    }

    /// Returns the options that this process needs. The nodes apply the others.
    fn create_options(&self) -> ReadOptions {
        let ReadSettings { renames, user_id_columns, .. } = self.settings.clone();
        ReadOptions { renames, user_id_columns, parsing: self.settings.get_parse_options(), ..ReadOptions::default() }
    }

    /// Fails if an option names a column that none of `inputs` has. The first one usually has them all.
    async fn check_named_columns(&self, client: &Client, inputs: &[ObjectInput]) -> Result<()> {
        let (options, mut remaining_inputs) = (self.create_options(), inputs.iter());
        let mut columns = options.list_named_columns();
        while !columns.is_empty()
            && let Some(input) = remaining_inputs.next()
        {
            let absent_columns = client.find_absent_columns(self.dataset, input).await?;
            columns.retain(|column| absent_columns.contains(column));
        }
        Ok(options.check_absent_columns("the objects", &columns)?)
    }

    /// Finishes the parts that `load` lacks, and returns their number of rounded values. Once an object needs a setting
    /// that `schema` lacks and other rows decide, all `inputs` are surveyed for it.
    async fn load_objects(
        &self,
        client: &Client,
        load: &Load,
        inputs: &[ObjectInput],
        schema: &Schema,
        arguments: &ClientArguments,
    ) -> Result<u64> {
        let needs_survey = AtomicBool::new(false);
        let load_without_survey = async |client: &Client, part, input: &ObjectInput| {
            if load.finished_parts.binary_search(&part).is_ok() {
                return Ok(Some(0));
            } else if needs_survey.load(Ordering::Relaxed) {
                return Ok(None);
            }
            let input = ObjectInput { has_siblings: inputs.len() > 1, ..input.clone() };
            match client.load_object(self.dataset, load.load_id, part, &input).await {
                Err(error) if input.has_siblings && error.code() == Some(ErrorCode::Conflict) => {
                    needs_survey.store(true, Ordering::Relaxed);
                    Ok(None)
                }
                outcome => Ok(Some(outcome?.rounded_value_count)),
            }
        };
        let counts = self.distribute_objects("Loading", client, inputs, arguments, load_without_survey).await?;
        if !needs_survey.into_inner() {
            return Ok(counts.into_iter().flatten().sum());
        }
        let survey =
            async |client: &Client, _, input: &ObjectInput| Ok(client.survey_object(self.dataset, input).await?);
        let surveys = self.distribute_objects("Inferring settings", client, inputs, arguments, survey).await?;
        let load_settings = Some(Input::infer_load_settings(surveys, schema, &self.create_options())?);
        let load_with_survey = async |client: &Client, part, input: &ObjectInput| {
            if let Some(count) = counts[part as usize] {
                return Ok(count);
            }
            let input = ObjectInput { load_settings: load_settings.clone(), ..input.clone() };
            Ok(client.load_object(self.dataset, load.load_id, part, &input).await?.rounded_value_count)
        };
        Ok(self.distribute_objects("Loading", client, inputs, arguments, load_with_survey).await?.into_iter().sum())
    }

    /// Returns each object of the locations once, in their order.
    async fn list_inputs(&self, client: &Client) -> Result<Vec<ObjectInput>> {
        let (mut objects, mut listed_urls) = (Vec::new(), HashSet::new());
        for url in self.urls {
            let listing = client.list_objects(self.dataset, url).await?.into_iter();
            objects.extend(listing.filter(|object| listed_urls.insert(object.url.clone())));
        }
        let null_text_partitions = Input::list_null_text_partitions(listed_urls.iter().map(String::as_str));
        let settings = ReadSettings { null_text_partitions, ..self.settings.clone() };
        Ok(objects
            .into_iter()
            .map(|object| ObjectInput { object, settings: settings.clone(), has_siblings: false, load_settings: None })
            .collect())
    }

    /// Returns the properties of all `inputs`, and prints the warnings of a local load.
    async fn infer_schema(
        &self,
        client: &Client,
        inputs: &[ObjectInput],
        existing_schema: &Schema,
        arguments: &ClientArguments,
    ) -> Result<Schema> {
        let collect = async |client: &Client, _, input: &ObjectInput| {
            Ok(client.collect_type_evidence(self.dataset, input).await?)
        };
        let evidence = self.distribute_objects("Inferring column types", client, inputs, arguments, collect).await?;
        let (schema, notes) = Input::join_type_evidence(&evidence, existing_schema)?;
        notes.iter().for_each(|note| print_warning(note));
        Ok(schema)
    }

    /// Gives each node the next object whenever it has finished one. A node that fails passes its object to another.
    /// Returns the results of `process` in the order of `inputs`.
    async fn distribute_objects<T>(
        &self,
        label: &'static str,
        client: &Client,
        inputs: &[ObjectInput],
        arguments: &ClientArguments,
        process: impl AsyncFn(&Client, u32, &ObjectInput) -> Result<T>,
    ) -> Result<Vec<T>> {
        let node_urls: Vec<String> = match client.get_cluster().await {
            // A token that is limited to datasets may not list the nodes.
            Err(error) if error.code() == Some(ErrorCode::Forbidden) => arguments.get_urls()?.to_vec(),
            outcome => outcome?.nodes.into_iter().filter(|node| node.state == "up").map(|node| node.url).collect(),
        };
        let node_count = node_urls.len().max(1);
        let client = arguments.prepend_urls(node_urls).create_writer()?;
        let progress = start_bar(label, inputs.iter().map(|input| input.object.byte_count).sum());
        let next_part = AtomicU32::new(0);
        let run_worker = async |worker_index: usize| -> Result<_> {
            let (client, mut results) = (client.prefer_url(worker_index % node_count), Vec::new());
            loop {
                let part = next_part.fetch_add(1, Ordering::Relaxed);
                let Some(input) = inputs.get(part as usize) else { return Ok(results) };
                results.push((part, process(&client, part, input).await?));
                progress.inc(input.object.byte_count);
            }
        };
        let worker_count = node_count * self.objects_per_node.unwrap_or(DEFAULT_OBJECTS_PER_NODE);
        let outcome = try_join_all((0..worker_count.min(inputs.len())).map(run_worker)).await;
        progress.finish_and_clear();
        Ok(BTreeMap::from_iter(outcome?.into_iter().flatten()).into_values().collect())
    }
}
