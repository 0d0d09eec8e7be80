//! What some nodes know of the sizes of their groups under one ranking, in a bounded size.

use serde::{Deserialize, Serialize};

use super::Ranking;
use crate::group_key::{hash_group, split_key};
use crate::group_table::GroupTable;

/// Ranges are widened to multiples of a unit that is this many bits below the largest unlisted size. That adds little
/// to the uncertainty of a sum, and leaves a byte or two of a fractional credit to send.
const PRECISION_BITS: u32 = 6;

/// The least and the greatest size that a group can have.
type SizeRange = [i128; 2];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Bounds {
    /// The listed groups, keyed by their values. The counters are the [`SizeRange`] minus that of `unlisted`, so a
    /// merge only adds them.
    listed: GroupTable,
    /// Covers every other group, and 0.
    unlisted: SizeRange,
    /// Whether some group with a size is not listed.
    is_truncated: bool,
    /// The sum over the nodes of their numbers of groups.
    pub group_count: u64,
}

fn combine_ranges(left: SizeRange, right: SizeRange, operator: fn(i128, i128) -> i128) -> SizeRange {
    [operator(left[0], right[0]), operator(left[1], right[1])]
}

impl Bounds {
    /// `sizes` has the exact sizes of the largest of `group_count` groups, none of which is below `min_size`.
    pub fn from_top_sizes(sizes: &GroupTable, group_count: usize, min_size: i128) -> Self {
        let is_truncated = sizes.row_count() < group_count;
        let last_size = sizes.iter().map(|(_, counters)| counters[0]).min().unwrap_or(0);
        let unlisted = if is_truncated { [min_size.min(0), last_size.max(0)] } else { [0; 2] };
        let (listed, unlisted) = build_list(sizes.iter().map(|(key, counters)| (key, [counters[0]; 2])), unlisted);
        Self { listed, unlisted, is_truncated, group_count: group_count as u64 }
    }

