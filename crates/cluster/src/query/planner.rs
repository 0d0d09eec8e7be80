//! Turns [shares](super::plan) into calls, by what this node knows of the catalog and of the health of its peers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_catalog::{CatalogState, DatasetId, REPLICA_COUNT};
use userseq_model::{Error, ErrorCode, HashRange, Result, coalesce_ranges};
use userseq_runtime::{NodeId, Peer};

use super::health::HealthMonitor;
use super::plan::{FAN_OUT, Rank, Share, cut_subtrees, divide_ranges, list_delegates};
use super::protocol::{DatasetSize, Round};
use super::scan_slots::Priority;
use crate::context::Context;

/// The nodes that were already asked for some ranges, and why they did not answer.
pub(super) type Exclusions = BTreeMap<NodeId, Error>;

/// One request to one node.
#[derive(Clone)]
pub(super) struct Call {
    pub peer: Peer,
    /// Other nodes that can take the whole call, if it is a delegation or has a heavy user.
    pub alternates: Vec<Peer>,
    /// The node's own share, unless the call is a delegation.
    pub shares: Vec<Share>,
    /// Whether the node calls the nodes of the shares.
    pub is_delegation: bool,
}

impl Call {
    /// Returns whether the call may take much longer than its siblings on any replica.
    pub fn has_heavy_user(&self) -> bool {
        self.shares.iter().any(|share| share.has_heavy_user)
    }
}

/// Returns the coalesced ranges of `shares`.
pub(super) fn list_ranges(shares: &[Share]) -> Vec<HashRange> {
    coalesce_ranges(shares.iter().flat_map(|share| share.ranges.iter().copied()).collect())
}

pub(super) struct Planner {
    context: Arc<Context>,
    health: Arc<HealthMonitor>,
    dataset_sizes: Mutex<BTreeMap<DatasetId, DatasetSize>>,
}

impl Planner {
    pub fn new(context: Arc<Context>, health: Arc<HealthMonitor>) -> Self {
        Self { context, health, dataset_sizes: Mutex::default() }
    }

    pub fn get_dataset_size(&self, dataset_id: DatasetId) -> Option<DatasetSize> {
        self.dataset_sizes.lock().get(&dataset_id).copied()
    }

    /// Keeps `size` unless a newer one is known.
    pub fn record_dataset_size(&self, dataset_id: DatasetId, size: DatasetSize) {
        self.dataset_sizes.lock().entry(dataset_id).and_modify(|known| *known = size.max(*known)).or_insert(size);
    }

    /// Returns whether all replicas should scan for a query of the dataset, and not one of each partition.
    pub fn divides_partitions(&self, dataset_id: DatasetId) -> bool {
        let member_count = self.context.catalog.get_state().members.len();
        let min_event_count = self.context.settings().min_divided_event_count;
        let is_large = |size: DatasetSize| size.event_count / (member_count / REPLICA_COUNT) as u64 >= min_event_count;
        member_count <= FAN_OUT || self.get_dataset_size(dataset_id).is_none_or(is_large)
    }

    /// Returns calls whose ranges tile those of `shares`. The share of a node that is not healthy is divided again.
    pub fn plan_calls(&self, round: &Round, shares: &[Share], exclusions: &Exclusions) -> Result<Vec<Call>> {
        let view = View { state: self.context.catalog.get_state(), health: &self.health, exclusions };
        let calls = match cut_subtrees(shares) {
            Some(subtrees) => subtrees.into_iter().map(|subtree| view.plan_delegation(round, subtree)).collect(),
            None => view.plan_scans(round, shares),
        };
        calls.map_err(|range| describe_exhaustion(range, exclusions))
    }

    /// Returns the other healthy replicas of any part of `share`, those that store the most of it first.
    pub fn list_helpers(&self, share: &Share, exclusions: &Exclusions) -> Vec<Peer> {
        let view = View { state: self.context.catalog.get_state(), health: &self.health, exclusions };
        let mut widths = BTreeMap::<NodeId, u128>::new();
        for range in &share.ranges {
            for partition in view.state.placement.find_partitions(*range) {
                let width = range.intersect(partition.range).map_or(0, HashRange::width);
                partition.replicas.iter().for_each(|node_id| *widths.entry(*node_id).or_default() += width);
            }
        }
        let mut node_ids = Vec::from_iter(widths.keys().copied());
        node_ids.sort_by_key(|node_id| Reverse(widths[node_id]));
        let is_helper = |node_id: &NodeId| *node_id != share.node_id && view.get_rank(*node_id) == Rank::Healthy;
        node_ids.into_iter().filter(is_helper).filter_map(|node_id| view.state.get_peer(node_id).cloned()).collect()
    }

