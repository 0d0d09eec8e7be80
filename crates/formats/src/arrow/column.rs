//! Presents an Arrow array of any type as [`Cell`]s.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Decimal128Type, Int32Type, Int64Type, TimestampMicrosecondType, TimestampNanosecondType, UInt64Type,
};
use arrow_array::{
    Array, ArrayRef, BooleanArray, Decimal128Array, DictionaryArray, Float32Array, Float64Array, Int64Array,
    StringArray, StringViewArray,
};
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::extension::EXTENSION_TYPE_NAME_KEY;
use arrow_schema::{ArrowError, DataType, Field, TimeUnit};
use userseq_model::{Amount, MICROS_PER_DAY, PropertyType, SparseColumn, StoredDecimal};

use super::INT96_ZONE;
use super::panic_guard::run_decoder;
use crate::parse::{Cell, format_float};

/// An array, cast to one of a few representations. Each yields the [`Cell`] variant of the same name.
pub(crate) enum ArrowColumn {
    Null,
    Integer(Int64Array),
    Float(Float64Array),
    /// Trillionths that a `decimal` can hold.
    Decimal(Decimal128Array),
    Boolean(BooleanArray),
    Timestamp(Int64Array),
    LocalTimestamp(Int64Array),
    UnzonedInstant(Int64Array),
    Date(Int64Array),
    String(StringViewArray),
    /// Strings whose dictionary has no nulls.
    Dictionary(DictionaryArray<Int32Type>),
    Number(StringArray),
    /// The result of [`format_narrow_floats`], which yields [`Cell::InexactNumber`] or [`Cell::Number`].
    NarrowFloat(StringArray),
    Nested(StringArray),
}

impl ArrowColumn {
    pub(crate) fn new(field: &Field, array: &ArrayRef) -> Result<Self, String> {
        run_decoder(|| Self::convert(field, array)).map_err(|cause| format!("column {:?}: {cause}", field.name()))
    }

    fn convert(field: &Field, array: &ArrayRef) -> Result<Self, ArrowError> {
        let cast =
            |data_type| cast_with_options(array, &data_type, &CastOptions { safe: false, ..CastOptions::default() });
        let get_integers = || Ok::<_, ArrowError>(cast(DataType::Int64)?.as_primitive::<Int64Type>().clone());
        let get_strings = || Ok::<_, ArrowError>(cast(DataType::Utf8)?.as_string::<i32>().clone());
        // The stored integers or bytes of these extension types are not their values.
        if let Some(name @ ("pandas.period" | "arrow.opaque")) = field.extension_type_name()
            && !array.data_type().is_string()
            && array.logical_null_count() < array.len()
        {
            let message = format!("the type {name} is not supported; convert the column to text, as with astype(str)");
            return Err(ArrowError::CastError(message));
        }
        Ok(match array.data_type() {
            DataType::Null => Self::Null,
            DataType::Boolean => Self::Boolean(array.as_boolean().clone()),
            DataType::UInt64 if array.as_primitive::<UInt64Type>().values().iter().any(|&value| value >> 63 == 1) => {
                Self::Number(get_strings()?)
            }
            data_type if data_type.is_integer() => Self::Integer(get_integers()?),
            DataType::Float64 => Self::Float(array.as_primitive().clone()),
            // A narrow float is read by its shortest spelling: widening would turn 19.99 into 19.989999771.
            DataType::Float16 | DataType::Float32 => {
                Self::NarrowFloat(format_narrow_floats(cast(DataType::Float32)?.as_primitive(), array.data_type()))
            }
            data_type if data_type.is_decimal() => {
                Self::convert_decimals(array).map_or_else(|| get_strings().map(Self::Number), Ok)?
            }
            DataType::Timestamp(unit, Some(zone)) if **zone == *INT96_ZONE => {
                Self::UnzonedInstant(convert_to_microseconds(get_integers()?, *unit))
            }
            DataType::Timestamp(unit, Some(_)) => Self::Timestamp(convert_to_microseconds(get_integers()?, *unit)),
            DataType::Timestamp(unit, None) => Self::LocalTimestamp(convert_to_microseconds(get_integers()?, *unit)),
            DataType::Date32 => Self::Date(get_integers()?.unary(|days| days.saturating_mul(MICROS_PER_DAY))),
            DataType::Date64 => Self::Date(convert_to_microseconds(get_integers()?, TimeUnit::Millisecond)),
            DataType::Dictionary(_, value_type)
                if value_type.is_string() && array.as_any_dictionary().values().null_count() == 0 =>
            {
                Self::Dictionary(cast(get_dictionary_type())?.as_dictionary().clone())
            }
            DataType::Dictionary(_, value_type) => Self::convert(field, &cast((**value_type).clone())?)?,
            DataType::RunEndEncoded(_, values) => Self::convert(field, &cast(values.data_type().clone())?)?,
            DataType::FixedSizeBinary(16)
                if field.metadata().get(EXTENSION_TYPE_NAME_KEY).is_some_and(|name| name == "arrow.uuid") =>
            {
                Self::String((&format_uuids(array)?).into())
            }
            DataType::FixedSizeBinary(_) => Self::String((&format_values(array)?).into()),
            data_type if data_type.is_nested() => Self::Nested(format_values(array)?),
            // Views may repeat one long string, which each row would copy.
            DataType::Utf8View => match array.as_string_view().lengths().map(|length| length as usize).sum() {
                byte_count if byte_count > i32::MAX as usize => {
                    return Err(ArrowError::OffsetOverflowError(byte_count));
                }
                _ => Self::String(array.as_string_view().clone()),
            },
            _ => Self::String((&get_strings()?).into()),
        })
    }

