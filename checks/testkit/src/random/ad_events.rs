//! Random events with the structure of ad traffic.
//!
//! Summaries, indexes and fast paths depend on regularities that independent random values lack: a user keeps one
//! device, a campaign has one channel, a few values are far more frequent than the rest. Each regularity is drawn as
//! exact, as broken by a handful of events, or as absent, because code that relies on one fails at its exceptions.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use userseq_model::{Event, MICROS_PER_DAY, MICROS_PER_SECOND, OwnedId, PropertyType, Schema, Timestamp, Value};

use super::{Domain, DomainSize, EVENT_TYPES, EXTREME_PROPERTY, MICROS_PER_HOUR, Random, pick, pick_skewed};

const CHANNELS: [&str; 6] = ["search", "social", "display", "video", "email", "affiliate"];
const DEVICES: [&str; 4] = ["mobile", "desktop", "tablet", "tv"];
/// The usual share of impressions, clicks, page views and purchases.
const TYPE_SHARES: [f64; 4] = [0.6, 0.05, 0.33, 0.02];
/// The shares of events that break a regularity.
const EXCEPTION_SHARES: [f64; 7] = [0.0, 0.0, 0.0, 0.0003, 0.003, 0.05, 1.0];
/// The number of values of each property that conditions draw their operands from.
const OPERAND_COUNT: usize = 24;

/// The events of one user and one type in one time range.
struct Stream {
    user_id: OwnedId,
    event_type: &'static str,
    event_count: usize,
    time_range: Range<Timestamp>,
    /// Timestamps are multiples of this many microseconds from the origin of the domain.
    resolution: i64,
    device: UsualValue,
    campaign: UsualValue,
    page: UsualValue,
}

/// The index of a stream's value of one property, and the share of its events that draw another.
#[derive(Clone, Copy)]
struct UsualValue {
    index: usize,
    exception_share: f64,
}

/// How the properties of one dataset are distributed.
struct Distributions {
    campaign_count: usize,
    campaign_type: PropertyType,
    page_count: usize,
    /// Revenues are multiples of this many millionths.
    revenue_unit: i64,
    /// The share of events whose channel is not that of their campaign.
    channel_exception_share: f64,
    null_share: f64,
    /// The share of user ids and event ids that are UUIDs.
    uuid_share: f64,
    /// Whether every type has every property; otherwise only ads have a campaign, and so on.
    has_dense_properties: bool,
}

/// One dataset of ad traffic.
pub struct AdTraffic {
    /// The vocabulary of its queries.
    pub domain: Domain,
    /// Its events, in no particular order.
    pub events: Vec<Event>,
}

/// Draws a number from 1 to `max_value` with a uniform logarithm, so that `n` has a probability of about `1 / n`.
fn generate_zipf(random: &mut Random, max_value: usize) -> usize {
    // Integer arithmetic keeps the draws the same on every processor.
    loop {
        let magnitude = 1 << random.random_range(0..=max_value.ilog2());
        let value = random.random_range(magnitude..2 * magnitude);
        if value <= max_value {
            return value;
        }
    }
}

/// Draws a UUID, very rarely in upper case, which makes it another id.
fn generate_uuid(random: &mut Random) -> OwnedId {
    let mut text = format!("{:032x}", random.random::<u128>());
    [20, 16, 12, 8].into_iter().for_each(|offset| text.insert(offset, '-'));
    OwnedId::parse(&if random.random_ratio(1, 50_000) { text.to_uppercase() } else { text })
}

impl UsualValue {
    fn generate(random: &mut Random, value_count: usize, exception_shares: &[f64]) -> Self {
        Self { index: generate_zipf(random, value_count) - 1, exception_share: pick(random, exception_shares) }
    }

    fn generate_index(self, random: &mut Random, value_count: usize) -> usize {
        if random.random_bool(self.exception_share) { generate_zipf(random, value_count) - 1 } else { self.index }
    }
}

