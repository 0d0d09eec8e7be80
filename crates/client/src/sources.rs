//! Batches that carry the offsets of a stream, and loads that the nodes read from object storage.

use std::collections::BTreeMap;
use std::convert::identity;

use bytes::Bytes;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::{Deserialize, Serialize};
use userseq_model::OffsetUpdate;
use utoipa::ToSchema;

use crate::wire::{Commit, IDEMPOTENCY_KEY_HEADER};
use crate::{Client, ClientError, generate_idempotency_key};

/// The request header of a live batch that holds an [`OffsetUpdate`] as JSON.
pub const OFFSETS_HEADER: &str = "userseq-offsets";

/// How far a dataset has consumed one source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Offsets {
    /// The next offset to read, by partition.
    pub offsets: BTreeMap<u32, u64>,
}

impl Client {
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
