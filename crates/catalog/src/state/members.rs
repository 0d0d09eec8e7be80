//! The nodes of the cluster.
//!
//! Invariant: at most one member per address is not [`Lifecycle::Replaced`].
//!
//! `displaced_members` has each member that lost its address and has not returned. An entry that is
//! [`Lifecycle::Replaced`] is not awaited: it only shows whether its data directory returns at another address.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode};
use userseq_runtime::{NodeId, Peer};

use super::{CatalogState, Position, Proposal, REPLICA_COUNT, define_id, remove_where};
use crate::Rejection;

define_id! {
    /// Identifies one run of a node's process. Drawn at random.
    BootId
}
define_id! {
    /// Identifies one Raft log. A node gets a new one each time that it is made a voter.
    VoterId
}

/// A node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id and address. The address is empty if the member was removed and another has taken it.
    pub peer: Peer,
    /// Its failure zone.
    pub zone: String,
    /// Its machine, which other nodes may share.
    pub machine: String,
    /// Its latest boot.
    pub boot_id: BootId,
    /// Orders the members by the time at which they joined.
    pub join_order: u64,
    /// The [`CatalogState::clock`] at which it was declared down; `None` while it is up.
    pub down_since: Option<Duration>,
    /// Whether it is meant to hold data.
    pub lifecycle: Lifecycle,
}

/// Whether a member is meant to hold data.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifecycle {
    /// It is.
    Active,
    /// An operator is removing it. It serves its replicas until they have moved, and receives no new data.
    Draining,
    /// It was drained and can be switched off. Its data directory cannot rejoin.
    Removed,
    /// Another data directory now answers at its address. It is forgotten once nothing refers to it.
    Replaced,
}

impl Member {
    /// Returns whether the node, up or down, still belongs to the cluster.
    pub fn is_present(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Active | Lifecycle::Draining)
    }

    /// Returns whether the node is believed to be running and in service.
    pub fn is_up(&self) -> bool {
        self.down_since.is_none() && self.is_present()
    }

    /// Returns whether the node may receive new segments and replicas.
    pub fn accepts_data(&self) -> bool {
        self.is_up() && self.lifecycle == Lifecycle::Active
    }

    /// Returns `up`, `down`, `draining`, `removed` or `replaced`.
    pub fn get_state_name(&self) -> &'static str {
        match self.lifecycle {
            Lifecycle::Active if self.is_up() => "up",
            Lifecycle::Active => "down",
            Lifecycle::Draining => "draining",
            Lifecycle::Removed => "removed",
            Lifecycle::Replaced => "replaced",
        }
    }
}

/// The Raft membership.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    /// The entry that set it.
    pub position: Position,
    /// The voters and the learners.
    pub nodes: BTreeMap<VoterId, Voter>,
}

/// A node that holds a Raft log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voter {
    /// The node.
    pub peer: Peer,
    /// The only boot of the node that may create this log empty.
    pub first_boot_id: BootId,
    /// Whether it is still catching up and has no vote.
    pub is_learner: bool,
}

impl Voters {
    /// Returns the nodes that have a vote.
    pub fn iter_peers(&self) -> impl Iterator<Item = &Peer> {
        self.nodes.values().filter(|voter| !voter.is_learner).map(|voter| &voter.peer)
    }

    /// Returns the ids of the nodes that have a vote.
    pub fn list_node_ids(&self) -> BTreeSet<NodeId> {
        self.iter_peers().map(|peer| peer.id).collect()
    }

    /// Returns whether `node_id` has a vote.
    pub fn contains(&self, node_id: NodeId) -> bool {
        self.iter_peers().any(|peer| peer.id == node_id)
    }
}

impl CatalogState {
    /// Returns the id and address of `node_id`.
    pub fn get_peer(&self, node_id: NodeId) -> Option<&Peer> {
        self.members.get(&node_id).map(|member| &member.peer)
    }