impl AdTraffic {
    /// Draws up to `size.user_count` users and three bots, with at most about `max_event_count` events in all.
    pub fn generate(random: &mut Random, size: DomainSize, max_event_count: usize) -> Self {
        let distributions = Distributions {
            campaign_count: pick(random, &[3, 40, 250, 5_000, 5_000, 100_000]),
            campaign_type: pick(random, &[PropertyType::String, PropertyType::String, PropertyType::Integer]),
            page_count: pick(random, &[5, 300, 10_000, 1_000_000]),
            revenue_unit: pick(random, &[1, 10_000, 1_000_000]),
            channel_exception_share: pick(random, &EXCEPTION_SHARES),
            null_share: pick(random, &[0.0, 0.0, 0.0003, 0.1]),
            uuid_share: pick(random, &[0.0, 0.0, 0.5, 0.9997, 1.0]),
            has_dense_properties: random.random_bool(0.25),
        };
        let mut domain = generate_domain(random, size, &distributions);
        for user_id in &mut domain.user_ids {
            if random.random_bool(distributions.uuid_share) {
                *user_id = generate_uuid(random);
            }
        }
        let mut events = Vec::new();
        for (user_id, event_count) in domain.user_ids.iter().zip(generate_event_counts(random, size, max_event_count)) {
            for stream in generate_streams(random, &domain, &distributions, user_id, event_count) {
                events.extend((0..stream.event_count).map(|_| stream.generate_event(random, &domain, &distributions)));
            }
        }
        let samples: Vec<&Event> = events.choose_multiple(random, OPERAND_COUNT).collect();
        let list_operands = |name: &String| {
            samples.iter().filter_map(|event| event.properties.get(name).cloned()).chain([Value::Null]).collect()
        };
        domain.property_values =
            domain.schema.properties.iter().map(|property| list_operands(&property.name)).collect();
        Self { domain, events }
    }
}

/// Draws a domain of 30 to 60 days, without the values of its properties.
fn generate_domain(random: &mut Random, size: DomainSize, distributions: &Distributions) -> Domain {
    let mut declarations = [
        ("campaign", distributions.campaign_type),
        ("channel", PropertyType::String),
        ("device", PropertyType::String),
        ("is_mobile", PropertyType::Boolean),
        ("page", PropertyType::String),
        ("quantity", PropertyType::Integer),
        ("revenue", PropertyType::Decimal),
        (EXTREME_PROPERTY, PropertyType::Integer),
    ];
    declarations.shuffle(random);
    let tick = pick(random, &[1, 6, 24]) * MICROS_PER_HOUR;
    Domain {
        derived_properties: Vec::new(),
        schema: Schema::with_properties(declarations).expect("the property names are valid"),
        event_types: EVENT_TYPES[..TYPE_SHARES.len()].iter().map(|name| name.to_string()).collect(),
        small_properties: ["channel", "device", "is_mobile"],
        tick,
        tick_count: pick(random, &[30, 60]) * MICROS_PER_DAY / tick,
        ..Domain::generate(random, size)
    }
}

/// Draws the number of events of each user; the bots come first.
fn generate_event_counts(random: &mut Random, size: DomainSize, max_event_count: usize) -> Vec<usize> {
    let bot_count = random.random_range(0..=3);
    let max_bot_event_count = max_event_count * 2 / 3 / bot_count.max(1);
    let mut event_counts: Vec<usize> =
        (0..bot_count).map(|_| random.random_range(max_bot_event_count / 8..=max_bot_event_count)).collect();
    let max_user_event_count = pick(random, &[30, 500, 2_000, 8_000]);
    let mut remaining_count = max_event_count / 3;
    while remaining_count > 0 && event_counts.len() < size.user_count {
        let event_count = generate_zipf(random, max_user_event_count).min(remaining_count);
        event_counts.push(event_count);
        remaining_count -= event_count;
    }
    event_counts
}

