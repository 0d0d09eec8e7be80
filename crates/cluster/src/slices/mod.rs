//! The slice files of this node: the log segments that it holds and the bulk load slices staged on it.
//!
//! Invariants:
//! - A file is indexed, and its write acknowledged, only once it is durable. It never changes.
//! - A file is deleted only once [`FileKey::is_garbage`] holds. A damaged file stays, for its intact pieces.
//! - Partitions are split but never merged, so one piece covers any partition that is at least as new as the file.
//!
//! A key can have several files (`slices/<key>.<nonce>`): a repair or a retry adds one and overwrites none.

mod fetch;
mod file;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::LoadId;
use userseq_model::{HashRange, Result};
use userseq_runtime::Request;
use userseq_storage::StorageError;

pub(crate) use self::fetch::FetchError;
use self::file::decode_file;
pub(crate) use self::file::{FileKey, Piece, encode_file};
use crate::context::{Context, create_unavailable_error, with_path};

const DIRECTORY: &str = "slices";

/// Durably stores a slice file.
#[derive(Serialize, Deserialize)]
pub(crate) struct WriteFile {
    pub key: FileKey,
    pub content: Bytes,
}

impl Request for WriteFile {
    const SERVICE: &'static str = "slices.write_file";
    type Response = Result<()>;
}

/// Returns an intact copy of a whole segment file.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadFile {
    pub key: FileKey,
}

impl Request for ReadFile {
    const SERVICE: &'static str = "slices.read_file";
    type Response = Result<Bytes>;
}

#[derive(Clone)]
struct StoredFile {
    nonce: u64,
    is_damaged: bool,
}

#[derive(Default)]
struct Index {
    files: BTreeMap<FileKey, Vec<StoredFile>>,
    /// The segments written in the last few seconds, which every partition is about to read.
    recent_segments: BTreeMap<FileKey, (Instant, Bytes)>,
    /// The bytes staged in this boot, per load.
    staged_bytes: BTreeMap<LoadId, u64>,
}

pub(crate) struct SliceFiles {
    context: Arc<Context>,
    index: Mutex<Index>,
}

impl SliceFiles {
    /// Indexes the files on disk, serves them and starts their garbage collection.
    pub async fn start(context: Arc<Context>) -> Result<Arc<Self>> {
        let index = Mutex::new(context.run_storage_job(read_index).await?);
        let files = Arc::new(Self { context: context.clone(), index });
        context.register(&files, |files, WriteFile { key, content }| async move { files.write(key, content).await });
        context.register(&files, |files, ReadFile { key }| async move { files.read_file(key).await });
        context.register(&files, Self::serve_pieces);
        context.environment().spawn(files.clone().collect_garbage());
        Ok(files)
    }

    /// Returns whether this node has a file of `key` that is not known to be damaged.
    pub fn contains(&self, key: FileKey) -> bool {
        self.index.lock().files.get(&key).is_some_and(|files| files.iter().any(|file| !file.is_damaged))
    }

    /// Durably adds a file. Fails with `overloaded` if the disk is too full.
    pub async fn write(self: &Arc<Self>, key: FileKey, content: Bytes) -> Result<()> {
        let byte_count = content.len() as u64;
        let required_bytes = match key {
            FileKey::Segment(_) if self.contains(key) => return Ok(()),
            FileKey::Segment(_) => byte_count,
            // The replicas will write the staged rows once more, as a run.
            FileKey::Staged(load_id, _) => 2 * byte_count + self.index.lock().staged_bytes.get(&load_id).unwrap_or(&0),
        };
        self.context.check_disk_space(required_bytes).await?;
        let (files, nonce, now) = (self.clone(), self.context.environment().generate_random(), Instant::now());
        let write_file = move |context: &Context| {
            let path = format_path(key, nonce);
            context.disk.write_atomic(&path, &content).map_err(with_path(&path))?;
            let mut index = files.index.lock();
            index.files.entry(key).or_default().push(StoredFile { nonce, is_damaged: false });
            match key {
                FileKey::Segment(_) => drop(index.recent_segments.insert(key, (now, content))),
                FileKey::Staged(load_id, _) => *index.staged_bytes.entry(load_id).or_default() += byte_count,
            }
            Ok(())
        };
        Ok(self.context.run_storage_job(write_file).await?)
    }

