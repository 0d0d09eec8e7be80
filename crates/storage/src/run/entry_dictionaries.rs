//! The distinct values of a property in each entry of a section, derived from its column.
//!
//! A user sees few campaigns or advertisers many times each, so a pass over these values replaces a pass over the rows.

use std::convert::identity;
use std::hint::select_unpredictable;
use std::mem::take;
use std::ops::Range;

use userseq_model::PropertyType;

use super::Section;
use crate::format::ExpandedProperty;
use crate::packed::{OwnedColumn, Packing, Rows};
use crate::{CacheValue, PackedColumn, PropertyView, Result};

/// With fewer rows for each slot, a pass over the rows is as fast.
const MIN_ROWS_PER_SLOT: usize = 2;
/// Computing the slots costs about as much as this many readers save with them.
const REQUESTS_PER_BUILD: u8 = 6;
/// The entries from which the number of slots is estimated, and the rows of each that are read at most.
const SAMPLE_ENTRY_COUNT: usize = 32;
const MAX_SAMPLED_ENTRY_ROWS: usize = 4096;
/// The hash table has at least this many buckets for each row of an entry, so that collisions are rare.
const BUCKETS_PER_ROW: usize = 2;
const MIN_BUCKET_COUNT: usize = 1024;

/// The distinct values of one property in each entry of a section, hidden rows included.
///
/// A *slot* is one value of one entry, null included. Slots are ordered by entry, and then by their first row.
#[derive(Clone, Copy, Debug)]
pub struct EntryDictionaries<'a> {
    /// The first slot of each entry, followed by the slot count.
    pub slot_offsets: PackedColumn<'a>,
    /// The value of each slot.
    pub values: PropertyView<'a>,
    /// The number of rows of each slot.
    pub row_counts: PackedColumn<'a>,
    /// The slot of each row, less the first slot of its entry.
    pub row_slots: PackedColumn<'a>,
}

/// The columns of [`EntryDictionaries`].
#[derive(Debug)]
pub(crate) struct OwnedEntryDictionaries {
    slot_offsets: OwnedColumn,
    values: ExpandedProperty,
    row_counts: OwnedColumn,
    row_slots: OwnedColumn,
}

impl CacheValue for OwnedEntryDictionaries {
    fn byte_count(&self) -> usize {
        let columns = [&self.slot_offsets, &self.row_counts, &self.row_slots];
        self.values.byte_count() + columns.map(OwnedColumn::byte_count).iter().sum::<usize>()
    }
}

impl<'a> Section<'a> {
    /// Like [`Self::read_entry_dictionaries`], for a reader that can use the rows instead. Computing the values costs
    /// several passes over the rows, so unless they are cached, only one request in several gets them.
    pub fn request_entry_dictionaries(
        &self,
        property_index: usize,
        property_type: PropertyType,
    ) -> Result<Option<EntryDictionaries<'a>>> {
        let is_granted = self.find_cache_slots(property_index).is_some_and(|descriptor| {
            descriptor.entry_dictionaries.is_loaded()
                || descriptor.dictionary_requests.count_request(self.row_count(), REQUESTS_PER_BUILD)
        });
        if is_granted { self.read_entry_dictionaries(property_index, property_type) } else { Ok(None) }
    }

    /// Returns the distinct values of a property in each entry, unless the section lacks the property or its values
    /// repeat too rarely. `property_type` is that of [`Self::property_as`].
    ///
    /// They are computed on their first use, and cached like a column.
    pub fn read_entry_dictionaries(
        &self,
        property_index: usize,
        property_type: PropertyType,
    ) -> Result<Option<EntryDictionaries<'a>>> {
        let Some(descriptor) = self.find_cache_slots(property_index) else { return Ok(None) };
        let has_repeats = match descriptor.has_repeats.get() {
            Some(&has_repeats) => has_repeats,
            None => {
                let has_repeats = EntryKeys::read(*self, property_index)?.is_some_and(|keys| keys.has_repeats());
                *descriptor.has_repeats.get_or_init(|| has_repeats)
            }
        };
        if !has_repeats {
            return Ok(None);
        }
        let owned = self.run.get_or_compute(&descriptor.entry_dictionaries, |run| {
            let keys = EntryKeys::read(Section { run, descriptor: self.descriptor }, property_index)?;
            Ok(keys.expect("the columns that have repeats are unchanged").build_dictionaries())
        })?;
        Ok(Some(EntryDictionaries {
            slot_offsets: owned.slot_offsets.as_column(),
            values: self.widen(owned.values.as_view(), property_index, property_type),
            row_counts: owned.row_counts.as_column(),
            row_slots: owned.row_slots.as_column(),
        }))
    }
}

/// The rows of a property as 64-bit keys, which are equal exactly if the values are.
struct EntryKeys<'a> {
    view: PropertyView<'a>,
    /// Ascends from 0 to the row count.
    entry_offsets: PackedColumn<'a>,
}

impl<'a> EntryKeys<'a> {
    /// Returns nothing if a value and its validity do not fit one key.
    fn read(section: Section<'a>, property_index: usize) -> Result<Option<Self>> {
        let (view, entry_offsets) = (section.property(property_index)?, section.user_offsets()?);
        let is_valid = entry_offsets.len() == section.entry_count() + 1
            && entry_offsets.get(0) == 0
            && entry_offsets.iter_range(0..entry_offsets.len()).is_sorted_by(|left, right| left < right)
            && entry_offsets.get(section.entry_count()) as usize == section.row_count();
        section.run.container.require(is_valid, "the entries of a section do not cover its rows")?;
        Ok((view.values.width() + view.validity.width() <= u64::BITS).then_some(Self { view, entry_offsets }))
    }

