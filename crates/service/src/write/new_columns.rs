//! The columns that a live batch adds to its dataset with its commit.

use std::sync::Arc;

use userseq_catalog::{CatalogError, CatalogState, Dataset, DatasetId, PutDataset};
use userseq_cluster::NewColumns;
use userseq_formats::{BodyBudget, extend_schema};
use userseq_model::{Error, ErrorCode, Property, Result};
use userseq_runtime::JobPriority;

use super::WriteService;
use super::batches::LiveBatch;
use super::definitions::compare_names;

impl WriteService {
    /// Returns `dataset` with the columns of `batch` that it lacks.
    pub(super) async fn infer_extended_dataset(&self, dataset: &Dataset, batch: &LiveBatch) -> Result<Arc<Dataset>> {
        let (mut dataset, format, bytes) = (dataset.clone(), batch.format, batch.bytes.clone());
        let options = batch.request.parse_options;
        let extend = move |budget: &BodyBudget| {
            let inferred = budget.infer_body_schema(bytes, format, &dataset.schema, options)?;
            extend_schema(&mut dataset.schema, &inferred)?;
            Ok(Arc::new(dataset))
        };
        self.run_parser(JobPriority::Feed, extend).await
    }
}

/// Returns what `extended_dataset` adds to `dataset`.
pub(super) fn find_new_columns(dataset: &Dataset, extended_dataset: &Dataset) -> Option<NewColumns> {
    let (dataset_id, properties) =
        (dataset.id, extended_dataset.schema.properties[dataset.schema.properties.len()..].to_vec());
    (!properties.is_empty()).then(|| NewColumns {
        properties: properties.clone(),
        check: Arc::new(move |state| check_properties(state, dataset_id, &properties)),
    })
}

/// Fails unless `state` allows the new `properties`.
fn check_properties(state: &CatalogState, dataset_id: DatasetId, properties: &[Property]) -> Result<()> {
    let dataset = state.get_dataset_by_id(dataset_id)?;
    let definition = PutDataset { name: dataset.name.clone(), properties: properties.to_vec(), event_order: None };
    let extension = compare_names(Some(dataset), definition.into())?;
    if extension.definition.properties != properties {
        let message = format!("dataset {:?} has gained another spelling of a column of the batch", dataset.name);
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    state.clone().apply(&extension).map_err(CatalogError::Rejected)?;
    Ok(())
}
