//! The operator's way out when every copy of some data is gone: record the loss and continue without it.
//!
//! Invariants:
//! - Nothing is recorded as lost that a replica has. One that lacks what another has applied copies that one.
//! - The replicas are asked before any node is removed, so that a refusal leaves the lost nodes free to return.
//! - A loss never includes a deletion. Every readable snapshot lacks the events that its commits have deleted, and no
//!   deletion removes an event that was committed after it or after its base, unless the time to live has passed.
//!
//! | Commit that the best copy lacks | Above the log floor | At or below it |
//! |---|---|---|
//! | Live batch, load or table | Applied, or lost if its files are | Lost |
//! | Replacement | It deletes from its base, even if its rows are lost | The command refuses |
//! | Erasure, or deletion by time or matcher | Applied | The command refuses |
//! | Expiry under the current time to live | Applied | Committed again before the loss |
//! | Drop of a dataset or table | The catalog has no such dataset | The same |

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{
    AbandonNodes, AbandonSegments, AbortLoad, CatalogState, ChangePlacement, DatasetId, DeleteEvents, DeletionKind,
    DrainMember, IdempotencyKey, LoadStatus, LostCommits, LostInterval, RecordLosses, SegmentId, Sequence,
};
use userseq_model::{DeletionFilter, Error, ErrorCode, HashRange, Result, Timestamp};
use userseq_runtime::{NodeId, Peer, Request};

use crate::Node;
use crate::context::Context;
use crate::error::ClusterError;
use crate::multicast::{Multicast, Outcomes, call_nodes, call_targets};

/// What one range of one dataset lacks and cannot obtain from the log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Deficit {
    /// Empty if the replica lacks nothing.
    pub losses: Vec<LostCommits>,
    /// Why the replica must not continue from its store.
    pub obstacle: Option<String>,
}

impl Deficit {
    pub fn new(interval: Option<LostInterval>, sequences: Vec<Sequence>) -> Self {
        let single_commits = (!sequences.is_empty()).then_some(LostCommits::Only(sequences));
        Self { losses: interval.map(LostCommits::Interval).into_iter().chain(single_commits).collect(), obstacle: None }
    }

    /// Orders deficits by their number of commits. Among equal ones, the newest source may still have some of those.
    pub fn get_rank(&self) -> impl Ord + use<> {
        let count_commits = |commits: &LostCommits| match commits {
            LostCommits::Only(sequences) => sequences.len() as u64,
            LostCommits::Interval(interval) => interval.through.0 - interval.after.0,
            LostCommits::All => u64::MAX,
        };
        let commit_count: u64 = self.losses.iter().map(count_commits).sum();
        (!self.losses.is_empty(), commit_count, Reverse(self.find_source_sequence()), self.obstacle.is_some())
    }

    fn find_source_sequence(&self) -> Option<Sequence> {
        self.losses.iter().find_map(|commits| match commits {
            LostCommits::Interval(interval) => interval.source.map(|(_, sequence)| sequence),
            LostCommits::Only(_) | LostCommits::All => None,
        })
    }

    /// Returns those of `unassigned_stores` that may have events which recording this deficit for `range` would give up.
    fn iter_better_stores<'a>(
        &self,
        dataset_id: DatasetId,
        range: HashRange,
        unassigned_stores: &'a [UnassignedStore],
    ) -> impl Iterator<Item = &'a UnassignedStore> {
        unassigned_stores
            .iter()
            .filter(move |store| store.intersects(dataset_id, range) && self.may_be_reduced_by(store))
    }

    fn may_be_reduced_by(&self, store: &UnassignedStore) -> bool {
        let Some(sequence) = store.sequence else {
            return !self.losses.is_empty() && self.find_source_sequence().is_none();
        };
        self.losses.iter().any(|commits| match commits {
            LostCommits::Only(sequences) => sequences.first().is_some_and(|first| *first <= sequence),
            LostCommits::Interval(interval) => interval.after < sequence.min(interval.through),
            LostCommits::All => true,
        })
    }

    /// Fails if recording this deficit for `range` would delete an intact store that has more.
    fn check_obstacles(
        &self,
        dataset_id: DatasetId,
        range: HashRange,
        unassigned_stores: &[UnassignedStore],
    ) -> Result<()> {
        let obstacle = self.obstacle.clone().or_else(|| {
            let store = self.iter_better_stores(dataset_id, range, unassigned_stores).next()?;
            let remedy = ". To keep them, wait until one of these has copied it, or move it into the `replicas` \
                          directory of one and restart that node";
            let (directory, remedy) = (&store.directory, if store.range.covers(range) { remedy } else { "" });
            Some(format!("{directory} has events of hash range {range} that its replicas lack{remedy}"))
        });
        obstacle.map_or(Ok(()), |obstacle| {
            let message = format!(
                "no loss is recorded: {obstacle}. To give up its events, stop its node, remove that directory and start \
                 the node. Then repeat the command"
            );
            Err(Error::new(ErrorCode::Conflict, message))
        })
    }
}

