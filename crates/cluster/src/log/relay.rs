//! Carries the newest epochs from the few holders of their segments to the nodes of a large cluster.
//!
//! The Z storing nodes of a zone form √Z *relay groups* of neighbours in hash order. The members of a group divide a
//! step's sets of holders among themselves. Each reads its share for the whole group, and serves every member one
//! merged slice. A node thus sends and serves at most about √Z requests per epoch, and a holder serves √Z more. A small step
//! has fewer relays, since its requests cost more than its rows.
//!
//! Invariant: a relay asks only holders, so requests never form a cycle.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Partition};
use userseq_model::Result;
use userseq_runtime::{Encoding, NodeId, Request};

use super::hedging::Hedging;
use super::parts::{MergedPart, Part, RangeSet, SegmentReference, group_by_holders, is_complete, merge_parts};
use super::sources::{ReadClass, SegmentSources};
use crate::context::Context;

/// The most shares that a relay keeps. The members of a group are at most a few steps apart.
const MAX_CACHED_SHARE_COUNT: usize = 16;
/// A group has one relay for every this many of its bytes of a step, which take a few milliseconds to merge.
const BYTES_PER_RELAY: u64 = 512 << 10;
/// And at least one for every this many sets of holders, each of which takes a request. A low feed has three writers.
const HOLDER_SETS_PER_RELAY: usize = 3;

/// Returns the rows in `ranges` of those `segments` that the recipient can obtain from their holders.
#[derive(Clone, Serialize, Deserialize)]
struct RelaySegments {
    segments: Vec<SegmentReference>,
    ranges: RangeSet,
}

impl Request for RelaySegments {
    const SERVICE: &'static str = "slices.read_segments.relay";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = Result<Vec<MergedPart>>;
}

/// The members of this node's relay group that are up, and the hashes that they store.
#[derive(Default)]
struct RelayGroup {
    version: (u64, u64),
    /// Empty if the zone is small enough to need no relays, or this node stores nothing.
    node_ids: Vec<NodeId>,
    ranges: RangeSet,
    /// The number of groups in the zone.
    group_count: usize,
}

impl RelayGroup {
    fn new(context: &Context, state: &CatalogState) -> Self {
        let (version, partitions) = (get_version(state), &state.placement.partitions);
        let mut seen_ids = BTreeSet::new();
        let node_ids = partitions.iter().flat_map(Partition::iter_nodes).filter(|node_id| seen_ids.insert(*node_id));
        let zone_ids = Vec::from_iter(node_ids.filter(|node_id| context.is_in_own_zone(state, *node_id)));
        let own_index = zone_ids.iter().position(|node_id| *node_id == context.node_id());
        let Some(own_index) = own_index.filter(|_| zone_ids.len() >= context.settings().fan_out) else {
            return Self { version, ..Self::default() };
        };
        let get_group_index = |index: usize| index * zone_ids.len().isqrt() / zone_ids.len();
        let indexes = (0..zone_ids.len()).filter(|&index| get_group_index(index) == get_group_index(own_index));
        let node_ids = Vec::from_iter(indexes.map(|index| zone_ids[index]).filter(|node_id| state.is_up(*node_id)));
        let is_stored = |partition: &&Partition| partition.iter_nodes().any(|node_id| node_ids.contains(&node_id));
        let ranges = partitions.iter().filter(is_stored).map(|partition| partition.range).collect();
        Self { version, node_ids, ranges, group_count: zone_ids.len().isqrt() }
    }

    /// Returns the members that relay a step of `step_bytes` that has `holder_set_count` sets of holders.
    fn list_relays(&self, step_bytes: u64, holder_set_count: usize) -> &[NodeId] {
        let relay_count = step_bytes.div_ceil(BYTES_PER_RELAY * self.group_count as u64) as usize;
        let relay_count = relay_count.max(holder_set_count.div_ceil(HOLDER_SETS_PER_RELAY));
        &self.node_ids[..self.node_ids.len().min(relay_count)]
    }
}

fn get_version(state: &CatalogState) -> (u64, u64) {
    (state.placement.version, state.member_version)
}

/// A read for the whole group, finished or not.
struct Share {
    request: RelaySegments,
    start_time: Instant,
    parts: Shared<BoxFuture<'static, Arc<[Part]>>>,
}

/// Both sides of [`RelaySegments`].
pub(super) struct Relay {
    context: Arc<Context>,
    sources: Arc<SegmentSources>,
    group: Mutex<Arc<RelayGroup>>,
    /// Oldest first.
    shares: Mutex<VecDeque<Arc<Share>>>,
    hedging: Hedging,
}

impl Relay {
    pub fn start(context: &Arc<Context>, sources: Arc<SegmentSources>) -> Arc<Self> {
        let hedging = Hedging::new(context.settings().fallback_delay / 2);
        let (group, shares) = (Mutex::default(), Mutex::default());
        let relay = Arc::new(Self { context: context.clone(), sources, group, shares, hedging });
        context.register(&relay, |relay, request: RelaySegments| async move {
            // Until then this node may not know the holders.
            relay.context.catalog.check_ready()?;
            let parts = relay.read_for_group(&request).await;
            Ok(relay.sources.run_job(ReadClass::Live, move || merge_parts(&parts, request.ranges.as_slice())).await??)
        });
        relay
    }

