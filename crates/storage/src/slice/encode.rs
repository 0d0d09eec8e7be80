//! Encodes batches as a slice.
//!
//! The columns are scattered from the batches one at a time, so the only memory that is accessed at random is one
//! column, which stays in the cache.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::iter;

use hashbrown::HashSet;
use userseq_model::{
    DictionaryColumn, EventBatch, HashRange, IdColumn, NumberColumn, Property, PropertyColumn, PropertyType, Schema,
};

use super::order::{RowOrder, RowUsers};
use super::{MAX_SLICE_ROWS, Slice, SliceFooter};
use crate::format::{
    Cell, Cells, CodeMap, CodeSet, ColumnDescriptor, ContainerWriter, Dictionaries, DictionaryMerger, IdPage, IdPool,
    IdsDescriptor, Pages, PropertyDescriptor, PropertyIndexes, RowColumns, SortedTexts, StoredProperty, TextOrder,
    TextsDescriptor,
};
use crate::{Result, StorageError};

const TYPICAL_ROW_BYTES: usize = 12;
const TYPICAL_VALUE_BYTES: usize = 2;
/// A dataset with more properties has sparse ones.
const TYPICAL_MAX_VALUE_COUNT: usize = 32;

/// A column of a batch, with the positions of its rows in the slice.
type Input<'a, T> = (&'a T, &'a [u32]);

/// Encodes `batches`. With `has_origins`, each row keeps the index of its batch.
pub(super) fn encode_batches(batches: &[EventBatch], has_origins: bool) -> Result<Slice> {
    let mut schema = check_batches(batches)?;
    let load_batches = batches.iter().filter(|_| !has_origins);
    for name in BTreeSet::from_iter(load_batches.flat_map(|batch| &*batch.file_columns)) {
        schema.add_property(name, PropertyType::Unknown).map_err(|error| StorageError::Invalid(error.message))?;
    }
    let users = RowUsers::new(batches.iter().map(|batch| &batch.user_ids), |id| id.hash_user());
    let RowOrder { positions, user_words, user_offsets } = RowOrder::new(&users);
    let mut writer = ContainerWriter::with_capacity(
        positions.len()
            * (TYPICAL_ROW_BYTES + TYPICAL_VALUE_BYTES * schema.properties.len().min(TYPICAL_MAX_VALUE_COUNT)),
    );
    let user_offset_column = writer.write_column(user_offsets.iter().map(|&offset| offset.into()));
    let user_id_column = IdsDescriptor::write_words(&mut writer, &user_words, &users.pool);
    drop(users);

    let mut encoder = Encoder { writer, inputs: split_positions(batches, &positions), row_count: positions.len() };
    let (type_codes, event_types) = encoder.write_event_types();
    let timestamps = encoder.write_values(|batch| batch.timestamps.iter().copied());
    let (stored_properties, properties) = encoder.write_properties(&schema.properties, &user_offsets);
    let origins = if has_origins { encoder.write_origins() } else { ColumnDescriptor::constant(positions.len(), 0) };
    let footer = SliceFooter {
        hash_range: HashRange::FULL,
        dictionaries: Dictionaries { event_types, properties: stored_properties },
        user_hashes: ColumnDescriptor::constant(0, 0),
        user_ids: user_id_column,
        user_offsets: user_offset_column,
        type_codes,
        rows: RowColumns { timestamps, origins, properties, event_ids: encoder.write_event_ids() },
    };
    Slice::finish(encoder.writer, &footer)
}

