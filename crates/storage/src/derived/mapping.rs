//! The values of a derived property in one run, for each of the run's distinct inputs.
//!
//! An *output* stands for a value: 0 for null, a code of the mapping's own sorted dictionary, or 1 plus an index into its
//! numbers. The same run and definition always give the same outputs, so a mapping can be evicted before its columns.

use std::sync::Arc;

use hashbrown::HashMap;
use userseq_model::query::Scalar;
use userseq_model::{Amount, DictionaryBuilder, HashRange, PropertyType, StoredDecimal, TextColumn};

use super::user_rows::list_user_outputs;
use super::{DerivedProperty, DerivedSource, ValueFunction};
use crate::format::{
    Cell, Container, ContainerWriter, ExpandedProperty, Footer, Layout, Magic, Retention, StoredContainer, TextOrder,
    TextSorter, Texts, TextsDescriptor,
};
use crate::packed::{OwnedColumn, Packing};
use crate::selection::convert_number;
use crate::{CacheValue, PackedColumn, PropertyView, Result, RunReader};

const DICTIONARY_MAGIC: Magic = *b"USQD";
const TEXT_BATCH_SIZE: usize = 512;
/// One reader visits this many entries of a dictionary, and keeps their pages in memory meanwhile.
const ENTRIES_PER_READER: usize = 32 * TEXT_BATCH_SIZE;
/// At the peak of a build, a distinct string exists this many times: in the sorter, in the writer and in the result.
const TEXT_COPY_COUNT: usize = 3;
/// The peak size of the hash tables, offsets and sort keys for one distinct input number or output.
const ENTRY_BYTES: usize = 64;
/// Smaller growth is summed before it is charged.
const MAX_UNCHARGED_BYTES: usize = 64 << 10;

/// The dictionary of a mapping, which never leaves memory.
impl Footer for TextsDescriptor {
    type Legacy = Self;
}

pub(super) struct Mapping {
    outputs: Outputs,
    is_string: bool,
    /// By output.
    numbers: Vec<Cell>,
    dictionary: (Container, TextsDescriptor),
}

/// The output for each input.
enum Outputs {
    /// By dictionary code, by type code, or by the number of a user in the run.
    Indexed(Vec<u32>),
    ByNumber(HashMap<(i64, u32), u32>),
    /// By the count of `breakpoints` that are at most the input.
    ByInterval {
        breakpoints: Vec<Amount>,
        input_type: PropertyType,
        outputs: Vec<u32>,
    },
}

impl CacheValue for Mapping {
    fn byte_count(&self) -> usize {
        let output_bytes = match &self.outputs {
            Outputs::Indexed(outputs) => size_of_val(&outputs[..]),
            Outputs::ByNumber(outputs) => outputs.allocation_size(),
            Outputs::ByInterval { breakpoints, outputs, .. } => {
                size_of_val(&breakpoints[..]) + size_of_val(&outputs[..])
            }
        };
        output_bytes + size_of_val(&self.numbers[..]) + self.dictionary.0.byte_count()
    }

    fn is_costly(&self) -> bool {
        true
    }
}

impl Mapping {
    /// A property of users has values only for those in `hash_range`.
    pub fn build(run: &RunReader, property: &DerivedProperty, hash_range: HashRange) -> Result<Self> {
        let mut builder = OutputBuilder::new(property);
        let outputs = match &property.source {
            DerivedSource::UserTable { runs, property_index } => {
                Outputs::Indexed(list_user_outputs(run, hash_range, runs, *property_index, &mut builder)?)
            }
            DerivedSource::Function(input, function) => {
                apply_function(run, run.find_input_index(input), &**function, &mut builder)?
            }
        };
        builder.finish(outputs)
    }

