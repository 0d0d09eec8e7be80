//! One method per endpoint.

use std::convert::identity;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use userseq_model::{DatasetStatus, RETRY_KEY_PREFIX, WriteHistory, format_timestamp};

use crate::ClientError;
use crate::connection::{Connection, Json, Route};
use crate::wire::{
    ClusterStatus, Commit, CommitOptions, DataAbandonment, Dataset, DatasetDefinition, DatasetList, Empty,
    FinishedPart, IDEMPOTENCY_KEY_HEADER, InitRequest, InitResponse, Load, LoadCommit, LoadRequest, NodeRemoval,
    Partition, PartitionList, QueryList, RenameRequest, RunningQuery, SliceAddress, SnapshotStatus, StagedSlice,
};

type Result<T> = std::result::Result<T, ClientError>;

/// The credentials and retry policy of a [`Client`].
#[derive(Clone)]
pub struct ClientOptions {
    /// The bearer token of a cluster that has a secret. With a token, every connection uses TLS.
    pub token: Option<String>,
    /// How long to keep retrying after every URL has failed once. With zero, each URL is tried at most once.
    pub retry_timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { token: None, retry_timeout: Duration::from_secs(30) }
    }
}

/// Returns a key that no other commit uses.
pub fn generate_idempotency_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// A client of one cluster. Clones share their connections. Dropping the future of a query cancels the query.
#[derive(Clone)]
pub struct Client {
    pub(crate) connection: Arc<Connection>,
}

impl Client {
    /// Creates a client that uses the first of `urls` until it fails, then the next. It does not connect yet.
    pub fn new(urls: &[impl AsRef<str>], options: &ClientOptions) -> Result<Self> {
        Ok(Self { connection: Arc::new(Connection::new(urls, options)?) })
    }

    /// Returns a client with the same connections that starts at the URL `index`, modulo their number.
    pub fn prefer_url(&self, index: usize) -> Self {
        Self { connection: Arc::new(self.connection.prefer_url(index)) }
    }

    /// Returns the number of URLs that the client was created with.
    pub fn get_url_count(&self) -> usize {
        self.connection.get_url_count()
    }

    /// Returns how many requests of this client and its clones got status 429, including those that were retried.
    pub fn get_refusal_count(&self) -> u64 {
        self.connection.get_refusal_count()
    }

    /// Succeeds if a node is running, whether or not it has joined a cluster.
    pub async fn check_health(&self) -> Result<()> {
        self.execute((Method::GET, &["health"]), identity).await
    }

    /// Succeeds if a node has joined its cluster and can answer queries.
    pub async fn check_readiness(&self) -> Result<()> {
        self.execute((Method::GET, &["ready"]), identity).await
    }

    /// Founds the cluster, whose partitions are placed once `node_count` nodes have joined. Returns `false`, and
    /// changes nothing, if the cluster already exists.
    pub async fn init_cluster(&self, node_count: usize) -> Result<bool> {
        let customize = |request: RequestBuilder| request.json(&InitRequest { node_count });
        Ok(self.fetch::<InitResponse>((Method::POST, &["cluster", "init"]), customize).await?.created)
    }

    /// Restores a lost catalog quorum from the most advanced reachable voter. Commits that only the other voters
    /// know of are lost.
    pub async fn override_quorum(&self) -> Result<()> {
        self.execute((Method::POST, &["cluster", "override-quorum"]), identity).await
    }

    /// Returns the state of the cluster.
    pub async fn get_cluster(&self) -> Result<ClusterStatus> {
        self.fetch((Method::GET, &["cluster"]), identity).await
    }

    /// Returns the newest snapshot. Unlike [`Self::get_cluster`] it involves one node only, so it suits polling.
    pub async fn get_snapshot(&self) -> Result<SnapshotStatus> {
        self.fetch((Method::GET, &["cluster", "snapshot"]), identity).await
    }

