//! Scripted cases, each of a kind that a comparable engine once got wrong.
//!
//! [`define_case_tests`](crate::define_case_tests) makes each of them a test of some [`TestDataset`]. The cases that
//! need a crash, a lost reply or a file are tests of the `userseq` binary.

mod deletions;
mod options;
mod tables;

use anyhow::{Context, Result};
use serde_json::{Value as Json, json};
use userseq_model::{Event, MICROS_PER_SECOND, OwnedId, PropertyType, QueryResult, Schema, Value};
use userseq_reference::CommitKind::{Bulk, Live};

pub use self::deletions::*;
pub use self::options::*;
pub use self::tables::*;
use crate::{TestDataset, check_result, parse_query};

/// 2025-06-01T00:00:00Z, in seconds.
const MIDNIGHT_SECONDS: i64 = 1_748_736_000;

/// The `complete_until` of the cases, in seconds after midnight: 2025-06-12T13:46:39Z. A case that depends on it has its
/// last event there.
const COMPLETE_UNTIL_SECONDS: i64 = 999_999;

/// Defines one test per case. `$create_dataset` is an expression that returns `anyhow::Result` of a new dataset.
#[macro_export]
macro_rules! define_case_tests {
    ($create_dataset:expr) => {
        $crate::define_case_tests!($create_dataset;
            one_event_fills_only_one_step a_repeat_does_not_lower_the_depth overlapping_steps_each_get_an_event
            a_breakdown_does_not_split_a_user a_tie_matches_when_loaded_in_step_order
            a_tie_matches_when_loaded_in_reverse_order retention_days_follow_the_time_zone
            totals_ignore_the_truncation a_touch_serves_repeat_purchases decay_weights_are_normalised
            a_late_live_event_survives_the_swap one_id_on_two_types_is_two_events
            alternatives_narrow_a_step a_step_before_the_hold_takes_any_value
            a_step_limit_picks_a_later_event only_the_first_attempt_counts a_later_step_gives_the_group
            adjacent_steps_allow_no_event_between any_order_needs_distinct_events the_earliest_chain_gives_the_time
            rolling_periods_start_at_the_start_event a_path_stops_at_its_end_or_an_idle_gap
            a_higher_priority_hides_other_touches a_touch_must_share_the_match_property
            a_tiny_weight_keeps_the_precision_of_a_large_value
            a_zero_position_weight_gives_no_credit credit_falls_in_the_period_of_the_conversion
            shapley_ignores_repeated_groups markov_shares_follow_the_removal_effects markov_refuses_too_many_groups
            marks_follow_the_range_and_the_window flows_cover_the_paths_beyond_the_limit
            one_ranking_lists_the_same_groups_for_all_models
            a_replacement_keeps_only_what_arrived_after_it_began an_erasure_takes_the_matches_in_its_range
            a_lookup_reads_the_newest_rows an_erased_user_leaves_the_audience a_filter_counts_in_its_own_range
            two_spellings_of_a_date_are_two_keys a_marker_column_matches_both_spellings
            a_first_time_precedes_the_range_or_starts_the_analysis measures_count_users_without_a_value
            hours_follow_the_offset_of_the_time_zone a_first_time_without_the_held_value_starts_no_attempt
            frequency_stops_at_the_conversion colliding_hashes_stay_two_users);
    };
    ($create_dataset:expr; $($case:ident)*) => {
        $(
            #[test]
            fn $case() -> anyhow::Result<()> {
                $crate::cases::$case(&mut $create_dataset?)
            }
        )*
    };
}

/// Returns the schema of the cases.
pub fn create_schema() -> Schema {
    let properties = [("campaign", PropertyType::String), ("revenue", PropertyType::Decimal)];
    Schema::with_properties(properties).expect("the property names are valid")
}

/// Parses a list such as `C(x)@1 P$30@2`: a click on the campaign x one second after midnight, then a purchase worth
/// 30. `I` is an impression and `V` a page view. Each event's id is its index in the list.
pub fn parse_events(user_id: &str, notation: &str) -> Vec<Event> {
    let parse_event = |index: usize, word: &str| {
        let (head, seconds) = word.split_once('@')?;
        let (initial, details) = head.split_at(1);
        let event_type = ["impression", "click", "page_view", "purchase"]["ICVP".find(initial)?];
        let property = match details.strip_prefix('$') {
            Some(revenue) => Some(("revenue".into(), Value::parse_decimal(revenue)?)),
            None => (!details.is_empty()).then(|| ("campaign".into(), details.trim_matches(['(', ')']).into())),
        };
        Some(Event {
            user_id: OwnedId::parse(user_id),
            timestamp: (MIDNIGHT_SECONDS + seconds.parse::<i64>().ok()?) * MICROS_PER_SECOND,
            event_type: event_type.into(),
            event_id: OwnedId::Integer(index as u64),
            properties: property.into_iter().collect(),
        })
    };
    let words = notation.split_whitespace().enumerate();
    words.map(|(index, word)| parse_event(index, word).unwrap_or_else(|| panic!("invalid event {word:?}"))).collect()
}

