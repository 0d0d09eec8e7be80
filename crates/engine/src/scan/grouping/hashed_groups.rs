//! Numbers groups as they occur, where there are too many possible ones for an array.
//!
//! The values of a group are packed into one 64-bit key. A number first gets a 32-bit id, and so does a key that has
//! no room for the next value.

use std::hash::BuildHasher;

use super::code_order::CodeOrder;
use super::grouper::LocalKey;
use crate::control::get_heap_bytes;
use crate::memory::reserve_charged;
use crate::scan::events::source::FieldColumn;
use crate::scan::simd::prefetch_address;
use crate::scan::{Chunk, ChunkBuffer};

/// How many keys ahead a slot is prefetched.
const PREFETCH_DISTANCE: usize = 16;

#[derive(Clone)]
pub(crate) struct HashedGroups {
    /// One per field, then one for the period.
    parts: Vec<KeyPart>,
    groups: KeyTable,
    keys: ChunkBuffer<u64>,
    ids: ChunkBuffer<u32>,
}

#[derive(Clone)]
struct KeyPart {
    bit_count: u32,
    /// Whether `prefixes` replaces the key so far by an id.
    shortens_key: bool,
    prefixes: KeyTable,
    /// The id of a number is its index here plus one.
    numbers: KeyTable,
}

impl HashedGroups {
    /// `id_counts` bounds the ids of each field, if it is text.
    pub fn new(id_counts: impl Iterator<Item = Option<usize>>, period_count: usize) -> Self {
        let mut used_bit_count = 0;
        let parts = id_counts.chain([Some(period_count)]).map(|id_count| {
            let bit_count = id_count.map_or(u32::BITS, |count| count.next_power_of_two().ilog2());
            let shortens_key = used_bit_count + bit_count > u64::BITS;
            used_bit_count = bit_count + if shortens_key { u32::BITS } else { used_bit_count };
            KeyPart { bit_count, shortens_key, prefixes: KeyTable::default(), numbers: KeyTable::default() }
        });
        let (groups, keys, ids) = Default::default();
        Self { parts: parts.collect(), groups, keys, ids }
    }

    #[inline]
    pub fn group_count(&self) -> usize {
        self.groups.keys.len()
    }

    pub fn get_group(&mut self, fields: &[FieldColumn], row: usize, period: u32) -> u32 {
        let key = self.parts.iter_mut().enumerate().fold(0, |key, (index, part)| {
            let id = fields.get(index).map_or(period, |field| part.get_id(field, row));
            part.append_id(key, id)
        });
        self.groups.intern_key(key)
    }

    /// Replaces the period of each event of `chunk` in `groups` by its group.
    pub fn read_groups(&mut self, fields: &[FieldColumn], chunk: &Chunk, groups: &mut [u32]) {
        let keys = self.keys.get_slice(chunk);
        keys.fill(0);
        for (index, part) in self.parts.iter_mut().enumerate() {
            let ids = match fields.get(index) {
                None => &mut *groups,
                Some(field) if field.is_numeric() => {
                    let ids = self.ids.get_slice(chunk);
                    ids.iter_mut().zip(chunk.iter_rows()).for_each(|(id, row)| *id = part.get_id(field, row));
                    ids
                }
                Some(field) => chunk.read_digits(field, &CodeOrder::default(), &mut self.ids),
            };
            keys.iter_mut().zip(ids).for_each(|(key, id)| *key = part.append_id(*key, *id));
        }
        keys.iter().take(PREFETCH_DISTANCE).for_each(|key| self.groups.prefetch_slot(*key));
        for (index, group) in groups.iter_mut().enumerate() {
            keys.get(index + PREFETCH_DISTANCE).inspect(|key| self.groups.prefetch_slot(**key));
            *group = self.groups.intern_key(keys[index]);
        }
    }

    pub fn get_key(&self, group: usize) -> LocalKey {
        let (mut local_key, mut key) = (LocalKey::default(), self.groups.keys[group]);
        for (index, part) in self.parts.iter().enumerate().rev() {
            match key & ((1 << part.bit_count) - 1) {
                period if index + 1 == self.parts.len() => local_key.period = period as u32,
                0 => {}
                id => local_key.set_value(index, *part.numbers.keys.get(id as usize - 1).unwrap_or(&id) as i64),
            }
            key >>= part.bit_count;
            if part.shortens_key {
                key = part.prefixes.keys[key as usize];
            }
        }
        local_key
    }

    pub fn memory_bytes(&self) -> usize {
        let tables = self.parts.iter().flat_map(|part| [&part.prefixes, &part.numbers]).chain([&self.groups]);
        tables.map(|table| get_heap_bytes(&table.keys) + get_heap_bytes(&table.slots)).sum()
    }
}

impl KeyPart {
    /// Returns the id of the value of `row`, with 0 for null.
    #[inline]
    fn get_id(&mut self, field: &FieldColumn, row: usize) -> u32 {
        match field.get(row) {
            Some(number) if field.is_numeric() => self.numbers.intern_key(number as u64) + 1,
            id => id.unwrap_or(0) as u32,
        }
    }

    #[inline(always)]
    fn append_id(&mut self, key: u64, id: u32) -> u64 {
        let prefix = if self.shortens_key { self.prefixes.intern_key(key).into() } else { key };
        prefix << self.bit_count | u64::from(id)
    }
}

/// Gives keys consecutive indexes. Unlike a library's hash table, it can prefetch the only cache line of a lookup.
#[derive(Clone, Default)]
struct KeyTable {
    keys: Vec<u64>,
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

const EMPTY_SLOT: Slot = Slot { key: 0, index: u32::MAX };

impl KeyTable {
    #[inline(always)]
    fn get_home_position(&self, key: u64) -> usize {
        self.hasher.hash_one(key) as usize & self.slots.len().wrapping_sub(1)
    }

    #[inline(always)]
    fn prefetch_slot(&self, key: u64) {
        prefetch_address(self.slots.as_ptr().wrapping_add(self.get_home_position(key)).cast());
    }

    /// Returns the index of `key`, or else the position of the slot for it.
    #[inline(always)]
    fn find_key(&self, key: u64) -> Result<u32, usize> {
        let mut position = self.get_home_position(key);
        while let Some(&slot) = self.slots.get(position).filter(|slot| slot.index != EMPTY_SLOT.index) {
            if slot.key == key {
                return Ok(slot.index);
            }
            position = (position + 1) & (self.slots.len() - 1);
        }
        Err(position)
    }

    #[inline(always)]
    fn intern_key(&mut self, key: u64) -> u32 {
        self.find_key(key).unwrap_or_else(|_| self.insert_key(key))
    }

    #[inline(never)]
    fn insert_key(&mut self, key: u64) -> u32 {
        let (new_index, mut first_index) = (self.keys.len(), self.keys.len());
        reserve_charged(&mut self.keys, new_index + 1);
        self.keys.push(key);
        if 2 * self.keys.len() > self.slots.len() {
            let slot_count = (2 * self.keys.len()).next_power_of_two();
            self.slots.clear();
            reserve_charged(&mut self.slots, slot_count);
            self.slots.resize(slot_count, EMPTY_SLOT);
            first_index = 0;
        }
        for (index, &key) in self.keys.iter().enumerate().skip(first_index) {
            let position = self.find_key(key).expect_err("the keys are distinct");
            self.slots[position] = Slot { key, index: index as u32 };
        }
        new_index as u32
    }
}
