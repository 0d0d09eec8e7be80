//! Numbers keys that are stored elsewhere.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

#[derive(Default)]
pub(super) struct KeyIndex {
    indexes: HashTable<u32>,
    hasher: RandomState,
}

impl KeyIndex {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { indexes: HashTable::with_capacity(capacity), hasher: RandomState::default() }
    }

    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    /// Returns the index of `key`. If it has none it gets the next, for which `get_key` must return it from then on.
    #[inline]
    pub fn find_or_add<'a>(&mut self, key: &[u32], get_key: impl Fn(usize) -> &'a [u32]) -> Option<usize> {
        let hash_key = |key: &[u32]| {
            let mut hasher = self.hasher.build_hasher();
            key.iter().for_each(|word| hasher.write_u32(*word));
            hasher.finish()
        };
        // Keys are too short for a call to `memcmp`.
        let is_match = |index: &u32| get_key(*index as usize).iter().zip(key).all(|(left, right)| left == right);
        let (hash, new_index) = (hash_key(key), self.indexes.len() as u32);
        let index = self.indexes.find(hash, is_match).map(|index| *index as usize);
        if index.is_none() {
            self.indexes.insert_unique(hash, new_index, |index| hash_key(get_key(*index as usize)));
        }
        index
    }
}
