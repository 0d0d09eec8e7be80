//! An in-memory [`Disk`] with fault injection, for tests and the simulation.
//!
//! Invariants: `names` is what a running process sees; `durable_names` and each file's `synced_length` are what
//! survives a power loss. A handle works only during the boot in which it was created.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::{Disk, DiskFile, DiskReader, split_path};

#[derive(Clone, Debug, Default)]
struct FileContent {
    bytes: Arc<Vec<u8>>,
    synced_length: usize,
    is_unreadable: bool,
}

impl FileContent {
    fn share_bytes(&self) -> Bytes {
        Bytes::from_owner(SharedBytes(self.bytes.clone()))
    }
}

struct SharedBytes(Arc<Vec<u8>>);

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Clone, Debug, Default)]
struct State {
    directories: BTreeSet<String>,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    files: BTreeMap<u64, FileContent>,
    next_inode: u64,
    boot: u64,
    operation_count: u64,
    first_failing_operation: Option<u64>,
    capacity: Option<u64>,
    is_sync_skipped: bool,
    read_hook: Option<fn()>,
}

impl State {
    fn find_inode(&self, path: &str) -> io::Result<u64> {
        self.names.get(path).copied().ok_or_else(|| io::Error::new(ErrorKind::NotFound, path))
    }

    fn insert_name(&mut self, path: &str, inode: u64) -> io::Result<()> {
        let parent = split_path(path).0;
        if !parent.is_empty() && !self.directories.contains(parent) {
            return Err(io::Error::new(ErrorKind::NotFound, parent));
        }
        self.names.insert(path.to_owned(), inode);
        Ok(())
    }

    fn count_used_bytes(&self) -> u64 {
        let inodes: BTreeSet<_> = self.names.values().collect();
        inodes.into_iter().map(|inode| self.files[inode].bytes.len() as u64).sum()
    }

    fn count_available_bytes(&self) -> u64 {
        self.capacity.map_or(u64::MAX / 2, |capacity| capacity.saturating_sub(self.count_used_bytes()))
    }

    /// Does nothing until enough files are unlinked to pay for the search.
    fn remove_unlinked_files(&mut self) {
        if self.files.len() <= self.names.len() + self.durable_names.len() {
            return;
        }
        let inodes: BTreeSet<_> = self.names.values().chain(self.durable_names.values()).collect();
        self.files.retain(|inode, _| inodes.contains(inode));
    }
}

/// Returns the range of the paths below `directory`.
fn get_descendant_range(directory: &str) -> (Bound<String>, Bound<String>) {
    match directory {
        "" => (Bound::Unbounded, Bound::Unbounded),
        // `0` is the character after `/`.
        _ => (Bound::Included(format!("{directory}/")), Bound::Excluded(format!("{directory}0"))),
    }
}

/// An in-memory disk. Clones are handles to the same disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<State>>,
    boot: u64,
}

impl MemoryDisk {
    /// Creates an empty disk of unlimited capacity.
    pub fn new() -> Self {
        Self::default()
    }

    /// Simulates a process crash: all existing handles fail from now on, and unsynced writes survive.
    /// Returns the handle for the next boot, with injected failures cleared.
    pub fn restart(&self) -> Self {
        let mut state = self.state.lock();
        state.boot += 1;
        state.first_failing_operation = None;
        Self { state: self.state.clone(), boot: state.boot }
    }

    /// Simulates a power loss: like [`Self::restart`], but all unsynced bytes and names are dropped.
    pub fn lose_power(&self) -> Self {
        self.lose_power_partially(|_| 0)
    }

    /// Simulates a power loss that some unsynced writes survive. `choose(n)` returns a number in `0..=n`: how many of a
    /// file's `n` unsynced bytes survive or, with `n` = 1, whether the unsynced changes to one name survive.
    pub fn lose_power_partially(&self, mut choose: impl FnMut(usize) -> usize) -> Self {
        let handle = self.restart();
        let state = &mut *self.state.lock();
        let paths: BTreeSet<_> = state.names.keys().chain(state.durable_names.keys()).cloned().collect();
        for path in paths {
            let inode = state.names.get(&path);
            if inode != state.durable_names.get(&path) && choose(1) == 1 {
                match inode {
                    Some(&inode) => state.durable_names.insert(path, inode),
                    None => state.durable_names.remove(&path),
                };
            }
        }
        state.names = state.durable_names.clone();
        state.remove_unlinked_files();
        for file in state.files.values_mut().filter(|file| file.synced_length < file.bytes.len()) {
            file.synced_length += choose(file.bytes.len() - file.synced_length);
            Arc::make_mut(&mut file.bytes).truncate(file.synced_length);
        }
        handle
    }

    /// Returns an independent copy of the disk, such as a backup that is restored later.
    pub fn fork(&self) -> Self {
        Self { state: Arc::new(Mutex::new(self.state.lock().clone())), boot: 0 }.restart()
    }

    /// Lets `operation_count` more mutating operations succeed and fails all later ones, until a restart.
    pub fn fail_after(&self, operation_count: u64) {
        let mut state = self.state.lock();
        state.first_failing_operation = Some(state.operation_count + operation_count);
    }

    /// Returns the number of mutating operations that were attempted.
    pub fn operation_count(&self) -> u64 {
        self.state.lock().operation_count
    }

