//! Binds the columns of one input to a dataset's schema.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use userseq_model::{
    DictionaryColumn, EventBatch, OldValue, Property, PropertyColumn, PropertyType, Respelling, Schema, TABLE_ROW_ID,
    TABLE_ROW_TIMESTAMP, TABLE_ROW_TYPE,
};

use crate::column_builders::NumberBuilder;
use crate::error::{RowProblem, shorten_text};
use crate::evidence::Evidence;
use crate::infer::LazySchema;
use crate::limits::MAX_COLUMN_COUNT;
use crate::names::{
    ColumnNames, Reserved, Role, convert_to_snake_case, describe_merged_columns, describe_missing_columns,
    is_same_name, is_within,
};
use crate::parse::{Cell, Conventions, Problem};
use crate::{Error, ReadOptions, Result};

/// Where the values of a file's column go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    Reserved(Reserved),
    /// The index of a property in the schema.
    Property(usize),
    Dropped,
}

/// Everything needed to convert the rows of one input; shared by its units.
pub(crate) struct Binding {
    pub input: String,
    pub schema: Schema,
    pub names: ColumnNames,
    pub conventions: Conventions,
    /// The types that the values of the whole load imply. A stream has none.
    pub inferred_schema: Option<LazySchema>,
    /// In a stream, the type that its first valid row gave each untyped property, by the property's index.
    pub stream_types: Mutex<BTreeMap<usize, PropertyType>>,
    /// See [`Units::has_provisional_column`](crate::Units::has_provisional_column).
    pub has_provisional_column: AtomicBool,
    /// The [`EventBatch::source_columns`] so far, with the indexes of their properties.
    pub source_columns: Mutex<BTreeSet<(usize, String)>>,
    /// Whether the input may be an export, whose names do not show which columns its values came from.
    pub may_be_export: bool,
}

impl Binding {
    pub(crate) fn find_target(&self, column: &str) -> Result<Target, Problem> {
        match self.names.get_role(column) {
            Role::Reserved(Reserved::EventType) if self.conventions.options.event_type.is_some() => {
                let message =
                    "--event-type is for files without this column; omit it, or drop the column with --rename COLUMN=";
                Err(Problem::Column(message.into()))
            }
            Role::Reserved(reserved) => {
                self.has_provisional_column.fetch_or(self.names.is_restyled_event_id(column), Ordering::Relaxed);
                Ok(Target::Reserved(reserved))
            }
            Role::Dropped => Ok(Target::Dropped),
            Role::Property { name, spelling } => {
                let index = self.find_property(&name, &spelling)?;
                if self.names.is_restyled_column(column) {
                    self.source_columns.lock().insert((index, spelling));
                } else if spelling == column && !self.may_be_export && !self.is_table() {
                    self.source_columns.lock().insert((index, String::new()));
                }
                Ok(Target::Property(index))
            }
        }
    }

    /// Returns the target of each column of a format whose rows all have the same columns. Empty names are dropped.
    pub(crate) fn bind_header(&self, header: &[String]) -> Result<Vec<Target>> {
        check_header(&self.input, header, &self.conventions.options)?;
        let mut targets = Vec::new();
        for column in header {
            let fail =
                |message| Error::from_input(&self.input, format!("column {:?}: {message}", shorten_text(column)));
            let target = if column.is_empty() { Ok(Target::Dropped) } else { self.find_target(column) };
            // An object that is null in every row is no property beside its members. A value of it fails in its row.
            let is_parent = || self.schema.properties.iter().any(|property| is_within(&property.name, column));
            let target = target.or_else(|problem| if is_parent() { Ok(Target::Dropped) } else { Err(problem) });
            let target = target.map_err(|problem| fail(problem.to_string()))?;
            if let Some(index) = targets.iter().position(|&other| other == target && target != Target::Dropped)
                && self.names.rank_user_id_columns([&header[index], column]).is_none()
            {
                let message =
                    describe_merged_columns(&self.names.get_role(&header[index]), &self.names.get_role(column));
                return Err(fail(message.unwrap_or_else(|| format!("repeats column {:?}", header[index]))));
            }
            targets.push(target);
        }
        Ok(targets)
    }

    /// Returns the type for the property at `index`, which has none yet, and has the value `cell` in some row.
    pub(crate) fn infer_type(&self, index: usize, cell: Cell<'_>) -> PropertyType {
        if matches!(cell, Cell::Null) {
            return PropertyType::Unknown;
        }
        // If the inference fails, so does the read of the same bytes, which reports the cause.
        let columns = self.inferred_schema.as_ref().and_then(|columns| columns.as_ref().as_ref().ok());
        columns
            .and_then(|columns| columns.join_evidence(&self.schema, index))
            .unwrap_or_else(|| Evidence::observe(cell, false).resolve(self.conventions.options.decimal_separator))
            .get_property_type()
    }

