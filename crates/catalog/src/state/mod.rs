//! The replicated state and the commands that change it, one submodule per subject.
//!
//! Invariants:
//! - The state is a deterministic function of the committed commands. A rejected command changes nothing.
//! - `snapshot floor <= published <= closed_sequence <= last_sequence` and `log_floor <= published`. All of these
//!   only grow, as do watermarks, ids and `clock`.
//! - A command may be applied twice, because proposals are retried. The second time it has no harmful effect.
//! - Collections are persistent, so a clone takes constant time.

mod anchors;
mod batch_types;
mod branches;
mod command;
mod completeness;
mod datasets;
mod declarations;
mod deletions;
mod earlier_events;
mod epochs;
mod event_types;
mod idempotency;
mod invariants;
mod legacy;
mod load_inputs;
mod load_types;
mod loads;
mod log;
mod losses;
mod members;
mod offsets;
mod overrides;
mod parse_settings;
mod pins;
mod placement;
mod precision;
mod predecessors;
mod properties;
mod purges;
mod readings;
mod replacements;
mod reports;
mod requests;
mod revocations;
mod shared_filters;
mod source_columns;
mod tables;
#[cfg(test)]
pub(crate) mod tests;
mod write_histories;

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use userseq_runtime::NodeId;

pub use batch_types::{CommitWithSchema, SchemaChange};
use branches::Branches;
pub use branches::RecordBranch;
pub use command::{Command, Proposal};
use completeness::LatestTimestamps;
pub use completeness::{Completeness, RecordUpgrade};
pub use datasets::*;
pub use declarations::{DeclareAppend, DeclareKey};
pub use deletions::*;
pub use earlier_events::RecordLatestTimestamp;
pub use epochs::*;
pub use event_types::*;
pub use idempotency::*;
pub use legacy::*;
use load_inputs::LoadInputs;
pub use load_inputs::{RecordFingerprint, RecordSlice, SliceRecord};
pub use load_types::{CreateDataset, ExtendAttempt, ExtendLoad, WidenLoad, create_schema_conflict};
pub use loads::*;
pub use log::*;
pub use losses::*;
pub use members::*;
pub use offsets::*;
pub use overrides::*;
pub use parse_settings::ChangeParseSettings;
pub use pins::*;
pub(crate) use placement::MIN_CHAINED_GROUP_COUNT;
pub use placement::*;
pub use precision::*;
use predecessors::Predecessor;
pub use properties::*;
pub use purges::*;
pub use readings::RecordLoadReadings;
pub use replacements::*;
pub use reports::*;
pub use requests::*;
pub use revocations::*;
pub use source_columns::RecordSourceColumns;
pub use tables::*;
pub use userseq_model::{Sequence, hash_event_type};
pub use write_histories::{OverlapCheck, RecordLiveRows, RecordPartHistory};

/// The position of an entry in the Raft log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The term of the leader that proposed the entry.
    pub term: u64,
    /// The index of the entry.
    pub index: u64,
}

