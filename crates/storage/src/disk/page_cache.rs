//! Keeps the heap of the process and the cached pages of a directory within a memory limit.
//!
//! The kernel caches files until the whole machine is short of memory, so a node evicts its own. Counting its cached
//! pages takes time in proportion to the size of the files. Between counts, the bytes that the process has read from or
//! written to a disk bound the growth of the cache.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use memmap2::{Mmap, UncheckedAdvice};
use parking_lot::Mutex;

use crate::process::{read_heap_bytes, read_transferred_bytes};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Eviction starts this far below the limit, which covers the reads and writes until it has taken effect.
const MAX_HEADROOM_BYTES: u64 = 8 << 30;
const HEADROOM_DIVISOR: u64 = 4;

/// The cached pages of the files below one directory.
#[derive(Debug)]
pub(super) struct PageCache {
    root: PathBuf,
    /// The mappings of this process with their inode numbers. The kernel does not evict a mapped page on request.
    mappings: Mutex<Vec<(u64, Weak<Mmap>)>>,
    /// Files are evicted in turn, so that pages that are not read again do not stay.
    last_evicted_path: Mutex<PathBuf>,
}

impl PageCache {
    pub fn new(root: PathBuf) -> Self {
        Self { root, mappings: Mutex::default(), last_evicted_path: Mutex::default() }
    }

    pub fn add_mapping(&self, inode: u64, mapping: &Arc<Mmap>) {
        let mut mappings = self.mappings.lock();
        if mappings.len() == mappings.capacity() {
            mappings.retain(|(_, mapping)| mapping.strong_count() > 0);
            let live_count = mappings.len();
            mappings.reserve(live_count);
        }
        mappings.push((inode, Arc::downgrade(mapping)));
    }

    /// Starts a thread that enforces `limit_bytes` until the cache is dropped.
    pub fn enforce_limit(self: &Arc<Self>, limit_bytes: u64) -> io::Result<()> {
        let headroom_bytes = (limit_bytes / HEADROOM_DIVISOR).min(MAX_HEADROOM_BYTES);
        let (trigger_bytes, step_bytes) = (limit_bytes - headroom_bytes, headroom_bytes / 4);
        let weak_cache = Arc::downgrade(self);
        // Returns the cached bytes, and the memory above which the next call is due. That is above `trigger_bytes` if
        // too little can be evicted, so that the thread does not spin.
        let trim_cache = move |cache: &Self, heap_bytes: u64| {
            let cached_bytes = cache.trim((trigger_bytes - 2 * step_bytes).saturating_sub(heap_bytes));
            (cached_bytes, trigger_bytes.max(heap_bytes + cached_bytes + step_bytes))
        };
        let mut counted_transfer_bytes = read_transferred_bytes()?;
        std::thread::Builder::new().name("page-cache".to_owned()).spawn(move || {
            let (mut cached_bytes, mut due_bytes) = (0, 0);
            while let Some(cache) = weak_cache.upgrade() {
                // A read fails while the process has no free descriptor.
                if let (Ok(heap_bytes), Ok(transferred_bytes)) = (read_heap_bytes(), read_transferred_bytes())
                    && heap_bytes + cached_bytes + transferred_bytes.saturating_sub(counted_transfer_bytes) > due_bytes
                {
                    counted_transfer_bytes = transferred_bytes;
                    (cached_bytes, due_bytes) = trim_cache(&cache, heap_bytes);
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        })?;
        Ok(())
    }

    /// Evicts files until at most `target_bytes` are cached or each was tried, and returns the bytes that stay cached.
    /// Files that cannot be read are skipped: most have just been deleted.
    pub fn trim(&self, target_bytes: u64) -> u64 {
        let mut paths = Vec::new();
        list_files(&self.root, &mut paths);
        paths.sort_unstable();
        let mut last_evicted_path = self.last_evicted_path.lock();
        let first_index = paths.partition_point(|path| *path <= *last_evicted_path);
        paths.rotate_left(first_index);

        let byte_counts: Vec<u64> = paths.iter().map(|path| count_cached_bytes(path).unwrap_or(0)).collect();
        let mut cached_bytes: u64 = byte_counts.iter().sum();
        for (path, byte_count) in paths.into_iter().zip(byte_counts).filter(|(_, byte_count)| *byte_count > 0) {
            if cached_bytes <= target_bytes {
                break;
            }
            let remaining_bytes = self.evict_file(&path).and_then(|()| count_cached_bytes(&path)).unwrap_or(0);
            cached_bytes = cached_bytes - byte_count + remaining_bytes;
            *last_evicted_path = path;
        }
        cached_bytes
    }

    /// Drops the clean pages of a file and starts to write the others, which a later call can drop.
    fn evict_file(&self, path: &Path) -> io::Result<()> {
        let file = File::open(path)?;
        let inode = file.metadata()?.ino();
        let mappings: Vec<Arc<Mmap>> = self
            .mappings
            .lock()
            .iter()
            .filter(|entry| entry.0 == inode)
            .filter_map(|entry| entry.1.upgrade())
            .collect();
        for mapping in mappings {
            // SAFETY: the mapping is shared and read-only, so its next access reads the same bytes from the file.
            unsafe { mapping.unchecked_advise(UncheckedAdvice::DontNeed)? };
        }
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(())
    }
}

fn list_files(directory: &Path, paths: &mut Vec<PathBuf>) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(file_type) if file_type.is_dir() => list_files(&entry.path(), paths),
            Ok(file_type) if file_type.is_file() => paths.push(entry.path()),
            _ => {}
        }
    }
}

fn count_cached_bytes(path: &Path) -> io::Result<u64> {
    // SAFETY: the mapping is never read.
    let mapping = unsafe { Mmap::map(&File::open(path)?)? };
    let page_bytes = rustix::param::page_size();
    let mut page_flags = vec![0u8; mapping.len().div_ceil(page_bytes)];
    // SAFETY: the range is mapped, and `page_flags` has a byte for each of its pages.
    if unsafe { libc::mincore(mapping.as_ptr().cast_mut().cast(), mapping.len(), page_flags.as_mut_ptr().cast()) } != 0
    {
        return Err(io::Error::last_os_error());
    }
    Ok((page_flags.iter().filter(|flags| *flags & 1 == 1).count() * page_bytes) as u64)
}
