//! Keeps the heap of the process and the cached pages of its files within a limit.
//!
//! The kernel caches files until the whole machine is short of memory, so a node evicts its own. Counting its cached
//! pages takes time in proportion to the size of the files. Between counts, the bytes that the process has read from or
//! written to a disk bound the growth of the cache. A fast disk can outrun eviction, so readers may have to pause.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use super::page_cache::PageCache;
use crate::process::{choose_poll_interval, read_heap_bytes, read_transferred_bytes};

const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The limit is divided into this many steps. Eviction starts 4 steps below it and ends 6 below; readers pause 2 below.
const STEP_COUNT: u64 = 16;
const MAX_STEP_BYTES: u64 = 2 << 30;
/// Readers get this much between two evictions, even above the limit. With less, a merge rereads its input many times.
const MIN_GROWTH_BYTES: u64 = 96 << 20;

static ARE_READERS_PAUSED: AtomicBool = AtomicBool::new(false);

/// Blocks while the process is close to its memory limit and an eviction is under way. Call it before reading some
/// megabytes of a mapped file.
#[inline]
pub(crate) fn wait_for_eviction() {
    while ARE_READERS_PAUSED.load(Ordering::Relaxed) {
        thread::sleep(EVICTION_POLL_INTERVAL);
    }
}

/// Starts a thread that enforces `limit_bytes` until `cache` is dropped.
pub(super) fn enforce_memory_limit(cache: &Arc<PageCache>, limit_bytes: u64) -> io::Result<()> {
    let mut limit =
        MemoryLimit { limit_bytes, due_bytes: 0, cached_bytes: 0, transferred_bytes: read_transferred_bytes()? };
    let weak_cache = Arc::downgrade(cache);
    thread::Builder::new().name("memory-limit".to_owned()).spawn(move || {
        while let Some(cache) = weak_cache.upgrade() {
            // It fails while the process has no free descriptor, and the next call makes up for that.
            thread::sleep(choose_poll_interval(limit.evict_if_due(&cache).unwrap_or(0)));
        }
    })?;
    Ok(())
}

struct MemoryLimit {
    limit_bytes: u64,
    /// The memory above which the next eviction starts.
    due_bytes: u64,
    /// What the last eviction left in the cache.
    cached_bytes: u64,
    /// The I/O of the process when the last eviction started.
    transferred_bytes: u64,
}

impl MemoryLimit {
    fn get_step_bytes(&self) -> u64 {
        (self.limit_bytes / STEP_COUNT).min(MAX_STEP_BYTES)
    }

    /// Returns the memory that is `step_count` steps below the limit.
    fn get_threshold(&self, step_count: u64) -> u64 {
        self.limit_bytes - step_count * self.get_step_bytes()
    }

    /// Returns an upper bound of the heap and the cached pages together.
    fn estimate_memory(&self) -> io::Result<u64> {
        Ok(read_heap_bytes()? + self.cached_bytes + read_transferred_bytes()?.saturating_sub(self.transferred_bytes))
    }

    /// Returns the bytes by which the memory may grow before the next eviction is due.
    fn evict_if_due(&mut self, cache: &PageCache) -> io::Result<u64> {
        loop {
            if let Some(margin_bytes) = self.due_bytes.checked_sub(self.estimate_memory()?) {
                return Ok(margin_bytes);
            }
            let (heap_bytes, transferred_bytes) = (read_heap_bytes()?, read_transferred_bytes()?);
            self.cached_bytes = self.evict(cache, self.get_threshold(6).saturating_sub(heap_bytes));
            self.transferred_bytes = transferred_bytes;
            // If too little could be evicted, the memory must grow before the next attempt, or readers would starve.
            let growth_bytes = self.get_step_bytes().max(MIN_GROWTH_BYTES);
            self.due_bytes = self.get_threshold(4).max(heap_bytes + self.cached_bytes + growth_bytes);
        }
    }

    /// Trims `cache` and returns the bytes that stay cached. Pauses the readers if the limit comes close meanwhile.
    fn evict(&self, cache: &PageCache, target_bytes: u64) -> u64 {
        thread::scope(|scope| {
            let eviction = scope.spawn(|| cache.trim(target_bytes));
            while !eviction.is_finished() {
                let is_near_limit = self.estimate_memory().is_ok_and(|bytes| bytes > self.get_threshold(2));
                ARE_READERS_PAUSED.store(is_near_limit, Ordering::Relaxed);
                thread::sleep(EVICTION_POLL_INTERVAL);
            }
            ARE_READERS_PAUSED.store(false, Ordering::Relaxed);
            eviction.join().expect("trimming does not panic")
        })
    }
}
