//! `userseq load` of `s3://` locations. The nodes read the objects; this process only assigns them.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use userseq_client::wire::{DatasetDefinition, Load, LoadCommit, LoadRequest, ObjectInput, ReadReport, ReadSettings};
use userseq_client::{Client, ClientError};
use userseq_formats::{Input, find_earlier_name};
use userseq_loader::Loader;
use userseq_model::{ConflictPolicy, ErrorCode, Property, PropertyType, Schema};
use userseq_s3::S3Url;

use super::export::print_warning;
use super::replacement::LoadOpener;
use crate::connection::{ClientArguments, find_schema};
use crate::fingerprint::fingerprint_value;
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
    pub on_conflict: ConflictPolicy,
    pub objects_per_node: Option<usize>,
    pub opener: &'a LoadOpener<'a>,
    pub adds_columns: bool,
    pub event_order: Option<Vec<String>>,
}

impl ObjectLoad<'_> {
    pub async fn run(self, client: &Client, arguments: &ClientArguments) -> Result<ReadReport<LoadCommit>> {
        let inputs = self.list_inputs(client).await?;
        let mut definition = match find_schema(client, self.dataset).await? {
            Some(mut schema) if self.adds_columns || schema.properties.iter().any(is_untyped) => {
                let inferred = self.infer_schema(client, &inputs, &schema, arguments).await?.properties;
                assign_types(&mut schema, &inferred);
                if self.adds_columns {
                    userseq_formats::add_new_properties(&mut schema, &inferred)?;
                }
                DatasetDefinition::from_schema(&schema)
            }
            Some(schema) => DatasetDefinition::from_schema(&schema),
            None => DatasetDefinition::from_schema(
                &self.infer_schema(client, &inputs, &Schema::default(), arguments).await?,
            ),
        };
        definition.event_order = self.event_order.clone().or(definition.event_order);
        // The fingerprint discards the parts of an earlier run if its listing, which numbered them, was another.
        let fingerprint = Some(fingerprint_value(&inputs)?);
        let request = LoadRequest { dataset: Some(definition), fingerprint, ..LoadRequest::default() };
        let load = self.opener.begin_load(self.idempotency_key, request).await?;
        if let Some(commit) = load.committed {
            return Ok(ReadReport { outcome: commit, rounded_value_count: 0 });
        }
        let loader = Loader { client, dataset: self.dataset, load_id: load.load_id };
        let upload = self.load_objects(client, &load, &inputs, arguments);
        complete_load(&loader, self.on_conflict, self.idempotency_key.is_some(), upload).await
    }

    /// Finishes the parts that `load` lacks, and returns their number of rounded values.
    async fn load_objects(
        &self,
        client: &Client,
        load: &Load,
        inputs: &[ObjectInput],
        arguments: &ClientArguments,
    ) -> Result<u64> {
        let load_object = async |client: &Client, part, input: &ObjectInput| {
            if load.finished_parts.binary_search(&part).is_ok() {
                return Ok(0);
            }
            Ok(client.load_object(self.dataset, load.load_id, part, input).await?.rounded_value_count)
        };
        Ok(self.distribute_with_survey("Loading", client, inputs, arguments, load_object).await?.into_iter().sum())
    }

    /// Like [`Self::distribute_objects`]. Once an object has a value that other rows settle, all `inputs` are surveyed,
    /// and the remaining ones are processed with the result.
    async fn distribute_with_survey<T: Clone>(
        &self,
        label: &'static str,
        client: &Client,
        inputs: &[ObjectInput],
        arguments: &ClientArguments,
        process: impl AsyncFn(&Client, u32, &ObjectInput) -> Result<T, ClientError>,
    ) -> Result<Vec<T>> {
        let needs_survey = AtomicBool::new(false);
        let process_without_survey = async |client: &Client, part, input: &ObjectInput| {
            if needs_survey.load(Ordering::Relaxed) {
                return Ok(None);
            }
            let input = ObjectInput { has_siblings: inputs.len() > 1, ..input.clone() };
            match process(client, part, &input).await {
                Err(error) if input.has_siblings && error.code() == Some(ErrorCode::Conflict) => {
                    needs_survey.store(true, Ordering::Relaxed);
                    Ok(None)
                }
                outcome => Ok(Some(outcome?)),
            }
        };
        let results = self.distribute_objects(label, client, inputs, arguments, process_without_survey).await?;
        if !needs_survey.into_inner() {
            return Ok(results.into_iter().flatten().collect());
        }
        let survey =
            async |client: &Client, _, input: &ObjectInput| Ok(client.survey_object(self.dataset, input).await?);
        let surveys = self.distribute_objects("Settling ambiguous values", client, inputs, arguments, survey).await?;
        let load_survey = Some(Input::join_part_surveys(surveys)?);
        let process_with_survey = async |client: &Client, part, input: &ObjectInput| {
            if let Some(result) = &results[part as usize] {
                return Ok(result.clone());
            }
            let input = ObjectInput { load_survey: load_survey.clone(), ..input.clone() };
            Ok(process(client, part, &input).await?)
        };
        self.distribute_objects(label, client, inputs, arguments, process_with_survey).await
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
            .map(|object| ObjectInput { object, settings: settings.clone(), has_siblings: false, load_survey: None })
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
        let collect =
            async |client: &Client, _, input: &ObjectInput| client.collect_type_evidence(self.dataset, input).await;
        let evidence =
            self.distribute_with_survey("Inferring column types", client, inputs, arguments, collect).await?;
        let (schema, notes) = Input::join_type_evidence_for_schema(&evidence, existing_schema)?;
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

fn is_untyped(property: &Property) -> bool {
    property.property_type == PropertyType::Unknown
}

/// Gives each `unknown` property of `schema` its `inferred` type, which a node cannot tell from one object.
fn assign_types(schema: &mut Schema, inferred: &[Property]) {
    let names = Vec::from_iter(schema.properties.iter().map(|property| property.name.clone()));
    for property in schema.properties.iter_mut().filter(|property| is_untyped(property)) {
        if let Some(index) = find_earlier_name(inferred.iter().map(|other| &other.name), &property.name, &names) {
            property.property_type = inferred[index].property_type;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unknown_properties_take_the_type_of_all_objects() {
        use PropertyType::{Integer, String, Unknown};
        let create_schema = |properties| Schema::with_properties(properties).unwrap();
        let mut schema = create_schema([("postcode", Unknown), ("cost", Integer), ("note", Unknown)]);
        let inferred = create_schema([("Postcode", String), ("cost", String), ("other", String)]);
        assign_types(&mut schema, &inferred.properties);
        assert_eq!(schema, create_schema([("postcode", String), ("cost", Integer), ("note", Unknown)]));
    }
}
