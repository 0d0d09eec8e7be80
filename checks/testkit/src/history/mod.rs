//! Checks what clients sent and received against the guarantees, whatever the transport and the faults were.
//!
//! The recorder retries each write with its idempotency key until it is acknowledged, so every commit has a known
//! sequence. A write without an acknowledgement is one that must never commit, such as an aborted load. All times come
//! from one clock.

mod completeness;
mod exports;
mod reads;
mod writes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use userseq_model::{EventBatch, MIN_TIMESTAMP, QueryResponse, Schema, Table, Timestamp};
use userseq_reference::{Commit, CommitKind, Dataset, TableContent};

use self::completeness::LatestTimestamps;

/// A live batch, a bulk load or a deletion, with all its retries.
#[derive(Clone, Debug)]
pub struct Write {
    /// What it does to earlier events.
    pub kind: CommitKind,
    /// The rows in input order.
    pub batches: Vec<EventBatch>,
    /// When the first request that could commit it was sent.
    pub sent_at: Timestamp,
    /// Every acknowledgement, the earliest first.
    pub acknowledgements: Vec<Acknowledgement>,
}

/// A successful reply to a write.
#[derive(Clone, Copy, Debug)]
pub struct Acknowledgement {
    /// The `sequence` in the reply.
    pub sequence: u64,
    /// The `event_count` in the reply.
    pub event_count: u64,
    /// When the client had the reply.
    pub received_at: Timestamp,
}

/// The beginning of a load that replaces a time range.
#[derive(Clone, Copy, Debug)]
pub struct ReplacementStart {
    /// The `replaced_snapshot` in the reply.
    pub base_sequence: u64,
    /// When the first request that could begin the load was sent.
    pub sent_at: Timestamp,
    /// When the client had the reply.
    pub received_at: Timestamp,
}

/// An answered query.
#[derive(Clone, Debug)]
pub struct Read {
    /// The node that was asked.
    pub node: String,
    /// The query as sent.
    pub query_json: String,
    /// When the client sent it.
    pub sent_at: Timestamp,
    /// When the client had the response.
    pub received_at: Timestamp,
    /// The response.
    pub response: QueryResponse,
}

/// A query that was refused as `too_large`.
#[derive(Clone, Debug)]
pub struct RefusedRead {
    /// The node that was asked.
    pub node: String,
    /// The query as sent.
    pub query_json: String,
    /// When the client sent it.
    pub sent_at: Timestamp,
    /// When the client had the refusal.
    pub received_at: Timestamp,
}

/// A copy of one snapshot: an export or a restored backup.
#[derive(Clone, Debug)]
pub struct Export {
    /// Where it was read.
    pub source: String,
    /// The snapshot that it claims to be.
    pub snapshot: u64,
    /// Its events.
    pub batches: Vec<EventBatch>,
    /// Whether events without an `event_id` have their generated ids, which the export of an earlier release lacks.
    pub has_generated_ids: bool,
    /// Queries on the copy, and their responses.
    pub answers: Vec<(String, QueryResponse)>,
}

/// A guarantee that a history can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    /// A write has one sequence of its own, and is acknowledged with its row count.
    OneSequencePerWrite,
    /// A write that is sent after another was acknowledged has a higher sequence.
    CommitOrder,
    /// A replacement deletes from a snapshot with every write acknowledged before it began, and none sent afterwards.
    ReplacedSnapshot,
    /// An answer equals the reference over exactly its snapshot.
    ExactAnswer,
    /// An export or a backup holds exactly the events of its snapshot.
    ExactExport,
    /// A snapshot obeys `min_snapshot` and `snapshot`, and holds nothing that was sent after the response.
    SnapshotBounds,
    /// A snapshot is no older than any that the same node returned before the query began.
    MonotonicReads,
    /// Every write acknowledged before the watermark is in the snapshot, and `lag_seconds` is now minus the watermark.
    Watermark,
    /// `complete_until` follows the events of the snapshot, and the mark `open` of a response follows it.
    Completeness,
}

