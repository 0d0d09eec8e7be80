//! One small case for each further option of the analyses, with its expected result derived in its description.

use anyhow::{Context, Result, ensure};
use serde_json::{Value as Json, json};
use userseq_model::query::MAX_MARKOV_GROUPS;

use super::{create_attribution, create_funnel, create_schema, expect_funnel, expect_result, load_users};
use crate::TestDataset;

fn set_field(mut query: Json, name: &str, value: Json) -> Json {
    query[name] = value;
    query
}

/// Checks the campaign, conversions and value of each row of `query`, whose conversions all have touches.
fn expect_credit(dataset: &mut dyn TestDataset, query: Json, credits: &[(&str, f64, f64)]) -> Result<()> {
    let rows = credits.iter().map(|(campaign, conversions, value)| {
        json!({"model": query["models"][0], "group": [campaign], "conversions": conversions, "value": value})
    });
    let (conversions, value) = credits.iter().fold((0.0, 0.0), |sum, row| (sum.0 + row.1, sum.1 + row.2));
    let expected = json!({"rows": rows.collect::<Json>(), "total": {"conversions": conversions, "value": value}});
    expect_result(dataset, query, expected)
}

/// The first click is too early for the purchase, but the second is exactly at the limit. The other user has none.
pub fn a_step_limit_picks_a_later_event(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["I@0 C@1 C@40 P@50", "I@0 C@1 C@39 P@50"])?;
    let mut query = create_funnel(&["impression", "click", "purchase"]);
    query["steps"][2]["within"] = "10s".into();
    expect_funnel(dataset, query, &[2, 2, 1])
}

/// Only the click on x can be the second step, so the other click of that time is the first, whatever their order.
pub fn alternatives_narrow_a_step(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@1 C(y)@1", "C(y)@1 C(x)@1", "C(x)@1"])?;
    let mut query = create_funnel(&["click", "click"]);
    query["steps"][1]["any"] = json!([{"where": [{"property": "campaign", "op": "eq", "value": "x"}]}]);
    expect_funnel(dataset, query, &[3, 2])
}

/// The first step has the matcher of the held ones. It takes the click on y, whatever the order of the tie.
pub fn a_step_before_the_hold_takes_any_value(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@1 C(y)@1 C(x)@2", "C(y)@1 C(x)@1 C(x)@2", "C(x)@1 C(y)@2 C(x)@3"])?;
    let mut query = create_funnel(&["click", "click", "click"]);
    query["steps"][0]["where"] = json!([{"property": "campaign", "op": "is_not_null"}]);
    query["hold_constant"] = json!({"property": "campaign", "steps": [2, 3]});
    expect_funnel(dataset, query, &[3, 3, 2])
}

/// The purchase is within the window of the second click alone.
pub fn only_the_first_attempt_counts(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@0 C@150 P@200"])?;
    expect_funnel(dataset, create_funnel(&["click", "purchase"]), &[1, 1])?;
    expect_funnel(dataset, set_field(create_funnel(&["click", "purchase"]), "attempts", "first".into()), &[1, 0])
}

/// The click on y follows the purchase, that on z follows no impression, and the last user has no click.
pub fn a_later_step_gives_the_group(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(z)@0 I@1 C(x)@2 P@3 C(y)@4", "I@1 C(x)@2", "I@1"])?;
    let query = set_field(create_funnel(&["impression", "click", "purchase"]), "breakdown", "campaign".into());
    let rows = json!([{"group": ["x"], "users": [2, 2, 1]}, {"group": ["y"], "users": [1, 1, 0]}]);
    expect_result(dataset, set_field(query, "breakdown_step", 2.into()), json!({"rows": rows}))
}

/// A page view lies between the steps, also where only the event order puts it there.
pub fn adjacent_steps_allow_no_event_between(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@1 P@2", "C@1 V@2 P@3", "V@1 C@1 P@1"])?;
    expect_funnel(dataset, set_field(create_funnel(&["click", "purchase"]), "order", "adjacent".into()), &[3, 1])
}

/// One click fills one of the two click steps, and the last user's events do not fit one window.
pub fn any_order_needs_distinct_events(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["P@1 C@2 C@101", "P@1 C@2", "P@1 C@102 C@203"])?;
    let query = set_field(create_funnel(&["click", "click", "purchase"]), "order", "any".into());
    expect_funnel(dataset, query, &[3, 2, 1])
}