    /// Returns the member with the id or address `name`, or a `not_found` error.
    pub fn resolve_node_name(&self, name: &str) -> Result<NodeId, Error> {
        let is_named = |member: &&Member| {
            member.peer.id.to_string() == name
                || (member.peer.address == name && member.lifecycle != Lifecycle::Replaced)
        };
        let node_id = self.members.values().find(is_named).map(|member| member.peer.id);
        let displaced_members = self
            .displaced_members
            .values()
            .filter(|member| member.is_present() || self.unpurged_member_ids.contains(&member.peer.id));
        let node_id =
            node_id.or_else(|| displaced_members.map(|member| member.peer.id).find(|id| id.to_string() == name));
        node_id.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("node {name:?} is not a member")))
    }

    /// Returns the down members whose address another has taken, until they return or are removed. The address is the former one.
    pub fn iter_displaced_peers(&self) -> impl Iterator<Item = &Peer> {
        let is_awaited = |member: &&Member| {
            member.lifecycle == Lifecycle::Active || (member.is_present() && self.members.contains_key(&member.peer.id))
        };
        self.displaced_members.values().filter(is_awaited).map(|member| &member.peer)
    }

    /// Returns the nodes without an address that a purge awaits, until they return or are removed.
    pub fn iter_unpurged_peers(&self) -> impl Iterator<Item = &Peer> {
        self.iter_displaced_peers().chain(self.unpurged_member_ids.iter().map(|id| &self.displaced_members[id].peer))
    }

    /// Returns the lifecycle of `member`. One that has only lost its address is active and down.
    pub fn get_lifecycle(&self, member: &Member) -> Lifecycle {
        if self.is_displaced(member.peer.id) { Lifecycle::Active } else { member.lifecycle }
    }

    /// Returns the members that are meant to hold data, up or down. One that is displaced has its former address.
    pub fn iter_active_members(&self) -> impl Iterator<Item = &Member> + Clone {
        let members = self.members.iter().chain(&self.displaced_members).map(|(_, member)| member);
        members.filter(|member| member.lifecycle == Lifecycle::Active)
    }

    /// Returns whether `node_id` is an active member whose address another has taken.
    pub fn is_displaced(&self, node_id: NodeId) -> bool {
        self.displaced_members.get(&node_id).is_some_and(|member| member.lifecycle == Lifecycle::Active)
    }

    /// Returns the members that are down, if the draining `node_id` must keep its vote because of them, and each has been
    /// down for `min_duration`. The others would be fewer than three voters, or no majority.
    pub fn list_awaited_successors(&self, node_id: NodeId, min_duration: Duration) -> Vec<&Peer> {
        let (up_members, down_members): (Vec<_>, Vec<_>) = self.iter_active_members().partition(|it| it.is_up());
        let down_voter_count = down_members.iter().filter(|member| self.voters.contains(member.peer.id)).count();
        let is_blocked = self.voters.contains(node_id)
            && (up_members.len() < 2 || up_members.len() + down_voter_count < REPLICA_COUNT)
            && down_members.iter().all(|it| it.down_since.is_some_and(|time| self.clock >= time + min_duration));
        down_members.into_iter().filter(|_| is_blocked).map(|member| &member.peer).collect()
    }

    /// Returns the members that have been down for `min_duration`, and are the only ones that are yet to receive some
    /// partition of the draining `node_id`.
    pub fn list_awaited_targets(&self, node_id: NodeId, min_duration: Duration) -> Vec<&Peer> {
        let is_down = |id: &NodeId| {
            self.members.get(id).and_then(|member| member.down_since).is_some_and(|it| self.clock >= it + min_duration)
        };
        let mut awaited_ids = std::collections::BTreeSet::new();
        for partition in self.placement.partitions.iter().filter(|partition| partition.replicas.contains(&node_id)) {
            let group = &self.placement.groups[partition.group_index];
            let target_ids = group.iter().filter(|id| !partition.replicas.contains(id));
            if !group.contains(&node_id) && partition.replicas.len() <= REPLICA_COUNT && target_ids.clone().all(is_down)
            {
                awaited_ids.extend(target_ids);
            }
        }
        awaited_ids.into_iter().filter_map(|id| self.get_peer(id)).collect()
    }

    /// Returns whether `node_id` is a member that is up.
    pub fn is_up(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_some_and(Member::is_up)
    }

    /// Returns the fewest durable copies that a commit may have: two, unless the cluster is one node.
    pub fn get_min_copy_count(&self) -> usize {
        self.iter_active_members().take(2).count().max(1)
    }

    /// Returns whether a partition, a segment or the Raft membership needs `node_id`.
    pub fn refers_to(&self, node_id: NodeId) -> bool {
        self.placement.partitions.iter().any(|partition| partition.is_stored_on(node_id))
            || self.segments.values().any(|segment| segment.holders.contains(&node_id))
            || self.voters.nodes.values().any(|voter| voter.peer.id == node_id)
    }

    pub(super) fn update_member(&mut self, node_id: NodeId, update: impl FnOnce(&mut Member)) {
        let Some(member) = self.members.get_mut(&node_id) else { return };
        update(member);
        let boot_id = member.is_up().then_some(member.boot_id);
        remove_where(&mut self.leases, |lease| lease.owner == node_id && Some(lease.boot_id) != boot_id);
        self.member_version += 1;
    }
}

