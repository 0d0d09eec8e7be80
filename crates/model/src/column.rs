//! The uncompressed columns of an [`EventBatch`](crate::EventBatch).

use std::borrow::Cow;
use std::hint::black_box;

use serde::{Deserialize, Serialize};

use crate::{DictionaryBuilder, PropertyType, SparseColumn, StoredDecimal, Value};

/// A list of strings in one buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextColumn {
    text: String,
    end_offsets: Vec<usize>,
}

impl TextColumn {
    /// Returns the strings of `text` that end at `end_offsets`, which must ascend and be at character boundaries.
    pub fn from_parts(text: String, end_offsets: Vec<usize>) -> Self {
        Self { text, end_offsets }
    }

    /// Returns the number of strings.
    pub fn len(&self) -> usize {
        self.end_offsets.len()
    }

    /// Returns whether there are no strings.
    pub fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    /// Returns the total length of the strings in bytes.
    pub fn byte_count(&self) -> usize {
        self.text.len()
    }

    /// Reserves memory for `string_count` more strings of `byte_count` bytes in all.
    pub fn reserve(&mut self, string_count: usize, byte_count: usize) {
        self.end_offsets.reserve(string_count);
        self.text.reserve(byte_count);
    }

    /// Appends a string.
    #[inline]
    pub fn push(&mut self, text: &str) {
        self.text.push_str(text);
        self.end_offsets.push(self.text.len());
    }

    /// Returns the concatenated strings, and the offset at which each ends.
    pub fn as_parts(&self) -> (&str, &[usize]) {
        (&self.text, &self.end_offsets)
    }

    /// Removes all strings and keeps the memory.
    pub fn clear(&mut self) {
        self.text.clear();
        self.end_offsets.clear();
    }

    /// Reads the first and the last byte of the strings at `indexes` without a branch, so that the cache misses overlap.
    #[inline]
    pub fn load_into_cache(&self, indexes: impl Iterator<Item = usize>) {
        let read_byte = |offset: usize| self.text.as_bytes().get(offset).copied().unwrap_or(0);
        let read_bytes = |index: usize| {
            read_byte(self.end_offsets[index.saturating_sub(1)]) ^ read_byte(self.end_offsets[index].saturating_sub(1))
        };
        black_box(indexes.map(read_bytes).fold(0, |bits, byte| bits ^ byte));
    }

    /// Returns the string at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> &str {
        let start = if index == 0 { 0 } else { self.end_offsets[index - 1] };
        &self.text[start..self.end_offsets[index]]
    }

    /// Iterates over the strings.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &str> {
        (0..self.len()).map(|index| self.get(index))
    }
}

impl<S: AsRef<str>> FromIterator<S> for TextColumn {
    fn from_iter<I: IntoIterator<Item = S>>(strings: I) -> Self {
        let mut column = Self::default();
        strings.into_iter().for_each(|text| column.push(text.as_ref()));
        column
    }
}

/// A dictionary-coded string column. The dictionary may hold unused and repeated entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DictionaryColumn {
    /// One code per row: 0 is null, and `c` is entry `c - 1`.
    pub codes: Vec<u32>,
    /// The strings that the codes refer to.
    pub dictionary: TextColumn,
}

impl DictionaryColumn {
    /// Returns the string of `row`.
    #[inline(always)]
    pub fn get(&self, row: usize) -> Option<&str> {
        self.codes[row].checked_sub(1).map(|index| self.dictionary.get(index as usize))
    }
}

impl<'a> FromIterator<Option<&'a str>> for DictionaryColumn {
    fn from_iter<I: IntoIterator<Item = Option<&'a str>>>(rows: I) -> Self {
        let mut builder = DictionaryBuilder::default();
        let codes = rows.into_iter().map(|text| text.map_or(0, |text| builder.intern(text))).collect();
        Self { codes, dictionary: builder.into_entries() }
    }
}

