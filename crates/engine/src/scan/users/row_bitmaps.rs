//! Counts small users in a few groups without visiting them: a bitmap over the rows of a section becomes one over its
//! entries, and that one over the users.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_storage::StorageError;

use super::entries::CHUNK_LEN;
use super::sources::BoundSource;
use crate::scan::bitmap::{Bitmap, WORD_BITS};
use crate::scan::conditions::byte_codes::ByteCodeTest;
use crate::scan::conditions::filter::RowTest;
use crate::scan::events::source::FieldColumn;
use crate::scan::{UserSet, simd, split_rows};

impl UserSet<'_> {
    /// Adds to each of `user_counts` the members who have an event of the first selection in `times` with that id. The
    /// breakdown must be one field that fits an [`IdSet`](crate::scan::IdSet), or be empty, which gives all events id 0.
    pub fn count_users_by_id(&self, times: &Range<Timestamp>, user_counts: &mut [u64]) -> Result<(), StorageError> {
        let mut users = vec![Bitmap::default(); user_counts.len()];
        for bound in &self.sources.selections[0] {
            self.find_users_by_id(bound, times, &mut users)?;
        }
        user_counts.iter_mut().zip(users).for_each(|(count, users)| *count += users.count_indexes() as u64);
        Ok(())
    }

    fn find_users_by_id(
        &self,
        bound: &BoundSource,
        times: &Range<Timestamp>,
        users: &mut [Bitmap],
    ) -> Result<(), StorageError> {
        let (source, entries) = (&bound.source, self.select_entries(bound)?);
        let Some(first_word) = entries.words().iter().position(|word| *word != 0) else { return Ok(()) };
        let last_word = entries.words().iter().rposition(|word| *word != 0).unwrap_or(first_word);
        let span = first_word * WORD_BITS..source.section.entry_count().min((last_word + 1) * WORD_BITS);
        let rows = bound.row_offsets.get_offset_range(span.clone());
        let mut ends = vec![0; rows.len().div_ceil(WORD_BITS)];
        let mut offsets = [0; CHUNK_LEN + simd::OUTPUT_SLACK];
        for entries in split_rows(span.start + 1..span.end + 1, CHUNK_LEN) {
            let entry_count = simd::unpack_codes(&bound.row_offsets, entries, None, &mut offsets);
            let last_rows = offsets[..entry_count].iter().map(|offset| *offset as usize - rows.start - 1);
            last_rows.for_each(|row| ends[row / WORD_BITS] |= 1 << (row % WORD_BITS));
        }
        let time_ranges = [times.start..=times.end - 1];
        let time_test = (!source.is_within(times)).then(|| RowTest::from_ranges(source.timestamps, &time_ranges));
        let matches = RowTest::all(time_test.into_iter().chain([source.test.clone()])).build_mask(rows.clone());
        let mut add_users = |id: u32, mask: &[u64]| {
            let mut segments = vec![0; ends.len()];
            if simd::find_segments(&ends, mask, &mut segments) {
                let mut found_entries =
                    Bitmap::from([&vec![0; first_word], Bitmap::from(segments).extract(&ends).words()].concat());
                found_entries.intersect(&entries);
                users[id as usize].unite(self.find_users(bound, &found_entries)?);
            }
            Ok(())
        };
        match source.fields[..self.sources.plan.breakdown.len()] {
            [] => add_users(0, &matches),
            [FieldColumn::ConstantText(id)] => add_users(id, &matches),
            [FieldColumn::Text { codes, ids }] => {
                // A bitmap for each bit of a code takes fewer passes over the column than one for each code.
                let (first_code, mut mask) = (codes.base() as usize, Vec::new());
                let build_plane = |bit: u32| {
                    let has_bit = |code: i64| (code - codes.base()) >> bit & 1 != 0;
                    RowTest::ByteCodes(ByteCodeTest::new(codes, has_bit)).build_mask(rows.clone())
                };
                let planes =
                    Vec::from_iter((0..(ids.code_count() - first_code).next_power_of_two().ilog2()).map(build_plane));
                for code in first_code..ids.code_count() {
                    mask.clone_from(&matches);
                    for (plane, bit) in planes.iter().zip(0..) {
                        let inversion = (((code - first_code) >> bit & 1) as u64).wrapping_sub(1);
                        mask.iter_mut().zip(plane).for_each(|(word, bits)| *word &= bits ^ inversion);
                    }
                    add_users(ids.get_id(code), &mask)?;
                }
                Ok(())
            }
            _ => unreachable!("the breakdown has at most one field, which is text"),
        }
    }
}
