//! Distributes one slice of a bulk load over the nodes of each partition.
//!
//! Invariant: a slice is acknowledged only once each of its ranges is synced on [`REPLICA_COUNT`] nodes. Others
//! stand in for replicas that are down, fail or are far slower than most, and if none can, the catalog's minimum
//! suffices. A replica that missed the slice copies it from one of these nodes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use userseq_catalog::{
    CatalogState, ExtendAttempt, LoadId, LoadStatus, PartAttempt, REPLICA_COUNT, RecordSlice, Replacement, SliceRecord,
    TouchLoad,
};
use userseq_model::{Error, HashRange, Result, Schema, describe_range, format_timestamp};
use userseq_runtime::{JobPriority, NodeId};
use userseq_storage::{Slice, StorageError};
use xxhash_rust::xxh3::xxh3_128;

use super::SliceAddress;
use super::staged::{RowSet, SliceColumns, StageRows, StagedLoads};
use crate::context::Context;
use crate::error::ClusterError;
use crate::log::{MAX_STAND_IN_COUNT, take_next_holder};
use crate::multicast::{CallGroup, join_calls, list_calls};

/// A command reaches every node, so not every slice restarts the inactivity timeout of its load.
const TOUCHES_PER_LOAD_TIMEOUT: u32 = 60;

type NodeWrites = Vec<(NodeId, Arc<StageRows>)>;

/// The rows of a slice in one hash range, and the nodes that they go to.
struct RangeWrite {
    row_set: RowSet,
    /// The nodes of the next round of writes.
    pending_nodes: Vec<NodeId>,
    holders: Vec<NodeId>,
    failure: Option<Error>,
}

/// Validates and stages the encoded slice `bytes`. Returns its row count. `parsed_schema` is for its [`SliceRecord`].
pub(crate) async fn stage_slice(
    context: &Context,
    staged: &Arc<StagedLoads>,
    load_id: LoadId,
    address: SliceAddress,
    bytes: Bytes,
    parsed_schema: Option<&Schema>,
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
    let (dataset, job_state) = (state.get_load_dataset(load)?, state.clone());
    let describe = |error: &dyn Display| {
        Error::invalid_request(format!("slice {} of part {}: {error}", address.slice_index, address.part))
    };
    let (content_hash, slice) = context
        .environment()
        .run_blocking_at(JobPriority::Bulk, move || (xxh3_128(&bytes), Slice::decode(bytes)))
        .await;
    let slice = slice.map_err(|error| describe(&error))?;
    let (dataset_id, properties, mut schema) = (dataset.id, slice.list_properties(), dataset.schema.clone());
    let properties = schema.widen(properties)?;
    let part_attempt = PartAttempt { load_id, part_number: address.part, attempt: address.attempt };
    state.check_slice_content(part_attempt, address.slice_index, content_hash)?;
    if !is_part_finished {
        context.add_event_types(dataset.id, Some(part_attempt), slice.get_event_types()).await?;
    }
    let columns = SliceColumns::new(&slice, parsed_schema.is_some());
    let cut_slice = move || {
        slice.validate(&schema)?;
        check_replaced_range(&job_state, load_id, &slice)?;
        if job_state.find_stored_table(dataset_id).is_some() && !slice.has_only_table_rows()? {
            return Err(StorageError::Invalid("its events are not the stored rows of a table".to_owned()));
        }
        let row_count = slice.row_count() as u64;
        Ok((row_count, if is_part_finished { Vec::new() } else { plan_writes(&job_state, address, &slice, &columns)? }))
    };
    let result: Result<_, StorageError> = context.environment().run_blocking_at(JobPriority::Bulk, cut_slice).await;
    let (row_count, mut writes) = result.map_err(|error| describe(&error))?;
    // Only now, so that a slice that is refused or ignored changes no type.
    if !is_part_finished && !properties.is_empty() {
        context.catalog.propose(ExtendAttempt { part: part_attempt, properties, settings: Default::default() }).await?;
    }
    let record = create_record(content_hash, parsed_schema, &state.get_dataset_by_id(dataset_id)?.schema);
    let command = RecordSlice { part: part_attempt, slice_index: address.slice_index, record, is_replicated: false };
    if !is_part_finished && let Some(attempt) = context.catalog.propose(command.clone()).await? {
        writes.iter_mut().for_each(|write| write.row_set.addresses.fill(SliceAddress { attempt, ..address }));
        replicate_rows(context, staged, &state, load_id, writes).await?;
        if attempt != address.attempt {
            context.catalog.propose(RecordSlice { is_replicated: true, ..command }).await?;
        }
    }
    Ok(row_count)
}

fn create_record(content_hash: u128, parsed_schema: Option<&Schema>, dataset_schema: &Schema) -> SliceRecord {
    let pairs = parsed_schema.into_iter().flat_map(|schema| &schema.properties).zip(&dataset_schema.properties);
    let list_types = |schema: &Schema| Arc::new(schema.properties.iter().map(|it| it.property_type).collect());
    SliceRecord {
        content_hash,
        property_types: parsed_schema.map(list_types),
        dataset_property_count: pairs.take_while(|(parsed, stored)| parsed.name == stored.name).count(),
    }
}

fn check_replaced_range(state: &CatalogState, load_id: LoadId, slice: &Slice) -> Result<(), StorageError> {
    let Some(Replacement { range, .. }) = state.find_replacement(load_id) else { return Ok(()) };
    slice.find_timestamp_outside(range)?.map_or(Ok(()), |timestamp| {
        let (timestamp, range) = (format_timestamp(timestamp), describe_range(range));
        Err(StorageError::Invalid(format!("a row has timestamp {timestamp}, but the load replaces the events {range}")))
    })
}

