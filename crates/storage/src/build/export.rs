//! Decodes runs back into event batches, one page of bounded size at a time.

use std::convert::Infallible;
use std::iter;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{
    DictionaryColumn, EventBatch, HashRange, NumberColumn, PropertyColumn, PropertyType, SparseColumn, TextColumn,
};

use super::BuildPlan;
use super::chunks::Part;
use super::large_user::EventKey;
use super::ordered_rows::OrderedRows;
use super::source_reader::SourceReader;
use super::survey::MergeOutcome;
use super::table::Table;
use super::users::{User, UserGroups};
use crate::format::{Cells, CodeSet, TextOrder};
use crate::migration::occurrences;
use crate::{IdBuffer, Result, RunView, Snapshot, StoredId};

const BATCH_ROWS: usize = 1 << 16;
/// The memory of a decoded row, besides its properties.
const DECODED_ROW_BYTES: usize = 64;
/// About the ratio of the decoded size of properties to their stored size.
const TYPICAL_EXPANSION_FACTOR: usize = 4;
/// The memory of a value, null or not, once a batch is converted to dense columns or to rows.
const EXPANDED_VALUE_BYTES: usize = 16;

/// The sizes of [`Snapshot::read_page`].
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct PageLimits {
    /// About the most rows of a page.
    pub row_count: usize,
    /// About the most memory of a page, and also of one batch once each row has its own copy of every value.
    pub byte_count: usize,
    /// The number of properties to which the reader expands each row, if that is more than the runs have.
    pub property_count: usize,
}

/// A position in the order of an export. It is valid for every replica, whatever runs that has.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ReadPosition {
    hash: u64,
    /// `None` precedes all events of `hash`.
    key: Option<EventKey>,
}

impl ReadPosition {
    /// Returns the position before all events of `hash`.
    pub fn from_hash(hash: u64) -> Self {
        Self { hash, key: None }
    }

    /// Returns the first hash that has events from this position on.
    pub fn get_hash(&self) -> u64 {
        self.hash
    }
}

impl Snapshot {
    /// Returns the hashes from `start` to at most `last_hash` that probably fill a page. `start` must be in the snapshot.
    pub fn estimate_page_range(&self, start: &ReadPosition, last_hash: u64, limits: PageLimits) -> HashRange {
        estimate_page_range(&self.runs, start, last_hash.min(self.hash_range.last), limits)
    }

    /// Reads visible events from `start` on, of the users up to `last_hash`, which must be in the snapshot. Returns as
    /// many as `limits` allow, and the position of the next page, unless no hash is left.
    pub fn read_page(
        &self,
        start: &ReadPosition,
        last_hash: u64,
        limits: PageLimits,
    ) -> Result<(impl Iterator<Item = EventBatch> + use<>, Option<ReadPosition>)> {
        let (chunk, next_position) = read_chunk(&self.runs, start, last_hash, limits)?;
        Ok((chunk.into_batches(limits), next_position))
    }
}

/// Reads the visible rows of `range` in ascending order of user hash.
pub(crate) fn read_batches(runs: Arc<[RunView]>, range: HashRange) -> impl Iterator<Item = Result<EventBatch>> + Send {
    let limits = PageLimits { row_count: 1 << 18, byte_count: 64 << 20, property_count: 0 };
    let mut position = Some(ReadPosition::from_hash(range.first));
    let read_next_page = move || -> Option<Box<dyn Iterator<Item = _> + Send>> {
        let start = position.take().filter(|start| start.hash <= range.last)?;
        let last_hash = estimate_page_range(&runs, &start, range.last, limits).last;
        Some(match read_chunk(&runs, &start, last_hash, limits) {
            Ok((chunk, next_position)) => {
                position = next_position;
                Box::new(chunk.into_batches(limits).map(Ok))
            }
            Err(error) => Box::new(iter::once(Err(error))),
        })
    };
    iter::from_fn(read_next_page).flatten()
}

fn estimate_page_range(runs: &[RunView], start: &ReadPosition, last_hash: u64, limits: PageLimits) -> HashRange {
    let count_pages = |last_hash: u64| {
        let (mut row_count, mut byte_count) = (0, 0);
        for RunView { run, hash_range, .. } in runs {
            let range = hash_range.intersect(HashRange::new(start.hash, last_hash));
            let run_row_count = range.map_or(0, |range| run.estimate_rows(range));
            let stored_row_bytes = run.byte_count() / run.event_count().max(1);
            row_count += run_row_count;
            byte_count += run_row_count * (DECODED_ROW_BYTES + stored_row_bytes * TYPICAL_EXPANSION_FACTOR);
        }
        limits.count_pages(row_count, byte_count)
    };
    // The rest of a user is a page of its own.
    let mut candidates = HashRange::new(start.hash, if start.key.is_some() { start.hash } else { last_hash });
    while candidates.width() > 1 {
        let middle = candidates.first.midpoint(candidates.last);
        if count_pages(middle + 1) > 1 { candidates.last = middle } else { candidates.first = middle + 1 }
    }
    HashRange::new(start.hash, candidates.last)
}

