//! Back-pressure on live batches.
//!
//! Two queues are bounded, each by its delay: the batches that wait for their commit on this node, and the commits that
//! wait for the replicas. The second is the same on every node, so all of them refuse the same share of their batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Sequence};
use userseq_model::{Error, ErrorCode, Result};

use super::count_live_events;
use crate::Settings;
use crate::context::Context;

/// Every batch counts as at least this many events, so that tiny batches cannot queue without bound.
const MIN_BATCH_COST: usize = 64;
/// A few large batches may be slow without a queue, so only this many overdue ones cause refusals.
const MAX_OVERDUE_BATCH_COUNT: usize = 16;
/// Refusals start at this fraction of [`Settings::max_visibility_lag`].
const REFUSAL_START_DIVISOR: f64 = 3.0;
/// The time constant of the mean rate at which events are published.
const RATE_SMOOTHING_TIME: Duration = Duration::from_secs(5);

/// Shows that the replicas had room for one more live batch. It is issued before the batch is parsed.
#[derive(Debug)]
pub struct IngestTicket(());

pub(super) struct Admission {
    context: Arc<Context>,
    queue: Mutex<PendingBatches>,
    backlog: Mutex<Backlog>,
}

#[derive(Default)]
struct PendingBatches {
    event_count: usize,
    /// By permit number, and thus oldest first.
    start_times: BTreeMap<u64, Instant>,
    next_number: u64,
}

/// Counts a batch as pending until it is dropped.
pub(super) struct Permit {
    admission: Arc<Admission>,
    number: u64,
    cost: usize,
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut queue = self.admission.queue.lock();
        queue.event_count -= self.cost;
        queue.start_times.remove(&self.number);
    }
}

/// The closed epochs that are not published.
#[derive(Clone, Copy, Default)]
struct Backlog {
    lag_seconds: f64,
    event_count: u64,
    /// The share of the batches to refuse, from 0 to 1.
    refused_share: f64,
}

impl Admission {
    pub fn start(context: &Arc<Context>) -> Arc<Self> {
        let admission = Arc::new(Self { context: context.clone(), queue: Mutex::default(), backlog: Mutex::default() });
        context.environment().spawn(admission.clone().monitor_backlog());
        admission
    }

    /// Refuses a random share of the calls while the replicas are behind, and all while this node's queue is slow.
    pub fn issue_ticket(&self) -> Result<IngestTicket> {
        let Backlog { lag_seconds, event_count, refused_share } = *self.backlog.lock();
        let draw_share = || self.context.environment().generate_random() as f64 / u64::MAX as f64;
        if refused_share > 0.0 && draw_share() <= refused_share {
            let message = format!("the replicas are {lag_seconds:.0} s and {event_count} events behind the log");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        self.check_commit_delay(&self.queue.lock()).map(|()| IngestTicket(()))
    }

    /// Reserves room for a batch. A batch above the capacity needs an empty queue.
    pub fn admit(self: &Arc<Self>, event_count: usize) -> Result<Permit> {
        let capacity = self.context.config.get_pending_event_limit();
        let (cost, mut queue) = (event_count.max(MIN_BATCH_COST).min(capacity), self.queue.lock());
        if queue.event_count + cost > capacity {
            let message = format!("the queue of uncommitted batches is full ({capacity} events)");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        self.check_commit_delay(&queue)?;
        let number = queue.next_number;
        (queue.event_count, queue.next_number) = (queue.event_count + cost, number + 1);
        queue.start_times.insert(number, Instant::now());
        Ok(Permit { admission: self.clone(), number, cost })
    }

    fn check_commit_delay(&self, queue: &PendingBatches) -> Result<()> {
        let max_delay = self.context.settings().max_commit_delay;
        if queue.start_times.values().nth(MAX_OVERDUE_BATCH_COUNT - 1).is_some_and(|time| time.elapsed() > max_delay) {
            let message = format!("at least {MAX_OVERDUE_BATCH_COUNT} batches have waited {max_delay:?} for a commit");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    async fn monitor_backlog(self: Arc<Self>) {
        self.context.catalog.wait_until_ready().await;
        let mut rate = PublishRate::new(&self.context.catalog.get_state());
        loop {
            let (change, state) = (self.context.watch_next_change(), self.context.catalog.get_state());
            rate.update(&state);
            *self.backlog.lock() = measure_backlog(&state, rate.events_per_second, self.context.settings());
            drop(state);
            change.await;
        }
    }
}

/// The mean rate at which events are published. It keeps its value while nothing is published.
struct PublishRate {
    sequence: Sequence,
    time: Instant,
    events_per_second: f64,
}

impl PublishRate {
    fn new(state: &CatalogState) -> Self {
        Self { sequence: state.published.sequence, time: Instant::now(), events_per_second: 0.0 }
    }

    fn update(&mut self, state: &CatalogState) {
        if state.published.sequence > self.sequence {
            let event_count = count_live_events(state, self.sequence, state.published.sequence) as f64;
            let smoothed_count = self.events_per_second * RATE_SMOOTHING_TIME.as_secs_f64() + event_count;
            let events_per_second = smoothed_count / (RATE_SMOOTHING_TIME + self.time.elapsed()).as_secs_f64();
            *self = Self { events_per_second, ..Self::new(state) };
        }
    }
}

/// The share follows the time that the replicas need for the backlog. The lag itself responds too late, and oscillates.
fn measure_backlog(state: &CatalogState, events_per_second: f64, settings: &Settings) -> Backlog {
    let Some(newest_epoch) = state.epochs.get(&state.closed_sequence) else { return Backlog::default() };
    let lag_seconds = (newest_epoch.watermark - state.published.watermark) as f64 / 1e6;
    let max_seconds = settings.max_visibility_lag.as_secs_f64();
    let start_seconds = max_seconds / REFUSAL_START_DIVISOR;
    if lag_seconds <= start_seconds {
        return Backlog::default();
    }
    let event_count = count_live_events(state, state.published.sequence, state.closed_sequence);
    if event_count <= settings.max_unpublished_event_count {
        return Backlog::default();
    }
    let required_seconds = event_count as f64 / events_per_second;
    let refused_share = ((required_seconds - start_seconds) / (max_seconds - start_seconds)).clamp(0.0, 1.0);
    Backlog { lag_seconds, event_count, refused_share }
}
