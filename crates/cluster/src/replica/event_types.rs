//! Finds event types in the stored runs of a dataset. The catalog lacks those of earlier releases and of restores, and
//! those that precede a deletion of selected events.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use userseq_catalog::{DatasetId, Sequence};
use userseq_model::{HashRange, Result};
use userseq_runtime::Request;
use userseq_storage::StorageError;

use super::Replicas;
use crate::context::Context;
use crate::error::ClusterError;
use crate::multicast::{Multicast, call_storing_nodes};

/// Asks which of `name_hashes` the recipient's visible rows have in the snapshot `sequence`.
#[derive(Serialize, Deserialize)]
pub(super) struct FindEventTypes {
    dataset_id: DatasetId,
    sequence: Sequence,
    name_hashes: BTreeSet<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FoundEventTypes {
    searched_ranges: Vec<HashRange>,
    name_hashes: BTreeSet<u64>,
}

impl Request for FindEventTypes {
    const SERVICE: &'static str = "replica.find_event_types";
    type Response = Result<FoundEventTypes>;
}

impl Multicast for FindEventTypes {
    const RELAY_SERVICE: &'static str = "replica.find_event_types.relay";
    type Output = FoundEventTypes;
}

/// Returns those of `name_hashes` of which a dataset has no event. Fails if that depends on a partition that cannot answer.
pub(crate) async fn find_absent_event_types(
    context: &Context,
    dataset_id: DatasetId,
    name_hashes: &BTreeSet<u64>,
) -> Result<BTreeSet<u64>> {
    let last_sequence = context.catalog.get_state().last_sequence;
    let publication = context.wait_for(|state| (state.published.sequence >= last_sequence).then_some(state));
    let state = tokio::time::timeout(context.settings().rpc_timeout, publication)
        .await
        .map_err(|_| ClusterError::ReplicaBehind(last_sequence))?;
    let request = FindEventTypes { dataset_id, sequence: state.published.sequence, name_hashes: name_hashes.clone() };
    let responses = Vec::from_iter(call_storing_nodes(context, request).await.into_values().flatten());
    let mut absent_hashes = name_hashes.clone();
    absent_hashes.retain(|hash| !responses.iter().any(|response| response.name_hashes.contains(hash)));
    if absent_hashes.is_empty() {
        return Ok(absent_hashes);
    }
    let searched_ranges = Vec::from_iter(responses.iter().flat_map(|response| &response.searched_ranges));
    let mut partitions = state.placement.partitions.iter();
    match partitions.all(|partition| searched_ranges.iter().any(|range| range.covers(partition.range))) {
        true => Ok(absent_hashes),
        false => Err(ClusterError::ReplicaBehind(state.published.sequence).into()),
    }
}

pub(super) async fn serve_event_types(replicas: Arc<Replicas>, request: FindEventTypes) -> Result<FoundEventTypes> {
    let (context, FindEventTypes { dataset_id, sequence, name_hashes }) = (&replicas.context, request);
    let (placement, timeout) = (context.catalog.get_state().placement.clone(), context.settings().retry_interval);
    let partitions = placement.partitions.iter().filter(|partition| partition.is_stored_on(context.node_id()));
    let reads = partitions.map(|partition| {
        let (replicas, range) = (&replicas, partition.range);
        async move { Some((range, replicas.get_snapshots(dataset_id, range, sequence, timeout).await.ok()?)) }
    });
    let (searched_ranges, snapshots): (Vec<_>, Vec<_>) =
        join_all(Vec::from_iter(reads)).await.into_iter().flatten().unzip();
    let find_hashes = move || {
        let mut absent_hashes = name_hashes.clone();
        for (snapshot, _) in snapshots.iter().flatten() {
            snapshot.remove_stored_event_types(&mut absent_hashes)?;
        }
        Ok::<_, StorageError>(&name_hashes - &absent_hashes)
    };
    Ok(FoundEventTypes { searched_ranges, name_hashes: context.environment().run_blocking(find_hashes).await? })
}
