use serde_json::{Value, json};
use userseq_model::{PropertyType, Schema};

use super::*;

fn render_rows(query: Value, mut result: Value) -> String {
    let properties = [("campaign", PropertyType::String), ("revenue", PropertyType::Decimal)];
    let query = Query::parse(&query.to_string(), &Schema::with_properties(properties).unwrap()).unwrap();
    result["truncated"] = json!(false);
    let result = QueryResult::from_json(query.query_type(), &result.to_string()).unwrap();
    console::strip_ansi_codes(&render_result(&query, &result, false, false)).into_owned()
}

#[test]
fn funnel_shows_conversion_from_the_previous_and_the_first_step() {
    let click = json!({"event": "click", "where": [{"property": "campaign", "op": "eq", "value": "x"}]});
    let text = render_rows(
        json!({"type": "funnel", "steps": [{}, click, {"event": "purchase"}]}),
        json!({"rows": [{"group": [], "users": [2000, 1000, 250]}]}),
    );
    let expected = "\
step                     users  of previous  of first
1. any event             2,000                 100.0%  ████████████████████████
2. click [campaign = x]  1,000        50.0%     50.0%  ████████████
3. purchase                250        25.0%     12.5%  ███
";
    assert_eq!(text, expected);
}

#[test]
fn count_escapes_group_values_and_keeps_sums_exact() {
    let text = render_rows(
        json!({"type": "count", "breakdown": ["campaign"], "sum": "revenue"}),
        json!({"rows": [{"group": ["\u{1b}[2J\n"], "events": 3, "users": 1, "sum": 1234.000001}]}),
    );
    let expected = r"campaign     events  users  sum of revenue
\u{1b}[2J\n       3      1    1,234.000001
";
    assert_eq!(text, expected);
}

#[test]
fn long_tables_report_their_hidden_rows() {
    let rows: Vec<Value> = (0..53).map(|index| json!({"group": [index], "events": 1, "users": 1})).collect();
    let text = render_rows(json!({"type": "count", "breakdown": ["campaign"]}), json!({"rows": rows}));
    assert!(text.ends_with("... and 3 more rows; --full shows them.\n"), "{text}");
}

#[test]
fn retention_marks_the_running_period_and_leaves_later_ones_blank() {
    let row = json!({"group": [], "cohort": "2026-11-01", "cohort_size": 4, "users": [2, 1, 0], "complete_periods": 1});
    let text =
        render_rows(json!({"type": "retention", "start": {}, "return": {}, "periods": 2}), json!({"rows": [row]}));
    let expected = "\
cohort      users  day 0   day 1   day 2
2026-11-01      4  50.0%   25.0%*
* The data ends before this day does, so it can still grow.
";
    assert_eq!(text, expected);
}

#[test]
fn long_retention_shows_the_first_week_then_whole_weeks_and_the_last_period() {
    let row = json!({"group": [], "cohort": "2026-11-01", "cohort_size": 1, "users": [], "complete_periods": 0});
    let text = render_rows(json!({"type": "retention", "start": {}, "return": {}}), json!({"rows": [row]}));
    let periods: Vec<u32> = text.lines().next().unwrap().split(' ').filter_map(|word| word.parse().ok()).collect();
    assert_eq!(periods, [0, 1, 2, 3, 4, 5, 6, 7, 14, 21, 28, 30]);
    assert!(text.ends_with("--full shows every day.\n"), "{text}");
}

#[test]
fn backward_paths_point_at_the_anchor() {
    let text = render_rows(
        json!({"type": "paths", "anchor": {}, "direction": "backward"}),
        json!({"rows": [{"path": ["purchase", "click"], "users": 1}], "total_users": 4}),
    );
    assert!(text.contains("25.0%") && text.contains("purchase ← click"), "{text}");
}

#[test]
fn attribution_states_shares_of_the_total_and_the_unattributed_rest() {
    let text = render_rows(
        json!({"type": "attribution", "conversion": {}, "touches": [{}], "value": "revenue", "models": ["linear"]}),
        json!({
            "rows": [{"model": "linear", "group": [], "conversions": 3, "value": 1500}],
            "total": {"conversions": 4, "value": 1550},
            "unattributed": {"conversions": 1, "value": 50},
        }),
    );
    let expected = "\
model    revenue  conversions  share
linear  1,500.00         3.00  75.0%  ████████████████████████
Conversions: 4 worth 1,550.00. Without a touch: 1 worth 50.00.
";
    assert_eq!(text, expected);
}

#[test]
fn any_order_funnel_counts_steps_and_shows_the_time_to_convert() {
    let buckets = json!([{"below_seconds": 3600, "users": 1}, {"below_seconds": null, "users": 3}]);
    let text = render_rows(
        json!({"type": "funnel", "steps": [{}, {}], "order": "any", "time_to_convert": ["1h"]}),
        json!({"rows": [{"group": [], "users": [8, 4], "time_to_convert": {"mean_seconds": 9000, "buckets": buckets}}]}),
    );
    let expected = "\
step        users  of previous  of first
any 1 of 2      8                 100.0%  ████████████████████████
any 2 of 2      4        50.0%     50.0%  ████████████

mean  time to convert  users  share
2.5h  < 1h                 1  25.0%  ████████
      >= 1h                3  75.0%  ████████████████████████
";
    assert_eq!(text, expected);
}

#[test]
fn frequency_shows_the_reach_and_the_conversion_rate_of_each_bucket() {
    let text = render_rows(
        json!({"type": "frequency", "conversion": {}, "max_frequency": 2, "breakdown": ["campaign"]}),
        json!({"rows": [{"group": ["x"], "reach": 6, "events": 9, "users": [4, 2], "converters": [1, 1]}]}),
    );
    let expected = "\
campaign  reach  events  mean frequency
x             6       9            1.50

campaign  frequency  exposures  converters  conversion rate  users  share
x                 1          6           1            16.7%      4  66.7%  ████████████████████████
                 2+          3           1            33.3%      2  33.3%  ████████████
";
    assert_eq!(text, expected);
}

#[test]
fn attribution_by_period_scales_bars_to_the_largest_row() {
    let rows = [("2026-11-01", 1), ("2026-11-02", 3)].map(|(period, conversions)| {
        json!({"model": "shapley", "group": [], "period": period, "conversions": conversions, "value": 0})
    });
    let text = render_rows(
        json!({"type": "attribution", "conversion": {}, "touches": [{}], "models": ["shapley"], "interval": "day"}),
        json!({"rows": rows, "total": {"conversions": 4, "value": 0}}),
    );
    assert!(text.contains("shapley  2026-11-01         1.00  25.0%  ████████\n"), "{text}");
}
