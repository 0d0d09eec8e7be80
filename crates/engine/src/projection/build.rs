//! Builds a [`Part`]: decodes the rows in the order of their users, and then sorts them stably by key.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use userseq_model::{HashRange, Timestamp};
use userseq_storage::{Block, RunReader, Section, StorageError};

use super::buckets::Buckets;
use super::columns::{BoundColumn, CHUNK_ROWS};
use super::id_runs::IdRuns;
use super::part::{PackedNumbers, Part, PartAttribute, PartSection, RANK_WORD_COUNT, WORD_BITS, gallop, pack_flags};
use super::rows::{Attribute, RowChunk, RowSource};
use super::time_scale::TimeScale;
use crate::memory::{TemporaryCharge, abort_if_cancelled, charge_growth, push_charged};
use crate::scan::{simd, split_rows};

/// The peak memory of a build, the part included.
pub(super) const BUILD_BYTES_PER_ROW: usize = 24;
/// The most planes of a projection.
pub(super) const MAX_PLANE_COUNT: usize = u16::BITS as usize;
const TIME_SAMPLE_COUNT: usize = 2048;
/// With more possible keys for each row, a comparison sort is faster than a counting sort.
const MAX_COUNTED_KEYS_PER_ROW: usize = 16;
/// How many rows ahead the counting sort prefetches.
const PREFETCH_DISTANCE: usize = 16;

/// A row without its key.
#[derive(Clone, Copy, Default)]
struct Record {
    user: u32,
    bucket: u16,
    attributes: u16,
}

/// The entries of a section that lie in the cell.
struct Input<'a> {
    view_index: usize,
    block: Block<'a>,
    section: Section<'a>,
    hash_range: HashRange,
    entries: Range<usize>,
    rows: Range<usize>,
    /// The index of its first row among those of all inputs.
    first_index: usize,
}

/// An entry of an input.
#[derive(Clone, Copy)]
struct Entry {
    hash: u64,
    input_index: u32,
    /// Its index in the section, until the entries are numbered. Then its user.
    index: u32,
    /// Its rows among those of all inputs.
    start: u32,
    end: u32,
}

/// Consecutive rows of one user, among those of all inputs.
pub(super) struct Span {
    pub user: u32,
    pub start: u32,
    pub end: u32,
}

/// The rows of all inputs.
struct DecodedRows {
    keys: Vec<u32>,
    /// The attributes, above the bucket.
    values: Vec<u32>,
    /// Empty unless the part needs them.
    times: Vec<Timestamp>,
}

