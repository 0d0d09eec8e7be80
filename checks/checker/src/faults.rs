//! The kinds of fault.

use anyhow::{Context, Result};
use userseq_testkit::random::{create_random, pick};

use crate::fault_targets::FaultTargets;

/// The most nodes by which random faults grow a cluster.
const MAX_ADDED_NODE_COUNT: i32 = 6;

/// What happens to the targets.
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
    /// The target is drained and removed.
    Remove,
    /// This many new nodes join, in one zone after the other.
    AddNodes(usize),
    /// A new node joins, and the target is drained and removed.
    Replace,
    /// SIGKILL for good; a new node joins, and the target is removed.
    Destroy,
}

/// A kind of fault.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    /// The name on the command line and in the report.
    pub name: &'static str,
    pub(crate) action: Action,
    pub(crate) targets: FaultTargets,
}

pub const fn define_fault(name: &'static str, action: Action, targets: FaultTargets) -> Fault {
    Fault { name, action, targets }
}

/// Every kind of fault. Those that lose a whole partition need at least six nodes.
pub const FAULTS: [Fault; 23] = [
    define_fault("kill-leader", Action::Kill, FaultTargets::Leader),
    define_fault("kill-node", Action::Kill, FaultTargets::AnyNode),
    define_fault("kill-zone", Action::Kill, FaultTargets::Zone),
    define_fault("kill-one-replica-of-each", Action::Kill, FaultTargets::OneReplicaOfEachPartition),
    define_fault("kill-partition", Action::Kill, FaultTargets::AllReplicasOfOnePartition),
    define_fault("kill-quorum", Action::Kill, FaultTargets::MajorityOfVoters),
    define_fault("restart-leader", Action::Restart, FaultTargets::Leader),
    define_fault("restart-all", Action::Restart, FaultTargets::AllNodes),
    define_fault("pause-leader", Action::Pause, FaultTargets::Leader),
    define_fault("pause-node", Action::Pause, FaultTargets::AnyNode),
    define_fault("pause-zone", Action::Pause, FaultTargets::Zone),
    define_fault("pause-partition", Action::Pause, FaultTargets::AllReplicasOfOnePartition),
    define_fault("pause-quorum", Action::Pause, FaultTargets::MajorityOfVoters),
    define_fault("stall-feed", Action::Pause, FaultTargets::MajorityOfOnePartition),
    define_fault("empty-voter-disk", Action::EmptyDisk, FaultTargets::Voter),
    define_fault("empty-zone-disks", Action::EmptyDisk, FaultTargets::Zone),
    define_fault("old-leader-disk", Action::RestoreOldDisk, FaultTargets::Leader),
    define_fault("old-zone-disks", Action::RestoreOldDisk, FaultTargets::Zone),
    define_fault("damage-files", Action::DamageFiles, FaultTargets::FirstZone),
    define_fault("replace-node", Action::Replace, FaultTargets::AnyNode),
    define_fault("destroy-node", Action::Destroy, FaultTargets::AnyNode),
    define_fault("add-nodes", Action::AddNodes(3), FaultTargets::None),
    define_fault("remove-node", Action::Remove, FaultTargets::NodeOfLargestZone),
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
