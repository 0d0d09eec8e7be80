//! The offsets of streams, and the bodies of loads that the nodes read from object storage.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use userseq_model::{
    DateLabels, DateOrder, DecimalSeparator, FloatLabels, ParseOptions, ParseSettings, TimestampRounding, ZeroPadding,
};
use utoipa::ToSchema;

/// The request header of a live batch that holds an [`userseq_model::OffsetUpdate`] as JSON.
pub const OFFSETS_HEADER: &str = "userseq-offsets";
/// The request header of a live batch that holds [`userseq_model::FileDigests`] as JSON. It serves `userseq ingest`, and is no
/// stable interface.
pub const FILES_HEADER: &str = "userseq-files";

/// How far a dataset has consumed one source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Offsets {
    /// The next offset to read, by partition.
    pub offsets: BTreeMap<u32, u64>,
}

/// How far a dataset has consumed each of its sources.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceList {
    /// The next offset to read, by source and partition.
    pub sources: BTreeMap<String, BTreeMap<u32, u64>>,
}

/// The next offset to read, by source and partition.
pub type OffsetsBySource = BTreeMap<String, BTreeMap<u32, u64>>;

/// An object, or a prefix of objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ObjectLocation {
    /// `s3://BUCKET/KEY`.
    pub url: String,
}

/// The objects at a location.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ObjectList {
    /// The objects, in the order of their keys.
    pub objects: Vec<StoredObject>,
}

/// One version of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoredObject {
    /// `s3://BUCKET/KEY`.
    pub url: String,
    /// Its size.
    pub byte_count: u64,
    /// Its entity tag. A read fails if the object no longer has it.
    pub etag: Option<String>,
}

/// An object and how to read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ObjectInput {
    /// An entry of an [`ObjectList`].
    pub object: StoredObject,
    /// The input options.
    #[serde(default)]
    pub settings: ReadSettings,
    /// Whether the load has other objects. A value that they could decide is then a `conflict` without `load_settings`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_siblings: bool,
    /// The settings that all objects of the load imply. It serves the command line, and is no stable interface.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_settings: Option<ParseSettings>,
}

/// The input options of `userseq load`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReadSettings {
    /// `(from, to)` column names. An empty `to` drops the column.
    pub renames: Vec<(String, String)>,
    /// The columns of which the first that has a value is `user_id`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub user_id_columns: Vec<String>,
    /// The column names of a CSV file that has no header.
    pub header: Option<Vec<String>>,
    /// The type of every event.
    pub event_type: Option<String>,
    /// `dmy` or `mdy`.
    pub date_order: Option<DateOrder>,
    /// `point` or `comma`.
    pub decimal_separator: Option<DecimalSeparator>,
    /// `standard`, `backslash`, `escaped` or `none`.
    pub quoting: Option<String>,
    /// `integer` or `text`.
    pub float_labels: Option<FloatLabels>,
    /// `date` or `text`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date_labels: Option<DateLabels>,
    /// `allow` or `refuse`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zero_padding: Option<ZeroPadding>,
    /// `round` or `truncate`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timestamp_rounding: Option<TimestampRounding>,
    /// The IANA time zone of timestamps that have no offset.
    pub timezone: Option<String>,
    /// The names whose directory `NAME=NULL` is that text instead of null.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub null_text_partitions: Vec<String>,
}

impl ReadSettings {
    /// Returns the options that override the dataset's parse settings.
    pub fn get_parse_options(&self) -> ParseOptions {
        let Self { decimal_separator, date_order, timestamp_rounding, float_labels, date_labels, zero_padding, .. } =
            *self;
        ParseOptions { decimal_separator, date_order, timestamp_rounding, float_labels, date_labels, zero_padding }
    }
}
