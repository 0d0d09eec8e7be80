//! Answers a query on any node: pins a snapshot, gathers partial results over a tree, and finishes them.
//!
//! Invariants:
//! - All rounds of an answer read one published snapshot, and every user is counted exactly once in each round.
//! - A node answers nothing until its catalog has done the linearizable read of this boot. From then on its published
//!   snapshot only grows, and so do the snapshots that it returns.
//! - A valid query whose replicas answer does not call the catalog, so queries continue without a quorum.

mod admission;
mod admission_queue;
mod answer;
mod balancer;
mod calls;
mod executor;
mod health;
mod helping;
mod plan;
mod planner;
mod protocol;
mod reducers;
mod retention;
mod scan_slots;
mod scanner;
mod sharing;
mod speeds;
mod takeover;
mod tree;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use userseq_catalog::{CatalogState, DatasetId, PublishedSnapshot, Sequence};
use userseq_engine::ScanRequest;
use userseq_model::{Error, ErrorCode, Query, Result, get_lag_seconds};

pub use self::answer::Answer;
pub(crate) use self::balancer::predict_scanned_ranges;
use self::executor::{Executor, PinnedQuery, get_snapshot};
pub(crate) use self::plan::subtract_ranges;
use self::retention::SnapshotRetainer;
use self::scanner::Scanner;
use self::sharing::SharedExecutions;
use self::tree::Tree;
use crate::context::Context;
use crate::replica::Replicas;

/// The pauses before a query that found a partition unavailable starts again. They outlast a replica that is a moment
/// behind.
const RESTART_DELAYS: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(1000)];
/// Until a query is this old, a restart also waits for the newest placement. It outlasts a change of catalog parent.
const PLACEMENT_REFRESH_PERIOD: Duration = Duration::from_secs(4);

/// Coordinates the queries that this node receives, and serves its part of those of other nodes.
pub(crate) struct Coordinator {
    context: Arc<Context>,
    executor: Arc<Executor>,
    executions: SharedExecutions,
    retainer: SnapshotRetainer,
    /// A query does not join an execution whose snapshot is older than this. It starts at the published snapshot, which
    /// bounds those that earlier boots returned.
    newest_returned: Mutex<Option<PublishedSnapshot>>,
}

impl Coordinator {
    /// Starts the scan threads and registers the query services.
    pub fn start(context: Arc<Context>, replicas: Arc<Replicas>) -> Arc<Self> {
        let tree = Tree::start(context.clone(), Scanner::new(&context, replicas));
        let executor = Executor::start(context.clone(), tree);
        let retainer = SnapshotRetainer::start(&context);
        Arc::new(Self {
            context,
            executor,
            retainer,
            executions: SharedExecutions::default(),
            newest_returned: Mutex::default(),
        })
    }

    /// Answers `query_json` over `dataset`. Dropping the future cancels the query on every node.
    pub async fn query(self: &Arc<Self>, dataset: &str, query_json: &str) -> Result<Arc<Answer>> {
        let start = Instant::now();
        self.context.catalog.check_ready()?;
        let query_json = Arc::from(query_json);
        let (dataset_id, request) = self.prepare_query(dataset, &query_json).await?;
        let query = request.query();
        let deadline = start + query.timeout;
        let snapshot = timeout_at(deadline, self.pin_snapshot(query)).await.map_err(|_| {
            let published = self.context.catalog.get_state().published.sequence;
            describe_timeout(query, &format!("the requested snapshot is not visible; the newest is {published}"))
        })??;
        // The snapshot may hold values of a type that has widened since the query was parsed.
        let state = self.context.catalog.get_state();
        let is_schema_current = state.get_dataset(dataset).is_ok_and(|current| current.schema == *request.schema());
        let (dataset_id, request) = match is_schema_current {
            true => (dataset_id, Arc::clone(&request)),
            false => self.prepare_query(dataset, &query_json).await?,
        };

        let published = self.context.catalog.get_state().published;
        let oldest_snapshot = snapshot.min(*self.newest_returned.lock().get_or_insert(published));
        let completeness = self.context.catalog.get_state().get_completeness(dataset_id, snapshot);
        let first_request = Arc::clone(&request);
        let pinned = PinnedQuery { dataset_id, query_json, first_request, snapshot, completeness, oldest_snapshot };
        let response = timeout_at(deadline, self.join_or_execute(pinned, start)).await;
        let response = response.map_err(|_| describe_timeout(query, "the scan did not finish"))??;
        if query.snapshot.is_none() {
            self.retainer.retain_snapshot(&response);
        }
        let mut newest_returned = self.newest_returned.lock();
        *newest_returned = Some(get_snapshot(&response)).max(*newest_returned);
        Ok(response)
    }

