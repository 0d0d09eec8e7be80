//! Matches the rows of one user in two sections.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::Range;

use super::Side;
use crate::{PackedColumn, Result, compare_ties};

/// Fewer rows of one timestamp are searched one by one.
const MIN_NARROWED_ROW_COUNT: usize = 8;

/// The (outer row, inner row) pairs of equal identity.
pub(super) type Matches = Vec<(usize, usize)>;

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

/// Matches the rows of two users that have the same hash.
pub(super) fn match_entries(outer: &UserRows, inner: &UserRows, matches: &mut Matches) -> Result<()> {
    visit_shared_timestamps(outer, inner, |outer_rows, inner_rows| {
        for outer_row in narrow_rows(outer.side, outer_rows, inner.side, &inner_rows)? {
            let inner_row = find_event_id(outer.side, outer_row, inner.side, inner_rows.clone())?;
            matches.extend(inner_row.map(|inner_row| (outer_row, inner_row)));
        }
        Ok(())
    })
}

/// If `outer` and `inner` are of one user, calls `visit` with their rows of each timestamp that both have.
#[inline]
pub(super) fn visit_shared_timestamps(
    outer: &UserRows,
    inner: &UserRows,
    mut visit: impl FnMut(Range<usize>, Range<usize>) -> Result<()>,
) -> Result<()> {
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
            visit(outer.get_rows(outer_indexes.start..outer_end), inner.get_rows(inner_indexes.start..inner_end))?;
        }
        (outer_indexes.start, inner_indexes.start) = (outer_end, inner_end);
    }
    Ok(())
}

/// Returns a part of `outer_rows` that has all those between the first and the last event id of `inner_rows`. All these
/// rows have one user and one timestamp. Otherwise each row would be searched in every time slice of that timestamp.
fn narrow_rows(outer: Side, outer_rows: Range<usize>, inner: Side, inner_rows: &Range<usize>) -> Result<Range<usize>> {
    if outer_rows.len() < MIN_NARROWED_ROW_COUNT {
        return Ok(outer_rows);
    }
    let (Ok(start) | Err(start)) = find_event_id(inner, inner_rows.start, outer, outer_rows.clone())?;
    let end = find_event_id(inner, inner_rows.end - 1, outer, start..outer_rows.end)?;
    Ok(start..end.map_or_else(|next_row| next_row, |row| row + 1))
}

/// Returns the one of `inner_rows`, which have the user and the timestamp of `outer_row`, that also has its event id.
/// If none has, the inner `Err` is the first row with a greater one.
pub(super) fn find_event_id(
    outer: Side,
    outer_row: usize,
    inner: Side,
    mut inner_rows: Range<usize>,
) -> Result<std::result::Result<usize, usize>> {
    while !inner_rows.is_empty() {
        let middle = inner_rows.start.midpoint(inner_rows.end);
        match compare_ties((outer.section, outer_row), (inner.section, middle))? {
            Ordering::Less => inner_rows.end = middle,
            Ordering::Greater => inner_rows.start = middle + 1,
            Ordering::Equal => return Ok(Ok(middle)),
        }
    }
    Ok(Err(inner_rows.start))
}
