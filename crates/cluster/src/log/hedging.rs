//! How long a read of the log waits for one node before it also asks another.

use std::time::Duration;

use parking_lot::Mutex;

/// The weight of the newest response in the mean latency is the inverse of this.
const SMOOTHING_FACTOR: u32 = 16;
const MEAN_LATENCY_FACTOR: u32 = 3;

/// A delay that grows with the latency of all responses, so that an overloaded cluster does not multiply its requests.
pub(super) struct HedgeDelay {
    min_delay: Duration,
    mean_latency: Mutex<Duration>,
}

impl HedgeDelay {
    pub fn new(min_delay: Duration) -> Self {
        Self { min_delay, mean_latency: Mutex::default() }
    }

    pub fn get_delay(&self) -> Duration {
        self.min_delay.max(*self.mean_latency.lock() * MEAN_LATENCY_FACTOR)
    }

    pub fn record_latency(&self, latency: Duration) {
        let mut mean_latency = self.mean_latency.lock();
        *mean_latency = (*mean_latency * (SMOOTHING_FACTOR - 1) + latency) / SMOOTHING_FACTOR;
    }
}
