//! Keeps the shares that this node hands to queries, and the speeds that they follow.
//!
//! Coordinators take the divided shares of the node that [admits](super::admission) them, and report their scans to it,
//! so the whole cluster uses the same ones. All of this is soft state: a share that is out of date fails over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Placement, Position, REPLICA_COUNT};
use userseq_model::HashRange;
use userseq_runtime::NodeId;

use super::plan::{Division, Rank, Share, add_margins, assign_whole_partitions, reassign_moved_ranges};
use super::protocol::Cost;
use super::speeds::{SpeedSample, SpeedTable};

/// The shortest time between two changes of the shares, which bounds the work of the admitting node.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// After this long without a query, a change of the cluster starts from the nominal shares.
const DIVISION_LIFETIME: Duration = Duration::from_secs(60);
/// A node that has not repeated its report for this long no longer counts as warming up.
const WARM_UP_REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// The margins of a predicted share, as a fraction of each segment.
const PREDICTED_MARGIN: f64 = 0.25;
/// The voters together scan less by this fraction of the cluster's work, since the catalog's load grows with the cluster
/// and comes in bursts, which a mean speed does not show.
const VOTER_RELIEF_FRACTION: f64 = 0.02;
const MIN_VOTER_SPEED_FACTOR: f64 = 0.25;

/// The shares of all users.
#[derive(Serialize, Deserialize)]
pub(super) struct Assignment {
    placement_version: u64,
    member_version: u64,
    voter_position: Position,
    /// Empty while the cluster has no placement.
    pub shares: Vec<Share>,
}

impl Assignment {
    fn new(state: &CatalogState, shares: Vec<Share>) -> Arc<Self> {
        Arc::new(Self {
            placement_version: state.placement.version,
            member_version: state.member_version,
            voter_position: state.voters.position,
            shares,
        })
    }

    /// Returns the shares, with other nodes for the users that a newer placement in `state` has moved away. All other
    /// users stay where they are cached.
    pub fn list_current_shares(&self, state: &CatalogState) -> Vec<Share> {
        match self.placement_version < state.placement.version {
            true => reassign_moved_ranges(&state.placement, &self.shares, |node_id| get_rank(state, node_id)),
            false => self.shares.clone(),
        }
    }

    fn is_current(&self, state: &CatalogState) -> bool {
        (self.placement_version, self.member_version) == (state.placement.version, state.member_version)
            && self.voter_position == state.voters.position
    }
}

/// What the first round of a query has shown of the nodes.
#[derive(Serialize, Deserialize)]
pub(super) struct ScanReport {
    speeds: Option<SpeedSample>,
    warm_ranges: Vec<(NodeId, Vec<HashRange>)>,
}

impl ScanReport {
    /// Returns `None` if the scans of `shares` have shown nothing.
    pub fn new(shares: &[Share], cost: &Cost) -> Option<Self> {
        let is_own = |share: &&Share| !share.has_heavy_user && !share.is_temporary;
        let scanned_shares = cost.scans.iter().map(|scan| &scan.share);
        let scanning_ids = BTreeSet::from_iter(scanned_shares.filter(is_own).map(|share| share.node_id));
        let node_ids = shares.iter().filter(is_own).map(|share| share.node_id);
        let speeds = SpeedSample::new(&cost.scans, &Vec::from_iter(node_ids.filter(|id| !scanning_ids.contains(id))));
        let warm_ranges = cost.scans.iter().filter_map(|scan| Some((scan.share.node_id, scan.warm_ranges.clone()?)));
        Some(Self { speeds, warm_ranges: warm_ranges.collect() })
            .filter(|report| report.speeds.is_some() || !report.warm_ranges.is_empty())
    }
}

struct DividedAssignment {
    assignment: Arc<Assignment>,
    division: Division,
    cold_ids: BTreeSet<NodeId>,
    refresh_time: Instant,
}

