//! Encodes events as the bodies that clients send.

use bytes::Bytes;
use userseq_api::Commit;
use userseq_formats::{Format, WriteOptions, encode_batches};
use userseq_model::{EventBatch, Result, Schema};
use userseq_service::{BatchRequest, Upload};

use super::Client;
use crate::cluster::Endpoint;

/// The body of a request. Each retry sends the same bytes.
#[derive(Clone)]
pub(super) struct Body {
    pub content_type: &'static str,
    pub bytes: Bytes,
}

impl Body {
    pub fn into_upload(self) -> Upload {
        Upload::from_bytes(self.content_type, self.bytes)
    }

    /// Commits the body as a live batch.
    pub async fn commit(self, endpoint: Endpoint, dataset: &str, idempotency_key: Option<String>) -> Result<Commit> {
        let request = BatchRequest { idempotency_key, ..BatchRequest::default() };
        Ok(endpoint.writes.commit_batch(&endpoint.principal, dataset, request, self.into_upload()).await?.outcome)
    }
}

impl Client {
    /// Encodes `batches` in a random one of `formats`, with the columns of `schema`.
    pub(super) fn encode_body(&self, formats: &[Format], schema: &Schema, batches: &[EventBatch]) -> Body {
        let (format, options) = (
            self.cluster.random.choose(formats).expect("formats is not empty"),
            WriteOptions { occurrence_column: true },
        );
        let bytes = encode_batches(batches, format, schema, options).expect("the batches are valid");
        Body { content_type: format.content_type(), bytes: bytes.into() }
    }
}
