//! Sums pairs of numbers by the codes of each run, so that no event needs a lookup of its group.
//!
//! A run's table is translated to ids only once, when it is added to the node's [`IdTable`](crate::scan::IdTable).

use std::sync::Arc;

use userseq_model::query::MAX_BREAKDOWN_FIELDS;
use userseq_storage::{PackedColumn, StorageError};

use crate::control::get_heap_bytes;
use crate::memory::reserve_exact_charged;
use crate::scan::events::source::FieldColumn;
use crate::scan::simd::prefetch_address;
use crate::scan::{GroupSums, IdLayout, Plan, SharedIdTables, Source};

/// The most pairs in the table of one run.
const MAX_TABLE_LEN: usize = 1 << 20;
/// The most packed ids of several fields. They follow the node's dictionaries, which may be far larger than any run's.
const MAX_ID_COUNT: usize = 2 * MAX_TABLE_LEN;
/// Clearing and translating this many pairs costs less than the lookups of one event.
const PAIRS_PER_EVENT: usize = 4;
/// Tables with this many pairs in all need no events to pay for them.
const FREE_PAIR_COUNT: usize = 4096;
/// The pairs that are translated together.
const BLOCK_LEN: usize = 2048;

#[derive(Clone)]
pub(crate) struct RunSums {
    plan: Arc<Plan>,
    id_tables: Arc<SharedIdTables>,
    /// By run. A run without a table has an empty one.
    tables: Vec<Vec<[i64; 2]>>,
    /// The runs that have a table. A long history has thousands of others.
    open_run_indexes: Vec<usize>,
    /// How many more pairs the events so far pay for.
    pair_allowance: usize,
}

/// The columns of one section from which the index of a row in its run's table follows.
#[derive(Clone, Copy)]
pub(crate) struct CodeColumns<'a> {
    columns: [CodeColumn<'a>; MAX_BREAKDOWN_FIELDS],
    len: usize,
    /// The index of a row whose raw codes are all 0.
    pub first_index: u32,
    index_count: usize,
}

/// A raw code adds `factor` times itself to the index, which is within the table if none exceeds `max_raw_code`.
#[derive(Clone, Copy)]
pub(crate) struct CodeColumn<'a> {
    pub codes: PackedColumn<'a>,
    pub max_raw_code: u32,
    pub factor: u32,
}

impl<'a> CodeColumns<'a> {
    #[inline]
    pub fn as_slice(&self) -> &[CodeColumn<'a>] {
        &self.columns[..self.len]
    }

    /// Returns the length of the table.
    #[inline]
    pub fn count_indexes(&self) -> usize {
        self.index_count
    }
}

impl RunSums {
    /// Returns the sums, if the breakdown of `plan` has an [`IdLayout`] of a bounded size. The node's counters are the
    /// numbers shifted left by `shifts`.
    pub fn new(plan: &Arc<Plan>, shifts: [u32; 2]) -> Option<Self> {
        let is_small = |layout: &IdLayout| layout.count_indexes(plan).max(layout.max_run_index_count) <= MAX_ID_COUNT;
        let layout = IdLayout::new(plan).filter(|layout| layout.minor_count == 1 || is_small(layout))?;
        let id_tables = Arc::new(SharedIdTables::new(layout).with_shifts(&shifts));
        let tables = vec![Vec::new(); plan.runs.len()];
        Some(Self {
            plan: plan.clone(),
            id_tables,
            tables,
            open_run_indexes: Vec::new(),
            pair_allowance: FREE_PAIR_COUNT,
        })
    }

