//! Builds an [`EventBatch`] row by row. A row is converted whole before any of it is appended.

use userseq_model::{DictionaryBuilder, DictionaryColumn, EventBatch, PropertyColumn, PropertyType, SparseColumn};

use crate::binding::{Binding, Target};
use crate::column_builders::{NumberBuilder, StringBuilder};
use crate::error::RowProblem;
use crate::names::{Reserved, describe_missing_columns};
use crate::parse::{Cell, CellReader, Number, Problem, is_null_marker, is_null_name};
use crate::reserved::ReservedCells;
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

pub(crate) struct BatchBuilder<'a> {
    binding: &'a Binding,
    /// The target of each column seen so far, by its index in the header.
    targets: Vec<Result<Target, Problem>>,
    reader: CellReader<'a>,
    batch: EventBatch,
    event_types: DictionaryBuilder,
    /// Indexed like the schema's properties.
    properties: Vec<PropertyBuilder>,
    /// The current row's non-null properties: index, and dictionary code or number.
    pending_values: Vec<(usize, Number)>,
    /// The indexes of the properties that the current row gave a type.
    newly_typed_properties: Vec<usize>,
    attempt_count: u64,
    /// The number of properties that have had a value.
    used_property_count: usize,
}

impl<'a> BatchBuilder<'a> {
    pub(crate) fn new(binding: &'a Binding) -> Self {
        Self {
            binding,
            targets: Vec::new(),
            reader: CellReader::new(&binding.conventions),
            batch: EventBatch::default(),
            event_types: DictionaryBuilder::default(),
            properties: binding.list_property_types().into_iter().map(PropertyBuilder::new).collect(),
            pending_values: Vec::new(),
            newly_typed_properties: Vec::new(),
            attempt_count: 0,
            used_property_count: 0,
        }
    }

    /// Sets the targets of the first columns, before any row is pushed.
    pub(crate) fn set_targets(&mut self, targets: &[Target]) {
        self.targets = targets.iter().copied().map(Ok).collect();
    }

    /// Returns the builder with its rows, and continues as an empty one for the same header.
    pub(crate) fn take_rows(&mut self) -> Self {
        let targets = self.targets.clone();
        std::mem::replace(self, Self { targets, ..Self::new(self.binding) })
    }

    /// Returns whether the input has the reserved column, as far as its rows have been pushed.
    pub(crate) fn has_column(&self, reserved: Reserved) -> bool {
        self.targets.contains(&Ok(Target::Reserved(reserved)))
    }

    /// Returns the number of values, null or not, that the batch has so far.
    pub(crate) fn count_cells(&self) -> usize {
        self.batch.len() * self.used_property_count
    }

    /// Appends the row `row_number`, given as (index in `header`, value) pairs. Between calls `header` may only grow.
    #[inline]
    pub(crate) fn push_row<'r>(
        &mut self,
        row_number: u64,
        header: &'r [String],
        cells: impl Iterator<Item = (usize, Cell<'r>)>,
    ) -> Result<(), Box<RowProblem>> {
        let outcome = self.convert_row(header, cells);
        while let Some(index) = self.newly_typed_properties.pop() {
            let builder = &mut self.properties[index];
            if outcome.is_err() {
                builder.numbers.property_type = PropertyType::Unknown;
            } else if self.binding.load.is_none() {
                self.binding.stream_types.lock().insert(index, builder.numbers.property_type);
            }
        }
        outcome.map(|()| self.binding.record_row_numbers(&mut self.batch, row_number..row_number.saturating_add(1)))
    }

    #[inline]
    fn convert_row<'r>(
        &mut self,
        header: &'r [String],
        cells: impl Iterator<Item = (usize, Cell<'r>)>,
    ) -> Result<(), Box<RowProblem>> {
        for column in &header[self.targets.len()..] {
            self.targets.push(self.binding.find_target(column));
        }
        self.attempt_count += 1;
        self.pending_values.clear();
        self.reader.discard_claims();
        let (mut reserved_cells, mut first_problem) = (ReservedCells::default(), None);
        for (column_index, cell) in cells {
            let column = header[column_index].as_str();
            let result = match self.targets[column_index] {
                Ok(Target::Reserved(reserved)) => reserved_cells.insert(&self.binding.names, reserved, column, cell),
                Ok(Target::Property(index)) => self.convert_property(index, cell),
                Ok(Target::Dropped) => Ok(()),
                // In JSON, an object whose members are properties may itself be null.
                Err(_) if matches!(cell, Cell::Null) => Ok(()),
                Err(ref problem) => Err(problem.clone()),
            };
            match result {
                // The reserved columns may be within the list.
                Err(problem) if matches!(cell, Cell::Nested(_)) => return Err(describe_cell(column, cell, problem)),
                Err(problem) => _ = first_problem.get_or_insert_with(|| describe_cell(column, cell, problem)),
                Ok(()) => {}
            }
        }
        self.append_reserved_columns(header, &reserved_cells, first_problem)?;
        self.append_properties();
        Ok(())
    }

