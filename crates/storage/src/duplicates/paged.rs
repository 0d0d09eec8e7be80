//! Searches a section in a file for a few users, reading only the pages that the searches visit.

use std::ops::Range;

use super::entries::{Entries, Ties, UserRows, append_ties};
use super::filter::RecentRows;
use super::{Side, overlaps};
use crate::Result;
use crate::format::{ColumnDescriptor, Container};

/// A search reads the rest of its range at once when that has at most this many values.
const MAX_WINDOW_LEN: usize = 512;

/// The rows of one outer entry that the inner section may have.
pub(super) struct Search {
    pub outer_entry: usize,
    time_range: (i64, i64),
}

/// Returns a search for each of `outer_entries` that has rows which neither the time range of `inner` nor its `filter`
/// rules out.
pub(super) fn list_searches(
    outer: &Entries,
    outer_entries: &[usize],
    inner: Side,
    filter: Option<&RecentRows>,
) -> Result<Vec<Search>> {
    let ((first_time, last_time), mut searches) = (inner.section.time_range(), Vec::new());
    for &outer_entry in outer_entries {
        let (hash, rows) = (outer.get_hash(outer_entry), outer.read_rows(outer_entry)?);
        let is_candidate = |&time: &i64| {
            (first_time..=last_time).contains(&time) && filter.is_none_or(|filter| filter.may_contain(hash, time))
        };
        let times = || rows.indexes.clone().map(|index| rows.timestamps.get(index));
        let time_range = times().find(is_candidate).and_then(|first| Some((first, times().rfind(is_candidate)?)));
        searches.extend(time_range.map(|time_range| Search { outer_entry, time_range }));
    }
    Ok(searches)
}

/// Appends the ties of `searches` in `inner`.
pub(super) fn find_ties(outer: &Entries, searches: &[Search], inner: Side, ties: &mut Ties) -> Result<()> {
    // The pages of one user are unlikely to be needed again.
    let container = inner.section.run.container.reopen();
    for &Search { outer_entry, time_range } in searches {
        let (hash, outer_rows) = (outer.get_hash(outer_entry), outer.read_rows(outer_entry)?);
        visit_user_rows(inner, &container, hash, time_range, |inner_rows| append_ties(&outer_rows, inner_rows, ties))?;
    }
    Ok(())
}

/// Calls `visit` with the rows in `time_range` of each user of `side` that has `hash`.
fn visit_user_rows(
    side: Side,
    container: &Container,
    hash: u64,
    time_range: (i64, i64),
    mut visit: impl FnMut(&UserRows) -> Result<()>,
) -> Result<()> {
    let section = side.section.descriptor;
    let open_column = |descriptor| PagedColumn { container, descriptor };
    let hashes = open_column(&side.section.run.footer.blocks[side.block.index()].user_hashes);
    let (user_indexes, offsets) = (open_column(&section.user_indexes), open_column(&section.user_offsets));
    let timestamps = open_column(&section.rows.timestamps);
    for user in hashes.find_partition_point(0..hashes.len(), |other| (other as u64) < hash)?..hashes.len() {
        if hashes.get(user)? as u64 != hash {
            break;
        }
        let entry = user_indexes.find_partition_point(0..user_indexes.len(), |other| other < user as i64)?;
        if entry == user_indexes.len() || user_indexes.get(entry)? != user as i64 {
            continue;
        }
        let first_time = open_column(&section.first_timestamps).get(entry)?;
        if !overlaps(time_range, (first_time, open_column(&section.last_timestamps).get(entry)?)) {
            continue;
        }
        let rows = offsets.get(entry)? as usize..offsets.get(entry + 1)? as usize;
        let start = timestamps.find_partition_point(rows.clone(), |time| time < time_range.0)?;
        let end = timestamps.find_partition_point(start..rows.end, |time| time <= time_range.1)?;
        let (timestamps, index) = container.read_column_part(timestamps.descriptor, start..end)?;
        visit(&UserRows { side, user, timestamps, first_row: start - index, indexes: index..index + end - start })?;
    }
    Ok(())
}

struct PagedColumn<'a> {
    container: &'a Container,
    descriptor: &'a ColumnDescriptor,
}

impl PagedColumn<'_> {
    fn len(&self) -> usize {
        self.descriptor.packing.len
    }

    fn get(&self, index: usize) -> Result<i64> {
        self.container.read_column_part(self.descriptor, index..index + 1).map(|(part, position)| part.get(position))
    }

    /// Returns the first index in `range` whose value fails `predicate`, which must hold for a prefix of the range.
    fn find_partition_point(&self, mut range: Range<usize>, predicate: impl Fn(i64) -> bool) -> Result<usize> {
        while range.len() > MAX_WINDOW_LEN {
            let middle = range.start.midpoint(range.end);
            if predicate(self.get(middle)?) { range.start = middle + 1 } else { range.end = middle }
        }
        let (part, position) = self.container.read_column_part(self.descriptor, range.clone())?;
        Ok(range.start + part.partition_point(position..position + range.len(), predicate) - position)
    }
}
