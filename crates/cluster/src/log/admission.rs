//! Back-pressure on live batches.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use userseq_catalog::CatalogState;
use userseq_model::{Error, ErrorCode, Result};

use super::count_live_events;
use crate::Settings;
use crate::context::Context;

/// Every batch counts as at least this many events, so that tiny batches cannot queue without bound.
const MIN_BATCH_COST: usize = 64;

/// Refuses batches while the writer's queue is full or the replicas are too far behind.
pub(super) struct Admission {
    capacity: usize,
    pending_events: Arc<Semaphore>,
    lag_error: Mutex<Result<()>>,
}

impl Admission {
    pub fn start(context: &Arc<Context>) -> Arc<Self> {
        let capacity = context.config.get_pending_event_limit();
        let pending_events = Arc::new(Semaphore::new(capacity));
        let admission = Arc::new(Self { capacity, pending_events, lag_error: Mutex::new(Ok(())) });
        context.environment().spawn(admission.clone().monitor_lag(context.clone()));
        admission
    }

    /// Reserves room for a batch until the permit is dropped. A batch above the capacity needs an empty queue.
    pub fn admit(&self, event_count: usize) -> Result<OwnedSemaphorePermit> {
        self.lag_error.lock().clone()?;
        let cost = event_count.max(MIN_BATCH_COST).min(self.capacity);
        self.pending_events.clone().try_acquire_many_owned(cost as u32).map_err(|_| {
            let message = format!("the queue of uncommitted batches is full ({} events)", self.capacity);
            Error::new(ErrorCode::Overloaded, message)
        })
    }

    async fn monitor_lag(self: Arc<Self>, context: Arc<Context>) {
        loop {
            let change = context.watch_next_change();
            let result = check_lag(&context.catalog.get_state(), context.settings());
            *self.lag_error.lock() = result;
            change.await;
        }
    }
}

fn check_lag(state: &CatalogState, settings: &Settings) -> Result<()> {
    let Some(newest_epoch) = state.epochs.get(&state.closed_sequence) else { return Ok(()) };
    let lag_seconds = (newest_epoch.watermark - state.published.watermark) as f64 / 1e6;
    if lag_seconds <= settings.max_visibility_lag.as_secs_f64() {
        return Ok(());
    }
    let mut event_count = 0;
    for segment_event_count in count_live_events(state, state.published.sequence) {
        event_count += segment_event_count;
        if event_count > settings.max_unpublished_event_count {
            let message =
                format!("the replicas are {lag_seconds:.0} s and at least {event_count} events behind the log");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
    }
    Ok(())
}
