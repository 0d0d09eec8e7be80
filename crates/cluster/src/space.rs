//! Keeps the node from filling its disk.
//!
//! The steps that add bytes stop in this order: long jobs (merges, loads, copies), then new segments, which makes
//! ingest answer `overloaded`, and last the replicas' application of the log. Flushes always have room.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use userseq_model::{Error, ErrorCode, Result};

use crate::context::{Context, with_path};

/// The bytes that the node has committed itself to write.
#[derive(Default)]
pub(crate) struct PendingBytes {
    /// Applied events that the next flushes write.
    unflushed: AtomicU64,
    /// The largest possible output of the long jobs in progress.
    reserved: AtomicU64,
}

/// Disk space that other long jobs may not count on until this is dropped.
pub(crate) struct Reservation {
    context: Arc<Context>,
    byte_count: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.context.pending_bytes.reserved.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl Context {
    /// Returns the free space of the disk.
    pub async fn read_available_bytes(self: &Arc<Self>) -> Result<u64> {
        Ok(self.run_storage_job(|context| context.disk.available_bytes().map_err(with_path(""))).await?)
    }

    pub fn set_unflushed_bytes(&self, byte_count: u64) {
        self.pending_bytes.unflushed.store(byte_count, Ordering::Relaxed);
    }

    /// Fails with `overloaded` unless the disk has room for `byte_count` more bytes of segments or staged slices.
    pub async fn check_disk_space(self: &Arc<Self>, byte_count: u64) -> Result<()> {
        self.require_free_bytes(byte_count + 2 * self.get_flush_bytes()).await
    }

    /// Fails with `overloaded` unless the disk has room to flush more applied events.
    pub async fn check_flush_space(self: &Arc<Self>) -> Result<()> {
        self.require_free_bytes(self.get_flush_bytes()).await
    }

    /// Reserves room for a long job that writes at most `byte_count` bytes, or fails with `overloaded`.
    pub async fn reserve_disk_space(self: &Arc<Self>, byte_count: u64) -> Result<Reservation> {
        let reserved_bytes = self.pending_bytes.reserved.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let reservation = Reservation { context: self.clone(), byte_count };
        self.check_disk_space(reserved_bytes).await.map(|()| reservation)
    }

    fn get_flush_bytes(&self) -> u64 {
        self.pending_bytes.unflushed.load(Ordering::Relaxed) + self.settings().reserved_disk_bytes / 2
    }

    async fn require_free_bytes(self: &Arc<Self>, required_bytes: u64) -> Result<()> {
        let available_bytes = self.read_available_bytes().await?;
        if available_bytes < required_bytes {
            let address = self.rpc.address();
            let message = format!("the disk of {address} has {available_bytes} free bytes and needs {required_bytes}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}
