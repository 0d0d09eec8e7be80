//! The node's counters for a breakdown with many groups, in an array by their [packed ids](super::id_layout).
//!
//! Threads add to a few shared tables, so neither the memory nor the cost of merging grows with their number.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Mutex, MutexGuard};

use crate::control::get_heap_bytes;
use crate::memory::charge_shared_growth;
use crate::scan::IdLayout;
use crate::scan::simd::{prefetch_address, vectorize};

/// A thread adds to a table for up to a quarter of its time.
const MAX_TABLE_COUNT: usize = 8;
/// Threads wait for a table rather than clear another, once the tables have this many ids together.
const MAX_TOTAL_ID_COUNT: usize = 4 << 20;
/// How many ids ahead their counters are prefetched.
const PREFETCH_DISTANCE: usize = 24;

#[derive(Default)]
pub(crate) struct SharedIdTables {
    pub layout: IdLayout,
    tables: [Mutex<IdTable>; MAX_TABLE_COUNT],
    wait_count: AtomicUsize,
}

/// A row of counters per packed id. A row of zeros is absent.
#[derive(Default)]
pub(crate) struct IdTable {
    pub layout: IdLayout,
    /// The number of counters in a row.
    width: usize,
    id_count: usize,
    /// A table has either counts in `narrow`, or signed amounts in `shifted`, whose low `shifts` bits are left out.
    narrow: Vec<u32>,
    shifted: Vec<i64>,
    shifts: Vec<u32>,
    /// What does not fit in those, at the same indexes. It is empty or as long.
    wide: Vec<i128>,
}

impl SharedIdTables {
    pub fn new(layout: IdLayout) -> Self {
        Self { layout, ..Self::default() }
    }

    /// Makes the tables take [amounts](IdTable::add_shifted_rows) in place of counts, with one of `shifts` per counter.
    pub fn with_shifts(self, shifts: &[u32]) -> Self {
        self.tables.iter().for_each(|table| table.lock().shifts = shifts.to_vec());
        self
    }

    pub fn from_table(table: IdTable) -> Self {
        let tables = Self::new(table.layout);
        *tables.tables[0].lock() = table;
        tables
    }

    /// Returns a table with rows of `width` counters for at least `id_count` ids.
    pub fn lock_table(&self, width: usize, id_count: usize) -> MutexGuard<'_, IdTable> {
        let tables = &self.tables[..(MAX_TOTAL_ID_COUNT / id_count.max(1)).clamp(1, MAX_TABLE_COUNT)];
        let wait_for_table = || tables[self.wait_count.fetch_add(1, Ordering::Relaxed) % tables.len()].lock();
        let mut table = tables.iter().find_map(Mutex::try_lock).unwrap_or_else(wait_for_table);
        table.grow(width, id_count);
        table
    }

    /// Removes the tables and returns their sum.
    pub fn take_sum(&self) -> IdTable {
        let mut tables = Vec::from_iter(self.tables.iter().map(|table| std::mem::take(&mut *table.lock())));
        tables.sort_by_key(|table| table.id_count);
        let mut sum = tables.pop().expect("there are tables");
        tables.iter().for_each(|table| sum.add_table(table));
        IdTable { layout: self.layout, ..sum }
    }
}

fn grow_counters<T: Copy + Default>(counters: &mut Vec<T>, len: usize) {
    if len > counters.capacity() {
        let capacity = len.max(counters.capacity() / 2 * 3);
        charge_shared_growth((capacity - counters.capacity()) * size_of::<T>());
        counters.reserve_exact(capacity - counters.len());
    }
    counters.resize(len.max(counters.len()), T::default());
}

impl IdTable {
    fn grow(&mut self, width: usize, id_count: usize) {
        assert!(self.width == width || self.id_count == 0, "a row has {width} counters, expected {}", self.width);
        (self.width, self.id_count) = (width, self.id_count.max(id_count));
        match self.shifts.is_empty() {
            true => grow_counters(&mut self.narrow, width * id_count),
            false => grow_counters(&mut self.shifted, width * id_count),
        }
        if !self.wide.is_empty() {
            grow_counters(&mut self.wide, width * id_count);
        }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    /// Returns a bound on the ids that have a row.
    pub fn id_count(&self) -> usize {
        self.id_count
    }

    pub fn count_rows(&self) -> usize {
        (0..self.id_count()).filter(|id| self.has_row(*id)).count()
    }

    #[inline]
    pub fn has_row(&self, id: usize) -> bool {
        (0..self.width).any(|offset| self.get_counter(id, offset) != 0)
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.narrow) + get_heap_bytes(&self.shifted) + get_heap_bytes(&self.wide)
    }

