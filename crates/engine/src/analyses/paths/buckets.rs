//! Buckets of paths. With `bits` bits, the bucket of a path is that many leading bits of its hash.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::{Stream, read_varint, write_varint};

/// Counters are summed in an array unless there are this many times more buckets than paths.
const MAX_DENSE_RATIO: usize = 16;

/// Returns a hash that is the same on every node.
#[inline]
pub(super) fn hash_path(labels: impl Iterator<Item = impl AsRef<str>>) -> u64 {
    labels.fold(0, |hash, label| xxh3_64_with_seed(label.as_ref().as_bytes(), hash))
}

/// `bits` must be from 1 to 64.
#[inline]
pub(super) fn get_bucket(hash: u64, bits: u32) -> u64 {
    hash >> (u64::BITS - bits)
}

/// Sorted buckets, stored as their differences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BucketList(Stream);

impl BucketList {
    pub fn encode(sorted_buckets: impl Iterator<Item = u64>) -> Self {
        let (mut bytes, mut previous) = (Vec::new(), 0);
        sorted_buckets.for_each(|bucket| write_varint(bucket - std::mem::replace(&mut previous, bucket), &mut bytes));
        Self(Stream::compress(bytes))
    }

    /// Returns `None` if the list is malformed.
    pub fn decode(self) -> Option<Vec<u64>> {
        let (bytes, mut buckets, mut bucket) = (self.0.decompress()?, Vec::new(), 0u64);
        let mut remainder = &bytes[..];
        while !remainder.is_empty() {
            bucket = bucket.checked_add(read_varint(&mut remainder)?)?;
            buckets.push(bucket);
        }
        Some(buckets)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct BucketCount {
    pub bucket: u64,
    pub user_count: u64,
}

/// The buckets that have users, in order.
#[derive(Clone, Debug, Default)]
pub(super) struct BucketCounts(pub Vec<BucketCount>);

impl BucketCounts {
    /// Sums at most `path_count` pairs of a path's hash and its number of users.
    pub fn from_paths(paths: impl Iterator<Item = (u64, u64)>, path_count: usize, bits: u32) -> Self {
        let paths = paths.map(|(hash, user_count)| BucketCount { bucket: get_bucket(hash, bits), user_count });
        if (path_count * MAX_DENSE_RATIO).checked_ilog2() >= Some(bits) {
            let mut sums = vec![0u64; 1 << bits];
            paths
                .for_each(|path| sums[path.bucket as usize] = sums[path.bucket as usize].wrapping_add(path.user_count));
            let counts = (0..).zip(sums).map(|(bucket, user_count)| BucketCount { bucket, user_count });
            return Self(counts.filter(|count| count.user_count > 0).collect());
        }
        let mut counts = Vec::from_iter(paths);
        counts.sort_unstable_by_key(|count| count.bucket);
        Self::from_sorted(counts)
    }

    fn from_sorted(mut counts: Vec<BucketCount>) -> Self {
        counts.dedup_by(|next, previous| {
            let is_same = next.bucket == previous.bucket;
            previous.user_count = previous.user_count.wrapping_add(if is_same { next.user_count } else { 0 });
            is_same
        });
        Self(counts)
    }

    pub fn merge(&mut self, other: Self) {
        let mut counts = std::mem::take(&mut self.0);
        counts.extend(other.0);
        // The stable sort merges two sorted runs in linear time.
        counts.sort_by_key(|count| count.bucket);
        *self = Self::from_sorted(counts);
    }

    fn decode((buckets, user_counts): (BucketList, Stream)) -> Option<Self> {
        let mut bytes = &user_counts.decompress()?[..];
        let read_count = |bucket| Some(BucketCount { bucket, user_count: read_varint(&mut bytes)? });
        buckets.decode()?.into_iter().map(read_count).collect::<Option<_>>().map(Self)
    }
}

impl Serialize for BucketCounts {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut user_counts = Vec::with_capacity(self.0.len());
        self.0.iter().for_each(|count| write_varint(count.user_count, &mut user_counts));
        (BucketList::encode(self.0.iter().map(|count| count.bucket)), Stream::compress(user_counts))
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BucketCounts {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Deserialize::deserialize(deserializer)?)
            .ok_or_else(|| serde::de::Error::custom("malformed bucket counts"))
    }
}
