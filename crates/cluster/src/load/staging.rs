//! Distributes one slice of a bulk load over the nodes of each partition.
//!
//! Invariant: a slice is acknowledged only once each of its ranges is synced on the catalog's minimum of nodes. A
//! replica that missed it copies it from one of these when it prepares the load.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{OptionFuture, join};
use userseq_catalog::{CatalogState, LoadId, LoadStatus, Partition, Replacement, TouchLoad};
use userseq_model::{Error, HashRange, Result, describe_range, format_timestamp};
use userseq_runtime::NodeId;
use userseq_storage::{Slice, StorageError};

use super::SliceAddress;
use super::staged::{RowSet, StageRows, StagedLoads};
use crate::context::Context;
use crate::error::ClusterError;
use crate::multicast::call_targets;
use crate::widening::widen_dataset;

/// A command reaches every node, so not every slice restarts the inactivity timeout of its load.
const TOUCHES_PER_LOAD_TIMEOUT: u32 = 60;

type NodeWrites = Vec<(NodeId, Arc<StageRows>)>;

/// Validates and stages the encoded slice `bytes`. Returns its row count.
pub(crate) async fn stage_slice(
    context: &Context,
    staged: &Arc<StagedLoads>,
    load_id: LoadId,
    address: SliceAddress,
    bytes: Bytes,
) -> Result<u64> {
    // This state has the load, and every property that was added before this call.
    let state = context.catalog.read_linearizable().await?;
    let load = state.get_load(load_id)?;
    if state.get_load_idle_time(load) >= context.config.catalog.load_timeout / TOUCHES_PER_LOAD_TIMEOUT {
        context.catalog.propose(TouchLoad { load_id }).await?;
    }
    let is_part_finished = load.parts.contains_key(&address.part);
    if load.status != LoadStatus::Open && !is_part_finished {
        let message = format!("part {} cannot be added: the commit of load {load_id} has begun", address.part);
        return Err(Error::invalid_request(message));
    }
    let (dataset, job_state) = (state.get_dataset_by_id(load.dataset_id)?.clone(), state.clone());
    let describe = |error: &dyn Display| {
        Error::invalid_request(format!("slice {} of part {}: {error}", address.slice_index, address.part))
    };
    let slice =
        context.environment().run_blocking(move || Slice::decode(bytes)).await.map_err(|error| describe(&error))?;
    let dataset = widen_dataset(context, dataset, slice.list_properties()).await?;
    let cut_slice = move || {
        slice.validate(&dataset.schema)?;
        check_replaced_range(&job_state, load_id, &slice)?;
        if job_state.find_stored_table(dataset.id).is_some() && !slice.has_only_table_rows()? {
            return Err(StorageError::Invalid("its events are not the stored rows of a table".to_owned()));
        }
        let row_count = slice.row_count() as u64;
        Ok((row_count, if is_part_finished { Vec::new() } else { plan_writes(&job_state, load_id, address, &slice)? }))
    };
    let result: Result<_, StorageError> = context.environment().run_blocking(cut_slice).await;
    let (row_count, writes) = result.map_err(|error| describe(&error))?;
    if !is_part_finished {
        send_writes(context, staged, &state, writes).await?;
    }
    Ok(row_count)
}

fn check_replaced_range(state: &CatalogState, load_id: LoadId, slice: &Slice) -> Result<(), StorageError> {
    let Some(Replacement { range, .. }) = state.find_replacement(load_id) else { return Ok(()) };
    slice.find_timestamp_outside(range)?.map_or(Ok(()), |timestamp| {
        let (timestamp, range) = (format_timestamp(timestamp), describe_range(range));
        Err(StorageError::Invalid(format!("a row has timestamp {timestamp}, but the load replaces the events {range}")))
    })
}

/// Returns, for each node that is up, the rows of its partitions.
fn plan_writes(
    state: &CatalogState,
    load_id: LoadId,
    address: SliceAddress,
    slice: &Slice,
) -> Result<NodeWrites, StorageError> {
    let partitions = &state.placement.partitions;
    let first_nodes: BTreeSet<NodeId> = partitions[0].iter_nodes().collect();
    // Nodes that store every partition need no cut.
    let is_whole = partitions.iter().all(|partition| first_nodes == partition.iter_nodes().collect());
    let ranges =
        if is_whole { vec![HashRange::FULL] } else { partitions.iter().map(|partition| partition.range).collect() };
    let row_sets: Vec<_> =
        ranges.into_iter().map(|range| RowSet::cut(address, slice, range)).collect::<Result<_, _>>()?;
    let mut indexes_by_node: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
    for (index, partition) in partitions.iter().enumerate().take(row_sets.len()) {
        for node_id in partition.iter_nodes().filter(|node_id| state.is_up(*node_id)) {
            indexes_by_node.entry(node_id).or_default().push(index);
        }
    }
    // The nodes of a replica group receive the same rows.
    let mut nodes_by_indexes: BTreeMap<Vec<usize>, Vec<NodeId>> = BTreeMap::new();
    indexes_by_node
        .into_iter()
        .for_each(|(node_id, indexes)| nodes_by_indexes.entry(indexes).or_default().push(node_id));
    let writes = nodes_by_indexes.into_iter().flat_map(|(indexes, node_ids)| {
        let request =
            Arc::new(StageRows { load_id, row_sets: indexes.iter().map(|&index| row_sets[index].clone()).collect() });
        node_ids.into_iter().map(move |node_id| (node_id, request.clone()))
    });
    Ok(writes.collect())
}

async fn send_writes(
    context: &Context,
    staged: &Arc<StagedLoads>,
    state: &CatalogState,
    mut writes: NodeWrites,
) -> Result<()> {
    let own_write = writes.extract_if(.., |(node_id, _)| *node_id == context.node_id()).next();
    let own_write =
        OptionFuture::from(own_write.map(|(node_id, request)| async move {
            (node_id, staged.stage_locally(Arc::unwrap_or_clone(request)).await)
        }));
    let (own_result, mut results) = join(own_write, call_targets(context, &writes)).await;
    results.extend(own_result);
    state.placement.partitions.iter().try_for_each(|partition| check_copies(state, partition, &results))
}

fn check_copies(state: &CatalogState, partition: &Partition, results: &BTreeMap<NodeId, Result<()>>) -> Result<()> {
    let outcomes = || partition.iter_nodes().filter_map(|node_id| results.get(&node_id));
    let copy_count = outcomes().filter(|outcome| outcome.is_ok()).count();
    let min_copy_count = state.get_min_copy_count();
    if copy_count >= min_copy_count {
        return Ok(());
    }
    let failure = outcomes().find_map(|outcome| outcome.clone().err());
    let failure =
        failure.unwrap_or_else(|| ClusterError::TooFewNodes("too few of its replicas are up".to_owned()).into());
    let range = partition.range;
    Err(failure
        .with_context(format!("hash range {range} was staged on {copy_count} of {min_copy_count} required nodes")))
}
