use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use userseq_model::Sequence;

use super::*;
use crate::state::tests::create_registration;
use crate::{
    BeginLoad, BootId, CommitLoad, CommitSegments, DrainMember, IdempotencyKey, MarkDown, NewBatch, NewSegment,
    OpenLease, Progress, PutDataset, REPLICA_COUNT, RangeProgress, SealLoad, Voter, VoterId,
};

/// Drives the planner by hand. Move targets never finish unless a test reports for them.
struct Fixture {
    state: CatalogState,
    reports: ReportTable,
    report_number: u64,
    config: CatalogConfig,
    available_bytes: u64,
    full_node: Option<NodeId>,
    unreachable_node: Option<NodeId>,
    /// Returns the number of events in a range.
    count_events: fn(HashRange) -> u64,
}

fn move_voters(state: &mut CatalogState, config: &CatalogConfig) {
    let create_voter = |node_id: NodeId| {
        let peer = state.members[&node_id].peer.clone();
        (VoterId(node_id.0), Voter { peer, first_boot_id: BootId(1), is_learner: false })
    };
    let nodes = choose_voters(state, &state.voters.list_node_ids(), &BTreeSet::new(), config)
        .into_iter()
        .map(create_voter)
        .collect();
    Arc::make_mut(&mut state.voters).nodes = nodes;
}

impl Fixture {
    /// Places a cluster whose nodes have the given (zone, machine) pairs.
    fn new(nodes: impl IntoIterator<Item = (usize, usize)>) -> Self {
        let mut state = CatalogState::default();
        for (number, (zone, machine)) in (0..).zip(nodes) {
            state.apply(&create_registration(number, zone, machine)).unwrap();
        }
        state.initial_node_count = state.members.len();
        let config = CatalogConfig { repair_delay: Duration::ZERO, max_moves_per_node: 2, ..CatalogConfig::default() };
        move_voters(&mut state, &config);
        let count_events = |range: HashRange| (range.width() >> 40) as u64;
        let mut fixture = Self {
            state,
            reports: ReportTable::default(),
            report_number: 0,
            config,
            available_bytes: u64::MAX,
            full_node: None,
            unreachable_node: None,
            count_events,
        };
        assert!(fixture.step());
        fixture
    }

    fn with_zones(node_count: usize) -> Self {
        Self::new((0..node_count).map(|index| (index % 3, index)))
    }

    fn report(&mut self, node_id: NodeId, placement_version: u64, includes_targets: bool) {
        let is_held = |partition: &&Partition| {
            partition.replicas.contains(&node_id) || (includes_targets && partition.is_stored_on(node_id))
        };
        let describe = |&Partition { range, .. }: &Partition| {
            let event_count = (self.count_events)(range);
            RangeProgress {
                range,
                applied_sequence: Sequence::ZERO,
                durable_sequence: Sequence::ZERO,
                event_count,
                byte_count: event_count,
                is_recovering: false,
            }
        };
        let ranges = self.state.placement.partitions.iter().filter(is_held).map(describe).collect();
        self.report_number += 1;
        let available_bytes = if self.full_node == Some(node_id) { 0 } else { self.available_bytes };
        let progress = Progress { placement_version, ranges, available_bytes, ..Progress::default() };
        self.reports.insert((node_id, BootId(1)), self.report_number, Arc::new(progress));
    }

    fn report_all(&mut self, includes_targets: bool) {
        for node_id in self.state.members.clone().keys() {
            self.report(*node_id, self.state.placement.version, includes_targets);
        }
    }

    fn plan(&self) -> Option<ChangePlacement> {
        let node_ids = self.state.members.keys().copied().filter(|node_id| Some(*node_id) != self.unreachable_node);
        let probes = TargetProbes { reachable_ids: node_ids.collect(), ..TargetProbes::default() };
        plan_change(&self.state, &self.reports, &probes, &self.config)
    }

    fn step(&mut self) -> bool {
        let command = self.plan();
        command.map(|command| self.state.apply(&command).unwrap()).is_some()
    }

