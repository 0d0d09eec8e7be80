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
        self.fields.clear();
        self.keys.previous_index = None;
        let text = decode_row(bytes)?;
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

    #[inline]
    fn visit_str<E: de::Error>(self, key: &str) -> Result<usize, E> {
        let expected_index = self.previous_index.map_or(0, |index| index + 1);
        let index = if self.names.get(expected_index).is_some_and(|name| name == key) {
            expected_index
        } else if let Some(&index) = self.indexes.get(key) {
            index
        } else if self.names.len() < MAX_COLUMN_COUNT {
            self.indexes.insert(key.to_owned(), self.names.len());
            self.names.push(key.to_owned());
            self.names.len() - 1
        } else {
            return Err(E::custom(format!("the rows exceed the limit of {MAX_COLUMN_COUNT} distinct keys")));
        };
        self.previous_index = Some(index);
        Ok(index)
    }
}
