//! Cases of tables, audiences and the options that select users.

use anyhow::Result;
use serde_json::json;
use userseq_model::{DeletionFilter, Value};
use userseq_reference::{CommitKind, TableContent};

use super::{create_schema, expect_result, load_users};
use crate::TestDataset;
use crate::tables::get_table;

/// Puts the table `name` with the `label` of each key.
fn put_labels(dataset: &mut dyn TestDataset, name: &str, labels: &[(&str, &str)]) -> Result<()> {
    let rows = labels.iter().map(|(key, label)| (key.to_string(), [("label".to_owned(), Value::from(*label))].into()));
    let content = TableContent { table: get_table(name), rows: rows.collect() };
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
