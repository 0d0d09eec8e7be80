//! Decodes the parameters of the extended protocol. A binary value becomes the text that a client could have sent instead.

use std::fmt::Write;

use bytes::{Buf, Bytes};
use jiff::Span;
use jiff::civil::DateTime;
use pgwire::api::Type;
use pgwire::api::results::FieldFormat;
use postgres_types::{FromSql, Kind};
use userseq_model::{Error, Result};
use userseq_sql::Parameter;

type DecodingResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

const POSTGRES_EPOCH: DateTime = DateTime::constant(2000, 1, 1, 0, 0, 0, 0);
/// A few bytes could otherwise stand for 131,072 digits.
const MAX_NUMERIC_DIGIT_COUNT: i32 = 160;

/// Returns the SQL type of a parameter, unless it is like a quoted constant.
fn find_type_name(value_type: &Type) -> Option<String> {
    let name = match *value_type {
        Type::BOOL => "boolean",
        // Drivers choose the narrowest integer type for a value, in which arithmetic would overflow.
        Type::INT2 | Type::INT4 | Type::INT8 | Type::OID => "bigint",
        Type::FLOAT4 => "real",
        Type::FLOAT8 => "float8",
        Type::NUMERIC | Type::DATE | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::INTERVAL => {
            value_type.name()
        }
        _ => {
            let Kind::Array(item_type) = value_type.kind() else { return None };
            return Some(format!("{}[]", find_type_name(item_type).as_deref().unwrap_or("text")));
        }
    };
    Some(name.to_owned())
}

/// Returns a null of the type that a client has declared, with which a statement can be described.
pub(crate) fn create_placeholder(declared_type: Option<&Type>) -> Parameter {
    let is_text = matches!(declared_type, Some(&Type::TEXT | &Type::VARCHAR));
    let type_name = declared_type.and_then(find_type_name).or(is_text.then(|| "text".to_owned()));
    type_name.map_or(Parameter::Unbound, |type_name| Parameter::Typed(None, type_name))
}

/// Decodes the parameter `$number`.
pub(crate) fn decode_parameter(
    number: usize,
    bytes: Option<&Bytes>,
    value_type: &Type,
    format: FieldFormat,
) -> Result<Parameter> {
    let text = bytes.map(|bytes| match format {
        FieldFormat::Text if *value_type == Type::INTERVAL => Ok(spell_out_time(str::from_utf8(bytes)?)),
        FieldFormat::Text => Ok(str::from_utf8(bytes)?.to_owned()),
        FieldFormat::Binary => decode_binary(value_type, bytes),
    });
    let text = text.transpose().map_err(|error| {
        Error::invalid_request(format!("parameter ${number} is no valid {}: {error}", value_type.name()))
    })?;
    Ok(match (value_type, text) {
        (&Type::NUMERIC, Some(text)) => Parameter::from_numeric(text),
        (&Type::BYTEA, Some(text)) if text.starts_with("\\x") => Parameter::Hexadecimal(text[2..].to_owned()),
        (_, text) => match find_type_name(value_type) {
            Some(type_name) => Parameter::Typed(text, type_name),
            None => Parameter::Untyped(text),
        },
    })
}

/// Gives units to the time in an interval such as `3 days -04:05:06.5`, without which SQL cannot read it here.
fn spell_out_time(interval: &str) -> String {
    let convert_word = |word: &str| match Vec::from_iter(word.splitn(4, ':'))[..] {
        [hours, minutes, seconds] => {
            let sign = if hours.starts_with('-') { "-" } else { "" };
            format!("{} hours {sign}{minutes} minutes {sign}{seconds} seconds", hours.trim_start_matches('+'))
        }
        _ => word.to_owned(),
    };
    interval
        .rsplit_once(' ')
        .map_or_else(|| convert_word(interval), |(rest, word)| format!("{rest} {}", convert_word(word)))
}

/// The text of an item of an array.
struct Item(String);

