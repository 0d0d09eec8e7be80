//! Converts an Arrow record batch to an [`EventBatch`]: by column, or by row to locate its invalid values.

use arrow_array::{Array, RecordBatch};
use userseq_model::{
    DictionaryColumn, EventBatch, Id, IdColumn, PropertyColumn, PropertyType, SparseColumn, Timestamp,
    TimestampRounding,
};

use super::column::round_nanoseconds;
use super::strings::{copy_dictionary, copy_distinct_strings, copy_text_ids};
use super::{ArrowColumn, EntryColumns, has_entries};
use crate::binding::{Binding, Target};
use crate::builder::BatchBuilder;
use crate::column_builders::{NumberBuilder, StringBuilder};
use crate::names::Reserved;
use crate::parse::{Cell, CellReader, IdValue, Problem, check_timestamp, is_placeholder_id};
use crate::reader::MAX_BATCH_CELL_COUNT;
use crate::{Error, Result};

/// `targets` has one entry per column of `batch`, whose first row has the number `first_row`. Returns one batch, or several if
/// its maps have many keys.
pub(crate) fn convert_record_batch(
    binding: &Binding,
    targets: &[Target],
    batch: &RecordBatch,
    first_row: u64,
) -> Result<Vec<EventBatch>> {
    let (mut columns, mut rounding_reader) = (Vec::new(), CellReader::new(&binding.conventions));
    let describe = |cause: &dyn std::fmt::Display| Error::from_input(&binding.input, cause);
    for ((field, array), &target) in batch.schema_ref().fields().iter().zip(batch.columns()).zip(targets) {
        if target == Target::Dropped
            && !field.name().is_empty()
            && !has_entries(field, &binding.names)
            && array.logical_null_count() < array.len()
            && let Err(problem) = binding.find_target(field.name())
        {
            return Err(Error::from_input(&binding.input, format!("column {:?}: {problem}", field.name())));
        }
        let mut array = array.clone();
        if target == Target::Reserved(Reserved::Timestamp)
            && let Some(rounded) = round_nanoseconds(&array).map_err(|cause| describe(&cause))?
            && rounding_reader.is_rounding("", TimestampRounding::Truncate).map_err(|cause| describe(&cause))?
        {
            array = rounded;
        }
        let column = if target == Target::Dropped { Ok(ArrowColumn::Null) } else { ArrowColumn::new(field, &array) };
        columns.push(column.map_err(|cause| describe(&cause))?);
    }
    let entries = EntryColumns::new(batch, &binding.names).map_err(|cause| describe(&cause))?;
    let converter = Converter { binding, targets, columns, entries, row_count: batch.num_rows() };
    let mut events = converter.can_convert_by_column().then(|| converter.convert_by_column().ok()).flatten();
    if let Some(events) = &mut events {
        binding.record_row_numbers(events, first_row..first_row.saturating_add(batch.num_rows() as u64));
    }
    let mut batches = events.map_or_else(|| converter.convert_by_row(batch, first_row), |events| Ok(vec![events]))?;
    rounding_reader.accept_claims().map_err(|problem| problem.locate(&binding.input, first_row))?;
    let settings = rounding_reader.into_settings();
    for events in &mut batches {
        events.parse_settings.merge(&settings).map_err(|cause| describe(&cause))?;
    }
    Ok(batches)
}

struct Converter<'a> {
    binding: &'a Binding,
    targets: &'a [Target],
    columns: Vec<ArrowColumn>,
    entries: EntryColumns,
    row_count: usize,
}

