//! The files of one store, and when they are deleted.
//!
//! A run file is unlinked when its last [`RunFile`] handle is dropped, unless a manifest that may be on disk lists it.
//! Readers hold open files rather than handles, so the space is released only after the last reader finishes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;

use crate::error::WithPath;
use crate::{ColumnCache, Disk, DiskFile, Result, Run};

pub(super) const MANIFEST_NAME: &str = "manifest";
/// An empty file in a directory that is receiving the runs of another store. Opening the new store removes it.
pub(super) const INCOMPLETE_MARKER_NAME: &str = "incomplete";

pub(super) fn format_run_name(number: u64) -> String {
    format!("{number:010}.run")
}

pub(super) fn parse_run_name(name: &str) -> Option<u64> {
    name.strip_suffix(".run")?.parse().ok()
}

/// The ownership of one run file.
#[derive(Debug)]
pub(crate) struct RunFile {
    disk: Arc<dyn Disk>,
    pub(super) number: u64,
    pub(super) path: String,
    is_in_manifest: AtomicBool,
}

impl RunFile {
    pub(super) fn set_in_manifest(&self, is_in_manifest: bool) {
        self.is_in_manifest.store(is_in_manifest, Ordering::Relaxed);
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        if !*self.is_in_manifest.get_mut() {
            // A file that cannot be removed now is removed when the store is next opened.
            let _ = self.disk.remove_file(&self.path);
        }
    }
}

/// The directory of one store.
#[derive(Debug)]
pub(crate) struct Directory {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) path: String,
    cache: Arc<ColumnCache>,
    pub(super) next_file_number: AtomicU64,
    pub(super) written_bytes: AtomicU64,
}

impl Directory {
    pub(super) fn create(disk: Arc<dyn Disk>, path: &str, cache: Arc<ColumnCache>) -> Result<Self> {
        disk.create_directory(path).with_path(path)?;
        Ok(Self { disk, path: path.to_owned(), cache, next_file_number: 0.into(), written_bytes: 0.into() })
    }

    pub(super) fn get_path(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }

    pub fn create_run_file(&self) -> Result<RunFileWriter<'_>> {
        let handle = self.create_handle(self.next_file_number.fetch_add(1, Ordering::Relaxed), false);
        let file = self.disk.create_file(&handle.path).with_path(&handle.path)?;
        Ok(RunFileWriter { directory: self, file, handle })
    }

    pub(super) fn create_handle(&self, number: u64, is_in_manifest: bool) -> Arc<RunFile> {
        let path = self.get_path(&format_run_name(number));
        Arc::new(RunFile { disk: self.disk.clone(), number, path, is_in_manifest: is_in_manifest.into() })
    }

    /// Reads a file that must exist, so that its absence is corruption.
    pub(super) fn read_required(&self, path: &str) -> Result<Bytes> {
        self.disk.read(path).with_read_path(path)
    }

    fn open_unchecked_run(&self, path: &str) -> Result<Run> {
        Run::open_file(self.disk.open_file(path).with_read_path(path)?, &self.cache, path)
    }

    /// Opens the run in `file` and checks that it is the one with the footer checksum `checksum`.
    pub(super) fn open_run(&self, file: &RunFile, checksum: u32) -> Result<Run> {
        let run = self.open_unchecked_run(&file.path)?;
        run.stored.require(run.stored.trailer.checksum == checksum, "it is not the run that the manifest lists")?;
        Ok(run)
    }

    /// Durably replaces the manifest, after making the names of all run files durable.
    pub(super) fn write_manifest(&self, bytes: &[u8]) -> Result<()> {
        self.disk.sync_directory(&self.path).with_path(&self.path)?;
        self.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let path = self.get_path(MANIFEST_NAME);
        self.disk.write_atomic(&path, bytes).with_path(&path)
    }

    /// Removes every file but the manifest and the runs that satisfy `is_listed`.
    pub(super) fn remove_unlisted_files(&self, is_listed: impl Fn(u64) -> bool) -> Result<()> {
        // A process crash may have left the manifest's rename unsynced, and the previous manifest needs its files.
        self.disk.sync_directory(&self.path).with_path(&self.path)?;
        for name in self.disk.list(&self.path).with_path(&self.path)? {
            if name != MANIFEST_NAME && !parse_run_name(&name).is_some_and(&is_listed) {
                let path = self.get_path(&name);
                self.disk.remove_file(&path).with_path(&path)?;
            }
        }
        Ok(())
    }
}

/// A run file that is being written. Dropping it removes the file.
pub(crate) struct RunFileWriter<'a> {
    directory: &'a Directory,
    file: Box<dyn DiskFile>,
    handle: Arc<RunFile>,
}

impl RunFileWriter<'_> {
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.directory.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.append(bytes).with_path(&self.handle.path)
    }

    /// Appends `last_bytes`, syncs the file and opens it.
    pub fn finish(mut self, last_bytes: &[u8]) -> Result<(Run, Arc<RunFile>)> {
        self.append(last_bytes)?;
        let path = &self.handle.path;
        self.file.sync().with_path(path)?;
        Ok((self.directory.open_unchecked_run(path)?, self.handle))
    }
}