    /// Returns the partitions and their replicas.
    pub async fn list_partitions(&self) -> Result<Vec<Partition>> {
        Ok(self.fetch::<PartitionList>((Method::GET, &["cluster", "partitions"]), identity).await?.partitions)
    }

    /// Drains and removes the node with the id, URL or advertised address `node`.
    pub async fn remove_node(&self, node: &str) -> Result<()> {
        let removal = NodeRemoval { node: node.to_owned() };
        self.execute((Method::POST, &["cluster", "remove-node"]), |request| request.json(&removal)).await
    }

    /// Removes `lost_nodes`, which must be all the nodes that are down, and gives up the events that only they had.
    pub async fn abandon_data(&self, lost_nodes: Vec<String>) -> Result<()> {
        let abandonment = DataAbandonment { lost_nodes };
        self.execute((Method::POST, &["cluster", "abandon-data"]), |request| request.json(&abandonment)).await
    }

    /// Returns the datasets that the token may read.
    pub async fn list_datasets(&self) -> Result<Vec<Dataset>> {
        Ok(self.fetch::<DatasetList>((Method::GET, &["datasets"]), identity).await?.datasets)
    }

    /// Returns a dataset with every acknowledged change, or an error with the code `not_found`. It requires a quorum.
    pub async fn get_dataset(&self, dataset: &str) -> Result<Dataset> {
        self.fetch((Method::GET, &["datasets", dataset]), |request| request.query(&[("require_quorum", true)])).await
    }

    /// Like [`Self::get_dataset`], but a node without a quorum returns its own, possibly stale, state.
    pub async fn get_dataset_allowing_stale(&self, dataset: &str) -> Result<Dataset> {
        self.fetch((Method::GET, &["datasets", dataset]), identity).await
    }

    /// Creates a dataset or adds properties to it.
    pub async fn put_dataset(&self, dataset: &str, definition: &DatasetDefinition) -> Result<Dataset> {
        self.fetch_once((Method::PUT, &["datasets", dataset]), |request| request.json(definition)).await
    }

    /// Renames a property of `dataset`.
    pub async fn rename_property(&self, dataset: &str, rename: &RenameRequest) -> Result<Dataset> {
        self.fetch_once((Method::POST, &["datasets", dataset, "renames"]), |request| request.json(rename)).await
    }

    /// Like [`Self::put_dataset`], without the properties that the dataset has in another spelling.
    pub async fn add_columns(&self, dataset: &str, definition: &DatasetDefinition) -> Result<Dataset> {
        let customize = |request: RequestBuilder| request.query(&[("add_columns", true)]).json(definition);
        self.fetch_once((Method::PUT, &["datasets", dataset]), customize).await
    }

    /// Commits one live batch. Without `idempotency_key`, a random one covers the retries of this call.
    pub async fn send_events(
        &self,
        dataset: &str,
        content_type: &str,
        body: Bytes,
        idempotency_key: Option<&str>,
    ) -> Result<Commit> {
        self.send_file_events(dataset, content_type, body, idempotency_key, None).await
    }

    /// Like [`Self::send_events`]. With `files`, the body has all their rows, and the error `ambiguous_identity` means that they
    /// must be sent as a load.
    pub async fn send_file_events(
        &self,
        dataset: &str,
        content_type: &str,
        body: Bytes,
        idempotency_key: Option<&str>,
        files: Option<&userseq_model::FileDigests>,
    ) -> Result<Commit> {
        let generate_key = || format!("{RETRY_KEY_PREFIX}{}", generate_idempotency_key());
        let key = idempotency_key.map_or_else(generate_key, str::to_owned);
        let files = files.map(|files| serde_json::json!(files).to_string());
        self.fetch((Method::POST, &["datasets", dataset, "events"]), |request| {
            let request = files.iter().fold(request, |request, files| request.header(crate::wire::FILES_HEADER, files));
            request.header(IDEMPOTENCY_KEY_HEADER, &key).header(CONTENT_TYPE, content_type).body(body.clone())
        })
        .await
    }

