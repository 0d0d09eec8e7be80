//! The inner nodes of the query tree: scatter shares, and merge what returns.
//!
//! Invariant: every reply, and every merge of replies, is checked to tile the ranges that were asked for.
//!
//! Cancellation: nothing is spawned, so dropping the future of a gather cancels its whole subtree.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::Instant;
use userseq_engine::{Partial, Reservation};
use userseq_model::{Error, ErrorCode, HashRange, Result};
use userseq_runtime::{Peer, Request};

use super::health::{FAILOVER_SILENCE, HealthMonitor};
use super::plan::Share;
use super::planner::{Call, Exclusions, Planner, list_ranges};
use super::protocol::{
    Aggregate, CALL_TIMEOUT, Cost, CountRunningScans, DatasetSize, Failure, Gather, Round, ShortenScan, TakeOver, Task,
    Work,
};
use super::scan_slots::Priority;
use super::scanner::Scanner;
use super::takeover::Siblings;
use crate::context::Context;

/// An aggregate up to this size is encoded or merged in less time than a switch to the blocking pool takes.
const MAX_INLINE_BYTES: usize = 32 << 10;
/// The assumed ratio of an aggregate's size in memory to its size on the wire.
const DECODING_GROWTH: usize = 16;

pub(super) struct Tree {
    pub context: Arc<Context>,
    pub scanner: Scanner,
    pub planner: Planner,
    pub health: Arc<HealthMonitor>,
}

impl Tree {
    /// Creates this node's part of the tree and starts to serve other nodes.
    pub fn start(context: Arc<Context>, scanner: Scanner) -> Arc<Self> {
        let health = Arc::clone(&context.health);
        let planner = Planner::new(Arc::clone(&context), Arc::clone(&health));
        let tree = Arc::new(Self { context, scanner, planner, health });
        tree.context.register(&tree, Self::serve_request);
        tree.context.register(&tree, Self::serve_takeover);
        tree.context.register(&tree, |tree, CountRunningScans| async move { tree.scanner.count_running_scans() });
        tree.context.register(&tree, |tree, request: ShortenScan| async move { tree.scanner.shorten_scan(&request) });
        tree
    }

    /// Returns the aggregate of all users, whom `shares` must tile.
    pub async fn gather_all(&self, round: &Round, shares: &[Share]) -> Result<(Partial, Cost)> {
        let aggregate = self.gather_shares(round, shares, Exclusions::new()).await?.check_tiling(&[HashRange::FULL])?;
        let size = DatasetSize { sequence: round.sequence, event_count: aggregate.partial.event_count() };
        self.planner.record_dataset_size(round.dataset_id, size);
        Ok((aggregate.partial, aggregate.cost))
    }

    /// Returns the aggregate of the users in `range`, which `shares` must tile.
    pub async fn gather_range(&self, round: &Round, shares: &[Share], range: HashRange) -> Result<(Partial, Cost)> {
        let aggregate = self.gather_shares(round, shares, Exclusions::new()).await?.check_tiling(&[range])?;
        Ok((aggregate.partial, aggregate.cost))
    }

    /// Returns the top groups of the shard that `round` asks for. `index` selects among the nodes that this one calls.
    pub async fn call_reducer(&self, round: &Round, shares: &[Share], index: usize) -> Result<Aggregate> {
        let mut calls = self.planner.plan_calls(round, shares, &Exclusions::new())?;
        let call = calls.swap_remove(index.checked_rem(calls.len()).ok_or_else(describe_missing_placement)?);
        let call = Call { shares: shares.to_vec(), is_delegation: true, ..call };
        self.gather_calls(round, vec![call], Exclusions::new()).await
    }

    async fn serve_request(self: Arc<Self>, request: Gather) -> <Gather as Request>::Response {
        request.round.dataset_size.inspect(|size| self.planner.record_dataset_size(request.round.dataset_id, *size));
        let start = Instant::now();
        let _memory = self.parse_work(&request.round).await?;
        let aggregate = self.execute_request(request).await?;
        Ok(self.encode_aggregate(aggregate, start).await)
    }

    async fn serve_takeover(self: Arc<Self>, request: TakeOver) -> <TakeOver as Request>::Response {
        let start = Instant::now();
        let _memory = self.parse_work(&request.round).await?;
        let Some(aggregate) = self.take_over(request).await? else { return Ok(None) };
        Ok(Some(self.encode_aggregate(aggregate, start).await))
    }

    async fn parse_work(&self, round: &Round) -> std::result::Result<Reservation, Failure> {
        let Work::Analysis(request) = &round.work else { return Ok(Reservation::default()) };
        self.parse_remote_request(request).await.map_err(Failure::Node)
    }

    /// `start` is the time at which the request arrived.
    async fn encode_aggregate(&self, aggregate: Aggregate, start: Instant) -> Aggregate<Bytes> {
        let encoded = self.run_sized_job(aggregate.partial.byte_count(), || aggregate.encode()).await;
        encoded.charge_phase(start, |path| &mut path.merge_seconds)
    }

