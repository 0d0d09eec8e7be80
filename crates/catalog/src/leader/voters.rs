//! Changes the Raft membership, one step at a time, toward the voters that `placement` chooses.
//!
//! Invariants: a node becomes a voter only after it caught up as a learner. A membership is proposed only if its live
//! voters are a majority of it. The leader never removes itself; it hands over first. Voters that are
//! [anchored](CatalogState::are_voters_anchored) change only to anchored ones, unless the cluster shrinks below three, or
//! one of them is leaving and only a node that is down keeps the others from being anchored.

use std::collections::{BTreeMap, BTreeSet};

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::MutexGuard;
use tokio::time::sleep;
use userseq_runtime::NodeId;

use super::Leader;
use super::placement::choose_voters;
use crate::raft::RaftNode;
use crate::{CatalogState, Lifecycle, Member, Partition, Placement, REPLICA_COUNT, Voter, VoterId};

/// A learner that is at most this many entries behind has caught up.
const MAX_LEARNER_LAG: u64 = 256;

type MembershipChange = ChangeMembers<u64, RaftNode>;

enum Step {
    Change(MembershipChange),
    TransferLeadership(u64),
}

impl Leader<'_> {
    pub(super) async fn maintain_voters(&self) {
        let (raft, config) = (&self.voter.raft, &self.context.config);
        loop {
            let guard = self.reconfiguration.lock().await;
            match self.plan_voter_step(&self.get_state()) {
                Some(Step::Change(change)) => {
                    tracing::info!(?change, "changing the voters");
                    if let Err(error) = raft.change_membership(change, false).await {
                        tracing::debug!(%error, "the voters were not changed");
                    }
                }
                Some(Step::TransferLeadership(successor)) => {
                    // A failure means that Raft stopped, which `lead_when_elected` reports.
                    let _ = raft.trigger().transfer_leader(successor).await;
                    sleep(config.failure_timeout).await;
                }
                None => {}
            }
            drop(guard);
            sleep(config.heartbeat_interval).await;
        }
    }

    /// Waits until the state shows the newest membership and that is not joint. It stays so while the guard exists.
    pub(super) async fn lock_voters(&self) -> MutexGuard<'_, ()> {
        loop {
            let guard = self.reconfiguration.lock().await;
            let membership = self.voter.raft.metrics().borrow_watched().membership_config.clone();
            if membership.membership().get_joint_config().len() == 1 {
                return guard;
            }
            drop(guard);
            sleep(self.context.config.heartbeat_interval).await;
        }
    }

    fn plan_voter_step(&self, state: &CatalogState) -> Option<Step> {
        let membership = self.voter.raft.metrics().borrow_watched().membership_config.clone();
        if let [_, new_voters] = membership.membership().get_joint_config().as_slice() {
            return plan_joint_step(self.voter.id.0, new_voters, |id| self.is_caught_up(id));
        }
        let is_forming = state.placement.partitions.is_empty();
        if state.initial_node_count == 0
            || (is_forming && state.members.len() < state.initial_node_count.min(REPLICA_COUNT))
        {
            return None;
        }
        let moved_nodes = find_moved_voters(state);
        if !moved_nodes.is_empty() {
            return Some(Step::Change(ChangeMembers::SetNodes(moved_nodes)));
        }
        let logs = self.list_usable_logs(state);
        let current: BTreeSet<NodeId> = logs.keys().copied().collect();
        let voters = state.voters.list_node_ids();
        let target_probes = self.target_probes.borrow().clone();
        // A dead voter's replacement must not wait for the unreachable successor of a draining one.
        let has_dead_voter = voters.iter().any(|node_id| !state.is_up(*node_id));
        let excluded_ids =
            if has_dead_voter { target_probes.unreachable_ids } else { target_probes.select_excluded_ids(state) };
        let mut goal = choose_voters(state, &current, &excluded_ids, &self.context.config);
        if goal != voters
            && goal.len() >= REPLICA_COUNT
            && state.are_voters_anchored()
            && state.find_anchors(&goal).is_none()
            && !awaits_down_node(state)
        {
            goal = voters;
        }
        let goal_ids: BTreeSet<u64> = goal.iter().filter_map(|node_id| logs.get(node_id)).map(|id| id.0).collect();
        let unused_learners: BTreeSet<u64> =
            membership.membership().non_write_voter_ids().filter(|id| !goal_ids.contains(id)).collect();
        if !unused_learners.is_empty() {
            return Some(Step::Change(ChangeMembers::RemoveNodes(unused_learners)));
        }
        let new_members = goal.difference(&current).map(|node_id| &state.members[node_id]);
        let new_learners: BTreeMap<u64, RaftNode> = new_members.map(|member| self.create_learner(member)).collect();
        if !new_learners.is_empty() {
            return Some(Step::Change(ChangeMembers::AddNodes(new_learners)));
        }
        self.plan_promotion(state, goal_ids, membership.voter_ids().collect())
    }

    fn plan_promotion(
        &self,
        state: &CatalogState,
        mut goal_ids: BTreeSet<u64>,
        voter_ids: BTreeSet<u64>,
    ) -> Option<Step> {
        let own_id = self.voter.id.0;
        let is_live = |id: &u64| {
            let is_up = state.voters.nodes.get(&VoterId(*id)).is_some_and(|voter| state.is_up(voter.peer.id));
            is_up && (*id == own_id || self.is_caught_up(*id))
        };
        if 2 * goal_ids.iter().filter(|id| is_live(id)).count() <= goal_ids.len()
            || !goal_ids.difference(&voter_ids).all(is_live)
        {
            return None;
        }
        if !goal_ids.contains(&own_id) || !is_live(&own_id) {
            if let Some(successor) = goal_ids.intersection(&voter_ids).find(|id| is_live(id)) {
                return Some(Step::TransferLeadership(*successor));
            }
            // An even number of voters would not survive the loss of the leader and of one voter per anchor.
            if goal_ids.insert(own_id) && goal_ids.len().is_multiple_of(2) {
                let is_anchored_with = |id: &u64| {
                    let node_ids = goal_ids.iter().chain([id]).map(|id| state.voters.nodes.get(&VoterId(*id)));
                    state.find_anchors(&node_ids.flatten().map(|voter| voter.peer.id).collect()).is_some()
                };
                goal_ids.extend(voter_ids.difference(&goal_ids).copied().filter(is_live).find(is_anchored_with));
            }
        }
        (goal_ids != voter_ids).then_some(Step::Change(ChangeMembers::ReplaceAllVoters(goal_ids)))
    }

    /// Returns the voters that hold their log, and the learners whose node has not rebooted. A node is listed with both if
    /// an old disk restored its voter's log. It then never creates the learner's, so the voter takes precedence.
    fn list_usable_logs(&self, state: &CatalogState) -> BTreeMap<NodeId, VoterId> {
        let usable_logs = state.voters.nodes.iter().filter(|(id, voter)| match state.members.get(&voter.peer.id) {
            Some(member) if voter.is_learner => member.is_up() && member.boot_id == voter.first_boot_id,
            // Another node answers at the address of a displaced voter.
            _ => state.is_displaced(voter.peer.id) || !self.voter.is_log_missing(**id),
        });
        let (learners, voters): (Vec<_>, Vec<_>) = usable_logs.partition(|(_, voter)| voter.is_learner);
        learners.into_iter().chain(voters).map(|(id, voter)| (voter.peer.id, *id)).collect()
    }

    fn create_learner(&self, member: &Member) -> (u64, RaftNode) {
        (
            self.context.environment().generate_random(),
            RaftNode { peer: member.peer.clone(), first_boot_id: member.boot_id },
        )
    }

    pub(super) fn is_caught_up(&self, id: u64) -> bool {
        let metrics = self.voter.raft.metrics();
        let metrics = metrics.borrow_watched();
        let matched = metrics.replication.as_ref().and_then(|replication| *replication.get(&id)?);
        matched.is_some_and(|matched| Some(matched.index + MAX_LEARNER_LAG) >= metrics.last_log_index)
            && self.voter.estimate_wall_time(VoterId(id), &self.context.config).is_some()
    }
}