/// Builds the part for the runs `run_indexes` of `source` in `cell`.
pub(super) fn build_part(source: &RowSource, run_indexes: &[usize], cell: HashRange) -> Result<Part, StorageError> {
    let readers = Vec::from_iter(run_indexes.iter().map(|index| source.views[*index].run().open_transient_reader()));
    let inputs = list_inputs(source, run_indexes, &readers, cell)?;
    let input_row_count = inputs.last().map_or(0, |input| input.first_index + input.rows.len());
    let entry_count: usize = inputs.iter().map(|input| input.entries.len()).sum();
    let _charge = TemporaryCharge::begin();
    charge_growth(
        input_row_count * BUILD_BYTES_PER_ROW * (1 + usize::from(source.has_exact_times))
            + entry_count * 2 * size_of::<Entry>(),
    );

    let (entries, sections) = number_users(&inputs, entry_count)?;
    let scale = choose_scale(&inputs, input_row_count)?;
    let DecodedRows { keys, values, times } = decode_rows(source, run_indexes, &inputs, scale, input_row_count)?;
    let spans = order_by_time(&entries, &inputs)?;
    let create_record = |user, index: usize| Record {
        user,
        bucket: values[index] as u16,
        attributes: (values[index] >> u16::BITS) as u16,
    };
    let (records, group_keys, group_ends) = sort_rows(&spans, &keys, create_record);
    let exact_times =
        if source.has_exact_times { sort_rows(&spans, &keys, |_, index| times[index]).0 } else { Vec::new() };
    drop((values, times));
    let encode_runs = |Attribute { column, .. }: &Attribute| {
        if !column.has_many_ids() {
            return Ok(None);
        }
        let ids = decode_ids(column, run_indexes, &inputs)?;
        // The rows of a later step are few enough for a run each.
        let group_count = if source.has_exact_times { records.len() } else { group_keys.len() };
        Ok(IdRuns::new(&sort_rows(&spans, &keys, |_, index| ids[index]).0, group_count))
    };
    let id_runs = source.attributes.iter().map(encode_runs).collect::<Result<Vec<_>, StorageError>>()?;
    drop((keys, spans));

    let (row_count, user_count) = (records.len(), entries.last().map_or(0, |entry| entry.index as usize + 1));
    let word_count = row_count / WORD_BITS + 1;
    let mut buckets = vec![0; word_count * WORD_BITS];
    let mut planes = vec![vec![0; word_count]; source.count_planes()];
    let mut segment_ends = vec![0; word_count];
    transpose_records(&records, &mut buckets, &mut planes, &mut segment_ends);
    let buckets = if source.has_exact_times { Buckets::default() } else { Buckets::new(buckets) };
    group_ends
        .iter()
        .map(|end| *end as usize - 1)
        .for_each(|row| segment_ends[row / WORD_BITS] |= 1 << (row % WORD_BITS));
    let (mut segment_users, mut segment_ranks) = (Vec::new(), Vec::with_capacity(word_count.div_ceil(RANK_WORD_COUNT)));
    let mut rows = [0; RANK_WORD_COUNT * WORD_BITS + simd::OUTPUT_SLACK];
    for (words, first_row) in segment_ends.chunks(RANK_WORD_COUNT).zip((0..).step_by(RANK_WORD_COUNT * WORD_BITS)) {
        segment_ranks.push(segment_users.len() as u32);
        let segment_count = simd::list_set_bits(words, first_row, &mut rows);
        segment_users.extend(rows[..segment_count].iter().map(|row| records[*row as usize].user));
    }
    let first_time = sections.iter().map(|section| section.time_range.0).min().unwrap_or(0);
    let last_time = sections.iter().map(|section| section.time_range.1).max().unwrap_or(0);
    let mut planes = planes.into_iter();
    let create_attribute = |(Attribute { column, planes: indexes }, id_runs): (&Attribute, Option<IdRuns>)| {
        if column.has_many_ids() && id_runs.is_none() {
            source.refused_attributes.lock().push(column.field.clone());
            return None;
        }
        let planes = Vec::from_iter(planes.by_ref().take(indexes.len()));
        let count_values =
            |index: usize| planes.iter().fold(0, |word, plane: &Vec<u64>| word | plane[index]).count_ones() as usize;
        let has_nulls = (0..word_count).map(count_values).sum::<usize>() < row_count;
        Some(PartAttribute { field: column.field.clone(), ids: column.get_id_space(), planes, id_runs, has_nulls })
    };
    Ok(Part {
        views: run_indexes.iter().map(|index| source.views[*index].downgrade()).collect(),
        sections,
        row_count,
        user_count,
        times: first_time..last_time + 1,
        scale,
        buckets,
        exact_times,
        attributes: source.attributes.iter().zip(id_runs).filter_map(create_attribute).collect(),
        segment_ends,
        segment_ranks,
        segment_users: PackedNumbers::new(&segment_users, user_count),
        group_keys,
        group_ends,
        overlaps: Default::default(),
        links: Default::default(),
        visibilities: Default::default(),
        last_use_time: Default::default(),
        memory: Default::default(),
    })
}

fn list_inputs<'a>(
    source: &RowSource,
    run_indexes: &[usize],
    readers: &'a [RunReader],
    cell: HashRange,
) -> Result<Vec<Input<'a>>, StorageError> {
    let (mut inputs, mut first_index) = (Vec::new(), 0);
    for (view_index, (run_index, reader)) in run_indexes.iter().zip(readers).enumerate() {
        let view = &source.views[*run_index];
        let Some(run_range) = view.hash_range().intersect(cell) else { continue };
        let type_codes = RowSource::list_type_codes(&source.event_types, view);
        for block in reader.find_blocks(run_range) {
            let (users, hash_range) = (block.find_users(run_range)?, block.info().hash_range().intersect(run_range));
            for section in type_codes.iter().filter_map(|code| block.find_section(*code)) {
                let entries = section.find_entries(users.clone())?;
                let rows = section.user_offsets()?.get_offset_range(entries.clone());
                if let Some(hash_range) = hash_range.filter(|_| !rows.is_empty()) {
                    let row_count = rows.len();
                    inputs.push(Input { view_index, block, section, hash_range, entries, rows, first_index });
                    first_index += row_count;
                }
            }
        }
    }
    Ok(inputs)
}

