//! Counts and evicts the pages that the kernel has cached of the files in a directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use memmap2::{Mmap, UncheckedAdvice};
use parking_lot::Mutex;

use crate::parallel::map_in_parallel;

/// One thread frees pages more slowly than a fast disk reads them.
const THREAD_COUNT: usize = 4;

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

    /// Evicts files until at most `target_bytes` are cached or each was tried, and returns the bytes that stay cached.
    /// Files that cannot be read are skipped: most have just been deleted.
    pub fn trim(&self, target_bytes: u64) -> u64 {
        let mut paths = Vec::new();
        list_files(&self.root, &mut paths);
        paths.sort_unstable();
        let mut last_evicted_path = self.last_evicted_path.lock();
        let first_index = paths.partition_point(|path| *path <= *last_evicted_path);
        paths.rotate_left(first_index);

        let byte_counts = measure_files(&paths, count_cached_bytes);
        let mut cached_bytes: u64 = byte_counts.iter().sum();
        let mut cached_files = paths.into_iter().zip(byte_counts).filter(|(_, byte_count)| *byte_count > 0);
        loop {
            let mut evicted_paths = Vec::new();
            while cached_bytes > target_bytes
                && let Some((path, byte_count)) = cached_files.next()
            {
                cached_bytes -= byte_count;
                evicted_paths.push(path);
            }
            let Some(last_path) = evicted_paths.last() else { return cached_bytes };
            last_evicted_path.clone_from(last_path);
            let evict_and_count = |path: &Path| self.evict_file(path).and_then(|()| count_cached_bytes(path));
            cached_bytes += measure_files(&evicted_paths, evict_and_count).iter().sum::<u64>();
        }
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

/// Returns the result of `count_bytes` for each of `paths`, or 0 where it fails.
fn measure_files(paths: &[PathBuf], count_bytes: impl Fn(&Path) -> io::Result<u64> + Sync) -> Vec<u64> {
    map_in_parallel(THREAD_COUNT, paths, |path| Ok(count_bytes(path).unwrap_or(0))).unwrap_or_default()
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
