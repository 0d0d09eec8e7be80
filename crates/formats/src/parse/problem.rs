//! Everything that can be wrong with a value or a row.

use userseq_model::PropertyType;

/// The cause of a [`RowError`](crate::RowError), which adds the file, row, column and value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Problem {
    #[error("a value is required")]
    Missing,
    #[error("exceeds the limit of {0} bytes")]
    TooLong(usize),
    #[error("expected a value of type {0}")]
    WrongType(PropertyType),
    #[error("outside the range of a decimal, about ±9.2e12")]
    DecimalOutOfRange,
    #[error("the number is ambiguous; pass --decimal-separator point or --decimal-separator comma")]
    AmbiguousNumber,
    #[error("{0}")]
    ContradictedSetting(Box<str>),
    #[error(
        "the column has ids such as 7.0, which may be floats, and ids such as 07, which are text; pass --float-labels integer or verbatim"
    )]
    MixedIds,
    #[error("the other inputs of the load may decide this value; repeat the request with load_settings")]
    NeedsSurvey,
    #[error("every column of --user-id is empty or a placeholder")]
    PlaceholderUserId,
    #[error(
        "a list cannot be loaded unless it has keys and values; flatten it into columns, or drop the column with --rename COLUMN="
    )]
    Nested,
    #[error("expected text or an integer")]
    NotText,
    #[error(
        "an id, label or integer written as a floating-point number may have lost digits; export the column as text"
    )]
    InexactId,
    #[error("a value is required, and this one means null; if it is a name, write it in quotes")]
    NullKey,
    #[error("this is a label that became a float, or text such as a version; pass --float-labels integer or text")]
    AmbiguousFloatLabel,
    #[error(
        "a stream cannot show whether this column has dates or text; pass --date-order dmy or mdy, or --date-labels text"
    )]
    AmbiguousDateLabel,
    #[error(
        "this word is null in a numeric property and text in a string; declare the type with dataset put, and pass --add-columns for any columns that you do not declare"
    )]
    AmbiguousNullWord,
    #[error(
        "this key is text or a number with separators, and the key property has no type yet; declare the type with dataset put"
    )]
    AmbiguousTableKey,
    #[error(
        "a stream cannot show what its quotes and backslashes mean; pass --quoting standard, backslash, escaped or none"
    )]
    AmbiguousQuoting,
    #[error(
        "this looks like a code, which would lose its leading zero or + in a numeric property; load it into a string property with --rename, or, if it is a number, pass --zero-padding allow"
    )]
    NumericCode,
    #[error("a number cannot have a leading zero or +, since zero_padding is refuse")]
    RefusedCode,
    #[error("this is a date and hour, or an epoch number after 2032; write it like 2026-03-02T10:00:00Z")]
    CompactDate,
    #[error("a time in exponent notation has lost digits; format the column as a whole number or a date before saving")]
    InexactTimestamp,
    #[error(
        "a quoted field spans lines that look like rows; pass --quoting none if quotes are ordinary characters, else --quoting standard"
    )]
    QuotedRows,
    #[error("expected the generated id of an export, or an occurrence number from 0 to {}", u32::MAX)]
    NotOccurrence,
    #[error("expected a timestamp, such as 2026-11-01T09:30:00Z, or an epoch number")]
    NotTimestamp,
    #[error("as an epoch number this is before 1980 or after 2100; the value may be cut off")]
    EpochOutOfRange,
    #[error("this looks like a spreadsheet's serial date; format the column as a date and time before saving")]
    SpreadsheetSerial,
    #[error(
        "this looks like a spreadsheet's serial date; format the column as a date before saving, or, if it is none, declare a numeric property with dataset put or pass --date-labels text"
    )]
    SerialDateLabel,
    #[error("outside the years 1 to 9000")]
    TimestampOutOfRange,
    #[error("outside the range that the load replaces")]
    OutsideReplacedRange,
    #[error("the date is ambiguous; pass --date-order dmy or --date-order mdy")]
    AmbiguousDate,
    #[error("not a valid date under the given --date-order")]
    WrongDateOrder,
    #[error("unknown or ambiguous time zone; use Z, an offset such as -05:00, or a name such as America/New_York")]
    UnknownTimezone,
    #[error("this local time is skipped or repeated by a clock change; add an offset such as -05:00")]
    AmbiguousLocalTime,
    #[error("{0}")]
    Column(Box<str>),
    #[error("the row has two values for this column; map or drop one with --rename")]
    RepeatedColumn,
    #[error("not valid UTF-8; save the file as UTF-8")]
    NotUtf8,
    #[error("a quoted field has no closing quote; the file may be truncated, or need --quoting")]
    UnclosedQuote,
    #[error("text follows a closing quote; write a quote inside a quoted field as \"\", or pass --quoting")]
    TextAfterQuote,
    #[error("the row has {found} fields and the header {expected}; it may be cut off")]
    TooFewFields { found: usize, expected: usize },
    #[error("field {0} has no column name in the header; quote values that contain the delimiter")]
    UnnamedField(usize),
    #[error("expected one JSON object per line; convert a JSON array with jq -c '.[]'")]
    NotJsonObject,
    #[error("the string has half of a UTF-16 surrogate pair, as cutting an emoji leaves; remove that escape")]
    UnpairedSurrogate,
    #[error("invalid JSON ({0}); each line must be one complete object")]
    InvalidJson(Box<str>),
}