/// A broken guarantee.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The guarantee.
    pub guarantee: Guarantee,
    /// The requests and values that show it.
    pub message: String,
}

/// Everything that clients sent to one dataset and received from it.
#[derive(Clone, Debug)]
pub struct History {
    /// The final schema.
    pub schema: Schema,
    /// The writes, in any order.
    pub writes: Vec<Write>,
    /// The beginnings of the replacements, in any order.
    pub replacement_starts: Vec<ReplacementStart>,
    /// The answered queries, in any order.
    pub reads: Vec<Read>,
    /// The queries that were refused as too large, in any order.
    pub refused_reads: Vec<RefusedRead>,
    /// The exports, in any order.
    pub exports: Vec<Export>,
    /// How far a node's clock may be from the recorder's, in microseconds.
    pub clock_tolerance: i64,
    /// When the nodes had been upgraded from an earlier release. `complete_until` is checked from then on.
    pub upgraded_at: Timestamp,
    /// The periods in which one node had a wrong clock.
    pub wrong_clock_periods: Vec<Range<Timestamp>>,
}

impl History {
    /// Starts an empty history whose nodes share the recorder's clock.
    pub fn new(schema: Schema) -> Self {
        Self {
            schema,
            writes: Vec::new(),
            replacement_starts: Vec::new(),
            reads: Vec::new(),
            refused_reads: Vec::new(),
            exports: Vec::new(),
            clock_tolerance: 0,
            upgraded_at: MIN_TIMESTAMP,
            wrong_clock_periods: Vec::new(),
        }
    }

    /// Returns the acknowledged writes as the reference's commits.
    pub fn list_commits(&self) -> Vec<Commit> {
        let commits = self.iter_acknowledged().map(|(write, acknowledgement)| Commit {
            sequence: acknowledgement.sequence,
            kind: write.kind.clone(),
            batches: write.batches.clone(),
        });
        commits.collect()
    }

    /// Returns the tables that `snapshot` is known to have, and a sequence from which on all of them exist.
    pub fn list_tables(&self, snapshot: u64) -> (Vec<Arc<Table>>, u64) {
        let mut first_commits: BTreeMap<&str, (u64, &Arc<Table>)> = BTreeMap::new();
        for (write, reply) in self.iter_acknowledged().filter(|(_, reply)| reply.sequence <= snapshot) {
            if let CommitKind::Table(TableContent { table, .. }) = &write.kind {
                first_commits.entry(&table.name).or_insert((reply.sequence, table));
            }
        }
        let min_snapshot = first_commits.values().map(|(sequence, _)| *sequence).max().unwrap_or(0);
        (first_commits.into_values().map(|(_, table)| table.clone()).collect(), min_snapshot)
    }

    /// Returns every violation.
    pub fn find_violations(&self) -> Vec<Violation> {
        let commits = self.list_commits();
        let dataset = Dataset::replay(&self.schema, &commits);
        let mut violations = writes::check_writes(self);
        let latest_timestamps = LatestTimestamps::new(self);
        let check_read = |read| reads::check_read(self, &dataset, &latest_timestamps, read);
        violations.par_extend(self.reads.par_iter().flat_map_iter(check_read));
        violations.extend(self.refused_reads.iter().filter_map(|read| reads::check_refusal(self, &dataset, read)));
        violations.extend(reads::check_monotonic_reads(self));
        violations.extend(self.exports.iter().filter_map(|export| exports::check_export(self, &dataset, export)));
        violations
    }

    /// Iterates over the acknowledged writes, each with its earliest acknowledgement.
    pub fn iter_acknowledged(&self) -> impl Iterator<Item = (&Write, &Acknowledgement)> {
        self.writes.iter().filter_map(|write| Some((write, write.acknowledgements.first()?)))
    }
}

#[cfg(test)]
mod tests;
