//! The operations on a bucket, with their timeouts and retries.
//!
//! Whole operations are retried, so each attempt has a new signature and current credentials. The retries within
//! `object_store` are off: they reuse a signature, and count their timeout from the start of a transfer.

use std::error::Error;
use std::ops::Range;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{
    GetOptions, GetRange, ListResult, MultipartId, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, Result,
    RetryConfig, RetryError,
};
use tokio::time::Instant;

use crate::transport::{RequestTimeout, build_client};

/// How long the server may send nothing.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The progress of an upload is not observable, so it may take as long as this rate needs.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 100_000;
/// A larger object is uploaded in parts of this size. S3 takes 5 GiB in one request, and 10,000 parts.
pub const UPLOAD_PART_BYTES: usize = 64 << 20;
const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(100))
    .with_max_delay(Duration::from_secs(1))
    .with_jitter()
    .without_max_times();

/// A client of one bucket.
#[derive(Debug)]
pub struct Bucket {
    builder: AmazonS3Builder,
    client: AmazonS3,
    retry_timeout: Duration,
}

impl Bucket {
    /// Creates a client from `builder`. See [`S3Url::open_bucket`](crate::S3Url::open_bucket).
    pub fn open(builder: AmazonS3Builder, retry_timeout: Duration) -> Result<Self> {
        let builder = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let client = build_client(builder.clone(), RequestTimeout::PerRead(STALL_TIMEOUT))?;
        Ok(Self { builder: builder.with_credentials(client.credentials().clone()), client, retry_timeout })
    }

    /// Lists all objects below `prefix`.
    pub fn list_objects<'a>(&'a self, prefix: &'a Path) -> BoxStream<'a, Result<ObjectMeta>> {
        self.list_pages(prefix, None).map_ok(|page| stream::iter(page.objects).map(Ok)).try_flatten().boxed()
    }

    /// Lists the objects and prefixes directly below `prefix`, in pages.
    pub async fn list_directory(&self, prefix: &Path) -> Result<Vec<ListResult>> {
        self.list_pages(prefix, Some("/")).try_collect().await
    }

    fn list_pages(&self, prefix: &Path, delimiter: Option<&'static str>) -> impl Stream<Item = Result<ListResult>> {
        let first_options = PaginatedListOptions { delimiter: delimiter.map(Into::into), ..Default::default() };
        stream::try_unfold(Some(first_options), move |options| async move {
            let Some(options) = options else { return Ok(None) };
            let prefix = (!prefix.as_ref().is_empty()).then(|| format!("{prefix}/"));
            let page = self.retry_operation(|| self.client.list_paginated(prefix.as_deref(), options.clone())).await?;
            let next_options = page
                .page_token
                .filter(|token| !token.is_empty())
                .map(|token| PaginatedListOptions { page_token: Some(token), ..options });
            Ok(Some((page.result, next_options)))
        })
    }

    /// Returns the size and entity tag of an object.
    pub async fn read_metadata(&self, path: &Path) -> Result<ObjectMeta> {
        self.retry_operation(|| self.client.head(path)).await
    }

    /// Returns an object, or `range` of it, with the size of the whole object. A download that is cut resumes at its
    /// last byte. It fails if the object does not have `etag`, or changes meanwhile.
    pub async fn read_object(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        etag: Option<String>,
    ) -> Result<(Bytes, u64)> {
        let mut options = GetOptions { if_match: etag, range: range.map(GetRange::Bounded), ..GetOptions::default() };
        let mut content = Vec::new();
        loop {
            // An attempt succeeds with its first chunk, so only progress restarts the retry timeout.
            let start_download = || async {
                let response = self.client.get_opts(path, options.clone()).await?;
                let (metadata, range, mut body) =
                    (response.meta.clone(), response.range.clone(), response.into_stream());
                let first_chunk = body.try_next().await?;
                Ok((metadata, range, first_chunk, body))
            };
            let (metadata, mut range, mut chunk, mut body) = self.retry_operation(start_download).await?;
            if chunk.is_none() && !range.is_empty() {
                let source = format!("the response for bytes {range:?} of {path} has no body").into();
                return Err(object_store::Error::Generic { store: "S3", source });
            }
            while let Some(bytes) = chunk {
                content.extend_from_slice(&bytes);
                range.start += bytes.len() as u64;
                chunk = body.next().await.and_then(Result::ok);
            }
            if range.is_empty() {
                return Ok((content.into(), metadata.size));
            }
            (options.if_match, options.range) = (metadata.e_tag, Some(range.into()));
        }
    }

