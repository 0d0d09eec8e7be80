//! The inner nodes of the query tree: scatter ranges, fail over, hedge, and merge what returns.
//!
//! Invariants:
//! - Of the competing attempts at a call's ranges, exactly one result is merged. The others are dropped.
//! - Every reply, and every merge of replies, is checked to tile the ranges that were asked for.
//!
//! Cancellation: nothing is spawned, so dropping the future of a gather cancels its whole subtree.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::Instant;
use userseq_catalog::{Catalog, Placement};
use userseq_model::{Error, ErrorCode, HashRange, Result};
use userseq_runtime::{NodeId, Peer, Rpc};

use super::admission::Priority;
use super::health::{ABANDON_SILENCE, FAILOVER_SILENCE, HealthMonitor};
use super::plan::{Call, Layout, Rank};
use super::protocol::{Aggregate, CALL_TIMEOUT, Failure, Gather, Round};
use super::scanner::Scanner;

/// A call is hedged when it has taken this many times as long as the median of its siblings.
const HEDGE_DELAY_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A call waits this much longer if its hedge would repeat a whole subtree or a heavy user.
const COSTLY_HEDGE_DELAY: Duration = Duration::from_secs(1);
const MAX_CACHED_LAYOUT_COUNT: usize = 256;

/// The nodes that were already asked for some ranges, and why they did not answer.
type Exclusions = BTreeMap<NodeId, Error>;
/// The placement version and the requested ranges.
type LayoutKey = (u64, Vec<HashRange>);

pub(super) struct Tree {
    rpc: Rpc,
    catalog: Catalog,
    pub scanner: Scanner,
    pub health: HealthMonitor,
    /// The layouts that delegate.
    layouts: Mutex<BTreeMap<LayoutKey, Arc<Layout>>>,
}

impl Tree {
    /// Creates this node's part of the tree and starts to serve other nodes.
    pub fn start(rpc: Rpc, catalog: Catalog, scanner: Scanner) -> Arc<Self> {
        let (health, layouts) = (HealthMonitor::new(rpc.clone()), Mutex::default());
        let tree = Arc::new(Self { rpc: rpc.clone(), catalog, scanner, health, layouts });
        let server = Arc::clone(&tree);
        rpc.register(move |request: Gather| {
            let tree = Arc::clone(&server);
            async move {
                let aggregate = tree.execute_request(request).await?;
                Ok(tree.rpc.environment().run_blocking(|| aggregate.encode()).await)
            }
        });
        tree
    }

    /// Returns the aggregate of all users.
    pub async fn gather_all(&self, round: &Round) -> Result<Aggregate> {
        self.gather(round, &[HashRange::FULL], Exclusions::new()).await
    }

    async fn execute_request(&self, request: Gather) -> std::result::Result<Aggregate, Failure> {
        self.catalog.check_ready().map_err(Failure::from_unavailable_node)?;
        let Gather { mut round, ranges, is_delegation } = request;
        if !is_delegation {
            return self.scanner.scan(&round, &ranges).await;
        }
        let is_current = self.catalog.wait_until(|state| state.placement.version >= round.placement_version);
        let is_current = tokio::time::timeout(FAILOVER_SILENCE, is_current).await;
        is_current.map_err(|_| Failure::from_unavailable_node("the node's placement is out of date"))?;
        round.remaining_depth = round.remaining_depth.saturating_sub(1);
        self.gather(&round, &ranges, Exclusions::new()).await.map_err(Failure::Final)
    }