#[derive(Default)]
pub(super) struct Balancer {
    speeds: Mutex<SpeedTable>,
    /// What each node has last reported as cached, and whether the shares have yet to learn of it.
    warm_ranges: Mutex<BTreeMap<NodeId, (Vec<HashRange>, bool)>>,
    /// The nodes that are warming up after a restart, and when they last said so.
    cold_nodes: Mutex<BTreeMap<NodeId, Instant>>,
    divided: Mutex<Option<DividedAssignment>>,
    /// By rotation.
    undivided: Mutex<BTreeMap<usize, Arc<Assignment>>>,
}

impl Balancer {
    pub fn add_report(&self, ScanReport { speeds, warm_ranges }: ScanReport) {
        speeds.inspect(|sample| self.speeds.lock().add_sample(sample));
        self.warm_ranges.lock().extend(warm_ranges.into_iter().map(|(node_id, ranges)| (node_id, (ranges, true))));
    }

    /// Tells `division` of the cached ranges that have changed, or if it `is_new` of all.
    fn pass_warm_ranges(&self, state: &CatalogState, division: &mut Division, is_new: bool) {
        let mut warm_ranges = self.warm_ranges.lock();
        warm_ranges.retain(|node_id, _| state.members.contains_key(node_id));
        division.set_warm_ranges(|node_id| {
            warm_ranges.get(&node_id).filter(|(_, has_changed)| is_new || *has_changed).map(|(ranges, _)| &ranges[..])
        });
        warm_ranges.values_mut().for_each(|(_, has_changed)| *has_changed = false);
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
        let voter_ids = state.voters.list_node_ids();
        let relief = VOTER_RELIEF_FRACTION * state.members.len() as f64 / voter_ids.len() as f64;
        let voter_factor = MIN_VOTER_SPEED_FACTOR.max(1.0 - relief);
        let get_nominal_speed = |node_id| if voter_ids.contains(&node_id) { voter_factor } else { 1.0 };
        if let Some(previous) =
            divided.as_ref().filter(|it| !it.assignment.is_current(state) || it.cold_ids != cold_ids)
        {
            // A node that was bypassed until it lost its share was absent and not slow, so it returns at full speed.
            speeds.retain_nodes(|node_id| previous.division.has_node(node_id));
        }
        let get_speed = |node_id| speeds.get_speed(node_id) * get_nominal_speed(node_id);
        if let Some(previous) = &mut *divided
            && previous.assignment.is_current(state)
            && previous.cold_ids == cold_ids
        {
            let elapsed = previous.refresh_time.elapsed();
            if elapsed >= REFRESH_INTERVAL {
                previous.refresh_time = Instant::now();
                self.pass_warm_ranges(state, &mut previous.division, false);
                if previous.division.move_cells(elapsed.as_secs_f64(), get_speed) {
                    previous.assignment = Assignment::new(state, previous.division.list_shares());
                }
            }
            return Arc::clone(&previous.assignment);
        }
        let idle_ids = choose_idle_nodes(&state.placement, &cold_ids);
        let get_rank = |node_id| match get_rank(state, node_id) {
            Rank::Healthy if idle_ids.contains(&node_id) => Rank::Degraded,
            rank => rank,
        };
        // Shares that no recent query has used are not cached, unlike the nominal ones of a node that has warmed up.
        let previous = divided.as_ref().filter(|previous| previous.refresh_time.elapsed() < DIVISION_LIFETIME);
        let seconds = previous.map_or(0.0, |previous| previous.refresh_time.elapsed().as_secs_f64());
        let previous = previous.map(|previous| &previous.division);
        let mut division = Division::new(&state.placement, previous, get_rank, get_nominal_speed, get_speed);
        self.pass_warm_ranges(state, &mut division, true);
        division.move_cells(seconds, get_speed);
        let (assignment, refresh_time) = (Assignment::new(state, division.list_shares()), Instant::now());
        Arc::clone(&divided.insert(DividedAssignment { assignment, division, cold_ids, refresh_time }).assignment)
    }

