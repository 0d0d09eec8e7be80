//! Seeded ad events: 30 days, log-normal events per user, 6% from bots, Zipf campaigns and pages.

use rand::prelude::*;
use rand_distr::LogNormal;

pub const DAY_MS: u64 = 86_400_000;
pub const SPAN_MS: u64 = 30 * DAY_MS;
pub const IMPRESSION: usize = 0;
pub const CLICK: usize = 1;
pub const PAGE_VIEW: usize = 2;
pub const PURCHASE: usize = 3;
pub const TYPE_COUNT: usize = 4;
pub const CAMPAIGN_COUNT: usize = 5_000;
/// Indexes into [`Event::properties`]; channel, page and device lie between them.
pub const CAMPAIGN: usize = 0;
pub const REVENUE: usize = 4;
pub const PROPERTY_COUNT: usize = 5;

const MEAN_USER_EVENTS: usize = 667;
const PAGE_COUNT: usize = 10_000;
const LATE_SHARE: f64 = 0.05;
/// Arrival times, as shares of the span, at which the four delta runs start. The delta is 11% of the events.
const DELTA_RUN_STARTS: [f64; 4] = [0.892, 0.957, 0.984, 0.995];
pub const RUN_COUNT: usize = DELTA_RUN_STARTS.len() + 1;

#[derive(Clone, Copy)]
pub struct Event {
    pub timestamp: u64,
    pub event_type: usize,
    /// Dictionary codes and cents; 0 is null.
    pub properties: [u64; PROPERTY_COUNT],
    /// The run that holds the event before compaction; 0 is the base.
    pub run_index: usize,
}

/// A user's events, with strictly increasing timestamps.
pub struct User {
    pub key: u64,
    pub events: Vec<Event>,
}

pub fn generate_user_sizes(event_count: usize) -> Vec<usize> {
    let mut rng = SmallRng::seed_from_u64(1);
    let bot_size = (event_count / 30).min(10_000_000);
    let mut sizes = vec![bot_size / 10; 8];
    sizes.push(bot_size);
    let human_events = event_count - sizes.iter().sum::<usize>();
    let distribution = LogNormal::new(0.0, 1.2).expect("sigma is finite");
    let weights: Vec<f64> = (&mut rng).sample_iter(distribution).take(human_events / MEAN_USER_EVENTS).collect();
    let scale = human_events as f64 / weights.iter().sum::<f64>();
    sizes.extend(weights.iter().map(|weight| (weight * scale).round().max(1.0) as usize));
    sizes.shuffle(&mut rng);
    sizes
}

pub fn generate_user(key: u64, event_count: usize) -> User {
    let mut rng = SmallRng::seed_from_u64(key);
    let targeted_campaigns: [u64; 8] = std::array::from_fn(|_| sample_zipf(&mut rng, CAMPAIGN_COUNT));
    let mut timestamps: Vec<u64> = (0..event_count).map(|_| rng.random_range(0..SPAN_MS)).collect();
    timestamps.sort_unstable();
    timestamps.dedup();
    let events = timestamps.into_iter().map(|timestamp| generate_event(&mut rng, timestamp, &targeted_campaigns));
    User { key, events: events.collect() }
}

fn generate_event(rng: &mut SmallRng, timestamp: u64, targeted_campaigns: &[u64; 8]) -> Event {
    let event_type = match rng.random_range(0..1000) {
        0..800 => IMPRESSION,
        800..975 => PAGE_VIEW,
        975..997 => CLICK,
        _ => PURCHASE,
    };
    let device = rng.random_range(1..=3);
    let properties = match event_type {
        PAGE_VIEW => [0, 0, sample_zipf(rng, PAGE_COUNT), device, 0],
        PURCHASE => {
            let cents: f64 = rng.sample(LogNormal::new(8.1, 1.0).expect("sigma is finite"));
            [0, 0, 0, device, cents as u64 + 1]
        }
        _ => {
            let targeted = targeted_campaigns[rng.random_range(0..8)];
            let campaign = if rng.random() { targeted } else { sample_zipf(rng, CAMPAIGN_COUNT) };
            [campaign, campaign % 8 + 1, 0, device, 0]
        }
    };
    let arrival = timestamp + if rng.random_bool(LATE_SHARE) { rng.random_range(0..2 * DAY_MS) } else { 0 };
    let run_index = DELTA_RUN_STARTS.partition_point(|start| *start <= arrival as f64 / SPAN_MS as f64);
    Event { timestamp, event_type, properties, run_index }
}

/// Returns a code in `1..=value_count`.
fn sample_zipf(rng: &mut SmallRng, value_count: usize) -> u64 {
    (value_count as f64 + 1.0).powf(rng.random()) as u64
}
