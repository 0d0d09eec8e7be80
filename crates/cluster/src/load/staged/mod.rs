//! The rows of bulk loads that are staged on this node.
//!
//! Invariants:
//! - A file is indexed, and its write acknowledged, only once it is durable.
//! - A file is deleted only once its load is garbage or a durable merge has its intact rows.
//! - A file holds rows of one load, so that an open load cannot keep another's erased events on disk.
//! - Partitions are split but never merged, so one row set covers any partition that is at least as new as it.
//!
//! Retries, copies and interrupted merges may store a slice several times. A [`Selection`] takes each once.

mod columns;
mod copies;
mod fetch;
mod file;
mod merging;
mod repair;
mod selection;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use userseq_catalog::LoadId;
use userseq_model::Result;
use userseq_runtime::{NodeId, Request};
use userseq_storage::WithPath;

pub(crate) use self::columns::{ColumnTable, SliceColumns};
pub(crate) use self::copies::{CopyRows, copy_rows, list_copy_nodes};
pub(crate) use self::fetch::FetchError;
pub(crate) use self::file::RowSet;
use self::file::{DIRECTORY, StagedFile, open_files, parse_load_id};
pub(crate) use self::selection::Selection;
use crate::context::Context;
use crate::error::ClusterError;
use crate::multicast::{Multicast, register_relay};

const MIN_DISK_SLOT_COUNT: usize = 4;
/// A larger write gets a file of its own. Smaller ones that arrive during one sync share the next.
const MAX_GROUPED_WRITE_BYTES: usize = 256 << 10;
const MAX_GROUPED_WRITE_COUNT: usize = 256;

/// Durably stores rows of one slice.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StageRows {
    pub load_id: LoadId,
    pub row_sets: Vec<RowSet>,
}

impl Request for StageRows {
    const SERVICE: &'static str = "slices.stage_rows";
    type Response = Result<()>;
}

impl Multicast for StageRows {
    const RELAY_SERVICE: &'static str = "slices.stage_rows.relay";
    const ABANDONS_STRAGGLERS: bool = true;
    type Output = ();

    /// A node that this one cannot reach, though the catalog can, would otherwise cost every slice a long timeout.
    fn get_timeout(context: &Context, node_id: NodeId) -> Duration {
        let settings = context.settings();
        let is_down = !context.catalog.get_state().is_up(node_id);
        if is_down || context.is_suspected(node_id) { settings.rpc_timeout } else { settings.bulk_rpc_timeout }
    }
}

type QueuedWrite = (StageRows, oneshot::Sender<Result<()>>);

pub(crate) struct StagedLoads {
    context: Arc<Context>,
    files_by_load: Mutex<BTreeMap<LoadId, Vec<Arc<StagedFile>>>>,
    /// Every loader may send a slice at once. Each would otherwise take a thread to wait for the same disk.
    disk_slots: Arc<Semaphore>,
    /// Bounded, because the writes that callers have abandoned stay in it for as long as the disk hangs.
    write_queue: mpsc::Sender<QueuedWrite>,
    /// Serializes merges and the deletion of garbage.
    maintenance_lock: tokio::sync::Mutex<()>,
    /// One permit for each byte of the parts that may be kept in memory for several jobs.
    shared_bytes: Arc<Semaphore>,
    /// Whether a part was shared, or a load prepared from the files, since the last round of maintenance.
    was_used: AtomicBool,
    /// The loads that a store may have prepared runs of.
    preparations: Mutex<Vec<Weak<LoadId>>>,
}

