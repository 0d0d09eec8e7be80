//! Splits lines of JSON objects into fields. Numbers stay text, so that no digit is lost to a float.

use std::fmt;

use foldhash::HashMap;
use memchr::{memchr, memchr2};
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::chunk::{Chunk, skip_line_end};
use super::row::{Field, FieldKind, Fields, Record, Row, build_row_problem, decode_row};
use crate::Result;
use crate::error::RowProblem;
use crate::limits::MAX_COLUMN_COUNT;
use crate::parse::Problem;

/// Calls `visit` for every line of `chunk` that is not blank.
pub(super) fn visit_records(chunk: &Chunk, mut visit: impl FnMut(Record<'_>) -> Result<()>) -> Result<()> {
    let (mut rest, mut line) = (&chunk.bytes[..], chunk.first_line);
    let mut splitter = ObjectSplitter::default();
    while !rest.is_empty() {
        let end = memchr2(b'\n', b'\r', rest).unwrap_or(rest.len());
        let bytes = rest[..end].trim_ascii();
        if !bytes.is_empty() {
            let row = splitter.split_object(bytes);
            let row = row.map(|text| Row { header: &splitter.keys.names, text, fields: &splitter.fields });
            visit(Record { line, bytes, row })?;
        }
        line += 1;
        rest = &rest[skip_line_end(rest, end)..];
    }
    Ok(())
}

/// Returns the keys of the object on `line`, up to the first syntax error.
pub(super) fn read_keys(line: &[u8]) -> Vec<String> {
    let mut splitter = ObjectSplitter::default();
    // A malformed line is reported with its number when the rows are read.
    splitter.split_object(line.trim_ascii()).ok();
    splitter.keys.names
}

#[derive(Default)]
struct ObjectSplitter {
    keys: Keys,
    fields: Fields,
}

impl ObjectSplitter {
    fn split_object<'a>(&mut self, bytes: &'a [u8]) -> Result<&'a str, Box<RowProblem>> {
        let text = decode_row(bytes)?;
        if self.split_simple_object(text).is_some() {
            return Ok(text);
        }
        self.start_object();
        if !text.starts_with('{') {
            return Err(build_row_problem(bytes, Problem::NotJsonObject));
        }
        let mut deserializer = serde_json::Deserializer::from_str(text);
        match deserializer.deserialize_map(ObjectVisitor { splitter: self, text }).and_then(|()| deserializer.end()) {
            Ok(()) => Ok(text),
            Err(error) => {
                let message = error.to_string().replace("line 1 column", "byte");
                Err(build_row_problem(bytes, Problem::InvalidJson(message.into())))
            }
        }
    }

    fn start_object(&mut self) {
        self.fields.clear();
        self.keys.previous_index = None;
    }

    /// The fast path: a flat object without escapes whose keys were all seen before. It returns `None` for any other
    /// text, which then goes to the JSON library.
    #[inline]
    fn split_simple_object(&mut self, text: &str) -> Option<()> {
        let bytes = text.as_bytes();
        if bytes.iter().fold(false, |found, &byte| found | (byte == b'\\') | (byte < b' ')) {
            return None;
        }
        self.start_object();
        let skip_spaces = |index: usize| index + bytes[index..].iter().take_while(|&&byte| byte == b' ').count();
        let skip_byte = |index: usize, expected| {
            let index = skip_spaces(index);
            (*bytes.get(index)? == expected).then_some(index + 1)
        };
        let mut index = skip_byte(0, b'{')?;
        loop {
            let key_start = skip_byte(index, b'"')?;
            let key_end = find_quote(bytes, key_start)?;
            let column_index = self.keys.find_index(&text[key_start..key_end])?;
            let start = skip_spaces(skip_byte(key_end + 1, b':')?);
            let (kind, range, end) = if *bytes.get(start)? == b'"' {
                let end = find_quote(bytes, start + 1)?;
                (FieldKind::String, start + 1..end, end + 1)
            } else {
                let end = start + bytes[start..].iter().position(|byte| matches!(byte, b',' | b'}' | b' '))?;
                (classify_simple_literal(&bytes[start..end])?, start..end, end)
            };
            self.fields.fields.push(Field { column_index, kind, range, is_escaped: false });
            match skip_byte(end, b',') {
                Some(next_index) => index = next_index,
                None => return (skip_byte(end, b'}')? == bytes.len()).then_some(()),
            }
        }
    }

    /// Adds the JSON value `raw`, which starts at `start` in its row.
    #[inline]
    fn push_field(&mut self, column_index: usize, raw: &str, start: usize) -> serde_json::Result<()> {
        let (mut range, mut is_escaped) = (start..start + raw.len(), false);
        let kind = match raw.as_bytes().first() {
            Some(b'"') => {
                is_escaped = memchr(b'\\', raw.as_bytes()).is_some();
                range = match is_escaped {
                    true => self.fields.store_unescaped(&serde_json::from_str::<String>(raw)?),
                    false => range.start + 1..range.end - 1,
                };
                FieldKind::String
            }
            Some(b'n') => FieldKind::Null,
            Some(b't') => FieldKind::Boolean(true),
            Some(b'f') => FieldKind::Boolean(false),
            Some(b'{' | b'[') => FieldKind::Nested,
            _ => FieldKind::Number,
        };
        self.fields.fields.push(Field { column_index, kind, range, is_escaped });
        Ok(())
    }
}