    /// Returns whether this node's latest calls to most of the other nodes of `shares` have failed.
    pub fn is_cut_off_from(&self, shares: &[Share]) -> bool {
        let state = self.context.catalog.get_state();
        let node_ids = shares.iter().map(|share| share.node_id).filter(|node_id| *node_id != self.context.node_id());
        let peers = Vec::from_iter(node_ids.filter_map(|node_id| state.get_peer(node_id)));
        2 * peers.iter().filter(|peer| self.health.get_rank(peer) != Rank::Healthy).count() > peers.len()
    }

    /// Returns whether `node_id` is a replica of any part of `ranges`.
    pub fn is_replica(&self, node_id: NodeId, ranges: &[HashRange]) -> bool {
        let placement = &self.context.catalog.get_state().placement;
        let mut partitions = ranges.iter().flat_map(|range| placement.find_partitions(*range));
        partitions.any(|partition| partition.replicas.contains(&node_id))
    }
}

/// The nodes as one caller sees them.
struct View<'a> {
    state: Arc<CatalogState>,
    health: &'a HealthMonitor,
    exclusions: &'a Exclusions,
}

impl View<'_> {
    fn get_rank(&self, node_id: NodeId) -> Rank {
        match self.state.get_peer(node_id).filter(|_| !self.exclusions.contains_key(&node_id)) {
            None => Rank::Excluded,
            Some(_) if !self.state.is_up(node_id) => Rank::Down,
            Some(peer) => self.health.get_rank(peer),
        }
    }

    fn plan_scans(&self, round: &Round, shares: &[Share]) -> Result<Vec<Call>, HashRange> {
        let mut calls = Vec::new();
        for share in shares {
            let shares = match self.get_rank(share.node_id) {
                Rank::Healthy => vec![share.clone()],
                // Another replica would have to scan what this one has kept.
                Rank::Degraded if round.priority == Priority::LaterRound => vec![share.clone()],
                _ => {
                    let get_rank = |node_id| self.get_rank(node_id);
                    let parts = divide_ranges(&self.state.placement, &share.ranges, get_rank)?.into_iter();
                    let is_temporary = |part: &Share| share.is_temporary || part.node_id != share.node_id;
                    parts.map(|part| Share { is_temporary: is_temporary(&part), ..part }).collect()
                }
            };
            for share in shares {
                calls.push(self.plan_scan(share)?);
            }
        }
        Ok(calls)
    }

    fn plan_scan(&self, share: Share) -> Result<Call, HashRange> {
        let node_ids = if share.has_heavy_user { self.list_replicas(&share) } else { vec![share.node_id] };
        self.create_call(node_ids, vec![share], false)
    }

    /// The alternates of a delegate replicate its share, so they are in other zones.
    fn plan_delegation(&self, round: &Round, subtree: Vec<Share>) -> Result<Call, HashRange> {
        let delegates = list_delegates(&subtree, round.depth, round.rotation);
        let delegate = delegates.into_iter().min_by_key(|share| self.get_rank(share.node_id));
        self.create_call(self.list_replicas(delegate.expect("a subtree has a share")), subtree, true)
    }

    /// Returns the node of `share`, then the other replicas of its first hash.
    fn list_replicas(&self, share: &Share) -> Vec<NodeId> {
        let partition = share.ranges.first().and_then(|range| self.state.placement.find_partitions(*range).first());
        let replicas = partition.into_iter().flat_map(|partition| partition.replicas.iter().copied());
        std::iter::once(share.node_id).chain(replicas.filter(|node_id| *node_id != share.node_id)).collect()
    }

    /// Returns a call to the first of the best-ranked `node_ids`, with the others as its alternates.
    fn create_call(&self, node_ids: Vec<NodeId>, shares: Vec<Share>, is_delegation: bool) -> Result<Call, HashRange> {
        let ranks: Vec<Rank> = node_ids.iter().map(|node_id| self.get_rank(*node_id)).collect();
        let best_rank = ranks.iter().min().filter(|rank| **rank != Rank::Excluded);
        let best_nodes = node_ids.iter().zip(&ranks).filter(|(_, rank)| Some(*rank) == best_rank);
        let mut peers = best_nodes.filter_map(|(node_id, _)| self.state.get_peer(*node_id).cloned());
        let peer = peers.next().ok_or_else(|| list_ranges(&shares)[0])?;
        Ok(Call { peer, alternates: peers.collect(), shares, is_delegation })
    }
}

/// Explains why no replica of `range` answered. One that merely lacked memory shows that the partition is available.
fn describe_exhaustion(range: HashRange, exclusions: &Exclusions) -> Error {
    let reasons: Vec<&str> = exclusions.values().map(|error| error.message.as_str()).collect();
    let message = format!("no replica of hash range {range} can answer ({})", reasons.join("; "));
    let is_overloaded = exclusions.values().any(|error| error.code == ErrorCode::Overloaded);
    Error::new(if is_overloaded { ErrorCode::Overloaded } else { ErrorCode::PartitionUnavailable }, message)
}
