//! The rows of all threads of one scan. They are ranked and summed on the scan threads, one partition at a time.

mod id_rows;

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::key_index::KeyIndex;
use super::rounds::ROW_BYTES;
use super::top_list::{SizedGroup, TopList, is_after};
use super::{GroupFilter, GroupPartial, Ranking};
use crate::ScanError;
use crate::group_table::{GroupTable, GroupTableBuilder, add_counters};
use crate::memory::{TemporaryCharge, reserve_charged, write_charged};
use crate::scan::{
    BatchScanner, GroupSums, IdTable, KeyReader, MAX_VALUE_WORD_COUNT, PARTITION_COUNT, Plan, Row, find_partitions,
    run_scanners,
};
use crate::tasks::Tasks;

/// Fewer rows are processed in less time than handing them to the scan threads takes.
const MIN_PARALLEL_ROW_COUNT: usize = 16_384;
/// Scanners are finished by one thread for each this many bytes of their state.
const TASK_STATE_BYTES: usize = 512 << 10;

pub(super) const ALL_HASHES: Range<u64> = 0..1 << u32::BITS;

type ValueWords = [u32; MAX_VALUE_WORD_COUNT];

pub(crate) struct GroupRows {
    plan: Arc<Plan>,
    threads: Vec<GroupSums>,
    /// Has none of the groups of `threads`.
    id_table: IdTable,
}

/// The largest groups under one ranking.
pub(super) struct TopGroups {
    groups: Vec<SizedGroup<ValueWords>>,
    /// The number of all groups that have a size, and the least of their sizes and 0.
    pub total_count: usize,
    pub min_size: i128,
}

/// The summed rows of one partition.
#[derive(Default)]
struct SummedRows {
    keys: Vec<u8>,
    /// The key and the counters of each row.
    ranges: Vec<(Range<usize>, Range<usize>)>,
    counters: Vec<i128>,
}

impl GroupRows {
    /// Runs `empty_scanner` on every user of `plan`.
    pub fn scan<S: BatchScanner<Output = GroupSums>>(
        tasks: Tasks,
        plan: &Arc<Plan>,
        empty_scanner: S,
    ) -> Result<Arc<Self>, ScanError> {
        let threads = Self::sum_threads(tasks, plan, empty_scanner)?;
        tasks.run_charged(|| Arc::new(Self::new(plan, threads)))
    }

    /// Like [`Self::scan`], but returns the arguments for [`Self::new`].
    pub fn sum_threads<S: BatchScanner<Output = GroupSums>>(
        tasks: Tasks,
        plan: &Arc<Plan>,
        empty_scanner: S,
    ) -> Result<Vec<GroupSums>, ScanError> {
        let scanners = run_scanners(tasks.pool, plan, tasks.control, empty_scanner)?;
        let state_bytes: usize = scanners.iter().map(S::memory_bytes).sum();
        let task_count = state_bytes.div_ceil(TASK_STATE_BYTES).clamp(1, scanners.len().max(1));
        let (scanners, shared_plan) = (Mutex::new(scanners), plan.clone());
        let finish_scanners = move |_| {
            let mut sums = GroupSums::default();
            std::iter::from_fn(|| scanners.lock().pop()).for_each(|scanner| scanner.finish(&mut sums));
            sums.flush(&shared_plan);
            sums
        };
        let threads = tasks.map_indexes(0..task_count, task_count > 1, finish_scanners)?;
        tasks.control.release_memory(state_bytes);
        Ok(threads)
    }

    pub fn from_sums(plan: &Arc<Plan>, mut sums: GroupSums) -> Self {
        sums.flush(plan);
        Self::new(plan, vec![sums])
    }

    /// Each of `threads` must be flushed.
    pub fn new(plan: &Arc<Plan>, threads: Vec<GroupSums>) -> Self {
        let id_tables = threads.iter().find_map(|sums| sums.id_tables.as_ref());
        let mut id_table = id_tables.map(|tables| tables.take_sum()).unwrap_or_default();
        let mut rows = Self { plan: plan.clone(), threads, id_table: IdTable::default() };
        if id_table.id_count() > 0 {
            let (mut moved_sums, mut counters) = (GroupSums::default(), Vec::new());
            let mut move_row = |row: Row| moved_sums.take_id_row(plan, &mut id_table, row.values(), &mut counters);
            (0..PARTITION_COUNT).for_each(|index| rows.visit_partition(index, &mut move_row));
            moved_sums.flush(plan);
            rows.threads.push(moved_sums);
        }
        Self { id_table, ..rows }
    }

    /// Returns a bound that counts a group and period once per thread.
    pub(super) fn row_count(&self) -> usize {
        self.count_thread_rows() + self.id_table.id_count()
    }

    fn count_thread_rows(&self) -> usize {
        self.threads.iter().map(|sums| sums.row_count).sum()
    }

    /// Returns an upper bound on the number of distinct groups, whatever their periods.
    pub(super) fn get_max_group_count(&self) -> usize {
        let id_counts = self.plan.breakdown.iter().map(|field| field.id_count().unwrap_or(usize::MAX));
        id_counts.fold(1, usize::saturating_mul).min(self.row_count())
    }