    fn settle(&mut self, finishes_moves: bool) {
        let is_settled = (0..200).any(|_| {
            self.report_all(finishes_moves);
            !self.step()
        });
        assert!(is_settled, "the placement keeps changing");
    }

    fn mark_down(&mut self, node_id: NodeId) {
        self.state.apply(&MarkDown { boots: vec![(node_id, BootId(1))] }).unwrap();
    }

    /// Moves node 1 to the address of `node_id`, which goes down.
    fn displace_member(&mut self, node_id: NodeId) {
        let mut registration = create_registration(1, 1, 1);
        registration.peer.address = self.state.members[&node_id].peer.address.clone();
        self.mark_down(node_id);
        self.state.apply(&crate::AdmitMember(registration)).unwrap();
        assert!(self.state.is_displaced(node_id));
    }

    fn list_moves(&self) -> Vec<(&Partition, NodeId)> {
        let partitions = self.state.placement.partitions.iter();
        partitions
            .flat_map(|partition| partition.incoming.iter().map(move |incoming| (partition, incoming.target)))
            .collect()
    }

    fn count_distinct(&self, partition: &Partition, get_domain: fn(&Member) -> &String) -> usize {
        partition.replicas.iter().map(|node_id| get_domain(&self.state.members[node_id])).collect::<BTreeSet<_>>().len()
    }
}

#[test]
fn every_cluster_size_uses_every_node_and_spreads_copies_over_machines_and_zones() {
    for (machine_count, nodes_per_machine, zone_count) in
        (1..14).flat_map(|count| [(count, 1, 3), (count, 3, 3), (count, 2, 1), (count, 1, 2), (count, 1, 5)])
    {
        let machines = (0..machine_count * nodes_per_machine).map(|index| index / nodes_per_machine);
        let mut fixture = Fixture::new(machines.map(|machine| (machine % zone_count, machine)));
        fixture.settle(true);
        let (shape, partitions) = ((machine_count, nodes_per_machine, zone_count), &fixture.state.placement.partitions);
        for partition in partitions {
            assert_eq!(partition.replicas.len(), fixture.state.members.len().min(3), "{shape:?}");
            assert_eq!(fixture.count_distinct(partition, |member| &member.machine), machine_count.min(3), "{shape:?}");
            assert_eq!(
                fixture.count_distinct(partition, |member| &member.zone),
                machine_count.min(zone_count).min(3),
                "{shape:?}"
            );
        }
        let used_nodes: BTreeSet<NodeId> = partitions.iter().flat_map(Partition::iter_nodes).collect();
        assert_eq!(used_nodes.len(), fixture.state.members.len(), "{shape:?}");
    }
}

#[test]
fn four_zones_of_any_sizes_use_every_node() {
    for code in 0..6_usize.pow(4) {
        let zone_sizes = [0, 1, 2, 3].map(|zone| 1 + code / 6_usize.pow(zone) % 6);
        let fixture = Fixture::new((0..4).flat_map(|zone| vec![zone; zone_sizes[zone]]).zip(0..));
        let partitions = &fixture.state.placement.partitions;
        let used_nodes: BTreeSet<NodeId> = partitions.iter().flat_map(Partition::iter_nodes).collect();
        assert_eq!(used_nodes.len(), fixture.state.members.len(), "{zone_sizes:?}");
        assert!(partitions.iter().all(|partition| fixture.count_distinct(partition, |member| &member.zone) == 3));
    }
}

