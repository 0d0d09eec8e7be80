//! The files of the log segments that this node holds.
//!
//! Invariants:
//! - A file is indexed, and its write acknowledged, only once it is durable. It never changes.
//! - A file is deleted only once [`FileKey::is_garbage`] holds.
//!
//! A key can have several files (`slices/<key>.<nonce>`): a repair or a retry adds one and overwrites none.

mod file;
mod stored;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use userseq_model::Result;
use userseq_runtime::{JobPriority, NodeId, Request};
use userseq_storage::WithPath;

pub(crate) use self::file::{FileKey, RangeSlice, decode_sections, encode_file};
use self::stored::{DIRECTORY, StoredFile, open_files, parse_file_name};
use crate::context::Context;
use crate::error::ClusterError;

const MIN_SEGMENT_SLOT_COUNT: usize = 6;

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

#[derive(Default)]
struct Index {
    files: BTreeMap<FileKey, Vec<Arc<StoredFile>>>,
    /// The files whose range slices are in memory, with when they were read and their size. Oldest first.
    loaded_files: VecDeque<(Arc<StoredFile>, Instant, usize)>,
    loaded_bytes: usize,
}

impl Index {
    /// Removes the oldest loaded files until none was read before `min_time` and they have at most `max_bytes`.
    fn take_loaded_files(&mut self, min_time: Option<Instant>, max_bytes: usize) -> Vec<Arc<StoredFile>> {
        let take_file = || {
            let is_full = self.loaded_bytes > max_bytes;
            let (file, _, byte_count) =
                self.loaded_files.pop_front_if(|(_, time, _)| is_full || Some(*time) < min_time)?;
            self.loaded_bytes -= byte_count;
            Some(file)
        };
        std::iter::from_fn(take_file).collect()
    }
}

pub(crate) struct SliceFiles {
    context: Arc<Context>,
    index: Mutex<Index>,
    /// Many writers may send a segment at once. Each would otherwise take a thread to wait for the same disk.
    segment_slots: Arc<Semaphore>,
}

impl SliceFiles {
    /// Indexes the files on disk, serves them and starts their garbage collection.
    pub async fn start(context: Arc<Context>) -> Result<Arc<Self>> {
        let mut index = Index::default();
        for (key, file) in context.run_storage_job(|context| open_files(&*context.disk)).await? {
            index.files.entry(key).or_default().push(file);
        }
        let segment_slots = Arc::new(Semaphore::new(MIN_SEGMENT_SLOT_COUNT.max(context.config.thread_count)));
        let files = Arc::new(Self { context: context.clone(), index: Mutex::new(index), segment_slots });
        context.register(&files, |files, WriteFile { key, content }| async move { files.write(key, content).await });
        context.register(&files, |files, ReadFile { key }| async move { files.read_file(key).await });
        context.environment().spawn(files.clone().collect_garbage());
        Ok(files)
    }

    /// Returns whether this node has a file of `key` that is not known to be damaged.
    pub fn contains(&self, key: FileKey) -> bool {
        self.index.lock().files.get(&key).into_iter().flatten().any(|file| !file.is_damaged())
    }

    /// Returns whether the disk has a file that nobody needs any more.
    pub async fn has_garbage(&self) -> Result<bool> {
        let state = self.context.catalog.get_state();
        let list_names = |context: &Context| context.disk.list(DIRECTORY).with_path(DIRECTORY);
        let names = self.context.run_storage_job(list_names).await?;
        Ok(names.iter().filter_map(|name| parse_file_name(name)).any(|key| key.is_garbage(&state)))
    }

    /// Durably adds a file on `node_id`, which may be this node.
    pub async fn write_on(self: &Arc<Self>, node_id: NodeId, request: &WriteFile, timeout: Duration) -> Result<()> {
        if node_id != self.context.node_id() {
            return self.context.call(node_id, request, timeout).await;
        }
        let write = tokio::time::timeout(timeout, self.write(request.key, request.content.clone())).await;
        self.context.record_answer(node_id, write.is_ok());
        write.map_err(|_| ClusterError::SlowDisk { file: request.key.to_string(), timeout })?
    }

