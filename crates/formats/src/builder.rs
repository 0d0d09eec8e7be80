//! Builds an [`EventBatch`] row by row. A row is converted whole before any of it is appended.

use userseq_model::{
    DictionaryBuilder, DictionaryColumn, EventBatch, Id, OldValue, PropertyColumn, PropertyType, SparseColumn,
};

use crate::binding::{Binding, Target};
use crate::column_builders::{NumberBuilder, StringBuilder};
use crate::error::RowProblem;
use crate::names::{Reserved, describe_missing_columns};
use crate::parse::{Cell, IdValue, Number, Problem, is_float_spelling, is_null_marker, is_null_name};
use crate::respellings::RespellingLog;
use crate::table_key::format_table_key;

/// The values of one property that are not null.
struct PropertyBuilder {
    rows: Vec<u32>,
    strings: StringBuilder,
    codes: Vec<u32>,
    /// Its type is that of the property, even of a `string`.
    numbers: NumberBuilder,
    /// The last call of `push_row` that had this property.
    last_attempt: u64,
}

impl PropertyBuilder {
    fn new(property_type: PropertyType) -> Self {
        let numbers = NumberBuilder::new(property_type, 0);
        Self { rows: Vec::new(), strings: StringBuilder::default(), codes: Vec::new(), numbers, last_attempt: 0 }
    }
}

/// The reserved columns of a row, indexed by [`Reserved`], each with the file's name for it.
type ReservedCells<'a> = [Option<(&'a str, Cell<'a>)>; Reserved::ALL.len()];

pub(crate) struct BatchBuilder<'a> {
    binding: &'a Binding,
    /// The target of each column seen so far, by its index in the header.
    targets: Vec<Result<Target, Problem>>,
    /// The indexes of the columns for which [`ColumnNames::was_event_id`](crate::names::ColumnNames::was_event_id) holds.
    former_id_columns: Vec<usize>,
    batch: EventBatch,
    event_types: DictionaryBuilder,
    /// Indexed like the schema's properties.
    properties: Vec<PropertyBuilder>,
    /// The current row's non-null properties: index, and dictionary code or number.
    pending_values: Vec<(usize, Number)>,
    /// The indexes of the properties that the current row of a stream gave a type.
    newly_typed_properties: Vec<usize>,
    attempt_count: u64,
    respellings: RespellingLog,
    /// The number of properties that have had a value.
    used_property_count: usize,
}

impl<'a> BatchBuilder<'a> {
    pub(crate) fn new(binding: &'a Binding) -> Self {
        Self {
            binding,
            targets: Vec::new(),
            former_id_columns: Vec::new(),
            batch: EventBatch::default(),
            event_types: DictionaryBuilder::default(),
            properties: binding.list_property_types().into_iter().map(PropertyBuilder::new).collect(),
            pending_values: Vec::new(),
            newly_typed_properties: Vec::new(),
            attempt_count: 0,
            respellings: RespellingLog::default(),
            used_property_count: 0,
        }
    }

    /// Returns the builder with its rows, and continues as an empty one for the same header.
    pub(crate) fn take_rows(&mut self) -> Self {
        let (targets, former_id_columns) = (self.targets.clone(), self.former_id_columns.clone());
        std::mem::replace(self, Self { targets, former_id_columns, ..Self::new(self.binding) })
    }

    /// Returns whether the input has the reserved column, as far as its rows have been pushed.
    pub(crate) fn has_column(&self, reserved: Reserved) -> bool {
        self.targets.contains(&Ok(Target::Reserved(reserved)))
    }

    /// Returns the number of values, null or not, that the batch has so far.
    pub(crate) fn count_cells(&self) -> usize {
        self.batch.len() * self.used_property_count
    }

    /// Notes that an earlier write may have read `old_value` for the column at `column_index` of the last row.
    pub(crate) fn add_respelling(&mut self, column_index: usize, old_value: OldValue) {
        if let Ok(target @ (Target::Reserved(_) | Target::Property(_))) = self.targets[column_index] {
            self.respellings.add(self.binding, target, self.batch.len() - 1, old_value);
        }
    }

    /// Appends a row given as (index in `header`, value) pairs. Between calls `header` may only grow.
    #[inline]
    pub(crate) fn push_row<'r>(
        &mut self,
        header: &'r [String],
        cells: impl Iterator<Item = (usize, Cell<'r>)>,
    ) -> Result<(), Box<RowProblem>> {
        let outcome = self.convert_row(header, cells);
        while let Some(index) = self.newly_typed_properties.pop() {
            let builder = &mut self.properties[index];
            if outcome.is_ok() {
                self.binding.stream_types.lock().insert(index, builder.numbers.property_type);
            } else {
                builder.numbers.property_type = PropertyType::Unknown;
            }
        }
        outcome
    }

