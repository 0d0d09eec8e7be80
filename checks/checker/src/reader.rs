//! Queries: random analyses, at the newest snapshot, at an earlier one, or after the client's last write.

use anyhow::{Result, ensure};
use rand::Rng;
use serde_json::{Value as Json, json};
use userseq_model::{ErrorCode, MICROS_PER_SECOND, QueryResponse, Timestamp};
use userseq_testkit::history::{Read, RefusedRead};
use userseq_testkit::parse_query;
use userseq_testkit::random::Random;

use crate::record::{Failure, Operation, get_wall_time};
use crate::session::{Node, Session};

/// How long a returned snapshot must stay readable.
const SNAPSHOT_RETENTION: i64 = 60 * MICROS_PER_SECOND;
const QUERY_TIMEOUT: &str = "20s";
/// Bounds the memory of the record.
const MAX_GROUP_COUNT: u64 = 20;

/// Returns a query whose answer changes if any event is lost, doubled or left uncorrected.
pub fn create_audit_query() -> Json {
    json!({"type": "count", "breakdown": ["event_type"], "sum": "revenue", "limit": 1_000})
}

impl Session {
    /// Sends `query` to `node` once and records the outcome. The outer error is a malformed response.
    pub async fn run_query(
        &self,
        dataset_index: usize,
        node: &Node,
        mut query: Json,
    ) -> Result<Result<QueryResponse, Failure>> {
        let dataset = &self.datasets[dataset_index];
        query["timeout"] = QUERY_TIMEOUT.into();
        let query_json = query.to_string();
        let query_type = parse_query(&query_json, &dataset.domain.schema)?.query_type();
        let sent_at = get_wall_time();
        let body =
            match self.attempt_request(Operation::Query, node, node.client.query(&dataset.name, &query_json)).await {
                Ok(body) => body,
                Err(failure) => {
                    if failure.code == Some(ErrorCode::TooLarge) {
                        let read =
                            RefusedRead { node: node.url.clone(), query_json, sent_at, received_at: failure.failed_at };
                        self.record.lock().histories[dataset_index].refused_reads.push(read);
                    }
                    return Ok(Err(failure));
                }
            };
        let received_at = get_wall_time();
        let response = QueryResponse::from_json(query_type, &body)?;
        let read = Read { node: node.url.clone(), query_json, sent_at, received_at, response: response.clone() };
        self.record.lock().histories[dataset_index].reads.push(read);
        Ok(Ok(response))
    }

    /// Sends a random query to `node`.
    pub async fn run_random_query(&self, node: &Node) -> Result<()> {
        let (dataset_index, random) = (self.pick_dataset(), &mut self.fork_random());
        let domain = &self.datasets[dataset_index].domain;
        let (mut snapshot, mut min_snapshot, mut retained_until) = (None, None, Timestamp::MIN);
        match random.random_range(0..10) {
            0 => min_snapshot = Some(self.find_last_sequence(dataset_index)),
            1 => {
                if let Some((returned_snapshot, returned_at)) = self.pick_returned_snapshot(dataset_index, random) {
                    (snapshot, retained_until) = (Some(returned_snapshot), returned_at + SNAPSHOT_RETENTION);
                }
            }
            _ => {}
        }
        let is_audit = self.is_earlier_release() || random.random_bool(0.3);
        // A query waits for no table, so it uses those of a snapshot that its node has returned.
        let tables = {
            let history = &self.record.lock().histories[dataset_index];
            let last_read = history.reads.iter().rfind(|read| read.node == node.url && !is_pinned(read));
            history.list_tables(snapshot.or(last_read.map(|read| read.response.snapshot)).unwrap_or(0)).0
        };
        let mut query =
            if is_audit { create_audit_query() } else { domain.generate_query_with_tables(random, &tables) };
        query["limit"] = query["limit"].as_u64().unwrap_or(MAX_GROUP_COUNT).into();
        query["cache"] = random.random_bool(0.5).into();
        for (name, sequence) in [("snapshot", snapshot), ("min_snapshot", min_snapshot)] {
            if let Some(sequence) = sequence {
                query[name] = sequence.into();
            }
        }
        let snapshot = query["snapshot"].clone();
        if let Err(failure) = self.run_query(dataset_index, node, query).await? {
            let is_expired = failure.code == Some(ErrorCode::SnapshotExpired);
            let is_expiry_allowed = !snapshot.is_null() && failure.failed_at >= retained_until;
            ensure!(!is_expired || is_expiry_allowed, "snapshot {snapshot} was not kept for a minute: {failure:?}");
        }
        Ok(())
    }

    /// Returns the highest acknowledged sequence of a dataset.
    pub fn find_last_sequence(&self, dataset_index: usize) -> u64 {
        let history = &self.record.lock().histories[dataset_index];
        history.iter_acknowledged().map(|(_, acknowledgement)| acknowledgement.sequence).max().unwrap_or(0)
    }

    /// Draws a snapshot that a query got as the newest, usually a recent one, and when that query was sent.
    fn pick_returned_snapshot(&self, dataset_index: usize, random: &mut Random) -> Option<(u64, Timestamp)> {
        let max_age = if random.random_bool(0.9) { SNAPSHOT_RETENTION } else { 3 * SNAPSHOT_RETENTION };
        let earliest = get_wall_time() - random.random_range(0..max_age);
        let reads = &self.record.lock().histories[dataset_index].reads;
        let read = reads.iter().find(|read| read.sent_at >= earliest && !is_pinned(read))?;
        Some((read.response.snapshot, read.sent_at))
    }
}

/// Returns whether `read` asked for one particular snapshot.
pub fn is_pinned(read: &Read) -> bool {
    read.query_json.contains("\"snapshot\"")
}
