//! Which nodes write the log, and how often.
//!
//! Every writer adds segments for the catalog to commit and holders for the replicas to ask. So only a few nodes write,
//! more as the event rate grows, and the more there are, the longer each collects batches for a segment.

use std::collections::BTreeSet;
use std::time::Duration;

use userseq_catalog::{CatalogState, Epoch, REPLICA_COUNT};
use userseq_runtime::NodeId;

use super::{count_events, iter_segments};
use crate::context::Context;
use crate::multicast::get_affinity_rank;

/// The busiest of this many epochs sets the number of writers, so that it does not change with every epoch.
const MEASURED_EPOCH_COUNT: usize = 4;
/// The writers are limited to twice the square root of the node count, but this many are always allowed.
const MIN_WRITER_LIMIT: usize = 12;
/// A zone adds writers only while each gets at least `writer_event_count` divided by this.
const MAX_ZONE_WRITER_FACTOR: u64 = 4;
/// Limits the cluster to about 80 segments a second.
const INTERVAL_PER_WRITER: Duration = Duration::from_millis(12);
/// Every query waits for the busiest node, so the few writers of a large cluster must sync rarely even at a low rate.
const INTERVAL_PER_MEMBER: Duration = Duration::from_millis(3);
const MAX_INTERVAL_FOR_MEMBERS: Duration = Duration::from_millis(150);
const MAX_INTERVAL_FOR_WRITERS: Duration = Duration::from_secs(1);

/// One node's view of the writers.
#[derive(Default)]
pub(super) struct WritePlan {
    /// The writers in this node's zone, then the others, each in this node's order of preference.
    pub writer_ids: Vec<NodeId>,
    /// The number of writers in this node's zone.
    pub local_writer_count: usize,
    /// The shortest time between two group commits of one writer.
    pub group_commit_interval: Duration,
}

impl WritePlan {
    pub fn new(context: &Context, state: &CatalogState) -> Self {
        let (settings, own_id) = (context.settings(), context.node_id());
        let is_remote = |node_id: &NodeId| !context.is_in_own_zone(state, *node_id);
        let (event_count, zone_event_count) = measure_busiest_epoch(state, |node_id| !is_remote(node_id));
        let writer_event_count = settings.writer_event_count.max(1);
        let writer_limit = (4 * state.members.len()).isqrt().max(MIN_WRITER_LIMIT) as u64;
        let writer_count = event_count.div_ceil(writer_event_count).clamp(REPLICA_COUNT as u64, writer_limit);
        // Batches stay in their zone, so one that receives more than its share of the feed needs more of the writers.
        let zone_writer_count = (writer_count * zone_event_count).div_ceil(event_count.max(1));
        let zone_writer_count = zone_writer_count.min(zone_event_count * MAX_ZONE_WRITER_FACTOR / writer_event_count);
        let groups = context.writer_groups.get(state, own_id);
        let candidates = Vec::from_iter(groups.candidate_ids.iter().copied().filter(|node_id| state.is_up(*node_id)));
        let zone_ids = candidates.iter().filter(|node_id| !is_remote(node_id)).take(zone_writer_count as usize);
        let writer_ids: BTreeSet<NodeId> =
            candidates.iter().take(writer_count as usize).chain(zone_ids).copied().collect();
        let mut writer_ids = Vec::from_iter(writer_ids);
        writer_ids.sort_by_cached_key(|node_id| (is_remote(node_id), get_affinity_rank(own_id, *node_id)));
        Self {
            local_writer_count: writer_ids.partition_point(|node_id| !is_remote(node_id)),
            writer_ids,
            group_commit_interval: settings.group_commit_interval.max(get_min_interval(state)),
        }
    }
}

/// Returns the events of the busiest recent epoch, and those of them whose writer satisfies `is_counted`.
fn measure_busiest_epoch(state: &CatalogState, is_counted: impl Fn(&NodeId) -> bool) -> (u64, u64) {
    let measure_epoch = |epoch: &Epoch| {
        iter_segments(state, epoch.previous_sequence, epoch.sequence).fold((0, 0), |(total, counted), segment| {
            let lease = state.leases.get(&segment.id.lease_id);
            let (event_count, is_counted) =
                (count_events(segment), lease.is_some_and(|lease| is_counted(&lease.owner)));
            (total + event_count, if is_counted { counted + event_count } else { counted })
        })
    };
    state.epochs.values().rev().take(MEASURED_EPOCH_COUNT).map(measure_epoch).max().unwrap_or_default()
}

/// Counts the leases that committed in the last epoch, since a node that reaches no writer writes for itself.
fn get_min_interval(state: &CatalogState) -> Duration {
    let epoch = state.epochs.get(&state.closed_sequence).into_iter();
    let segments = epoch.flat_map(|epoch| iter_segments(state, epoch.previous_sequence, epoch.sequence));
    let writer_count = BTreeSet::from_iter(segments.map(|segment| segment.id.lease_id)).len();
    let for_writers =
        (INTERVAL_PER_WRITER * writer_count.saturating_sub(REPLICA_COUNT) as u32).min(MAX_INTERVAL_FOR_WRITERS);
    for_writers.max((INTERVAL_PER_MEMBER * state.members.len() as u32).min(MAX_INTERVAL_FOR_MEMBERS))
}