#[inline]
fn find_quote(bytes: &[u8], start: usize) -> Option<usize> {
    Some(start + memchr(b'"', &bytes[start..])?)
}

/// Recognises `null`, the booleans and the JSON numbers that have no exponent.
#[inline]
fn classify_simple_literal(literal: &[u8]) -> Option<FieldKind> {
    let unsigned = literal.strip_prefix(b"-").unwrap_or(literal);
    let (whole, rest) = unsigned.split_at(unsigned.iter().take_while(|byte| byte.is_ascii_digit()).count());
    match (literal, whole, rest) {
        (b"null", ..) => Some(FieldKind::Null),
        (b"true", ..) => Some(FieldKind::Boolean(true)),
        (b"false", ..) => Some(FieldKind::Boolean(false)),
        (_, [] | [b'0', _, ..], _) | (.., b".") => None,
        (.., []) => Some(FieldKind::Number),
        (.., [b'.', fraction @ ..]) => fraction.iter().all(u8::is_ascii_digit).then_some(FieldKind::Number),
        _ => None,
    }
}

struct ObjectVisitor<'a> {
    splitter: &'a mut ObjectSplitter,
    text: &'a str,
}

impl<'de> Visitor<'de> for ObjectVisitor<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while let Some(column_index) = map.next_key_seed(&mut self.splitter.keys)? {
            // The raw value borrows from `text`, so the difference of the addresses is its offset.
            let raw = map.next_value::<&RawValue>()?.get();
            let start = raw.as_ptr().addr() - self.text.as_ptr().addr();
            self.splitter.push_field(column_index, raw, start).map_err(de::Error::custom)?;
        }
        Ok(())
    }
}

/// The keys seen so far. Deserializing a key returns its index.
#[derive(Default)]
struct Keys {
    names: Vec<String>,
    indexes: HashMap<String, usize>,
    /// The previous key of the current object. Most objects list their keys in the order of `names`.
    previous_index: Option<usize>,
}

impl Keys {
    #[inline]
    fn find_index(&mut self, key: &str) -> Option<usize> {
        let expected_index = self.previous_index.map_or(0, |index| index + 1);
        let is_expected = self.names.get(expected_index).is_some_and(|name| name == key);
        self.previous_index = if is_expected { Some(expected_index) } else { self.indexes.get(key).copied() };
        self.previous_index
    }
}

impl<'de> DeserializeSeed<'de> for &mut Keys {
    type Value = usize;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<usize, D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl Visitor<'_> for &mut Keys {
    type Value = usize;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a key")
    }

    fn visit_str<E: de::Error>(self, key: &str) -> Result<usize, E> {
        if let Some(index) = self.find_index(key) {
            return Ok(index);
        } else if self.names.len() == MAX_COLUMN_COUNT {
            return Err(E::custom(format!("the rows exceed the limit of {MAX_COLUMN_COUNT} distinct keys")));
        }
        self.indexes.insert(key.to_owned(), self.names.len());
        self.names.push(key.to_owned());
        Ok(self.names.len() - 1)
    }
}