/// A store with events of a partition that is not assigned to its node, or of a lost history.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnassignedStore {
    pub dataset_id: DatasetId,
    pub range: HashRange,
    /// Its directory and node.
    pub directory: String,
    /// Its applied sequence, if it has the catalog's history.
    pub sequence: Option<Sequence>,
    /// Why no replica must continue from it, if that is known.
    pub obstacle: Option<String>,
}

impl UnassignedStore {
    fn intersects(&self, dataset_id: DatasetId, range: HashRange) -> bool {
        self.dataset_id == dataset_id && self.range.intersect(range).is_some()
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DeficitReport {
    pub deficits: Vec<(DatasetId, HashRange, Deficit)>,
    pub unassigned_stores: Vec<UnassignedStore>,
}

/// Verifies the recipient's copies of segments, and returns those that are damaged or missing.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListUnreadableSegments {
    pub segment_ids: Vec<SegmentId>,
}

impl Request for ListUnreadableSegments {
    const SERVICE: &'static str = "slices.list_unreadable";
    type Response = Result<Vec<SegmentId>>;
}

impl Multicast for ListUnreadableSegments {
    const RELAY_SERVICE: &'static str = "slices.list_unreadable.relay";
    type Output = Vec<SegmentId>;

    fn get_timeout(context: &Context, _: NodeId) -> Duration {
        context.settings().bulk_rpc_timeout
    }
}

/// Flushes each of the recipient's replicas and returns its deficit, which may be empty.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListDeficits {
    /// The recipient first waits for this placement, which follows [`AbandonNodes`] unless `is_preview` is set.
    pub placement_version: u64,
    /// Whether the lost nodes are still members. Every commit above the log floor then counts as obtainable.
    pub is_preview: bool,
}

impl Request for ListDeficits {
    const SERVICE: &'static str = "replica.list_deficits";
    type Response = Result<DeficitReport>;
}

impl Multicast for ListDeficits {
    const RELAY_SERVICE: &'static str = "replica.list_deficits.relay";
    type Output = DeficitReport;

    fn get_timeout(context: &Context, _: NodeId) -> Duration {
        context.settings().bulk_rpc_timeout
    }
}

impl Node {
    /// Removes the members with the ids or addresses `lost_nodes`, which must be exactly those that are down, and
    /// records as lost whatever no other node has. Safe to repeat, and must be repeated after a retryable error.
    pub async fn abandon_data(&self, lost_nodes: &[String]) -> Result<()> {
        let catalog = self.catalog();
        let state = catalog.read_linearizable().await?;
        let node_ids = lost_nodes.iter().map(|name| state.resolve_node_name(name)).collect::<Result<Vec<_>>>()?;
        let (lost_peers, other_peers): (Vec<_>, Vec<_>) =
            state.iter_displaced_peers().partition(|peer| node_ids.contains(&peer.id));
        if let Some(Peer { id, address }) = other_peers.into_iter().find(|peer| state.refers_to(peer.id)) {
            let message = format!("node {id}, formerly at {address}, is down; start it or name its id as lost");
            return Err(Error::invalid_request(message));
        }
        let command = AbandonNodes { node_ids };
        command.check_members(&state)?;
        Assessment::collect(&self.context, true).await?.check_obstacles()?;
        let member_version = catalog.propose(command).await?;
        for peer in lost_peers {
            catalog.propose(DrainMember { node_id: peer.id }).await?;
        }
        tracing::warn!(?lost_nodes, "the operator abandons the data that no running node has");
        let segment_ids = find_unreadable_segments(&self.context).await?;
        let member_version = catalog.propose(AbandonSegments { member_version, segment_ids }).await?;
        let assessment = Assessment::collect(&self.context, false).await?;
        assessment.check_obstacles()?;
        let (losses, state) = (assessment.list_losses(), assessment.state);
        // A store that skips an interval may lack the base of a replacement.
        let skips_interval = |dataset_id| {
            losses.iter().any(|(id, _, commits)| *id == dataset_id && matches!(commits, LostCommits::Interval(_)))
        };
        for load in state.loads.values().filter(|load| !matches!(load.status, LoadStatus::Committed(_))) {
            if state.find_replacement(load.id).is_some() && skips_interval(load.dataset_id) {
                catalog.propose(AbortLoad { load_id: load.id }).await?;
            }
        }
        for (dataset_id, cutoff) in find_skipped_expiries(&state, &losses)? {
            let key = IdempotencyKey::hash_request(&(member_version, dataset_id, cutoff));
            catalog.propose(DeleteEvents { dataset_id, filter: Arc::new(DeletionFilter::Before(cutoff)), key }).await?;
        }
        catalog.propose(RecordLosses { member_version, losses: losses.clone() }).await?;
        for (dataset_id, range, commits) in losses {
            tracing::error!(%dataset_id, %range, ?commits, "acknowledged events are recorded as lost");
        }
        Ok(())
    }
}

