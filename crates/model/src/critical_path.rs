//! Where the wall time of a query went.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The phases of a query along the replies that arrived last, summed over its rounds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct CriticalPath {
    /// The address of the node whose scan the longest round waited for.
    pub node: String,
    /// Waiting in the cluster's admission queue.
    pub admission_seconds: f64,
    /// Waiting for the node to apply the snapshot.
    pub snapshot_seconds: f64,
    /// Waiting for the node's scan threads.
    pub queue_seconds: f64,
    /// Scanning, without `disk_seconds`.
    pub scan_seconds: f64,
    /// Reading data that was not cached.
    pub disk_seconds: f64,
    /// Encoding, decoding and merging partial aggregates, and building the rows.
    pub merge_seconds: f64,
    /// Sending calls and replies, including their wait for a CPU.
    pub network_seconds: f64,
    /// Waiting for a node that failed or was slow, before another one was asked.
    pub failover_seconds: f64,
}

impl CriticalPath {
    /// Returns the name and the seconds of each phase.
    pub fn list_phases(&self) -> [(&'static str, f64); 8] {
        [
            ("admission", self.admission_seconds),
            ("snapshot", self.snapshot_seconds),
            ("queue", self.queue_seconds),
            ("scan", self.scan_seconds),
            ("disk", self.disk_seconds),
            ("merge", self.merge_seconds),
            ("network", self.network_seconds),
            ("failover", self.failover_seconds),
        ]
    }

    /// Returns the seconds of all phases.
    pub fn sum_seconds(&self) -> f64 {
        self.list_phases().iter().map(|(_, seconds)| seconds).sum()
    }

    /// Returns the part of `elapsed` that no phase accounts for.
    pub fn get_remaining_seconds(&self, elapsed: Duration) -> f64 {
        (elapsed.as_secs_f64() - self.sum_seconds()).max(0.0)
    }

    /// Adds the phases of `next`, which followed these. The longer of the two paths names the node.
    pub fn append_path(&mut self, next: Self) {
        let is_next_longer = self.node.is_empty() || next.sum_seconds() > self.sum_seconds();
        self.admission_seconds += next.admission_seconds;
        self.snapshot_seconds += next.snapshot_seconds;
        self.queue_seconds += next.queue_seconds;
        self.scan_seconds += next.scan_seconds;
        self.disk_seconds += next.disk_seconds;
        self.merge_seconds += next.merge_seconds;
        self.network_seconds += next.network_seconds;
        self.failover_seconds += next.failover_seconds;
        if is_next_longer {
            self.node = next.node;
        }
    }
}
