//! Contiguous ranges of the user hash space.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A non-empty range of user hashes, inclusive at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashRange {
    /// The lowest hash in the range.
    pub first: u64,
    /// The highest hash in the range.
    pub last: u64,
}

impl HashRange {
    /// The whole hash space.
    pub const FULL: Self = Self { first: 0, last: u64::MAX };

    /// Creates the range from `first` to `last`, which must not be lower.
    pub fn new(first: u64, last: u64) -> Self {
        assert!(first <= last, "hash range has first {first} above last {last}");
        Self { first, last }
    }

    /// Returns the number of hashes in the range.
    pub fn width(self) -> u128 {
        u128::from(self.last - self.first) + 1
    }

    /// Returns whether `hash` is in the range.
    pub fn contains(self, hash: u64) -> bool {
        self.first <= hash && hash <= self.last
    }

    /// Returns whether every hash of `other` is in the range.
    pub fn covers(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// Returns the hashes that are in both ranges.
    pub fn intersect(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }

    /// Cuts the range into `part_count` parts of equal width, or into single hashes if it is narrower.
    pub fn split(self, part_count: usize) -> impl Iterator<Item = Self> {
        let part_count = (part_count as u128).clamp(1, self.width());
        (0..part_count).map(move |index| self.get_part(index, part_count))
    }

    /// Returns the part `index` of [`Self::split`]. Requires `index < part_count <= width`.
    pub fn get_part(self, index: u128, part_count: u128) -> Self {
        let get_bound = |index: u128| u128::from(self.first) + self.width() * index / part_count;
        Self::new(get_bound(index) as u64, (get_bound(index + 1) - 1) as u64)
    }

    /// Returns whether `parts`, in any order, contain every hash of the range exactly once and no other.
    pub fn is_tiled_by(self, parts: impl IntoIterator<Item = Self>) -> bool {
        let mut parts: Vec<Self> = parts.into_iter().collect();
        parts.sort_unstable();
        let end = parts.iter().try_fold(u128::from(self.first), |next_hash, part| {
            (u128::from(part.first) == next_hash).then_some(u128::from(part.last) + 1)
        });
        end == Some(u128::from(self.last) + 1)
    }
}

impl fmt::Display for HashRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:016x}", self.first, self.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_a_split_tile_the_range() {
        for range in [HashRange::FULL, HashRange::new(5, 7), HashRange::new(u64::MAX, u64::MAX)] {
            for part_count in [1, 2, 3, 1000] {
                assert!(range.is_tiled_by(range.split(part_count)));
            }
        }
    }

    #[test]
    fn gaps_and_overlaps_do_not_tile() {
        let parts: Vec<HashRange> = HashRange::FULL.split(3).collect();
        assert!(!HashRange::FULL.is_tiled_by([parts[0], parts[2]]));
        assert!(!HashRange::FULL.is_tiled_by([parts[0], parts[1]]));
        assert!(!HashRange::FULL.is_tiled_by([parts[0], parts[1], parts[2], parts[2]]));
    }
}