impl FromSql<'_> for Item {
    fn from_sql(item_type: &Type, bytes: &[u8]) -> DecodingResult<Self> {
        decode_binary(item_type, bytes).map(Self)
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

fn decode_binary(value_type: &Type, mut bytes: &[u8]) -> DecodingResult<String> {
    let read_time = || -> DecodingResult<_> {
        Ok(POSTGRES_EPOCH.checked_add(Span::new().try_microseconds(i64::from_sql(value_type, bytes)?)?)?)
    };
    Ok(match *value_type {
        Type::BOOL => bool::from_sql(value_type, bytes)?.to_string(),
        Type::INT2 => i16::from_sql(value_type, bytes)?.to_string(),
        Type::INT4 => i32::from_sql(value_type, bytes)?.to_string(),
        Type::INT8 => i64::from_sql(value_type, bytes)?.to_string(),
        Type::OID => u32::from_sql(value_type, bytes)?.to_string(),
        Type::FLOAT4 => format!("{:?}", f32::from_sql(value_type, bytes)?),
        Type::FLOAT8 => format!("{:?}", f64::from_sql(value_type, bytes)?),
        Type::NUMERIC => decode_numeric(bytes)?,
        Type::DATE => {
            POSTGRES_EPOCH.date().checked_add(Span::new().try_days(i32::from_sql(value_type, bytes)?)?)?.to_string()
        }
        Type::TIME if (0..86_400_000_000).contains(&i64::from_sql(value_type, bytes)?) => {
            read_time()?.time().to_string()
        }
        Type::TIMESTAMP => read_time()?.to_string(),
        Type::TIMESTAMPTZ => format!("{}Z", read_time()?),
        Type::INTERVAL => {
            let (microseconds, days, months) = (bytes.try_get_i64()?, bytes.try_get_i32()?, bytes.try_get_i32()?);
            format!("{months} months {days} days {microseconds} microseconds")
        }
        Type::BYTEA => format!("\\x{:x}", Bytes::copy_from_slice(bytes)),
        Type::UUID => {
            let digits = format!("{:032x}", bytes.try_get_u128()?);
            [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-")
        }
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR | Type::JSON | Type::UNKNOWN => {
            str::from_utf8(bytes)?.to_owned()
        }
        _ if matches!(value_type.kind(), Kind::Array(_)) => decode_array(value_type, bytes)?,
        _ => return Err("its binary format is not supported".into()),
    })
}

fn decode_array(array_type: &Type, bytes: &[u8]) -> DecodingResult<String> {
    // The library allocates for the length in the header, which follows three other integers.
    if bytes
        .get(12..)
        .and_then(|mut rest| rest.try_get_u32().ok())
        .is_some_and(|length| length as usize > bytes.len() / 4)
    {
        return Err("it is shorter than its header says".into());
    }
    let quote = |item: Option<Item>| match item {
        Some(Item(text)) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
        None => "NULL".to_owned(),
    };
    let items = Vec::<Option<Item>>::from_sql(array_type, bytes)?;
    Ok(format!("{{{}}}", Vec::from_iter(items.into_iter().map(quote)).join(",")))
}

/// A `numeric` has groups of four digits, of which the first is multiplied by `10000^weight`.
fn decode_numeric(mut bytes: &[u8]) -> DecodingResult<String> {
    let (group_count, weight) = (bytes.try_get_u16()?, i32::from(bytes.try_get_i16()?));
    let (sign, place_count) = (bytes.try_get_u16()?, i32::from(bytes.try_get_u16()?));
    let groups = (0..group_count).map(|_| bytes.try_get_u16()).collect::<Result<Vec<_>, _>>()?;
    if ![0, 0x4000].contains(&sign) || (4 * weight).max(place_count) > MAX_NUMERIC_DIGIT_COUNT {
        return Err(format!("it is not finite, or has over {MAX_NUMERIC_DIGIT_COUNT} digits").into());
    }
    let format_groups = |first_exponent: i32, last_exponent: i32| {
        (last_exponent..=first_exponent).rev().fold(String::new(), |mut text, exponent| {
            let group = usize::try_from(weight - exponent).ok().and_then(|index| groups.get(index));
            let _ = write!(text, "{:04}", group.unwrap_or(&0));
            text
        })
    };
    let (whole, fraction) = (format_groups(weight, 0), format_groups(-1, -1 - place_count / 4));
    let (whole, fraction) = (whole.trim_start_matches('0'), &fraction[..place_count as usize]);
    let text = format!("{}{whole:0>1}.{fraction}", if sign == 0 { "" } else { "-" });
    Ok(text.trim_end_matches('.').to_owned())
}
