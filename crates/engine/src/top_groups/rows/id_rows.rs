//! Ranks and selects the rows of the [table by id](crate::scan::IdTable), in ranges of ids.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::query::MAX_BREAKDOWN_FIELDS;

use super::{GroupRows, SummedRows, ValueWords};
use crate::ScanError;
use crate::memory::{reserve_charged, write_charged};
use crate::scan::KeyReader;
use crate::tasks::Tasks;
use crate::top_groups::Ranking;
use crate::top_groups::top_list::{SizedGroup, TopList};

/// The ids of one task.
const TASK_ID_COUNT: usize = 1 << 18;
/// The cutoff of a ranking is read again after this many ids.
const BLOCK_ID_COUNT: usize = 1 << 12;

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
            let (table, mut kept_groups, mut group_count, mut min_size) = (&rows.id_table, Vec::new(), 0, 0);
            for start in ids.clone().step_by(BLOCK_ID_COUNT) {
                let (min_kept_size, reader) = (list.lock().get_min_kept_size(), KeyReader::new(&rows.plan));
                for id in start..ids.end.min(start + BLOCK_ID_COUNT) {
                    let Some(size) = ranking.get_size(table.width(), |index| table.get_counter(id, index)) else {
                        continue;
                    };
                    (group_count, min_size) = (group_count + 1, size.min(min_size));
                    if size >= min_kept_size {
                        let mut values = ValueWords::default();
                        values[..MAX_BREAKDOWN_FIELDS].copy_from_slice(&table.layout.unpack_ids(id as u32));
                        kept_groups.push(SizedGroup { size, hash: reader.hash_values(&values), values });
                    }
                }
                list.lock().add_groups(&kept_groups, &reader);
                kept_groups.clear();
            }
            (group_count, min_size)
        })
    }

    /// Returns the rows of the groups whose hash passes `is_selected`.
    pub(super) fn select_id_rows(
        self: &Arc<Self>,
        tasks: Tasks,
        is_selected: Arc<impl Fn(u32) -> bool + Send + Sync + 'static>,
    ) -> Result<Vec<SummedRows>, ScanError> {
        self.map_id_ranges(tasks, move |rows, ids| {
            let (mut summed, mut row, reader) = (SummedRows::default(), Vec::new(), KeyReader::new(&rows.plan));
            let SummedRows { keys, ranges, counters } = &mut summed;
            let table = &rows.id_table;
            let mut add_if_selected = |id: usize, hash: u32| {
                if is_selected(hash) && table.read_row(id, &mut row) {
                    let (key_start, counter_start) = (keys.len(), counters.len());
                    write_charged(keys, |keys| reader.encode_values(&table.layout.unpack_ids(id as u32), keys));
                    reserve_charged(counters, counter_start + row.len());
                    counters.extend_from_slice(&row);
                    reserve_charged(ranges, ranges.len() + 1);
                    ranges.push((key_start..keys.len(), counter_start..counters.len()));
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
