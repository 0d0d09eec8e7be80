//! The interface of one node to its HTTP server and to tests.

use std::collections::BTreeMap;
use std::sync::Arc;

use userseq_catalog::{
    Catalog, CatalogState, CommitKey, Dataset, DrainMember, ExtendDataset, KEY_CONFLICT, Lifecycle, LiveRows,
    LoadStatus, OFFSET_CONFLICT, Progress, PublishedSnapshot, PutDataset, STALE_DEFINITION, Sequence,
};
use userseq_engine::ProjectionStatistics;
use userseq_model::{Error, ErrorCode, EventBatch, OffsetUpdate, Principal, Property, Result};
use userseq_runtime::{Peer, Rpc, Traffic, frame};
use userseq_storage::{CacheStatistics, Disk, StoreStatistics};
use xxhash_rust::xxh3::xxh3_128;

use crate::context::Context;
use crate::download::{FileServer, Throttle};
use crate::error::ClusterError;
use crate::export::ExportService;
use crate::load::StagedLoads;
use crate::log::{AppendBatch, IngestTicket, Log};
use crate::query::{Answer, Coordinator};
use crate::replica::{Replicas, serve_progress};
use crate::slices::SliceFiles;
use crate::status::ReadProgress;
use crate::widening::NewColumns;
use crate::{ClusterStatus, NodeConfig, log, status};

const KEY_CONFLICT_MESSAGE: &str = "the Idempotency-Key was used within the last hour for another body, before an upgrade, \
                                    or in a dropped dataset of this name; use a new key for new events";

/// The idempotency key of a live batch, bound to the bytes of its request.
#[derive(Clone, Debug)]
pub struct BatchKey {
    /// The client's key.
    pub text: String,
    /// The hash of the body. Unlike the parsed events, it depends on no schema.
    pub body_hash: u128,
}

impl BatchKey {
    fn bind(&self, dataset: &Dataset) -> CommitKey {
        CommitKey::bind(dataset, &self.text, self.body_hash)
    }
}

/// The acknowledgement of a live batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitReceipt {
    /// The position of the commit in the commit order.
    pub sequence: Sequence,
    /// The number of rows received, duplicates included.
    pub event_count: u64,
    /// See [`CatalogState::describe_feed_overlap`].
    pub identity_warning: Option<String>,
}

/// A running node. Cheap to clone. It runs until its environment shuts down.
#[derive(Clone)]
pub struct Node {
    pub(crate) context: Arc<Context>,
    pub(crate) files: Arc<SliceFiles>,
    pub(crate) staged: Arc<StagedLoads>,
    pub(crate) replicas: Arc<Replicas>,
    log: Arc<Log>,
    pub(crate) coordinator: Arc<Coordinator>,
}

impl Node {
    /// Starts a node on `disk` and registers its services with `rpc`. It joins its cluster in the background.
    pub async fn start(config: NodeConfig, rpc: Rpc, disk: Arc<dyn Disk>) -> Result<Self> {
        let catalog = Catalog::start(rpc.clone(), disk.clone(), config.catalog.clone()).await?;
        let context = Context::start(config, rpc, catalog, disk);
        context.read_available_bytes().await?;
        let files = SliceFiles::start(context.clone()).await?;
        let staged = StagedLoads::start(&context).await?;
        let file_server = FileServer::start(&context);
        let throttle = Arc::new(Throttle::new(&context));
        let replicas = Replicas::start(&context, files.clone(), staged.clone(), file_server.clone(), throttle.clone());
        ExportService { context: context.clone(), replicas: replicas.clone(), file_server }.register();
        context.environment().spawn(log::repair_segments(context.clone(), files.clone(), throttle));
        crate::partition_scan::PartitionScanner::register(&context, replicas.clone());
        crate::pins::register_services(&context, &replicas);
        let log = Log::start(&context, files.clone());
        let coordinator = Coordinator::start(context.clone(), replicas.clone());
        let node = Self { context, files, staged, replicas, log, coordinator };
        node.register_purge_check();
        node.context.environment().spawn(node.clone().abort_orphaned_loads());
        Ok(node)
    }

