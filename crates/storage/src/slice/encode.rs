//! Encodes batches as a slice.
//!
//! Each column is scattered from the batches straight into the buffer that is packed, so the only memory that is
//! accessed at random is one column, which stays in the cache.

use userseq_model::{
    DictionaryBuilder, DictionaryColumn, EventBatch, HashRange, IdColumn, NumberColumn, Property, PropertyColumn,
    PropertyType, Schema, TextColumn,
};

use super::order::RowOrder;
use super::{MAX_SLICE_ROWS, SLICE_MAGIC, Slice, SliceFooter};
use crate::build::CodeMap;
use crate::format::{
    ColumnDescriptor, ContainerWriter, Dictionaries, IdsDescriptor, PropertyDescriptor, RowColumns, StoredProperty,
    TextsDescriptor,
};
use crate::{Result, StorageError};

const TYPICAL_ROW_BYTES: usize = 20;

/// The origins that the rows of a slice get.
pub(super) enum Origins<'a> {
    Zero,
    BatchIndexes,
    /// One for each row, in input order.
    Given(&'a [u32]),
}

/// Encodes `batches`, whose users are all in `hash_range`.
pub(super) fn encode_batches(batches: &[EventBatch], hash_range: HashRange, origins: Origins) -> Result<Slice> {
    let schema = check_batches(batches)?;
    let user_ids = concatenate_ids(batches.iter().map(|batch| &batch.user_ids));
    let RowOrder { positions, user_words, user_offsets } = RowOrder::new(&user_ids, |id| id.hash_user());
    let mut writer = ContainerWriter::with_capacity(positions.len() * TYPICAL_ROW_BYTES);
    let user_offsets = writer.write_column(user_offsets.into_iter().map(i64::from));
    let user_id_column = IdsDescriptor::write(&mut writer, user_words.into_iter(), &user_ids.texts);
    drop(user_ids);

    let mut encoder = Encoder { writer, inputs: split_positions(batches, &positions), row_count: positions.len() };
    let (type_codes, event_types) = encoder.write_strings(|batch| Some(&batch.event_types), -1);
    let timestamps = encoder.write_values(|batch| batch.timestamps.iter().copied());
    let (stored_properties, properties) = encoder.write_properties(schema.properties);
    let origins = match origins {
        Origins::Zero => ColumnDescriptor::constant(positions.len(), 0),
        Origins::BatchIndexes => encoder.write_origins(),
        Origins::Given(origins) => encoder.writer.fill_column(positions.len(), |output| {
            scatter_values(origins.iter().map(|&origin| origin.into()), &positions, output)
        }),
    };
    let footer = SliceFooter {
        hash_range,
        dictionaries: Dictionaries {
            event_types: event_types.iter().map(str::to_owned).collect(),
            properties: stored_properties,
        },
        user_hashes: ColumnDescriptor::constant(0, 0),
        user_ids: user_id_column,
        user_offsets,
        type_codes,
        rows: RowColumns { timestamps, origins, properties, event_ids: encoder.write_event_ids(&positions) },
    };
    Slice::open(encoder.writer.finish(SLICE_MAGIC, &footer))
}

/// Returns the properties of `batches`, if they can form a slice.
fn check_batches(batches: &[EventBatch]) -> Result<Schema> {
    let row_count: usize = batches.iter().map(EventBatch::len).sum();
    if row_count > MAX_SLICE_ROWS {
        return Err(StorageError::Invalid(format!("a slice of {row_count} rows exceeds {MAX_SLICE_ROWS} rows")));
    }
    let mut schema = Schema::default();
    for batch in batches {
        let max_user_word = batch.user_ids.words.iter().fold(0, |max, &word| max.max(word));
        if batch.event_types.codes.contains(&0) || max_user_word >= IdColumn::DERIVED_TAG {
            return Err(StorageError::Invalid("an event has no event_type or no user_id".into()));
        }
        for (name, column) in &batch.properties {
            schema.add_property(name, column.property_type()).map_err(|error| StorageError::Invalid(error.message))?;
        }
    }
    Ok(schema)
}

fn concatenate_ids<'a>(columns: impl Iterator<Item = &'a IdColumn> + Clone) -> IdColumn {
    let mut ids = IdColumn::default();
    ids.words.reserve(columns.clone().map(IdColumn::len).sum());
    for column in columns {
        if column.texts.is_empty() {
            ids.words.extend(&column.words);
        } else {
            (0..column.len()).for_each(|row| ids.push(column.get(row)));
        }
    }
    ids
}

fn split_positions<'a>(batches: &'a [EventBatch], mut positions: &'a [u32]) -> Vec<(&'a EventBatch, &'a [u32])> {
    batches.iter().map(|batch| (batch, positions.split_off(..batch.len()).expect("each row has a position"))).collect()
}

#[inline]
fn scatter_values(values: impl Iterator<Item = i64>, positions: &[u32], output: &mut [i64]) {
    values.zip(positions).for_each(|(value, &position)| output[position as usize] = value);
}

struct Encoder<'a> {
    writer: ContainerWriter,
    /// Each batch, with the positions of its rows in the slice.
    inputs: Vec<(&'a EventBatch, &'a [u32])>,
    row_count: usize,
}

