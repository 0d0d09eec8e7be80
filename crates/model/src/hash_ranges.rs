//! Operations on lists of hash ranges.

use crate::HashRange;

/// Sorts `ranges` and joins the adjacent ones. Overlapping ranges stay separate, so they remain detectable.
pub fn coalesce_ranges(mut ranges: Vec<HashRange>) -> Vec<HashRange> {
    ranges.sort_unstable();
    ranges.dedup_by(|next, previous| {
        let is_adjacent = previous.last.checked_add(1) == Some(next.first);
        if is_adjacent {
            previous.last = next.last;
        }
        is_adjacent
    });
    ranges
}

/// Returns the parts of `ranges` outside `removed_ranges`.
pub fn subtract_ranges(ranges: &[HashRange], removed_ranges: &[HashRange]) -> Vec<HashRange> {
    removed_ranges.iter().fold(ranges.to_vec(), |ranges, removed| {
        let before = removed.first.checked_sub(1).map(|last| HashRange::new(0, last));
        let after = removed.last.checked_add(1).map(|first| HashRange::new(first, u64::MAX));
        let cut_range = |range: HashRange| [before, after].into_iter().filter_map(move |side| side?.intersect(range));
        ranges.into_iter().flat_map(cut_range).collect()
    })
}

/// Returns the parts of `ranges` inside `kept_ranges`, which may overlap.
pub fn intersect_ranges(ranges: &[HashRange], kept_ranges: &[HashRange]) -> Vec<HashRange> {
    subtract_ranges(ranges, &subtract_ranges(ranges, kept_ranges))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coalescing_preserves_overlaps_and_gaps() {
        let coalesce = |bounds: &[(u64, u64)]| {
            coalesce_ranges(bounds.iter().map(|&(first, last)| HashRange::new(first, last)).collect())
        };
        assert_eq!(coalesce(&[(5, 9), (0, 4)]), [HashRange::new(0, 9)]);
        assert_eq!(coalesce(&[(0, 4), (6, 9)]).len(), 2);
        assert_eq!(coalesce(&[(0, 4), (5, 9), (5, 9)]).len(), 2);
    }

    #[test]
    fn subtracting_cuts_ranges_at_both_ends_and_in_the_middle() {
        let create_ranges =
            |bounds: &[(u64, u64)]| Vec::from_iter(bounds.iter().map(|&(first, last)| HashRange::new(first, last)));
        let difference =
            subtract_ranges(&create_ranges(&[(0, 9), (20, 29)]), &create_ranges(&[(0, 2), (5, 5), (25, u64::MAX)]));
        assert_eq!(difference, create_ranges(&[(3, 4), (6, 9), (20, 24)]));
    }
}
