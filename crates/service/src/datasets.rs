//! Finds and describes datasets. The caller must have authorized the access.

use std::sync::Arc;

use userseq_api::Dataset;
use userseq_cluster::Node;
use userseq_model::{ErrorCode, Principal, Result};

/// Returns a dataset after every acknowledged change or, without a quorum, as this node knows it.
pub async fn read_dataset(node: &Node, name: &str) -> Result<Arc<userseq_catalog::Dataset>> {
    match node.refresh_dataset(name).await {
        Err(error) if error.code == ErrorCode::NoQuorum => node.get_dataset(name).await,
        outcome => outcome,
    }
}

/// Like [`read_dataset`], but fails without a quorum if `requires_quorum`.
pub async fn read_dataset_with_quorum(
    node: &Node,
    name: &str,
    requires_quorum: bool,
) -> Result<Arc<userseq_catalog::Dataset>> {
    if requires_quorum { node.refresh_dataset(name).await } else { read_dataset(node, name).await }
}

/// Returns what `principal` sees of `dataset`.
pub fn describe_dataset(node: &Node, principal: &Principal, dataset: &userseq_catalog::Dataset) -> Dataset {
    let time_to_live_seconds = dataset.expiry.time_to_live.map(|duration| duration.as_secs());
    let state = node.catalog().get_state();
    let warning = userseq_cluster::describe_losses(&state, dataset.id);
    let namespace =
        state.resolve_namespace(principal, Some(&dataset.name)).as_ref().unwrap_or(principal).get_namespace();
    let tables = state.list_tables_in(&namespace, dataset.id, state.last_sequence);
    Dataset {
        time_to_live_seconds,
        tables: tables.iter().map(|table| (&**table).into()).collect(),
        warning,
        identity: dataset.identity.clone(),
        identity_warning: state.describe_feed_overlap(dataset, None).filter(|_| principal.row_filter.is_empty()),
        ..Dataset::from_schema(&dataset.name, &dataset.schema)
    }
}
