//! Evaluates a predicate on single values, outside the scan of a query.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use super::Predicate;
use crate::{Amount, Value};

/// A value, borrowed. Integers and decimals are one kind, so that they compare with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scalar<'a> {
    /// No value.
    Null,
    /// A `boolean`.
    Boolean(bool),
    /// An `integer` or a `decimal`.
    Number(Amount),
    /// A `string`.
    Text(&'a str),
}

impl<'a> From<&'a Value> for Scalar<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Boolean(value) => Self::Boolean(*value),
            Value::String(text) => Self::Text(text),
            _ => value.to_amount().map_or(Self::Null, Self::Number),
        }
    }
}

/// A [`Predicate`] whose list of operands is indexed.
pub struct ValueTest<'a> {
    predicate: &'a Predicate,
    operands: BTreeSet<Scalar<'a>>,
}

impl<'a> ValueTest<'a> {
    /// Indexes the operands of `predicate`.
    pub fn new(predicate: &'a Predicate) -> Self {
        let operands = match predicate {
            Predicate::In(operands) | Predicate::NotIn(operands) => operands.iter().map(Scalar::from).collect(),
            _ => BTreeSet::new(),
        };
        Self { predicate, operands }
    }

    /// Returns whether `value` passes. It fails every comparison with an operand of another kind.
    pub fn accepts(&self, value: Scalar) -> bool {
        let compare = |operand: &Value| {
            let operand = Scalar::from(operand);
            (std::mem::discriminant(&value) == std::mem::discriminant(&operand)).then(|| value.cmp(&operand))
        };
        let text = if let Scalar::Text(text) = value { Some(text) } else { None };
        match self.predicate {
            Predicate::In(_) => self.operands.contains(&value),
            Predicate::NotIn(_) => !self.operands.contains(&value),
            Predicate::Less(operand) => compare(operand).is_some_and(Ordering::is_lt),
            Predicate::LessOrEqual(operand) => compare(operand).is_some_and(Ordering::is_le),
            Predicate::Greater(operand) => compare(operand).is_some_and(Ordering::is_gt),
            Predicate::GreaterOrEqual(operand) => compare(operand).is_some_and(Ordering::is_ge),
            Predicate::Contains(part) => text.is_some_and(|text| text.contains(part.as_str())),
            Predicate::StartsWith(prefix) => text.is_some_and(|text| text.starts_with(prefix.as_str())),
            Predicate::Regex(regex) => text.is_some_and(|text| regex.is_match(text)),
            Predicate::IsNull => value == Scalar::Null,
            Predicate::IsNotNull => value != Scalar::Null,
        }
    }
}
