//! Decodes stored rows into Arrow arrays.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, BooleanArray, Decimal128Array, Int64Array, NullArray, NullBufferBuilder, StringViewArray,
    StringViewBuilder, TimestampMicrosecondArray, UInt32Array,
};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::{cast, take};
use datafusion::arrow::datatypes::Field;
use userseq_model::{Id, PropertyType, StoredDecimal};
use userseq_storage::{IdBuffer, Result, Section, StoredId};

use super::stored::{Column, DECIMAL_TYPE};

/// Consecutive rows of one user in one section.
#[derive(Clone)]
pub(super) struct Span {
    pub section_index: usize,
    pub user_index: usize,
    pub rows: Range<usize>,
}

/// Appends the text of `id`, or null if it is generated.
pub(super) fn append_id(builder: &mut StringViewBuilder, id: StoredId) {
    match id.spell(&mut IdBuffer::default()) {
        Id::Integer(number) => builder.append_value(itoa::Buffer::new().format(number)),
        Id::Text(text) => builder.append_value(text),
        _ => builder.append_null(),
    }
}

/// Returns the values of `column` in `spans`. Each of `sections` comes with the index of its run.
pub(super) fn decode_column(
    column: Column,
    field: &Field,
    sections: &[(usize, Section)],
    user_ids: &StringViewArray,
    spans: &[Span],
) -> Result<ArrayRef> {
    Ok(match column {
        Column::UserId => repeat_strings(user_ids, spans, |span| span.user_index),
        Column::EventType => {
            let names = sections.iter().map(|(_, section)| &section.run().event_types()[section.type_code() as usize]);
            repeat_strings(&StringViewArray::from_iter_values(names), spans, |span| span.section_index)
        }
        Column::Timestamp => {
            let (columns, mut values) = (read_sections(sections, Section::timestamps)?, Vec::new());
            spans.iter().for_each(|span| values.extend(columns[span.section_index].iter_range(span.rows.clone())));
            Arc::new(TimestampMicrosecondArray::from(values).with_data_type(field.data_type().clone()))
        }
        Column::EventId => {
            let mut builder = StringViewBuilder::new();
            for span in spans {
                for row in span.rows.clone() {
                    append_id(&mut builder, sections[span.section_index].1.read_event_id(row)?);
                }
            }
            Arc::new(builder.finish())
        }
        Column::Property(_, PropertyType::Unknown) => Arc::new(NullArray::new(count_rows(spans))),
        Column::Property(index, PropertyType::String) => decode_strings(index, sections, spans)?,
        Column::Date(index) => {
            cast(&decode_strings(index, sections, spans)?, field.data_type()).expect("text casts to dates")
        }
        Column::Property(index, property_type @ PropertyType::Integer) => {
            let (values, nulls) = decode_numbers((index, property_type), sections, spans, |number| number.value)?;
            Arc::new(Int64Array::new(values.into(), nulls))
        }
        Column::Property(index, property_type @ PropertyType::Boolean) => {
            let (values, nulls) = decode_numbers((index, property_type), sections, spans, |number| number.value != 0)?;
            Arc::new(BooleanArray::new(values.into(), nulls))
        }
        Column::Property(index, property_type @ PropertyType::Decimal) => {
            let (values, nulls) =
                decode_numbers((index, property_type), sections, spans, |number| number.to_amount().0)?;
            Arc::new(Decimal128Array::new(values.into(), nulls).with_data_type(DECIMAL_TYPE))
        }
    })
}

fn count_rows(spans: &[Span]) -> usize {
    spans.iter().map(|span| span.rows.len()).sum()
}

fn read_sections<'a, T>(sections: &[(usize, Section<'a>)], read: impl Fn(&Section<'a>) -> Result<T>) -> Result<Vec<T>> {
    sections.iter().map(|(_, section)| read(section)).collect()
}

fn take_strings(strings: &StringViewArray, indexes: Vec<u32>) -> ArrayRef {
    take(strings, &UInt32Array::from(indexes), None).expect("the indexes are within the strings")
}

fn repeat_strings(strings: &StringViewArray, spans: &[Span], get_index: impl Fn(&Span) -> usize) -> ArrayRef {
    let mut indexes = Vec::with_capacity(count_rows(spans));
    spans.iter().for_each(|span| indexes.extend(repeat_n(get_index(span) as u32, span.rows.len())));
    take_strings(strings, indexes)
}

/// Decodes each distinct code of each run once, in ascending order.
fn decode_strings(property_index: usize, sections: &[(usize, Section)], spans: &[Span]) -> Result<ArrayRef> {
    let properties = read_sections(sections, |section| section.property(property_index))?;
    // A distinct code gets a number at its first occurrence. Null has the number 0.
    let (mut numbers, mut indexes) = (foldhash::HashMap::default(), Vec::with_capacity(count_rows(spans)));
    for span in spans {
        let (run_index, mut last_code, mut last_number) = (sections[span.section_index].0, 0, 0);
        for code in properties[span.section_index].values.iter_range(span.rows.clone()) {
            if code != std::mem::replace(&mut last_code, code) {
                let next_number = numbers.len() as u32 + 1;
                last_number = if code == 0 { 0 } else { *numbers.entry((run_index, code)).or_insert(next_number) };
            }
            indexes.push(last_number);
        }
    }
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable_by_key(|(key, _)| *key);
    let mut strings = StringViewBuilder::with_capacity(numbers.len() + 1);
    strings.append_null();
    for run_numbers in numbers.chunk_by(|((left_run, _), _), ((right_run, _), _)| left_run == right_run) {
        let ((run_index, _), _) = run_numbers[0];
        let (_, section) = sections.iter().find(|(index, _)| *index == run_index).expect("a section had the code");
        let entry_indexes = run_numbers.iter().map(|((_, code), _)| *code as usize - 1);
        section.run().dictionary(property_index)?.visit_entries(entry_indexes, |_, text| strings.append_value(text))?;
    }
    let mut string_indexes = vec![0; numbers.len() + 1];
    numbers.iter().zip(1..).for_each(|((_, number), string_index)| string_indexes[*number as usize] = string_index);
    indexes.iter_mut().for_each(|index| *index = string_indexes[*index as usize]);
    Ok(take_strings(&strings.finish(), indexes))
}

fn decode_numbers<T: Default>(
    (property_index, property_type): (usize, PropertyType),
    sections: &[(usize, Section)],
    spans: &[Span],
    convert: impl Fn(StoredDecimal) -> T,
) -> Result<(Vec<T>, Option<NullBuffer>)> {
    let properties = read_sections(sections, |section| section.property_as(property_index, property_type))?;
    let (mut values, mut nulls) = (Vec::with_capacity(count_rows(spans)), NullBufferBuilder::new(count_rows(spans)));
    for span in spans {
        for number in span.rows.clone().map(|row| properties[span.section_index].get_decimal(row)) {
            nulls.append(number.is_some());
            values.push(number.map(&convert).unwrap_or_default());
        }
    }
    Ok((values, nulls.finish()))
}
