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
mod dashboards;
mod datasets;
mod declarations;
mod deletions;
mod earlier_events;
mod epochs;
mod event_types;
mod groups;
mod idempotency;
mod ingested_files;
mod invariants;
mod live_rows;
mod load_inputs;
mod load_types;
mod loads;
mod log;
mod losses;
mod members;
pub(crate) mod migration;
mod namespaces;
mod offset_history;
mod offsets;
mod overrides;
mod parse_settings;
mod pins;
mod placement;
mod properties;
mod purges;
mod renames;
mod replacements;
mod reports;
mod requests;
mod revocations;
mod schedules;
mod shared_filters;
mod table_claims;
mod tables;
#[cfg(test)]
pub(crate) mod tests;
mod views;
mod write_histories;
#[cfg(test)]
mod write_history_tests;

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use userseq_runtime::NodeId;

pub use batch_types::{CommitWithSchema, SchemaChange};
use branches::Branches;
pub use branches::RecordBranch;
pub use command::{Command, Proposal};
pub use completeness::{Completeness, RecordUpgrade};
pub use dashboards::*;
pub use datasets::*;
pub use declarations::{DeclareAppend, DeclareKey};
pub use deletions::*;
pub use earlier_events::RecordLatestTimestamp;
pub use epochs::*;
pub use event_types::*;
pub use groups::*;
pub use idempotency::*;
pub(crate) use live_rows::is_key_used;
pub use live_rows::{AMBIGUOUS_ROWS, LiveRows, STALE_DEFINITION};
pub use load_inputs::{RecordFingerprint, RecordSlice, SliceRecord};
pub use load_types::{CreateDataset, ExtendAttempt, ExtendLoad, create_schema_conflict};
pub use loads::*;
pub use log::*;
pub use losses::*;
pub use members::*;
pub use offsets::*;
pub use overrides::*;
pub use parse_settings::ChangeParseSettings;
pub use pins::*;
pub use placement::*;
pub use properties::*;
pub use purges::*;
pub use renames::RenameProperty;
pub use replacements::*;
pub use reports::*;
pub use requests::*;
pub use revocations::*;
pub use schedules::*;
pub use table_claims::TableClaim;
pub use tables::*;
pub use userseq_model::{Sequence, hash_event_type};
pub use views::*;
pub use write_histories::{LoadProbe, OverlapCheck, RecordPartHistory};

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
    /// The rest of what is known of each of `datasets`.
    dataset_records: OrdMap<DatasetId, DatasetRecords>,
    /// The views by name.
    #[serde(default)]
    pub views: OrdMap<String, Arc<View>>,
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
    /// The last erasure of users under each dataset name, by the name's hash. It outlasts the dataset.
    /// Read it with [`Self::find_last_erasure`].
    last_erasures: OrdMap<u64, Sequence>,
    /// How far each dataset has consumed its streams. Read them with [`Self::get_offsets`].
    offsets: OrdMap<DatasetId, SourceOffsets>,
    /// `offsets` as of each readable or unpublished epoch after which they changed, by the epoch's sequence.
    #[serde(with = "offset_history")]
    earlier_offsets: OrdMap<Sequence, OrdMap<DatasetId, SourceOffsets>>,
    /// The names of the tokens that nodes refuse. It only grows.
    pub revoked_token_names: OrdSet<String>,
    /// The groups of principals, by name.
    #[serde(default)]
    pub groups: OrdMap<String, Group>,
    /// The contents of all tables, by their storage dataset. Read them with [`Self::list_tables`].
    tables: OrdMap<DatasetId, StoredTable>,
    /// The recent requests of [`ApplyOnce`].
    requests: OrdMap<IdempotencyKey, RequestRecord>,
    /// The quorum overrides, oldest first. Read them with [`Self::get_history_id`].
    overrides: Arc<Vec<QuorumOverride>>,
    /// What the purge of each deletion covers. Read it with [`Self::get_purge_scope`].
    purges: Option<Purges>,
    /// Read them with [`Self::get_branch_ids`].
    branches: Branches,
    /// The datasets that were created with exact identities, each with whether it has a commit of events. Read it with
    /// The members that may return although another has taken their address, with the lifecycle that they then have.
    displaced_members: OrdMap<NodeId, Member>,
    /// The pins of exports and backups, by dataset and pin id. Read them with [`Self::iter_pins`].
    pins: OrdMap<(DatasetId, u64), Pin>,
    /// The replaced entries of `displaced_members` whose disks may still exist. Read them with [`Self::iter_unpurged_peers`].
    unpurged_member_ids: OrdSet<NodeId>,
    /// `None` until [`RecordUpgrade`] is applied.
    upgrade: Option<completeness::Upgrade>,
    /// What only the commits of earlier releases depend on.
    legacy: migration::LegacyState,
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
