//! Answers a query on any node: pins a snapshot, gathers partial results over a tree, and finishes them.
//!
//! Invariants:
//! - All rounds of an answer read one published snapshot, and every user is counted exactly once in each round.
//! - A node answers nothing until its catalog has done the linearizable read of this boot. From then on its published
//!   snapshot only grows, and so do the snapshots that it returns.
//! - A snapshot is read only under the dataset and the tables that it had, and with types that hold the stored values.
//! - A valid query whose replicas answer does not call the catalog, so queries continue without a quorum.

mod admission;
mod admission_queue;
mod answer;
mod audiences;
mod balancer;
mod budget;
mod calls;
mod costs;
mod earlier_events;
mod executor;
mod health;
mod helping;
mod parsing;
mod plan;
mod planner;
mod programs;
mod protocol;
mod reducers;
mod retention;
mod scan_slots;
mod scan_table;
mod scanner;
mod sharing;
mod speeds;
mod tables;
mod takeover;
mod ticket;
mod tree;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use userseq_catalog::{CatalogState, Dataset, DatasetId, PublishedSnapshot, Sequence};
use userseq_engine::ScanRequest;
use userseq_model::query::Scope;
use userseq_model::{
    Error, ErrorCode, Principal, Query, Result, Table, Timestamp, create_table_name_filter, get_lag_seconds,
};

pub use self::answer::Answer;
pub(crate) use self::audiences::UserListing;
pub(crate) use self::balancer::{predict_scanned_ranges, predict_share};
use self::budget::MemoryBudget;
use self::executor::{Executor, PinnedQuery, get_snapshot};
pub(crate) use self::health::HealthMonitor;
pub(crate) use self::plan::add_margins;
use self::retention::SnapshotRetainer;
use self::scanner::Scanner;
use self::sharing::{JoinScope, SharedExecutions};
use self::tree::Tree;
pub use self::usage::Usage;
use crate::context::Context;
use crate::error::ClusterError;
use crate::replica::Replicas;

/// The pauses before a query that found a partition unavailable starts again. They outlast a replica that is a moment
/// behind.
const RESTART_DELAYS: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(1000)];
/// Until a query is this old, a restart also waits for the newest placement. It outlasts a change of catalog parent.
const PLACEMENT_REFRESH_PERIOD: Duration = Duration::from_secs(4);
/// How long a large query waits for the memory to be parsed, and an audience for that to be saved.
const PARSING_TIMEOUT: Duration = Duration::from_secs(5);
const AUDIENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// Coordinates the queries that this node receives, and serves its part of those of other nodes.
pub(crate) struct Coordinator {
    context: Arc<Context>,
    executor: Arc<Executor>,
    executions: SharedExecutions,
    retainer: SnapshotRetainer,
    parsing_budget: MemoryBudget,
    audience_budget: MemoryBudget,
    /// A query does not join an execution whose snapshot is older than this. It starts at the published snapshot, which
    /// bounds those that earlier boots returned.
    newest_returned: Mutex<Option<PublishedSnapshot>>,
}

impl Coordinator {
    /// Starts the scan threads and registers the query services.
    pub fn start(context: Arc<Context>, replicas: Arc<Replicas>) -> Arc<Self> {
        let tree = Tree::start(context.clone(), Scanner::new(&context, replicas.clone()));
        let executor = Executor::start(context.clone(), tree);
        context.environment().spawn(executor.admission.clone().report_warm_up(replicas));
        let retainer = SnapshotRetainer::start(&context);
        let budget_bytes = context.config.get_scan_byte_limit() as usize / 2;
        Arc::new(Self {
            parsing_budget: MemoryBudget::new(budget_bytes, "large queries", PARSING_TIMEOUT),
            audience_budget: MemoryBudget::new(budget_bytes, "the audiences that are being saved", AUDIENCE_TIMEOUT),
            context,
            executor,
            retainer,
            executions: SharedExecutions::default(),
            newest_returned: Mutex::default(),
        })
    }

