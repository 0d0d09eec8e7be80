//! The timestamps of a chunk as they are stored. Without AVX-512, scaling them costs more than unpacking them.

use userseq_model::Timestamp;
use userseq_storage::PackedColumn;

use crate::scan::rank_times;

/// Sorted, and not empty.
#[derive(Clone, Copy)]
pub(crate) struct RawTimes<'a> {
    pub values: &'a [i64],
    /// The microseconds between two consecutive values.
    pub scale: i64,
    base: Timestamp,
}

impl<'a> RawTimes<'a> {
    #[inline]
    pub fn new(values: &'a [i64], column: &PackedColumn) -> Self {
        Self { values, scale: column.scale() as i64, base: column.base() }
    }

    /// `values` must be some of the same column's.
    #[inline]
    pub fn with_values(self, values: &'a [i64]) -> Self {
        Self { values, ..self }
    }

    #[inline]
    pub fn to_time(self, value: i64) -> Timestamp {
        self.base + value * self.scale
    }

    #[inline]
    pub fn get_last_time(self) -> Timestamp {
        self.to_time(self.values[self.values.len() - 1])
    }

    /// Sets each of `ranks` to the number of times that are at most that of the corresponding target.
    #[inline]
    pub fn count_until<T>(self, targets: &[T], get_time: impl Fn(&T) -> Timestamp, ranks: &mut [u32]) {
        let origin = self.base - self.scale;
        rank_times(
            self.values,
            targets,
            |target| ((get_time(target) - origin).max(0) as u64 / self.scale as u64) as i64,
            ranks,
        );
    }
}
