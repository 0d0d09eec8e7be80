//! Which generated live batches a dataset holds, when several drivers may share a feed.
//!
//! Each driver of a run takes every Nth batch index, without skipping any of its own. What it sent is therefore one
//! [`BatchRange`], however far it fell behind the schedule or the other drivers.

use serde::{Deserialize, Serialize};
use userseq_model::Timestamp;

/// One driver's part of a live feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedShard {
    /// The index of the driver, from 0.
    pub index: u64,
    /// The number of drivers.
    pub count: u64,
}

impl FeedShard {
    /// The whole feed.
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

/// The first `batch_count` batches of one driver in one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchRange {
    /// The lowest batch index of the run. It is the same for all of its drivers.
    pub base_index: u64,
    pub shard: FeedShard,
    pub batch_count: u64,
}

impl BatchRange {
    /// Returns the index of the driver's batch number `position`.
    pub fn get_batch_index(&self, position: u64) -> u64 {
        self.base_index + position * self.shard.count + self.shard.index
    }

    pub fn iter_batch_indexes(self) -> impl Iterator<Item = u64> {
        (0..self.batch_count).map(move |position| self.get_batch_index(position))
    }

    /// Returns the lowest base index of a later run. It is above the base index of an empty range too.
    pub fn get_end_index(&self) -> u64 {
        self.base_index + self.batch_count.max(1) * self.shard.count
    }
}

/// What a driver stores before it sends more batches, and after all of them are acknowledged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FeedRecord {
    pub range: BatchRange,
    /// If false, the range is only reserved: any of its batches may be committed.
    pub is_committed: bool,
    /// The start time that the drivers of a shared run were given.
    pub start_time: Option<Timestamp>,
}

/// Returns the last record of each driver of each run.
pub fn select_final_records(mut records: Vec<FeedRecord>) -> Vec<FeedRecord> {
    let get_driver = |record: &FeedRecord| (record.range.base_index, record.range.shard);
    records.sort_by_key(|record| (get_driver(record), record.is_committed, record.range.batch_count));
    let records_by_driver = records.chunk_by(|left, right| get_driver(left) == get_driver(right));
    records_by_driver.filter_map(|records| records.last().copied()).collect()
}