impl<'a> Encoder<'a> {
    fn write_values<I: Iterator<Item = i64>>(
        &mut self,
        mut iter_values: impl FnMut(&'a EventBatch) -> I,
    ) -> ColumnDescriptor {
        self.writer.fill_column(self.row_count, |output| {
            self.inputs.iter().for_each(|(batch, positions)| scatter_values(iter_values(batch), positions, output));
        })
    }

    fn write_origins(&mut self) -> ColumnDescriptor {
        let mut batch_indexes = 0..;
        self.write_values(|_| std::iter::repeat(batch_indexes.next().unwrap_or_default()))
    }

    fn write_event_ids(&mut self, positions: &[u32]) -> IdsDescriptor {
        if self.inputs.iter().all(|(batch, _)| batch.event_ids.texts.is_empty()) {
            let words = self.write_values(|batch| batch.event_ids.words.iter().map(|&word| word as i64));
            return IdsDescriptor::from_words(words);
        }
        let ids = concatenate_ids(self.inputs.iter().map(|(batch, _)| &batch.event_ids));
        let mut words = vec![0; self.row_count];
        scatter_values(ids.words.iter().map(|&word| word as i64), positions, &mut words);
        IdsDescriptor::write_event_ids(&mut self.writer, words.iter().map(|&word| word as u64), &ids.texts)
    }

    /// Returns all of `properties` with their dictionaries, and the columns of those that are not null in every row.
    fn write_properties(&mut self, properties: Vec<Property>) -> (Vec<StoredProperty>, Vec<PropertyDescriptor>) {
        let mut stored_properties =
            Vec::from_iter(properties.into_iter().map(|property| StoredProperty { property, dictionary: None }));
        let mut descriptors = Vec::new();
        for (index, StoredProperty { property, dictionary }) in stored_properties.iter_mut().enumerate() {
            if property.property_type == PropertyType::String {
                let (values, entries) = self.write_strings(|batch| find_strings(batch, &property.name), 0);
                if !entries.is_empty() {
                    let validity = ColumnDescriptor::constant(self.row_count, 1);
                    descriptors.push(PropertyDescriptor { index, values, validity });
                    *dictionary = Some(TextsDescriptor::write_column(&mut self.writer, &entries));
                }
            } else if let Some((values, validity)) = self.write_numbers(property) {
                descriptors.push(PropertyDescriptor { index, values, validity });
            }
        }
        descriptors.sort_by_key(|descriptor| &stored_properties[descriptor.index].property.name);
        (stored_properties, descriptors)
    }

    /// Writes the codes of one dictionary for all batches, each plus `code_offset`, and returns its entries.
    fn write_strings(
        &mut self,
        find_column: impl Fn(&'a EventBatch) -> Option<&'a DictionaryColumn>,
        code_offset: i64,
    ) -> (ColumnDescriptor, TextColumn) {
        let (mut dictionary, mut code_map, mut mapped_entries) =
            (DictionaryBuilder::default(), CodeMap::new(0, 0), None);
        let codes = self.writer.fill_column(self.row_count, |output| {
            for (batch, positions) in &self.inputs {
                let Some(column) = find_column(batch) else {
                    scatter_values(std::iter::repeat(0), positions, output);
                    continue;
                };
                // The batches of one Parquet row group share their entries.
                if mapped_entries.replace(&column.dictionary) != Some(&column.dictionary) {
                    code_map = CodeMap::new(column.dictionary.len(), column.codes.len());
                }
                let translate = |&code: &u32| {
                    i64::from(code_map.translate(code, |index| dictionary.intern(column.dictionary.get(index))))
                        + code_offset
                };
                scatter_values(column.codes.iter().map(translate), positions, output);
            }
        });
        (codes, dictionary.into_entries())
    }

    /// Writes the values and the validity of `property`, unless it is null in every row.
    fn write_numbers(&mut self, property: &Property) -> Option<(ColumnDescriptor, ColumnDescriptor)> {
        let mut numbers = Vec::new();
        for (batch, positions) in &self.inputs {
            let column = batch.find_property(&property.name).map(|column| column.widen(property.property_type));
            let Some(column) = column.as_deref().and_then(get_numbers) else { continue };
            let rows = positions.iter().enumerate();
            numbers.extend(rows.filter_map(|(row, &position)| Some((position as usize, column.get_decimal(row)?))));
        }
        let (_, first_number) = *numbers.first()?;
        let values = self.writer.fill_column(self.row_count, |output| {
            // Null rows repeat a real value, so they widen neither the range nor the scale of the column.
            output.fill(first_number.value);
            numbers.iter().for_each(|&(position, number)| output[position] = number.value);
        });
        let validity = self.writer.fill_column(self.row_count, |output| {
            output.fill(0);
            numbers.iter().for_each(|&(position, number)| output[position] = 1 + i64::from(number.extension));
        });
        Some((values, validity))
    }
}

fn find_strings<'a>(batch: &'a EventBatch, name: &str) -> Option<&'a DictionaryColumn> {
    match batch.find_property(name)? {
        PropertyColumn::String(column) => Some(column),
        _ => None,
    }
}

fn get_numbers(column: &PropertyColumn) -> Option<&NumberColumn> {
    match column {
        PropertyColumn::String(_) => None,
        PropertyColumn::Integer(column) | PropertyColumn::Decimal(column) | PropertyColumn::Boolean(column) => {
            Some(column)
        }
    }
}
