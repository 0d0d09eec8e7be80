//! The number of users of each distinct path on one node.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::control::get_heap_bytes;
use crate::dictionary::SharedDictionary;

/// Counts paths, which are lists of ids in `labels`.
#[derive(Clone, Default)]
pub(crate) struct PathCounts {
    pub labels: SharedDictionary,
    /// The labels of all distinct paths, one path after another.
    label_ids: Vec<u32>,
    paths: HashTable<CountedPath>,
    hasher: foldhash::fast::FixedState,
}

#[derive(Clone)]
struct CountedPath {
    offset: usize,
    len: u32,
    user_count: u32,
}

impl CountedPath {
    #[inline]
    fn get_labels<'a>(&self, label_ids: &'a [u32]) -> &'a [u32] {
        &label_ids[self.offset..][..self.len as usize]
    }
}

impl PathCounts {
    pub fn new(labels: SharedDictionary) -> Self {
        Self { labels, ..Self::default() }
    }

    #[inline]
    pub fn add_path(&mut self, path: &[u32], user_count: u32) {
        let Self { label_ids, paths, hasher, .. } = self;
        let is_equal = |counted: &CountedPath| counted.get_labels(label_ids) == path;
        match paths.entry(hasher.hash_one(path), is_equal, |counted| hasher.hash_one(counted.get_labels(label_ids))) {
            Entry::Occupied(entry) => entry.into_mut().user_count += user_count,
            Entry::Vacant(entry) => {
                entry.insert(CountedPath { offset: label_ids.len(), len: path.len() as u32, user_count });
                label_ids.extend_from_slice(path);
            }
        }
    }

    /// Iterates over the distinct paths and their user counts, in no particular order.
    pub fn iter_paths(&self) -> impl ExactSizeIterator<Item = (&[u32], u32)> {
        self.paths.iter().map(|counted| (counted.get_labels(&self.label_ids), counted.user_count))
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.label_ids) + self.paths.allocation_size()
    }
}
