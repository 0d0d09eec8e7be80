//! The end of a running scan, which another thread may cut off so that another replica scans it.
//!
//! Invariant: a unit is either visited or lies wholly beyond the last kept hash.

use userseq_model::HashRange;

/// How far the first pass of a scan has come, in units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanProgress {
    /// The units that it has started.
    pub visited_count: usize,
    /// The units that it has neither started nor given up.
    pub remaining_count: usize,
    /// The last hash of the last unit that it keeps.
    pub last_hash: u64,
    /// The hashes of the remaining units.
    pub remaining_width: u128,
}

#[derive(Default)]
pub(crate) struct Tail {
    /// The kept units, ascending. Empty unless the scan is in its first pass over them.
    units: Vec<HashRange>,
    has_started_pass: bool,
    last_visited_hash: Option<u64>,
    pub last_kept_hash: Option<u64>,
    /// The only users whom the next pass visits, if an earlier one has counted the others. The ranges ascend.
    pub remaining_ranges: Option<Vec<HashRange>>,
}

impl Tail {
    /// Starts a pass over the disjoint `units`. Only the first can be shortened, since later ones revisit its users.
    pub fn start_pass(&mut self, units: impl Iterator<Item = HashRange>) {
        if !std::mem::replace(&mut self.has_started_pass, true) {
            self.units = units.collect();
            self.units.sort_unstable();
        }
    }

    /// Makes the next pass visit the users of an earlier one, possibly of another round, that ended at `last_kept_hash`.
    pub fn follow_earlier_pass(&mut self, last_kept_hash: Option<u64>) {
        (self.has_started_pass, self.last_kept_hash) = (true, last_kept_hash);
    }

    pub fn get_kept_range(&self) -> HashRange {
        HashRange::new(0, self.last_kept_hash.unwrap_or(u64::MAX))
    }

    pub fn end_pass(&mut self) {
        self.units = Vec::new();
    }

    /// Returns whether `unit` is kept, and keeps it for good if so.
    pub fn claim_unit(&mut self, unit: HashRange) -> bool {
        let Some(kept_range) = self.get_kept_range().intersect(unit) else {
            return false;
        };
        assert_eq!(kept_range, unit, "the scan was shortened inside a unit");
        self.last_visited_hash = self.last_visited_hash.max(Some(unit.last));
        true
    }

    /// Gives up the last units, as many as `choose_count` returns that start at its hash or later, but never the first
    /// unit. Returns the hashes that the scan no longer covers, if any.
    pub fn release_units(&mut self, choose_count: impl FnOnce(ScanProgress) -> (usize, u64)) -> Option<HashRange> {
        let last_hash = self.units.last()?.last;
        let visited_count = self.units.partition_point(|unit| Some(unit.first) <= self.last_visited_hash);
        let remaining_width = self.units[visited_count..].iter().map(|unit| unit.width()).sum();
        let remaining_count = self.units.len() - visited_count;
        let (count, min_hash) =
            choose_count(ScanProgress { visited_count, remaining_count, last_hash, remaining_width });
        let first_index = self.units.len().saturating_sub(count).max(visited_count).max(1);
        let first_index = first_index.max(self.units.partition_point(|unit| unit.first < min_hash));
        let released = HashRange::new(self.units.get(first_index)?.first, self.last_kept_hash.unwrap_or(u64::MAX));
        self.units.truncate(first_index);
        self.last_kept_hash = Some(released.first - 1);
        Some(released)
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
        assert_eq!(tail.release_units(|_| (1, 0)), None);
        tail.start_pass((0..20).map(get_unit));
        assert!(tail.claim_unit(get_unit(9)));
        assert_eq!(tail.release_units(|_| (5, 1750)), Some(HashRange::new(1800, u64::MAX)));
        let choose_half = |progress: ScanProgress| {
            assert_eq!(
                progress,
                ScanProgress { visited_count: 10, remaining_count: 8, last_hash: 1799, remaining_width: 800 }
            );
            (4, 0)
        };
        assert_eq!(tail.release_units(choose_half), Some(HashRange::new(1400, 1799)));
        assert!(tail.claim_unit(get_unit(13)) && !tail.claim_unit(get_unit(14)));
        assert_eq!(tail.release_units(|_| (20, 0)), None);
    }

    #[test]
    fn a_second_pass_is_not_shortened_and_skips_what_the_first_released() {
        let mut tail = Tail::default();
        tail.start_pass((0..10).map(get_unit));
        assert_eq!(tail.release_units(|_| (6, 0)), Some(HashRange::new(400, u64::MAX)));
        tail.end_pass();
        tail.start_pass((0..10).map(get_unit));
        assert_eq!(tail.release_units(|_| (6, 0)), None);
        assert!(tail.claim_unit(get_unit(3)) && !tail.claim_unit(get_unit(4)));
    }
}
