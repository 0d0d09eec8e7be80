//! Keeps a snapshot readable while a query reads it, and after the query has returned it.
//!
//! The catalog counts the retention from the moment that a snapshot was superseded. That leaves too little of it after
//! a slow query, or on a node whose catalog state is behind. Both show in the age of the answer's watermark.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use userseq_catalog::{RetainSnapshot, Sequence};
use userseq_model::{QueryResponse, Timestamp, get_lag_seconds};

use crate::context::Context;

/// The part of the retention, as a divisor, that a snapshot may have used up when a query returns it.
const MARGIN_DIVISOR: u32 = 10;

/// Renews the retention of returned snapshots, one proposal at a time.
pub(super) struct SnapshotRetainer {
    margin: Duration,
    oldest_sequence: watch::Sender<Option<Sequence>>,
}

impl SnapshotRetainer {
    pub fn start(context: &Arc<Context>) -> Self {
        let margin = context.config.catalog.snapshot_retention / MARGIN_DIVISOR;
        let (oldest_sequence, mut receiver) = watch::channel(None);
        let (task_context, sender) = (context.clone(), oldest_sequence.clone());
        context.environment().spawn(async move {
            while receiver.wait_for(Option::is_some).await.is_ok() {
                let sequence = sender.send_replace(None).expect("only this task takes the sequence");
                // A node that cannot reach the leader is declared down, which extends every retention.
                let _ = task_context.catalog.propose(RetainSnapshot { sequence }).await;
                tokio::time::sleep(margin / 2).await;
            }
        });
        Self { margin, oldest_sequence }
    }

    /// Notes that a query which did not name a snapshot is about to return `response`, at the corrected time `now`.
    pub fn retain_snapshot(&self, response: &QueryResponse, now: Timestamp) {
        if get_lag_seconds(response.watermark, now) > self.margin.as_secs_f64() {
            self.request_renewal(Sequence(response.snapshot));
        }
    }

    /// Renews the retention of the snapshot `sequence` until it is dropped.
    pub async fn keep_renewing(&self, sequence: Sequence) -> Infallible {
        loop {
            tokio::time::sleep(2 * self.margin).await;
            self.request_renewal(sequence);
        }
    }

    fn request_renewal(&self, sequence: Sequence) {
        self.oldest_sequence
            .send_modify(|oldest| *oldest = Some(oldest.map_or(sequence, |oldest| oldest.min(sequence))));
    }
}
