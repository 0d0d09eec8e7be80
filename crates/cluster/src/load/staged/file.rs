//! The files that hold the staged rows of a load.
//!
//! ```text
//! | index length: u32 little-endian | index: tagged frame of [row set] | slice | slice | ... |
//! ```
//!
//! The frame carries the index's checksum, and each slice its own. The index stays in memory. A slice is read and
//! verified when it is needed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use userseq_catalog::LoadId;
use userseq_model::HashRange;
use userseq_runtime::Encoding;
use userseq_storage::{Disk, DiskReader, Slice, StorageError, WithPath};

use super::columns::{ColumnTable, SliceColumns};
use crate::{SliceAddress, migration};

pub(super) const DIRECTORY: &str = "slices";
const PREFIX: &str = "load-";
const RECEIVED_SUFFIX: &str = ".received";
const MERGED_SUFFIX: &str = ".merged";
const INDEX_VERSION: u8 = 2;
const INDEX_OFFSET: usize = size_of::<u32>();

/// All rows of the slices at `addresses` whose user hash is in `range`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RowSet<Part = Slice> {
    pub range: HashRange,
    /// If there are several, the origin of each row is an index into them.
    pub addresses: Vec<SliceAddress>,
    /// Over disjoint hash ranges. A range without rows has none.
    pub parts: Vec<Part>,
    /// In the order of `addresses`.
    pub columns: ColumnTable,
}

impl RowSet {
    /// Returns the rows of `slice`, which has `address`, in `range`.
    pub fn cut(
        address: SliceAddress,
        slice: &Slice,
        columns: &SliceColumns,
        range: HashRange,
    ) -> Result<Self, StorageError> {
        let columns = ColumnTable::from_iter([Some(columns)]);
        Ok(Self { range, addresses: vec![address], parts: Vec::from_iter(cut_slice(slice, range)?), columns })
    }

    pub fn count_bytes(&self) -> usize {
        self.parts.iter().map(|slice| slice.as_bytes().len()).sum()
    }
}

/// Returns the rows of `slice` in `range`, if it has any.
pub(super) fn cut_slice(slice: &Slice, range: HashRange) -> Result<Option<Slice>, StorageError> {
    match range.intersect(slice.hash_range()) {
        Some(range) if slice.count_rows(range)? > 0 => {
            Ok(Some(if range == slice.hash_range() { slice.clone() } else { slice.cut(range)? }))
        }
        _ => Ok(None),
    }
}

/// Describes one slice of a file.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredPart {
    pub range: HashRange,
    pub row_count: usize,
    pub byte_count: usize,
    #[serde(skip)]
    offset: usize,
    /// The verified slice, while several jobs read different ranges of it, and its share of the memory.
    #[serde(skip)]
    pub shared_slice: Mutex<Option<(Slice, OwnedSemaphorePermit)>>,
}

impl StoredPart {
    fn new(range: HashRange, row_count: usize, byte_count: usize) -> Self {
        Self { range, row_count, byte_count, offset: 0, shared_slice: Mutex::default() }
    }
}

/// A row set in a file. It stays readable after the file is removed.
pub(super) struct StoredRowSet {
    pub index: RowSet<StoredPart>,
    path: Arc<str>,
    pub reader: Arc<dyn DiskReader>,
    is_damaged: AtomicBool,
}

impl StoredRowSet {
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Reads and verifies `part`, one of this set's. Damage marks the whole set. Blocks.
    pub fn read_part(&self, part: &StoredPart) -> Result<Slice, StorageError> {
        let bytes = self.reader.read_range(part.offset..part.offset + part.byte_count).with_read_path(&self.path);
        bytes.and_then(Slice::decode).inspect_err(|error| {
            if error.is_corruption() && !self.is_damaged.swap(true, Ordering::Relaxed) {
                tracing::warn!("a part of {} will be read from another node: {error}", self.path);
            }
        })
    }

    /// Opens `part`, one of this set's, without reading its columns. Blocks.
    pub fn open_part(&self, part: &StoredPart) -> Result<Slice, StorageError> {
        let reader = PartReader { file: self.reader.clone(), offset: part.offset, byte_count: part.byte_count };
        Slice::open_file(Arc::new(reader), &self.path)
    }
}

/// The bytes of one slice of a file.
#[derive(Debug)]
struct PartReader {
    file: Arc<dyn DiskReader>,
    offset: usize,
    byte_count: usize,
}

impl DiskReader for PartReader {
    fn byte_count(&self) -> usize {
        self.byte_count
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        self.file.read_exact_at(buffer, self.offset + offset)
    }
}

/// One durable file. It never changes.
pub(super) struct StagedFile {
    pub path: Arc<str>,
    pub row_sets: Vec<Arc<StoredRowSet>>,
    pub byte_count: usize,
    pub row_count: usize,
}