    /// Estimates the number of groups that have a size under `ranking`, from one partition.
    pub(super) fn estimate_group_count(&self, ranking: &Ranking) -> usize {
        let _charge = TemporaryCharge::begin();
        self.sum_sizes(0, ranking).len() * PARTITION_COUNT + self.id_table.id_count()
    }

    /// Assumes that the threads have the same groups, so it may be several times too low.
    pub(super) fn estimate_table_bytes(&self) -> usize {
        let thread_bytes = self.threads.iter().map(|sums| sums.memory_bytes().max(sums.row_count * ROW_BYTES));
        thread_bytes.max().unwrap_or(0) + self.id_table.count_rows() * ROW_BYTES
    }

    pub(super) fn count_periods(&self) -> usize {
        self.plan.calendar.as_ref().map_or(1, |calendar| calendar.period_count())
    }

    pub(super) fn has_only_sizes(&self) -> bool {
        self.threads.iter().any(|sums| sums.has_only_sizes)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.threads.iter().map(GroupSums::memory_bytes).sum::<usize>() + self.id_table.memory_bytes()
    }

    #[inline]
    fn visit_partition<'a>(&'a self, index: usize, mut visit: impl FnMut(Row<'a>)) {
        self.threads.iter().for_each(|sums| sums.iter_partition(index).for_each(&mut visit));
    }

