//! Runs the rounds of one query over one snapshot, here or on the node where its duplicates meet.
//!
//! The queries of a dashboard arrive at many nodes. While this node is busy, it therefore forwards each cacheable query
//! to a node chosen by the query's text, which runs all copies once. An idle node saves that extra hop.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_catalog::{DatasetId, PublishedSnapshot};
use userseq_engine::{Outcome, ScanRequest};
use userseq_model::{Error, ErrorCode, QueryResponse, QueryStats, Result};
use userseq_runtime::{Peer, Request};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::admission::Priority;
use super::health::FAILOVER_SILENCE;
use super::plan::Rank;
use super::protocol::{CALL_TIMEOUT, Cost, Round};
use super::sharing::SharedExecutions;
use super::tree::Tree;
use crate::context::Context;

/// Four levels of delegation reach a million nodes.
const MAX_TREE_DEPTH: u8 = 4;

/// A valid query and the snapshot that it reads.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PinnedQuery {
    pub dataset_id: DatasetId,
    pub query_json: Arc<str>,
    pub first_request: Arc<ScanRequest>,
    pub snapshot: PublishedSnapshot,
}

impl Request for PinnedQuery {
    const SERVICE: &'static str = "query.execute";
    /// The JSON of a [`QueryResponse`].
    type Response = Result<String>;
}

pub(super) struct Executor {
    context: Arc<Context>,
    tree: Arc<Tree>,
    executions: SharedExecutions,
}

impl Executor {
    pub fn start(context: Arc<Context>, tree: Arc<Tree>) -> Arc<Self> {
        let executor = Arc::new(Self { context, tree, executions: SharedExecutions::default() });
        executor.context.register(&executor, Self::serve_forwarded_query);
        executor
    }

    /// Returns the answer at exactly the pinned snapshot. The caller fills in the elapsed time and the lag.
    pub async fn execute_query(self: &Arc<Self>, pinned: &PinnedQuery) -> Result<QueryResponse> {
        if !pinned.first_request.query().cache {
            return self.run_rounds(pinned).await;
        }
        if let Some(peer) = self.choose_forwarding_target(&pinned.query_json)
            && let Some(outcome) = self.forward_query(&peer, pinned).await
        {
            return outcome;
        }
        self.run_shared_rounds(pinned.clone()).await.map(Arc::unwrap_or_clone)
    }

    /// Uses rendezvous hashing, so that nodes whose views of the membership differ still agree on most queries.
    fn choose_forwarding_target(&self, query_json: &str) -> Option<Peer> {
        if self.tree.scanner.count_running_scans() < self.context.settings().forwarding_scan_count {
            return None;
        }
        let (state, query_hash) = (self.context.catalog.get_state(), xxh3_64(query_json.as_bytes()).to_le_bytes());
        let peers = state.members.values().filter(|member| member.is_up()).map(|member| &member.peer);
        let peer = peers.min_by_key(|peer| xxh3_64_with_seed(&query_hash, peer.id.0))?;
        (peer.id != self.context.node_id() && self.tree.health.get_rank(peer) == Rank::Healthy).then(|| peer.clone())
    }

    /// Returns `None` if `peer` failed in a way that this node might not.
    async fn forward_query(&self, peer: &Peer, pinned: &PinnedQuery) -> Option<Result<QueryResponse>> {
        let reply = tokio::select! {
            biased;
            reply = self.context.rpc.call(peer, pinned, CALL_TIMEOUT) => reply.ok()?,
            () = self.tree.health.wait_until_silent(peer, FAILOVER_SILENCE) => return None,
        };
        let query_type = pinned.first_request.query().query_type();
        match reply {
            Ok(json) => {
                Some(self.context.environment().run_blocking(move || QueryResponse::from_json(query_type, &json)).await)
            }
            Err(error) if matches!(error.code, ErrorCode::PartitionUnavailable | ErrorCode::NoQuorum) => None,
            Err(error) => Some(Err(error)),
        }
    }

    async fn serve_forwarded_query(self: Arc<Self>, pinned: PinnedQuery) -> Result<String> {
        self.context.catalog.check_ready()?;
        let response = self.run_shared_rounds(pinned).await?;
        let json = self.context.environment().run_blocking(move || serde_json::to_string(&response)).await;
        json.map_err(|error| Error::new(ErrorCode::Internal, format!("cannot encode the response: {error}")))
    }

    async fn run_shared_rounds(self: &Arc<Self>, pinned: PinnedQuery) -> Result<Arc<QueryResponse>> {
        let PinnedQuery { dataset_id, query_json, snapshot, .. } = pinned.clone();
        let executor = Arc::clone(self);
        let execution = Box::pin(async move { executor.run_rounds(&pinned).await.map(Arc::new) });
        self.executions.join_or_start(dataset_id, &query_json, snapshot..=snapshot, execution).await
    }

    async fn run_rounds(&self, pinned: &PinnedQuery) -> Result<QueryResponse> {
        let PublishedSnapshot { sequence, watermark } = pinned.snapshot;
        let mut round = Round {
            dataset_id: pinned.dataset_id,
            sequence,
            placement_version: self.context.catalog.get_state().placement.version,
            request: Arc::clone(&pinned.first_request),
            priority: Priority::FirstRound,
            rotation: self.context.environment().generate_random() as u8,
            remaining_depth: MAX_TREE_DEPTH,
        };
        let mut stats = QueryStats::default();
        loop {
            let aggregate = self.tree.gather_all(&round).await?;
            add_round_cost(&mut stats, &aggregate.cost);
            let request = Arc::clone(&round.request);
            match self.context.environment().run_blocking(move || request.finish(aggregate.partial, watermark)).await? {
                Outcome::Done { result, warnings, event_count } => {
                    stats.event_count = event_count;
                    return Ok(QueryResponse {
                        snapshot: sequence,
                        watermark,
                        lag_seconds: 0.0,
                        result,
                        warnings,
                        stats,
                    });
                }
                Outcome::NextRound(request) => {
                    round = Round { request: Arc::new(request), priority: Priority::LaterRound, ..round };
                }
            }
        }
    }
}

fn add_round_cost(stats: &mut QueryStats, cost: &Cost) {
    stats.round_count += 1;
    stats.cpu_seconds += cost.cpu_seconds;
    stats.node_count = stats.node_count.max(cost.scanning_nodes.len() as u64);
    stats.bytes_sent += cost.bytes_sent;
    stats.largest_reply_bytes += cost.largest_reply_bytes;
}