impl StagedLoads {
    /// Indexes the files on disk, serves them and starts their maintenance.
    pub async fn start(context: &Arc<Context>) -> Result<Arc<Self>> {
        let mut files_by_load: BTreeMap<LoadId, Vec<_>> = BTreeMap::new();
        for (load_id, file) in context.run_storage_job(|context| open_files(&*context.disk)).await? {
            files_by_load.entry(load_id).or_default().push(file);
        }
        let (write_queue, queued_writes) = mpsc::channel(MAX_GROUPED_WRITE_COUNT);
        let loads = Arc::new(Self {
            context: context.clone(),
            files_by_load: Mutex::new(files_by_load),
            disk_slots: Arc::new(Semaphore::new(MIN_DISK_SLOT_COUNT.max(context.config.thread_count))),
            write_queue,
            maintenance_lock: tokio::sync::Mutex::default(),
            shared_bytes: Arc::new(Semaphore::new(context.config.get_shared_staged_bytes())),
            was_used: AtomicBool::new(false),
            preparations: Mutex::default(),
        });
        context.register(&loads, Self::stage_rows);
        context.register(&loads, Self::serve_rows);
        context.register(&loads, Self::serve_copy);
        register_relay::<StageRows>(context);
        register_relay::<CopyRows>(context);
        context.environment().spawn(loads.clone().write_groups(queued_writes));
        context.environment().spawn(loads.clone().maintain_files());
        context.environment().spawn(loads.clone().repair_open_loads());
        Ok(loads)
    }

    /// Records that a store may have runs of `load_id` outside its manifest, until the result is dropped.
    pub fn register_preparation(&self, load_id: LoadId) -> Arc<LoadId> {
        let (guard, mut preparations) = (Arc::new(load_id), self.preparations.lock());
        preparations.retain(|preparation| preparation.strong_count() > 0);
        preparations.push(Arc::downgrade(&guard));
        guard
    }

    /// Returns whether the disk has a staged file or a prepared run that nobody needs any more, of a load up to `last_id`.
    pub async fn has_garbage(&self, last_id: u64) -> Result<bool> {
        let state = self.context.catalog.get_state();
        let names = self.context.run_storage_job(|context| context.disk.list(DIRECTORY).with_path(DIRECTORY)).await?;
        let prepared_ids = Vec::from_iter(self.preparations.lock().iter().filter_map(|guard| Some(*guard.upgrade()?)));
        let mut load_ids = names.iter().filter_map(|name| parse_load_id(name)).chain(prepared_ids);
        Ok(load_ids.any(|load_id| load_id.0 <= last_id && state.is_load_garbage(load_id)))
    }

    /// Serves `request` on this node, with the timeout of a remote call.
    pub async fn stage_locally(self: &Arc<Self>, request: StageRows) -> Result<()> {
        let node_id = self.context.node_id();
        let timeout = StageRows::get_timeout(&self.context, node_id);
        let outcome = tokio::time::timeout(timeout, self.clone().stage_rows(request)).await;
        self.context.record_answer(node_id, outcome.is_ok());
        outcome.map_err(|_| ClusterError::SlowDisk { file: "a slice".to_owned(), timeout })?
    }

    /// Fails with `overloaded` if the disk is too full.
    async fn stage_rows(self: Arc<Self>, request: StageRows) -> Result<()> {
        let load_id = request.load_id;
        // A merge that fails does not stop the load, and the background task reports it.
        while self.is_merge_overdue(load_id) && self.merge_overdue_files(load_id).await {}
        if request.row_sets.iter().map(RowSet::count_bytes).sum::<usize>() > MAX_GROUPED_WRITE_BYTES {
            return self.write_file(load_id, request.row_sets).await;
        }
        let (reply, receiver) = oneshot::channel();
        // If the node has shut down, the write and with it `reply` are dropped.
        let _ = self.write_queue.send((request, reply)).await;
        receiver.await.map_err(|_| ClusterError::Shutdown)?
    }

    /// Returns whether a merge ran. It has a task of its own, because a caller may be cancelled.
    async fn merge_overdue_files(self: &Arc<Self>, load_id: LoadId) -> bool {
        let loads = self.clone();
        let merge = self.context.environment().spawn(async move { loads.merge_files(load_id).await });
        matches!(merge.await, Ok(Ok(true)))
    }

