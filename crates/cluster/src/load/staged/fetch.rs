//! Gathers the rows of a sealed load for one hash range, from this node's files and from those of its peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use userseq_catalog::{CatalogState, Load, LoadId, LoadPart, PartAttempt};
use userseq_model::{Error, HashRange, Result};
use userseq_runtime::{NodeId, Peer, Request};
use userseq_storage::{MergeInput, Slice, StorageError};

use super::file::{StagedFile, StoredPart, StoredRowSet, cut_slice};
use super::merging::MIN_COMPACT_PART_BYTES;
use super::{RowSet, Selection, StageRows, StagedLoads};
use crate::SliceAddress;
use crate::error::ClusterError;
use crate::log::failover::Failover;
use crate::multicast::Multicast;

/// A response to [`ReadRows`] takes no further row set once it has this size.
const RESPONSE_BYTES: usize = 16 << 20;
/// The number of slices that are looked for before any has been found.
const INITIAL_ADDRESS_COUNT: usize = 4096;
/// About the most memory of one user of a slice that stays in its file.
const RESIDENT_USER_BYTES: usize = 24;

/// Returns intact rows in `range` of some of the ascending `addresses`, and none only if the recipient has none.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadRows {
    load_id: LoadId,
    addresses: Vec<SliceAddress>,
    range: HashRange,
}

impl Request for ReadRows {
    const SERVICE: &'static str = "slices.read_staged_rows";
    type Response = Result<Vec<RowSet>>;
}

/// Why the rows of a load cannot be read.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub(crate) enum FetchError {
    /// Every member answered and none has the rows.
    #[error("no node has slice {} of part {}", .0.slice_index, .0.part)]
    Missing(SliceAddress),
    /// The live nodes of the partition answered and lack the rows. Only a member that did not answer may have them.
    #[error(transparent)]
    Unavailable(Error),
    /// A later attempt may succeed.
    #[error(transparent)]
    Failed(#[from] Error),
}

/// Returns the first `max_count` slices of the finished parts of `load`, in ascending order. `state` must have those parts.
fn list_addresses(state: &CatalogState, load: &Load, max_count: usize) -> Vec<SliceAddress> {
    let list_part = |(&part, &LoadPart { attempt, slice_count, .. })| {
        let part_attempt = PartAttempt { load_id: load.id, part_number: part, attempt };
        (0..slice_count).map(move |slice_index| SliceAddress {
            part,
            attempt: state.get_stored_attempt(part_attempt, slice_index),
            slice_index,
        })
    };
    load.parts.iter().flat_map(list_part).take(max_count).collect()
}

/// Returns an error for each active member that may have rows, and cannot be asked because another has taken its address.
fn list_displacement_failures(state: &CatalogState) -> Vec<(NodeId, Error)> {
    let create_failure = |Peer { id, address }: &Peer| {
        (*id, ClusterError::TooFewNodes(format!("node {id}, formerly at {address}, is down")).into())
    };
    let may_have_rows = |peer: &&Peer| state.is_displaced(peer.id) && state.refers_to(peer.id);
    state.iter_displaced_peers().filter(may_have_rows).map(create_failure).collect()
}

impl StagedLoads {
    /// Returns whether this node has the rows in `range` of all finished parts of `load`.
    pub(super) fn has_parts(&self, load: &Load, range: HashRange) -> bool {
        let files = self.list_files(load.id);
        let stored_count: usize =
            files.iter().flat_map(|file| &file.row_sets).map(|set| set.index.addresses.len()).sum();
        let addresses = list_addresses(&self.context.catalog.get_state(), load, stored_count + 1);
        addresses.is_empty() || self.select_rows(load.id, &addresses, range).missing_addresses.is_empty()
    }

