//! Finds the users who have an event of a selection, mostly from their entries alone.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_storage::StorageError;

use super::entries::CHUNK_LEN;
use super::sources::BoundSource;
use crate::scan::bitmap::Bitmap;
use crate::scan::{UserSet, simd};

/// Bounds on a set of users or of entries.
#[derive(Default)]
pub(super) struct Candidates {
    /// All of these have an event.
    pub certain: Bitmap,
    /// Only these can have one.
    pub possible: Bitmap,
}

impl UserSet<'_> {
    /// Returns exactly the members who have an event of the selection `selection_index` in `times`.
    pub(super) fn find_users_with(
        &self,
        selection_index: usize,
        times: &Range<Timestamp>,
    ) -> Result<Bitmap, StorageError> {
        let Candidates { certain: mut users, possible: mut undecided } =
            self.find_candidates(selection_index, times)?;
        undecided.subtract(&users);
        for part in self.with_members(undecided).split() {
            let probes = part.read_selections(selection_index..selection_index + 1)?.find_first_times(0, times);
            users
                .unite(Bitmap::from_iter(probes.iter().map(|probe| probe.user as usize)).deposit(part.members.words()));
        }
        Ok(users)
    }

    /// Bounds the members who have an event of the selection `selection_index` in `times`, without any search.
    pub(super) fn find_candidates(
        &self,
        selection_index: usize,
        times: &Range<Timestamp>,
    ) -> Result<Candidates, StorageError> {
        let mut users = Candidates::default();
        for bound in &self.sources.selections[selection_index] {
            if bound.has_match_in_each_entry && bound.source.is_within(times) {
                let numbers = self.select_users(bound);
                users.certain.unite(numbers.clone());
                users.possible.unite(numbers);
            } else {
                let Candidates { certain, possible } =
                    self.classify_entries(bound, &self.select_entries(bound)?, times)?;
                users.certain.unite(self.find_users(bound, &certain)?);
                users.possible.unite(self.find_users(bound, &possible)?);
            }
        }
        Ok(users)
    }

    /// Bounds those `entries` of `bound` that have a match in `times`.
    fn classify_entries(
        &self,
        bound: &BoundSource,
        entries: &Bitmap,
        times: &Range<Timestamp>,
    ) -> Result<Candidates, StorageError> {
        let is_unfiltered = bound.source.test.accepts_all();
        let [mut certain, mut possible] = [(); 2].map(|()| vec![0; entries.words().len()]);
        self.chunk.borrow_mut().visit_chunks(entries, |chunk| {
            let (mut first_matches, mut may_match) = ([is_unfiltered; CHUNK_LEN], [true; CHUNK_LEN]);
            let mut has_match = [bound.has_match_in_each_entry; CHUNK_LEN];
            if !bound.has_match_in_each_entry {
                chunk.read_offsets(bound);
                chunk.probe_matches(bound, [&mut first_matches, &mut has_match, &mut may_match]);
            }
            if !bound.source.is_within(times) {
                chunk.read_times(bound);
                let (first_times, last_times) = (&chunk.first_times, &chunk.last_times);
                simd::vectorize(
                    #[inline(always)]
                    || {
                        for index in 0..CHUNK_LEN {
                            let (first_time, last_time) = (first_times[index], last_times[index]);
                            let has_first = (times.start <= first_time) & (first_time < times.end);
                            let has_last = (times.start <= last_time) & (last_time < times.end);
                            has_match[index] = (has_first & has_last & has_match[index])
                                | (has_first & first_matches[index])
                                | (has_last & is_unfiltered);
                            may_match[index] &= (first_time < times.end) & (times.start <= last_time);
                        }
                    },
                );
            }
            chunk.mark_entries(&has_match, &mut certain);
            chunk.mark_entries(&may_match, &mut possible);
            Ok(())
        })?;
        Ok(Candidates { certain: certain.into(), possible: possible.into() })
    }
}
