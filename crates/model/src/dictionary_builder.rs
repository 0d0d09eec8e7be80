//! Interns strings.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;

use crate::TextColumn;

const MIN_SLOT_COUNT: usize = 64;
/// A table grows fourfold up to this size, which saves moves and collisions, and then twofold.
const MAX_QUADRUPLED_SLOT_COUNT: usize = 1 << 19;
/// The look-ups whose cache misses [`DictionaryBuilder::intern_column`] overlaps.
const BATCH_LEN: usize = 32;
/// A table with no more entries stays in the cache.
const MAX_CACHED_ENTRY_COUNT: usize = 4096;

/// A slot of the hash table. It is empty if `code` is 0.
#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    hash: u32,
    code: u32,
}

/// Assigns dictionary codes to strings in order of first appearance, starting at 1.
///
/// It has its own table, with linear probing, because a library's cannot be asked to load a slot ahead of its use.
#[derive(Clone, Debug, Default)]
pub struct DictionaryBuilder {
    entries: TextColumn,
    /// A power of two, of which at most half are used.
    slots: Vec<Slot>,
    hasher: foldhash::quality::RandomState,
}

impl DictionaryBuilder {
    /// Returns the code of `text`, adding an entry if it is new.
    #[inline]
    pub fn intern(&mut self, text: &str) -> u32 {
        self.reserve(1);
        self.intern_hashed(text, self.hash_text(text))
    }

    /// Calls `accept_code` with the code of each of `texts`. On a large dictionary it is several times faster than
    /// [`Self::intern`].
    pub fn intern_column(&mut self, texts: &TextColumn, mut accept_code: impl FnMut(u32)) {
        let mut batch = [Slot::default(); BATCH_LEN];
        for start in (0..texts.len()).step_by(BATCH_LEN) {
            let batch = &mut batch[..BATCH_LEN.min(texts.len() - start)];
            self.reserve(batch.len());
            batch.iter_mut().zip(start..).for_each(|(slot, index)| slot.hash = self.hash_text(texts.get(index)));
            if !self.fits_cache() {
                // No load in these loops depends on another iteration, so their misses overlap.
                batch.iter_mut().for_each(|slot| slot.code = self.guess_code(slot.hash));
                self.entries.load_into_cache(batch.iter().map(|slot| slot.code.saturating_sub(1) as usize));
            }
            batch
                .iter()
                .zip(start..)
                .for_each(|(slot, index)| accept_code(self.intern_hashed(texts.get(index), slot.hash)));
        }
    }

    /// Returns whether the table is so small that [`Self::intern_column`] gains nothing.
    #[inline]
    pub fn fits_cache(&self) -> bool {
        self.entries.len() <= MAX_CACHED_ENTRY_COUNT
    }

    /// Returns the entries so far; code `c` is entry `c - 1`.
    pub fn entries(&self) -> &TextColumn {
        &self.entries
    }

    /// Returns the entries; code `c` is entry `c - 1`.
    pub fn into_entries(self) -> TextColumn {
        self.entries
    }

    #[inline]
    fn hash_text(&self, text: &str) -> u32 {
        self.hasher.hash_one(text.as_bytes()) as u32
    }

    /// Returns the index of the first slot from that of `hash` on that is empty or satisfies `is_match`.
    #[inline]
    fn find_slot(&self, hash: u32, is_match: impl Fn(Slot) -> bool) -> usize {
        let mask = self.slots.len() - 1;
        let mut index = hash as usize & mask;
        while self.slots[index].code != 0 && !is_match(self.slots[index]) {
            index = (index + 1) & mask;
        }
        index
    }

    /// Returns the code in one of the first two slots of `hash` if it has that hash, and otherwise 0, without a branch.
    #[inline]
    fn guess_code(&self, hash: u32) -> u32 {
        let slots = [0, 1].map(|offset| self.slots[(hash as usize + offset) & (self.slots.len() - 1)]);
        slots.iter().fold(0, |code, slot| select_unpredictable(slot.hash == hash, slot.code, code))
    }

    #[inline]
    fn intern_hashed(&mut self, text: &str, hash: u32) -> u32 {
        let index = self.find_slot(hash, |slot| slot.hash == hash && self.entries.get(slot.code as usize - 1) == text);
        if self.slots[index].code == 0 {
            self.entries.push(text);
            self.slots[index] = Slot { hash, code: self.entries.len() as u32 };
        }
        self.slots[index].code
    }

    #[inline]
    fn reserve(&mut self, additional_count: usize) {
        let min_slot_count = 2 * (self.entries.len() + additional_count);
        if self.slots.len() < min_slot_count {
            self.grow(min_slot_count);
        }
    }

    #[cold]
    fn grow(&mut self, min_slot_count: usize) {
        let slot_count = min_slot_count.next_power_of_two().max(MIN_SLOT_COUNT);
        let slots = vec![Slot::default(); slot_count.max((2 * slot_count).min(MAX_QUADRUPLED_SLOT_COUNT))];
        for slot in std::mem::replace(&mut self.slots, slots).into_iter().filter(|slot| slot.code != 0) {
            let index = self.find_slot(slot.hash, |_| false);
            self.slots[index] = slot;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_texts(distinct_count: usize) -> TextColumn {
        (0..30_000).map(|index| (index * 7 % distinct_count).to_string()).collect()
    }

    #[test]
    fn codes_follow_first_appearance_one_by_one_and_in_batches() {
        let (texts, mut codes) = (generate_texts(10_000), Vec::new());
        DictionaryBuilder::default().intern_column(&texts, |code| codes.push(code));
        assert!(codes.iter().copied().eq((1..=10_000).cycle().take(30_000)));
        let mut builder = DictionaryBuilder::default();
        assert!(texts.iter().map(|text| builder.intern(text)).eq(codes));
    }
}
