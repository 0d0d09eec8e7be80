//! Bulk loads, as seen from the node that a loader talks to. Any node can take any step of any load.
//!
//! A loader begins a load, stages slices, finishes its parts and commits. The slices bypass the log: each is cut by
//! partition and synced on that partition's nodes, where queries and duplicate probes do not see it. The commit seals
//! the load, waits until the replicas have prepared it and then appends one record to the log.

mod commit;
mod staging;

use serde::{Deserialize, Serialize};
use userseq_catalog::{Load, LoadStatus};

pub(crate) use self::commit::commit_load;
pub(crate) use self::staging::stage_slice;
use crate::CommitReceipt;

/// The position of a slice in a bulk load. The input order is by `part`, then `slice_index`, then row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SliceAddress {
    /// The number of the part.
    pub part: u32,
    /// Drawn at random each time that a loader starts the part, so that two runs never mix their slices.
    pub attempt: u64,
    /// The index of the slice within the attempt, from 0. A repeated address must carry the same rows.
    pub slice_index: u32,
}

/// The state of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoadHandle {
    /// Identifies the load in later calls.
    pub load_id: u64,
    /// The parts that need not be sent again, in ascending order.
    pub finished_parts: Vec<u32>,
    /// The acknowledgement, if the load is committed.
    pub committed: Option<CommitReceipt>,
}

impl From<&Load> for LoadHandle {
    fn from(load: &Load) -> Self {
        let committed = match load.status {
            LoadStatus::Committed(sequence) => Some(CommitReceipt { sequence, event_count: load.count_events() }),
            LoadStatus::Open | LoadStatus::Sealed => None,
        };
        Self { load_id: load.id.0, finished_parts: load.parts.keys().copied().collect(), committed }
    }
}
