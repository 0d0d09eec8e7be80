//! Finds the exact top paths in rounds of bounded size.
//!
//! While paths are few, the first round lists them all. Otherwise it counts users by [bucket](super::buckets). A count
//! bounds every path in its bucket, so the search goes from the highest buckets down. It lists their paths, or first
//! splits them into finer buckets if they hold many. It drops the buckets that cannot reach the top paths found so far,
//! and those with one user: unique paths rank by their labels, so a last round that lists the first paths finds them.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use userseq_model::query::{Analysis, Paths};
use userseq_model::{PathRow, Query, QueryResult};

use super::buckets::{BucketCount, BucketList};
use super::partial::{FIRST_ROUND_BITS, PathPartial, get_user_count};
use crate::group_key::decode_texts;
use crate::group_table::GroupTable;
use crate::memory::charge_growth;

/// The assumed size in memory of a listed path.
const PATH_BYTES: usize = 256;
/// Listing up to this many needless paths costs less than another round.
const MAX_NEEDLESS_PATH_COUNT: usize = 8192;
/// A split creates this many buckets per path, so that few unique paths share one.
const BUCKETS_PER_PATH: f64 = 256.0;
/// Buckets with less noise are not split, since they hold little besides the paths that made them candidates.
const MIN_SPLIT_NOISE: f64 = 1.0 / 16.0;

/// What a later round asks of the nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PathRound {
    /// List the paths in these buckets.
    List { buckets: BucketList, bits: u32 },
    /// Count the users of these buckets by the finer buckets of `child_bits`.
    Split { buckets: BucketList, bits: u32, child_bits: u32 },
    /// List this many paths, in the order of their labels.
    ListFirst(usize),
    /// Answer `round`, or else the first one, as if each path were only its label at `step`.
    Step { step: usize, round: Option<Box<PathRound>> },
    /// Count the links between consecutive steps, each of which names these labels.
    Links(Vec<Vec<String>>),
}

impl PathRound {
    pub fn is_usually_last(&self, query: &Query) -> bool {
        match query.analysis {
            Analysis::Paths(Paths { flow_label_count: Some(_), .. }) => matches!(self, Self::Links(_)),
            _ => matches!(self, Self::List { bits: FIRST_ROUND_BITS, .. } | Self::ListFirst(_)),
        }
    }
}

pub(crate) enum Conclusion<Search> {
    Done(QueryResult),
    NextRound(PathRound, Search),
}

/// The coordinator's state between two rounds.
#[derive(Clone, Debug)]
pub(crate) struct PathSearch {
    limit: usize,
    max_partial_bytes: usize,
    /// The top `limit` of the paths that were listed so far.
    top_paths: GroupTable,
    /// Each level has resulted from splitting some buckets of the level before it.
    levels: Vec<Level>,
    /// The number of buckets, empty ones included, that the current round counts.
    counted_bucket_count: f64,
}

/// The buckets of one round that are yet to be searched.
#[derive(Clone, Debug)]
struct Level {
    bits: u32,
    buckets: Vec<BucketCount>,
    /// The typical count of a bucket, which estimates its number of rare paths.
    noise: f64,
}

impl Level {
    fn new(bits: u32, mut buckets: Vec<BucketCount>, bucket_count: f64) -> Self {
        let median = find_ranked_count(&mut buckets, (bucket_count / 2.0) as usize);
        let noise = (median as f64).max(buckets.len() as f64 / bucket_count);
        Self { bits, buckets, noise }
    }

    fn estimate_path_count(&self, count: &BucketCount) -> usize {
        count.user_count.min((1.0 + self.noise + self.noise.sqrt()).ceil() as u64) as usize
    }

    /// Guesses a count that the last of `limit` top paths reaches. A wrong guess costs a round.
    fn guess_threshold(&mut self, limit: usize) -> u64 {
        let margin = (self.noise + 2.0 * self.noise.sqrt()).round() as u64;
        find_ranked_count(&mut self.buckets, limit + limit / 4 + 8).saturating_sub(margin)
    }

    /// Removes the highest buckets from `min_count` up, until they have about `max_path_count` paths.
    fn take_buckets(&mut self, min_count: u64, max_path_count: usize) -> Vec<u64> {
        let mut candidates: Vec<_> = self.buckets.extract_if(.., |count| count.user_count >= min_count).collect();
        candidates.sort_unstable_by_key(|count| count.user_count);
        let (mut buckets, mut path_count) = (Vec::new(), 0);
        while let Some(count) = candidates.pop_if(|_| path_count <= max_path_count) {
            path_count += self.estimate_path_count(&count);
            buckets.push(count.bucket);
        }
        self.buckets.append(&mut candidates);
        buckets.sort_unstable();
        buckets
    }
}

/// Returns the count of the bucket that has `rank` higher ones, or 0 if there is none.
fn find_ranked_count(buckets: &mut [BucketCount], rank: usize) -> u64 {
    if rank >= buckets.len() {
        return 0;
    }
    buckets.select_nth_unstable_by_key(rank, |count| Reverse(count.user_count)).1.user_count
}

