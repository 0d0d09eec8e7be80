//! The formats, and the options that adapt a file to the event model.

use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use jiff::tz::TimeZone;
use userseq_model::{PropertyType, Schema, Timestamp};

use crate::RejectedRows;
use crate::names::{Reserved, is_same_name};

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

/// Which number of a date such as `01/02/2024` is the day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    /// `dmy`: 1 February.
    DayFirst,
    /// `mdy`: January 2.
    MonthFirst,
}

/// The character before the fraction of a number written as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    /// `point`: `1,234.5`.
    Point,
    /// `comma`: `1.234,5`.
    Comma,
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

/// What an unquoted CSV field such as `7.0` is in a `string` property.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloatLabels {
    /// `integer`: the label `7`, which has passed through a float.
    Integer,
    /// `text`: the text `7.0`, such as a version.
    Text,
    /// `verbatim`: like `text`, and also for an id or event type whose column has no id such as `07`.
    Verbatim,
}

/// Gives the variants of an option their names, in both directions.
macro_rules! name_variants {
    ($option:ident, $description:literal, $($variant:ident => $name:literal $(| $alias:literal)?),+) => {
        impl $option {
            /// The text that parses to this value.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)+
                }
            }
        }

        impl FromStr for $option {
            type Err = String;

            fn from_str(name: &str) -> Result<Self, String> {
                match name.to_ascii_lowercase().as_str() {
                    $($name $(| $alias)? => Ok(Self::$variant),)+
                    _ => Err(format!("unknown {} {name:?}: expected {}", $description, [$($name),+].join(" or "))),
                }
            }
        }
    };
}

name_variants!(DateOrder, "date order", DayFirst => "dmy", MonthFirst => "mdy");
name_variants!(DecimalSeparator, "decimal separator", Point => "point" | ".", Comma => "comma" | ",");
name_variants!(Quoting, "quoting", Standard => "standard", Backslash => "backslash", Escaped => "escaped", None => "none");
name_variants!(FloatLabels, "reading of float labels", Integer => "integer", Text => "text", Verbatim => "verbatim");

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
    /// The order of day and month; by default the one that the file's other dates prove.
    pub date_order: Option<DateOrder>,
    /// The decimal separator; by default the one that the file's other numbers prove.
    pub decimal_separator: Option<DecimalSeparator>,
    /// Whether numbers are read as by a release up to 0.3.0, to recognise a body that it stored: a spreadsheet's exponent
    /// or `007` is an integer, `12.750.000` proves no decimal separator, and a float with two shortest spellings has Rust's.
    pub has_legacy_numbers: bool,
    /// The quoting of a CSV file; by default the only one under which its rows are well-formed.
    pub quoting: Option<Quoting>,
    /// The reading of labels such as `7.0`; by default the one that the other values of the column prove.
    pub float_labels: Option<FloatLabels>,
    /// The columns that the input's path gives as `name=value`. An [`Input`](crate::Input) sets them itself.
    pub partition_values: Vec<(String, Option<String>)>,
    /// The names whose directory `name=NULL` is that text. See [`Input::list_null_text_partitions`](crate::Input::list_null_text_partitions).
    pub null_text_partitions: Vec<String>,
    /// Whether only `event_id` itself is the id, so that a similar name is a property even if the header lacks that.
    pub requires_exact_event_id: bool,
    /// The time zone of timestamps that have no offset; by default UTC.
    pub timezone: Option<TimeZone>,
    /// The time range that the load replaces. A row outside it is invalid.
    pub replaced_range: Option<Range<Timestamp>>,
    /// If the rows are those of a table: its key column. It becomes `user_id`, and the other reserved columns constants.
    pub table_key: Option<String>,
    /// The type of the property that `table_key` names. Without one, the keys are read as user ids.
    pub table_key_type: Option<PropertyType>,
    /// Whether only the reserved columns are read.
    pub drops_properties: bool,
    /// Where invalid rows go. By default the first one is an error.
    pub rejected_rows: Option<Arc<RejectedRows>>,
    /// Whether each row of a stream may have another writer, so that it proves nothing about the other rows.
    pub has_independent_rows: bool,
}

impl ReadOptions {
    /// Sets [`Self::requires_exact_event_id`] if `schema` has a property such as `eventId`. Every read does so; an input
    /// that is opened with the result also infers the type and the readings of that column as those of a property.
    pub fn adapt_to_schema(mut self, schema: &Schema) -> Self {
        self.requires_exact_event_id |=
            schema.properties.iter().any(|property| is_same_name(&property.name, Reserved::EventId.name()));
        self
    }
}
