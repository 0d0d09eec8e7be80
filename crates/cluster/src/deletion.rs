//! Commits deletions, and reports which nodes still have the deleted bytes.
//!
//! | Copy of a deleted event | Removed |
//! |---|---|
//! | Log segments and staged slices | When the log floor passes the deletion |
//! | Staged slices and prepared runs of an earlier load that is uncommitted | With that load, which the leader aborts after a time |
//! | Rows of a dropped or replaced table | With its storage dataset, once no readable snapshot has it |
//! | Runs and their dictionaries | By a purge (`replica::purge`), once no retained snapshot reads them |
//! | User ids, matchers and quoted rows in the catalog | From the state with the log floor, then from each voter's log and checkpoint |

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{
    CommitDeletion, Dataset, DatasetId, DeleteEvents, Deletion, DropDataset, IdempotencyKey, RequestedChange, Sequence,
    SetTimeToLive,
};
use userseq_model::{DeletionFilter, Error, ErrorCode, Result};
use userseq_runtime::{Peer, Request};

use crate::Node;
use crate::error::ClusterError;
use crate::multicast::{Multicast, call_nodes, call_storing_nodes, register_relay};
use crate::replica::{PrepareDeletion, find_unpurged_files};

/// How many retry intervals a check waits for the removal of files that nobody needs any more.
const GARBAGE_WAIT_INTERVAL_COUNT: u32 = 5;

/// Asks whether the recipient's disk may have events that were deleted up to `sequence`.
#[derive(Serialize, Deserialize)]
struct CheckPurge {
    sequence: Sequence,
    /// As the sender knows it. The recipient's log may have a repeated erasure that its state lacks.
    redacted_index: u64,
}

impl Request for CheckPurge {
    const SERVICE: &'static str = "deletion.check_purge";
    /// What remains, if anything.
    type Response = Result<Option<String>>;
}

impl Multicast for CheckPurge {
    const RELAY_SERVICE: &'static str = "deletion.check_purge.relay";
    type Output = Option<String>;
}

/// A member that has not confirmed a purge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnpurgedNode {
    /// Its advertised address.
    pub address: String,
    /// What it still has, or why it did not answer.
    pub reason: String,
}

