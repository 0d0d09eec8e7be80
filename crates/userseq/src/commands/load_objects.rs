//! `userseq load` of `s3://` locations. The nodes read the objects; this process only assigns them.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use userseq_client::Client;
use userseq_client::sources::{ObjectInput, ReadSettings};
use userseq_client::wire::{Commit, DatasetDefinition, LoadRequest};
use userseq_loader::Loader;
use userseq_s3::S3Url;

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
    pub objects_per_node: Option<usize>,
}

impl ObjectLoad<'_> {
    pub async fn run(self, client: &Client, arguments: &ClientArguments) -> Result<Commit> {
        let mut inputs = Vec::new();
        for url in self.urls {
            let objects = client.list_objects(self.dataset, url).await?;
            inputs.extend(objects.into_iter().map(|object| ObjectInput { object, settings: self.settings.clone() }));
        }
        let definition = match find_schema(client, self.dataset).await? {
            Some(schema) => DatasetDefinition::from_schema(&schema),
            None => {
                client.infer_definition(self.dataset, inputs.first().context("the locations have no objects")?).await?
            }
        };
        // The abort below may drop a dataset that an earlier run created, so every request can create it.
        let request = LoadRequest { dataset: Some(definition), fingerprint: Some(fingerprint_value(&inputs)?) };
        let mut load = client.begin_load_with(self.dataset, self.idempotency_key, &request).await?;
        if load.committed.is_none() && !load.finished_parts.is_empty() {
            // The parts of an earlier run are numbered by its own listing, which may differ from this one.
            client.abort_load(self.dataset, load.load_id).await?;
            load = client.begin_load_with(self.dataset, self.idempotency_key, &request).await?;
        }
        if let Some(commit) = load.committed {
            return Ok(commit);
        }
        let loader = Loader { client, dataset: self.dataset, load_id: load.load_id };
        complete_load(&loader, self.distribute_objects(&loader, &inputs, arguments)).await
    }

    /// Gives each node the next object whenever it has finished one. A node that fails passes its object to another.
    async fn distribute_objects(
        &self,
        loader: &Loader<'_>,
        inputs: &[ObjectInput],
        arguments: &ClientArguments,
    ) -> Result<()> {
        let nodes = loader.client.get_cluster().await?.nodes;
        let node_urls: Vec<String> = nodes.into_iter().filter(|node| node.state == "up").map(|node| node.url).collect();
        let node_count = node_urls.len().max(1);
        let client = arguments.prepend_urls(node_urls).create_writer()?;
        let progress = start_bar("Loading", inputs.iter().map(|input| input.object.byte_count).sum());
        let next_part = AtomicU32::new(0);
        let run_worker = async |worker_index: usize| -> Result<()> {
            let client = client.prefer_url(worker_index % node_count);
            loop {
                let part = next_part.fetch_add(1, Ordering::Relaxed);
                let Some(input) = inputs.get(part as usize) else { return Ok(()) };
                client.load_object(self.dataset, loader.load_id, part, input).await?;
                progress.inc(input.object.byte_count);
            }
        };
        let worker_count = node_count * self.objects_per_node.unwrap_or(DEFAULT_OBJECTS_PER_NODE);
        let outcome = try_join_all((0..worker_count.min(inputs.len())).map(run_worker)).await;
        progress.finish_and_clear();
        outcome.map(drop)
    }
}
