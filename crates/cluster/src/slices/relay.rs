//! Carries log segments from their few holders to the replicas of a large cluster.
//!
//! A prefix of the user hash names a *span*, whose relays are the replicas of the partition in its middle. A relay reads
//! a segment's rows for its whole span once, from a relay of a shorter prefix or at the top from a holder, and cuts them
//! for the nodes below. A node prefers the relay in its own zone, so one slow relay delays one replica per partition.
//!
//! Invariant: a relay asks only relays of a strictly shorter prefix, so requests never form a cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Placement};
use userseq_model::{HashRange, Result};
use userseq_runtime::{NodeId, Request};

use super::{FileKey, Piece, SliceFiles};
use crate::context::Context;

/// Returns, for each key, a piece that covers `range` if the recipient can obtain one from `holders`.
#[derive(Serialize, Deserialize)]
pub(super) struct RelayPieces {
    pub keys: Vec<FileKey>,
    pub holders: BTreeSet<NodeId>,
    pub range: HashRange,
    /// The length of the prefix of `range.first` that names the recipient's span.
    pub prefix_bits: u32,
}

impl Request for RelayPieces {
    const SERVICE: &'static str = "slices.relay_pieces";
    type Response = Result<Vec<Option<Piece>>>;
}

/// The prefix length, the span and the file.
type CacheKey = (u32, HashRange, FileKey);
type SharedFetch = Shared<BoxFuture<'static, Arc<BTreeMap<FileKey, Piece>>>>;

/// The fetches of this relay, finished or not, with their start times.
#[derive(Default)]
pub(super) struct RelayCache(Mutex<BTreeMap<CacheKey, (Instant, SharedFetch)>>);

impl RelayCache {
    pub fn remove_expired(&self, max_age: Duration) {
        self.0.lock().retain(|_, (start_time, _)| start_time.elapsed() < max_age);
    }
}

/// Returns the prefix length of the relays that replicas ask, or 0 if the cluster is small enough to need none.
pub(crate) fn get_relay_prefix_bits(placement: &Placement, fan_out: usize) -> u32 {
    let group_count = placement.list_base_groups().len();
    if group_count <= fan_out { 0 } else { (2 * group_count / fan_out).ilog2() }
}

/// Returns the hashes that share their first `prefix_bits` bits with `hash`.
fn get_prefix_range(hash: u64, prefix_bits: u32) -> HashRange {
    let mask = u64::MAX.checked_shr(prefix_bits).unwrap_or(0);
    HashRange::new(hash & !mask, hash | mask)
}

/// Returns the live relays for `range`, best first, with their prefix length. Levels without one are skipped.
pub(super) fn find_relays(
    context: &Context,
    state: &CatalogState,
    range: HashRange,
    max_prefix_bits: u32,
) -> Option<(Vec<NodeId>, u32)> {
    let get_zone = |node_id: NodeId| state.members.get(&node_id).map(|member| &member.zone);
    (1..=max_prefix_bits).rev().step_by(context.settings().fan_out.ilog2() as usize).find_map(|prefix_bits| {
        let prefix_range = get_prefix_range(range.first, prefix_bits);
        let middle = prefix_range.first.midpoint(prefix_range.last);
        let partition = state.placement.find_partitions(HashRange::new(middle, middle)).first()?;
        let mut relays: Vec<NodeId> = partition.replicas.iter().copied().filter(|relay| state.is_up(*relay)).collect();
        let own_id = context.node_id();
        relays.sort_by_cached_key(|&relay| {
            (context.is_suspected(relay), get_zone(relay) != get_zone(own_id), relay.0 ^ own_id.0)
        });
        (!relays.is_empty()).then_some((relays, prefix_bits))
    })
}

impl SliceFiles {
    pub(super) async fn relay_pieces(self: Arc<Self>, request: RelayPieces) -> Result<Vec<Option<Piece>>> {
        self.context.catalog.check_ready()?;
        let span = self.find_span(&request);
        let mut pieces = Vec::new();
        for (key, fetch) in request.keys.iter().zip(self.join_or_start_fetches(&request, span)) {
            let piece = fetch.await.get(key).cloned();
            if piece.is_none() {
                self.relay_cache.0.lock().remove(&(request.prefix_bits, span, *key));
            }
            pieces.push(piece);
        }
        let RelayPieces { keys, holders, range, prefix_bits } = request;
        // A segment from before the cluster needed relays is stored by partition, so no piece covers the span.
        if pieces.iter().any(Option::is_none) {
            let parent_bits = self.get_parent_prefix_bits(prefix_bits);
            let mut pieces = self.fetch_remote(holders, keys.iter().copied().collect(), range, parent_bits).await;
            return Ok(keys.iter().map(|key| pieces.remove(key)).collect());
        }
        Ok(self.narrow_pieces(pieces, range, 0).await)
    }

    /// A span extends to the end of its last partition, so that every partition lies within one span.
    fn find_span(&self, request: &RelayPieces) -> HashRange {
        let prefix_range = get_prefix_range(request.range.first, request.prefix_bits);
        let state = self.context.catalog.get_state();
        let last_partition = state.placement.find_partitions(prefix_range).last();
        let last_hash = last_partition.map_or(prefix_range.last, |partition| partition.range.last);
        HashRange::new(prefix_range.first, last_hash.max(request.range.last))
    }

    fn get_parent_prefix_bits(&self, prefix_bits: u32) -> u32 {
        prefix_bits.saturating_sub(self.context.settings().fan_out.ilog2())
    }

    /// Returns a fetch for each key. The keys that have none yet share a new one.
    fn join_or_start_fetches(self: &Arc<Self>, request: &RelayPieces, span: HashRange) -> Vec<SharedFetch> {
        let get_cache_key = |key: &FileKey| (request.prefix_bits, span, *key);
        let mut cache = self.relay_cache.0.lock();
        let new_keys: BTreeSet<FileKey> =
            request.keys.iter().copied().filter(|key| !cache.contains_key(&get_cache_key(key))).collect();
        if !new_keys.is_empty() {
            let (files, holders, keys) = (self.clone(), request.holders.clone(), new_keys.clone());
            let parent_bits = self.get_parent_prefix_bits(request.prefix_bits);
            let fetch = async move { files.fetch_remote(holders, keys, span, parent_bits).await };
            let fetch = self.context.environment().spawn(fetch).map(|pieces| Arc::new(pieces.unwrap_or_default()));
            let entry = (Instant::now(), fetch.boxed().shared());
            cache.extend(new_keys.iter().map(|key| (get_cache_key(key), entry.clone())));
        }
        request.keys.iter().map(|key| cache[&get_cache_key(key)].1.clone()).collect()
    }
}