impl Node {
    /// Commits the deletion of the matching events of all earlier commits, and returns its sequence.
    ///
    /// Repeating the call with the same `filter` and `idempotency_key` within a day returns the same sequence, or
    /// fails if the dataset was dropped meanwhile.
    pub async fn delete_events(
        &self,
        dataset_name: &str,
        filter: DeletionFilter,
        idempotency_key: Option<&str>,
    ) -> Result<Sequence> {
        filter.validate()?;
        let dataset = self.refresh_dataset(dataset_name).await?;
        let filter = match filter {
            // The dataset may have replaced the one whose schema the caller saw.
            DeletionFilter::Events(events) => DeletionFilter::Events(events.resolve_properties(&dataset.schema)?),
            filter => filter,
        };
        self.record_latest_timestamp(&dataset).await?;
        let (dataset_id, filter) = (dataset.id, Arc::new(filter));
        if !matches!(*filter, DeletionFilter::Users(_)) {
            let preparation = call_storing_nodes(&self.context, PrepareDeletion { dataset_id, filter: filter.clone() });
            let _ = tokio::time::timeout(self.context.settings().bulk_rpc_timeout, preparation).await;
        }
        let key = match &*filter {
            // A selection holds the schema too, which may change between two attempts.
            DeletionFilter::Events(events) => {
                self.create_deletion_key(idempotency_key, &(dataset_name, events.range(), events.matcher_json()))
            }
            filter => self.create_deletion_key(idempotency_key, &(dataset_name, filter)),
        };
        // A late copy of that request must spare this dataset, and a repetition after a restore must not be skipped.
        let is_of_dropped_dataset = |deletion: &Deletion| deletion.has_key(key) && deletion.dataset_id != dataset_id;
        if self.catalog().get_state().deletions.values().any(is_of_dropped_dataset) {
            let message = format!("this key was used for an earlier dataset named {dataset_name:?}; use a new key");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        Ok(self.catalog().propose(CommitDeletion(DeleteEvents { dataset_id, filter, key })).await?)
    }

    /// Commits the removal of a dataset, and returns its sequence.
    ///
    /// Repeating the call with the same `idempotency_key` within a day returns the same sequence, and spares a dataset
    /// that has taken the name since.
    pub async fn drop_dataset(&self, name: &str, idempotency_key: Option<&str>) -> Result<Sequence> {
        self.catalog().check_ready()?;
        let dataset_id = self.context.refresh_state().await?.datasets.get(name).map(|dataset| dataset.id);
        let key = self.create_deletion_key(idempotency_key, &name);
        let command = DropDataset { name: name.to_owned(), dataset_id, key };
        self.apply_once(Some(key), Ok(RequestedChange::DropDataset(command))).await
    }

    /// Sets the age at which the events of a dataset are deleted. `None` keeps them forever. `request_key` is as for
    /// [`Self::apply_once`].
    pub async fn set_time_to_live(
        &self,
        dataset_name: &str,
        time_to_live: Option<Duration>,
        request_key: Option<IdempotencyKey>,
    ) -> Result<Arc<Dataset>> {
        let dataset = self.refresh_dataset(dataset_name).await;
        if let (Ok(dataset), Some(_)) = (&dataset, time_to_live) {
            self.record_latest_timestamp(dataset).await?;
        }
        let command = dataset.map(|dataset| SetTimeToLive {
            dataset_id: dataset.id,
            version: dataset.expiry.version,
            time_to_live,
        });
        self.apply_once(request_key, command.map(RequestedChange::SetTimeToLive)).await?;
        self.get_dataset(dataset_name).await
    }

    /// Returns the members that may still have bytes of events deleted up to `sequence`. One that is down counts
    /// until it returns or is removed.
    pub async fn list_unpurged_nodes(&self, sequence: Sequence) -> Result<Vec<UnpurgedNode>> {
        self.catalog().check_ready()?;
        let state = self.context.refresh_state().await?;
        if sequence > state.last_sequence {
            let message = format!("sequence {sequence} is not committed; the newest is {}", state.last_sequence);
            return Err(Error::invalid_request(message));
        }
        let members = || state.members.values().filter(|member| member.is_present()).map(|member| &member.peer);
        let request = CheckPurge { sequence, redacted_index: state.get_purge_scope(sequence).redacted_index };
        let mut outcomes = call_nodes(&self.context, members().map(|peer| peer.id).collect(), request).await;
        let describe_node = |peer: &Peer| {
            let outcome = outcomes
                .remove(&peer.id)
                .unwrap_or_else(|| Err(ClusterError::TooFewNodes("it was not asked".to_owned()).into()));
            let reason = outcome.unwrap_or_else(|error| Some(error.message))?;
            Some(UnpurgedNode { address: peer.address.clone(), reason })
        };
        let displaced_nodes = state.iter_unpurged_peers().map(|Peer { id, address }| UnpurgedNode {
            address: address.clone(),
            reason: format!("node {id} is down and has lost this address; start it, or run `cluster remove-node {id}`"),
        });
        Ok(members().filter_map(describe_node).chain(displaced_nodes).collect())
    }

    pub(crate) fn register_purge_check(&self) {
        register_relay::<CheckPurge>(&self.context);
        self.context.register(&Arc::new(self.clone()), Self::serve_purge_check);
    }

    async fn serve_purge_check(self: Arc<Self>, request: CheckPurge) -> Result<Option<String>> {
        self.check_ready()?;
        let (CheckPurge { sequence, redacted_index }, state) = (request, self.catalog().get_state());
        if let Some(blocker) = state.find_purge_blocker(sequence) {
            return Ok(Some(blocker));
        }
        let scope = state.get_purge_scope(sequence);
        if self.catalog().has_redacted_entries(scope.redacted_index.max(redacted_index)) {
            return Ok(Some("the catalog's log is being truncated".to_owned()));
        }
        // Stores come first: one whose dataset is dropped between the two checks is then found as garbage.
        if let Some(files) = find_unpurged_files(&self.replicas, sequence).await? {
            return Ok(Some(files));
        }
        // Garbage of later writes cannot always be told apart, and must not make a complete purge pending again.
        let retry_interval = self.context.settings().retry_interval;
        let deadline = Instant::now() + GARBAGE_WAIT_INTERVAL_COUNT * retry_interval;
        loop {
            match self.find_garbage(scope.last_id).await? {
                Some(_) if Instant::now() < deadline => tokio::time::sleep(retry_interval / 5).await,
                garbage => return Ok(garbage),
            }
        }
    }

    /// Describes files that await their removal, if any: log segments, and those of loads and datasets up to `last_id`.
    async fn find_garbage(&self, last_id: u64) -> Result<Option<String>> {
        if self.files.has_garbage().await? || self.staged.has_garbage(last_id).await? {
            return Ok(Some("truncated log segments or the files of a load are being deleted".to_owned()));
        }
        Ok(self.replicas.find_dropped_files(last_id).await?)
    }

    /// Covers `request` too, so that a key that is reused for another request does not skip its deletion.
    fn create_deletion_key(&self, idempotency_key: Option<&str>, request: &impl Serialize) -> IdempotencyKey {
        match idempotency_key {
            Some(key) => IdempotencyKey::hash_request(&(key, request)),
            None => self.context.generate_idempotency_key(DatasetId(0)),
        }
    }
}
