//! Recognises the rows that a load will skip, before its types and readings are known.
//!
//! Invariant: `BatchBuilder` rejects each such row, whatever the other rows prove.

use userseq_model::PropertyType;

use crate::names::{Reserved, Role, find_missing_columns};
use crate::parse::{Cell, Conventions, Problem};
use crate::survey::find_role_property;
use crate::{DateOrder, FloatLabels, ReadOptions};

/// Validates the rows of one block.
pub(crate) struct RowValidator {
    /// One for each date order that the load may have.
    conventions: [Conventions; 2],
    /// The reserved columns for which each row needs a value.
    required_columns: Vec<Reserved>,
    /// The role of each column, and the type of its property in the dataset.
    columns: Vec<(Role, PropertyType)>,
}

impl RowValidator {
    /// Returns `None` unless `options` skip invalid rows.
    pub(crate) fn new(options: &ReadOptions) -> Option<Self> {
        options.rejected_rows.as_ref()?;
        let conventions = [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| {
            let (date_order, float_labels) = (options.date_order.or(Some(order)), Some(FloatLabels::Verbatim));
            Conventions { options: ReadOptions { date_order, float_labels, ..options.clone() }, ..Default::default() }
        });
        Some(Self { conventions, required_columns: find_missing_columns(&[], options), columns: Vec::new() })
    }

    /// Appends the next column of the header.
    pub(crate) fn add_column(&mut self, role: &Role) {
        let schema = self.conventions[0].options.existing_schema.as_deref();
        let property = schema.and_then(|schema| find_role_property(schema, role));
        self.columns.push((role.clone(), property.map_or(PropertyType::Unknown, |property| property.property_type)));
    }

    /// Returns `false` if the row with `cells`, each with the index of its column, is invalid in every reading.
    pub(crate) fn may_be_valid<'a>(&self, cells: impl Iterator<Item = (usize, Cell<'a>)>) -> bool {
        let mut has_value = [false; Reserved::ALL.len()];
        for (column_index, cell) in cells {
            match self.columns[column_index] {
                (Role::Reserved(reserved), _) => match self.check_reserved_cell(reserved, cell) {
                    Ok(is_present) => has_value[reserved as usize] |= is_present,
                    // Another column of `--user-id` may have the value.
                    Err(_) if reserved == Reserved::UserId => {}
                    Err(_) => return false,
                },
                (Role::Property { .. }, property_type) if !self.may_hold_cell(property_type, cell) => return false,
                _ => {}
            }
        }
        self.required_columns.iter().all(|reserved| has_value[*reserved as usize])
    }

    /// Returns whether `cell` is not null.
    fn check_reserved_cell(&self, reserved: Reserved, cell: Cell<'_>) -> Result<bool, Problem> {
        let [conventions, other_conventions] = &self.conventions;
        let get_key = || cell.respell_key(reserved, "", conventions).map(|respelled| respelled.unwrap_or(cell));
        match reserved {
            Reserved::UserId if conventions.options.table_key_type.is_some() => {
                Ok(cell.to_text()?.is_some_and(|key| !key.is_empty()))
            }
            Reserved::UserId | Reserved::EventId => Ok(get_key()?.to_id()?.is_some()),
            Reserved::Timestamp => {
                cell.to_timestamp(conventions).or_else(|_| cell.to_timestamp(other_conventions)).map(|_| true)
            }
            Reserved::EventType => get_key()?.to_event_type().map(|_| true),
            Reserved::Occurrence => cell.to_occurrence().map(|_| true),
        }
    }

    fn may_hold_cell(&self, property_type: PropertyType, cell: Cell<'_>) -> bool {
        match property_type {
            PropertyType::String | PropertyType::Unknown => cell.to_text().is_ok(),
            _ => {
                matches!(cell.to_number(property_type, "", &self.conventions[0]), Ok(_) | Err(Problem::AmbiguousNumber))
            }
        }
    }
}
