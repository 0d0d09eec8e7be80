//! The slice files on this node's disk, alone or several to a bundle.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use userseq_storage::{Disk, StorageError, WithPath};

use super::file::{FileKey, Piece, decode_file, decode_sections, encode_sections};

pub(super) const DIRECTORY: &str = "slices";
const BUNDLE_SUFFIX: &str = ".bundle";

pub(super) type KeyedFiles = Vec<(FileKey, Arc<StoredFile>)>;

/// One durable slice file.
pub(super) struct StoredFile {
    path: Arc<str>,
    /// The bundle at `path` and this file's index in it, unless the file has `path` to itself.
    bundle: Option<(Arc<Bundle>, usize)>,
    is_damaged: AtomicBool,
    /// The verified pieces, while the node's partitions are reading them. Locked during the verification.
    pieces: Mutex<Option<Arc<[Piece]>>>,
}

struct Bundle {
    /// The files that have not been removed. The last one takes the bundle with it.
    remaining_count: AtomicUsize,
    /// The content of each file while any is being read, so that they share one mapping.
    contents: Mutex<Vec<(FileKey, Bytes)>>,
}

impl StoredFile {
    fn new(path: Arc<str>, bundle: Option<(Arc<Bundle>, usize)>) -> Arc<Self> {
        Arc::new(Self { path, bundle, is_damaged: AtomicBool::new(false), pieces: Mutex::default() })
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Returns the verified pieces, or `None` if the file is damaged. Blocks.
    pub fn read_pieces(&self, disk: &dyn Disk) -> Option<Arc<[Piece]>> {
        let mut pieces = self.pieces.lock();
        if pieces.is_none() && !self.is_damaged() {
            let decode = |content| decode_file(&self.path, &content);
            match self.read_content(disk).and_then(decode) {
                Ok(decoded) => *pieces = Some(decoded.into()),
                Err(error) => {
                    tracing::warn!("{} will be read from another node: {error}", self.path);
                    self.is_damaged.store(true, Ordering::Relaxed);
                }
            }
        }
        pieces.clone()
    }

    fn read_content(&self, disk: &dyn Disk) -> Result<Bytes, StorageError> {
        let Some((bundle, index)) = &self.bundle else { return disk.read(&self.path).with_path(&self.path) };
        let mut contents = bundle.contents.lock();
        if contents.is_empty() {
            *contents = read_bundle(disk, &self.path)?;
        }
        Ok(contents.get(*index).map(|(_, content)| content.clone()).unwrap_or_default())
    }

    /// Drops the pieces from memory. Blocks.
    pub fn release_pieces(&self) {
        *self.pieces.lock() = None;
        self.bundle.iter().for_each(|(bundle, _)| bundle.contents.lock().clear());
    }

    /// Deletes the file, or its bundle if it is the last one there. Call it once.
    pub fn remove(&self, disk: &dyn Disk) -> Result<(), StorageError> {
        let _pieces = self.pieces.lock();
        // A reader that already has the handle must not mistake the deletion for damage.
        self.is_damaged.store(true, Ordering::Relaxed);
        match &self.bundle {
            Some((bundle, _)) if bundle.remaining_count.fetch_sub(1, Ordering::Relaxed) > 1 => Ok(()),
            _ => disk.remove_file(&self.path).with_path(&self.path),
        }
    }
}

/// Durably stores `contents`, of which there is at least one, with a single write. `nonce` makes the name unique.
pub(super) fn write_files(
    disk: &dyn Disk,
    contents: &[(FileKey, Bytes)],
    nonce: u64,
) -> Result<KeyedFiles, StorageError> {
    let path = format!("{DIRECTORY}/{}.{nonce}", contents[0].0);
    if let [(key, content)] = contents {
        disk.write_atomic(&path, content).with_path(&path)?;
        return Ok(vec![(*key, StoredFile::new(path.into(), None))]);
    }
    let (path, bundle) =
        (path + BUNDLE_SUFFIX, encode_sections(contents.iter().map(|(key, content)| (key, &content[..]))));
    disk.write_atomic(&path, &bundle).with_path(&path)?;
    Ok(describe_bundle(path.into(), contents))
}

/// Lists the files on disk and removes those whose write was interrupted.
pub(super) fn open_files(disk: &dyn Disk) -> Result<KeyedFiles, StorageError> {
    disk.create_directory(DIRECTORY).with_path(DIRECTORY)?;
    // A process that was killed may have renamed a file without syncing the name.
    disk.sync_directory(DIRECTORY).with_path(DIRECTORY)?;
    let mut files = Vec::new();
    for name in disk.list(DIRECTORY).with_path(DIRECTORY)? {
        let path = format!("{DIRECTORY}/{name}");
        if name.ends_with(".tmp") {
            disk.remove_file(&path).with_path(&path)?;
        } else if name.ends_with(BUNDLE_SUFFIX)
            && let Ok(contents) = read_bundle(disk, &path)
        {
            files.extend(describe_bundle(path.into(), &contents));
        } else if let Some(key) = parse_file_name(&name) {
            let file = StoredFile::new(path.into(), None);
            // An unreadable bundle is collected together with the key in its name.
            file.is_damaged.store(name.ends_with(BUNDLE_SUFFIX), Ordering::Relaxed);
            files.push((key, file));
        }
    }
    Ok(files)
}

/// Returns the key of a file, or the first key of a bundle.
pub(super) fn parse_file_name(name: &str) -> Option<FileKey> {
    name.split_once('.').and_then(|(key, _nonce)| FileKey::parse(key))
}

fn read_bundle(disk: &dyn Disk, path: &str) -> Result<Vec<(FileKey, Bytes)>, StorageError> {
    decode_sections(path, &disk.read(path).with_path(path)?)
}

fn describe_bundle(path: Arc<str>, contents: &[(FileKey, Bytes)]) -> KeyedFiles {
    let bundle = Arc::new(Bundle { remaining_count: AtomicUsize::new(contents.len()), contents: Mutex::default() });
    let keys = contents.iter().map(|(key, _)| *key).enumerate();
    keys.map(|(index, key)| (key, StoredFile::new(path.clone(), Some((bundle.clone(), index))))).collect()
}
