//! Reads objects from S3-compatible storage with this node's credentials.
//!
//! Invariant: every request to the storage is for a location that the operator has allowed for its [`Requester`].

use std::io;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio::sync::{Mutex, watch};
use userseq_api::StoredObject;
use userseq_formats::{TABLE_LOGS, describe_table_format, is_hidden_name};
use userseq_model::{Error, ErrorCode, Result};
use userseq_s3::{Bucket, S3Error, S3Url, is_transient};

const MAX_OBJECT_COUNT: usize = 100_000;
/// The first page of a listing.
const MAX_LOG_ENTRY_COUNT: usize = 1_000;
/// After this the client gets `overloaded`, and decides how long to go on.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const RANGE_BYTES: u64 = 8 << 20;
const CONCURRENT_RANGE_COUNT: usize = 4;

/// A prefix that clients may load from, or have schedules write to, written as `[DATASET=]s3://BUCKET/PREFIX`.
#[derive(Clone, Debug)]
pub struct AllowedLocation {
    /// The only dataset that may use it. Without one, only tokens for all datasets may.
    dataset: Option<String>,
    pub(crate) prefix: S3Url,
}

impl AllowedLocation {
    /// Returns whether it has `url`, and serves a request about `dataset` by a token that `covers_all_datasets` or not.
    pub(crate) fn allows_url(&self, url: &S3Url, dataset: &str, covers_all_datasets: bool) -> bool {
        self.prefix.contains(url) && self.dataset.as_ref().map_or(covers_all_datasets, |name| name == dataset)
    }
}

impl FromStr for AllowedLocation {
    type Err = S3Error;

    fn from_str(text: &str) -> Result<Self, S3Error> {
        // A key may contain `=`.
        let parts = text.split_once('=').filter(|(dataset, _)| !dataset.is_empty() && !text.starts_with(S3Url::SCHEME));
        let prefix = parts.map_or(text, |(_, url)| url).parse()?;
        Ok(Self { dataset: parts.map(|(dataset, _)| dataset.to_owned()), prefix })
    }
}

/// For whom objects are read.
#[derive(Clone, Copy)]
pub(crate) struct Requester<'a> {
    /// The dataset of the request, which its token may write.
    pub dataset: &'a str,
    pub may_write_all_datasets: bool,
}

/// The allowed locations, each with a client of its bucket.
pub(crate) struct ObjectReader {
    locations: Vec<(AllowedLocation, Bucket)>,
    download_directory: PathBuf,
    disk_budget: DiskBudget,
}

/// Keeps the copies of all objects together within half of the free space.
#[derive(Default)]
struct DiskBudget {
    reserved_bytes: watch::Sender<u64>,
    /// Admits copies in the order of their requests.
    queue: Mutex<()>,
}

/// The share of one copy in a [`DiskBudget`].
struct DiskReservation {
    reserved_bytes: watch::Sender<u64>,
    byte_count: u64,
}

impl Drop for DiskReservation {
    fn drop(&mut self) {
        self.reserved_bytes.send_modify(|reserved_bytes| *reserved_bytes -= self.byte_count);
    }
}

impl DiskBudget {
    /// Waits until the other copies leave room for `byte_count` bytes of `url`. Fails if it has no room even alone.
    async fn reserve_bytes<F: Future<Output = Result<u64>>>(
        &self,
        url: &S3Url,
        byte_count: u64,
        read_available_bytes: impl Fn() -> F,
    ) -> Result<DiskReservation> {
        let (_turn, mut changes) = (self.queue.lock().await, self.reserved_bytes.subscribe());
        loop {
            let reserved_bytes = *changes.borrow_and_update();
            let available_bytes = read_available_bytes().await?;
            if reserved_bytes.saturating_add(byte_count) <= available_bytes / 2 {
                self.reserved_bytes.send_modify(|reserved_bytes| *reserved_bytes += byte_count);
                return Ok(DiskReservation { reserved_bytes: self.reserved_bytes.clone(), byte_count });
            }
            if reserved_bytes == 0 {
                let message = format!("{url} has {byte_count} bytes, and this node's disk has {available_bytes} free");
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            changes.changed().await.expect("self holds a sender");
        }
    }
}

/// The mapped copy of an object. Its space is free before its reservation ends.
struct ObjectCopy {
    mapping: memmap2::Mmap,
    _reservation: DiskReservation,
}

impl AsRef<[u8]> for ObjectCopy {
    fn as_ref(&self) -> &[u8] {
        &self.mapping
    }
}

impl ObjectReader {
    pub fn new(allowed_locations: &[AllowedLocation], download_directory: PathBuf) -> Result<Self, S3Error> {
        let locations = allowed_locations
            .iter()
            .map(|location| Ok((location.clone(), location.prefix.open_bucket(RETRY_TIMEOUT)?)));
        Ok(Self {
            locations: locations.collect::<Result<_, S3Error>>()?,
            download_directory,
            disk_budget: DiskBudget::default(),
        })
    }

