//! The inner nodes of the query tree: scatter ranges, fail over, hedge, and merge what returns.
//!
//! Invariants:
//! - Of the competing attempts at a call's ranges, exactly one result is merged. The others are dropped.
//! - Every reply, and every merge of replies, is checked to tile the ranges that were asked for.
//!
//! Cancellation: nothing is spawned, so dropping the future of a gather cancels its whole subtree.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, FutureExt, select};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::SetOnce;
use tokio::time::Instant;
use userseq_engine::Partial;
use userseq_model::{Error, ErrorCode, HashRange, Result};
use userseq_runtime::{Peer, Request};

use super::health::{ABANDON_SILENCE, FAILOVER_SILENCE, HealthMonitor};
use super::plan::Call;
use super::planner::{Exclusions, Planner};
use super::protocol::{Aggregate, CALL_TIMEOUT, Cost, DatasetSize, Failure, Gather, Probe, Round};
use super::scan_slots::Priority;
use super::scanner::Scanner;
use crate::context::Context;

/// A call is hedged when it has taken this many times as long as the median of its siblings.
const HEDGE_DELAY_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// A delegation waits this much longer, so that the cheaper hedges below it come first.
const DELEGATION_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A call waits this much longer if its hedge would repeat a heavy user.
const HEAVY_USER_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// An aggregate up to this size is encoded or merged in less time than a switch to the blocking pool takes.
const MAX_INLINE_BYTES: usize = 32 << 10;
/// The assumed ratio of an aggregate's size in memory to its size on the wire.
const DECODING_GROWTH: usize = 16;

pub(super) struct Tree {
    context: Arc<Context>,
    scanner: Scanner,
    pub planner: Planner,
    pub health: Arc<HealthMonitor>,
}

impl Tree {
    /// Creates this node's part of the tree and starts to serve other nodes.
    pub fn start(context: Arc<Context>, scanner: Scanner) -> Arc<Self> {
        let health = Arc::new(HealthMonitor::new(context.rpc.clone()));
        let planner = Planner::new(Arc::clone(&context), Arc::clone(&health));
        let tree = Arc::new(Self { context, scanner, planner, health });
        tree.context.register(&tree, Self::serve_request);
        tree.context.register(&tree, |tree, Probe| async move { tree.scanner.count_running_scans() });
        tree
    }

    /// Returns the aggregate of all users.
    pub async fn gather_all(&self, round: &Round) -> Result<(Partial, Cost)> {
        let aggregate = self.gather_ranges(round, &[HashRange::FULL], Exclusions::new()).await?;
        let size = DatasetSize { sequence: round.sequence, event_count: aggregate.partial.event_count() };
        self.planner.record_dataset_size(round.dataset_id, size);
        Ok((aggregate.partial, aggregate.cost))
    }

    /// Returns the top groups of the slice that `round` asks for. `index` selects among the nodes that this one calls.
    pub async fn call_reducer(&self, round: &Round, index: usize) -> Result<Aggregate> {
        let mut calls = self.planner.plan_calls(round, &[HashRange::FULL], &Exclusions::new())?;
        let call = calls.swap_remove(index.checked_rem(calls.len()).ok_or_else(describe_missing_placement)?);
        let call = Call { ranges: vec![HashRange::FULL], is_delegation: true, ..call };
        self.gather_calls(round, vec![call], Exclusions::new()).await
    }

    async fn serve_request(self: Arc<Self>, request: Gather) -> <Gather as Request>::Response {
        request.round.dataset_size.inspect(|size| self.planner.record_dataset_size(request.round.dataset_id, *size));
        let start = Instant::now();
        let aggregate = self.execute_request(request).await?;
        let encoded = self.run_sized_job(aggregate.partial.byte_count(), || aggregate.encode()).await;
        Ok(encoded.charge_phase(start, |path| &mut path.merge_seconds))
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
        let Gather { mut round, ranges, is_delegation } = request;
        if !is_delegation {
            return self.scanner.scan(&round, &ranges).await;
        }
        let is_current = self.context.catalog.wait_until(|state| state.placement.version >= round.placement_version);
        let is_current = tokio::time::timeout(FAILOVER_SILENCE, is_current).await;
        is_current.map_err(|_| Failure::from_unavailable_node("the node's placement is out of date"))?;
        round.depth = round.depth.saturating_add(1);
        self.gather_ranges(&round, &ranges, Exclusions::new()).await.map_err(Failure::Final)
    }

