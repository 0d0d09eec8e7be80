//! The [`Disk`] over a directory of the local file system.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use bytes::Bytes;
use memmap2::Mmap;

use super::{Disk, DiskFile, split_path};

/// Smaller files are copied into memory, because the number of mappings per process is limited.
const MIN_MAPPED_BYTES: u64 = 16 << 10;

/// A directory of the local file system that this process owns. Files are read through memory maps.
#[derive(Debug)]
pub struct LocalDisk {
    root: PathBuf,
}

impl LocalDisk {
    /// Opens the directory `root`, creating it if it is missing.
    pub fn open(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = root.into();
        fs::create_dir_all(&root)?;
        File::open(root.join(".."))?.sync_all()?;
        Ok(Self { root })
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
        if file.metadata()?.len() < MIN_MAPPED_BYTES {
            return Ok(fs::read(path)?.into());
        }
        // SAFETY: this process owns the directory, and `Disk` has no operation that truncates or overwrites a file.
        Ok(Bytes::from_owner(unsafe { Mmap::map(&file)? }))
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
