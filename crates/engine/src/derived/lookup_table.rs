//! A whole lookup table in memory.

use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::HashTable;
use userseq_model::query::{KeyReading, Scalar};
use userseq_model::{
    Error, EventBatch, Id, IdColumn, Property, PropertyColumn, PropertyType, Result, StoredDecimal, TextColumn,
};
use userseq_storage::ValueFunction;

use crate::{MemoryPool, Reservation};

/// Every type of a key property widens to one of these.
const KEY_TYPES: [PropertyType; 3] = [PropertyType::String, PropertyType::Decimal, PropertyType::Boolean];

/// The rows of a lookup table, indexed by key.
#[derive(Debug)]
pub struct LookupTable {
    columns: Vec<Property>,
    pages: Vec<Page>,
    /// The page and the row of each key.
    index: HashTable<(u32, u32)>,
    /// One for each of [`KEY_TYPES`].
    aliases: Vec<Aliases>,
    /// One for each recorded reading.
    recorded_aliases: Vec<Aliases>,
    hasher: foldhash::fast::RandomState,
    page_bytes: usize,
    memory: Reservation,
}

/// The rows whose key is read as a value that is spelled like no key.
#[derive(Debug)]
struct Aliases {
    reading: KeyReading,
    /// The page and the row of the least key of each value, by the hash of the value's spelling.
    index: HashTable<(u32, u32)>,
    /// Two rows that differ, although their keys are read as one value.
    conflict: Option<[(u32, u32); 2]>,
}

#[derive(Debug)]
struct Page {
    keys: IdColumn,
    /// Indexed like the table's columns. An absent one is null in every row.
    columns: Vec<Option<PropertyColumn>>,
}

impl Page {
    fn count_bytes(&self) -> usize {
        let count_texts = |texts: &TextColumn| texts.byte_count() + texts.len() * size_of::<usize>();
        let count_column = |column: &PropertyColumn| match column {
            PropertyColumn::String(strings) => size_of_val(&strings.codes[..]) + count_texts(&strings.dictionary),
            _ => self.keys.len() * (size_of::<i64>() + size_of::<bool>()),
        };
        let key_bytes = size_of_val(&self.keys.words[..]) + count_texts(&self.keys.texts);
        key_bytes + self.columns.iter().flatten().map(count_column).sum::<usize>()
    }
}

impl LookupTable {
    /// Returns an empty table with `columns`, whose memory is taken from `pool`.
    pub fn new(columns: &[Property], pool: &MemoryPool) -> Result<Self> {
        let (pages, index, aliases, recorded_aliases, hasher) = Default::default();
        Ok(Self {
            columns: columns.to_vec(),
            pages,
            index,
            aliases,
            recorded_aliases,
            hasher,
            page_bytes: 0,
            memory: pool.reserve(0)?,
        })
    }

    /// Adds the stored rows in `batch`. They cannot be found before [`Self::build_index`].
    pub fn add_rows(&mut self, batch: EventBatch) -> Result<()> {
        let read_column = |column: &Property| {
            Some(match batch.find_property(&column.name)?.widen(column.property_type).into_owned() {
                PropertyColumn::Sparse(sparse) => sparse.to_dense(),
                dense => dense,
            })
        };
        let page = Page { columns: self.columns.iter().map(read_column).collect(), keys: batch.user_ids };
        self.page_bytes += page.count_bytes();
        self.pages.push(page);
        self.memory.resize(self.page_bytes)
    }

    /// Indexes all rows.
    pub fn build_index(&mut self) -> Result<()> {
        let (pages, hasher) = (&self.pages, &self.hasher);
        let hash_row = |&(page, row): &(u32, u32)| hasher.hash_one(pages[page as usize].keys.get(row as usize));
        self.index = HashTable::with_capacity(pages.iter().map(|page| page.keys.len()).sum());
        self.memory.resize(self.page_bytes + self.index.allocation_size())?;
        for (page, page_index) in pages.iter().zip(0..) {
            for address in (0..page.keys.len() as u32).map(|row| (page_index, row)) {
                self.index.insert_unique(hash_row(&address), address, hash_row);
            }
        }
        for key_type in KEY_TYPES {
            let mut aliases = self.index_aliases(KeyReading::choose(key_type, self.iter_text_keys()));
            // Two spellings of a date are two values of a `string`, and each matches its own key.
            if key_type == PropertyType::String {
                self.remove_conflicts(&mut aliases);
            }
            self.memory.resize(self.memory.byte_count() + aliases.index.allocation_size())?;
            self.aliases.push(aliases);
        }
        for reading in KeyReading::iter_recorded(&self.columns) {
            let mut aliases = self.index_aliases(reading);
            self.remove_conflicts(&mut aliases);
            self.memory.resize(self.memory.byte_count() + aliases.index.allocation_size())?;
            self.recorded_aliases.push(aliases);
        }
        Ok(())
    }

