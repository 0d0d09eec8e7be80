//! Finds the exact top paths in at most three rounds.
//!
//! While paths are few, nodes list them all. Otherwise they send counters of users by path hash. A counter bounds
//! every path in its bucket, so the next round lists only the buckets at or above a threshold. If the last of the top
//! paths then reaches the threshold, no unlisted path can equal it. If not, its count is a threshold that will do.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use userseq_model::{HashRange, PathRow, QueryResult};
use userseq_storage::Snapshot;
use xxhash_rust::xxh3::xxh3_64;

use super::counts::PathCounts;
use crate::{ScanError, ScanRequest};

/// The most paths that the first round lists.
const MAX_LISTED_PATHS: usize = 4096;
const BUCKET_BITS: u32 = 17;
const BUCKET_COUNT: usize = 1 << BUCKET_BITS;
/// The second round lists this many buckets per requested path, which usually makes a third round unnecessary.
const BUCKETS_PER_PATH: usize = 16;
/// The number of queries whose paths a node keeps for their next round.
const CACHED_QUERY_COUNT: usize = 8;

/// What a round asks of the nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PathRound {
    /// The sorted buckets whose paths to list; `None` in the first round.
    buckets: Option<Arc<[u32]>>,
    /// Known to the coordinator alone: the counters of the first round, and the threshold of `buckets`.
    #[serde(skip)]
    pruning: Option<(Arc<[u64]>, u64)>,
}

/// Each user is in either `listed_paths` or `bucket_counts`, or in a later round possibly in neither.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PathPartial {
    total_users: u64,
    listed_paths: BTreeMap<Vec<String>, u64>,
    /// Empty, or one counter per bucket.
    bucket_counts: Vec<u64>,
    is_first_round: bool,
}

pub(crate) enum Conclusion {
    Done(QueryResult),
    NextRound(PathRound),
}

/// Returns the bucket of a path, given the hashes of the text of its labels.
#[inline]
fn find_bucket(label_hashes: impl Iterator<Item = u64>) -> usize {
    const ODD_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash =
        label_hashes.fold(0u64, |hash, label_hash| (hash.rotate_left(23) ^ label_hash).wrapping_mul(ODD_MULTIPLIER));
    (hash >> (64 - BUCKET_BITS)) as usize
}

impl PathPartial {
    /// Lists every path of `counts`, however many there are.
    pub fn from_counts(counts: PathCounts) -> Self {
        BucketedPaths::new(counts).list_paths(|_| true)
    }

    pub fn byte_count(&self) -> usize {
        self.listed_paths.len() * size_of::<PathRow>() + size_of_val(&self.bucket_counts[..])
    }

    pub fn merge(&mut self, other: Self) {
        let add_count = |sum: &mut u64, count| *sum = sum.wrapping_add(count);
        add_count(&mut self.total_users, other.total_users);
        self.is_first_round |= other.is_first_round;
        for (path, user_count) in other.listed_paths {
            add_count(self.listed_paths.entry(path).or_default(), user_count);
        }
        self.bucket_counts.resize(self.bucket_counts.len().max(other.bucket_counts.len()), 0);
        self.bucket_counts.iter_mut().zip(other.bucket_counts).for_each(|(sum, count)| add_count(sum, count));
        if self.is_first_round && (self.listed_paths.len() > MAX_LISTED_PATHS || !self.bucket_counts.is_empty()) {
            self.bucket_counts.resize(BUCKET_COUNT, 0);
            for (path, user_count) in std::mem::take(&mut self.listed_paths) {
                let bucket = find_bucket(path.iter().map(|label| xxh3_64(label.as_bytes())));
                add_count(&mut self.bucket_counts[bucket], user_count);
            }
        }
    }
}

impl PathRound {
    /// Returns the result, or the round that is needed to find it.
    pub fn conclude(&self, partial: PathPartial, limit: usize) -> Conclusion {
        let PathPartial { total_users, listed_paths, bucket_counts, .. } = partial;
        if !bucket_counts.is_empty() {
            let rank = (limit * BUCKETS_PER_PATH).min(bucket_counts.len() - 1);
            let threshold = *bucket_counts.clone().select_nth_unstable_by_key(rank, |count| Reverse(*count)).1;
            return Conclusion::NextRound(Self::list_buckets(bucket_counts.into(), threshold));
        }
        let mut rows: Vec<PathRow> = listed_paths.into_iter().map(|(path, users)| PathRow { path, users }).collect();
        rows.sort_by_key(|row| Reverse(row.users));
        rows.truncate(limit);
        let min_count = rows.get(limit - 1).map_or(1, |row| row.users);
        if let Some((bucket_counts, _)) = self.pruning.as_ref().filter(|(_, threshold)| min_count < *threshold) {
            return Conclusion::NextRound(Self::list_buckets(bucket_counts.clone(), min_count));
        }
        let truncated = rows.iter().map(|row| row.users).sum::<u64>() < total_users;
        Conclusion::Done(QueryResult::Paths { rows, truncated, total_users })
    }