    async fn write_groups(self: Arc<Self>, mut queue: mpsc::Receiver<QueuedWrite>) {
        let mut writes = Vec::new();
        while queue.recv_many(&mut writes, MAX_GROUPED_WRITE_COUNT).await > 0 {
            let next_start = Instant::now() + self.context.settings().group_commit_interval;
            let mut groups: BTreeMap<LoadId, (Vec<RowSet>, Vec<_>)> = BTreeMap::new();
            for (StageRows { load_id, row_sets }, reply) in writes.drain(..) {
                let group = groups.entry(load_id).or_default();
                group.0.extend(row_sets);
                group.1.push(reply);
            }
            let write_group = async |(load_id, (row_sets, replies)): (_, (_, Vec<oneshot::Sender<_>>))| {
                let outcome = self.write_file(load_id, row_sets).await;
                replies.into_iter().for_each(|reply| _ = reply.send(outcome.clone()));
            };
            join_all(Vec::from_iter(groups.into_iter().map(&write_group))).await;
            sleep_until(next_start).await;
        }
    }

    async fn write_file(self: &Arc<Self>, load_id: LoadId, row_sets: Vec<RowSet>) -> Result<()> {
        let permit = self.disk_slots.clone().acquire_owned().await;
        let new_bytes: usize = row_sets.iter().map(RowSet::count_bytes).sum();
        let staged_bytes: usize = self.list_files(load_id).iter().map(|file| file.byte_count).sum();
        // The replicas will write the staged rows once more, as runs.
        self.context.check_disk_space((staged_bytes + 2 * new_bytes) as u64).await?;
        let (loads, nonce) = (self.clone(), self.context.environment().generate_random());
        let write_and_index = move |context: &Context| {
            // The job outlives a caller that is cancelled.
            let _permit = permit;
            let file = StagedFile::write(&*context.disk, load_id, nonce, false, &row_sets)?;
            loads.share_received_slice(&file, &row_sets);
            loads.files_by_load.lock().entry(load_id).or_default().push(file);
            Ok(())
        };
        Ok(self.context.run_storage_job(write_and_index).await?)
    }

    fn list_files(&self, load_id: LoadId) -> Vec<Arc<StagedFile>> {
        self.files_by_load.lock().get(&load_id).cloned().unwrap_or_default()
    }

    async fn maintain_files(self: Arc<Self>) {
        self.context.catalog.wait_until_ready().await;
        let mut last_use_time = Instant::now();
        loop {
            self.context.sleep_until_next_check().await;
            let load_ids = Vec::from_iter(self.files_by_load.lock().keys().copied());
            for load_id in load_ids {
                if let Err(error) = self.maintain_load(load_id).await {
                    tracing::debug!("the staged files of load {load_id} are not maintained: {error}");
                }
            }
            if self.was_used.swap(false, Ordering::Relaxed) {
                last_use_time = Instant::now();
            } else if last_use_time.elapsed() >= self.context.settings().straggler_timeout {
                self.release_shared_parts();
            }
        }
    }

    async fn maintain_load(self: &Arc<Self>, load_id: LoadId) -> Result<()> {
        if !self.context.catalog.get_state().is_load_garbage(load_id) {
            return self.merge_files(load_id).await.map(drop);
        }
        let (_guard, loads) = (self.maintenance_lock.lock().await, self.clone());
        let remove_files = move |context: &Context| {
            let files = loads.list_files(load_id);
            files.iter().try_for_each(|file| file.remove(&*context.disk))?;
            // Files that were added meanwhile come last, and stay for the next call.
            let mut files_by_load = loads.files_by_load.lock();
            files_by_load.entry(load_id).or_default().drain(..files.len());
            files_by_load.retain(|_, files| !files.is_empty());
            Ok(())
        };
        Ok(self.context.run_storage_job(remove_files).await?)
    }

    fn release_shared_parts(&self) {
        let files_by_load = self.files_by_load.lock();
        let parts = files_by_load.values().flatten().flat_map(|file| file.iter_parts());
        parts.filter_map(|part| part.shared_slice.try_lock()).for_each(|mut shared_slice| *shared_slice = None);
    }
}
