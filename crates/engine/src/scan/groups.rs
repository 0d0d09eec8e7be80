//! The groups of a batch of events.

use std::ops::Range;

use super::simd::vectorize;

/// Below this many events, visiting each one costs less than first finding the distinct groups.
const MIN_SUMMARIZED_LEN: usize = 24;
/// Up to this many distinct groups, one vector pass per group costs less than one update per event.
const MAX_COUNTED_GROUPS: u32 = 10;

/// One group per event. With a single text field the dictionary codes are translated only as they are used, which
/// saves a pass and a store per event.
#[derive(Clone, Copy)]
pub(crate) struct Groups<'a> {
    codes: &'a [u32],
    /// Maps a code to its group; `None` if they are equal.
    code_map: Option<&'a [u32]>,
    /// Every group is below this.
    pub group_count: usize,
}

impl<'a> Groups<'a> {
    #[inline]
    pub fn new(groups: &'a [u32], group_count: usize) -> Self {
        Self { codes: groups, code_map: None, group_count }
    }

    #[inline]
    pub(super) fn from_codes(codes: &'a [u32], code_map: &'a [u32], group_count: usize) -> Self {
        Self { codes, code_map: Some(code_map), group_count }
    }

    #[inline]
    pub fn slice(self, indexes: Range<usize>) -> Self {
        Self { codes: &self.codes[indexes], ..self }
    }

    #[inline]
    pub fn get(self, index: usize) -> u32 {
        self.code_map.map_or(self.codes[index], |code_map| code_map[self.codes[index] as usize])
    }

    #[inline(always)]
    pub fn for_each(self, mut visit: impl FnMut(usize)) {
        self.for_each_with(0..self.codes.len(), |group, _| visit(group));
    }

    /// Visits every group at least once.
    #[inline(always)]
    pub fn for_each_distinct(self, mut visit: impl FnMut(usize)) {
        match self.find_small_codes() {
            Some(codes) => self.for_each_code(codes, |_, group| visit(group)),
            None => self.for_each(visit),
        }
    }

    /// Visits groups with event counts, which for each group add up to its number of events.
    #[inline(always)]
    pub fn for_each_counted(self, mut visit: impl FnMut(usize, usize)) {
        match self.find_small_codes().filter(|codes| codes.count_ones() <= MAX_COUNTED_GROUPS) {
            Some(codes) => self.for_each_code(codes, |code, group| {
                let count: u32 = vectorize(
                    #[inline(always)]
                    || self.codes.iter().map(|other| u32::from(*other == code)).sum(),
                );
                visit(group, count as usize);
            }),
            None => self.for_each(|group| visit(group, 1)),
        }
    }

    /// Returns the set of the codes, if they are all below 64 and numerous enough.
    #[inline]
    fn find_small_codes(self) -> Option<u64> {
        let code_count = self.code_map.map_or(self.group_count, <[u32]>::len);
        (code_count <= u64::BITS as usize && self.codes.len() >= MIN_SUMMARIZED_LEN).then(|| {
            vectorize(
                #[inline(always)]
                || self.codes.iter().fold(0, |codes, code| codes | 1u64.wrapping_shl(*code)),
            )
        })
    }

    #[inline(always)]
    fn for_each_code(self, mut codes: u64, mut visit: impl FnMut(u32, usize)) {
        while codes != 0 {
            let code = codes.trailing_zeros();
            visit(code, self.code_map.map_or(code, |code_map| code_map[code as usize]) as usize);
            codes &= codes - 1;
        }
    }

    /// Visits each group with the corresponding element of `items`.
    #[inline(always)]
    pub fn for_each_with<T>(self, items: impl IntoIterator<Item = T>, mut visit: impl FnMut(usize, T)) {
        let pairs = self.codes.iter().zip(items);
        match self.code_map {
            Some(code_map) => pairs.for_each(|(code, item)| visit(code_map[*code as usize] as usize, item)),
            None => pairs.for_each(|(group, item)| visit(*group as usize, item)),
        }
    }

    /// Returns the untranslated codes, which [`Grouper::restore_groups`](super::Grouper::restore_groups) takes back.
    #[inline]
    pub fn get_codes(self) -> &'a [u32] {
        self.codes
    }
}
