use std::collections::BTreeSet;

use userseq_catalog::{Partition, Placement};
use userseq_model::{HashRange, subtract_ranges};
use userseq_runtime::NodeId;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

/// A cell stays unless moving it gains 4%, and a late node's neighbours may be late too.
const MAX_IMBALANCE: f64 = 1.1;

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

/// Divides all users among the nodes, starting from `previous`. Node `i` has speed `get_speed(i)`, and is down if that is 0.
fn create_division(placement: &Placement, previous: Option<&Division>, get_speed: impl Fn(u64) -> f64) -> Division {
    let get_rank = |node_id: NodeId| if get_speed(node_id.0) > 0.0 { Rank::Healthy } else { Rank::Down };
    Division::new(placement, previous, get_rank, |_| 1.0, |node_id| get_speed(node_id.0))
}

/// Returns the shares after `seconds` at those speeds, with no change of what is cached.
fn follow_speeds(division: &mut Division, seconds: u32, get_speed: impl Fn(u64) -> f64) -> Vec<Share> {
    (0..2 * seconds).for_each(|_| _ = division.move_cells(0.5, |node_id| get_speed(node_id.0)));
    division.list_shares()
}

/// Lets every node cache its share and its margins, and returns those.
fn warm_up_nodes(placement: &Placement, division: &mut Division) -> Vec<Share> {
    let mut shares = division.list_shares();
    shares.iter_mut().for_each(|share| share.ranges = add_margins(placement, share.node_id, &share.ranges, 0.375));
    division.set_warm_ranges(|node_id| Some(&shares.iter().rfind(|share| share.node_id == node_id)?.ranges));
    shares
}

/// Like [`follow_speeds`], for long enough that the caches follow the shares.
fn settle_shares(placement: &Placement, division: &mut Division, get_speed: impl Fn(u64) -> f64) -> Vec<Share> {
    for _ in 0..4 {
        warm_up_nodes(placement, division);
        follow_speeds(division, 1, &get_speed);
    }
    division.list_shares()
}

fn divide_by_speed(placement: &Placement, get_speed: impl Fn(u64) -> f64) -> Vec<Share> {
    let shares = settle_shares(placement, &mut create_division(placement, None, &get_speed), get_speed);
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
    let mut ranges: Vec<HashRange> = shares.iter().flat_map(|share| share.ranges.clone()).collect();
    ranges.sort_unstable();
    assert_eq!((ranges, shares.len()), (HashRange::FULL.split(3).collect(), 3));
}

#[test]
fn each_node_scans_few_of_its_partitions_in_proportion_to_its_speed() {
    for (spread, max_store_count) in [(0.0, 1300), (1.0, 1900), (2.0, 1950)] {
        let get_speed = |number: u64| 1.0 + spread * (xxh3_64(&number.to_le_bytes()) % 1000) as f64 / 1000.0;
        let placement = create_scattered(300);
        let shares = divide_by_speed(&placement, get_speed);
        let ranges = shares.iter().flat_map(|share| &share.ranges);
        let store_count: usize = ranges.map(|range| placement.find_partitions(*range).len()).sum();
        assert!(measure_imbalance(&shares, get_speed) < MAX_IMBALANCE, "{}", measure_imbalance(&shares, get_speed));
        assert!(store_count <= max_store_count, "{store_count}");
    }
}

#[test]
fn the_work_of_a_dead_node_spreads_widely_and_moves_few_cached_shares() {
    let get_speed = |number: u64| f64::from(number != 150);
    assert!(measure_imbalance(&divide_by_speed(&create_groups(100), get_speed), get_speed) > 1.45);
    let placement = create_scattered(300);
    let [before, after] = [divide_by_speed(&placement, |_| 1.0), divide_by_speed(&placement, get_speed)];
    assert!(measure_imbalance(&after, get_speed) < MAX_IMBALANCE, "{}", measure_imbalance(&after, get_speed));
    assert!(measure_movement(&before, &after) < 2.5, "{}", measure_movement(&before, &after));
}

#[test]
fn small_changes_of_all_speeds_give_no_node_many_new_users() {
    let placement = create_scattered(300);
    let mut division = create_division(&placement, None, |_| 1.0);
    let [before, after] = [1000, 2000].map(|seed: u64| {
        settle_shares(&placement, &mut division, |number| {
            0.9 + (xxh3_64(&(seed + number).to_le_bytes()) % 200) as f64 / 1000.0
        })
    });
    let movements = after.chunks(1).map(|share| measure_movement(&before, share));
    let max_movement = movements.fold(0.0, f64::max);
    assert!(max_movement < 0.25, "{max_movement}");
}