    pub(crate) fn finish(mut self) -> EventBatch {
        self.batch.parse_settings = self.reader.into_settings();
        self.batch.event_types.dictionary = self.event_types.into_entries();
        let builders = self.properties.into_iter().zip(&self.binding.schema().properties);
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

    #[inline]
    fn convert_property(&mut self, index: usize, cell: Cell<'_>) -> Result<(), Problem> {
        let builder = &mut self.properties[index];
        self.used_property_count += usize::from(builder.last_attempt == 0);
        if std::mem::replace(&mut builder.last_attempt, self.attempt_count) == self.attempt_count {
            return Err(Problem::RepeatedColumn);
        }
        if builder.numbers.property_type == PropertyType::Unknown {
            builder.numbers.property_type = self.binding.infer_type(index, cell);
            if builder.numbers.property_type != PropertyType::Unknown {
                self.newly_typed_properties.push(index);
            }
            let is_null_word = matches!(cell, Cell::Bare(text) if is_null_marker(text.trim_ascii()));
            let may_be_text = builder.numbers.property_type == PropertyType::Unknown
                && !self.binding.conventions.has_quoted_header
                && matches!(cell, Cell::Bare(text) if is_null_name(text.trim_ascii()));
            if may_be_text || (is_null_word && self.binding.load.is_none()) {
                return Err(Problem::AmbiguousNullWord);
            }
        }
        if matches!(cell, Cell::Null) {
            return Ok(());
        }
        let name = &self.binding.schema().properties[index].name;
        let value = if builder.numbers.property_type == PropertyType::String {
            let text = self.reader.normalize_label(cell, name)?.to_text()?;
            text.map(|text| Number::from_integer(builder.strings.add(&text).into()))
        } else {
            cell.to_number(builder.numbers.property_type, name, &mut self.reader)?
        };
        if let Some(value) = value {
            self.pending_values.push((index, value));
        }
        Ok(())
    }

    /// Fails with the problem of a reserved column, or else with `other_problem`.
    #[inline]
    fn append_reserved_columns(
        &mut self,
        header: &[String],
        cells: &ReservedCells<'_>,
        other_problem: Option<Box<RowProblem>>,
    ) -> Result<(), Box<RowProblem>> {
        let options = &self.binding.conventions.options;
        let describe = |(reserved, problem): (Reserved, Problem)| match cells.get(reserved) {
            Some((column, cell)) => describe_cell(column, cell, problem),
            None => {
                let message = describe_missing_columns(header, options);
                RowProblem::new(
                    Some(reserved.name()),
                    None,
                    message.map_or(problem, |text| Problem::Column(text.into())),
                )
            }
        };
        let (key, cells_with_key);
        let cells = match options.table_key_type.zip(cells.get(Reserved::UserId)) {
            Some((key_type, (_, cell))) => {
                key = format_table_key(cell, key_type, &mut self.reader)
                    .map_err(|problem| describe((Reserved::UserId, problem)))?;
                cells_with_key = cells.with_user_id(key.as_deref().unwrap_or_default());
                &cells_with_key
            }
            None => cells,
        };
        let values = cells.convert(&self.binding.names, &mut self.reader).map_err(describe)?;
        other_problem.map_or(Ok(()), Err)?;
        // This is the last check, so that an invalid row decides no setting.
        self.reader.accept_claims()?;
        values.user_id.append_to(&mut self.batch.user_ids);
        self.batch.timestamps.push(values.timestamp);
        self.batch.event_types.codes.push(self.event_types.intern(&values.event_type));
        values.event_id.append_to(&mut self.batch.event_ids);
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
