//! The top groups of breakdowns with many values, through every kind of round.

use anyhow::{Result, bail};
use rand::Rng;
use serde_json::json;
use userseq_model::query::AttributionModel;
use userseq_model::{Event, MICROS_PER_DAY, OwnedId, PropertyType, QueryResult, Schema, Value};
use userseq_testkit::random::{Random, create_random};
use userseq_testkit::scenario::{Operation, Scenario};
use userseq_testkit::{CommitKind, TestDataset};

use crate::StoredDataset;
use crate::scatter::take_round_names;

const USER_COUNT: u64 = 700;

/// `campaign` and `site` are skewed, `slot` is even, and `request` is unique. Values may be negative.
fn generate_events(random: &mut Random, ids: std::ops::Range<u64>) -> Vec<Event> {
    let mut create_event = |id: u64| {
        let [user, campaign, site] = [USER_COUNT, 400, 300].map(|count| (count as f64).powf(random.random()) as i64);
        let properties = [
            ("campaign", if campaign == 2 { Value::Null } else { Value::String(format!("c\0{campaign}")) }),
            ("site", if site == 3 { Value::Null } else { Value::Integer(7 - site * site) }),
            ("slot", Value::Integer(random.random_range(0..150))),
            ("request", Value::String(format!("r{id}"))),
            ("revenue", Value::Integer(random.random_range(-20..50))),
        ];
        let properties = properties.into_iter().filter(|(_, value)| *value != Value::Null);
        Event {
            user_id: OwnedId::Integer(if id.is_multiple_of(2) {
                user as u64
            } else {
                random.random_range(0..USER_COUNT)
            }),
            timestamp: random.random_range(0..12 * MICROS_PER_DAY),
            event_type: (if random.random_bool(0.85) { "impression" } else { "purchase" }).to_owned(),
            event_id: OwnedId::Integer(id),
            properties: properties.map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    };
    ids.map(&mut create_event).collect()
}

fn list_queries(random: &mut Random) -> Vec<Operation> {
    let (impression, purchase) = (json!({"event": "impression"}), json!({"event": "purchase"}));
    let positive = json!({"where": [{"property": "revenue", "op": "gt", "value": 0}]});
    let analyses = [
        json!({"type": "count", "events": impression}),
        json!({"type": "count", "events": impression, "interval": "day", "sum": "revenue"}),
        json!({"type": "count", "events": positive, "interval": "day", "from": "1970-01-03"}),
        json!({"type": "funnel", "steps": [impression, purchase], "window": "1d", "interval": "week"}),
        json!({"type": "retention", "start": impression, "return": purchase, "periods": 3}),
        json!({"type": "frequency", "events": impression, "max_frequency": 3}),
        json!({"type": "attribution", "conversion": purchase, "value": "revenue", "touches": [impression],
               "models": ["last_touch", "linear"]}),
    ];
    let breakdowns = [&["campaign"][..], &["site"], &["slot"], &["request"], &["site", "campaign"]];
    let mut queries = Vec::new();
    for (mut query, breakdown) in analyses.iter().flat_map(|query| breakdowns.map(|fields| (query.clone(), fields))) {
        (query["breakdown"], query["limit"]) = (json!(breakdown), json!(random.random_range(1..=5)));
        queries.push(Operation::Query(query, 0));
    }
    queries
}

/// The top groups by value, which may be negative, are the first of all groups.
fn check_signed_sizes(dataset: &mut StoredDataset, schema: &Schema) -> Result<()> {
    for field in ["campaign", "site", "slot"] {
        let mut list_rows = |limit: usize| -> Result<_> {
            let query = json!({"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue",
                               "touches": [{"event": "impression"}], "models": ["time_decay", "first_touch"],
                               "rank_by": "value", "interval": "week", "breakdown": [field], "limit": limit});
            let (QueryResult::Attribution { mut rows, .. }, _) = dataset.run_query(schema, &query.to_string(), 0)?
            else {
                bail!("the result is not an attribution")
            };
            rows.retain(|row| row.model == AttributionModel::TimeDecay);
            Ok(rows)
        };
        let all_rows = list_rows(10_000)?;
        for limit in 1..=4 {
            let expected_groups = all_rows.chunk_by(|left, right| left.group == right.group).take(limit);
            assert_eq!(list_rows(limit)?, Vec::from_iter(expected_groups.flatten().cloned()));
        }
    }
    Ok(())
}

#[test]
fn top_groups_match_the_reference_after_every_kind_of_round() -> Result<()> {
    let (text, integer) = (PropertyType::String, PropertyType::Integer);
    let properties =
        [("campaign", text), ("site", integer), ("slot", integer), ("request", text), ("revenue", integer)];
    for seed in 0..3 {
        let mut random = create_random(seed);
        let mut operations = vec![Operation::Commit(CommitKind::Bulk, generate_events(&mut random, 0..5000))];
        operations.extend(list_queries(&mut random));
        operations.push(Operation::Commit(CommitKind::Bulk, generate_events(&mut random, 5000..5600)));
        operations.extend(list_queries(&mut random));
        let scenario = Scenario { schema: Schema::with_properties(properties)?, operations };
        let mut dataset = StoredDataset::with_min_block_rows(seed, 500)?;
        scenario.check(&mut dataset)?;
        check_signed_sizes(&mut dataset, &scenario.schema)?;
    }
    assert_eq!(Vec::from_iter(take_round_names()), ["AllShards", "Bounds", "Candidates", "Sample"]);
    Ok(())
}
