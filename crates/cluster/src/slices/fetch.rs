//! Reads one hash range of slice files from whichever nodes have them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, Load, LoadId, LoadPart, Segment};
use userseq_model::{Error, HashRange, Result};
use userseq_runtime::{NodeId, Request};
use userseq_storage::Slice;

use super::relay::{RelayPieces, find_relays, get_relay_prefix_bits};
use super::{FileKey, Piece, SliceFiles, encode_file};
use crate::SliceAddress;
use crate::context::create_unavailable_error;

/// The number of staged slices that one replica copies at a time.
const CONCURRENT_COPY_COUNT: usize = 4;
/// Pieces of this many rows in all are cut without a thread. A relay gets dozens of such requests at once.
const MAX_INLINE_ROW_COUNT: usize = 4096;
/// The number of staged files that one job reads. Live segments wait for a read slot behind such a job.
const STAGED_READ_BATCH_SIZE: usize = 16;

/// Returns, for each key, a piece that covers `range` if the recipient has an intact one.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadPieces {
    keys: Vec<FileKey>,
    range: HashRange,
}

impl Request for ReadPieces {
    const SERVICE: &'static str = "slices.read_pieces";
    type Response = Result<Vec<Option<Piece>>>;
}

/// Why the rows of a slice file cannot be read.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub(crate) enum FetchError {
    /// Every member answered and none has the rows.
    #[error("no node has slice {} of part {}", .0.slice_index, .0.part)]
    Missing(SliceAddress),
    /// A later attempt may succeed.
    #[error(transparent)]
    Failed(#[from] Error),
}

impl SliceFiles {
    pub(super) async fn serve_pieces(self: Arc<Self>, request: ReadPieces) -> Result<Vec<Option<Piece>>> {
        let ReadPieces { keys, range } = request;
        let pieces = self.read_pieces(&keys, range).await;
        Ok(self.narrow_pieces(pieces, range, self.context.settings().min_cut_event_count).await)
    }

    /// Cuts the pieces that have at least `min_row_count` rows to `range`.
    pub(super) async fn narrow_pieces(
        &self,
        pieces: Vec<Option<Piece>>,
        range: HashRange,
        min_row_count: usize,
    ) -> Vec<Option<Piece>> {
        let narrow_piece =
            move |piece: Piece| match piece.slice.as_ref().filter(|slice| slice.row_count() >= min_row_count) {
                Some(slice) if piece.range != range => Piece::cut(slice, range).ok(),
                _ => Some(piece),
            };
        let row_count: usize = pieces.iter().flatten().flat_map(|piece| &piece.slice).map(Slice::row_count).sum();
        let narrow_pieces = move || pieces.into_iter().map(|piece| piece.and_then(narrow_piece)).collect();
        if row_count <= MAX_INLINE_ROW_COUNT {
            return narrow_pieces();
        }
        self.context.environment().run_blocking(narrow_pieces).await
    }

    /// Returns a piece that covers `range` for each of `segments`, normally with one request per set of holders.
    pub async fn fetch_segments(
        self: &Arc<Self>,
        state: &CatalogState,
        segments: &[Arc<Segment>],
        range: HashRange,
    ) -> Result<Vec<Piece>> {
        let keys: Vec<FileKey> = segments.iter().map(|segment| FileKey::Segment(segment.id)).collect();
        let local_pieces = self.read_pieces(&keys, range).await;
        let mut keys_by_holders: BTreeMap<BTreeSet<NodeId>, BTreeSet<FileKey>> = BTreeMap::new();
        for index in (0..segments.len()).filter(|&index| local_pieces[index].is_none()) {
            keys_by_holders.entry(segments[index].holders.iter().copied().collect()).or_default().insert(keys[index]);
        }
        let prefix_bits = get_relay_prefix_bits(&state.placement, self.context.settings().fan_out);
        let fetches =
            keys_by_holders.into_iter().map(|(holders, keys)| self.fetch_remote(holders, keys, range, prefix_bits));
        let mut remote_pieces: BTreeMap<FileKey, Piece> = join_all(fetches).await.into_iter().flatten().collect();
        let pieces = keys.into_iter().zip(local_pieces).map(|(key, local_piece)| {
            let piece = local_piece.or_else(|| remote_pieces.remove(&key));
            piece.ok_or_else(|| create_unavailable_error(format!("no holder returned {key}")))
        });
        pieces.collect()
    }

    /// Asks the relays of at most `max_prefix_bits`, or without any the `holders`, in turn for the pieces that are still
    /// missing. A slow node races with the next one.
    pub(super) async fn fetch_remote(
        self: &Arc<Self>,
        holders: BTreeSet<NodeId>,
        mut missing_keys: BTreeSet<FileKey>,
        range: HashRange,
        max_prefix_bits: u32,
    ) -> BTreeMap<FileKey, Piece> {
        let (sources, prefix_bits) = self.list_sources(&holders, range, max_prefix_bits);
        let (mut sources, mut requests, mut pieces) = (sources.into_iter(), FuturesUnordered::new(), BTreeMap::new());
        while !missing_keys.is_empty() {
            let source = sources.next();
            if let Some(source) = source {
                let keys = missing_keys.iter().copied().collect();
                let request = RelayPieces { keys, holders: holders.clone(), range, prefix_bits };
                // A request outlives this call, so that a node that was only slow clears its suspicion.
                requests.push(self.context.environment().spawn(self.clone().ask_source(source, request)));
            }
            match tokio::time::timeout(self.context.settings().stand_in_delay / 2, requests.next()).await {
                Ok(Some(response)) => {
                    pieces.extend(response.into_iter().flatten().filter(|(key, _)| missing_keys.remove(key)))
                }
                Ok(None) => break,
                Err(_) => source.into_iter().for_each(|source| self.context.record_answer(source, false)),
            }
        }
        pieces
    }