impl Converter<'_> {
    /// Returns `false` if a value depends on another column of its row. In a stream, the first valid row gives an untyped
    /// property its type.
    fn can_convert_by_column(&self) -> bool {
        let (conventions, properties) = (&self.binding.conventions, &self.binding.schema().properties);
        let is_untyped = |(target, column): (&Target, &ArrowColumn)| {
            matches!(*target, Target::Property(index) if properties[index].property_type == PropertyType::Unknown)
                && !matches!(column, ArrowColumn::Null)
        };
        let check_id = |cell| if is_placeholder_id(cell) { Err(()) } else { Ok(()) };
        let has_plain_user_ids = match conventions.options.user_id_columns.len() {
            0 => true,
            1 => self.get_column(Reserved::UserId).visit_cells(0..self.row_count, check_id).is_ok(),
            _ => false,
        };
        has_plain_user_ids
            && self.entries.is_empty()
            && !conventions.is_table()
            && !(conventions.is_stream() && self.targets.iter().zip(&self.columns).any(is_untyped))
    }

    fn convert_by_column(&self) -> Result<EventBatch, Problem> {
        let mut reader = CellReader::new(&self.binding.conventions);
        let mut batch = EventBatch {
            user_ids: self.convert_ids(Reserved::UserId, |_| Err(Problem::Missing), &mut reader)?,
            timestamps: self.convert_timestamps(&mut reader)?,
            event_types: self.convert_event_types(&mut reader)?,
            event_ids: self.convert_event_ids(&mut reader)?,
            ..EventBatch::default()
        };
        for (column, target) in self.columns.iter().zip(self.targets) {
            if let Target::Property(index) = *target {
                self.add_property(column, index, &mut batch, &mut reader)?;
            }
        }
        batch.parse_settings = reader.finish()?;
        Ok(batch)
    }

    /// Returns the value that `cell` stands for as an id, an event type or a `string` property.
    #[inline(always)]
    fn normalize<'c>(&self, target: Target, cell: Cell<'c>, reader: &mut CellReader<'_>) -> Result<Cell<'c>, Problem> {
        let cell = match target {
            Target::Reserved(reserved) => reader.normalize_key(cell, reserved)?,
            Target::Property(index) => reader.normalize_label(cell, &self.binding.schema().properties[index].name)?,
            Target::Dropped => cell,
        };
        reader.defer_claims().map(|()| cell)
    }

    fn convert_by_row(&self, batch: &RecordBatch, first_row: u64) -> Result<Vec<EventBatch>> {
        let (mut builder, mut batches) = (BatchBuilder::new(self.binding), Vec::new());
        let mut entries = self.entries.create_reader(batch, &self.binding.names);
        builder.set_targets(self.targets);
        for row in 0..self.row_count {
            if builder.count_cells() >= MAX_BATCH_CELL_COUNT {
                batches.push(builder.take_rows().finish());
            }
            let describe = |cause| format!("row {}, {cause}", first_row + row as u64);
            entries.read_row(row).map_err(|cause| Error::from_input(&self.binding.input, describe(cause)))?;
            let cells = self.columns.iter().map(|column| column.get_cell(row)).enumerate();
            let cells = cells.filter(|(column_index, _)| self.targets[*column_index] != Target::Dropped);
            let cells = cells.chain(entries.cells.iter().copied());
            if let Err(problem) = builder.push_row(first_row + row as u64, &entries.header, cells.clone()) {
                let record: serde_json::Value =
                    cells.map(|(index, cell)| (entries.header[index].clone(), cell.format_value())).collect();
                self.binding.reject_row(*problem, first_row + row as u64, &record.to_string())?;
            }
        }
        batches.push(builder.finish());
        Ok(batches)
    }

    fn get_column(&self, reserved: Reserved) -> &ArrowColumn {
        let index = self.targets.iter().position(|&target| target == Target::Reserved(reserved));
        index.map_or(&ArrowColumn::Null, |index| &self.columns[index])
    }

    fn convert_event_ids(&self, reader: &mut CellReader<'_>) -> Result<IdColumn, Problem> {
        if let ArrowColumn::Null = self.get_column(Reserved::Occurrence) {
            return self.convert_ids(Reserved::EventId, |_| Ok(Id::MISSING), reader);
        }
        let mut generated_ids = Vec::with_capacity(self.row_count);
        self.get_column(Reserved::Occurrence).visit_cells(
            0..self.row_count,
            #[inline(always)]
            |cell| cell.to_generated_id().map(|id| generated_ids.push(id)),
        )?;
        self.convert_ids(Reserved::EventId, |row| Ok(Id::Generated(generated_ids[row])), reader)
    }

    /// `get_default` returns the id of a row that has none.
    fn convert_ids(
        &self,
        reserved: Reserved,
        get_default: impl Fn(usize) -> Result<Id<'static>, Problem>,
        reader: &mut CellReader<'_>,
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
                match self.normalize(Target::Reserved(reserved), cell, reader)?.to_id()? {
                    Some(id) => id.append_to(&mut ids),
                    None => IdValue::Parsed(get_default(ids.len())?).append_to(&mut ids),
                }
                Ok(())
            },
        )?;
        Ok(ids)
    }

    fn convert_timestamps(&self, reader: &mut CellReader<'_>) -> Result<Vec<Timestamp>, Problem> {
        let column = self.get_column(Reserved::Timestamp);
        if let ArrowColumn::Timestamp(array) = column
            && array.null_count() == 0
            && self.binding.conventions.options.replaced_range.is_none()
        {
            array.values().iter().try_for_each(|&timestamp| check_timestamp(timestamp).map(drop))?;
            return Ok(array.values().to_vec());
        }
        let mut timestamps = Vec::with_capacity(self.row_count);
        column.visit_cells(
            0..self.row_count,
            #[inline(always)]
            |cell| {
                timestamps.push(cell.to_timestamp(reader)?);
                reader.defer_claims()
            },
        )?;
        Ok(timestamps)
    }

    fn convert_event_types(&self, reader: &mut CellReader<'_>) -> Result<DictionaryColumn, Problem> {
        let target = Target::Reserved(Reserved::EventType);
        let column = match self
            .normalize(target, self.binding.names.get_constant(Reserved::EventType), reader)?
            .format_value()
        {
            Some(name) if !self.targets.contains(&target) => {
                DictionaryColumn { codes: vec![1; self.row_count], dictionary: [name].into_iter().collect() }
            }
            _ => self.convert_strings(target, self.get_column(Reserved::EventType), 0..self.row_count, reader)?,
        };
        column.dictionary.iter().try_for_each(|name| Cell::String(name).to_event_type().map(drop))?;
        if column.codes.contains(&0) { Err(Problem::Missing) } else { Ok(column) }
    }

    /// Adds a column to `batch` as the property at `index`, unless it is null in every row.
    fn add_property(
        &self,
        column: &ArrowColumn,
        index: usize,
        batch: &mut EventBatch,
        reader: &mut CellReader<'_>,
    ) -> Result<(), Problem> {
        let column = match column.find_sparse_rows() {
            None => self.convert_property(column, index, 0..self.row_count, batch, reader)?,
            Some(rows) => {
                let values =
                    self.convert_property(column, index, rows.iter().map(|&row| row as usize), batch, reader)?;
                values.map(|values| SparseColumn { rows, values, row_count: self.row_count }.into())
            }
        };
        batch.properties.extend(column.map(|column| (self.binding.schema().properties[index].name.clone(), column)));
        Ok(())
    }

    /// Returns the values of `rows`, unless all are null. `batch` counts those that are rounded.
    fn convert_property(
        &self,
        column: &ArrowColumn,
        index: usize,
        rows: impl ExactSizeIterator<Item = usize> + Clone,
        batch: &mut EventBatch,
        reader: &mut CellReader<'_>,
    ) -> Result<Option<PropertyColumn>, Problem> {
        let (property, target) = (&self.binding.schema().properties[index], Target::Property(index));
        let first_value =
            column.visit_cells(rows.clone(), |cell| if matches!(cell, Cell::Null) { Ok(()) } else { Err(cell) });
        let property_type = match (first_value, property.property_type) {
            (Ok(()), _) => return Ok(None),
            (Err(cell), PropertyType::Unknown) => self.binding.infer_type(index, cell),
            (Err(_), property_type) => property_type,
        };
        if property_type == PropertyType::String {
            return Ok(Some(PropertyColumn::String(self.convert_strings(target, column, rows, reader)?)));
        }
        let mut numbers = NumberBuilder::new(property_type, rows.len());
        column.visit_cells(
            rows,
            #[inline(always)]
            |cell| {
                numbers.push(cell.to_number(numbers.property_type, &property.name, reader)?);
                reader.defer_claims()
            },
        )?;
        Ok(Some(numbers.finish(batch)))
    }

    fn convert_strings(
        &self,
        target: Target,
        column: &ArrowColumn,
        rows: impl ExactSizeIterator<Item = usize> + Clone,
        reader: &mut CellReader<'_>,
    ) -> Result<DictionaryColumn, Problem> {
        let copy = match column {
            ArrowColumn::Dictionary(array) => Some(copy_dictionary(array, rows.clone())?),
            ArrowColumn::String(array) if rows.len() == array.len() => copy_distinct_strings(array),
            _ => None,
        };
        let mut is_unchanged =
            |text: &str| matches!(self.normalize(target, Cell::String(text), reader), Ok(Cell::String(_)));
        if let Some(copy) = copy.filter(|copy| copy.dictionary.iter().all(&mut is_unchanged)) {
            return Ok(copy);
        }
        let (mut strings, mut codes) = (StringBuilder::default(), Vec::with_capacity(rows.len()));
        column.visit_cells(
            rows,
            #[inline(always)]
            |cell| {
                let text = self.normalize(target, cell, reader)?.to_text()?;
                codes.push(text.map_or(0, |text| strings.add(&text)));
                Ok(())
            },
        )?;
        Ok(DictionaryColumn { codes, dictionary: strings.into_entries() })
    }
}
