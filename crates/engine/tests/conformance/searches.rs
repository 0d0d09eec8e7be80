//! The funnels, retention and paths that search columns and cached summaries, over deltas, late events, masks, wider types
//! and evictions. Their events come in sessions, so that steps lie both seconds and days apart.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use rand::Rng;
use serde_json::json;
use userseq_model::{
    Amount, DeletionFilter, Event, MICROS_PER_DAY, MICROS_PER_SECOND, OwnedId, PropertyType, Schema, Timestamp, Value,
    format_timestamp, parse_timestamp,
};
use userseq_testkit::CommitKind;
use userseq_testkit::random::{Random, create_random, pick};
use userseq_testkit::scenario::{Operation, Scenario, list_seeds};

use crate::StoredDataset;

const DAY_COUNT: i64 = 12;
const SESSION_LEN: u64 = 6;
const EVENT_TYPES: [&str; 4] = ["impression", "click", "page_view", "purchase"];

struct Traffic {
    start_time: Timestamp,
    user_count: u64,
    /// Every timestamp is a multiple of it.
    resolution: i64,
    has_cents: bool,
}

impl Traffic {
    fn get_times(&self, days: Range<i64>) -> Range<Timestamp> {
        self.start_time + days.start * MICROS_PER_DAY..self.start_time + days.end * MICROS_PER_DAY
    }

    /// Low user ids have most events. An id that is generated again for the same days replaces its earlier copy.
    fn generate_events(&self, random: &mut Random, ids: Range<u64>, days: Range<i64>) -> Vec<Event> {
        let times = self.get_times(days);
        let create_event = |id: u64| {
            let (session, identity) = (&mut create_random(!(id / SESSION_LEN)), &mut create_random(id));
            let user = (self.user_count as f64).powf(session.random()) as u64;
            let time = session.random_range(times.clone()) + identity.random_range(0..600 * MICROS_PER_SECOND);
            let time = time.min(times.end - 1);
            let type_index = [76, 84, 97].iter().position({
                let percentile = identity.random_range(0..100);
                move |end| percentile < *end
            });
            let (cents, revenue) =
                (Amount(random.random_range(0..900) * Amount::SCALE / 100), random.random_range(0..9));
            let properties = [
                ("channel", Value::String(format!("c{}", (user + random.random_range(0..4)) % 11))),
                ("device", Value::String(format!("d{}", session.random_range(0..=user % 3)))),
                ("revenue", if self.has_cents { Value::Decimal(cents) } else { Value::Integer(revenue) }),
            ];
            let properties = properties.into_iter().filter(|_| random.random_bool(0.98));
            Event {
                user_id: OwnedId::Integer(user),
                timestamp: time - time.rem_euclid(self.resolution),
                event_type: EVENT_TYPES[type_index.unwrap_or(3)].to_owned(),
                event_id: OwnedId::Integer(id),
                properties: properties.map(|(name, value)| (name.to_owned(), value)).collect(),
            }
        };
        ids.map(create_event).collect()
    }

    /// `kind` is 0 for a funnel, 1 for retention, and 2 for paths.
    fn draw_query(&self, random: &mut Random, kind: usize) -> Operation {
        let mut query = match kind {
            0 => draw_funnel(random),
            1 => json!({
                "type": "retention", "start": draw_matcher(random, &["click"]), "periods": pick(random, &[1, 5, 40]),
                "return": {"event": pick(random, &[&["page_view"][..], &["impression", "purchase"]])},
                "interval": pick(random, &["day", "day", "week"]), "breakdown": draw_breakdown(random),
                "timezone": pick(random, &["UTC", "America/New_York", "Pacific/Apia", "Asia/Kolkata"]),
            }),
            _ => json!({
                "type": "paths", "anchor": draw_matcher(random, &["click", "purchase"]), "depth": random.random_range(1..=9),
                "events": pick(random, &[&json!({}), &json!({}), &json!({"event": &EVENT_TYPES[1..]})]), "limit": 10_000,
                "direction": pick(random, &["forward", "backward"]), "window": pick(random, &["3m", "5h", "2d", "30d"]),
            }),
        };
        let mut times = [(); 2].map(|()| random.random_range(self.get_times(0..DAY_COUNT)));
        times.sort_unstable();
        for (name, time) in [("from", times[0]), ("to", times[1] + 1)].into_iter().filter(|_| random.random_bool(0.5)) {
            query[name] = format_timestamp(time).into();
        }
        Operation::Query(query, 0)
    }
}

/// Returns a matcher of the first of `event_types`, and sometimes of the others.
fn draw_matcher(random: &mut Random, event_types: &[&str]) -> serde_json::Value {
    let conditions = [
        json!({"property": "device", "op": "eq", "value": "d1"}),
        json!({"property": "channel", "op": "in", "value": ["c1", "c4", "c7"]}),
        json!({"property": "revenue", "op": "lt", "value": 3}),
    ];
    let conditions = Vec::from_iter(conditions.into_iter().filter(|_| random.random_bool(0.15)));
    json!({"event": &event_types[..random.random_range(1..=event_types.len())], "where": conditions})
}

fn draw_breakdown(random: &mut Random) -> &'static [&'static str] {
    pick(random, &[&[][..], &[], &["device"], &["channel"]])
}

