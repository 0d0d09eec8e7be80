//! Completes one call of the query tree, by failing over or hedging if need be.
//!
//! Invariant: of the competing attempts at a call's ranges, exactly one result is returned. The others are dropped.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, FutureExt, select};
use tokio::sync::SetOnce;
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::Peer;

use super::health::{ABANDON_SILENCE, FAILOVER_SILENCE};
use super::planner::{Call, Exclusions, list_ranges};
use super::protocol::{Aggregate, Failure, Round, Task};
use super::scan_slots::Priority;
use super::takeover::Siblings;
use super::tree::Tree;

/// A call is hedged when it has taken this many times as long as the median of its siblings.
const HEDGE_DELAY_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// A delegation waits this much longer, so that the cheaper hedges below it come first.
const DELEGATION_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A call waits this much longer if its hedge would repeat a heavy user.
const HEAVY_USER_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// A divided scan waits this much longer, also in later rounds, where a hedge scans anew what the node has kept.
const DIVIDED_HEDGE_DELAY: Duration = Duration::from_millis(600);
/// A delegation of divided scans waits this much longer. It is nearly always late because of one of its scans.
const DIVIDED_DELEGATION_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// A divided scan waits up to this much longer, as the scans of this node fill its cores. It is then nearly always late
/// because of its queue, and a hedge of users that are not cached costs several times as much as the scan.
const BUSY_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// A scan that has taken this long, and this many times as long as the median, is hedged whatever the budget. Its node may
/// answer probes while its disk hangs, and calls that never end earn no further hedges.
const MIN_OVERDUE_DURATION: Duration = Duration::from_secs(3);
const OVERDUE_FACTOR: u32 = 10;
const MAX_HEDGE_RETRY_DELAY: Duration = Duration::from_secs(2);

impl Tree {
    /// Returns the first result for the ranges of `call`: from its own node, or from the other replicas once that node
    /// has failed, is silent or is slow. The call stays outstanding meanwhile, since the suspicion may be wrong.
    pub(super) async fn complete_call(
        &self,
        round: &Round,
        mut call: Call,
        exclusions: &Exclusions,
        siblings: &Siblings,
    ) -> Result<Aggregate> {
        if call.has_heavy_user() && !call.is_delegation && round.priority != Priority::LaterRound {
            let replicas = Vec::from_iter(std::iter::once(&call.peer).chain(&call.alternates));
            call.peer = self.health.find_least_busy(&replicas).await.unwrap_or(&call.peer).clone();
        }
        let (call, node_error) = (&call, SetOnce::new());
        let primary = async {
            match self.send_call(round, call, exclusions, siblings).await {
                Ok(aggregate) => Ok(aggregate),
                Err(Failure::Final(error)) => Err(error),
                Err(Failure::Node(error)) => {
                    let _ = node_error.set(error);
                    pending().await
                }
            }
        };
        let failover = async {
            tokio::select! {
                biased;
                _ = node_error.wait() => {}
                _ = siblings.median_time.wait() => {}
                () = tokio::time::sleep_until(siblings.start + self.health.get_probe_delay()) => {}
            }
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
            let busy_delay = BUSY_HEDGE_DELAY.mul_f64(1.0 - self.context.environment().get_transfer_share());
            let extra_delay = HEAVY_USER_HEDGE_DELAY * call.has_heavy_user().into()
                + DELEGATION_HEDGE_DELAY * call.is_delegation.into()
                + (DIVIDED_HEDGE_DELAY + busy_delay) * round.is_divided.into()
                + DIVIDED_DELEGATION_HEDGE_DELAY * (round.is_divided && call.is_delegation).into();
            let median_duration = *siblings.median_time.wait().await - siblings.start;
            tokio::time::sleep_until(
                siblings.start + MIN_HEDGE_DELAY.max(median_duration * HEDGE_DELAY_FACTOR) + extra_delay,
            )
            .await;
            let (mut retry_delay, overdue_duration) =
                (MIN_HEDGE_DELAY, MIN_OVERDUE_DURATION.max(median_duration * OVERDUE_FACTOR));
            while !node_error.initialized() && round.priority != Priority::Hedge {
                let is_overdue = !call.is_delegation && siblings.start.elapsed() >= overdue_duration;
                if (is_overdue || self.health.try_acquire_hedge())
                    && let Some(aggregate) = self.hedge_call(round, call, exclusions).await
                {
                    return Some(aggregate);
                }
                retry_delay = MAX_HEDGE_RETRY_DELAY.min(2 * retry_delay);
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

    /// Returns `None` if the other replicas are busy or down.
    async fn hedge_call(&self, round: &Round, call: &Call, exclusions: &Exclusions) -> Option<Aggregate> {
        let round = Round { priority: Priority::Hedge, ..round.clone() };
        let reason = Error::new(ErrorCode::Timeout, "the node is slow");
        let aggregate = self.reroute_call(&round, call, exclusions, reason).await.ok()?;
        // A delegate is as slow as the slowest node below it, and a heavy user needs all of its replicas.
        if !call.is_delegation && !call.has_heavy_user() {
            self.health.record_slow_call(&call.peer);
        }
        Some(aggregate)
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
            _ => self.gather_shares(round, &call.shares, exclusions).await,
        }
    }

    /// Sends `call` to its node, and records the outcome for later routing.
    async fn send_call(
        &self,
        round: &Round,
        call: &Call,
        exclusions: &Exclusions,
        siblings: &Siblings,
    ) -> Result<Aggregate, Failure> {
        let reply = match call.is_delegation {
            true => self.send_request(&call.peer, round, Task::Delegate(call.shares.clone())).await,
            false => self.scan_with_takeovers(round, call, exclusions, siblings).await,
        };
        let outcome =
            reply.and_then(|aggregate| aggregate.check_tiling(&list_ranges(&call.shares)).map_err(Failure::Node));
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
}
