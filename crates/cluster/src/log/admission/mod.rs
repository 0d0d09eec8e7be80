//! Back-pressure on live batches.
//!
//! Two queues are bounded, each by its delay: the batches that wait for their commit on this node ([`pending`]), and the
//! commits that wait for the replicas ([`backlog`]). The second is the same on every node, so all of them refuse the
//! same share of their batches.

mod backlog;
mod event_types;
mod pending;

use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::{Error, ErrorCode, FileDigests, Result};

use self::backlog::{BacklogSample, Throttle};
pub(super) use self::event_types::list_event_types;
use self::pending::PendingBatches;
use super::count_live_events;
use crate::context::Context;

/// Shows that the replicas had room for one more live batch. It is issued before the batch is parsed.
#[derive(Debug)]
pub struct IngestTicket {
    /// The files whose rows the batch has, unless it is from a feed.
    pub files: Option<FileDigests>,
}

pub(super) struct Admission {
    context: Arc<Context>,
    pending: Mutex<PendingBatches>,
    throttle: Mutex<Throttle>,
}

/// Counts a batch as pending until it is dropped.
pub(super) struct Permit {
    admission: Arc<Admission>,
    number: u64,
}

impl Permit {
    /// Counts the batch towards the rate at which this node commits.
    pub fn record_commit(self) {
        self.admission.pending.lock().record_commit(self.number);
    }

    /// Makes this node refuse batches itself, before it parses them, since its writer has refused this one.
    pub fn record_refusal(self) {
        self.admission.pending.lock().start_limiting();
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.admission.pending.lock().remove(self.number);
    }
}

impl Admission {
    pub fn start(context: &Arc<Context>) -> Arc<Self> {
        let pending =
            PendingBatches::new(context.config.get_pending_event_limit(), context.settings().max_commit_delay);
        let throttle = Mutex::new(Throttle::new(context.settings()));
        let admission = Arc::new(Self { context: context.clone(), pending: Mutex::new(pending), throttle });
        context.environment().spawn(admission.clone().monitor_backlog());
        admission
    }

    /// Refuses a random share of the calls while the replicas are behind, and all while this node's queue or the disks
    /// of a partition are full.
    pub fn issue_ticket(&self) -> Result<IngestTicket> {
        self.context.check_partition_space()?;
        let Throttle { accepted_share, sample, .. } = *self.throttle.lock();
        let draw_share = || self.context.environment().generate_random() as f64 / u64::MAX as f64;
        if accepted_share < 1.0 && draw_share() >= accepted_share {
            // The queue would otherwise take an unlimited burst when the share rises again.
            self.pending.lock().start_limiting();
            let BacklogSample { lag_seconds, event_count, .. } = sample;
            let message = format!("the replicas are {lag_seconds:.0} s and {event_count} events behind the log");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        self.pending.lock().check_delay().map(|()| IngestTicket { files: None })
    }

    /// Reserves room for a batch.
    pub fn admit(self: &Arc<Self>, event_count: usize) -> Result<Permit> {
        let number = self.pending.lock().insert(event_count)?;
        Ok(Permit { admission: self.clone(), number })
    }

    /// Updates the throttle whenever the catalog has closed an epoch, even an empty one.
    async fn monitor_backlog(self: Arc<Self>) {
        self.context.catalog.wait_until_ready().await;
        let mut previous = self.context.catalog.get_state();
        loop {
            let state = self.context.wait_for(|state| (state.clock > previous.clock).then_some(state)).await;
            let (published, closed_sequence) = (&state.published, state.closed_sequence);
            let newest_epoch = state.epochs.get(&closed_sequence);
            self.throttle.lock().update(BacklogSample {
                elapsed_seconds: (state.clock - previous.clock).as_secs_f64(),
                committed_count: count_live_events(&state, previous.closed_sequence, closed_sequence),
                lag_seconds: newest_epoch.map_or(0.0, |epoch| (epoch.watermark - published.watermark) as f64 / 1e6),
                event_count: count_live_events(&state, published.sequence, closed_sequence),
            });
            previous = state;
        }
    }
}
