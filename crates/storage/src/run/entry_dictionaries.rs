//! The distinct values of a property in each entry of a section, derived from its column.
//!
//! A user sees few campaigns or advertisers many times each, so a pass over these values replaces a pass over the rows.

use std::hint::select_unpredictable;
use std::iter;
use std::ops::Range;
use std::sync::atomic::Ordering;

use userseq_model::PropertyType;

use super::Section;
use crate::format::ExpandedProperty;
use crate::packed::{OwnedColumn, Packing};
use crate::{CacheValue, PackedColumn, PropertyView, Result};

/// With fewer rows for each slot, a pass over the rows is as fast.
const MIN_ROWS_PER_SLOT: usize = 2;
/// The entries from which the number of slots is estimated, and the rows of each that are read at most.
const SAMPLE_ENTRY_COUNT: usize = 32;
const MAX_SAMPLED_ENTRY_ROWS: usize = 4096;
/// The hash table has at least this many buckets for each row of an entry, so that collisions are rare.
const BUCKETS_PER_ROW: usize = 4;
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
    /// The first row of each slot.
    pub first_rows: PackedColumn<'a>,
    /// The slot of each row, less the first slot of its entry.
    pub row_slots: PackedColumn<'a>,
}

/// The columns of [`EntryDictionaries`].
#[derive(Debug)]
pub(crate) struct OwnedEntryDictionaries {
    slot_offsets: OwnedColumn,
    values: ExpandedProperty,
    row_counts: OwnedColumn,
    first_rows: OwnedColumn,
    row_slots: OwnedColumn,
}

impl CacheValue for OwnedEntryDictionaries {
    fn byte_count(&self) -> usize {
        let columns = [&self.slot_offsets, &self.row_counts, &self.first_rows, &self.row_slots];
        self.values.byte_count() + columns.map(OwnedColumn::byte_count).iter().sum::<usize>()
    }
}

impl<'a> Section<'a> {
    /// Like [`Self::read_entry_dictionaries`], for a reader that can use the rows instead. Computing the values costs
    /// several passes over the rows, so unless they are cached, only every second request gets them.
    pub fn request_entry_dictionaries(
        &self,
        property_index: usize,
        property_type: PropertyType,
    ) -> Result<Option<EntryDictionaries<'a>>> {
        let is_granted = self.find_cache_slots(property_index).is_some_and(|descriptor| {
            descriptor.entry_dictionaries.is_loaded() || descriptor.has_refused_request.fetch_not(Ordering::Relaxed)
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
            first_rows: owned.first_rows.as_column(),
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
            let (rows, mut table) = (rows.start..rows.end.min(rows.start + MAX_SAMPLED_ENTRY_ROWS), SlotTable::new());
            self.add_entry(rows.clone(), &mut table, |_| {});
            table.slot_count as f64 / rows.len().max(1) as f64
        };
        let ratio_sum: f64 = (0..SAMPLE_ENTRY_COUNT).map(estimate_slots_per_row).sum();
        ratio_sum * MIN_ROWS_PER_SLOT as f64 <= SAMPLE_ENTRY_COUNT as f64
    }

    #[inline]
    fn add_entry(&self, rows: Range<usize>, table: &mut SlotTable, accept_slot: impl FnMut(usize)) {
        let PropertyView { values, validity } = self.view;
        if validity.width() == 0 {
            return table.add_entry(rows, |row| values.get_raw(row), accept_slot);
        }
        // The number in a null row is unspecified.
        let get_key = |row| {
            let number = select_unpredictable(validity.get(row) == 0, 0, values.get_raw(row));
            number.unbounded_shl(validity.width()) | validity.get_raw(row)
        };
        table.add_entry(rows, get_key, accept_slot);
    }

    fn build_dictionaries(&self) -> OwnedEntryDictionaries {
        let (mut table, mut slot_offsets) = (SlotTable::new(), vec![0]);
        let mut row_slots = Vec::with_capacity(self.row_count());
        for entry in 0..self.entry_count() {
            let rows = self.entry_offsets.get_offset_range(entry..entry + 1);
            self.add_entry(rows, &mut table, |slot| row_slots.push(slot as i64));
            slot_offsets.push(table.slot_count as i64);
        }
        let slots = &table.slots[1..=table.slot_count];
        let pack = |get: &dyn Fn(&Slot) -> i64| OwnedColumn::pack(&mut Vec::from_iter(slots.iter().map(get)));
        let pack_values = |column: PackedColumn| match column.width() {
            0 => OwnedColumn::zeroed(Packing::constant(slots.len(), column.base())),
            _ => pack(&|slot| column.get(slot.first_row as usize)),
        };
        OwnedEntryDictionaries {
            slot_offsets: OwnedColumn::pack(&mut slot_offsets),
            values: ExpandedProperty {
                values: pack_values(self.view.values),
                validity: pack_values(self.view.validity),
            },
            row_counts: pack(&|slot| slot.row_count.into()),
            first_rows: pack(&|slot| slot.first_row.into()),
            row_slots: OwnedColumn::pack(&mut row_slots),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Slot {
    key: u64,
    first_row: u32,
    row_count: u32,
}

/// Numbers the distinct keys of consecutive entries. A bucket of an earlier entry counts as empty, so none is cleared.
struct SlotTable {
    /// Indexes into `slots`, with linear probing.
    buckets: Vec<u32>,
    /// Slot `i` is at index `i + 1`.
    slots: Vec<Slot>,
    slot_count: usize,
}

impl SlotTable {
    fn new() -> Self {
        Self { buckets: Vec::new(), slots: Vec::new(), slot_count: 0 }
    }

    /// Calls `accept_slot` with the slot of each of `rows`, less the first. It has no branch on whether a key is new.
    #[inline]
    fn add_entry(&mut self, rows: Range<usize>, get_key: impl Fn(usize) -> u64, mut accept_slot: impl FnMut(usize)) {
        let bucket_count = (rows.len() * BUCKETS_PER_ROW).max(MIN_BUCKET_COUNT).next_power_of_two();
        let (first_index, shift) = (self.slot_count + 1, u64::BITS - bucket_count.ilog2());
        self.buckets.extend(iter::repeat_n(0, bucket_count.saturating_sub(self.buckets.len())));
        self.slots.resize(self.slots.len().max(first_index + rows.len()), Slot::default());
        let (buckets, slots, mut next_index) = (&mut self.buckets[..bucket_count], &mut self.slots[..], first_index);
        for row in rows {
            let key = get_key(row);
            let mut bucket = (key.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> shift) as usize;
            let index = loop {
                let index = buckets[bucket] as usize;
                if select_unpredictable(index < first_index, key, slots[index].key) == key {
                    break index;
                }
                bucket = (bucket + 1) & (bucket_count - 1);
            };
            let is_new = index < first_index;
            slots[next_index] = Slot { key, first_row: row as u32, row_count: 0 };
            let index = select_unpredictable(is_new, next_index, index);
            next_index += usize::from(is_new);
            buckets[bucket] = index as u32;
            slots[index].row_count += 1;
            accept_slot(index - first_index);
        }
        self.slot_count = next_index - 1;
    }
}