    /// Returns the type of each property, with those that earlier rows of a stream have given.
    pub(crate) fn list_property_types(&self) -> Vec<PropertyType> {
        let mut types = Vec::from_iter(self.schema.properties.iter().map(|property| property.property_type));
        self.stream_types.lock().iter().for_each(|(&index, &property_type)| types[index] = property_type);
        types
    }

    pub(crate) fn is_table(&self) -> bool {
        self.conventions.options.table_key.is_some()
    }

    /// Returns the value of a reserved column that the input lacks.
    #[inline]
    pub(crate) fn get_constant(&self, reserved: Reserved) -> Cell<'_> {
        match reserved {
            Reserved::Timestamp if self.is_table() => Cell::Timestamp(TABLE_ROW_TIMESTAMP),
            Reserved::EventType if self.is_table() => Cell::String(TABLE_ROW_TYPE),
            Reserved::EventId if self.is_table() => Cell::Integer(TABLE_ROW_ID as i64),
            Reserved::EventType => self.get_constant_event_type(),
            _ => Cell::Null,
        }
    }

    /// The type of every event, if the options or the path give one.
    pub(crate) fn get_constant_event_type(&self) -> Cell<'_> {
        let options = &self.conventions.options;
        options
            .event_type
            .as_deref()
            .or_else(|| self.names.find_partition_event_type(options))
            .map_or(Cell::Null, Cell::String)
    }

    /// Adds the values in the input's path to `batch`, for the properties that the dataset has, unless they are among
    /// the `own_targets` of the file.
    pub(crate) fn add_partition_values(&self, batch: &mut EventBatch, own_targets: &[Target]) -> Result<()> {
        for (column, value) in &self.conventions.options.partition_values {
            let Ok(Target::Property(index)) = self.find_target(column) else { continue };
            let Some(value) = value else {
                // Other partitions of a load can show that `NULL` is text.
                self.add_batch_respelling(batch, index, OldValue::Text("NULL".to_owned()));
                continue;
            };
            let (Property { name, property_type }, cell) = (&self.schema.properties[index], Cell::Quoted(value));
            if batch.find_property(name).is_some() {
                continue;
            }
            let is_own_column = own_targets.contains(&Target::Property(index));
            // Release 0.2.0 ignored the path, and 0.3.0 gave its value to a batch in which the file's column was null.
            let old_value = if is_own_column { OldValue::Text(value.clone()) } else { OldValue::Null };
            self.add_batch_respelling(batch, index, old_value);
            if is_own_column {
                continue;
            }
            let property_type =
                if *property_type == PropertyType::Unknown { self.infer_type(index, cell) } else { *property_type };
            if property_type == PropertyType::String {
                let strings =
                    DictionaryColumn { codes: vec![1; batch.len()], dictionary: [value].into_iter().collect() };
                batch.properties.push((name.clone(), PropertyColumn::String(strings)));
            } else {
                let describe =
                    |problem| Error::from_input(&self.input, format!("directory {column}={value}: {problem}"));
                let is_number = value.parse::<f64>().is_ok();
                let cell = if is_number { Cell::Number(value) } else { cell };
                let Some(number) = cell.to_number(property_type, column, &self.conventions).map_err(describe)? else {
                    continue;
                };
                let mut numbers = NumberBuilder::new(property_type, batch.len());
                (0..batch.len()).for_each(|_| numbers.push(Some(number)));
                let column = numbers.finish(batch);
                batch.properties.push((name.clone(), column));
            }
        }
        Ok(())
    }

    /// Sets the `source_columns` of the properties that `batch` has values of, and their respellings.
    pub(crate) fn add_source_columns(&self, batch: &mut EventBatch) {
        for (index, column) in self.source_columns.lock().iter() {
            let Property { name: property, property_type } = &self.schema.properties[*index];
            let has_values = batch.find_property(property).is_some();
            batch.source_columns.extend(has_values.then(|| (property.clone(), column.clone())));
            if column.is_empty() {
                continue;
            }
            // `Cost ($)` filled `cost` before the dataset had `Cost ($)`, and `cost ($)` before it had `cost`.
            for name in [&convert_to_snake_case(column), column] {
                if !is_same_name(name, property)
                    && let Some(other_index) = find_property(&self.schema, name, name)
                    && let Property { name: other, property_type: other_type } = &self.schema.properties[other_index]
                    // Only a `string` has a value for `NA`.
                    && (has_values || (*other_type == PropertyType::String && other_type != property_type))
                    && batch.find_property(other).is_none()
                {
                    self.add_batch_respelling(batch, *index, OldValue::InProperty(other.clone()));
                }
            }
        }
    }

    fn add_batch_respelling(&self, batch: &mut EventBatch, property_index: usize, old_value: OldValue) {
        let column = self.schema.properties[property_index].name.clone();
        batch.respellings.extend((!self.is_table()).then_some(Respelling { rows: 0..batch.len(), column, old_value }));
    }

    /// Like [`Self::find_target`], but fails if one of `earlier_columns` has that property under a distinct name.
    pub(crate) fn find_distinct_target<'a>(
        &self,
        column: &str,
        earlier_columns: impl Iterator<Item = (&'a String, &'a Result<Target, Problem>)>,
    ) -> Result<Target, Problem> {
        let target = self.find_target(column)?;
        for (other, _) in earlier_columns.filter(|(_, other_target)| **other_target == Ok(target)) {
            if let Some(message) = describe_merged_columns(&self.names.get_role(other), &self.names.get_role(column)) {
                return Err(Problem::Column(message.into()));
            }
        }
        Ok(target)
    }

    /// Returns the name by which the dataset knows `target`.
    pub(crate) fn get_name(&self, target: Target) -> &str {
        match target {
            Target::Reserved(reserved) => reserved.name(),
            Target::Property(index) => &self.schema.properties[index].name,
            Target::Dropped => "",
        }
    }

    /// Fails with `problem`, unless the options collect rejected rows.
    pub(crate) fn reject_row(&self, problem: RowProblem, row: u64, record: &str) -> Result<()> {
        if problem.contradicts_earlier_rows() {
            return Err(Error::ContradictedReading(Box::new(problem.locate(&self.input, row))));
        }
        let error = problem.locate(&self.input, row);
        match &self.conventions.options.rejected_rows {
            Some(rejected_rows) => rejected_rows.add(error, record),
            None => Err(Error::Row(Box::new(error))),
        }
    }

    fn find_property(&self, name: &str, spelling: &str) -> Result<usize, Problem> {
        if let Some(index) = find_property(&self.schema, name, spelling) {
            let property = &self.schema.properties[index];
            if property.property_type == PropertyType::Unknown || property.name != spelling {
                self.has_provisional_column.store(true, Ordering::Relaxed);
            }
            return Ok(index);
        }
        let properties = &self.schema.properties;
        let known: Vec<_> = properties.iter().take(40).map(|property| &property.name).collect();
        let message = format!(
            "unknown column; the dataset's properties are {known:?}; add it to the dataset with --add-columns, or map or drop it with --rename"
        );
        Err(Problem::Column(message.into()))
    }
}

