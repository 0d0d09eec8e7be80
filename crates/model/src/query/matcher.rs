//! Matchers, which select events by type and properties.

use regex::Regex;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::Field;
use super::fields::Fields;
use super::json_types::{Deferred, JsonType, Objects, OneOrMany, define_object};
use super::regex::compile_regex;
use crate::operand_rounding::{OperandRounding, find_rounding_sign};
use crate::{Amount, PropertyType, Result, Value};

const MAX_CONDITIONS: usize = 64;
/// It counts the nested ones too.
pub(super) const MAX_ALTERNATIVES: usize = 32;
const MAX_ALTERNATIVE_DEPTH: usize = 4;

/// Selects the events that have one of the types, pass all conditions and match one of the alternatives.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Matcher {
    /// The accepted types; `None` accepts any.
    pub event_types: Option<Vec<String>>,
    /// The conditions.
    pub conditions: Vec<Condition>,
    /// An event must match at least one, unless there is none.
    pub alternatives: Vec<Matcher>,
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

define_object! {
    /// Selects the events that have one of the types and pass all conditions.
    pub(super) struct MatcherJson -> Matcher {
        /// The accepted types; any by default.
        event: Option<OneOrMany<String>>,
        r#where: Objects<ConditionJson, 0, MAX_CONDITIONS>,
        /// Matchers, of which an event must also pass at least one.
        any: Option<Alternatives>,
    }
}