/// Returns the entries of `inputs` in the order of their users, and what the part keeps of each input.
fn number_users(inputs: &[Input], entry_count: usize) -> Result<(Vec<Entry>, Vec<PartSection>), StorageError> {
    let (mut entries, mut sections) = (Vec::with_capacity(entry_count), Vec::new());
    for (input, input_index) in inputs.iter().zip(0..) {
        let Input { view_index, block, section, hash_range, first_index, .. } = *input;
        let (hashes, users, offsets) = (block.user_hashes()?, section.user_indexes()?, section.user_offsets()?);
        let get_index = |entry: usize| (offsets.get(entry) as usize - input.rows.start + first_index) as u32;
        entries.extend(input.entries.clone().map(|entry| Entry {
            hash: hashes.get(users.get(entry) as usize) as u64,
            input_index,
            index: entry as u32,
            start: get_index(entry),
            end: get_index(entry + 1),
        }));
        sections.push(PartSection {
            view_index,
            block_index: block.index(),
            type_code: section.type_code(),
            hash_range,
            time_range: section.time_range(),
            first_entry: input.entries.start,
            users: Vec::with_capacity(input.entries.len()),
        });
    }
    entries.sort_by_key(|entry| entry.hash);
    let (mut user_count, mut id_columns, mut identified) = (0, vec![None; inputs.len()], Vec::new());
    for equal_hashes in entries.chunk_by_mut(|left, right| left.hash == right.hash) {
        if let [entry] = equal_hashes {
            (entry.index, user_count) = (user_count, user_count + 1);
            continue;
        }
        identified.clear();
        for entry in &*equal_hashes {
            let Input { block, section, .. } = inputs[entry.input_index as usize];
            let (ids, users) = match &mut id_columns[entry.input_index as usize] {
                Some(columns) => &*columns,
                columns => columns.insert((block.user_ids()?, section.user_indexes()?)),
            };
            identified.push((ids.get(users.get(entry.index as usize) as usize), *entry));
        }
        identified.sort_by(|left, right| left.0.cmp(&right.0));
        for (position, (id, entry)) in identified.iter().enumerate() {
            user_count += u32::from(position == 0 || *id != identified[position - 1].0);
            equal_hashes[position] = Entry { index: user_count - 1, ..*entry };
        }
    }
    entries.iter().for_each(|entry| sections[entry.input_index as usize].users.push(entry.index));
    Ok((entries, sections))
}

fn choose_scale(inputs: &[Input], row_count: usize) -> Result<TimeScale, StorageError> {
    let mut samples: Vec<Timestamp> = Vec::new();
    for input in inputs {
        let (timestamps, rows) = (input.section.timestamps()?, input.rows.clone());
        samples.extend(rows.step_by(row_count.div_ceil(TIME_SAMPLE_COUNT)).map(|row| timestamps.get(row)));
    }
    Ok(TimeScale::fit_samples(&mut samples))
}

/// Returns the rows of `entries` in the order of their users, times and inputs.
fn order_by_time(entries: &[Entry], inputs: &[Input]) -> Result<Vec<Span>, StorageError> {
    let timestamps = inputs.iter().map(|input| input.section.timestamps()).collect::<Result<Vec<_>, _>>()?;
    let get_time = |entry: &Entry, index: u32| {
        let input = &inputs[entry.input_index as usize];
        timestamps[entry.input_index as usize].get(index as usize - input.first_index + input.rows.start)
    };
    let (mut spans, mut rests) = (Vec::with_capacity(entries.len()), BinaryHeap::new());
    for user_entries in entries.chunk_by(|left, right| left.index == right.index) {
        if let &[Entry { index: user, start, end, .. }] = user_entries {
            push_charged(&mut spans, Span { user, start, end });
            continue;
        }
        rests.extend(
            user_entries
                .iter()
                .enumerate()
                .map(|(index, entry)| Reverse((get_time(entry, entry.start), index, entry.start))),
        );
        while let Some(Reverse((_, index, start))) = rests.pop() {
            let entry = &user_entries[index];
            let max_time = rests
                .peek()
                .map_or(Timestamp::MAX, |Reverse((time, next_index, _))| time - i64::from(*next_index < index));
            let is_before = |index: usize| get_time(entry, index as u32) <= max_time;
            let end = if is_before(entry.end as usize - 1) {
                entry.end
            } else {
                gallop(start as usize + 1..entry.end as usize, is_before) as u32
            };
            push_charged(&mut spans, Span { user: entry.index, start, end });
            rests.extend((end < entry.end).then(|| Reverse((get_time(entry, end), index, end))));
        }
    }
    Ok(spans)
}

fn decode_rows(
    source: &RowSource,
    run_indexes: &[usize],
    inputs: &[Input],
    scale: TimeScale,
    row_count: usize,
) -> Result<DecodedRows, StorageError> {
    let (mut keys, mut values, mut chunk) = (Vec::with_capacity(row_count), vec![0; row_count], RowChunk::new());
    let mut times = Vec::new();
    for input in inputs {
        abort_if_cancelled();
        let section =
            source.open_section(run_indexes[input.view_index], (input.block, input.section), &source.attributes)?;
        section.visit_chunks(input.rows.clone(), &mut chunk, |rows, chunk| {
            let (start, inputs) = (keys.len(), chunk.times.iter().zip(&chunk.attributes));
            let pairs = values[start..][..rows.len()].iter_mut().zip(inputs);
            simd::vectorize(
                #[inline(always)]
                || {
                    pairs.for_each(|(value, (time, bits))| {
                        *value = bits << u16::BITS | u32::from(scale.get_bucket(*time))
                    })
                },
            );
            keys.extend_from_slice(&chunk.keys[..rows.len()]);
            times.extend_from_slice(&chunk.times[..if source.has_exact_times { rows.len() } else { 0 }]);
        });
    }
    Ok(DecodedRows { keys, values, times })
}