    /// Returns the nodes to ask, best first, and their prefix length, which is 0 for holders.
    fn list_sources(&self, holders: &BTreeSet<NodeId>, range: HashRange, max_prefix_bits: u32) -> (Vec<NodeId>, u32) {
        let (state, own_id) = (self.context.catalog.get_state(), self.context.node_id());
        find_relays(&self.context, &state, range, max_prefix_bits).unwrap_or_else(|| {
            let other_holders = self.context.order_peers(&state, holders.iter().copied());
            (holders.get(&own_id).copied().into_iter().chain(other_holders).collect(), 0)
        })
    }

    async fn ask_source(self: Arc<Self>, source: NodeId, request: RelayPieces) -> Vec<(FileKey, Piece)> {
        let response = match request.prefix_bits {
            0 => self.request_pieces(source, request.keys.clone(), request.range).await,
            _ => self.context.call(source, &request, self.context.settings().rpc_timeout).await,
        };
        let pieces = request.keys.into_iter().zip(response.unwrap_or_default());
        pieces.filter_map(|(key, piece)| Some((key, piece?))).collect()
    }

    /// Returns the slices of the finished parts of `load` for `range`, in input order and backed by local files.
    /// Those that this node missed are copied from peers first, so afterwards it is a durable copy of the range.
    pub async fn fetch_load(self: &Arc<Self>, load: &Load, range: HashRange) -> Result<Vec<Slice>, FetchError> {
        let mut addresses = load.parts.clone().into_iter().flat_map(|(part, LoadPart { attempt, slice_count, .. })| {
            (0..slice_count).map(move |slice_index| SliceAddress { part, attempt, slice_index })
        });
        let mut slices = Vec::new();
        loop {
            let batch: Vec<SliceAddress> = addresses.by_ref().take(STAGED_READ_BATCH_SIZE).collect();
            if batch.is_empty() {
                return Ok(slices);
            }
            let keys: Vec<FileKey> = batch.iter().map(|address| FileKey::Staged(load.id, *address)).collect();
            let local_pieces = batch.into_iter().zip(self.read_pieces(&keys, range).await);
            let pieces = stream::iter(local_pieces).map(|(address, local_piece)| async move {
                match local_piece {
                    Some(piece) => Ok(piece),
                    None => self.fetch_staged_piece(load.id, address, range).await,
                }
            });
            let pieces: Vec<Piece> = pieces.buffered(CONCURRENT_COPY_COUNT).try_collect().await?;
            slices.extend(pieces.into_iter().filter_map(|piece| piece.slice));
        }
    }

    async fn fetch_staged_piece(
        self: &Arc<Self>,
        load_id: LoadId,
        address: SliceAddress,
        range: HashRange,
    ) -> Result<Piece, FetchError> {
        let key = FileKey::Staged(load_id, address);
        loop {
            if let Some(piece) = self.read_pieces(&[key], range).await.pop().flatten() {
                return Ok(piece);
            }
            let piece = self.search_staged_piece(key, range).await?.ok_or(FetchError::Missing(address))?;
            self.write(key, encode_file([&piece])).await?;
        }
    }

    /// Asks the nodes of the partition, then every other member, which may have been a replica during the staging.
    async fn search_staged_piece(&self, key: FileKey, range: HashRange) -> Result<Option<Piece>> {
        let state = self.context.catalog.get_state();
        let partitions = state.placement.find_partitions(range);
        let node_ids = state.members.values().filter(|member| member.is_present()).map(|member| member.peer.id);
        let mut peers = self.context.order_peers(&state, node_ids);
        peers.sort_by_key(|&node_id| {
            let is_replica = partitions.iter().any(|partition| partition.is_stored_on(node_id));
            (!state.is_up(node_id), self.context.is_suspected(node_id), !is_replica)
        });
        let mut result = Ok(None);
        for peer in peers {
            match self.request_pieces(peer, vec![key], range).await.map(|mut pieces| pieces.pop().flatten()) {
                Ok(Some(piece)) => return Ok(Some(piece)),
                Ok(None) => {}
                Err(error) => result = Err(error.with_context(format!("no reachable node has {key}"))),
            }
        }
        result
    }

    async fn request_pieces(&self, peer: NodeId, keys: Vec<FileKey>, range: HashRange) -> Result<Vec<Option<Piece>>> {
        self.context.call(peer, &ReadPieces { keys, range }, self.context.settings().rpc_timeout).await
    }
}
