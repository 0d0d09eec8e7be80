//! The position of a consumer in a partitioned stream, such as a Kafka topic.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const MAX_SOURCE_NAME_BYTES: usize = 512;
const CHECKSUM_SOURCE_SUFFIX: &str = "#checksum";
const LEADER_EPOCH_SOURCE_SUFFIX: &str = "#leader-epoch";
const PARTITION_COUNT_SOURCE_SUFFIX: &str = "#partitions";

/// A compare-and-set of a dataset's offsets, which commits atomically with a live batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OffsetUpdate {
    /// The name of the stream.
    pub source: String,
    /// The partitions from which the batch was read.
    pub partitions: Vec<OffsetRange>,
}

/// The messages of one partition that a batch covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OffsetRange {
    /// The number of the partition.
    pub partition: u32,
    /// The offset that must be stored for the batch to commit, or `None` if none must be.
    pub from: Option<u64>,
    /// The offset to store: that of the next message to read.
    pub to: u64,
    /// Identifies the message before `to`, by which a consumer can tell that the stream has reused its offsets.
    #[serde(default)]
    pub checksum: Option<u32>,
    /// The leader epoch of that message, by which a Kafka broker can tell that its log was truncated.
    #[serde(default)]
    pub leader_epoch: Option<u32>,
}

impl OffsetUpdate {
    /// The most partitions in one update, which keeps it within the size of an HTTP header.
    pub const MAX_PARTITION_COUNT: usize = 128;

    /// Returns the source whose offsets are the checksums of `source`. So snapshots and backups hold those too.
    pub fn name_checksum_source(source: &str) -> String {
        format!("{source}{CHECKSUM_SOURCE_SUFFIX}")
    }

    /// Returns the source whose offsets are the leader epochs of `source`.
    pub fn name_leader_epoch_source(source: &str) -> String {
        format!("{source}{LEADER_EPOCH_SOURCE_SUFFIX}")
    }

    /// Returns the source whose offsets are the partition counts that consumers of `source` have recorded.
    pub fn name_partition_count_source(source: &str) -> String {
        format!("{source}{PARTITION_COUNT_SOURCE_SUFFIX}")
    }

    /// Checks the limits, and that each partition occurs once and advances.
    pub fn validate(&self) -> Result<()> {
        let refuse = |message: String| Err(Error::invalid_request(message));
        let suffixes = [CHECKSUM_SOURCE_SUFFIX, LEADER_EPOCH_SOURCE_SUFFIX, PARTITION_COUNT_SOURCE_SUFFIX];
        let name = suffixes.iter().find_map(|suffix| self.source.strip_suffix(suffix)).unwrap_or(&self.source);
        if !(1..=MAX_SOURCE_NAME_BYTES).contains(&name.len()) {
            return refuse(format!("source must be 1 to {MAX_SOURCE_NAME_BYTES} bytes"));
        }
        if !(1..=Self::MAX_PARTITION_COUNT).contains(&self.partitions.len()) {
            return refuse(format!("partitions must have 1 to {} entries", Self::MAX_PARTITION_COUNT));
        }
        let mut seen_partitions = BTreeSet::new();
        for &OffsetRange { partition, from, to, .. } in &self.partitions {
            if !seen_partitions.insert(partition) {
                return refuse(format!("partition {partition} is listed twice"));
            }
            if let Some(from) = from.filter(|from| to <= *from) {
                return refuse(format!("partition {partition} has to = {to}, which must be above from = {from}"));
            }
        }
        Ok(())
    }
}
