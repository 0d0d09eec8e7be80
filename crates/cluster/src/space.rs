//! Keeps the node from filling its disk.
//!
//! The steps that add bytes stop in this order: long jobs (merges, loads, copies), then new segments, which makes
//! ingest answer `overloaded`, and last the replicas' application of the log. Flushes always have room. A rewrite
//! or a copy that frees space may use most of the reserve, or a nearly full disk could never get rid of deleted events.

mod full_partitions;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::JobPriority;
use userseq_storage::{StoreStatistics, WithPath};

use self::full_partitions::{MAX_REPORT_DELAY, Shortages};
use crate::Node;
use crate::context::Context;

/// The free bytes of the disk, and those that the node is about to write.
#[derive(Default)]
pub(crate) struct DiskSpace {
    /// The last reading. The progress report takes one in every epoch.
    available: AtomicU64,
    /// Applied events that the next flushes write.
    unflushed: AtomicU64,
    /// The largest possible output of the long jobs in progress.
    reserved: AtomicU64,
    /// The free bytes for lack of which the node went out of service, or 0.
    required: AtomicU64,
    /// Since when every check has found too little space to apply the log.
    flush_shortage_time: Mutex<Option<Instant>>,
    shortages: Shortages,
}

/// Disk space that other long jobs may not count on until this is dropped.
pub(crate) struct Reservation {
    context: Arc<Context>,
    byte_count: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.context.space.reserved.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl Node {
    /// Returns the free bytes for lack of which the node went out of service, or 0 if it did not.
    pub fn get_required_disk_bytes(&self) -> u64 {
        self.context.space.required.load(Ordering::Relaxed)
    }
}

impl Context {
    /// Returns the free space of the disk.
    pub async fn read_available_bytes(self: &Arc<Self>) -> Result<u64> {
        self.read_available_bytes_at(JobPriority::Normal).await
    }

    async fn read_available_bytes_at(self: &Arc<Self>, priority: JobPriority) -> Result<u64> {
        let byte_count =
            self.run_storage_job_at(priority, |context| context.disk.available_bytes().with_path("")).await?;
        self.space.available.store(byte_count, Ordering::Relaxed);
        Ok(byte_count)
    }

    pub fn set_unflushed_bytes(&self, byte_count: u64) {
        self.space.unflushed.store(byte_count, Ordering::Relaxed);
    }

    /// Fails with `overloaded` unless the disk has room for `byte_count` more bytes of segments or staged slices.
    pub async fn check_disk_space(self: &Arc<Self>, byte_count: u64) -> Result<()> {
        let available_bytes = self.read_available_bytes_at(JobPriority::Log).await?;
        self.require_free_bytes(available_bytes, byte_count + 2 * self.get_flush_bytes())
    }

    /// Returns the part of `available_bytes` that [`Self::check_disk_space`] allows to be used.
    pub fn subtract_disk_reserve(&self, available_bytes: u64) -> u64 {
        available_bytes.saturating_sub(2 * self.get_flush_bytes())
    }

    /// Like [`Self::check_disk_space`] for no more bytes, at the last reading.
    fn check_last_reading(&self) -> Result<()> {
        self.require_free_bytes(self.space.available.load(Ordering::Relaxed), 2 * self.get_flush_bytes())
    }

    /// Fails with `overloaded` unless the disk had room, at the last reading, to flush more applied events.
    ///
    /// While a partition of this node is full, the log does not grow and nothing is published without its replicas. They
    /// then use more of the reserve, to reach a deletion or a move that frees space.
    pub fn check_flush_space(&self) -> Result<()> {
        let (available_bytes, flush_bytes) = (self.space.available.load(Ordering::Relaxed), self.get_flush_bytes());
        let uses_reserve = available_bytes < flush_bytes && self.has_full_partition();
        let waived_bytes = if uses_reserve { self.settings().reserved_disk_bytes / 4 } else { 0 };
        let result = self.require_free_bytes(available_bytes, flush_bytes - waived_bytes);
        let mut shortage_time = self.space.flush_shortage_time.lock();
        *shortage_time = result.is_err().then(|| shortage_time.unwrap_or_else(Instant::now));
        result
    }

    /// Returns whether [`Self::check_flush_space`] began to fail so recently that the reports of other full replicas, which
    /// would waive a part of the reserve, may still arrive.
    pub fn is_flush_shortage_recent(&self) -> bool {
        self.space.flush_shortage_time.lock().is_some_and(|time| time.elapsed() < MAX_REPORT_DELAY)
    }

    /// Reserves room for a long job that writes at most `byte_count` bytes, or fails with `overloaded`.
    pub async fn reserve_disk_space(self: &Arc<Self>, byte_count: u64) -> Result<Reservation> {
        self.reserve_with_margin(byte_count, 2 * self.get_flush_bytes()).await
    }

    /// Reserves room to rewrite a store of `statistics` without its hidden rows, or fails with `overloaded`.
    pub async fn reserve_rewrite_space(
        self: &Arc<Self>,
        statistics: StoreStatistics,
        is_purge: bool,
    ) -> Result<Reservation> {
        let StoreStatistics { disk_bytes, visible_bytes, .. } = statistics;
        // Dictionaries shrink less than the rows do.
        let output_bytes = visible_bytes + visible_bytes / 4;
        if output_bytes >= disk_bytes {
            // A small deletion must be purged after writes have stopped, but is not worth stopping the replicas for.
            let margin_bytes = self.get_flush_bytes() * if is_purge { 1 } else { 2 };
            return self.reserve_with_margin(disk_bytes, margin_bytes).await;
        }
        self.reserve_with_margin(output_bytes, self.get_min_margin_bytes()).await
    }

    /// Returns the bytes that must stay free beside a copy of `byte_count` bytes that supersedes `stale_bytes`.
    pub fn get_copy_margin_bytes(&self, byte_count: u64, stale_bytes: u64) -> u64 {
        if byte_count < stale_bytes { self.get_min_margin_bytes() } else { 2 * self.get_flush_bytes() }
    }

    /// Returns the margin of a job that frees more than it writes.
    fn get_min_margin_bytes(&self) -> u64 {
        self.space.unflushed.load(Ordering::Relaxed) + self.settings().reserved_disk_bytes / 8
    }

    /// Takes the node out of service because fewer than `required_bytes` are free.
    pub fn stop_for_disk_space(&self, required_bytes: u64, reason: &str) {
        self.space.required.store(required_bytes, Ordering::Relaxed);
        self.catalog.take_out_of_service(reason);
    }

    /// Reserves `byte_count` bytes if `margin_bytes` stay free beside all reservations, or fails with `overloaded`.
    pub async fn reserve_with_margin(self: &Arc<Self>, byte_count: u64, margin_bytes: u64) -> Result<Reservation> {
        let reserved_bytes = self.space.reserved.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let reservation = Reservation { context: self.clone(), byte_count };
        self.require_free_bytes(self.read_available_bytes().await?, reserved_bytes + margin_bytes).map(|()| reservation)
    }

    /// Returns the free bytes that the replicas need to apply the log.
    pub fn get_flush_bytes(&self) -> u64 {
        self.space.unflushed.load(Ordering::Relaxed) + self.settings().reserved_disk_bytes / 2
    }

    /// Fails with `overloaded` if `available_bytes` is below `required_bytes`.
    pub fn require_free_bytes(&self, available_bytes: u64, required_bytes: u64) -> Result<()> {
        if available_bytes < required_bytes {
            let address = self.rpc.address();
            let message = format!("the disk of {address} has {available_bytes} free bytes and needs {required_bytes}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}