/// Adds a node, or records that it is up with a new boot id. Closes the leases of its earlier boots.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RegisterMember {
    pub(crate) peer: Peer,
    pub(crate) zone: String,
    pub(crate) machine: String,
    pub(crate) boot_id: BootId,
    /// Keeps a delayed registration of an earlier boot from overwriting a later one.
    pub(crate) previous_boot_id: Option<BootId>,
    /// Set by the founder.
    pub(crate) initial_node_count: Option<usize>,
    /// Set from release 0.5.0 on. A node takes no request before it has registered, so no write of such a release is earlier.
    #[serde(default)]
    pub(crate) ends_migration: bool,
    /// Set by the releases after 0.5.0.
    #[serde(default)]
    pub(crate) upgrades_ids: bool,
}

impl Proposal for RegisterMember {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let node_id = self.peer.id;
        let previous = state.members.get(&node_id).cloned();
        let boot_id = previous.as_ref().map(|member| member.boot_id);
        if boot_id != self.previous_boot_id && boot_id != Some(self.boot_id) {
            return Err(Rejection::Stale(format!("node {node_id} has another boot id")));
        }
        let is_predecessor = |member: &&Member| member.peer.address == self.peer.address && member.peer.id != node_id;
        let predecessors: Vec<NodeId> =
            state.members.values().filter(is_predecessor).map(|member| member.peer.id).collect();
        let clock = state.clock;
        for predecessor in predecessors {
            state.update_member(predecessor, |member| {
                member.lifecycle = Lifecycle::Replaced;
                member.down_since.get_or_insert(clock);
            });
        }
        let member = Member {
            peer: self.peer.clone(),
            zone: self.zone.clone(),
            machine: self.machine.clone(),
            boot_id: self.boot_id,
            join_order: previous.as_ref().map_or(state.member_version, |member| member.join_order),
            down_since: None,
            lifecycle: match previous.map(|member| member.lifecycle) {
                None | Some(Lifecycle::Replaced) => Lifecycle::Active,
                Some(lifecycle) => lifecycle,
            },
        };
        state.members.insert(node_id, member);
        state.update_member(node_id, |_| {});
        state.initial_node_count = self.initial_node_count.unwrap_or(state.initial_node_count);
        if self.ends_migration {
            state.end_migration();
        }
        if self.upgrades_ids {
            state.upgrade_ids();
        }
        Ok(())
    }
}

/// Like [`RegisterMember`], but a removed member at the address stays removed. It only loses its address, and its data
/// directory is refused from then on. A draining member resumes its removal if it returns after losing its address.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AdmitMember(pub(crate) RegisterMember);

impl Proposal for AdmitMember {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        self.admit_node(state, false).map(drop)
    }
}

/// Like [`AdmitMember`], for a data directory that a release up to 0.3.0 has used last, and left without its address.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AdmitLegacyMember {
    pub(crate) admission: AdmitMember,
    /// Whether the directory has events or a Raft log. One without is either a new disk or a node that has moved, so it
    /// replaces the member at its address, which purges still await.
    pub(crate) has_data: bool,
}

impl Proposal for AdmitLegacyMember {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let replaced_id = self.admission.admit_node(state, self.has_data)?;
        state.unpurged_member_ids.extend(replaced_id.filter(|_| !self.has_data));
        Ok(())
    }
}