/// The durations are 60 s (from the first click that converts, not the nearest), 1 s and 1 s.
pub fn the_earliest_chain_gives_the_time(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@0 C@140 C@190 P@200 P@210", "C@0 P@1", "C@0 P@1", "C@0"])?;
    let query = set_field(create_funnel(&["click", "purchase"]), "time_to_convert", json!(["1m"]));
    let buckets = json!([{"below_seconds": 60, "users": 2}, {"below_seconds": null, "users": 1}]);
    let times = json!({"mean_seconds": 20.666666667, "buckets": buckets});
    expect_result(dataset, query, json!({"rows": [{"group": [], "users": [4, 3], "time_to_convert": times}]}))
}

/// A return on the next date is in period 0 until 24 hours have passed.
pub fn rolling_periods_start_at_the_start_event(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@80000 V@90000", "C@80000 V@166399", "C@80000 V@166400", "I@999999"])?;
    let query = json!({"type": "retention", "start": {"event": "click"}, "return": {"event": "page_view"},
                       "periods": 1, "rolling": true});
    let row = json!({"group": [], "cohort": "2025-06-01", "cohort_size": 3, "users": [2, 1], "complete_periods": 2});
    expect_result(dataset, query, json!({"rows": [row]}))
}

/// The purchase ends the first path although it is no `events` match, and a collapsed repeat bridges its gap. The
/// second user is idle for 11 s.
pub fn a_path_stops_at_its_end_or_an_idle_gap(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@0 V@10 V@20 P@30 V@31", "C@0 V@10 P@21"])?;
    let query = json!({"type": "paths", "anchor": {"event": "click"}, "events": {"event": "page_view"},
                       "end": {"event": "purchase"}, "idle_gap": "10s"});
    let rows =
        json!([{"path": ["click", "page_view"], "users": 1}, {"path": ["click", "page_view", "purchase"], "users": 1}]);
    expect_result(dataset, query, json!({"rows": rows, "total_users": 2}))
}

/// The click takes the first purchase from a later impression, but is too old for the second.
pub fn a_higher_priority_hides_other_touches(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@0 I(y)@5 P$10@10 P$20@11"])?;
    let touches = json!([{"event": "impression"}, {"event": "click", "lookback": "10s", "priority": 1}]);
    let query = set_field(create_attribution("linear", Json::Null), "touches", touches);
    expect_credit(dataset, query, &[("x", 1.0, 10.0), ("y", 1.0, 20.0)])
}

/// The later click is on another campaign than the purchase.
pub fn a_touch_must_share_the_match_property(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@0 C(y)@1 P(x)@2"])?;
    let query = create_attribution("last_touch", json!({"event": "click"}));
    expect_credit(dataset, set_field(query, "match_property", "campaign".into()), &[("x", 1.0, 0.0)])
}

/// The first touch of two purchases of very different sizes gets exactly nothing; the last gets half.
pub fn a_zero_position_weight_gives_no_credit(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(a)@0 C(b)@1 C(b)@2 C(b)@3 C(c)@4 P$9000000000001@5 P$0.5@6"])?;
    let query = create_attribution("position_based", json!({"event": "click"}));
    let query = set_field(query, "position_weights", json!({"first": 0, "last": 0.5}));
    expect_credit(dataset, query, &[("b", 1.0, 4_500_000_000_000.75), ("c", 1.0, 4_500_000_000_000.75)])
}

/// A touch that is 40 half-lives older than the other gets 9·10¹² / (2⁴⁰ + 1).
pub fn a_tiny_weight_keeps_the_precision_of_a_large_value(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(a)@0 C(b)@40 P$9000000000000@41"])?;
    let query = set_field(create_attribution("time_decay", json!({"event": "click"})), "half_life", "1s".into());
    expect_credit(dataset, query, &[("b", 1.0, 9e12 - 8.185452316), ("a", 0.0, 8.185452316)])
}

/// One click serves purchases on two dates.
pub fn credit_falls_in_the_period_of_the_conversion(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@0 P$10@86399 P$20@86400", "I@999999"])?;
    let query = set_field(create_attribution("linear", json!({"event": "click"})), "interval", "day".into());
    let rows = [("2025-06-01", 10), ("2025-06-02", 20)].map(|(period, value)| {
        json!({"model": "linear", "group": ["x"], "period": period, "conversions": 1, "value": value})
    });
    expect_result(dataset, query, json!({"rows": rows, "total": {"conversions": 2, "value": 30}}))
}