/// Returns the step that ends a joint membership. A leader outside `new_voters` hands over: if only its log had the final
/// membership, no omitted voter would restart, and the others would still need their votes.
fn plan_joint_step(own_id: u64, new_voters: &BTreeSet<u64>, is_caught_up: impl Fn(u64) -> bool) -> Option<Step> {
    if new_voters.contains(&own_id) {
        return Some(Step::Change(ChangeMembers::ReplaceAllVoters(new_voters.clone())));
    }
    new_voters.iter().copied().find(|id| is_caught_up(*id)).map(Step::TransferLeadership)
}

/// Returns whether a voter is leaving, and every partition is on all the live nodes of its group while some node is down.
/// The next voters then include a stand-in for such a node, and no move would anchor them.
fn awaits_down_node(state: &CatalogState) -> bool {
    let Placement { partitions, groups, .. } = &*state.placement;
    let is_leaving =
        |node_id| state.members.get(&node_id).is_some_and(|member| member.lifecycle == Lifecycle::Draining);
    let is_moved = |partition: &Partition| {
        groups[partition.group_index]
            .iter()
            .all(|node_id| partition.replicas.contains(node_id) || !state.is_up(*node_id))
    };
    state.voters.list_node_ids().into_iter().any(is_leaving)
        && groups.iter().flatten().any(|node_id| !state.is_up(*node_id))
        && partitions.iter().all(is_moved)
}

/// Returns the corrected entries of the voters whose nodes have registered another address.
fn find_moved_voters(state: &CatalogState) -> BTreeMap<u64, RaftNode> {
    let correct = |(id, voter): (&VoterId, &Voter)| {
        let peer = state.get_peer(voter.peer.id).filter(|peer| **peer != voter.peer)?.clone();
        Some((id.0, RaftNode { peer, first_boot_id: voter.first_boot_id }))
    };
    state.voters.nodes.iter().filter_map(correct).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_voter_ends_a_joint_membership() {
        let new_voters = BTreeSet::from([2, 3]);
        assert!(matches!(plan_joint_step(2, &new_voters, |_| true), Some(Step::Change(_))));
        assert!(matches!(plan_joint_step(1, &new_voters, |id| id == 3), Some(Step::TransferLeadership(3))));
        assert!(plan_joint_step(1, &new_voters, |_| false).is_none());
    }
}
