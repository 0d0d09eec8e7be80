//! Whether the voters survive the loss of one replica of every partition.
//!
//! They do if they are all up and are all replicas of a few partitions, the *anchors*: one for three voters, two for
//! five. Such a loss takes at most one voter per anchor, which leaves a majority.

use std::collections::{BTreeMap, BTreeSet};

use userseq_model::HashRange;
use userseq_runtime::NodeId;

use super::CatalogState;

/// The voters for which each anchor is needed.
type Anchors = BTreeMap<HashRange, BTreeSet<NodeId>>;

impl CatalogState {
    /// Returns whether the voters survive the loss of one replica of every partition.
    pub fn are_voters_anchored(&self) -> bool {
        self.find_anchors(&self.voters.list_node_ids()).is_some()
    }

    /// Returns the anchors that `voters` would have, preferring partitions that are not about to release a voter.
    pub(crate) fn find_anchors(&self, voters: &BTreeSet<NodeId>) -> Option<Anchors> {
        if voters.is_empty() || !voters.iter().all(|node_id| self.is_up(*node_id)) {
            return None;
        }
        let mut candidates = BTreeMap::new();
        for partition in &self.placement.partitions {
            let group = &self.placement.groups[partition.group_index];
            let replicas = partition.replicas.iter().copied().filter(|node_id| voters.contains(node_id));
            let state = if partition.incoming.is_empty() { ReleaseState::Due } else { ReleaseState::Copying };
            let staying: BTreeSet<NodeId> = replicas.clone().filter(|node_id| group.contains(node_id)).collect();
            for (covered, state) in [(staying, ReleaseState::NotDue), (replicas.collect(), state)] {
                let best = candidates.entry(covered).or_insert((state, partition.range));
                *best = (state, partition.range).min(*best);
            }
        }
        [ReleaseState::NotDue, ReleaseState::Due, ReleaseState::Copying].into_iter().find_map(|worst_state| {
            let usable = candidates.iter().filter(|(_, (state, _))| *state <= worst_state);
            let usable: Vec<_> = usable.map(|(covered, (_, range))| (covered, *range)).collect();
            find_cover(voters, &usable, (voters.len() - 1) / 2)
        })
    }
}

/// How close a partition is to releasing one of a set of replicas.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReleaseState {
    NotDue,
    Due,
    Copying,
}

/// Returns at most `max_count` of `candidates` whose nodes include all of `node_ids`.
fn find_cover(
    node_ids: &BTreeSet<NodeId>,
    candidates: &[(&BTreeSet<NodeId>, HashRange)],
    max_count: usize,
) -> Option<Anchors> {
    let Some(node_id) = node_ids.first() else { return Some(Anchors::new()) };
    let remaining_count = max_count.checked_sub(1)?;
    candidates.iter().filter(|(covered, _)| covered.contains(node_id)).find_map(|(covered, range)| {
        let mut anchors = find_cover(&(node_ids - covered), candidates, remaining_count)?;
        anchors.entry(*range).or_default().extend(node_ids & covered);
        Some(anchors)
    })
}
