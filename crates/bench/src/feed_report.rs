//! The figures of a live feed, in a form that the drivers who shared it can add up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Percentiles;
use crate::feed::Feed;
use crate::visibility::SnapshotHistory;

const HISTOGRAM_STEPS_PER_SECOND: f64 = 1e4;

/// Counts durations, each rounded up to a step.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Histogram {
    counts_by_step: BTreeMap<u64, u64>,
    miss_count: u64,
}

impl FromIterator<Option<f64>> for Histogram {
    fn from_iter<I: IntoIterator<Item = Option<f64>>>(durations: I) -> Self {
        let mut histogram = Self::default();
        for seconds in durations {
            let step = seconds.map(|seconds| (seconds * HISTOGRAM_STEPS_PER_SECOND).ceil() as u64);
            *step.map_or(&mut histogram.miss_count, |step| histogram.counts_by_step.entry(step).or_default()) += 1;
        }
        histogram
    }
}

impl Histogram {
    fn iter_seconds(&self) -> impl Iterator<Item = Option<f64>> {
        let durations = self.counts_by_step.iter().flat_map(|(&step, &count)| {
            std::iter::repeat_n(Some(step as f64 / HISTOGRAM_STEPS_PER_SECOND), count as usize)
        });
        durations.chain(std::iter::repeat_n(None, self.miss_count as usize))
    }
}

/// What one driver measured of one feed.
#[derive(Clone, Serialize, Deserialize)]
pub struct FeedMeasurement {
    /// The same for all drivers of the feed, and different for every other feed of the dataset.
    base_index: u64,
    format: String,
    batch_count: u64,
    unsent_batch_count: u64,
    refusal_count: u64,
    event_count: u64,
    events_per_second: f64,
    longest_gap_seconds: f64,
    acknowledgements: Histogram,
    visibility_lags: Histogram,
}

impl FeedMeasurement {
    pub(crate) fn new(feed: &Feed, history: &SnapshotHistory) -> Self {
        let Feed { batches, start_time, end_time, .. } = feed;
        let timely_batches = batches.iter().filter(|batch| batch.acknowledged_at <= *end_time);
        let timely_event_count: u64 = timely_batches.map(|batch| batch.event_count).sum();
        let mut times = Vec::from_iter(batches.iter().map(|batch| batch.acknowledged_at));
        times.sort_unstable();
        Self {
            base_index: feed.range.base_index,
            format: feed.format.extension().to_owned(),
            batch_count: batches.len() as u64,
            unsent_batch_count: feed.unsent_batch_count,
            refusal_count: feed.refusal_count,
            event_count: batches.iter().map(|batch| batch.event_count).sum(),
            events_per_second: timely_event_count as f64 / (*end_time - *start_time).as_secs_f64(),
            longest_gap_seconds: times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default().as_secs_f64(),
            acknowledgements: batches.iter().map(|batch| Some(batch.get_latency_seconds())).collect(),
            visibility_lags: batches.iter().map(|batch| history.measure_lag(batch)).collect(),
        }
    }
}

/// The live batches of one run in one format.
#[derive(Debug, Serialize)]
pub struct FeedReport {
    /// The format of the request bodies.
    pub format: String,
    /// The number of drivers whose figures are included.
    pub driver_count: u64,
    /// The number of batches that were sent. All of them were acknowledged.
    pub batch_count: u64,
    /// The number of batches that were due and not sent, because the feed had fallen behind its schedule.
    pub unsent_batch_count: u64,
    /// The number of responses with status 429. Each was followed by a retry.
    pub refusal_count: u64,
    /// The number of rows that were sent, duplicates included.
    pub event_count: u64,
    /// The rows that were acknowledged while the feed ran, divided by that time.
    pub events_per_second: f64,
    /// From the scheduled send to the acknowledgement, retries included.
    pub acknowledgement_seconds: Percentiles,
    /// The longest time between two acknowledgements to one driver.
    pub longest_gap_seconds: f64,
    /// From the acknowledgement until queries read the batch.
    pub visibility_seconds: Percentiles,
}

impl FeedReport {
    /// Returns a report for each feed, in the order in which they ran.
    pub(crate) fn summarize_feeds(measurements: &[FeedMeasurement]) -> Vec<Self> {
        let mut drivers_by_feed: BTreeMap<u64, Vec<&FeedMeasurement>> = BTreeMap::new();
        measurements.iter().for_each(|driver| drivers_by_feed.entry(driver.base_index).or_default().push(driver));
        drivers_by_feed.values().map(|drivers| Self::summarize_drivers(drivers)).collect()
    }

    fn summarize_drivers(drivers: &[&FeedMeasurement]) -> Self {
        let sum_counts = |get_count: fn(&FeedMeasurement) -> u64| drivers.iter().map(|driver| get_count(driver)).sum();
        Self {
            format: drivers[0].format.clone(),
            driver_count: drivers.len() as u64,
            batch_count: sum_counts(|driver| driver.batch_count),
            unsent_batch_count: sum_counts(|driver| driver.unsent_batch_count),
            refusal_count: sum_counts(|driver| driver.refusal_count),
            event_count: sum_counts(|driver| driver.event_count),
            events_per_second: drivers.iter().map(|driver| driver.events_per_second).sum(),
            acknowledgement_seconds: drivers.iter().flat_map(|driver| driver.acknowledgements.iter_seconds()).collect(),
            longest_gap_seconds: drivers.iter().map(|driver| driver.longest_gap_seconds).fold(0.0, f64::max),
            visibility_seconds: drivers.iter().flat_map(|driver| driver.visibility_lags.iter_seconds()).collect(),
        }
    }
}
