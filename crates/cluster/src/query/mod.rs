//! Answers a query on any node: pins a snapshot, gathers partial results over a tree, and finishes them.
//!
//! Invariants:
//! - All rounds of an answer read one published snapshot, and every user is counted exactly once in each round.
//! - A node answers nothing until its catalog has done the linearizable read of this boot. From then on its published
//!   snapshot only grows, and so do the snapshots that it returns.
//! - A valid query does not call the catalog, so queries continue without a quorum.

mod admission;
mod health;
mod plan;
mod protocol;
mod scanner;
mod sharing;
mod tree;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use userseq_catalog::{CatalogState, DatasetId, PublishedSnapshot, Sequence};
use userseq_engine::{Outcome, ScanRequest};
use userseq_model::{Error, ErrorCode, Query, QueryResponse, QueryStats, Result, get_lag_seconds};

use self::admission::Priority;
use self::protocol::{Cost, Round};
use self::scanner::Scanner;
use self::sharing::SharedExecutions;
use self::tree::Tree;
use crate::context::Context;
use crate::replica::Replicas;

/// Four levels of delegation reach a million nodes.
const MAX_TREE_DEPTH: u8 = 4;
/// The pauses before a query that found a partition unavailable starts again. They outlast a placement change that
/// this node has not seen yet, and a replica that is a moment behind.
const RESTART_DELAYS: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(1000)];

/// Coordinates the queries that this node receives, and serves its part of those of other nodes.
pub(crate) struct Coordinator {
    context: Arc<Context>,
    tree: Arc<Tree>,
    executions: SharedExecutions,
}

/// A query that is valid for its dataset.
#[derive(Clone)]
struct PreparedQuery {
    dataset_id: DatasetId,
    first_request: Arc<ScanRequest>,
}

impl Coordinator {
    /// Starts the scan threads and registers the query services.
    pub fn start(context: Arc<Context>, replicas: Arc<Replicas>) -> Arc<Self> {
        let tree = Tree::start(context.rpc.clone(), context.catalog.clone(), Scanner::new(&context, replicas));
        Arc::new(Self { context, tree, executions: SharedExecutions::default() })
    }

    /// Answers `query_json` over `dataset`. Dropping the future cancels the query on every node.
    pub async fn query(self: &Arc<Self>, dataset: &str, query_json: &str) -> Result<Arc<QueryResponse>> {
        let start = Instant::now();
        self.context.catalog.check_ready()?;
        let prepared = self.prepare_query(dataset, query_json).await?;
        let query = prepared.first_request.query();
        let deadline = start + query.timeout;
        let snapshot = timeout_at(deadline, self.pin_snapshot(query)).await.map_err(|_| {
            let published = self.context.catalog.get_state().published.sequence;
            describe_timeout(query, &format!("the requested snapshot is not visible; the newest is {published}"))
        })??;

        let execution = Box::pin(Arc::clone(self).execute_query(prepared.clone(), snapshot, start));
        let response = if query.cache {
            let shared = self.executions.join_or_start(prepared.dataset_id, query_json, snapshot, execution);
            timeout_at(deadline, shared).await
        } else {
            timeout_at(deadline, execution).await
        };
        let response = response.map_err(|_| describe_timeout(query, "the scan did not finish"))??;
        self.executions.record_response(&response);
        Ok(response)
    }

    /// A dataset or property may have been created through another node a moment ago, so an error is confirmed
    /// against a fresh state.
    async fn prepare_query(&self, dataset: &str, query_json: &str) -> Result<PreparedQuery> {
        match self.parse_query(&self.context.catalog.get_state(), dataset, query_json).await {
            Err(_) => self.parse_query(&*self.context.refresh_state().await, dataset, query_json).await,
            prepared => prepared,
        }
    }

    async fn parse_query(&self, state: &CatalogState, dataset: &str, query_json: &str) -> Result<PreparedQuery> {
        let (dataset, query_json) = (Arc::clone(state.get_dataset(dataset)?), query_json.to_owned());
        let [high, low] = [(); 2].map(|()| u128::from(self.context.environment().generate_random()));
        let parse = move || {
            let request = ScanRequest::new(high << 64 | low, &query_json, &dataset.schema)?;
            Ok(PreparedQuery { dataset_id: dataset.id, first_request: Arc::new(request) })
        };
        self.context.environment().run_blocking(parse).await
    }

    async fn pin_snapshot(&self, query: &Query) -> Result<PublishedSnapshot> {
        if let Some(sequence) = query.snapshot {
            return self.find_requested_snapshot(sequence).await;
        }
        let min_sequence = query.min_snapshot.unwrap_or(0);
        Ok(self.context.catalog.wait_until(|state| state.published.sequence >= min_sequence).await.published)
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

    /// A query that outlives its snapshot also finds its partitions unavailable, and so restarts at a newer one.
    async fn execute_query(
        self: Arc<Self>,
        prepared: PreparedQuery,
        mut snapshot: PublishedSnapshot,
        start: Instant,
    ) -> Result<Arc<QueryResponse>> {
        let mut restart_delays = RESTART_DELAYS.into_iter();
        loop {
            match (self.run_rounds(&prepared, snapshot, start).await, restart_delays.next()) {
                (Err(error), Some(delay)) if error.code == ErrorCode::PartitionUnavailable => {
                    tokio::time::sleep(delay).await;
                    snapshot = self.pin_snapshot(prepared.first_request.query()).await?;
                }
                (outcome, _) => return outcome.map(Arc::new),
            }
        }
    }

    async fn run_rounds(
        &self,
        prepared: &PreparedQuery,
        PublishedSnapshot { sequence, watermark }: PublishedSnapshot,
        start: Instant,
    ) -> Result<QueryResponse> {
        let mut round = Round {
            dataset_id: prepared.dataset_id,
            sequence,
            request: Arc::clone(&prepared.first_request),
            priority: Priority::FirstRound,
            remaining_depth: MAX_TREE_DEPTH,
        };
        let (mut cost, mut round_count) = (Cost::default(), 0);
        let (result, warnings, event_count) = loop {
            let aggregate = self.tree.gather_all(&round).await?;
            cost.add(aggregate.cost);
            round_count += 1;
            let request = Arc::clone(&round.request);
            match self.context.environment().run_blocking(move || request.finish(aggregate.partial, watermark)).await? {
                Outcome::Done { result, warnings, event_count } => break (result, warnings, event_count),
                Outcome::NextRound(request) => {
                    round = Round { request: Arc::new(request), priority: Priority::LaterRound, ..round };
                }
            }
        };
        let stats = QueryStats {
            elapsed_seconds: start.elapsed().as_secs_f64(),
            cpu_seconds: cost.cpu_seconds,
            event_count,
            node_count: cost.scanning_nodes.len() as u64,
            round_count,
            bytes_sent: cost.bytes_sent,
            largest_reply_bytes: cost.largest_reply_bytes,
        };
        let lag_seconds = get_lag_seconds(watermark, self.context.environment().get_wall_time());
        Ok(QueryResponse { snapshot: sequence, watermark, lag_seconds, result, warnings, stats })
    }
}

fn describe_timeout(query: &Query, reason: &str) -> Error {
    Error::new(ErrorCode::Timeout, format!("the query exceeded its timeout of {:?}: {reason}", query.timeout))
}