    /// Selects the slices of the finished parts of `load` for `range`. Those that this node lacks are copied from peers
    /// first, so afterwards it is a durable copy of the range.
    pub async fn fetch_load(self: &Arc<Self>, load: &Load, range: HashRange) -> Result<Selection, FetchError> {
        let state = self.context.catalog.get_state();
        // The aliases of its slices are removed with the load.
        state.get_load(load.id)?;
        // The client declares `slice_count`, so the list grows only as far as its slices exist.
        let mut max_address_count = INITIAL_ADDRESS_COUNT;
        loop {
            let addresses = list_addresses(&state, load, max_address_count);
            let selection = self.fetch_slices(load.id, &addresses, range).await?;
            if addresses.len() < max_address_count {
                return Ok(selection);
            }
            max_address_count *= 2;
        }
    }

    /// Selects the slices at the ascending `addresses` for `range`, after copying those that this node lacks.
    async fn fetch_slices(
        self: &Arc<Self>,
        load_id: LoadId,
        addresses: &[SliceAddress],
        range: HashRange,
    ) -> Result<Selection, FetchError> {
        let state = self.context.catalog.get_state();
        let (failover, mut peers) = (Failover::default(), self.list_peers(&state, range));
        let displacement_failures = list_displacement_failures(&state);
        drop(state);
        loop {
            let selection = self.select_rows(load_id, addresses, range);
            let Some(&address) = selection.missing_addresses.first() else { return Ok(selection) };
            let request = ReadRows { load_id, addresses: selection.missing_addresses, range };
            let (failures, exhausted_peers) =
                (&Mutex::new(displacement_failures.clone()), &Mutex::new(BTreeSet::new()));
            let read = |peer| {
                let call = self.context.call(peer, &request, StageRows::get_timeout(&self.context, peer));
                async move {
                    let row_sets = call.await.inspect_err(|error| failures.lock().push((peer, error.clone())))?;
                    if row_sets.is_empty() {
                        exhausted_peers.lock().insert(peer);
                        return Err(ClusterError::MissingData(format!("node {peer} has none of the slices")).into());
                    }
                    Ok(row_sets)
                }
            };
            let Ok(row_sets) = failover.read_from_any(&self.context, peers.clone(), read).await else {
                return Err(self.create_fetch_error(address, range, &failures.lock()));
            };
            peers.retain(|peer| !exhausted_peers.lock().contains(peer));
            self.write_file(load_id, row_sets).await?;
        }
    }

    /// Returns why no peer has supplied the slice at `address`, given the calls that failed.
    fn create_fetch_error(&self, address: SliceAddress, range: HashRange, failures: &[(NodeId, Error)]) -> FetchError {
        let Some((_, error)) = failures.last() else { return FetchError::Missing(address) };
        let reason = format!("no reachable node has slice {} of part {}", address.slice_index, address.part);
        let (error, state) = (error.clone().with_context(reason), self.context.catalog.get_state());
        let partitions = state.placement.find_partitions(range);
        let is_live_replica =
            |node_id| state.is_up(node_id) && partitions.iter().any(|partition| partition.is_stored_on(node_id));
        if failures.iter().any(|(node_id, _)| is_live_replica(*node_id)) {
            FetchError::Failed(error)
        } else {
            FetchError::Unavailable(error)
        }
    }

    /// Returns the nodes of the partition, then every other member, which may have been a replica during the staging.
    fn list_peers(&self, state: &CatalogState, range: HashRange) -> Vec<NodeId> {
        let partitions = state.placement.find_partitions(range);
        let node_ids = state.members.values().filter(|member| member.is_present()).map(|member| member.peer.id);
        let mut peers = self.context.order_peers(state, node_ids);
        peers.sort_by_key(|&node_id| {
            let is_replica = partitions.iter().any(|partition| partition.is_stored_on(node_id));
            (!state.is_up(node_id), self.context.is_suspected(node_id), !is_replica)
        });
        peers
    }

    fn select_rows(&self, load_id: LoadId, addresses: &[SliceAddress], range: HashRange) -> Selection {
        Selection::new(self.list_files(load_id).iter().flat_map(|file| &file.row_sets), addresses, range)
    }

