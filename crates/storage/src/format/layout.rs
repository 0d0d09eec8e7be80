//! How the rows of a property map to the *slots* of its stored columns.

use std::iter;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::ascending::Ascending;
use super::{AscendingDescriptor, ColumnDescriptor, Container, ContainerWriter};
use crate::packed::{CHUNK_LEN, OwnedColumn, Packing};
use crate::{PackedColumn, Result};

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum LayoutDescriptor {
    PerRow,
    /// One slot for all the rows of each user.
    PerEntry,
    /// One slot for each sequence of equal rows: the first row of each, followed by the row count.
    RunLength(Box<AscendingDescriptor>),
    /// One slot for each of these rows. All others are null.
    Sparse(Box<AscendingDescriptor>),
}

impl LayoutDescriptor {
    /// `entry_offsets` has the first row of each user, followed by the row count.
    #[inline]
    pub fn read<'a>(&self, container: &'a Container, entry_offsets: &ColumnDescriptor) -> Result<Layout<'a>> {
        Ok(match self {
            Self::PerRow => Layout::PerRow,
            Self::PerEntry => Layout::PerEntry(container.read_column(entry_offsets)?),
            Self::RunLength(offsets) => Layout::RunLength(offsets.read(container)?),
            Self::Sparse(rows) => Layout::Sparse(rows.read(container)?),
        })
    }
}

/// A [`LayoutDescriptor`] with its columns.
#[derive(Clone, Copy)]
pub(crate) enum Layout<'a> {
    PerRow,
    PerEntry(PackedColumn<'a>),
    RunLength(Ascending<'a>),
    Sparse(Ascending<'a>),
}

impl Layout<'_> {
    /// Returns the slots of `rows`.
    pub fn find_slots(&self, rows: Range<usize>) -> Range<usize> {
        let count_below = |row: usize| match self {
            Self::PerRow => row,
            Self::PerEntry(offsets) => offsets.partition_point(0..offsets.len(), |offset| (offset as usize) < row),
            Self::RunLength(rows) | Self::Sparse(rows) => rows.count_below(row as u64),
        };
        let start = match self {
            _ if rows.is_empty() => return 0..0,
            Self::PerRow | Self::Sparse(_) => count_below(rows.start),
            Self::PerEntry(_) | Self::RunLength(_) => count_below(rows.start + 1).saturating_sub(1),
        };
        start..count_below(rows.end).max(start)
    }

    /// Calls `visit` with each slot of `rows` and the part of `rows` that it covers. The parts ascend and are disjoint.
    #[inline]
    pub fn visit_spans(&self, rows: Range<usize>, mut visit: impl FnMut(usize, Range<usize>)) {
        let (slots, mut previous_end) = (self.find_slots(rows.clone()), rows.start);
        let mut visit_clipped = |slot: usize, start: usize, end: usize| {
            let start = start.clamp(previous_end, rows.end);
            previous_end = end.clamp(start, rows.end);
            visit(slot, start..previous_end);
        };
        match self {
            Self::PerRow => slots.for_each(|row| visit_clipped(row, row, row + 1)),
            Self::PerEntry(offsets) => slots.for_each(|slot| visit_clipped(slot, 0, offsets.get(slot + 1) as usize)),
            Self::RunLength(offsets) => {
                offsets
                    .iter_from(slots.start + 1)
                    .zip(slots)
                    .for_each(|(end, slot)| visit_clipped(slot, 0, end as usize));
            }
            Self::Sparse(rows) => {
                for (row, slot) in rows.iter_from(slots.start).zip(slots) {
                    visit_clipped(slot, row as usize, (row as usize).saturating_add(1));
                }
            }
        }
    }

    /// Returns the column with `packing` in which each row has the raw value that `slots` has for its slot, or else 0.
    pub fn expand_column(&self, slots: PackedColumn, packing: Packing) -> OwnedColumn {
        OwnedColumn::from_spans(packing, |writer| {
            let (indexes, mut buffer) = (self.find_slots(0..packing.len), [0; CHUNK_LEN]);
            let mut first_index = indexes.start;
            slots.visit_chunks(indexes, |raw_values| {
                let len = raw_values.len();
                match self {
                    Self::PerRow => {
                        buffer.iter_mut().zip(first_index as i64 + 1..).for_each(|(end, row)| *end = row);
                        writer.write_spans(&buffer, raw_values);
                    }
                    Self::PerEntry(offsets) => {
                        offsets.unpack(first_index + 1, &mut buffer[..len.next_multiple_of(8)]);
                        writer.write_spans(&buffer, raw_values);
                    }
                    Self::RunLength(offsets) => {
                        writer
                            .write_spans(offsets.iter_from(first_index + 1).read_values(len, &mut buffer), raw_values);
                    }
                    Self::Sparse(rows) => {
                        let (rows, [mut ends, mut values]) =
                            (rows.iter_from(first_index).read_values(len, &mut buffer), [[[0; 2]; CHUNK_LEN]; 2]);
                        ends.iter_mut().zip(rows).for_each(|(ends, row)| *ends = [*row, row.wrapping_add(1)]);
                        values.iter_mut().zip(raw_values).for_each(|(values, raw)| values[1] = *raw);
                        writer.write_spans(ends[..len].as_flattened(), values.as_flattened());
                    }
                }
                first_index += len;
            });
        })
    }

    /// Writes the layout of `rows`, which are those of `entries` and not empty. Returns it with its slots.
    pub fn copy(
        &self,
        writer: &mut ContainerWriter,
        rows: Range<usize>,
        entries: Range<usize>,
    ) -> (LayoutDescriptor, Range<usize>) {
        let mut write_starts = |last: Option<usize>| {
            let mut starts = Vec::new();
            self.visit_spans(rows.clone(), |_, span| starts.push((span.start - rows.start) as u64));
            starts.extend(last.map(|row| row as u64));
            Box::new(AscendingDescriptor::write(writer, &starts))
        };
        match self {
            Self::PerRow => (LayoutDescriptor::PerRow, rows),
            Self::PerEntry(_) => (LayoutDescriptor::PerEntry, entries),
            Self::RunLength(_) => (LayoutDescriptor::RunLength(write_starts(Some(rows.len()))), self.find_slots(rows)),
            Self::Sparse(_) => (LayoutDescriptor::Sparse(write_starts(None)), self.find_slots(rows)),
        }
    }

    /// Returns the number of slots, if this is a well-formed layout of `row_count` rows.
    pub fn count_valid_slots(&self, row_count: usize) -> Option<usize> {
        let ascends_to = |rows: &Ascending, end: usize| {
            let values = || rows.iter_from(0);
            values().count() == rows.len()
                && values().chain(iter::once(end as u64)).is_sorted_by(|left, right| left < right)
        };
        match self {
            Self::PerRow => Some(row_count),
            Self::PerEntry(offsets) => offsets.len().checked_sub(1),
            Self::RunLength(offsets) => {
                let slot_count = offsets.len().checked_sub(1)?;
                let bounds = [0, slot_count].map(|index| offsets.iter_from(index).next());
                let is_valid = bounds == [Some(0), Some(row_count as u64)] && ascends_to(offsets, row_count + 1);
                is_valid.then_some(slot_count)
            }
            Self::Sparse(rows) => ascends_to(rows, row_count).then_some(rows.len()),
        }
    }
}