    fn iter_text_keys(&self) -> impl Iterator<Item = &str> {
        self.pages.iter().flat_map(|page| page.keys.texts.iter())
    }

    fn iter_addresses(&self) -> impl Iterator<Item = (u32, u32)> {
        self.pages.iter().zip(0..).flat_map(|(page, index)| (0..page.keys.len() as u32).map(move |row| (index, row)))
    }

    fn are_rows_equal(&self, left: (u32, u32), right: (u32, u32)) -> bool {
        (0..self.columns.len()).all(|index| self.get_value(left, index) == self.get_value(right, index))
    }

    /// Removes from `aliases` each value that the keys of differing rows are read as.
    fn remove_conflicts(&self, aliases: &mut Aliases) {
        if aliases.conflict.take().is_none() {
            return;
        }
        for address in self.iter_addresses() {
            let Some(spelling) = self.format_alias(address, aliases.reading) else { continue };
            let is_match = |other: &_| self.format_alias(*other, aliases.reading).as_ref() == Some(&spelling);
            if let Ok(entry) = aliases.index.find_entry(self.hasher.hash_one(&spelling), is_match)
                && !self.are_rows_equal(address, *entry.get())
            {
                entry.remove();
            }
        }
    }

    /// Returns the row of `aliases` whose key is read as the value that has `spelling`.
    fn find_alias_row(&self, aliases: &Aliases, spelling: &str) -> Option<(u32, u32)> {
        let is_match = |address: &_| self.format_alias(*address, aliases.reading).as_deref() == Some(spelling);
        aliases.index.find(self.hasher.hash_one(spelling), is_match).copied()
    }

    /// Returns the row that a recorded reading matches with the value that has `spelling`.
    fn find_respelled_row(&self, spelling: &str) -> Option<(u32, u32)> {
        self.recorded_aliases.iter().find_map(|aliases| {
            let converted_key =
                aliases.reading.may_have_converted().then(|| aliases.reading.format_key(spelling)).flatten();
            converted_key
                .and_then(|key| self.find_row(Id::parse(&key)))
                .or_else(|| self.find_alias_row(aliases, spelling))
        })
    }

    fn index_aliases(&self, reading: KeyReading) -> Aliases {
        let mut aliases = Aliases { reading, index: HashTable::new(), conflict: None };
        for address in self.iter_addresses() {
            let Some(spelling) = self.format_alias(address, reading) else { continue };
            let other_address = match self.find_row(Id::parse(&spelling)) {
                // `07` is the code of another row than `7`.
                Some(_) if spelling.parse::<i64>().is_ok() && has_leading_zero(self.get_key(address)) => continue,
                Some(exact_address) => exact_address,
                None => {
                    let is_match = |other: &_| self.format_alias(*other, reading).as_ref() == Some(&spelling);
                    let hash_row =
                        |other: &_| self.hasher.hash_one(self.format_alias(*other, reading).unwrap_or_default());
                    let entry = aliases.index.entry(self.hasher.hash_one(&spelling), is_match, hash_row);
                    let first_address = entry.or_insert(address).into_mut();
                    if self.get_key(address).to_string() < self.get_key(*first_address).to_string() {
                        std::mem::replace(first_address, address)
                    } else {
                        *first_address
                    }
                }
            };
            if !self.are_rows_equal(address, other_address) {
                aliases.conflict.get_or_insert([other_address, address]);
            }
        }
        aliases
    }

    /// Returns the spelling of the value that the key at `address` is read as, unless that is the key.
    fn format_alias(&self, address: (u32, u32), reading: KeyReading) -> Option<String> {
        match self.get_key(address) {
            Id::Text(key) if reading.may_have_kept_text() => reading.format_key(key).filter(|spelling| spelling != key),
            Id::Integer(key @ (0 | 1)) if reading == KeyReading::Boolean => reading.format_key(&key.to_string()),
            _ => None,
        }
    }

    /// Returns the index in `aliases` for a key property of `key_type`. Fails if rows conflict in that type.
    pub(super) fn find_aliases(&self, key_type: PropertyType) -> Result<usize> {
        let index = KEY_TYPES.iter().position(|other| other.holds(key_type)).unwrap_or_default();
        let Some(addresses) = self.aliases[index].conflict else { return Ok(index) };
        let [first, second] = addresses.map(|address| self.get_key(address).to_string());
        Err(Error::invalid_request(format!(
            "the keys {first:?} and {second:?} are one value of type {key_type}, and their rows differ; put the table \
             again with one of them"
        )))
    }

    /// Returns the size of the table.
    pub fn memory_bytes(&self) -> usize {
        self.memory.byte_count()
    }

    /// Returns whether a column may have a decimal that its millionths do not represent.
    pub(super) fn has_extensions(&self, column_index: usize) -> bool {
        let mut columns = self.pages.iter().filter_map(|page| page.columns[column_index].as_ref());
        self.columns[column_index].property_type == PropertyType::Decimal
            && columns
                .any(|column| matches!(column, PropertyColumn::Decimal(numbers) if !numbers.extensions.is_empty()))
    }

