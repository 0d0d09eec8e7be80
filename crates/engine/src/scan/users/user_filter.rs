//! Selects users by their number of events.

use std::ops::{Range, RangeInclusive};

use userseq_model::Timestamp;
use userseq_storage::StorageError;

use crate::scan::bitmap::Bitmap;
use crate::scan::{Cursors, Probe, UserSet, WorkList};

impl UserSet<'_> {
    /// Removes the users whom the query's user filters reject. Their selections are the last ones.
    pub(super) fn apply_user_filters(&mut self) -> Result<(), StorageError> {
        let plan = self.sources.plan;
        let mut filters = plan.user_filter_counts.iter().zip(plan.selections.len() - plan.user_filter_counts.len()..);
        filters.try_for_each(|(accepted, selection_index)| {
            self.retain_by_count(selection_index, &plan.selections[selection_index].times, accepted)
        })
    }

    /// Keeps the members whose number of events of the selection `selection_index` in `times` is `accepted`.
    pub fn retain_by_count(
        &mut self,
        selection_index: usize,
        times: &Range<Timestamp>,
        accepted: &RangeInclusive<u64>,
    ) -> Result<(), StorageError> {
        match (*accepted.start(), *accepted.end()) {
            (1, u64::MAX) => self.members = self.find_users_with(selection_index, times)?,
            (0, 0) => self.members.subtract(&self.find_users_with(selection_index, times)?),
            _ => {
                let mut accepted_users = Bitmap::default();
                for part in self.split() {
                    let counts = part.count_events(selection_index, times, accepted)?;
                    let ranks = Bitmap::from_iter((0..counts.len()).filter(|rank| accepted.contains(&counts[*rank])));
                    accepted_users.unite(ranks.deposit(part.members.words()));
                }
                self.members = accepted_users;
            }
        }
        Ok(())
    }

    /// Counts each member's events of the selection `selection_index` in `times`, as far as it takes to
    /// tell whether the count is `accepted`.
    fn count_events(
        &self,
        selection_index: usize,
        times: &Range<Timestamp>,
        accepted: &RangeInclusive<u64>,
    ) -> Result<Vec<u64>, StorageError> {
        // The entries decide most small users. The rows of the other entries go to `cursors`.
        let (mut counts, mut cursors) = (vec![0u64; self.len()], None);
        self.visit_entries(selection_index, |bound, chunk| {
            let (is_unfiltered, counts) = (bound.source.test.accepts_all(), &mut counts[..]);
            chunk.read_rows(bound, times);
            if is_unfiltered || chunk.count_matches(bound) {
                let mut indexes = std::mem::take(&mut chunk.indexes);
                indexes.update_and_retain(|&mut index| {
                    let (row_count, index) = (chunk.get_rows(index).len() as u32, usize::from(index));
                    let match_count = if is_unfiltered { row_count } else { chunk.match_counts[index] };
                    let is_decided = (chunk.first_times[index] >= times.start) & (chunk.last_times[index] < times.end);
                    counts[chunk.users[index] as usize] += u64::from(is_decided) * u64::from(match_count);
                    !is_decided
                });
                chunk.indexes = indexes;
            }
            if !chunk.indexes.is_empty() {
                chunk.add_cursors(bound, cursors.get_or_insert_with(|| Cursors::new(counts.len(), 0)));
            }
            Ok(())
        })?;
        if let Some(mut cursors) = cursors {
            let mut probes = list_undecided_users(&cursors, &counts, accepted, times.start);
            cursors.skip_before(&probes);
            probes.iter_mut().for_each(|probe| probe.time = times.end);
            cursors.take_before(&probes, |cursor, rows| {
                counts[cursor.user as usize] += cursor.to_piece().count_matches(rows) as u64;
            });
        }
        Ok(counts)
    }
}

/// Returns a probe at `time` for each user whose rows in `cursors` can move `counts` into or out of `accepted`.
fn list_undecided_users(cursors: &Cursors, counts: &[u64], accepted: &RangeInclusive<u64>, time: i64) -> Vec<Probe> {
    let (mut row_counts, mut probes) = (vec![0; counts.len()], Vec::new());
    for cursor in cursors.as_slice().iter().filter(|cursor| !cursor.rows().is_empty()) {
        probes.push_if(row_counts[cursor.user as usize] == 0, Probe { user: cursor.user, time });
        row_counts[cursor.user as usize] += cursor.rows().len() as u64;
    }
    probes.update_and_retain(|probe| {
        let (low, high) = (counts[probe.user as usize], counts[probe.user as usize] + row_counts[probe.user as usize]);
        ((low < *accepted.start()) & (high >= *accepted.start()))
            | ((low <= *accepted.end()) & (high > *accepted.end()))
    });
    probes
}
