//! How a node answers the rounds of a grouped analysis from one scan.

use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::HashRange;

use super::bounds::Bounds;
use super::rows::{ALL_HASHES, TopGroups};
use super::{GroupFilter, GroupPartial, GroupRound, GroupRows, GroupSearch, Ranking};
use crate::group_table::GroupTable;
use crate::tasks::Tasks;
use crate::{Reservation, ScanError};

/// However few groups a node seems to have, it ranks them if it has this many rows for each that the result needs.
const MAX_UNRANKED_FACTOR: usize = 8;

/// Scans again, for the complete rows of at least the groups that pass a filter, or else of all groups.
type SecondPass = Box<dyn Fn(Tasks, Option<Arc<GroupFilter>>) -> Result<Arc<GroupRows>, ScanError> + Send + Sync>;

pub(crate) struct GroupOutput {
    search: GroupSearch,
    rows: Arc<GroupRows>,
    has_all_users: bool,
    /// What the scan gave up, if it was shortened.
    released_ranges: Vec<HashRange>,
    /// Present if `rows` has only sizes.
    second_pass: Option<SecondPass>,
    /// The output of `second_pass` for all groups, which the shards share.
    complete_rows: Mutex<Option<(Arc<GroupRows>, Reservation)>>,
}

impl GroupOutput {
    pub fn new(
        search: GroupSearch,
        rows: Arc<GroupRows>,
        has_all_users: bool,
        released_ranges: Vec<HashRange>,
    ) -> Self {
        Self { search, rows, has_all_users, released_ranges, second_pass: None, complete_rows: Mutex::default() }
    }

    /// Must be called if the scanner may have counted [only sizes](crate::scan::GroupSums::has_only_sizes).
    pub fn with_second_pass(
        self,
        scan: impl Fn(Tasks, Option<Arc<GroupFilter>>) -> Result<Arc<GroupRows>, ScanError> + Send + Sync + 'static,
    ) -> Self {
        let released_ranges = self.released_ranges.clone();
        let scan_same_users = move |tasks: Tasks, filter| {
            tasks.control.lock_tail().follow_earlier_pass(released_ranges.clone());
            scan(tasks, filter)
        };
        Self { second_pass: self.rows.has_only_sizes().then(|| Box::new(scan_same_users) as _), ..self }
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes()
    }

    /// `round` is `None` for the first.
    pub fn answer_round(&self, tasks: Tasks, round: Option<&GroupRound>) -> Result<GroupPartial, ScanError> {
        let mut partial = match round {
            None => self.answer_first_round(tasks)?,
            Some(GroupRound::Bounds(len)) => self.build_bounds(tasks, &self.find_listed_groups(tasks, *len)?)?,
            Some(GroupRound::Candidates(filter)) => self.select_candidates(tasks, filter.clone())?.into(),
            Some(GroupRound::Sample) => self.draw_sample(tasks)?,
            Some(GroupRound::AllShards(_)) => self.select_hashes(tasks, ALL_HASHES)?.into(),
            Some(GroupRound::Shard(shard)) => self.select_hashes(tasks, shard.get_hashes())?.into(),
        };
        if round.is_none_or(GroupRound::carries_totals) {
            partial.merge(tasks.run_charged(|| self.rows.sum_totals())?);
        }
        Ok(partial)
    }

    fn answer_first_round(&self, tasks: Tasks) -> Result<GroupPartial, ScanError> {
        let (search, small_row_count) = (&self.search, self.search.get_small_row_count());
        let select_all = || Ok(self.select_hashes(tasks, ALL_HASHES)?.into());
        let max_group_count = self.rows.get_max_group_count();
        if search.rankings.is_empty() || (self.has_all_users && max_group_count <= search.needed_count) {
            return select_all();
        }
        if self.has_all_users {
            // Ranking here only saves the coordinator some rows.
            let is_small = |ranking| self.rows.estimate_group_count(ranking) <= search.needed_count;
            if self.second_pass.is_none()
                && self.rows.row_count() <= MAX_UNRANKED_FACTOR * search.needed_count
                && tasks.run_charged(|| search.rankings.iter().all(is_small))?
            {
                return select_all();
            }
            let find_top = |ranking| self.rows.find_top(tasks, ranking, search.needed_count);
            let tops: Vec<_> = search.rankings.iter().map(find_top).collect::<Result<_, _>>()?;
            if self.second_pass.is_none() {
                return Ok(self.rows.select_top_groups(tasks, &tops)?.into());
            }
            let filter = GroupFilter::new(self.rows.list_hashes(&tops), u64::MAX);
            return Ok(self.select_candidates(tasks, filter.into())?.into());
        }
        let Some(list_len) = search.get_first_list_len() else { return self.draw_sample(tasks) };
        if max_group_count <= list_len || (self.rows.row_count() <= small_row_count && self.second_pass.is_none()) {
            return select_all();
        }
        let tops = self.find_listed_groups(tasks, list_len)?;
        let is_small = |top: &TopGroups| {
            top.total_count <= list_len || top.total_count * self.rows.count_periods() <= small_row_count
        };
        if tops.iter().all(is_small) { select_all() } else { self.build_bounds(tasks, &tops) }
    }

    fn find_listed_groups(&self, tasks: Tasks, len: usize) -> Result<Vec<TopGroups>, ScanError> {
        let find_top = |ranking: &Ranking| self.rows.find_top(tasks, &Ranking { tolerance: 0, ..ranking.clone() }, len);
        self.search.rankings.iter().map(find_top).collect()
    }

    fn build_bounds(&self, tasks: Tasks, tops: &[TopGroups]) -> Result<GroupPartial, ScanError> {
        let build = |top| Bounds::from_top_sizes(&self.rows.build_size_table(top), top.total_count, top.min_size);
        tasks.run_charged(|| GroupPartial { bounds: tops.iter().map(build).collect(), ..GroupPartial::default() })
    }

    fn select_candidates(&self, tasks: Tasks, filter: Arc<GroupFilter>) -> Result<GroupTable, ScanError> {
        let rows = self.second_pass.as_ref().map_or(Ok(self.rows.clone()), |scan| scan(tasks, Some(filter.clone())))?;
        rows.select_groups(tasks, ALL_HASHES, move |hash| filter.contains(hash))
    }

    fn get_complete_rows(&self, tasks: Tasks) -> Result<Arc<GroupRows>, ScanError> {
        let Some(scan) = &self.second_pass else { return Ok(self.rows.clone()) };
        let mut complete_rows = self.complete_rows.lock();
        if let Some((rows, _)) = &*complete_rows {
            return Ok(rows.clone());
        }
        let rows = scan(tasks, None)?;
        *complete_rows = Some((rows.clone(), tasks.control.transfer_memory(rows.memory_bytes())?));
        Ok(rows)
    }

    fn select_hashes(&self, tasks: Tasks, hashes: std::ops::Range<u64>) -> Result<GroupTable, ScanError> {
        self.get_complete_rows(tasks)?.select_groups(tasks, hashes, |_| true)
    }

    fn draw_sample(&self, tasks: Tasks) -> Result<GroupPartial, ScanError> {
        let mut sampling = self.search.create_sampling();
        let hashes = sampling.narrow_to_fit(self.get_complete_rows(tasks)?.estimate_table_bytes());
        let mut groups = self.select_hashes(tasks, hashes)?;
        sampling.shrink_table(&mut groups);
        Ok(GroupPartial { groups, sampling: Some(sampling), ..GroupPartial::default() })
    }
}