    /// Answers `query_json` over `dataset`. Dropping the future cancels the query on every node.
    pub async fn query(
        self: &Arc<Self>,
        principal: &Principal,
        dataset: &str,
        query_json: &str,
    ) -> Result<Arc<Answer>> {
        let start = Instant::now();
        self.context.retry_if_recreated(dataset, || self.answer_query(principal, dataset, query_json, start)).await
    }

    async fn answer_query(
        self: &Arc<Self>,
        principal: &Principal,
        dataset: &str,
        query_json: &str,
        start: Instant,
    ) -> Result<Arc<Answer>> {
        let _memory = self.reserve_query_memory(query_json).await?;
        let pinned = self.pin_query(principal, dataset, query_json, start).await?;
        let request = Arc::clone(&pinned.first_request);
        let query = request.query();
        let response = timeout_at(start + query.timeout, self.join_or_execute(pinned, start)).await;
        let response = response.map_err(|_| describe_timeout(query, "the scan did not finish"))??;
        if query.snapshot.is_none() {
            self.retainer.retain_snapshot(&response, self.context.get_corrected_time());
        }
        let mut newest_returned = self.newest_returned.lock();
        *newest_returned = Some(get_snapshot(&response)).max(*newest_returned);
        Ok(response)
    }

    /// Returns the published snapshot, for a reply that discloses it or an older one. No later query returns less.
    pub fn record_returned_snapshot(&self) -> PublishedSnapshot {
        *self.newest_returned.lock().insert(self.context.catalog.get_state().published)
    }

    /// Validates a query that arrived at `start`, and chooses its snapshot.
    async fn pin_query(
        &self,
        principal: &Principal,
        dataset: &str,
        query_json: &str,
        start: Instant,
    ) -> Result<PinnedQuery> {
        self.context.catalog.check_ready()?;
        let (query_json, now) = (Arc::from(query_json), Some(self.context.read_corrected_time().await));
        let request = self.prepare_query(principal, dataset, &query_json, now).await?;
        let query = request.query();
        let (dataset, snapshot) =
            timeout_at(start + query.timeout, self.pin_snapshot(dataset, query)).await.map_err(|_| {
                let published = self.context.catalog.get_state().published.sequence;
                describe_timeout(query, &format!("the requested snapshot is not visible; the newest is {published}"))
            })??;
        let (state, dataset_id) = (self.context.catalog.get_state(), dataset.id);
        let first_request =
            self.update_request(principal, dataset_id, &query_json, &request, snapshot.sequence).await?;
        let oldest_snapshot = snapshot.min(*self.newest_returned.lock().get_or_insert(state.published));
        let completeness = state.get_completeness(dataset_id, snapshot);
        let principal = Arc::new(principal.clone());
        Ok(PinnedQuery { principal, dataset_id, query_json, first_request, snapshot, completeness, oldest_snapshot })
    }

    /// A dataset, property or table may have been created through another node a moment ago, so an error is confirmed
    /// against a fresh state.
    async fn prepare_query(
        &self,
        principal: &Principal,
        dataset: &str,
        query_json: &Arc<str>,
        now: Option<Timestamp>,
    ) -> Result<Arc<ScanRequest>> {
        // An error names the tables that the query does not.
        let prepare = async |state: Arc<CatalogState>, lists_all_tables: bool| {
            let dataset = state.get_dataset(dataset)?;
            let sequence = Query::peek_snapshot(query_json).filter(|sequence| state.find_snapshot(*sequence).is_some());
            let (sequence, is_named) = (sequence.unwrap_or(state.last_sequence), create_table_name_filter(query_json));
            let is_selected = |name: &str| lists_all_tables || is_named(name);
            let tables = state.select_tables_in(&principal.get_namespace(), dataset.id, sequence, is_selected);
            self.parse_query(principal, dataset.clone(), tables, query_json, now).await
        };
        let error: Error = match prepare(self.context.catalog.get_state(), false).await {
            Err(error) => error,
            prepared => return prepared,
        };
        prepare(self.context.refresh_state().await.map_err(|failure| failure.with_context(error))?, true).await
    }

