//! Chooses the properties of a run that get inverted lists, and builds the lists.
//!
//! Every string or integer property with enough distinct values starts out indexed. After each block, only those
//! indexes stay that fit a share of the run's size, with the fewest bytes per value first. A user sees few advertisers
//! or campaigns, so such properties are the cheapest to index.

use userseq_model::PropertyType;

use super::sort::sort_by_spread_key;
use crate::format::{AscendingDescriptor, Cells, ContainerWriter, Pages, StoredProperty, append_copies};
use crate::run::{IndexDescriptor, KeyMap};

/// The indexes take at most one byte for this many bytes of blocks.
const MIN_BLOCK_BYTES_PER_INDEX_BYTE: usize = 8;
/// Sorting a pair costs about as much CPU as building this much of a block, so no pair is counted as smaller.
const MIN_CHARGED_BITS_PER_PAIR: usize = 32;
/// With fewer distinct values, a list would have most users.
const MIN_KEY_COUNT: usize = 64;
/// Nearly unique values get no index, which would be as large as their column. Dictionaries rule out most runs.
const MIN_ROWS_PER_KEY: usize = 8;
/// Fewer rows say too little about the size of an index.
const MIN_SAMPLE_ROWS: usize = 1 << 16;
/// With more possible keys, a counter for each costs more than a distribution sort.
const MAX_COUNTED_KEYS_PER_PAIR: usize = 4;
const PAGE_LEN: usize = 1 << 14;
/// Pairs are collected without a branch in a buffer of this length.
const PAIR_BATCH_LEN: usize = 256;
const RECENT_PAIR_BITS: u32 = 11;

struct PropertyIndex {
    /// Absent for an integer until its first value.
    key_map: Option<KeyMap>,
    /// A key in the high half and an entry number in the low half, ascending by entry. A few are repeated.
    pairs: Vec<u64>,
    key_bounds: (u32, u32),
    value_count: usize,
}

pub(super) struct IndexBuilder {
    /// By property. Absent if it is not indexed.
    indexes: Vec<Option<PropertyIndex>>,
    is_forced: bool,
    row_count: usize,
    entry_count: usize,
    /// The entry number of each row of the current section.
    row_entries: Vec<u32>,
}

impl IndexBuilder {
    /// `properties` has each property with an estimate of its non-null rows. `is_forced` lifts all limits.
    pub fn new<'a>(properties: impl Iterator<Item = (&'a StoredProperty, usize)>, is_forced: bool) -> Self {
        let create_index = |(stored, value_count): (&StoredProperty, usize)| {
            let key_map = match stored.property.property_type {
                PropertyType::String if is_forced || is_selective(stored.dictionary.len(), value_count) => {
                    Some(KeyMap::default())
                }
                PropertyType::Integer => None,
                _ => return None,
            };
            Some(PropertyIndex { key_map, pairs: Vec::new(), key_bounds: (u32::MAX, 0), value_count })
        };
        let indexes = properties.map(create_index).collect();
        Self { indexes, is_forced, row_count: 0, entry_count: 0, row_entries: Vec::new() }
    }

    /// Starts the next section. `entry_offsets` has the first row of each entry, followed by the row count.
    pub fn start_section(&mut self, entry_offsets: &[u32]) {
        self.row_entries.clear();
        if self.indexes.iter().any(Option::is_some) {
            for (&end, entry) in entry_offsets[1..].iter().zip(self.entry_count as u32..) {
                let row_count = end as usize - self.row_entries.len();
                append_copies(&mut self.row_entries, entry, row_count);
            }
        }
        self.row_count += self.row_entries.len();
        self.entry_count += entry_offsets.len() - 1;
    }

    /// Adds the values of a property in the current section.
    pub fn add_cells(&mut self, property_index: usize, cells: &Cells) {
        let Some(Some(index)) = self.indexes.get_mut(property_index) else { return };
        let Some(key_map) = index.key_map.or_else(|| choose_key_map(cells)) else { return };
        index.key_map = Some(key_map);
        let entries = match &cells.rows {
            Some(rows) => &Vec::from_iter(rows.iter().map(|&row| self.row_entries[row as usize])),
            None => &self.row_entries,
        };
        if cells.is_string {
            index.add_pairs(cells.codes.iter().copied(), &cells.codes, entries);
        } else {
            index.add_pairs(cells.numbers.iter().map(|&number| key_map.get_key(number)), &cells.codes, entries);
        }
    }

    /// Drops indexes that are too large for the blocks so far, which take `block_bytes`.
    pub fn finish_block(&mut self, block_bytes: usize) {
        if self.row_count >= MIN_SAMPLE_ROWS {
            self.drop_costly_indexes(block_bytes);
        }
    }

    fn drop_costly_indexes(&mut self, block_bytes: usize) {
        let mut slots = Vec::from_iter(self.indexes.iter_mut().filter(|_| !self.is_forced));
        let estimate_bytes_per_value = |slot: &Option<PropertyIndex>| {
            slot.as_ref()
                .map_or(0.0, |index| index.estimate_bytes(self.entry_count) as f64 / index.value_count.max(1) as f64)
        };
        slots.sort_by(|left, right| estimate_bytes_per_value(left).total_cmp(&estimate_bytes_per_value(right)));
        let mut free_bytes = block_bytes / MIN_BLOCK_BYTES_PER_INDEX_BYTE;
        for slot in slots {
            match slot.as_ref().and_then(|index| free_bytes.checked_sub(index.estimate_bytes(self.entry_count))) {
                Some(remaining_bytes) => free_bytes = remaining_bytes,
                None => *slot = None,
            }
        }
    }

    /// Writes the indexes that remain.
    pub fn write(mut self, writer: &mut ContainerWriter, block_bytes: usize) -> Vec<IndexDescriptor> {
        self.drop_costly_indexes(block_bytes);
        let (entry_count, mut scratch) = (self.entry_count as u64, Vec::new());
        let write_index = |(property_index, index): (usize, Option<PropertyIndex>)| {
            let PropertyIndex { key_map, mut pairs, key_bounds, value_count } = index?;
            sort_pairs(&mut pairs, key_bounds, &mut scratch);
            pairs.dedup();
            let key_count = pairs.chunk_by(|left, right| left >> 32 == right >> 32).count();
            let key_map = key_map.filter(|_| self.is_forced || is_selective(key_count, value_count))?;
            pairs.iter_mut().for_each(|pair| *pair = (*pair >> 32) * entry_count + u64::from(*pair as u32));
            let mut postings = Pages::new();
            pairs.chunks(PAGE_LEN).for_each(|page| postings.push(AscendingDescriptor::write(writer, page), page.len()));
            Some(IndexDescriptor { property_index, key_map, postings })
        };
        self.indexes.into_iter().enumerate().filter_map(write_index).collect()
    }
}