#[test]
fn a_slow_node_is_relieved_at_once_from_the_margins_of_its_peers_and_gets_its_users_back() {
    let (placement, get_speed) = (create_scattered(300), |number| if number == 150 { 0.5 } else { 1.0 });
    let mut division = create_division(&placement, None, |_| 1.0);
    let before = settle_shares(&placement, &mut division, |_| 1.0);
    let warm_shares = warm_up_nodes(&placement, &mut division);
    let after = follow_speeds(&mut division, 1, get_speed);
    assert!(measure_imbalance(&after, get_speed) < 1.2, "{}", measure_imbalance(&after, get_speed));
    assert!(measure_movement(&before, &after) < 0.7, "{}", measure_movement(&before, &after));
    assert_eq!(measure_movement(&warm_shares, &after), 0.0);
    let movement = measure_movement(&before, &follow_speeds(&mut division, 1, |_| 1.0));
    assert!(movement < 0.05, "{movement}");
}

#[test]
fn a_node_gets_uncached_users_only_slowly_and_its_whole_share_once_it_has_warmed_up() {
    let placement = create_scattered(30);
    let division = create_division(&placement, None, |number| f64::from(number != 7));
    let mut division = create_division(&placement, Some(&division), |_| 1.0);
    let get_size = |shares: Vec<Share>| shares[7].sum_widths() as f64 / HashRange::FULL.width() as f64 * 30.0;
    let cold_size = get_size(follow_speeds(&mut division, 10, |_| 1.0));
    let warm_size = get_size(settle_shares(&placement, &mut division, |_| 1.0));
    assert!(cold_size > 0.1 && cold_size < 0.15 && warm_size > 0.95, "{cold_size}, {warm_size}");
}

#[test]
fn only_a_large_difference_of_speeds_moves_uncached_users() {
    let placement = create_scattered(30);
    let mut division = create_division(&placement, None, |_| 1.0);
    let before = division.list_shares();
    assert_eq!(follow_speeds(&mut division, 60, |number| 1.0 + (number % 2) as f64 / 6.0), before);
    let get_speed = |number| if number == 7 { 0.4 } else { 1.0 };
    let imbalance = measure_imbalance(&follow_speeds(&mut division, 1, get_speed), get_speed);
    assert!(imbalance < 1.4, "{imbalance}");
}

#[test]
fn a_change_of_the_placement_moves_only_the_users_whose_node_has_lost_them() {
    let (mut placement, get_speed) = (create_scattered(30), |number| 1.0 + (number % 4) as f64 / 10.0);
    let mut division = create_division(&placement, None, get_speed);
    let before = settle_shares(&placement, &mut division, get_speed);
    let index = placement.partitions.iter().position(|partition| partition.range.contains(before[0].ranges[0].first));
    let partition = &mut placement.partitions[index.unwrap()];
    partition.replicas = partition.replicas.iter().map(|id| NodeId(if id.0 == 0 { 15 } else { id.0 })).collect();
    let moved_range = partition.range;
    let new_shares = create_division(&placement, Some(&division), get_speed).list_shares();
    for after in [new_shares, reassign_moved_ranges(&placement, &before, |_| Rank::Healthy)] {
        assert_valid(&placement, &after);
        let outside = |share: Share| Share { ranges: subtract_ranges(&share.ranges, &[moved_range]), ..share };
        assert_eq!(measure_movement(&before, &Vec::from_iter(after.into_iter().map(outside))), 0.0);
    }
}

#[test]
fn the_other_zones_share_the_work_of_a_dead_one_equally() {
    let get_speed = |number: u64| f64::from(!number.is_multiple_of(3));
    let shares = divide_by_speed(&create_scattered(300), get_speed);
    assert!(shares.len() == 200 && measure_imbalance(&shares, get_speed) < MAX_IMBALANCE);
}

#[test]
fn a_replica_marked_down_is_chosen_last() {
    let get_rank = |node_id: NodeId| if node_id.0 == 2 { Rank::Down } else { Rank::Excluded };
    let shares = divide_ranges(&create_groups(1), &[HashRange::FULL], get_rank).unwrap();
    assert_eq!(shares, [Share { is_divisible: true, ..Share::new(NodeId(2), vec![HashRange::FULL]) }]);
}

#[test]
fn a_range_without_candidates_is_an_error() {
    let get_rank = |node_id: NodeId| if node_id.0 < 3 { Rank::Healthy } else { Rank::Excluded };
    let outcome = divide_ranges(&create_groups(2), &[HashRange::FULL], get_rank);
    assert_eq!(outcome, Err(HashRange::new(1 << 63, u64::MAX)));
}

#[test]
fn a_single_hash_beside_a_wide_range_is_assigned() {
    let range = HashRange::new(1 << 62, 1 << 63);
    let shares = divide_ranges(&create_groups(2), &[range], |_| Rank::Healthy).unwrap();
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