    pub fn get_texts(&self) -> Texts<'_> {
        self.dictionary.1.bind(&self.dictionary.0)
    }

    /// Returns the output of the input at `index`.
    pub fn get_output(&self, index: usize) -> i64 {
        let Outputs::Indexed(outputs) = &self.outputs else { unreachable!("the inputs are not numbers") };
        outputs[index].into()
    }

    /// Returns the output for each of `indexes`, which count from the input `first_index`.
    pub fn map_indexes(&self, indexes: PackedColumn, first_index: usize) -> Vec<i64> {
        let mut outputs = Vec::with_capacity(indexes.len());
        indexes.visit_chunks(0..indexes.len(), |indexes| {
            outputs.extend(indexes.iter().map(|&index| self.get_output(first_index + index as usize)));
        });
        outputs
    }

    /// Returns the output for each of `inputs`.
    pub fn map_values(&self, inputs: PropertyView) -> Vec<i64> {
        match &self.outputs {
            Outputs::Indexed(_) => self.map_indexes(inputs.values, 0),
            Outputs::ByNumber(outputs) => map_numbers(inputs, |cell| outputs[&(cell.number, cell.code)]),
            Outputs::ByInterval { breakpoints, input_type, outputs } => map_numbers(inputs, |cell| {
                let Scalar::Number(input) = convert_number(cell.to_number(), *input_type) else { return 0 };
                outputs[breakpoints.partition_point(|breakpoint| *breakpoint <= input)]
            }),
        }
    }

    /// Returns the columns that have the values of `outputs`.
    pub fn encode(&self, mut outputs: Vec<i64>) -> ExpandedProperty {
        let validity = if self.is_string {
            OwnedColumn::zeroed(Packing::constant(outputs.len(), 1))
        } else {
            let mut codes = Vec::from_iter(outputs.iter().map(|&output| i64::from(self.numbers[output as usize].code)));
            outputs.iter_mut().for_each(|output| *output = self.numbers[*output as usize].number);
            OwnedColumn::pack(&mut codes)
        };
        ExpandedProperty { values: OwnedColumn::pack(&mut outputs), validity }
    }

    /// Like [`Self::encode`], repeating each of `outputs` for the rows of its entry.
    pub fn encode_entries(&self, outputs: Vec<i64>, entry_offsets: PackedColumn) -> ExpandedProperty {
        let (entry_count, entries) = (outputs.len(), self.encode(outputs));
        let expand = |column: PackedColumn| {
            let packing = Packing { len: entry_offsets.get(entry_count) as usize, ..column.packing() };
            Layout::PerEntry(entry_offsets).expand_column(column.to_raw(), packing)
        };
        ExpandedProperty { values: expand(entries.values.as_column()), validity: expand(entries.validity.as_column()) }
    }
}

/// Applies `function` to each distinct value of the property `input_index`, or else to each event type.
fn apply_function(
    run: &RunReader,
    input_index: Option<usize>,
    function: &dyn ValueFunction,
    builder: &mut OutputBuilder,
) -> Result<Outputs> {
    let Some(index) = input_index else {
        return Ok(Outputs::Indexed(
            run.event_types().iter().map(|name| builder.add_value(function.apply(Scalar::Text(name)))).collect(),
        ));
    };
    let input_type = run.get_value_type(index);
    if input_type == PropertyType::String {
        // It keeps what the dictionary as a whole is computed from.
        let outer_reader = run.reopen();
        let (len, mut outputs, mut texts) = (outer_reader.dictionary(index)?.len(), vec![0], TextColumn::default());
        builder.charge_bytes(len * size_of::<u32>());
        outputs.reserve_exact(len);
        for start in (0..len).step_by(ENTRIES_PER_READER) {
            run.reopen().dictionary(index)?.visit_texts(start..len.min(start + ENTRIES_PER_READER), |_, text| {
                texts.push(text);
                if texts.len() == TEXT_BATCH_SIZE || outputs.len() + texts.len() > len {
                    let texts = std::mem::take(&mut texts);
                    outputs.extend(function.apply_to_texts(&texts).into_iter().map(|value| builder.add_value(value)));
                    builder.charge_bytes(0);
                }
            })?;
        }
        return Ok(Outputs::Indexed(outputs));
    }
    if let Some(breakpoints) = function.get_breakpoints() {
        let inputs = std::iter::once(Amount(i128::MIN)).chain(breakpoints.iter().copied());
        let outputs = inputs.map(|input| builder.add_value(function.apply(Scalar::Number(input)))).collect();
        return Ok(Outputs::ByInterval { breakpoints: breakpoints.to_vec(), input_type, outputs });
    }
    let mut outputs = HashMap::new();
    for block_index in 0..run.blocks().len() {
        builder.charge_bytes(0);
        let reader = run.reopen();
        for section in reader.read_block(block_index)?.sections() {
            let values = section.read_entry_values(index)?.map_or_else(|| section.property(index), Ok)?;
            map_numbers(values, |cell| {
                let compute_output = || {
                    builder.add_growth(ENTRY_BYTES);
                    builder.add_value(function.apply(convert_number(cell.to_number(), input_type)))
                };
                *outputs.entry((cell.number, cell.code)).or_insert_with(compute_output)
            });
        }
    }
    Ok(Outputs::ByNumber(outputs))
}

