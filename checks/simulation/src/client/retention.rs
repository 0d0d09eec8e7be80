//! The promise that a returned snapshot stays readable for a minute.

use serde_json::Value as Json;
use userseq_catalog::CatalogConfig;
use userseq_model::{Error, ErrorCode, MICROS_PER_SECOND};
use userseq_testkit::history::Read;

use super::Client;

const PROMISED_RETENTION: i64 = 60 * MICROS_PER_SECOND;
/// The promise does not cover the snapshots of a node that has been cut off for longer.
const MAX_LAG_SECONDS: f64 = 300.0;

fn find_requested_snapshot(query_json: &str) -> Option<u64> {
    serde_json::from_str::<Json>(query_json).ok()?["snapshot"].as_u64()
}

impl Client {
    /// Returns the snapshots that queries got as the newest within the last minute.
    fn list_retained_snapshots(&self) -> Vec<u64> {
        let earliest = self.cluster.clock.get_time() - PROMISED_RETENTION;
        let reads = &self.record.lock().history.reads;
        let is_covered = |read: &&Read| {
            read.response.lag_seconds <= MAX_LAG_SECONDS && find_requested_snapshot(&read.query_json).is_none()
        };
        let recent_reads = reads.iter().rev().take_while(|read| read.received_at > earliest);
        recent_reads.filter(is_covered).map(|read| read.response.snapshot).collect()
    }

    /// Draws a snapshot that must still be readable; half the time the oldest.
    pub(super) fn choose_retained_snapshot(&self) -> Option<u64> {
        let (snapshots, random) = (self.list_retained_snapshots(), &self.cluster.random);
        if random.draw_bool(0.5) { snapshots.into_iter().min() } else { random.choose(&snapshots) }
    }

    /// Records a violation if `error` from machine `index` is an early expiry. A run with a shorter retention than the
    /// default promises nothing.
    pub(super) fn check_expiry(&self, index: usize, query_json: &str, error: &Error) {
        if error.code == ErrorCode::SnapshotExpired
            && self.cluster.config.lock().catalog.snapshot_retention >= CatalogConfig::default().snapshot_retention
            && find_requested_snapshot(query_json)
                .is_none_or(|snapshot| self.list_retained_snapshots().contains(&snapshot))
        {
            let message = format!("machine {index} did not keep a returned snapshot for a minute: {error}");
            self.record.lock().unexpected_errors.push(message);
        }
    }
}
