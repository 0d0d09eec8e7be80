//! Records how recently and how often a cached value is used.
//!
//! Each use adds to the value's *score*, which decays exponentially. It is stored as its *score time*: the time at which
//! it is 1, or 0 without any use. Score times thus order values as their scores do. A slot keeps the score time of its
//! value after an eviction.

use std::sync::atomic::{AtomicU64, Ordering};

/// An entry is stale once readers have used this many times the capacity since its last use.
const STALE_CAPACITY_FACTOR: u64 = 4;
/// A score halves while readers use this many times the capacity.
const HALF_LIFE_CAPACITY_FACTOR: u64 = 8;
/// Uses that are closer together than this fraction of the capacity are mostly of one scan, and count in proportion.
const CORRELATION_DIVISOR: u64 = 4;
/// An [expected](super::Demand::Expected) entry lasts this many times the capacity longer, until its run is published.
const EXPECTED_CAPACITY_FACTOR: u64 = 16;
/// Bounds the score times, also after the capacity has shrunk.
const MAX_SCORE: f64 = 1024.0;
const MAX_CAPACITY_BYTES: usize = 1 << 48;
/// At this time of the clock, an entry that was never used is stale.
pub(super) const START_TIME: u64 = 1 << 62;

/// A reading of the cache's clock, which advances by the size of each value that a reader uses.
#[derive(Clone, Copy)]
pub(super) struct Clock {
    pub now: u64,
    /// That of the cache, which is the unit of all periods.
    pub capacity_bytes: usize,
}

impl Clock {
    /// Returns the time before which a last use leaves an entry stale.
    pub fn get_stale_time(self) -> u64 {
        self.now.saturating_sub(self.get_period(STALE_CAPACITY_FACTOR)).max(1)
    }

    /// Returns `score_time` without one use of weight 1.
    pub fn subtract_use(self, score_time: u64) -> u64 {
        self.to_score_time(self.to_score(score_time) - 1.0)
    }

    fn get_period(self, capacity_factor: u64) -> u64 {
        capacity_factor * self.capacity_bytes.clamp(1, MAX_CAPACITY_BYTES) as u64
    }

    fn to_score(self, score_time: u64) -> f64 {
        let lead_time = score_time.wrapping_sub(self.now) as i64;
        if score_time == 0 {
            0.0
        } else {
            (lead_time as f64 / self.get_period(HALF_LIFE_CAPACITY_FACTOR) as f64).exp2()
        }
    }

    fn to_score_time(self, score: f64) -> u64 {
        let lead_time = score.clamp(0.0, MAX_SCORE).log2() * self.get_period(HALF_LIFE_CAPACITY_FACTOR) as f64;
        self.now.saturating_add_signed(lead_time as i64).max(1)
    }
}

/// The demand for a value since it was loaded.
#[derive(Default)]
pub(super) struct Usage {
    /// The time of the last demand that was not speculative, or 0.
    last_use_time: AtomicU64,
    /// It is 0 until the first actual use.
    score_time: AtomicU64,
    /// The highest priority of a speculative demand.
    priority: AtomicU64,
}

impl Usage {
    pub fn get_last_use_time(&self) -> u64 {
        self.last_use_time.load(Ordering::Relaxed)
    }

    pub fn get_score_time(&self) -> u64 {
        self.score_time.load(Ordering::Relaxed)
    }

    pub fn get_priority(&self) -> u64 {
        self.priority.load(Ordering::Relaxed)
    }

    pub fn raise_priority(&self, priority: u64) {
        self.priority.fetch_max(priority, Ordering::Relaxed);
    }

    pub fn record_expectation(&self, clock: Clock) {
        let time = clock.now.saturating_add(clock.get_period(EXPECTED_CAPACITY_FACTOR));
        self.last_use_time.store(time, Ordering::Relaxed);
    }

    /// Adds an actual use of `weight` to `score_time`, which is that of the value's slot.
    pub fn record_use(&self, score_time: &mut u64, weight: f64, clock: Clock) {
        let interval = match self.get_score_time() {
            0 => u64::MAX,
            _ => clock.now.saturating_sub(self.get_last_use_time()),
        };
        let share = (interval as f64 * CORRELATION_DIVISOR as f64 / clock.get_period(1) as f64).min(1.0);
        *score_time = clock.to_score_time(clock.to_score(*score_time) + weight * share);
        self.score_time.store(*score_time, Ordering::Relaxed);
        self.last_use_time.store(clock.now, Ordering::Relaxed);
    }

    /// Makes the value the first to be evicted, until its next demand.
    pub fn reset(&self) {
        [&self.last_use_time, &self.score_time, &self.priority].iter().for_each(|it| it.store(0, Ordering::Relaxed));
    }
}
