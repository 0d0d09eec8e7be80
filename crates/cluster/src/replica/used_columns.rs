//! The columns that the [warm-up](super::warm_up) keeps in the cache: those that scans read often.
//!
//! One query over all columns must not count. They would not fit, and so no user would be reported as warm.
//! The ids are stored, so that a node which restarts reads the columns before the first query asks.

use std::collections::{BTreeMap, BTreeSet};

use userseq_catalog::DatasetId;
use userseq_model::MICROS_PER_DAY;
use userseq_runtime::frame;
use userseq_storage::ColumnId;

use crate::context::Context;

const PATH: &str = "used-columns";
/// A column is warmed up for at most this many days after a scan has read it.
const RETENTION_DAY_COUNT: i64 = 7;
/// A column's score reflects about this many of the passes in which scans have read any.
const AVERAGED_PASS_COUNT: f64 = 64.0;
/// A column needs this fraction of the highest score of its dataset.
const MIN_SCORE_FRACTION: f64 = 1.0 / 16.0;
/// The score of a stored column. With it, the column outlasts about 30 passes without a use.
const RESTORED_SCORE: f64 = 3.0;

/// The last day, counted from the Unix epoch, on which each frequent column was known to be in use.
type UseDays = BTreeMap<(DatasetId, ColumnId), i64>;

/// How often scans have read the columns of one dataset.
struct Scores<Column> {
    /// The decayed number of passes with a use, and the day of the last.
    entries: BTreeMap<Column, (f64, i64)>,
    /// The time of the cache's clock from which uses have yet to be counted.
    next_use_time: u64,
}

impl<Column> Default for Scores<Column> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), next_use_time: 1 }
    }
}

impl<Column: Copy + Ord> Scores<Column> {
    fn add_pass(&mut self, columns: BTreeSet<Column>, today: i64) {
        if !columns.is_empty() {
            self.entries.values_mut().for_each(|(score, _)| *score -= *score / AVERAGED_PASS_COUNT);
        }
        for column in columns {
            let (score, day) = self.entries.entry(column).or_default();
            (*score, *day) = (*score + 1.0, today);
        }
    }

    /// Returns each frequent column with the day of its last use.
    fn iter_frequent_columns(&self) -> impl Iterator<Item = (Column, i64)> {
        let min_score = MIN_SCORE_FRACTION * self.entries.values().map(|(score, _)| *score).fold(0.0, f64::max);
        self.entries.iter().filter(move |(_, (score, _))| *score >= min_score).map(|(column, (_, day))| (*column, *day))
    }
}

pub(super) struct UsedColumns {
    scores: BTreeMap<DatasetId, Scores<ColumnId>>,
    stored_days: UseDays,
}

impl UsedColumns {
    /// Blocks. A missing or damaged file counts as empty.
    pub fn read(context: &Context) -> Self {
        let stored_days: UseDays =
            context.disk.read(PATH).ok().and_then(|bytes| frame::decode(&bytes).ok()).unwrap_or_default();
        let mut scores = BTreeMap::<_, Scores<_>>::new();
        for (&(dataset_id, column), &day) in &stored_days {
            scores.entry(dataset_id).or_default().entries.insert(column, (RESTORED_SCORE, day));
        }
        Self { scores, stored_days }
    }

    pub fn list_datasets(&self) -> Vec<DatasetId> {
        self.scores.keys().copied().collect()
    }

    pub fn list_columns(&self, dataset_id: DatasetId) -> BTreeSet<ColumnId> {
        let columns = self.scores.get(&dataset_id).into_iter().flat_map(Scores::iter_frequent_columns);
        columns.map(|(column, _)| column).collect()
    }

    /// Counts the columns of a dataset that `list_columns` returns as used since a time of the cache's clock.
    pub fn count_uses(
        &mut self,
        context: &Context,
        dataset_id: DatasetId,
        list_columns: impl FnOnce(u64) -> BTreeSet<ColumnId>,
    ) {
        let (scores, cache) = (self.scores.entry(dataset_id).or_default(), &context.settings().store.column_cache);
        let min_use_time = std::mem::replace(&mut scores.next_use_time, cache.get_time() + 1);
        scores.add_pass(list_columns(min_use_time), get_today(context));
    }

    /// Drops the old columns, and stores the frequent ones if they have changed. Blocks.
    pub fn store(&mut self, context: &Context) {
        let (today, state, mut days) = (get_today(context), context.catalog.get_state(), UseDays::new());
        self.scores.retain(|dataset_id, _| state.get_dataset_by_id(*dataset_id).is_ok());
        for (dataset_id, scores) in &mut self.scores {
            scores.entries.retain(|_, (_, day)| today - *day <= RETENTION_DAY_COUNT);
            days.extend(scores.iter_frequent_columns().map(|(column, day)| ((*dataset_id, column), day)));
        }
        if days != self.stored_days
            && let Err(error) = context.disk.write_atomic(PATH, &frame::encode(&days))
        {
            tracing::warn!("{PATH} was not written: {error}");
        }
        self.stored_days = days;
    }
}

fn get_today(context: &Context) -> i64 {
    context.environment().get_wall_time() / MICROS_PER_DAY
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_after_passes(scores: &mut Scores<u32>, passes: impl IntoIterator<Item = Vec<u32>>) -> Vec<u32> {
        passes.into_iter().for_each(|columns| scores.add_pass(columns.into_iter().collect(), 0));
        scores.iter_frequent_columns().map(|(column, _)| column).collect()
    }

    #[test]
    fn one_query_over_all_columns_adds_none_to_those_of_the_usual_queries() {
        let scores = &mut Scores::default();
        assert_eq!(list_after_passes(scores, (0..100).map(|index| vec![0, 1 + index % 8])), Vec::from_iter(0..9));
        assert_eq!(list_after_passes(scores, [Vec::from_iter(0..25)]), Vec::from_iter(0..9));
    }

    #[test]
    fn the_only_query_counts_until_others_are_far_more_frequent() {
        let scores = &mut Scores::default();
        assert_eq!(list_after_passes(scores, [vec![0, 1]].into_iter().chain(vec![vec![]; 1000])), [0, 1]);
        assert_eq!(list_after_passes(scores, vec![vec![0]; 20]), [0]);
    }
}
