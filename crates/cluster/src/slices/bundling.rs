//! The group commit of small staged files.
//!
//! Every slice of a load leaves one file on every node, so the larger the cluster, the more and the smaller they are.
//! Those that arrive while one write is in progress share the next one.
//!
//! Invariant: a bundle holds files of one load, so that an open load cannot keep another's erased events on disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use userseq_catalog::LoadId;
use userseq_model::Result;

use super::{FileKey, SliceFiles};
use crate::context::create_shutdown_error;

/// A larger file is written alone, since copying it would cost more than a sync.
pub(super) const MAX_BUNDLED_FILE_BYTES: usize = 256 << 10;
const MAX_BUNDLE_FILE_COUNT: usize = 256;

pub(super) type QueuedFile = ((FileKey, Bytes), oneshot::Sender<Result<()>>);

impl SliceFiles {
    /// Durably adds a file together with the waiting files of the same load.
    pub(super) async fn write_in_bundle(&self, load_id: LoadId, key: FileKey, content: Bytes) -> Result<()> {
        let (reply, receiver) = oneshot::channel();
        // If the node has shut down, the file and with it `reply` are dropped.
        let _ = self.bundle_queue.send((load_id, ((key, content), reply)));
        receiver.await.map_err(|_| create_shutdown_error())?
    }

    pub(super) async fn write_bundles(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<(LoadId, QueuedFile)>) {
        let mut queued_files = Vec::new();
        while queue.recv_many(&mut queued_files, MAX_BUNDLE_FILE_COUNT).await > 0 {
            let next_start = Instant::now() + self.context.settings().group_commit_interval;
            let mut files_by_load: BTreeMap<LoadId, Vec<QueuedFile>> = BTreeMap::new();
            queued_files.drain(..).for_each(|(load_id, file)| files_by_load.entry(load_id).or_default().push(file));
            join_all(files_by_load.into_values().map(|files| self.write_bundle(files))).await;
            sleep_until(next_start).await;
        }
    }

    async fn write_bundle(self: &Arc<Self>, files: Vec<QueuedFile>) {
        let (contents, replies): (Vec<_>, Vec<_>) = files.into_iter().unzip();
        let result = self.store_files(contents).await;
        for reply in replies {
            let _ = reply.send(result.clone());
        }
    }
}