impl StagedFile {
    /// Durably stores `row_sets`. `nonce` makes the name unique. Blocks.
    pub fn write(
        disk: &dyn Disk,
        load_id: LoadId,
        nonce: u64,
        is_merged: bool,
        row_sets: &[RowSet],
    ) -> Result<Arc<Self>, StorageError> {
        let describe_part =
            |slice: &Slice| StoredPart::new(slice.hash_range(), slice.row_count(), slice.as_bytes().len());
        let describe_set = |RowSet { range, addresses, parts, columns }: &RowSet| RowSet {
            range: *range,
            addresses: addresses.clone(),
            parts: parts.iter().map(describe_part).collect(),
            columns: columns.clone(),
        };
        let index = Encoding::Tagged.encode(INDEX_VERSION, &Vec::from_iter(row_sets.iter().map(describe_set)));
        let index_length = (index.len() as u32).to_le_bytes();
        let slices = row_sets.iter().flat_map(|set| &set.parts).map(|slice| &slice.as_bytes()[..]);
        let content = Vec::from_iter([&index_length[..], &index].into_iter().chain(slices)).concat();
        let suffix = if is_merged { MERGED_SUFFIX } else { RECEIVED_SUFFIX };
        let path = format!("{DIRECTORY}/{PREFIX}{load_id}-{nonce}{suffix}");
        disk.write_atomic(&path, &content).with_path(&path)?;
        Self::open(disk, &path)
    }

    /// Reads and verifies the index of `path`. Blocks.
    pub fn open(disk: &dyn Disk, path: &str) -> Result<Arc<Self>, StorageError> {
        let (reader, path): (_, Arc<str>) = (disk.open_file(path).with_path(path)?, path.into());
        let mut index_length = [0; INDEX_OFFSET];
        reader.read_exact_at(&mut index_length, 0).with_read_path(&path)?;
        let mut offset = reader.byte_count().min(INDEX_OFFSET + u32::from_le_bytes(index_length) as usize);
        let index: Bytes = reader.read_range(INDEX_OFFSET..offset).with_read_path(&path)?;
        let indexes = match index.first() {
            Some(..INDEX_VERSION) => migration::decode_staged_index(&index, StoredPart::new),
            _ => Encoding::Tagged.decode(INDEX_VERSION, &index),
        };
        let mut indexes =
            indexes.map_err(|error| StorageError::Corrupt { name: path.to_string(), reason: error.to_string() })?;
        let mut row_count = 0;
        for part in indexes.iter_mut().flat_map(|index| &mut index.parts) {
            (part.offset, offset, row_count) = (offset, offset + part.byte_count, row_count + part.row_count);
        }
        let create_set = |index| {
            Arc::new(StoredRowSet { index, path: path.clone(), reader: reader.clone(), is_damaged: false.into() })
        };
        let row_sets = indexes.into_iter().map(create_set).collect();
        Ok(Arc::new(Self { path, row_sets, byte_count: offset, row_count }))
    }

    /// Returns whether the file is the output of a merge.
    pub fn is_merged(&self) -> bool {
        self.path.ends_with(MERGED_SUFFIX)
    }

    pub fn iter_parts(&self) -> impl Iterator<Item = &StoredPart> {
        self.row_sets.iter().flat_map(|set| &set.index.parts)
    }

    pub fn remove(&self, disk: &dyn Disk) -> Result<(), StorageError> {
        disk.remove_file(&self.path).with_path(&self.path)
    }
}

/// Returns the load that the file `name` belongs to, in this release or an earlier one.
pub(super) fn parse_load_id(name: &str) -> Option<LoadId> {
    Some(LoadId(name.strip_prefix(PREFIX)?.split_once('-')?.0.parse().ok()?))
}

/// Opens the files on disk. Those that are incomplete or damaged are removed, and those of earlier releases converted.
pub(super) fn open_files(disk: &dyn Disk) -> Result<Vec<(LoadId, Arc<StagedFile>)>, StorageError> {
    disk.create_directory(DIRECTORY).with_path(DIRECTORY)?;
    // A process that was killed may have renamed a file without syncing the name.
    disk.sync_directory(DIRECTORY).with_path(DIRECTORY)?;
    let mut files = Vec::new();
    for name in disk.list(DIRECTORY).with_path(DIRECTORY)? {
        let (Some(load_id), path) = (parse_load_id(&name), format!("{DIRECTORY}/{name}")) else { continue };
        let is_current = name.ends_with(RECEIVED_SUFFIX) || name.ends_with(MERGED_SUFFIX);
        if !name.ends_with(".tmp") {
            let convert_file = || {
                let row_sets = migration::decode_staged_file(&name, &disk.read(&path).with_read_path(&path)?)?;
                StagedFile::write(disk, load_id, xxhash_rust::xxh3::xxh3_64(name.as_bytes()), false, &row_sets)
            };
            match if is_current { StagedFile::open(disk, &path) } else { convert_file() } {
                Ok(file) => files.push((load_id, file)),
                Err(error) if error.is_corruption() => tracing::warn!("{path} will be read from another node: {error}"),
                Err(error) => return Err(error),
            }
        }
        if files.last().is_none_or(|(_, file)| *file.path != path) {
            disk.remove_file(&path).with_path(&path)?;
        }
    }
    Ok(files)
}
