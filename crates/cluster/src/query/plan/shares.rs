//! Divides hash ranges among their replicas, so that all nodes take about equally long to scan their shares.
//!
//! Invariant: the shares tile the requested ranges, and each lies in partitions that its node replicates. They depend
//! only on the inputs, so every node can compute them.
//!
//! Each store that a scan touches has a fixed cost. So every partition ranks its replicas by a pseudo-random
//! preference cost, which gives most partitions to one replica as a whole.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use userseq_catalog::Placement;
use userseq_model::{HashRange, coalesce_ranges, subtract_ranges};
use userseq_runtime::NodeId;

use super::segments::{ALL_CELLS, CELL_COUNT, Rank, Segment, list_segments};

/// The weight of the preference costs in the first and the last sweep, as a fraction of the mean scan time. A high weight
/// empties the dispreferred parts quickly, and a low one lets the scan times differ little.
const PREFERENCE_WEIGHTS: (f64, f64) = (0.5, 0.02);
/// Each step moves this many times the work that would level its segment (successive over-relaxation). Plain steps need
/// ten times as many sweeps.
const RELAXATION_FACTOR: f64 = 1.8;
const SWEEP_COUNT: i32 = 60;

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

/// Gives the replicas of `ranges` equal shares, as far as the placement allows. The error is a range whose replicas are
/// all excluded.
pub fn divide_ranges(
    placement: &Placement,
    ranges: &[HashRange],
    get_rank: impl Fn(NodeId) -> Rank,
) -> Result<Vec<Share>, HashRange> {
    let mut segments = list_segments(placement, ranges, get_rank)?;
    assign_cells(&mut segments, |_| 1.0);
    Ok(create_shares(&segments))
}

/// Returns `shares`, with temporary ones for the ranges that their nodes no longer store. No rank may be
/// [`Rank::Excluded`].
pub fn reassign_moved_ranges(placement: &Placement, shares: &[Share], get_rank: impl Fn(NodeId) -> Rank) -> Vec<Share> {
    let (mut current_shares, mut moved_ranges) = (Vec::new(), Vec::new());
    for share in shares {
        let partitions = share.ranges.iter().flat_map(|range| placement.find_partitions(*range));
        let lost_partitions = partitions.filter(|partition| !partition.replicas.contains(&share.node_id));
        let ranges = subtract_ranges(&share.ranges, &Vec::from_iter(lost_partitions.map(|partition| partition.range)));
        moved_ranges.extend(subtract_ranges(&share.ranges, &ranges));
        current_shares.extend((!ranges.is_empty()).then(|| Share { ranges, ..share.clone() }));
    }
    let new_shares =
        divide_ranges(placement, &coalesce_ranges(moved_ranges), get_rank).expect("no replica is excluded");
    current_shares.extend(new_shares.into_iter().map(|share| Share { is_temporary: true, ..share }));
    current_shares
}

/// Gives the replicas of `segments` cells in proportion to their speeds, except where there is a heavy user.
pub(super) fn assign_cells(segments: &mut [Segment], get_speed: impl Fn(NodeId) -> f64) {
    let mut segments = Vec::from_iter(segments.iter_mut().filter(|segment| !segment.has_heavy_user));
    let fractions = level_segments(&segments, get_speed);
    for (segment, fractions) in segments.iter_mut().zip(fractions) {
        let mut replicas = Vec::from_iter(segment.replicas.iter_mut().zip(fractions));
        // The replica with the most cells gets those that the others leave.
        replicas.sort_by(|(_, left), (_, right)| left.total_cmp(right));
        let (mut free_cells, mut fraction_sum) = (ALL_CELLS, 0.0);
        for (replica, fraction) in replicas {
            fraction_sum += fraction;
            let total_count = (fraction_sum * f64::from(CELL_COUNT)).round() as u32;
            replica.cells = replica.choose_cells(free_cells, total_count - (CELL_COUNT - free_cells.count_ones()));
            free_cells &= !replica.cells;
        }
    }
}