/// Checks that `query` returns the fields `expected`; `truncated` is false unless given.
pub fn expect_result(dataset: &mut dyn TestDataset, query: Json, mut expected: Json) -> Result<()> {
    let (schema, json) = (create_schema(), query.to_string());
    expected["truncated"] = (expected["truncated"] == true).into();
    let query = parse_query(&json, &schema)?;
    let expected = QueryResult::from_json(query.query_type(), &expected.to_string())?;
    let complete_until = (MIDNIGHT_SECONDS + COMPLETE_UNTIL_SECONDS) * MICROS_PER_SECOND;
    let (actual, _) = dataset.run_query(&schema, &json, complete_until)?;
    check_result(&query, &expected, &actual).with_context(|| format!("query {json}"))
}

/// Checks that the dataset holds `event_count` events, all of one user.
pub fn expect_event_count(dataset: &mut dyn TestDataset, event_count: u64) -> Result<()> {
    expect_result(
        dataset,
        json!({"type": "count"}),
        json!({"rows": [{"group": [], "events": event_count, "users": 1}]}),
    )
}

/// Loads one user per entry of `notations`.
fn load_users(dataset: &mut dyn TestDataset, notations: &[&str]) -> Result<()> {
    let users = notations.iter().enumerate().map(|(index, notation)| parse_events(&format!("user{index}"), notation));
    dataset.commit(&create_schema(), Bulk, &users.flatten().collect::<Vec<_>>())
}

fn create_funnel(event_types: &[&str]) -> Json {
    let steps: Json = event_types.iter().map(|name| json!({"event": name})).collect();
    json!({"type": "funnel", "steps": steps, "window": "100s"})
}

fn expect_funnel(dataset: &mut dyn TestDataset, query: Json, users: &[u64]) -> Result<()> {
    expect_result(dataset, query, json!({"rows": [{"group": [], "users": users}]}))
}

fn create_attribution(model: &str, touches: Json) -> Json {
    json!({"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue", "touches": [touches],
           "models": [model], "breakdown": ["campaign"]})
}

/// One page view cannot be both steps of a funnel, but two at one timestamp can.
pub fn one_event_fills_only_one_step(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["V@10", "V@10 V@10"])?;
    expect_funnel(dataset, create_funnel(&["page_view", "page_view"]), &[2, 1])
}

/// A second attempt does not undo the progress of the first.
pub fn a_repeat_does_not_lower_the_depth(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["I@1 C@2 V@3 I@4 C@5"])?;
    expect_funnel(dataset, create_funnel(&["impression", "click", "page_view", "purchase"]), &[1, 1, 1, 0])
}

/// Steps that all match the same events still advance.
pub fn overlapping_steps_each_get_an_event(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["V@1 V@2 V@3"])?;
    expect_funnel(dataset, json!({"type": "funnel", "steps": [{}, {}, {}], "window": "100s"}), &[1, 1, 1])
}

/// Only step 1 gives the group, so a later step may lack the property.
pub fn a_breakdown_does_not_split_a_user(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@1 P@2"])?;
    let mut query = create_funnel(&["click", "purchase"]);
    query["breakdown"] = json!(["campaign"]);
    expect_result(dataset, query, json!({"rows": [{"group": ["x"], "users": [1, 1]}]}))
}

fn check_tie_across_batches(dataset: &mut dyn TestDataset, notation: &str) -> Result<()> {
    for event in parse_events("user", notation) {
        dataset.commit(&create_schema(), Live, &[event])?;
    }
    expect_funnel(dataset, create_funnel(&["click", "purchase"]), &[1, 1])
}

/// Two steps at one timestamp match when they arrive in the order of the steps.
pub fn a_tie_matches_when_loaded_in_step_order(dataset: &mut dyn TestDataset) -> Result<()> {
    check_tie_across_batches(dataset, "C@5 P@5")
}

/// Two steps at one timestamp match when the later step arrives first.
pub fn a_tie_matches_when_loaded_in_reverse_order(dataset: &mut dyn TestDataset) -> Result<()> {
    check_tie_across_batches(dataset, "P@5 C@5")
}