#[test]
fn no_loss_of_one_replica_per_partition_takes_a_majority_of_the_voters() {
    for zone_sizes in [[3, 2, 2], [5, 1, 1], [4, 4, 1], [3, 3, 3], [4, 3, 3]] {
        let mut fixture = Fixture::new((0..3).flat_map(|zone| vec![zone; zone_sizes[zone]]).zip(0..));
        fixture.config.five_voter_node_count = 5;
        let Fixture { state, config, .. } = &fixture;
        let list_nodes =
            |mask: u32| (0..state.members.len() as u64).filter(move |number| mask >> number & 1 == 1).map(NodeId);
        let subsets: Vec<BTreeSet<NodeId>> =
            (0..1 << state.members.len()).map(|mask| list_nodes(mask).collect()).collect();
        let is_survivable = |lost: &&BTreeSet<NodeId>| {
            state
                .placement
                .groups
                .iter()
                .all(|group| group.iter().filter(|node_id| lost.contains(node_id)).count() <= 1)
        };
        for current in subsets.iter().filter(|subset| subset.len() == 5) {
            let voters = choose_voters(state, current, &BTreeSet::new(), config);
            for lost in subsets.iter().filter(is_survivable) {
                assert!(
                    2 * voters.intersection(lost).count() < voters.len(),
                    "{zone_sizes:?}: {voters:?} lose {lost:?}"
                );
            }
        }
    }
}

#[test]
fn repair_is_throttled_and_starts_with_last_copies() {
    let mut fixture = Fixture::with_zones(6);
    let groups = fixture.state.placement.groups.clone();
    [groups[0][0], groups[1][1], groups[1][2]].into_iter().for_each(|node_id| fixture.mark_down(node_id));
    fixture.settle(false);
    let mut move_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
    for (partition, target) in fixture.list_moves() {
        *move_counts.entry(target).or_default() += 1;
        assert!(target == groups[1][0] || fixture.state.count_live_replicas(partition) == 1);
    }
    assert_eq!(move_counts.values().collect::<Vec<_>>(), [&2; 3]);
    fixture.settle(true);
    assert_eq!(fixture.state.count_under_replicated_partitions(), 0);
}

#[test]
fn repair_avoids_a_target_without_disk_space() {
    for node_count in [7, 9, 12, 18, 24] {
        for full_node in (3..node_count).step_by(3) {
            let mut fixture = Fixture::with_zones(node_count);
            fixture.settle(true);
            fixture.full_node = Some(NodeId(full_node as _));
            fixture.mark_down(NodeId(0));
            fixture.settle(false);
            fixture.settle(true);
            assert_eq!(fixture.state.count_under_replicated_partitions(), 0, "node {full_node} of {node_count}");
        }
    }
}

#[test]
fn repair_does_not_fill_a_disk() {
    let mut fixture = Fixture::with_zones(6);
    fixture.available_bytes = 1_000_000;
    fixture.mark_down(NodeId(0));
    fixture.settle(false);
    assert!(fixture.list_moves().is_empty());
    fixture.available_bytes = 3_000_000;
    fixture.settle(false);
    assert_eq!(fixture.list_moves().iter().filter(|(_, target)| *target == NodeId(3)).count(), 1);
}

#[test]
fn target_is_not_promoted_by_a_report_from_before_its_move_or_its_boot() {
    let mut fixture = Fixture::with_zones(4);
    fixture.mark_down(NodeId(0));
    fixture.settle(false);
    let (target, version) = (fixture.list_moves()[0].1, fixture.state.placement.version);
    fixture.report(target, 1, true);
    assert!(!fixture.step());
    fixture.report(target, version, true);
    let before_reboot = fixture.state.clone();
    fixture.state.members[&target].boot_id = BootId(2);
    assert!(!fixture.step());
    fixture.state = before_reboot;
    assert!(fixture.step());
}

#[test]
fn live_replica_is_not_released_for_a_target_that_is_silent_after_its_promotion() {
    let mut fixture = Fixture::with_zones(3);
    (3..6).for_each(|number| fixture.state.apply(&create_registration(number as u64, number % 3, number)).unwrap());
    fixture.settle(false);
    let range = fixture.list_moves()[0].0.range;
    let count_replicas = |fixture: &Fixture| fixture.state.placement.find_partitions(range)[0].replicas.len();
    fixture.report_all(true);
    while fixture.step() {}
    assert_eq!(count_replicas(&fixture), 6);
    fixture.settle(true);
    assert_eq!(count_replicas(&fixture), 3);
}