pub(super) fn create_shares(segments: &[Segment]) -> Vec<Share> {
    let mut shares = ShareList::default();
    for segment in segments {
        if segment.has_heavy_user {
            shares.add_heavy_range(segment.replicas[0].node_id, segment.range);
        }
        for replica in &segment.replicas {
            segment
                .list_ranges(replica.cells)
                .into_iter()
                .for_each(|range| shares.add_range(replica.node_id, range, true));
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

/// Returns the fraction of each segment that each of its replicas scans, by levelling their scan times in turn.
fn level_segments(segments: &[&mut Segment], get_speed: impl Fn(NodeId) -> f64) -> Vec<Vec<f64>> {
    let (node_ids, node_indexes) = index_nodes(segments.iter().map(|segment| &**segment));
    let speeds: Vec<f64> = node_ids.iter().map(|node_id| get_speed(*node_id)).collect();
    // In this unit, the mean scan time is 1.
    let work_per_hash =
        speeds.iter().sum::<f64>() / segments.iter().map(|segment| segment.range.width() as f64).sum::<f64>();
    let (mut scan_times, mut all_fractions) = (vec![0.0; node_ids.len()], Vec::new());
    for (segment, indexes) in segments.iter().zip(&node_indexes) {
        let speed_sum: f64 = indexes.iter().map(|&index| speeds[index]).sum();
        all_fractions.push(Vec::from_iter(indexes.iter().map(|&index| speeds[index] / speed_sum)));
        indexes.iter().for_each(|&index| scan_times[index] += segment.range.width() as f64 * work_per_hash / speed_sum);
    }
    let mut levels = Vec::new();
    for sweep_index in 0..SWEEP_COUNT {
        let (first_weight, last_weight) = PREFERENCE_WEIGHTS;
        let weight =
            first_weight * (last_weight / first_weight).powf(f64::from(sweep_index) / f64::from(SWEEP_COUNT - 1));
        for ((segment, indexes), fractions) in segments.iter().zip(&node_indexes).zip(&mut all_fractions) {
            let work = segment.range.width() as f64 * work_per_hash;
            levels.clear();
            for ((replica, &index), fraction) in segment.replicas.iter().zip(indexes).zip(&*fractions) {
                let other_time = scan_times[index] - fraction * work / speeds[index];
                levels.push((other_time + weight * replica.preference_cost, speeds[index]));
            }
            let final_level = find_final_level(&levels, work);
            let get_step =
                |fraction: f64, (level, speed): &(f64, f64)| (final_level - level).max(0.0) * speed / work - fraction;
            let steps = fractions.iter().zip(&levels).map(|(fraction, level)| (*fraction, get_step(*fraction, level)));
            // No fraction may become negative.
            let factor = steps
                .filter(|(_, step)| *step < 0.0)
                .fold(RELAXATION_FACTOR, |factor, (fraction, step)| factor.min(fraction / -step));
            for ((fraction, &index), level) in fractions.iter_mut().zip(indexes).zip(&levels) {
                let new_fraction = (*fraction + factor * get_step(*fraction, level)).max(0.0);
                scan_times[index] += (new_fraction - *fraction) * work / speeds[index];
                *fraction = new_fraction;
            }
            normalize_fractions(fractions);
        }
    }
    all_fractions
}

/// Returns the ascending ids of the replicas of `segments`, and for each segment the indexes of its replicas in those.
pub(super) fn index_nodes<'a>(segments: impl Iterator<Item = &'a Segment> + Clone) -> (Vec<NodeId>, Vec<Vec<usize>>) {
    let replicas = segments.clone().flat_map(|segment| &segment.replicas);
    let node_ids = Vec::from_iter(BTreeSet::from_iter(replicas.map(|replica| replica.node_id)));
    let list_indexes = |segment: &Segment| {
        Vec::from_iter(
            segment.replicas.iter().map(|replica| node_ids.partition_point(|other| *other < replica.node_id)),
        )
    };
    let node_indexes = segments.map(list_indexes).collect();
    (node_ids, node_indexes)
}

/// Makes the fractions sum to 1, which rounding prevents if the segment is tiny.
fn normalize_fractions(fractions: &mut [f64]) {
    let (sum, count) = (fractions.iter().sum::<f64>(), fractions.len() as f64);
    fractions.iter_mut().for_each(|fraction| *fraction = if sum > 0.0 { *fraction / sum } else { 1.0 / count });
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
