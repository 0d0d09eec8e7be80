//! Chooses the layout of one property's values and writes them.

use super::{AscendingDescriptor, Cells, ColumnDescriptor, ContainerWriter, LayoutDescriptor, PropertyDescriptor};

/// Scans must expand any layout but one slot per row, so another is chosen only if it is this many times smaller.
const MIN_SIZE_RATIO: usize = 2;
/// The size of the descriptor of a list of rows.
const ROW_LIST_BITS: usize = 256;

impl PropertyDescriptor {
    /// Writes `cells` as the property `index`, unless all are null. It may change their form, but not their values.
    ///
    /// `entry_offsets` has the first row of each user, followed by the row count.
    pub fn write(writer: &mut ContainerWriter, index: usize, cells: &mut Cells, entry_offsets: &[u32]) -> Option<Self> {
        let row_count = *entry_offsets.last()? as usize;
        let first_cell = cells.get_cell(cells.codes.iter().position(|&code| code != 0)?);
        let value_count = cells.codes.iter().filter(|&&code| code != 0).count();
        // Null rows repeat a real value, so they widen neither the range nor the scale of the column.
        let fill_nulls = |cells: &mut Cells| {
            let pairs = cells.numbers.iter_mut().zip(&cells.codes);
            pairs.for_each(|(number, &code)| *number = if code == 0 { first_cell.number } else { *number });
        };
        fill_nulls(cells);
        let slot_bits = estimate_slot_bits(cells, value_count < row_count);
        let estimate_listed_bits = |slot_count: usize| {
            let row_bits = AscendingDescriptor::estimate_bits_per_value(slot_count, row_count as u64);
            ROW_LIST_BITS + slot_count * (slot_bits + row_bits)
        };
        let (max_bits, sparse_bits) = (row_count * slot_bits / MIN_SIZE_RATIO, estimate_listed_bits(value_count));
        if cells.rows.is_some() && sparse_bits > max_bits {
            cells.make_dense(row_count);
            fill_nulls(cells);
        }

        let write_slots = |layout, slots: Option<&[u32]>, writer: &mut ContainerWriter| {
            let mut gathered = Cells::default();
            let cells = slots.map_or(&*cells, |slots| {
                gathered.gather(cells, slots);
                &gathered
            });
            let codes = writer.write_column(cells.codes.iter().map(|&code| code.into()));
            Some(if cells.is_string {
                Self::new(index, layout, codes, ColumnDescriptor::constant(cells.codes.len(), 1))
            } else {
                Self::new(index, layout, writer.write_column(cells.numbers.iter().copied()), codes)
            })
        };
        if cells.rows.is_none() && slot_bits > 0 {
            let change_count = count_changes(cells);
            let entry_starts = &entry_offsets[..entry_offsets.len() - 1];
            if change_count < entry_starts.len()
                && entry_starts.len() * slot_bits <= max_bits.min(sparse_bits)
                && entry_starts.iter().filter(|&&row| row > 0 && is_change(cells, row)).count() == change_count
            {
                return write_slots(LayoutDescriptor::PerEntry, Some(entry_starts), writer);
            }
            if estimate_listed_bits(change_count + 1) <= max_bits.min(sparse_bits) {
                let starts = select_indexes(row_count, |row| row == 0 || is_change(cells, row));
                let offsets = write_rows(writer, starts.iter().copied().chain([row_count as u32]));
                return write_slots(LayoutDescriptor::RunLength(offsets), Some(&starts), writer);
            }
        }
        if sparse_bits > max_bits {
            return write_slots(LayoutDescriptor::PerRow, None, writer);
        }
        let slots = select_indexes(cells.codes.len(), |slot| cells.codes[slot as usize] != 0);
        let get_row = |&slot: &u32| cells.rows.as_ref().map_or(slot, |rows| rows[slot as usize]);
        let rows = write_rows(writer, slots.iter().map(get_row));
        write_slots(LayoutDescriptor::Sparse(rows), Some(&slots), writer)
    }
}

/// Estimates the bits that a slot takes, without the gain from a common divisor.
fn estimate_slot_bits(cells: &Cells, has_nulls: bool) -> usize {
    let count_bits = |span: u64| (u64::BITS - span.leading_zeros()) as usize;
    let initial_bounds = (if has_nulls { 0 } else { u32::MAX }, 0);
    let (min_code, max_code) =
        cells.codes.iter().fold(initial_bounds, |(min, max), &code| (min.min(code), max.max(code)));
    let first_number = cells.get_cell(0).number;
    let (min, max) = cells
        .numbers
        .iter()
        .fold((first_number, first_number), |(min, max), &number| (min.min(number), max.max(number)));
    count_bits((max_code - min_code).into()) + count_bits(max.abs_diff(min))
}

/// Counts the cells that differ from their predecessor.
fn count_changes(cells: &Cells) -> usize {
    let code_changes = cells.codes.windows(2).map(|pair| pair[0] != pair[1]);
    if cells.is_string {
        return code_changes.filter(|&differs| differs).count();
    }
    code_changes.zip(cells.numbers.windows(2)).filter(|(differs, pair)| differs | (pair[0] != pair[1])).count()
}

#[inline]
fn is_change(cells: &Cells, index: u32) -> bool {
    cells.get_cell(index as usize) != cells.get_cell(index as usize - 1)
}

/// Returns the indexes below `len` that satisfy `predicate`, without a branch on it.
#[inline]
fn select_indexes(len: usize, predicate: impl Fn(u32) -> bool) -> Vec<u32> {
    let (mut indexes, mut count) = (vec![0; len + 1], 0);
    for index in 0..len as u32 {
        indexes[count] = index;
        count += usize::from(predicate(index));
    }
    indexes.truncate(count);
    indexes
}

fn write_rows(writer: &mut ContainerWriter, rows: impl Iterator<Item = u32>) -> Box<AscendingDescriptor> {
    Box::new(AscendingDescriptor::write(writer, &Vec::from_iter(rows.map(u64::from))))
}
