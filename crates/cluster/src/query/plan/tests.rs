use userseq_catalog::Partition;

use super::*;

const DIVIDED: Routing = Routing { rotation: 1, divides_ranges: true };

/// Returns groups of three nodes that divide the hash space.
fn create_placement(group_count: usize) -> Placement {
    let create_partition = |(range, index): (HashRange, u64)| Partition {
        range,
        replicas: (3 * index..3 * index + 3).map(NodeId).collect(),
        incoming: Vec::new(),
        group_index: index as usize,
    };
    let partitions = HashRange::FULL.split(group_count).zip(0..).map(create_partition).collect();
    Placement { partitions, ..Placement::default() }
}

fn get_zone(node_id: NodeId) -> u64 {
    (node_id.0 + node_id.0 / 3) % 3
}

fn describe_node(id: NodeId, rank: Rank, caller: Option<NodeId>) -> Option<Candidate> {
    let is_preferred = caller.map(get_zone) == Some(get_zone(id));
    Some(Candidate { peer: Peer { id, address: format!("host{}", id.0) }, rank, is_preferred })
}

/// Plans a query of all users. Node `i` has rank `get_rank(i)`.
fn plan_query(group_count: usize, get_rank: impl Fn(u64) -> Rank) -> Result<Vec<Call>, HashRange> {
    let layout = Layout::new(&create_placement(group_count), &[HashRange::FULL], true, get_zone);
    layout.plan_calls(DIVIDED, |id| describe_node(id, get_rank(id.0), None))
}

fn assert_tiling(calls: &[Call]) {
    assert!(HashRange::FULL.is_tiled_by(calls.iter().flat_map(|call| call.ranges.clone())));
}

/// Expands every delegation and returns the scans and the depth of the tree.
fn expand_tree(
    placement: &Placement,
    ranges: &[HashRange],
    routing: Routing,
    delegate: Option<NodeId>,
) -> (Vec<Call>, usize) {
    let layout = Layout::new(placement, ranges, true, get_zone);
    let calls = layout.plan_calls(routing, |id| describe_node(id, Rank::Healthy, delegate)).unwrap();
    assert!(calls.len() <= FAN_OUT);
    let (mut scans, mut depth) = (Vec::new(), 1);
    for call in calls {
        if !call.is_delegation {
            scans.push(call);
            continue;
        }
        let (subtree_scans, subtree_depth) = expand_tree(placement, &call.ranges, routing, Some(call.peer.id));
        scans.extend(subtree_scans);
        depth = depth.max(subtree_depth + 1);
    }
    (scans, depth)
}

#[test]
fn healthy_replicas_scan_a_third_each() {
    let calls = plan_query(1, |_| Rank::Healthy).unwrap();
    let ranges: Vec<HashRange> = calls.iter().flat_map(|call| call.ranges.clone()).collect();
    assert_eq!(ranges, HashRange::FULL.split(3).collect::<Vec<_>>());
}

#[test]
fn remaining_replicas_keep_their_thirds_and_divide_the_other() {
    let calls = plan_query(1, |id| if id == 0 { Rank::Down } else { Rank::Healthy }).unwrap();
    assert_tiling(&calls);
    assert_eq!(calls.len(), 2);
    for (call, third) in calls.iter().zip(HashRange::FULL.split(3).skip(1)) {
        assert!(call.ranges.iter().any(|range| range.covers(third)));
        let width: u128 = call.ranges.iter().map(|range| range.width()).sum();
        assert!(width.abs_diff(1 << 63) <= 2);
    }
}

#[test]
fn a_replica_marked_down_is_chosen_last() {
    let calls = plan_query(1, |id| if id == 2 { Rank::Down } else { Rank::Excluded }).unwrap();
    assert_tiling(&calls);
    assert_eq!(calls.iter().map(|call| call.peer.id).collect::<Vec<_>>(), [NodeId(2)]);
}

#[test]
fn a_range_without_candidates_is_an_error() {
    let outcome = plan_query(2, |id| if id < 3 { Rank::Healthy } else { Rank::Excluded });
    assert_eq!(outcome, Err(HashRange::new(1 << 63, u64::MAX)));
}

#[test]
fn every_node_of_a_large_cluster_scans_once() {
    for (group_count, expected_depth) in [(5, 1), (8, 2), (70, 2), (1000, 3)] {
        let (scans, depth) = expand_tree(&create_placement(group_count), &[HashRange::FULL], DIVIDED, None);
        assert_tiling(&scans);
        assert_eq!((scans.len(), depth), (3 * group_count, expected_depth));
    }
}

#[test]
fn undivided_ranges_are_scanned_in_the_zone_that_the_rotation_selects() {
    for rotation in 0..6 {
        let routing = Routing { rotation, divides_ranges: false };
        let (scans, _) = expand_tree(&create_placement(1000), &[HashRange::FULL], routing, None);
        assert_tiling(&scans);
        assert_eq!(scans.len(), 1000);
        assert!(scans.iter().all(|scan| get_zone(scan.peer.id) == rotation as u64 % 3));
    }
}

#[test]
fn a_heavy_user_gets_a_call_that_any_replica_can_take() {
    let mut placement = create_placement(2);
    let narrow = Partition { range: HashRange::new(0, 99), ..placement.partitions[0].clone() };
    placement.partitions[0].range.first = 100;
    placement.partitions.insert(0, narrow);
    let [first, second] =
        [0, 1].map(|rotation| expand_tree(&placement, &[HashRange::FULL], Routing { rotation, ..DIVIDED }, None).0);
    assert_tiling(&first);
    assert_eq!((&first[0].ranges[..], first[0].alternates.len()), (&[HashRange::new(0, 99)][..], 2));
    assert_ne!(first[0].peer, second[0].peer);
    assert_eq!(first[1..], second[1..], "the shares of the other ranges do not rotate");

    let (scans, _) = expand_tree(&placement, &[HashRange::FULL], Routing { divides_ranges: false, ..DIVIDED }, None);
    let alternate_counts: Vec<usize> = scans.iter().map(|scan| scan.alternates.len()).collect();
    assert_eq!(alternate_counts, [2, 2, 0], "the undivided ranges of the same group avoid a busy replica too");
}

#[test]
fn coalescing_preserves_overlaps_and_gaps() {
    let coalesce = |bounds: &[(u64, u64)]| {
        coalesce_ranges(bounds.iter().map(|&(first, last)| HashRange::new(first, last)).collect())
    };
    assert_eq!(coalesce(&[(5, 9), (0, 4)]), [HashRange::new(0, 9)]);
    assert_eq!(coalesce(&[(0, 4), (6, 9)]).len(), 2);
    assert_eq!(coalesce(&[(0, 4), (5, 9), (5, 9)]).len(), 2);
}
