//! Property columns that are null in most rows.

use serde::{Deserialize, Serialize};

use crate::{DictionaryColumn, NumberColumn, PropertyColumn};

/// A column is sparse if at most one in this many rows has a value.
const MIN_ROWS_PER_VALUE: usize = 8;

/// The values of some rows. All other rows are null.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SparseColumn {
    /// Ascending, and below `row_count`.
    pub rows: Vec<u32>,
    /// One value for each of `rows`. It is not sparse itself.
    pub values: PropertyColumn,
    /// The number of all rows.
    pub row_count: usize,
}

impl SparseColumn {
    /// Returns whether `value_count` values in `row_count` rows are few enough for this form.
    pub fn is_worthwhile(value_count: usize, row_count: usize) -> bool {
        value_count * MIN_ROWS_PER_VALUE <= row_count
    }

    /// Returns the index in `values` of `row`.
    pub fn find_row(&self, row: usize) -> Option<usize> {
        self.rows.binary_search(&(row as u32)).ok()
    }

    /// Returns a column with one value for each row.
    pub fn to_dense(&self) -> PropertyColumn {
        let spread_numbers = |numbers: &NumberColumn| NumberColumn {
            values: self.spread_values(&numbers.values),
            validity: self.spread_values(&numbers.validity),
            extensions: if numbers.extensions.is_empty() {
                Vec::new()
            } else {
                self.spread_values(&numbers.extensions)
            },
        };
        match &self.values {
            PropertyColumn::String(DictionaryColumn { codes, dictionary }) => {
                PropertyColumn::String(DictionaryColumn {
                    codes: self.spread_values(codes),
                    dictionary: dictionary.clone(),
                })
            }
            PropertyColumn::Integer(numbers) => PropertyColumn::Integer(spread_numbers(numbers)),
            PropertyColumn::Decimal(numbers) => PropertyColumn::Decimal(spread_numbers(numbers)),
            PropertyColumn::Boolean(numbers) => PropertyColumn::Boolean(spread_numbers(numbers)),
            PropertyColumn::Sparse(_) => unreachable!("the values of a sparse column are dense"),
        }
    }

    fn spread_values<T: Copy + Default>(&self, values: &[T]) -> Vec<T> {
        let mut spread = vec![T::default(); self.row_count];
        self.rows.iter().zip(values).for_each(|(&row, &value)| spread[row as usize] = value);
        spread
    }
}

/// Chooses the cheaper form.
impl From<SparseColumn> for PropertyColumn {
    fn from(column: SparseColumn) -> Self {
        match column.rows.len() {
            count if count == column.row_count => column.values,
            count if SparseColumn::is_worthwhile(count, column.row_count) => Self::Sparse(Box::new(column)),
            _ => column.to_dense(),
        }
    }
}
