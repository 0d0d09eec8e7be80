//! The distinct strings of a property on one node.

use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::RwLock;
use userseq_model::TextColumn;

use crate::control::get_heap_bytes;
use crate::group_key::{GroupValue, hash_value};
use crate::memory::charge_shared_growth;
use crate::scan::simd::prefetch_address;

/// The offset, the hash and the slots of an entry.
const ENTRY_BYTES: usize = size_of::<(usize, u32)>() + 3 * size_of::<Slot>();
const MIN_SLOT_COUNT: usize = 16;
/// How many strings ahead a slot is prefetched.
const PREFETCH_DISTANCE: usize = 32;

pub(crate) type SharedDictionary = Arc<RwLock<Strings>>;

/// Append-only strings. Id 0 is null, and id `i` is entry `i - 1`. Unlike with a library's hash table, the cache misses
/// of many lookups overlap.
#[derive(Default)]
pub(crate) struct Strings {
    entries: TextColumn,
    /// The [`hash_value`] of each entry.
    value_hashes: Vec<u32>,
    /// Linear probing; the length is 0, or a power of two that is at least twice the number of entries.
    slots: Vec<Slot>,
    hasher: foldhash::fast::RandomState,
}

/// Is empty if `id` is 0.
#[derive(Clone, Copy, Default)]
struct Slot {
    tag: u32,
    id: u32,
}

impl Strings {
    pub fn entries(&self) -> &TextColumn {
        &self.entries
    }

    /// Returns the [`hash_value`] of the string `id`, which must not be null.
    #[inline]
    pub fn get_value_hash(&self, id: u32) -> u32 {
        self.value_hashes[id as usize - 1]
    }

    #[inline]
    pub fn prefetch_value_hash(&self, id: u32) {
        prefetch_address(self.value_hashes.as_ptr().wrapping_add(id as usize).wrapping_sub(1).cast());
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.byte_count()
            + self.entries.len() * size_of::<usize>()
            + get_heap_bytes(&self.value_hashes)
            + get_heap_bytes(&self.slots)
    }

    /// Returns the id of `text`, adding an entry if it is new.
    pub fn intern(&mut self, text: &str) -> u32 {
        self.intern_tagged(text, self.compute_tag(text))
    }

    /// Returns the id of each of `texts`. Only new strings take the write lock, and they are charged to the scan.
    pub fn intern_all(dictionary: &RwLock<Self>, texts: &TextColumn) -> Vec<u32> {
        let strings = dictionary.read();
        let tags = Vec::from_iter(texts.iter().map(|text| strings.compute_tag(text)));
        tags.iter().take(PREFETCH_DISTANCE).for_each(|tag| strings.prefetch_slot(*tag));
        let find_tag = |(index, tag): (usize, &u32)| {
            tags.get(index + PREFETCH_DISTANCE).inspect(|tag| strings.prefetch_slot(**tag));
            strings.find_slot(*tag, |_| true).unwrap_or(0)
        };
        let mut ids = Vec::from_iter(tags.iter().enumerate().map(find_tag));
        strings.entries.load_into_cache(ids.iter().filter(|id| **id != 0).map(|id| *id as usize - 1));
        let is_found =
            |index: usize| ids[index] != 0 && strings.entries.get(ids[index] as usize - 1) == texts.get(index);
        let new_indexes = Vec::from_iter((0..ids.len()).filter(|index| !is_found(*index)));
        drop(strings);
        if !new_indexes.is_empty() {
            charge_shared_growth(new_indexes.iter().map(|index| texts.get(*index).len() + ENTRY_BYTES).sum());
            let mut strings = dictionary.write();
            for (position, &index) in new_indexes.iter().enumerate() {
                new_indexes.get(position + PREFETCH_DISTANCE).inspect(|index| strings.prefetch_slot(tags[**index]));
                ids[index] = strings.intern_tagged(texts.get(index), tags[index]);
            }
        }
        ids
    }

    #[inline]
    fn compute_tag(&self, text: &str) -> u32 {
        self.hasher.hash_one(text) as u32
    }

    #[inline]
    fn get_home_position(&self, tag: u32) -> usize {
        tag as usize & self.slots.len().wrapping_sub(1)
    }

    #[inline]
    fn prefetch_slot(&self, tag: u32) {
        prefetch_address(self.slots.as_ptr().wrapping_add(self.get_home_position(tag)).cast());
    }

    /// Returns the first id with `tag` that passes `is_match`, or else the position of an empty slot for it.
    #[inline]
    fn find_slot(&self, tag: u32, is_match: impl Fn(u32) -> bool) -> Result<u32, usize> {
        let mut position = self.get_home_position(tag);
        while let Some(slot) = self.slots.get(position).filter(|slot| slot.id != 0) {
            if slot.tag == tag && is_match(slot.id) {
                return Ok(slot.id);
            }
            position = (position + 1) & (self.slots.len() - 1);
        }
        Err(position)
    }

    fn intern_tagged(&mut self, text: &str, tag: u32) -> u32 {
        if 2 * self.entries.len() >= self.slots.len() {
            self.grow_slots();
        }
        self.find_slot(tag, |id| self.entries.get(id as usize - 1) == text).unwrap_or_else(|position| {
            self.entries.push(text);
            self.value_hashes.push(hash_value(GroupValue::Text(text)));
            self.slots[position] = Slot { tag, id: self.entries.len() as u32 };
            self.slots[position].id
        })
    }

    #[cold]
    fn grow_slots(&mut self) {
        let empty_slots = vec![Slot::default(); (2 * self.slots.len()).max(MIN_SLOT_COUNT)];
        for slot in std::mem::replace(&mut self.slots, empty_slots).into_iter().filter(|slot| slot.id != 0) {
            let position = self.find_slot(slot.tag, |_| false).expect_err("no id matches");
            self.slots[position] = slot;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_strings_get_one_id_within_and_across_batches() {
        let dictionary = SharedDictionary::default();
        for step in [3, 2, 1] {
            let texts: TextColumn = (0..600).step_by(step).map(|number| (number % 400).to_string()).collect();
            let (ids, strings) = (Strings::intern_all(&dictionary, &texts), dictionary.read());
            assert!(ids.iter().map(|id| strings.entries().get(*id as usize - 1)).eq(texts.iter()));
        }
        assert_eq!(dictionary.read().entries().len(), 400);
    }
}
