//! Runs the rounds of one query over one snapshot, here or on the node where its duplicates meet.
//!
//! The queries of a dashboard arrive at many nodes. The admission queue names the coordinator of the first copy, and
//! the other coordinators forward theirs to it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{Completeness, DatasetId, PublishedSnapshot};
use userseq_engine::{Outcome, ScanRequest};
use userseq_model::{
    ErrorCode, MIN_TIMESTAMP, Principal, QueryResponse, QueryStats, Result, RowFilter, Sequence, Timestamp,
};
use userseq_runtime::{Encoding, NodeId, Request, frame};
use xxhash_rust::xxh3::xxh3_64;

use super::admission::{Admission, Grant, Permit};
use super::answer::{Answer, EncodedAnswer};
use super::costs::QueryProfile;
use super::health::FAILOVER_SILENCE;
use super::plan::Share;
use super::protocol::{CALL_TIMEOUT, Cost, Round, Work};
use super::reducers::gather_shards;
use super::scan_slots::Priority;
use super::sharing::{JoinScope, RecentAnswers, SharedExecutions};
use super::tree::Tree;
use crate::context::Context;

/// A valid query and the snapshot that it reads.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PinnedQuery {
    /// Only its row filter affects the answer, so the queries of principals with equal ones may share an execution.
    pub principal: Arc<Principal>,
    pub dataset_id: DatasetId,
    pub query_json: Arc<str>,
    pub first_request: Arc<ScanRequest>,
    pub snapshot: PublishedSnapshot,
    pub completeness: Completeness,
    /// The query may instead share an execution that reads this snapshot or any newer one.
    pub oldest_snapshot: PublishedSnapshot,
}

/// Queries with equal keys have equal answers in one snapshot.
pub(super) type QueryKey = (DatasetId, Arc<str>, RowFilter, Vec<(Timestamp, Timestamp)>);

impl PinnedQuery {
    /// The key has the time ranges, because a relative time in the same text changes its meaning.
    pub fn get_key(&self) -> QueryKey {
        let query = self.first_request.query();
        let ranges = query.user_filters.iter().map(|filter| &filter.range).chain([&query.range]);
        let ranges = ranges.map(|range| (range.start, range.end)).collect();
        (self.dataset_id, Arc::clone(&self.query_json), self.principal.row_filter.clone(), ranges)
    }
}

#[derive(Serialize, Deserialize)]
struct ForwardedQuery {
    pinned: PinnedQuery,
    /// How long ago the sender asked for admission.
    age: Duration,
}

impl Request for ForwardedQuery {
    const SERVICE: &'static str = "query.execute";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = Result<EncodedAnswer>;
}

pub(super) struct Executor {
    context: Arc<Context>,
    pub tree: Arc<Tree>,
    pub admission: Arc<Admission>,
    /// The executions that run here. They never forward, so forwarded queries cannot wait for each other.
    executions: SharedExecutions,
    recent_answers: Arc<RecentAnswers>,
    /// The rotation of the next execution, which exists while any runs. So a node that is rarely asked keeps to one
    /// tree of warm connections, and a busy one spreads its queries over all.
    next_rotation: Mutex<Weak<AtomicUsize>>,
}

impl Executor {
    pub fn start(context: Arc<Context>, tree: Arc<Tree>) -> Arc<Self> {
        let admission = Admission::start(Arc::clone(&context), Arc::clone(&tree.health));
        let (executions, recent_answers, next_rotation) = Default::default();
        let executor = Arc::new(Self { context, tree, admission, executions, recent_answers, next_rotation });
        executor.context.register(&executor, Self::serve_forwarded_query);
        executor
    }

    /// Returns an answer whose snapshot `pinned` accepts and this node knows to be published. The caller fills in the
    /// elapsed time and the lag.
    pub async fn execute_query(self: &Arc<Self>, pinned: &PinnedQuery) -> Result<Answer> {
        if pinned.first_request.query().cache {
            let response = self.share_execution(pinned).await?;
            let is_published = self.context.catalog.wait_until(|state| state.published >= get_snapshot(&response));
            if tokio::time::timeout(FAILOVER_SILENCE, is_published).await.is_ok() {
                return Ok(response);
            }
        }
        self.create_permit(pinned, false).run_when_admitted(|grant| self.run_rounds(pinned, grant)).await
    }

