//! Ranks and selects the rows of the [table by id](crate::scan::IdTable), in ranges of ids.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::query::MAX_BREAKDOWN_FIELDS;

use super::{GroupRows, SummedRows, TopGroups, ValueWords};
use crate::ScanError;
use crate::memory::{reserve_charged, write_charged};
use crate::scan::{IdTable, KeyReader, WorkList, split_rows};
use crate::tasks::Tasks;
use crate::top_groups::Ranking;
use crate::top_groups::top_list::{SizedGroup, TopList};

/// The ids of one task.
const TASK_ID_COUNT: usize = 1 << 18;
/// The ids whose sizes are read together.
const BLOCK_ID_COUNT: usize = 1 << 9;

impl GroupRows {
    fn map_id_ranges<T: Send + 'static>(
        self: &Arc<Self>,
        tasks: Tasks,
        task: impl Fn(&Self, Range<usize>) -> T + Send + Sync + 'static,
    ) -> Result<Vec<T>, ScanError> {
        let (rows, id_count) = (self.clone(), self.id_table.id_count());
        tasks.map_indexes(0..id_count.div_ceil(TASK_ID_COUNT), id_count > TASK_ID_COUNT, move |index| {
            task(&rows, index * TASK_ID_COUNT..id_count.min((index + 1) * TASK_ID_COUNT))
        })
    }

    /// Offers the groups to `list`. Returns, for parts of them, their number and the least of their sizes and 0.
    pub(super) fn rank_id_table(
        self: &Arc<Self>,
        tasks: Tasks,
        list: &Arc<Mutex<TopList<ValueWords>>>,
        ranking: &Ranking,
    ) -> Result<Vec<(usize, i128)>, ScanError> {
        let (list, ranking) = (list.clone(), ranking.clone());
        self.map_id_ranges(tasks, move |rows, ids| {
            let (len, min_kept_size) = {
                let list = list.lock();
                (list.len, list.get_min_kept_size())
            };
            let (candidates, group_count, min_size) = find_large_ids(&rows.id_table, ids, &ranking, len, min_kept_size);
            let (reader, mut kept_groups) = (KeyReader::new(&rows.plan), Vec::new());
            reserve_charged(&mut kept_groups, candidates.len());
            kept_groups.extend(candidates.into_iter().map(|(size, id)| {
                let mut values = ValueWords::default();
                values[..MAX_BREAKDOWN_FIELDS].copy_from_slice(&rows.id_table.layout.unpack_ids(id));
                SizedGroup { size, values }
            }));
            let mut list = list.lock();
            list.add_groups(&kept_groups, &reader);
            (group_count, min_size)
        })
    }

    /// Returns the rows of those of `tops` that the table has.
    pub(super) fn select_top_id_rows(&self, tops: &[TopGroups]) -> SummedRows {
        let (table, mut summed, mut row) = (&self.id_table, SummedRows::default(), Vec::new());
        let groups = tops.iter().flat_map(|top| &top.groups).filter(|_| table.id_count() > 0);
        let mut ids = Vec::from_iter(groups.map(|group| table.layout.pack_ids(|index| group.values[index])));
        ids.sort_unstable();
        ids.dedup();
        let reader = KeyReader::new(&self.plan);
        ids.into_iter().for_each(|id| summed.add_id_row(table, &reader, id as usize, &mut row));
        summed
    }

    /// Returns the rows of the groups whose hash passes `is_selected`.
    pub(super) fn select_id_rows(
        self: &Arc<Self>,
        tasks: Tasks,
        is_selected: Arc<impl Fn(u32) -> bool + Send + Sync + 'static>,
    ) -> Result<Vec<SummedRows>, ScanError> {
        self.map_id_ranges(tasks, move |rows, ids| {
            let (mut summed, mut row, reader) = (SummedRows::default(), Vec::new(), KeyReader::new(&rows.plan));
            let table = &rows.id_table;
            let mut add_if_selected = |id: usize, hash: u32| {
                if is_selected(hash) {
                    summed.add_id_row(table, &reader, id, &mut row);
                }
            };
            if rows.plan.breakdown.len() == 1 {
                reader.visit_id_hashes(ids, add_if_selected);
            } else {
                let hash_group = |id: usize| reader.hash_values(&table.layout.unpack_ids(id as u32));
                ids.filter(|id| table.has_row(*id)).for_each(|id| add_if_selected(id, hash_group(id)));
            }
            summed
        })
    }
}

impl SummedRows {
    /// Adds the row of `id`, if `table` has one. `row` is a buffer.
    #[inline]
    fn add_id_row(&mut self, table: &IdTable, reader: &KeyReader, id: usize, row: &mut Vec<i128>) {
        if table.read_row(id, row) {
            let Self { keys, ranges, counters } = self;
            let (key_start, counter_start) = (keys.len(), counters.len());
            write_charged(keys, |keys| reader.encode_values(&table.layout.unpack_ids(id as u32), keys));
            reserve_charged(counters, counter_start + row.len());
            counters.extend_from_slice(row);
            reserve_charged(ranges, ranges.len() + 1);
            ranges.push((key_start..keys.len(), counter_start..counters.len()));
        }
    }
}

/// Returns the sizes and the ids of those groups among `ids` that can be among the first `len`, and have at least
/// `min_kept_size`. The number of all groups follows, and the least of their sizes and 0.
fn find_large_ids(
    table: &IdTable,
    ids: Range<usize>,
    ranking: &Ranking,
    len: usize,
    mut min_kept_size: i128,
) -> (Vec<(i128, u32)>, usize, i128) {
    let (mut candidates, mut pruned_len, mut group_count, mut min_size) = (Vec::new(), len, 0, 0);
    for block in split_rows(ids.clone(), BLOCK_ID_COUNT) {
        let (mut has_row, mut sizes) = ([false; BLOCK_ID_COUNT], [0; BLOCK_ID_COUNT]);
        let (has_row, sizes) = (&mut has_row[..block.len()], &mut sizes[..block.len()]);
        for offset in ranking.counters.start..ranking.counters.end.min(table.width()) {
            table.read_column(block.start, offset, has_row, ranking.is_term(offset).then_some(sizes));
        }
        let capacity = candidates.len() + block.len();
        reserve_charged(&mut candidates, capacity);
        for ((has_row, size), id) in has_row.iter().zip(&*sizes).zip(block.start as u32..) {
            (group_count, min_size) = (group_count + usize::from(*has_row), min_size.min(*size));
            candidates.push_if(has_row & (*size >= min_kept_size), (*size, id));
        }
        if candidates.len() >= 2 * pruned_len || (block.end == ids.end && candidates.len() > len) {
            let cutoff = candidates.select_nth_unstable_by_key(len - 1, |(size, _)| Reverse(*size)).1.0;
            min_kept_size = min_kept_size.max(ranking.find_min_kept_size(cutoff));
            candidates.update_and_retain(|(size, _)| *size >= min_kept_size);
            pruned_len = candidates.len();
        }
    }
    (candidates, group_count, min_size)
}