impl PathSearch {
    pub fn new(limit: usize, max_partial_bytes: usize) -> Self {
        let counted_bucket_count = f64::from(1 << FIRST_ROUND_BITS);
        Self { limit, max_partial_bytes, top_paths: GroupTable::default(), levels: Vec::new(), counted_bucket_count }
    }

    /// Takes the aggregate of `round`, which is `None` for the first. Returns the result or the next round.
    pub fn conclude_round(mut self, round: Option<&PathRound>, partial: PathPartial) -> Conclusion<Self> {
        // The search and its copy.
        charge_growth(2 * self.top_paths.byte_count());
        let PathPartial { total_users, mut listed_paths, bucket_counts, .. } = partial;
        let is_last_round = match round {
            None => bucket_counts.0.is_empty(),
            Some(round) => matches!(round, PathRound::ListFirst(_)),
        };
        if round.is_some() {
            // A path can be listed both by its bucket and as one of the first, and must be added once.
            listed_paths = listed_paths.filter_rows(|_, _, counters| (get_user_count(counters) == 1) == is_last_round);
        }
        let last_count = self.add_paths(listed_paths);
        if !bucket_counts.0.is_empty() {
            let bits =
                if let Some(PathRound::Split { child_bits, .. }) = round { *child_bits } else { FIRST_ROUND_BITS };
            self.levels.push(Level::new(bits, bucket_counts.0, self.counted_bucket_count));
        }
        let needs_unique_paths = !is_last_round && last_count < Some(2);
        match self.plan_round(last_count).or(needs_unique_paths.then_some(PathRound::ListFirst(self.limit))) {
            Some(round) => Conclusion::NextRound(round, self),
            None => Conclusion::Done(self.build_result(total_users)),
        }
    }

    /// Adds paths that were not listed before. Returns the count of the last top path, once there are `limit`.
    fn add_paths(&mut self, paths: GroupTable) -> Option<u64> {
        self.top_paths.merge(paths);
        let mut counts: Vec<u64> = self.top_paths.iter().map(|(_, counters)| get_user_count(counters)).collect();
        counts.sort_unstable_by_key(|count| Reverse(*count));
        let last_count = *counts.get(self.limit - 1)?;
        let mut tied_ranks = counts.partition_point(|count| *count > last_count)..self.limit;
        self.top_paths = self.top_paths.filter_rows(|_, _, counters| {
            let count = get_user_count(counters);
            count > last_count || (count == last_count && tied_ranks.next().is_some())
        });
        Some(last_count)
    }

    /// Returns `None` once no bucket can hold a further top path with several users.
    fn plan_round(&mut self, last_count: Option<u64>) -> Option<PathRound> {
        let threshold = last_count.unwrap_or(0).max(2);
        self.levels.iter_mut().for_each(|level| level.buckets.retain(|count| count.user_count >= threshold));
        self.levels.retain(|level| !level.buckets.is_empty());
        let level = self.levels.last_mut()?;
        let (bits, min_count) = (level.bits, last_count.unwrap_or_else(|| level.guess_threshold(self.limit)));
        let candidates = level.buckets.iter().filter(|count| count.user_count >= min_count);
        let path_count: usize = candidates.map(|count| level.estimate_path_count(count)).sum();
        let max_listed_count = self.max_partial_bytes / PATH_BYTES;
        let is_list_short = path_count <= 2 * self.limit + max_listed_count.min(MAX_NEEDLESS_PATH_COUNT);
        if is_list_short || level.noise < MIN_SPLIT_NOISE || bits == u64::BITS {
            let buckets = level.take_buckets(min_count, 2 * self.limit + max_listed_count);
            return Some(PathRound::List { buckets: BucketList::encode(buckets.into_iter()), bits });
        }
        let buckets = level.take_buckets(min_count, self.max_partial_bytes / size_of::<BucketCount>());
        let child_bits = (bits + ((level.noise + 1.0) * BUCKETS_PER_PATH).log2().ceil() as u32).min(u64::BITS);
        self.counted_bucket_count = buckets.len() as f64 * f64::from(child_bits - bits).exp2();
        Some(PathRound::Split { buckets: BucketList::encode(buckets.into_iter()), bits, child_bits })
    }

    fn build_result(&self, total_users: u64) -> QueryResult {
        let create_row = |(key, counters): (&[u8], _)| {
            let path = Vec::from_iter(decode_texts(key));
            charge_growth(size_of::<PathRow>() + size_of_val(&path[..]) + key.len());
            PathRow { path, users: get_user_count(counters) }
        };
        let mut rows: Vec<PathRow> = self.top_paths.iter().map(create_row).collect();
        rows.sort_by_key(|row| Reverse(row.users));
        let truncated = rows.iter().map(|row| row.users).sum::<u64>() < total_users;
        QueryResult::Paths { rows, truncated, total_users, flows: None }
    }
}
