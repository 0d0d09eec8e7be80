//! The segment files on this node's disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use userseq_storage::{Disk, StorageError, WithPath};

use super::file::{FileKey, RangeSlice, decode_file};

pub(super) const DIRECTORY: &str = "slices";

/// One durable segment file.
pub(super) struct StoredFile {
    path: String,
    is_damaged: AtomicBool,
    /// A verified copy of the range slices, while the node's partitions are reading them. Locked during the verification.
    range_slices: Mutex<Option<Arc<[RangeSlice]>>>,
}

impl StoredFile {
    fn new(path: String) -> Arc<Self> {
        Arc::new(Self { path, is_damaged: AtomicBool::new(false), range_slices: Mutex::default() })
    }

    /// Durably stores `content`. `nonce` makes the name unique.
    pub fn write(disk: &dyn Disk, key: FileKey, content: &[u8], nonce: u64) -> Result<Arc<Self>, StorageError> {
        let path = format!("{DIRECTORY}/{key}.{nonce}");
        disk.write_atomic(&path, content).with_path(&path)?;
        Ok(Self::new(path))
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Returns the verified range slices, and their size if this call read them from the disk. Returns `None` if the
    /// file is damaged or cannot be read at present. Blocks.
    pub fn read_range_slices(&self, disk: &dyn Disk) -> Option<(Arc<[RangeSlice]>, Option<usize>)> {
        let (mut range_slices, mut read_bytes) = (self.range_slices.lock(), None);
        if range_slices.is_none() && !self.is_damaged() {
            let bytes = disk.read(&self.path).with_read_path(&self.path);
            match bytes.and_then(|bytes| Ok((decode_file(&self.path, &bytes)?, bytes.len()))) {
                Ok((decoded, byte_count)) => (*range_slices, read_bytes) = (Some(decoded.into()), Some(byte_count)),
                Err(error) => {
                    tracing::warn!("{} will be read from another node: {error}", self.path);
                    self.is_damaged.store(!matches!(error, StorageError::Io { .. }), Ordering::Relaxed);
                }
            }
        }
        Some((range_slices.clone()?, read_bytes))
    }

    /// Drops the range slices from memory. Blocks.
    pub fn release_range_slices(&self) {
        *self.range_slices.lock() = None;
    }

    /// Deletes the file.
    pub fn remove(&self, disk: &dyn Disk) -> Result<(), StorageError> {
        let _range_slices = self.range_slices.lock();
        // A reader that already has the handle must not mistake the deletion for damage.
        self.is_damaged.store(true, Ordering::Relaxed);
        disk.remove_file(&self.path).with_path(&self.path)
    }
}

/// Lists the files on disk and removes those whose write was interrupted.
pub(super) fn open_files(disk: &dyn Disk) -> Result<Vec<(FileKey, Arc<StoredFile>)>, StorageError> {
    disk.create_directory(DIRECTORY).with_path(DIRECTORY)?;
    // A process that was killed may have renamed a file without syncing the name.
    disk.sync_directory(DIRECTORY).with_path(DIRECTORY)?;
    let mut files = Vec::new();
    for name in disk.list(DIRECTORY).with_path(DIRECTORY)? {
        let path = format!("{DIRECTORY}/{name}");
        match parse_file_name(&name) {
            Some(_) if name.ends_with(".tmp") => disk.remove_file(&path).with_path(&path)?,
            key => files.extend(key.map(|key| (key, StoredFile::new(path)))),
        }
    }
    Ok(files)
}

/// Returns the key of a segment file. The directory also holds the staged files of loads.
pub(super) fn parse_file_name(name: &str) -> Option<FileKey> {
    name.split_once('.').and_then(|(key, _nonce)| FileKey::parse(key))
}