    fn authorize_url(&self, requester: Requester<'_>, text: &str) -> Result<(S3Url, &Bucket)> {
        let url: S3Url = text.parse().map_err(|error: S3Error| Error::invalid_request(error.to_string()))?;
        let Requester { dataset, may_write_all_datasets } = requester;
        let is_allowed = |location: &AllowedLocation| location.allows_url(&url, dataset, may_write_all_datasets);
        let Some((_, bucket)) = self.locations.iter().find(|(location, _)| is_allowed(location)) else {
            let message = format!(
                "{url} is outside this node's --allow-location for this token and dataset; \
                 an operator can add --allow-location {dataset}={url}"
            );
            return Err(Error::new(ErrorCode::Forbidden, message));
        };
        Ok((url, bucket))
    }

    /// Returns the object at `text`, or else the objects below that prefix in the order of their keys. Those that are
    /// empty, or have a path segment that starts with `.` or `_`, are markers or temporary files and are left out.
    pub async fn list_objects(&self, requester: Requester<'_>, text: &str) -> Result<Vec<StoredObject>> {
        let (url, bucket) = self.authorize_url(requester, text)?;
        let describe = |object: ObjectMeta| StoredObject {
            url: url.with_path(object.location).to_string(),
            byte_count: object.size,
            etag: object.e_tag,
        };
        self.check_table_format(requester, &url, bucket).await?;
        let mut missing_error = Error::new(ErrorCode::NotFound, format!("{url} has no objects"));
        if !text.ends_with('/') && !url.path.as_ref().is_empty() {
            match bucket.read_metadata(&url.path).await {
                Ok(object) if object.size > 0 => return Ok(vec![describe(object)]),
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                // A policy for `ads/*` does not cover the key `ads`.
                Err(error @ object_store::Error::PermissionDenied { .. }) => missing_error = convert_error(&url, error),
                Err(error) => return Err(convert_error(&url, error)),
            }
        }
        let is_data = |object: &ObjectMeta| {
            let mut segments = object.location.prefix_match(&url.path).into_iter().flatten();
            object.size > 0 && !segments.any(|segment| is_hidden_name(segment.as_ref()))
        };
        let listing = bucket.list_objects(&url.path).map_err(|error| convert_error(&url, error));
        let listing = listing
            .try_filter_map(async |object| check_object(&url, &object).map(|()| is_data(&object).then_some(object)));
        let mut objects: Vec<StoredObject> = listing.take(MAX_OBJECT_COUNT + 1).map_ok(describe).try_collect().await?;
        // By segment, as the files of a directory are sorted.
        objects.sort_by(|left, right| left.url.split('/').cmp(right.url.split('/')));
        match objects.len() {
            0 => Err(missing_error),
            1..=MAX_OBJECT_COUNT => Ok(objects),
            _ => Err(Error::new(ErrorCode::TooLarge, format!("{url} has more than {MAX_OBJECT_COUNT} objects"))),
        }
    }

    /// Fails if `url` is within a table whose log this node may list.
    async fn check_table_format(&self, requester: Requester<'_>, url: &S3Url, bucket: &Bucket) -> Result<()> {
        let segments = Vec::from_iter(url.path.parts());
        for (length, (log_name, _)) in (0..segments.len()).flat_map(|length| TABLE_LOGS.map(|log| (length, log))) {
            let log = url.with_path(segments[..length].iter().cloned().chain([log_name.into()]).collect());
            if self.authorize_url(requester, &log.to_string()).is_ok() {
                // Credentials that may list only `url` must suffice, so a refusal counts as no log.
                let mut entries = bucket.list_objects(&log.path).take(MAX_LOG_ENTRY_COUNT);
                while let Some(entry) = entries.next().await {
                    match entry {
                        Ok(object) => check_object(url, &object)?,
                        Err(object_store::Error::PermissionDenied { .. }) => break,
                        Err(error) => return Err(convert_error(url, error)),
                    }
                }
            }
        }
        Ok(())
    }