/// The coalitions are worth {x}: 10, {y}: 0 and {x, y}: 70, so x adds 10 or 70 and y adds 0 or 60.
pub fn shapley_ignores_repeated_groups(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@0 C(y)@1 C(y)@2 P$60@3", "C(x)@0 P$10@1"])?;
    let query = create_attribution("shapley", json!({"event": "click"}));
    expect_credit(dataset, query, &[("x", 1.5, 40.0), ("y", 0.5, 30.0)])
}

/// The chain converts with probability 2/3: through a, b and c with 1/3, and through b and c with 1/3. Without a it is
/// 1/3, and without b or c it is 0, so the removal effects are 1/2, 1 and 1.
pub fn markov_shares_follow_the_removal_effects(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(a)@0 C(b)@1 C(c)@2 P$60@3", "C(a)@0", "C(b)@0 C(c)@1 P$40@2"])?;
    let query = create_attribution("markov", json!({"event": "click"}));
    expect_credit(dataset, query, &[("b", 0.8, 40.0), ("c", 0.8, 40.0), ("a", 0.4, 20.0)])
}

/// The groups of lost journeys count towards the limit too.
pub fn markov_refuses_too_many_groups(dataset: &mut dyn TestDataset) -> Result<()> {
    let clicks: String = (0..=MAX_MARKOV_GROUPS).map(|index| format!("C({index})@{index} ")).collect();
    load_users(dataset, &[&clicks])?;
    let query = create_attribution("markov", json!({"event": "click"})).to_string();
    let error = dataset.run_query(&create_schema(), &query, 0).err().context("the query was answered")?;
    ensure!(format!("{error:#}").contains("at most 200 groups"), "unexpected error: {error:#}");
    Ok(())
}

/// The users have 1, 3 and 0 impressions before their first purchase, if any.
pub fn frequency_stops_at_the_conversion(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["I@1 P@1 I@2 P@3", "I@1 I@2 I@3", "P@1 I@2"])?;
    let query = json!({"type": "frequency", "events": {"event": "impression"}, "conversion": {"event": "purchase"},
                       "max_frequency": 2});
    let row = json!({"group": [], "reach": 2, "events": 4, "users": [1, 1], "converters": [1, 0]});
    expect_result(dataset, query, json!({"rows": [row]}))
}

/// June 11 ends 49,599 s before the last event, so its row is open only under a longer window. `from` cuts that day.
pub fn marks_follow_the_range_and_the_window(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@950000", "C@999999"])?;
    for (within, is_open) in [("49599s", false), ("49600s", true)] {
        let query = json!({"type": "funnel", "steps": [{}, {"within": within}], "interval": "day",
                           "from": "2025-06-11T00:00:01Z", "to": "2025-06-13"});
        let rows = json!([{"group": [], "period": "2025-06-11", "users": [1, 0], "open": is_open, "partial": true},
                          {"group": [], "period": "2025-06-12", "users": [1, 0], "open": true}]);
        expect_result(dataset, query, json!({"rows": rows}))?;
    }
    let query = json!({"type": "count", "interval": "month", "to": "2025-06-12T13:46:39Z"});
    let row = json!({"group": [], "period": "2025-06-01", "events": 1, "users": 1, "partial": true});
    expect_result(dataset, query, json!({"rows": [row]}))
}

/// The most common path ends after the anchor, but the most common label of step 1 is in two rarer ones.
pub fn flows_cover_the_paths_beyond_the_limit(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["I@1", "I@1", "I@1 V@2", "I@1 V@2 P@3", "I@1 C@2 P@3"])?;
    let query = json!({"type": "paths", "anchor": {"event": "impression"}, "depth": 2, "limit": 1, "flows": 1});
    let nodes = json!([
        {"step": 0, "kind": "label", "label": "impression", "users": 5},
        {"step": 1, "kind": "label", "label": "page_view", "users": 2},
        {"step": 1, "kind": "other", "users": 1},
        {"step": 1, "kind": "end", "users": 2},
        {"step": 2, "kind": "label", "label": "purchase", "users": 2},
        {"step": 2, "kind": "end", "users": 1},
    ]);
    let links = [(0, 1, 2), (0, 2, 1), (0, 3, 2), (1, 4, 1), (1, 5, 1), (2, 4, 1)]
        .map(|(source, target, users)| json!({"source": source, "target": target, "users": users}));
    let expected = json!({"rows": [{"path": ["impression"], "users": 2}], "total_users": 5, "truncated": true,
                          "flows": {"nodes": nodes, "links": links}});
    expect_result(dataset, query, expected)
}