#[test]
fn large_partitions_split_but_one_heavy_user_does_not_cause_endless_splits() {
    let mut fixture = Fixture::with_zones(3);
    fixture.config.max_partition_event_count = 600_000;
    fixture.count_events = |range| (range.width() >> 40) as u64 + if range.contains(12_345) { 10_000_000 } else { 0 };
    fixture.settle(true);
    let partitions = &fixture.state.placement.partitions;
    assert!(partitions[1..].iter().all(|partition| (fixture.count_events)(partition.range) <= 600_000));
    assert!((32..40).contains(&partitions.len()), "{} partitions", partitions.len());
}

#[test]
fn sizes_are_not_compared_until_every_partition_has_applied_the_newest_load() {
    let mut fixture = Fixture::with_zones(9);
    fixture.count_events = |range| if range.first == 0 { 1_000_000 } else { 0 };
    fixture.report_all(true);
    let plan = Fixture::plan;
    assert!(plan(&fixture).is_some());

    let state = &mut fixture.state;
    let dataset_id =
        state.apply(&PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None }).unwrap().id;
    let load_id = state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "history") }).unwrap().id;
    state.apply(&SealLoad { load_id }).unwrap();
    state.apply(&CommitLoad::new(load_id, state.placement.version)).unwrap();
    assert!(plan(&fixture).is_none());
}

#[test]
fn sizes_are_not_compared_while_some_partitions_lack_many_live_events() {
    for (event_count, is_change_expected) in [(1_000, true), (500_000, false)] {
        let mut fixture = Fixture::with_zones(9);
        fixture.count_events = |range| if range.first == 0 { 1_000_000 } else { 0 };
        fixture.report_all(true);
        let state = &mut fixture.state;
        let dataset_id =
            state.apply(&PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None }).unwrap().id;
        let holders = state.placement.partitions[0].replicas.clone();
        let lease_id = state.apply(&OpenLease { owner: holders[0], boot_id: BootId(1), token: 1 }).unwrap();
        let batches = vec![NewBatch::new(dataset_id, event_count, None)];
        let segment = NewSegment { number: 0, holders: holders.clone(), byte_count: 1, batches, rows: Vec::new() };
        state.apply(&CommitSegments { lease_id, segments: vec![segment] }).unwrap();
        // Only the partitions of one node have applied the segment.
        let mut progress = fixture.reports.get_progress(state, holders[0]).unwrap().clone();
        progress.ranges.iter_mut().for_each(|range| range.applied_sequence = state.last_sequence);
        fixture.reports.insert((holders[0], BootId(1)), u64::MAX, Arc::new(progress));
        assert_eq!(fixture.plan().is_some(), is_change_expected, "{event_count} events");
    }
}

#[test]
fn the_last_partition_on_the_voters_keeps_them_until_they_have_moved() {
    let mut fixture = Fixture::with_zones(6);
    let draining = *fixture.state.voters.list_node_ids().first().unwrap();
    fixture.state.apply(&DrainMember { node_id: draining }).unwrap();
    let list_replica_counts = |state: &CatalogState| {
        let partitions = state.placement.partitions.iter().filter(|partition| partition.is_stored_on(draining));
        Vec::from_iter(partitions.map(|partition| partition.replicas.len()))
    };
    fixture.settle(true);
    assert!(fixture.state.are_voters_anchored());
    assert_eq!(list_replica_counts(&fixture.state), [4]);
    move_voters(&mut fixture.state, &fixture.config);
    fixture.settle(true);
    assert!(fixture.state.are_voters_anchored());
    assert!(list_replica_counts(&fixture.state).is_empty());
}

/// Returns the share of the hashes of `node_id` that each other node stores too.
fn measure_overlaps(placement: &Placement, node_id: NodeId) -> BTreeMap<NodeId, f64> {
    let mut widths = BTreeMap::<NodeId, f64>::new();
    for partition in placement.partitions.iter().filter(|partition| partition.is_stored_on(node_id)) {
        partition.iter_nodes().for_each(|other| *widths.entry(other).or_default() += partition.range.width() as f64);
    }
    let own_width = widths.remove(&node_id).unwrap();
    widths.into_iter().map(|(other, width)| (other, width / own_width)).collect()
}

