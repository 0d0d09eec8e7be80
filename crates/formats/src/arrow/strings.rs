//! Copies Arrow strings in bulk, for the columns in which no value needs another spelling.

use arrow_array::cast::AsArray;
use arrow_array::types::Int32Type;
use arrow_array::{Array, DictionaryArray, StringArray, StringViewArray};
use userseq_model::{DictionaryColumn, IdColumn, TextColumn};

use crate::column_builders::StringBuilder;
use crate::limits::{MAX_KEY_BYTES, MAX_STRING_BYTES};
use crate::parse::{Cell, Problem};

/// No text of this length is an integer id or a spelling of null.
const MIN_TEXT_ID_BYTES: usize = 20;

/// Returns the strings that are not null, if their lengths are within the bounds.
fn copy_views(array: &StringViewArray, min_length: usize, max_length: usize) -> Option<TextColumn> {
    let lengths = || array.lengths().map(|length| length as usize);
    if !lengths().all(|length| (min_length..=max_length).contains(&length)) {
        return None;
    }
    let mut texts = TextColumn::default();
    texts.reserve(array.len() - array.null_count(), lengths().sum());
    match array.nulls() {
        Some(validity) => validity.valid_indices().for_each(|row| texts.push(array.value(row))),
        None => (0..array.len()).for_each(|row| texts.push(array.value(row))),
    }
    Some(texts)
}

/// Returns the ids of `array`, if their lengths show that all are text.
pub(super) fn copy_text_ids(array: &StringViewArray) -> Option<IdColumn> {
    let texts = (array.null_count() == 0).then(|| copy_views(array, MIN_TEXT_ID_BYTES, MAX_KEY_BYTES))??;
    Some(IdColumn { words: (IdColumn::TEXT_TAG..).take(array.len()).collect(), texts, ..IdColumn::default() })
}

/// Returns a column with one entry for each value of `array`, unless many of them repeat.
pub(super) fn copy_distinct_strings(array: &StringViewArray) -> Option<DictionaryColumn> {
    let are_distinct = StringBuilder::are_mostly_distinct(array.iter().flatten());
    let dictionary = are_distinct.then(|| copy_views(array, 0, MAX_STRING_BYTES))??;
    let mut codes = vec![0; array.len()];
    match array.nulls() {
        Some(validity) => validity.valid_indices().zip(1..).for_each(|(row, code)| codes[row] = code),
        None => codes.iter_mut().zip(1..).for_each(|(output, code)| *output = code),
    }
    Some(DictionaryColumn { codes, dictionary })
}

/// Returns all `entries`, unless one is too long.
fn copy_entries(entries: &StringArray) -> Option<TextColumn> {
    let offsets = entries.offsets();
    let (start, end) = (offsets[0] as usize, offsets[entries.len()] as usize);
    let text = str::from_utf8(&entries.value_data()[start..end]).ok()?;
    let end_offsets = offsets[1..].iter().map(|&offset| offset as usize - start);
    let are_lengths_valid = offsets.lengths().fold(0, usize::max) <= MAX_STRING_BYTES;
    are_lengths_valid.then(|| TextColumn::from_parts(text.to_owned(), end_offsets.collect()))
}

/// Copies the strings of `rows`, which ascend. No entry of `array` is null.
pub(super) fn copy_dictionary(
    array: &DictionaryArray<Int32Type>,
    rows: impl ExactSizeIterator<Item = usize>,
) -> Result<DictionaryColumn, Problem> {
    let entries = array.values().as_string::<i32>();
    let whole_dictionary = (rows.len() == array.len() && entries.len() <= rows.len()).then(|| copy_entries(entries));
    let Some(dictionary) = whole_dictionary.flatten() else { return copy_used_entries(array, rows) };
    let mut codes: Vec<u32> = array.keys().values().iter().map(|&key| (key as u32).wrapping_add(1)).collect();
    if let Some(validity) = array.keys().nulls() {
        for (codes, bits) in codes.chunks_mut(64).zip(validity.inner().bit_chunks().iter_padded()) {
            codes.iter_mut().enumerate().for_each(|(index, code)| *code &= ((bits >> index) as u32 & 1).wrapping_neg());
        }
    }
    Ok(DictionaryColumn { codes, dictionary })
}

/// Copies only the entries that the rows use.
fn copy_used_entries(
    array: &DictionaryArray<Int32Type>,
    rows: impl Iterator<Item = usize>,
) -> Result<DictionaryColumn, Problem> {
    let (entries, mut dictionary) = (array.values().as_string::<i32>(), TextColumn::default());
    let mut codes_by_key = vec![0; entries.len()];
    let mut find_code = |key: usize| {
        if codes_by_key[key] == 0 {
            dictionary.push(&Cell::String(entries.value(key)).to_text()?.unwrap_or_default());
            codes_by_key[key] = dictionary.len() as u32;
        }
        Ok(codes_by_key[key])
    };
    let codes = rows.map(|row| array.key(row).map_or(Ok(0), &mut find_code)).collect::<Result<_, _>>()?;
    Ok(DictionaryColumn { codes, dictionary })
}