    /// Runs a query and returns the JSON of the response, which `QueryResponse::from_json` parses.
    pub async fn query(&self, dataset: &str, query_json: &str) -> Result<String> {
        let customize =
            |request: RequestBuilder| request.header(CONTENT_TYPE, "application/json").body(query_json.to_owned());
        self.connection.send_hedged((Method::POST, &["datasets", dataset, "query"]), customize).await
    }

    /// Returns the SQL views that read `dataset`.
    pub async fn list_views(&self, dataset: &str) -> Result<Vec<crate::wire::View>> {
        Ok(self.fetch::<crate::wire::ViewList>((Method::GET, &["datasets", dataset, "views"]), identity).await?.views)
    }

    /// Stores a view that [`Self::list_views`] returned, unless it exists.
    pub async fn restore_view(&self, dataset: &str, view: &crate::wire::View) -> Result<()> {
        self.execute((Method::POST, &["datasets", dataset, "views"]), |request| request.json(view)).await
    }

    /// Runs SQL, and returns the result of its last statement.
    pub async fn run_sql(&self, body: &crate::wire::SqlRequest) -> Result<crate::wire::SqlResponse> {
        self.fetch_once((Method::POST, &["sql"]), |request| request.json(body)).await
    }

    /// Returns the queries that one node is coordinating.
    pub async fn list_queries(&self) -> Result<Vec<RunningQuery>> {
        Ok(self.fetch::<QueryList>((Method::GET, &["queries"]), identity).await?.queries)
    }

    /// Cancels a query that the same node listed.
    pub async fn cancel_query(&self, query_id: &str) -> Result<()> {
        self.execute((Method::DELETE, &["queries", query_id]), identity).await
    }

    /// Returns the dropped live corrections of a dataset, and the repeated ids of `all_events` or of a sample.
    pub async fn get_dataset_status(&self, dataset: &str, all_events: bool) -> Result<DatasetStatus> {
        self.fetch((Method::GET, &["datasets", dataset, "status"]), |request| {
            request.query(&[("all_events", all_events)])
        })
        .await
    }

    /// Folds the delta into the base on every replica and returns when that is done.
    pub async fn compact(&self, dataset: &str) -> Result<()> {
        self.execute((Method::POST, &["datasets", dataset, "compact"]), identity).await
    }

    /// Returns what a dataset remembers of its writes.
    pub async fn get_write_history(&self, dataset: &str) -> Result<WriteHistory> {
        self.fetch((Method::GET, &["datasets", dataset, "write-history"]), identity).await
    }

    /// Returns the constants on which the generated ids of `dataset` depend.
    pub async fn get_id_scheme(&self, dataset: &str) -> Result<userseq_model::IdScheme> {
        Ok(*self.get_write_history(dataset).await?.id_scheme.unwrap_or_default())
    }

    /// Begins a bulk load, or returns the one that was begun with `idempotency_key`.
    pub async fn begin_load(&self, dataset: &str, idempotency_key: Option<&str>) -> Result<Load> {
        self.begin_load_with(dataset, idempotency_key, &LoadRequest::default()).await
    }

    /// Like [`Self::begin_load`], with a `body` that may create the dataset.
    pub async fn begin_load_with(
        &self,
        dataset: &str,
        idempotency_key: Option<&str>,
        body: &LoadRequest,
    ) -> Result<Load> {
        let key = idempotency_key.map_or_else(generate_idempotency_key, str::to_owned);
        let customize = |request: RequestBuilder| request.header(IDEMPOTENCY_KEY_HEADER, &key).json(body);
        self.fetch((Method::POST, &["datasets", dataset, "loads"]), customize).await
    }