/// Returns the index of the property that is called `spelling` or `name`, or else of the only one with a similar name.
/// Another order would move the columns of stored files to other properties, and so duplicate their events.
pub(crate) fn find_property(schema: &Schema, name: &str, spelling: &str) -> Option<usize> {
    let exact = [spelling, name].into_iter().find_map(|name| schema.find_property(name));
    exact.map(|(index, _)| index).or_else(|| {
        [name, spelling].into_iter().find_map(|name| {
            let mut similar =
                (0..schema.properties.len()).filter(|&index| is_same_name(&schema.properties[index].name, name));
            similar.next().filter(|_| similar.next().is_none())
        })
    })
}

/// Checks that `header` has the required columns, and not too many others.
pub(crate) fn check_header(input: &str, header: &[String], options: &ReadOptions) -> Result<()> {
    if header.len() > MAX_COLUMN_COUNT {
        let message = format!("{} columns exceed the limit of {MAX_COLUMN_COUNT}", header.len());
        return Err(Error::TooLarge { input: input.to_owned(), message });
    }
    let is_absent = |name: &&String| !header.is_empty() && !header.iter().any(|column| is_same_name(column, name));
    if let Some(name) = options.user_id_columns.iter().find(is_absent) {
        return Err(Error::from_input(input, format!("no column {name:?}, which --user-id names")));
    }
    // A Parquet part without rows may have no columns either.
    describe_missing_columns(header, options)
        .filter(|_| !header.is_empty())
        .map_or(Ok(()), |message| Err(Error::from_input(input, message)))
}