    /// Adds each of `rows` to the first counters of its element of `ids`.
    #[inline]
    pub fn add_rows<const LEN: usize>(&mut self, ids: &[u32], rows: impl Iterator<Item = [u32; LEN]>) {
        self.add_rows_at(0, ids, rows);
    }

    /// Like [`Self::add_rows`], for the counters from `first_offset` on.
    #[inline]
    pub fn add_rows_at<const LEN: usize>(
        &mut self,
        first_offset: usize,
        ids: &[u32],
        rows: impl Iterator<Item = [u32; LEN]>,
    ) {
        let (width, mut carry_indexes, narrow) = (self.width, Vec::new(), &mut self.narrow[..]);
        for (position, (id, row)) in ids.iter().zip(rows).enumerate() {
            let later_id = *ids.get(position + PREFETCH_DISTANCE).unwrap_or(id);
            prefetch_address(narrow.as_ptr().wrapping_add(later_id as usize * width).cast());
            let start = *id as usize * width + first_offset;
            for (offset, (counter, addend)) in narrow[start..start + LEN].iter_mut().zip(row).enumerate() {
                let has_carry;
                (*counter, has_carry) = counter.overflowing_add(addend);
                if has_carry {
                    std::hint::cold_path();
                    carry_indexes.push(start + offset);
                }
            }
        }
        carry_indexes.into_iter().for_each(|index| self.add_wide(index, 1 << u32::BITS));
    }

    /// Adds each of `rows`, shifted left by the table's shifts, to the counters from `first_offset` on of its element of
    /// `ids`.
    pub fn add_shifted_rows<const LEN: usize>(&mut self, first_offset: usize, ids: &[u32], rows: &[[i64; LEN]]) {
        for (position, (id, row)) in ids.iter().zip(rows).enumerate() {
            let later_id = *ids.get(position + PREFETCH_DISTANCE).unwrap_or(id);
            prefetch_address(self.shifted.as_ptr().wrapping_add(later_id as usize * self.width).cast());
            let start = *id as usize * self.width + first_offset;
            row.iter().zip(start..).for_each(|(addend, index)| self.add_shifted(index, *addend));
        }
    }

    #[inline(always)]
    fn add_shifted(&mut self, index: usize, addend: i64) {
        match self.shifted[index].checked_add(addend) {
            Some(sum) => self.shifted[index] = sum,
            None => self.add_wide(index, i128::from(addend) << self.shifts[index % self.width]),
        }
    }

    /// Adds `addend` to the counter at `offset` in the row of `id`.
    #[inline]
    pub fn add_counter(&mut self, id: u32, offset: usize, addend: i128) {
        self.add_at(id as usize * self.width + offset, addend);
    }

    /// Like [`Self::add_counter`], for a table with shifts. It does not shift `addend`.
    pub fn add_wide_counter(&mut self, id: u32, offset: usize, addend: i128) {
        self.add_wide(id as usize * self.width + offset, addend);
    }

    #[inline]
    fn add_at(&mut self, index: usize, addend: i128) {
        match u32::try_from(addend).ok().and_then(|addend| self.narrow[index].checked_add(addend)) {
            Some(sum) => self.narrow[index] = sum,
            None => self.add_wide(index, addend),
        }
    }

    #[cold]
    fn add_wide(&mut self, index: usize, addend: i128) {
        if self.wide.is_empty() {
            grow_counters(&mut self.wide, self.width * self.id_count);
        }
        self.wide[index] = self.wide[index].wrapping_add(addend);
    }

    /// `other` must not be longer.
    fn add_table(&mut self, other: &Self) {
        const BLOCK_LEN: usize = 2048;
        for (addends, start) in other.narrow.chunks(BLOCK_LEN).zip((0..).step_by(BLOCK_LEN)) {
            let counters = &mut self.narrow[start..][..addends.len()];
            let has_carry = vectorize(
                #[inline(always)]
                || {
                    counters.iter_mut().zip(addends).fold(false, |has_carry, (counter, addend)| {
                        *counter = counter.wrapping_add(*addend);
                        has_carry | (*counter < *addend)
                    })
                },
            );
            for (index, addend) in (start..).zip(if has_carry { addends } else { &[] }) {
                if self.narrow[index] < *addend {
                    self.add_wide(index, 1 << u32::BITS);
                }
            }
        }
        other.shifted.iter().enumerate().for_each(|(index, addend)| self.add_shifted(index, *addend));
        let wide_addends = other.wide.iter().enumerate().filter(|(_, addend)| **addend != 0);
        wide_addends.for_each(|(index, addend)| self.add_wide(index, *addend));
    }

