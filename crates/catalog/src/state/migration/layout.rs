//! Decodes postcard into MessagePack values, by the layouts that the types had in format 4.
//!
//! Formats 1 to 3 have the same layouts, without the last variants of enums and the last fields of the state.

use std::sync::LazyLock;

use indexmap::IndexMap;
use rmpv::Value;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use userseq_runtime::frame::{self, FrameError};

type Result<T> = std::result::Result<T, FrameError>;
pub(super) type Fields = Vec<(Value, Value)>;

static LAYOUTS: LazyLock<IndexMap<String, Layout>> =
    LazyLock::new(|| serde_json::from_str(include_str!("layouts.json")).expect("layouts.json is valid"));

/// The structure of a type. A newtype has that of its field, and a set that of a list.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Layout {
    /// An array of this many bytes.
    Bytes(usize),
    Option(Box<Layout>),
    List(Box<Layout>),
    Map(Box<Layout>, Box<Layout>),
    Tuple(Vec<Layout>),
    Struct(IndexMap<String, Layout>),
    /// A unit variant has no layout.
    Enum(IndexMap<String, Option<Layout>>),
    /// A primitive, or a key of [`LAYOUTS`].
    #[serde(untagged)]
    Named(String),
}

/// The unread part of a postcard payload.
pub(super) struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    pub fn read_value(&mut self, type_name: &str) -> Result<Value> {
        Ok(match type_name {
            "bool" => self.read_primitive::<bool>()?.into(),
            "i64" => self.read_primitive::<i64>()?.into(),
            "u64" => self.read_primitive::<u64>()?.into(),
            "u128" => Value::Binary(self.read_primitive::<u128>()?.to_be_bytes().into()),
            "string" => self.read_primitive::<String>()?.into(),
            _ => self.read_layout(&LAYOUTS[type_name])?,
        })
    }

    pub fn read_list(&mut self, type_name: &str) -> Result<Value> {
        self.read_layout(&Layout::List(Box::new(Layout::Named(type_name.to_owned()))))
    }

    /// Reads at most `field_count` fields of the struct `type_name`.
    pub fn read_leading_fields(&mut self, type_name: &str, field_count: usize) -> Result<Fields> {
        let Layout::Struct(fields) = &LAYOUTS[type_name] else { panic!("{type_name} is not a struct") };
        self.read_fields(fields.iter().take(field_count))
    }

    fn read_fields<'a>(&mut self, fields: impl Iterator<Item = (&'a String, &'a Layout)>) -> Result<Fields> {
        fields.map(|(name, layout)| Ok((name.as_str().into(), self.read_layout(layout)?))).collect()
    }

    fn read_layout(&mut self, layout: &Layout) -> Result<Value> {
        Ok(match layout {
            Layout::Named(type_name) => self.read_value(type_name)?,
            Layout::Bytes(count) => Value::Binary((0..*count).map(|_| self.read_primitive()).collect::<Result<_>>()?),
            Layout::Option(content) if self.read_primitive()? => self.read_layout(content)?,
            Layout::Option(_) => Value::Nil,
            Layout::List(element) => Value::Array(self.read_elements(|reader| reader.read_layout(element))?),
            Layout::Map(key, value) => {
                Value::Map(self.read_elements(|reader| Ok((reader.read_layout(key)?, reader.read_layout(value)?)))?)
            }
            Layout::Tuple(elements) => {
                Value::Array(elements.iter().map(|it| self.read_layout(it)).collect::<Result<_>>()?)
            }
            Layout::Struct(fields) => Value::Map(self.read_fields(fields.iter())?),
            Layout::Enum(variants) => {
                let index: usize = self.read_primitive()?;
                match variants.get_index(index) {
                    Some((name, None)) => name.as_str().into(),
                    Some((name, Some(content))) => Value::Map(self.read_fields([(name, content)].into_iter())?),
                    None => return Err(FrameError::Payload(format!("variant index {index} is unknown"))),
                }
            }
        })
    }

    fn read_elements<T>(&mut self, read_element: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.read_primitive::<usize>()?).map(|_| read_element(self)).collect()
    }

    fn read_primitive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (value, rest) = frame::decode_prefix(self.0)?;
        self.0 = rest;
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use serde::Serialize;
    use userseq_runtime::Encoding;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::migration::files::{convert_state, convert_value};
    use crate::{CatalogState, Command};

    /// The released fields that today's types omit on purpose.
    const DISCARDED_FIELDS: &[&str] = &["readings", "load_readings", "predecessors"];

    /// Returns a random postcard value of `layout`. A collection has one element, and all ids are equal.
    fn generate_payload(layout: &Layout, seed: &mut u64) -> Vec<u8> {
        *seed = xxh3_64(&seed.to_le_bytes());
        let number = (*seed % 128) as u8;
        let (prefix, contents): (_, Vec<&Layout>) = match layout {
            Layout::Named(name) if name == "bool" => (vec![number % 2], vec![]),
            Layout::Named(name) if name == "u64" => (vec![1], vec![]),
            Layout::Named(name) if name == "string" => (vec![1, number], vec![]),
            Layout::Named(name) => LAYOUTS.get(name).map_or((vec![number], vec![]), |it| (vec![], vec![it])),
            Layout::Bytes(count) => (vec![number + 128; *count], vec![]),
            Layout::Option(content) | Layout::List(content) => (vec![1], vec![content]),
            Layout::Map(key, value) => (vec![1], vec![key, value]),
            Layout::Tuple(elements) => (vec![], elements.iter().collect()),
            Layout::Struct(fields) => (vec![], fields.values().collect()),
            Layout::Enum(variants) => {
                let index = *seed as usize % variants.len();
                (vec![index as u8], variants[index].iter().collect())
            }
        };
        prefix.into_iter().chain(contents.into_iter().flat_map(|content| generate_payload(content, seed))).collect()
    }

    /// Asserts that `current` has all of `released`, since a renamed field would silently take its default.
    fn assert_contains(current: &Value, released: &Value) {
        match (current, released) {
            (Value::Map(entries), Value::Map(released_entries)) => {
                for (key, released) in released_entries {
                    match entries.iter().find(|entry| entry.0 == *key || !key.is_str()) {
                        Some((_, current)) => assert_contains(current, released),
                        None => assert!(DISCARDED_FIELDS.contains(&key.as_str().unwrap()), "field {key} is lost"),
                    }
                }
            }
            (Value::Array(elements), Value::Array(released)) if elements.len() == released.len() => {
                elements.iter().zip(released).for_each(|(current, released)| assert_contains(current, released))
            }
            (Value::Array(_), Value::Binary(bytes)) => assert_eq!(*current, Value::from_iter(bytes.iter().copied())),
            // The offsets of earlier epochs are now encoded as changes.
            (Value::Array(_), Value::Map(_)) => {
                let [current, released] = [current, released].map(|offsets| {
                    let state = Value::Map(vec![("earlier_offsets".into(), offsets.clone())]);
                    convert_value::<CatalogState>(Reader(&[]), &state).unwrap()
                });
                assert!(current == released && released != CatalogState::default());
            }
            _ => assert_eq!(current, released),
        }
    }

    fn check_type<T: Serialize + DeserializeOwned>(type_name: &str, convert: fn(Value) -> Value) {
        for mut seed in 0..3000 {
            let payload = generate_payload(&LAYOUTS[type_name], &mut seed);
            let mut reader = Reader(&payload);
            let released = convert(reader.read_value(type_name).unwrap());
            let value: T = convert_value(reader, &released).unwrap_or_else(|error| panic!("{released}: {error}"));
            let frame = Encoding::Tagged.encode(frame::VERSION, &value);
            assert_contains(&rmpv::decode::read_value(&mut frame::verify(&frame).unwrap()).unwrap(), &released);
        }
    }

    #[test]
    fn every_field_of_the_released_commands_and_state_is_decoded() {
        check_type::<Command>("Command", |command| command);
        check_type::<CatalogState>("CatalogState", |state| convert_state(state.try_into().unwrap()));
    }
}