/// Returns the rows of each partition, for its nodes that are up.
fn plan_writes(
    state: &CatalogState,
    address: SliceAddress,
    slice: &Slice,
    columns: &SliceColumns,
) -> Result<Vec<RangeWrite>, StorageError> {
    let partitions = &state.placement.partitions;
    let first_nodes: BTreeSet<NodeId> = partitions[0].iter_nodes().collect();
    // Nodes that store every partition need no cut.
    let is_whole = partitions.iter().all(|partition| first_nodes == partition.iter_nodes().collect());
    let writes = partitions.iter().take(if is_whole { 1 } else { partitions.len() }).map(|partition| {
        let row_set = RowSet::cut(address, slice, columns, if is_whole { HashRange::FULL } else { partition.range })?;
        let pending_nodes = partition.iter_nodes().filter(|node_id| state.is_up(*node_id)).collect();
        Ok(RangeWrite { row_set, pending_nodes, holders: Vec::new(), failure: None })
    });
    writes.collect()
}

/// Syncs `writes` on their nodes, and then on stand-ins for those that are down or have failed.
async fn replicate_rows(
    context: &Context,
    staged: &Arc<StagedLoads>,
    state: &CatalogState,
    load_id: LoadId,
    mut writes: Vec<RangeWrite>,
) -> Result<()> {
    let mut failed_nodes = BTreeSet::new();
    for _ in 0..=MAX_STAND_IN_COUNT {
        let results = send_writes(context, staged, group_writes(load_id, &writes)).await;
        failed_nodes.extend(results.iter().filter(|(_, result)| result.is_err()).map(|(node_id, _)| *node_id));
        for write in &mut writes {
            for node_id in std::mem::take(&mut write.pending_nodes) {
                match results.get(&node_id) {
                    Some(Ok(())) => write.holders.push(node_id),
                    Some(Err(error)) => _ = write.failure.get_or_insert_with(|| error.clone()),
                    None => {}
                }
            }
            let is_usable = |node_id| !failed_nodes.contains(&node_id) && !context.is_suspected(node_id);
            write.pending_nodes = choose_stand_ins(state, write, is_usable);
        }
        if writes.iter().all(|write| write.pending_nodes.is_empty()) {
            break;
        }
    }
    writes.into_iter().try_for_each(|write| check_copies(state, write))
}

/// Returns nodes for the copies that `write` lacks. The slices of one range choose the same, whichever node cuts them.
fn choose_stand_ins(state: &CatalogState, write: &RangeWrite, is_usable: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    if write.holders.len() >= REPLICA_COUNT {
        return Vec::new();
    }
    let node_ids = state.members.values().filter(|member| member.accepts_data()).map(|member| member.peer.id);
    let mut candidates = VecDeque::from_iter(node_ids.filter(|&id| !write.holders.contains(&id) && is_usable(id)));
    candidates.make_contiguous().sort_by_key(|node_id| node_id.0 ^ write.row_set.range.first);
    let mut holders = write.holders.clone();
    while holders.len() < REPLICA_COUNT
        && let Some(node_id) = take_next_holder(state, &mut candidates, &holders)
    {
        holders.push(node_id);
    }
    holders.split_off(write.holders.len())
}

/// Returns the rows of each node that is pending in some of `writes`.
fn group_writes(load_id: LoadId, writes: &[RangeWrite]) -> NodeWrites {
    let mut indexes_by_node: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
    for (index, write) in writes.iter().enumerate() {
        write.pending_nodes.iter().for_each(|node_id| indexes_by_node.entry(*node_id).or_default().push(index));
    }
    // The nodes of a replica group receive the same rows.
    let mut nodes_by_indexes: BTreeMap<Vec<usize>, Vec<NodeId>> = BTreeMap::new();
    indexes_by_node
        .into_iter()
        .for_each(|(node_id, indexes)| nodes_by_indexes.entry(indexes).or_default().push(node_id));
    let node_writes = nodes_by_indexes.into_iter().flat_map(|(indexes, node_ids)| {
        let row_sets = indexes.iter().map(|&index| writes[index].row_set.clone()).collect();
        let request = Arc::new(StageRows { load_id, row_sets });
        node_ids.into_iter().map(move |node_id| (node_id, request.clone()))
    });
    node_writes.collect()
}

async fn send_writes(
    context: &Context,
    staged: &Arc<StagedLoads>,
    mut writes: NodeWrites,
) -> BTreeMap<NodeId, Result<()>> {
    let own_write = writes.extract_if(.., |(node_id, _)| *node_id == context.node_id()).next();
    let mut calls = list_calls(context, &writes);
    calls.extend(own_write.map(|(node_id, request)| {
        CallGroup::for_node(node_id, staged.stage_locally(Arc::unwrap_or_clone(request)).boxed())
    }));
    join_calls::<StageRows>(context, calls).await
}

fn check_copies(state: &CatalogState, RangeWrite { row_set, holders, failure, .. }: RangeWrite) -> Result<()> {
    let (copy_count, min_copy_count) = (holders.len(), state.get_min_copy_count());
    if copy_count >= min_copy_count {
        return Ok(());
    }
    let failure =
        failure.unwrap_or_else(|| ClusterError::TooFewNodes("too few of its replicas are up".to_owned()).into());
    let range = row_set.range;
    Err(failure
        .with_context(format!("hash range {range} was staged on {copy_count} of {min_copy_count} required nodes")))
}
