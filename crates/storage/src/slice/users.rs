//! The users of a slice.

use std::ops::Range;

use userseq_model::{HashRange, Id};

use super::Slice;
use crate::{IdBuffer, PackedColumn, Result, StoredId, StoredIds};

/// The users of a slice, in ascending order of (hash, id).
#[derive(Clone, Copy)]
pub(crate) struct SliceUsers<'a> {
    /// Empty except in format 1. Most users of a slice have one row, so stored hashes took a quarter of its bytes.
    stored_hashes: PackedColumn<'a>,
    hash_range: HashRange,
    pub ids: StoredIds<'a>,
    /// The first row of each user, followed by the row count.
    pub offsets: PackedColumn<'a>,
}

impl Slice {
    pub(crate) fn read_users(&self) -> Result<SliceUsers<'_>> {
        Ok(SliceUsers {
            stored_hashes: self.container.read_column(&self.footer.user_hashes)?,
            hash_range: self.hash_range(),
            ids: self.footer.user_ids.read(&self.container)?,
            offsets: self.container.read_column(&self.footer.user_offsets)?,
        })
    }
}

impl<'a> SliceUsers<'a> {
    pub fn count(&self) -> usize {
        self.offsets.len().saturating_sub(1)
    }

    /// Returns the hash and the id of `user`.
    #[inline]
    pub fn get(&self, user: usize) -> (u64, StoredId<'a>) {
        match self.ids.get(user) {
            id if !self.stored_hashes.is_empty() => (self.stored_hashes.get(user) as u64, id),
            // Only a malformed slice has such a user.
            id @ StoredId::Plain(Id::Generated(_)) => (0, id),
            id => (id.spell(&mut IdBuffer::default()).hash_user(), id),
        }
    }

    /// Returns the users whose hash is in `range`.
    pub fn find(&self, range: HashRange) -> Range<usize> {
        let start =
            if range.first <= self.hash_range.first { 0 } else { self.find_first(0, |hash| hash >= range.first) };
        start..if range.last >= self.hash_range.last {
            self.count()
        } else {
            self.find_first(start, |hash| hash > range.last)
        }
    }

    fn find_first(&self, mut start: usize, is_reached: impl Fn(u64) -> bool) -> usize {
        let mut end = self.count();
        while start < end {
            let middle = start.midpoint(end);
            if is_reached(self.get(middle).0) { end = middle } else { start = middle + 1 }
        }
        start
    }
}
