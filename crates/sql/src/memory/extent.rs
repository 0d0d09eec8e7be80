//! Measures values as they would be after a copy, whichever buffers they share now.

use datafusion::arrow::array::{Array, AsArray, OffsetSizeTrait, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::ColumnarValue;

use crate::error::Result;

/// The size of a view, which is the largest header that a text or a list has.
const HEADER_BYTES: usize = 16;

/// Upper bounds on the size of some rows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extent {
    pub total_bytes: usize,
    pub max_row_bytes: usize,
}

pub(super) fn has_variable_size(data_type: &DataType) -> bool {
    !data_type.is_primitive() && !matches!(data_type, DataType::Boolean | DataType::Null)
}

impl Extent {
    pub fn measure_batch(batch: &RecordBatch) -> Self {
        batch.columns().iter().map(|array| Self::measure_array(array)).sum()
    }

    pub fn measure_array(array: &dyn Array) -> Self {
        match array.data_type() {
            DataType::Utf8View => Self::measure_views(array.as_string_view().views()),
            DataType::BinaryView => Self::measure_views(array.as_binary_view().views()),
            DataType::Utf8 => Self::measure_ranges(array.as_string::<i32>().offsets(), None),
            DataType::LargeUtf8 => Self::measure_ranges(array.as_string::<i64>().offsets(), None),
            DataType::Binary => Self::measure_ranges(array.as_binary::<i32>().offsets(), None),
            DataType::LargeBinary => Self::measure_ranges(array.as_binary::<i64>().offsets(), None),
            DataType::List(_) => {
                Self::measure_ranges(array.as_list::<i32>().offsets(), Some(array.as_list::<i32>().values()))
            }
            DataType::LargeList(_) => {
                Self::measure_ranges(array.as_list::<i64>().offsets(), Some(array.as_list::<i64>().values()))
            }
            DataType::Map(..) => Self::measure_ranges(array.as_map().offsets(), Some(array.as_map().entries())),
            DataType::Struct(_) => array.as_struct().columns().iter().map(|column| Self::measure_array(column)).sum(),
            // A row of a rare type, such as a dictionary, may refer to all of its buffers.
            data_type if has_variable_size(data_type) => Self::repeat_row(array.get_buffer_memory_size(), array.len()),
            data_type => Self::repeat_row(data_type.primitive_width().unwrap_or(1), array.len()),
        }
    }

    /// A scalar counts once for each of `row_count` rows.
    pub fn measure_value(value: &ColumnarValue, row_count: usize) -> Result<Self> {
        Ok(match value {
            ColumnarValue::Array(array) => Self::measure_array(array),
            ColumnarValue::Scalar(scalar) => {
                Self::repeat_row(Self::measure_array(&scalar.to_array()?).total_bytes, row_count)
            }
        })
    }

    /// Returns the most items, at any depth, that one of these rows of `list_type` can have.
    pub fn count_max_items(self, list_type: &DataType) -> usize {
        match list_type {
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
                self.count_max_items(item.data_type())
            }
            item_type if has_variable_size(item_type) => self.max_row_bytes / HEADER_BYTES,
            item_type => self.max_row_bytes / item_type.primitive_width().unwrap_or(1),
        }
    }

    fn repeat_row(row_bytes: usize, row_count: usize) -> Self {
        Self { total_bytes: row_bytes.saturating_mul(row_count), max_row_bytes: row_bytes }
    }

    fn measure_views(views: &[u128]) -> Self {
        Self::measure_lengths(views.iter().map(|view| *view as u32 as usize))
    }

    /// `offsets` refer to `items`, or else to bytes.
    fn measure_ranges<O: OffsetSizeTrait>(offsets: &[O], items: Option<&dyn Array>) -> Self {
        let lengths = offsets.windows(2).map(|pair| (pair[1] - pair[0]).as_usize());
        let Some(items) = items else { return Self::measure_lengths(lengths) };
        let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
        let items = Self::measure_array(&items.slice(start, end - start));
        let max_items_bytes = items.max_row_bytes.saturating_mul(lengths.max().unwrap_or(0)).min(items.total_bytes);
        Self {
            total_bytes: items.total_bytes.saturating_add(offsets.len() * HEADER_BYTES),
            max_row_bytes: max_items_bytes.saturating_add(HEADER_BYTES),
        }
    }

    fn measure_lengths(lengths: impl ExactSizeIterator<Item = usize>) -> Self {
        let header_bytes = lengths.len() * HEADER_BYTES;
        let (sum, max) = lengths.fold((0, 0), |(sum, max), length| (sum + length, length.max(max)));
        Self { total_bytes: header_bytes + sum, max_row_bytes: HEADER_BYTES + max }
    }
}

/// Puts columns side by side.
impl std::iter::Sum for Extent {
    fn sum<I: Iterator<Item = Self>>(columns: I) -> Self {
        columns.fold(Self::default(), |sum, column| Self {
            total_bytes: sum.total_bytes.saturating_add(column.total_bytes),
            max_row_bytes: sum.max_row_bytes.saturating_add(column.max_row_bytes),
        })
    }
}
