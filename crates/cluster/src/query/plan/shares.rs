//! Divides hash ranges among their replicas, so that all nodes take about equally long to scan their shares.
//!
//! Invariant: the shares tile the requested ranges, and each lies in partitions that its node replicates. They depend
//! only on the inputs and change little when those do, so a node keeps little more than its share in memory.
//!
//! Each store that a scan touches has a fixed cost. So every partition ranks its replicas by a pseudo-random
//! [preference cost](get_preference_cost), which gives most partitions to one replica as a whole.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use userseq_catalog::{Partition, Placement};
use userseq_model::HashRange;
use userseq_runtime::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A partition this many times narrower than the average was split repeatedly, which only a heavy user causes.
const HEAVY_USER_NARROWING: u128 = 3;
/// The weight of the preference costs in the first and the last sweep, as a fraction of the mean scan time. A high weight
/// empties the dispreferred parts quickly, and a low one lets the scan times differ little.
const PREFERENCE_WEIGHTS: (f64, f64) = (0.5, 0.02);
/// Each step moves this many times the work that would level its segment (successive over-relaxation). Plain steps need
/// ten times as many sweeps.
const RELAXATION_FACTOR: f64 = 1.8;
/// Moving a mean share away from the nominal shares costs this fraction of the mean scan time, and the cost of a move is
/// quadratic. So a change of speeds moves a little to many neighbours, and not whole partitions along a chain of nodes.
const MOVEMENT_WEIGHT: f64 = 0.05;
const SWEEP_COUNT: i32 = 60;
/// The shares of a segment are multiples of one in this many of its hashes.
const SEGMENT_STEP_COUNT: u128 = 96;

/// How willing a caller is to use a replica. It uses only the best rank that a range has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Healthy,
    /// Recently slow, or refused a scan.
    Degraded,
    /// Believed to be down. The belief may be stale, so such a replica is still the last resort.
    Down,
    /// Already asked for these ranges.
    Excluded,
}

/// The ranges of one scan on one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub node_id: NodeId,
    /// Coalesced.
    pub ranges: Vec<HashRange>,
    /// Whether other replicas scan beside it, and may take over its end.
    pub is_divisible: bool,
    /// Whether the scan may take much longer than others on any replica, so that it goes to the least busy one.
    pub has_heavy_user: bool,
    /// Whether the node stands in for another in this query alone, so that its warm-up should ignore the ranges.
    pub is_temporary: bool,
}

impl Share {
    /// Returns a share that is not divisible, not temporary and has no heavy user.
    pub fn new(node_id: NodeId, ranges: Vec<HashRange>) -> Self {
        Self { node_id, ranges, is_divisible: false, has_heavy_user: false, is_temporary: false }
    }

    /// Returns the number of hashes.
    pub fn sum_widths(&self) -> u128 {
        self.ranges.iter().map(|range| range.width()).sum()
    }
}

/// Adjacent partitions that have the same replicas.
struct Segment {
    range: HashRange,
    /// Those of the best rank.
    replicas: Vec<Replica>,
    has_heavy_user: bool,
}

struct Replica {
    node_id: NodeId,
    preference_cost: f64,
    /// The fraction of the segment that the node scans.
    fraction: f64,
    /// That fraction while all nodes are healthy and have their nominal speeds.
    nominal_fraction: f64,
}

/// Sorts `ranges` and joins the adjacent ones. Overlapping ranges stay separate, so they remain detectable.
pub fn coalesce_ranges(mut ranges: Vec<HashRange>) -> Vec<HashRange> {
    ranges.sort_unstable();
    ranges.dedup_by(|next, previous| {
        let is_adjacent = previous.last.checked_add(1) == Some(next.first);
        if is_adjacent {
            previous.last = next.last;
        }
        is_adjacent
    });
    ranges
}

/// Returns the parts of `ranges` outside `removed_ranges`.
pub fn subtract_ranges(ranges: &[HashRange], removed_ranges: &[HashRange]) -> Vec<HashRange> {
    removed_ranges.iter().fold(ranges.to_vec(), |ranges, removed| {
        let before = removed.first.checked_sub(1).map(|last| HashRange::new(0, last));
        let after = removed.last.checked_add(1).map(|first| HashRange::new(first, u64::MAX));
        let cut_range = |range: HashRange| [before, after].into_iter().filter_map(move |side| side?.intersect(range));
        ranges.into_iter().flat_map(cut_range).collect()
    })
}

