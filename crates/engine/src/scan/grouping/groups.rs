//! The groups of a batch of events.

use crate::scan::simd::{prefetch_elements, vectorize};

/// Below this many events, visiting each one costs less than first finding the distinct groups.
const MIN_SUMMARIZED_LEN: usize = 24;
/// Up to this many distinct groups, one vector pass per group costs less than one update per event.
const MAX_COUNTED_GROUPS: u32 = 10;

/// One group per event.
#[derive(Clone, Copy)]
pub(crate) struct Groups<'a> {
    groups: &'a [u32],
    /// Every group is below this.
    pub group_count: usize,
}

impl<'a> Groups<'a> {
    #[inline]
    pub fn new(groups: &'a [u32], group_count: usize) -> Self {
        Self { groups, group_count }
    }

    #[inline]
    pub fn as_slice(self) -> &'a [u32] {
        self.groups
    }

    /// Prepares for updates of the `states` of the groups.
    #[inline(always)]
    pub fn prefetch_states<T>(self, states: &[T]) {
        prefetch_elements(states, self.groups.iter().map(|group| *group as usize));
    }

    #[inline(always)]
    pub fn for_each(self, mut visit: impl FnMut(usize)) {
        let (blocks, rest) = self.groups.as_chunks::<8>();
        blocks.iter().for_each(|block| block.iter().for_each(|group| visit(*group as usize)));
        rest.iter().for_each(|group| visit(*group as usize));
    }

    /// Visits every group at least once.
    #[inline(always)]
    pub fn for_each_distinct(self, visit: impl FnMut(usize)) {
        match self.find_small_groups() {
            Some(groups) => for_each_bit(groups, visit),
            None => self.for_each(visit),
        }
    }

    /// Visits groups with event counts, which for each group add up to its number of events.
    #[inline(always)]
    pub fn for_each_counted(self, mut visit: impl FnMut(usize, usize)) {
        match self.find_small_groups().filter(|groups| groups.count_ones() <= MAX_COUNTED_GROUPS) {
            Some(groups) => for_each_bit(groups, |group| {
                let count: u32 = vectorize(
                    #[inline(always)]
                    || self.groups.iter().map(|other| u32::from(*other == group as u32)).sum(),
                );
                visit(group, count as usize);
            }),
            None => self.for_each(|group| visit(group, 1)),
        }
    }

    /// Returns the set of the groups, if they are all below 64 and numerous enough.
    #[inline]
    fn find_small_groups(self) -> Option<u64> {
        (self.group_count <= u64::BITS as usize && self.groups.len() >= MIN_SUMMARIZED_LEN).then(|| {
            vectorize(
                #[inline(always)]
                || self.groups.iter().fold(0, |groups, group| groups | 1u64.wrapping_shl(*group)),
            )
        })
    }

    /// Visits each group with the corresponding element of `items`.
    #[inline(always)]
    pub fn for_each_with<T>(self, items: impl IntoIterator<Item = T>, mut visit: impl FnMut(usize, T)) {
        self.groups.iter().zip(items).for_each(|(group, item)| visit(*group as usize, item));
    }
}

#[inline(always)]
fn for_each_bit(mut bits: u64, mut visit: impl FnMut(usize)) {
    while bits != 0 {
        visit(bits.trailing_zeros() as usize);
        bits &= bits - 1;
    }
}
