//! The CPU time that a machine spends on sending and receiving messages.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The time for which one message has the processor before the next waiting one gets it.
const TIME_SLICE: Duration = Duration::from_millis(1);
const EVENT_SERVICE_PREFIXES: [&str; 2] = ["log.append_batch", "slices."];

/// What a message costs at each of its two ends. The default is nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageCost {
    /// The cost of an empty message.
    pub per_message: Duration,
    /// The further cost of each byte.
    pub per_byte: Duration,
    /// Multiplies the bytes of the calls that carry events, so that each simulated event can stand for this many.
    pub event_scale: u32,
}

impl MessageCost {
    /// Returns the CPU time of a request or response of `service` that has `byte_count` bytes.
    pub(crate) fn compute_duration(self, service: &str, byte_count: usize) -> Duration {
        let has_events = EVENT_SERVICE_PREFIXES.iter().any(|prefix| service.starts_with(prefix));
        self.per_message + self.per_byte * byte_count as u32 * if has_events { self.event_scale } else { 1 }
    }
}

/// One core, which the messages of a machine share round-robin.
#[derive(Default)]
pub(crate) struct Processor {
    busy_until: Mutex<Option<Instant>>,
}

impl Processor {
    /// Returns once the caller has had the processor for the time `remaining`.
    pub(crate) async fn consume_time(&self, mut remaining: Duration) {
        while !remaining.is_zero() {
            let slice = remaining.min(TIME_SLICE);
            remaining -= slice;
            sleep_until(self.reserve_time(slice)).await;
        }
    }

    /// Returns the end of the next free `duration`.
    fn reserve_time(&self, duration: Duration) -> Instant {
        let mut busy_until = self.busy_until.lock();
        let start = busy_until.map_or(Instant::now(), |end| end.max(Instant::now()));
        *busy_until.insert(start + duration)
    }
}
