use std::collections::BTreeSet;

use userseq_catalog::{Partition, Placement};
use userseq_model::HashRange;
use userseq_runtime::NodeId;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

/// Returns a placement of equal partitions. Each is on three consecutive nodes, from one of `first_nodes` on.
fn create_placement(node_count: u64, first_nodes: Vec<u64>) -> Placement {
    let ranges = HashRange::FULL.split(first_nodes.len());
    let create_partition = |(range, first_node): (HashRange, u64)| Partition {
        range,
        replicas: (first_node..first_node + 3).map(|number| NodeId(number % node_count)).collect(),
        incoming: Vec::new(),
        group_index: 0,
    };
    Placement { partitions: ranges.zip(first_nodes).map(create_partition).collect(), ..Placement::default() }
}

fn create_groups(group_count: u64) -> Placement {
    create_placement(3 * group_count, (0..group_count).map(|index| 3 * index).collect())
}

/// Returns eight partitions for each node, which it shares with 16 nearby ones. A node's zone is its number modulo 3.
fn create_scattered(node_count: u64) -> Placement {
    let mut placement = create_placement(node_count, vec![0; node_count as usize / 3 * 8]);
    for (partition, index) in placement.partitions.iter_mut().zip(0_u64..) {
        let get_node = |zone: u64| NodeId((3 * (index / 8 + zone * (index % 8)) + zone) % node_count);
        partition.replicas = (0..3).map(get_node).collect();
    }
    placement
}

/// Returns the hashes that the nodes scan in `after` and not in `before`, in mean shares.
fn measure_movement(before: &[Share], after: &[Share]) -> f64 {
    let list_new_ranges = |share: &Share| {
        let old_share = before.iter().find(|old_share| old_share.node_id == share.node_id).unwrap();
        subtract_ranges(&share.ranges, &old_share.ranges)
    };
    let width: u128 = after.iter().flat_map(list_new_ranges).map(|range| range.width()).sum();
    width as f64 / HashRange::FULL.width() as f64 * before.len() as f64
}

/// Divides all users among the nodes. Node `i` has speed `get_speed(i)`, and is down if that is 0.
fn divide_by_speed(placement: &Placement, get_speed: impl Fn(u64) -> f64) -> Vec<Share> {
    let get_rank = |node_id: NodeId| if get_speed(node_id.0) > 0.0 { Rank::Healthy } else { Rank::Down };
    let shares = divide_all_users(placement, get_rank, |_| 1.0, |node_id| get_speed(node_id.0)).unwrap();
    assert_valid(placement, &shares);
    shares
}

fn assert_valid(placement: &Placement, shares: &[Share]) {
    assert!(HashRange::FULL.is_tiled_by(shares.iter().flat_map(|share| share.ranges.clone())));
    for share in shares {
        let mut partitions = share.ranges.iter().flat_map(|range| placement.find_partitions(*range));
        assert!(partitions.all(|partition| partition.replicas.contains(&share.node_id)), "{share:?}");
    }
}

/// Returns the longest scan time, relative to that of a perfect division.
fn measure_imbalance(shares: &[Share], get_speed: impl Fn(u64) -> f64) -> f64 {
    let speed_sum: f64 = shares.iter().map(|share| get_speed(share.node_id.0)).sum();
    let get_time = |share: &Share| {
        share.ranges.iter().map(|range| range.width()).sum::<u128>() as f64 / get_speed(share.node_id.0)
    };
    shares.iter().map(get_time).fold(0.0, f64::max) * speed_sum / HashRange::FULL.width() as f64
}

/// Returns the shares of the leaves, and the depth of the tree.
fn expand_tree(shares: Vec<Share>) -> (Vec<Share>, usize) {
    let Some(subtrees) = cut_subtrees(&shares) else { return (shares, 1) };
    assert!(subtrees.len() <= FAN_OUT);
    let (leaves, depths): (Vec<_>, Vec<_>) = subtrees.into_iter().map(expand_tree).unzip();
    (leaves.concat(), depths.into_iter().max().unwrap() + 1)
}

#[test]
fn equal_replicas_scan_a_third_each() {
    let shares = divide_by_speed(&create_groups(1), |_| 1.0);
    let ranges: Vec<HashRange> = shares.iter().flat_map(|share| share.ranges.clone()).collect();
    assert_eq!(ranges, HashRange::FULL.split(3).collect::<Vec<_>>());
}

#[test]
fn each_node_scans_few_of_its_partitions_in_proportion_to_its_speed() {
    for spread in [0.0, 1.0, 2.0] {
        let get_speed = |number: u64| 1.0 + spread * (xxh3_64(&number.to_le_bytes()) % 1000) as f64 / 1000.0;
        let placement = create_scattered(300);
        let shares = divide_by_speed(&placement, get_speed);
        let ranges = shares.iter().flat_map(|share| &share.ranges);
        let store_count: usize = ranges.map(|range| placement.find_partitions(*range).len()).sum();
        assert!(measure_imbalance(&shares, get_speed) < 1.05, "{}", measure_imbalance(&shares, get_speed));
        assert!(store_count <= 1500, "{store_count}");
    }
}

#[test]
fn the_work_of_a_dead_node_spreads_widely_and_moves_few_cached_shares() {
    let get_speed = |number: u64| f64::from(number != 150);
    assert!(measure_imbalance(&divide_by_speed(&create_groups(100), get_speed), get_speed) > 1.45);
    let placement = create_scattered(300);
    let [before, after] = [divide_by_speed(&placement, |_| 1.0), divide_by_speed(&placement, get_speed)];
    assert!(measure_imbalance(&after, get_speed) < 1.04, "{}", measure_imbalance(&after, get_speed));
    assert!(measure_movement(&before, &after) < 5.0, "{}", measure_movement(&before, &after));
}

