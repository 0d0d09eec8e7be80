//! A dataset of a real cluster: live batches and queries through the client, and bulk loads through `userseq load`.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, Weak};

use anyhow::{Context, Result, ensure};
use tokio::runtime::Runtime;
use userseq_client::wire::{Commit, DatasetDefinition, FinishedPart, LoadRequest, SliceAddress};
use userseq_client::{Client, ClientOptions, generate_idempotency_key};
use userseq_formats::{Format, WriteOptions, encode_batches};
use userseq_model::{ConflictPolicy, Event, EventBatch, QueryResponse, QueryResult, Schema, Timestamp, Value};
use userseq_testkit::cluster::{LocalCluster, WAIT_TIMEOUT};
use userseq_testkit::random::{Random, create_random, pick};
use userseq_testkit::tables::format_rows;
use userseq_testkit::{CommitKind, TestDataset, get_file_schema, parse_query};

use crate::BINARY;

/// Returns a cluster of three nodes that lives while some test holds it.
pub fn get_shared_cluster() -> Result<Arc<LocalCluster>> {
    static CLUSTER: Mutex<Weak<LocalCluster>> = Mutex::new(Weak::new());
    let mut shared = CLUSTER.lock().unwrap();
    if let Some(cluster) = shared.upgrade() {
        return Ok(cluster);
    }
    let cluster = Arc::new(LocalCluster::start(Path::new(BINARY), 3)?);
    *shared = Arc::downgrade(&cluster);
    Ok(cluster)
}

pub struct ClusterDataset {
    pub name: String,
    pub client: Client,
    pub runtime: Runtime,
    pub cluster: Arc<LocalCluster>,
    /// Queries wait for this sequence.
    pub last_sequence: u64,
    random: Random,
    /// The load that [`TestDataset::begin_replacement`] began.
    open_load_id: Option<u64>,
}

impl ClusterDataset {
    /// Names a new dataset. `seed` chooses the node to use first and the file formats.
    pub fn create(cluster: Arc<LocalCluster>, seed: u64) -> Result<Self> {
        let mut urls = cluster.list_urls();
        urls.rotate_left(seed as usize % cluster.nodes.len());
        Ok(Self {
            name: format!("test_{}", generate_idempotency_key()),
            client: Client::new(&urls, &ClientOptions { token: None, retry_timeout: WAIT_TIMEOUT })?,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            cluster,
            last_sequence: 0,
            random: create_random(seed),
            open_load_id: None,
        })
    }

    pub fn put_schema(&self, schema: &Schema) -> Result<()> {
        let mut definition = DatasetDefinition::from_schema(schema);
        definition.identity.append = Some(true);
        self.runtime.block_on(self.client.put_dataset(&self.name, &definition))?;
        Ok(())
    }

    pub fn send_body(&mut self, format: Format, body: Vec<u8>, idempotency_key: Option<&str>) -> Result<Commit> {
        let commit = self.runtime.block_on(self.client.send_events(
            &self.name,
            format.content_type(),
            body.into(),
            idempotency_key,
        ))?;
        self.last_sequence = self.last_sequence.max(commit.sequence);
        Ok(commit)
    }

    /// Writes each body to a file and loads them all as one commit.
    pub fn load_bodies(&mut self, bodies: Vec<(Format, Vec<u8>)>) -> Result<Commit> {
        let mut paths: Vec<PathBuf> = Vec::new();
        for (format, body) in bodies {
            let path = self.cluster.directory().join(format!("{}-{}.{}", self.name, paths.len(), format.extension()));
            std::fs::write(&path, body)?;
            paths.push(path);
        }
        let mut command = Command::new(BINARY);
        command
            .args([
                "load",
                &self.name,
                "--on-conflict",
                "keep-first",
                "--format",
                "json",
                "--url",
                &self.cluster.list_urls().join(","),
            ])
            .args(paths);
        let output = command.output()?;
        ensure!(output.status.success(), "load failed: {}", String::from_utf8_lossy(&output.stderr));
        let commit: Commit = serde_json::from_slice(&output.stdout)?;
        self.last_sequence = commit.sequence;
        Ok(commit)
    }