    /// Iterates over the indexes of the fields, from the most significant digit of an index to the least.
    fn iter_fields(&self) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let main_index = self.id_tables.layout.main_index;
        std::iter::once(main_index).chain((0..self.plan.breakdown.len()).filter(move |index| *index != main_index))
    }

    /// The codes of `event_type` are its ids.
    fn count_codes(&self, field_index: usize, run_index: usize) -> usize {
        let code_map = self.plan.breakdown[field_index].code_maps.get(run_index);
        code_map.map_or(self.plan.event_types.len() + 1, |code_map| code_map.code_count())
    }

    /// Says that `event_count` events are next, all of them in the runs with the ascending `run_indexes`. Gives those runs
    /// tables, as far as the events so far pay for them, in place of the tables of other runs.
    pub fn open_tables(&mut self, run_indexes: &[usize], event_count: usize) {
        self.pair_allowance += PAIRS_PER_EVENT * event_count;
        for &run_index in run_indexes {
            let len = self.iter_fields().map(|index| self.count_codes(index, run_index)).fold(1, usize::saturating_mul);
            if self.tables[run_index].is_empty() && len <= self.pair_allowance.min(MAX_TABLE_LEN) {
                // A flushed table has only zeros, so the largest is used again.
                let mut table = Vec::new();
                let is_unused = |index: &mut usize| run_indexes.binary_search(index).is_err();
                for other_index in Vec::from_iter(self.open_run_indexes.extract_if(.., is_unused)) {
                    self.flush_table(other_index);
                    table = std::cmp::max_by_key(table, std::mem::take(&mut self.tables[other_index]), Vec::capacity);
                }
                reserve_exact_charged(&mut table, len);
                table.resize(len, [0; 2]);
                (self.tables[run_index], self.pair_allowance) = (table, self.pair_allowance - len);
                self.open_run_indexes.push(run_index);
            }
        }
    }

    /// Returns the columns of `source`, if its run has a table.
    pub fn bind_codes<'a>(&self, source: &Source<'a>) -> Result<Option<CodeColumns<'a>>, StorageError> {
        if self.tables[source.run_index].is_empty() {
            return Ok(None);
        }
        let (len, mut stride, mut first_index) = (self.plan.breakdown.len(), 1, 0);
        let mut columns = [CodeColumn { codes: source.timestamps, max_raw_code: 0, factor: 0 }; MAX_BREAKDOWN_FIELDS];
        for (column, field_index) in columns[..len].iter_mut().rev().zip(self.iter_fields().rev()) {
            let field = &self.plan.breakdown[field_index];
            let codes = match (&source.fields[field_index], field.property_index) {
                (FieldColumn::Text { codes, .. }, _) => *codes,
                (_, Some(index)) => source.section.property_as(index, field.property_type)?.values,
                (_, None) => PackedColumn::constant(source.timestamps.len(), source.type_id.into()),
            };
            let (code_count, first_code) =
                (self.count_codes(field_index, source.run_index) as u64, codes.base() as u64);
            assert!(first_code < code_count, "the code {first_code} exceeds a dictionary of {code_count}");
            let (max_raw_code, factor) =
                ((code_count - 1 - first_code) / codes.scale(), codes.scale().min(code_count) * stride);
            *column = CodeColumn { codes, max_raw_code: max_raw_code as u32, factor: factor as u32 };
            (first_index, stride) = (first_index + first_code * stride, stride * code_count);
        }
        Ok(Some(CodeColumns { columns, len, first_index: first_index as u32, index_count: stride as usize }))
    }

    #[inline]
    pub fn get_table(&mut self, run_index: usize) -> &mut [[i64; 2]] {
        &mut self.tables[run_index]
    }

    /// Moves all sums to the node's table.
    pub fn flush(&mut self) {
        self.open_run_indexes.clone().into_iter().for_each(|run_index| self.flush_table(run_index));
    }

    /// Returns what each combination of the codes of the other fields adds to the packed id of the main one.
    fn list_minor_ids(&self, run_index: usize) -> Vec<u32> {
        self.iter_fields().skip(1).fold(vec![0], |packed_ids, field_index| {
            let (code_map, radix) =
                (self.plan.breakdown[field_index].code_maps.get(run_index), self.id_tables.layout.radixes[field_index]);
            let get_id = |code| code_map.map_or(code as u32, |code_map| code_map.get_id(code));
            let ids = Vec::from_iter((0..self.count_codes(field_index, run_index)).map(get_id));
            packed_ids.iter().flat_map(|packed_id| ids.iter().map(move |id| packed_id * radix + id)).collect()
        })
    }

    fn flush_table(&mut self, run_index: usize) {
        let (layout, minor_ids) = (&self.id_tables.layout, self.list_minor_ids(run_index));
        let field = &self.plan.breakdown[layout.main_index];
        let (minor_count, mut block_buffers) =
            (minor_ids.len() as u32, Box::new(([0; BLOCK_LEN], [0; BLOCK_LEN], [[0; 2]; BLOCK_LEN])));
        let (indexes, ids, pairs) = &mut *block_buffers;
        for (block, first_index) in self.tables[run_index].chunks_mut(BLOCK_LEN).zip((0u32..).step_by(BLOCK_LEN)) {
            let mut len = 0;
            for (pair, index) in block.iter().zip(first_index..) {
                prefetch_address(std::ptr::from_ref(pair).wrapping_add(BLOCK_LEN / 8).cast());
                indexes[len % BLOCK_LEN] = index;
                len += usize::from(pair[0] | pair[1] != 0);
            }
            let (indexes, ids) = (&mut indexes[..len], &mut ids[..len]);
            for ((index, code), pair) in indexes.iter_mut().zip(&mut *ids).zip(&mut *pairs) {
                *pair = std::mem::take(&mut block[(*index - first_index) as usize]);
                (*code, *index) =
                    if minor_count == 1 { (*index, 0) } else { (*index / minor_count, *index % minor_count) };
            }
            if len > 0 {
                field.code_maps[run_index].translate_codes(ids);
                for (id, minor_index) in ids.iter_mut().zip(indexes) {
                    *id = *id * layout.minor_count + minor_ids[*minor_index as usize];
                }
                self.id_tables.lock_table(2, layout.count_indexes(&self.plan)).add_shifted_rows(0, ids, pairs);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.open_run_indexes.iter().map(|run_index| get_heap_bytes(&self.tables[*run_index])).sum()
    }

    pub fn finish(mut self, output: &mut GroupSums) {
        self.flush();
        output.add_id_tables(self.id_tables);
    }
}