    /// Copies `object` to a file without a name, which not even a crash leaves behind, and maps that file.
    /// Fails if the object has changed since it was listed, or would take more than half of the free space.
    /// A `first_byte` above 0 is for the footer of a Parquet file: all before it is zero, but for the magic number.
    pub async fn download_object<F: Future<Output = Result<u64>>>(
        &self,
        requester: Requester<'_>,
        object: &StoredObject,
        first_byte: u64,
        read_available_bytes: impl Fn() -> F,
    ) -> Result<Bytes> {
        let (url, bucket) = self.authorize_url(requester, &object.url)?;
        let StoredObject { byte_count, etag, .. } = object;
        let reservation = self.disk_budget.reserve_bytes(&url, *byte_count, read_available_bytes).await?;
        let read_range = async |start: u64| {
            let range = start..(start + RANGE_BYTES).min(*byte_count);
            let outcome = bucket.read_object(&url.path, Some(range), etag.clone()).await;
            let (bytes, object_bytes) = outcome.map_err(|error| convert_error(&url, error))?;
            if object_bytes == *byte_count { Ok(bytes) } else { Err(create_change_error(&url)) }
        };
        let starts = (first_byte..*byte_count).step_by(RANGE_BYTES as usize);
        let mut ranges = stream::iter(starts).map(read_range).buffered(CONCURRENT_RANGE_COUNT);
        let report = |error: io::Error| Error::new(ErrorCode::Internal, format!("cannot store {url}: {error}"));
        let mut file = tokio::fs::File::from_std(tempfile::tempfile_in(&self.download_directory).map_err(report)?);
        file.write_all(if first_byte > 0 { b"PAR1" } else { b"" }).await.map_err(report)?;
        file.seek(io::SeekFrom::Start(first_byte)).await.map_err(report)?;
        while let Some(bytes) = ranges.try_next().await? {
            file.write_all(&bytes).await.map_err(report)?;
        }
        file.flush().await.map_err(report)?;
        // SAFETY: the file has no name and its only descriptor closes here, so nothing can change it.
        let mapping = unsafe { memmap2::Mmap::map(&file) }.map_err(report)?;
        Ok(Bytes::from_owner(ObjectCopy { mapping, _reservation: reservation }))
    }
}

/// Fails if `object`, which is in the bucket of `url`, is part of the log of a table.
fn check_object(url: &S3Url, object: &ObjectMeta) -> Result<()> {
    let message = describe_table_format(&url.with_path(object.location.clone()).to_string());
    message.map_or(Ok(()), |message| Err(Error::invalid_request(message)))
}

fn create_change_error(url: &S3Url) -> Error {
    Error::invalid_request(format!("{url} has changed since it was listed"))
}

fn convert_error(url: &S3Url, error: object_store::Error) -> Error {
    match error {
        object_store::Error::Precondition { .. } => create_change_error(url),
        error => Error::new(classify_error(&error), format!("cannot read {url}: {error}")),
    }
}

pub(crate) fn classify_error(error: &object_store::Error) -> ErrorCode {
    match error {
        object_store::Error::NotFound { .. } => ErrorCode::NotFound,
        object_store::Error::PermissionDenied { .. } | object_store::Error::Unauthenticated { .. } => {
            ErrorCode::Forbidden
        }
        _ if is_transient(error) => ErrorCode::Overloaded,
        _ => ErrorCode::Internal,
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_copy_waits_until_the_others_leave_room() -> Result<()> {
        let (budget, url) = (DiskBudget::default(), "s3://logs/a.csv".parse().expect("the URL is valid"));
        let reserve_bytes = |byte_count| budget.reserve_bytes(&url, byte_count, || async { Ok(400) });
        let (first, second) = (reserve_bytes(140).await?, reserve_bytes(60).await?);
        let mut third = pin!(reserve_bytes(140));
        assert!(third.as_mut().now_or_never().is_none());
        drop(second);
        assert!(third.as_mut().now_or_never().is_none());
        drop(first);
        drop(third.await?);
        assert_eq!(reserve_bytes(201).await.err().map(|error| error.code), Some(ErrorCode::TooLarge));
        Ok(())
    }
}