    /// Converts decimals that a property holds exactly: as integers if they have no places.
    fn convert_decimals(array: &ArrayRef) -> Option<Self> {
        let decimals = array.as_primitive_opt::<Decimal128Type>()?;
        if decimals.scale() == 0 {
            return decimals.try_unary(i64::try_from).ok().map(Self::Integer);
        }
        let factor = 10_i128.pow(Amount::PLACE_COUNT.checked_sub(decimals.scale().try_into().ok()?)?);
        let convert = |value: i128| {
            value.checked_mul(factor).filter(|value| StoredDecimal::from_amount(Amount(*value)).is_some())
        };
        decimals.try_unary(|value| convert(value).ok_or(())).ok().map(Self::Decimal)
    }

    /// Calls `visit` for each row of `rows`, until it fails. The loop is compiled once per representation.
    #[inline(always)]
    pub(crate) fn visit_cells<'a, E>(
        &'a self,
        mut rows: impl Iterator<Item = usize>,
        mut visit: impl FnMut(Cell<'a>) -> Result<(), E>,
    ) -> Result<(), E> {
        macro_rules! visit_values {
            ($array:expr, $convert:expr) => {
                for row in rows {
                    if $array.nulls().is_some_and(|validity| validity.is_null(row)) {
                        visit(Cell::Null)?
                    } else {
                        visit($convert($array.value(row)))?
                    }
                }
            };
        }
        match self {
            Self::Null => rows.try_for_each(|_| visit(Cell::Null))?,
            Self::Integer(array) => visit_values!(array, Cell::Integer),
            Self::Float(array) => {
                visit_values!(array, |value: f64| if value.is_nan() { Cell::Null } else { Cell::Float(value) })
            }
            Self::Decimal(array) => visit_values!(array, |value| StoredDecimal::from_amount(Amount(value))
                .map_or(Cell::Null, Cell::Decimal)),
            Self::Boolean(array) => visit_values!(array, Cell::Boolean),
            Self::Timestamp(array) => visit_values!(array, Cell::Timestamp),
            Self::LocalTimestamp(array) => visit_values!(array, Cell::LocalTimestamp),
            Self::UnzonedInstant(array) => visit_values!(array, Cell::UnzonedInstant),
            Self::Date(array) => visit_values!(array, Cell::Date),
            Self::String(array) => visit_values!(array, Cell::String),
            Self::Dictionary(array) => {
                let values = array.values().as_string::<i32>();
                visit_values!(array.keys(), |key| Cell::String(values.value(key as usize)))
            }
            Self::Number(array) => visit_values!(array, Cell::Number),
            Self::NarrowFloat(array) => {
                visit_values!(array, |text: &'a str| if text.contains('+') {
                    Cell::InexactNumber(text)
                } else {
                    Cell::Number(text)
                })
            }
            Self::Nested(array) => visit_values!(array, Cell::Nested),
        }
        Ok(())
    }

    /// Returns the rows that are not null, if they are few. Properties such as revenue are mostly null.
    pub(crate) fn find_sparse_rows(&self) -> Option<Vec<u32>> {
        let validity = match self {
            Self::Null => return Some(Vec::new()),
            Self::Integer(array)
            | Self::Timestamp(array)
            | Self::LocalTimestamp(array)
            | Self::UnzonedInstant(array)
            | Self::Date(array) => array.nulls(),
            Self::Float(array) => array.nulls(),
            Self::Decimal(array) => array.nulls(),
            Self::Boolean(array) => array.nulls(),
            Self::String(array) => array.nulls(),
            Self::Dictionary(array) => array.keys().nulls(),
            Self::Number(array) | Self::NarrowFloat(array) | Self::Nested(array) => array.nulls(),
        }?;
        let is_sparse = SparseColumn::is_worthwhile(validity.len() - validity.null_count(), validity.len());
        is_sparse.then(|| validity.valid_indices().map(|row| row as u32).collect())
    }

    /// Returns the number and the total length of the values of a plain string column, and zeros for any other.
    pub(crate) fn measure_strings(&self) -> (usize, usize) {
        let Self::String(array) = self else { return (0, 0) };
        (array.len() - array.null_count(), array.lengths().map(|length| length as usize).sum())
    }

    pub(crate) fn get_cell(&self, row: usize) -> Cell<'_> {
        self.visit_cells(row..row + 1, Err).err().unwrap_or(Cell::Null)
    }
}