    /// Creates or replaces an object.
    pub async fn write_object(&self, path: &Path, content: Bytes) -> Result<()> {
        if content.len() <= UPLOAD_PART_BYTES {
            return self.put_object(path, content, PutMode::Overwrite).await;
        }
        match self.upload_multipart(path, &content).await {
            // The upload is unknown once a completion has succeeded, although its reply may have been lost.
            Err(object_store::Error::NotFound { .. }) => self.upload_multipart(path, &content).await,
            outcome => outcome,
        }
    }

    async fn upload_multipart(&self, path: &Path, content: &Bytes) -> Result<()> {
        let upload_id = self.retry_operation(|| self.client.create_multipart(path)).await?;
        let outcome = self.upload_parts(path, &upload_id, content).await;
        if outcome.is_err() {
            let _ = self.client.abort_multipart(path, &upload_id).await;
        }
        outcome
    }

    async fn upload_parts(&self, path: &Path, upload_id: &MultipartId, content: &Bytes) -> Result<()> {
        let (client, mut parts) = (self.build_upload_client(UPLOAD_PART_BYTES)?, Vec::new());
        for (index, part) in content.chunks(UPLOAD_PART_BYTES).enumerate() {
            let put_part = || client.put_part(path, upload_id, index, content.slice_ref(part).into());
            parts.push(self.retry_operation(put_part).await?);
        }
        self.retry_operation(|| client.complete_multipart(path, upload_id, parts.clone())).await.map(drop)
    }

    /// Returns a client whose requests have time to send `byte_count` bytes.
    fn build_upload_client(&self, byte_count: usize) -> Result<AmazonS3> {
        let timeout = STALL_TIMEOUT + Duration::from_secs(byte_count as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
        build_client(self.builder.clone(), RequestTimeout::Total(timeout))
    }

    /// Creates an object, unless it exists.
    pub async fn create_object(&self, path: &Path, content: Bytes) -> Result<()> {
        match self.put_object(path, content, PutMode::Create).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            outcome => outcome,
        }
    }

    async fn put_object(&self, path: &Path, content: Bytes, mode: PutMode) -> Result<()> {
        let client = self.build_upload_client(content.len())?;
        self.retry_operation(|| client.put_opts(path, content.clone().into(), mode.clone().into())).await.map(drop)
    }

    /// Deletes an object.
    pub async fn delete_object(&self, path: &Path) -> Result<()> {
        self.retry_operation(|| self.client.delete(path)).await
    }

    /// Repeats `operation` after transient errors, for `retry_timeout` from the first of them.
    async fn retry_operation<T, F: Future<Output = Result<T>>>(&self, operation: impl FnMut() -> F) -> Result<T> {
        let mut first_failure_time = None;
        let is_retryable = |error: &object_store::Error| {
            is_transient(error) && first_failure_time.get_or_insert_with(Instant::now).elapsed() < self.retry_timeout
        };
        operation.retry(BACKOFF).when(is_retryable).await
    }
}

/// Returns whether the server was throttling, failing or unreachable, so that the same request may succeed later.
pub fn is_transient(error: &object_store::Error) -> bool {
    let is_transient_response = |error: &RetryError| match error.status().map(|status| status.as_u16()) {
        // The completion of a multipart upload has this status even if its body reports an internal error.
        Some(200) => true,
        // How S3 reports a stalled upload.
        Some(400) => error.body().is_some_and(|body| body.contains("<Code>RequestTimeout</Code>")),
        // Another conditional write of the object was in progress, and this one has stored nothing.
        Some(409) => error.body().is_some_and(|body| body.contains("<Code>ConditionalRequestConflict</Code>")),
        status => matches!(status, Some(408 | 429 | 500 | 502..600)),
    };
    std::iter::successors(error.source(), |&cause| cause.source()).any(|cause| {
        cause.downcast_ref().is_some_and(is_transient_response)
            || cause.downcast_ref::<HttpError>().is_some_and(|error| error.kind() != HttpErrorKind::InvalidRequest)
    })
}