/// A nullable column of integers, [`StoredDecimal`]s, or booleans as 0 and 1.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NumberColumn {
    /// One value per row; meaningless in a null row.
    pub values: Vec<i64>,
    /// One flag per row; false is null.
    pub validity: Vec<bool>,
    /// The [`StoredDecimal::extension`] of each row. Rows past its end have 0, so it is usually empty.
    pub extensions: Vec<u32>,
}

impl NumberColumn {
    /// Appends a row.
    #[inline]
    pub fn push(&mut self, value: Option<i64>) {
        self.values.push(value.unwrap_or(0));
        self.validity.push(value.is_some());
    }

    /// Returns the value of `row`.
    #[inline]
    pub fn get(&self, row: usize) -> Option<i64> {
        self.validity[row].then(|| self.values[row])
    }

    /// Returns the decimal of `row`.
    #[inline]
    pub fn get_decimal(&self, row: usize) -> Option<StoredDecimal> {
        Some(StoredDecimal { value: self.get(row)?, extension: self.extensions.get(row).copied().unwrap_or(0) })
    }

    /// Sets the value of `row`, which must be null so far. The column grows by nulls to include it.
    #[inline]
    pub fn set_decimal(&mut self, row: usize, decimal: StoredDecimal) {
        self.pad_to(row + 1);
        (self.values[row], self.validity[row]) = (decimal.value, true);
        if decimal.extension != 0 {
            self.extensions.resize(self.extensions.len().max(row + 1), 0);
            self.extensions[row] = decimal.extension;
        }
    }

    /// Appends nulls until the column has at least `row_count` rows.
    #[inline]
    pub fn pad_to(&mut self, row_count: usize) {
        if self.values.len() < row_count {
            self.values.resize(row_count, 0);
            self.validity.resize(row_count, false);
        }
    }

    /// Converts a column of integers to one of decimals.
    pub fn widen_integers(&self) -> Self {
        (0..self.values.len()).map(|row| self.get(row).map(StoredDecimal::from_integer)).collect()
    }
}

impl FromIterator<Option<StoredDecimal>> for NumberColumn {
    fn from_iter<I: IntoIterator<Item = Option<StoredDecimal>>>(rows: I) -> Self {
        let mut column = Self::default();
        for (row, decimal) in rows.into_iter().enumerate() {
            column.push(None);
            decimal.inspect(|&decimal| column.set_decimal(row, decimal));
        }
        column
    }
}

impl FromIterator<Option<i64>> for NumberColumn {
    fn from_iter<I: IntoIterator<Item = Option<i64>>>(rows: I) -> Self {
        let mut column = Self::default();
        rows.into_iter().for_each(|value| column.push(value));
        column
    }
}

/// The values of one property.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PropertyColumn {
    /// A `string` property.
    String(DictionaryColumn),
    /// An `integer` property.
    Integer(NumberColumn),
    /// A `decimal` property.
    Decimal(NumberColumn),
    /// A `boolean` property, as 0 and 1.
    Boolean(NumberColumn),
    /// A property of any type that is null in most rows.
    Sparse(Box<SparseColumn>),
}

