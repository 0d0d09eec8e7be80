//! The units that a running scan has not reached, which another thread may release so that another replica scans them.
//!
//! Invariant: a unit is either visited or lies wholly in the released ranges.

use userseq_model::{HashRange, subtract_ranges};

/// How far the first pass of a scan has come, in hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanProgress {
    /// Of the units that it has started.
    pub visited_width: u128,
    /// Of the units that it has neither started nor released.
    pub remaining_width: u128,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum UnitState {
    Remaining,
    Visited,
    Released,
}

#[derive(Default)]
pub(crate) struct Tail {
    /// Ascending. Empty unless the scan is in its first pass over them.
    units: Vec<(HashRange, UnitState)>,
    remaining_count: usize,
    has_started_pass: bool,
    pub released_ranges: Vec<HashRange>,
    /// The only users whom the next pass visits, if an earlier one has counted the others. The ranges ascend.
    pub remaining_ranges: Option<Vec<HashRange>>,
}

impl Tail {
    /// Starts a pass over the disjoint `units`. Only the first can be shortened, since later ones revisit its users.
    pub fn start_pass(&mut self, units: impl Iterator<Item = HashRange>) {
        if !std::mem::replace(&mut self.has_started_pass, true) {
            self.units = units.map(|unit| (unit, UnitState::Remaining)).collect();
            self.units.sort_unstable_by_key(|(unit, _)| *unit);
            self.remaining_count = self.units.len();
        }
    }

    /// Makes the next pass visit the users of an earlier one, possibly of another round, that had `released_ranges`.
    pub fn follow_earlier_pass(&mut self, released_ranges: Vec<HashRange>) {
        (self.has_started_pass, self.released_ranges) = (true, released_ranges);
    }

    /// Returns the parts of `ranges` that the scan has not released.
    pub fn list_kept_ranges(&self, ranges: &[HashRange]) -> Vec<HashRange> {
        subtract_ranges(ranges, &self.released_ranges)
    }

    pub fn end_pass(&mut self) {
        self.units = Vec::new();
    }

    /// Returns whether the current pass has released units, and has started all the others.
    pub fn is_drained(&self) -> bool {
        !self.units.is_empty() && self.remaining_count == 0 && !self.released_ranges.is_empty()
    }

    /// Returns whether `unit` is kept, and keeps it for good if so.
    pub fn claim_unit(&mut self, unit: HashRange) -> bool {
        if let Some(released) = self.released_ranges.iter().find_map(|range| range.intersect(unit)) {
            assert_eq!(released, unit, "the scan was shortened inside a unit");
            return false;
        }
        if let Ok(index) = self.units.binary_search_by_key(&unit, |(unit, _)| *unit) {
            let state = std::mem::replace(&mut self.units[index].1, UnitState::Visited);
            self.remaining_count -= usize::from(state == UnitState::Remaining);
        }
        true
    }

    /// Releases the last units that lie in one of `accepted_ranges`, of about the width that `choose_width` returns,
    /// but never the first unit. Returns the hashes that the scan no longer covers.
    pub fn release_units(
        &mut self,
        accepted_ranges: &[HashRange],
        choose_width: impl FnOnce(ScanProgress) -> u128,
    ) -> Vec<HashRange> {
        let sum_widths =
            |expected| self.units.iter().filter(|(_, state)| *state == expected).map(|(unit, _)| unit.width()).sum();
        let [visited_width, remaining_width] = [UnitState::Visited, UnitState::Remaining].map(sum_widths);
        let mut spare_width = choose_width(ScanProgress { visited_width, remaining_width });
        let (mut released, mut previous_range) = (Vec::<HashRange>::new(), None);
        for (unit, state) in self.units.iter_mut().skip(1).rev() {
            let is_eligible = *state == UnitState::Remaining && unit.width() / 2 < spare_width;
            let accepted_range = accepted_ranges.iter().find(|range| is_eligible && range.covers(*unit));
            if accepted_range.is_some() {
                (*state, spare_width) = (UnitState::Released, spare_width.saturating_sub(unit.width()));
                self.remaining_count -= 1;
                // Joining neighbours across hashes that have no unit leaves fewer ranges to both replicas.
                match released.last_mut().filter(|_| accepted_range == previous_range) {
                    Some(range) => range.first = unit.first,
                    None => released.push(*unit),
                }
            }
            previous_range = accepted_range;
        }
        released.reverse();
        self.released_ranges.extend(&released);
        released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_unit(index: u64) -> HashRange {
        HashRange::new(100 * index, 100 * index + 99)
    }

    #[test]
    fn only_unvisited_units_in_the_accepted_ranges_are_released() {
        let mut tail = Tail::default();
        assert_eq!(tail.release_units(&[HashRange::FULL], |_| 100), []);
        tail.start_pass((0..20).map(get_unit));
        assert!(tail.claim_unit(get_unit(4)));
        let accepted_ranges = [HashRange::new(0, 649), HashRange::new(1750, 1899)];
        let expected = [HashRange::new(100, 399), get_unit(5), get_unit(18)];
        assert_eq!(tail.release_units(&accepted_ranges, |_| u128::MAX), expected);
        let choose_width = |progress| {
            assert_eq!(progress, ScanProgress { visited_width: 100, remaining_width: 1400 });
            260
        };
        assert_eq!(tail.release_units(&[HashRange::FULL], choose_width), [HashRange::new(1600, 1799), get_unit(19)]);
        assert!(tail.claim_unit(get_unit(15)) && !tail.claim_unit(get_unit(16)) && !tail.claim_unit(get_unit(2)));
        assert_eq!(tail.release_units(&[HashRange::FULL], |_| u128::MAX), [HashRange::new(600, 1499)]);
        assert!(!tail.is_drained() && tail.claim_unit(get_unit(0)) && tail.is_drained());
    }

    #[test]
    fn a_second_pass_is_not_shortened_and_skips_what_the_first_released() {
        let mut tail = Tail::default();
        tail.start_pass((0..10).map(get_unit));
        assert_eq!(tail.release_units(&[HashRange::FULL], |_| 600), [HashRange::new(400, 999)]);
        tail.end_pass();
        tail.start_pass((0..10).map(get_unit));
        assert_eq!(tail.release_units(&[HashRange::FULL], |_| 600), []);
        assert!(tail.claim_unit(get_unit(3)) && !tail.claim_unit(get_unit(4)));
    }
}