/// Over both models, x has 4 conversions worth 4, y half of one worth 50, and z one and a half worth 150.
pub fn one_ranking_lists_the_same_groups_for_all_models(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@0 P$1@1 P$1@2", "C(y)@0 C(z)@1 P$100@2"])?;
    let query = json!({"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue",
                       "touches": [{"event": "click"}], "models": ["last_touch", "linear"], "breakdown": ["campaign"],
                       "rank_by": "value", "limit": 2});
    let rows = [("last_touch", "z", 1.0, 100), ("linear", "z", 0.5, 50), ("linear", "y", 0.5, 50)].map(
        |(model, campaign, conversions, value)| {
            json!({"model": model, "group": [campaign], "conversions": conversions, "value": value})
        },
    );
    expect_result(dataset, query, json!({"rows": rows, "truncated": true, "total": {"conversions": 3, "value": 102}}))
}

/// The first user began before the range. The second converts only from a later start, which does not count.
pub fn a_first_time_precedes_the_range_or_starts_the_analysis(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@9 C@10 P@11", "V@5 C@10 C@200 P@201", "C@10 P@11"])?;
    let (click, purchase, from) = (json!({"event": "click"}), json!({"event": "purchase"}), "2025-06-01T00:00:10Z");
    let count = json!({"type": "count", "events": click, "first_time": true, "from": from});
    expect_result(dataset, count, json!({"rows": [{"group": [], "events": 2, "users": 2}]}))?;
    let funnel =
        json!({"type": "funnel", "steps": [click, purchase], "window": "100s", "first_time": true, "from": from});
    expect_funnel(dataset, funnel, &[2, 1])?;
    let paths = json!({"type": "paths", "anchor": click, "window": "100s", "first_time": true, "from": from});
    let rows = json!([{"path": ["click"], "users": 1}, {"path": ["click", "purchase"], "users": 1}]);
    expect_result(dataset, paths, json!({"rows": rows, "total_users": 2}))
}

/// The first click of the first two users has no `revenue`, and their later clicks are not first ones.
pub fn a_first_time_without_the_held_value_starts_no_attempt(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@9 C$1@10 P$1@11", "C@9 C$1@10", "C$1@10 P$1@11"])?;
    let steps = json!([{"event": "click"}, {"event": "purchase"}]);
    let hold = json!({"property": "revenue"});
    expect_funnel(
        dataset,
        json!({"type": "funnel", "steps": steps, "first_time": true, "hold_constant": hold}),
        &[1, 1],
    )
}

/// The users' sums are 3, 0 and -1, with the mean 2/3 and the variance 13/3.
pub fn measures_count_users_without_a_value(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["P$1@1 P$2@2", "P@1", "P$-1@1 P$0@2"])?;
    let measure =
        json!({"count": 4, "sum": 2, "mean": 0.5, "user_mean": 0.666666666667, "user_variance": 4.333333333333});
    let rows = json!([{"group": [], "events": 5, "users": 3, "measures": [measure]}]);
    expect_result(dataset, json!({"type": "count", "measures": ["revenue"]}), json!({"rows": rows}))
}

/// In Kathmandu an hour begins 15 minutes after one of UTC.
pub fn hours_follow_the_offset_of_the_time_zone(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["V@899 V@900 V@4499 C@999999"])?;
    let query =
        json!({"type": "count", "events": {"event": "page_view"}, "interval": "hour", "timezone": "Asia/Kathmandu"});
    let rows = json!([{"group": [], "period": "2025-06-01T05:00:00+05:45", "events": 1, "users": 1},
                      {"group": [], "period": "2025-06-01T06:00:00+05:45", "events": 2, "users": 1}]);
    expect_result(dataset, query, json!({"rows": rows}))
}
