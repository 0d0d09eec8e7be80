//! Splits lines of JSON objects into fields. Numbers stay text, so that no digit is lost to a float.
//! The members of nested objects, and the entries of key-value lists, get dotted names.

use std::borrow::Cow;
use std::fmt;

use foldhash::HashMap;
use memchr::{memchr, memchr_iter, memchr2};
use serde::Deserialize;
use serde::de::{self, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::chunk::{Chunk, skip_line_end};
use super::csv::is_escaped;
use super::key_value_lists::parse_entries;
use super::row::{Field, FieldKind, Fields, Record, Row, build_row_problem, decode_row};
use crate::Result;
use crate::error::RowProblem;
use crate::limits::MAX_COLUMN_COUNT;
use crate::names::{ColumnNames, Role};
use crate::parse::Problem;

/// The most levels of objects in a row.
const MAX_DEPTH: usize = 16;
/// What Python writes for floats that JSON lacks, each with a JSON number of the same length.
const NON_FINITE_LITERALS: [(&str, &str); 2] = [("NaN", "111"), ("Infinity", "11111111")];

/// Calls `visit` for every line of `chunk` that is not blank.
pub(super) fn visit_records(
    chunk: &Chunk,
    names: &ColumnNames,
    mut visit: impl FnMut(Record<'_>) -> Result<()>,
) -> Result<()> {
    let (mut rest, mut line) = (&chunk.bytes[..], chunk.first_line);
    let mut splitter = ObjectSplitter::new(names);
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
pub(super) fn read_keys(line: &[u8], names: &ColumnNames) -> Vec<String> {
    let mut splitter = ObjectSplitter::new(names);
    // A malformed line is reported with its number when the rows are read.
    splitter.split_object(line.trim_ascii()).ok();
    splitter.keys.names
}

struct ObjectSplitter<'n> {
    names: &'n ColumnNames,
    keys: Keys,
    fields: Fields,
    /// The dotted name of the current member.
    path: String,
    /// The first value of the current row that is valid JSON, but no Unicode text.
    invalid_value: Option<Box<RowProblem>>,
}

impl<'n> ObjectSplitter<'n> {
    fn new(names: &'n ColumnNames) -> Self {
        Self { names, keys: Keys::default(), fields: Fields::default(), path: String::new(), invalid_value: None }
    }

    fn split_object<'a>(&mut self, bytes: &'a [u8]) -> Result<&'a str, Box<RowProblem>> {
        let text = decode_row(bytes)?;
        if self.split_simple_object(text).is_some() {
            return Ok(text);
        }
        if !text.starts_with('{') {
            return Err(build_row_problem(bytes, Problem::NotJsonObject));
        }
        let mut split = |json: &str| {
            self.start_object();
            self.path.clear();
            self.split_members(json, Origin { json, text }, 1)
        };
        split(text).or_else(|_| split(&mask_non_finite_literals(text))).map_err(|error| {
            let message = error.to_string().replace("line 1 column", "byte");
            build_row_problem(bytes, Problem::InvalidJson(message.into()))
        })?;
        self.invalid_value.take().map_or(Ok(text), Err)
    }

    /// Adds the members of `object`, which is part of the row `origin` and has the dotted name `path`.
    fn split_members(&mut self, object: &str, origin: Origin<'_>, depth: usize) -> serde_json::Result<()> {
        let mut deserializer = serde_json::Deserializer::from_str(object);
        deserializer.deserialize_map(ObjectVisitor { splitter: self, origin, depth })?;
        deserializer.end()
    }

    /// Adds the member `path`, whose value is `raw`.
    fn add_member(&mut self, raw: &str, origin: Origin<'_>, depth: usize) -> serde_json::Result<()> {
        let may_have_entries = raw.starts_with('[') && depth < MAX_DEPTH && !self.names.is_object_dropped(&self.path);
        if may_have_entries && let Some(entries) = parse_entries(raw) {
            self.path.push('.');
            let prefix_length = self.path.len();
            return entries.into_iter().try_for_each(|(key, value)| {
                self.path.replace_range(prefix_length.., &key);
                self.add_member(value, origin, depth + 1)
            });
        } else if !raw.starts_with('{') {
            // The value borrows from the row's JSON, so the difference of the addresses is its offset.
            let (column_index, start) =
                (self.keys.intern(&self.path)?, raw.as_ptr().addr() - origin.json.as_ptr().addr());
            let raw = &origin.text[start..start + raw.len()];
            // The syntax of `raw` is valid, so only an unpaired surrogate fails here.
            if self.push_field(column_index, raw, start).is_err() && self.names.get_role(&self.path) != Role::Dropped {
                let problem =
                    RowProblem::new(Some(&self.path), Some(raw.trim_matches('"')), Problem::UnpairedSurrogate);
                self.invalid_value.get_or_insert(problem);
            }
            return Ok(());
        } else if self.names.is_object_dropped(&self.path) {
            // The header shows that the input has the object that an option names.
            return self.keys.intern(&self.path).map(drop);
        } else if depth == MAX_DEPTH {
            return Err(de::Error::custom(format!("{:?} exceeds the limit of {MAX_DEPTH} nested objects", self.path)));
        }
        self.path.push('.');
        self.split_members(raw, origin, depth + 1)
    }

    fn start_object(&mut self) {
        self.fields.clear();
        self.keys.previous_index = None;
        self.invalid_value = None;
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
            Some(b'n' | b'N') => FieldKind::Null,
            Some(b't') => FieldKind::Boolean(true),
            Some(b'f') => FieldKind::Boolean(false),
            Some(b'[') => FieldKind::Nested,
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

/// Returns `text` with each non-finite literal outside strings replaced, so that the JSON library accepts it.
fn mask_non_finite_literals(text: &str) -> String {
    let (mut masked, mut is_in_string, mut start) = (String::new(), false, 0);
    let quote_indexes = memchr_iter(b'"', text.as_bytes()).filter(|&index| !is_escaped(text.as_bytes(), index));
    for end in quote_indexes.chain([text.len()]) {
        let literals = NON_FINITE_LITERALS.iter().filter(|_| !is_in_string);
        masked += &literals.fold(text[start..end].to_owned(), |part, (literal, mask)| part.replace(literal, mask));
        (is_in_string, start) = (!is_in_string, end);
    }
    masked
}

/// A row as the JSON library reads it, and as it was written. Both have the same length.
#[derive(Clone, Copy)]
struct Origin<'a> {
    json: &'a str,
    text: &'a str,
}

struct ObjectVisitor<'a, 'n> {
    splitter: &'a mut ObjectSplitter<'n>,
    origin: Origin<'a>,
    depth: usize,
}

impl<'de> Visitor<'de> for ObjectVisitor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let prefix_length = self.splitter.path.len();
        while let Some(Key(key)) = map.next_key()? {
            self.splitter.path.replace_range(prefix_length.., &key);
            let raw = map.next_value::<&RawValue>()?.get();
            self.splitter.add_member(raw, self.origin, self.depth).map_err(de::Error::custom)?;
        }
        Ok(())
    }
}

/// A key, which is borrowed unless it has escapes.
#[derive(Deserialize)]
struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

/// The keys seen so far.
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

    fn intern(&mut self, key: &str) -> serde_json::Result<usize> {
        if let Some(index) = self.find_index(key) {
            return Ok(index);
        } else if self.names.len() == MAX_COLUMN_COUNT {
            return Err(de::Error::custom(format!("the rows exceed the limit of {MAX_COLUMN_COUNT} distinct keys")));
        }
        self.indexes.insert(key.to_owned(), self.names.len());
        self.names.push(key.to_owned());
        Ok(self.names.len() - 1)
    }
}