    /// Returns `request`, or a new one if the snapshot `sequence` has other tables or may hold values of a wider type.
    async fn update_request(
        &self,
        principal: &Principal,
        dataset_id: DatasetId,
        query_json: &Arc<str>,
        request: &Arc<ScanRequest>,
        sequence: Sequence,
    ) -> Result<Arc<ScanRequest>> {
        let state = self.context.catalog.get_state();
        let dataset = state.get_dataset_by_id(dataset_id)?;
        let tables = state.select_tables_in(
            &principal.get_namespace(),
            dataset_id,
            sequence,
            create_table_name_filter(query_json),
        );
        let hides_property = |table: &Arc<Table>| {
            let names = dataset.schema.properties.iter().map(|property| &property.name);
            let mut names = names.chain(dataset.schema.renames.iter().map(|rename| &rename.name));
            names.any(|name| Table::strip_prefix(&table.name, name).is_some())
        };
        let has_same_tables =
            request.tables().iter().all(|table| tables.contains(table)) && !tables.iter().any(hides_property);
        if dataset.schema == *request.schema() && has_same_tables {
            return Ok(Arc::clone(request));
        }
        self.parse_query(principal, dataset.clone(), tables, query_json, request.now()).await
    }

    async fn parse_query(
        &self,
        principal: &Principal,
        dataset: Arc<Dataset>,
        tables: Vec<Arc<Table>>,
        query_json: &Arc<str>,
        now: Option<Timestamp>,
    ) -> Result<Arc<ScanRequest>> {
        let (query_id, query_json) = (self.generate_query_id(), Arc::clone(query_json));
        let (max_partial_bytes, row_filter) =
            (self.context.config.get_partial_byte_limit(), principal.row_filter.clone());
        let parse = move || {
            let scope = Scope { schema: &dataset.schema, tables: &tables, now };
            let request = ScanRequest::new_in_scope(query_id, &query_json, scope)?.with_row_filter(&row_filter)?;
            Ok(request.with_max_partial_bytes(max_partial_bytes).into())
        };
        self.context.environment().run_blocking(parse).await
    }

    fn generate_query_id(&self) -> u128 {
        let [high, low] = [(); 2].map(|()| u128::from(self.context.environment().generate_random()));
        high << 64 | low
    }

    async fn pin_snapshot(&self, dataset_name: &str, query: &Query) -> Result<(Arc<Dataset>, PublishedSnapshot)> {
        let min_sequence = Sequence(query.min_snapshot.filter(|_| query.snapshot.is_none()).unwrap_or(0));
        self.context.catalog.wait_until(|state| state.published.sequence >= min_sequence).await;
        self.find_dataset_snapshot(dataset_name, query.snapshot.map(Sequence)).await
    }

    /// Returns a dataset and its snapshot `sequence`, or its newest. The schema holds every event of that snapshot.
    pub async fn find_dataset_snapshot(
        &self,
        dataset_name: &str,
        sequence: Option<Sequence>,
    ) -> Result<(Arc<Dataset>, PublishedSnapshot)> {
        let catalog = &self.context.catalog;
        if let Some(sequence) = sequence {
            let snapshot = self.find_requested_snapshot(sequence).await?;
            let dataset = catalog.get_state().get_dataset(dataset_name)?.clone();
            return dataset.check_snapshot(sequence).map(|()| (dataset, snapshot));
        }
        let mut state = catalog.get_state();
        loop {
            let dataset = state.get_dataset(dataset_name)?.clone();
            if state.published.sequence >= dataset.created_sequence {
                return Ok((dataset, state.published));
            }
            let publication = catalog.wait_until(|state| state.published.sequence >= dataset.created_sequence);
            let published = tokio::time::timeout(self.context.settings().rpc_timeout, publication).await;
            state = published.map_err(|_| ClusterError::ReplicaBehind(dataset.created_sequence))?;
        }
    }