/// Returns the parts of `ranges` inside `kept_ranges`, which may overlap.
pub fn intersect_ranges(ranges: &[HashRange], kept_ranges: &[HashRange]) -> Vec<HashRange> {
    subtract_ranges(ranges, &subtract_ranges(ranges, kept_ranges))
}

/// Gives the replicas of `ranges` shares in proportion to their speeds, as far as the placement allows. The error is a
/// range whose replicas are all excluded.
pub fn divide_ranges(
    placement: &Placement,
    ranges: &[HashRange],
    get_rank: impl Fn(NodeId) -> Rank,
    get_speed: impl Fn(NodeId) -> f64,
) -> Result<Vec<Share>, HashRange> {
    let (heavy_segments, mut segments) = separate_heavy_segments(list_segments(placement, ranges, get_rank)?);
    level_segments(&mut segments, get_speed, 0.0);
    Ok(create_shares(&heavy_segments, &segments))
}

/// Like [`divide_ranges`] for all users, but stays near the shares that healthy nodes have at `get_nominal_speed`, which
/// they keep cached.
pub fn divide_all_users(
    placement: &Placement,
    get_rank: impl Fn(NodeId) -> Rank,
    get_nominal_speed: impl Fn(NodeId) -> f64,
    get_speed: impl Fn(NodeId) -> f64,
) -> Result<Vec<Share>, HashRange> {
    let (_, mut nominal_segments) =
        separate_heavy_segments(list_segments(placement, &[HashRange::FULL], |_| Rank::Healthy)?);
    level_segments(&mut nominal_segments, get_nominal_speed, 0.0);
    let (heavy_segments, mut segments) =
        separate_heavy_segments(list_segments(placement, &[HashRange::FULL], get_rank)?);
    for (segment, nominal_segment) in segments.iter_mut().zip(&nominal_segments) {
        for replica in &mut segment.replicas {
            let nominal_replica = nominal_segment.replicas.iter().find(|other| other.node_id == replica.node_id);
            replica.nominal_fraction = nominal_replica.expect("ranks change no segment").fraction;
        }
    }
    level_segments(&mut segments, get_speed, MOVEMENT_WEIGHT);
    Ok(create_shares(&heavy_segments, &segments))
}

/// Returns the segments that have a heavy user, and the others.
fn separate_heavy_segments(segments: Vec<Segment>) -> (Vec<Segment>, Vec<Segment>) {
    segments.into_iter().partition(|segment| segment.has_heavy_user)
}

fn create_shares(heavy_segments: &[Segment], segments: &[Segment]) -> Vec<Share> {
    let mut shares = ShareList::default();
    heavy_segments.iter().for_each(|segment| shares.add_heavy_range(segment.replicas[0].node_id, segment.range));
    for Segment { range, replicas, .. } in segments {
        let (mut start, mut fraction_sum) = (0, 0.0);
        for replica in replicas {
            fraction_sum += replica.fraction;
            let step_count = (fraction_sum * SEGMENT_STEP_COUNT as f64).round() as u128;
            let end = range.width() * step_count / SEGMENT_STEP_COUNT;
            if start < end {
                let part = HashRange::new(range.first + start as u64, range.first + (end - 1) as u64);
                shares.add_range(replica.node_id, part, true);
            }
            start = end;
        }
    }
    shares.into_shares()
}

/// Gives each partition to one replica, for a dataset so small that a call costs more than a share of it. Equal
/// values of `rotation` select the same zone in all partitions.
pub fn assign_whole_partitions<Z: Ord>(
    placement: &Placement,
    rotation: usize,
    get_rank: impl Fn(NodeId) -> Rank,
    get_zone: impl Fn(NodeId) -> Z,
) -> Result<Vec<Share>, HashRange> {
    let segments = list_segments(placement, &[HashRange::FULL], get_rank)?;
    let list_node_ids = |segment: &Segment| {
        let mut node_ids = Vec::from_iter(segment.replicas.iter().map(|replica| replica.node_id));
        node_ids.sort_by_key(|node_id| (get_zone(*node_id), *node_id));
        node_ids
    };
    let heavy_groups = BTreeSet::from_iter(segments.iter().filter(|segment| segment.has_heavy_user).map(list_node_ids));
    let mut shares = ShareList::default();
    for segment in &segments {
        let node_ids = list_node_ids(segment);
        let node_id = node_ids[rotation % node_ids.len()];
        // A heavy user blocks a scan thread for long, so the group's other ranges avoid a busy replica too.
        if heavy_groups.contains(&node_ids) {
            shares.add_heavy_range(node_id, segment.range);
        } else {
            shares.add_range(node_id, segment.range, false);
        }
    }
    Ok(shares.into_shares())
}

