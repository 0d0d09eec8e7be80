//! Converts an Arrow record batch to an [`EventBatch`]: by column, or by row to locate its invalid values.

use std::cell::RefCell;

use arrow_array::{Array, RecordBatch};
use userseq_model::{
    DictionaryColumn, EventBatch, Id, IdColumn, OldValue, PropertyColumn, PropertyType, SparseColumn, Timestamp,
};

use super::column::{list_float_respellings, list_nanosecond_respellings};
use super::strings::{copy_dictionary, copy_distinct_strings, copy_text_ids};
use super::{ArrowColumn, get_header};
use crate::binding::{Binding, Target};
use crate::builder::BatchBuilder;
use crate::column_builders::{NumberBuilder, StringBuilder};
use crate::names::Reserved;
use crate::parse::{Cell, IdValue, Problem, check_timestamp, is_null_key, may_be_instant};
use crate::respellings::RespellingLog;
use crate::{Error, Result};

/// `targets` has one entry per column of `batch`, whose first row has the number `first_row`.
pub(crate) fn convert_record_batch(
    binding: &Binding,
    targets: &[Target],
    batch: &RecordBatch,
    first_row: u64,
) -> Result<EventBatch> {
    let mut columns = Vec::new();
    for ((field, array), &target) in batch.schema_ref().fields().iter().zip(batch.columns()).zip(targets) {
        if target == Target::Dropped
            && !field.name().is_empty()
            && array.logical_null_count() < array.len()
            && let Err(problem) = binding.find_target(field.name())
        {
            return Err(Error::from_input(&binding.input, format!("column {:?}: {problem}", field.name())));
        }
        let column = if target == Target::Dropped { Ok(ArrowColumn::Null) } else { ArrowColumn::new(field, array) };
        let mut column = column.map_err(|cause| Error::from_input(&binding.input, cause))?;
        if binding.conventions.options.has_legacy_numbers && target != Target::Dropped {
            column = column.with_legacy_ties(array).map_err(|cause| Error::from_input(&binding.input, cause))?;
        }
        columns.push(column);
    }
    let mut array_respellings = Vec::new();
    for (column_index, array) in
        batch.columns().iter().enumerate().filter(|(index, _)| targets[*index] != Target::Dropped)
    {
        let is_label = match targets[column_index] {
            Target::Property(index) => binding.schema.properties[index].property_type == PropertyType::String,
            target => target == Target::Reserved(Reserved::EventType),
        };
        let describe = |cause| Error::from_input(&binding.input, cause);
        let mut respellings = list_float_respellings(array, is_label).map_err(describe)?;
        if targets[column_index] == Target::Reserved(Reserved::Timestamp) {
            respellings.extend(list_nanosecond_respellings(array).map_err(describe)?);
        }
        array_respellings.extend(respellings.into_iter().map(|(row, old_value)| (row, column_index, old_value)));
    }
    array_respellings.sort_by_key(|(row, ..)| *row);
    let converter = Converter {
        binding,
        targets,
        header: get_header(batch.schema_ref()),
        columns,
        row_count: batch.num_rows(),
        array_respellings,
        respellings: RefCell::default(),
    };
    let has_former_id = converter.header.iter().any(|column| binding.names.was_event_id(column));
    if binding.is_table()
        || binding.conventions.options.user_id_columns.len() > 1
        || has_former_id
        || converter.has_stream_evidence()
    {
        return converter.convert_by_row(first_row);
    }
    converter.convert_by_column().or_else(|_| converter.convert_by_row(first_row))
}

struct Converter<'a> {
    binding: &'a Binding,
    targets: &'a [Target],
    header: Vec<String>,
    columns: Vec<ArrowColumn>,
    row_count: usize,
    /// The row, the column index and the other reading of each value whose [`Cell`] does not show it, in row order.
    array_respellings: Vec<(usize, usize, OldValue)>,
    respellings: RefCell<RespellingLog>,
}

