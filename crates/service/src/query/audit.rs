//! Writes queries to the audit log, without the user that they name.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde_json::value::RawValue;
use userseq_cluster::Node;
use userseq_model::query::Scope;
use userseq_model::{Principal, Query, Result, create_table_name_filter};

use crate::AUDIT_TARGET;

const MAX_LOGGED_QUERY_BYTES: usize = 4096;

/// Writes the text of a query to the audit log. `id` is that by which it can be cancelled.
fn audit_query(caller: &str, dataset: &str, id: Option<&str>, query_json: &str) {
    audit_statement(caller, dataset, id, &redact_user_id(query_json));
}

/// Like [`audit_query`], for a `text` that names no user.
pub(super) fn audit_statement(caller: &str, dataset: &str, id: Option<&str>, text: &str) {
    let query = &text[..text.floor_char_boundary(MAX_LOGGED_QUERY_BYTES)];
    tracing::info!(target: AUDIT_TARGET, caller, dataset, id, query);
}

/// Writes a query to the audit log, and awaits `execution`. The text of an invalid query is omitted, since any part of it
/// may be a user id.
pub(crate) async fn run_audited_query<T>(
    node: &Node,
    (principal, dataset, id): (&Principal, &str, Option<&str>),
    query_json: &str,
    execution: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (state, now) = (node.catalog().get_state(), Some(node.get_corrected_time()));
    let dataset_name = dataset.to_owned();
    let (caller, namespace) = (principal.name.as_str(), principal.get_namespace());
    let parse_query = move |text: &str| {
        let dataset = state.get_dataset(&dataset_name)?;
        let tables =
            state.select_tables_in(&namespace, dataset.id, state.last_sequence, create_table_name_filter(text));
        Query::parse_in_scope(text, Scope { schema: &dataset.schema, tables: &tables, now }).map(drop)
    };
    if node.run_query_parser(query_json, parse_query).await?.is_ok() {
        audit_query(caller, dataset, id, query_json);
        return execution.await;
    }
    tracing::info!(target: AUDIT_TARGET, caller, dataset, id, query = "(invalid query)");
    // It may be valid in a newer state of the catalog, or with the tables of its snapshot.
    execution.await.inspect(|_| audit_query(caller, dataset, id, query_json))
}

/// Returns `query_json` without the user that it names, whom an erasure could not remove from a log.
fn redact_user_id(query_json: &str) -> Cow<'_, str> {
    let Ok(mut fields) = serde_json::from_str::<BTreeMap<String, &RawValue>>(query_json) else {
        return "(invalid JSON)".into();
    };
    let redacted_json = fields.remove("user_id").and_then(|_| serde_json::to_string(&fields).ok());
    redacted_json.map_or(query_json.into(), Cow::Owned)
}