/// Sorts `pairs` stably by their keys, which are within the bounds. Dense keys take one pass, however skewed they are.
fn sort_pairs(pairs: &mut Vec<u64>, (min_key, max_key): (u32, u32), scratch: &mut Vec<u64>) {
    let key_count = max_key.saturating_sub(min_key) as usize + 1;
    if key_count > pairs.len() * MAX_COUNTED_KEYS_PER_PAIR {
        return sort_by_spread_key(pairs, scratch, |pair| pair >> 32);
    }
    let (mut cursors, get_bucket) = (vec![0u32; key_count], |pair: u64| (pair >> 32) as usize - min_key as usize);
    pairs.iter().for_each(|&pair| cursors[get_bucket(pair)] += 1);
    cursors.iter_mut().fold(0, |start, cursor| start + std::mem::replace(cursor, start));
    scratch.resize(pairs.len(), 0);
    for &pair in &*pairs {
        let cursor = &mut cursors[get_bucket(pair)];
        scratch[*cursor as usize] = pair;
        *cursor += 1;
    }
    std::mem::swap(pairs, scratch);
}

fn is_selective(key_count: usize, value_count: usize) -> bool {
    key_count >= MIN_KEY_COUNT && key_count * MIN_ROWS_PER_KEY <= value_count
}

fn choose_key_map(cells: &Cells) -> Option<KeyMap> {
    let numbers = || cells.numbers.iter().zip(&cells.codes).filter(|&(_, &code)| code != 0).map(|(&number, _)| number);
    Some(KeyMap::for_values(numbers().min()?, numbers().max()?))
}

impl PropertyIndex {
    /// Adds a pair for each row whose code is not null, unless a small table of recent pairs has it.
    #[inline]
    fn add_pairs(&mut self, keys: impl Iterator<Item = u32>, codes: &[u32], entries: &[u32]) {
        let (start, mut recent_pairs) = (self.pairs.len(), [u64::MAX; 1 << RECENT_PAIR_BITS]);
        let (mut batch, mut batch_len) = ([0; PAIR_BATCH_LEN], 0);
        for ((key, &code), &entry) in keys.zip(codes).zip(entries) {
            let pair = if code == 0 { u64::MAX } else { u64::from(key) << 32 | u64::from(entry) };
            let recent = &mut recent_pairs[(key.wrapping_mul(0x9E37_79B1) >> (32 - RECENT_PAIR_BITS)) as usize];
            batch[batch_len] = pair;
            batch_len += usize::from((std::mem::replace(recent, pair) != pair) & (code != 0));
            if batch_len == PAIR_BATCH_LEN {
                self.pairs.extend_from_slice(&batch[..std::mem::take(&mut batch_len)]);
            }
        }
        self.pairs.extend_from_slice(&batch[..batch_len]);
        let keys = self.pairs[start..].iter().map(|pair| (pair >> 32) as u32);
        self.key_bounds = keys.fold(self.key_bounds, |(min, max), key| (min.min(key), max.max(key)));
    }

    fn estimate_bytes(&self, entry_count: usize) -> usize {
        let span = (u64::from(self.key_bounds.1.saturating_sub(self.key_bounds.0)) + 1) * entry_count as u64;
        self.pairs.len()
            * AscendingDescriptor::estimate_bits_per_value(self.pairs.len(), span).max(MIN_CHARGED_BITS_PER_PAIR)
            / 8
    }
}