    fn get_key(&self, (page, row): (u32, u32)) -> Id<'_> {
        self.pages[page as usize].keys.get(row as usize)
    }

    fn find_row(&self, key: Id) -> Option<(u32, u32)> {
        self.index.find(self.hasher.hash_one(key), |address| self.get_key(*address) == key).copied()
    }

    /// Returns `None` only if no row has `key`.
    fn find_value(&self, key: Id, column_index: usize) -> Option<Scalar<'_>> {
        Some(self.get_value(self.find_row(key)?, column_index).unwrap_or(Scalar::Null))
    }

    /// Like [`Self::find_value`] for each of `keys`. A search is a chain of cache misses, so each step is a pass of its
    /// own, in which those of different keys overlap.
    fn find_values(&self, keys: &[Id], column_index: usize) -> Vec<Option<Scalar<'_>>> {
        let hashes = Vec::from_iter(keys.iter().map(|key| self.hasher.hash_one(key)));
        let buckets = Vec::from_iter(hashes.into_iter().map(|hash| self.index.iter_hash(hash).next()));
        let addresses = Vec::from_iter(buckets.into_iter().map(|bucket| bucket.copied()));
        let candidate_keys =
            Vec::from_iter(addresses.iter().map(|address| address.map(|address| self.get_key(address))));
        let get_value = |address| self.get_value(address, column_index).unwrap_or(Scalar::Null);
        let mut values = Vec::from_iter(addresses.iter().map(|address| address.map(get_value)));
        for ((value, key), candidate_key) in values.iter_mut().zip(keys).zip(candidate_keys) {
            if candidate_key.is_some_and(|candidate_key| candidate_key != *key) {
                *value = self.find_value(*key, column_index);
            }
        }
        values
    }

    fn get_value(&self, (page, row): (u32, u32), column_index: usize) -> Option<Scalar<'_>> {
        let row = row as usize;
        match self.pages[page as usize].columns[column_index].as_ref()? {
            PropertyColumn::String(strings) => strings.get(row).map(Scalar::Text),
            PropertyColumn::Boolean(numbers) => numbers.get(row).map(|value| Scalar::Boolean(value != 0)),
            PropertyColumn::Integer(numbers) => {
                numbers.get(row).map(|value| Scalar::Number(StoredDecimal::from_integer(value).to_amount()))
            }
            PropertyColumn::Decimal(numbers) => numbers.get_decimal(row).map(|value| Scalar::Number(value.to_amount())),
            PropertyColumn::Sparse(_) => unreachable!("add_rows stores dense columns"),
        }
    }
}

fn has_leading_zero(key: Id) -> bool {
    matches!(key, Id::Text(text) if matches!(text.trim_start_matches(['-', '+']).as_bytes(), [b'0', b'0'..=b'9', ..]))
}

/// Maps a key to the value of one column.
pub(super) struct LookupColumn {
    pub table: Arc<LookupTable>,
    pub column_index: usize,
    /// The result of [`LookupTable::find_aliases`].
    pub alias_index: usize,
}

impl LookupColumn {
    /// Returns the value of the row whose key is only read as the value that `format_value` spells.
    fn find_alias_value(&self, format_value: impl FnOnce() -> String) -> Option<Scalar<'_>> {
        let (table, aliases) = (&self.table, &self.table.aliases[self.alias_index]);
        let spelling = (!aliases.index.is_empty() || !table.recorded_aliases.is_empty()).then(format_value)?;
        let address = table.find_alias_row(aliases, &spelling).or_else(|| table.find_respelled_row(&spelling))?;
        table.get_value(address, self.column_index)
    }
}

impl ValueFunction for LookupColumn {
    fn apply<'a>(&'a self, key: Scalar<'a>) -> Scalar<'a> {
        let find_text = |text: &str| {
            self.table
                .find_value(Id::parse(text), self.column_index)
                .or_else(|| self.find_alias_value(|| text.to_owned()))
        };
        let value = match key {
            Scalar::Null => None,
            Scalar::Text(text) => find_text(text),
            Scalar::Boolean(value) => find_text(&value.to_string()),
            Scalar::Number(amount) => match amount.to_integer() {
                Some(integer @ 0..) => self
                    .table
                    .find_value(Id::Integer(integer as u64), self.column_index)
                    .or_else(|| self.find_alias_value(|| integer.to_string())),
                _ => find_text(&amount.to_string()),
            },
        };
        value.unwrap_or(Scalar::Null)
    }

    fn apply_to_texts<'a>(&'a self, texts: &'a TextColumn) -> Vec<Scalar<'a>> {
        let values = self.table.find_values(&Vec::from_iter(texts.iter().map(Id::parse)), self.column_index);
        let values = values.into_iter().zip(texts.iter());
        values
            .map(|(value, text)| value.or_else(|| self.find_alias_value(|| text.to_owned())).unwrap_or(Scalar::Null))
            .collect()
    }
}