    async fn gather_ranges(&self, round: &Round, ranges: &[HashRange], exclusions: Exclusions) -> Result<Aggregate> {
        let calls = self.planner.plan_calls(round, ranges, &exclusions)?;
        let mut aggregate = self.gather_calls(round, calls, exclusions).await?.check_tiling(ranges)?;
        if round.request.is_slice() && ranges == [HashRange::FULL] {
            let (request, partial) = (Arc::clone(&round.request), aggregate.partial);
            aggregate.partial =
                self.run_sized_job(partial.byte_count(), move || request.keep_top_groups(partial)).await?;
        }
        Ok(aggregate)
    }

    /// Returns the aggregate of the ranges of `call` from other nodes than its own, which failed for `reason`.
    async fn reroute_call(
        &self,
        round: &Round,
        call: &Call,
        exclusions: &Exclusions,
        reason: Error,
    ) -> Result<Aggregate> {
        let mut exclusions = exclusions.clone();
        exclusions.insert(call.peer.id, reason.with_context(&call.peer.address));
        match call.alternates.split_first() {
            // Unlike this node, another delegate has warm connections to the subtree.
            Some((peer, alternates)) if call.is_delegation => {
                let call = Call { peer: peer.clone(), alternates: alternates.to_vec(), ..call.clone() };
                self.gather_calls(round, vec![call], exclusions).await
            }
            _ => self.gather_ranges(round, &call.ranges, exclusions).await,
        }
    }