    /// A dataset or property may have been created through another node a moment ago, so an error is confirmed
    /// against a fresh state.
    async fn prepare_query(&self, dataset: &str, query_json: &Arc<str>) -> Result<(DatasetId, Arc<ScanRequest>)> {
        let error = match self.parse_query(&self.context.catalog.get_state(), dataset, query_json).await {
            Err(error) => error,
            prepared => return prepared,
        };
        let state = self.context.refresh_state().await.map_err(|failure| failure.with_context(error))?;
        self.parse_query(&state, dataset, query_json).await
    }

    async fn parse_query(
        &self,
        state: &CatalogState,
        dataset: &str,
        query_json: &Arc<str>,
    ) -> Result<(DatasetId, Arc<ScanRequest>)> {
        let (dataset, query_json) = (Arc::clone(state.get_dataset(dataset)?), Arc::clone(query_json));
        let [high, low] = [(); 2].map(|()| u128::from(self.context.environment().generate_random()));
        let max_partial_bytes = self.context.config.get_partial_byte_limit();
        let parse = move || {
            let request = ScanRequest::new(high << 64 | low, &query_json, &dataset.schema)?;
            Ok((dataset.id, request.with_max_partial_bytes(max_partial_bytes).into()))
        };
        self.context.environment().run_blocking(parse).await
    }

    async fn pin_snapshot(&self, query: &Query) -> Result<PublishedSnapshot> {
        if let Some(sequence) = query.snapshot {
            return self.find_requested_snapshot(Sequence(sequence)).await;
        }
        let min_sequence = query.min_snapshot.unwrap_or(0);
        Ok(self.context.catalog.wait_until(|state| state.published.sequence >= Sequence(min_sequence)).await.published)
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
        self.executions.join_or_start(&pinned, pinned.oldest_snapshot, execution).await
    }

    /// A query that outlives its snapshot also finds its partitions unavailable, and so restarts at a newer one.
    async fn execute_with_restarts(self: Arc<Self>, mut pinned: PinnedQuery, start: Instant) -> Result<Arc<Answer>> {
        let mut restart_delays = RESTART_DELAYS.into_iter();
        let mut response = loop {
            match (self.executor.execute_query(&pinned).await, restart_delays.next()) {
                (Err(error), Some(delay)) if error.code == ErrorCode::PartitionUnavailable => {
                    // The ranges may have moved without this node's knowledge. Without a quorum none has.
                    let refresh = timeout_at(start + PLACEMENT_REFRESH_PERIOD, self.context.refresh_state());
                    let _ = tokio::join!(biased; tokio::time::sleep(delay), refresh);
                    pinned.snapshot = self.pin_snapshot(pinned.first_request.query()).await?;
                    pinned.oldest_snapshot = pinned.snapshot;
                    pinned.completeness =
                        self.context.catalog.get_state().get_completeness(pinned.dataset_id, pinned.snapshot);
                }
                (outcome, _) => break outcome?,
            }
        };
        response.stats.elapsed_seconds = start.elapsed().as_secs_f64();
        response.lag_seconds = get_lag_seconds(response.watermark, self.context.environment().get_wall_time());
        Ok(Arc::new(response))
    }
}

fn describe_timeout(query: &Query, reason: &str) -> Error {
    Error::new(ErrorCode::Timeout, format!("the query exceeded its timeout of {:?}: {reason}", query.timeout))
}
