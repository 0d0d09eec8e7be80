//! The bodies of bulk loads.

use std::ops::Range;

use indexmap::IndexMap;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use userseq_model::ParseSettings;
use userseq_model::{
    BoundRounding, ConflictPolicy, Error, PropertyType, TimeBound, Timestamp, build_range, format_timestamp,
};
use utoipa::ToSchema;

use super::{DatasetDefinition, TableDefinition};

/// Begins a bulk load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoadRequest {
    /// Creates the dataset if it is missing. Aborting the load then drops it, unless something else has used it. An
    /// existing dataset gets the properties with the commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dataset: Option<DatasetDefinition>,
    /// The column names of the slices. With it, the properties of `dataset` are named like those columns, and the node
    /// chooses the property of each.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub header: Option<Vec<String>>,
    /// A checksum of the input. Repeating the idempotency key with another one does not return the first load.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<u64>,
    /// Makes the commit delete the events that this range has now. All rows must lie in it. It needs the role `admin`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replace: Option<TimeRange>,
    /// An open load with the same `replace`, which this one discards. The commit deletes the events that the range had
    /// when that load began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_load_id: Option<u64>,
    /// Drops a row whose event is stored, as a live batch does, and counts it in `replaced_count`. It excludes `replace`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_stored_events: bool,
    /// Makes the rows those of this table of the dataset, which the commit creates or replaces. It excludes the other fields
    /// but `fingerprint`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<TableDefinition>,
}

/// A time range. Each bound is in RFC 3339, or a date in UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TimeRange {
    /// The first instant.
    pub from: String,
    /// The first instant after the range.
    pub to: String,
}

impl From<&Range<Timestamp>> for TimeRange {
    fn from(range: &Range<Timestamp>) -> Self {
        Self { from: format_timestamp(range.start), to: format_timestamp(range.end) }
    }
}

/// Parses the fields `from` and `to` of a request. Each is in RFC 3339 or a date in UTC, and unbounded if absent.
/// A bound between two microseconds is an error.
pub fn parse_range(from: Option<&str>, to: Option<&str>) -> Result<Range<Timestamp>, Error> {
    parse_rounded_range(from, to, BoundRounding::Refuse)
}

/// Like [`parse_range`], with `rounding` for a bound between two microseconds.
pub fn parse_rounded_range(
    from: Option<&str>,
    to: Option<&str>,
    rounding: BoundRounding,
) -> Result<Range<Timestamp>, Error> {
    let parse = |name, text: Option<&str>| {
        let bound = text.map(|text| TimeBound::parse(text, &TimeZone::UTC)?.round(rounding));
        bound.transpose().map_err(|error| error.with_context(name))
    };
    build_range(parse("from", from)?, parse("to", to)?)
}

/// A bulk load. Beginning it again with the same idempotency key reports its progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Load {
    /// The id in URLs.
    pub load_id: u64,
    /// The parts that need not be sent again.
    pub finished_parts: Vec<u32>,
    /// The attempt that supplied each of `finished_parts`.
    pub finished_attempts: Vec<u64>,
    /// The acknowledgement, if the load is already committed.
    pub committed: Option<LoadCommit>,
    /// The properties that the commit adds to the dataset or widens. Slices are read with these types.
    #[serde(default, skip_serializing_if = "IndexMap::is_empty")]
    #[schema(value_type = std::collections::BTreeMap<String, PropertyType>)]
    pub properties: IndexMap<String, PropertyType>,
    /// The parse settings that the commit stores. Slices are read with them.
    #[serde(default, skip_serializing_if = "ParseSettings::is_empty")]
    pub parsing: ParseSettings,
    /// The snapshot whose events the commit deletes, if the load replaces a time range.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_snapshot: Option<u64>,
    /// That range.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replace: Option<TimeRange>,
}

/// How a bulk load is committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitOptions {
    /// The load advances the dataset's `complete_until` to exactly this time, whatever its rows.
    pub complete_until: Option<Timestamp>,
    /// What happens if many rows conflict.
    pub on_conflict: ConflictPolicy,
    /// Whether the rows are those of a dataset that had lost events. Every answer then has a warning.
    pub is_incomplete: bool,
    /// Whether a file that was loaded before may now give other users, timestamps or event types.
    pub allows_reread: bool,
}

impl From<ConflictPolicy> for CommitOptions {
    fn from(on_conflict: ConflictPolicy) -> Self {
        Self { on_conflict, ..Self::default() }
    }
}

/// The acknowledgement of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadCommit {
    /// The position of the commit. Pass it as `min_snapshot` to read the commit.
    pub sequence: u64,
    /// The number of rows received, duplicates included.
    pub event_count: u64,
    /// What became of them, unless an earlier release committed the load.
    #[serde(flatten)]
    pub counts: Option<LoadCounts>,
}

/// What became of the rows of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadCounts {
    /// The events that the dataset did not have.
    pub inserted_count: u64,
    /// The events that replaced one of the same identity in the dataset.
    pub replaced_count: u64,
    /// The rows that were skipped because an earlier row of the load has their identity and their values.
    pub duplicate_count: u64,
    /// The rows that were dropped because an earlier row of the load has their identity and other values.
    pub conflict_count: u64,
    /// Names two such rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conflict: Option<String>,
}

/// The bulk loads of a dataset that are running, or were committed in the last day.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadList {
    /// The loads, oldest first.
    pub loads: Vec<LoadSummary>,
}

/// The progress of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadSummary {
    /// The id in URLs.
    pub load_id: u64,
    /// `open`, `committing` or `committed`.
    pub state: String,
    /// The number of finished parts.
    pub part_count: u64,
    /// The number of rows in those parts.
    pub event_count: u64,
    /// The position of the commit, once there is one.
    pub sequence: Option<u64>,
}

/// The position of a slice in a bulk load. The input order is by `part`, then `slice_index`, then row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SliceAddress {
    /// The number of the part.
    pub part: u32,
    /// Drawn at random each time a loader starts the part, so that two runs never mix their slices.
    pub attempt: u64,
    /// The index of the slice within the attempt, from 0.
    pub slice_index: u32,
}

/// The acknowledgement of a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StagedSlice {
    /// The number of rows in the slice.
    pub event_count: u64,
    /// The separator under which numbers that are written as text were read, if a value depends on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decimal_separator: Option<userseq_model::DecimalSeparator>,
}

/// Declares that an attempt has staged all the slices of its part. The first finished attempt of a part counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishedPart {
    /// The attempt that staged the slices.
    pub attempt: u64,
    /// The number of slices.
    pub slice_count: u32,
    /// The number of rows in all of them.
    pub event_count: u64,
}
