//! Batches that carry the offsets of a stream, and loads that the nodes read from object storage.

use std::collections::BTreeMap;
use std::convert::identity;

use bytes::Bytes;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::{Deserialize, Serialize};
use userseq_model::OffsetUpdate;
use utoipa::ToSchema;

use crate::wire::{Commit, DatasetDefinition, FinishedPart, IDEMPOTENCY_KEY_HEADER, ReadReport};
use crate::{Client, ClientError, generate_idempotency_key};

/// The request header of a live batch that holds an [`OffsetUpdate`] as JSON.
pub const OFFSETS_HEADER: &str = "userseq-offsets";

/// How far a dataset has consumed one source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Offsets {
    /// The next offset to read, by partition.
    pub offsets: BTreeMap<u32, u64>,
}

/// How far a dataset has consumed each of its sources.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceList {
    /// The next offset to read, by source and partition.
    pub sources: BTreeMap<String, BTreeMap<u32, u64>>,
}

/// The next offset to read, by source and partition.
pub type OffsetsBySource = BTreeMap<String, BTreeMap<u32, u64>>;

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
        let update = serde_json::to_vec(update).expect("an update has only strings and numbers");
        self.fetch((Method::POST, &["datasets", dataset, "events"]), |request| {
            let request = request.header(IDEMPOTENCY_KEY_HEADER, &key).header(OFFSETS_HEADER, update.as_slice());
            request.header(CONTENT_TYPE, content_type).body(body.clone())
        })
        .await
    }
}

/// An object, or a prefix of objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ObjectLocation {
    /// `s3://BUCKET/KEY`.
    pub url: String,
}

/// The objects at a location.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ObjectList {
    /// The objects, in the order of their keys.
    pub objects: Vec<StoredObject>,
}

/// One version of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoredObject {
    /// `s3://BUCKET/KEY`.
    pub url: String,
    /// Its size.
    pub byte_count: u64,
    /// Its entity tag. A read fails if the object no longer has it.
    pub etag: Option<String>,
}

/// An object and how to read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ObjectInput {
    /// An entry of an [`ObjectList`].
    pub object: StoredObject,
    /// The input options.
    #[serde(default)]
    pub settings: ReadSettings,
}

/// The input options of `userseq load`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReadSettings {
    /// `(from, to)` column names. An empty `to` drops the column.
    pub renames: Vec<(String, String)>,
    /// The column names of a CSV file that has no header.
    pub header: Option<Vec<String>>,
    /// The type of every event.
    pub event_type: Option<String>,
    /// `dmy` or `mdy`.
    pub date_order: Option<String>,
    /// `point` or `comma`.
    pub decimal_separator: Option<String>,
    /// `standard`, `backslash`, `escaped` or `none`.
    pub quoting: Option<String>,
    /// `integer` or `text`.
    pub float_labels: Option<String>,
    /// The IANA time zone of timestamps that have no offset.
    pub timezone: Option<String>,
}

impl Client {
    /// Lists the objects at `url`, which the node must be allowed to read.
    pub async fn list_objects(&self, dataset: &str, url: &str) -> Result<Vec<StoredObject>, ClientError> {
        let (path, location) = (["datasets", dataset, "objects", "list"], ObjectLocation { url: url.to_owned() });
        Ok(self.fetch::<ObjectList>((Method::POST, &path), |request| request.json(&location)).await?.objects)
    }

    /// Has a node infer the properties of a new dataset from `input`.
    pub async fn infer_definition(&self, dataset: &str, input: &ObjectInput) -> Result<DatasetDefinition, ClientError> {
        self.fetch((Method::POST, &["datasets", dataset, "objects", "infer"]), |request| request.json(input)).await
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