    /// The node's catalog, which founds the cluster, describes it and knows whether the node is out of service.
    pub fn catalog(&self) -> &Catalog {
        &self.context.catalog
    }

    /// Fails, with the reason, unless the node has caught up with the catalog, opened its stores and is in service.
    pub fn check_ready(&self) -> Result<()> {
        self.catalog().check_ready()?;
        self.context.check_in_service()?;
        if !self.replicas.is_started() {
            return Err(ClusterError::Starting.into());
        }
        Ok(())
    }

    /// Stops the node as a crash would, and waits until it no longer touches its disk.
    pub async fn shut_down(&self) {
        self.context.environment().shut_down();
        self.context.environment().wait_until_stopped().await;
    }

    /// Returns the state of the cluster.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.catalog().check_ready()?;
        let status = status::collect_status(&self.context).await;
        self.record_returned_snapshot();
        Ok(status)
    }

    /// Returns the published snapshot, for a reply that discloses it. No later query returns an older one.
    pub fn record_returned_snapshot(&self) -> PublishedSnapshot {
        self.coordinator.record_returned_snapshot()
    }

    /// Returns the state of this node's replicas and disk.
    pub async fn read_progress(&self) -> Result<Progress> {
        serve_progress(self.replicas.clone(), ReadProgress).await
    }

    /// Returns the messages that this node has exchanged with others, by service.
    pub fn get_rpc_traffic(&self) -> BTreeMap<&'static str, Traffic> {
        self.context.rpc.get_traffic()
    }

    /// Returns the size of each store on this node.
    pub fn list_store_statistics(&self) -> Vec<StoreStatistics> {
        self.replicas.list_store_statistics()
    }

    /// Returns the counters of this node's column cache.
    pub fn get_cache_statistics(&self) -> CacheStatistics {
        self.context.settings().store.column_cache.get_statistics()
    }

    /// Returns the counters of this node's projections.
    pub fn get_projection_statistics(&self) -> ProjectionStatistics {
        self.replicas.projection_builder.get_statistics()
    }

    /// Drains the member with the id or address `name` and waits until it is removed. Safe to repeat.
    ///
    /// Fails with `conflict` if only an uncommitted load holds the member, whose removal then completes once that load ends.
    /// So it does if the member must keep its vote or its partitions while others are down.
    pub async fn remove_node(&self, name: &str) -> Result<()> {
        let node_id = self.catalog().read_linearizable().await?.resolve_node_name(name)?;
        self.catalog().propose(DrainMember { node_id }).await?;
        let is_removed = |state: &CatalogState| {
            state.members.get(&node_id).is_none_or(|member| member.lifecycle == Lifecycle::Removed)
        };
        // A shorter outage may be a restart.
        let outage_duration = 2 * self.context.settings().rpc_timeout;
        let find_outcome = |state: Arc<CatalogState>| {
            if is_removed(&state) || !state.refers_to(node_id) {
                return Some(Ok(()));
            }
            let format_names = |peers: Vec<&Peer>| {
                Vec::from_iter(peers.iter().map(|peer| format!("{} (id {})", peer.address, peer.id))).join(", ")
            };
            let successors = format_names(state.list_awaited_successors(node_id, outage_duration));
            let targets = format_names(state.list_awaited_targets(node_id, outage_duration));
            let message = if !successors.is_empty() {
                format!(
                    "node {name} must keep its catalog vote while these nodes are down: {successors}. It is removed once \
                     they return or are removed, or once a new node joins"
                )
            } else if !targets.is_empty() {
                format!(
                    "node {name} keeps its partitions while the nodes that are to receive them are down: {targets}. It is \
                     removed once they return or are removed, or have been down for {:?}",
                    self.context.config.catalog.repair_delay
                )
            } else {
                return None;
            };
            Some(Err(Error::new(ErrorCode::Conflict, message)))
        };
        self.context.wait_for(find_outcome).await?;
        // The member waits only for loads that began before it was released. The oldest one is thus always among them.
        let find_oldest_load =
            |state: &CatalogState| state.loads.values().find(|load| !state.is_load_garbage(load.id)).cloned();
        loop {
            let earlier_id = find_oldest_load(&self.catalog().get_state()).map(|load| load.id);
            let removal = self.context.wait_for(|state| is_removed(&state).then_some(()));
            if tokio::time::timeout(2 * self.context.settings().rpc_timeout, removal).await.is_ok() {
                return Ok(());
            }
            let state = self.catalog().get_state();
            if let Some(load) = find_oldest_load(&state).filter(|load| Some(load.id) == earlier_id)
                && !matches!(load.status, LoadStatus::Committed(_))
            {
                let message = format!(
                    "node {name} has moved its partitions, but may hold rows of the open load {} of dataset {:?}; it is \
                     removed once that load is committed or aborted",
                    load.id,
                    state.get_dataset_by_id(load.dataset_id)?.name
                );
                return Err(Error::new(ErrorCode::Conflict, message));
            }
        }
    }

    /// Creates a dataset or adds `properties` to it. `event_order` must be absent or equal to an existing one.
    pub async fn put_dataset(
        &self,
        name: &str,
        properties: Vec<Property>,
        event_order: Option<Vec<String>>,
    ) -> Result<Arc<Dataset>> {
        self.catalog().check_ready()?;
        self.check_dataset_limit(name)?;
        let definition = PutDataset { name: name.to_owned(), properties, event_order };
        Ok(self.catalog().propose(ExtendDataset::from(definition)).await?)
    }

    /// Fails with `too_large` if no dataset has `name`, and the stores of another one would not fit a node's memory.
    pub fn check_dataset_limit(&self, name: &str) -> Result<()> {
        let state = self.catalog().get_state();
        if state.datasets.contains_key(name) {
            return Ok(());
        }
        let replica_count: usize = state.placement.partitions.iter().map(|partition| partition.replicas.len()).sum();
        let limit =
            self.context.config.get_dataset_limit(replica_count.div_ceil(state.iter_active_members().count().max(1)));
        if state.iter_event_datasets().count() >= limit {
            let message = format!(
                "cannot create dataset {name:?}: the limit is {limit} datasets; drop one, or raise --memory-limit on every node"
            );
            return Err(Error::new(ErrorCode::TooLarge, message));
        }
        Ok(())
    }

    /// Returns a dataset. It exists if any node has acknowledged it, but may lack the newest properties.
    pub async fn get_dataset(&self, name: &str) -> Result<Arc<Dataset>> {
        self.catalog().check_ready()?;
        if let Ok(dataset) = self.catalog().get_state().get_dataset(name) {
            return Ok(dataset.clone());
        }
        self.catalog().read_linearizable().await?.get_dataset(name).cloned()
    }

    /// Returns the datasets by name, with every property that any node has acknowledged. Without a quorum it returns
    /// what this node knows.
    pub async fn list_datasets(&self) -> Result<Vec<Arc<Dataset>>> {
        self.catalog().check_ready()?;
        let state = self.context.refresh_state().await.unwrap_or_else(|_| self.catalog().get_state());
        Ok(state.iter_event_datasets().cloned().collect())
    }

    /// Returns a dataset with every property that any node has acknowledged. It requires a quorum.
    pub async fn refresh_dataset(&self, name: &str) -> Result<Arc<Dataset>> {
        self.catalog().check_ready()?;
        self.context.refresh_state().await?.get_dataset(name).cloned()
    }

    /// Answers `query_json` over the events of a dataset that pass the row filter of `principal`, which must be authorized
    /// to read them. Dropping the future cancels the query on every node.
    pub async fn query_as(&self, principal: &Principal, dataset_name: &str, query_json: &str) -> Result<Arc<Answer>> {
        self.coordinator.query(principal, dataset_name, query_json).await
    }

    /// Like [`Self::query_as`], for a query of this node itself.
    pub async fn query(&self, dataset_name: &str, query_json: &str) -> Result<Arc<Answer>> {
        self.query_as(&Principal::for_node(), dataset_name, query_json).await
    }

    /// Commits `batches`, whose rows all have ids, as one live batch.
    ///
    /// After `no_quorum` or `partition_unavailable` the batch may or may not commit. Repeating it with the same
    /// `idempotency_key` within an hour, on any node, commits it at most once and returns its sequence. Other
    /// events with that key are a `conflict`.
    ///
    /// It hashes the events on the calling thread, which suits only small batches.
    pub async fn ingest(
        &self,
        dataset_name: &str,
        batches: Vec<EventBatch>,
        idempotency_key: Option<&str>,
    ) -> Result<CommitReceipt> {
        let key = idempotency_key
            .map(|text| BatchKey { text: text.to_owned(), body_hash: xxh3_128(&frame::encode(&batches)) });
        let ticket = self.issue_ingest_ticket()?;
        self.ingest_with_offsets(ticket, self.get_dataset(dataset_name).await?, batches, key, None, None).await
    }

    /// Returns the sequence of the batch that `dataset` has committed with `key` and its body within the last hour.
    pub async fn find_batch_sequence(&self, dataset: &Dataset, key: &BatchKey) -> Result<Option<Sequence>> {
        let reply = self.catalog().find_repeated_reply(key.bind(dataset)).await?;
        Ok(reply.filter(|sequence| ![KEY_CONFLICT, OFFSET_CONFLICT].contains(sequence)))
    }

    /// Fails with `overloaded` if the next live batch must be refused. Ask before parsing it.
    pub fn issue_ingest_ticket(&self) -> Result<IngestTicket> {
        self.log.issue_ticket()
    }

    /// Like [`Self::ingest`], and commits `offsets` and `new_columns` atomically with the batch. If the stored offsets are not those
    /// that `offsets` starts from, nothing commits and the error is `conflict`.
    pub async fn ingest_with_offsets(
        &self,
        ticket: IngestTicket,
        dataset: Arc<Dataset>,
        batches: Vec<EventBatch>,
        key: Option<BatchKey>,
        offsets: Option<OffsetUpdate>,
        new_columns: Option<NewColumns>,
    ) -> Result<CommitReceipt> {
        offsets.as_ref().map(OffsetUpdate::validate).transpose()?;
        // The events were parsed for `dataset`, and no other of its name may take them.
        let state = self.catalog().get_state();
        let known_sequence = state.get_dataset_by_id(dataset.id).map(|_| state.last_sequence)?;
        drop(state);
        self.context.check_in_service()?;
        let event_count = batches.iter().map(|batch| batch.len() as u64).sum();
        let key = key.map_or(CommitKey::None, |key| key.bind(&dataset));
        let rows = LiveRows::from_batches(&dataset, &batches, ticket.files)?;
        if !rows.is_from_feed() {
            // A refusal only makes the client send a load, so even one from a stale state is right, and saves the write.
            self.catalog().get_state().check_live_rows(&dataset, &rows, [])?;
        }
        let batch = AppendBatch { dataset_id: dataset.id, inputs: batches, key, offsets, rows: rows.clone() };
        let conflict = match self.log.append(&dataset, batch, new_columns).await? {
            OFFSET_CONFLICT => "the stored offsets differ from the batch's `from` offsets; read them again",
            KEY_CONFLICT => KEY_CONFLICT_MESSAGE,
            STALE_DEFINITION => "the key or the parse settings of the dataset have changed; send the batch again",
            sequence => {
                // The first copy of a repeated batch may have been replaced since.
                let new_rows = (sequence > known_sequence).then_some(&rows);
                let identity_warning = self.catalog().get_state().describe_feed_overlap(&dataset, new_rows);
                return Ok(CommitReceipt { sequence, event_count, identity_warning });
            }
        };
        Err(Error::new(ErrorCode::Conflict, conflict))
    }
}