/// Returns the greatest cutoff of each dataset's expiries that an old copy skips with an interval of `losses`.
fn find_skipped_expiries(
    state: &CatalogState,
    losses: &[(DatasetId, HashRange, LostCommits)],
) -> Result<BTreeMap<DatasetId, Timestamp>> {
    let mut cutoffs = BTreeMap::new();
    for (dataset_id, _, commits) in losses {
        let &LostCommits::Interval(LostInterval { after, through, source: Some(_) }) = commits else { continue };
        let dataset = state.get_dataset_by_id(*dataset_id)?;
        if state.find_deleted_sequence(dataset, through) <= after {
            continue;
        }
        let deletions = state.deletions.range(after.next()..).take_while(|(sequence, _)| **sequence <= through);
        for (_, deletion) in deletions.filter(|(_, deletion)| deletion.dataset_id == dataset.id) {
            let DeletionKind::Expiry(cutoff) = deletion.kind else { continue };
            if !dataset.expiry.will_repeat(cutoff) {
                let message = format!("the time to live of dataset {:?} has changed; repeat the command", dataset.name);
                return Err(Error::new(ErrorCode::Conflict, message));
            }
            cutoffs.entry(dataset.id).and_modify(|greatest| *greatest = cutoff.max(*greatest)).or_insert(cutoff);
        }
    }
    Ok(cutoffs)
}

/// Returns the segments of which every holder has verified that it has no intact copy.
async fn find_unreadable_segments(context: &Context) -> Result<Vec<SegmentId>> {
    let state = context.catalog.get_state();
    let mut held_segments: BTreeMap<NodeId, Vec<SegmentId>> = BTreeMap::new();
    for segment in state.segments.values() {
        segment.holders.iter().for_each(|holder| held_segments.entry(*holder).or_default().push(segment.id));
    }
    let create_request = |(node_id, segment_ids)| (node_id, Arc::new(ListUnreadableSegments { segment_ids }));
    let requests = Vec::from_iter(held_segments.into_iter().map(create_request));
    let mut unreadable_copies = BTreeSet::new();
    for (node_id, segment_ids) in call_targets(context, &requests).await {
        unreadable_copies.extend(segment_ids?.into_iter().map(|segment_id| (segment_id, node_id)));
    }
    let segments = state.segments.values();
    let segments = segments
        .filter(|segment| segment.holders.iter().all(|holder| unreadable_copies.contains(&(segment.id, *holder))));
    Ok(segments.map(|segment| segment.id).collect())
}

/// What the nodes that are up have reported.
struct Assessment {
    state: Arc<CatalogState>,
    /// The smallest deficit of each dataset and partition, in that order.
    deficits: Vec<(DatasetId, HashRange, Deficit)>,
    unassigned_stores: Vec<UnassignedStore>,
}

impl Assessment {
    /// Asks every node that is up, and waits for the replicas to copy the unassigned stores that have more. If one has
    /// only a part of a partition, it first splits that partition. See [`ListDeficits::is_preview`].
    async fn collect(context: &Context, is_preview: bool) -> Result<Self> {
        let mut copy_deadline = None;
        loop {
            let state = context.catalog.get_state();
            let request = ListDeficits { placement_version: state.placement.version, is_preview };
            let node_ids = state.members.keys().copied().filter(|node_id| state.is_up(*node_id)).collect();
            let reports = call_nodes(context, node_ids, request).await;
            // Read afterwards, so that no reported range is narrower than a partition.
            let assessment = Self::from_reports(context.catalog.read_linearizable().await?, reports, is_preview)?;
            let ranges = Vec::from_iter(assessment.iter_better_stores().map(|store| store.range));
            let next_deadline = Instant::now() + context.settings().bulk_rpc_timeout;
            if !is_preview && assessment.iter_better_stores().any(|store| store.sequence.is_some()) {
                copy_deadline.get_or_insert(next_deadline);
            }
            if let Some(command) = ChangePlacement::split_partitions(&assessment.state, &ranges) {
                context.catalog.propose(command).await?;
                copy_deadline = Some(next_deadline);
            } else if ranges.is_empty() || copy_deadline.is_none_or(|deadline| Instant::now() >= deadline) {
                return Ok(assessment);
            } else {
                tokio::time::sleep(context.settings().rpc_timeout).await;
            }
        }
    }

