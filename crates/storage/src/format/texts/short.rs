//! Interns and sorts strings of up to 15 bytes as 128-bit numbers.
//!
//! Most values of dimensions are that short. A look-up then reads one cache line and calls no function.

use std::hash::BuildHasher;
use std::hint::{black_box, select_unpredictable};

use hashbrown::DefaultHashBuilder;
use userseq_model::TextColumn;

use super::TextOrder;

const MIN_SLOT_COUNT: usize = 64;
/// The look-ups whose cache misses overlap.
const BATCH_LEN: usize = 64;

/// The bytes of a string from the most significant on, padded with zeros, and its length in the last byte. Keys have
/// the order of their strings.
#[derive(Clone, Copy, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(super) struct ShortKey(u128);

impl ShortKey {
    #[inline(always)]
    pub fn new(text: &str) -> Option<Self> {
        let (bytes, len) = (text.as_bytes(), text.len());
        let shift = |bits: u128, end: usize| bits << (8 * (size_of::<u128>() - end));
        // The two loads overlap.
        let bits = match len {
            0..4 => bytes.iter().zip(1..).fold(0, |bits, (&byte, end)| bits | shift(byte.into(), end)),
            4..8 => {
                shift(u32::from_be_bytes(*bytes.first_chunk()?).into(), 4)
                    | shift(u32::from_be_bytes(*bytes.last_chunk()?).into(), len)
            }
            8..16 => {
                shift(u64::from_be_bytes(*bytes.first_chunk()?).into(), 8)
                    | shift(u64::from_be_bytes(*bytes.last_chunk()?).into(), len)
            }
            _ => return None,
        };
        Some(Self(bits | len as u128))
    }
}

/// It is empty if `code` is 0.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Slot {
    key: ShortKey,
    code: u32,
}

/// Gives each added key a code, in order of first appearance from 1.
#[derive(Default)]
pub(super) struct ShortTexts {
    /// With linear probing. A power of two, of which at most half are used.
    slots: Vec<Slot>,
    /// The key of each code, followed by the added ones that have no code yet.
    keys: Vec<ShortKey>,
    entry_count: usize,
    hasher: DefaultHashBuilder,
}

impl ShortTexts {
    /// Counts the distinct keys that have a code.
    #[inline]
    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    /// Counts the added keys that have no code yet.
    pub fn count_pending(&self) -> usize {
        self.keys.len() - self.entry_count
    }

    /// Appends the code of `key` to `codes`, in this call or a later one.
    #[inline(always)]
    pub fn add(&mut self, key: ShortKey, codes: &mut Vec<u32>) {
        self.keys.push(key);
        if self.keys.len() == self.entry_count + BATCH_LEN {
            self.intern_pending_keys(codes);
        }
    }

    fn intern_pending_keys(&mut self, codes: &mut Vec<u32>) {
        if self.slots.len() < 2 * self.keys.len() {
            self.grow();
        }
        let (Self { slots, keys, entry_count, hasher }, mut first_indexes) = (self, [0; BATCH_LEN]);
        let (pending_indexes, mask) = (*entry_count..keys.len(), slots.len().wrapping_sub(1));
        for (index, key) in first_indexes.iter_mut().zip(&keys[pending_indexes.clone()]) {
            *index = hasher.hash_one(key) as usize & mask;
        }
        black_box(first_indexes[..pending_indexes.len()].iter().fold(0, |bits, &index| bits ^ slots[index].code));
        codes.extend(pending_indexes.zip(first_indexes).map(|(key_index, mut index)| {
            let key = keys[key_index];
            // The only branch is on a collision, not on whether the key is new.
            while select_unpredictable(slots[index].code == 0, key, slots[index].key) != key {
                index = (index + 1) & mask;
            }
            let is_new = slots[index].code == 0;
            keys[*entry_count] = key;
            *entry_count += usize::from(is_new);
            slots[index] = Slot { key, code: select_unpredictable(is_new, *entry_count as u32, slots[index].code) };
            slots[index].code
        }));
        keys.truncate(*entry_count);
    }

    #[cold]
    fn grow(&mut self) {
        self.slots = vec![Slot::default(); (4 * self.keys.len()).next_power_of_two().max(MIN_SLOT_COUNT)];
        for (&key, code) in self.keys[..self.entry_count].iter().zip(1..) {
            let mut index = self.hasher.hash_one(key) as usize & (self.slots.len() - 1);
            while self.slots[index].code != 0 {
                index = (index + 1) & (self.slots.len() - 1);
            }
            self.slots[index] = Slot { key, code };
        }
    }

    /// Completes `codes`, and returns their strings in `order`.
    pub fn finish(mut self, order: TextOrder, codes: &mut Vec<u32>) -> TextColumn {
        self.intern_pending_keys(codes);
        let mut keys = self.keys;
        if order == TextOrder::Sorted {
            let mut entries = Vec::from_iter(keys.iter().zip(1..).map(|(&key, code)| Slot { key, code }));
            entries.sort_unstable_by_key(|entry| entry.key);
            let mut new_codes = vec![0; keys.len() + 1];
            for (index, Slot { key, code }) in entries.into_iter().enumerate() {
                (keys[index], new_codes[code as usize]) = (key, index as u32 + 1);
            }
            codes.iter_mut().for_each(|code| *code = new_codes[*code as usize]);
        }
        let (mut bytes, mut end) = (vec![0; size_of_val(&keys[..])], 0);
        let append_key = |key: &ShortKey| {
            bytes[end..end + size_of::<u128>()].copy_from_slice(&key.0.to_be_bytes());
            end += usize::from(key.0 as u8);
            end
        };
        let end_offsets = keys.iter().map(append_key).collect();
        bytes.truncate(end);
        TextColumn::from_parts(String::from_utf8(bytes).expect("keys hold whole strings"), end_offsets)
    }
}