/// Returns the output for each of `inputs`, and 0 for null. It saves most calls of `find_output` if they repeat.
fn map_numbers(inputs: PropertyView, mut find_output: impl FnMut(Cell) -> u32) -> Vec<i64> {
    const MEMO_BITS: u32 = 12;
    let (len, mut memo) = (inputs.values.len(), vec![(Cell::default(), 0); 1 << MEMO_BITS.min(inputs.values.width())]);
    let mut outputs = Vec::with_capacity(len);
    inputs.validity.visit_chunks(0..len, |codes| outputs.extend_from_slice(codes));
    let (mut slots, index_mask) = (outputs.iter_mut(), memo.len() - 1);
    inputs.values.visit_chunks(0..len, |numbers| {
        for (&number, slot) in numbers.iter().zip(&mut slots).filter(|(_, code)| **code != 0) {
            let cell = Cell { number, code: *slot as u32 };
            let entry = &mut memo[(number ^ number >> MEMO_BITS) as usize & index_mask];
            if entry.0 != cell {
                *entry = (cell, find_output(cell));
            }
            *slot = entry.1.into();
        }
    });
    outputs
}

/// Numbers the distinct values of a derived property in order of appearance.
pub(super) struct OutputBuilder {
    property_type: PropertyType,
    texts: DictionaryBuilder,
    numbers: Vec<Cell>,
    number_outputs: HashMap<(i64, u32), u32>,
    charge_memory: fn(usize),
    uncharged_bytes: usize,
}

impl OutputBuilder {
    fn new(property: &DerivedProperty) -> Self {
        Self {
            property_type: property.property_type,
            texts: DictionaryBuilder::default(),
            numbers: vec![Cell::default()],
            number_outputs: HashMap::new(),
            charge_memory: property.charge_memory,
            uncharged_bytes: 0,
        }
    }

    /// Passes `byte_count` and the uncharged growth to [`DerivedProperty::charge_memory`], which may abort the build.
    pub fn charge_bytes(&mut self, byte_count: usize) {
        (self.charge_memory)(byte_count + std::mem::take(&mut self.uncharged_bytes));
    }

    fn add_growth(&mut self, byte_count: usize) {
        self.uncharged_bytes += byte_count;
        if self.uncharged_bytes > MAX_UNCHARGED_BYTES {
            self.charge_bytes(0);
        }
    }

    fn add_text(&mut self, text: &str) -> u32 {
        let (entry_count, code) = (self.texts.entries().len(), self.texts.intern(text));
        if code as usize > entry_count {
            self.add_growth(TEXT_COPY_COUNT * text.len() + ENTRY_BYTES);
        }
        code
    }

    /// Returns the provisional output of `value`, which must be null or have the property's type.
    pub fn add_value(&mut self, value: Scalar) -> u32 {
        let number = match value {
            Scalar::Null => return 0,
            Scalar::Text(text) => return self.add_text(text),
            Scalar::Boolean(value) => Some(StoredDecimal { value: value.into(), extension: 0 }),
            Scalar::Number(amount) if self.property_type == PropertyType::Decimal => StoredDecimal::from_amount(amount),
            Scalar::Number(amount) => amount.to_integer().map(|value| StoredDecimal { value, extension: 0 }),
        };
        let cell = Cell::from_number(Some(number.expect("a stored number fits its type")));
        let next_output = self.numbers.len() as u32;
        let output = *self.number_outputs.entry((cell.number, cell.code)).or_insert(next_output);
        if output == next_output {
            self.add_growth(ENTRY_BYTES);
            self.numbers.push(cell);
        }
        output
    }

    /// Sorts the dictionary, and renumbers `outputs` to match.
    fn finish(mut self, mut outputs: Outputs) -> Result<Mapping> {
        let mut sorter = TextSorter::default();
        self.texts.into_entries().iter().for_each(|text| sorter.add(text.into()));
        let (texts, codes) = sorter.finish(TextOrder::Sorted);
        let is_string = self.property_type == PropertyType::String;
        let renumber = |output: &mut u32| *output = output.checked_sub(1).map_or(0, |index| codes[index as usize]);
        match &mut outputs {
            Outputs::Indexed(outputs) | Outputs::ByInterval { outputs, .. } if is_string => {
                outputs.iter_mut().for_each(renumber)
            }
            Outputs::ByNumber(outputs) if is_string => outputs.values_mut().for_each(renumber),
            // A null that has the number of a real value does not widen a column.
            _ => self.numbers[0].number = self.numbers.last().map_or(0, |cell| cell.number),
        }
        let mut writer = ContainerWriter::default();
        let descriptor = TextsDescriptor::write(&mut writer, &texts, false);
        let bytes = writer.finish(DICTIONARY_MAGIC, &descriptor);
        let (stored, descriptor) = StoredContainer::open(bytes, "a derived dictionary", DICTIONARY_MAGIC)?;
        let dictionary = (Container::new(Arc::new(stored), Retention::Cached), descriptor);
        Ok(Mapping { outputs, is_string, numbers: self.numbers, dictionary })
    }
}
