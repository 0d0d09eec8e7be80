//! Decides what the nodes return in each round of a grouped analysis.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::bounds::Bounds;
use super::shards::{GroupShard, Sampling};
use super::{GroupFilter, GroupPartial, Ranking};

/// The typical memory of a row of a table or of bounds.
pub(super) const ROW_BYTES: usize = 64;
/// A node lists this many groups for each that the result needs, and a node that merges lists keeps as many times more.
const LIST_FACTOR: usize = 2;
/// How much longer the lists become when they were inconclusive.
const LIST_GROWTH: usize = 16;
/// As fractions of the rows that fit a reply: the shortest list, the most rows that a node returns without ranking
/// them, and the most rows that a merged table keeps. With the default size they are 1,024, 16,384 and 65,536.
const MIN_LIST_DIVISOR: usize = 256;
const SMALL_TABLE_DIVISOR: usize = 16;
const MERGED_TABLE_DIVISOR: usize = 4;

/// A round after the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GroupRound {
    /// Bounds that list this many groups per node.
    Bounds(usize),
    /// The rows of the groups that can be in the result.
    Candidates(Arc<GroupFilter>),
    /// All rows, or else a sample from which their size follows.
    Sample,
    /// All rows, which fit the size budget only in this many shards.
    AllShards(u32),
    Shard(GroupShard),
}

/// The parameters of the search for the top groups, on which all nodes agree.
#[derive(Clone)]
pub(crate) struct GroupSearch {
    /// The result needs the top groups of each. If there is none, it needs all groups.
    pub(super) rankings: Vec<Ranking>,
    pub(super) field_count: usize,
    /// One more group than the limit, which shows that the result is truncated.
    pub(super) needed_count: usize,
    pub(super) max_partial_bytes: usize,
}

impl GroupSearch {
    pub fn new(rankings: Vec<Ranking>, field_count: usize, limit: usize, max_partial_bytes: usize) -> Self {
        let rankings = if field_count == 0 { Vec::new() } else { rankings };
        Self { rankings, field_count, needed_count: limit + 1, max_partial_bytes }
    }

    fn get_max_row_count(&self) -> usize {
        self.max_partial_bytes / ROW_BYTES
    }

    pub(super) fn get_small_row_count(&self) -> usize {
        self.get_max_row_count() / SMALL_TABLE_DIVISOR
    }

    /// Returns the length of the lists of the first round, unless they would be too large.
    pub(super) fn get_first_list_len(&self) -> Option<usize> {
        let len = (LIST_FACTOR * self.needed_count).max(self.get_max_row_count() / MIN_LIST_DIVISOR);
        Some(len).filter(|len| *len <= self.get_max_row_count())
    }

    /// Returns the number of rows beyond which a thread does better to count only the sizes of its groups, and to count
    /// the top ones in a second pass.
    pub fn get_single_pass_limit(&self) -> Option<usize> {
        let list_len = self.get_first_list_len().filter(|_| !self.rankings.is_empty())?;
        Some(LIST_FACTOR * list_len.max(self.get_small_row_count()))
    }

    pub(super) fn create_sampling(&self) -> Sampling {
        Sampling::new(self.field_count, self.max_partial_bytes)
    }

    /// Returns the length of the lists of `round`, which is `None` for the first, if its replies can hold bounds.
    fn get_list_len(&self, round: Option<&GroupRound>) -> Option<usize> {
        match round {
            None => self.get_first_list_len(),
            Some(GroupRound::Bounds(len)) => Some(*len),
            Some(_) => None,
        }
    }

    fn list_bounds(&self, partial: &GroupPartial) -> Vec<Bounds> {
        self.rankings.iter().map(|ranking| Bounds::from_table(&partial.groups, self.field_count, ranking)).collect()
    }

    /// Moves the rows of the nodes that returned all of theirs into the bounds of the others.
    fn absorb_rows(&self, partial: &mut GroupPartial) {
        let bounds = self.list_bounds(partial);
        partial.groups = Default::default();
        partial.merge(GroupPartial { bounds, ..GroupPartial::default() });
    }

    /// Shrinks the merged replies of some nodes to `round`, before they are passed on.
    pub fn shrink_partial(&self, round: Option<&GroupRound>, partial: &mut GroupPartial) {
        let Some(len) = self.get_list_len(round).map(|len| LIST_FACTOR * len) else { return };
        let has_many_groups = || {
            partial.groups.row_count() > self.get_max_row_count() / MERGED_TABLE_DIVISOR
                && self.list_bounds(partial).iter().any(|bounds| bounds.len() > len)
        };
        if !partial.bounds.is_empty() || has_many_groups() {
            self.absorb_rows(partial);
            partial.bounds.iter_mut().for_each(|bounds| bounds.truncate(len));
        }
    }

    /// Returns the round after `round`, unless `partial`, which aggregates all users, has the rows of the result.
    pub fn plan_next_round(&self, round: Option<&GroupRound>, partial: &mut GroupPartial) -> Option<GroupRound> {
        if partial.bounds.is_empty() {
            return partial.sampling?.count_shards(&partial.groups).map(GroupRound::AllShards);
        }
        self.absorb_rows(partial);
        let find_candidates =
            |(bounds, ranking): (&Bounds, _)| bounds.find_candidates(self.needed_count, self.field_count, ranking);
        let candidates: Option<Vec<_>> = partial.bounds.iter().zip(&self.rankings).map(find_candidates).collect();
        let Some(candidates) = candidates else {
            let len = self.get_list_len(round).filter(|len| *len < self.get_max_row_count());
            let longer_len = len.map(|len| (LIST_GROWTH * len).min(self.get_max_row_count()));
            return Some(longer_len.map_or(GroupRound::Sample, GroupRound::Bounds));
        };
        let group_count = partial.bounds.iter().map(|bounds| bounds.group_count).max().unwrap_or(0);
        Some(GroupRound::Candidates(GroupFilter::new(candidates.into_iter().flatten(), group_count).into()))
    }
}

impl GroupRound {
    /// Returns whether replies hold what belongs to no group. Shards are merged in the end, so only one of them does.
    pub fn carries_totals(&self) -> bool {
        !matches!(self, Self::Shard(shard) if shard.index > 0)
    }

    /// Returns the rounds that together replace this one, if it is for all shards.
    pub fn list_shards(&self) -> impl Iterator<Item = Self> {
        let count = if let Self::AllShards(count) = *self { count } else { 0 };
        (0..count).map(move |index| Self::Shard(GroupShard { index, count }))
    }
}
