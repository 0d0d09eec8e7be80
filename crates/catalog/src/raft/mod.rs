//! Consensus among the voters, on openraft.
//!
//! Raft's node id is a [`VoterId`], not a node id: it names one log, and a node that becomes a voter again starts an
//! empty log under a new one. Raft assumes that a log never goes back in time; `recovery` covers disks that do.

mod checkpoint_file;
mod elections;
mod generations;
mod keys;
mod lifecycle;
mod log_file;
mod log_store;
mod log_transfer;
mod lost_erasures;
mod machine;
mod network;
mod quorum_override;
mod read_only;
mod recovery;
mod redaction;
mod restart_record;
mod runtime;
mod sole_voter;
#[cfg(test)]
mod tests;
mod voter;

use std::io;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};
use userseq_disk::{Disk, is_device_error};
use userseq_runtime::{NodeId, Peer};

pub(crate) use lifecycle::{VoterSlot, found_cluster, start};
pub(crate) use quorum_override::override_quorum;
pub(crate) use read_only::start_read_only;
pub(crate) use sole_voter::learn_voters;
pub(crate) use voter::{NotLeader, RunningVoter};

use crate::{BootId, Command, Position, Rejection, Voter, VoterId, Voters};

const DIRECTORY: &str = "catalog/raft";

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = Outcome,
        Node = RaftNode,
        AsyncRuntime = runtime::EnvironmentRuntime,
);

type Raft = openraft::Raft<Types, machine::StateMachine>;
type Entry = alias::EntryOf<Types>;
type LogId = alias::LogIdOf<Types>;
type Vote = alias::VoteOf<Types>;
type Membership = alias::MembershipOf<Types>;

/// What Raft's membership stores about a voter.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftNode {
    pub peer: Peer,
    pub first_boot_id: BootId,
}

// Required by openraft's storage test suite.
impl Default for RaftNode {
    fn default() -> Self {
        Self { peer: Peer { id: NodeId(0), address: String::new() }, first_boot_id: BootId(0) }
    }
}

/// The result of a committed entry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub position: Position,
    pub reply: Result<Bytes, Rejection>,
}

impl Outcome {
    pub fn from_position(position: Position) -> Self {
        Self { position, reply: Ok(Bytes::new()) }
    }
}

/// Reads `path`. An unreadable sector is `InvalidData`, like any other corruption. Blocks.
pub(crate) fn read_file(disk: &dyn Disk, path: &str) -> io::Result<Bytes> {
    disk.read(path).map_err(|error| {
        let kind = if is_device_error(&error) { io::ErrorKind::InvalidData } else { error.kind() };
        io::Error::new(kind, format!("{path}: {error}"))
    })
}

/// Raft's first entry has index 0; positions start at 1, so that the default position precedes every entry.
fn to_position(log_id: &LogId) -> Position {
    Position { term: log_id.leader_id.term, index: log_id.index + 1 }
}

fn to_voters(log_id: &LogId, membership: &Membership) -> Voters {
    let to_voter = |(id, node): (&u64, &RaftNode)| {
        let is_learner = membership.non_write_voter_ids().any(|learner_id| learner_id == *id);
        (VoterId(*id), Voter { peer: node.peer.clone(), first_boot_id: node.first_boot_id, is_learner })
    };
    Voters { position: to_position(log_id), nodes: membership.nodes().map(to_voter).collect() }
}