/// 14:00 and 16:00 UTC are on one day in UTC and on two in Tokyo.
pub fn retention_days_follow_the_time_zone(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@50400 V@57600", "I@999999"])?;
    for (timezone, users) in [("Asia/Tokyo", [0, 1]), ("UTC", [1, 0])] {
        let query = json!({"type": "retention", "start": {"event": "click"}, "return": {"event": "page_view"},
                           "periods": 1, "timezone": timezone});
        let row = json!({"group": [], "cohort": "2025-06-01", "cohort_size": 1, "users": users, "complete_periods": 2});
        expect_result(dataset, query, json!({"rows": [row]}))?;
    }
    Ok(())
}

/// `total_users` counts the users of the paths that `limit` removed.
pub fn totals_ignore_the_truncation(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["I@1 C@2", "I@1 C@2", "I@1 V@2", "I@1"])?;
    let query = json!({"type": "paths", "anchor": {"event": "impression"}, "limit": 1, "window": "100s"});
    let expected =
        json!({"rows": [{"path": ["impression", "click"], "users": 2}], "total_users": 4, "truncated": true});
    expect_result(dataset, query, expected)
}

/// One touch earns both purchases, unless the first purchase resets it.
pub fn a_touch_serves_repeat_purchases(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@1 P$30@2 P$50@3"])?;
    let mut query = create_attribution("linear", json!({"event": "click", "lookback": "100s"}));
    for (is_reset, conversions, value) in [(false, 2, 80), (true, 1, 30)] {
        query["reset_on_conversion"] = is_reset.into();
        let expected = json!({
            "rows": [{"model": "linear", "group": ["x"], "conversions": conversions, "value": value}],
            "total": {"conversions": 2, "value": 80},
            "unattributed": {"conversions": 2 - conversions, "value": 80 - value},
        });
        expect_result(dataset, query.clone(), expected)?;
    }
    Ok(())
}

/// Touches aged 0, 0, 6 and 9 days share 50 as 16.88, 16.88, 9.32 and 6.92 under a half-life of 7 days.
pub fn decay_weights_are_normalised(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(d)@0 C(c)@259200 C(b)@777600 C(a)@777600 P$50@777600"])?;
    let rows = [("a", 16.879276), ("b", 16.879276), ("c", 9.318116), ("d", 6.923333)].map(|(campaign, value)| {
        json!({"model": "time_decay", "group": [campaign], "conversions": value / 50.0, "value": value})
    });
    let expected = json!({"rows": rows, "total": {"conversions": 1, "value": 50}});
    expect_result(dataset, create_attribution("time_decay", json!({"event": "click"})), expected)
}

/// A live event that is older than the end of the base is counted, before and after the swap.
pub fn a_late_live_event_survives_the_swap(dataset: &mut dyn TestDataset) -> Result<()> {
    let (schema, events) = (create_schema(), parse_events("user", "V@10 V@86410 V@20"));
    dataset.commit(&schema, Bulk, &events[..2])?;
    expect_event_count(dataset, 2)?;
    dataset.commit(&schema, Live, &events[2..])?;
    expect_event_count(dataset, 3)?;
    dataset.compact(&schema)?;
    expect_event_count(dataset, 3)
}

/// An impression and a click that share a timestamp and an id are two events, and the click is the later one.
pub fn one_id_on_two_types_is_two_events(dataset: &mut dyn TestDataset) -> Result<()> {
    let mut events = parse_events("user", "C(click)@5 I(impression)@5 P$10@6");
    events[1].event_id = events[0].event_id.clone();
    dataset.commit(&create_schema(), Live, &events[..2])?;
    expect_event_count(dataset, 2)?;
    dataset.commit(&create_schema(), Live, &events[2..])?;
    let expected = json!({
        "rows": [{"model": "last_touch", "group": ["click"], "conversions": 1, "value": 10}],
        "total": {"conversions": 1, "value": 10},
    });
    expect_result(dataset, create_attribution("last_touch", json!({"event": ["impression", "click"]})), expected)
}

/// Two ids with one hash are two users, also where their events lie in different runs.
pub fn colliding_hashes_stay_two_users(dataset: &mut dyn TestDataset) -> Result<()> {
    // The integer was found by inverting the hash function.
    let (clicks, purchases) = (parse_events("alice", "C@1 C@2"), parse_events("4692743259783084177", "P@3 C@4"));
    assert_eq!(clicks[0].user_id.as_id().hash_user(), purchases[0].user_id.as_id().hash_user());
    dataset.commit(&create_schema(), Bulk, &clicks)?;
    dataset.commit(&create_schema(), Live, &purchases)?;
    let expected = json!({"rows": [{"group": [], "users": [2, 0]}]});
    expect_result(dataset, create_funnel(&["click", "purchase"]), expected.clone())?;
    dataset.compact(&create_schema())?;
    expect_result(dataset, create_funnel(&["click", "purchase"]), expected)
}
