//! Chooses the share of live batches to accept while the replicas are behind.
//!
//! The throttle estimates the rate that clients offer and the rate at which the replicas publish. It admits the second
//! when the backlog is at its target, more below and less above. The backlog thus settles at the same length whatever
//! is offered. The lag itself would respond too late, and oscillate.

use crate::Settings;

/// The target of the backlog is this fraction of [`Settings::max_visibility_lag`].
const TARGET_DIVISOR: f64 = 3.0;
/// However long the backlog is, this fraction of the recent rate of commits or of publishing is admitted.
const MIN_ADMITTED_FRACTION: f64 = 0.25;
/// However short it is, at most this many times the published rate is admitted until every batch is.
const MAX_ADMITTED_FACTOR: f64 = 2.0;
/// The time constant of the mean rates.
const SMOOTHING_SECONDS: f64 = 5.0;

/// The state of the log at the end of an epoch.
#[derive(Clone, Copy, Default)]
pub(super) struct BacklogSample {
    /// The time since the previous sample.
    pub elapsed_seconds: f64,
    /// The live events in the epochs that were closed since the previous sample.
    pub committed_count: u64,
    /// The age of the published snapshot.
    pub lag_seconds: f64,
    /// The live events that are closed and not published.
    pub event_count: u64,
}

/// Events divided by seconds, both exponentially smoothed.
#[derive(Clone, Copy, Default)]
struct MeanRate {
    event_count: f64,
    seconds: f64,
}

impl MeanRate {
    fn add(&mut self, event_count: u64, seconds: f64, decay: f64) {
        *self = Self {
            event_count: self.event_count * decay + event_count as f64,
            seconds: self.seconds * decay + seconds,
        };
    }

    fn get_events_per_second(self) -> f64 {
        self.event_count / self.seconds.max(f64::MIN_POSITIVE)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Throttle {
    /// From 0 to 1.
    pub accepted_share: f64,
    pub sample: BacklogSample,
    max_seconds: f64,
    min_event_count: u64,
    /// The committed events, over time that is weighted by `accepted_share`.
    offered_rate: MeanRate,
    committed_rate: MeanRate,
    published_rate: MeanRate,
    /// The published rate when an epoch was last published.
    replica_events_per_second: f64,
}

impl Throttle {
    pub fn new(settings: &Settings) -> Self {
        let (max_seconds, min_event_count) =
            (settings.max_visibility_lag.as_secs_f64(), settings.max_unpublished_event_count);
        Self { accepted_share: 1.0, max_seconds, min_event_count, ..Self::default() }
    }

    pub fn update(&mut self, sample: BacklogSample) {
        let decay = SMOOTHING_SECONDS / (SMOOTHING_SECONDS + sample.elapsed_seconds);
        self.offered_rate.add(sample.committed_count, sample.elapsed_seconds * self.accepted_share, decay);
        self.committed_rate.add(sample.committed_count, sample.elapsed_seconds, decay);
        let published_count = (self.sample.event_count + sample.committed_count).saturating_sub(sample.event_count);
        self.published_rate.add(published_count, sample.elapsed_seconds, decay);
        if published_count > 0 {
            self.replica_events_per_second = self.published_rate.get_events_per_second();
        }
        let is_behind =
            sample.lag_seconds > self.max_seconds / TARGET_DIVISOR && sample.event_count > self.min_event_count;
        self.sample = sample;
        self.accepted_share = match is_behind || self.accepted_share < 1.0 {
            true => (self.choose_admitted_rate() / self.offered_rate.get_events_per_second()).min(1.0),
            false => 1.0,
        };
    }

    fn choose_admitted_rate(&self) -> f64 {
        let target_seconds = self.max_seconds / TARGET_DIVISOR;
        let required_seconds = self.sample.event_count as f64 / self.replica_events_per_second;
        let factor = match required_seconds < target_seconds {
            true => (target_seconds / required_seconds).min(MAX_ADMITTED_FACTOR),
            false => ((self.max_seconds - required_seconds) / (self.max_seconds - target_seconds)).max(0.0),
        };
        let recent_rate = self.committed_rate.get_events_per_second().max(self.published_rate.get_events_per_second());
        (self.replica_events_per_second * factor).max(recent_rate * MIN_ADMITTED_FRACTION)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const CAPACITY: u64 = 1_000_000;

    /// Runs replicas that apply [`CAPACITY`] events a second and publish whole epochs. A new share takes effect half an
    /// epoch late. Returns the accepted fraction of the capacity and the lag in each second.
    fn run_replicas(offered_factors: impl Iterator<Item = f64>) -> Vec<(f64, f64)> {
        let (mut throttle, mut epochs) = (Throttle::new(&Settings::default()), VecDeque::new());
        let (mut applied_count, mut previous_share) = (0, 1.0);
        let run_second = |offered_factor: f64| {
            applied_count = (applied_count + CAPACITY).min(epochs.iter().sum());
            while let Some(event_count) = epochs.pop_front_if(|event_count| *event_count <= applied_count) {
                applied_count -= event_count;
            }
            let accepted_factor = offered_factor * (previous_share + throttle.accepted_share) / 2.0;
            let committed_count = (accepted_factor * CAPACITY as f64) as u64;
            epochs.push_back(committed_count);
            previous_share = throttle.accepted_share;
            let (lag_seconds, event_count) = (epochs.len() as f64, epochs.iter().sum());
            throttle.update(BacklogSample { elapsed_seconds: 1.0, committed_count, lag_seconds, event_count });
            (accepted_factor, lag_seconds)
        };
        offered_factors.map(run_second).collect()
    }

    fn list_factors(phases: &[(f64, usize)]) -> impl Iterator<Item = f64> {
        phases.iter().flat_map(|&(factor, second_count)| std::iter::repeat_n(factor, second_count))
    }

    #[test]
    fn a_sudden_feed_within_the_capacity_is_never_refused() {
        let seconds = run_replicas(list_factors(&[(0.001, 30), (1.0, 60)]));
        assert_eq!(seconds[30..], [(1.0, 1.0); 60]);
    }

    #[test]
    fn an_overload_settles_at_the_capacity_and_ends_with_its_cause() {
        for (offered_factor, settling_seconds) in [(1.2, 40), (2.0, 40), (4.0, 60), (10.0, 120)] {
            let seconds = run_replicas(list_factors(&[(0.5, 30), (offered_factor, 180), (0.5, 60)]));
            let (overload, recovery) = seconds[30..].split_at(180);
            assert!(overload.iter().all(|&(accepted, _)| accepted > 0.1), "{offered_factor}: {overload:.2?}");
            let is_steady = |&(accepted, lag): &(f64, f64)| (0.7..1.4).contains(&accepted) && lag <= 7.0;
            assert!(overload[settling_seconds..].iter().all(is_steady), "{offered_factor}: {overload:.2?}");
            assert_eq!(recovery[30..], [(0.5, 1.0); 30], "{offered_factor}: {recovery:.2?}");
        }
    }
}
