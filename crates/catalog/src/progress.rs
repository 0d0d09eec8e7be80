//! What a node reports about its replicas.

use serde::{Deserialize, Serialize};
use userseq_model::HashRange;

use crate::Sequence;

/// The state of all replicas and move targets on one node.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The [`crate::Placement::version`] that the node has acted on: `ranges` omits whatever that version released.
    pub placement_version: u64,
    /// Disjoint ranges. A partition counts as reported if one of them covers it.
    pub ranges: Vec<RangeProgress>,
    /// The free space of the node's disk. Reports to the leader exclude the reserve, which no move may use.
    pub available_bytes: u64,
    /// The partitions for which the node has yet to copy finished parts of an open load. Only the status reads it.
    pub incomplete_ranges: Vec<HashRange>,
}

/// The state of one hash range on one node, over all datasets.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeProgress {
    /// The user hashes concerned.
    pub range: HashRange,
    /// The newest snapshot that the node can answer for.
    pub applied_sequence: Sequence,
    /// The newest snapshot that survives a power loss without the log.
    pub durable_sequence: Sequence,
    /// The number of stored events.
    pub event_count: u64,
    /// The size on disk.
    pub byte_count: u64,
    /// Whether the range is still being copied from a peer. It then holds the log floor and counts as no copy.
    pub is_recovering: bool,
}

impl Progress {
    /// Returns whether the leader needs to hear of the change. Free space drifts even on an idle node.
    pub(crate) fn differs_from(&self, previous: &Self) -> bool {
        self.placement_version != previous.placement_version
            || self.ranges != previous.ranges
            || self.available_bytes.abs_diff(previous.available_bytes) > previous.available_bytes / 100
    }

    /// Returns whether the change may let the leader publish a snapshot or finish a move. Any other, such as one of
    /// several ranges applying an epoch, can wait for the next heartbeat.
    pub(crate) fn is_urgent_after(&self, previous: &Self) -> bool {
        let list_sequences = |progress: &Self| {
            Vec::from_iter(
                progress.ranges.iter().filter(|range| !range.is_recovering).map(|range| range.applied_sequence),
            )
        };
        let (sequences, previous_sequences) = (list_sequences(self), list_sequences(previous));
        self.placement_version != previous.placement_version
            || sequences.len() != previous_sequences.len()
            || sequences.iter().min() != previous_sequences.iter().min()
    }

    /// Returns the reported range that covers `range`.
    pub fn find_range(&self, range: HashRange) -> Option<&RangeProgress> {
        self.ranges.iter().find(|progress| progress.range.covers(range))
    }
}