impl AdmitMember {
    /// Returns the member whose disk the node has replaced, if any.
    fn admit_node(
        &self,
        state: &mut CatalogState,
        is_former_address_unknown: bool,
    ) -> Result<Option<NodeId>, Rejection> {
        let peer = &self.0.peer;
        if state.get_peer(peer.id).is_some_and(|known_peer| known_peer.address.is_empty()) {
            let message = format!("node {} was removed from the cluster; empty its data directory to rejoin", peer.id);
            return Err(Error::invalid_request(message).into());
        }
        let is_removed_predecessor = |member: &&Member| {
            member.lifecycle == Lifecycle::Removed && member.peer.address == peer.address && member.peer.id != peer.id
        };
        if let Some(node_id) = state.members.values().find(is_removed_predecessor).map(|member| member.peer.id) {
            state.update_member(node_id, |member| member.peer.address.clear());
        }
        // Only a new data directory, or one that is restored at its own address, can have replaced the disk of the member there.
        let is_forgotten = !state.members.contains_key(&peer.id) && !state.displaced_members.contains_key(&peer.id);
        let has_moved = (is_forgotten && is_former_address_unknown)
            || state.get_peer(peer.id).is_some_and(|known_peer| known_peer != peer)
            || state.displaced_members.get(&peer.id).is_some_and(|member| member.is_present() || member.peer != *peer);
        let is_predecessor =
            |member: &&Member| member.peer.address == peer.address && member.peer.id != peer.id && member.is_present();
        let mut replaced_id = None;
        if let Some(mut member) = state.members.values().find(is_predecessor).cloned() {
            if member.lifecycle == Lifecycle::Active && !has_moved {
                member.lifecycle = Lifecycle::Replaced;
                replaced_id = Some(member.peer.id);
            }
            member.down_since.get_or_insert(state.clock);
            state.displaced_members.insert(member.peer.id, member);
        }
        self.0.apply(state)?;
        // A node takes no request before it is admitted, and releases up to 0.3.0 lack this command.
        state.enable_slice_aliases();
        if let Some(member) = state.displaced_members.remove(&peer.id).filter(Member::is_present) {
            state.members[&peer.id].lifecycle = member.lifecycle;
        }
        state.unpurged_member_ids.remove(&peer.id);
        Ok(replaced_id)
    }
}

/// Declares boots of nodes down and closes their leases.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MarkDown {
    pub(crate) boots: Vec<(NodeId, BootId)>,
}

impl Proposal for MarkDown {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let clock = state.clock;
        for (node_id, boot_id) in &self.boots {
            if state.members.get(node_id).is_some_and(|member| member.boot_id == *boot_id && member.is_up()) {
                state.update_member(*node_id, |member| member.down_since = Some(clock));
            }
        }
        Ok(())
    }
}

/// Starts to remove a node. It becomes [`Lifecycle::Removed`] once its data and its vote have moved.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DrainMember {
    /// The node to remove.
    pub node_id: NodeId,
}

impl Proposal for DrainMember {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let node_id = self.node_id;
        if state.unpurged_member_ids.remove(&node_id).is_some() {
            return Ok(());
        }
        if let Some(member) = state.displaced_members.get_mut(&node_id).filter(|member| member.is_present()) {
            member.lifecycle = Lifecycle::Draining;
            return Ok(());
        }
        let member = state.members.get(&node_id);
        let member =
            member.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("node {node_id} is not a member")))?;
        if member.lifecycle != Lifecycle::Active {
            return Ok(());
        }
        if !state.members.values().any(|other| other.peer.id != node_id && other.accepts_data()) {
            let message = format!("{} cannot be removed: no other node is up to take its data", member.peer);
            return Err(Error::invalid_request(message).into());
        }
        state.update_member(node_id, |member| member.lifecycle = Lifecycle::Draining);
        Ok(())
    }
}

/// Follows a quorum override. Nodes may have seen ids and versions from entries that were lost, so none is reused.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SkipLostHistory;

impl Proposal for SkipLostHistory {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        const SKIPPED_COUNT: u64 = 1_000_000;
        state.leases.clear();
        state.last_id += SKIPPED_COUNT;
        state.member_version += SKIPPED_COUNT;
        Arc::make_mut(&mut state.placement).version += SKIPPED_COUNT;
        Ok(())
    }
}

/// Completes the removal of a draining or replaced node that nothing refers to.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RetireMember {
    pub(crate) node_id: NodeId,
}

