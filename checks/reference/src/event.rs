//! A row of a committed batch, and the order of events within a user.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use userseq_model::query::Field;
use userseq_model::{Amount, Event, EventBatch, Id, Schema, Timestamp, Value};

use crate::derived::DerivedFields;

/// One row of a batch.
#[derive(Clone, Copy)]
pub struct EventRef<'a> {
    pub timestamp: Timestamp,
    batch: &'a EventBatch,
    row: usize,
    derived_fields: Option<&'a DerivedFields<'a>>,
}

impl<'a> EventRef<'a> {
    pub fn new(batch: &'a EventBatch, row: usize) -> Self {
        Self { timestamp: batch.timestamps[row], batch, row, derived_fields: None }
    }

    /// Returns the event with the further properties of one query.
    pub fn with_derived_fields(self, derived_fields: &'a DerivedFields<'a>) -> Self {
        Self { derived_fields: Some(derived_fields), ..self }
    }

    pub fn to_event(self) -> Event {
        self.batch.get_event(self.row)
    }

    pub fn user_id(self) -> Id<'a> {
        self.batch.user_ids.get(self.row)
    }

    pub fn event_type(self) -> &'a str {
        self.batch.event_types.get(self.row).expect("event_type is never null")
    }

    /// Returns the `event_id`, unless it is derived.
    pub fn event_id(self) -> Option<Id<'a>> {
        Some(self.batch.event_ids.get(self.row)).filter(|id| !matches!(id, Id::Generated(_)))
    }

    pub fn get_value(self, field: &Field) -> Value {
        if let Some(value) = self.derived_fields.and_then(|derived_fields| derived_fields.compute_value(field, self)) {
            return value;
        }
        match field.property_index {
            Some(_) => self.batch.find_property(&field.name).map_or(Value::Null, |column| column.get(self.row)),
            None => self.event_type().into(),
        }
    }

    /// Returns the value of a numeric `field`; zero if it is null or if there is no field.
    pub fn get_amount(self, field: Option<&Field>) -> Amount {
        field.and_then(|field| self.get_value(field).to_amount()).unwrap_or_default()
    }

    pub fn get_group(self, breakdown: &[Field]) -> Vec<Value> {
        breakdown.iter().map(|field| self.get_value(field)).collect()
    }

    /// Orders two events of one user. They are equal if they have one identity, or are identical rows without an id.
    #[inline]
    pub fn compare(self, other: Self, schema: &Schema) -> Ordering {
        self.timestamp.cmp(&other.timestamp).then_with(|| self.compare_tied(other, schema))
    }

    fn compare_tied(self, other: Self, schema: &Schema) -> Ordering {
        let get_type_key = |event: Self| {
            let rank = schema.event_order.iter().position(|name| name == event.event_type());
            (rank.unwrap_or(usize::MAX), event.event_type())
        };
        let get_values = |event: Self| widen_numbers(event.to_event().properties);
        let compare_ids = || match (self.event_id(), other.event_id()) {
            (None, None) => get_values(self).cmp(&get_values(other)),
            (left, right) => left.cmp(&right),
        };
        get_type_key(self).cmp(&get_type_key(other)).then_with(compare_ids)
    }
}

/// Returns what identifies an event without an id: its `values`, with all numbers as decimals.
fn widen_numbers(mut values: BTreeMap<String, Value>) -> BTreeMap<String, Value> {
    for value in values.values_mut() {
        if let Some(amount) = value.to_amount() {
            *value = Value::Decimal(amount);
        }
    }
    values
}
