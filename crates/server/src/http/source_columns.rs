//! Keeps columns of different writes whose names differ only in punctuation out of one property.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use userseq_api::Empty;
use userseq_catalog::{CatalogState, Dataset, LoadId, RecordSourceColumns};
use userseq_formats::is_same_name;
use userseq_model::{Error, ErrorCode, Property, Result};
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{JsonBody, QueryString};
use super::loads::authorize_load;
use super::{Api, ApiState};
use crate::security::Role;

/// Four times the longest property name.
const MAX_COLUMN_NAME_BYTES: usize = 1024;
/// The id of no load, since the catalog allocates ids from 1.
const DRY_RUN_LOAD_ID: LoadId = LoadId(0);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SourceParameters {
    /// The load that has the columns, unless they are those of a live batch.
    load_id: Option<u64>,
    /// Only compares the columns, as those of a new load. It needs the role `read`, and no quorum.
    #[serde(default)]
    dry_run: bool,
}

/// Records which column fills each property, unless another column has.
/// It serves the command line, and is no stable interface.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/source-columns",
    params(SourceParameters),
    request_body = Vec<Vec<String>>,
    responses((status = OK, body = Empty))
)]
pub(super) async fn record_source_columns(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(SourceParameters { load_id, dry_run }): QueryString<SourceParameters>,
    JsonBody(columns): JsonBody<BTreeSet<(String, String)>>,
) -> ApiResult<Json<Empty>> {
    if dry_run {
        let dataset = api.node.get_dataset(access.authorize(Role::Read)?).await?;
        list_new_columns(&api.node.catalog().get_state(), &dataset, Some(DRY_RUN_LOAD_ID), &columns)?;
        return Ok(Json(Empty {}));
    }
    let dataset = match load_id {
        Some(load_id) => authorize_load(&api, &access, load_id).await?,
        None => api.node.refresh_dataset(access.authorize(Role::Write)?).await?,
    };
    check_source_columns(&api, &dataset, load_id.map(LoadId), columns).await?;
    Ok(Json(Empty {}))
}

/// Records the (property, column) names in `columns`. Fails if one of these properties has the values of another column.
/// `load_id` is their load, if they are not live.
pub(super) async fn check_source_columns(
    api: &Api,
    dataset: &Dataset,
    load_id: Option<LoadId>,
    columns: BTreeSet<(String, String)>,
) -> Result<()> {
    let catalog = api.node.catalog();
    let new_columns = compare_source_columns(api, dataset, load_id, &columns).await?;
    if !new_columns.is_empty() {
        catalog.propose(RecordSourceColumns { dataset_id: dataset.id, columns: new_columns, load_id }).await?;
        // A concurrent write may have recorded another column first.
        list_new_columns(&catalog.get_state(), dataset, load_id, &columns)?;
    }
    Ok(())
}

/// Like [`list_new_columns`] for the local state, but fails only by the current one.
pub(super) async fn compare_source_columns(
    api: &Api,
    dataset: &Dataset,
    load_id: Option<LoadId>,
    columns: &BTreeSet<(String, String)>,
) -> Result<Vec<(String, String)>> {
    let catalog = api.node.catalog();
    match list_new_columns(&catalog.get_state(), dataset, load_id, columns) {
        // The local state may have the column of an aborted load.
        Err(_) => list_new_columns(&*catalog.read_linearizable().await?, dataset, load_id, columns),
        new_columns => new_columns,
    }
}

