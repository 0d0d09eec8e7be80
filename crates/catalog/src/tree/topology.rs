//! The shape of the tree.
//!
//! The leader is the parent of the other voters. All members form a heap below the voters in join order, including
//! those that are down or vote, so that a failure or a new voter moves only that node's children.

use userseq_runtime::NodeId;

use crate::{CatalogState, Lifecycle, Member, Position};

pub(super) const FAN_OUT: usize = 16;

/// One node's view of the tree.
pub(super) struct Topology {
    version: (u64, Position, Option<NodeId>),
    /// The addresses of the possible parents that are up, best first. All are closer to the root than this node.
    pub parents: Vec<String>,
    /// The nodes that are up and have this node as their best parent.
    pub children: Vec<NodeId>,
}

impl Topology {
    pub fn new(state: &CatalogState, node_id: NodeId) -> Self {
        let heap = Heap::new(state);
        let own_index = heap.members.iter().position(|member| member.peer.id == node_id);
        let parents = own_index.into_iter().flat_map(|index| heap.iterate_parents(index));
        let is_child = |(index, member): &(usize, &&Member)| {
            let is_second_entry = *index >= heap.voter_count && state.voters.contains(member.peer.id);
            !is_second_entry
                && member.is_up()
                && heap.iterate_parents(*index).next().is_some_and(|parent| parent.peer.id == node_id)
        };
        Self {
            version: get_version(state),
            parents: parents.map(|member| member.peer.address.clone()).collect(),
            children: heap.members.iter().enumerate().filter(is_child).map(|(_, member)| member.peer.id).collect(),
        }
    }

    pub fn is_current(&self, state: &CatalogState) -> bool {
        self.version == get_version(state)
    }
}

fn get_version(state: &CatalogState) -> (u64, Position, Option<NodeId>) {
    (state.member_version, state.voters.position, state.leader)
}

struct Heap<'a> {
    /// The voters, then all members. The second entry of a voter has children but no parent.
    members: Vec<&'a Member>,
    voter_count: usize,
    leader: Option<&'a Member>,
}

impl<'a> Heap<'a> {
    fn new(state: &'a CatalogState) -> Self {
        let is_voter = |member: &Member| state.voters.contains(member.peer.id);
        let is_present = |member: &&Member| matches!(member.lifecycle, Lifecycle::Active | Lifecycle::Draining);
        let mut members: Vec<&Member> = state.members.values().filter(is_present).collect();
        members.sort_by_key(|member| member.join_order);
        let voters: Vec<&Member> = members.iter().copied().filter(|member| is_voter(member)).collect();
        let (voter_count, members) = (voters.len(), [voters, members].concat());
        Self { members, voter_count, leader: state.leader.and_then(|node_id| state.members.get(&node_id)) }
    }

    /// The first level is dealt to the voters in turn, so that a small cluster spreads over all of them.
    fn find_parent_index(&self, index: usize) -> Option<usize> {
        let offset = index.checked_sub(self.voter_count).filter(|_| self.voter_count > 0)?;
        Some(if offset < self.voter_count * FAN_OUT { offset % self.voter_count } else { offset / FAN_OUT })
    }

    /// Returns each ancestor followed by the node before it, then the leader, leaving out those that are down.
    fn iterate_parents(&self, index: usize) -> impl Iterator<Item = &'a Member> {
        let ancestors = std::iter::successors(self.find_parent_index(index), |index| self.find_parent_index(*index));
        let candidates = ancestors.flat_map(|index| [Some(index), index.checked_sub(1)]).flatten();
        let own_id = self.members[index].peer.id;
        let candidates = candidates.map(|index| self.members[index]).filter(|member| member.is_up());
        candidates.chain(self.leader.filter(move |leader| leader.peer.id != own_id))
    }
}
