//! The [`Disk`] over a directory of the local file system.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use memmap2::Mmap;

use super::advice::{disable_read_ahead, request_huge_pages};
use super::memory_limit::enforce_memory_limit;
use super::page_cache::PageCache;
use super::{Disk, DiskFile, split_path};

/// Smaller files are copied into memory, because the number of mappings per process is limited.
const MIN_MAPPED_BYTES: u64 = 16 << 10;

/// A directory of the local file system that this process owns. Files are read through memory maps.
#[derive(Debug)]
pub struct LocalDisk {
    root: PathBuf,
    page_cache: Arc<PageCache>,
}

struct SharedMapping(Arc<Mmap>);

impl AsRef<[u8]> for SharedMapping {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl LocalDisk {
    /// Opens the directory `root`, creating it if it is missing.
    pub fn open(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = root.into();
        fs::create_dir_all(&root)?;
        File::open(root.join(".."))?.sync_all()?;
        Ok(Self { page_cache: Arc::new(PageCache::new(root.clone())), root })
    }

    /// From now on, evicts the disk's files from the page cache whenever they and the process's heap together approach
    /// `limit_bytes`. Fails if the kernel does not count the I/O of processes.
    pub fn limit_memory(&self, limit_bytes: u64) -> io::Result<()> {
        enforce_memory_limit(&self.page_cache, limit_bytes)
    }
}

fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

impl DiskFile for File {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}

impl Disk for LocalDisk {
    fn create_directory(&self, path: &str) -> io::Result<()> {
        fs::create_dir_all(self.root.join(path))?;
        let mut ancestor = path;
        while !ancestor.is_empty() {
            ancestor = split_path(ancestor).0;
            self.sync_directory(ancestor)?;
        }
        Ok(())
    }

    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        self.remove_file(path)?;
        Ok(Box::new(File::create_new(self.root.join(path))?))
    }

    fn read(&self, path: &str) -> io::Result<Bytes> {
        let path = self.root.join(path);
        let file = File::open(&path)?;
        let metadata = file.metadata()?;
        if metadata.len() < MIN_MAPPED_BYTES {
            return Ok(fs::read(path)?.into());
        }
        // SAFETY: this process owns the directory, and `Disk` has no operation that truncates or overwrites a file.
        let mapping = Arc::new(unsafe { Mmap::map(&file)? });
        request_huge_pages(&mapping);
        self.page_cache.add_mapping(metadata.ino(), &mapping);
        Ok(Bytes::from_owner(SharedMapping(mapping)))
    }

    fn advise_scattered_reads(&self, content: &Bytes) {
        if content.len() as u64 >= MIN_MAPPED_BYTES {
            disable_read_ahead(content);
        }
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names: Vec<String> =
            ignore_not_found(fs::read_dir(self.root.join(path)).and_then(|entries| {
                entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
            }))?;
        names.sort_unstable();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        fs::hard_link(self.root.join(from), self.root.join(to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        ignore_not_found(fs::remove_file(self.root.join(path)))
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        ignore_not_found(fs::remove_dir_all(self.root.join(path)))
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        File::open(self.root.join(path))?.sync_all()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.root)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trimming_evicts_mapped_files_in_turn_and_keeps_them_readable() -> io::Result<()> {
        const FILE_BYTES: u64 = 1 << 20;
        // The temporary directory may be on tmpfs, whose pages cannot be evicted.
        let directory = tempfile::tempdir_in(std::env::current_exe()?.parent().expect("the path is absolute"))?;
        let disk = LocalDisk::open(directory.path())?;
        disk.create_directory("runs")?;
        let mut contents = Vec::new();
        for index in 0..4 {
            disk.write_atomic(&format!("runs/{index}"), &vec![index; FILE_BYTES as usize])?;
            contents.push(disk.read(&format!("runs/{index}"))?);
        }
        let is_intact = || contents.iter().zip(0..).all(|(bytes, index)| bytes.iter().all(|&byte| byte == index));
        assert!(is_intact());
        assert_eq!(disk.page_cache.trim(u64::MAX), 4 * FILE_BYTES);
        assert!((1..=3 * FILE_BYTES).contains(&disk.page_cache.trim(3 * FILE_BYTES)));
        assert!(is_intact());
        Ok(())
    }
}