    fn gather_calls<'a>(
        &'a self,
        round: &'a Round,
        calls: Vec<Call>,
        exclusions: Exclusions,
    ) -> BoxFuture<'a, Result<Aggregate>> {
        Box::pin(async move {
            let (start, hedge_time, call_count) = (Instant::now(), SetOnce::new(), calls.len());
            let mut replies: FuturesUnordered<_> =
                calls.into_iter().map(|call| self.complete_call(round, call, &exclusions, &hedge_time)).collect();
            let mut merged = None::<Aggregate>;
            while let Some(reply) = replies.next().await.transpose()? {
                if replies.len() <= call_count / 2 && !hedge_time.initialized() {
                    let _ = hedge_time.set(start + MIN_HEDGE_DELAY.max(start.elapsed() * HEDGE_DELAY_FACTOR));
                }
                let reply = reply.charge_phase(start, |path| &mut path.failover_seconds);
                merged = Some(match merged {
                    Some(merged) => {
                        let byte_count = merged.partial.byte_count() + reply.partial.byte_count();
                        self.run_sized_job(byte_count, || merged.merge(reply)).await
                    }
                    None => reply,
                });
            }
            Ok(merged.ok_or_else(describe_missing_placement)?.charge_phase(start, |path| &mut path.merge_seconds))
        })
    }

    /// Returns the first result for the ranges of `call`: from its own node, or from the other replicas once that node
    /// has failed, is silent or is slow. The call stays outstanding meanwhile, since the suspicion may be wrong.
    async fn complete_call(
        &self,
        round: &Round,
        mut call: Call,
        exclusions: &Exclusions,
        hedge_time: &SetOnce<Instant>,
    ) -> Result<Aggregate> {
        if call.has_heavy_user && !call.is_delegation {
            let replicas = Vec::from_iter(std::iter::once(&call.peer).chain(&call.alternates));
            call.peer = self.health.find_least_busy(&replicas).await.unwrap_or(&call.peer).clone();
        }
        let (call, node_error) = (&call, SetOnce::new());
        let primary = async {
            match self.send_call(round, call).await {
                Ok(aggregate) => Ok(aggregate),
                Err(Failure::Final(error)) => Err(error),
                Err(Failure::Node(error)) => {
                    let _ = node_error.set(error);
                    pending().await
                }
            }
        };
        let failover = async {
            let reason = self.wait_until_failed(&call.peer, &node_error, FAILOVER_SILENCE).await;
            // The silence counts while the call is rerouted, so that the waits of nested failovers do not add up.
            let abandonment = pin!(self.wait_until_failed(&call.peer, &node_error, ABANDON_SILENCE));
            match select(pin!(self.reroute_call(round, call, exclusions, reason)), abandonment).await {
                Either::Left((Err(error), abandonment)) => abandonment.map(|_| Err(error)).await,
                Either::Left((outcome, _)) => outcome,
                Either::Right((_, rerouted_call)) => rerouted_call.await,
            }
        };
        let hedge = async {
            let extra_delay = HEAVY_USER_HEDGE_DELAY * call.has_heavy_user.into()
                + DELEGATION_HEDGE_DELAY * call.is_delegation.into();
            tokio::time::sleep_until(*hedge_time.wait().await + extra_delay).await;
            let mut retry_delay = MIN_HEDGE_DELAY;
            while !node_error.initialized() && round.priority != Priority::Hedge {
                if let Some(aggregate) = self.hedge_call(round, call, exclusions).await {
                    return Some(aggregate);
                }
                retry_delay *= 2;
                tokio::time::sleep(retry_delay).await;
            }
            None
        };
        tokio::select! {
            biased;
            outcome = primary => outcome,
            outcome = failover => outcome,
            Some(aggregate) = hedge => Ok(aggregate),
        }
    }

    async fn wait_until_failed(&self, peer: &Peer, node_error: &SetOnce<Error>, silence: Duration) -> Error {
        tokio::select! {
            biased;
            error = node_error.wait() => error.clone(),
            () = self.health.wait_until_silent(peer, silence) => {
                Error::new(ErrorCode::PartitionUnavailable, "the node does not respond")
            }
        }
    }

    /// Returns `None` if the budget is spent, or if the other replicas are busy or down.
    async fn hedge_call(&self, round: &Round, call: &Call, exclusions: &Exclusions) -> Option<Aggregate> {
        if !self.health.try_acquire_hedge() {
            return None;
        }
        let round = Round { priority: Priority::Hedge, ..round.clone() };
        let reason = Error::new(ErrorCode::Timeout, "the node is slow");
        let aggregate = self.reroute_call(&round, call, exclusions, reason).await.ok()?;
        // A delegate is as slow as the slowest node below it, and a heavy user needs all of its replicas.
        if !call.is_delegation && !call.has_heavy_user {
            self.health.record_slow_call(&call.peer);
        }
        Some(aggregate)
    }

    /// Sends `call` to its node alone, and records the outcome for later routing.
    async fn send_call(&self, round: &Round, call: &Call) -> std::result::Result<Aggregate, Failure> {
        let request = Gather { round: round.clone(), ranges: call.ranges.clone(), is_delegation: call.is_delegation };
        let reply = self.exchange_request(&call.peer, request).await;
        let outcome = reply.and_then(|aggregate| aggregate.check_tiling(&call.ranges).map_err(Failure::Node));
        match &outcome {
            Ok(_) => self.health.record_success(&call.peer),
            // A node that refuses a hedge is merely busy, as the others probably are.
            Err(Failure::Node(error)) if error.code != ErrorCode::Overloaded => {
                tracing::debug!(peer = %call.peer, %error, "a query call failed");
                self.health.record_failure(&call.peer);
            }
            Err(_) => {}
        }
        outcome
    }

    async fn exchange_request(&self, peer: &Peer, request: Gather) -> std::result::Result<Aggregate, Failure> {
        if peer.id == self.context.catalog.node_id() {
            return self.execute_request(request).await;
        }
        let start = Instant::now();
        let reply = self.context.rpc.call(peer, &request, CALL_TIMEOUT).await;
        let encoded = reply.map_err(Failure::from_unavailable_node)??;
        let encoded = encoded.charge_phase(start, |path| &mut path.network_seconds);
        let aggregate = self.run_sized_job(encoded.partial.len() * DECODING_GROWTH, || encoded.decode()).await?;
        Ok(aggregate.charge_phase(start, |path| &mut path.merge_seconds))
    }
}

fn describe_missing_placement() -> Error {
    Error::new(ErrorCode::PartitionUnavailable, "no partition is placed yet")
}
