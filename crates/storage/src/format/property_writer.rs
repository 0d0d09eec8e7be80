//! Chooses the layout of one property's values and writes them.

use fearless_simd::{Level, dispatch};

use super::{AscendingDescriptor, Cells, ColumnDescriptor, ContainerWriter, LayoutDescriptor, PropertyDescriptor};

/// Scans must expand any layout but one slot per row, so another is chosen only if it is this many times smaller.
const MIN_SIZE_RATIO: usize = 2;
/// Decoding a slot costs about as much as this many rows, so shorter sequences of equal rows are not joined.
const MIN_ROWS_PER_JOINED_SLOT: usize = 4;
/// The size of the descriptor of a list of rows.
const ROW_LIST_BITS: usize = 256;

/// What decides the layout of some cells.
struct Statistics {
    /// The cells that are not null.
    value_count: usize,
    /// The cells that differ from their predecessor.
    change_count: usize,
    /// The bits that a slot takes, without the gain from a common divisor.
    slot_bits: usize,
}

impl Statistics {
    /// Also gives each null cell the number `null_number`, which should be that of a real one, so that nulls widen
    /// neither the range nor the scale of the column.
    #[inline(always)]
    fn compute(Cells { codes, numbers, is_string, .. }: &mut Cells, null_number: i64, row_count: usize) -> Self {
        let count_bits = |span: u64| (u64::BITS - span.leading_zeros()) as usize;
        let (value_count, min_code, max_code) = codes.iter().fold((0, u32::MAX, 0), |(count, min, max), &code| {
            (count + u32::from(code != 0), min.min(code), max.max(code))
        });
        let code_bits = count_bits((max_code - if (value_count as usize) < row_count { 0 } else { min_code }).into());
        let (mut min, mut max) = (null_number, null_number);
        for (number, &code) in numbers.iter_mut().zip(&*codes) {
            *number = if code == 0 { null_number } else { *number };
            (min, max) = (min.min(*number), max.max(*number));
        }
        let code_changes = codes.iter().zip(&codes[1..]).map(|(left, right)| u32::from(left != right));
        let change_count: u32 = if *is_string {
            code_changes.sum()
        } else {
            let pairs = numbers.iter().zip(&numbers[1..]);
            code_changes.zip(pairs).map(|(differs, (left, right))| differs | u32::from(left != right)).sum()
        };
        Self {
            value_count: value_count as usize,
            change_count: change_count as usize,
            slot_bits: code_bits + count_bits(max.abs_diff(min)),
        }
    }
}

impl PropertyDescriptor {
    /// Writes `cells` as the property `index`, unless all are null. It may change their form, but not their values.
    ///
    /// `entry_offsets` has the first row of each user, followed by the row count.
    pub fn write(writer: &mut ContainerWriter, index: usize, cells: &mut Cells, entry_offsets: &[u32]) -> Option<Self> {
        let row_count = *entry_offsets.last()? as usize;
        let null_number = cells.get_cell(cells.codes.iter().position(|&code| code != 0)?).number;
        // The dispatch lets the compiler vectorize the loops with the instructions of this CPU.
        let compute_statistics =
            |cells: &mut Cells| dispatch!(Level::new(), _ => Statistics::compute(cells, null_number, row_count));
        let Statistics { value_count, mut change_count, slot_bits } = compute_statistics(cells);
        let estimate_listed_bits = |slot_count: usize| {
            let row_bits = AscendingDescriptor::estimate_bits_per_value(slot_count, row_count as u64);
            ROW_LIST_BITS + slot_count * (slot_bits + row_bits)
        };
        let (max_bits, sparse_bits) = (row_count * slot_bits / MIN_SIZE_RATIO, estimate_listed_bits(value_count));
        if cells.rows.is_some() && sparse_bits > max_bits {
            cells.make_dense(row_count);
            change_count = compute_statistics(cells).change_count;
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
        if cells.rows.is_none() && slot_bits > 0 && change_count * MIN_ROWS_PER_JOINED_SLOT <= row_count {
            let entry_starts = &entry_offsets[..entry_offsets.len() - 1];
            if change_count < entry_starts.len()
                && entry_starts.len() * MIN_ROWS_PER_JOINED_SLOT <= row_count
                && entry_starts.len() * slot_bits <= sparse_bits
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
