//! Batches that carry the offsets of a stream, and loads that the nodes read from object storage.

use std::collections::BTreeMap;
use std::convert::identity;

use bytes::Bytes;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use userseq_model::OffsetUpdate;

use crate::wire::{
    Commit, FinishedPart, IDEMPOTENCY_KEY_HEADER, OFFSETS_HEADER, ObjectInput, ObjectList, ObjectLocation, Offsets,
    OffsetsBySource, ReadReport, SourceList, StoredObject,
};
use crate::{Client, ClientError, generate_idempotency_key};

impl Client {
    /// Returns the offsets of every source of `dataset` in `snapshot`, or else after every acknowledged batch.
    pub async fn list_offsets(&self, dataset: &str, snapshot: Option<u64>) -> Result<OffsetsBySource, ClientError> {
        let route = (Method::GET, &["datasets", dataset, "offsets"][..]);
        Ok(self.fetch::<SourceList>(route, |request| request.query(&[("snapshot", snapshot)])).await?.sources)
    }

    /// Returns the next offset to read for each partition of `source` from which `dataset` has a batch.
    pub async fn get_offsets(&self, dataset: &str, source: &str) -> Result<BTreeMap<u32, u64>, ClientError> {
        Ok(self.fetch::<Offsets>((Method::GET, &["datasets", dataset, "offsets", source]), identity).await?.offsets)
    }

    /// Commits one live batch and `update` atomically. Fails with the code `conflict`, and commits nothing, if the
    /// stored offsets are not those that `update` starts from.
    pub async fn send_events_with_offsets(
        &self,
        dataset: &str,
        content_type: &str,
        body: Bytes,
        update: &OffsetUpdate,
    ) -> Result<Commit, ClientError> {
        let key = generate_idempotency_key();
        let update = serde_json::to_string(update).expect("an update has only strings and numbers");
        // DEL is the only character that JSON leaves unescaped and a header cannot hold.
        let update = update.replace('\x7f', r"\u007f").into_bytes();
        self.fetch((Method::POST, &["datasets", dataset, "events"]), |request| {
            let request = request.header(IDEMPOTENCY_KEY_HEADER, &key).header(OFFSETS_HEADER, update.as_slice());
            request.header(CONTENT_TYPE, content_type).body(body.clone())
        })
        .await
    }

    /// Lists the objects at `url`, which the node must be allowed to read.
    pub async fn list_objects(&self, dataset: &str, url: &str) -> Result<Vec<StoredObject>, ClientError> {
        let (path, location) = (["datasets", dataset, "objects", "list"], ObjectLocation { url: url.to_owned() });
        Ok(self.fetch::<ObjectList>((Method::POST, &path), |request| request.json(&location)).await?.objects)
    }

    /// Has a node read `input`, and returns what it proves about the types of its columns.
    pub async fn collect_type_evidence(&self, dataset: &str, input: &ObjectInput) -> Result<String, ClientError> {
        let path = ["datasets", dataset, "objects", "infer"];
        self.fetch((Method::POST, &path), |request| request.query(&[("evidence", true)]).json(input)).await
    }

    /// Returns the columns that the options of `input` name and that it lacks.
    pub async fn find_absent_columns(&self, dataset: &str, input: &ObjectInput) -> Result<Vec<String>, ClientError> {
        let path = ["datasets", dataset, "objects", "infer"];
        self.fetch((Method::POST, &path), |request| request.query(&[("absent_columns", true)]).json(input)).await
    }

    /// Has a node read `input`, and returns what its values prove about the ambiguous values of its load.
    pub async fn survey_object(&self, dataset: &str, input: &ObjectInput) -> Result<serde_json::Value, ClientError> {
        let path = ["datasets", dataset, "objects", "infer"];
        self.fetch((Method::POST, &path), |request| request.query(&[("survey", true)]).json(input)).await
    }

    /// Records the `fingerprint` of the input of `part`. Fails with `conflict` if another one has the same low 32 bits.
    pub async fn record_part_fingerprint(
        &self,
        dataset: &str,
        load_id: u64,
        part: u32,
        fingerprint: u64,
    ) -> Result<(), ClientError> {
        let path = ["datasets", dataset, "loads", &load_id.to_string(), "parts", &part.to_string(), "fingerprint"];
        self.execute((Method::PUT, &path), |request| request.json(&fingerprint)).await
    }

    /// Has a node read `input` and add it to a load as `part`.
    pub async fn load_object(
        &self,
        dataset: &str,
        load_id: u64,
        part: u32,
        input: &ObjectInput,
    ) -> Result<ReadReport<FinishedPart>, ClientError> {
        let path = ["datasets", dataset, "loads", &load_id.to_string(), "parts", &part.to_string(), "object"];
        self.fetch((Method::PUT, &path), |request| request.json(input)).await
    }
}
