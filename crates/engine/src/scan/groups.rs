//! The groups of a batch of events.

use std::ops::Range;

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

    /// Visits each group with the corresponding element of `items`.
    #[inline(always)]
    pub fn for_each_with<T>(self, items: impl IntoIterator<Item = T>, mut visit: impl FnMut(usize, T)) {
        let pairs = self.codes.iter().zip(items);
        match self.code_map {
            Some(code_map) => pairs.for_each(|(code, item)| visit(code_map[*code as usize] as usize, item)),
            None => pairs.for_each(|(group, item)| visit(*group as usize, item)),
        }
    }

    #[inline]
    pub fn append_to(self, groups: &mut Vec<u32>) {
        match self.code_map {
            Some(code_map) => groups.extend(self.codes.iter().map(|code| code_map[*code as usize])),
            None => groups.extend_from_slice(self.codes),
        }
    }
}
