//! Encodes a group and period as bytes that compare like the values, so that tables merge without decoding keys.
//!
//! ```text
//! key    = value* period?
//! value  = 0 (null) | 1 number | 2 text 0 0 | 3 decimal     a zero byte in text is written as 0 1
//! number = 8 bytes, big endian, sign bit flipped; period = the same in 4 bytes; decimal = trillionths in 16
//! ```

use userseq_model::query::Field;
use userseq_model::{Amount, PropertyType, Value};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const NULL_TAG: u8 = 0;
const NUMBER_TAG: u8 = 1;
const TEXT_TAG: u8 = 2;
const DECIMAL_TAG: u8 = 3;

/// A breakdown value in which booleans are numbers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum GroupValue<'a> {
    Null,
    Number(i64),
    Decimal(Amount),
    Text(&'a str),
}

impl<'a> From<&'a Value> for GroupValue<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Boolean(flag) => Self::Number((*flag).into()),
            Value::Integer(number) => Self::Number(*number),
            Value::Decimal(amount) => Self::Decimal(*amount),
            Value::String(text) => Self::Text(text),
        }
    }
}

#[inline]
pub(crate) fn encode_value(value: GroupValue, key: &mut Vec<u8>) {
    match value {
        GroupValue::Null => key.push(NULL_TAG),
        GroupValue::Number(number) => {
            key.push(NUMBER_TAG);
            key.extend((number ^ i64::MIN).to_be_bytes());
        }
        GroupValue::Decimal(amount) => {
            key.push(DECIMAL_TAG);
            key.extend((amount.0 ^ i128::MIN).to_be_bytes());
        }
        GroupValue::Text(text) => {
            key.push(TEXT_TAG);
            match text.as_bytes().iter().fold(false, |has_zero, byte| has_zero | (*byte == 0)) {
                true => key.extend_from_slice(text.replace('\0', "\0\u{1}").as_bytes()),
                false => key.extend_from_slice(text.as_bytes()),
            }
            key.extend([0, 0]);
        }
    }
}

pub(crate) fn encode_period(ordinal: i32, key: &mut Vec<u8>) {
    key.extend((ordinal ^ i32::MIN).to_be_bytes());
}

/// Returns a hash of `value` that is the same on every node.
#[inline]
pub(crate) fn hash_value(value: GroupValue) -> u32 {
    match value {
        GroupValue::Null => 0,
        GroupValue::Number(number) => xxh3_64(&(number ^ i64::MIN).to_be_bytes()) as u32,
        GroupValue::Decimal(amount) => xxh3_64(&(amount.0 ^ i128::MIN).to_be_bytes()) as u32,
        GroupValue::Text(text) => xxh3_64(text.as_bytes()) as u32,
    }
}

/// Returns the hash of a group from those of its values.
#[inline]
pub(crate) fn combine_hashes(value_hashes: impl Iterator<Item = u32>) -> u32 {
    value_hashes.reduce(|hash, next| xxh3_64_with_seed(&next.to_le_bytes(), hash.into()) as u32).unwrap_or(0)
}

/// Returns the hash of the group whose `value_count` values start `key`.
pub(crate) fn hash_group(mut key: &[u8], value_count: usize) -> u32 {
    combine_hashes((0..value_count).map(|_| {
        let value;
        (value, key) = split_key(key, 1);
        match value {
            [TEXT_TAG, bytes @ .., 0, 0] => hash_value(GroupValue::Text(&unescape_text(bytes))),
            [NULL_TAG] | [] => hash_value(GroupValue::Null),
            [_, bytes @ ..] => xxh3_64(bytes) as u32,
        }
    }))
}

/// Splits `key` after its first `value_count` values.
pub(crate) fn split_key(key: &[u8], value_count: usize) -> (&[u8], &[u8]) {
    key.split_at((0..value_count).fold(0, |offset, _| offset + get_value_len(&key[offset..])))
}

fn get_value_len(key: &[u8]) -> usize {
    match key.first() {
        Some(&NULL_TAG) => 1,
        Some(&NUMBER_TAG) => key.len().min(1 + size_of::<i64>()),
        Some(&DECIMAL_TAG) => key.len().min(1 + size_of::<i128>()),
        _ => key.windows(2).position(|pair| pair == [0, 0]).map_or(key.len(), |offset| offset + 2),
    }
}

/// Returns the values of `breakdown` in `key`, and the ordinal of its period if it has one.
pub(crate) fn decode_key(mut key: &[u8], breakdown: &[Field]) -> (Vec<Value>, Option<i32>) {
    let values = breakdown.iter().map(|field| {
        let value;
        (value, key) = split_key(key, 1);
        decode_value(value, field.property_type)
    });
    (values.collect(), key.try_into().ok().map(|bytes| i32::from_be_bytes(bytes) ^ i32::MIN))
}

pub(crate) fn decode_value(encoded: &[u8], property_type: PropertyType) -> Value {
    match encoded {
        [NUMBER_TAG, bytes @ ..] => {
            bytes.try_into().map_or(Value::Null, |bytes| to_value(i64::from_be_bytes(bytes) ^ i64::MIN, property_type))
        }
        [DECIMAL_TAG, bytes @ ..] => {
            bytes.try_into().map_or(Value::Null, |bytes| Value::Decimal(Amount(i128::from_be_bytes(bytes) ^ i128::MIN)))
        }
        [TEXT_TAG, bytes @ .., 0, 0] => Value::String(unescape_text(bytes)),
        _ => Value::Null,
    }
}

/// Iterates over the values of a `key` that holds only text.
pub(crate) fn decode_texts(mut key: &[u8]) -> impl Iterator<Item = String> {
    std::iter::from_fn(move || {
        let [TEXT_TAG, bytes @ .., 0, 0] = key.split_off(..get_value_len(key))? else { return None };
        Some(unescape_text(bytes))
    })
}

fn unescape_text(bytes: &[u8]) -> String {
    let text = String::from_utf8_lossy(bytes);
    if bytes.contains(&0) { text.replace("\0\u{1}", "\0") } else { text.into_owned() }
}

/// Returns the value that a `number` of an integer or boolean property stands for.
fn to_value(number: i64, property_type: PropertyType) -> Value {
    match property_type {
        PropertyType::Boolean => Value::Boolean(number != 0),
        _ => Value::Integer(number),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_round_trip_and_compare_like_their_values() {
        let integer = Field { property_type: PropertyType::Integer, ..Field::event_type() };
        let mut keys = Vec::new();
        for text in [None, Some(""), Some("\0"), Some("\0\0"), Some("\0\u{1}"), Some("a"), Some("a\0"), Some("ab")] {
            for number in [None, Some(i64::MIN), Some(-1), Some(0), Some(256)] {
                for period in [-1, 0, 1] {
                    let mut key = Vec::new();
                    encode_value(text.map_or(GroupValue::Null, GroupValue::Text), &mut key);
                    encode_value(number.map_or(GroupValue::Null, GroupValue::Number), &mut key);
                    encode_period(period, &mut key);
                    let expected =
                        vec![text.map_or(Value::Null, Value::from), number.map_or(Value::Null, Value::Integer)];
                    assert_eq!(decode_key(&key, &[Field::event_type(), integer.clone()]), (expected, Some(period)));
                    keys.push(key);
                }
            }
        }
        assert!(keys.is_sorted_by(|left, right| left < right));
    }
}
