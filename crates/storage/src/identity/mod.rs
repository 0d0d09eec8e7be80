//! The identity and the order of *ties*: events that share a user, a timestamp and a type.
//!
//! The two differ. Ties without an `event_id` are [ordered](order) by their values, which are no part of their identity.

mod key_collisions;
mod order;

use std::cell::RefCell;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::{DeclaredKey, GeneratedId, Id, IdentityPrecision, PrecisionMap, StoredDecimal};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128, xxh3_128_with_seed};

pub(crate) use self::order::OrderKey;
pub use self::order::compare_ties;
use crate::format::{ColumnDescriptor, Container, Dictionaries, EventIds, PropertyDescriptor, RowColumns};
use crate::migration::occurrences;
use crate::{IdBuffer, PackedColumn, Result, Section, StoredId, StoredText, StoredValue, TextBuffer};

/// A 128-bit hash, with the alignment of a word.
pub(crate) type Fingerprint = [u64; 2];

fn split_hash(hash: u128) -> Fingerprint {
    [hash as u64, (hash >> 64) as u64]
}

/// Equal for two ties if and only if they are one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum RowIdentity {
    /// The values of the declared key.
    Key(Fingerprint),
    /// The `event_id`.
    Explicit(Fingerprint),
    Generated(GeneratedId),
}

impl RowIdentity {
    /// Returns the identity of a row whose key is null.
    #[inline]
    pub fn from_id(id: StoredId) -> Self {
        match id.spell(&mut IdBuffer::default()) {
            Id::Generated(id) => Self::Generated(id),
            Id::Integer(value) => Self::Explicit([value, 0]),
            Id::Text(text) => Self::Explicit(split_hash(xxh3_128(text.as_bytes()))),
        }
    }

    /// Returns a hash that differs between the variants too.
    #[inline]
    pub fn compute_hash(self) -> u128 {
        let (seed, words) = match self {
            Self::Key(words) => (0, words),
            Self::Explicit(words) => (1, words),
            Self::Generated(id) => (2, [id.source.0, id.number]),
        };
        xxh3_128_with_seed(words.map(u64::to_le_bytes).as_flattened(), seed)
    }
}

/// A non-null property value, as ties compare it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(crate) enum Scalar<T> {
    /// In trillionths, so that it does not change when integers widen.
    Number(i128),
    Text(T),
}

impl<'a> Scalar<StoredText<'a>> {
    pub fn from_value(value: StoredValue<'a>, precision: IdentityPrecision) -> Self {
        match value {
            StoredValue::Text(text) => Self::Text(text),
            StoredValue::Integer(integer) => Self::Number(precision.to_key(StoredDecimal::from_integer(integer))),
            StoredValue::Decimal(decimal) => Self::Number(precision.to_key(decimal)),
        }
    }
}

/// Hashes a list of values. Exports carry hashes of migrated rows, so the bytes must never change.
#[derive(Default)]
pub(crate) struct ValueHasher(Xxh3Default);

impl ValueHasher {
    pub fn add_number(&mut self, number: i128) {
        self.0.update(&u64::MAX.to_le_bytes());
        self.0.update(&number.to_le_bytes());
    }

    pub fn add_text(&mut self, text: &str) {
        self.0.update(&(text.len() as u64).to_le_bytes());
        self.0.update(text.as_bytes());
    }

    pub fn add_scalar(&mut self, scalar: Scalar<StoredText>) {
        match scalar {
            Scalar::Number(number) => self.add_number(number),
            Scalar::Text(text) => self.add_text(text.spell(&mut TextBuffer::default())),
        }
    }

    pub fn finish(&self) -> Fingerprint {
        split_hash(self.0.digest128())
    }
}

/// Reads single rows of a section or a slice.
#[derive(Clone, Copy)]
pub(crate) struct RowReader<'a> {
    pub container: &'a Container,
    pub dictionaries: &'a Dictionaries,
    pub columns: &'a RowColumns,
    /// The first row of each user, followed by the row count.
    pub entry_offsets: &'a ColumnDescriptor,
    pub type_codes: PackedColumn<'a>,
    pub legacy_precision: &'a PrecisionMap,
}

impl<'a> RowReader<'a> {
    #[inline]
    pub fn from_section(section: Section<'a>) -> Self {
        let Section { run, descriptor } = section;
        Self {
            container: &run.container,
            dictionaries: &run.footer.dictionaries,
            columns: &descriptor.rows,
            entry_offsets: &descriptor.user_offsets,
            type_codes: PackedColumn::constant(section.row_count(), section.type_code().into()),
            legacy_precision: &run.container.legacy_precision,
        }
    }