/// Returns the properties of `batches`, if they can form a slice.
fn check_batches(batches: &[EventBatch]) -> Result<Schema> {
    let row_count: usize = batches.iter().map(EventBatch::len).sum();
    if row_count > MAX_SLICE_ROWS {
        return Err(StorageError::Invalid(format!("a slice of {row_count} rows exceeds {MAX_SLICE_ROWS} rows")));
    }
    let (mut schema, mut added_properties) = (Schema::default(), HashSet::new());
    for batch in batches {
        let max_user_word = batch.user_ids.words.iter().fold(0, |max, &word| max.max(word));
        if batch.event_types.codes.contains(&0) || max_user_word >= IdColumn::GENERATED_TAG {
            return Err(StorageError::Invalid("an event has no event_type or no user_id".into()));
        }
        // A schema finds a name by a linear search.
        for (name, column) in batch
            .properties
            .iter()
            .filter(|(name, column)| added_properties.insert((name, column.property_type() as u8)))
        {
            schema.add_property(name, column.property_type()).map_err(|error| StorageError::Invalid(error.message))?;
        }
    }
    Ok(schema)
}

fn split_positions<'a>(batches: &'a [EventBatch], mut positions: &'a [u32]) -> Vec<Input<'a, EventBatch>> {
    batches.iter().map(|batch| (batch, positions.split_off(..batch.len()).expect("each row has a position"))).collect()
}

#[inline]
fn scatter_values<T>(values: impl Iterator<Item = T>, positions: &[u32], output: &mut [T]) {
    values.zip(positions).for_each(|(value, &position)| output[position as usize] = value);
}

struct Encoder<'a> {
    writer: ContainerWriter,
    inputs: Vec<Input<'a, EventBatch>>,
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
        self.write_values(|_| iter::repeat(batch_indexes.next().unwrap_or_default()))
    }

    fn write_event_types(&mut self) -> (ColumnDescriptor, Vec<String>) {
        let inputs = Vec::from_iter(self.inputs.iter().map(|&(batch, positions)| (&batch.event_types, positions)));
        let (mut cells, texts) = scatter_strings(&inputs, self.row_count);
        cells.make_dense(self.row_count);
        let codes = self.writer.write_column(cells.codes.iter().map(|&code| i64::from(code) - 1));
        (codes, texts.to_column().iter().map(str::to_owned).collect())
    }

    fn write_event_ids(&mut self) -> Pages<IdPage> {
        let (mut words, mut pool) = (vec![0; self.row_count], IdPool::default());
        pool.reserve(
            self.inputs
                .iter()
                .map(|(batch, _)| batch.event_ids.texts.len() + batch.event_ids.generated_ids.len())
                .sum(),
        );
        for &(EventBatch { event_ids: ids, .. }, positions) in &self.inputs {
            if ids.texts.is_empty() {
                let offset = pool.add_generated_ids(ids.generated_ids.iter().copied());
                let translate = |&word: &u64| if word >= IdColumn::ASSIGNED_TAG { word + offset } else { word };
                scatter_values(ids.words.iter().map(translate), positions, &mut words);
            } else {
                scatter_values((0..ids.len()).map(|row| pool.parse_and_add(ids.get(row))), positions, &mut words);
            }
        }
        Pages::write_words(&mut self.writer, words, &pool, Default::default())
    }

    /// Returns all of `properties` with their dictionaries, and the columns of those that are not null in every row.
    fn write_properties(
        &mut self,
        properties: &[Property],
        user_offsets: &[u32],
    ) -> (Vec<StoredProperty>, Vec<PropertyDescriptor>) {
        let indexes = PropertyIndexes::new(properties);
        let mut inputs = vec![Vec::new(); properties.len()];
        for &(batch, positions) in &self.inputs {
            for (name, column) in &batch.properties {
                let index = indexes.get(name).expect("the schema has the properties of all batches");
                let (column, positions) = match column {
                    PropertyColumn::Sparse(column) => {
                        (&column.values, column.rows.iter().map(|&row| positions[row as usize]).collect())
                    }
                    _ => (column, Cow::Borrowed(positions)),
                };
                inputs[index].push((column.widen(properties[index].property_type), positions));
            }
        }
        let (mut stored_properties, mut descriptors) = (Vec::new(), Vec::new());
        for (index, property) in properties.iter().cloned().enumerate() {
            let (mut strings, mut numbers) = (Vec::new(), Vec::new());
            for (column, positions) in &inputs[index] {
                match &**column {
                    PropertyColumn::String(column) => strings.push((column, &**positions)),
                    PropertyColumn::Integer(column)
                    | PropertyColumn::Decimal(column)
                    | PropertyColumn::Boolean(column) => {
                        numbers.push((column, &**positions));
                    }
                    PropertyColumn::Sparse(_) => unreachable!("the values of a sparse column are dense"),
                }
            }
            let (mut cells, dictionary) = if property.property_type == PropertyType::String {
                let (mut cells, mut texts) = scatter_strings(&strings, self.row_count);
                texts.order_by_first_use(&mut cells.codes);
                (cells, TextsDescriptor::write(&mut self.writer, &texts, texts.has_long_texts()))
            } else {
                (scatter_numbers(&numbers, self.row_count), TextsDescriptor::EMPTY)
            };
            descriptors.extend(PropertyDescriptor::write(&mut self.writer, index, &mut cells, user_offsets));
            stored_properties.push(StoredProperty { property, dictionary });
        }
        descriptors.sort_by_key(|descriptor| &stored_properties[descriptor.index].property.name);
        (stored_properties, descriptors)
    }
}

