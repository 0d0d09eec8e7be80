//! Samples, heaviest users and timelines, derived from the queries of random scenarios.
//!
//! The reference samples by running the analysis on each user alone, so agreement shows that every sampled user
//! produces the number and that no such user with a lower hash was missed.

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Map, Value, json};
use userseq_model::{Event, QueryResult, Schema, Timestamp};
use userseq_testkit::random::{Random, create_random, pick};
use userseq_testkit::scenario::{ScenarioSize, check_random_scenarios};
use userseq_testkit::{CommitKind, ReferenceDataset, TestDataset, check_result, parse_query};

use crate::StoredDataset;

/// Follows each query with lookups, and compares them with the reference.
struct LookupDataset {
    stored: StoredDataset,
    reference: ReferenceDataset,
    /// The two datasets number their commits differently.
    reference_base_sequence: u64,
    random: Random,
}

impl LookupDataset {
    fn new(seed: u64) -> Result<Self> {
        Ok(Self {
            stored: StoredDataset::new(seed)?,
            reference: Default::default(),
            reference_base_sequence: 0,
            random: create_random(seed),
        })
    }

    fn check_lookup(&mut self, schema: &Schema, query: &Value) -> Result<Value> {
        let (actual, _) = self.stored.run_query(schema, &query.to_string(), 0)?;
        let (expected, _) = self.reference.run_query(schema, &query.to_string(), 0)?;
        check_result(&parse_query(&query.to_string(), schema)?, &expected, &actual)
            .with_context(|| format!("lookup {query}"))?;
        Ok(serde_json::to_value(actual)?)
    }

    /// Samples a random number of `result`.
    fn check_sample(&mut self, schema: &Schema, mut query: Value, result: &Value) -> Result<()> {
        let Some(row) = result["rows"].as_array().context("no rows")?.choose(&mut self.random) else { return Ok(()) };
        // The engines may round a tiny share to zero differently, and `markov` credits no single user.
        let is_row_sampled = row["model"] != "time_decay" && row["model"] != "markov";
        let other_counts = ["/reach", "/converters/0", "/time_to_convert/buckets/0/users"];
        let other_count = other_counts.choose(&mut self.random).and_then(|cell| Some((cell, row.pointer(cell)?)));
        let (mut sample, number) = match &row["users"] {
            _ if let Some((cell, count)) = other_count => (json!({"cell": cell}), count.as_u64()),
            Value::Array(counts) => {
                let index = self.random.random_range(0..counts.len());
                let get_count = |index: usize| counts.get(index).and_then(Value::as_u64);
                let (cell, minus) = (format!("/users/{index}"), format!("/users/{}", index + 1));
                match get_count(index + 1).filter(|_| query["type"] == "funnel" && self.random.random_bool(0.5)) {
                    Some(next) => (json!({"cell": cell, "minus": minus}), get_count(index).map(|count| count - next)),
                    None => (json!({"cell": cell}), get_count(index)),
                }
            }
            Value::Number(count) => (json!({"cell": "/users"}), count.as_u64()),
            _ if !is_row_sampled => (json!({"cell": "/unattributed/conversions"}), None),
            _ => (json!({"cell": "/conversions"}), None),
        };
        if is_row_sampled {
            sample["rows"] = json!([select_fields(row, &["group", "period", "cohort", "path", "model"])]);
        }
        let limit = pick(&mut self.random, &[1, 3, 1_000]);
        sample["limit"] = json!(limit);
        query["sample"] = sample;
        let user_count = self.check_lookup(schema, &query)?["rows"].as_array().context("no rows")?.len() as u64;
        let is_exact = has_exact_group(row);
        let expected = number.filter(|_| is_exact).map_or(user_count, |number| number.min(limit));
        ensure!(user_count == expected, "{query} lists {user_count} users, expected {expected}");
        Ok(())
    }