fn list_indexes(placement: &Placement, node_id: NodeId) -> Vec<usize> {
    (0..placement.partitions.len()).filter(|index| placement.partitions[*index].is_stored_on(node_id)).collect()
}

/// Returns the mean share of all partitions that lies between the first and the last of a node.
fn measure_mean_span(Fixture { state, .. }: &Fixture) -> f64 {
    let indexes = state.members.keys().map(|node_id| list_indexes(&state.placement, *node_id));
    let span_sum: usize = indexes.map(|indexes| indexes[indexes.len() - 1] - indexes[0]).sum();
    span_sum as f64 / (state.members.len() * state.placement.partitions.len()) as f64
}

fn assert_scattered(fixture: &Fixture, min_peer_count: usize) {
    for node_id in compute_load_factors(fixture).into_keys() {
        let overlaps = measure_overlaps(&fixture.state.placement, node_id);
        assert!(overlaps.len() >= min_peer_count && overlaps.values().all(|share| *share < 0.33), "{overlaps:?}");
    }
}

#[test]
fn every_node_of_a_new_cluster_stores_eight_nearby_partitions_with_many_peers() {
    for node_count in [30, 60, 300, 999] {
        let mut fixture = Fixture::with_zones(node_count);
        let first_placement = fixture.state.placement.clone();
        fixture.settle(true);
        assert_eq!(fixture.state.placement, first_placement);
        assert_scattered(&fixture, 14);
        assert!(fixture.state.members.keys().all(|node_id| list_indexes(&first_placement, *node_id).len() == 8));
        assert!(measure_mean_span(&fixture) < 30.0 / node_count as f64, "{node_count} nodes");
    }
}

#[test]
fn peers_stay_near_each_other_when_a_cluster_grows_and_when_a_lost_zone_returns() {
    let mut fixture = Fixture::with_zones(150);
    (fixture.count_events, fixture.config.max_moves_per_node) = (count_uneven_events, 16);
    (150..300).for_each(|number| fixture.state.apply(&create_registration(number as u64, number % 3, number)).unwrap());
    fixture.settle(true);
    assert!(measure_mean_span(&fixture) < 0.25, "{}", measure_mean_span(&fixture));
    let numbers = (1..300).step_by(3);
    numbers.clone().for_each(|number| fixture.mark_down(NodeId(number as u64)));
    fixture.settle(true);
    numbers.for_each(|number| fixture.state.apply(&create_registration(number as u64, 1, number)).unwrap());
    fixture.settle(true);
    assert!(measure_mean_span(&fixture) < 0.25, "{}", measure_mean_span(&fixture));
    assert!(compute_load_factors(&fixture).values().all(|factor| (0.8..1.15).contains(factor)));
}

#[test]
fn six_nodes_form_two_disjoint_groups() {
    let mut fixture = Fixture::with_zones(3);
    (3..6).for_each(|number| fixture.state.apply(&create_registration(number as u64, number % 3, number)).unwrap());
    fixture.settle(true);
    for fixture in [fixture, Fixture::with_zones(6), Fixture::new((0..6).map(|index| (0, index)))] {
        assert_eq!(fixture.state.placement.groups.len(), 2, "{:?}", fixture.state.placement.groups);
    }
}

#[test]
fn each_partition_of_a_lost_node_goes_to_another_node_at_once() {
    for (node_count, lost_number) in [(30, 0), (30, 13), (33, 7), (60, 59), (300, 100)] {
        let mut fixture = Fixture::with_zones(node_count);
        fixture.mark_down(NodeId(lost_number));
        fixture.settle(false);
        let targets = Vec::from_iter(fixture.list_moves().into_iter().map(|(_, target)| target));
        assert_eq!((targets.len(), BTreeSet::from_iter(&targets).len()), (8, 8), "{node_count} nodes");
    }
}

#[test]
fn an_empty_node_receives_the_partitions_of_the_node_that_it_replaces() {
    let mut fixture = Fixture::with_zones(30);
    fixture.config.max_moves_per_node = 8;
    fixture.state.apply(&create_registration(30, 1, 30)).unwrap();
    fixture.mark_down(NodeId(4));
    fixture.settle(false);
    assert_eq!(Vec::from_iter(fixture.list_moves().into_iter().map(|(_, target)| target)), [NodeId(30); 8]);
}

