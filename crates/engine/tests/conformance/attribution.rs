//! The attributions that have scanners of their own, over deltas, late events, masks, wider types and large users.
//!
//! The layouts of a dataset leave different users to the general scanner, and must still give the same bits.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use rand::Rng;
use serde_json::json;
use userseq_model::{
    Amount, DeletionFilter, Event, MICROS_PER_DAY, OwnedId, PropertyType, Schema, Value, format_timestamp,
};
use userseq_testkit::CommitKind;
use userseq_testkit::random::{Random, create_random, pick};
use userseq_testkit::scenario::{Operation, Scenario, list_seeds};

use crate::StoredDataset;

const DAY_COUNT: i64 = 12;

#[derive(Clone)]
struct EventShape {
    user_count: u64,
    /// Every timestamp is a multiple of it.
    resolution: i64,
    purchase_share: f64,
    /// The magnitudes of the revenues, and whether they have cents.
    revenue_scales: &'static [i64],
    has_cents: bool,
}

/// Low user ids have most events. An id that is generated again for the same days replaces its earlier copy.
fn generate_events(random: &mut Random, shape: &EventShape, ids: Range<u64>, days: Range<i64>) -> Vec<Event> {
    let create_event = |id: u64| {
        let identity = &mut create_random(id);
        let user = (shape.user_count as f64).powf(identity.random()) as u64;
        let time = identity.random_range(days.start * MICROS_PER_DAY..days.end * MICROS_PER_DAY);
        let event_type = match identity.random_bool(shape.purchase_share) {
            true => "purchase",
            false => pick(identity, &["impression", "impression", "impression", "impression", "click"]),
        };
        let (campaign, revenue) = (
            (7 * user + random.random_range(0..9)) % (40 + 5 * days.end as u64),
            random.random_range(0..100) * pick(random, shape.revenue_scales),
        );
        let cents = Amount(i128::from(revenue) * Amount::SCALE / 100);
        let properties = [
            ("campaign", Value::String(format!("c{campaign}"))),
            ("device", Value::String(format!("d{}", random.random_range(0..=user % 3)))),
            ("revenue", if shape.has_cents { Value::Decimal(cents) } else { Value::Integer(revenue) }),
        ];
        let properties = properties.into_iter().filter(|_| random.random_bool(0.95));
        Event {
            user_id: OwnedId::Integer(user),
            timestamp: time - time % shape.resolution,
            event_type: event_type.to_owned(),
            event_id: OwnedId::Integer(id),
            properties: properties.map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    };
    ids.map(create_event).collect()
}

fn draw_query(random: &mut Random) -> Operation {
    let mut draw_matcher = |events: &[&str]| {
        let condition = json!({"property": "device", "op": pick(random, &["eq", "ne"]), "value": "d1"});
        json!({"event": events, "where": Vec::from_iter(random.random_bool(0.25).then_some(condition))})
    };
    let (conversion, all_ads) = (draw_matcher(&["purchase"]), draw_matcher(&["click", "impression"]));
    let touch_lists = [vec![all_ads.clone()], vec![draw_matcher(&["click"]), draw_matcher(&["impression"])]];
    let mut touches = touch_lists[random.random_range(0..2)].clone();
    touches.extend(random.random_bool(0.1).then_some(all_ads));
    for touch in &mut touches {
        touch["lookback"] = pick(random, &["1h", "1d", "3d", "30d"]).into();
        touch["priority"] = u8::from(random.random_bool(0.05)).into();
    }
    let model_lists: [&[&str]; 6] = [
        &["time_decay"],
        &["time_decay"],
        &["time_decay"],
        &["last_touch"],
        &["first_touch"],
        &["last_touch", "first_touch"],
    ];
    let breakdowns: [&[&str]; 5] =
        [&["campaign"], &["campaign"], &["device"], &["device", "campaign"], &["campaign", "event_type", "device"]];
    let mut query = json!({
        "type": "attribution", "conversion": conversion, "touches": touches, "models": pick(random, &model_lists),
        "half_life": pick(random, &["3h", "12h", "1d", "7d", "400d"]), "breakdown": pick(random, &breakdowns),
        "limit": pick(random, &[3, 10_000]),
    });
    if random.random_bool(0.8) {
        query["value"] = "revenue".into();
    }
    let mut times = [(); 2].map(|()| random.random_range(0..DAY_COUNT * MICROS_PER_DAY));
    times.sort_unstable();
    for (name, time) in [("from", times[0]), ("to", times[1] + 1)].into_iter().filter(|_| random.random_bool(0.4)) {
        query[name] = format_timestamp(time).into();
    }
    Operation::Query(query, 0)
}

fn check_operations(seed: u64, min_block_rows: usize, operations: Vec<Operation>) -> Result<()> {
    let properties =
        [("campaign", PropertyType::String), ("device", PropertyType::String), ("revenue", PropertyType::Decimal)];
    let scenario = Scenario { schema: Schema::with_properties(properties)?, operations };
    let outcome = scenario.check(&mut StoredDataset::with_min_block_rows(seed, min_block_rows)?);
    outcome.map_err(|error| error.context(format!("seed {seed}")))
}

#[test]
fn attributions_match_the_reference_through_changes() -> Result<()> {
    for seed in list_seeds(12) {
        let random = &mut create_random(seed);
        let mut shape = EventShape {
            user_count: pick(random, &[8, 200]),
            resolution: pick(random, &[1, 1_000, MICROS_PER_DAY / 24]),
            purchase_share: pick(random, &[0.01, 0.1]),
            revenue_scales: pick(random, &[&[1][..], &[1, 1, 1, -1], &[1, 1, 1, 1_000, 10_000_000]]),
            has_cents: false,
        };
        let history = generate_events(random, &shape, 0..3000, 0..DAY_COUNT - 1);
        shape.has_cents = true;
        let erased_users = BTreeSet::from_iter((0..3).map(|_| random.random_range(2..30).to_string()));
        let replaced_range = 3 * MICROS_PER_DAY..4 * MICROS_PER_DAY;
        let changes = [
            (CommitKind::Bulk, history),
            (CommitKind::Live, generate_events(random, &shape, 3000..3600, DAY_COUNT - 3..DAY_COUNT)),
            (CommitKind::Live, generate_events(random, &shape, 4000..4020, 0..DAY_COUNT)),
            (CommitKind::Bulk, generate_events(random, &shape, 2800..3000, 0..DAY_COUNT - 1)),
            (
                CommitKind::Replacement { range: replaced_range, base_sequence: 0 },
                generate_events(random, &shape, 5000..5100, 3..4),
            ),
            (CommitKind::Deletion(DeletionFilter::Users(erased_users)), Vec::new()),
            (CommitKind::Deletion(DeletionFilter::Before(MICROS_PER_DAY)), Vec::new()),
        ];
        let mut operations = Vec::new();
        for (kind, events) in changes {
            operations.push(Operation::Commit(kind, events));
            operations.extend((0..5).map(|_| draw_query(random)));
        }
        check_operations(seed, 40, operations)?;
    }
    Ok(())
}

/// The largest user is weighed twice, and the sums of the revenues exceed 64 bits.
#[test]
fn attributions_of_large_users_match_the_reference() -> Result<()> {
    let random = &mut create_random(1);
    let shape = EventShape {
        user_count: 3,
        resolution: 1_000,
        purchase_share: 0.001,
        revenue_scales: &[1, 500_000],
        has_cents: true,
    };
    let mut operations = vec![
        Operation::Commit(CommitKind::Bulk, generate_events(random, &shape, 0..100_000, 0..DAY_COUNT)),
        Operation::Commit(
            CommitKind::Live,
            generate_events(random, &shape, 100_000..103_000, DAY_COUNT - 2..DAY_COUNT),
        ),
    ];
    for (model, half_life) in [("time_decay", "2d"), ("time_decay", "30d"), ("last_touch", "1d"), ("first_touch", "1d")]
    {
        let query = json!({
            "type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue", "models": [model],
            "touches": [{"event": ["click", "impression"], "lookback": "7d"}], "half_life": half_life, "breakdown": ["device"],
        });
        operations.push(Operation::Query(query, 0));
    }
    check_operations(1, 5_000, operations)
}

/// Finders take most users of the unit in several chunks, and cursors take the one with the most conversions.
#[test]
fn single_touch_with_users_of_all_sizes_matches_the_reference() -> Result<()> {
    let random = &mut create_random(2);
    let shape = EventShape {
        user_count: 600,
        resolution: MICROS_PER_DAY / 24,
        purchase_share: 0.022,
        revenue_scales: &[1],
        has_cents: true,
    };
    let mut operations = vec![
        Operation::Commit(CommitKind::Bulk, generate_events(random, &shape, 0..80_000, 0..DAY_COUNT)),
        Operation::Commit(CommitKind::Live, generate_events(random, &shape, 80_000..82_000, DAY_COUNT - 2..DAY_COUNT)),
    ];
    for (click_priority, lookback) in [(0, "2h"), (0, "3d"), (1, "1d")] {
        let query = json!({
            "type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue",
            "touches": [{"event": "click", "lookback": "2d", "priority": click_priority},
                        {"event": "impression", "lookback": lookback}],
            "models": ["first_touch", "last_touch"], "breakdown": ["campaign"],
        });
        operations.push(Operation::Query(query, 0));
    }
    check_operations(2, 100_000, operations)
}
