//! Lets a replica that has finished its share take over the end of its predecessor's (work stealing).
//!
//! The caller of both asks the straggler to shorten its scan, and sends the released range to the successor. Unlike a
//! hedge this repeats no work, and it reads only data beside the successor's own share, which is usually cached.
//!
//! Invariant: the straggler's reply says which ranges it has scanned, and the caller gathers the rest. So a lost or
//! repeated request to shorten cannot lose or double a user.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::Instant;
use userseq_model::HashRange;
use userseq_runtime::{NodeId, Peer};

use super::health::FAILOVER_SILENCE;
use super::plan::Share;
use super::planner::{Call, Exclusions};
use super::protocol::{Aggregate, Failure, Round, ShortenScan, Task};
use super::scan_slots::Priority;
use super::tree::Tree;

/// A straggler is shortened once it is this far behind, and a fraction of the time so far. The second bound makes
/// takeovers rare while queries queue, when their fixed cost would lengthen the queue.
const MIN_LAG: Duration = Duration::from_millis(15);
const LAG_DIVISOR: u32 = 5;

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

    /// Waits until half of the calls have been completed, and that to `node_id` if there is one.
    async fn wait_until_free(&self, node_id: NodeId) {
        self.median_time.wait().await;
        if let Some(completion) = self.completions.get(&node_id) {
            completion.wait().await;
        }
    }
}

impl Tree {
    /// Returns the aggregate of the share of `call`, from its node and from the successor.
    pub(super) async fn scan_with_takeovers(
        &self,
        round: &Round,
        call: &Call,
        exclusions: &Exclusions,
        siblings: &Siblings,
    ) -> Result<Aggregate, Failure> {
        let (share, scan_id) = (&call.shares[0], self.context.environment().generate_random());
        // In order of completion, since the last one gives the critical path.
        let (aggregates, last_scanned_hash) = (Mutex::new(Vec::new()), SetOnce::new());
        let scan = async {
            let aggregate = self.send_request(&call.peer, round, Task::Scan { scan_id, share: share.clone() }).await?;
            let _ = last_scanned_hash.set(aggregate.ranges.last().map_or(u64::MAX, |range| range.last));
            aggregates.lock().push(aggregate);
            Ok(())
        };
        let takeovers = async {
            let mut last_hash = share.ranges.last().map_or(0, |range| range.last);
            loop {
                let last_kept_hash = tokio::select! {
                    biased;
                    hash = last_scanned_hash.wait() => *hash,
                    hash = self.shorten_when_late(call, scan_id, exclusions, siblings), if round.priority == Priority::FirstRound => hash,
                };
                if last_kept_hash < last_hash {
                    let range = HashRange::new(last_kept_hash + 1, last_hash);
                    let aggregate = self.take_over(round, share, range, exclusions).await?;
                    aggregates.lock().extend(aggregate);
                    last_hash = last_kept_hash;
                }
                if last_scanned_hash.get().is_some_and(|hash| *hash >= last_hash) {
                    return Ok(());
                }
            }
        };
        futures::future::try_join(scan, takeovers).await?;
        let mut merged = None;
        for aggregate in aggregates.into_inner() {
            merged = Some(self.merge_aggregates(merged, aggregate).await);
        }
        Ok(merged.expect("the scan has succeeded"))
    }

    /// Returns the last hash that the scan keeps, once it has given up some.
    async fn shorten_when_late(&self, call: &Call, scan_id: u64, exclusions: &Exclusions, siblings: &Siblings) -> u64 {
        let Some(successor) = call.shares[0].successor else { return std::future::pending().await };
        siblings.wait_until_free(successor.node_id).await;
        loop {
            tokio::time::sleep(MIN_LAG.max(siblings.start.elapsed() / LAG_DIVISOR)).await;
            if let Some(range) = self.planner.find_takeover_range(&call.shares[0], exclusions)
                && let Some(hash) = self.shorten_scan(&call.peer, ShortenScan { scan_id, min_hash: range.first }).await
            {
                return hash;
            }
        }
    }

    async fn shorten_scan(&self, peer: &Peer, request: ShortenScan) -> Option<u64> {
        if peer.id == self.context.node_id() {
            return self.scanner.shorten_scan(&request);
        }
        self.context.rpc.call(peer, &request, FAILOVER_SILENCE).await.ok()?
    }

    /// Returns `None` if `range` is a gap between the ranges of `share`. If the successor fails, `range` goes to the other replicas, the straggler among them.
    async fn take_over(
        &self,
        round: &Round,
        share: &Share,
        range: HashRange,
        exclusions: &Exclusions,
    ) -> Result<Option<Aggregate>, Failure> {
        let (node_id, ranges) = (
            share.successor.map_or(share.node_id, |successor| successor.node_id),
            Vec::from_iter(share.ranges.iter().filter_map(|part| part.intersect(range))),
        );
        if ranges.is_empty() {
            return Ok(None);
        }
        let share = Share { node_id, ranges, successor: None, has_heavy_user: false };
        let round = Round { priority: Priority::Takeover, ..round.clone() };
        let mut aggregate = self.gather_shares(&round, &[share], exclusions.clone()).await.map_err(Failure::Final)?;
        aggregate.cost.takeover_count += 1;
        Ok(Some(aggregate))
    }
}
