//! Builds an [`EventBatch`] row by row. A row is converted whole before any of it is appended.

use userseq_model::{DictionaryBuilder, DictionaryColumn, EventBatch, Id, NumberColumn, PropertyColumn, PropertyType};

use crate::binding::{Binding, Target};
use crate::error::RowProblem;
use crate::names::{Reserved, describe_missing_columns};
use crate::parse::{Cell, IdValue, Problem};

/// The values of one property. Rows after its last value are null, and are appended only when needed.
#[derive(Default)]
struct PropertyBuilder {
    dictionary: DictionaryBuilder,
    codes: Vec<u32>,
    numbers: NumberColumn,
    /// The last call of `push_row` that had this property.
    last_attempt: u64,
}

impl PropertyBuilder {
    /// Appends nulls until the column has `row_count` rows.
    #[inline]
    fn pad(&mut self, property_type: PropertyType, row_count: usize) {
        if property_type == PropertyType::String {
            self.codes.resize(row_count, 0);
        } else {
            self.numbers.values.resize(row_count, 0);
            self.numbers.validity.resize(row_count, false);
        }
    }
}

/// The reserved columns of a row, indexed by [`Reserved`], each with the file's name for it.
type ReservedCells<'a> = [Option<(&'a str, Cell<'a>)>; Reserved::ALL.len()];

pub(crate) struct BatchBuilder<'a> {
    binding: &'a Binding,
    /// The target of each column seen so far, by its index in the header.
    targets: Vec<Result<Target, Problem>>,
    batch: EventBatch,
    event_types: DictionaryBuilder,
    /// Indexed like the schema's properties.
    properties: Vec<PropertyBuilder>,
    /// The current row's non-null properties: index, and dictionary code or number.
    pending_values: Vec<(usize, i64)>,
    attempt_count: u64,
}

impl<'a> BatchBuilder<'a> {
    pub(crate) fn new(binding: &'a Binding) -> Self {
        Self {
            binding,
            targets: Vec::new(),
            batch: EventBatch::default(),
            event_types: DictionaryBuilder::default(),
            properties: binding.schema.properties.iter().map(|_| PropertyBuilder::default()).collect(),
            pending_values: Vec::new(),
            attempt_count: 0,
        }
    }

    /// Returns whether the input has the reserved column, as far as its rows have been pushed.
    pub(crate) fn has_column(&self, reserved: Reserved) -> bool {
        self.targets.contains(&Ok(Target::Reserved(reserved)))
    }

    /// Appends a row given as (index in `header`, value) pairs. Between calls `header` may only grow.
    #[inline]
    pub(crate) fn push_row<'r>(
        &mut self,
        header: &'r [String],
        cells: impl Iterator<Item = (usize, Cell<'r>)>,
    ) -> Result<(), Box<RowProblem>> {
        self.targets.extend(header[self.targets.len()..].iter().map(|column| self.binding.find_target(column)));
        self.attempt_count += 1;
        self.pending_values.clear();
        let mut reserved_cells = ReservedCells::default();
        for (column_index, cell) in cells {
            let column = header[column_index].as_str();
            let result = match self.targets[column_index] {
                Ok(Target::Reserved(reserved)) => match reserved_cells[reserved as usize].replace((column, cell)) {
                    None => Ok(()),
                    Some(_) => Err(Problem::RepeatedColumn),
                },
                Ok(Target::Property(index)) => self.convert_property(index, column, cell),
                Ok(Target::Dropped) => Ok(()),
                Err(ref problem) => Err(problem.clone()),
            };
            result.map_err(|problem| describe_cell(column, cell, problem))?;
        }
        self.append_reserved_columns(header, &reserved_cells)?;
        self.append_properties();
        Ok(())
    }

    pub(crate) fn finish(mut self) -> EventBatch {
        self.batch.event_types.dictionary = self.event_types.into_entries();
        for (mut builder, property) in self.properties.into_iter().zip(&self.binding.schema.properties) {
            if builder.codes.is_empty() && builder.numbers.values.is_empty() {
                continue;
            }
            builder.pad(property.property_type, self.batch.len());
            let column = match property.property_type {
                PropertyType::String => PropertyColumn::String(DictionaryColumn {
                    codes: builder.codes,
                    dictionary: builder.dictionary.into_entries(),
                }),
                number_type => wrap_numbers(number_type, builder.numbers),
            };
            self.batch.properties.push((property.name.clone(), column));
        }
        self.batch
    }

