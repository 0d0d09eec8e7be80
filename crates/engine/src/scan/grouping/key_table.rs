//! Gives 64-bit keys consecutive indexes in the order in which they occur.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;

use crate::control::get_heap_bytes;
use crate::memory::reserve_charged;
use crate::scan::simd::{MAX_CACHED_TABLE_BYTES, prefetch_address, vectorize};

/// How many keys ahead a slot is prefetched.
const PREFETCH_DISTANCE: usize = 32;
/// The keys are looked up in an array if it needs at most this many elements per key. Clearing them costs as much as
/// hashing the key a few times.
const MAX_ARRAY_LEN_PER_KEY: u64 = 64;
const MIN_ARRAY_LEN: u64 = 256;
const ABSENT: u32 = u32::MAX;
/// The indexes that are tested for [`ABSENT`] at once.
const BLOCK_LEN: usize = 16;

/// A hash table while the keys are sparse in their range, and an array once they are dense. Unlike a library's hash
/// table, it can prefetch the only cache line of a lookup.
#[derive(Clone, Default)]
pub(super) struct KeyTable {
    keys: Vec<u64>,
    /// The index of each key from `first_key` on. It is empty unless `slots` is.
    array: Vec<u32>,
    first_key: u64,
    /// Linear probing; the length is 0, or a power of two that is at least twice the number of keys.
    slots: Vec<Slot>,
    hasher: foldhash::fast::RandomState,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Slot {
    key: u64,
    index: u32,
}

impl KeyTable {
    /// Returns the keys by index.
    #[inline]
    pub fn keys(&self) -> &[u64] {
        &self.keys
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.keys) + get_heap_bytes(&self.array) + get_heap_bytes(&self.slots)
    }

    #[inline(always)]
    pub fn intern_key(&mut self, key: u64) -> u32 {
        match self.array.get(key.wrapping_sub(self.first_key) as usize) {
            Some(&index) if index != ABSENT => index,
            _ => self.find_slot(key).unwrap_or_else(|position| self.insert_key(key, position)),
        }
    }

