//! Blocking file access with explicit durability.
//!
//! Paths are relative to the disk's root and separated by `/`; the root itself is `""`. A file's bytes are durable
//! after [`DiskFile::sync`]. Its name (creation, link, rename or removal) is durable after [`Disk::sync_directory`].

mod counted_file;
mod local;
mod local_reader;
mod memory;
mod operation_counter;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustix::io::Errno;

pub use local::LocalDisk;
pub use memory::MemoryDisk;
pub use operation_counter::{DiskCounters, ObserverDeferral, OperationCounter};

/// File systems report an unreadable sector as EIO, a wrong checksum as EBADMSG and damaged metadata as EUCLEAN.
const DAMAGE_ERRNOS: &[Errno] = &[
    Errno::IO,
    Errno::BADMSG,
    #[cfg(target_os = "linux")]
    Errno::UCLEAN,
];

/// A file that is open for appending.
pub trait DiskFile: Send + Sync {
    /// Appends `bytes`, unbuffered.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Makes all appended bytes durable. After a failure the file's content is unknown: do not retry.
    fn sync(&mut self) -> io::Result<()>;
}

/// A file that is open for reading. It stays readable after it is removed.
pub trait DiskReader: Debug + Send + Sync {
    /// Returns the size of the file when it was opened.
    fn byte_count(&self) -> usize;

    /// Fills `buffer` with the bytes from `offset` on. Fails with [`ErrorKind::UnexpectedEof`] if there are too few.
    fn read_exact_at(&self, buffer: &mut [u8], offset: usize) -> io::Result<()>;

    /// Returns the bytes of `range`, followed by `padding_bytes` zeros.
    fn read_padded(&self, range: Range<usize>, padding_bytes: usize) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; range.len() + padding_bytes];
        self.read_exact_at(&mut buffer[..range.len()], range.start).map(|()| buffer)
    }

    /// Starts to fetch the bytes of `range`, which are about to be read, and does not wait for them.
    fn prefetch_range(&self, _range: Range<usize>) {}

    /// Advises that the file will not be read soon, so that the memory of its cached pages can be reused.
    fn evict_pages(&self) {}

    /// Returns the bytes of `range`.
    fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        self.read_padded(range, 0).map(Bytes::from)
    }
}

impl DiskReader for Bytes {
    fn byte_count(&self) -> usize {
        self.len()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        buffer.copy_from_slice(self.get(offset..offset + buffer.len()).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}

/// A directory tree of append-only files.
pub trait Disk: Debug + Send + Sync {
    /// Durably creates the directory `path` and its missing parents.
    fn create_directory(&self, path: &str) -> io::Result<()>;

    /// Creates an empty file. A file of the same name is unlinked first, so its readers are unaffected.
    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>>;

    /// Opens a file for reading.
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskReader>>;

    /// Returns a copy of the file's content.
    fn read(&self, path: &str) -> io::Result<Bytes> {
        let reader = self.open_file(path)?;
        reader.read_range(0..reader.byte_count())
    }

    /// Returns the sorted names of the files and directories in `path`; none if the directory is missing.
    fn list(&self, path: &str) -> io::Result<Vec<String>>;

    /// Atomically renames the file `from` to `to`, replacing any file of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Creates `to` as a hard link to the file `from`.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file. A missing file is not an error.
    fn remove_file(&self, path: &str) -> io::Result<()>;

    /// Removes a directory and its content, not atomically. A missing directory is not an error.
    fn remove_directory(&self, path: &str) -> io::Result<()>;

    /// Makes the names in the directory `path` durable.
    fn sync_directory(&self, path: &str) -> io::Result<()>;

    /// Returns the number of bytes that can still be written.
    fn available_bytes(&self) -> io::Result<u64>;

    /// Creates the file `path` if it is missing, and locks it until the result is dropped. Fails if another process holds
    /// the lock. The default is for a disk that no other process can open.
    fn lock_file(&self, _path: &str) -> io::Result<Box<dyn Send>> {
        Ok(Box::new(()))
    }

    /// Durably replaces the content of `path`: after a crash it has either the old or the new content.
    ///
    /// A crash may leave `<path>.tmp` behind. Concurrent calls must use different paths.
    fn write_atomic(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_path = format!("{path}.tmp");
        let mut file = self.create_file(&temporary_path)?;
        file.append(bytes)?;
        file.sync()?;
        self.rename(&temporary_path, path)?;
        self.sync_directory(split_path(path).0)
    }

    /// Durably sets the content of `path`, reusing the space of an existing file. A crash may leave any content.
    fn overwrite_file(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.create_file(path)?;
        file.append(bytes)?;
        file.sync()?;
        self.sync_directory(split_path(path).0)
    }
}

/// Returns whether `error` of a read shows damage to the file, and not a limit of the machine.
pub fn is_device_error(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| DAMAGE_ERRNOS.contains(&errno))
}

/// Splits `path` into its parent directory and its name.
fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}