fn decode_ids(column: &BoundColumn, run_indexes: &[usize], inputs: &[Input]) -> Result<Vec<u32>, StorageError> {
    let (mut ids, mut buffer) = (Vec::with_capacity(inputs.iter().map(|input| input.rows.len()).sum()), [0; _]);
    for input in inputs {
        let property = column.read_property(input.section)?;
        for rows in split_rows(input.rows.clone(), CHUNK_ROWS) {
            column.read_ids(run_indexes[input.view_index], &property, rows.clone(), &mut buffer);
            ids.extend_from_slice(&buffer[..rows.len()]);
        }
    }
    Ok(ids)
}

/// Returns a record for each row of `spans`, stably sorted by key; the distinct keys; and the row after each.
/// `create_record` takes the user and the index of a row.
#[inline]
pub(super) fn sort_rows<T: Copy + Default>(
    spans: &[Span],
    keys: &[u32],
    create_record: impl Fn(u32, usize) -> T,
) -> (Vec<T>, Vec<u32>, Vec<u32>) {
    let key_count = simd::vectorize(
        #[inline(always)]
        || keys.iter().fold(0, |count, key| (key + 1).max(count)) as usize,
    );
    let (mut group_keys, mut group_ends) = (Vec::new(), Vec::new());
    let mut add_group = |key: u32, row_count: usize| {
        group_keys.push(key);
        group_ends.push(group_ends.last().unwrap_or(&0) + row_count as u32);
        group_ends[group_ends.len() - 1]
    };
    let records = if key_count > MAX_COUNTED_KEYS_PER_ROW * keys.len() {
        let mut rows = Vec::with_capacity(keys.len());
        for span in spans {
            let indexes = span.start as usize..span.end as usize;
            rows.extend(indexes.map(|index| (keys[index], create_record(span.user, index))));
        }
        rows.sort_by_key(|(key, _)| *key);
        rows.chunk_by(|left, right| left.0 == right.0).for_each(|group| _ = add_group(group[0].0, group.len()));
        rows.iter().map(|(_, record)| *record).collect()
    } else {
        charge_growth(key_count * size_of::<u32>());
        let mut positions = vec![0u32; key_count];
        keys.iter().for_each(|key| positions[*key as usize] += 1);
        for (position, key) in positions.iter_mut().zip(0..).filter(|(count, _)| **count > 0) {
            *position = add_group(key, *position as usize) - *position;
        }
        let mut records = vec![T::default(); keys.len()];
        for span in spans {
            for index in span.start as usize..span.end as usize {
                let later_position = positions[*keys.get(index + PREFETCH_DISTANCE).unwrap_or(&0) as usize];
                simd::prefetch_address(records.as_ptr().wrapping_add(later_position as usize).cast());
                let position = &mut positions[keys[index] as usize];
                records[*position as usize] = create_record(span.user, index);
                *position += 1;
            }
        }
        records
    };
    group_keys.shrink_to_fit();
    group_ends.shrink_to_fit();
    (records, group_keys, group_ends)
}

/// Fills the columns of a part. It marks a row as the end of a segment only if the next has another user.
fn transpose_records(records: &[Record], buckets: &mut [u16], planes: &mut [Vec<u64>], segment_ends: &mut [u64]) {
    simd::vectorize(
        #[inline(always)]
        || {
            for (word_index, word_records) in records.chunks(WORD_BITS).enumerate() {
                let (mut attributes, mut is_end) = ([0; WORD_BITS], [false; WORD_BITS]);
                let pairs = buckets[word_index * WORD_BITS..].iter_mut().zip(&mut attributes);
                pairs
                    .zip(word_records)
                    .for_each(|(pair, record)| (*pair.0, *pair.1) = (record.bucket, record.attributes));
                let pairs = word_records.iter().zip(&records[word_index * WORD_BITS + 1..]);
                is_end.iter_mut().zip(pairs).for_each(|(is_end, (record, next))| *is_end = record.user != next.user);
                segment_ends[word_index] = pack_flags(|offset| is_end[offset]);
                for (plane, bit) in planes.iter_mut().zip(0..) {
                    plane[word_index] = pack_flags(|offset| attributes[offset] >> bit & 1 != 0);
                }
            }
        },
    );
}
