//! The slice files of this node: the log segments that it holds and the bulk load slices staged on it.
//!
//! Invariants:
//! - A file is indexed, and its write acknowledged, only once it is durable. It never changes.
//! - A file is deleted only once [`FileKey::is_garbage`] holds.
//! - Partitions are split but never merged, so one piece covers any partition that is at least as new as the file.
//!
//! A key can have several files (`slices/<key>.<nonce>`): a repair or a retry adds one and overwrites none.

mod bundling;
mod fetch;
mod file;
mod stored;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use userseq_catalog::LoadId;
use userseq_model::{HashRange, Result};
use userseq_runtime::{NodeId, Request};
use userseq_storage::WithPath;

use self::bundling::{MAX_BUNDLED_FILE_BYTES, QueuedFile};
pub(crate) use self::fetch::FetchError;
pub(crate) use self::file::{FileKey, Piece, encode_file};
use self::stored::{DIRECTORY, KeyedFiles, StoredFile, open_files, parse_file_name, write_files};
use crate::context::{Context, create_unavailable_error};
use crate::multicast::{Multicast, register_relay};

const MIN_STAGING_SLOT_COUNT: usize = 4;
const MIN_SEGMENT_SLOT_COUNT: usize = 12;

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

impl Multicast for WriteFile {
    const RELAY_SERVICE: &'static str = "slices.write_file.relay";
    type Output = ();

    /// A node that this one cannot reach, though the catalog can, would otherwise cost every slice a long timeout.
    fn get_timeout(context: &Context, node_id: NodeId) -> Duration {
        let settings = context.settings();
        if context.is_suspected(node_id) { settings.rpc_timeout } else { settings.bulk_rpc_timeout }
    }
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
    /// When each key whose pieces may be in memory was last used.
    use_times: BTreeMap<FileKey, Instant>,
    /// The bytes staged in this boot, per load.
    staged_bytes: BTreeMap<LoadId, u64>,
}

impl Index {
    fn add_files(&mut self, files: KeyedFiles) {
        files.into_iter().for_each(|(key, file)| self.files.entry(key).or_default().push(file));
    }
}

pub(crate) struct SliceFiles {
    context: Arc<Context>,
    index: Mutex<Index>,
    /// All partitions read a load at once. Each would otherwise take a thread to wait for the same files.
    read_slots: Semaphore,
    /// Every loader may send a slice at once. Each would otherwise take a thread to wait for the same disk.
    staging_slots: Semaphore,
    /// The same for segments, whose writes must not wait for those of a load.
    segment_slots: Semaphore,
    bundle_queue: mpsc::UnboundedSender<(LoadId, QueuedFile)>,
}

impl SliceFiles {
    /// Indexes the files on disk, serves them and starts their garbage collection.
    pub async fn start(context: Arc<Context>) -> Result<Arc<Self>> {
        let mut index = Index::default();
        index.add_files(context.run_storage_job(|context| open_files(&*context.disk)).await?);
        let (bundle_queue, queued_files) = mpsc::unbounded_channel();
        let read_slots = Semaphore::new(2 * context.config.get_job_limit());
        let staging_slots = Semaphore::new(MIN_STAGING_SLOT_COUNT.max(context.config.thread_count));
        let files = Arc::new(Self {
            context: context.clone(),
            index: Mutex::new(index),
            read_slots,
            staging_slots,
            segment_slots: Semaphore::new(MIN_SEGMENT_SLOT_COUNT.max(context.config.thread_count)),
            bundle_queue,
        });
        context.register(&files, |files, WriteFile { key, content }| async move { files.write(key, content).await });
        context.register(&files, |files, ReadFile { key }| async move { files.read_file(key).await });
        context.register(&files, Self::serve_piece);
        register_relay::<WriteFile>(&context);
        context.environment().spawn(files.clone().collect_garbage());
        context.environment().spawn(files.clone().write_bundles(queued_files));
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
        write.map_err(|_| {
            create_unavailable_error(format!("the disk did not sync {} within {timeout:?}", request.key))
        })?
    }

    /// Durably adds a file. Fails with `overloaded` if the disk is too full.
    pub async fn write(self: &Arc<Self>, key: FileKey, content: Bytes) -> Result<()> {
        match key {
            FileKey::Segment(_) if self.contains(key) => Ok(()),
            FileKey::Segment(_) => {
                let _permit = self.segment_slots.acquire().await;
                self.store_files(vec![(key, content)]).await
            }
            FileKey::Staged(load_id, _) if content.len() <= MAX_BUNDLED_FILE_BYTES => {
                self.write_in_bundle(load_id, key, content).await
            }
            FileKey::Staged(..) => {
                let _permit = self.staging_slots.acquire().await;
                self.store_files(vec![(key, content)]).await
            }
        }
    }