impl PageLimits {
    fn count_pages(self, row_count: usize, byte_count: usize) -> usize {
        row_count.div_ceil(self.row_count.max(1)).max(byte_count.div_ceil(self.byte_count.max(1)))
    }
}

/// Reads the rows from `start` to `last_hash`, or the first part of them if they are too many for `limits`.
fn read_chunk(
    runs: &[RunView],
    start: &ReadPosition,
    last_hash: u64,
    limits: PageLimits,
) -> Result<(Chunk, Option<ReadPosition>)> {
    let plan = BuildPlan::for_runs(runs.iter().map(|view| (view, &[][..])));
    let mut part = match &start.key {
        Some(key) => Part::TimeSlice(plan.list_user_rows(start.hash)?.split_at(vec![key.clone()])?.remove(1)),
        None => Part::Users(HashRange::new(start.hash, last_hash)),
    };
    let mut next_position = part.get_hash_range().last.checked_add(1).map(ReadPosition::from_hash);
    // The margin spares most pages whose size was estimated a second attempt.
    let mut tolerated = PageLimits { row_count: limits.row_count * 2, byte_count: limits.byte_count * 3 / 2, ..limits };
    loop {
        let (row_count, byte_count) = match Chunk::read(&plan, &part, tolerated)? {
            Ok(chunk) => return Ok((chunk, next_position)),
            Err(size) => size,
        };
        let page_count = limits.count_pages(row_count, byte_count).max(2);
        let slices = match &part {
            Part::TimeSlice(slice) if slice.is_one_user() => slice.split_first_rows(row_count / page_count)?,
            _ => None,
        };
        let parts = slices.map(|slices| Vec::from_iter(slices.into_iter().map(Part::TimeSlice)));
        let Some(mut parts) = parts.map_or_else(|| plan.split_part(&part, page_count), |parts| Ok(Some(parts)))? else {
            tolerated = PageLimits { row_count: usize::MAX, byte_count: usize::MAX, ..limits };
            continue;
        };
        let key = if let Part::TimeSlice(slice) = &parts[1] { slice.start.clone() } else { None };
        next_position = Some(ReadPosition { hash: parts[1].get_hash_range().first, key });
        part = parts.swap_remove(0);
    }
}

/// The rows of a page, grouped by user.
struct Chunk {
    table: Table,
    dictionaries: Vec<TextColumn>,
    users: Vec<User>,
    /// The first position of each user in `rows`, followed by the row count.
    user_offsets: Vec<u32>,
    rows: OrderedRows,
}

impl Chunk {
    /// Reads `part`, or returns its estimated (rows, bytes) if they exceed `limits`.
    fn read(plan: &BuildPlan, part: &Part, limits: PageLimits) -> Result<std::result::Result<Self, (usize, usize)>> {
        let row_count = plan.estimate_part_rows(part)?;
        if limits.count_pages(row_count, row_count * DECODED_ROW_BYTES) > 1 {
            return Ok(Err((row_count, row_count * DECODED_ROW_BYTES)));
        }
        let (survey, mut dictionaries) = (plan.survey_part(part)?, Vec::new());
        let row_count = survey.table.total_row_count;
        let row_bytes = row_count * (DECODED_ROW_BYTES + survey.table.count_property_bytes_per_row());
        if limits.count_pages(row_count, row_bytes) > 1 {
            return Ok(Err((row_count, row_bytes)));
        }
        let outcome = survey.merge_dictionaries(TextOrder::Arbitrary, limits.byte_count - row_bytes, |texts| {
            dictionaries.push(texts.to_column());
            Ok(dictionaries.last().map_or(0, TextColumn::byte_count))
        });
        Ok(match outcome? {
            MergeOutcome::Merged(table, readers) => Ok(Self::decode(part, *table, readers, dictionaries)?),
            MergeOutcome::TooLarge { estimated_bytes } => Err((row_count, row_bytes + estimated_bytes)),
        })
    }

    fn decode(
        part: &Part,
        mut table: Table,
        mut readers: Vec<SourceReader>,
        dictionaries: Vec<TextColumn>,
    ) -> Result<Self> {
        part.read_rows(&mut readers, &mut table)?;
        let UserGroups { users, offsets, rows } = table.take_user_groups();
        Ok(Self { rows: OrderedRows::new(&table, rows), table, dictionaries, users, user_offsets: offsets })
    }