    fn map_partitions<T: Send + 'static>(
        self: &Arc<Self>,
        tasks: Tasks,
        partitions: Range<usize>,
        row_count: usize,
        task: impl Fn(&Self, usize) -> T + Send + Sync + 'static,
    ) -> Result<Vec<T>, ScanError> {
        let (rows, is_parallel) = (self.clone(), row_count >= MIN_PARALLEL_ROW_COUNT);
        tasks.map_indexes(partitions, is_parallel, move |index| task(&rows, index))
    }

    /// Returns the groups that can be among the first `len`.
    pub(super) fn find_top(
        self: &Arc<Self>,
        tasks: Tasks,
        ranking: &Ranking,
        len: usize,
    ) -> Result<TopGroups, ScanError> {
        let list = Arc::new(Mutex::new(TopList::<ValueWords>::new(len, ranking.clone())));
        let mut outcomes = self.rank_id_table(tasks, &list, ranking)?;
        let (shared_list, ranking) = (list.clone(), ranking.clone());
        let rank_partition = move |rows: &Self, index: usize| {
            let charge = TemporaryCharge::begin();
            let groups = rows.sum_sizes(index, &ranking);
            let (cutoff, reader) = (shared_list.lock().cutoff, KeyReader::new(&rows.plan));
            let is_kept = |group: &&_| !cutoff.is_some_and(|cutoff| is_after(group, &cutoff, &ranking, &reader));
            let copy_group = |&SizedGroup { size, values }: &SizedGroup<&[u32]>| {
                let mut words = ValueWords::default();
                words[..values.len()].copy_from_slice(values);
                SizedGroup { size, values: words }
            };
            let kept_groups = Vec::from_iter(groups.iter().filter(is_kept).map(copy_group));
            drop(charge);
            shared_list.lock().add_groups(&kept_groups, &reader);
            (groups.len(), groups.iter().fold(0, |min_size, group| group.size.min(min_size)))
        };
        outcomes.extend(self.map_partitions(tasks, 0..PARTITION_COUNT, self.count_thread_rows(), rank_partition)?);
        let mut list = list.lock();
        list.prune(&KeyReader::new(&self.plan));
        Ok(TopGroups {
            groups: std::mem::take(&mut list.groups),
            total_count: outcomes.iter().map(|(group_count, _)| group_count).sum(),
            min_size: outcomes.iter().fold(0, |min_size, (_, size)| min_size.min(*size)),
        })
    }

    fn sum_sizes(&self, partition_index: usize, ranking: &Ranking) -> Vec<SizedGroup<&[u32]>> {
        let capacity = self.count_thread_rows() / PARTITION_COUNT;
        let (mut groups, mut indexes) = (Vec::<SizedGroup<&[u32]>>::new(), KeyIndex::with_capacity(capacity));
        reserve_charged(&mut groups, capacity);
        self.visit_partition(partition_index, |row| {
            let Some(size) = ranking.get_size(row.counter_count(), |index| row.get_counter(index)) else { return };
            match indexes.find_or_add(row.values(), |index| groups[index].values) {
                Some(index) => groups[index].size = groups[index].size.wrapping_add(size),
                None => {
                    reserve_charged(&mut groups, indexes.len());
                    groups.push(SizedGroup { size, values: row.values() });
                }
            }
        });
        groups
    }

    /// Returns the size of each of `top`, keyed by its values.
    pub(super) fn build_size_table(&self, top: &TopGroups) -> GroupTable {
        let (mut builder, reader) = (GroupTableBuilder::with_capacity(top.groups.len()), KeyReader::new(&self.plan));
        top.groups
            .iter()
            .for_each(|group| builder.add_row(|key| reader.encode_values(&group.values, key), [group.size]));
        drop(reader);
        builder.build()
    }

    /// Returns the complete rows of the groups whose hash is in `hashes` and passes `is_selected`.
    pub(super) fn select_groups(
        self: &Arc<Self>,
        tasks: Tasks,
        hashes: Range<u64>,
        is_selected: impl Fn(u32) -> bool + Send + Sync + 'static,
    ) -> Result<GroupTable, ScanError> {
        let partitions = find_partitions(&hashes);
        let is_selected = Arc::new(move |hash: u32| hashes.contains(&hash.into()) && is_selected(hash));
        let mut parts = self.select_id_rows(tasks, is_selected.clone())?;
        let sum_partition = move |rows: &Self, index: usize| rows.sum_rows(index, |row| is_selected(row.hash()));
        parts.extend(self.map_partitions(tasks, partitions, self.count_thread_rows(), sum_partition)?);
        tasks.run_charged(|| build_table(&parts))
    }

    /// Returns the hashes of the groups of `tops`.
    pub(super) fn list_hashes(&self, tops: &[TopGroups]) -> Vec<u32> {
        let reader = KeyReader::new(&self.plan);
        tops.iter().flat_map(|top| &top.groups).map(|group| reader.hash_values(&group.values)).collect()
    }

    /// Returns the complete rows of the groups of `tops`, and perhaps of a few others.
    pub(super) fn select_top_groups(
        self: &Arc<Self>,
        tasks: Tasks,
        tops: &[TopGroups],
    ) -> Result<GroupTable, ScanError> {
        let mut parts = vec![tasks.run_charged(|| self.select_top_id_rows(tops))?];
        if self.count_thread_rows() > 0 {
            let filter = GroupFilter::new(self.list_hashes(tops), u64::MAX);
            let sum_partition =
                move |rows: &Self, index: usize| rows.sum_rows(index, |row| filter.contains(row.hash()));
            parts.extend(self.map_partitions(tasks, 0..PARTITION_COUNT, self.count_thread_rows(), sum_partition)?);
        }
        tasks.run_charged(|| build_table(&parts))
    }

    /// Returns the groups for whose values `is_selected` is true, and what belongs to no group.
    pub fn build_partial(&self, is_selected: impl Fn(&KeyReader, &[u32]) -> bool) -> GroupPartial {
        let reader = KeyReader::new(&self.plan);
        let sum_partition = |index: usize| self.sum_rows(index, |row| is_selected(&reader, row.values()));
        GroupPartial {
            groups: build_table(&Vec::from_iter((0..PARTITION_COUNT).map(sum_partition))),
            ..self.sum_totals()
        }
    }

    /// Returns what belongs to no group.
    pub(super) fn sum_totals(&self) -> GroupPartial {
        let mut partial = GroupPartial::default();
        for sums in &self.threads {
            add_counters(&mut partial.totals, &sums.totals);
            partial.group_pairs.merge(sums.build_pair_table(&self.plan));
        }
        partial
    }

    fn sum_rows(&self, partition_index: usize, is_selected: impl Fn(Row) -> bool) -> SummedRows {
        let (mut summed, mut first_rows, mut indexes) = (SummedRows::default(), Vec::<Row>::new(), KeyIndex::default());
        let SummedRows { keys, ranges, counters } = &mut summed;
        self.visit_partition(partition_index, |row| {
            if !is_selected(row) {
                return;
            }
            let index = indexes.find_or_add(row.key(), |index| first_rows[index].key()).unwrap_or_else(|| {
                reserve_charged(ranges, indexes.len());
                ranges.push((0..0, 0..0));
                first_rows.push(row);
                first_rows.len() - 1
            });
            let range = &mut ranges[index].1;
            if range.len() < row.counter_count() {
                let new_range = counters.len()..counters.len() + row.counter_count();
                reserve_charged(counters, new_range.end);
                counters.extend_from_within(range.clone());
                counters.resize(new_range.end, 0);
                *range = new_range;
            }
            for (index, counter) in counters[range.start..][..row.counter_count()].iter_mut().enumerate() {
                *counter = counter.wrapping_add(row.get_counter(index));
            }
        });
        let reader = KeyReader::new(&self.plan);
        for (row, (key_range, _)) in first_rows.iter().zip(ranges) {
            let start = keys.len();
            write_charged(keys, |keys| reader.encode_key(row.values(), row.period(), keys));
            *key_range = start..keys.len();
        }
        summed
    }
}

fn build_table(parts: &[SummedRows]) -> GroupTable {
    let mut builder = GroupTableBuilder::with_capacity(parts.iter().map(|part| part.ranges.len()).sum());
    for SummedRows { keys, ranges, counters } in parts {
        for (key_range, counter_range) in ranges.iter().cloned() {
            builder.add_row(|key| key.extend_from_slice(&keys[key_range]), &counters[counter_range]);
        }
    }
    builder.build()
}