/// The type in which string columns are read and written.
pub(crate) fn get_dictionary_type() -> DataType {
    DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8))
}

/// Returns the property type of a column of `data_type`.
pub(crate) fn infer_property_type(data_type: &DataType) -> PropertyType {
    match data_type {
        DataType::Null => PropertyType::Unknown,
        DataType::Dictionary(_, value_type) => infer_property_type(value_type),
        DataType::RunEndEncoded(_, values) => infer_property_type(values.data_type()),
        DataType::Boolean => PropertyType::Boolean,
        DataType::Decimal32(_, 0)
        | DataType::Decimal64(_, 0)
        | DataType::Decimal128(_, 0)
        | DataType::Decimal256(_, 0) => PropertyType::Integer,
        _ if data_type.is_integer() => PropertyType::Integer,
        _ if data_type.is_numeric() => PropertyType::Decimal,
        _ => PropertyType::String,
    }
}

/// Values that overflow saturate, and are then rejected as out of range.
fn convert_to_microseconds(values: Int64Array, unit: TimeUnit) -> Int64Array {
    match unit {
        TimeUnit::Second => values.unary(|value| value.saturating_mul(1_000_000)),
        TimeUnit::Millisecond => values.unary(|value| value.saturating_mul(1000)),
        TimeUnit::Microsecond => values,
        TimeUnit::Nanosecond => values.unary(|value| value.div_euclid(1000)),
    }
}

/// Returns the timestamps of `array` rounded to microseconds, if one lies between two. [`ArrowColumn`] truncates them.
pub(super) fn round_nanoseconds(array: &ArrayRef) -> Result<Option<ArrayRef>, ArrowError> {
    let cast = |data_type| arrow_cast::cast(array, data_type);
    match array.data_type() {
        DataType::Dictionary(_, value_type) if value_type.is_temporal() => round_nanoseconds(&cast(value_type)?),
        DataType::RunEndEncoded(_, values) if values.data_type().is_temporal() => {
            round_nanoseconds(&cast(values.data_type())?)
        }
        DataType::Timestamp(TimeUnit::Nanosecond, zone) => {
            let times = array.as_primitive::<TimestampNanosecondType>();
            let round = || times.unary::<_, TimestampMicrosecondType>(|time| time.saturating_add(500).div_euclid(1000));
            let has_remainder = times.iter().flatten().any(|time| time % 1000 != 0);
            Ok(has_remainder.then(|| Arc::new(round().with_timezone_opt(zone.clone())) as ArrayRef))
        }
        _ => Ok(None),
    }
}

/// Those too large to be exact integers in `source_type` get a spreadsheet's exponent, which no timestamp may have.
fn format_narrow_floats(array: &Float32Array, source_type: &DataType) -> StringArray {
    const FLOAT16_MANTISSA_DIGITS: u32 = 11;
    let bit_count = if *source_type == DataType::Float16 { FLOAT16_MANTISSA_DIGITS } else { f32::MANTISSA_DIGITS };
    let format_value = |value: f32| match value.abs() < (1 << bit_count) as f32 {
        true => format_float(value),
        false => format!("{value:E}").replace('E', "E+"),
    };
    array.iter().map(|value| value.filter(|value| !value.is_nan()).map(format_value)).collect()
}

/// Formats each value as Arrow displays it: binary values in hexadecimal.
fn format_values(array: &ArrayRef) -> Result<StringArray, ArrowError> {
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::default())?;
    (0..array.len()).map(|row| array.is_valid(row).then(|| formatter.value(row).try_to_string()).transpose()).collect()
}

fn format_uuids(array: &ArrayRef) -> Result<StringArray, ArrowError> {
    let hyphenate = |hex: &str| [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-");
    Ok(format_values(array)?.iter().map(|hex| hex.map(hyphenate)).collect())
}