    #[inline]
    fn convert_property(&mut self, index: usize, column: &str, cell: Cell<'_>) -> Result<(), Problem> {
        let builder = &mut self.properties[index];
        if std::mem::replace(&mut builder.last_attempt, self.attempt_count) == self.attempt_count {
            return Err(Problem::RepeatedColumn);
        }
        let value = match self.binding.schema.properties[index].property_type {
            PropertyType::String => cell.to_text()?.map(|text| builder.dictionary.intern(&text).into()),
            number_type => cell.to_number(number_type, column, &self.binding.conventions)?,
        };
        self.pending_values.extend(value.map(|value| (index, value)));
        Ok(())
    }

    #[inline]
    fn append_reserved_columns(&mut self, header: &[String], cells: &ReservedCells<'_>) -> Result<(), Box<RowProblem>> {
        let binding = self.binding;
        let get_cell = |reserved: Reserved| match cells[reserved as usize] {
            Some((_, cell)) => cell,
            None if reserved == Reserved::EventType => binding.get_constant_event_type(),
            None => Cell::Null,
        };
        let describe = |reserved: Reserved| {
            move |problem| match cells[reserved as usize] {
                Some((column, cell)) => describe_cell(column, cell, problem),
                None => {
                    let message = describe_missing_columns(header, &binding.conventions.options);
                    RowProblem::new(
                        Some(reserved.name()),
                        None,
                        message.map_or(problem, |text| Problem::Column(text.into())),
                    )
                }
            }
        };
        let user_id = get_cell(Reserved::UserId).to_id().and_then(|id| id.ok_or(Problem::Missing));
        let user_id = user_id.map_err(describe(Reserved::UserId))?;
        let timestamp = get_cell(Reserved::Timestamp).to_timestamp(&binding.conventions);
        let timestamp = timestamp.map_err(describe(Reserved::Timestamp))?;
        let event_type = get_cell(Reserved::EventType).to_event_type().map_err(describe(Reserved::EventType))?;
        let event_id = get_cell(Reserved::EventId).to_id().map_err(describe(Reserved::EventId))?;
        let occurrence = get_cell(Reserved::Occurrence).to_occurrence().map_err(describe(Reserved::Occurrence))?;

        user_id.append_to(&mut self.batch.user_ids);
        self.batch.timestamps.push(timestamp);
        self.batch.event_types.codes.push(self.event_types.intern(&event_type));
        event_id.unwrap_or(IdValue::Parsed(Id::Derived(occurrence))).append_to(&mut self.batch.event_ids);
        Ok(())
    }

    #[inline]
    fn append_properties(&mut self) {
        for &(index, value) in &self.pending_values {
            let (builder, property_type) =
                (&mut self.properties[index], self.binding.schema.properties[index].property_type);
            builder.pad(property_type, self.batch.len() - 1);
            match property_type {
                PropertyType::String => builder.codes.push(value as u32),
                _ => builder.numbers.push(Some(value)),
            }
        }
    }
}

/// Returns `numbers` as a column of `property_type`, which is not `string`.
pub(crate) fn wrap_numbers(property_type: PropertyType, numbers: NumberColumn) -> PropertyColumn {
    match property_type {
        PropertyType::Integer => PropertyColumn::Integer(numbers),
        PropertyType::Decimal => PropertyColumn::Decimal(numbers),
        PropertyType::Boolean => PropertyColumn::Boolean(numbers),
        PropertyType::String => unreachable!("a string property holds no numbers"),
    }
}

#[cold]
fn describe_cell(column: &str, cell: Cell<'_>, problem: Problem) -> Box<RowProblem> {
    let problem = match (cell, problem) {
        (Cell::Nested(_), Problem::WrongType(_) | Problem::NotTimestamp) => Problem::Nested,
        (_, problem) => problem,
    };
    RowProblem::new(Some(column), cell.format_value().as_deref(), problem)
}