impl Proposal for RetireMember {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        if state.refers_to(self.node_id) {
            return Err(Rejection::Stale(format!("node {} still holds data or a vote", self.node_id)));
        }
        match state.members.get(&self.node_id).map(|member| member.lifecycle) {
            Some(Lifecycle::Draining) => {
                state.update_member(self.node_id, |member| member.lifecycle = Lifecycle::Removed)
            }
            Some(Lifecycle::Replaced) => {
                state.members.remove(&self.node_id);
                state.member_version += 1;
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_command(id: u64, address: &str) -> AdmitMember {
        let registration = RegisterMember {
            peer: Peer { id: NodeId(id), address: address.to_owned() },
            zone: String::new(),
            machine: String::new(),
            boot_id: BootId(1),
            previous_boot_id: None,
            initial_node_count: None,
            ends_migration: true,
            upgrades_ids: true,
        };
        AdmitMember(registration)
    }

    fn admit_member(state: &mut CatalogState, id: u64, address: &str) {
        state.apply(&create_command(id, address)).unwrap();
    }

    fn create_state() -> CatalogState {
        let mut state = CatalogState::default();
        [(1, "a"), (2, "b"), (3, "c")].into_iter().for_each(|(id, address)| admit_member(&mut state, id, address));
        state
    }

    #[test]
    fn a_removal_survives_the_loss_of_the_address() {
        let node_id = NodeId(3);
        for (successor_id, is_drained_first, is_retired) in
            [(2, true, false), (2, true, true), (4, true, false), (2, false, false), (2, false, true)]
        {
            let state = &mut create_state();
            if is_drained_first {
                state.apply(&DrainMember { node_id }).unwrap();
            }
            admit_member(state, successor_id, "c");
            if is_retired {
                state.apply(&RetireMember { node_id }).unwrap();
            }
            if !is_drained_first {
                state.apply(&DrainMember { node_id: state.resolve_node_name(&node_id.to_string()).unwrap() }).unwrap();
            }
            assert_eq!(state.iter_displaced_peers().count(), usize::from(!is_retired));
            admit_member(state, 3, "d");
            assert_eq!(state.members[&node_id].lifecycle, Lifecycle::Draining);
        }
    }

    #[test]
    fn a_restored_directory_replaces_its_successor_but_displaces_a_member_that_had_moved() {
        for (successor_id, expected_count) in [(4, 0), (2, 1)] {
            let state = &mut create_state();
            admit_member(state, successor_id, "c");
            admit_member(state, 3, "c");
            assert_eq!(state.iter_displaced_peers().count(), expected_count);
        }
    }

    #[test]
    fn a_forgotten_directory_displaces_a_member_unless_it_returns_at_its_own_address() {
        for (address, expected_ids) in [("b", vec![NodeId(2)]), ("c", Vec::new())] {
            let state = &mut create_state();
            admit_member(state, 4, "c");
            state.apply(&RetireMember { node_id: NodeId(3) }).unwrap();
            assert!(state.resolve_node_name(&NodeId(3).to_string()).is_err());
            admit_member(state, 3, address);
            assert!(state.members[&NodeId(3)].accepts_data());
            assert_eq!(Vec::from_iter(state.iter_displaced_peers().map(|peer| peer.id)), expected_ids);
        }
    }

    #[test]
    fn a_directory_that_an_earlier_release_has_forgotten_displaces_a_member() {
        let state = &mut create_state();
        for (id, address) in [(1, "a"), (4, "b")] {
            state.apply(&AdmitLegacyMember { admission: create_command(id, address), has_data: true }).unwrap();
        }
        assert_eq!(Vec::from_iter(state.iter_displaced_peers().map(|peer| peer.id)), [NodeId(2)]);
    }

    #[test]
    fn a_commit_needs_two_copies_while_the_other_members_are_displaced() {
        let state = &mut create_state();
        admit_member(state, 1, "b");
        admit_member(state, 1, "c");
        assert_eq!(state.get_min_copy_count(), 2);
    }

    #[test]
    fn a_member_is_displaced_by_another_member_and_replaced_by_a_new_directory() {
        for (successor_id, expected_count) in [(2, 1), (4, 0)] {
            let state = &mut create_state();
            admit_member(state, successor_id, "c");
            assert_eq!(state.iter_displaced_peers().count(), expected_count);
            state.apply(&RetireMember { node_id: NodeId(3) }).unwrap();
            assert_eq!(state.iter_displaced_peers().count(), expected_count);
            admit_member(state, 3, "d");
            assert!(state.members[&NodeId(3)].accepts_data() && state.iter_displaced_peers().count() == 0);
        }
    }
}
