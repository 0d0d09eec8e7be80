//! The end of a running scan, which another thread may cut off so that another replica scans it.
//!
//! Invariant: a unit is either visited or lies wholly beyond the last kept hash.

use userseq_model::HashRange;

/// The percentage of the remaining units that a scan gives up at a time. The taker is idle, and usually the faster node.
const RELEASED_PERCENTAGE: usize = 60;
/// A scan is not shortened once less than one in this many of its units remains.
const MIN_REMAINING_DIVISOR: usize = 10;

#[derive(Default)]
pub(crate) struct Tail {
    /// The first hash of each unit, ascending. Empty unless the scan is in its first pass over the units.
    unit_starts: Vec<u64>,
    has_started_pass: bool,
    last_visited_hash: Option<u64>,
    pub last_kept_hash: Option<u64>,
}

impl Tail {
    /// Starts a pass over the disjoint `units`. Only the first can be shortened, since later ones revisit its users.
    pub fn start_pass(&mut self, units: impl Iterator<Item = HashRange>) {
        if !std::mem::replace(&mut self.has_started_pass, true) {
            self.unit_starts = units.map(|unit| unit.first).collect();
            self.unit_starts.sort_unstable();
        }
    }

    /// Makes the next pass visit the users of an earlier one, possibly of another round, that ended at `last_kept_hash`.
    pub fn follow_earlier_pass(&mut self, last_kept_hash: Option<u64>) {
        (self.has_started_pass, self.last_kept_hash) = (true, last_kept_hash);
    }

    pub fn end_pass(&mut self) {
        self.unit_starts = Vec::new();
    }

    /// Returns whether `unit` is kept, and keeps it for good if so.
    pub fn claim_unit(&mut self, unit: HashRange) -> bool {
        let Some(kept_range) = HashRange::new(0, self.last_kept_hash.unwrap_or(u64::MAX)).intersect(unit) else {
            return false;
        };
        assert_eq!(kept_range, unit, "the scan was shortened inside a unit");
        self.last_visited_hash = self.last_visited_hash.max(Some(unit.last));
        true
    }

    /// Gives up some of the last units that start at `min_hash` or later. Returns the last kept hash if there were any.
    pub fn release_units(&mut self, min_hash: u64) -> Option<u64> {
        let count_units_up_to = |hash: u64| self.unit_starts.partition_point(|&start| start <= hash);
        let visited_count = self.last_visited_hash.map_or(0, count_units_up_to);
        let kept_count = count_units_up_to(self.last_kept_hash.unwrap_or(u64::MAX));
        let remaining_count = kept_count - visited_count;
        let first_index = (kept_count - remaining_count * RELEASED_PERCENTAGE / 100)
            .max(self.unit_starts.partition_point(|&start| start < min_hash));
        if first_index >= kept_count || remaining_count * MIN_REMAINING_DIVISOR < self.unit_starts.len() {
            return None;
        }
        self.last_kept_hash = Some(self.unit_starts[first_index] - 1);
        self.last_kept_hash
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_unit(index: u64) -> HashRange {
        HashRange::new(100 * index, 100 * index + 99)
    }

    #[test]
    fn only_unvisited_units_from_the_minimum_hash_on_are_released() {
        let mut tail = Tail::default();
        assert_eq!(tail.release_units(0), None);
        tail.start_pass((0..20).map(get_unit));
        assert!(tail.claim_unit(get_unit(9)));
        assert_eq!(tail.release_units(1750), Some(1799));
        assert_eq!(tail.release_units(0), Some(1399));
        assert!(tail.claim_unit(get_unit(13)) && !tail.claim_unit(get_unit(14)));
        assert_eq!(tail.release_units(0), None);
    }

    #[test]
    fn a_second_pass_is_not_shortened_and_skips_what_the_first_released() {
        let mut tail = Tail::default();
        tail.start_pass((0..10).map(get_unit));
        assert_eq!(tail.release_units(0), Some(399));
        tail.end_pass();
        tail.start_pass((0..10).map(get_unit));
        assert_eq!(tail.release_units(0), None);
        assert!(tail.claim_unit(get_unit(3)) && !tail.claim_unit(get_unit(4)));
    }
}