    /// Stages `body` as the only slice of an open load, and commits that.
    fn complete_load(&mut self, load_id: u64, (format, body): (Format, Vec<u8>), row_count: usize) -> Result<()> {
        let (client, name) = (&self.client, &self.name);
        let commit = self.runtime.block_on(async {
            let address = SliceAddress { part: 0, attempt: 0, slice_index: 0 };
            client.add_load_slice(name, load_id, address, format.content_type(), body.into()).await?;
            let totals = FinishedPart { attempt: 0, slice_count: 1, event_count: row_count as u64 };
            client.finish_load_part(name, load_id, 0, totals).await?;
            client.commit_load(name, load_id, ConflictPolicy::KeepFirst.into()).await
        })?;
        self.last_sequence = commit.sequence;
        Ok(())
    }

    fn encode_in_random_format(&mut self, schema: &Schema, events: &[Event]) -> Result<(Format, Vec<u8>)> {
        // CSV reads an empty string as null.
        let has_empty_string =
            events.iter().any(|event| event.properties.values().any(|value| *value == Value::from("")));
        // NDJSON omits a column that has only nulls.
        let has_null_column = get_file_schema(schema, events).properties.len() < schema.properties.len();
        let formats = [Format::Csv, Format::Arrow, Format::Parquet, Format::Ndjson];
        let format = pick(
            &mut self.random,
            &formats[usize::from(has_empty_string)..formats.len() - usize::from(has_null_column)],
        );
        Ok((format, encode_events(schema, events, format)?))
    }
}

pub fn encode_events(schema: &Schema, events: &[Event], format: Format) -> Result<Vec<u8>> {
    let batch = EventBatch::from_events(schema, events);
    let options = WriteOptions { occurrence_column: !batch.event_ids.generated_ids.is_empty() };
    Ok(encode_batches(&[batch], format, schema, options)?)
}

impl TestDataset for ClusterDataset {
    fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()> {
        self.put_schema(schema)?;
        let schema = &get_file_schema(schema, events);
        if let CommitKind::Deletion(filter) = &kind {
            self.last_sequence = self.runtime.block_on(self.client.delete_events(&self.name, filter))?.sequence;
        }
        if let CommitKind::Key(key) = &kind {
            let mut definition = DatasetDefinition::default();
            definition.identity.key = Some(key.clone());
            self.runtime.block_on(self.client.put_dataset(&self.name, &definition))?;
        }
        if let CommitKind::Replacement { .. } = kind {
            let load_id = self.open_load_id.take().context("no replacement is open")?;
            let body = self.encode_in_random_format(schema, events)?;
            return self.complete_load(load_id, body, events.len());
        }
        if let CommitKind::Table(content) = kind {
            let request = LoadRequest { table: Some(content.table.as_ref().into()), ..LoadRequest::default() };
            let load_id = self.runtime.block_on(self.client.begin_load_with(&self.name, None, &request))?.load_id;
            return self.complete_load(load_id, (Format::Ndjson, format_rows(&content).into()), content.rows.len());
        }
        if events.is_empty() {
            return Ok(());
        }
        let commit = if kind == CommitKind::Live {
            let (format, body) = self.encode_in_random_format(schema, events)?;
            self.send_body(format, body, None)?
        } else {
            let files = events.chunks(events.len().div_ceil(pick(&mut self.random, &[1, 3])));
            let bodies = files.map(|rows| self.encode_in_random_format(schema, rows)).collect::<Result<_>>()?;
            self.load_bodies(bodies)?
        };
        ensure!(commit.event_count == events.len() as u64, "{} rows were acknowledged with {commit:?}", events.len());
        Ok(())
    }

    fn begin_replacement(&mut self, schema: &Schema, range: &Range<Timestamp>) -> Result<u64> {
        self.put_schema(schema)?;
        let request = LoadRequest { replace: Some(range.into()), ..LoadRequest::default() };
        let load = self.runtime.block_on(self.client.begin_load_with(&self.name, None, &request))?;
        self.open_load_id = Some(load.load_id);
        load.replaced_snapshot.context("a replacement has no replaced_snapshot")
    }

    fn compact(&mut self, schema: &Schema) -> Result<()> {
        self.put_schema(schema)?;
        Ok(self.runtime.block_on(self.client.compact(&self.name))?)
    }

    fn run_query(&mut self, schema: &Schema, json: &str, _watermark: Timestamp) -> Result<(QueryResult, Timestamp)> {
        self.put_schema(schema)?;
        let mut query: serde_json::Value = serde_json::from_str(json)?;
        query["min_snapshot"] = self.last_sequence.into();
        let body = self.runtime.block_on(self.client.query(&self.name, &query.to_string()))?;
        let response = QueryResponse::from_json(parse_query(json, schema)?.query_type(), &body)?;
        let complete_until = response.get_complete_until();
        Ok((response.result, complete_until))
    }
}
