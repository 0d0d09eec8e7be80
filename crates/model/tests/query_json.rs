//! Queries and responses in their JSON form.

use userseq_model::query::{AttributionModel, QueryType};
use userseq_model::*;

fn parse_query(json: &str) -> Result<Query> {
    let properties = [("campaign", PropertyType::String), ("revenue", PropertyType::Decimal)];
    Query::parse(json, &Schema::with_properties(properties).unwrap())
}

#[test]
fn errors_name_the_field_and_the_value() {
    let cases = [
        (r#"{"type": "count", "breakdwn": []}"#, "breakdwn: unknown field"),
        (r#"{"type": "funnel", "stepz": []}"#, "stepz"),
        (r#"{"type": "cuont"}"#, "type: unknown variant `cuont`"),
        (r#"{"type": "count", "sum": "campaign"}"#, "\"campaign\" has type string"),
        (r#"{"type": "count", "breakdown": ["city"]}"#, "unknown property \"city\""),
        (r#"{"type": "count", "timezone": "Mars/Base"}"#, "Mars/Base"),
        (r#"{"type": "count", "from": "2026-02-01", "to": "2026-01-01"}"#, "is after to"),
        (r#"{"type": "funnel", "steps": [{}]}"#, "steps: expected 2 to 32 entries, found 1"),
        (r#"{"type": "funnel", "steps": [{}, {}], "exclude": [{"after_step": 2}]}"#, "exclude[0].after_step"),
        (
            r#"{"type": "funnel", "steps": [{}, {"where": [{"property": "revenue", "op": "gt", "value": "x"}]}]}"#,
            "steps[1].where[0].value: \"revenue\" has type decimal, found \"x\"",
        ),
        (
            r#"{"type": "funnel", "steps": [{}, {}], "order": "any", "attempts": "first"}"#,
            "order any: cannot be combined with attempts first",
        ),
        (r#"{"type": "funnel", "steps": [{}, {}], "time_to_convert": ["2h", "1h"]}"#, "increasing durations"),
        (
            r#"{"type": "attribution", "conversion": {}, "touches": [{}], "position_weights": {"first": 0.7}}"#,
            "found 0.7 and 0.4",
        ),
        (r#"{"type": "count", "events": {"event": "a", "event": "b"}}"#, "field \"event\" occurs twice"),
        ("[", "the query is not a valid JSON object"),
    ];
    for (json, expected) in cases {
        let error = parse_query(json).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidRequest);
        assert!(error.message.contains(expected), "{json}: {error}");
    }
}

#[test]
fn regex_limits_cover_the_whole_query() {
    let parse_funnel = |pattern: &str, condition_count: usize| {
        let condition = serde_json::json!({"property": "campaign", "op": "regex", "value": pattern});
        let step = serde_json::json!({"where": vec![condition; condition_count]});
        parse_query(&format!(r#"{{"type": "funnel", "steps": [{step}, {step}]}}"#)).map_err(|error| error.message)
    };
    assert!(parse_funnel(&"a".repeat(64), 32).is_ok());
    assert!(parse_funnel("a", 33).unwrap_err().contains("found 65 with 65 bytes"));
    assert!(parse_funnel(&"a".repeat(2049), 1).unwrap_err().contains("found 2 with 4098 bytes"));
    assert!(parse_funnel(r"\w{100}", 1).unwrap_err().contains("compiles to more than 1048576 bytes"));
}

#[test]
fn a_date_means_its_first_instant_in_the_timezone() {
    // Clocks in Santiago skip from 00:00 to 01:00 on this date.
    let query = parse_query(r#"{"type": "count", "from": "2025-09-07", "timezone": "America/Santiago"}"#).unwrap();
    assert_eq!(format_timestamp(query.range.start), "2025-09-07T04:00:00Z");
}

fn build_attribution(model: AttributionModel, conversions: Amount) -> QueryResult {
    let row = AttributionRow {
        model,
        group: vec![Value::from_millionths(1_500_000)],
        period: None,
        conversions,
        value: Amount::from_billionths(1),
        open: false,
        partial: false,
    };
    let total = Credit { conversions: Amount::from_integer(1), value: Amount::from_billionths(1) };
    QueryResult::Attribution { rows: vec![row], truncated: false, total, unattributed: Credit::default() }
}

#[test]
fn a_response_round_trips_through_json() {
    let response = QueryResponse {
        snapshot: 7,
        watermark: 1_500_000,
        complete_until: Some(1_000_000),
        open: true,
        lag_seconds: 0.5,
        result: build_attribution(AttributionModel::Linear, Amount::from_billionths(333_333_333)),
        warnings: Vec::new(),
        stats: QueryStats::default(),
    };
    let json = serde_json::to_string(&response).unwrap();
    assert!(json.contains(r#""group":[1.5],"conversions":0.333333333"#), "{json}");
    assert_eq!(QueryResponse::from_json(QueryType::Attribution, &json), Ok(response));
}

#[test]
fn only_fractional_credit_has_a_tolerance() {
    let compare = |model, difference| {
        let [expected, actual] =
            [0, difference].map(|offset| build_attribution(model, Amount::from_billionths(1_000_000_000 + offset)));
        let json = serde_json::json!({"type": "attribution", "conversion": {}, "touches": [{}], "models": [model]});
        compare_results(&Query::parse(&json.to_string(), &Schema::default()).unwrap(), &expected, &actual)
    };
    assert_eq!(compare(AttributionModel::Linear, 500), Ok(()));
    assert!(compare(AttributionModel::Linear, 5_000).is_err());
    assert!(compare(AttributionModel::LastTouch, 1).is_err());
}