    fn entry_count(&self) -> usize {
        self.entry_offsets.len() - 1
    }

    fn row_count(&self) -> usize {
        self.entry_offsets.get(self.entry_count()) as usize
    }

    /// Estimates whether there are [`MIN_ROWS_PER_SLOT`], from the entries of evenly spaced rows.
    fn has_repeats(&self) -> bool {
        let estimate_slots_per_row = |sample: usize| {
            let row = (self.row_count() * sample / SAMPLE_ENTRY_COUNT) as i64;
            let end_entry = self.entry_offsets.partition_point(1..self.entry_count(), |offset| offset <= row);
            let rows = self.entry_offsets.get_offset_range(end_entry - 1..end_entry);
            let (rows, mut table) =
                (rows.start..rows.end.min(rows.start + MAX_SAMPLED_ENTRY_ROWS), SlotTable::default());
            table.add_entry(rows.start, &mut self.read_keys(rows.clone()));
            table.first_rows.len() as f64 / rows.len().max(1) as f64
        };
        let ratio_sum: f64 = (0..SAMPLE_ENTRY_COUNT).map(estimate_slots_per_row).sum();
        ratio_sum * MIN_ROWS_PER_SLOT as f64 <= SAMPLE_ENTRY_COUNT as f64
    }

    fn read_keys(&self, rows: Range<usize>) -> Vec<i64> {
        let (PropertyView { values, validity }, mut keys) = (self.view, Vec::with_capacity(rows.len()));
        rows.append_values(values.to_raw(), &mut keys, identity);
        if validity.width() > 0 {
            for (key, row) in keys.iter_mut().zip(rows) {
                // The number in a null row is unspecified.
                let number = select_unpredictable(validity.get(row) == 0, 0, *key);
                *key = number.unbounded_shl(validity.width()) | validity.get_raw(row) as i64;
            }
        }
        keys
    }

    fn build_dictionaries(&self) -> OwnedEntryDictionaries {
        let (mut table, mut slot_offsets) = (SlotTable::default(), vec![0]);
        let mut row_slots = self.read_keys(0..self.row_count());
        for entry in 0..self.entry_count() {
            let rows = self.entry_offsets.get_offset_range(entry..entry + 1);
            table.add_entry(rows.start, &mut row_slots[rows]);
            slot_offsets.push(table.first_rows.len() as i64);
        }
        let SlotTable { first_rows, mut row_counts, .. } = table;
        let pack_values = |column: PackedColumn| match column.width() {
            0 => OwnedColumn::zeroed(Packing::constant(first_rows.len(), column.base())),
            _ => OwnedColumn::pack(&mut Vec::from_iter(first_rows.iter().map(|&row| column.get(row as usize)))),
        };
        OwnedEntryDictionaries {
            slot_offsets: OwnedColumn::pack(&mut slot_offsets),
            values: ExpandedProperty {
                values: pack_values(self.view.values),
                validity: pack_values(self.view.validity),
            },
            row_counts: OwnedColumn::pack(&mut row_counts),
            row_slots: OwnedColumn::pack(&mut row_slots),
        }
    }
}

/// It is empty if `row_count` is 0.
#[derive(Clone, Copy, Default)]
struct Bucket {
    key: i64,
    /// Less the first slot of the entry.
    slot: u32,
    row_count: u32,
}

/// Lists the slots of consecutive entries.
#[derive(Default)]
struct SlotTable {
    first_rows: Vec<u32>,
    row_counts: Vec<i64>,
    /// With linear probing. All are empty between entries.
    buckets: Vec<Bucket>,
    /// The bucket of each slot of the current entry.
    used_buckets: Vec<usize>,
}

impl SlotTable {
    /// Replaces each of `keys`, those of the rows from `first_row` on, by its slot less the first of the entry.
    #[inline]
    fn add_entry(&mut self, first_row: usize, keys: &mut [i64]) {
        let Self { first_rows, row_counts, buckets, used_buckets } = self;
        let bucket_count = (keys.len() * BUCKETS_PER_ROW).max(MIN_BUCKET_COUNT).next_power_of_two();
        buckets.resize(buckets.len().max(bucket_count), Bucket::default());
        let (buckets, shift) = (&mut buckets[..bucket_count], u64::BITS - bucket_count.ilog2());
        for (key, row) in keys.iter_mut().zip(first_row..) {
            let mut index = ((*key as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> shift) as usize;
            while (buckets[index].key != *key) | (buckets[index].row_count == 0) {
                if buckets[index].row_count == 0 {
                    buckets[index] = Bucket { key: *key, slot: used_buckets.len() as u32, row_count: 0 };
                    used_buckets.push(index);
                    first_rows.push(row as u32);
                    break;
                }
                index = (index + 1) & (bucket_count - 1);
            }
            buckets[index].row_count += 1;
            *key = buckets[index].slot.into();
        }
        row_counts.extend(used_buckets.drain(..).map(|index| i64::from(take(&mut buckets[index].row_count))));
    }
}
