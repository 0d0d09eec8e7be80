//! The bodies of bulk loads.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Commit, DatasetDefinition};

/// Begins a bulk load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoadRequest {
    /// Creates the dataset if it is missing. Aborting the load then drops it, unless something else has used it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dataset: Option<DatasetDefinition>,
    /// A checksum of the input. Repeating the idempotency key with another one does not return the first load.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<u32>,
}

/// A bulk load. Beginning it again with the same idempotency key reports its progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Load {
    /// The id in URLs.
    pub load_id: u64,
    /// The parts that need not be sent again.
    pub finished_parts: Vec<u32>,
    /// The attempt that supplied each of `finished_parts`.
    pub finished_attempts: Vec<u64>,
    /// The acknowledgement, if the load is already committed.
    pub committed: Option<Commit>,
}

/// The bulk loads of a dataset that are running, or were committed in the last day.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadList {
    /// The loads, oldest first.
    pub loads: Vec<LoadSummary>,
}

/// The progress of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadSummary {
    /// The id in URLs.
    pub load_id: u64,
    /// `open`, `committing` or `committed`.
    pub state: String,
    /// The number of finished parts.
    pub part_count: u64,
    /// The number of rows in those parts.
    pub event_count: u64,
    /// The position of the commit, once there is one.
    pub sequence: Option<u64>,
}

/// The position of a slice in a bulk load. The input order is by `part`, then `slice_index`, then row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SliceAddress {
    /// The number of the part.
    pub part: u32,
    /// Drawn at random each time a loader starts the part, so that two runs never mix their slices.
    pub attempt: u64,
    /// The index of the slice within the attempt, from 0.
    pub slice_index: u32,
}

/// The acknowledgement of a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StagedSlice {
    /// The number of rows in the slice.
    pub event_count: u64,
}

/// Declares that an attempt has staged all the slices of its part. The first finished attempt of a part counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishedPart {
    /// The attempt that staged the slices.
    pub attempt: u64,
    /// The number of slices.
    pub slice_count: u32,
    /// The number of rows in all of them.
    pub event_count: u64,
}