    /// Lists the heaviest users under the range, filters and a matcher of `query`, then a page of one's timeline.
    fn check_users_and_timeline(&mut self, schema: &Schema, query: &Value) -> Result<()> {
        let mut lookup =
            Value::Object(select_fields(query, &["computed", "from", "to", "timezone", "user_filters", "events"]));
        lookup["type"] = json!("users");
        lookup["limit"] = json!(pick(&mut self.random, &[1, 3, 50]));
        let users = self.check_lookup(schema, &lookup)?;
        let user = users["rows"].as_array().context("no rows")?.choose(&mut self.random);
        let event_count = user.and_then(|user| user["events"].as_u64()).unwrap_or(0);
        lookup["type"] = json!("timeline");
        lookup["user_id"] = user.map_or(json!("absent"), |user| user["user_id"].clone());
        lookup["offset"] = json!(self.random.random_range(0..=event_count));
        let total_events = &self.check_lookup(schema, &lookup)?["total_events"];
        ensure!(*total_events == event_count, "{lookup} counts {total_events} events, expected {event_count}");
        Ok(())
    }
}

fn select_fields(object: &Value, names: &[&str]) -> Map<String, Value> {
    names.iter().filter_map(|name| Some((name.to_string(), object.get(name)?.clone()))).collect()
}

/// A [`Value`] holds a decimal as a float, which keeps 15 digits.
fn has_exact_group(row: &Value) -> bool {
    let mut values = row["group"].as_array().into_iter().flatten();
    values.all(|value| !value.is_f64() || value.as_f64().is_some_and(|number| number.abs() < 1e9))
}

impl TestDataset for LookupDataset {
    fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()> {
        let reference_kind = match kind.clone() {
            CommitKind::Replacement { range, .. } => {
                CommitKind::Replacement { range, base_sequence: self.reference_base_sequence }
            }
            kind => kind,
        };
        self.reference.commit(schema, reference_kind, events)?;
        self.stored.commit(schema, kind, events)
    }

    fn begin_replacement(&mut self, schema: &Schema, range: &std::ops::Range<Timestamp>) -> Result<u64> {
        self.reference_base_sequence = self.reference.begin_replacement(schema, range)?;
        self.stored.begin_replacement(schema, range)
    }

    fn compact(&mut self, schema: &Schema) -> Result<()> {
        self.stored.compact(schema)
    }

    fn run_query(&mut self, schema: &Schema, json: &str, watermark: Timestamp) -> Result<(QueryResult, Timestamp)> {
        let answer = self.stored.run_query(schema, json, watermark)?;
        let query: Value = serde_json::from_str(json)?;
        self.check_users_and_timeline(schema, &query)?;
        self.check_sample(schema, query, &serde_json::to_value(&answer.0)?)?;
        Ok(answer)
    }
}

#[test]
fn lookups_match_the_reference() {
    check_random_scenarios(ScenarioSize::SMALL, 60, LookupDataset::new);
    check_random_scenarios(ScenarioSize::LONG, 4, LookupDataset::new);
    check_random_scenarios(ScenarioSize::TIED, 6, LookupDataset::new);
    check_random_scenarios(ScenarioSize::WIDE, 3, LookupDataset::new);
}

#[test]
fn invalid_samples_name_their_field() -> Result<()> {
    let (schema, mut dataset) = (Schema::default(), StoredDataset::new(0)?);
    let user_id = userseq_model::OwnedId::Integer(1);
    let event_id = user_id.clone();
    let event = Event { user_id, timestamp: 0, event_type: "click".into(), event_id, properties: [].into() };
    dataset.commit(&schema, CommitKind::Live, &[event])?;
    for (sample, expected) in [
        (json!({"rows": [{}], "cell": "/user"}), r#"sample.cell: "/user" does not point to a number in the selected"#),
        (json!({"cell": "/users"}), r#"sample.cell: "/users" does not point to a number in the result"#),
        (json!({"rows": [{}], "cell": "/sum"}), "sample.cell: expected a count"),
        (json!({"rows": [{"day": 1}], "cell": "/users"}), "sample.rows[0].day: unknown field"),
    ] {
        let query = json!({"type": "count", "sample": sample}).to_string();
        let message = format!("{:#}", dataset.run_query(&schema, &query, 0).expect_err("the sample is invalid"));
        assert!(message.contains(expected), "{message}");
    }
    let query = json!({"type": "attribution", "conversion": {}, "touches": [{}], "breakdown": ["event_type"],
                       "models": ["linear", "markov"], "sample": {"rows": [{}], "cell": "/conversions"}});
    let error = dataset.run_query(&schema, &query.to_string(), 0).expect_err("the rows include those of markov");
    assert!(format!("{error:#}").contains("sample.rows: model markov"), "{error:#}");
    Ok(())
}
