//! The restriction of a token to some of a dataset's events.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::query::{Condition, Field, Matcher, Predicate, is_numeric_code};
use crate::{Error, ErrorCode, PropertyType, RESERVED_COLUMNS, Result, Schema, Value};

const MAX_PROPERTY_COUNT: usize = 8;
/// A token must fit an HTTP header.
const MAX_TEXT_BYTES: usize = 4096;
const EVENT_TYPE: &str = "event_type";

/// Selects the events in which each named property has one of its listed values. The default selects all.
///
/// The values are text, since a token is created without a schema.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RowFilter(BTreeMap<String, BTreeSet<String>>);

impl RowFilter {
    /// Parses terms of the form `PROPERTY=VALUE`.
    pub fn parse<'a>(terms: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let mut filter = Self::default();
        for term in terms {
            let reject = |reason: &str| Err(Error::invalid_request(format!("row filter {term:?}: {reason}")));
            let Some((name, value)) =
                term.split_once('=').filter(|(name, value)| !name.is_empty() && !value.is_empty())
            else {
                return reject("expected PROPERTY=VALUE");
            };
            if name.ends_with(['!', '<', '>', ' ']) || value.starts_with(['=', ' ']) {
                return reject("expected PROPERTY=VALUE, with no other operator and no spaces around '='");
            }
            if name != EVENT_TYPE && RESERVED_COLUMNS.contains(&name) {
                return reject("expected a property or event_type");
            }
            filter.0.entry(name.to_owned()).or_default().insert(value.to_owned());
        }
        if filter.0.len() > MAX_PROPERTY_COUNT || filter.to_string().len() > MAX_TEXT_BYTES {
            let message = format!("a row filter may have {MAX_PROPERTY_COUNT} properties and {MAX_TEXT_BYTES} bytes");
            return Err(Error::invalid_request(message));
        }
        Ok(filter)
    }

    /// Returns whether it selects all events.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the pairs of a property and one of its values, in order.
    pub fn iter_terms(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().flat_map(|(name, values)| values.iter().map(move |value| (name.as_str(), value.as_str())))
    }

    /// Returns the filter as it was spelled before each rename of `schema` and after the last, oldest first.
    pub fn list_spellings(&self, schema: &Schema) -> Vec<Self> {
        let spell_filter = |rename_count: usize| {
            let mut filter = Self::default();
            for (name, values) in &self.0 {
                let stored_name = schema.get_stored_name(name);
                let rename = schema.renames[..rename_count].iter().rfind(|rename| rename.stored_name == stored_name);
                filter.0.insert(rename.map_or(stored_name, |rename| &rename.name).to_owned(), values.clone());
            }
            // Two names of one property would become one term.
            (filter.0.len() == self.0.len()).then_some(filter)
        };
        let is_relevant = |index: &usize| {
            self.0.keys().any(|name| schema.get_stored_name(name) == schema.renames[*index].stored_name)
        };
        let rename_counts = (0..schema.renames.len()).filter(is_relevant).map(|index| index + 1);
        [0].into_iter().chain(rename_counts).filter_map(spell_filter).collect()
    }

    /// Returns the matcher of the selected events. Fails with `forbidden` if `schema` lacks one of the properties.
    ///
    /// It never refers to a table or a computed property, whose values the bearer could choose.
    pub fn to_matcher(&self, schema: &Schema) -> Result<Matcher> {
        let conditions = self.resolve_terms(schema)?.into_iter();
        let conditions = conditions.map(|(field, values)| Condition { field, predicate: Predicate::In(values) });
        Ok(Matcher { conditions: conditions.collect(), ..Matcher::default() })
    }

    /// Returns the JSON of a matcher for the selected events that also pass `matcher_json`.
    pub fn restrict_matcher_json(&self, matcher_json: &str, schema: &Schema) -> Result<String> {
        #[derive(Serialize)]
        struct ConditionJson {
            property: String,
            op: &'static str,
            value: Vec<Value>,
        }
        Matcher::parse(matcher_json, schema)?;
        let terms = self.resolve_terms(schema)?;
        let add_conditions = || {
            let mut fields: BTreeMap<String, Box<RawValue>> = serde_json::from_str(matcher_json)?;
            let own_conditions = fields.get("where").map_or("null", |conditions| conditions.get());
            let mut conditions =
                serde_json::from_str::<Option<Vec<Box<RawValue>>>>(own_conditions)?.unwrap_or_default();
            for (field, value) in terms {
                conditions.push(to_raw_value(&ConditionJson { property: field.name, op: "in", value })?);
            }
            fields.insert("where".to_owned(), to_raw_value(&conditions)?);
            serde_json::to_string(&fields)
        };
        add_conditions().map_err(|error| Error::invalid_request(format!("matcher: {error}")))
    }

    fn resolve_terms(&self, schema: &Schema) -> Result<Vec<(Field, Vec<Value>)>> {
        let resolve_term = |(name, texts): (&String, &BTreeSet<String>)| {
            let field = match schema.resolve_property(name) {
                Some((index, property_type)) => {
                    Field { name: name.clone(), property_index: Some(index), property_type }
                }
                None if name == EVENT_TYPE => Field::event_type(),
                None => {
                    let message = format!("the dataset lacks the property {name:?} of the token's row filter");
                    return Err(Error::new(ErrorCode::Forbidden, message));
                }
            };
            let values = texts.iter().filter_map(|text| parse_value(text, field.property_type)).collect();
            Ok((field, values))
        };
        self.0.iter().map(resolve_term).collect()
    }
}

/// Returns `None` if no value of `property_type` is spelled as `text`.
fn parse_value(text: &str, property_type: PropertyType) -> Option<Value> {
    match property_type {
        PropertyType::String | PropertyType::Unknown => Some(text.into()),
        PropertyType::Boolean => text.parse().ok().map(Value::Boolean),
        PropertyType::Integer | PropertyType::Decimal if is_numeric_code(text) => None,
        PropertyType::Integer | PropertyType::Decimal => {
            text.parse().ok().map(Value::Integer).or_else(|| Value::parse_decimal(text))
        }
    }
}

/// Writes the terms, separated by commas.
impl fmt::Display for RowFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&Vec::from_iter(self.iter_terms().map(|(name, value)| format!("{name}={value}"))).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_take_the_type_of_their_property() {
        let schema = Schema::with_properties([("id", PropertyType::Integer), ("name", PropertyType::String)]).unwrap();
        let filter = RowFilter::parse(["name=007", "id=7", "id=008", "id=acme"]).unwrap();
        let predicates =
            filter.to_matcher(&schema).unwrap().conditions.into_iter().map(|condition| condition.predicate);
        let expected = [Predicate::In(vec![Value::Integer(7)]), Predicate::In(vec!["007".into()])];
        assert_eq!(Vec::from_iter(predicates), expected);
        assert_eq!(filter.to_matcher(&Schema::default()).unwrap_err().code, ErrorCode::Forbidden);
    }

    #[test]
    fn a_term_that_is_no_equality_is_refused() {
        for term in ["advertiser", "=acme", "advertiser=", "a!=b", "a>=1", "a==b", "a = b", "user_id=7"] {
            assert!(RowFilter::parse([term]).is_err(), "{term}");
        }
    }
}