    /// Limits the total size of all files; `None` removes the limit.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.state.lock().capacity = capacity;
    }

    /// Makes [`DiskFile::sync`] succeed without effect, to show that a check detects a missing sync.
    pub fn set_sync_skipped(&self, is_sync_skipped: bool) {
        self.state.lock().is_sync_skipped = is_sync_skipped;
    }

    /// Makes every read of an open file call `hook` first, on the reading thread.
    pub fn set_read_hook(&self, hook: Option<fn()>) {
        self.state.lock().read_hook = hook;
    }

    /// Returns the total size of all files.
    pub fn used_bytes(&self) -> u64 {
        self.state.lock().count_used_bytes()
    }

    /// Returns the sorted paths of all files.
    pub fn list_all_files(&self) -> Vec<String> {
        self.state.lock().names.keys().cloned().collect()
    }

    /// Inverts the byte at `offset` modulo the file's length. Open readers see it, but not bytes read earlier.
    pub fn corrupt_byte(&self, path: &str, offset: usize) -> io::Result<()> {
        let mut state = self.state.lock();
        let inode = state.find_inode(path)?;
        if let Some(file) = state.files.get_mut(&inode).filter(|file| !file.bytes.is_empty()) {
            let index = offset % file.bytes.len();
            Arc::make_mut(&mut file.bytes)[index] ^= 0xFF;
        }
        Ok(())
    }

    /// Makes every read of the file fail with `EIO`, as a bad sector does. A new file at `path` is readable.
    pub fn make_unreadable(&self, path: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        let inode = state.find_inode(path)?;
        state.files.entry(inode).and_modify(|file| file.is_unreadable = true);
        Ok(())
    }

    fn begin_read(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.state.lock();
        if state.boot == self.boot { Ok(state) } else { Err(io::Error::other("the disk handle predates a restart")) }
    }

    fn begin_write(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.begin_read()?;
        state.operation_count += 1;
        match state.first_failing_operation {
            Some(index) if state.operation_count > index => Err(io::Error::other("injected disk failure")),
            _ => Ok(state),
        }
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: u64,
}

impl DiskFile for MemoryFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.disk.begin_write()?;
        if state.count_available_bytes() < bytes.len() as u64 {
            return Err(ErrorKind::StorageFull.into());
        }
        if let Some(file) = state.files.get_mut(&self.inode) {
            Arc::make_mut(&mut file.bytes).extend_from_slice(bytes);
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let state = &mut *self.disk.begin_write()?;
        if let Some(file) = state.files.get_mut(&self.inode).filter(|_| !state.is_sync_skipped) {
            file.synced_length = file.bytes.len();
        }
        Ok(())
    }
}

#[derive(Debug)]
struct MemoryReader {
    disk: MemoryDisk,
    inode: u64,
    /// The content when the file was opened, which is read once the disk has dropped the file.
    opened_bytes: Bytes,
}

impl DiskReader for MemoryReader {
    fn byte_count(&self) -> usize {
        self.opened_bytes.len()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        let hook = self.disk.state.lock().read_hook;
        hook.inspect(|hook| hook());
        if self.disk.state.lock().files.get(&self.inode).is_some_and(|file| file.is_unreadable) {
            return Err(rustix::io::Errno::IO.into());
        }
        let current_bytes = self.disk.state.lock().files.get(&self.inode).map(FileContent::share_bytes);
        current_bytes.as_ref().unwrap_or(&self.opened_bytes).read_exact_at(buffer, offset)
    }
}

impl Disk for MemoryDisk {
    fn create_directory(&self, mut path: &str) -> io::Result<()> {
        let mut state = self.begin_write()?;
        while !path.is_empty() {
            state.directories.insert(path.to_owned());
            path = split_path(path).0;
        }
        Ok(())
    }

    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.begin_write()?;
        let inode = state.next_inode;
        state.insert_name(path, inode)?;
        state.next_inode += 1;
        state.files.insert(inode, FileContent::default());
        Ok(Box::new(MemoryFile { disk: self.clone(), inode }))
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskReader>> {
        let state = self.begin_read()?;
        let inode = state.find_inode(path)?;
        Ok(Arc::new(MemoryReader { disk: self.clone(), inode, opened_bytes: state.files[&inode].share_bytes() }))
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let state = self.begin_read()?;
        let files = state.names.range(get_descendant_range(path)).map(|(name, _)| name);
        let entries = files.chain(state.directories.range(get_descendant_range(path))).map(|entry| split_path(entry));
        let mut names: Vec<_> = entries.filter(|entry| entry.0 == path).map(|entry| entry.1.to_owned()).collect();
        names.sort_unstable();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.begin_write()?;
        let inode = state.find_inode(from)?;
        state.insert_name(to, inode)?;
        state.names.remove(from);
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.begin_write()?;
        if state.names.contains_key(to) {
            return Err(io::Error::new(ErrorKind::AlreadyExists, to));
        }
        let inode = state.find_inode(from)?;
        state.insert_name(to, inode)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.begin_write()?.names.remove(path);
        Ok(())
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        let mut state = self.begin_write()?;
        let prefix = format!("{path}/");
        state.directories.retain(|directory| directory != path && !directory.starts_with(&prefix));
        state.names.retain(|name, _| !name.starts_with(&prefix));
        state.durable_names.retain(|name, _| !name.starts_with(&prefix));
        state.remove_unlinked_files();
        Ok(())
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        let state = &mut *self.begin_write()?;
        state.durable_names.extract_if(get_descendant_range(path), |name, _| split_path(name).0 == path).for_each(drop);
        let entries = state.names.range(get_descendant_range(path)).filter(|(name, _)| split_path(name).0 == path);
        state.durable_names.extend(entries.map(|(name, inode)| (name.clone(), *inode)));
        state.remove_unlinked_files();
        Ok(())
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(self.begin_read()?.count_available_bytes())
    }
}