/// The metadata of the cluster at one position of the Raft log.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CatalogState {
    /// The last applied entry.
    pub position: Position,
    /// The time for which the cluster has had a leader. It never runs faster than real time, whatever wall clocks do.
    pub clock: Duration,
    /// The Raft leader that proposed the last entry.
    pub leader: Option<NodeId>,
    /// The Raft membership.
    pub voters: Arc<Voters>,
    /// The number of members at which the first placement is made.
    pub initial_node_count: usize,
    /// Every known node.
    pub members: OrdMap<NodeId, Member>,
    /// Grows whenever a member is added, removed or changed, which includes every new boot id.
    pub member_version: u64,
    /// The datasets by name.
    pub datasets: OrdMap<String, Arc<Dataset>>,
    /// Which nodes store which users, for all datasets.
    pub placement: Arc<Placement>,
    /// The open writer leases.
    pub leases: OrdMap<LeaseId, Lease>,
    /// The committed segments above the log floor.
    pub segments: OrdMap<SegmentId, Arc<Segment>>,
    /// The uncommitted loads, and the committed ones that are above the log floor or less than a day old.
    pub loads: OrdMap<LoadId, Arc<Load>>,
    /// The commits above the log floor, by their last sequence. Read them with [`Self::iter_commits`].
    log: OrdMap<Sequence, LogRecord>,
    /// The epochs above the log floor, by their sequence.
    pub epochs: OrdMap<Sequence, Epoch>,
    /// The readable snapshots that are older than `published`, by sequence.
    pub retired_snapshots: OrdMap<Sequence, RetiredSnapshot>,
    /// The snapshot that new queries read.
    pub published: PublishedSnapshot,
    /// The sequence of the newest commit.
    pub last_sequence: Sequence,
    /// The sequence of the newest epoch.
    pub closed_sequence: Sequence,
    /// The hash of the newest epoch.
    pub closed_hash: u64,
    /// Every partition is durable through this epoch, and the commits up to it are forgotten.
    pub log_floor: Sequence,
    /// The highest dataset, lease or load id issued so far.
    pub last_id: u64,
    /// The deletions that are above the log floor or less than a day old, by sequence.
    #[serde(with = "shared_filters")]
    pub deletions: OrdMap<Sequence, Deletion>,
    /// The Raft entries up to this index may name erased users or dropped datasets, and the state no longer does.
    pub redacted_index: u64,
    /// How far each dataset has consumed its streams. Read them with [`Self::get_offsets`].
    offsets: OrdMap<DatasetId, SourceOffsets>,
    /// `offsets` as of each readable or unpublished epoch after which they changed, by the epoch's sequence.
    earlier_offsets: OrdMap<Sequence, OrdMap<DatasetId, SourceOffsets>>,
    /// The names of the tokens that nodes refuse. It only grows.
    pub revoked_token_names: OrdSet<String>,
    /// The events that each dataset has lost. Read them with [`Self::get_losses`].
    losses: OrdMap<DatasetId, Arc<Vec<Loss>>>,
    /// How far the events of each dataset reach. Read it with [`Self::get_completeness`].
    latest_timestamps: LatestTimestamps,
    /// What becomes of the rows of the loads that are committed or about to be. Earlier releases recorded nothing.
    pub load_reports: OrdMap<LoadId, Arc<userseq_model::LoadReport>>,
    /// What the loads that replace a time range delete. Read it with [`Self::find_replacement`].
    replacements: OrdMap<LoadId, Replacement>,
    /// The contents of all tables, by their storage dataset. Read them with [`Self::list_tables`].
    tables: OrdMap<DatasetId, StoredTable>,
    /// The saved queries of each dataset, by name.
    reports: OrdMap<DatasetId, OrdMap<String, Arc<Report>>>,
    /// The recent requests of [`ApplyOnce`].
    requests: OrdMap<IdempotencyKey, RequestRecord>,
    /// The event types that [`AddEventTypes`] has recorded for each dataset.
    event_type_hashes: OrdMap<DatasetId, OrdSet<u64>>,
    /// The quorum overrides, oldest first. Read them with [`Self::get_history_id`].
    overrides: Arc<Vec<QuorumOverride>>,
    /// What the purge of each deletion covers. Read it with [`Self::get_purge_scope`].
    purges: Option<Purges>,
    /// The event types that each uncommitted load would add to `event_type_hashes`.
    staged_event_types: OrdMap<LoadId, StagedEventTypes>,
    /// Read them with [`Self::get_branch_ids`].
    branches: Branches,
    /// What [`RecordLoadReadings`] has recorded for each open load.
    load_readings: OrdMap<LoadId, OrdMap<String, String>>,
    /// The datasets that were created with exact identities, each with whether it has a commit of events. Read it with
    /// [`Self::get_identity_precision`].
    exact_datasets: OrdMap<DatasetId, bool>,
    /// A dataset of an earlier release is provisional until it has an entry, which may be empty.
    rounded_ranges: OrdMap<DatasetId, Arc<userseq_model::RoundedRanges>>,
    /// The members that may return although another has taken their address, with the lifecycle that they then have.
    displaced_members: OrdMap<NodeId, Member>,
    /// The pins of exports and backups, by dataset and pin id. Read them with [`Self::iter_pins`].
    pins: OrdMap<(DatasetId, u64), Pin>,
    /// What [`WidenLoad`] and [`ExtendLoad`] have recorded for each uncommitted load. Read it with [`Self::get_load_dataset`].
    load_types: OrdMap<LoadId, load_types::LoadTypes>,
    /// What [`RecordSlice`] and [`RecordFingerprint`] have recorded for each load.
    load_inputs: OrdMap<LoadId, LoadInputs>,
    /// Read them with [`Self::list_predecessor_ids`].
    predecessors: OrdMap<DatasetId, Predecessor>,
    /// What [`RecordSourceColumns`] has recorded for each dataset, by property. Read it with [`Self::find_source_column`].
    source_columns: OrdMap<DatasetId, OrdMap<String, source_columns::SourceColumn>>,
    /// What [`BeginRangeScan`] has recorded for each dataset whose precision is still provisional.
    pub range_scans: OrdMap<DatasetId, RangeScan>,
    /// The last sequence when each scanned dataset got its final precision. Read it with [`Self::get_commit_precision`].
    last_provisional_sequences: OrdMap<DatasetId, Sequence>,
    /// The contents of tables that only pinned snapshots have, each with the `clock` at which it is dropped regardless.
    pinned_table_deadlines: OrdMap<DatasetId, Duration>,
    /// The replaced entries of `displaced_members` whose disks may still exist. Read them with [`Self::iter_unpurged_peers`].
    unpurged_member_ids: OrdSet<NodeId>,
    /// Read them with [`Self::get_write_history`].
    dataset_writes: OrdMap<DatasetId, write_histories::DatasetWrites>,
}

impl CatalogState {
    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

/// Removes and returns the entries of `map` whose key is at most `limit`.
fn remove_through<V: Clone>(map: &mut OrdMap<Sequence, V>, limit: Sequence) -> Vec<V> {
    let keys: Vec<Sequence> = map.range(..=limit).map(|(key, _)| *key).collect();
    keys.iter().filter_map(|key| map.remove(key)).collect()
}

/// Removes the entries of `map` for which `condition` holds.
fn remove_where<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, condition: impl Fn(&V) -> bool) {
    let keys: Vec<K> = map.iter().filter(|(_, value)| condition(value)).map(|(key, _)| key.clone()).collect();
    for key in keys {
        map.remove(&key);
    }
}

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
        pub struct $name(pub u64);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}
use define_id;
