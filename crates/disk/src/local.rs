//! The [`Disk`] over a directory of the local file system.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::Arc;

use rustix::process::{Resource, getrlimit};

use crate::counted_file::CountedFile;
use crate::local_reader::{Readers, evict_pages};
use crate::{Disk, DiskCounters, DiskFile, DiskReader, split_path};

/// Readers keep at most this fraction of the process's file descriptors open.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 4;
/// Without the page cache, written bytes are evicted in multiples of this size. The rest goes when the file is closed.
const EVICTION_STEP_BYTES: usize = 2 << 20;

/// A directory of the local file system that this process owns.
#[derive(Debug)]
pub struct LocalDisk {
    root: PathBuf,
    readers: Arc<Readers>,
    counters: Arc<DiskCounters>,
    uses_page_cache: bool,
}

impl LocalDisk {
    /// Opens the directory `root`, creating it if it is missing.
    pub fn open(root: impl Into<PathBuf>) -> io::Result<Self> {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::open_with_descriptors(root.into(), (descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR) as usize)
    }

    pub(crate) fn open_with_descriptors(root: PathBuf, max_descriptor_count: usize) -> io::Result<Self> {
        fs::create_dir_all(&root)?;
        match File::open(root.join("..")) {
            // A parent that cannot be read cannot be synced alone.
            #[cfg(target_os = "linux")]
            Err(error) if error.kind() == ErrorKind::PermissionDenied => rustix::fs::syncfs(File::open(&root)?)?,
            parent => parent?.sync_all()?,
        }
        let counters = Arc::<DiskCounters>::default();
        Ok(Self {
            root,
            readers: Readers::new(max_descriptor_count, counters.clone()),
            counters,
            uses_page_cache: true,
        })
    }

    /// Evicts what is read or written from the kernel's page cache, so that the files take no memory of the machine.
    pub fn without_page_cache(self) -> Self {
        Self { uses_page_cache: false, ..self }
    }

    /// Returns the counters of the disk's operations.
    pub fn get_counters(&self) -> Arc<DiskCounters> {
        self.counters.clone()
    }

    /// Returns the local path of `path`, whose name is about to change, once its readers no longer need that name.
    fn release_name(&self, path: &str) -> io::Result<PathBuf> {
        let path = self.root.join(path);
        self.readers.retain_files(&path).map(|()| path)
    }
}

fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

struct LocalFile {
    file: CountedFile,
    synced_byte_count: usize,
    uses_page_cache: bool,
}

impl LocalFile {
    fn get_eviction_end(&self) -> usize {
        if self.uses_page_cache { 0 } else { self.file.byte_count - self.file.byte_count % EVICTION_STEP_BYTES }
    }
}

impl Drop for LocalFile {
    fn drop(&mut self) {
        if !self.uses_page_cache {
            evict_pages(&self.file, 0..self.file.byte_count.next_multiple_of(rustix::param::page_size()));
        }
    }
}

impl DiskFile for LocalFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.run_operation(bytes.len(), |mut file| file.write_all(bytes))?;
        let previous_end = self.get_eviction_end();
        self.file.byte_count += bytes.len();
        if self.get_eviction_end() > previous_end {
            evict_pages(&self.file, 0..self.get_eviction_end());
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.run_operation(self.file.byte_count - self.synced_byte_count, File::sync_data)?;
        self.synced_byte_count = self.file.byte_count;
        evict_pages(&self.file, 0..self.get_eviction_end());
        Ok(())
    }
}

impl Disk for LocalDisk {
    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.counters.small_operations.count_operation(|| fs::create_dir_all(self.root.join(path)))?;
        let mut ancestor = path;
        while !ancestor.is_empty() {
            ancestor = split_path(ancestor).0;
            self.sync_directory(ancestor)?;
        }
        Ok(())
    }

    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        self.remove_file(path)?;
        let file = self.counters.small_operations.count_operation(|| File::create_new(self.root.join(path)))?;
        Ok(Box::new(LocalFile {
            file: CountedFile::new(file, self.counters.clone(), 0),
            synced_byte_count: 0,
            uses_page_cache: self.uses_page_cache,
        }))
    }

    fn overwrite_file(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.counters.count_transfer(bytes.len(), || {
            let mut file = File::options().create(true).truncate(false).write(true).open(self.root.join(path))?;
            file.write_all(bytes)?;
            file.set_len(bytes.len() as u64)?;
            file.sync_data()
        })?;
        self.sync_directory(split_path(path).0)
    }

    fn lock_file(&self, path: &str) -> io::Result<Box<dyn Send>> {
        let file = File::options().create(true).append(true).open(self.root.join(path))?;
        file.try_lock()?;
        Ok(Box::new(file))
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskReader>> {
        let open_reader = || self.readers.open(self.root.join(path), self.uses_page_cache);
        Ok(Arc::new(self.counters.small_operations.count_operation(open_reader)?))
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let list_names = || {
            let entries = fs::read_dir(self.root.join(path))?;
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        };
        let mut names: Vec<String> = ignore_not_found(self.counters.small_operations.count_operation(list_names))?;
        names.sort_unstable();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.counters.small_operations.count_operation(|| fs::rename(self.release_name(from)?, self.release_name(to)?))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.counters.small_operations.count_operation(|| fs::hard_link(self.root.join(from), self.root.join(to)))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        ignore_not_found(self.counters.small_operations.count_operation(|| fs::remove_file(self.release_name(path)?)))
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        ignore_not_found(
            self.counters.large_operations.count_operation(|| fs::remove_dir_all(self.release_name(path)?)),
        )
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.counters.small_operations.count_operation(|| File::open(self.root.join(path))?.sync_all())
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let statistics = self.counters.small_operations.count_operation(|| rustix::fs::statvfs(&self.root))?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }
}
