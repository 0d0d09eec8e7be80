//! What the nodes' reports justify: the published snapshot and the log floor.

use std::time::Duration;

use userseq_runtime::NodeId;

use crate::tree::ReportTable;
use crate::{
    AdvanceLogFloor, CatalogConfig, CatalogState, Lifecycle, Partition, REPLICA_COUNT, RangeProgress, Sequence,
};

/// Returns the report of `node_id` on `partition`, if the node is up and has a complete copy.
pub(super) fn find_copy<'a>(
    state: &CatalogState,
    reports: &'a ReportTable,
    partition: &Partition,
    node_id: NodeId,
) -> Option<&'a RangeProgress> {
    let progress = reports.get_progress(state, node_id)?;
    // An older report may describe a copy that the node has released since.
    let predates_move = partition
        .incoming
        .iter()
        .any(|incoming| incoming.target == node_id && progress.placement_version < incoming.start_version);
    let predates_override =
        state.get_last_override().is_some_and(|last| progress.placement_version < last.placement_version);
    progress.find_range(partition.range).filter(|range| !range.is_recovering && !predates_move && !predates_override)
}

/// Returns whether `node_id` is no longer expected to return after being down for `delay`.
pub(super) fn is_lost(state: &CatalogState, node_id: NodeId, delay: Duration) -> bool {
    state.members.get(&node_id).is_none_or(|member| match state.get_lifecycle(member) {
        Lifecycle::Active => member.down_since.is_some_and(|down_since| state.clock >= down_since + delay),
        Lifecycle::Draining => !member.is_up(),
        Lifecycle::Removed | Lifecycle::Replaced => true,
    })
}

/// Returns the highest sequence that a majority of every partition's replicas has applied, if that includes a new epoch.
///
/// The search starts at the partition `lagging_index`, and leaves it at the first that is behind. Repeated calls thus
/// read each partition about twice per epoch, however many reports arrive.
pub(super) fn find_publishable_sequence(
    state: &CatalogState,
    reports: &ReportTable,
    lagging_index: &mut usize,
) -> Option<Sequence> {
    let next_sequence = state.iter_epochs(state.published.sequence).next()?.sequence;
    let find_majority_sequence = |partition: &Partition| {
        let get_applied = |node_id: &NodeId| {
            find_copy(state, reports, partition, *node_id).map_or(Sequence::ZERO, |copy| copy.applied_sequence)
        };
        let mut sequences: Vec<Sequence> = partition.replicas.iter().map(get_applied).collect();
        sequences.sort_unstable();
        // A surplus replica does not raise the number that must have applied.
        sequences[sequences.len() - 1 - sequences.len().min(REPLICA_COUNT) / 2]
    };
    let (partitions, mut lowest_sequence) = (&state.placement.partitions, state.closed_sequence);
    for _ in 0..partitions.len() {
        *lagging_index %= partitions.len();
        lowest_sequence = lowest_sequence.min(find_majority_sequence(&partitions[*lagging_index]));
        if lowest_sequence < next_sequence {
            return None;
        }
        *lagging_index += 1;
    }
    Some(lowest_sequence)
}

/// Raises the floor to what every partition has flushed. Every replica and move target holds it until it is lost, so
/// that it can catch up from the log; the remaining replicas must be enough copies.
pub(super) fn plan_log_floor(
    state: &CatalogState,
    reports: &ReportTable,
    config: &CatalogConfig,
) -> Option<AdvanceLogFloor> {
    let min_copy_count = state.get_min_copy_count();
    let mut sequence = state.published.sequence;
    for partition in &state.placement.partitions {
        let is_expected = |node_id: &NodeId| !is_lost(state, *node_id, config.repair_delay);
        if sequence <= state.log_floor
            || partition.replicas.iter().copied().filter(is_expected).count() < min_copy_count
        {
            return None;
        }
        for node_id in partition.iter_nodes().filter(is_expected) {
            sequence = sequence.min(find_copy(state, reports, partition, node_id)?.durable_sequence);
        }
    }
    let (placement_version, member_version) = (state.placement.version, state.member_version);
    state.find_epoch_at_most(sequence).map(|_| AdvanceLogFloor { sequence, placement_version, member_version })
}