fn draw_funnel(random: &mut Random) -> serde_json::Value {
    let step_lists: [&[&[&str]]; 4] = [
        &[&["impression"], &["click"], &["purchase"]],
        &[&["impression"], &["click"], &["page_view"], &["purchase"]],
        &[&["impression", "click"], &["page_view", "purchase"]],
        &[&["purchase"], &["impression"], &["click", "page_view"]],
    ];
    let mut steps = Vec::from_iter(pick(random, &step_lists).iter().map(|types| draw_matcher(random, types)));
    for step in &mut steps[1..] {
        if random.random_bool(0.1) {
            step["within"] = pick(random, &["20s", "5m", "1d"]).into();
        }
    }
    let window = pick(random, &["1s", "2m", "1h", "1d", "3d", "30d"]);
    json!({"type": "funnel", "steps": steps, "window": window, "breakdown": draw_breakdown(random)})
}

fn check_operations(seed: u64, min_block_rows: usize, operations: Vec<Operation>) -> Result<()> {
    let properties =
        [("channel", PropertyType::String), ("device", PropertyType::String), ("revenue", PropertyType::Decimal)];
    let mut dataset = StoredDataset::with_min_block_rows(seed, min_block_rows)?;
    // This layout keeps evicting columns and summaries.
    dataset.layouts[2].options.column_cache.set_capacity(30 << 10);
    let outcome = Scenario { schema: Schema::with_properties(properties)?, operations }.check(&mut dataset);
    outcome.map_err(|error| error.context(format!("seed {seed}")))
}

#[test]
fn searches_match_the_reference_through_changes() -> Result<()> {
    for seed in list_seeds(12) {
        let random = &mut create_random(seed);
        // The days span a change of clocks, a date that Apia skipped, or the time 0.
        let start_date = ["2025-10-27", "2011-12-24", "1969-12-26"][seed as usize % 3];
        let mut traffic = Traffic {
            start_time: parse_timestamp(&format!("{start_date}T00:00:00Z"))?,
            user_count: pick(random, &[8, 300]),
            resolution: pick(random, &[1, 1_000, 60 * MICROS_PER_SECOND]),
            has_cents: false,
        };
        let history = traffic.generate_events(random, 0..4200, 0..DAY_COUNT - 1);
        traffic.has_cents = true;
        let erased_users = BTreeSet::from_iter((0..3).map(|_| random.random_range(2..30).to_string()));
        let changes = [
            (CommitKind::Bulk, history),
            (CommitKind::Live, traffic.generate_events(random, 4200..4800, DAY_COUNT - 3..DAY_COUNT)),
            (CommitKind::Live, traffic.generate_events(random, 6000..6024, 0..DAY_COUNT)),
            (CommitKind::Deletion(DeletionFilter::Before(traffic.get_times(0..1).end)), Vec::new()),
            (CommitKind::Bulk, traffic.generate_events(random, 3900..4200, 0..DAY_COUNT - 1)),
            (
                CommitKind::Replacement { range: traffic.get_times(3..4), base_sequence: 0 },
                traffic.generate_events(random, 7200..7320, 3..4),
            ),
            (CommitKind::Deletion(DeletionFilter::Users(erased_users)), Vec::new()),
        ];
        let mut operations = Vec::new();
        for (kind, events) in changes {
            operations.push(Operation::Commit(kind, events));
            operations.extend([0, 0, 0, 1, 2, 2].map(|kind| traffic.draw_query(random, kind)));
        }
        check_operations(seed, 60, operations)?;
    }
    Ok(())
}

/// Large blocks are summarised only after several queries, and many users take several lists of probes.
#[test]
fn repeated_searches_of_large_blocks_match_the_reference() -> Result<()> {
    let random = &mut create_random(1);
    let traffic = Traffic { start_time: 0, user_count: 400_000, resolution: 1, has_cents: true };
    let mut operations = vec![
        Operation::Commit(CommitKind::Bulk, traffic.generate_events(random, 0..120_000, 0..DAY_COUNT - 1)),
        Operation::Commit(
            CommitKind::Live,
            traffic.generate_events(random, 120_000..126_000, DAY_COUNT - 2..DAY_COUNT),
        ),
    ];
    let create_paths =
        |depth: usize| json!({"type": "paths", "anchor": {"event": "click"}, "depth": depth, "window": "2d"});
    operations.extend((1..=6).map(|depth| Operation::Query(create_paths(depth), 0)));
    operations.extend([0, 0, 0, 0, 1, 1].map(|kind| traffic.draw_query(random, kind)));
    check_operations(1, 20_000, operations)
}

/// A null row stores some number, which may be the label that the path repeats.
#[test]
fn paths_with_long_runs_of_a_number_label_match_the_reference() -> Result<()> {
    for seed in list_seeds(4) {
        let random = &mut create_random(seed);
        let resolution = pick(random, &[1, 60 * MICROS_PER_SECOND]);
        let traffic = Traffic { start_time: 0, user_count: 12, resolution, has_cents: false };
        let mut operations = Vec::new();
        for (kind, ids) in [(CommitKind::Bulk, 0..4200), (CommitKind::Live, 4200..4800)] {
            let mut events = traffic.generate_events(random, ids, 0..DAY_COUNT);
            for event in &mut events {
                event.properties.remove("revenue");
                let revenue =
                    Value::Integer(event.timestamp / (5 * MICROS_PER_DAY) + i64::from(random.random_bool(0.005)));
                event.properties.extend(random.random_bool(0.99).then(|| ("revenue".to_owned(), revenue)));
            }
            operations.push(Operation::Commit(kind, events));
            operations.extend((0..8).map(|_| {
                let query = json!({
                    "type": "paths", "anchor": draw_matcher(random, &["click", "purchase"]), "label": "revenue",
                    "events": draw_matcher(random, &EVENT_TYPES), "depth": 9, "limit": 10_000, "window": "30d",
                    "direction": pick(random, &["forward", "backward"]),
                });
                Operation::Query(query, 0)
            }));
        }
        check_operations(seed, 60, operations)?;
    }
    Ok(())
}