    fn gather<'a>(
        &'a self,
        round: &'a Round,
        ranges: &'a [HashRange],
        exclusions: Exclusions,
    ) -> BoxFuture<'a, Result<Aggregate>> {
        Box::pin(async move {
            let calls = self.plan_calls(round, ranges, &exclusions)?;
            let (start, hedge_time) = (Instant::now(), SetOnce::new());
            let mut replies: FuturesUnordered<_> =
                calls.iter().map(|call| self.complete_call(round, call, &exclusions, &hedge_time)).collect();
            let mut merged: Option<Aggregate> = None;
            while let Some(reply) = replies.next().await.transpose()? {
                if replies.len() <= calls.len() / 2 && !hedge_time.initialized() {
                    let _ = hedge_time.set(start + MIN_HEDGE_DELAY.max(start.elapsed() * HEDGE_DELAY_FACTOR));
                }
                merged = Some(match merged {
                    Some(merged) => self.rpc.environment().run_blocking(|| merged.merge(reply)).await,
                    None => reply,
                });
            }
            let no_placement = || Error::new(ErrorCode::PartitionUnavailable, "no partition is placed yet");
            merged.ok_or_else(no_placement)?.check_tiling(ranges)
        })
    }

    fn plan_calls(&self, round: &Round, ranges: &[HashRange], exclusions: &Exclusions) -> Result<Vec<Call>> {
        let state = self.catalog.get_state();
        let rank_peer = |peer: &Peer| match peer.id {
            node_id if exclusions.contains_key(&node_id) => Rank::Excluded,
            node_id if !state.is_up(node_id) => Rank::Down,
            _ => self.health.get_rank(peer),
        };
        let layout = self.get_layout(&state.placement, ranges, round.remaining_depth > 0);
        let calls = layout
            .plan_calls(round.rotation, |node_id| state.get_peer(node_id).map(|peer| (peer.clone(), rank_peer(peer))));
        calls.map_err(|range| describe_exhaustion(range, exclusions))
    }

    fn get_layout(&self, placement: &Placement, ranges: &[HashRange], may_delegate: bool) -> Arc<Layout> {
        let key = (placement.version, ranges.to_vec());
        if let Some(layout) = self.layouts.lock().get(&key).filter(|_| may_delegate) {
            return Arc::clone(layout);
        }
        let layout = Arc::new(Layout::new(placement, ranges, self.catalog.node_id(), may_delegate));
        if layout.is_delegation {
            let mut layouts = self.layouts.lock();
            if layouts.len() == MAX_CACHED_LAYOUT_COUNT {
                layouts.pop_first();
            }
            layouts.insert(key, Arc::clone(&layout));
        }
        layout
    }

    /// Returns the first result for the ranges of `call`: from its own node, or from the other replicas once that node
    /// has failed, is silent or is slow. The call stays outstanding meanwhile, since the suspicion may be wrong.
    async fn complete_call(
        &self,
        round: &Round,
        call: &Call,
        exclusions: &Exclusions,
        hedge_time: &SetOnce<Instant>,
    ) -> Result<Aggregate> {
        let node_error = SetOnce::new();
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
            // Queueing the ranges of a busy replica on other busy ones would only move them out of the page cache.
            let priority = if reason.code == ErrorCode::Overloaded { Priority::Hedge } else { round.priority };
            let round = Round { priority, ..round.clone() };
            let outcome = self.gather(&round, &call.ranges, exclude_peer(exclusions, &call.peer, reason)).await;
            if outcome.is_err() {
                self.wait_until_failed(&call.peer, &node_error, ABANDON_SILENCE).await;
            }
            outcome
        };
        let hedge = async {
            let extra_delay =
                if call.is_delegation || call.has_heavy_user { COSTLY_HEDGE_DELAY } else { Duration::ZERO };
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
        let exclusions = exclude_peer(exclusions, &call.peer, Error::new(ErrorCode::Timeout, "the node is slow"));
        let aggregate = self.gather(&round, &call.ranges, exclusions).await.ok()?;
        // A delegate is as slow as the slowest node below it, which says nothing about the delegate.
        if !call.is_delegation {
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
            // Overload is usually shared, and routing around a busy node would only overload the others.
            Err(Failure::Node(error)) if error.code != ErrorCode::Overloaded => {
                tracing::debug!(peer = %call.peer, %error, "a query call failed");
                self.health.record_failure(&call.peer);
            }
            Err(_) => {}
        }
        outcome
    }

    async fn exchange_request(&self, peer: &Peer, request: Gather) -> std::result::Result<Aggregate, Failure> {
        if peer.id == self.catalog.node_id() {
            return self.execute_request(request).await;
        }
        let encoded = self.rpc.call(peer, &request, CALL_TIMEOUT).await.map_err(Failure::from_unavailable_node)??;
        self.rpc.environment().run_blocking(|| encoded.decode()).await
    }
}

fn exclude_peer(exclusions: &Exclusions, peer: &Peer, reason: Error) -> Exclusions {
    let mut exclusions = exclusions.clone();
    exclusions.insert(peer.id, reason.with_context(&peer.address));
    exclusions
}

/// Explains why no replica of `range` answered. If one was merely busy, the data is available and the error is 429.
fn describe_exhaustion(range: HashRange, exclusions: &Exclusions) -> Error {
    let is_overloaded = exclusions.values().any(|error| error.code == ErrorCode::Overloaded);
    let code = if is_overloaded { ErrorCode::Overloaded } else { ErrorCode::PartitionUnavailable };
    let reasons: Vec<&str> = exclusions.values().map(|error| error.message.as_str()).collect();
    Error::new(code, format!("no replica of hash range {range} can answer ({})", reasons.join("; ")))
}