    fn from_reports(state: Arc<CatalogState>, reports: Outcomes<ListDeficits>, is_preview: bool) -> Result<Self> {
        let mut reported: BTreeMap<(DatasetId, HashRange), BTreeMap<NodeId, Deficit>> = BTreeMap::new();
        let mut unassigned_stores = Vec::new();
        for (node_id, report) in reports {
            let report = report?;
            unassigned_stores.extend(report.unassigned_stores);
            for (dataset_id, range, deficit) in report.deficits {
                for partition in state.placement.find_partitions(range) {
                    reported.entry((dataset_id, partition.range)).or_default().insert(node_id, deficit.clone());
                }
            }
        }
        let mut deficits = Vec::new();
        for dataset in state.datasets.values() {
            for partition in &state.placement.partitions {
                let by_node = reported.remove(&(dataset.id, partition.range)).unwrap_or_default();
                let mut replicas = partition.replicas.iter().filter(|node_id| !is_preview || state.is_up(**node_id));
                if !replicas.all(|node_id| by_node.contains_key(node_id)) {
                    let reason = format!("a replica of hash range {} is starting", partition.range);
                    return Err(ClusterError::TooFewNodes(reason).into());
                }
                let mut smallest = by_node.into_values().min_by_key(Deficit::get_rank);
                // The replicas copy such a store only once the lost nodes are removed.
                let is_future_source = |store: &&UnassignedStore| {
                    is_preview
                        && store.sequence.is_some()
                        && store.intersects(dataset.id, partition.range)
                        && smallest.as_ref().is_none_or(|deficit| deficit.may_be_reduced_by(store))
                };
                // The replicas may select any of equal stores.
                let get_rank = |store: &&UnassignedStore| (store.sequence, store.obstacle.is_some());
                if let Some(store) = unassigned_stores.iter().filter(is_future_source).max_by_key(get_rank) {
                    smallest = Some(Deficit { losses: Vec::new(), obstacle: store.obstacle.clone() });
                }
                deficits.extend(smallest.map(|deficit| (dataset.id, partition.range, deficit)));
            }
        }
        Ok(Self { state, deficits, unassigned_stores })
    }

    /// Returns the unassigned stores that may have events which the replicas lack.
    fn iter_better_stores(&self) -> impl Iterator<Item = &UnassignedStore> {
        self.deficits.iter().flat_map(|(id, range, it)| it.iter_better_stores(*id, *range, &self.unassigned_stores))
    }

    fn check_obstacles(&self) -> Result<()> {
        self.deficits.iter().try_for_each(|(id, range, it)| it.check_obstacles(*id, *range, &self.unassigned_stores))
    }

    /// Returns the losses of the deficits. Equal ones of adjacent partitions are joined.
    fn list_losses(&self) -> Vec<(DatasetId, HashRange, LostCommits)> {
        let mut losses: Vec<(DatasetId, HashRange, &Vec<LostCommits>)> = Vec::new();
        for (dataset_id, partition_range, deficit) in &self.deficits {
            match losses.last_mut() {
                Some((id, range, last))
                    if (*id, *last) == (*dataset_id, &deficit.losses) && range.last + 1 == partition_range.first =>
                {
                    range.last = partition_range.last;
                }
                _ => losses.push((*dataset_id, *partition_range, &deficit.losses)),
            }
        }
        losses
            .into_iter()
            .flat_map(|(id, range, losses)| losses.iter().map(move |loss| (id, range, loss.clone())))
            .collect()
    }
}

/// Returns the warning that accompanies every read of a dataset that has lost events.
pub fn describe_losses(state: &CatalogState, dataset_id: DatasetId) -> Option<String> {
    let loss = state.iter_effective_losses(dataset_id).next_back()?;
    if loss.is_inherited() {
        let cause = "it was restored from the backup of one in which an operator had abandoned events";
        return Some(format!("the dataset is incomplete: {cause}"));
    }
    let sequence = loss.sequence;
    Some(format!(
        "the dataset is incomplete: an operator abandoned events that were acknowledged before sequence {sequence}; \
         `userseq status` lists them"
    ))
}
