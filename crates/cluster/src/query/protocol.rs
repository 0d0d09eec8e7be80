//! The messages that nodes exchange for a query, and the aggregate that travels up the tree.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{DatasetId, Sequence};
use userseq_engine::{Partial, ProgramRequest, Reservation, ScanRequest};
use userseq_model::{CriticalPath, Error, ErrorCode, HashRange, Result, coalesce_ranges};
use userseq_runtime::{Encoding, Peer, Request, frame};
use userseq_storage::Snapshot;

use super::helping::Offer;
use super::plan::Share;
use super::scan_slots::Priority;
use super::ticket::QueryOrder;

/// Calls end with their query or when the peer stops answering probes, so they need no timeout of their own.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// One round of one query over one snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Round {
    pub dataset_id: DatasetId,
    pub sequence: Sequence,
    /// The history that `sequence` belongs to.
    pub override_id: u64,
    /// The coordinator's version. A delegate with an older placement might ask only former replicas.
    pub placement_version: u64,
    pub work: Work,
    pub priority: Priority,
    pub order: QueryOrder,
    /// The newest size that the coordinator knows.
    pub dataset_size: Option<DatasetSize>,
    /// Selects among equally good delegates and replicas. It is the same in every round of a query.
    pub rotation: usize,
    /// Whether all replicas scan. A hedge then repeats a long scan, on data that may not be cached.
    pub is_divided: bool,
    /// How many times the ranges have been delegated.
    pub depth: u8,
}

/// What the leaves of a round run.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Work {
    Analysis(Arc<ScanRequest>),
    Program {
        request: Arc<ProgramRequest>,
        /// Indexed like those of `request`. Each leaf adds its own.
        #[serde(skip)]
        sources: Arc<[Vec<(Snapshot, HashRange)>]>,
    },
}

impl Work {
    pub fn as_analysis(&self) -> Option<&ScanRequest> {
        if let Self::Analysis(request) = self { Some(request) } else { None }
    }
}

/// The size of a dataset as an earlier query found it. It only guides planning. A newer size compares greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct DatasetSize {
    pub sequence: Sequence,
    pub event_count: u64,
}

/// Asks a node for an aggregate.
#[derive(Serialize, Deserialize)]
pub(super) struct Gather {
    pub round: Round,
    pub task: Task,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Task {
    /// Scan the own replicas. The reply lacks parts of `share` if the scan was shortened.
    Scan { scan_id: u64, share: Share },
    /// Call the nodes of the shares.
    Delegate(Vec<Share>),
}

impl Request for Gather {
    const SERVICE: &'static str = "query.gather";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = std::result::Result<Aggregate<Bytes>, Failure>;
}

/// Asks a helper to shorten a scan of `ranges` on `straggler`, and to scan what that gives up.
#[derive(Serialize, Deserialize)]
pub(super) struct TakeOver {
    pub round: Round,
    pub straggler: Peer,
    pub scan_id: u64,
    pub ranges: Vec<HashRange>,
}

impl Request for TakeOver {
    const SERVICE: &'static str = "query.take_over";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = std::result::Result<Option<Aggregate<Bytes>>, Failure>;
}

/// Asks a scan to give up some of the users that it has not reached.
#[derive(Serialize, Deserialize)]
pub(super) struct ShortenScan {
    pub scan_id: u64,
    /// The cheapest first. The scan accepts the first for which it has users.
    pub offers: Vec<Offer>,
}

impl Request for ShortenScan {
    const SERVICE: &'static str = "query.shorten_scan";
    /// The hashes that the scan gave up.
    type Response = Vec<HashRange>;
}

/// Tests whether a node responds.
#[derive(Serialize, Deserialize)]
pub(super) struct CountRunningScans;

impl Request for CountRunningScans {
    const SERVICE: &'static str = "query.probe";
    /// The number of scans that run on the node.
    type Response = usize;
}

/// The reason that a node returned no aggregate.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Failure {
    /// Another node may succeed.
    Node(Error),
    /// The query is at fault, or every replica was already asked.
    Final(Error),
}

