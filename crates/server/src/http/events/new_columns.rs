//! The columns that a live batch adds to its dataset with its commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use userseq_catalog::{CatalogError, CatalogState, Dataset, PutDataset};
use userseq_cluster::NewColumns;
use userseq_formats::{add_new_properties, is_same_name};
use userseq_model::{Error, ErrorCode, EventBatch, Property, Result};
use userseq_runtime::JobPriority;

use super::{Api, LiveBatch, compare_names};
use crate::http::source_columns::{compare_source_columns, list_new_columns};

/// Returns `dataset` with the columns of `batch` that it lacks.
pub(super) async fn infer_extended_dataset(api: &Api, dataset: &Dataset, batch: &LiveBatch) -> Result<Arc<Dataset>> {
    let (mut dataset, format, bytes) = (dataset.clone(), batch.format, batch.bytes.clone());
    let slot = Arc::clone(&api.parser_slots).acquire_owned().await;
    let budget = api.decoded_bodies.clone();
    let extend = move || {
        let _slot = slot;
        let inferred = budget.infer_body_schema(bytes, format, &dataset.schema)?;
        add_new_properties(&mut dataset.schema, &inferred.properties)?;
        Ok(Arc::new(dataset))
    };
    api.environment.run_blocking_at(JobPriority::Feed, extend).await
}

/// Returns what `extended_dataset`, with which `batches` were parsed, adds to `dataset`, and the source columns that
/// their commit records. Fails if they would merge two columns in one property.
pub(super) async fn find_new_columns(
    api: &Api,
    dataset: &Arc<Dataset>,
    extended_dataset: &Dataset,
    batches: &[EventBatch],
) -> Result<Option<NewColumns>> {
    let properties = extended_dataset.schema.properties[dataset.schema.properties.len()..].to_vec();
    let columns = EventBatch::list_source_columns(batches);
    if compare_source_columns(api, dataset, None, &columns).await?.is_empty() && properties.is_empty() {
        return Ok(None);
    }
    let dataset = Arc::clone(dataset);
    Ok(Some(NewColumns {
        properties: properties.clone(),
        check: Arc::new(move |state| check_columns(state, &dataset, &properties, &columns)),
    }))
}

/// Fails unless `state` allows the new `properties` and the source `columns` of a batch that was parsed for
/// `parsed_dataset`. Returns the source columns to record.
fn check_columns(
    state: &CatalogState,
    parsed_dataset: &Dataset,
    properties: &[Property],
    columns: &BTreeSet<(String, String)>,
) -> Result<Vec<(String, String)>> {
    let dataset = state.get_dataset_by_id(parsed_dataset.id)?;
    let definition = PutDataset { name: dataset.name.clone(), properties: properties.to_vec(), event_order: None };
    let extension = compare_names(state, Some(dataset), definition)?;
    let takes_column = |other: &Property| {
        columns.iter().any(|(property, column)| {
            other.name != *property && !column.is_empty() && is_same_name(&other.name, column)
        })
    };
    let mut later_properties = dataset.schema.properties.iter().skip(parsed_dataset.schema.properties.len());
    if extension.definition.properties != properties || later_properties.any(takes_column) {
        let message = format!("dataset {:?} has gained another spelling of a column of the batch", dataset.name);
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    let mut extended_state = state.clone();
    extended_state.apply(&extension).map_err(CatalogError::Rejected)?;
    let mut new_columns = list_new_columns(&extended_state, dataset, None, columns)?;
    new_columns.dedup_by(|(property, _), (previous, _)| property == previous);
    Ok(new_columns)
}