    fn create_permit(&self, pinned: &PinnedQuery, is_shared: bool) -> Permit {
        let query_hash = is_shared.then(|| xxh3_64(&frame::encode(&pinned.get_key())));
        let profile = QueryProfile::from_query(pinned.dataset_id, pinned.first_request.query(), &pinned.query_json);
        let needs_shares = self.tree.planner.divides_partitions(pinned.dataset_id);
        self.admission.create_permit(&pinned.principal, profile, query_hash, needs_shares)
    }

    async fn share_execution(self: &Arc<Self>, pinned: &PinnedQuery) -> Result<Answer> {
        let (mut permit, start) = (self.create_permit(pinned, true), Instant::now());
        let duplicate = permit.enqueue_unless_duplicate().await?;
        if let Some(coordinator) = duplicate
            && coordinator != self.context.node_id()
            && let Some(outcome) = self.forward_query(coordinator, pinned, start.elapsed()).await
        {
            return outcome;
        }
        let scope = if duplicate.is_some() { JoinScope::AnyPrincipal } else { JoinScope::OwnPrincipal };
        self.run_shared_rounds(pinned, permit, scope).await.and_then(Answer::unwrap_or_clone)
    }

    /// Returns `None` if `coordinator` failed in a way that this node might not.
    async fn forward_query(&self, coordinator: NodeId, pinned: &PinnedQuery, age: Duration) -> Option<Result<Answer>> {
        let peer = &self.context.catalog.get_state().get_peer(coordinator)?.clone();
        let request = ForwardedQuery { pinned: pinned.clone(), age };
        let reply = tokio::select! {
            biased;
            reply = self.context.rpc.call(peer, &request, CALL_TIMEOUT) => reply.ok()?,
            () = self.tree.health.wait_until_silent(peer, FAILOVER_SILENCE) => return None,
        };
        let query_type = pinned.first_request.query().query_type();
        match reply {
            Ok(answer) => {
                let pool = self.tree.scanner.memory_pool().clone();
                Some(self.context.environment().run_blocking(move || answer.decode(query_type, &pool)).await)
            }
            // A refusal may concern only the zone of `coordinator`.
            Err(error)
                if matches!(
                    error.code,
                    ErrorCode::PartitionUnavailable | ErrorCode::NoQuorum | ErrorCode::Overloaded
                ) =>
            {
                None
            }
            Err(error) => Some(Err(error)),
        }
    }

    async fn serve_forwarded_query(
        self: Arc<Self>,
        ForwardedQuery { pinned, age }: ForwardedQuery,
    ) -> Result<EncodedAnswer> {
        self.context.catalog.check_ready()?;
        let _memory = self.tree.parse_remote_request(&pinned.first_request).await?;
        // Parses the query, which its key needs, off the asynchronous threads.
        let request = Arc::clone(&pinned.first_request);
        self.context.environment().run_blocking(move || request.query().query_type()).await;
        let response = match self.recent_answers.find_answer(&pinned, age) {
            Some(response) => response,
            None => self.run_shared_rounds(&pinned, self.create_permit(&pinned, true), JoinScope::AnyPrincipal).await?,
        };
        self.context.environment().run_blocking(move || response.encode()).await
    }

    async fn run_shared_rounds(
        self: &Arc<Self>,
        pinned: &PinnedQuery,
        permit: Permit,
        scope: JoinScope,
    ) -> Result<Arc<Answer>> {
        let (executor, query) = (Arc::clone(self), pinned.clone());
        let execution = permit.run_when_admitted(|grant| async move {
            let response = Arc::new(executor.run_rounds(&query, grant).await?);
            executor.recent_answers.add_answer(executor.context.environment(), query, Arc::clone(&response));
            Ok(response)
        });
        self.executions.join_or_start(pinned, pinned.snapshot, scope, Box::pin(execution)).await
    }

    fn get_rotation_counter(&self) -> Arc<AtomicUsize> {
        let mut next_rotation = self.next_rotation.lock();
        let first_rotation = xxh3_64(&self.context.node_id().0.to_le_bytes()) as u16;
        let counter = next_rotation.upgrade().unwrap_or_else(|| Arc::new(AtomicUsize::new(first_rotation.into())));
        *next_rotation = Arc::downgrade(&counter);
        counter
    }

