//! Keeps the shares that this node hands to queries, and the speeds that they follow.
//!
//! Coordinators take the divided shares of the node that [admits](super::admission) them, and report their scans to it,
//! so the whole cluster uses the same ones. All of this is soft state: a share that is out of date fails over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Placement, Position, REPLICA_COUNT};
use userseq_model::HashRange;
use userseq_runtime::NodeId;

use super::plan::{Rank, Share, assign_whole_partitions, divide_all_users};
use super::speeds::{SpeedSample, SpeedTable};

/// The shortest time after which changed speeds lead to new shares.
const REFRESH_INTERVAL: Duration = Duration::from_millis(300);
/// It grows with the age of the speeds, up to this much per member. In a large cluster some speed has always changed,
/// which moves every share to users that are not cached.
const MAX_REFRESH_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(150);
const SPEED_AGE_DIVISOR: u32 = 2;
/// A node that has not repeated its report for this long no longer counts as warming up.
const WARM_UP_REPORT_LIFETIME: Duration = Duration::from_secs(3);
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

struct DividedAssignment {
    assignment: Arc<Assignment>,
    speed_version: u64,
    cold_ids: BTreeSet<NodeId>,
    creation_time: Instant,
}

#[derive(Default)]
pub(super) struct Balancer {
    speeds: Mutex<SpeedTable>,
    first_sample_time: OnceLock<Instant>,
    /// The nodes that are warming up after a restart, and when they last said so.
    cold_nodes: Mutex<BTreeMap<NodeId, Instant>>,
    divided: Mutex<Option<DividedAssignment>>,
    /// By rotation.
    undivided: Mutex<BTreeMap<usize, Arc<Assignment>>>,
}

impl Balancer {
    pub fn add_sample(&self, sample: &SpeedSample) {
        self.first_sample_time.get_or_init(Instant::now);
        self.speeds.lock().add_sample(sample);
    }

    pub fn set_cold(&self, node_id: NodeId, is_cold: bool) {
        let mut cold_nodes = self.cold_nodes.lock();
        _ = if is_cold { cold_nodes.insert(node_id, Instant::now()) } else { cold_nodes.remove(&node_id) };
    }

    fn list_cold_nodes(&self) -> BTreeSet<NodeId> {
        let mut cold_nodes = self.cold_nodes.lock();
        cold_nodes.retain(|_, report_time| report_time.elapsed() < WARM_UP_REPORT_LIFETIME);
        cold_nodes.keys().copied().collect()
    }

    /// Returns shares for all live replicas, except those that are warming up while their peers are warm.
    pub fn get_divided_shares(&self, state: &CatalogState) -> Arc<Assignment> {
        let (mut divided, mut speeds) = (self.divided.lock(), self.speeds.lock());
        let cold_ids = self.list_cold_nodes();
        let speed_age = self.first_sample_time.get().map_or(Duration::ZERO, Instant::elapsed);
        let max_interval = MAX_REFRESH_INTERVAL_PER_MEMBER * state.members.len() as u32;
        let refresh_interval = REFRESH_INTERVAL.max(max_interval.min(speed_age / SPEED_AGE_DIVISOR));
        if let Some(previous) = &*divided
            && previous.assignment.is_current(state)
            && previous.cold_ids == cold_ids
            && (previous.speed_version == speeds.version || previous.creation_time.elapsed() < refresh_interval)
        {
            return Arc::clone(&previous.assignment);
        }
        speeds.retain_nodes(|node_id| state.members.contains_key(&node_id));
        let voter_ids = state.voters.list_node_ids();
        let relief = VOTER_RELIEF_FRACTION * state.members.len() as f64 / voter_ids.len() as f64;
        let voter_factor = MIN_VOTER_SPEED_FACTOR.max(1.0 - relief);
        let get_nominal_speed = |node_id| if voter_ids.contains(&node_id) { voter_factor } else { 1.0 };
        let get_speed = |node_id| speeds.get_speed(node_id) * get_nominal_speed(node_id);
        let idle_ids = choose_idle_nodes(&state.placement, &cold_ids);
        let get_rank = |node_id| match get_rank(state, node_id) {
            Rank::Healthy if idle_ids.contains(&node_id) => Rank::Degraded,
            rank => rank,
        };
        let assignment =
            Assignment::new(state, divide_all_users(&state.placement, get_rank, get_nominal_speed, get_speed));
        let (speed_version, creation_time) = (speeds.version, Instant::now());
        Arc::clone(&divided.insert(DividedAssignment { assignment, speed_version, cold_ids, creation_time }).assignment)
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

/// Returns the `cold_ids` that share no partition with another of them. After a restart of the whole cluster, the first
/// node that is warm would otherwise get all that it stores.
fn choose_idle_nodes(placement: &Placement, cold_ids: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let mut idle_ids = cold_ids.clone();
    for partition in &placement.partitions {
        if partition.replicas.iter().filter(|node_id| cold_ids.contains(node_id)).count() > 1 {
            partition.replicas.iter().for_each(|node_id| _ = idle_ids.remove(node_id));
        }
    }
    idle_ids
}

/// Returns the ranges that `node_id` scans if all nodes are equally fast.
pub(crate) fn predict_share(state: &CatalogState, node_id: NodeId) -> Vec<HashRange> {
    let assignment = Balancer::default().get_divided_shares(state);
    let own_shares = assignment.shares.iter().filter(|share| share.node_id == node_id);
    own_shares.flat_map(|share| share.ranges.iter().copied()).collect()
}

/// Like [`predict_share`], with a margin for when the speeds differ.
pub(crate) fn predict_scanned_ranges(state: &CatalogState, node_id: NodeId) -> Vec<HashRange> {
    let widen_range = |range: HashRange| {
        let margin = (range.width() / PREDICTION_MARGIN_DIVISOR) as u64;
        HashRange::new(range.first.saturating_sub(margin), range.last.saturating_add(margin))
    };
    predict_share(state, node_id).into_iter().map(widen_range).collect()
}

fn get_rank(state: &CatalogState, node_id: NodeId) -> Rank {
    if state.is_up(node_id) { Rank::Healthy } else { Rank::Down }
}

#[cfg(test)]
mod tests {
    use userseq_catalog::Partition;

    use super::*;

    #[test]
    fn a_cold_node_is_idle_only_while_its_peers_are_warm() {
        let create_partition = |(range, numbers): (HashRange, [u64; 3])| Partition {
            range,
            replicas: numbers.map(NodeId).into(),
            incoming: Vec::new(),
            group_index: 0,
        };
        let partitions = HashRange::FULL.split(2).zip([[0, 1, 2], [3, 4, 5]]).map(create_partition).collect();
        let placement = Placement { partitions, ..Placement::default() };
        let choose_nodes = |numbers: &[u64]| {
            let idle_ids = choose_idle_nodes(&placement, &numbers.iter().copied().map(NodeId).collect());
            Vec::from_iter(idle_ids.iter().map(|node_id| node_id.0))
        };
        assert_eq!([choose_nodes(&[0, 3]), choose_nodes(&[0, 1, 3])], [vec![0, 3], vec![3]]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_cold_until_it_is_warm_or_stops_reporting() {
        let balancer = Balancer::default();
        for (number, is_cold) in [(1, true), (2, true), (1, false)] {
            balancer.set_cold(NodeId(number), is_cold);
        }
        assert_eq!(balancer.list_cold_nodes(), [NodeId(2)].into());
        tokio::time::sleep(WARM_UP_REPORT_LIFETIME).await;
        assert!(balancer.list_cold_nodes().is_empty());
    }
}