    /// Returns shares for one replica of each partition.
    pub fn get_undivided_shares(&self, state: &CatalogState, rotation: usize) -> Arc<Assignment> {
        let (mut undivided, rotation) = (self.undivided.lock(), rotation % REPLICA_COUNT);
        undivided.retain(|_, assignment| assignment.is_current(state));
        let assignment = undivided.entry(rotation).or_insert_with(|| {
            let get_zone = |node_id| state.members.get(&node_id).map(|member| &member.zone);
            let shares =
                assign_whole_partitions(&state.placement, rotation, |node_id| get_rank(state, node_id), get_zone);
            Assignment::new(state, shares.expect("no replica is excluded"))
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
    add_margins(&state.placement, node_id, &predict_share(state, node_id), PREDICTED_MARGIN)
}

fn get_rank(state: &CatalogState, node_id: NodeId) -> Rank {
    if state.is_up(node_id) { Rank::Healthy } else { Rank::Down }
}

#[cfg(test)]
mod tests {
    use userseq_catalog::{BootId, Lifecycle, Member, Partition};
    use userseq_runtime::Peer;

    use super::*;
    use crate::query::protocol::ScanRecord;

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

    /// Returns a cluster of the nodes 0 to 2, each of which stores all users.
    fn create_state() -> CatalogState {
        let (mut state, node_ids) = (CatalogState::default(), [0, 1, 2].map(NodeId));
        for id in node_ids {
            let member = Member {
                peer: Peer { id, address: format!("host{}:1", id.0) },
                zone: format!("zone{}", id.0),
                machine: format!("host{}", id.0),
                boot_id: BootId(1),
                join_order: id.0,
                down_since: None,
                lifecycle: Lifecycle::Active,
            };
            state.members.insert(id, member);
        }
        let create_partition =
            |range| Partition { range, replicas: node_ids.into(), incoming: Vec::new(), group_index: 0 };
        let partitions = HashRange::FULL.split(8).map(create_partition).collect();
        state.placement = Arc::new(Placement { partitions, ..Placement::default() });
        state
    }

    fn set_down(state: &mut CatalogState, node_id: NodeId, is_down: bool) {
        state.members[&node_id].down_since = is_down.then_some(Duration::ZERO);
        state.member_version += 1;
    }

    /// Returns the percentage of the users that `node_id` scans, once all nodes have cached all users.
    async fn measure_share(balancer: &Balancer, state: &CatalogState, node_id: NodeId) -> f64 {
        let warm_ranges = state.members.keys().map(|node_id| (*node_id, vec![HashRange::FULL])).collect();
        balancer.add_report(ScanReport { speeds: None, warm_ranges });
        tokio::time::sleep(REFRESH_INTERVAL).await;
        let assignment = balancer.get_divided_shares(state);
        let own_shares = assignment.shares.iter().filter(|share| share.node_id == node_id);
        100.0 * own_shares.map(|share| share.sum_widths() as f64).sum::<f64>() / HashRange::FULL.width() as f64
    }

    #[tokio::test(start_paused = true)]
    async fn a_bypassed_node_regains_its_share_when_it_returns_from_being_down() {
        let (balancer, mut state, paused_id) = (Balancer::default(), create_state(), NodeId(2));
        let create_record = |number| ScanRecord {
            share: Share::new(NodeId(number), vec![HashRange::FULL]),
            busy_seconds: 0.1,
            wait_seconds: 0.0,
            warm_ranges: None,
        };
        for _ in 0..40 {
            let speeds = SpeedSample::new(&[0, 1].map(create_record), &[paused_id]);
            balancer.add_report(ScanReport { speeds, warm_ranges: Vec::new() });
        }
        let percentage = measure_share(&balancer, &state, paused_id).await;
        assert!(percentage < 10.0, "the bypassed node scans {percentage}%");

        state.member_version += 1;
        let percentage = measure_share(&balancer, &state, paused_id).await;
        assert!(percentage < 10.0, "after a change of another member, the bypassed node scans {percentage}%");

        set_down(&mut state, paused_id, true);
        assert_eq!(measure_share(&balancer, &state, paused_id).await, 0.0);
        set_down(&mut state, paused_id, false);
        let percentage = measure_share(&balancer, &state, paused_id).await;
        assert!(percentage > 30.0, "the returned node scans {percentage}%, expected a third");
    }
}