    pub fn get_event_type(&self, row: usize) -> &'a str {
        self.dictionaries.event_types.get(self.type_codes.get(row) as usize).map_or("", String::as_str)
    }

    /// Returns `id`, the stored id of `row`, as format 5 would store it.
    #[inline]
    pub fn upgrade_id<'b>(&self, row: usize, id: StoredId<'b>) -> Result<StoredId<'b>> {
        let Some(id) = id.to_generated().filter(|&id| occurrences::needs_upgrade(id)) else { return Ok(id) };
        let timestamp = self.container.read_value(&self.columns.timestamps, row)?;
        Ok(occurrences::upgrade_id(id, self.legacy_precision.get_precision(self.get_event_type(row), timestamp)).into())
    }

    /// Returns `id`, the stored id of `row`, as an export has it.
    #[inline]
    pub fn expand_id<'b>(&self, row: usize, id: StoredId<'b>) -> Result<StoredId<'b>> {
        occurrences::expand_id(self.upgrade_id(row, id)?, |precision, hasher| self.hash_pairs(row, precision, hasher))
    }

    fn read_value(&self, descriptor: &PropertyDescriptor, row: usize) -> Result<Option<StoredValue<'a>>> {
        descriptor.read_value(self.container, self.dictionaries, self.entry_offsets, row)
    }

    /// Iterates over the index and the value of each property that is not null in `row`, in the order of their names.
    pub fn iter_values(self, row: usize) -> impl Iterator<Item = Result<(usize, StoredValue<'a>)>> {
        self.columns.properties.iter().filter_map(move |descriptor| {
            Some(self.read_value(descriptor, row).transpose()?.map(|value| (descriptor.index, value)))
        })
    }

    /// Like [`Self::iter_values`], with the names and the comparable forms.
    pub fn iter_pairs(
        self,
        row: usize,
        precision: IdentityPrecision,
    ) -> impl Iterator<Item = Result<(&'a str, Scalar<StoredText<'a>>)>> {
        let properties = &self.dictionaries.properties;
        self.iter_values(row).map(move |pair| {
            let (index, value) = pair?;
            Ok((properties[index].property.name.as_str(), Scalar::from_value(value, precision)))
        })
    }

    /// Adds the name and the value of each of [`Self::iter_pairs`] to `hasher`.
    pub fn hash_pairs(self, row: usize, precision: IdentityPrecision, hasher: &mut ValueHasher) -> Result<()> {
        for pair in self.iter_pairs(row, precision) {
            let (name, value) = pair?;
            hasher.add_text(name);
            hasher.add_scalar(value);
        }
        Ok(())
    }
}

/// Reads the identities of the rows of a section or a slice.
pub(crate) struct IdentityReader<'a> {
    pub rows: RowReader<'a>,
    /// Empty if no key is declared, or if it is null in every row.
    key_columns: Vec<&'a PropertyDescriptor>,
    /// The page of the event id that was read last, after its rows. Opening a page costs more than reading an id.
    last_page: RefCell<Option<(Range<usize>, EventIds<'a>)>>,
}

impl<'a> IdentityReader<'a> {
    pub fn new(section: Section<'a>, key: &DeclaredKey) -> Self {
        Self::from_rows(RowReader::from_section(section), key)
    }

    pub fn from_rows(rows: RowReader<'a>, key: &DeclaredKey) -> Self {
        let get_name = |column: &PropertyDescriptor| &rows.dictionaries.properties[column.index].property.name;
        let find_column = |name| rows.columns.properties.iter().find(|column| get_name(column) == name);
        let key_columns = key.get_names().iter().map(find_column).collect::<Option<_>>().unwrap_or_default();
        Self { rows, key_columns, last_page: RefCell::default() }
    }

    /// Returns the identity of `row`.
    #[inline]
    pub fn read(&self, row: usize) -> Result<RowIdentity> {
        match self.read_key(row)? {
            Some(key) => Ok(RowIdentity::Key(key)),
            None => self.convert_id(row, self.read_event_id(row)?),
        }
    }

    /// Returns the stored id of `row`.
    #[inline]
    pub fn read_event_id(&self, row: usize) -> Result<StoredId<'a>> {
        let mut last_page = self.last_page.borrow_mut();
        if last_page.as_ref().is_none_or(|(rows, _)| !rows.contains(&row)) {
            *last_page = Some(self.rows.columns.read_id_page(self.rows.container, row)?);
        }
        let (rows, ids) = last_page.as_ref().expect("the page was just read");
        Ok(ids.get(row - rows.start))
    }

    /// Returns `false` only if the key of every row is null.
    pub fn may_have_keys(&self) -> bool {
        !self.key_columns.is_empty()
    }

    /// Returns whether the key of `row` is not null.
    #[inline]
    pub fn has_key(&self, row: usize) -> Result<bool> {
        for column in &self.key_columns {
            if self.rows.read_value(column, row)?.is_none() {
                return Ok(false);
            }
        }
        Ok(!self.key_columns.is_empty())
    }

    /// Returns the hash of the key of `row`, unless it is null.
    #[inline]
    pub fn read_key(&self, row: usize) -> Result<Option<Fingerprint>> {
        if self.key_columns.is_empty() {
            return Ok(None);
        }
        let mut hasher = ValueHasher::default();
        for column in &self.key_columns {
            let Some(value) = self.rows.read_value(column, row)? else { return Ok(None) };
            hasher.add_scalar(Scalar::from_value(value, IdentityPrecision::Exact));
        }
        Ok(Some(hasher.finish()))
    }

    /// Returns the identity that `row`, whose stored id is `id`, has without a key.
    #[inline]
    pub fn convert_id(&self, row: usize, id: StoredId) -> Result<RowIdentity> {
        self.rows.expand_id(row, id).map(RowIdentity::from_id)
    }
}
