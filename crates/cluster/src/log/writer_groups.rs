//! Spreads the writers of the log, and the holders of their segments, over nodes that have no other role.
//!
//! Invariant: a writer's holders are the replicas of one partition. The loss of one replica per partition spares two of
//! them, whereas it may take any three other nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_catalog::{CatalogState, Partition, Placement, Position, REPLICA_COUNT};
use userseq_runtime::NodeId;

/// What follows from one placement and one set of voters.
#[derive(Default)]
pub(super) struct WriterGroups {
    version: (u64, Position),
    /// The nodes, up or down, in the order in which they become writers: one of each of some disjoint replica sets in turn,
    /// from alternating zones. Successive sets are far apart in hash order, and those with a voter come last.
    pub candidate_ids: Vec<NodeId>,
    /// The holders of this node's segments.
    pub holder_ids: Vec<NodeId>,
}

/// Computing the groups reads every partition, so they are kept until their inputs change.
#[derive(Default)]
pub(crate) struct WriterGroupCache(Mutex<Arc<WriterGroups>>);

impl WriterGroupCache {
    pub(super) fn get(&self, state: &CatalogState, own_id: NodeId) -> Arc<WriterGroups> {
        let mut groups = self.0.lock();
        if groups.version != (state.placement.version, state.voters.position) {
            *groups = Arc::new(WriterGroups::new(state, own_id));
        }
        groups.clone()
    }
}

impl WriterGroups {
    fn new(state: &CatalogState, own_id: NodeId) -> Self {
        let (placement, voter_ids) = (&*state.placement, state.voters.list_node_ids());
        let has_voter = |node_ids: &[NodeId]| node_ids.iter().any(|node_id| voter_ids.contains(node_id));
        let is_settled = |partition: &Partition| {
            placement.groups[partition.group_index].iter().all(|member| partition.replicas.contains(member))
        };
        let indexes = Placement::list_spread_indexes(placement.partitions.len());
        let mut partitions = Vec::from_iter(indexes.into_iter().rev().map(|index| &placement.partitions[index]));
        partitions.sort_by_cached_key(|partition| (!is_settled(partition), has_voter(&partition.replicas)));
        let (mut disjoint_sets, mut used_ids) = (Vec::new(), BTreeSet::new());
        for partition in &partitions {
            if !partition.replicas.iter().any(|node_id| used_ids.contains(node_id)) {
                used_ids.extend(partition.replicas.iter().copied());
                let mut node_ids = partition.replicas.clone();
                node_ids.sort_by_key(|node_id| (state.members.get(node_id).map(|member| &member.zone), *node_id));
                disjoint_sets.push(node_ids);
            }
        }
        let mut candidate_ids = Vec::from_iter((0..REPLICA_COUNT).flat_map(|round| {
            disjoint_sets.iter().zip(round..).filter_map(|(set, index)| set.get(index % REPLICA_COUNT).copied())
        }));
        used_ids = BTreeSet::from_iter(candidate_ids.iter().copied());
        let replica_sets = partitions.iter().map(|partition| &partition.replicas);
        candidate_ids.extend(replica_sets.clone().flatten().filter(|node_id| used_ids.insert(**node_id)));
        candidate_ids.sort_by_key(|node_id| voter_ids.contains(node_id));
        let own_set = disjoint_sets.iter().chain(replica_sets.clone()).find(|node_ids| node_ids.contains(&own_id));
        let holder_ids = own_set.or(replica_sets.clone().next()).cloned().unwrap_or_default();
        Self { version: (placement.version, state.voters.position), candidate_ids, holder_ids }
    }
}