    /// Sets each of `indexes` to the index of its element of `keys`.
    #[inline]
    pub fn intern_keys<T: Copy>(&mut self, keys: &[T], to_key: impl Fn(T) -> u64, indexes: &mut [u32]) {
        if size_of_val(&self.slots[..]) > MAX_CACHED_TABLE_BYTES {
            keys.iter().take(PREFETCH_DISTANCE).for_each(|key| self.prefetch_slot(to_key(*key)));
            for (position, index) in indexes.iter_mut().enumerate() {
                keys.get(position + PREFETCH_DISTANCE).inspect(|key| self.prefetch_slot(to_key(**key)));
                *index = self.intern_key(to_key(keys[position]));
            }
            return;
        }
        // A branch on each index would be mispredicted at every new or displaced key, and cache misses could not overlap.
        let pairs = indexes.iter_mut().zip(keys.iter().map(|key| to_key(*key)));
        if self.slots.is_empty() {
            let (array, first_key) = (&self.array[..], self.first_key);
            pairs.for_each(|(index, key)| *index = *array.get(key.wrapping_sub(first_key) as usize).unwrap_or(&ABSENT));
        } else {
            for (index, key) in pairs {
                let slot = self.slots[self.get_home_position(key)];
                *index = select_unpredictable(slot.key == key, slot.index, ABSENT);
            }
        }
        vectorize(
            #[inline(always)]
            || {
                for (indexes, keys) in indexes.chunks_mut(BLOCK_LEN).zip(keys.chunks(BLOCK_LEN)) {
                    let mut absent_bits = match indexes.first_chunk::<BLOCK_LEN>() {
                        Some(block) => find_absent_indexes(block),
                        None => find_absent_indexes(indexes),
                    };
                    while absent_bits != 0 {
                        let position = absent_bits.trailing_zeros() as usize;
                        indexes[position] = self.intern_key(to_key(keys[position]));
                        absent_bits &= absent_bits - 1;
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn get_home_position(&self, key: u64) -> usize {
        self.hasher.hash_one(key) as usize & self.slots.len().wrapping_sub(1)
    }

    #[inline(always)]
    fn prefetch_slot(&self, key: u64) {
        prefetch_address(self.slots.as_ptr().wrapping_add(self.get_home_position(key)).cast());
    }

    /// Returns the index of `key` among the slots, or else the position of the slot for it.
    #[inline(always)]
    fn find_slot(&self, key: u64) -> Result<u32, usize> {
        let mut position = self.get_home_position(key);
        while let Some(&slot) = self.slots.get(position).filter(|slot| slot.index != ABSENT) {
            if slot.key == key {
                return Ok(slot.index);
            }
            position = (position + 1) & (self.slots.len() - 1);
        }
        Err(position)
    }

    #[inline(never)]
    fn insert_key(&mut self, key: u64, slot_position: usize) -> u32 {
        let index = self.keys.len() as u32;
        reserve_charged(&mut self.keys, index as usize + 1);
        self.keys.push(key);
        if let Some(element) = self.array.get_mut(key.wrapping_sub(self.first_key) as usize) {
            *element = index;
        } else if 2 * self.keys.len() <= self.slots.len() {
            self.slots[slot_position] = Slot { key, index };
        } else {
            self.rebuild();
        }
        index
    }

    /// Chooses between the array and the slots. Either gets room to grow, so that rebuilding takes linear time in total.
    #[cold]
    fn rebuild(&mut self) {
        let (min_key, max_key) = self.keys.iter().fold((u64::MAX, 0), |(min, max), key| (min.min(*key), max.max(*key)));
        let key_count = self.keys.len();
        if max_key - min_key < MAX_ARRAY_LEN_PER_KEY * key_count as u64 {
            let margin = ((max_key - min_key) / 4).max(MIN_ARRAY_LEN);
            self.first_key = min_key.saturating_sub(margin);
            let len = (max_key - self.first_key + margin) as usize;
            (self.array, self.slots) = Default::default();
            reserve_charged(&mut self.array, len);
            self.array.resize(len, ABSENT);
            self.keys
                .iter()
                .zip(0..)
                .for_each(|(key, index)| self.array[key.wrapping_sub(self.first_key) as usize] = index);
        } else {
            let slot_count = (2 * key_count).next_power_of_two();
            (self.array, self.slots) = Default::default();
            reserve_charged(&mut self.slots, slot_count);
            self.slots.resize(slot_count, Slot { key: 0, index: ABSENT });
            for (index, &key) in self.keys.iter().enumerate() {
                self.keys.get(index + PREFETCH_DISTANCE).inspect(|key| self.prefetch_slot(**key));
                let position = self.find_slot(key).expect_err("the keys are distinct");
                self.slots[position] = Slot { key, index: index as u32 };
            }
        }
    }
}

/// Returns a bit for each of `indexes` that is [`ABSENT`].
#[inline(always)]
fn find_absent_indexes(indexes: &[u32]) -> u16 {
    indexes.iter().enumerate().fold(0, |bits, (position, index)| bits | u16::from(*index == ABSENT) << position)
}

#[cfg(test)]
mod tests {
    use indexmap::IndexSet;

    use super::*;

    #[test]
    fn indexes_survive_changes_between_the_array_and_the_slots() {
        let phases: [(Vec<u64>, bool); 5] = [
            ((0..100).map(|key| 5000 + key % 40).collect(), true),
            (vec![100_000, 0, 5001], false),
            ((0..9000).map(|key| key * 11).collect(), true),
            ((0..300).map(|key| 400 * key).collect(), true),
            (vec![u64::MAX, 7, u64::MAX], false),
        ];
        let (mut table, mut expected_keys) = (KeyTable::default(), IndexSet::new());
        for (keys, is_dense) in phases {
            let mut indexes = vec![0; keys.len()];
            table.intern_keys(&keys, u64::from, &mut indexes);
            assert_eq!(indexes, Vec::from_iter(keys.iter().map(|key| expected_keys.insert_full(*key).0 as u32)));
            assert_eq!(table.slots.is_empty(), is_dense);
        }
    }

    #[test]
    fn an_array_may_end_at_the_largest_key() {
        let (mut table, mut indexes) = (KeyTable::default(), [0; 4]);
        table.intern_keys(&[u64::MAX, 0, u64::MAX - 1, 0], u64::from, &mut indexes);
        assert_eq!(indexes, [0, 1, 2, 1]);
    }
}