    pub(super) async fn serve_rows(self: Arc<Self>, request: ReadRows) -> Result<Vec<RowSet>> {
        let (ReadRows { load_id, addresses, range }, loads) = (request, self.clone());
        let read_rows = move || {
            let (mut row_sets, mut byte_count) = (Vec::new(), 0);
            let mut sources = loads.select_rows(load_id, &addresses, range).sources.into_iter();
            while let Some((set, _)) = sources.next().filter(|_| byte_count < RESPONSE_BYTES) {
                let parts = set.index.parts.iter().filter(|part| part.range.intersect(range).is_some());
                match parts.filter_map(|part| loads.read_part(&set, part, range, true).transpose()).collect() {
                    Ok(parts) => row_sets.push(RowSet {
                        range,
                        addresses: set.index.addresses.clone(),
                        parts,
                        columns: set.index.columns.clone(),
                    }),
                    // Another set may have the same slices.
                    Err(_) if set.is_damaged() && row_sets.is_empty() => {
                        sources = loads.select_rows(load_id, &addresses, range).sources.into_iter();
                    }
                    Err(_) if set.is_damaged() => {}
                    Err(error) => return Err(Error::from(error)),
                }
                byte_count += row_sets.last().map_or(0, RowSet::count_bytes);
            }
            Ok(row_sets)
        };
        let _permit = self.disk_slots.acquire().await;
        self.context.environment().run_blocking(read_rows).await
    }

    /// Returns the rows of `selection` in `range`, and perhaps others. No hash range divides a large user, so the slices
    /// that exceed the memory of a job stay in their files. Blocks.
    pub fn read_inputs(&self, selection: &Selection, range: HashRange) -> Result<Vec<MergeInput>, StorageError> {
        self.was_used.store(true, Ordering::Relaxed);
        let mut available_bytes = self.context.config.get_load_job_bytes() as usize;
        selection.read_inputs(range, |set, part| {
            let Some(slice) = self.read_part(set, part, range, false)? else { return Ok(None) };
            let byte_count = if part.shared_slice.lock().is_some() { 0 } else { slice.as_bytes().len() };
            if let Some(remaining_bytes) = available_bytes.checked_sub(byte_count) {
                available_bytes = remaining_bytes;
                return Ok(Some(slice));
            }
            let stored_slice = set.open_part(part)?;
            Ok(Some(if stored_slice.user_count() * RESIDENT_USER_BYTES < byte_count { stored_slice } else { slice }))
        })
    }

    /// Keeps a slice that was not cut in memory while there is room, since the job of every partition will read it.
    /// `file` holds `row_sets`. Its cached pages would be a second copy.
    pub(super) fn share_received_slice(&self, file: &StagedFile, row_sets: &[RowSet]) {
        if let ([stored_set], [RowSet { range: HashRange::FULL, parts, .. }]) = (&file.row_sets[..], row_sets)
            && let ([part], [slice]) = (&stored_set.index.parts[..], &parts[..])
            && part.byte_count >= MIN_COMPACT_PART_BYTES
            && let Some(permit) = self.reserve_shared_bytes(part)
        {
            *part.shared_slice.lock() = Some((slice.clone(), permit));
            self.was_used.store(true, Ordering::Relaxed);
            stored_set.reader.evict_pages();
        }
    }

    fn reserve_shared_bytes(&self, part: &StoredPart) -> Option<OwnedSemaphorePermit> {
        self.shared_bytes.clone().try_acquire_many_owned(part.byte_count.try_into().unwrap_or(u32::MAX)).ok()
    }

    /// Returns the rows of `part` in `range`, and unless `is_exact` perhaps others. A part that is wider than `range` is
    /// kept for the jobs of the other ranges while memory allows.
    fn read_part(
        &self,
        set: &StoredRowSet,
        part: &StoredPart,
        range: HashRange,
        is_exact: bool,
    ) -> Result<Option<Slice>, StorageError> {
        let mut shared_slice = part.shared_slice.lock();
        let slice = shared_slice.as_ref().map_or_else(|| set.read_part(part), |(slice, _)| Ok(slice.clone()))?;
        if shared_slice.is_none() && !range.covers(part.range) {
            *shared_slice = self.reserve_shared_bytes(part).map(|permit| (slice.clone(), permit));
        }
        let is_shared = shared_slice.is_some();
        drop(shared_slice);
        if is_shared && !is_exact { Ok(Some(slice)) } else { cut_slice(&slice, range) }
    }
}
