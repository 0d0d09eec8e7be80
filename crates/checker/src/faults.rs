//! The kinds of fault.

use anyhow::{Context, Result};
use userseq_testkit::random::{create_random, pick};

use crate::victims::Victims;

/// The most nodes by which random faults grow a cluster.
const MAX_ADDED_NODE_COUNT: i32 = 6;

/// What happens to the victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Nothing; the procedure injects the fault itself, and no node may fail a query.
    None,
    /// SIGKILL, and later a restart.
    Kill,
    /// SIGKILL and a restart at once, before any failure detector notices.
    Restart,
    /// SIGSTOP, and later SIGCONT.
    Pause,
    /// SIGKILL and a restart at once with an empty data directory.
    EmptyDisk,
    /// SIGKILL and a restart at once with an earlier copy of the data directory.
    RestoreOldDisk,
    /// SIGKILL and a restart at once with a byte inverted in many data files.
    DamageFiles,
    /// The victim is drained and removed.
    Remove,
    /// This many new nodes join, in one zone after the other.
    AddNodes(usize),
    /// A new node joins, and the victim is drained and removed.
    Replace,
    /// SIGKILL for good; a new node joins, and the victim is removed.
    Destroy,
}

/// A kind of fault.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    /// The name on the command line and in the report.
    pub name: &'static str,
    pub(crate) action: Action,
    pub(crate) victims: Victims,
}

pub const fn define_fault(name: &'static str, action: Action, victims: Victims) -> Fault {
    Fault { name, action, victims }
}

/// Every kind of fault. Those that lose a whole partition need at least six nodes.
pub const FAULTS: [Fault; 23] = [
    define_fault("kill-leader", Action::Kill, Victims::Leader),
    define_fault("kill-node", Action::Kill, Victims::AnyNode),
    define_fault("kill-zone", Action::Kill, Victims::Zone),
    define_fault("kill-one-replica-of-each", Action::Kill, Victims::OneReplicaOfEachPartition),
    define_fault("kill-partition", Action::Kill, Victims::AllReplicasOfOnePartition),
    define_fault("kill-quorum", Action::Kill, Victims::MajorityOfVoters),
    define_fault("restart-leader", Action::Restart, Victims::Leader),
    define_fault("restart-all", Action::Restart, Victims::AllNodes),
    define_fault("pause-leader", Action::Pause, Victims::Leader),
    define_fault("pause-node", Action::Pause, Victims::AnyNode),
    define_fault("pause-zone", Action::Pause, Victims::Zone),
    define_fault("pause-partition", Action::Pause, Victims::AllReplicasOfOnePartition),
    define_fault("pause-quorum", Action::Pause, Victims::MajorityOfVoters),
    define_fault("stall-feed", Action::Pause, Victims::MajorityOfOnePartition),
    define_fault("empty-voter-disk", Action::EmptyDisk, Victims::Voter),
    define_fault("empty-zone-disks", Action::EmptyDisk, Victims::Zone),
    define_fault("old-leader-disk", Action::RestoreOldDisk, Victims::Leader),
    define_fault("old-zone-disks", Action::RestoreOldDisk, Victims::Zone),
    define_fault("damage-files", Action::DamageFiles, Victims::FirstZone),
    define_fault("replace-node", Action::Replace, Victims::AnyNode),
    define_fault("destroy-node", Action::Destroy, Victims::AnyNode),
    define_fault("add-nodes", Action::AddNodes(3), Victims::None),
    define_fault("remove-node", Action::Remove, Victims::NodeOfLargestZone),
];

/// Returns the fault called `name`.
pub fn find_fault(name: &str) -> Result<Fault> {
    let fault = FAULTS.into_iter().find(|fault| fault.name == name);
    fault.with_context(|| format!("unknown fault {name:?}; expected one of {:?}", FAULTS.map(|fault| fault.name)))
}

/// Draws `fault_count` faults that never shrink the cluster below its first size.
pub fn generate_faults(seed: u64, fault_count: usize) -> Vec<Fault> {
    let (mut random, mut added_node_count) = (create_random(seed), 0);
    let faults = std::iter::repeat_with(|| pick(&mut random, &FAULTS)).filter(|fault| {
        let growth = match fault.action {
            Action::AddNodes(node_count) => node_count as i32,
            Action::Remove => -1,
            _ => 0,
        };
        let is_allowed = (0..=MAX_ADDED_NODE_COUNT).contains(&(added_node_count + growth));
        added_node_count += if is_allowed { growth } else { 0 };
        is_allowed
    });
    faults.take(fault_count).collect()
}