impl Converter<'_> {
    /// Returns whether the input is a stream whose values may give a property its type or prove a decimal separator.
    /// Only valid rows may do so.
    fn has_stream_evidence(&self) -> bool {
        if self.binding.inferred_schema.is_some() {
            return false;
        }
        self.targets.iter().zip(&self.columns).any(|(target, column)| {
            let Target::Property(index) = *target else { return false };
            match self.binding.schema.properties[index].property_type {
                PropertyType::Unknown => !matches!(column, ArrowColumn::Null),
                PropertyType::Integer | PropertyType::Decimal => {
                    matches!(column, ArrowColumn::String(_) | ArrowColumn::Dictionary(_))
                }
                PropertyType::String | PropertyType::Boolean => false,
            }
        })
    }

    fn convert_by_column(&self) -> Result<EventBatch, Problem> {
        let mut batch = EventBatch {
            user_ids: self.convert_ids(Reserved::UserId, |_| Err(Problem::Missing))?,
            timestamps: self.convert_timestamps()?,
            event_types: self.convert_event_types()?,
            event_ids: self.convert_event_ids()?,
            ..EventBatch::default()
        };
        for (column_index, target) in self.targets.iter().enumerate() {
            if let Target::Property(index) = *target {
                self.add_property(column_index, index, &mut batch)?;
            }
        }
        let mut respellings = self.respellings.take();
        for (row, column_index, old_value) in &self.array_respellings {
            respellings.add(self.binding, self.targets[*column_index], *row, old_value.clone());
        }
        batch.respellings = respellings.finish(batch.len());
        Ok(batch)
    }

    /// Returns the value of `cell` in `row` of an id, an event type or a `string` property.
    #[inline(always)]
    fn respell<'c>(&self, target: Target, row: usize, cell: Cell<'c>) -> Result<Cell<'c>, Problem> {
        let respelled = match target {
            Target::Reserved(reserved) => cell.respell_key(reserved, "", &self.binding.conventions)?,
            _ => cell.respell_label("", &self.binding.conventions)?,
        };
        self.respellings.borrow_mut().add_text(self.binding, target, row, cell, respelled.is_some());
        // Only an export has such an id. It is null without the metadata, which Python up to 0.3.0 removed.
        if target == Target::Reserved(Reserved::EventId)
            && matches!((cell, respelled), (Cell::String(text), None) if is_null_key(text))
        {
            self.respellings.borrow_mut().add(self.binding, target, row, OldValue::Null);
        }
        Ok(respelled.unwrap_or(cell))
    }

    fn convert_by_row(&self, first_row: u64) -> Result<EventBatch> {
        let (mut builder, mut array_respellings) =
            (BatchBuilder::new(self.binding), self.array_respellings.iter().peekable());
        for row in 0..self.row_count {
            let cells = self.columns.iter().map(|column| column.get_cell(row)).enumerate();
            let cells = cells.filter(|(column_index, _)| self.targets[*column_index] != Target::Dropped);
            let outcome = builder.push_row(&self.header, cells.clone());
            while let Some((_, column_index, old_value)) = array_respellings.next_if(|entry| entry.0 == row) {
                outcome.iter().for_each(|()| builder.add_respelling(*column_index, old_value.clone()));
            }
            if let Err(problem) = outcome {
                let record: serde_json::Value =
                    cells.map(|(index, cell)| (self.header[index].clone(), cell.format_value())).collect();
                self.binding.reject_row(*problem, first_row + row as u64, &record.to_string())?;
            }
        }
        Ok(builder.finish())
    }

    fn get_column(&self, reserved: Reserved) -> &ArrowColumn {
        let index = self.targets.iter().position(|&target| target == Target::Reserved(reserved));
        index.map_or(&ArrowColumn::Null, |index| &self.columns[index])
    }

    fn convert_event_ids(&self) -> Result<IdColumn, Problem> {
        if let ArrowColumn::Null = self.get_column(Reserved::Occurrence) {
            return self.convert_ids(Reserved::EventId, |_| Ok(Id::MISSING));
        }
        let mut generated_ids = Vec::with_capacity(self.row_count);
        self.get_column(Reserved::Occurrence).visit_cells(
            0..self.row_count,
            #[inline(always)]
            |cell| cell.to_generated_id().map(|id| generated_ids.push(id)),
        )?;
        self.convert_ids(Reserved::EventId, |row| Ok(Id::Generated(generated_ids[row])))
    }

    /// `get_default` returns the id of a row that has none.
    fn convert_ids(
        &self,
        reserved: Reserved,
        get_default: impl Fn(usize) -> Result<Id<'static>, Problem>,
    ) -> Result<IdColumn, Problem> {
        if let ArrowColumn::Integer(array) = self.get_column(reserved)
            && array.null_count() == 0
            && array.values().iter().fold(0, |bits, value| bits | value) >= 0
        {
            let words = array.values().iter().map(|&value| value as u64).collect();
            return Ok(IdColumn { words, ..IdColumn::default() });
        } else if let ArrowColumn::String(array) = self.get_column(reserved)
            && let Some(ids) = copy_text_ids(array)
        {
            return Ok(ids);
        }
        let mut ids = IdColumn { words: Vec::with_capacity(self.row_count), ..IdColumn::default() };
        let (string_count, byte_count) = self.get_column(reserved).measure_strings();
        ids.texts.reserve(string_count, byte_count);
        self.get_column(reserved).visit_cells(
            0..self.row_count,
            #[inline(always)]
            |cell| {
                match self.respell(Target::Reserved(reserved), ids.len(), cell)?.to_id()? {
                    Some(id) => id.append_to(&mut ids),
                    None => IdValue::Parsed(get_default(ids.len())?).append_to(&mut ids),
                }
                Ok(())
            },
        )?;
        Ok(ids)
    }

    fn convert_timestamps(&self) -> Result<Vec<Timestamp>, Problem> {
        let column = self.get_column(Reserved::Timestamp);
        if let ArrowColumn::Timestamp(array) = column
            && array.null_count() == 0
            && self.binding.conventions.options.replaced_range.is_none()
        {
            array.values().iter().try_for_each(|&timestamp| check_timestamp(timestamp).map(drop))?;
            return Ok(array.values().to_vec());
        }
        let (mut timestamps, mut respellings) = (Vec::with_capacity(self.row_count), self.respellings.borrow_mut());
        column.visit_cells(
            0..self.row_count,
            #[inline(always)]
            |cell| {
                let timestamp = cell.to_timestamp(&self.binding.conventions)?;
                respellings.add_timestamp(self.binding, timestamps.len(), cell, timestamp);
                timestamps.push(timestamp);
                Ok(())
            },
        )?;
        Ok(timestamps)
    }

    fn convert_event_types(&self) -> Result<DictionaryColumn, Problem> {
        let target = Target::Reserved(Reserved::EventType);
        let column = match self.binding.get_constant_event_type().format_value() {
            Some(name) if !self.targets.contains(&target) => {
                DictionaryColumn { codes: vec![1; self.row_count], dictionary: [name].into_iter().collect() }
            }
            _ => self.convert_strings(target, self.get_column(Reserved::EventType), 0..self.row_count)?,
        };
        column.dictionary.iter().try_for_each(|name| Cell::String(name).to_event_type().map(drop))?;
        if column.codes.contains(&0) { Err(Problem::Missing) } else { Ok(column) }
    }

    /// Adds a column to `batch` as the property at `index`, unless it is null in every row.
    fn add_property(&self, column_index: usize, index: usize, batch: &mut EventBatch) -> Result<(), Problem> {
        let column = match self.columns[column_index].find_sparse_rows() {
            None => self.convert_property(column_index, index, 0..self.row_count, batch)?,
            Some(rows) => {
                let values = self.convert_property(column_index, index, rows.iter().map(|&row| row as usize), batch)?;
                values.map(|values| SparseColumn { rows, values, row_count: self.row_count }.into())
            }
        };
        batch.properties.extend(column.map(|column| (self.binding.schema.properties[index].name.clone(), column)));
        Ok(())
    }

    /// Returns the values of `rows`, unless all are null. `batch` counts those that are rounded.
    fn convert_property(
        &self,
        column_index: usize,
        index: usize,
        rows: impl ExactSizeIterator<Item = usize> + Clone,
        batch: &mut EventBatch,
    ) -> Result<Option<PropertyColumn>, Problem> {
        let (column, target) = (&self.columns[column_index], Target::Property(index));
        let first_value =
            column.visit_cells(rows.clone(), |cell| if matches!(cell, Cell::Null) { Ok(()) } else { Err(cell) });
        let property_type = match (first_value, self.binding.schema.properties[index].property_type) {
            (Ok(()), _) => return Ok(None),
            (Err(cell), PropertyType::Unknown) => self.binding.infer_type(index, cell),
            (Err(_), property_type) => property_type,
        };
        if property_type == PropertyType::String {
            return Ok(Some(PropertyColumn::String(self.convert_strings(target, column, rows)?)));
        }
        let (mut numbers, mut remaining_rows) = (NumberBuilder::new(property_type, rows.len()), rows.clone());
        column.visit_cells(
            rows,
            #[inline(always)]
            |cell| {
                let number =
                    cell.to_number(numbers.property_type, &self.header[column_index], &self.binding.conventions)?;
                if let Some((row, number)) = remaining_rows.next().zip(number) {
                    self.respellings.borrow_mut().add_number(self.binding, target, row, cell, number);
                }
                numbers.push(number);
                Ok(())
            },
        )?;
        Ok(Some(numbers.finish(batch)))
    }

    /// Records the other readings of `strings`, which are the values of `rows` and were copied in bulk.
    fn add_string_respellings(&self, target: Target, strings: &DictionaryColumn, rows: impl Iterator<Item = usize>) {
        let has_readings = Vec::from_iter(std::iter::once(false).chain(strings.dictionary.iter().map(may_be_instant)));
        if has_readings.contains(&true) {
            for (row, code) in rows.zip(&strings.codes).filter(|(_, code)| has_readings[**code as usize]) {
                let cell = Cell::String(strings.dictionary.get(*code as usize - 1));
                self.respellings.borrow_mut().add_text(self.binding, target, row, cell, false);
            }
        }
    }

    fn convert_strings(
        &self,
        target: Target,
        column: &ArrowColumn,
        rows: impl ExactSizeIterator<Item = usize> + Clone,
    ) -> Result<DictionaryColumn, Problem> {
        if let ArrowColumn::Dictionary(array) = column {
            return copy_dictionary(array, rows.clone())
                .inspect(|strings| self.add_string_respellings(target, strings, rows));
        } else if let ArrowColumn::String(array) = column
            && rows.len() == array.len()
            && let Some(strings) = copy_distinct_strings(array)
        {
            self.add_string_respellings(target, &strings, rows);
            return Ok(strings);
        }
        let (mut strings, mut codes) = (StringBuilder::default(), Vec::with_capacity(rows.len()));
        let mut remaining_rows = rows.clone();
        column.visit_cells(
            rows,
            #[inline(always)]
            |cell| {
                let text = self.respell(target, remaining_rows.next().unwrap_or_default(), cell)?.to_text()?;
                codes.push(text.map_or(0, |text| strings.add(&text)));
                Ok(())
            },
        )?;
        Ok(DictionaryColumn { codes, dictionary: strings.into_entries() })
    }
}
