//! Estimates the sizes of the partitions from the nodes' reports, and splits those that are too large.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use userseq_model::{HashRange, Sequence};
use userseq_runtime::NodeId;

use super::Inputs;
use crate::leader::progress::find_copy;
use crate::{Commit, LoadStatus, Member, Partition, Placement, REPLICA_COUNT};

/// Each partition of a balanced cluster has imaginary events, so that one with little data is balanced by width: this
/// fraction of `max_partition_event_count`, within the limits.
const BASE_EVENT_FRACTION: f64 = 2e-5;
const BASE_EVENT_LIMITS: (f64, f64) = (250.0, 20_000.0);
/// Sizes are compared only while the live events that some partitions have applied and others lack are at most this share.
const MAX_SKEW_SHARE: f64 = 0.02;
/// A partition is split if it weighs this many times its fair share.
const SPLIT_FACTOR: f64 = 1.5;
/// No partition becomes this many times narrower than the average, since a split cannot divide one heavy user.
const MAX_NARROWING: f64 = 8.0;

/// The weights of the partitions, and the limits that follow from them.
pub(super) struct Sizing {
    /// The fewest replica groups in which every node can appear.
    group_count: usize,
    /// The number of partitions that gives each of those groups `partitions_per_node`.
    pub balanced_count: usize,
    /// The events of each partition, with the imaginary ones.
    pub weights: Vec<f64>,
    pub total_weight: f64,
    /// The imaginary events of all partitions.
    base_count: f64,
    max_event_count: f64,
    min_share: f64,
}

impl Sizing {
    pub fn new(inputs: Inputs, placement: &Placement, members: &[&Member]) -> Self {
        let group_count = count_groups(members);
        let balanced_count = group_count * inputs.config.partitions_per_node;
        let max_event_count = inputs.config.max_partition_event_count as f64;
        let base_count = (BASE_EVENT_FRACTION * max_event_count).clamp(BASE_EVENT_LIMITS.0, BASE_EVENT_LIMITS.1)
            * balanced_count as f64;
        let estimate_weight = |partition: &Partition| {
            estimate_size(inputs, partition).map_or(0.0, |(event_count, _)| event_count)
                + base_count * get_share(partition.range)
        };
        let weights = Vec::from_iter(placement.partitions.iter().map(estimate_weight));
        let total_weight = weights.iter().sum();
        let min_share =
            1.0 / (MAX_NARROWING * f64::max(balanced_count as f64, (total_weight - base_count) / max_event_count));
        Self { group_count, balanced_count, weights, total_weight, base_count, max_event_count, min_share }
    }

    /// Returns whether the partition of `range` and `weight` has too many events, or too large a share of them.
    pub fn is_too_coarse(&self, range: HashRange, weight: f64) -> bool {
        let (share, balanced_count) = (get_share(range), self.balanced_count as f64);
        let is_too_large = weight - self.base_count * share > self.max_event_count
            || (self.group_count > 1 && weight > SPLIT_FACTOR * self.total_weight / balanced_count);
        is_too_large && share / 2.0 >= self.min_share
    }

    /// Sizes are comparable only once every partition has applied the newest load, and about the same live events. Before
    /// that, the first to apply them would look overloaded, and their moves would compete with the replicas that are behind.
    pub fn is_comparable(&self, Inputs { state, reports, .. }: Inputs) -> bool {
        let load_sequences = state.loads.values().filter_map(|load| match load.status {
            LoadStatus::Committed(sequence) => Some(sequence),
            LoadStatus::Open | LoadStatus::Sealed => None,
        });
        let load_sequence = load_sequences.max().unwrap_or(Sequence::ZERO);
        let find_applied_sequence = |partition: &Partition| {
            let copies = partition.replicas.iter().filter_map(|node_id| find_copy(state, reports, partition, *node_id));
            copies.map(|copy| copy.applied_sequence).max()
        };
        let sequences = BTreeSet::from_iter(state.placement.partitions.iter().map(find_applied_sequence));
        let (Some(&Some(first_sequence)), Some(&Some(last_sequence))) = (sequences.first(), sequences.last()) else {
            return false;
        };
        let skew_counts = state.iter_commits(first_sequence, last_sequence).map(|(_, commit)| match commit {
            Commit::Segment(segment) => segment.batches.iter().map(|batch| batch.event_count as f64).sum(),
            Commit::Load(_) | Commit::Deletion(_) | Commit::Gap(_) => 0.0,
        });
        first_sequence >= load_sequence && skew_counts.sum::<f64>() <= MAX_SKEW_SHARE * self.total_weight
    }

    /// Halves the partitions that are too coarse or in `coarse_ranges`. Returns whether it split any.
    pub fn split_partitions(
        &self,
        inputs: Inputs,
        placement: &mut Placement,
        coarse_ranges: &BTreeSet<HashRange>,
    ) -> bool {
        let Inputs { state, reports, .. } = inputs;
        let needs_split = |partition: &Partition, weight: f64| {
            let has_exact_copy = |node_id: &NodeId| {
                find_copy(state, reports, partition, *node_id).is_some_and(|copy| copy.range == partition.range)
            };
            (self.is_too_coarse(partition.range, weight) || coarse_ranges.contains(&partition.range))
                && partition.incoming.is_empty()
                && partition.replicas.iter().filter(|node_id| state.is_up(**node_id)).all(has_exact_copy)
        };
        let cut = |(partition, weight): (Partition, &f64)| {
            let part_count = if needs_split(&partition, *weight) { 2 } else { 1 };
            partition.range.split(part_count).map(move |range| Partition { range, ..partition.clone() })
        };
        placement.partitions =
            std::mem::take(&mut placement.partitions).into_iter().zip(&self.weights).flat_map(cut).collect();
        placement.partitions.len() > self.weights.len()
    }
}

/// Returns the fewest groups in which every node can appear, given how many of one zone or machine fit in a group.
pub(super) fn count_groups(members: &[&Member]) -> usize {
    let count_for = |get_domain: fn(&Member) -> &String| {
        let mut sizes: BTreeMap<&String, usize> = BTreeMap::new();
        members.iter().for_each(|member| *sizes.entry(get_domain(member)).or_default() += 1);
        sizes.values().max().map_or(0, |size| size.div_ceil(REPLICA_COUNT.div_ceil(sizes.len())))
    };
    if members.len() <= REPLICA_COUNT {
        return 1;
    }
    members.len().div_ceil(REPLICA_COUNT).max(count_for(|member| &member.zone)).max(count_for(|member| &member.machine))
}

pub(super) fn get_share(range: HashRange) -> f64 {
    range.width() as f64 / HashRange::FULL.width() as f64
}

/// Estimates the events and the bytes of `partition`; `None` if no replica has reported.
pub(super) fn estimate_size(inputs: Inputs, partition: &Partition) -> Option<(f64, f64)> {
    let copies =
        partition.replicas.iter().filter_map(|node_id| find_copy(inputs.state, inputs.reports, partition, *node_id));
    let copy = copies.max_by_key(|copy| (Reverse(copy.range.width()), copy.event_count))?;
    let share = get_share(partition.range) / get_share(copy.range);
    Some((copy.event_count as f64 * share, copy.byte_count as f64 * share))
}
