//! Limits the scans that run on this node, and refuses new ones once its queue is too slow.
//!
//! The limit is on the scanning node, not the coordinating one: any node coordinates, so only the scanning node sees
//! all the demand for its cores. The engine shares those cores fairly among the admitted scans.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use userseq_model::{Error, ErrorCode, Result};

/// Enough that a few long scans do not block short ones; few enough that each has a useful share of memory.
pub(super) const MAX_RUNNING_SCANS: usize = 8;
/// Holds a burst of one query from every analyst.
const MAX_QUEUED_SCANS: usize = 1024;
/// New scans are refused while the oldest queued one has waited this long, which drains a standing queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// A scan is also refused if, at the recent rate, it would wait this long. That bounds what a burst adds to the queue
/// before `MAX_QUEUE_DELAY` takes effect.
const MAX_EXPECTED_DELAY: Duration = Duration::from_secs(6);
/// The number of recent admissions from the queue that give that rate.
const RATE_SAMPLE_COUNT: usize = 64;

/// How a scan is treated when all slots are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Priority {
    /// The share of another replica that is slow or busy. It is refused.
    Hedge,
    /// The first round of a query. It is queued, or refused if the queue is too slow.
    FirstRound,
    /// A later round. It runs at once, since a refusal would waste the earlier rounds.
    LaterRound,
}

pub(super) struct Admission {
    slots: Arc<Semaphore>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    next_ticket: u64,
    arrival_times: BTreeMap<u64, Instant>,
    /// For each recent admission from the queue, how long the scan was at its head.
    head_waits: VecDeque<Duration>,
    last_admission: Option<Instant>,
}

impl Queue {
    fn record_admission(&mut self, ticket: u64) {
        let head_since = self.arrival_times.get(&ticket).copied().max(self.last_admission);
        if self.head_waits.len() == RATE_SAMPLE_COUNT {
            self.head_waits.pop_front();
        }
        // The cap keeps one long stall from refusing scans after it has ended.
        self.head_waits.extend(head_since.map(|since| since.elapsed().min(MAX_QUEUE_DELAY)));
        self.last_admission = Some(Instant::now());
    }

    fn estimate_delay(&self) -> Duration {
        let mean_wait = self.head_waits.iter().sum::<Duration>() / self.head_waits.len().max(1) as u32;
        mean_wait * self.arrival_times.len() as u32
    }
}

/// Removes a scan from the queue when it gets a slot or is cancelled.
struct QueueEntry<'a> {
    queue: &'a Mutex<Queue>,
    ticket: u64,
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.queue.lock().arrival_times.remove(&self.ticket);
    }
}

impl Admission {
    pub fn new() -> Self {
        Self { slots: Semaphore::new(MAX_RUNNING_SCANS).into(), queue: Mutex::default() }
    }

    pub fn count_running_scans(&self) -> usize {
        MAX_RUNNING_SCANS - self.slots.available_permits()
    }

    /// Waits until a scan may run. The slot, if the scan got one, is free again when the result is dropped.
    pub async fn admit(&self, priority: Priority) -> Result<Option<OwnedSemaphorePermit>> {
        match (self.slots.clone().try_acquire_owned(), priority) {
            (Ok(slot), _) => Ok(Some(slot)),
            (Err(_), Priority::Hedge) => Err(Error::new(ErrorCode::Overloaded, "no scan slot is free")),
            (Err(_), Priority::LaterRound) => Ok(None),
            (Err(_), Priority::FirstRound) => {
                let entry = self.enqueue()?;
                let slot = self.slots.clone().acquire_owned().await;
                self.queue.lock().record_admission(entry.ticket);
                Ok(slot.ok())
            }
        }
    }

    fn enqueue(&self) -> Result<QueueEntry<'_>> {
        let mut queue = self.queue.lock();
        let scan_count = queue.arrival_times.len();
        let delay = queue.arrival_times.values().next().map_or(Duration::ZERO, Instant::elapsed);
        if scan_count >= MAX_QUEUED_SCANS || delay >= MAX_QUEUE_DELAY || queue.estimate_delay() >= MAX_EXPECTED_DELAY {
            let message = format!("{scan_count} scans are queued, the oldest for {:.1} s", delay.as_secs_f64());
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        let ticket = queue.next_ticket;
        queue.next_ticket += 1;
        queue.arrival_times.insert(ticket, Instant::now());
        Ok(QueueEntry { queue: &self.queue, ticket })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::try_join_all;

    use super::*;

    async fn fill_slots(admission: &Admission) -> Vec<Option<OwnedSemaphorePermit>> {
        try_join_all((0..MAX_RUNNING_SCANS).map(|_| admission.admit(Priority::Hedge))).await.unwrap()
    }

    /// Returns `None` if the scan is queued.
    fn try_admit(admission: &Admission, priority: Priority) -> Option<std::result::Result<(), ErrorCode>> {
        admission.admit(priority).now_or_never().map(|result| result.map(drop).map_err(|error| error.code))
    }

    #[tokio::test(start_paused = true)]
    async fn priority_decides_when_all_slots_are_taken() {
        let admission = Admission::new();
        let _slots = fill_slots(&admission).await;
        assert_eq!(try_admit(&admission, Priority::Hedge), Some(Err(ErrorCode::Overloaded)));
        assert_eq!(try_admit(&admission, Priority::FirstRound), None);
        assert_eq!(try_admit(&admission, Priority::LaterRound), Some(Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_queue_refuses_new_scans_until_it_drains() {
        let admission = Admission::new();
        let mut slots = fill_slots(&admission).await;
        let mut queued = Box::pin(admission.admit(Priority::FirstRound));
        assert!((&mut queued).now_or_never().is_none());
        tokio::time::advance(MAX_QUEUE_DELAY).await;
        assert_eq!(try_admit(&admission, Priority::FirstRound), Some(Err(ErrorCode::Overloaded)));

        slots.pop();
        slots.push(queued.await.unwrap());
        assert_eq!(try_admit(&admission, Priority::FirstRound), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_cut_at_the_expected_delay() {
        let admission = Admission::new();
        let mut slots = fill_slots(&admission).await;
        let release_slot = async {
            tokio::time::sleep(MAX_EXPECTED_DELAY / 10).await;
            slots.pop();
        };
        let (_slot, _) = tokio::join!(admission.admit(Priority::FirstRound), release_slot);
        let mut burst: Vec<_> = (0..15).map(|_| Box::pin(admission.admit(Priority::FirstRound))).collect();
        assert_eq!(burst.iter_mut().filter_map(|scan| scan.now_or_never()).count(), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_cancelled_scan_leaves_the_queue() {
        let admission = Admission::new();
        let _slots = fill_slots(&admission).await;
        assert_eq!(try_admit(&admission, Priority::FirstRound), None);
        tokio::time::advance(MAX_QUEUE_DELAY).await;
        assert_eq!(try_admit(&admission, Priority::FirstRound), None);
    }
}
