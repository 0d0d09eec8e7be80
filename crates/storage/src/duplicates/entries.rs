//! Finds the ties of one user in two sections.

use std::cell::Cell;
use std::ops::Range;

use super::Side;
use crate::{PackedColumn, Result};

/// For each user and timestamp that two sections share, the rows of each section.
pub(super) type Ties = Vec<[Range<usize>; 2]>;

/// The whole per-user columns of one section.
pub(super) struct Entries<'a> {
    pub side: Side<'a>,
    user_hashes: PackedColumn<'a>,
    user_indexes: PackedColumn<'a>,
    user_offsets: PackedColumn<'a>,
    first_timestamps: PackedColumn<'a>,
    last_timestamps: PackedColumn<'a>,
    /// Read on first use.
    timestamps: Cell<Option<PackedColumn<'a>>>,
}

impl<'a> Entries<'a> {
    pub fn read(side: Side<'a>) -> Result<Self> {
        Ok(Self {
            side,
            user_hashes: side.block.user_hashes()?,
            user_indexes: side.section.user_indexes()?,
            user_offsets: side.section.user_offsets()?,
            first_timestamps: side.section.first_timestamps()?,
            last_timestamps: side.section.last_timestamps()?,
            timestamps: Cell::new(None),
        })
    }

    pub fn count(&self) -> usize {
        self.user_indexes.len()
    }

    pub fn get_hash(&self, entry: usize) -> u64 {
        self.user_hashes.get(self.user_indexes.get(entry) as usize) as u64
    }

    pub fn get_time_range(&self, entry: usize) -> (i64, i64) {
        (self.first_timestamps.get(entry), self.last_timestamps.get(entry))
    }

    /// Returns the first entry from `start` on whose hash is at least `hash`.
    pub fn find_first_entry(&self, start: usize, hash: u64) -> usize {
        self.user_indexes.gallop(start..self.count(), |user| (self.user_hashes.get(user as usize) as u64) < hash)
    }

    pub fn read_rows(&self, entry: usize) -> Result<UserRows<'a>> {
        let timestamps = self.timestamps.get().map_or_else(|| self.side.section.timestamps(), Ok)?;
        self.timestamps.set(Some(timestamps));
        let (user, indexes) =
            (self.user_indexes.get(entry) as usize, self.user_offsets.get_offset_range(entry..entry + 1));
        Ok(UserRows { side: self.side, user, timestamps, indexes, first_row: 0 })
    }
}

/// Consecutive rows of one user in a section.
pub(super) struct UserRows<'a> {
    pub side: Side<'a>,
    /// The user's index in the block.
    pub user: usize,
    /// The section's timestamps from `first_row` on.
    pub timestamps: PackedColumn<'a>,
    pub first_row: usize,
    /// The positions of the rows in `timestamps`.
    pub indexes: Range<usize>,
}

impl UserRows<'_> {
    fn get_rows(&self, indexes: Range<usize>) -> Range<usize> {
        self.first_row + indexes.start..self.first_row + indexes.end
    }
}

/// If `outer` and `inner` are of one user, appends their rows of each timestamp that both have.
#[inline]
pub(super) fn append_ties(outer: &UserRows, inner: &UserRows, ties: &mut Ties) -> Result<()> {
    let (mut outer_indexes, mut inner_indexes) = (outer.indexes.clone(), inner.indexes.clone());
    let mut is_same_user = false;
    while !outer_indexes.is_empty() && !inner_indexes.is_empty() {
        let timestamp = outer.timestamps.get(outer_indexes.start);
        inner_indexes.start = if inner_indexes.len() > 16 * outer_indexes.len() {
            inner.timestamps.partition_point(inner_indexes.clone(), |other| other < timestamp)
        } else {
            inner.timestamps.gallop(inner_indexes.clone(), |other| other < timestamp)
        };
        let inner_end = inner.timestamps.gallop(inner_indexes.clone(), |other| other == timestamp);
        let outer_end = outer.timestamps.gallop(outer_indexes.start + 1..outer_indexes.end, |other| other == timestamp);
        if inner_end > inner_indexes.start {
            is_same_user = is_same_user
                || outer.side.block.user_ids()?.get(outer.user) == inner.side.block.user_ids()?.get(inner.user);
            if !is_same_user {
                break;
            }
            ties.push([outer.get_rows(outer_indexes.start..outer_end), inner.get_rows(inner_indexes.start..inner_end)]);
        }
        (outer_indexes.start, inner_indexes.start) = (outer_end, inner_end);
    }
    Ok(())
}