    #[inline(always)]
    pub fn get_counter(&self, id: usize, offset: usize) -> i128 {
        let index = id * self.width + offset;
        let counter = match self.narrow.get(index) {
            Some(count) => i128::from(*count),
            None => i128::from(self.shifted[index]) << self.shifts[offset],
        };
        self.wide.get(index).unwrap_or(&0).wrapping_add(counter)
    }

    /// For the rows from `first_id` on, sets `is_nonzero` if the counter at `offset` is, and adds that to `sums` if given.
    pub fn read_column(&self, first_id: usize, offset: usize, is_nonzero: &mut [bool], sums: Option<&mut [i128]>) {
        #[inline(always)]
        fn add_counters(counters: impl Iterator<Item = i128>, is_nonzero: &mut [bool], sums: Option<&mut [i128]>) {
            let Some(sums) = sums else {
                return is_nonzero
                    .iter_mut()
                    .zip(counters)
                    .for_each(|(is_nonzero, counter)| *is_nonzero |= counter != 0);
            };
            for ((is_nonzero, sum), counter) in is_nonzero.iter_mut().zip(sums).zip(counters) {
                (*is_nonzero, *sum) = (*is_nonzero | (counter != 0), sum.wrapping_add(counter));
            }
        }
        let start = first_id * self.width;
        if !self.wide.is_empty() {
            add_counters((first_id..).map(|id| self.get_counter(id, offset)).take(is_nonzero.len()), is_nonzero, sums);
        } else if let Some(shift) = self.shifts.get(offset) {
            let (rows, factor) = (self.shifted[start..].chunks_exact(self.width), 1i128 << shift);
            add_counters(rows.map(|row| factor.wrapping_mul(row[offset].into())), is_nonzero, sums);
        } else {
            add_counters(self.narrow[start..].chunks_exact(self.width).map(|row| row[offset].into()), is_nonzero, sums);
        }
    }

    /// Sets `row` to the counters of `id`, and returns whether it has any.
    #[inline]
    pub fn read_row(&self, id: usize, row: &mut Vec<i128>) -> bool {
        row.clear();
        if id < self.id_count() {
            row.extend((0..self.width).map(|offset| self.get_counter(id, offset)));
        }
        row.iter().any(|counter| *counter != 0)
    }

    /// Subtracts from each counter the next one of its row, which must not be larger.
    pub fn subtract_next_counters(&mut self) {
        for row in self.narrow.chunks_exact_mut(self.width.max(1)).filter(|_| self.wide.is_empty()) {
            (1..row.len()).for_each(|offset| row[offset - 1] -= row[offset]);
        }
        for index in (1..self.wide.len()).filter(|index| index % self.width > 0) {
            self.wide[index - 1] -= self.wide[index] + i128::from(self.narrow[index]);
        }
    }

    pub fn remove_row(&mut self, id: usize) {
        let indexes = id * self.width..(id + 1) * self.width;
        self.narrow.get_mut(indexes.clone()).unwrap_or_default().fill(0);
        self.shifted.get_mut(indexes.clone()).unwrap_or_default().fill(0);
        self.wide.get_mut(indexes).unwrap_or_default().fill(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_carry_beyond_32_bits_within_and_between_tables() {
        let (shared_tables, max) = (SharedIdTables::default(), i128::from(u32::MAX));
        let mut tables = [3, 4].map(|id_count| shared_tables.lock_table(2, id_count));
        for table in &mut tables {
            table.add_rows(&[2, 1, 2], [[u32::MAX, 1], [5, 0], [u32::MAX, 1]].into_iter());
            table.add_counter(1, 1, -7);
        }
        drop(tables);
        let (sum, mut row) = (shared_tables.take_sum(), Vec::new());
        let rows = [0, 1, 2, 3, 4].map(|id| sum.read_row(id, &mut row).then(|| row.clone()));
        assert_eq!(rows, [None, Some(vec![10, -14]), Some(vec![4 * max, 4]), None, None]);
    }
}
