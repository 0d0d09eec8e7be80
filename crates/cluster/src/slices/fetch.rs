//! Reads one hash range of the staged slices of a load from whichever nodes have them.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use userseq_catalog::{Load, LoadId, LoadPart};
use userseq_model::{Error, HashRange, Result};
use userseq_runtime::Request;
use userseq_storage::Slice;

use super::{FileKey, Piece, SliceFiles, encode_file};
use crate::SliceAddress;

/// The number of staged slices that one replica copies at a time.
const CONCURRENT_COPY_COUNT: usize = 4;
/// The number of staged files that one job reads.
const STAGED_READ_BATCH_SIZE: usize = 16;

/// Returns the rows of `key` in `range` if the recipient has an intact copy.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadPiece {
    key: FileKey,
    range: HashRange,
}

impl Request for ReadPiece {
    const SERVICE: &'static str = "slices.read_piece";
    type Response = Result<Option<Piece>>;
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
    pub(super) async fn serve_piece(self: Arc<Self>, ReadPiece { key, range }: ReadPiece) -> Result<Option<Piece>> {
        let Some(Piece { slice, .. }) = self.read_pieces(&[key], range).await.pop().flatten() else { return Ok(None) };
        let cut_piece =
            move || slice.map_or(Some(Piece { range, slice: None }), |slice| Piece::cut(&slice, range).ok());
        Ok(self.context.environment().run_blocking(cut_piece).await)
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
            match self.context.call(peer, &ReadPiece { key, range }, self.context.settings().rpc_timeout).await {
                Ok(Some(piece)) => return Ok(Some(piece)),
                Ok(None) => {}
                Err(error) => result = Err(error.with_context(format!("no reachable node has {key}"))),
            }
        }
        result
    }
}
