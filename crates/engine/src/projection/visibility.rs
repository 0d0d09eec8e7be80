//! The rows of a part that the masks of a snapshot hide.
//!
//! An expiry hides all rows before some time, which costs only a look at each user's first visible row. The other
//! hidden rows, or the visible ones if those are fewer, are decoded and looked up in the part.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_storage::{PackedColumn, RunReader, StorageError, WeakRunView};

use super::budget::{BuildBudget, BuildError};
use super::build::{BUILD_BYTES_PER_ROW, Span, sort_rows};
use super::cell::BoundPart;
use super::exact_times::read_buckets;
use super::overlap::SparseWords;
use super::part::{Part, WORD_BITS, gallop};
use super::rows::{RowChunk, RowSource};
use crate::memory::{TemporaryCharge, abort_if_cancelled, charge_growth, push_charged};

/// Looking a row up costs as much as building this many.
const BUILT_ROWS_PER_LOCATED_ROW: usize = 2;

pub(super) struct Visibility {
    /// The runs of the part, with their masks.
    pub views: Vec<WeakRunView>,
    /// All earlier rows are hidden.
    pub start_time: Timestamp,
    /// Has every hidden row from `start_time` on and, in a part with exact times, the earlier ones too.
    pub hidden_rows: SparseWords,
}

/// Consecutive rows of one user in a section.
struct SourceRows {
    /// An index into [`Part::sections`].
    section_index: usize,
    user: u32,
    rows: Range<usize>,
}

/// A section of a part in one snapshot.
struct MaskedSection<'a> {
    users: &'a [u32],
    first_entry: usize,
    first_time: Timestamp,
    offsets: PackedColumn<'a>,
    timestamps: PackedColumn<'a>,
    hidden_rows: Option<PackedColumn<'a>>,
}

impl MaskedSection<'_> {
    fn iter_entries(&self) -> impl Iterator<Item = (u32, Range<usize>)> {
        let entries = self.users.iter().zip(self.first_entry..);
        entries.map(|(user, entry)| (*user, self.offsets.get_offset_range(entry..entry + 1)))
    }

    fn count_visible_rows(&self) -> usize {
        let rows = self.offsets.get_offset_range(self.first_entry..self.first_entry + self.users.len());
        rows.len() - self.hidden_rows.map_or(0, |hidden_rows| hidden_rows.count_ones(rows))
    }

    /// Returns the first of `rows` whose state is `is_hidden`, or their end.
    fn find_row(&self, rows: Range<usize>, is_hidden: bool) -> usize {
        /// A word that starts at any bit of a byte has at least this many bits of the column.
        const STEP: usize = 56;
        let Some(hidden_rows) = self.hidden_rows else { return if is_hidden { rows.end } else { rows.start } };
        let find_in_word = |start: usize| {
            let word = u64::from_le_bytes(*hidden_rows.bytes()[start / 8..].first_chunk().expect("a mask is padded"));
            let offset = ((if is_hidden { word } else { !word }) >> (start % 8)).trailing_zeros() as usize;
            (offset < STEP).then_some(start + offset)
        };
        rows.clone().step_by(STEP).find_map(find_in_word).map_or(rows.end, |row| row.min(rows.end))
    }

    /// Returns a lower bound on the times of the visible rows.
    fn find_first_visible_time(&self) -> Timestamp {
        let find_time = |(_, rows): (u32, Range<usize>)| {
            let row = self.find_row(rows.clone(), false);
            if row < rows.end { self.timestamps.get(row) } else { Timestamp::MAX }
        };
        match self.hidden_rows {
            None => self.first_time,
            Some(_) => self.iter_entries().map(find_time).fold(Timestamp::MAX, Timestamp::min),
        }
    }
}

impl Visibility {
    pub fn new(source: &RowSource, bound: &BoundPart, budget: &mut BuildBudget) -> Result<Self, BuildError> {
        let (part, _charge) = (&*bound.part, TemporaryCharge::begin());
        let views = Vec::from_iter(bound.run_indexes.iter().map(|index| &source.views[*index]));
        let readers = Vec::from_iter(views.iter().map(|view| view.run().open_reader()));
        let mut sections = Vec::new();
        for own in &part.sections {
            let (_, section) = own.open(&readers[own.view_index])?;
            sections.push(MaskedSection {
                users: &own.users,
                first_entry: own.first_entry,
                first_time: own.time_range.0,
                offsets: section.user_offsets()?,
                timestamps: section.timestamps()?,
                hidden_rows: views[own.view_index].hidden_rows(own.block_index, own.type_code),
            });
        }
        let start_time = sections.iter().map(MaskedSection::find_first_visible_time).min().unwrap_or(Timestamp::MAX);
        let visible_count: usize = sections.iter().map(MaskedSection::count_visible_rows).sum();
        let count_rows = |rows: &[SourceRows]| rows.iter().map(|rows| rows.rows.len()).sum::<usize>();
        let mut rows = list_rows(&sections, true, start_time);
        let is_hidden = count_rows(&rows) <= visible_count;
        if !is_hidden {
            rows = list_rows(&sections, false, start_time);
        }
        budget.charge_rows(BUILT_ROWS_PER_LOCATED_ROW * count_rows(&rows) + rows.len())?;
        charge_growth(count_rows(&rows) * BUILD_BYTES_PER_ROW + part.row_count / 8);

        let mut words = locate_rows((source, bound, &readers), &rows, is_hidden)?;
        if !is_hidden {
            words.iter_mut().for_each(|word| *word = !*word);
        }
        for (row, time) in part.exact_times.iter().enumerate() {
            words[row / WORD_BITS] |= u64::from(*time < start_time) << (row % WORD_BITS);
        }
        let views = views.iter().map(|view| view.downgrade()).collect();
        Ok(Self { views, start_time, hidden_rows: SparseWords::from_words(words) })
    }
}

