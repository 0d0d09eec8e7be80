//! The formats, and the options that adapt a file to the event model.

use std::collections::BTreeMap;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use jiff::tz::TimeZone;
use parking_lot::Mutex;
use userseq_model::{
    DateLabels, FloatLabels, ParseOptions, ParseSettings, PropertyType, Schema, Timestamp, is_same_name,
};

use crate::names::{Reserved, is_within};
use crate::{Error, RejectedRows, find_table_key_type};

/// A file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Apache Parquet.
    Parquet,
    /// The Apache Arrow IPC stream format.
    Arrow,
    /// Delimited text.
    Csv,
    /// One JSON object per line.
    Ndjson,
}

impl Format {
    /// Every format.
    pub const ALL: [Self; 4] = [Self::Parquet, Self::Arrow, Self::Csv, Self::Ndjson];

    /// Returns the format of a `Content-Type` header, ignoring parameters such as `charset`.
    pub fn from_content_type(content_type: &str) -> Option<Self> {
        let media_type = content_type.split(';').next()?.trim();
        Self::ALL.into_iter().find(|format| format.content_type().eq_ignore_ascii_case(media_type))
    }

    /// Returns the binary format with which `bytes` start, if any.
    pub(crate) fn from_magic(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [b'P', b'A', b'R', b'1', ..] => Some(Self::Parquet),
            [0xff, 0xff, 0xff, 0xff, ..] | [b'A', b'R', b'R', b'O', b'W', b'1', ..] => Some(Self::Arrow),
            _ => None,
        }
    }

    /// The media type.
    pub fn content_type(self) -> &'static str {
        match self {
            Self::Parquet => "application/vnd.apache.parquet",
            Self::Arrow => "application/vnd.apache.arrow.stream",
            Self::Csv => "text/csv",
            Self::Ndjson => "application/x-ndjson",
        }
    }

    /// The usual file extension, without a dot.
    pub fn extension(self) -> &'static str {
        match self {
            Self::Parquet => "parquet",
            Self::Arrow => "arrow",
            Self::Csv => "csv",
            Self::Ndjson => "ndjson",
        }
    }
}

impl FromStr for Format {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name.to_ascii_lowercase().as_str() {
            "parquet" => Ok(Self::Parquet),
            "arrow" | "arrows" => Ok(Self::Arrow),
            "csv" | "tsv" => Ok(Self::Csv),
            "ndjson" | "jsonl" | "json" => Ok(Self::Ndjson),
            _ => Err(format!("unknown format {name:?}: expected parquet, arrow, csv or ndjson")),
        }
    }
}

/// How a CSV file writes values that contain its delimiter, a line end or a quote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quoting {
    /// `standard`: in quotes, with each quote doubled, as in RFC 4180.
    Standard,
    /// `backslash`: in quotes, with `\"` and `\\`, as Spark and MySQL do.
    Backslash,
    /// `escaped`: without quotes, with `\t`, `\n` and `\\`, as in the text formats of ClickHouse, PostgreSQL and MySQL.
    Escaped,
    /// `none`: quotes and backslashes are ordinary characters.
    None,
}

impl Quoting {
    /// The text that parses to this value.
    pub fn name(self) -> &'static str {
        match self {
            Self::Standard => "standard",
            Self::Backslash => "backslash",
            Self::Escaped => "escaped",
            Self::None => "none",
        }
    }
}

impl FromStr for Quoting {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let all = [Self::Standard, Self::Backslash, Self::Escaped, Self::None];
        let quoting = all.into_iter().find(|quoting| quoting.name().eq_ignore_ascii_case(name));
        quoting.ok_or_else(|| format!("unknown quoting {name:?}: expected {}", all.map(Self::name).join(" or ")))
    }
}

/// How to read an input. The default suits any file that is not ambiguous.
#[derive(Clone, Debug, Default)]
pub struct ReadOptions {
    /// `(from, to)` column names. An empty `to` drops the column.
    pub renames: Vec<(String, String)>,
    /// If not empty: the columns of which the first that has a value in a row is its `user_id`.
    pub user_id_columns: Vec<String>,
    /// The column names of a CSV file that has no header.
    pub header: Option<Vec<String>>,
    /// The type of every event of a file that has no `event_type` column.
    pub event_type: Option<String>,
    /// The values that override the dataset's settings.
    pub parsing: ParseOptions,
    /// The quoting of a CSV file; by default the only one under which its rows are well-formed.
    pub quoting: Option<Quoting>,
    /// The columns that the input's path gives as `name=value`. An [`Input`](crate::Input) sets them itself.
    pub partition_values: Vec<(String, Option<String>)>,
    /// The names whose directory `name=NULL` is that text. See [`Input::list_null_text_partitions`](crate::Input::list_null_text_partitions).
    pub null_text_partitions: Vec<String>,
    /// The dataset's properties that are named like a reserved column. See [`Self::adapt_to_schema`].
    pub shadowing_properties: Vec<String>,
    /// The time zone of timestamps that have no offset; by default UTC.
    pub timezone: Option<TimeZone>,
    /// The time range that the load replaces. A row outside it is invalid.
    pub replaced_range: Option<Range<Timestamp>>,
    /// If the rows are those of a table: its key column. It becomes `user_id`, and the other reserved columns constants.
    /// If it is empty, there is no such column, and the caller must give the rows their keys.
    pub table_key: Option<String>,
    /// The type of the property that `table_key` names. Without one, the keys are read as user ids.
    pub table_key_type: Option<PropertyType>,
    /// The parse settings of the dataset that the table belongs to.
    pub table_defaults: ParseSettings,
    /// Whether only the reserved columns are read.
    pub drops_properties: bool,
    /// Where invalid rows go. By default the first one is an error.
    pub rejected_rows: Option<Arc<RejectedRows>>,
    /// Those of [`Self::list_named_columns`] that no stream has had so far. `None` before the first column.
    pub absent_stream_columns: Arc<Mutex<Option<Vec<String>>>>,
    /// The columns of a standalone table in which a timestamp was spelled as a date, each with the zone of that midnight.
    pub midnight_zones: Arc<Mutex<BTreeMap<String, TimeZone>>>,
}