fn list_segments(
    placement: &Placement,
    ranges: &[HashRange],
    get_rank: impl Fn(NodeId) -> Rank,
) -> Result<Vec<Segment>, HashRange> {
    let partitions = &placement.partitions;
    let max_heavy_width = HashRange::FULL.width() / (HEAVY_USER_NARROWING * partitions.len().max(1) as u128);
    let is_heavy = |range: HashRange| range.width() < max_heavy_width;
    let mut segments = Vec::new();
    for &range in ranges {
        let chunks = placement.find_partitions(range).chunk_by(|left, right| {
            is_heavy(left.range) == is_heavy(right.range)
                && left.replicas.len() == right.replicas.len()
                && left.replicas.iter().all(|node_id| right.replicas.contains(node_id))
        });
        for chunk in chunks {
            let (first, last) = (&chunk[0], &chunk[chunk.len() - 1]);
            let range = HashRange::new(first.range.first.max(range.first), last.range.last.min(range.last));
            let ranks: Vec<Rank> = first.replicas.iter().map(|node_id| get_rank(*node_id)).collect();
            let best_rank = ranks.iter().min().filter(|rank| **rank != Rank::Excluded).ok_or(range)?;
            let best_replicas = first.replicas.iter().zip(&ranks).filter(|(_, rank)| *rank == best_rank);
            let mut node_ids: Vec<NodeId> = best_replicas.map(|(node_id, _)| *node_id).collect();
            node_ids.sort_unstable();
            let create_replica = |node_id| Replica {
                node_id,
                preference_cost: get_preference_cost(first, node_id),
                fraction: 0.0,
                nominal_fraction: 0.0,
            };
            let replicas = node_ids.into_iter().map(create_replica).collect();
            segments.push(Segment { range, replicas, has_heavy_user: is_heavy(first.range) });
        }
    }
    Ok(segments)
}

/// Returns a number from 0 to 1. The lower it is, the likelier `node_id` scans `partition`.
fn get_preference_cost(partition: &Partition, node_id: NodeId) -> f64 {
    xxh3_64_with_seed(&node_id.0.to_le_bytes(), partition.range.first) as f64 / u64::MAX as f64
}

/// Returns the partitions of `node_id` that prefer it to another of their replicas. If every node caches those, each
/// partition is cached twice, so any scan can be taken over.
pub fn list_preferred_ranges(placement: &Placement, node_id: NodeId) -> Vec<HashRange> {
    let is_preferred = |partition: &&Partition| {
        let is_costlier =
            |other: &NodeId| get_preference_cost(partition, *other) > get_preference_cost(partition, node_id);
        partition.replicas.contains(&node_id) && partition.replicas.iter().any(is_costlier)
    };
    placement.partitions.iter().filter(is_preferred).map(|partition| partition.range).collect()
}

/// Returns the whole segments that intersect `share`. When speeds change, its ends move within those.
pub fn list_segment_ranges(placement: &Placement, share: &[HashRange]) -> Vec<HashRange> {
    let segments = list_segments(placement, &[HashRange::FULL], |_| Rank::Healthy).unwrap_or_default();
    let ranges = segments.iter().map(|segment| segment.range);
    ranges.filter(|range| share.iter().any(|part| part.intersect(*range).is_some())).collect()
}