impl Failure {
    pub fn from_unavailable_node(reason: impl ToString) -> Self {
        Self::Node(Error::new(ErrorCode::PartitionUnavailable, reason.to_string()))
    }
}

/// One scan whose result is part of an aggregate.
#[derive(Serialize, Deserialize)]
pub(super) struct ScanRecord {
    pub share: Share,
    /// The time on the scan threads, without the reads for a cache that is merely cold, or 0 if it says nothing of the
    /// node's speed.
    pub busy_seconds: f64,
    /// The waits for the snapshot and for other scans.
    pub wait_seconds: f64,
    /// The users that the node has cached. It reports them every few seconds.
    pub warm_ranges: Option<Vec<HashRange>>,
}

/// What it took to compute an aggregate.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Cost {
    pub cpu_seconds: f64,
    pub scans: Vec<ScanRecord>,
    pub takeover_count: u64,
    pub bytes_sent: u64,
    pub largest_reply_bytes: u64,
    pub critical_path: CriticalPath,
}

impl Cost {
    /// Adds the cost of a concurrent aggregate that arrived later.
    pub fn add(&mut self, other: Self) {
        self.critical_path = other.critical_path;
        self.cpu_seconds += other.cpu_seconds;
        self.scans.extend(other.scans);
        self.takeover_count += other.takeover_count;
        self.bytes_sent += other.bytes_sent;
        self.largest_reply_bytes = self.largest_reply_bytes.max(other.largest_reply_bytes);
    }
}

/// A partial result and the users that it counts. On the wire `P` is the encoded form, so that large partial results
/// are encoded and decoded on the blocking pool.
#[derive(Serialize, Deserialize)]
pub(super) struct Aggregate<P = Partial> {
    pub partial: P,
    /// Coalesced. A range that was counted twice appears twice.
    pub ranges: Vec<HashRange>,
    pub cost: Cost,
}

impl<P> Aggregate<P> {
    /// Adds the time since `start` that the critical path does not account for to the phase that `select_phase` returns.
    pub fn charge_phase(mut self, start: Instant, select_phase: fn(&mut CriticalPath) -> &mut f64) -> Self {
        let path = &mut self.cost.critical_path;
        *select_phase(path) += path.get_remaining_seconds(start.elapsed());
        self
    }
}

impl Aggregate {
    pub fn merge(mut self, other: Self) -> Self {
        self.partial.merge(other.partial);
        self.ranges = coalesce_ranges([self.ranges, other.ranges].concat());
        self.cost.add(other.cost);
        self
    }

    /// Checks that the aggregate counts every user in the coalesced `expected` ranges once, and no other.
    pub fn check_tiling(self, expected: &[HashRange]) -> Result<Self> {
        if self.ranges != expected {
            let message = format!("partial results cover hash ranges {:x?}, expected {expected:x?}", self.ranges);
            return Err(Error::new(ErrorCode::PartitionUnavailable, message));
        }
        Ok(self)
    }

    pub fn encode(mut self) -> Aggregate<Bytes> {
        let partial = Bytes::from(frame::encode(&self.partial));
        let byte_count = partial.len() as u64;
        self.cost.bytes_sent += byte_count;
        self.cost.largest_reply_bytes = self.cost.largest_reply_bytes.max(byte_count);
        Aggregate { partial, ranges: self.ranges, cost: self.cost }
    }
}

impl Aggregate<Bytes> {
    /// `memory` is the estimated size of the decoded partial result.
    pub fn decode(self, memory: Reservation) -> std::result::Result<Aggregate, Failure> {
        let partial: Partial = frame::decode(&self.partial).map_err(Failure::from_unavailable_node)?;
        let partial = partial.with_reservation(memory).map_err(Failure::Final)?;
        Ok(Aggregate { partial, ranges: self.ranges, cost: self.cost })
    }
}
