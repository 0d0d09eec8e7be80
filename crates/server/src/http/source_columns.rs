//! Keeps columns of different writes whose names differ only in punctuation out of one property.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use userseq_api::Empty;
use userseq_catalog::{CatalogState, Dataset, RecordSourceColumns};
use userseq_formats::is_same_name;
use userseq_model::{Error, ErrorCode, Property, Result};

use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::JsonBody;
use super::{Api, ApiState};
use crate::security::Role;

/// Four times the longest property name.
const MAX_COLUMN_NAME_BYTES: usize = 1024;

/// Records which column fills each property, unless another column has.
/// It serves the command line, and is no stable interface.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/source-columns",
    request_body = Vec<Vec<String>>,
    responses((status = OK, body = Empty))
)]
pub(super) async fn record_source_columns(
    State(api): ApiState,
    access: DatasetAccess,
    JsonBody(columns): JsonBody<BTreeSet<(String, String)>>,
) -> ApiResult<Json<Empty>> {
    let dataset = api.node.refresh_dataset(access.authorize(Role::Write)?).await?;
    check_source_columns(&api, &dataset, columns).await?;
    Ok(Json(Empty {}))
}

/// Records the (property, column) names in `columns`. Fails if one of these properties has the values of another column.
pub(super) async fn check_source_columns(
    api: &Api,
    dataset: &Dataset,
    columns: BTreeSet<(String, String)>,
) -> Result<()> {
    let catalog = api.node.catalog();
    let new_columns = list_new_columns(&catalog.get_state(), dataset, &columns)?;
    if !new_columns.is_empty() {
        catalog.propose(RecordSourceColumns { dataset_id: dataset.id, columns: new_columns }).await?;
        // A concurrent write may have recorded another column first.
        list_new_columns(&catalog.get_state(), dataset, &columns)?;
    }
    Ok(())
}

/// Returns a column for each property of `columns` that has none in `state`. Fails if a property would have two.
fn list_new_columns(
    state: &CatalogState,
    dataset: &Dataset,
    columns: &BTreeSet<(String, String)>,
) -> Result<Vec<(String, String)>> {
    let mut new_columns = Vec::<(String, String)>::new();
    for (property, column) in columns {
        let new_column = new_columns.last().filter(|last| last.0 == *property).map(|last| last.1.as_str());
        match state.find_source_column(dataset.id, property).or(new_column) {
            Some(other) if is_same_name(other, column) => {}
            Some(other) => {
                return Err(Error::invalid_request(format!(
                    "the columns {other:?} and {column:?} would both be the property {property:?}; map {column:?} to \
                     that property or to a new one with --rename, or declare a property of its name"
                )));
            }
            None if column.len() > MAX_COLUMN_NAME_BYTES => {
                let message = format!(
                    "the column name of property {property:?} exceeds the limit of {MAX_COLUMN_NAME_BYTES} bytes"
                );
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            None if state.is_property_defined(dataset.id, property) => {
                new_columns.push((property.clone(), column.clone()));
            }
            None => {}
        }
    }
    Ok(new_columns)
}

/// Fails if one of `new_properties` is named like the source column of a property of `dataset`. That column would fill
/// the new property from then on, which duplicates the events of a file that is loaded again.
pub(super) fn check_new_properties(state: &CatalogState, dataset: &Dataset, new_properties: &[Property]) -> Result<()> {
    for Property { name: property, .. } in &dataset.schema.properties {
        if let Some(column) = state.find_source_column(dataset.id, property)
            && let Some(Property { name, .. }) = new_properties.iter().find(|new| is_same_name(&new.name, column))
        {
            return Err(Error::invalid_request(format!(
                "column {name:?} is the property {property:?} in input with a header such as \"User ID\"; map it with --rename"
            )));
        }
    }
    Ok(())
}
