//! The list of all commands.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use userseq_runtime::frame;

use super::migration::*;
use super::*;
use crate::Rejection;

/// A command with a typed reply.
pub trait Proposal: Into<Command> + Send {
    /// What a successful command returns.
    type Reply: Serialize + DeserializeOwned + Send;
    /// Whether [`crate::Catalog::propose`] waits until the local state includes the command.
    const WAITS_FOR_LOCAL_STATE: bool = true;
    /// Whether the command travels up the tree, because every node may propose it at once.
    const IS_RELAYED: bool = false;

    /// Applies the command. If it fails, the caller discards `state`.
    fn apply(&self, state: &mut CatalogState) -> Result<Self::Reply, Rejection>;
}

impl CatalogState {
    /// Applies `command` to this copy of the state, wholly or not at all.
    pub fn apply<P: Proposal>(&mut self, command: &P) -> Result<P::Reply, Rejection> {
        let mut next_state = self.clone();
        let reply = command.apply(&mut next_state)?;
        if cfg!(debug_assertions) {
            next_state.assert_invariants(self);
        }
        *self = next_state;
        Ok(reply)
    }
}

macro_rules! define_commands {
    ($($name:ident),* $(,)?) => {
        /// Any command, as stored in the Raft log.
        #[derive(Debug, Clone, Serialize, Deserialize)]
        pub enum Command {
            $(#[doc = concat!("See `", stringify!($name), "`.")] $name($name),)*
        }

        $(impl From<$name> for Command {
            fn from(command: $name) -> Self {
                Self::$name(command)
            }
        })*

        impl Command {
            /// Applies the command and returns the encoded reply.
            pub fn apply(&self, state: &mut CatalogState) -> Result<Bytes, Rejection> {
                match self {
                    $(Self::$name(command) => Ok(frame::encode(&state.apply(command)?).into()),)*
                }
            }
        }

        impl std::fmt::Display for Command {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(match self {
                    $(Self::$name(_) => stringify!($name),)*
                })
            }
        }
    };
}

impl Command {
    /// Returns the part of the command that has the idempotency keys of batches, if any.
    pub(crate) fn get_segment_commit_mut(&mut self) -> Option<&mut CommitSegments> {
        match self {
            Self::CommitSegments(commit) | Self::CommitWithSchema(CommitWithSchema { commit, .. }) => Some(commit),
            _ => None,
        }
    }
}

// Raft logs store the name of a command, so it can neither be renamed nor removed. See `migration`.
define_commands![
    RegisterMember,
    MarkDown,
    DrainMember,
    RetireMember,
    PutDataset,
    OpenLease,
    CloseLease,
    SetSegmentHolders,
    BeginLoad,
    FinishPart,
    TouchLoad,
    SealLoad,
    AbortLoad,
    ExpireLoads,
    CloseEpoch,
    PublishSnapshot,
    AdvanceLogFloor,
    ChangePlacement,
    SkipLostHistory,
    DeleteEvents,
    DropDataset,
    SetTimeToLive,
    ExpireEvents,
    RevokeToken,
    AbandonNodes,
    RecordLosses,
    RetainSnapshot,
    CommitSegments,
    CommitLoad,
    RecordUpgrade,
    WidenDataset,
    RecordLoadReport,
    BeginReplacement,
    BeginTableLoad,
    DropTable,
    ChangeReport,
    PutView,
    ApplyOnce,
    ExtendDataset,
    AddEventTypes,
    RecordOverride,
    AbandonSegments,
    RecordLatestTimestamp,
    InheritReplacement,
    AdmitMember,
    RemoveEventTypes,
    DisableEventTypeLimit,
    InheritLoss,
    RecordBranch,
    RedactLoadReports,
    RecordPin,
    AcquirePin,
    ExtendAttempt,
    ChangeParseSettings,
    ChangeGroup,
    RecordSlice,
    RecordFingerprint,
    ExtendLoad,
    CreateDataset,
    CommitWithSchema,
    AdmitLegacyMember,
    CommitIncompleteLoad,
    AbortIdleLoads,
    DeclareKey,
    DeclareAppend,
    RecordPartHistory,
    ChangeDashboard,
    ChangeSchedule,
    FinishRun,
    RenameProperty,
    RemoveDeletedEventTypes,
    KeepStoredEvents,
    CommitDeletion,
    AbortOpenLoads,
    RepeatErasure,
    // Only the Raft logs of earlier releases have these.
    CommitSegmentsV2,
    CommitLoadV2,
    PutProvisionalDataset,
    RecordLoadReadings,
    RecordSourceColumns,
    WidenLoad,
    BeginRangeScan,
    RoundIdentities,
    FreezePrecision,
    RecordLiveRows,
];
