//! Lets the replicas that have finished their shares take over parts of a straggler's (work stealing).
//!
//! The caller of the straggler asks the other replicas of its users to help. A *helper* that is free asks the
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
use userseq_model::subtract_ranges;
use userseq_runtime::{NodeId, Peer};

use super::health::FAILOVER_SILENCE;
use super::plan::Share;
use super::planner::{Call, Exclusions};
use super::protocol::{Aggregate, Failure, Round, ShortenScan, TakeOver, Task};
use super::scan_slots::Priority;
use super::tree::Tree;

/// A helper is asked once it has been done for this long, and for a fraction of the time so far. The second bound makes
/// takeovers rare while queries queue, when their fixed cost would lengthen the queue.
const MIN_LAG: Duration = Duration::from_millis(15);
const LAG_FRACTION: f64 = 0.1;
/// Helpers are asked in groups, each this much later than the one before, so that a node which is slightly late gets few
/// requests.
const GROUP_SIZE: usize = 2;
const GROUP_LAG_COUNT: f64 = 2.0;
/// A helper that took nothing is asked again after this many times its previous lags, up to those of two groups.
const RETRY_FACTOR: f64 = 2.0;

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
    async fn wait_for_helper(&self, node_id: NodeId, lag_count: f64) {
        match self.completions.get(&node_id) {
            Some(completion) => _ = completion.wait().await,
            None => _ = self.median_time.wait().await,
        }
        if lag_count > 0.0 {
            tokio::time::sleep(MIN_LAG.max(self.start.elapsed().mul_f64(LAG_FRACTION)).mul_f64(lag_count)).await;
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
        let wait_for_helper = async |helper: Peer, lag_count: f64| {
            siblings.wait_for_helper(helper.id, lag_count).await;
            (helper, lag_count)
        };
        let ask_helper = async |helper: Peer, lag_count: f64, ranges| {
            let request = TakeOver { round: round.clone(), straggler: call.peer.clone(), scan_id, ranges };
            let outcome = tokio::select! {
                biased;
                outcome = self.send_takeover(&helper, request) => outcome.ok(),
                () = self.health.wait_until_silent(&helper, FAILOVER_SILENCE) => None,
            };
            (helper, lag_count, outcome)
        };
        let helpers = self.planner.list_helpers(share, exclusions).into_iter().enumerate();
        let mut waiting = FuturesUnordered::from_iter(
            helpers.map(|(index, helper)| wait_for_helper(helper, 1.0 + (index / GROUP_SIZE) as f64 * GROUP_LAG_COUNT)),
        );
        let (mut takeovers, mut missing_ranges) = (FuturesUnordered::new(), share.ranges.clone());
        let (mut merged, mut is_scanning) = (None, true);
        while !missing_ranges.is_empty() {
            let aggregate = tokio::select! {
                biased;
                outcome = &mut scan, if is_scanning => {
                    is_scanning = false;
                    outcome?
                }
                Some((helper, lag_count, outcome)) = takeovers.next() => {
                    // A helper that has failed is not asked again.
                    let Some::<Option<Aggregate>>(aggregate) = outcome else { continue };
                    let retry_lag_count = RETRY_FACTOR * f64::clamp(lag_count, 1.0, GROUP_LAG_COUNT);
                    waiting.push(wait_for_helper(helper, if aggregate.is_some() { 0.0 } else { retry_lag_count }));
                    let Some(aggregate) = aggregate else { continue };
                    aggregate
                }
                Some((helper, lag_count)) = waiting.next(), if is_scanning => {
                    if self.planner.is_replica(helper.id, &missing_ranges) {
                        takeovers.push(ask_helper(helper, lag_count, missing_ranges.clone()));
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
        Ok(merged.expect("a share has a range"))
    }

    /// Returns the aggregate of what the straggler releases to this node, or `None` if that is nothing.
    pub(super) async fn take_over(&self, request: TakeOver) -> Result<Option<Aggregate>, Failure> {
        let TakeOver { round, straggler, scan_id, ranges } = request;
        let request = ShortenScan { scan_id, offers: self.scanner.list_offers(&round, &ranges) };
        let ranges = match straggler.id == self.context.node_id() {
            _ if request.offers.is_empty() => Vec::new(),
            true => self.scanner.shorten_scan(&request),
            false => self.context.rpc.call(&straggler, &request, FAILOVER_SILENCE).await.unwrap_or_default(),
        };
        if ranges.is_empty() {
            return Ok(None);
        }
        let share = Share { is_temporary: true, ..Share::new(self.context.node_id(), ranges) };
        let round = Round { priority: Priority::Takeover, ..round };
        let mut aggregate = self.scanner.scan(&round, self.context.environment().generate_random(), share).await?;
        aggregate.cost.takeover_count += 1;
        Ok(Some(aggregate))
    }
}
