//! Cases of tables, audiences and the options that select users.

use std::sync::Arc;

use anyhow::Result;
use serde_json::json;
use userseq_model::{DeletionFilter, Property, PropertyType, Table, Value};
use userseq_reference::{CommitKind, TableContent};

use super::{create_schema, expect_result, load_users};
use crate::TestDataset;
use crate::tables::get_table;

/// Puts the table `name` with the `label` of each key.
fn put_labels(dataset: &mut dyn TestDataset, name: &str, labels: &[(&str, &str)]) -> Result<()> {
    put_table(dataset, get_table(name), labels)
}

fn put_table(dataset: &mut dyn TestDataset, table: Arc<Table>, labels: &[(&str, &str)]) -> Result<()> {
    let rows = labels.iter().map(|(key, label)| (key.to_string(), [("label".to_owned(), Value::from(*label))].into()));
    let content = TableContent { table, rows: rows.collect() };
    dataset.commit(&create_schema(), CommitKind::Table(content), &[])
}

/// A user with two campaigns of one label counts once, `07` is not `7`, and a new content applies to old events.
pub fn a_lookup_reads_the_newest_rows(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(x)@1 C(7)@2", "C(x)@1 C(07)@2 C@3", "C(7)@1"])?;
    let query = json!({"type": "count", "breakdown": ["by_campaign.label"]});
    put_labels(dataset, "by_campaign", &[("x", "a"), ("7", "a")])?;
    let rows = json!([{"group": ["a"], "events": 4, "users": 3}, {"group": [null], "events": 2, "users": 1}]);
    expect_result(dataset, query.clone(), json!({"rows": rows}))?;
    put_labels(dataset, "by_campaign", &[("07", "b")])?;
    let rows = json!([{"group": [null], "events": 5, "users": 3}, {"group": ["b"], "events": 1, "users": 1}]);
    expect_result(dataset, query, json!({"rows": rows}))
}

/// Checks the label of each campaign in `expected`. The dataset has one event of each.
fn expect_labels(dataset: &mut dyn TestDataset, expected: &[(&str, Option<&str>)]) -> Result<()> {
    expected.iter().try_for_each(|(campaign, label)| {
        let events = json!({"where": [{"property": "campaign", "op": "eq", "value": campaign}]});
        let query = json!({"type": "count", "events": events, "breakdown": ["by_campaign.label"]});
        expect_result(dataset, query, json!({"rows": [{"group": [label], "events": 1, "users": 1}]}))
    })
}

/// A date that is no key matches neither of two spellings whose rows differ.
pub fn two_spellings_of_a_date_are_two_keys(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(2026-03-13)@1 C(13.03.2026)@2 C(14/3/2026)@3 C(2026-03-14)@4 C(2026-03-15)@5"])?;
    let keys = ["2026-03-13", "13.03.2026", "14/03/2026", "14/3/2026", "15/03/2026", "15/3/2026"];
    put_labels(dataset, "by_campaign", &Vec::from_iter(keys.into_iter().zip(["a", "b", "c", "d", "e", "e"])))?;
    expect_labels(dataset, &[("2026-03-13", Some("a")), ("13.03.2026", Some("b")), ("14/3/2026", Some("d"))])?;
    expect_labels(dataset, &[("2026-03-14", None), ("2026-03-15", Some("e"))])
}

/// A marker column matches a key with its other spelling, whether or not the put has converted it.
pub fn a_marker_column_matches_both_spellings(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C(120)@1 C(120.0)@2 C(5)@3 C(2.0)@4", "C(01/03/2026)@1 C(2026-03-01)@2 C(2026-01-03)@3"])?;
    let mut check_table = |marker: &str, labels: &[(&str, &str)], expected: &[(&str, Option<&str>)]| {
        let mut table = get_table("by_campaign");
        let column = Property { name: marker.to_owned(), property_type: PropertyType::Unknown };
        Arc::make_mut(&mut table).columns.push(column);
        put_table(dataset, table, labels)?;
        expect_labels(dataset, expected)
    };
    check_table("note", &[("120", "a")], &[("120", Some("a")), ("120.0", None)])?;
    check_table(
        "_key_was_float",
        &[("120", "a"), ("5.0", "b")],
        &[("120", Some("a")), ("120.0", Some("a")), ("5", None)],
    )?;
    check_table("_key_is_float", &[("120", "a"), ("120.0", "b")], &[("120", Some("a")), ("120.0", Some("b"))])?;
    check_table("note", &[("120 ", "a")], &[("120", None)])?;
    check_table("_key_has_spaces", &[("120 ", "a"), (" 5", "b"), ("5", "c")], &[("120", Some("a")), ("5", Some("c"))])?;
    let labels = [("120.0", "a"), ("5.0", "b"), ("5.00", "c"), ("2", "d")];
    check_table("_key_is_float", &labels, &[("120", Some("a")), ("5", None), ("2.0", None)])?;
    check_table("_key_is_dmy", &[("2026-03-01", "a")], &[("01/03/2026", Some("a")), ("2026-01-03", None)])?;
    check_table("_key_is_mdy", &[("01/03/2026", "a")], &[("2026-01-03", Some("a")), ("2026-03-01", None)])
}

/// The events that the user sends afterwards do not bring the row back.
pub fn an_erased_user_leaves_the_audience(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["V@1", "V@1 V@2", "V@1 V@2 V@3 V@4"])?;
    put_labels(dataset, "crm", &[("user0", "a"), ("user1", "a")])?;
    dataset.commit(&create_schema(), CommitKind::Deletion(DeletionFilter::Users(["user0".to_owned()].into())), &[])?;
    load_users(dataset, &["V@1"])?;
    for (field, event_count, user_count) in [("audience", 2, 1), ("not_audience", 5, 2)] {
        let rows = json!([{"group": [], "events": event_count, "users": user_count}]);
        expect_result(dataset, json!({"type": "count", "user_filters": [{field: "crm"}]}), json!({"rows": rows}))?;
    }
    Ok(())
}

/// The filter's other bound is unbounded, not that of the query.
pub fn a_filter_counts_in_its_own_range(dataset: &mut dyn TestDataset) -> Result<()> {
    load_users(dataset, &["C@5 V@10", "P@9 V@10 V@11", "V@9 C@10 V@11 V@12 V@13"])?;
    let start = "2025-06-01T00:00:10Z";
    let filter = json!({"to": start, "any": [{"event": "click"}, {"event": "purchase"}]});
    let query = json!({"type": "count", "from": start, "user_filters": [filter]});
    expect_result(dataset, query, json!({"rows": [{"group": [], "events": 3, "users": 2}]}))
}
