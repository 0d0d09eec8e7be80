//! A row of a committed batch, and the order of events within a user.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use userseq_model::query::Field;
use userseq_model::{Amount, Event, EventBatch, Id, OwnedId, Schema, Timestamp, Value};

use crate::derived::DerivedFields;

/// One row of a batch. It is small, as is [`EventRef`], since a bot has ten million.
pub struct Row<'a> {
    batch: &'a EventBatch,
    index: usize,
    pub kept: Option<Box<KeptFields>>,
}

/// What a row keeps of the event that it replaces.
pub struct KeptFields {
    pub values: BTreeMap<String, Value>,
    /// It applies if the row has none.
    pub event_id: Option<OwnedId>,
}

impl<'a> Row<'a> {
    pub fn new(batch: &'a EventBatch, index: usize) -> Self {
        Self { batch, index, kept: None }
    }

    pub fn get_event(&self) -> EventRef<'_> {
        EventRef { timestamp: self.batch.timestamps[self.index], row: self, derived_fields: None }
    }

    pub fn event_type(&self) -> &'a str {
        self.batch.event_types.get(self.index).expect("event_type is never null")
    }

    /// Returns the `event_id` or the generated id.
    pub fn get_id(&self) -> Id<'a> {
        self.batch.event_ids.get(self.index)
    }
}

/// A row as a query reads it.
#[derive(Clone, Copy)]
pub struct EventRef<'a> {
    pub timestamp: Timestamp,
    row: &'a Row<'a>,
    derived_fields: Option<&'a DerivedFields<'a>>,
}

impl<'a> EventRef<'a> {
    /// Returns the event with the further properties of one query.
    pub fn with_derived_fields(self, derived_fields: &'a DerivedFields<'a>) -> Self {
        Self { derived_fields: Some(derived_fields), ..self }
    }

    pub fn to_event(self) -> Event {
        let mut event = self.row.batch.get_event(self.row.index);
        event.properties.extend(self.row.kept.iter().flat_map(|kept| kept.values.clone()));
        event.event_id = self.event_id().map_or(event.event_id, Into::into);
        event
    }

    /// Returns whether the row's file has a column for the property `name`.
    pub fn has_column(self, name: &str) -> bool {
        self.row.batch.find_property(name).is_some() || self.row.batch.file_columns.contains(name)
    }

    pub fn user_id(self) -> Id<'a> {
        self.row.batch.user_ids.get(self.row.index)
    }

    pub fn event_type(self) -> &'a str {
        self.row.event_type()
    }

    pub fn event_id(self) -> Option<Id<'a>> {
        let kept_id = self.row.kept.as_ref().and_then(|kept| kept.event_id.as_ref());
        Some(self.row.get_id()).filter(|id| !id.is_generated()).or(kept_id.map(OwnedId::as_id))
    }

    pub fn get_property(self, name: &str) -> Value {
        match self.row.batch.find_property(name) {
            Some(column) => column.get(self.row.index),
            None => self.row.kept.as_ref().and_then(|kept| kept.values.get(name).cloned()).unwrap_or(Value::Null),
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