impl ReadOptions {
    /// Makes a column such as `eventId` a property if `schema` has that property. Every read does so; an input that is
    /// opened with the result also infers the type and the settings of that column as those of a property.
    pub fn adapt_to_schema(self, schema: &Schema) -> Self {
        self.add_shadowing_properties(schema.properties.iter().map(|property| &property.name))
    }

    /// Reads the rows as those of a table with the key column `key`, in a dataset of `schema`.
    pub fn adapt_to_table(self, key: &str, schema: &Schema) -> Self {
        let (table_key_type, mut table_defaults) = (find_table_key_type(schema, key), *schema.parsing.clone());
        let (ParseSettings { float_labels, date_labels, .. }, stored_name) =
            (&mut table_defaults, schema.get_stored_name(key));
        float_labels.extend(float_labels.get(stored_name).map(|setting| (key.to_owned(), *setting)));
        date_labels.extend(date_labels.get(stored_name).map(|setting| (key.to_owned(), *setting)));
        Self { table_key: Some(key.to_owned()), table_key_type, table_defaults, ..self }
    }

    /// Returns the settings under which the dataset converts values of a table's key, as those of `user_id`.
    pub(crate) fn get_key_settings(&self) -> ParseSettings {
        let (mut settings, column) = (ParseSettings::default(), Reserved::UserId.name());
        if let Some(key) = &self.table_key {
            // Marker columns make a lookup table's keys match the values that keep their text. A user table has none.
            let float_labels =
                self.table_defaults.float_labels.get(key).filter(|it| **it == FloatLabels::Integer || key == column);
            settings.float_labels.extend(float_labels.map(|it| (column.to_owned(), *it)));
            let date_labels = self.table_defaults.date_labels.get(key).filter(|it| **it == DateLabels::Date);
            settings.date_labels.extend(date_labels.map(|it| (column.to_owned(), *it)));
        }
        settings
    }

    pub(crate) fn add_shadowing_properties<'a>(mut self, properties: impl Iterator<Item = &'a String>) -> Self {
        let is_shadowing = |name: &&String| Reserved::find_similar(name).is_some_and(|it| it.name() != *name);
        self.shadowing_properties.extend(properties.filter(is_shadowing).cloned());
        self
    }

    /// Returns the columns that the options name. Some input of a write must have each.
    pub fn list_named_columns(&self) -> Vec<String> {
        self.user_id_columns.iter().chain(self.renames.iter().map(|(from, _)| from)).cloned().collect()
    }

    /// Records that `column` has a midnight whose type has no zone. It is in [`Self::timezone`] if `is_local`, or else in UTC.
    pub(crate) fn record_midnight(&self, column: &str, is_local: bool) {
        if self.table_key.as_deref() == Some("") {
            let zone = self.timezone.clone().filter(|_| is_local).unwrap_or(TimeZone::UTC);
            self.midnight_zones.lock().insert(column.to_owned(), zone);
        }
    }

    /// Records that a stream has `column`.
    pub(crate) fn add_stream_column(&self, column: &str) {
        let mut absent_columns = self.absent_stream_columns.lock();
        let absent_columns = absent_columns.get_or_insert_with(|| self.list_named_columns());
        absent_columns.retain(|name| !is_same_name(column, name) && !is_within(column, name));
    }

    /// Fails if the streams, which errors call `input`, have had rows, but so far none with a column that the options name.
    pub fn check_stream_columns(&self, input: &str) -> crate::Result<()> {
        self.check_absent_columns(input, self.absent_stream_columns.lock().as_deref().unwrap_or_default())
    }

    /// Fails if there are `absent_columns`, which are those of [`Self::list_named_columns`] that `input` lacks.
    pub fn check_absent_columns(&self, input: &str, absent_columns: &[String]) -> crate::Result<()> {
        let Some(column) = absent_columns.first() else { return Ok(()) };
        let option = if self.user_id_columns.contains(column) { "--user-id" } else { "--rename" };
        Err(Error::from_input(input, format!("no column {column:?}, which {option} names")))
    }
}