    fn into_batches(self, limits: PageLimits) -> impl Iterator<Item = EventBatch> {
        let row_count = self.user_offsets[self.users.len()] as usize;
        let (text_bytes, mut end) = (self.count_text_bytes(), 0);
        let fixed_bytes = DECODED_ROW_BYTES + limits.property_count.max(self.dictionaries.len()) * EXPANDED_VALUE_BYTES;
        iter::from_fn(move || {
            let (start, mut byte_count) = (end, 0);
            for &row in self.rows.get_rows(start..row_count.min(start + BATCH_ROWS)) {
                (end, byte_count) = (end + 1, byte_count + fixed_bytes + text_bytes[row as usize] as usize);
                if byte_count >= limits.byte_count {
                    break;
                }
            }
            (start < end).then(|| self.create_batch(start..end))
        })
    }

    /// Returns the total length of the strings of each row of the table.
    fn count_text_bytes(&self) -> Vec<u32> {
        let mut byte_counts = vec![0u32; self.table.timestamps.len()];
        for (property, texts) in self.table.properties.iter().zip(&self.dictionaries) {
            let Cells { is_string: true, rows, codes, .. } = &property.cells else { continue };
            for (index, &code) in codes.iter().enumerate().filter(|&(_, &code)| code != 0) {
                let row = rows.as_ref().map_or(index, |rows| rows[index] as usize);
                byte_counts[row] = byte_counts[row].saturating_add(texts.get(code as usize - 1).len() as u32);
            }
        }
        byte_counts
    }

    fn create_batch(&self, positions: Range<usize>) -> EventBatch {
        let (table, rows) = (&self.table, self.rows.get_rows(positions.clone()));
        let create_property = |index: usize| {
            Some((table.properties[index].property.name.clone(), self.create_column(index, positions.clone())?))
        };
        let mut batch = EventBatch {
            timestamps: rows.iter().map(|&row| table.timestamps[row as usize]).collect(),
            event_types: DictionaryColumn {
                codes: rows.iter().map(|&row| table.type_codes[row as usize] + 1).collect(),
                dictionary: table.event_types.entries().clone(),
            },
            properties: (0..table.properties.len()).filter_map(create_property).collect(),
            ..EventBatch::default()
        };
        let mut user_index = self.user_offsets.partition_point(|&offset| offset as usize <= positions.start) - 1;
        for (&row, position) in rows.iter().zip(positions) {
            user_index += usize::from(self.user_offsets[user_index + 1] as usize == position);
            batch.user_ids.push(table.users.get_id(self.users[user_index]).spell(&mut IdBuffer::default()));
            batch.event_ids.push(self.get_exported_id(row).spell(&mut IdBuffer::default()));
        }
        batch
    }

    fn get_exported_id(&self, row: u32) -> StoredId<'_> {
        let Ok(id) = occurrences::expand_id(self.table.get_event_id(row), |precision, hasher| {
            for (name_rank, sort_key) in self.table.iter_pairs(row, precision) {
                let index = self.table.name_order[name_rank];
                hasher.add_text(&self.table.properties[index].property.name);
                if self.table.properties[index].cells.is_string {
                    hasher.add_text(self.dictionaries[index].get(sort_key as usize - 1));
                } else {
                    hasher.add_number(sort_key);
                }
            }
            Ok::<_, Infallible>(())
        });
        id
    }

    fn create_column(&self, property_index: usize, positions: Range<usize>) -> Option<PropertyColumn> {
        let mut cells = Cells::default();
        self.rows.gather_cells(&self.table, property_index, positions.clone(), &mut cells);
        let sparse_rows = cells.rows.take();
        let values = match self.table.properties[property_index].property.property_type {
            PropertyType::Unknown => return None,
            PropertyType::String => {
                PropertyColumn::String(create_strings(cells.codes, &self.dictionaries[property_index]))
            }
            PropertyType::Integer => PropertyColumn::Integer(create_numbers(cells)),
            PropertyType::Decimal => PropertyColumn::Decimal(create_numbers(cells)),
            PropertyType::Boolean => PropertyColumn::Boolean(create_numbers(cells)),
        };
        let Some(rows) = sparse_rows else { return Some(values) };
        Some(SparseColumn { rows, values, row_count: positions.len() }.into())
    }
}

fn create_numbers(Cells { codes, numbers, .. }: Cells) -> NumberColumn {
    let extended_len = codes.iter().rposition(|&code| code > 1).map_or(0, |row| row + 1);
    NumberColumn {
        values: numbers,
        validity: codes.iter().map(|&code| code != 0).collect(),
        extensions: codes[..extended_len].iter().map(|code| code.saturating_sub(1)).collect(),
    }
}

/// Returns a column whose dictionary has only the entries of `texts` that `codes` use.
fn create_strings(mut codes: Vec<u32>, texts: &TextColumn) -> DictionaryColumn {
    let mut used = CodeSet::new(texts.len());
    codes.iter().for_each(|&code| used.insert(code as usize));
    let dictionary = used.iter_entries().map(|index| texts.get(index)).collect();
    let code_map = used.into_compacting_map();
    codes.iter_mut().for_each(|code| *code = code_map.translate(*code as usize));
    DictionaryColumn { codes, dictionary }
}