/// Returns the codes of `inputs` in one dictionary, and that dictionary.
fn scatter_strings(inputs: &[Input<DictionaryColumn>], row_count: usize) -> (Cells, SortedTexts) {
    // The batches of one Parquet row group share their entries.
    let groups = Vec::from_iter(inputs.chunk_by(|left, right| left.0.dictionary == right.0.dictionary));
    let (mut used_sets, mut value_count) = (Vec::new(), 0);
    for group in &groups {
        let mut used = CodeSet::new(group[0].0.dictionary.len());
        for (DictionaryColumn { codes, .. }, _) in *group {
            codes.iter().for_each(|&code| used.insert(code as usize));
            value_count += codes.iter().filter(|&&code| code != 0).count();
        }
        used_sets.push(used);
    }
    let mut merger = DictionaryMerger::new(used_sets.iter());
    groups.iter().zip(used_sets).for_each(|(group, used)| merger.add_column(used, &group[0].0.dictionary));
    let (texts, code_maps) = merger.finish(TextOrder::Arbitrary);
    let columns = groups.iter().zip(&code_maps).flat_map(|(group, code_map): (_, &CodeMap)| {
        let create_cell = move |&code: &u32| Cell { number: 0, code: code_map.translate(code as usize) };
        group.iter().map(move |&(column, positions)| (column.codes.iter().map(create_cell), positions))
    });
    (scatter_cells(Cells::new(true, value_count, row_count), columns, row_count), texts)
}

fn scatter_numbers(inputs: &[Input<NumberColumn>], row_count: usize) -> Cells {
    let value_count = inputs.iter().flat_map(|(column, _)| &column.validity).filter(|&&is_valid| is_valid).count();
    let columns = inputs.iter().map(|&(column, positions)| {
        ((0..positions.len()).map(|row| Cell::from_number(column.get_decimal(row))), positions)
    });
    scatter_cells(Cells::new(false, value_count, row_count), columns, row_count)
}

/// Fills the empty `output` with the cells of `columns`, each at its position.
#[inline]
fn scatter_cells<'a>(
    mut output: Cells,
    columns: impl Iterator<Item = (impl Iterator<Item = Cell>, &'a [u32])>,
    row_count: usize,
) -> Cells {
    if output.rows.is_some() {
        let mut values = Vec::new();
        for (cells, positions) in columns {
            values.extend(positions.iter().zip(cells).filter(|(_, cell)| cell.code != 0));
        }
        crate::build::sort_by_spread_key(&mut values, &mut Vec::new(), |&(&position, _)| position.into());
        values.into_iter().for_each(|(&position, cell)| output.push(position as usize..position as usize + 1, cell));
        return output;
    }
    output.resize(row_count, Cell::default());
    for (cells, positions) in columns {
        for (cell, &position) in cells.zip(positions) {
            output.codes[position as usize] = cell.code;
            if let Some(number) = output.numbers.get_mut(position as usize) {
                *number = cell.number;
            }
        }
    }
    output
}