/// Gives the nodes of `fixture` the placement of release 0.4.0: four adjacent partitions each, on a ring.
fn place_on_ring(fixture: &mut Fixture) {
    let node_count = fixture.state.members.len();
    let create_group =
        |first: usize| Vec::from_iter((first..first + 3).map(|index| NodeId((index % node_count) as u64)));
    let groups = Vec::from_iter((0..node_count).map(create_group));
    let group_indexes = (0..node_count).step_by(3).flat_map(|first| [first, first, first + 1, first + 2]);
    let create_partition = |(range, group_index): (HashRange, usize)| Partition {
        range,
        replicas: groups[group_index].clone(),
        incoming: Vec::new(),
        group_index,
    };
    let partitions = HashRange::FULL.split(node_count / 3 * 4).zip(group_indexes).map(create_partition).collect();
    fixture.state.placement = Arc::new(Placement { version: 2, partitions, groups });
    move_voters(&mut fixture.state, &fixture.config);
}

#[test]
fn a_ring_is_scattered_with_one_copy_per_node_at_a_time() {
    for node_count in [30, 300] {
        let mut fixture = Fixture::with_zones(node_count);
        fixture.count_events = count_uneven_events;
        place_on_ring(&mut fixture);
        let (voters, mut copy_count) = (fixture.state.voters.clone(), 0);
        fixture.settle(false);
        while !fixture.list_moves().is_empty() {
            let targets = Vec::from_iter(fixture.list_moves().into_iter().map(|(_, target)| target));
            assert_eq!(BTreeSet::from_iter(&targets).len(), targets.len());
            copy_count += targets.len();
            fixture.report_all(true);
            fixture.step();
            move_voters(&mut fixture.state, &fixture.config);
            assert!(fixture.state.are_voters_anchored() && fixture.state.voters == voters);
            fixture.settle(false);
        }
        assert!(copy_count <= 8 * node_count / 3, "{node_count} nodes copy {copy_count} replicas");
        assert_scattered(&fixture, 8);
        assert!(compute_load_factors(&fixture).values().all(|factor| *factor < 1.05));
    }
}

#[test]
fn splitting_all_partitions_copies_nothing() {
    let mut fixture = Fixture::with_zones(12);
    fixture.config.max_partition_event_count = 300_000;
    fixture.settle(false);
    assert_eq!((fixture.state.placement.partitions.len(), fixture.list_moves().len()), (64, 0));
}

#[test]
fn a_small_dataset_splits_and_moves_nothing() {
    let mut fixture = Fixture::with_zones(999);
    fixture.count_events = |range| if range.first % 1009 % 40 == 0 { 2_000 } else { 0 };
    fixture.report_all(true);
    assert!(fixture.plan().is_none());
}

#[test]
fn the_voters_of_a_large_cluster_are_anchored_by_two_partitions_and_stay() {
    let mut fixture = Fixture::with_zones(60);
    for step in 1..12 {
        let current = BTreeSet::from_iter((0..5).map(|index| NodeId(index * step)));
        let voters = choose_voters(&fixture.state, &current, &BTreeSet::new(), &fixture.config);
        assert!(voters.len() == 5 && fixture.state.find_anchors(&voters).is_some());
        assert_eq!(choose_voters(&fixture.state, &voters, &BTreeSet::new(), &fixture.config), voters);
    }
    let voters = fixture.state.voters.clone();
    (60..120).for_each(|number| fixture.state.apply(&create_registration(number as u64, number % 3, number)).unwrap());
    fixture.settle(true);
    move_voters(&mut fixture.state, &fixture.config);
    assert!(fixture.state.are_voters_anchored() && fixture.state.voters == voters);
    assert!(compute_load_factors(&fixture).values().all(|factor| (0.8..1.15).contains(factor)));
}

