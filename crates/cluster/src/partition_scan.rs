//! Runs a check of stored events on one replica of each partition.

use std::sync::Arc;

use futures::future::try_join_all;
use tokio::sync::Semaphore;
use userseq_catalog::{CatalogState, DatasetId, Partition, Sequence};
use userseq_model::{Error, ErrorCode, HashRange, Result};
use userseq_runtime::{JobPriority, Request};
use userseq_storage::{Snapshot, StorageError};

use crate::context::Context;
use crate::error::ClusterError;
use crate::replica::Replicas;

/// The scans of all partitions of a node may take this many bulk RPC timeouts.
const SCAN_TIMEOUT_FACTOR: u32 = 10;

/// Serves the checks, a few at a time.
pub(crate) struct PartitionScanner {
    context: Arc<Context>,
    pub replicas: Arc<Replicas>,
    permits: Semaphore,
}

impl PartitionScanner {
    pub fn register(context: &Arc<Context>, replicas: Arc<Replicas>) {
        let permits = Semaphore::new(context.config.get_job_limit());
        let scanner = Arc::new(Self { context: context.clone(), replicas, permits });
        context.register(&scanner, Self::find_key_collision);
        context.register(&scanner, Self::read_dataset_status);
    }

    /// Returns the result of `scan` for each store of `range` in the snapshot `sequence`.
    pub async fn scan_stores<T: Send + 'static>(
        &self,
        (dataset_id, range, sequence): (DatasetId, HashRange, Sequence),
        scan: impl Fn(&Snapshot, HashRange) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<Vec<T>> {
        let snapshots =
            self.replicas.get_snapshots(dataset_id, range, sequence, self.context.settings().rpc_timeout).await;
        let snapshots = snapshots.map_err(|refusal| {
            let message = format!("{} cannot read snapshot {sequence}: {refusal}", self.context.rpc.address());
            Error::new(ErrorCode::PartitionUnavailable, message)
        })?;
        let _permit = self.permits.acquire().await;
        let scan_all = move || snapshots.iter().map(|(snapshot, range)| Ok(scan(snapshot, *range)?)).collect();
        self.context.environment().run_blocking_at(JobPriority::Low, scan_all).await
    }
}

/// Sends the request for the range of each partition to its replicas in turn, until one answers.
pub(crate) async fn call_partitions<T, R: Request<Response = Result<T>>>(
    context: &Context,
    state: &CatalogState,
    create_request: impl Fn(HashRange) -> R,
) -> Result<Vec<T>> {
    // All requests are sent at once, so that each replica takes its snapshot before that expires.
    let mut calls = Vec::new();
    for (index, partition) in state.placement.partitions.iter().enumerate() {
        calls.push(call_partition(context, state, (index, partition), create_request(partition.range)));
    }
    try_join_all(calls).await
}

async fn call_partition<T, R: Request<Response = Result<T>>>(
    context: &Context,
    state: &CatalogState,
    (index, partition): (usize, &Partition),
    request: R,
) -> Result<T> {
    let mut failure = Error::from(ClusterError::TooFewNodes("none of its replicas is up".to_owned()));
    for &node_id in partition.replicas.iter().cycle().skip(index).take(partition.replicas.len()) {
        if state.is_up(node_id) {
            match context.call(node_id, &request, context.settings().bulk_rpc_timeout * SCAN_TIMEOUT_FACTOR).await {
                Ok(response) => return Ok(response),
                Err(error) => failure = error,
            }
        }
    }
    Err(failure.with_context(format!("hash range {} cannot be checked", partition.range)))
}
