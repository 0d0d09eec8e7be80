//! The group commit of small staged files.
//!
//! Every slice of a load leaves one file on every node, so the larger the cluster, the more and the smaller they are.
//! Those that arrive while one write is in progress share the next one.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use userseq_model::Result;

use super::{FileKey, SliceFiles};
use crate::context::create_shutdown_error;

/// A larger file is written alone, since copying it would cost more than a sync.
pub(super) const MAX_BUNDLED_FILE_BYTES: usize = 256 << 10;
const MAX_BUNDLE_FILE_COUNT: usize = 256;

pub(super) type QueuedFile = ((FileKey, Bytes), oneshot::Sender<Result<()>>);

impl SliceFiles {
    /// Durably adds a file together with the others that are waiting.
    pub(super) async fn write_in_bundle(&self, key: FileKey, content: Bytes) -> Result<()> {
        let (reply, receiver) = oneshot::channel();
        // If the node has shut down, the file and with it `reply` are dropped.
        let _ = self.bundle_queue.send(((key, content), reply));
        receiver.await.map_err(|_| create_shutdown_error())?
    }

    pub(super) async fn write_bundles(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<QueuedFile>) {
        let mut queued_files = Vec::new();
        while queue.recv_many(&mut queued_files, MAX_BUNDLE_FILE_COUNT).await > 0 {
            let next_start = Instant::now() + self.context.settings().group_commit_interval;
            let (contents, replies): (Vec<_>, Vec<_>) = queued_files.drain(..).unzip();
            let result = self.store_files(contents).await;
            for reply in replies {
                let _ = reply.send(result.clone());
            }
            sleep_until(next_start).await;
        }
    }
}