/// Draws the streams of a user with about `event_count` events.
///
/// A large user with evenly spread events completes every funnel in many ways, which would hide a skipped event. So
/// some types are rare, and some streams are confined to a short time range.
fn generate_streams(
    random: &mut Random,
    domain: &Domain,
    distributions: &Distributions,
    user_id: &OwnedId,
    event_count: usize,
) -> Vec<Stream> {
    let mut type_shares = TYPE_SHARES;
    if random.random_bool(0.4) {
        type_shares.shuffle(random);
    }
    let resolution = pick(random, &[1, 1, 1_000, MICROS_PER_SECOND, MICROS_PER_HOUR / 6, domain.tick, 5 * domain.tick]);
    let (burst_share, mut streams) = (pick(random, &[0.0, 0.3, 1.0]), Vec::new());
    let mut device = UsualValue::generate(random, DEVICES.len(), &EXCEPTION_SHARES);
    for (event_type, type_share) in EVENT_TYPES.into_iter().zip(type_shares) {
        let stream_count = pick(random, &[1, 1, 2, 4]);
        let is_rare = random.random_bool(0.15);
        for _ in 0..stream_count {
            if random.random_bool(0.05) {
                device = UsualValue::generate(random, DEVICES.len(), &EXCEPTION_SHARES);
            }
            let mean_count = event_count as f64 * type_share / f64::from(stream_count);
            let mean_count = if is_rare { mean_count.min(random.random_range(0.0..3.0)) } else { mean_count };
            streams.push(Stream {
                user_id: user_id.clone(),
                event_type,
                event_count: (mean_count + random.random::<f64>()) as usize,
                time_range: generate_time_range(random, domain, burst_share),
                resolution,
                device,
                campaign: UsualValue::generate(random, distributions.campaign_count, &[0.0, 0.003, 0.5, 1.0, 1.0, 1.0]),
                page: UsualValue::generate(random, distributions.page_count, &[0.0, 0.003, 0.5, 1.0, 1.0]),
            });
        }
    }
    streams
}

/// Draws the whole time grid or, with the probability `burst_share`, a part of it.
fn generate_time_range(random: &mut Random, domain: &Domain, burst_share: f64) -> Range<Timestamp> {
    let duration = domain.tick * domain.tick_count;
    if !random.random_bool(burst_share) {
        return domain.origin - duration / 2..domain.origin + duration / 2;
    }
    let (middle, radius) = (domain.generate_timestamp(random), duration >> pick(random, &[2, 2, 4, 7, 14, 30]));
    middle - radius..middle + radius
}

impl Stream {
    fn generate_event(&self, random: &mut Random, domain: &Domain, distributions: &Distributions) -> Event {
        let timestamp = random.random_range(self.time_range.clone());
        let has_uuid = random.random_bool(distributions.uuid_share);
        Event {
            user_id: self.user_id.clone(),
            timestamp: timestamp - (timestamp - domain.origin).rem_euclid(self.resolution),
            event_type: self.event_type.to_owned(),
            event_id: if has_uuid { generate_uuid(random) } else { domain.generate_event_id(random, 1 << 30) },
            properties: self.generate_properties(random, distributions),
        }
    }

    fn generate_properties(&self, random: &mut Random, distributions: &Distributions) -> BTreeMap<String, Value> {
        let has_type = |names: &[&str]| distributions.has_dense_properties || names.contains(&self.event_type);
        let device_index = self.device.generate_index(random, DEVICES.len());
        let mut values =
            vec![("device", DEVICES[device_index].into()), ("is_mobile", Value::Boolean(device_index == 0))];
        if has_type(&["impression", "click"]) {
            let index = self.campaign.generate_index(random, distributions.campaign_count);
            let campaign = match distributions.campaign_type {
                PropertyType::String => Value::String(format!("c{index}")),
                _ => Value::Integer(index as i64 * 3 - 5),
            };
            let channel =
                UsualValue { index: index % CHANNELS.len(), exception_share: distributions.channel_exception_share };
            let channel = CHANNELS[channel.generate_index(random, CHANNELS.len())];
            values.extend([("campaign", campaign), ("channel", channel.into())]);
        }
        if has_type(&["page_view"]) {
            let index = self.page.generate_index(random, distributions.page_count);
            values.push(("page", Value::String(format!("/p/{index}"))));
        }
        if has_type(&["purchase"]) {
            values.extend([
                (
                    "revenue",
                    Value::from_millionths(generate_zipf(random, 1_000_000) as i64 * distributions.revenue_unit),
                ),
                ("quantity", Value::Integer(pick_skewed(random, &[1, 2, 3, 0, -1]))),
                (EXTREME_PROPERTY, Value::Integer(random.random::<i64>() >> random.random_range(0..64))),
            ]);
        }
        values.retain(|_| !random.random_bool(distributions.null_share));
        values.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
    }
}