    /// Lists every group of `table`, whose keys start with `field_count` values.
    pub fn from_table(table: &GroupTable, field_count: usize, ranking: &Ranking) -> Self {
        let mut sizes: Vec<(&[u8], i128)> = Vec::new();
        for (key, counters) in table.iter() {
            let Some(size) = ranking.get_size(counters.len(), |index| counters[index]) else { continue };
            match (split_key(key, field_count).0, sizes.last_mut()) {
                (values, Some((last_values, sum))) if values == *last_values => *sum = sum.wrapping_add(size),
                (values, _) => sizes.push((values, size)),
            }
        }
        let (listed, _) = build_list(sizes.iter().map(|(key, size)| (*key, [*size; 2])), [0; 2]);
        Self { listed, group_count: sizes.len() as u64, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.listed.row_count()
    }

    pub fn byte_count(&self) -> usize {
        self.listed.byte_count()
    }

    pub fn merge(&mut self, other: Self) {
        self.listed.merge(other.listed);
        self.unlisted = combine_ranges(self.unlisted, other.unlisted, i128::wrapping_add);
        self.is_truncated |= other.is_truncated;
        self.group_count = self.group_count.saturating_add(other.group_count);
    }

    fn iter_ranges(&self) -> impl Iterator<Item = (&[u8], SizeRange)> {
        let get_range =
            |counters: &[i128]| combine_ranges([counters[0], counters[1]], self.unlisted, i128::wrapping_add);
        self.listed.iter().map(move |(key, counters)| (key, get_range(counters)))
    }

    /// Returns the value at `rank`, from 0, among the least (`side` 0) or greatest (1) sizes in descending order.
    fn find_size_at(&self, rank: usize, side: usize) -> Option<i128> {
        let mut sizes = Vec::from_iter(self.iter_ranges().map(|(_, range)| range[side]));
        (rank < sizes.len()).then(|| *sizes.select_nth_unstable_by(rank, |left, right| right.cmp(left)).1)
    }

    /// Keeps at most `len` groups, those that can be the largest.
    pub fn truncate(&mut self, len: usize) {
        let max_dropped_size = self.find_size_at(len, 1);
        let is_kept = |(_, range): &(&[u8], SizeRange)| max_dropped_size.is_none_or(|size| range[1] > size);
        let widen = |[min, max]: SizeRange, (_, range): (_, SizeRange)| [min.min(range[0]), max.max(range[1])];
        let unlisted = self.iter_ranges().filter(|group| !is_kept(group)).fold(self.unlisted, widen);
        (self.listed, self.unlisted) = build_list(self.iter_ranges().filter(is_kept), unlisted);
        self.is_truncated |= max_dropped_size.is_some();
    }

    /// Returns the hashes of the groups that can be among the first `len`, unless an unlisted one can.
    pub fn find_candidates(&self, len: usize, field_count: usize, ranking: &Ranking) -> Option<Vec<u32>> {
        let cutoff = self.find_size_at(len - 1, 0);
        let is_candidate = |[_, max_size]: SizeRange| !cutoff.is_some_and(|size| ranking.is_outranked(max_size, size));
        let candidates = self.iter_ranges().filter(|(_, range)| is_candidate(*range));
        (!self.is_truncated || !is_candidate(self.unlisted))
            .then(|| candidates.map(|(key, _)| hash_group(key, field_count)).collect())
    }
}

/// Returns the list of `ranges`, which must be sorted by key, and `unlisted`. All are widened to a common unit.
fn build_list<'a>(ranges: impl Iterator<Item = (&'a [u8], SizeRange)>, unlisted: SizeRange) -> (GroupTable, SizeRange) {
    let low_bits = (1 << (unlisted[1] >> PRECISION_BITS).checked_ilog2().unwrap_or(0)) - 1;
    let widen = |[min, max]: SizeRange| [min & !low_bits, max.checked_add(low_bits).map_or(max, |max| max & !low_bits)];
    let unlisted = widen(unlisted);
    let rows = ranges.map(|(key, range)| (key, combine_ranges(widen(range), unlisted, i128::wrapping_sub)));
    (GroupTable::from_sorted_rows(rows), unlisted)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::group_key::{GroupValue, encode_value};

    fn encode_group(group: usize) -> Vec<u8> {
        let mut key = Vec::new();
        encode_value(GroupValue::Number(group as i64), &mut key);
        key
    }

    #[test]
    fn a_listed_fractional_size_takes_few_bytes() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let draw_size = |group| (encode_group(group), [random.random_range(1i128 << 64..1 << 68)]);
        let bounds = Bounds::from_top_sizes(&(0..10_000).map(draw_size).collect(), 20_000, 0);
        let byte_count = postcard::to_vec(&bounds).unwrap().len();
        assert!(byte_count < 60_000, "the bounds take {byte_count} bytes");
    }

    #[test]
    fn candidates_include_the_top_groups_of_signed_sizes_through_truncations() {
        let (mut random, mut conclusive_count) = (rand::rngs::StdRng::seed_from_u64(1), 0);
        for _ in 0..500 {
            let (mut merged, mut totals, noise) = (Bounds::default(), [0; 40], random.random_range(1..60));
            let scale = if random.random_bool(0.5) { 1 } else { 1 << 40 };
            for _ in 0..random.random_range(1..5) {
                let mut draw_noise = || random.random_range(-noise * scale..noise * scale);
                let draw_size = |group: usize| (200 * scale / (group as i128 + 1) + draw_noise(), group);
                let mut sizes = Vec::from_iter((0..totals.len()).map(draw_size));
                sizes.iter().for_each(|(size, group)| totals[*group] += size);
                sizes.sort_unstable_by(|left, right| right.cmp(left));
                let top = sizes[..12].iter().map(|(size, group)| (encode_group(*group), [*size])).collect();
                merged.merge(Bounds::from_top_sizes(&top, sizes.len(), sizes[sizes.len() - 1].0));
                merged.truncate(16);
            }
            let Some(hashes) = merged.find_candidates(4, 1, &Ranking::by_sum(0..1)) else { continue };
            conclusive_count += 1;
            for (group, total) in totals.iter().enumerate() {
                let is_top = totals.iter().filter(|other| *other > total).count() < 4;
                assert!(!is_top || hashes.contains(&hash_group(&encode_group(group), 1)), "{group} of {totals:?}");
            }
        }
        assert!((100..500).contains(&conclusive_count), "{conclusive_count} cases were conclusive");
    }
}
