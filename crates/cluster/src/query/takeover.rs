//! Lets the replicas that have finished their shares take over the end of a straggler's (work stealing).
//!
//! The caller of the straggler asks the other replicas of its last hashes to help. A *helper* that is free asks the
//! straggler to shorten its scan, and scans what that [releases](super::helping). Unlike a hedge this repeats no work.
//!
//! Invariant: every reply says which ranges it has scanned, and the caller gathers the rest. So a lost or repeated
//! request to shorten cannot lose or double a user.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, future};
use tokio::sync::SetOnce;
use tokio::time::Instant;
use userseq_model::HashRange;
use userseq_runtime::{NodeId, Peer};

use super::health::FAILOVER_SILENCE;
use super::plan::{Share, intersect_ranges, subtract_ranges};
use super::planner::{Call, Exclusions};
use super::protocol::{Aggregate, Failure, Round, ShortenScan, TakeOver, Task};
use super::scan_slots::Priority;
use super::tree::Tree;

/// A helper is asked once it has been done for this long, and for a fraction of the time so far. The second bound makes
/// takeovers rare while queries queue, when their fixed cost would lengthen the queue.
const MIN_LAG: Duration = Duration::from_millis(15);
const LAG_DIVISOR: u32 = 10;
/// A helper that took nothing is asked again after this many such lags.
const RETRY_LAG_COUNT: u32 = 2;

/// The progress of the calls that one node makes together.
pub(super) struct Siblings {
    pub start: Instant,
    /// When half of the calls had been completed.
    pub median_time: SetOnce<Instant>,
    /// Is set once the node's first call has been completed.
    completions: BTreeMap<NodeId, SetOnce<()>>,
}

impl Siblings {
    pub fn new(calls: &[Call]) -> Self {
        let completions = calls.iter().map(|call| (call.peer.id, SetOnce::new())).collect();
        Self { start: Instant::now(), median_time: SetOnce::new(), completions }
    }

    pub fn record_completion(&self, node_id: NodeId) {
        self.completions.get(&node_id).inspect(|completion| _ = completion.set(()));
    }

    /// Waits until `node_id` is probably free, and then for `lag_count` lags.
    async fn wait_for_helper(&self, node_id: NodeId, lag_count: u32) {
        match self.completions.get(&node_id) {
            Some(completion) => _ = completion.wait().await,
            None => _ = self.median_time.wait().await,
        }
        if lag_count > 0 {
            tokio::time::sleep(MIN_LAG.max(self.start.elapsed() / LAG_DIVISOR) * lag_count).await;
        }
    }
}

impl Tree {
    /// Returns the aggregate of the share of `call`, from its node and from helpers.
    pub(super) async fn scan_with_takeovers(
        &self,
        round: &Round,
        call: &Call,
        exclusions: &Exclusions,
        siblings: &Siblings,
    ) -> Result<Aggregate, Failure> {
        let (share, scan_id) = (&call.shares[0], self.context.environment().generate_random());
        let mut scan = self.send_request(&call.peer, round, Task::Scan { scan_id, share: share.clone() }).boxed();
        if round.priority != Priority::FirstRound || !share.is_divisible {
            return scan.await;
        }
        let wait_for_helper = async |helper: Peer, lag_count| {
            siblings.wait_for_helper(helper.id, lag_count).await;
            helper
        };
        let ask_helper = async |helper: Peer| {
            let request =
                TakeOver { round: round.clone(), straggler: call.peer.clone(), scan_id, ranges: share.ranges.clone() };
            let outcome = tokio::select! {
                biased;
                outcome = self.send_takeover(&helper, request) => outcome.ok(),
                () = self.health.wait_until_silent(&helper, FAILOVER_SILENCE) => None,
            };
            (helper, outcome)
        };
        let helpers = self.planner.list_helpers(share, exclusions);
        let mut waiting: FuturesUnordered<_> = helpers.into_iter().map(|helper| wait_for_helper(helper, 1)).collect();
        let (mut takeovers, mut missing_ranges) = (FuturesUnordered::new(), share.ranges.clone());
        let (mut merged, mut is_scanning) = (None, true);
        while let Some(&HashRange { last: last_hash, .. }) = missing_ranges.last() {
            let aggregate = tokio::select! {
                biased;
                outcome = &mut scan, if is_scanning => {
                    is_scanning = false;
                    outcome?
                }
                Some((helper, outcome)) = takeovers.next() => {
                    // A helper that has failed is not asked again.
                    let Some::<Option<Aggregate>>(aggregate) = outcome else { continue };
                    waiting.push(wait_for_helper(helper, if aggregate.is_some() { 0 } else { RETRY_LAG_COUNT }));
                    let Some(aggregate) = aggregate else { continue };
                    aggregate
                }
                Some(helper) = waiting.next(), if is_scanning => {
                    // Each takeover in progress may have taken the last range, or any part of it.
                    let last_ranges = match takeovers.len() {
                        0 => &[HashRange::new(last_hash, last_hash)][..],
                        count => &missing_ranges[missing_ranges.len().saturating_sub(count + 1)..],
                    };
                    match self.planner.is_replica(helper.id, last_ranges) {
                        true => takeovers.push(ask_helper(helper)),
                        false => waiting.push(wait_for_helper(helper, 1)),
                    }
                    continue;
                }
                () = future::ready(()), if !is_scanning && takeovers.is_empty() => {
                    let share = Share { ranges: missing_ranges.clone(), is_divisible: false, ..share.clone() } ;
                    let round = Round { priority: Priority::Takeover, ..round.clone() };
                    self.gather_shares(&round, &[share], exclusions.clone()).await.map_err(Failure::Final)?
                }
            };
            missing_ranges = subtract_ranges(&missing_ranges, &aggregate.ranges);
            merged = Some(self.merge_aggregates(merged, aggregate).await);
        }
        let mut merged = merged.expect("a share has a range");
        if !merged.cost.scans.iter().any(|scan| scan.share.node_id == call.peer.id) {
            merged.cost.bypassed_nodes.push(call.peer.id);
        }
        Ok(merged)
    }

    /// Returns the aggregate of what the straggler releases to this node, or `None` if that is nothing.
    pub(super) async fn take_over(&self, request: TakeOver) -> Result<Option<Aggregate>, Failure> {
        let TakeOver { round, straggler, scan_id, ranges } = request;
        // Reading from disk takes several times as long as a scan, and evicts the node's own share.
        let warm_ranges = self.scanner.list_warm_ranges(&round);
        if intersect_ranges(&ranges, &warm_ranges).is_empty() {
            return Err(Failure::from_unavailable_node("the node has not cached the straggler's users"));
        }
        let Some(offer) = self.scanner.offer_help(&round, warm_ranges) else { return Ok(None) };
        let request = ShortenScan { scan_id, offer };
        let released = match straggler.id == self.context.node_id() {
            true => self.scanner.shorten_scan(&request),
            false => self.context.rpc.call(&straggler, &request, FAILOVER_SILENCE).await.ok().flatten(),
        };
        let Some(released) = released else { return Ok(None) };
        let ranges = ranges.iter().filter_map(|range| range.intersect(released)).collect();
        let share = Share { is_temporary: true, ..Share::new(self.context.node_id(), ranges) };
        let round = Round { priority: Priority::Takeover, ..round };
        let mut aggregate = self.scanner.scan(&round, self.context.environment().generate_random(), share).await?;
        aggregate.cost.takeover_count += 1;
        Ok(Some(aggregate))
    }
}
