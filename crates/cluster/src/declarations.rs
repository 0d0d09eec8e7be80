//! Declares how a dataset identifies its rows. A key is first checked against one replica of each partition.

use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use userseq_catalog::{CatalogError, CatalogState, Dataset, DeclareAppend, DeclareKey, Rejection};
use userseq_model::{DeclaredKey, Error, ErrorCode, HashRange, KeyCollision, Result, format_timestamp};
use userseq_runtime::{JobPriority, NodeId, Request};

use crate::Node;
use crate::context::Context;
use crate::error::ClusterError;
use crate::replica::Replicas;

/// The scans of all partitions of a node may take this many bulk RPC timeouts.
const SCAN_TIMEOUT_FACTOR: u32 = 10;

#[derive(Serialize, Deserialize)]
struct FindKeyCollision {
    declaration: DeclareKey,
    range: HashRange,
}

impl Request for FindKeyCollision {
    const SERVICE: &'static str = "replica.find_key_collision";
    type Response = Result<Option<KeyCollision>>;
}

pub(crate) struct KeyCheckService {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    permits: Semaphore,
}

impl KeyCheckService {
    pub fn register(context: &Arc<Context>, replicas: Arc<Replicas>) {
        let service =
            Self { context: context.clone(), replicas, permits: Semaphore::new(context.config.get_job_limit()) };
        context.register(&Arc::new(service), Self::find_collision);
    }

    async fn find_collision(self: Arc<Self>, request: FindKeyCollision) -> Result<Option<KeyCollision>> {
        let (context, DeclareKey { dataset_id, key, checked_sequence }) = (&self.context, request.declaration);
        let timeout = context.settings().rpc_timeout;
        let snapshots = self.replicas.get_snapshots(dataset_id, request.range, checked_sequence, timeout).await;
        let snapshots = snapshots.map_err(|refusal| {
            let message = format!("{} cannot read snapshot {checked_sequence}: {refusal}", context.rpc.address());
            Error::new(ErrorCode::PartitionUnavailable, message)
        })?;
        let _permit = self.permits.acquire().await;
        let scan = move || {
            let mut outcomes = snapshots.iter().map(|(snapshot, range)| snapshot.find_key_collision(*range, &key));
            Ok(outcomes.find_map(|outcome| outcome.transpose()).transpose()?)
        };
        context.environment().run_blocking_at(JobPriority::Low, scan).await
    }
}

impl Node {
    /// Declares the `key` of a dataset and whether it is `append`, each unless it is `None`. Safe to repeat.
    ///
    /// Fails with `conflict` if the key would merge events that were acknowledged before the call.
    pub async fn declare_identity(
        &self,
        name: &str,
        key: Option<DeclaredKey>,
        append: Option<bool>,
    ) -> Result<Arc<Dataset>> {
        let mut dataset = self.refresh_dataset(name).await?;
        while let Some(key) = key.clone().filter(|key| *key != dataset.identity.key) {
            let state = self.catalog().get_state();
            let mut command = DeclareKey { dataset_id: dataset.id, key, checked_sequence: state.last_sequence };
            // An invalid key is refused before the scan.
            CatalogState::clone(&state).apply(&command).map_err(CatalogError::Rejected)?;
            if state.may_have_commits(&dataset) {
                let publication = self.catalog().wait_until(|later| later.published.sequence >= state.last_sequence);
                let later_state = tokio::time::timeout(self.context.settings().bulk_rpc_timeout, publication).await;
                let later_state = later_state.map_err(|_| ClusterError::ReplicaBehind(state.last_sequence))?;
                command.checked_sequence = later_state.published.sequence;
                check_key(&self.context, &later_state, &command).await?;
            }
            match self.catalog().propose(command).await {
                Err(CatalogError::Rejected(Rejection::Stale(_))) => {}
                outcome => dataset = outcome?,
            }
        }
        if let Some(append) = append.filter(|append| *append != dataset.identity.append) {
            dataset = self.catalog().propose(DeclareAppend { dataset_id: dataset.id, append }).await?;
        }
        Ok(dataset)
    }
}

/// Fails if the key of `declaration` would merge events of its snapshot.
async fn check_key(context: &Context, state: &CatalogState, declaration: &DeclareKey) -> Result<()> {
    // All requests are sent at once, so that each replica takes its snapshot before that expires.
    let mut checks = Vec::new();
    for (index, partition) in state.placement.partitions.iter().enumerate() {
        let replicas = partition.replicas.iter().copied().cycle().skip(index).take(partition.replicas.len());
        let node_ids = replicas.filter(|node_id| state.is_up(*node_id)).collect();
        let request = FindKeyCollision { declaration: declaration.clone(), range: partition.range };
        checks.push(check_partition(context, node_ids, request));
    }
    try_join_all(checks).await.map(drop)
}

async fn check_partition(context: &Context, node_ids: Vec<NodeId>, request: FindKeyCollision) -> Result<()> {
    let mut failure = Error::from(ClusterError::TooFewNodes("none of its replicas is up".to_owned()));
    for node_id in node_ids {
        match context.call(node_id, &request, context.settings().bulk_rpc_timeout * SCAN_TIMEOUT_FACTOR).await {
            Ok(None) => return Ok(()),
            Ok(Some(KeyCollision { user_id, timestamp, event_type })) => {
                let message = format!(
                    "the key {:?} would merge stored events, such as two {event_type:?} events of user {:?} at {}; add a \
                     property that distinguishes them to the key, or delete or replace them first",
                    request.declaration.key.get_names(),
                    user_id.as_id().to_string(),
                    format_timestamp(timestamp)
                );
                return Err(Error::new(ErrorCode::Conflict, message));
            }
            Err(error) => failure = error,
        }
    }
    Err(failure.with_context(format!("hash range {} cannot be checked against the key", request.range)))
}
