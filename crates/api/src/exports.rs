//! The parameters that restrict an export.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::json;
use userseq_model::{EventSelection, Tile, TileChecksums, format_bounds};
use utoipa::ToSchema;

/// Percent-encoding triples these bytes at most, and common proxies accept URLs of 8 KiB.
const MAX_URL_FILTER_BYTES: usize = 2048;

/// The tiles of one part of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TileList {
    /// For each tile that has events: their number, and an unsigned 64-bit checksum of their ids and values.
    #[schema(value_type = std::collections::BTreeMap<String, Vec<u64>>)]
    pub tiles: TileChecksums,
}

/// Restricts an export to some tiles.
#[derive(Clone, Debug)]
pub struct TileSelection {
    /// Keys of [`TileList::tiles`].
    pub tiles: BTreeSet<Tile>,
}

/// The restrictions of an export that may be too long for its URL.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportBody {
    /// Only these tiles of the `part`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tiles: Option<BTreeSet<Tile>>,
    /// In place of the parameter `events`, with the same text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub events: Option<String>,
    /// In place of the parameter `columns`, with the same text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub columns: Option<String>,
}

/// The events and the columns of an export. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ExportFilter {
    from: Option<String>,
    to: Option<String>,
    events: Option<String>,
    /// The names of the properties, separated by commas.
    pub columns: Option<String>,
    /// Whether to add the column `_generated_id`.
    pub generated_ids: Option<bool>,
}

impl ExportFilter {
    /// Selects the events in `selection`, and the properties `columns` if they are given.
    pub fn new(selection: Option<&EventSelection>, columns: Option<&[String]>) -> Self {
        let [from, to] = selection.map(|selection| format_bounds(selection.range())).unwrap_or_default();
        let events = selection.map(|selection| selection.matcher_json().to_owned());
        Self { from, to, events, columns: columns.map(|columns| columns.join(",")), generated_ids: None }
    }

    /// Selects everything, with the column `_generated_id`.
    pub fn with_generated_ids() -> Self {
        Self { generated_ids: Some(true), ..Self::default() }
    }

    /// Returns the parameters of the URL, and the body if the request needs one, for this filter and `tiles`.
    pub fn split_request(&self, tiles: Option<&TileSelection>) -> (Self, Option<ExportBody>) {
        let mut parameters = self.clone();
        let mut body = tiles.map(|selection| ExportBody { tiles: Some(selection.tiles.clone()), ..Default::default() });
        if self.events.iter().chain(&self.columns).map(String::len).sum::<usize>() > MAX_URL_FILTER_BYTES {
            let body = body.get_or_insert_default();
            (body.events, body.columns) = (parameters.events.take(), parameters.columns.take());
        }
        (parameters, body)
    }

    /// Returns the query that counts the selected events of `snapshot`, or else of the newest one.
    pub fn format_count_query(&self, snapshot: Option<u64>) -> String {
        let (from, to, snapshot) = (json!(self.from), json!(self.to), json!(snapshot));
        let events = self.events.as_deref().unwrap_or("{}");
        format!(
            r#"{{"type": "count", "from": {from}, "to": {to}, "events": {events}, "snapshot": {snapshot}, "timeout": "1h"}}"#
        )
    }
}