    /// Runs `job`, whose time is linear in `byte_count`, on the blocking pool unless it is short.
    pub async fn run_sized_job<T: Send + 'static>(
        &self,
        byte_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if byte_count <= MAX_INLINE_BYTES { job() } else { self.context.environment().run_blocking(job).await }
    }

    async fn execute_request(&self, request: Gather) -> std::result::Result<Aggregate, Failure> {
        self.context.catalog.check_ready().map_err(Failure::from_unavailable_node)?;
        let Gather { mut round, task } = request;
        let shares = match task {
            Task::Scan { scan_id, share } => return self.scanner.scan(&round, scan_id, share).await,
            Task::Delegate(shares) => shares,
        };
        let is_current = self.context.catalog.wait_until(|state| state.placement.version >= round.placement_version);
        let is_current = tokio::time::timeout(FAILOVER_SILENCE, is_current).await;
        is_current.map_err(|_| Failure::from_unavailable_node("the node's placement is out of date"))?;
        round.depth = round.depth.saturating_add(1);
        self.gather_shares(&round, &shares, Exclusions::new()).await.map_err(|error| match error.code {
            // Otherwise another delegate would only repeat the wait for the same replicas.
            ErrorCode::PartitionUnavailable if self.planner.is_cut_off_from(&shares) => Failure::Node(error),
            _ => Failure::Final(error),
        })
    }

    pub async fn gather_shares(&self, round: &Round, shares: &[Share], exclusions: Exclusions) -> Result<Aggregate> {
        let (calls, ranges) = (self.planner.plan_calls(round, shares, &exclusions)?, list_ranges(shares));
        let mut aggregate = self.gather_calls(round, calls, exclusions).await?.check_tiling(&ranges)?;
        let (partial, has_all_users) = (aggregate.partial, ranges == [HashRange::FULL]);
        aggregate.partial = match round.work.clone() {
            Work::Analysis(request) => {
                self.run_sized_job(partial.byte_count(), move || request.reduce_partial(partial, has_all_users)).await?
            }
            Work::Program { .. } if has_all_users || partial.get_outputs().len() < 2 => partial,
            Work::Program { request, .. } => self.scanner.reduce_outputs(request, partial).await?,
        };
        Ok(aggregate)
    }

    pub fn gather_calls<'a>(
        &'a self,
        round: &'a Round,
        calls: Vec<Call>,
        exclusions: Exclusions,
    ) -> BoxFuture<'a, Result<Aggregate>> {
        Box::pin(async move {
            let (siblings, call_count) = (Siblings::new(&calls), calls.len());
            let complete_call =
                async |call: Call| (call.peer.id, self.complete_call(round, call, &exclusions, &siblings).await);
            let mut replies: FuturesUnordered<_> = calls.into_iter().map(complete_call).collect();
            let mut merged = None;
            while let Some((node_id, reply)) = replies.next().await {
                let reply = reply?.charge_phase(siblings.start, |path| &mut path.failover_seconds);
                siblings.record_completion(node_id);
                if replies.len() <= call_count / 2
                    && siblings.median_time.set(Instant::now()).is_ok()
                    && call_count > 2
                    && round.priority == Priority::FirstRound
                {
                    self.health.record_median_duration(siblings.start.elapsed());
                }
                merged = Some(self.merge_aggregates(merged, reply).await);
            }
            Ok(merged
                .ok_or_else(describe_missing_placement)?
                .charge_phase(siblings.start, |path| &mut path.merge_seconds))
        })
    }

    pub async fn merge_aggregates(&self, merged: Option<Aggregate>, later: Aggregate) -> Aggregate {
        let Some(merged) = merged else { return later };
        self.run_sized_job(merged.partial.byte_count() + later.partial.byte_count(), || merged.merge(later)).await
    }

    /// Sends `task` to `peer` alone, which may be this node.
    pub async fn send_request(&self, peer: &Peer, round: &Round, task: Task) -> Result<Aggregate, Failure> {
        let request = Gather { round: round.clone(), task };
        if peer.id == self.context.catalog.node_id() {
            return self.execute_request(request).await;
        }
        let start = Instant::now();
        let reply = self.context.rpc.call(peer, &request, CALL_TIMEOUT).await;
        self.decode_aggregate(reply.map_err(Failure::from_unavailable_node)??, start).await
    }

    /// Sends `request` to `helper`, which may be this node.
    pub async fn send_takeover(&self, helper: &Peer, request: TakeOver) -> Result<Option<Aggregate>, Failure> {
        if helper.id == self.context.catalog.node_id() {
            return self.take_over(request).await;
        }
        let start = Instant::now();
        let reply = self.context.rpc.call(helper, &request, CALL_TIMEOUT).await;
        let Some(encoded) = reply.map_err(Failure::from_unavailable_node)?? else { return Ok(None) };
        self.decode_aggregate(encoded, start).await.map(Some)
    }

    /// `start` is the time at which the request was sent.
    async fn decode_aggregate(&self, encoded: Aggregate<Bytes>, start: Instant) -> Result<Aggregate, Failure> {
        let encoded = encoded.charge_phase(start, |path| &mut path.network_seconds);
        let memory =
            self.scanner.memory_pool().reserve(encoded.partial.len() * DECODING_GROWTH).map_err(Failure::Final)?;
        let aggregate = self.run_sized_job(memory.byte_count(), || encoded.decode(memory)).await?;
        Ok(aggregate.charge_phase(start, |path| &mut path.merge_seconds))
    }
}

fn describe_missing_placement() -> Error {
    Error::new(ErrorCode::PartitionUnavailable, "no partition is placed yet")
}