impl PropertyColumn {
    /// Builds a column from values that `property_type` holds. The type `unknown` has no columns.
    pub fn from_values<'a>(property_type: PropertyType, values: impl Iterator<Item = &'a Value>) -> Option<Self> {
        let get_text = |value: &'a Value| match value {
            Value::Null => None,
            Value::String(text) => Some(text.as_str()),
            _ => panic!("value {value:?} is not of type {property_type}"),
        };
        let get_number = |value: &Value| match (value, property_type) {
            (Value::Null, _) => None,
            (Value::Integer(number), PropertyType::Integer) => Some(*number),
            (Value::Boolean(flag), PropertyType::Boolean) => Some(i64::from(*flag)),
            _ => panic!("value {value:?} is not of type {property_type}"),
        };
        let get_decimal = |value: &Value| match value.to_amount().and_then(StoredDecimal::from_amount) {
            None if *value != Value::Null => panic!("value {value:?} is not of type {property_type}"),
            decimal => decimal,
        };
        Some(match property_type {
            PropertyType::Unknown => return None,
            PropertyType::String => Self::String(values.map(get_text).collect()),
            PropertyType::Integer => Self::Integer(values.map(get_number).collect()),
            PropertyType::Decimal => Self::Decimal(values.map(get_decimal).collect()),
            PropertyType::Boolean => Self::Boolean(values.map(get_number).collect()),
        })
    }

    /// Returns the column as one of `property_type`, which must hold its values.
    pub fn widen(&self, property_type: PropertyType) -> Cow<'_, Self> {
        match (self, property_type) {
            (Self::Integer(numbers), PropertyType::Decimal) => Cow::Owned(Self::Decimal(numbers.widen_integers())),
            (Self::Sparse(column), _) if column.values.property_type() != property_type => {
                let values = column.values.widen(property_type).into_owned();
                Cow::Owned(Self::Sparse(Box::new(SparseColumn { rows: column.rows.clone(), values, ..**column })))
            }
            _ => Cow::Borrowed(self),
        }
    }

    /// Reverses [`Self::widen`]. Returns `None` unless `property_type` holds every value.
    pub fn narrow(self, property_type: PropertyType) -> Option<Self> {
        match (self, property_type) {
            (column, _) if property_type.holds(column.property_type()) => Some(column),
            (Self::Decimal(numbers), PropertyType::Integer) => {
                let convert_row = |row| match numbers.get_decimal(row) {
                    Some(decimal) => decimal.to_amount().to_integer().map(Some),
                    None => Some(None),
                };
                (0..numbers.values.len()).map(convert_row).collect::<Option<_>>().map(Self::Integer)
            }
            (Self::Sparse(column), _) => {
                let values = column.values.narrow(property_type)?;
                Some(Self::Sparse(Box::new(SparseColumn { values, ..*column })))
            }
            _ => None,
        }
    }

    /// Returns the type of the values.
    pub fn property_type(&self) -> PropertyType {
        match self {
            Self::String(_) => PropertyType::String,
            Self::Integer(_) => PropertyType::Integer,
            Self::Decimal(_) => PropertyType::Decimal,
            Self::Boolean(_) => PropertyType::Boolean,
            Self::Sparse(column) => column.values.property_type(),
        }
    }

    /// Returns the dictionary of a `string` property.
    pub fn get_dictionary(&self) -> Option<&TextColumn> {
        match self {
            Self::String(column) => Some(&column.dictionary),
            Self::Sparse(column) => column.values.get_dictionary(),
            Self::Integer(_) | Self::Decimal(_) | Self::Boolean(_) => None,
        }
    }

    /// Returns whether `row` is not null.
    #[inline]
    pub fn has_value(&self, row: usize) -> bool {
        match self {
            Self::String(texts) => texts.codes[row] != 0,
            Self::Integer(numbers) | Self::Decimal(numbers) | Self::Boolean(numbers) => numbers.validity[row],
            Self::Sparse(column) => column.find_row(row).is_some_and(|index| column.values.has_value(index)),
        }
    }

    /// Returns the value of `row`.
    pub fn get(&self, row: usize) -> Value {
        let value = match self {
            Self::String(column) => column.get(row).map(Value::from),
            Self::Integer(column) => column.get(row).map(Value::Integer),
            Self::Decimal(column) => column.get_decimal(row).map(|decimal| Value::Decimal(decimal.to_amount())),
            Self::Boolean(column) => column.get(row).map(|value| Value::Boolean(value != 0)),
            Self::Sparse(column) => column.find_row(row).map(|index| column.values.get(index)),
        };
        value.unwrap_or(Value::Null)
    }
}
