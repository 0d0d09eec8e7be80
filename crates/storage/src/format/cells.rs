//! The decoded values of one property in a group of rows.

use std::hint::black_box;
use std::ops::Range;

use userseq_model::StoredDecimal;

/// A property is decoded sparsely if at most one in this many rows has a value.
const MIN_ROWS_PER_SPARSE_VALUE: usize = 8;
const CACHE_LINE_BYTES: usize = 64;

/// The value of one property in one row.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(crate) struct Cell {
    /// 0 for a string.
    pub number: i64,
    /// 0 for null; otherwise the dictionary code of a string, or 1 plus the extension of a number.
    pub code: u32,
}

impl Cell {
    #[inline]
    pub fn from_number(number: Option<StoredDecimal>) -> Self {
        number.map_or(Self::default(), |number| Self { number: number.value, code: 1 + number.extension })
    }

    #[inline]
    pub fn to_number(self) -> Option<StoredDecimal> {
        Some(StoredDecimal { value: self.number, extension: self.code.checked_sub(1)? })
    }
}

/// A column of [`Cell`]s. Rows that have no cell are null.
#[derive(Default)]
pub(crate) struct Cells {
    pub is_string: bool,
    /// The ascending row of each cell. If absent, cell `i` is that of row `i`.
    pub rows: Option<Vec<u32>>,
    pub codes: Vec<u32>,
    /// As long as `codes`, unless the property is a string.
    pub numbers: Vec<i64>,
}

impl Cells {
    /// Returns an empty column for a property that has a value in about `value_count` of `row_count` rows.
    pub fn new(is_string: bool, value_count: usize, row_count: usize) -> Self {
        let rows = (value_count * MIN_ROWS_PER_SPARSE_VALUE <= row_count).then(Vec::new);
        Self { is_string, rows, ..Self::default() }
    }

    /// Returns the memory that one cell takes.
    pub fn count_cell_bytes(&self) -> usize {
        size_of::<u32>() * (1 + usize::from(self.rows.is_some())) + size_of::<i64>() * usize::from(!self.is_string)
    }

    /// Reserves memory for `row_count` more rows, unless the cells are sparse.
    pub fn reserve_rows(&mut self, row_count: usize) {
        if self.rows.is_none() {
            self.codes.reserve(row_count);
            self.numbers.reserve(if self.is_string { 0 } else { row_count });
        }
    }

    pub fn clear(&mut self) {
        self.rows.iter_mut().for_each(Vec::clear);
        self.codes.clear();
        self.numbers.clear();
    }

    #[inline]
    pub fn get(&self, row: u32) -> Cell {
        let index = self.rows.as_ref().map_or(Ok(row as usize), |rows| rows.binary_search(&row));
        index.map_or(Cell::default(), |index| self.get_cell(index))
    }

    /// Returns the cell at `index`, which is null past the end.
    #[inline]
    pub fn get_cell(&self, index: usize) -> Cell {
        Cell {
            number: self.numbers.get(index).copied().unwrap_or(0),
            code: self.codes.get(index).copied().unwrap_or(0),
        }
    }

    /// Prepares for the caller to append the codes and numbers of `rows`, which follow all earlier ones.
    #[inline]
    pub fn start_rows(&mut self, rows: Range<usize>) {
        match &mut self.rows {
            Some(cell_rows) => cell_rows.extend(rows.start as u32..rows.end as u32),
            None if self.codes.len() == rows.start => {}
            None => self.resize(rows.start, Cell::default()),
        }
    }

    /// Appends `cell` for each of `rows`, which follow all earlier ones.
    #[inline]
    pub fn push(&mut self, rows: Range<usize>, cell: Cell) {
        self.start_rows(rows.clone());
        append_copies(&mut self.codes, cell.code, rows.len());
        if !self.is_string {
            append_copies(&mut self.numbers, cell.number, rows.len());
        }
    }

    #[inline]
    pub fn resize(&mut self, len: usize, cell: Cell) {
        self.codes.resize(len, cell.code);
        if !self.is_string {
            self.numbers.resize(len, cell.number);
        }
    }

    /// Replaces the content by the cells at `indexes` of `source`, as consecutive rows.
    pub fn gather(&mut self, source: &Self, indexes: &[u32]) {
        self.clear();
        (self.is_string, self.rows) = (source.is_string, None);
        load_into_cache(&source.codes, indexes.len());
        self.codes.extend(indexes.iter().map(|&index| source.codes.get(index as usize).copied().unwrap_or(0)));
        if !self.is_string {
            load_into_cache(&source.numbers, indexes.len());
            self.numbers.extend(indexes.iter().map(|&index| source.numbers.get(index as usize).copied().unwrap_or(0)));
        }
    }

    /// Converts the cells from `first_index` on from integers to decimals.
    pub fn widen_integers(&mut self, first_index: usize) {
        for (code, number) in self.codes.iter_mut().zip(&mut self.numbers).skip(first_index) {
            let cell = Cell::from_number((*code != 0).then(|| StoredDecimal::from_integer(*number)));
            (*code, *number) = (cell.code, cell.number);
        }
    }

    /// Gives each of `row_count` rows a cell.
    pub fn make_dense(&mut self, row_count: usize) {
        if let Some(rows) = self.rows.take() {
            let sparse = std::mem::replace(self, Self { is_string: self.is_string, ..Self::default() });
            self.resize(row_count, Cell::default());
            rows.iter().zip(&sparse.codes).for_each(|(&row, &code)| self.codes[row as usize] = code);
            rows.iter().zip(&sparse.numbers).for_each(|(&row, &number)| self.numbers[row as usize] = number);
        }
        self.resize(row_count, Cell::default());
    }
}

/// Reads `values` in sequence if `read_count` scattered reads would miss most of their cache lines one by one.
#[inline]
pub(crate) fn load_into_cache<T: Copy>(values: &[T], read_count: usize) {
    if 2 * read_count >= values.len() {
        values.iter().step_by(CACHE_LINE_BYTES.div_ceil(size_of::<T>())).for_each(|&value| _ = black_box(value));
    }
}

/// Appends `count` copies of `value`. Most counts are small and unpredictable, so those take no branch.
#[inline]
pub(crate) fn append_copies<T: Copy>(output: &mut Vec<T>, value: T, count: usize) {
    let len = output.len() + count;
    output.extend_from_slice(&[value; 16]);
    output.resize(len, value);
}
