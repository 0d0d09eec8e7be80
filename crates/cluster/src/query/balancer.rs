//! Keeps the shares that this node hands to queries, and the speeds that they follow.
//!
//! Coordinators take the divided shares of the node that [admits](super::admission) them, and report their scans to it,
//! so the whole cluster uses the same ones. All of this is soft state: a share that is out of date fails over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Position, REPLICA_COUNT};
use userseq_model::HashRange;
use userseq_runtime::NodeId;

use super::plan::{Rank, Share, assign_whole_partitions, divide_ranges};
use super::speeds::{SpeedSample, SpeedTable};

/// The shortest time after which changed speeds lead to new shares.
const REFRESH_INTERVAL: Duration = Duration::from_millis(300);
/// A predicted share is widened by this fraction at each end.
const PREDICTION_MARGIN_DIVISOR: u128 = 2;
/// The voters together scan less by this fraction of the cluster's work, since the catalog's load grows with the cluster
/// and comes in bursts, which a mean speed does not show.
const VOTER_RELIEF_FRACTION: f64 = 0.02;
const MIN_VOTER_SPEED_FACTOR: f64 = 0.25;

/// The shares of all users.
#[derive(Serialize, Deserialize)]
pub(super) struct Assignment {
    pub placement_version: u64,
    member_version: u64,
    voter_position: Position,
    /// Empty while the cluster has no placement.
    pub shares: Vec<Share>,
}

impl Assignment {
    fn new(state: &CatalogState, shares: Result<Vec<Share>, HashRange>) -> Arc<Self> {
        let shares = shares.expect("no replica is excluded");
        Arc::new(Self {
            placement_version: state.placement.version,
            member_version: state.member_version,
            voter_position: state.voters.position,
            shares,
        })
    }

    fn is_current(&self, state: &CatalogState) -> bool {
        (self.placement_version, self.member_version) == (state.placement.version, state.member_version)
            && self.voter_position == state.voters.position
    }
}

#[derive(Default)]
pub(super) struct Balancer {
    speeds: Mutex<SpeedTable>,
    /// With the version of its speeds and the time of its creation.
    divided: Mutex<Option<(Arc<Assignment>, u64, Instant)>>,
    /// By rotation.
    undivided: Mutex<BTreeMap<usize, Arc<Assignment>>>,
}

impl Balancer {
    pub fn add_sample(&self, sample: &SpeedSample) {
        self.speeds.lock().add_sample(sample);
    }

    /// Returns shares for all live replicas.
    pub fn get_divided_shares(&self, state: &CatalogState) -> Arc<Assignment> {
        let (mut divided, mut speeds) = (self.divided.lock(), self.speeds.lock());
        if let Some((assignment, speed_version, creation_time)) = &*divided
            && assignment.is_current(state)
            && (*speed_version == speeds.version || creation_time.elapsed() < REFRESH_INTERVAL)
        {
            return Arc::clone(assignment);
        }
        speeds.retain_nodes(|node_id| state.members.contains_key(&node_id));
        let voter_ids = state.voters.list_node_ids();
        let relief = VOTER_RELIEF_FRACTION * state.members.len() as f64 / voter_ids.len() as f64;
        let voter_factor = MIN_VOTER_SPEED_FACTOR.max(1.0 - relief);
        let get_speed =
            |node_id| speeds.get_speed(node_id) * if voter_ids.contains(&node_id) { voter_factor } else { 1.0 };
        let shares = divide_ranges(&state.placement, &[HashRange::FULL], |node_id| get_rank(state, node_id), get_speed);
        Arc::clone(&divided.insert((Assignment::new(state, shares), speeds.version, Instant::now())).0)
    }

    /// Returns shares for one replica of each partition.
    pub fn get_undivided_shares(&self, state: &CatalogState, rotation: usize) -> Arc<Assignment> {
        let (mut undivided, rotation) = (self.undivided.lock(), rotation % REPLICA_COUNT);
        undivided.retain(|_, assignment| assignment.is_current(state));
        let assignment = undivided.entry(rotation).or_insert_with(|| {
            let get_zone = |node_id| state.members.get(&node_id).map(|member| &member.zone);
            let shares =
                assign_whole_partitions(&state.placement, rotation, |node_id| get_rank(state, node_id), get_zone);
            Assignment::new(state, shares)
        });
        Arc::clone(assignment)
    }
}

/// Returns the ranges that `node_id` scans if all nodes are equally fast, with a margin for when they are not.
pub(crate) fn predict_scanned_ranges(state: &CatalogState, node_id: NodeId) -> Vec<HashRange> {
    let widen_range = |range: HashRange| {
        let margin = (range.width() / PREDICTION_MARGIN_DIVISOR) as u64;
        HashRange::new(range.first.saturating_sub(margin), range.last.saturating_add(margin))
    };
    let assignment = Balancer::default().get_divided_shares(state);
    let own_shares = assignment.shares.iter().filter(|share| share.node_id == node_id);
    own_shares.flat_map(|share| share.ranges.iter().copied().map(widen_range)).collect()
}

fn get_rank(state: &CatalogState, node_id: NodeId) -> Rank {
    if state.is_up(node_id) { Rank::Healthy } else { Rank::Down }
}
