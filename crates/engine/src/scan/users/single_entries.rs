//! Finds the users whose events of a selection are one entry, so that they can be counted without cursors.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_storage::StorageError;

use super::entries::{CHUNK_LEN, EntryChunk};
use super::sources::BoundSource;
use crate::scan::bitmap::Bitmap;
use crate::scan::{Source, UserSet, WorkList};

/// A condition is assumed to pass this share of the rows of the entries that no index has ruled out.
const ASSUMED_MATCH_SHARE: f64 = 0.25;

/// Some ascending entries of one source. Each is all that its user has in a selection and a range of times.
#[derive(Clone, Copy)]
pub(crate) struct SingleEntries<'a, 'chunk> {
    pub source: &'a Source<'a>,
    chunk: &'chunk EntryChunk,
}

impl SingleEntries<'_, '_> {
    /// Returns their indexes in the section, if they are consecutive.
    #[inline]
    pub fn find_range(self) -> Option<Range<usize>> {
        let (indexes, get_entry) = (&self.chunk.indexes, |index: &u8| self.chunk.entries[usize::from(*index)] as usize);
        Some(get_entry(indexes.first()?)..get_entry(indexes.last()?) + 1).filter(|range| range.len() == indexes.len())
    }

    /// Iterates over the index in the section and the rows of each.
    #[inline]
    pub fn iter(self) -> impl DoubleEndedIterator<Item = (u32, Range<usize>)> + ExactSizeIterator {
        self.chunk.indexes.iter().map(|index| (self.chunk.entries[usize::from(*index)], self.chunk.get_rows(*index)))
    }
}

impl<'a> UserSet<'a> {
    /// Removes the members who have no other events of a selection in `times` than at most `max_row_count` rows of one
    /// entry of `source`, which must all lie in `times`. It passes those entries to `visit`.
    pub fn take_single_entries(
        &mut self,
        selection_index: usize,
        source: &'a Source<'a>,
        (times, max_row_count): (&Range<Timestamp>, usize),
        mut visit: impl FnMut(SingleEntries<'a, '_>),
    ) -> Result<(), StorageError> {
        let (bound_sources, mut other_users) = (&self.sources.selections[selection_index], Bitmap::default());
        let is_main = |bound: &&BoundSource| std::ptr::eq(&bound.source, source);
        for bound in bound_sources.iter().filter(|bound| !is_main(bound)) {
            other_users.unite(self.select_users(bound));
        }
        self.members.subtract(&other_users);
        let bound = bound_sources.iter().find(is_main).expect("the source is one of the selection");
        let entries = self.select_entries(bound)?;
        let (mut other_entries, is_within) = (vec![0; entries.words().len()], source.is_within(times));
        self.chunk.borrow_mut().visit_chunks(&entries, |chunk| {
            chunk.read_offsets(bound);
            if !is_within || max_row_count < source.section.row_count() {
                let mut is_other: [bool; CHUNK_LEN] = std::array::from_fn(|index| {
                    chunk.row_ends[index].wrapping_sub(chunk.row_starts[index]) as usize > max_row_count
                });
                let mut is_dropped = is_other;
                if !is_within {
                    chunk.read_times(bound);
                    for index in 0..chunk.len {
                        let (first_time, last_time) = (chunk.first_times[index], chunk.last_times[index]);
                        is_dropped[index] |= (first_time < times.start) | (last_time >= times.end);
                        is_other[index] = is_dropped[index] & (first_time < times.end) & (last_time >= times.start);
                    }
                }
                chunk.mark_entries(&is_other, &mut other_entries);
                chunk.indexes.update_and_retain(|index| !is_dropped[usize::from(*index)]);
            }
            visit(SingleEntries { source, chunk });
            Ok(())
        })?;
        other_users.unite(self.find_users(bound, &other_entries.into())?);
        self.members = other_users;
        Ok(())
    }

    /// Returns the source of the unit that probably has the most events of a selection in `times`, and an estimate of
    /// their number.
    pub fn find_main_source(
        &self,
        selection_index: usize,
        times: &Range<Timestamp>,
    ) -> Option<(&'a Source<'a>, usize)> {
        let estimate_events = |bound: &'a BoundSource<'a>| {
            let (section, (first_time, last_time)) = (bound.source.section, bound.source.section.time_range());
            let overlap = times.end.min(last_time + 1) - times.start.max(first_time);
            let time_share = overlap.max(0) as f64 / (last_time + 1 - first_time) as f64;
            let entry_share = bound.entry_count as f64 / section.entry_count() as f64;
            let row_share = if bound.has_conditions() { ASSUMED_MATCH_SHARE } else { 1.0 };
            (&bound.source, (section.row_count() as f64 * time_share * entry_share * row_share) as usize)
        };
        self.sources.selections[selection_index].iter().map(estimate_events).max_by_key(|(_, count)| *count)
    }
}