    async fn store_files(self: &Arc<Self>, contents: Vec<(FileKey, Bytes)>) -> Result<()> {
        let mut required_bytes = 0;
        let mut bytes_by_load: BTreeMap<LoadId, u64> = BTreeMap::new();
        for (key, content) in &contents {
            required_bytes += content.len() as u64;
            if let FileKey::Staged(load_id, _) = key {
                *bytes_by_load.entry(*load_id).or_default() += content.len() as u64;
            }
        }
        for (load_id, byte_count) in &bytes_by_load {
            // The replicas will write the staged rows once more, as a run.
            required_bytes += byte_count + self.index.lock().staged_bytes.get(load_id).unwrap_or(&0);
        }
        self.context.check_disk_space(required_bytes).await?;
        let (files, nonce) = (self.clone(), self.context.environment().generate_random());
        let write_and_index = move |context: &Context| {
            let stored_files = write_files(&*context.disk, &contents, nonce)?;
            let mut index = files.index.lock();
            index.add_files(stored_files);
            for (load_id, byte_count) in bytes_by_load {
                *index.staged_bytes.entry(load_id).or_default() += byte_count;
            }
            Ok(())
        };
        Ok(self.context.run_storage_job(write_and_index).await?)
    }

    /// Returns the verified content of a local file of `key`.
    pub async fn read_file(self: &Arc<Self>, key: FileKey) -> Result<Bytes> {
        let files = self.clone();
        let read_file = move || files.read_all_pieces(key).map(|pieces| encode_file(&*pieces));
        let content = self.context.environment().run_blocking(read_file).await;
        content.ok_or_else(|| create_unavailable_error(format!("{} has no intact {key}", self.context.rpc.address())))
    }

    /// Returns the verified pieces of a local file of `key`. Blocks.
    pub fn read_all_pieces(&self, key: FileKey) -> Option<Arc<[Piece]>> {
        self.get_files(key).iter().find_map(|file| file.read_pieces(&*self.context.disk))
    }

    /// Returns, for each of `keys`, a local piece that covers `range`.
    async fn read_pieces(&self, keys: &[FileKey], range: HashRange) -> Vec<Option<Piece>> {
        let files_by_key: Vec<_> = keys.iter().map(|key| self.get_files(*key)).collect();
        if files_by_key.iter().all(Vec::is_empty) {
            return vec![None; keys.len()];
        }
        let disk = self.context.disk.clone();
        let find_piece = move |file: &Arc<StoredFile>| {
            file.read_pieces(&*disk)?.iter().find(|piece| piece.range.covers(range)).cloned()
        };
        let read_pieces = move || files_by_key.iter().map(|files| files.iter().find_map(&find_piece)).collect();
        let _permit = self.read_slots.acquire().await;
        self.context.environment().run_blocking(read_pieces).await
    }

    fn get_files(&self, key: FileKey) -> Vec<Arc<StoredFile>> {
        let mut index = self.index.lock();
        let files = index.files.get(&key).cloned().unwrap_or_default();
        if !files.is_empty() {
            index.use_times.insert(key, Instant::now());
        }
        files
    }

    async fn collect_garbage(self: Arc<Self>) {
        self.context.catalog.wait_until_ready().await;
        loop {
            self.context.sleep_before_retry().await;
            let (unused_files, garbage) = self.remove_garbage_from_index();
            let release_files = move |context: &Context| {
                unused_files.iter().for_each(|file| file.release_pieces());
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
        // All partitions read a segment within one epoch, but they take turns to prepare a load.
        let get_timeout = |key: &FileKey| match key {
            FileKey::Segment(_) => 2 * self.context.config.catalog.epoch_interval,
            FileKey::Staged(..) => self.context.settings().straggler_timeout,
        };
        let Index { files, use_times, staged_bytes } = &mut *self.index.lock();
        staged_bytes.retain(|load_id, _| !state.is_load_garbage(*load_id));
        let garbage = files.extract_if(.., |key, _| key.is_garbage(&state)).flat_map(|(_, files)| files).collect();
        let unused_keys = use_times.extract_if(.., |key, use_time| use_time.elapsed() >= get_timeout(key));
        (unused_keys.filter_map(|(key, _)| files.get(&key)).flatten().cloned().collect(), garbage)
    }
}
