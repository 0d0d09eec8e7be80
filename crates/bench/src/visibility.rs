//! Measures when commits become visible, by polling the snapshot that queries read.

use std::time::Duration;

use tokio::time::Instant;
use userseq_client::Client;

use crate::feed::Acknowledgement;

/// The resolution of the measurement, which can only overstate the lag.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Each snapshot with the time at which it was first seen, in ascending order.
#[derive(Default)]
pub struct SnapshotHistory(Vec<(u64, Instant)>);

impl SnapshotHistory {
    /// Polls the cluster while `work` runs, and once more afterwards.
    pub async fn record<T>(client: &Client, work: impl Future<Output = T>) -> (T, Self) {
        let mut history = Self::default();
        let polling = async {
            loop {
                history.poll(client).await;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            () = polling => unreachable!("polling never ends"),
        };
        history.poll(client).await;
        (outcome, history)
    }

    /// A failed poll observes nothing, so the outage counts as lag.
    async fn poll(&mut self, client: &Client) {
        if let Ok(status) = client.get_snapshot().await
            && self.0.last().is_none_or(|&(snapshot, _)| snapshot < status.snapshot)
        {
            self.0.push((status.snapshot, Instant::now()));
        }
    }

    /// Returns the seconds from `acknowledgement` until its commit was seen, or `None` if it never was.
    pub fn measure_lag(&self, acknowledgement: &Acknowledgement) -> Option<f64> {
        let (_, seen_at) = self.0.get(self.0.partition_point(|&(snapshot, _)| snapshot < acknowledgement.sequence))?;
        Some(seen_at.saturating_duration_since(acknowledgement.acknowledged_at).as_secs_f64())
    }
}