#[test]
fn a_fifth_of_the_indexes_in_spread_order_has_no_neighbours() {
    for count in 8..200 {
        for indexes in Placement::list_spread_indexes(count).windows(count / 5) {
            assert!(indexes.iter().all(|index| !indexes.contains(&((index + 1) % count))), "{indexes:?}");
        }
    }
}

/// Returns the events of each active member, divided by their mean.
fn compute_load_factors(fixture: &Fixture) -> BTreeMap<NodeId, f64> {
    let members = fixture.state.members.values().filter(|member| member.accepts_data());
    let mut loads = BTreeMap::from_iter(members.map(|member| (member.peer.id, 0.0)));
    for partition in &fixture.state.placement.partitions {
        assert_eq!((partition.replicas.len(), partition.incoming.len()), (REPLICA_COUNT, 0));
        for node_id in &partition.replicas {
            *loads.get_mut(node_id).unwrap() += (fixture.count_events)(partition.range) as f64;
        }
    }
    let mean = loads.values().sum::<f64>() / loads.len() as f64;
    loads.into_iter().map(|(node_id, load)| (node_id, load / mean)).collect()
}

/// Returns a count whose density varies by 4% over the hash space.
fn count_uneven_events(range: HashRange) -> u64 {
    let integrate = |hash: u64| {
        let position = hash as f64 / u64::MAX as f64;
        1e9 * (position + 0.04 * (2345.0 * position).sin() / 2345.0)
    };
    (integrate(range.last) - integrate(range.first)) as u64
}

/// Places a cluster with `zone_sizes`, loses a node of each of `lost_zones` in turn, and checks each settled placement.
fn check_loads_after_losses(zone_sizes: &[usize], lost_zones: &[usize]) {
    let zones = (0..300).flat_map(|rank| (0..zone_sizes.len()).filter(move |zone| rank < zone_sizes[*zone]));
    let zones = Vec::from_iter(zones);
    let mut fixture = Fixture::new(zones.iter().copied().zip(0..));
    (fixture.count_events, fixture.config.max_moves_per_node) = (count_uneven_events, 16);
    let initial_count = fixture.state.placement.partitions.len();
    for loss_count in 0..=lost_zones.len() {
        if let Some(zone) = lost_zones[..loss_count].last() {
            let node_ids = (0..zones.len()).filter(|index| zones[*index] == *zone).map(|index| NodeId(index as u64));
            let node_ids = Vec::from_iter(node_ids.filter(|node_id| fixture.state.is_up(*node_id)));
            fixture.mark_down(node_ids[7 * (loss_count - 1) % node_ids.len()]);
        }
        for _ in 0..2 {
            fixture.settle(true);
            move_voters(&mut fixture.state, &fixture.config);
        }
        fixture.settle(true);
        let (factors, case) = (compute_load_factors(&fixture), (zone_sizes, &lost_zones[..loss_count]));
        // Each of three zones stores a copy of everything, so a small one must exceed the mean.
        let count_nodes =
            |zone: usize| factors.keys().filter(|node_id| zones[node_id.0 as usize] == zone).count() as f64;
        for (node_id, &factor) in &factors {
            let zone_count = zone_sizes.len() as f64;
            let zone_factor = factors.len() as f64 / zone_count / count_nodes(zones[node_id.0 as usize]);
            let max_factor = if zone_sizes.len() == 3 { f64::max(1.15, 1.06 * zone_factor) } else { 1.15 };
            assert!(factor > 0.0 && factor <= max_factor, "{case:?}: node {node_id} has {factor} times the mean");
        }
        let partition_count = fixture.state.placement.partitions.len();
        assert!(2 * partition_count <= 3 * initial_count, "{case:?}: {partition_count} partitions");
    }
    // Sizes that swing by 2% may cause a last move, but none back.
    let versions = [(); 4].map(|()| {
        for count_events in
            [count_uneven_events, |range| count_uneven_events(range) * (49 + range.first % 1009 % 3) / 50]
        {
            fixture.count_events = count_events;
            fixture.settle(true);
        }
        fixture.state.placement.version
    });
    assert_eq!(versions[2], versions[3], "{zone_sizes:?}: the placement oscillates");
}