impl MatcherJson {
    fn resolve(self, _: &Fields) -> Result<Matcher> {
        Ok(Matcher { event_types: self.event, conditions: self.r#where, alternatives: self.any.unwrap_or_default() })
    }
}

/// The matchers within a matcher.
pub(super) struct Alternatives;

impl JsonType for Alternatives {
    type Output = Vec<Matcher>;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Vec<Matcher>> {
        if fields.count_nesting(name) == MAX_ALTERNATIVE_DEPTH {
            return Err(fields.reject(name, format!("may be nested at most {MAX_ALTERNATIVE_DEPTH} deep")));
        }
        let alternatives = Objects::<MatcherJson, 1, MAX_ALTERNATIVES>::read(fields, name, raw)?;
        let count = alternatives.iter().map(|matcher| matcher.list_nested_matchers().len()).sum();
        fields.check_bounds(name, count, 1..=MAX_ALTERNATIVES).map(|_| alternatives)
    }
}

impl Matcher {
    /// Returns the matcher and all alternatives within it, at any depth.
    pub fn list_nested_matchers(&self) -> Vec<&Self> {
        std::iter::once(self).chain(self.alternatives.iter().flat_map(Self::list_nested_matchers)).collect()
    }
}

define_object! {
    /// A test of a property or of `event_type`.
    pub(super) struct ConditionJson -> Condition {
        property: Field,
        op: Operator,
        /// A list for `in` and `not_in`, nothing for `is_null` and `is_not_null`, and one value otherwise.
        value: Option<Deferred<OneOrMany<Value>>>,
    }
}

impl ConditionJson {
    fn resolve(self, fields: &Fields) -> Result<Condition> {
        let read_operand = || match &self.value {
            Some(raw) => self.read_operand(fields, raw),
            None => check_operand(fields, &self.property, Value::Null),
        };
        let read_operands = || -> Result<Vec<Value>> {
            let operands: Vec<&RawValue> = fields.decode("value", self.require_value(fields)?)?;
            operands.into_iter().map(|raw| self.read_operand(fields, raw)).collect()
        };
        let underflow = self.find_underflow(fields);
        let predicate = match self.op {
            Operator::Ge if underflow > 0 => Predicate::Greater(read_operand()?),
            Operator::Lt if underflow > 0 => Predicate::LessOrEqual(read_operand()?),
            Operator::Le if underflow < 0 => Predicate::Less(read_operand()?),
            Operator::Gt if underflow < 0 => Predicate::GreaterOrEqual(read_operand()?),
            Operator::Eq => Predicate::In(vec![read_operand()?]),
            Operator::Ne => Predicate::NotIn(vec![read_operand()?]),
            Operator::In => Predicate::In(read_operands()?),
            Operator::NotIn => Predicate::NotIn(read_operands()?),
            Operator::Lt => Predicate::Less(read_operand()?),
            Operator::Le => Predicate::LessOrEqual(read_operand()?),
            Operator::Gt => Predicate::Greater(read_operand()?),
            Operator::Ge => Predicate::GreaterOrEqual(read_operand()?),
            Operator::Contains => Predicate::Contains(self.read_text_operand(fields)?),
            Operator::StartsWith => Predicate::StartsWith(self.read_text_operand(fields)?),
            Operator::Regex => {
                let regex = compile_regex(&self.read_text_operand(fields)?, &fields.context.regex_usage);
                Predicate::Regex(regex.map_err(|error| fields.reject("value", error))?)
            }
            Operator::IsNull => self.reject_operand(fields).map(|()| Predicate::IsNull)?,
            Operator::IsNotNull => self.reject_operand(fields).map(|()| Predicate::IsNotNull)?,
        };
        Ok(Condition { field: self.property, predicate })
    }

    /// Returns the sign of `value` if it is a bound that rounds to zero, such as `1e-15`, and otherwise 0.
    fn find_underflow(&self, fields: &Fields) -> i8 {
        let text = self.value.as_deref().map_or("", RawValue::get);
        let is_underflow = matches!(self.op, Operator::Lt | Operator::Le | Operator::Gt | Operator::Ge)
            && fields.context.operand_rounding != OperandRounding::Nearest
            && Amount::parse(text) == Some(Amount(0));
        if is_underflow { find_rounding_sign(text) } else { 0 }
    }

    fn read_operand(&self, fields: &Fields, raw: &RawValue) -> Result<Value> {
        let operand = check_operand(fields, &self.property, fields.decode("value", raw)?)?;
        let (rounding, sign) = (fields.context.operand_rounding, find_rounding_sign(raw.get()));
        let Some(amount) = Amount::parse(raw.get()).filter(|_| sign != 0 && self.find_underflow(fields) == 0) else {
            return Ok(operand);
        };
        match (rounding, self.property.property_type) {
            (OperandRounding::Nearest | OperandRounding::KeepSign, _) => Ok(operand),
            (_, PropertyType::Integer) if amount.to_integer().is_none() => Ok(operand),
            // No integer lies between the number and the next decimal on its side.
            (_, PropertyType::Integer) => Value::parse_decimal(&Amount(amount.0 + i128::from(sign)).to_string())
                .ok_or_else(|| fields.reject("value", format!("{raw} has too many digits"))),
            (OperandRounding::Exact, _) => Ok(operand),
            (OperandRounding::Refuse, _) => Err(fields.reject(
                "value",
                format!(
                    "{raw} has over 12 decimal places, which events do not keep, so it is unknown whether a stored \
                     {amount} passes; write at most 12"
                ),
            )),
        }
    }

    fn decode_value(&self, fields: &Fields) -> Result<Value> {
        self.value.as_ref().map_or(Ok(Value::Null), |raw| fields.decode("value", raw))
    }

    fn require_value(&self, fields: &Fields) -> Result<&RawValue> {
        self.value.as_deref().ok_or_else(|| fields.reject("value", "this field is required"))
    }

    fn reject_operand(&self, fields: &Fields) -> Result<()> {
        match self.decode_value(fields)? {
            Value::Null => Ok(()),
            value => Err(fields.reject("value", format!("is_null and is_not_null take no value, found {value}"))),
        }
    }

    fn read_text_operand(&self, fields: &Fields) -> Result<String> {
        let Field { name, property_type, .. } = &self.property;
        if !PropertyType::String.holds(*property_type) {
            return Err(
                fields.reject("op", format!("this operator needs a string, but {name:?} has type {property_type}"))
            );
        }
        fields.decode("value", self.require_value(fields)?)
    }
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
