//! Matchers, which select events by type and properties.

use regex::Regex;
use serde::Deserialize;

use super::Field;
use super::fields::Fields;
use super::regex::compile_regex;
use crate::{PropertyType, Result, Value};

const MAX_CONDITIONS: usize = 64;

/// Selects the events that have one of the types and pass all conditions.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Matcher {
    /// The accepted types; `None` accepts any.
    pub event_types: Option<Vec<String>>,
    /// The conditions.
    pub conditions: Vec<Condition>,
}

/// A test of one field.
#[derive(Clone, Debug, PartialEq)]
pub struct Condition {
    /// The field to test.
    pub field: Field,
    /// The test.
    pub predicate: Predicate,
}

/// A test of a value. Operands are never null and have the field's type, except that integers and decimals mix and
/// compare by [`Value::to_amount`].
#[derive(Clone, Debug)]
pub enum Predicate {
    /// `eq` and `in`.
    In(Vec<Value>),
    /// `ne` and `not_in`; null passes.
    NotIn(Vec<Value>),
    /// `lt`.
    Less(Value),
    /// `le`.
    LessOrEqual(Value),
    /// `gt`.
    Greater(Value),
    /// `ge`.
    GreaterOrEqual(Value),
    /// `contains`.
    Contains(String),
    /// `starts_with`.
    StartsWith(String),
    /// `regex`, unanchored.
    Regex(Regex),
    /// `is_null`.
    IsNull,
    /// `is_not_null`.
    IsNotNull,
}

impl PartialEq for Predicate {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::In(left), Self::In(right)) | (Self::NotIn(left), Self::NotIn(right)) => left == right,
            (Self::Less(left), Self::Less(right))
            | (Self::LessOrEqual(left), Self::LessOrEqual(right))
            | (Self::Greater(left), Self::Greater(right))
            | (Self::GreaterOrEqual(left), Self::GreaterOrEqual(right)) => left == right,
            (Self::Contains(left), Self::Contains(right)) | (Self::StartsWith(left), Self::StartsWith(right)) => {
                left == right
            }
            (Self::Regex(left), Self::Regex(right)) => left.as_str() == right.as_str(),
            (Self::IsNull, Self::IsNull) | (Self::IsNotNull, Self::IsNotNull) => true,
            _ => false,
        }
    }
}

/// The `op` of a condition. Null passes `ne`, `not_in` and `is_null`, and fails the others.
#[derive(Clone, Copy, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "`Predicate` describes each")]
pub enum Operator {
    Eq,
    Ne,
    In,
    NotIn,
    Lt,
    Le,
    Gt,
    Ge,
    Contains,
    StartsWith,
    Regex,
    IsNull,
    IsNotNull,
}

pub(super) fn read_matcher(fields: &mut Fields) -> Result<Matcher> {
    Ok(Matcher {
        event_types: fields.take_one_or_many("event")?,
        conditions: fields.take_objects("where", 0..=MAX_CONDITIONS, read_condition)?,
    })
}

fn read_condition(fields: &mut Fields) -> Result<Condition> {
    let field = fields.require("property", Fields::take_field)?;
    let predicate = match fields.require("op", Fields::take)? {
        Operator::Eq => Predicate::In(vec![read_operand(fields, &field)?]),
        Operator::Ne => Predicate::NotIn(vec![read_operand(fields, &field)?]),
        Operator::In => Predicate::In(read_operands(fields, &field)?),
        Operator::NotIn => Predicate::NotIn(read_operands(fields, &field)?),
        Operator::Lt => Predicate::Less(read_operand(fields, &field)?),
        Operator::Le => Predicate::LessOrEqual(read_operand(fields, &field)?),
        Operator::Gt => Predicate::Greater(read_operand(fields, &field)?),
        Operator::Ge => Predicate::GreaterOrEqual(read_operand(fields, &field)?),
        Operator::Contains => Predicate::Contains(read_text_operand(fields, &field)?),
        Operator::StartsWith => Predicate::StartsWith(read_text_operand(fields, &field)?),
        Operator::Regex => {
            let pattern = read_text_operand(fields, &field)?;
            Predicate::Regex(
                compile_regex(&pattern, fields.regex_usage).map_err(|error| fields.reject("value", error))?,
            )
        }
        Operator::IsNull => reject_operand(fields).map(|()| Predicate::IsNull)?,
        Operator::IsNotNull => reject_operand(fields).map(|()| Predicate::IsNotNull)?,
    };
    Ok(Condition { field, predicate })
}

fn reject_operand(fields: &mut Fields) -> Result<()> {
    match fields.take::<Value>("value")? {
        Some(value) => Err(fields.reject("value", format!("is_null and is_not_null take no value, found {value}"))),
        None => Ok(()),
    }
}

fn read_operand(fields: &mut Fields, field: &Field) -> Result<Value> {
    let operand = fields.take("value")?.unwrap_or(Value::Null);
    check_operand(fields, field, operand)
}

fn read_operands(fields: &mut Fields, field: &Field) -> Result<Vec<Value>> {
    let operands: Vec<Value> = fields.require("value", Fields::take)?;
    operands.into_iter().map(|operand| check_operand(fields, field, operand)).collect()
}

fn read_text_operand(fields: &mut Fields, field: &Field) -> Result<String> {
    if !PropertyType::String.holds(field.property_type) {
        let message = format!("this operator needs a string, but {:?} has type {}", field.name, field.property_type);
        return Err(fields.reject("op", message));
    }
    fields.require("value", Fields::take)
}

fn check_operand(fields: &Fields, field: &Field, operand: Value) -> Result<Value> {
    match (&operand, field.property_type) {
        (Value::String(_), PropertyType::String)
        | (Value::Boolean(_), PropertyType::Boolean)
        | (Value::Integer(_) | Value::Decimal(_), PropertyType::Integer | PropertyType::Decimal) => Ok(operand),
        (Value::Null, _) => {
            Err(fields.reject("value", "expected a value; to test for null, use is_null or is_not_null"))
        }
        (_, PropertyType::Unknown) => Ok(operand),
        (_, property_type) => {
            let json = serde_json::to_string(&operand).expect("a value serializes");
            Err(fields.reject("value", format!("{:?} has type {property_type}, found {json}", field.name)))
        }
    }
}