#[test]
fn no_node_keeps_15_percent_more_than_the_mean_after_losses() {
    for zone_size in [10, 11, 16, 33] {
        check_loads_after_losses(&[zone_size; 3], &[0, 0, 1, 2, 0, 1]);
        check_loads_after_losses(&[zone_size; 3], &[2, 1, 1, 1]);
    }
    check_loads_after_losses(&[100; 3], &[0, 1, 0, 0, 2]);
}

#[test]
fn no_node_keeps_15_percent_more_than_the_mean_in_uneven_zones() {
    for zone_sizes in
        [&[12, 10, 9][..], &[14, 10, 10], &[20, 20, 15], &[40, 30, 25], &[30], &[16, 15], &[9, 8, 8, 7], &[7; 5]]
    {
        check_loads_after_losses(zone_sizes, &[0, zone_sizes.len() - 1, 0]);
    }
    check_loads_after_losses(&[110, 100, 80], &[2]);
}

#[test]
fn leaving_replica_is_released_while_a_zone_is_down() {
    for (node_count, leaving) in [6, 9, 30].into_iter().flat_map(|count| (0..6).map(move |index| (count, index))) {
        let (mut fixture, down_zone) = (Fixture::with_zones(node_count), (leaving + 1) % 3);
        fixture.config.repair_delay = Duration::from_secs(300);
        (down_zone..node_count as u64).step_by(3).for_each(|number| fixture.mark_down(NodeId(number)));
        fixture.state.apply(&DrainMember { node_id: NodeId(leaving) }).unwrap();
        fixture.settle(true);
        for partition in &fixture.state.placement.partitions {
            assert!(!partition.is_stored_on(NodeId(leaving)), "{node_count} nodes: {partition:?} keeps node {leaving}");
            assert!(partition.replicas.len() >= REPLICA_COUNT && fixture.state.count_live_replicas(partition) >= 2);
        }
    }
}

#[test]
fn leaving_replica_stays_while_fewer_than_two_others_are_up() {
    let mut fixture = Fixture::with_zones(6);
    fixture.config.repair_delay = Duration::from_secs(300);
    [0, 1, 3, 4].into_iter().for_each(|number| fixture.mark_down(NodeId(number)));
    fixture.state.apply(&DrainMember { node_id: NodeId(5) }).unwrap();
    fixture.settle(true);
    assert!(fixture.state.refers_to(NodeId(5)));
}

#[test]
fn target_that_becomes_unreachable_is_not_promoted() {
    let mut fixture = Fixture::with_zones(4);
    fixture.mark_down(NodeId(0));
    fixture.settle(false);
    let move_count = fixture.list_moves().len();
    fixture.unreachable_node = Some(fixture.list_moves()[0].1);
    fixture.settle(true);
    assert_eq!(fixture.list_moves().len(), move_count);
    fixture.unreachable_node = None;
    fixture.settle(true);
    assert_eq!(fixture.state.count_under_replicated_partitions(), 0);
}

#[test]
fn a_draining_replica_stays_while_the_only_other_member_is_displaced() {
    let mut fixture = Fixture::with_zones(3);
    fixture.displace_member(NodeId(2));
    fixture.settle(true);
    fixture.state.apply(&DrainMember { node_id: NodeId(0) }).unwrap();
    fixture.settle(true);
    for partition in &fixture.state.placement.partitions {
        assert!(partition.replicas.contains(&NodeId(0)) && partition.replicas.contains(&NodeId(1)), "{partition:?}");
    }
}

#[test]
fn a_displaced_member_keeps_its_replicas_until_the_repair_delay_has_passed() {
    let mut fixture = Fixture::with_zones(6);
    fixture.config.repair_delay = CatalogConfig::default().repair_delay;
    fixture.settle(true);
    let placement = fixture.state.placement.clone();
    fixture.displace_member(NodeId(2));
    fixture.settle(true);
    assert_eq!(fixture.state.placement, placement);
    fixture.config.repair_delay = Duration::ZERO;
    fixture.settle(true);
    assert!(!fixture.state.placement.partitions.iter().any(|partition| partition.is_stored_on(NodeId(2))));
}
