//! Builds the column of one property, for rows of text and for Arrow columns alike.

use userseq_model::{DictionaryBuilder, EventBatch, NumberColumn, PropertyColumn, PropertyType, TextColumn};

use crate::parse::Number;

/// The number of strings after which [`StringBuilder`] decides whether to go on looking for repeats.
const SAMPLED_STRING_COUNT: usize = 1024;

/// Gives strings their dictionary codes. If few repeat, it stops hashing them, since storage removes repeats anyway.
#[derive(Default)]
pub(crate) struct StringBuilder {
    dictionary: DictionaryBuilder,
    /// Replaces `dictionary` once each string gets an entry of its own.
    copies: Option<TextColumn>,
    string_count: usize,
}

impl StringBuilder {
    /// Returns whether a builder would stop looking for repeats among `texts`.
    pub(crate) fn are_mostly_distinct<'a>(texts: impl Iterator<Item = &'a str>) -> bool {
        let mut builder = Self::default();
        texts.take(SAMPLED_STRING_COUNT).for_each(|text| _ = builder.add(text));
        builder.copies.is_some()
    }

    /// Returns the code of `text`.
    #[inline(always)]
    pub(crate) fn add(&mut self, text: &str) -> u32 {
        if let Some(copies) = &mut self.copies {
            copies.push(text);
            return copies.len() as u32;
        }
        let code = self.dictionary.intern(text);
        self.string_count += 1;
        if self.string_count == SAMPLED_STRING_COUNT && 2 * self.dictionary.entries().len() > SAMPLED_STRING_COUNT {
            self.copies = Some(std::mem::take(&mut self.dictionary).into_entries());
        }
        code
    }

    pub(crate) fn into_entries(self) -> TextColumn {
        self.copies.unwrap_or_else(|| self.dictionary.into_entries())
    }
}

/// The numbers of one property. A column of integers becomes one of decimals at its first fraction.
pub(crate) struct NumberBuilder {
    pub property_type: PropertyType,
    column: NumberColumn,
    rounded_value_count: u64,
}

impl NumberBuilder {
    pub(crate) fn new(property_type: PropertyType, capacity: usize) -> Self {
        let column = NumberColumn {
            values: Vec::with_capacity(capacity),
            validity: Vec::with_capacity(capacity),
            extensions: Vec::new(),
        };
        Self { property_type, column, rounded_value_count: 0 }
    }

    /// Appends `number`, which was converted for the builder's current type.
    #[inline(always)]
    pub(crate) fn push(&mut self, number: Option<Number>) {
        self.column.push(None);
        let Some(number) = number else { return };
        if number.is_decimal && self.property_type == PropertyType::Integer {
            (self.property_type, self.column) = (PropertyType::Decimal, self.column.widen_integers());
        }
        self.column.set_decimal(self.column.values.len() - 1, number.stored);
        self.rounded_value_count += u64::from(number.is_rounded);
    }

    /// Returns the column, and adds the values that were rounded to the count of `batch`.
    pub(crate) fn finish(self, batch: &mut EventBatch) -> PropertyColumn {
        batch.rounded_value_count += self.rounded_value_count;
        match self.property_type {
            PropertyType::Integer => PropertyColumn::Integer(self.column),
            PropertyType::Decimal => PropertyColumn::Decimal(self.column),
            PropertyType::Boolean => PropertyColumn::Boolean(self.column),
            PropertyType::String | PropertyType::Unknown => unreachable!("a property with numbers has their type"),
        }
    }
}