    fn list_buckets(bucket_counts: Arc<[u64]>, threshold: u64) -> Self {
        let buckets =
            (0..).zip(&*bucket_counts).filter(|(_, count)| **count >= threshold.max(1)).map(|(bucket, _)| bucket);
        Self { buckets: Some(buckets.collect()), pruning: Some((bucket_counts, threshold)) }
    }
}

/// The paths of one scan, each with its bucket.
struct BucketedPaths {
    counts: PathCounts,
    /// In the iteration order of `counts`.
    buckets: Vec<u32>,
}

/// The query, and the sequence and range of each input.
type CacheKey = (u128, Vec<(u64, HashRange)>);

/// Keeps the paths of recent first rounds, so that later rounds need not scan again.
#[derive(Default)]
pub(crate) struct PathCache {
    entries: Mutex<VecDeque<(CacheKey, Arc<BucketedPaths>)>>,
}

impl PathCache {
    /// Returns this node's reply to the round of `request`, calling `scan_paths` unless the paths are cached.
    pub fn answer_round(
        &self,
        request: &ScanRequest,
        inputs: &[(Snapshot, HashRange)],
        scan_paths: impl FnOnce() -> Result<PathCounts, ScanError>,
    ) -> Result<PathPartial, ScanError> {
        let key = (request.query_id, inputs.iter().map(|(snapshot, range)| (snapshot.sequence(), *range)).collect());
        if let Some(buckets) = &request.path_round.buckets {
            let cached = self.entries.lock().iter().rfind(|entry| entry.0 == key).map(|entry| entry.1.clone());
            let paths = cached.map_or_else(|| scan_paths().map(|counts| Arc::new(BucketedPaths::new(counts))), Ok)?;
            let mut is_listed = vec![false; BUCKET_COUNT];
            buckets.iter().for_each(|bucket| is_listed[*bucket as usize % BUCKET_COUNT] = true);
            return Ok(paths.list_paths(|bucket| is_listed[bucket as usize]));
        }
        let paths = Arc::new(BucketedPaths::new(scan_paths()?));
        let partial =
            if paths.buckets.len() <= MAX_LISTED_PATHS { paths.list_paths(|_| true) } else { paths.count_buckets() };
        let mut entries = self.entries.lock();
        if entries.len() == CACHED_QUERY_COUNT {
            entries.pop_front();
        }
        entries.push_back((key, paths));
        Ok(PathPartial { is_first_round: true, ..partial })
    }
}

impl BucketedPaths {
    fn new(counts: PathCounts) -> Self {
        let labels = counts.labels.read();
        let mut label_hashes = vec![0; labels.entries().len() + 1];
        let mut hash_label = |id: &u32| {
            let hash = &mut label_hashes[*id as usize];
            if *hash == 0 {
                *hash = xxh3_64(labels.entries().get(*id as usize - 1).as_bytes());
            }
            *hash
        };
        let buckets =
            counts.iter_paths().map(|(path, _)| find_bucket(path.iter().map(&mut hash_label)) as u32).collect();
        drop(labels);
        Self { counts, buckets }
    }

    fn list_paths(&self, is_listed: impl Fn(u32) -> bool) -> PathPartial {
        let labels = self.counts.labels.read();
        let spell_path =
            |path: &[u32]| path.iter().map(|id| labels.entries().get(*id as usize - 1).to_owned()).collect();
        let paths = self.counts.iter_paths().zip(&self.buckets).filter(|(_, bucket)| is_listed(**bucket));
        PathPartial {
            total_users: self.counts.iter_paths().map(|(_, user_count)| u64::from(user_count)).sum(),
            listed_paths: paths.map(|((path, user_count), _)| (spell_path(path), user_count.into())).collect(),
            ..PathPartial::default()
        }
    }

    fn count_buckets(&self) -> PathPartial {
        let mut bucket_counts = vec![0; BUCKET_COUNT];
        for ((_, user_count), bucket) in self.counts.iter_paths().zip(&self.buckets) {
            bucket_counts[*bucket as usize] += u64::from(user_count);
        }
        PathPartial { total_users: bucket_counts.iter().sum(), bucket_counts, ..PathPartial::default() }
    }
}
