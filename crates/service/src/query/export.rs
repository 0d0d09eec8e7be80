//! Reads the stored rows of a snapshot, and pins snapshots for exports in parts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use userseq_catalog::Dataset;
use userseq_cluster::{Export, ExportContent};
use userseq_model::{
    Error, EventSelection, HashRange, Principal, RESERVED_COLUMNS, Result, Schema, Sequence, Timestamp,
};

use super::{ExportPermit, QueryService};
use crate::authorize_filtered_access;

/// The snapshot and the users of an export. The default is all users of the newest snapshot.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExportPart {
    /// The snapshot.
    pub snapshot: Option<Sequence>,
    /// Selects one of `count` disjoint sets of users, counted from 0. It requires `snapshot`.
    pub index: Option<u32>,
    /// See `index`.
    pub count: Option<u32>,
}

/// A request for events. The default selects all.
#[derive(Clone, Debug, Default)]
pub struct ExportRequest {
    /// The snapshot and the users.
    pub part: ExportPart,
    /// Keeps only the first properties, so that all parts have the same columns although properties are added meanwhile.
    pub property_count: Option<usize>,
    /// Keeps only the first renames, likewise. With 0, the columns have their stored names.
    pub rename_count: Option<usize>,
    /// The timestamps of the events.
    pub range: Option<Range<Timestamp>>,
    /// A matcher that the events pass.
    pub matcher_json: Option<String>,
    /// The properties. Names of reserved columns are ignored.
    pub columns: Option<Vec<String>>,
    /// Anything but all events requires a part.
    pub content: ExportContent,
}

/// An export, and the memory that is reserved for it.
pub struct AdmittedExport {
    /// The reader of the rows.
    pub export: Export,
    /// Hold it until `export` is dropped.
    pub permit: ExportPermit,
}

impl QueryService {
    /// Starts to read events. The schema has the columns that `request` selects.
    pub async fn export_events(
        &self,
        principal: &Principal,
        name: &str,
        request: &ExportRequest,
    ) -> Result<(AdmittedExport, Schema)> {
        authorize_filtered_access(&self.node, principal, name).await?;
        let ExportRequest { part, property_count, rename_count, range, matcher_json, columns, content } = request;
        let start = |dataset: Arc<Dataset>| async move {
            let selection =
                (range.is_some() || matcher_json.is_some() || !principal.row_filter.is_empty()).then(|| {
                    let range = range.clone().map_or_else(|| userseq_api::parse_range(None, None), Ok)?;
                    let matcher_json = matcher_json.as_deref().unwrap_or("{}");
                    let matcher_json = principal.row_filter.restrict_matcher_json(matcher_json, &dataset.schema)?;
                    EventSelection::new(range, Some(&matcher_json), &dataset.schema)
                });
            let admitted = self.start_export(name, *part, (selection.transpose()?, content.clone())).await?;
            let mut schema = admitted.export.schema().clone();
            schema.properties.truncate(property_count.unwrap_or(usize::MAX));
            if let Some(columns) = columns {
                schema = select_columns(&schema, columns).map_err(|error| error.with_context("columns"))?;
            }
            schema.renames.truncate(rename_count.unwrap_or(usize::MAX));
            schema.renames.extend(schema.find_escaping_rename());
            Ok((admitted, schema))
        };
        let mut dataset = self.node.get_dataset(name).await?;
        if *property_count > Some(dataset.schema.properties.len()) || *rename_count > Some(dataset.schema.renames.len())
        {
            // The other parts have properties or names that this node has yet to learn of.
            dataset = self.node.refresh_dataset(name).await?;
        }
        self.node.retry_if_schema_changed(dataset, start).await
    }

    /// Starts to read `part` of `dataset`, once the node has the memory.
    pub(super) async fn start_export(
        &self,
        dataset: &str,
        part: ExportPart,
        (selection, content): (Option<EventSelection>, ExportContent),
    ) -> Result<AdmittedExport> {
        let column_count = RESERVED_COLUMNS.len() + self.node.get_dataset(dataset).await?.schema.properties.len();
        let permit = self.exports.admit_export(column_count).await?;
        let export = match (part.snapshot, part.index, part.count) {
            (snapshot, None, None) if matches!(content, ExportContent::Events) => {
                self.node.export_selection(dataset, snapshot, selection).await
            }
            (Some(snapshot), Some(index), Some(count)) if index < count => {
                let range = HashRange::FULL.get_part(index.into(), count.into());
                self.node.export_content(dataset, snapshot, range, (selection, content)).await
            }
            _ => Err(Error::invalid_request("part requires snapshot and a greater part_count, and tiles require part")),
        };
        Ok(AdmittedExport { export: export?, permit })
    }

    /// Keeps `snapshot`, or one with every acknowledged commit, readable by exports for `duration`. Returns its sequence.
    pub async fn create_pin(
        &self,
        principal: &Principal,
        dataset: &str,
        pin_id: u64,
        snapshot: Option<Sequence>,
        duration: Duration,
    ) -> Result<Sequence> {
        authorize_filtered_access(&self.node, principal, dataset).await?;
        self.node.create_pin(dataset, pin_id, snapshot, duration).await
    }

    /// Makes a pin last at least `duration` from now, and returns its snapshot. Zero releases it.
    pub async fn renew_pin(
        &self,
        principal: &Principal,
        dataset: &str,
        pin_id: u64,
        duration: Duration,
    ) -> Result<Sequence> {
        authorize_filtered_access(&self.node, principal, dataset).await?;
        self.node.renew_pin(dataset, pin_id, duration).await
    }
}

fn select_columns(schema: &Schema, columns: &[String]) -> Result<Schema> {
    let mut selected = Schema { properties: Vec::new(), ..schema.clone() };
    for name in
        columns.iter().filter(|name| !RESERVED_COLUMNS.contains(&name.as_str()) || schema.find_property(name).is_some())
    {
        let name = schema.get_stored_name(name);
        selected.add_property(name, schema.require_property(name)?.1)?;
    }
    Ok(selected)
}