/// Returns a column for each property of `columns` that has no entry for this write in `state`. Fails if a property would
/// have two, unless the column has the property's own name, or may be that of a feed that filled it before the entry.
/// An entry with the property's own name refuses other columns only if it is the first writer.
/// The load that first fills a property cannot have its own name beside another column either.
pub(super) fn list_new_columns(
    state: &CatalogState,
    dataset: &Dataset,
    load_id: Option<LoadId>,
    columns: &BTreeSet<(String, String)>,
) -> Result<Vec<(String, String)>> {
    let (mut new_columns, mut previous) = (Vec::new(), None::<(&String, &String)>);
    for (property, column) in columns {
        let is_same_column = |left: &str, right: &str| {
            is_same_name(left, right)
                || (load_id.is_none() && is_same_name(strip_sdk_prefix(left), strip_sdk_prefix(right)))
        };
        let check_names = |other: &str, column: &str| {
            if is_same_name(other, column) {
                return Ok(());
            }
            Err(Error::invalid_request(format!(
                "the columns {other:?} and {column:?} would both be the property {property:?}; map {column:?} to \
                 that property or to a new one with --rename, or declare a property of its name"
            )))
        };
        let check_name = |other: &str| check_names(other, column);
        let source = state.find_source_column(dataset.id, property);
        if let Some((source, load_id)) = source.zip(load_id)
            && (column.is_empty() || column == property)
            && source.is_first_writer
            && source.is_pending_for_load(load_id)
        {
            check_names(property, &source.name)?;
        }
        if column.is_empty() {
            let is_new = load_id.is_some_and(|load_id| state.lacks_plain_column(dataset.id, property, load_id));
            new_columns.extend(is_new.then(|| (property.clone(), String::new())));
            continue;
        }
        // A live batch can have the messages of several producers. Their order, which `columns` lacks, decides the first column.
        if let Some((_, other)) = previous.replace((property, column)).filter(|previous| previous.0 == property)
            && (load_id.is_some() || state.awaits_first_column(dataset.id, property))
        {
            check_name(other)?;
        }
        let has_plain_column_in_load = |load_id| {
            new_columns.last().is_some_and(|(name, column)| name == property && column.is_empty())
                || state.has_pending_plain_column(dataset.id, property, load_id)
        };
        match source {
            None if load_id.is_some_and(has_plain_column_in_load) => {
                check_name(property)?;
                new_columns.push((property.clone(), property.clone()));
            }
            Some(source) if is_same_column(&source.name, column) => {
                new_columns.extend((!source.covers_write(load_id)).then(|| (property.clone(), source.name.clone())));
            }
            Some(source)
                if column != property
                    && (source.is_first_writer || (load_id.is_some() && source.name != *property)) =>
            {
                check_name(&source.name)?;
            }
            Some(_) => {}
            None if column.len() > MAX_COLUMN_NAME_BYTES => {
                let message = format!(
                    "the column name of property {property:?} exceeds the limit of {MAX_COLUMN_NAME_BYTES} bytes"
                );
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            // The entry of a feed would refuse the files that have always filled the property too.
            None if load_id.is_none() && state.may_have_unrecorded_column(dataset.id, property) => {}
            None if load_id.is_some() || state.is_property_defined(dataset.id, property) => {
                // A feed cannot rename its columns, and its history may have been loaded under plain names.
                if load_id.is_some() && state.has_plain_column(dataset.id, property) {
                    check_name(property)?;
                }
                new_columns.push((property.clone(), column.clone()));
            }
            None => {}
        }
    }
    Ok(new_columns)
}

/// Removes the `$` with which analytics SDKs mark their own keys, such as `$os`. Unlike that of `$ Spent`, it is no unit.
fn strip_sdk_prefix(column: &str) -> &str {
    column.strip_prefix('$').filter(|name| name.starts_with(|first: char| first.is_ascii_lowercase())).unwrap_or(column)
}

/// Fails if one of `new_properties` is named like the source column of a property of `dataset`. That column would fill
/// the new property from then on, which duplicates the events of a file that is loaded again.
pub(super) fn check_new_properties(state: &CatalogState, dataset: &Dataset, new_properties: &[Property]) -> Result<()> {
    for Property { name: property, .. } in &dataset.schema.properties {
        if let Some(column) = state.find_source_column(dataset.id, property)
            && let Some(Property { name, .. }) = new_properties.iter().find(|new| is_same_name(&new.name, &column.name))
        {
            return Err(Error::invalid_request(format!(
                "column {name:?} is the property {property:?} in input with a header such as \"User ID\"; map it with --rename"
            )));
        }
    }
    Ok(())
}
