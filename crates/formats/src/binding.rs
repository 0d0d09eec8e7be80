//! Binds the columns of one input to a dataset's schema.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use userseq_model::{DictionaryColumn, EventBatch, Property, PropertyColumn, PropertyType, Schema, is_same_name};

use crate::column_builders::NumberBuilder;
use crate::error::{RowProblem, shorten_text};
use crate::evidence::Evidence;
use crate::limits::MAX_COLUMN_COUNT;
use crate::load::Load;
use crate::names::{ColumnNames, Reserved, Role, describe_missing_columns, is_within};
use crate::parse::{Cell, CellReader, Conventions, Problem};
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
    pub names: ColumnNames,
    pub conventions: Conventions,
    /// The inputs whose values decide the type of an untyped property. A stream has none.
    pub load: Option<Arc<Load>>,
    /// In a stream, the type that its first valid row gave each untyped property, by the property's index.
    pub stream_types: Mutex<BTreeMap<usize, PropertyType>>,
    /// See [`Units::has_provisional_column`](crate::Units::has_provisional_column).
    pub has_provisional_column: AtomicBool,
    /// The aliases by which columns have been matched so far.
    pub used_aliases: Mutex<BTreeMap<String, String>>,
    /// The indexes of the properties that columns have been matched with so far.
    pub bound_properties: Mutex<BTreeSet<usize>>,
}

impl Binding {
    #[inline]
    pub(crate) fn schema(&self) -> &Schema {
        &self.conventions.schema
    }

    pub(crate) fn find_target(&self, column: &str) -> Result<Target, Problem> {
        if self.conventions.is_stream() {
            self.conventions.options.add_stream_column(column);
        }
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
            Role::Property(name) => self.find_property(&name).map(Target::Property),
        }
    }

    /// Returns the target of each column in `header`, which every row has. Empty names are dropped.
    pub(crate) fn bind_header(&self, header: &[String]) -> Result<Vec<Target>> {
        let mut targets = Vec::new();
        for column in header {
            let fail =
                |message| Error::from_input(&self.input, format!("column {:?}: {message}", shorten_text(column)));
            let target = if column.is_empty() { Ok(Target::Dropped) } else { self.find_target(column) };
            // An object that is null in every row is no property beside its members. A value of it fails in its row.
            let is_parent = || self.schema().properties.iter().any(|property| is_within(&property.name, column));
            let target = target.or_else(|problem| if is_parent() { Ok(Target::Dropped) } else { Err(problem) });
            let target = target.map_err(|problem| fail(problem.to_string()))?;
            if let Some(index) = targets.iter().position(|&other| other == target && target != Target::Dropped)
                && self.names.rank_user_id_columns([&header[index], column]).is_none()
            {
                return Err(fail(describe_repeated_column(&header[index])));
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
        let separator = self.conventions.options.parsing.decimal_separator;
        let evidence = self.load.as_ref().and_then(|load| load.find_property_evidence(self.schema(), index));
        match evidence.map(Evidence::get_property_type) {
            // The row is invalid unless `cell` is a word for null, and that must be reported.
            None | Some(PropertyType::Unknown) => Evidence::observe(cell, false).resolve(separator).get_property_type(),
            Some(property_type) => property_type,
        }
    }

    /// Returns the type of each property, with those that earlier rows of a stream have given.
    pub(crate) fn list_property_types(&self) -> Vec<PropertyType> {
        let mut types = Vec::from_iter(self.schema().properties.iter().map(|property| property.property_type));
        self.stream_types.lock().iter().for_each(|(&index, &property_type)| types[index] = property_type);
        types
    }

    /// Adds the values in the input's path to `batch`, for the properties that the dataset has, unless they are among
    /// the `own_targets` of the file.
    pub(crate) fn add_partition_values(&self, batch: &mut EventBatch, own_targets: &[Target]) -> Result<()> {
        for (column, value) in &self.conventions.options.partition_values {
            let Ok(Target::Property(index)) = self.find_target(column) else { continue };
            let Some(value) = value else { continue };
            let (Property { name, property_type }, cell) = (&self.schema().properties[index], Cell::Quoted(value));
            if batch.find_property(name).is_some() || own_targets.contains(&Target::Property(index)) {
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
                let Some(number) =
                    cell.to_number(property_type, name, &mut CellReader::new(&self.conventions)).map_err(describe)?
                else {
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

    pub(crate) fn list_bound_properties(&self) -> Arc<BTreeSet<String>> {
        let get_name = |index: &usize| self.schema().properties[*index].name.clone();
        Arc::new(self.bound_properties.lock().iter().map(get_name).collect())
    }

    /// Records that `batch` has the `rows` of the input, if others may be rejected.
    #[inline]
    pub(crate) fn record_row_numbers(&self, batch: &mut EventBatch, rows: std::ops::Range<u64>) {
        if self.conventions.options.rejected_rows.is_some() {
            let checksum = batch.row_number_checksum.get_or_insert(0);
            *checksum =
                rows.map(|row| xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes())).fold(*checksum, u64::wrapping_add);
        }
    }

    /// Fails with `problem`, unless the options collect rejected rows.
    pub(crate) fn reject_row(&self, problem: RowProblem, row: u64, record: &str) -> Result<()> {
        match (problem.locate(&self.input, row), &self.conventions.options.rejected_rows) {
            (Error::Row(error), Some(rejected_rows)) => rejected_rows.add(*error, record),
            (error, _) => Err(error),
        }
    }

    fn find_property(&self, column: &str) -> Result<usize, Problem> {
        if let Some(index) = self.schema().find_column(column) {
            let property = &self.schema().properties[index];
            if property.property_type == PropertyType::Unknown || property.name != column {
                self.has_provisional_column.store(true, Ordering::Relaxed);
            }
            if !is_same_name(&property.name, column) {
                self.used_aliases.lock().insert(column.to_owned(), property.name.clone());
            }
            self.bound_properties.lock().insert(index);
            return Ok(index);
        }
        let properties = &self.schema().properties;
        let known: Vec<_> = properties.iter().take(40).map(|property| &property.name).collect();
        let message = format!(
            "unknown column; the dataset's properties are {known:?}; add it to the dataset with `userseq dataset put` or the --add-columns of load or ingest, map or drop it with --rename, or make it an alias with `userseq dataset parsing`"
        );
        Err(Problem::Column(message.into()))
    }
}

/// Returns the message for a column that has the same target as the column `other`.
pub(crate) fn describe_repeated_column(other: &str) -> String {
    format!("repeats column {other:?}; map or drop one with --rename, or declare a property of its name")
}

/// Checks that `header` has the required columns, and not too many others.
pub(crate) fn check_header(input: &str, header: &[String], options: &ReadOptions) -> Result<()> {
    if header.len() > MAX_COLUMN_COUNT {
        let message = format!("{} columns exceed the limit of {MAX_COLUMN_COUNT}", header.len());
        return Err(Error::TooLarge { input: input.to_owned(), message });
    }
    // A Parquet part without rows may have no columns either.
    describe_missing_columns(header, options)
        .filter(|_| !header.is_empty())
        .map_or(Ok(()), |message| Err(Error::from_input(input, message)))
}