    /// Returns the snapshot `sequence`, which a node that is ahead of this one may have returned.
    pub async fn find_requested_snapshot(&self, sequence: Sequence) -> Result<PublishedSnapshot> {
        let mut state = self.context.catalog.get_state();
        if sequence > state.published.sequence {
            state = self.context.catalog.read_linearizable().await?;
        }
        let (oldest, newest) = (state.get_snapshot_floor(), state.published.sequence);
        state.find_snapshot(sequence).ok_or_else(|| {
            if sequence < oldest {
                let message = format!("snapshot {sequence} has expired; the oldest is {oldest}");
                return Error::new(ErrorCode::SnapshotExpired, message);
            }
            Error::invalid_request(format!(
                "snapshot {sequence} was never published (the newest is {newest}); to read a commit, use min_snapshot"
            ))
        })
    }

    async fn join_or_execute(self: &Arc<Self>, pinned: PinnedQuery, start: Instant) -> Result<Arc<Answer>> {
        let execution = Box::pin(Arc::clone(self).execute_with_restarts(pinned.clone(), start));
        if !pinned.first_request.query().cache {
            return execution.await;
        }
        self.executions.join_or_start(&pinned, pinned.oldest_snapshot, JoinScope::OwnPrincipal, execution).await
    }

    /// A query whose snapshot has expired also finds its partitions unavailable, and so restarts at a newer one.
    async fn execute_with_restarts(self: Arc<Self>, mut pinned: PinnedQuery, start: Instant) -> Result<Arc<Answer>> {
        let mut restart_delays = RESTART_DELAYS.into_iter();
        let mut response = loop {
            // Queries that name a snapshot do not renew it, or a series of them would keep erased events for good.
            let outcome = tokio::select! {
                biased;
                outcome = self.executor.execute_query(&pinned) => outcome,
                never = self.retainer.keep_renewing(pinned.snapshot.sequence), if pinned.first_request.query().snapshot.is_none() => match never {},
            };
            let error = match outcome {
                Err(error) if error.code == ErrorCode::PartitionUnavailable => error,
                outcome => break outcome?,
            };
            // A schema can widen only a bounded number of times, so those restarts are not counted.
            if self.find_widened_dataset(pinned.dataset_id, &pinned.first_request)?.is_none() {
                let delay = restart_delays.next().ok_or(error)?;
                // The ranges may have moved without this node's knowledge. Without a quorum none has.
                let refresh = timeout_at(start + PLACEMENT_REFRESH_PERIOD, self.context.refresh_state());
                let _ = tokio::join!(biased; tokio::time::sleep(delay), refresh);
            }
            let dataset = self.context.catalog.get_state().get_dataset_by_id(pinned.dataset_id)?.clone();
            (_, pinned.snapshot) = self.pin_snapshot(&dataset.name, pinned.first_request.query()).await?;
            pinned.oldest_snapshot = pinned.snapshot;
            let PinnedQuery { principal, dataset_id, query_json, first_request, snapshot, .. } = &pinned;
            pinned.first_request =
                self.update_request(principal, *dataset_id, query_json, first_request, snapshot.sequence).await?;
            pinned.completeness = self.context.catalog.get_state().get_completeness(pinned.dataset_id, pinned.snapshot);
        };
        response.stats.elapsed_seconds = start.elapsed().as_secs_f64();
        response.lag_seconds = get_lag_seconds(response.watermark, self.context.environment().get_wall_time());
        Ok(Arc::new(response))
    }

    /// Returns the dataset if one of its properties has a wider type than in `request`.
    fn find_widened_dataset(&self, dataset_id: DatasetId, request: &ScanRequest) -> Result<Option<Arc<Dataset>>> {
        let dataset = self.context.catalog.get_state().get_dataset_by_id(dataset_id)?.clone();
        Ok(Some(dataset).filter(|dataset| !dataset.schema.properties.starts_with(&request.schema().properties)))
    }
}

fn describe_timeout(query: &Query, reason: &str) -> Error {
    Error::new(ErrorCode::Timeout, format!("the query exceeded its timeout of {:?}: {reason}", query.timeout))
}