/// Sets the fractions, by levelling the scan times of each segment's replicas in turn. See [`MOVEMENT_WEIGHT`] for
/// `movement_weight`.
fn level_segments(segments: &mut [Segment], get_speed: impl Fn(NodeId) -> f64, movement_weight: f64) {
    let node_ids: BTreeSet<NodeId> =
        segments.iter().flat_map(|segment| &segment.replicas).map(|replica| replica.node_id).collect();
    let node_ids = Vec::from_iter(node_ids);
    let speeds: Vec<f64> = node_ids.iter().map(|node_id| get_speed(*node_id)).collect();
    let list_indexes = |segment: &Segment| {
        Vec::from_iter(
            segment.replicas.iter().map(|replica| node_ids.partition_point(|other| *other < replica.node_id)),
        )
    };
    let node_indexes: Vec<Vec<usize>> = segments.iter().map(list_indexes).collect();
    // In this unit, the mean scan time is 1.
    let work_per_hash =
        speeds.iter().sum::<f64>() / segments.iter().map(|segment| segment.range.width() as f64).sum::<f64>();
    let movement_cost = movement_weight * speeds.len() as f64 / speeds.iter().sum::<f64>();
    let mut scan_times = vec![0.0; node_ids.len()];
    for (segment, indexes) in segments.iter_mut().zip(&node_indexes) {
        let speed_sum: f64 = indexes.iter().map(|&index| speeds[index]).sum();
        for (replica, &index) in segment.replicas.iter_mut().zip(indexes) {
            replica.fraction = speeds[index] / speed_sum;
            scan_times[index] += segment.range.width() as f64 * work_per_hash / speed_sum;
        }
    }
    let mut levels = Vec::new();
    for sweep_index in 0..SWEEP_COUNT {
        let (first_weight, last_weight) = PREFERENCE_WEIGHTS;
        let weight =
            first_weight * (last_weight / first_weight).powf(f64::from(sweep_index) / f64::from(SWEEP_COUNT - 1));
        for (segment, indexes) in segments.iter_mut().zip(&node_indexes) {
            let work = segment.range.width() as f64 * work_per_hash;
            levels.clear();
            for (replica, &index) in segment.replicas.iter().zip(indexes) {
                let other_time = scan_times[index] - replica.fraction * work / speeds[index];
                let cost = weight * replica.preference_cost - movement_cost * replica.nominal_fraction * work;
                levels.push((other_time + cost, speeds[index] / (1.0 + movement_cost * speeds[index])));
            }
            let final_level = find_final_level(&levels, work);
            let get_step = |replica: &Replica, (level, speed): &(f64, f64)| {
                (final_level - level).max(0.0) * speed / work - replica.fraction
            };
            let steps = segment
                .replicas
                .iter()
                .zip(&levels)
                .map(|(replica, level)| (replica.fraction, get_step(replica, level)));
            // No fraction may become negative.
            let factor = steps
                .filter(|(_, step)| *step < 0.0)
                .fold(RELAXATION_FACTOR, |factor, (fraction, step)| factor.min(fraction / -step));
            for ((replica, &index), level) in segment.replicas.iter_mut().zip(indexes).zip(&levels) {
                let fraction = (replica.fraction + factor * get_step(replica, level)).max(0.0);
                scan_times[index] += (fraction - replica.fraction) * work / speeds[index];
                replica.fraction = fraction;
            }
            normalize_fractions(&mut segment.replicas);
        }
    }
}

/// Makes the fractions sum to 1, which rounding prevents if the segment is tiny.
fn normalize_fractions(replicas: &mut [Replica]) {
    let (sum, count) = (replicas.iter().map(|replica| replica.fraction).sum::<f64>(), replicas.len() as f64);
    replicas
        .iter_mut()
        .for_each(|replica| replica.fraction = if sum > 0.0 { replica.fraction / sum } else { 1.0 / count });
}

/// Returns the time at which nodes that are free from the given (time, speed) pairs on have done `work` together.
fn find_final_level(levels: &[(f64, f64)], work: f64) -> f64 {
    (0..levels.len()).fold(f64::INFINITY, |final_level, _| {
        let free_nodes = levels.iter().filter(|(level, _)| *level <= final_level);
        let (work_sum, speed_sum) =
            free_nodes.fold((work, 0.0), |sums, (level, speed)| (sums.0 + level * speed, sums.1 + speed));
        final_level.min(work_sum / speed_sum)
    })
}

/// One share for each node, and one for each range with a heavy user.
#[derive(Default)]
struct ShareList {
    ordinary_shares: BTreeMap<NodeId, Share>,
    heavy_shares: Vec<Share>,
}

impl ShareList {
    fn add_range(&mut self, node_id: NodeId, range: HashRange, is_divisible: bool) {
        let empty_share = Share { is_divisible, ..Share::new(node_id, Vec::new()) };
        self.ordinary_shares.entry(node_id).or_insert(empty_share).ranges.push(range);
    }

    fn add_heavy_range(&mut self, node_id: NodeId, range: HashRange) {
        self.heavy_shares.push(Share { has_heavy_user: true, ..Share::new(node_id, vec![range]) });
    }

    fn into_shares(self) -> Vec<Share> {
        let shares = self.heavy_shares.into_iter().chain(self.ordinary_shares.into_values());
        shares.map(|share| Share { ranges: coalesce_ranges(share.ranges), ..share }).collect()
    }
}
