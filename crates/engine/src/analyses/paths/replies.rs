//! Answers each round of a path query from the result of one scan.

use userseq_model::TextColumn;

use super::buckets::{BucketCounts, BucketList, get_bucket, hash_path};
use super::counts::{PathCounts, ScannedPaths};
use super::flows::count_links;
use super::partial::{FIRST_ROUND_BITS, ListLimit, MAX_FIRST_ROUND_PATHS, PathPartial, encode_path};
use super::rounds::PathRound;
use crate::control::get_heap_bytes;
use crate::dictionary::SharedDictionary;
use crate::group_table::{GroupTable, GroupTableBuilder};

/// From this many paths on, a node's share of unique paths predicts that of the cluster.
const MIN_PREDICTIVE_PATH_COUNT: usize = 128;

type CountedPath<'a> = (&'a [u32], u32);

/// The paths of one scan and their hashes. A path may be in several tables.
pub(crate) struct HashedPaths {
    labels: SharedDictionary,
    tables: Vec<PathCounts>,
    /// In the iteration order of `tables`.
    hashes: Vec<u64>,
    total_users: u64,
}

fn iter_labels<'a>(labels: &'a TextColumn, path: &'a [u32]) -> impl Iterator<Item = &'a str> {
    path.iter().map(|id| labels.get(*id as usize - 1))
}

impl HashedPaths {
    pub fn new(ScannedPaths(tables): ScannedPaths) -> Self {
        let labels = tables.first().map(|table| table.labels.clone()).unwrap_or_default();
        let paths = || tables.iter().flat_map(PathCounts::iter_paths);
        let dictionary = labels.read();
        let hashes = paths().map(|(path, _)| hash_path(iter_labels(dictionary.entries(), path))).collect();
        drop(dictionary);
        Self { total_users: paths().map(|(_, user_count)| u64::from(user_count)).sum(), labels, tables, hashes }
    }

    pub fn memory_bytes(&self) -> usize {
        self.tables.iter().map(PathCounts::memory_bytes).sum::<usize>() + get_heap_bytes(&self.hashes)
    }

    /// Lists every path, however many there are.
    pub fn list_all_paths(&self) -> PathPartial {
        PathPartial { listed_paths: self.list_paths(self.iter_paths().map(|(_, path)| path)), ..self.create_partial() }
    }

    /// Lists the paths if the whole cluster probably has few, and else counts their buckets.
    pub fn answer_first_round(&self) -> PathPartial {
        let path_count = self.hashes.len();
        let count_unique_paths = || self.iter_paths().filter(|(_, (_, user_count))| *user_count == 1).count();
        let has_many_paths = path_count > MAX_FIRST_ROUND_PATHS
            || (path_count >= MIN_PREDICTIVE_PATH_COUNT && 4 * count_unique_paths() > 3 * path_count);
        let partial = if has_many_paths {
            self.count_buckets(self.iter_paths(), FIRST_ROUND_BITS)
        } else {
            self.list_all_paths()
        };
        PathPartial { list_limit: ListLimit::CountBuckets, ..partial }
    }

    pub fn answer_later_round(&self, round: &PathRound) -> PathPartial {
        match round {
            PathRound::List { buckets, bits } => {
                let listed_paths = self.list_paths(self.select_paths(buckets, *bits).map(|(_, path)| path));
                PathPartial { listed_paths, ..self.create_partial() }
            }
            PathRound::Split { buckets, bits, child_bits } => {
                self.count_buckets(self.select_paths(buckets, *bits), *child_bits)
            }
            PathRound::ListFirst(limit) => {
                let mut partial = PathPartial { list_limit: ListLimit::KeepFirst(*limit), ..self.create_partial() };
                for table in &self.tables {
                    let listed_paths = self.list_paths(self.select_first_paths(table, *limit).into_iter());
                    partial.merge(PathPartial { listed_paths, ..PathPartial::default() });
                }
                partial
            }
            PathRound::Step { step, round: None } => self.project_step(*step).answer_first_round(),
            PathRound::Step { step, round: Some(round) } => self.project_step(*step).answer_later_round(round),
            PathRound::Links(labels_by_step) => {
                let dictionary = self.labels.read();
                let paths = self
                    .iter_paths()
                    .map(|(_, (path, user_count))| (iter_labels(dictionary.entries(), path), user_count));
                PathPartial { listed_paths: count_links(paths, labels_by_step), ..self.create_partial() }
            }
        }
    }

    /// Returns the paths that reach `step`, each cut down to its label there.
    fn project_step(&self, step: usize) -> Self {
        let mut table = PathCounts::new(self.labels.clone());
        for (_, (path, user_count)) in self.iter_paths() {
            if let Some(label) = path.get(step..=step) {
                table.add_path(label, user_count);
            }
        }
        Self::new(ScannedPaths(vec![table]))
    }

    fn create_partial(&self) -> PathPartial {
        PathPartial { total_users: self.total_users, ..PathPartial::default() }
    }

    fn iter_paths(&self) -> impl Iterator<Item = (u64, CountedPath<'_>)> {
        self.hashes.iter().copied().zip(self.tables.iter().flat_map(PathCounts::iter_paths))
    }

    fn select_paths(&self, buckets: &BucketList, bits: u32) -> impl Iterator<Item = (u64, CountedPath<'_>)> {
        let buckets = foldhash::HashSet::from_iter(buckets.clone().decode().expect("the list of buckets is malformed"));
        self.iter_paths().filter(move |(hash, _)| buckets.contains(&get_bucket(*hash, bits)))
    }

    /// Returns the `limit` paths of `table` that come first in the order of their labels.
    fn select_first_paths<'a>(&self, table: &'a PathCounts, limit: usize) -> Vec<CountedPath<'a>> {
        let (dictionary, mut paths) = (self.labels.read(), Vec::from_iter(table.iter_paths()));
        if limit < paths.len() {
            paths.select_nth_unstable_by(limit, |(left, _), (right, _)| {
                let prefix_len = left.iter().zip(*right).take_while(|(left, right)| left == right).count();
                let [left, right] =
                    [left, right].map(|path| iter_labels(dictionary.entries(), &path[prefix_len..]).next());
                left.cmp(&right)
            });
            paths.truncate(limit);
        }
        paths
    }

    fn list_paths<'a>(&self, paths: impl Iterator<Item = CountedPath<'a>>) -> GroupTable {
        let mut distinct_paths = PathCounts::default();
        paths.for_each(|(path, user_count)| distinct_paths.add_path(path, user_count));
        let (dictionary, mut builder) = (self.labels.read(), GroupTableBuilder::default());
        for (path, user_count) in distinct_paths.iter_paths() {
            builder.add_row(|key| encode_path(iter_labels(dictionary.entries(), path), key), [user_count.into()]);
        }
        builder.build()
    }

    fn count_buckets<'a>(&self, paths: impl Iterator<Item = (u64, CountedPath<'a>)>, bits: u32) -> PathPartial {
        let paths = paths.map(|(hash, (_, user_count))| (hash, user_count.into()));
        PathPartial { bucket_counts: BucketCounts::from_paths(paths, self.hashes.len(), bits), ..self.create_partial() }
    }
}