/// Returns the rows from `start_time` on whose state is `is_hidden`. No earlier row may be visible.
fn list_rows(sections: &[MaskedSection], is_hidden: bool, start_time: Timestamp) -> Vec<SourceRows> {
    let mut list = Vec::new();
    for (section_index, section) in sections.iter().enumerate() {
        for (user, entry_rows) in section.iter_entries().take_while(|_| section.hidden_rows.is_some() || !is_hidden) {
            let mut start = section.find_row(entry_rows.clone(), is_hidden);
            while start < entry_rows.end {
                let end = section.find_row(start..entry_rows.end, !is_hidden);
                if section.timestamps.get(end - 1) >= start_time {
                    let rows = section.timestamps.gallop(start..end, |time| time < start_time)..end;
                    push_charged(&mut list, SourceRows { section_index, user, rows });
                }
                start = section.find_row(end..entry_rows.end, is_hidden);
            }
        }
    }
    list
}

/// Returns a bitmap over the part with `source_rows`, the result of [`list_rows`] for `is_hidden`. It may have earlier
/// rows in that state too.
fn locate_rows(
    (source, bound, readers): (&RowSource, &BoundPart, &[RunReader]),
    source_rows: &[SourceRows],
    is_hidden: bool,
) -> Result<Vec<u64>, StorageError> {
    let (part, mut chunk) = (&*bound.part, RowChunk::new());
    let (mut keys, mut buckets, mut spans) = (Vec::new(), Vec::new(), Vec::with_capacity(source_rows.len()));
    for section_rows in source_rows.chunk_by(|left, right| left.section_index == right.section_index) {
        abort_if_cancelled();
        let own = &part.sections[section_rows[0].section_index];
        let section =
            source.open_section(bound.run_indexes[own.view_index], own.open(&readers[own.view_index])?, &[])?;
        for SourceRows { user, rows, .. } in section_rows {
            spans.push(Span { user: *user, start: keys.len() as u32, end: (keys.len() + rows.len()) as u32 });
            section.visit_chunks(rows.clone(), &mut chunk, |rows, chunk| {
                keys.extend_from_slice(&chunk.keys[..rows.len()]);
                buckets.extend(chunk.times[..rows.len()].iter().map(|time| part.scale.get_bucket(*time)));
            });
        }
    }
    spans.sort_by_key(|span| span.user);
    let (mut records, group_keys, group_ends) = sort_rows(&spans, &keys, |user, index| (user, buckets[index]));

    let (mut words, mut mixed_buckets) = (vec![0; part.word_count()], Vec::new());
    let mut set_bit = |row: usize| words[row / WORD_BITS] |= 1 << (row % WORD_BITS);
    let (mut group, mut start, mut rank_hint) = (0, 0, 0);
    for (key, end) in group_keys.into_iter().zip(group_ends) {
        group = gallop(group..part.group_keys.len(), |index| part.group_keys[index] < key);
        let (mut segments, records) = (part.find_group_segments(group), &mut records[start..end as usize]);
        for records in records.chunk_by_mut(|left, right| left.0 == right.0) {
            segments.start = gallop(segments.clone(), |index| part.segment_users.get(index) < records[0].0);
            let mut rows = part.find_rows(segments.start, &mut rank_hint);
            if rows.len() == records.len() {
                rows.for_each(&mut set_bit);
                continue;
            }
            records.sort_unstable();
            for records in records.chunk_by(|left, right| left == right) {
                let (user, bucket) = records[0];
                let bucket_rows = find_bucket_rows(part, rows.clone(), bucket);
                rows.start = bucket_rows.end;
                if bucket_rows.len() == records.len() {
                    bucket_rows.for_each(&mut set_bit);
                } else {
                    push_charged(&mut mixed_buckets, (user, key, bucket, bucket_rows));
                }
            }
        }
        start = end as usize;
    }
    let exact_rows =
        read_buckets(source, bound, mixed_buckets.iter().map(|(user, _, bucket, _)| (*user, *bucket)).collect())?;
    for (user, key, bucket, rows) in mixed_buckets {
        let first = (user, key, part.scale.get_times(bucket).start);
        let exact_rows = &exact_rows[exact_rows.partition_point(|exact| exact.get_order() < first)..];
        rows.zip(exact_rows).filter(|(_, exact)| exact.is_hidden == is_hidden).for_each(|(row, _)| set_bit(row));
    }
    Ok(words)
}

/// Returns those of `rows`, which belong to one segment, that lie in `bucket`.
fn find_bucket_rows(part: &Part, rows: Range<usize>, bucket: u16) -> Range<usize> {
    let start = gallop(rows.clone(), |row| part.compare_bucket(row, bucket).is_lt());
    start..gallop(start..rows.end, |row| part.compare_bucket(row, bucket).is_eq())
}
