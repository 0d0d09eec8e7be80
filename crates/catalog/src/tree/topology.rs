//! The shape of the tree.
//!
//! The leader is the parent of the other voters. Below the voters, the members of each zone form a heap of their own,
//! so that the loss of a zone takes no parent from a node outside it. A heap is in join order and includes the members
//! that are down or vote, so that a failure or a new voter moves only that node's children.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use userseq_runtime::NodeId;

use crate::{CatalogState, Member, Position};

pub(super) const FAN_OUT: usize = 16;
/// The number of nodes directly below the voters, over all zones.
const TOP_LEVEL_SIZE: usize = 3 * FAN_OUT;

/// One node's view of the tree.
pub(super) struct Topology {
    version: (u64, Position, Option<NodeId>),
    /// The addresses of the possible parents, best first. All are closer to the root than this node.
    pub parents: Vec<String>,
    /// The nodes that are up and have this node as their best parent.
    pub children: Vec<NodeId>,
}

impl Topology {
    pub fn new(state: &CatalogState, node_id: NodeId) -> Self {
        let mut parents = Vec::new();
        let mut children = Vec::new();
        for heap in create_heaps(state) {
            children.extend(heap.iter_children(|parent_id| parent_id == node_id));
            if let Some(index) = heap.members.iter().position(|member| member.peer.id == node_id) {
                // When a zone returns, its nodes keep their parents, which are about to register as well.
                let usable = heap.iter_parents(index).filter(|parent| parent.is_up() || !state.is_up(node_id));
                parents.extend(usable.map(|parent| parent.peer.address.clone()));
            }
        }
        Self { version: get_version(state), parents, children }
    }

    pub fn is_current(&self, state: &CatalogState) -> bool {
        self.version == get_version(state)
    }
}

/// Returns the nodes that are up and are watched by one of `parent_ids`.
pub(crate) fn list_children(state: &CatalogState, parent_ids: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let is_listed = |parent_id| parent_ids.contains(&parent_id);
    create_heaps(state).flat_map(|heap| Vec::from_iter(heap.iter_children(is_listed))).collect()
}

fn get_version(state: &CatalogState) -> (u64, Position, Option<NodeId>) {
    (state.member_version, state.voters.position, state.leader)
}

/// The members of one zone.
struct Heap<'a> {
    state: &'a CatalogState,
    members: Vec<&'a Member>,
    top_level_size: usize,
}

fn create_heaps(state: &CatalogState) -> impl Iterator<Item = Heap<'_>> {
    let mut members_by_zone: BTreeMap<&str, Vec<&Member>> = BTreeMap::new();
    for member in state.members.values() {
        if member.is_present() {
            members_by_zone.entry(&member.zone).or_default().push(member);
        }
    }
    let top_level_size = TOP_LEVEL_SIZE.div_ceil(members_by_zone.len().max(1));
    members_by_zone.into_values().map(move |mut members| {
        members.sort_by_cached_key(|member| member.join_order);
        Heap { state, members, top_level_size }
    })
}

impl<'a> Heap<'a> {
    /// Returns the indexes of the level above that of `index`, and the parent's offset within them. A level is dealt to
    /// the one above in turn, so that a partly filled one spreads over all parents.
    fn find_parent(&self, index: usize) -> Option<(Range<usize>, usize)> {
        let get_next_level = |level: &Range<usize>| Some(level.end..level.end + level.len() * FAN_OUT);
        let levels = std::iter::successors(Some(0..self.top_level_size), get_next_level);
        let level = levels.take_while(|level| level.end <= index).last()?;
        let offset = (index - level.end) % level.len();
        Some((level, offset))
    }

    /// Returns each ancestor within the zone, followed by the next node of its level that is on another machine.
    fn iter_ancestors(&self, index: usize) -> impl Iterator<Item = &'a Member> {
        let ancestors =
            std::iter::successors(self.find_parent(index), |(level, offset)| self.find_parent(level.start + offset));
        ancestors.flat_map(|(level, offset)| {
            let (earlier, later) = self.members[level].split_at(offset);
            let substitute = later.iter().chain(earlier).find(|member| member.machine != later[0].machine);
            std::iter::once(later[0]).chain(substitute.copied())
        })
    }

    /// Returns the voters in the order in which `member` prefers them: those of its zone first.
    fn list_voters(&self, member: &Member) -> Vec<&'a Member> {
        let state = self.state;
        let mut voters: Vec<&Member> =
            state.voters.iter_peers().filter_map(|peer| state.members.get(&peer.id)).collect();
        voters.sort_by_key(|voter| (voter.zone != member.zone, voter.peer.id.0 ^ member.peer.id.0));
        voters
    }

    /// Returns the members that are up and whose best parent satisfies `is_parent`.
    fn iter_children(&self, is_parent: impl Fn(NodeId) -> bool) -> impl Iterator<Item = NodeId> {
        self.members.iter().enumerate().filter(|(_, member)| member.is_up()).filter_map(move |(index, member)| {
            let parent = self.iter_parents(index).find(|parent| parent.is_up())?;
            is_parent(parent.peer.id).then_some(member.peer.id)
        })
    }

    /// Returns the possible parents of the member at `index`, best first, whether or not they are up.
    fn iter_parents(&self, index: usize) -> impl Iterator<Item = &'a Member> {
        let (state, member) = (self.state, self.members[index]);
        let voters = std::iter::once(member).flat_map(|member| self.list_voters(member));
        let candidates = (!state.voters.contains(member.peer.id)).then(|| self.iter_ancestors(index).chain(voters));
        let leader = state.leader.into_iter().filter(|leader| *leader != member.peer.id);
        candidates.into_iter().flatten().chain(leader.filter_map(|leader| state.members.get(&leader)))
    }
}