    /// Durably adds a file. Fails with `overloaded` if the disk is too full.
    pub async fn write(self: &Arc<Self>, key: FileKey, content: Bytes) -> Result<()> {
        if self.contains(key) {
            return Ok(());
        }
        let permit = self.segment_slots.clone().acquire_owned().await;
        self.context.check_disk_space(content.len() as u64).await?;
        let (files, nonce) = (self.clone(), self.context.environment().generate_random());
        let write_and_index = move |context: &Context| {
            let _permit = permit;
            // An earlier attempt may have finished while this one waited.
            if files.contains(key) {
                return Ok(());
            }
            let file = StoredFile::write(&*context.disk, key, &content, nonce)?;
            files.index.lock().files.entry(key).or_default().push(file);
            Ok(())
        };
        Ok(self.context.run_storage_job_at(JobPriority::Log, write_and_index).await?)
    }

    /// Returns the verified content of a local file of `key`.
    pub async fn read_file(self: &Arc<Self>, key: FileKey) -> Result<Bytes> {
        let files = self.clone();
        let read_file = move || files.read_all_range_slices(key).map(|range_slices| encode_file(&*range_slices));
        let content = self.context.environment().run_blocking(read_file).await;
        content.ok_or_else(|| {
            ClusterError::MissingData(format!("{} has no intact {key}", self.context.rpc.address())).into()
        })
    }

    /// Returns the verified range slices of a local file of `key`. Blocks.
    pub fn read_all_range_slices(&self, key: FileKey) -> Option<Arc<[RangeSlice]>> {
        let files = self.index.lock().files.get(&key).cloned()?;
        files.iter().find_map(|file| {
            let (range_slices, read_bytes) = file.read_range_slices(&*self.context.disk)?;
            read_bytes.inspect(|byte_count| self.add_loaded_file(file.clone(), *byte_count));
            Some(range_slices)
        })
    }

    /// Blocks.
    fn add_loaded_file(&self, file: Arc<StoredFile>, byte_count: usize) {
        let mut index = self.index.lock();
        let max_bytes = self.context.config.get_loaded_segment_bytes();
        let excess_files = index.take_loaded_files(None, max_bytes.saturating_sub(byte_count));
        index.loaded_files.push_back((file, Instant::now(), byte_count));
        index.loaded_bytes += byte_count;
        drop(index);
        excess_files.iter().for_each(|file| file.release_range_slices());
    }

    async fn collect_garbage(self: Arc<Self>) {
        self.context.catalog.wait_until_ready().await;
        loop {
            self.context.sleep_until_next_check().await;
            let (unused_files, garbage) = self.remove_garbage_from_index();
            if unused_files.is_empty() && garbage.is_empty() {
                continue;
            }
            let release_files = move |context: &Context| {
                unused_files.iter().for_each(|file| file.release_range_slices());
                garbage.iter().try_for_each(|file| file.remove(&*context.disk))
            };
            if self.context.run_storage_job(release_files).await.is_err() {
                return;
            }
        }
    }

    /// Returns the files that need not stay in memory, and those that nobody needs at all.
    fn remove_garbage_from_index(&self) -> (Vec<Arc<StoredFile>>, Vec<Arc<StoredFile>>) {
        let state = self.context.catalog.get_state();
        // All partitions read a segment within one epoch.
        let min_time = Instant::now().checked_sub(2 * self.context.config.catalog.epoch_interval);
        let mut index = self.index.lock();
        let garbage =
            index.files.extract_if(.., |key, _| key.is_garbage(&state)).flat_map(|(_, files)| files).collect();
        (index.take_loaded_files(min_time, usize::MAX), garbage)
    }
}