    /// Returns the round, its shares, and the counter of rotations, which the execution must hold while it runs.
    pub fn plan_first_round(
        &self,
        dataset_id: DatasetId,
        sequence: Sequence,
        work: Work,
        grant: &Grant,
    ) -> (Round, Vec<Share>, Arc<AtomicUsize>) {
        let (rotation_counter, state) = (self.get_rotation_counter(), self.context.catalog.get_state());
        let round = Round {
            dataset_id,
            sequence,
            override_id: state.get_override_id(),
            placement_version: state.placement.version,
            work,
            priority: Priority::FirstRound,
            order: grant.order,
            dataset_size: self.tree.planner.get_dataset_size(dataset_id),
            rotation: rotation_counter.fetch_add(1, Ordering::Relaxed),
            is_divided: grant.assignment.is_some(),
            depth: 0,
        };
        let assignment = self.admission.get_assignment(grant, &state, round.rotation);
        (round, assignment.list_current_shares(&state), rotation_counter)
    }

    async fn run_rounds(&self, pinned: &PinnedQuery, grant: Grant) -> Result<Answer> {
        let PublishedSnapshot { sequence, watermark } = pinned.snapshot;
        let mut request = Arc::new(pinned.first_request.with_timestamp_bound(pinned.completeness.unrecorded_until));
        let (mut round, mut shares, _rotation_counter) =
            self.plan_first_round(pinned.dataset_id, sequence, Work::Analysis(request.clone()), &grant);
        let (mut stats, start) = (QueryStats::default(), Instant::now());
        let mut latest_timestamp = pinned.completeness.latest_timestamp;
        loop {
            let (partial, cost) = match request.list_shards() {
                shards if shards.is_empty() => self.tree.gather_all(&round, &shares).await?,
                shards => gather_shards(&self.tree, &round, &request, &shares, shards).await?,
            };
            if round.priority == Priority::FirstRound {
                self.admission.report_scans(&shares, &cost);
                // These nodes have kept the outputs of exactly these ranges.
                shares = cost.scans.iter().map(|scan| scan.share.clone()).collect();
            }
            grant.record_cost(&cost);
            add_round_cost(&mut stats, cost);
            latest_timestamp = latest_timestamp.max(partial.latest_timestamp());
            let complete_until = latest_timestamp.min(Some(watermark));
            let finish = move || request.finish(partial, complete_until.unwrap_or(MIN_TIMESTAMP));
            match self.context.environment().run_blocking(finish).await? {
                Outcome::Done { result, mut warnings, event_count, memory } => {
                    warnings.extend(crate::describe_losses(&self.context.catalog.get_state(), pinned.dataset_id));
                    stats.event_count = event_count;
                    stats.has_row_filter = !pinned.principal.row_filter.is_empty();
                    stats.critical_path.merge_seconds += stats.critical_path.get_remaining_seconds(start.elapsed());
                    stats.critical_path.admission_seconds = grant.wait_time.as_secs_f64();
                    let response = QueryResponse {
                        snapshot: sequence.0,
                        watermark,
                        complete_until,
                        open: pinned.first_request.query().has_open_window(complete_until),
                        lag_seconds: 0.0,
                        result,
                        warnings,
                        stats,
                    };
                    return Ok(Answer { response, memory });
                }
                Outcome::NextRound(next_request) => {
                    request = Arc::new(next_request);
                    round = Round { work: Work::Analysis(request.clone()), priority: Priority::LaterRound, ..round };
                }
            }
        }
    }
}

pub(super) fn get_snapshot(response: &QueryResponse) -> PublishedSnapshot {
    PublishedSnapshot { sequence: Sequence(response.snapshot), watermark: response.watermark }
}

pub(super) fn add_round_cost(stats: &mut QueryStats, cost: Cost) {
    stats.round_count += 1;
    stats.cpu_seconds += cost.cpu_seconds;
    let node_ids: BTreeSet<NodeId> = cost.scans.iter().map(|scan| scan.share.node_id).collect();
    stats.node_count = stats.node_count.max(node_ids.len() as u64);
    stats.takeover_count += cost.takeover_count;
    stats.bytes_sent += cost.bytes_sent;
    stats.largest_reply_bytes += cost.largest_reply_bytes;
    stats.critical_path.append_path(cost.critical_path);
}