    /// Returns the verified content of a local file of `key`.
    pub async fn read_file(self: &Arc<Self>, key: FileKey) -> Result<Bytes> {
        let files = self.clone();
        let read_file = move || {
            files.find_in_files(key, |name, content| decode_file(name, &content, |_| true).map(|_| Some(content)))
        };
        let content = self.context.environment().run_blocking(read_file).await;
        content.ok_or_else(|| create_unavailable_error(format!("{} has no intact {key}", self.context.rpc.address())))
    }

    /// Returns, for each of `keys`, a local piece that covers `range`.
    async fn read_pieces(self: &Arc<Self>, keys: Vec<FileKey>, range: HashRange) -> Vec<Option<Piece>> {
        let files = self.clone();
        let find_piece = move |name: &str, content| Ok(decode_file(name, &content, |piece| piece.covers(range))?.pop());
        let read_pieces = move || keys.into_iter().map(|key| files.find_in_files(key, find_piece)).collect();
        self.context.environment().run_blocking(read_pieces).await
    }

    /// Returns the first value that `find` returns for a file of `key`, and marks the files on which it fails.
    fn find_in_files<T>(
        &self,
        key: FileKey,
        find: impl Fn(&str, Bytes) -> Result<Option<T>, StorageError>,
    ) -> Option<T> {
        let (files, recent_content) = {
            let index = self.index.lock();
            (index.files.get(&key)?.clone(), index.recent_segments.get(&key).map(|(_, content)| content.clone()))
        };
        if let Some(Ok(found)) = recent_content.map(|content| find("a recent segment", content)) {
            return found;
        }
        files.iter().rev().find_map(|file| {
            let path = format_path(key, file.nonce);
            let content = self.context.disk.read(&path).map_err(with_path(&path));
            content.and_then(|content| find(&path, content)).unwrap_or_else(|error| {
                self.mark_damaged(key, file.nonce, &error);
                None
            })
        })
    }

    fn mark_damaged(&self, key: FileKey, nonce: u64, error: &StorageError) {
        let mut index = self.index.lock();
        let mut files = index.files.get_mut(&key).into_iter().flatten();
        // The key is absent if the file was collected during the read.
        if let Some(file) = files.find(|file| file.nonce == nonce && !file.is_damaged) {
            tracing::warn!("{key} is damaged and will be read from another node: {error}");
            file.is_damaged = true;
        }
    }

    async fn collect_garbage(self: Arc<Self>) {
        self.context.catalog.wait_until_ready().await;
        loop {
            self.context.sleep_before_retry().await;
            let paths = self.remove_garbage_from_index();
            let remove_files = move |context: &Context| {
                paths.iter().try_for_each(|path| context.disk.remove_file(path).map_err(with_path(path)))
            };
            if self.context.run_storage_job(remove_files).await.is_err() {
                return;
            }
        }
    }

    /// Forgets the files that nobody needs and returns their paths.
    fn remove_garbage_from_index(&self) -> Vec<String> {
        let state = self.context.catalog.get_state();
        let cache_timeout = 2 * self.context.config.catalog.epoch_interval;
        let mut index = self.index.lock();
        index.recent_segments.retain(|_, (write_time, _)| write_time.elapsed() < cache_timeout);
        index.staged_bytes.retain(|load_id, _| !state.is_load_garbage(*load_id));
        let garbage = index.files.extract_if(.., |key, _| key.is_garbage(&state));
        garbage.flat_map(|(key, files)| files.into_iter().map(move |file| format_path(key, file.nonce))).collect()
    }
}

fn format_path(key: FileKey, nonce: u64) -> String {
    format!("{DIRECTORY}/{key}.{nonce}")
}

/// Lists the files on disk and removes those whose write was interrupted.
fn read_index(context: &Context) -> Result<Index, StorageError> {
    let disk = &context.disk;
    disk.create_directory(DIRECTORY).map_err(with_path(DIRECTORY))?;
    // A process that was killed may have renamed a file without syncing the name.
    disk.sync_directory(DIRECTORY).map_err(with_path(DIRECTORY))?;
    let mut index = Index::default();
    for name in disk.list(DIRECTORY).map_err(with_path(DIRECTORY))? {
        let parsed = name.split_once('.').and_then(|(key, nonce)| Some((FileKey::parse(key)?, nonce.parse().ok()?)));
        if let Some((key, nonce)) = parsed {
            index.files.entry(key).or_default().push(StoredFile { nonce, is_damaged: false });
        } else if name.ends_with(".tmp") {
            let path = format!("{DIRECTORY}/{name}");
            disk.remove_file(&path).map_err(with_path(&path))?;
        }
    }
    Ok(index)
}
