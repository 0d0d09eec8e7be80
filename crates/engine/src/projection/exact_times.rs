//! Finds the exact times of the few rows whose buckets do not decide a comparison.
//!
//! A segment is sorted by exact time. So its `n`th row in a bucket has the `n`th of the times that the runs have for
//! that user, key and bucket.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_storage::StorageError;

use super::buckets::BucketBound;
use super::cell::BoundPart;
use super::part::{WORD_BITS, gallop};
use super::rows::{RowChunk, RowSource};
use crate::memory::{TemporaryCharge, abort_if_cancelled, push_charged, sort_charged};
use crate::scan::simd;

/// A row of a run.
#[derive(Clone, Copy)]
pub(super) struct ExactRow {
    pub user: u32,
    pub key: u32,
    pub time: Timestamp,
    pub is_hidden: bool,
}

impl ExactRow {
    pub fn get_order(&self) -> (u32, u32, Timestamp) {
        (self.user, self.key, self.time)
    }
}

/// Clears in `mask` the rows of `bound` outside `times`, which must overlap those of the part.
pub(super) fn match_times(
    source: &RowSource,
    bound: &BoundPart,
    times: &Range<Timestamp>,
    mask: &mut [u64],
) -> Result<(), StorageError> {
    let (part, mut cut_rows, _charge) = (&*bound.part, Vec::new(), TemporaryCharge::begin());
    let times = times.start.max(part.times.start)..times.end.min(part.times.end);
    let mut rows = Vec::new();
    for (is_start, time, part_time) in [(true, times.start, part.times.start), (false, times.end, part.times.end)] {
        if time != part_time {
            let bucket = part.scale.get_bucket(time - i64::from(!is_start));
            let bucket_times = part.scale.get_times(bucket);
            let is_cut = time != if is_start { bucket_times.start } else { bucket_times.end };
            part.buckets.retain_rows(BucketBound { bucket, is_start, is_cut }, mask, &mut cut_rows);
            for row in cut_rows.drain(..).map(|row| row as usize) {
                push_charged(&mut rows, (part.get_user(row), row, bucket));
            }
        }
    }
    rows.sort_unstable();
    let exact_rows = read_buckets(source, bound, rows.iter().map(|(user, _, bucket)| (*user, *bucket)).collect())?;
    let mut start = 0;
    for (user, row, bucket) in rows {
        let first = (user, part.get_key(row), part.scale.get_times(bucket).start);
        start = gallop(start..exact_rows.len(), |index| exact_rows[index].get_order() < first);
        let exact = exact_rows[start + part.get_bucket_rank(row, bucket)];
        assert_eq!(
            (exact.user, exact.key),
            (user, first.1),
            "a projection and its runs have different rows in a bucket"
        );
        mask[row / WORD_BITS] |= u64::from(times.contains(&exact.time)) << (row % WORD_BITS);
    }
    Ok(())
}

/// Returns the stably sorted rows that the runs of a part have for `requests`, each a user and a bucket. They stay charged.
pub(super) fn read_buckets(
    source: &RowSource,
    BoundPart { part, run_indexes, .. }: &BoundPart,
    mut requests: Vec<(u32, u16)>,
) -> Result<Vec<ExactRow>, StorageError> {
    requests.sort_unstable();
    requests.dedup();
    let (mut exact_rows, mut chunk, mut lookups) = (Vec::new(), None, Vec::new());
    for own in part.sections.iter().filter(|_| !requests.is_empty()) {
        let [first_bucket, last_bucket] = [own.time_range.0, own.time_range.1].map(|time| part.scale.get_bucket(time));
        let (requests, mut index) = (&requests[requests.partition_point(|(user, _)| *user < own.users[0])..], 0);
        for &(user, bucket) in requests.iter().take_while(|(user, _)| *user <= own.users[own.users.len() - 1]) {
            if (first_bucket..=last_bucket).contains(&bucket) {
                index = gallop(index..own.users.len(), |index| own.users[index] < user);
                lookups.extend((own.users[index] == user).then_some((user, bucket, own.first_entry + index)));
            }
        }
        if lookups.is_empty() {
            continue;
        }
        abort_if_cancelled();
        let reader = source.views[run_indexes[own.view_index]].run().open_reader();
        let (block, section) = own.open(&reader)?;
        let (run_index, chunk) = (run_indexes[own.view_index], chunk.get_or_insert_with(RowChunk::new));
        let key_index = source.key.as_ref().and_then(|key| key.field.property_index);
        if let Some(lookup) = section.request_row_lookup(key_index, lookups.len())? {
            let hidden_rows = source.views[run_index].hidden_rows(block.index(), section.type_code());
            for (user, bucket, entry) in lookups.drain(..) {
                let (rows, times) = (section.user_offsets()?.get_entry_range(entry), part.scale.get_times(bucket));
                for row in lookup.find_row(rows.clone(), times.start)?..rows.end {
                    let time = lookup.read_timestamp(row)?;
                    if time >= times.end {
                        break;
                    }
                    if let Some((column, value)) = source.key.as_ref().zip(lookup.read_property(row)?) {
                        column.read_ids(run_index, &value, 0..1, &mut chunk.keys);
                    }
                    let is_hidden = hidden_rows.is_some_and(|hidden_rows| hidden_rows.get(row) != 0);
                    push_charged(&mut exact_rows, ExactRow { user, key: chunk.keys[0], time, is_hidden });
                }
            }
            continue;
        }
        let section = source.open_section(run_index, (block, section), &[])?;
        let timestamps = &section.timestamps;
        for (user, bucket, entry) in lookups.drain(..) {
            let (rows, times) = (section.row_offsets.get_offset_range(entry..entry + 1), part.scale.get_times(bucket));
            let section_times = own.time_range.0..own.time_range.1 + 1;
            let start = simd::search_rows(timestamps, rows.clone(), section_times, times.start.max(own.time_range.0));
            let end = timestamps.gallop(start..rows.end, |time| time < times.end);
            section.visit_chunks(start..end, chunk, |rows, chunk| {
                for (row, (&key, &time)) in rows.zip(chunk.keys.iter().zip(&chunk.times)) {
                    push_charged(&mut exact_rows, ExactRow { user, key, time, is_hidden: section.is_hidden(row) });
                }
            });
        }
    }
    sort_charged(&mut exact_rows, |left, right| left.get_order().cmp(&right.get_order()));
    Ok(exact_rows)
}