    /// Like [`SegmentSources::read_parts`] for the `segments` of one step of `step_bytes`, but through the relay group if
    /// there is one.
    pub async fn read_parts(
        self: &Arc<Self>,
        segments: Vec<SegmentReference>,
        step_bytes: u64,
        ranges: &RangeSet,
    ) -> Vec<Part> {
        let group = self.get_group();
        if group.node_ids.is_empty() {
            return self.sources.read_parts(segments, ranges, ReadClass::Live).await;
        }
        let holder_sets = Vec::from_iter(group_by_holders(segments));
        let relay_ids = group.list_relays(step_bytes, holder_sets.len());
        let mut shares = vec![Vec::new(); relay_ids.len()];
        for (index, segments) in holder_sets.into_iter().enumerate() {
            shares[index % relay_ids.len()].extend(segments);
        }
        let shares = relay_ids.iter().zip(shares).filter(|(_, segments)| !segments.is_empty());
        let reads = shares
            .map(|(relay_id, segments)| self.read_share(*relay_id, RelaySegments { segments, ranges: ranges.clone() }));
        join_all(Vec::from_iter(reads)).await.into_iter().flatten().collect()
    }

    pub fn remove_expired_shares(&self) {
        let max_age = self.context.settings().rpc_timeout;
        let is_running = |share: &Share| share.parts.clone().now_or_never().is_none();
        self.shares.lock().retain(|share| share.start_time.elapsed() < max_age || is_running(share));
    }

    fn get_group(&self) -> Arc<RelayGroup> {
        let (state, mut group) = (self.context.catalog.get_state(), self.group.lock());
        if group.version != get_version(&state) {
            *group = Arc::new(RelayGroup::new(&self.context, &state));
        }
        group.clone()
    }

    /// Asks `relay_id`. If it fails or is overdue, this node reads from the holders itself.
    async fn read_share(self: &Arc<Self>, relay_id: NodeId, request: RelaySegments) -> Vec<Part> {
        if relay_id == self.context.node_id() {
            return self.read_for_group(&request).await.to_vec();
        }
        let read_directly = || self.sources.read_parts(request.segments.clone(), &request.ranges, ReadClass::Live);
        if self.context.is_suspected(relay_id) {
            return read_directly().await;
        }
        // The request outlives this call, so that a node that was only slow clears its suspicion.
        let call = self.context.environment().spawn(self.clone().call_relay(relay_id, request.clone()));
        let mut call = call.map(|result| result.ok().flatten());
        tokio::select! {
            biased;
            parts = &mut call => match parts {
                Some(parts) => parts,
                None => read_directly().await,
            },
            () = self.hedging.wait_until_overdue(&self.context, relay_id) => tokio::select! {
                biased;
                Some(parts) = call => parts,
                parts = read_directly() => parts,
            },
        }
    }

    /// Returns the parts if the relay had every segment.
    async fn call_relay(self: Arc<Self>, relay_id: NodeId, request: RelaySegments) -> Option<Vec<Part>> {
        let response = self.hedging.call(&self.context, relay_id, &request).await.ok()?;
        let parts = Vec::from_iter(response.into_iter().map(Part::from));
        is_complete(&parts, request.segments.len()).then_some(parts)
    }

    async fn read_for_group(&self, request: &RelaySegments) -> Arc<[Part]> {
        let share = self.find_or_start_share(request);
        let parts = share.parts.clone().await;
        if !is_complete(&parts, request.segments.len()) {
            self.shares.lock().retain(|other| !Arc::ptr_eq(other, &share));
        }
        parts
    }

    fn find_or_start_share(&self, RelaySegments { segments, ranges }: &RelaySegments) -> Arc<Share> {
        let (group, mut shares) = (self.get_group(), self.shares.lock());
        let is_usable = |share: &&Arc<Share>| {
            share.request.segments == *segments
                && ranges.as_slice().iter().all(|range| share.request.ranges.covers(*range))
        };
        if let Some(share) = shares.iter().rfind(is_usable) {
            return share.clone();
        }
        // The caller's placement may differ from this node's.
        let ranges = group.ranges.as_slice().iter().chain(ranges.as_slice()).copied().collect();
        let request = RelaySegments { segments: segments.clone(), ranges };
        let (sources, RelaySegments { segments, ranges }) = (self.sources.clone(), request.clone());
        let read = async move { sources.read_parts(segments, &ranges, ReadClass::Live).await };
        let parts = self.context.environment().spawn(read).abort_on_drop();
        let parts = parts.map(|parts| parts.unwrap_or_default().into()).boxed().shared();
        let share = Arc::new(Share { request, start_time: Instant::now(), parts });
        if shares.len() == MAX_CACHED_SHARE_COUNT {
            shares.pop_front();
        }
        shares.push_back(share.clone());
        share
    }
}