    #[inline]
    fn convert_row<'r>(
        &mut self,
        header: &'r [String],
        cells: impl Iterator<Item = (usize, Cell<'r>)>,
    ) -> Result<(), Box<RowProblem>> {
        for column in &header[self.targets.len()..] {
            self.former_id_columns.extend(self.binding.names.was_event_id(column).then_some(self.targets.len()));
            self.targets.push(self.binding.find_distinct_target(column, header.iter().zip(&self.targets)));
        }
        self.attempt_count += 1;
        self.pending_values.clear();
        let (mut reserved_cells, mut former_id) = (ReservedCells::default(), None);
        let mut text_numbers = Vec::new();
        for (column_index, cell) in cells {
            let column = header[column_index].as_str();
            let result = match self.targets[column_index] {
                Ok(Target::Reserved(reserved)) => match reserved_cells[reserved as usize].replace((column, cell)) {
                    None => Ok(()),
                    Some(other) => self
                        .choose_user_id([other, (column, cell)])
                        .map(|chosen| reserved_cells[reserved as usize] = Some(chosen)),
                },
                Ok(Target::Property(index)) => {
                    if self.former_id_columns.contains(&column_index) {
                        former_id = Some((index, column, cell));
                    }
                    self.convert_property(index, column, cell, &mut text_numbers)
                }
                Ok(Target::Dropped) => Ok(()),
                // In JSON, an object whose members are properties may itself be null.
                Err(_) if matches!(cell, Cell::Null) => Ok(()),
                Err(ref problem) => Err(problem.clone()),
            };
            result.map_err(|problem| describe_cell(column, cell, problem))?;
        }
        self.append_reserved_columns(header, &reserved_cells, &text_numbers)?;
        self.append_properties();
        let row = self.batch.len() - 1;
        if let Some((index, column, cell)) = former_id
            && matches!(self.batch.event_ids.get(row), Id::Generated(_))
        {
            self.respellings.add_former_id(self.binding, Target::Property(index), row, column, cell);
        }
        Ok(())
    }