    /// Returns the load of events that was begun with `idempotency_key`, or an error with the code `not_found`.
    pub async fn resume_load(&self, dataset: &str, idempotency_key: &str) -> Result<Load> {
        let customize = |request: RequestBuilder| {
            request.header(IDEMPOTENCY_KEY_HEADER, idempotency_key).query(&[("resume", true)])
        };
        self.fetch((Method::POST, &["datasets", dataset, "loads"]), customize).await
    }

    /// Stages one slice. `content_type` is [`crate::wire::SLICE_CONTENT_TYPE`] or any type of a live batch.
    pub async fn add_load_slice(
        &self,
        dataset: &str,
        load_id: u64,
        address: SliceAddress,
        content_type: &str,
        body: Bytes,
    ) -> Result<StagedSlice> {
        let [load_id, part, attempt, index] =
            [load_id, address.part.into(), address.attempt, address.slice_index.into()].map(|id| id.to_string());
        let path = ["datasets", dataset, "loads", &load_id, "parts", &part, "attempts", &attempt, "slices", &index];
        self.fetch((Method::PUT, &path), |request| request.header(CONTENT_TYPE, content_type).body(body.clone())).await
    }

    /// Records the `history` of the encoded slices of an attempt, before it finishes its part.
    pub async fn record_part_history(
        &self,
        dataset: &str,
        load_id: u64,
        (part, attempt): (u32, u64),
        history: &WriteHistory,
    ) -> Result<()> {
        let [load_id, part, attempt] = [load_id, part.into(), attempt].map(|id| id.to_string());
        let path = ["datasets", dataset, "loads", &load_id, "parts", &part, "attempts", &attempt, "write-history"];
        self.execute((Method::PUT, &path), |request| request.json(history)).await
    }

    /// Adds a part to the load, once all its slices are staged.
    pub async fn finish_load_part(&self, dataset: &str, load_id: u64, part: u32, totals: FinishedPart) -> Result<()> {
        let path = ["datasets", dataset, "loads", &load_id.to_string(), "parts", &part.to_string()];
        self.execute((Method::PUT, &path), |request| request.json(&totals)).await
    }

    /// Commits the finished parts of a load atomically.
    pub async fn commit_load(&self, dataset: &str, load_id: u64, options: CommitOptions) -> Result<LoadCommit> {
        let complete_until =
            ["complete_until", "min_complete_until"].map(|name| (name, options.complete_until.map(format_timestamp)));
        let segments = ["datasets", dataset, "loads", &load_id.to_string(), "commit"];
        let on_conflict = [("on_conflict", options.on_conflict)];
        let flags = [("incomplete", options.is_incomplete), ("allow_reread", options.allows_reread)];
        let flags = Vec::from_iter(flags.into_iter().filter(|(_, is_set)| *is_set));
        let customize = |request: RequestBuilder| request.query(&complete_until).query(&on_conflict).query(&flags);
        self.fetch((Method::POST, &segments), customize).await
    }

    /// Discards an uncommitted load.
    pub async fn abort_load(&self, dataset: &str, load_id: u64) -> Result<()> {
        self.execute((Method::DELETE, &["datasets", dataset, "loads", &load_id.to_string()]), identity).await
    }

    pub(crate) async fn fetch<T: DeserializeOwned>(
        &self,
        route: Route<'_>,
        customize: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T> {
        self.connection.send(route, customize).await.map(|Json(body)| body)
    }

    /// Like [`Self::fetch`], with a random idempotency key, so that only one of the attempts has an effect.
    pub(crate) async fn fetch_once<T: DeserializeOwned>(
        &self,
        route: Route<'_>,
        customize: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T> {
        let key = generate_idempotency_key();
        self.fetch(route, |request| customize(request.header(IDEMPOTENCY_KEY_HEADER, &key))).await
    }

    pub(crate) async fn execute(
        &self,
        route: Route<'_>,
        customize: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<()> {
        self.fetch(route, customize).await.map(|Empty {}| ())
    }
}
