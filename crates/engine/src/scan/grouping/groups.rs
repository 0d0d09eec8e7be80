//! The groups of a batch of events.

use crate::scan::simd::{MAX_CACHED_TABLE_BYTES, prefetch_address, prefetch_elements, vectorize};

/// Below this many events, visiting each one costs less than first finding the distinct groups.
const MIN_SUMMARIZED_LEN: usize = 24;
/// Up to this many distinct groups, one vector pass per group costs less than one update per event.
const MAX_COUNTED_GROUPS: u32 = 10;
/// How many events ahead the state of a group is prefetched.
const PREFETCH_DISTANCE: usize = 32;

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

    /// Passes to `update` the state of each event's group, the group, and the event's element of `items`.
    #[inline(always)]
    pub fn update_states<S, T: Copy>(self, states: &mut [S], items: &[T], mut update: impl FnMut(&mut S, usize, T)) {
        let mut prefetched_count = 0;
        if size_of_val(states) > MAX_CACHED_TABLE_BYTES {
            let first_state = states.as_ptr();
            let prefetch_state = |group: &u32| prefetch_address(first_state.wrapping_add(*group as usize).cast());
            let (first_groups, later_groups) = self.groups.split_at(self.groups.len().min(PREFETCH_DISTANCE));
            first_groups.iter().for_each(prefetch_state);
            for ((&group, item), later_group) in self.groups.iter().zip(items).zip(later_groups) {
                prefetch_state(later_group);
                update(&mut states[group as usize], group as usize, *item);
            }
            prefetched_count = later_groups.len();
        }
        for (&group, item) in self.groups[prefetched_count..].iter().zip(&items[prefetched_count..]) {
            update(&mut states[group as usize], group as usize, *item);
        }
    }

    #[inline(always)]
    pub fn for_each(self, mut visit: impl FnMut(usize)) {
        let (blocks, rest) = self.groups.as_chunks::<8>();
        // Each block is copied, so that its loads do not wait for the addresses of the stores that `visit` makes.
        for &block in blocks {
            for group in block {
                visit(group as usize);
            }
        }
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

    /// Like [`Self::for_each_counted`]. Each group for which `update` returns true is then passed to `select`.
    #[inline(always)]
    pub fn update_and_select(self, mut update: impl FnMut(usize, usize) -> bool, mut select: impl FnMut(u32)) {
        if self.group_count <= u64::BITS as usize {
            let mut selected = 0;
            self.for_each_counted(|group, count| selected |= u64::from(update(group, count)) << group);
            return for_each_bit(selected, |group| select(group as u32));
        }
        // Selecting after each block keeps the address of every store independent of the updates.
        for block in self.groups.chunks(u64::BITS as usize) {
            let mut selected = 0;
            Self { groups: block, ..self }.for_each(|group| selected = selected << 1 | u64::from(update(group, 1)));
            for_each_bit(selected, |index| select(block[block.len() - 1 - index]));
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