    /// Returns which of two `cells` of one reserved column counts, each with the name of its column.
    #[cold]
    fn choose_user_id<'r>(&self, cells: [(&'r str, Cell<'r>); 2]) -> Result<(&'r str, Cell<'r>), Problem> {
        let ranks =
            self.binding.names.rank_user_id_columns(cells.map(|(column, _)| column)).ok_or(Problem::RepeatedColumn)?;
        let [preferred, other] = if ranks.0 < ranks.1 { cells } else { [cells[1], cells[0]] };
        let is_null = match preferred.1 {
            Cell::Bare(text) | Cell::Quoted(text) => {
                text.is_empty()
                    || matches!(
                        Cell::Bare(text).respell_key(Reserved::UserId, preferred.0, &self.binding.conventions),
                        Err(Problem::NullKey)
                    )
            }
            cell => matches!(cell.to_id(), Ok(None)),
        };
        Ok(if is_null { other } else { preferred })
    }

    pub(crate) fn finish(mut self) -> EventBatch {
        self.batch.respellings = self.respellings.finish(self.batch.len());
        self.batch.event_types.dictionary = self.event_types.into_entries();
        let builders = self.properties.into_iter().zip(&self.binding.schema.properties);
        for (PropertyBuilder { rows, strings, codes, numbers, .. }, property) in
            builders.filter(|pair| !pair.0.rows.is_empty())
        {
            let values = if numbers.property_type == PropertyType::String {
                PropertyColumn::String(DictionaryColumn { codes, dictionary: strings.into_entries() })
            } else {
                numbers.finish(&mut self.batch)
            };
            let column = SparseColumn { rows, values, row_count: self.batch.len() };
            self.batch.properties.push((property.name.clone(), column.into()));
        }
        self.batch
    }

    /// In a stream, a text number with a separator is also added to `text_numbers`, with its `column`.
    #[inline]
    fn convert_property<'r>(
        &mut self,
        index: usize,
        column: &'r str,
        cell: Cell<'r>,
        text_numbers: &mut Vec<(&'r str, &'r str)>,
    ) -> Result<(), Problem> {
        let builder = &mut self.properties[index];
        self.used_property_count += usize::from(builder.last_attempt == 0);
        if std::mem::replace(&mut builder.last_attempt, self.attempt_count) == self.attempt_count {
            return Err(Problem::RepeatedColumn);
        }
        if builder.numbers.property_type == PropertyType::Unknown {
            builder.numbers.property_type = self.binding.infer_type(index, cell);
            if builder.numbers.property_type != PropertyType::Unknown && self.binding.inferred_schema.is_none() {
                self.newly_typed_properties.push(index);
            }
            let is_null_word = matches!(cell, Cell::Bare(text) if is_null_marker(text.trim_ascii()));
            let may_be_text = builder.numbers.property_type == PropertyType::Unknown
                && !self.binding.conventions.has_quoted_header
                && matches!(cell, Cell::Bare(text) if is_null_name(text.trim_ascii()));
            if may_be_text || (is_null_word && self.binding.inferred_schema.is_none()) {
                return Err(Problem::AmbiguousNullWord);
            }
        }
        let (binding, target, row) = (self.binding, Target::Property(index), self.batch.len());
        let value = if builder.numbers.property_type == PropertyType::String {
            let respelled = cell.respell_label(column, &binding.conventions)?;
            self.respellings.add_text(binding, target, row, cell, respelled.is_some());
            let text = respelled.unwrap_or(cell).to_text()?;
            text.map(|text| Number::from_integer(builder.strings.add(&text).into()))
        } else {
            let number = cell.to_number(builder.numbers.property_type, column, &binding.conventions)?;
            number.inspect(|number| self.respellings.add_number(binding, target, row, cell, *number));
            if binding.conventions.stream_evidence.is_some()
                && let Cell::Bare(text) | Cell::Quoted(text) | Cell::String(text) = cell
                && text.contains(['.', ','])
            {
                text_numbers.push((column, text.trim_ascii()));
            }
            number
        };
        self.pending_values.extend(value.map(|value| (index, value)));
        Ok(())
    }

    #[inline]
    fn append_reserved_columns(
        &mut self,
        header: &[String],
        cells: &ReservedCells<'_>,
        text_numbers: &[(&str, &str)],
    ) -> Result<(), Box<RowProblem>> {
        let binding = self.binding;
        let get_cell = |reserved: Reserved| match cells[reserved as usize] {
            Some((_, cell)) => cell,
            None => binding.get_constant(reserved),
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
        let get_column = |reserved: Reserved| cells[reserved as usize].map_or("", |(column, _)| column);
        let table_key = binding.conventions.options.table_key_type.map(|key_type| {
            format_table_key(get_cell(Reserved::UserId), get_column(Reserved::UserId), key_type, &binding.conventions)
        });
        let table_key = table_key.transpose().map_err(describe(Reserved::UserId))?;
        // A writer that quotes timestamps may quote floats and nulls too.
        let has_quoted_timestamp = matches!(get_cell(Reserved::Timestamp), Cell::Quoted(_));
        let mut get_key = |reserved: Reserved| {
            let (cell, column, target) = (get_cell(reserved), get_column(reserved), Target::Reserved(reserved));
            let respelled = match cell {
                Cell::Quoted(text) if has_quoted_timestamp => {
                    match Cell::Bare(text).respell_key(reserved, column, &binding.conventions) {
                        Ok(None) if is_float_spelling(text) => {
                            self.respellings.add_text(binding, target, self.batch.len(), Cell::Bare(text), false);
                            None
                        }
                        Err(problem @ Problem::AmbiguousFloatId) => return Err(describe(reserved)(problem)),
                        outcome => outcome.unwrap_or(None),
                    }
                }
                _ => cell.respell_key(reserved, column, &binding.conventions).map_err(describe(reserved))?,
            };
            self.respellings.add_text(binding, target, self.batch.len(), cell, respelled.is_some());
            Ok::<_, Box<RowProblem>>(respelled.unwrap_or(cell))
        };
        let user_id = match &table_key {
            Some(key) => Cell::String(key.as_deref().unwrap_or_default()),
            None => get_key(Reserved::UserId)?,
        };
        let user_id = user_id.to_id().and_then(|id| id.ok_or(Problem::Missing));
        let user_id = user_id.map_err(describe(Reserved::UserId))?;
        let timestamp = get_cell(Reserved::Timestamp).to_timestamp(&binding.conventions);
        let timestamp = timestamp.map_err(describe(Reserved::Timestamp))?;
        let event_type = get_key(Reserved::EventType)?.to_event_type().map_err(describe(Reserved::EventType))?;
        let event_id = get_key(Reserved::EventId)?.to_id().map_err(describe(Reserved::EventId))?;
        let generated_id = get_cell(Reserved::Occurrence).to_generated_id().map_err(describe(Reserved::Occurrence))?;
        // This is the last check, so that an invalid row is no evidence.
        if let Some(evidence) = &binding.conventions.stream_evidence {
            let ids = [Reserved::UserId, Reserved::EventId].into_iter().filter_map(|reserved| {
                match cells[reserved as usize]? {
                    (column, Cell::Bare(text)) => Some((column, text)),
                    (column, Cell::Quoted(text)) if has_quoted_timestamp => Some((column, text)),
                    _ => None,
                }
            });
            evidence.add_row(text_numbers, ids, &binding.conventions.options)?;
        }

        self.respellings.add_timestamp(binding, self.batch.len(), get_cell(Reserved::Timestamp), timestamp);
        user_id.append_to(&mut self.batch.user_ids);
        self.batch.timestamps.push(timestamp);
        self.batch.event_types.codes.push(self.event_types.intern(&event_type));
        event_id.unwrap_or(IdValue::Parsed(Id::Generated(generated_id))).append_to(&mut self.batch.event_ids);
        Ok(())
    }

    #[inline]
    fn append_properties(&mut self) {
        for &(index, value) in &self.pending_values {
            let builder = &mut self.properties[index];
            builder.rows.push(self.batch.len() as u32 - 1);
            if builder.numbers.property_type == PropertyType::String {
                builder.codes.push(value.stored.value as u32);
            } else {
                builder.numbers.push(Some(value));
            }
        }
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
