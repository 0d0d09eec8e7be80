//! The partial aggregate of one round of a path query.

use serde::{Deserialize, Serialize};

use super::buckets::{BucketCounts, hash_path};
use crate::group_key::{GroupValue, decode_texts, encode_value};
use crate::group_table::GroupTable;

/// The most paths that the first round lists.
pub(super) const MAX_FIRST_ROUND_PATHS: usize = 4096;
/// The bucket bits of the first round.
pub(super) const FIRST_ROUND_BITS: u32 = 16;

/// Each user that the round selects is in either `listed_paths` or `bucket_counts`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PathPartial {
    /// The users who have a path, whether or not the round selects it.
    pub(super) total_users: u64,
    /// The keys are the labels, and the one counter is the number of users.
    pub(super) listed_paths: GroupTable,
    pub(super) bucket_counts: BucketCounts,
    pub(super) list_limit: ListLimit,
}

/// What a merge does with a list of paths that has become long.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) enum ListLimit {
    #[default]
    KeepAll,
    /// Keeps this many paths, in the order of their labels.
    KeepFirst(usize),
    /// Replaces more than [`MAX_FIRST_ROUND_PATHS`] by the counts of their buckets.
    CountBuckets,
}

pub(super) fn encode_path<'a>(labels: impl Iterator<Item = &'a str>, key: &mut Vec<u8>) {
    labels.for_each(|label| encode_value(GroupValue::Text(label), key));
}

impl PathPartial {
    pub fn byte_count(&self) -> usize {
        self.listed_paths.byte_count() + size_of_val(&self.bucket_counts.0[..])
    }

    pub fn merge(&mut self, other: Self) {
        self.total_users = self.total_users.wrapping_add(other.total_users);
        self.listed_paths.merge(other.listed_paths);
        self.bucket_counts.merge(other.bucket_counts);
        let path_count = self.listed_paths.row_count();
        let max_first_round_count = if self.bucket_counts.0.is_empty() { MAX_FIRST_ROUND_PATHS } else { 0 };
        match self.list_limit {
            ListLimit::KeepFirst(limit) => self.listed_paths = self.listed_paths.filter_rows(|row, _, _| row < limit),
            ListLimit::CountBuckets if path_count > max_first_round_count => {
                let paths = std::mem::take(&mut self.listed_paths);
                let hashes =
                    paths.iter().map(|(key, counters)| (hash_path(decode_texts(key)), get_user_count(counters)));
                self.bucket_counts.merge(BucketCounts::from_paths(hashes, path_count, FIRST_ROUND_BITS));
            }
            ListLimit::CountBuckets | ListLimit::KeepAll => {}
        }
    }
}

/// Reads the counters of a listed path.
pub(super) fn get_user_count(counters: &[i128]) -> u64 {
    counters.first().map_or(0, |count| *count as u64)
}