#[test]
fn small_changes_of_all_speeds_give_no_node_many_new_users() {
    let placement = create_scattered(300);
    let [before, after] = [1000, 2000].map(|seed: u64| {
        divide_by_speed(&placement, |number| 0.9 + (xxh3_64(&(seed + number).to_le_bytes()) % 200) as f64 / 1000.0)
    });
    let movements = after.chunks(1).map(|share| measure_movement(&before, share));
    let max_movement = movements.fold(0.0, f64::max);
    assert!(max_movement < 0.25, "{max_movement}");
}

#[test]
fn every_partition_prefers_two_of_its_replicas() {
    let placement = create_scattered(30);
    let mut ranges = Vec::from_iter((0..30).flat_map(|number| list_preferred_ranges(&placement, NodeId(number))));
    ranges.sort_unstable();
    assert_eq!(ranges, Vec::from_iter(placement.partitions.iter().flat_map(|partition| [partition.range; 2])));
}

#[test]
fn the_other_zones_share_the_work_of_a_dead_one_equally() {
    let get_speed = |number: u64| f64::from(!number.is_multiple_of(3));
    let shares = divide_by_speed(&create_scattered(300), get_speed);
    assert!(shares.len() == 200 && measure_imbalance(&shares, get_speed) < 1.04);
}

#[test]
fn a_replica_marked_down_is_chosen_last() {
    let get_rank = |node_id: NodeId| if node_id.0 == 2 { Rank::Down } else { Rank::Excluded };
    let shares = divide_ranges(&create_groups(1), &[HashRange::FULL], get_rank, |_| 1.0).unwrap();
    assert_eq!(shares, [Share { is_divisible: true, ..Share::new(NodeId(2), vec![HashRange::FULL]) }]);
}

#[test]
fn a_range_without_candidates_is_an_error() {
    let get_rank = |node_id: NodeId| if node_id.0 < 3 { Rank::Healthy } else { Rank::Excluded };
    let outcome = divide_ranges(&create_groups(2), &[HashRange::FULL], get_rank, |_| 1.0);
    assert_eq!(outcome, Err(HashRange::new(1 << 63, u64::MAX)));
}

#[test]
fn a_single_hash_beside_a_wide_range_is_assigned() {
    let range = HashRange::new(1 << 62, 1 << 63);
    let shares = divide_ranges(&create_groups(2), &[range], |_| Rank::Healthy, |_| 1.0).unwrap();
    assert!(range.is_tiled_by(shares.into_iter().flat_map(|share| share.ranges)));
}

#[test]
fn every_node_of_a_large_cluster_scans_once() {
    for (node_count, expected_depth) in [(15, 1), (24, 2), (210, 2), (3000, 3)] {
        let placement = create_scattered(node_count);
        let (shares, depth) = expand_tree(divide_by_speed(&placement, |_| 1.0));
        assert_valid(&placement, &shares);
        assert_eq!((shares.len() as u64, depth), (node_count, expected_depth));
    }
}

#[test]
fn a_subtree_has_twelve_delegates() {
    let shares = divide_by_speed(&create_scattered(60), |_| 1.0);
    let delegates = BTreeSet::from_iter((0..100).map(|rotation| list_delegates(&shares, 0, rotation)[0].node_id));
    assert_eq!(delegates.len(), 12);
}

#[test]
fn whole_partitions_are_scanned_in_the_zone_that_the_rotation_selects() {
    let placement = create_scattered(3000);
    for rotation in 0..6 {
        let shares = assign_whole_partitions(&placement, rotation, |_| Rank::Healthy, |node_id| node_id.0 % 3).unwrap();
        assert_valid(&placement, &shares);
        assert_eq!(shares.len(), 1000);
        assert!(shares.iter().all(|share| share.node_id.0 % 3 == rotation as u64 % 3));
    }
}

#[test]
fn a_heavy_user_gets_a_share_that_any_replica_can_take() {
    let mut placement = create_groups(2);
    let narrow = Partition { range: HashRange::new(0, 99), ..placement.partitions[0].clone() };
    placement.partitions[0].range.first = 100;
    placement.partitions.insert(0, narrow);
    let shares = divide_by_speed(&placement, |_| 1.0);
    let heavy_ranges = shares.iter().filter(|share| share.has_heavy_user).flat_map(|share| share.ranges.clone());
    assert_eq!(Vec::from_iter(heavy_ranges), [HashRange::new(0, 99)]);

    let shares = assign_whole_partitions(&placement, 0, |_| Rank::Healthy, |node_id| node_id.0 % 3).unwrap();
    let flags: Vec<bool> = shares.iter().map(|share| share.has_heavy_user).collect();
    assert_eq!(flags, [true, true, false], "the undivided ranges of the same group avoid a busy replica too");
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

#[test]
fn subtracting_cuts_ranges_at_both_ends_and_in_the_middle() {
    let create_ranges =
        |bounds: &[(u64, u64)]| Vec::from_iter(bounds.iter().map(|&(first, last)| HashRange::new(first, last)));
    let difference =
        subtract_ranges(&create_ranges(&[(0, 9), (20, 29)]), &create_ranges(&[(0, 2), (5, 5), (25, u64::MAX)]));
    assert_eq!(difference, create_ranges(&[(3, 4), (6, 9), (20, 24)]));
}
