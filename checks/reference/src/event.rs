//! A row of a committed batch, and the order of events within a user.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use userseq_model::query::Field;
use userseq_model::{Amount, Event, EventBatch, Id, OwnedId, Schema, Timestamp, Value};

use crate::derived::DerivedFields;

/// One row of a batch.
#[derive(Clone, Copy)]
pub struct EventRef<'a> {
    pub timestamp: Timestamp,
    batch: &'a EventBatch,
    row: usize,
    /// The values that the row kept from the event that it replaced.
    kept_values: Option<&'a BTreeMap<String, Value>>,
    kept_id: Option<&'a OwnedId>,
    derived_fields: Option<&'a DerivedFields<'a>>,
}

impl<'a> EventRef<'a> {
    pub fn new(batch: &'a EventBatch, row: usize) -> Self {
        Self { timestamp: batch.timestamps[row], batch, row, kept_values: None, kept_id: None, derived_fields: None }
    }

    /// Returns the event with the further properties of one query.
    pub fn with_derived_fields(self, derived_fields: &'a DerivedFields<'a>) -> Self {
        Self { derived_fields: Some(derived_fields), ..self }
    }

    pub fn with_kept_values(self, kept_values: &'a BTreeMap<String, Value>, kept_id: Option<&'a OwnedId>) -> Self {
        Self { kept_values: Some(kept_values).filter(|values| !values.is_empty()), kept_id, ..self }
    }

    pub fn to_event(self) -> Event {
        let mut event = self.batch.get_event(self.row);
        event.properties.extend(self.kept_values.cloned().unwrap_or_default());
        event.event_id = self.event_id().map_or(event.event_id, Into::into);
        event
    }

    /// Returns whether the row's file has a column for the property `name`.
    pub fn has_column(self, name: &str) -> bool {
        self.batch.find_property(name).is_some() || self.batch.file_columns.contains(name)
    }

    pub fn user_id(self) -> Id<'a> {
        self.batch.user_ids.get(self.row)
    }

    pub fn event_type(self) -> &'a str {
        self.batch.event_types.get(self.row).expect("event_type is never null")
    }

    /// Returns the `event_id` or the generated id.
    pub fn get_id(self) -> Id<'a> {
        self.batch.event_ids.get(self.row)
    }

    pub fn event_id(self) -> Option<Id<'a>> {
        Some(self.get_id()).filter(|id| !id.is_generated()).or(self.kept_id.map(OwnedId::as_id))
    }

    pub fn get_property(self, name: &str) -> Value {
        match self.batch.find_property(name) {
            Some(column) => column.get(self.row),
            None => self.kept_values.and_then(|values| values.get(name).cloned()).unwrap_or(Value::Null),
        }
    }

    pub fn get_value(self, field: &Field) -> Value {
        if let Some(value) = self.derived_fields.and_then(|derived_fields| derived_fields.compute_value(field, self)) {
            return value;
        }
        match field.property_index {
            Some(_) => self.get_property(&field.name),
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

    /// Orders two events of one user by their timestamps and types. Equal ones are *ties*.
    #[inline]
    pub fn compare_times_and_types(self, other: Self, schema: &Schema) -> Ordering {
        let get_type_key = |event: Self| {
            let rank = schema.event_order.iter().position(|name| name == event.event_type());
            (rank.unwrap_or(usize::MAX), event.event_type())
        };
        self.timestamp.cmp(&other.timestamp).then_with(|| get_type_key(self).cmp(&get_type_key(other)))
    }

    /// Returns what orders the event among its ties.
    pub fn get_tie_key(self) -> (Option<OwnedId>, BTreeMap<String, Value>) {
        let values = self.to_event().properties.into_iter().map(|(name, value)| (name, widen_number(value)));
        (self.event_id().map(Into::into), values.collect())
    }
}

/// Converts an integer to the decimal that it equals.
pub fn widen_number(value: Value) -> Value {
    value.to_amount().map_or(value, Value::Decimal)
}
