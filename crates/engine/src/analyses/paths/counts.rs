//! The number of users of each distinct path on one node.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::partial::MAX_FIRST_ROUND_PATHS;
use crate::control::get_heap_bytes;
use crate::dictionary::SharedDictionary;

/// Counts paths, which are lists of ids in `labels`.
#[derive(Clone, Default)]
pub(crate) struct PathCounts {
    pub labels: SharedDictionary,
    /// For each distinct path: its number of users, its length and its labels.
    records: Vec<u32>,
    /// The hash of each path, which spares a growing table from reading the records, and the start of its record.
    offsets: HashTable<(u32, u32)>,
    hasher: foldhash::fast::FixedState,
}

/// The paths of all threads of a scan. Large tables are not merged, since most of their paths are never listed.
#[derive(Default)]
pub(crate) struct ScannedPaths(pub(super) Vec<PathCounts>);

const HEADER_LEN: usize = 2;

#[inline]
fn get_path(records: &[u32], offset: usize) -> &[u32] {
    &records[offset + HEADER_LEN..][..records[offset + 1] as usize]
}

impl PathCounts {
    pub fn new(labels: SharedDictionary) -> Self {
        Self { labels, ..Self::default() }
    }

    #[inline]
    pub fn add_path(&mut self, path: &[u32], user_count: u32) {
        let Self { records, offsets, hasher, .. } = self;
        let hash = hasher.hash_one(path) as u32;
        let is_equal = |entry: &(u32, u32)| entry.0 == hash && get_path(records, entry.1 as usize) == path;
        // The table uses both the lowest and the highest bits.
        let widen = |hash: u32| u64::from(hash) << u32::BITS | u64::from(hash);
        match offsets.entry(widen(hash), is_equal, |entry| widen(entry.0)) {
            Entry::Occupied(entry) => records[entry.get().1 as usize] += user_count,
            Entry::Vacant(entry) => {
                entry.insert((hash, records.len().try_into().expect("the paths of one thread take less than 16 GB")));
                records.extend([user_count, path.len() as u32]);
                records.extend_from_slice(path);
            }
        }
    }

    /// Iterates over the distinct paths and their user counts.
    pub fn iter_paths(&self) -> impl Iterator<Item = (&[u32], u32)> {
        let mut offset = 0;
        std::iter::from_fn(move || {
            let (user_count, path) = (*self.records.get(offset)?, get_path(&self.records, offset));
            offset += HEADER_LEN + path.len();
            Some((path, user_count))
        })
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.records) + self.offsets.allocation_size()
    }
}

impl ScannedPaths {
    pub fn add_table(&mut self, table: PathCounts) {
        let is_small = |table: &PathCounts| table.offsets.len() <= MAX_FIRST_ROUND_PATHS;
        match &mut self.0[..] {
            [first] if is_small(first) && is_small(&table) => {
                table.iter_paths().for_each(|(path, user_count)| first.add_path(path, user_count));
            }
            _ => self.0.push(table),
        }
    }
}
