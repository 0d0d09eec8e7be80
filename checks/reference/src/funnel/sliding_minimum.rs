//! The minimum of the values whose positions are below a bound.

/// Values added at decreasing positions. It keeps only those that are less than every value added later.
#[derive(Clone, Default)]
pub struct SlidingMinimum {
    /// Positions, decreasing, and their values, increasing.
    entries: Vec<(i64, i64)>,
}

impl SlidingMinimum {
    /// Adds `value` at a `position` that is not above any earlier one.
    pub fn add_value(&mut self, position: i64, value: i64) {
        self.entries.truncate(self.entries.partition_point(|entry| entry.1 < value));
        self.entries.push((position, value));
    }

    /// Returns the least value at a position up to `max_position`.
    pub fn find_minimum(&self, max_position: i64) -> Option<i64> {
        self.entries.get(self.entries.partition_point(|entry| entry.0 > max_position)).map(|entry| entry.1)
    }
}
