//! Decoded, unsorted rows with interned users and strings.

use std::cmp::Ordering;

use hashbrown::HashTable;
use userseq_model::{
    DictionaryBuilder, DictionaryColumn, EventBatch, Id, IdColumn, Property, PropertyColumn, PropertyType,
};

use super::source::CodeMap;
use crate::identity::Scalar;
use crate::{Result, StorageError};

/// The user of a row that is left out of the output.
pub(super) const EXCLUDED: u32 = u32::MAX;

/// The values of one property. Rows past the end of `codes` are null.
pub(super) struct TableProperty {
    pub property: Property,
    pub dictionary: DictionaryBuilder,
    /// 0 for null; otherwise the dictionary code of a string, or 1 for a number.
    pub codes: Vec<u32>,
    /// As long as `codes`, unless the property is a string.
    pub numbers: Vec<i64>,
}

impl TableProperty {
    pub fn is_string(&self) -> bool {
        self.property.property_type == PropertyType::String
    }

    /// Appends nulls until the next row is `row`.
    pub fn pad_to(&mut self, row: usize) {
        self.codes.resize(row, 0);
        if !self.is_string() {
            self.numbers.resize(row, 0);
        }
    }

    #[inline]
    pub fn get_code(&self, row: u32) -> u32 {
        self.codes.get(row as usize).copied().unwrap_or(0)
    }

    pub fn get(&self, row: u32) -> Option<Scalar<'_>> {
        let index = self.get_code(row).checked_sub(1)? as usize;
        Some(if self.is_string() {
            Scalar::Text(self.dictionary.entries().get(index))
        } else {
            Scalar::Number(self.numbers[row as usize])
        })
    }
}

/// The distinct users of a table, in order of first appearance.
#[derive(Default)]
pub(super) struct Users {
    pub hashes: Vec<u64>,
    pub ids: IdColumn,
    indexes: HashTable<u32>,
}

impl Users {
    /// Returns the index of the user, adding it if it is new.
    #[inline]
    pub fn intern(&mut self, hash: u64, id: Id) -> u32 {
        // The hashes of a narrow range share their high bits, which the hash table relies on.
        let mix = |hash: u64| hash.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let Self { hashes, ids, indexes } = self;
        if let Some(&index) = indexes.find(mix(hash), |&index| ids.get(index as usize) == id) {
            return index;
        }
        let index = hashes.len() as u32;
        hashes.push(hash);
        ids.push(id);
        indexes.insert_unique(mix(hash), index, |&index| mix(hashes[index as usize]));
        index
    }
}

/// The rows of a table, grouped by user.
pub(crate) struct UserGroups {
    /// The users that have rows, sorted by (hash, id).
    pub users: Vec<u32>,
    /// The start of each user in `rows`, followed by the row count.
    pub offsets: Vec<u32>,
    /// Row numbers, ascending within a user.
    pub rows: Vec<u32>,
}

/// Rows in the order in which they were appended.
pub(crate) struct Table {
    pub(super) users: Users,
    pub(super) event_types: DictionaryBuilder,
    /// The index in `users` of each row's user, or [`EXCLUDED`].
    pub(super) row_users: Vec<u32>,
    /// Indexes into the entries of `event_types`.
    pub type_codes: Vec<u32>,
    pub(super) timestamps: Vec<i64>,
    pub(super) origins: Vec<u32>,
    pub(super) event_ids: IdColumn,
    pub(super) properties: Vec<TableProperty>,
    /// Indexes into `properties`, sorted by name.
    pub(super) name_order: Vec<usize>,
}

impl Table {
    pub fn new(properties: Vec<Property>) -> Self {
        let mut name_order: Vec<usize> = (0..properties.len()).collect();
        name_order.sort_by_key(|&index| &properties[index].name);
        let create_column = |property| TableProperty {
            property,
            dictionary: DictionaryBuilder::default(),
            codes: Vec::new(),
            numbers: Vec::new(),
        };
        Self {
            users: Users::default(),
            event_types: DictionaryBuilder::default(),
            row_users: Vec::new(),
            type_codes: Vec::new(),
            timestamps: Vec::new(),
            origins: Vec::new(),
            event_ids: IdColumn::default(),
            properties: properties.into_iter().map(create_column).collect(),
            name_order,
        }
    }

    /// Removes all rows and users, and keeps the dictionaries.
    pub(super) fn clear_rows(&mut self) {
        self.users = Users::default();
        self.row_users.clear();
        self.type_codes.clear();
        self.timestamps.clear();
        self.origins.clear();
        self.event_ids.words.clear();
        self.event_ids.texts = Default::default();
        self.properties.iter_mut().for_each(|property| property.pad_to(0));
    }

    /// Appends `batch`, whose properties must be in the table with the same types.
    pub fn append_batch(&mut self, batch: &EventBatch, origin: u32) -> Result<()> {
        if batch.event_types.codes.contains(&0)
            || batch.user_ids.words.iter().any(|&word| word >= IdColumn::DERIVED_TAG)
        {
            return Err(StorageError::Invalid("an event has no event_type or no user_id".into()));
        }
        let first_row = self.timestamps.len();
        for row in 0..batch.len() {
            let user_id = batch.user_ids.get(row);
            self.row_users.push(self.users.intern(user_id.hash_user(), user_id));
        }
        append_codes(&batch.event_types, &mut self.event_types, &mut self.type_codes);
        self.type_codes[first_row..].iter_mut().for_each(|code| *code -= 1);
        self.timestamps.extend(&batch.timestamps);
        self.origins.resize(self.timestamps.len(), origin);
        (0..batch.len()).for_each(|row| self.event_ids.push(batch.event_ids.get(row)));
        for property in &mut self.properties {
            let Some(column) = batch.find_property(&property.property.name) else { continue };
            property.pad_to(first_row);
            match column {
                PropertyColumn::String(texts) => append_codes(texts, &mut property.dictionary, &mut property.codes),
                PropertyColumn::Integer(numbers)
                | PropertyColumn::Decimal(numbers)
                | PropertyColumn::Boolean(numbers) => {
                    property.codes.extend(numbers.validity.iter().map(|&is_valid| u32::from(is_valid)));
                    property.numbers.extend(&numbers.values);
                }
            }
        }
        Ok(())
    }

    /// Leaves the rows whose origin satisfies `predicate` out of the output.
    pub fn exclude_origins(&mut self, predicate: impl Fn(u32) -> bool) {
        for (user, _) in self.row_users.iter_mut().zip(&self.origins).filter(|(_, origin)| predicate(**origin)) {
            *user = EXCLUDED;
        }
    }

    /// Groups the rows that are not excluded with a stable counting sort.
    pub fn group_by_user(&self) -> UserGroups {
        let mut cursors = vec![0u32; self.users.hashes.len()];
        for &user in &self.row_users {
            if let Some(row_count) = cursors.get_mut(user as usize) {
                *row_count += 1;
            }
        }
        let mut keys: Vec<(u64, u32)> = self.users.hashes.iter().copied().zip(0..).collect();
        keys.retain(|&(_, user)| cursors[user as usize] > 0);
        keys.sort_unstable_by_key(|&(hash, _)| hash);
        for collisions in keys.chunk_by_mut(|left, right| left.0 == right.0).filter(|keys| keys.len() > 1) {
            collisions.sort_unstable_by_key(|&(_, user)| self.users.ids.get(user as usize));
        }
        let users: Vec<u32> = keys.into_iter().map(|(_, user)| user).collect();

        let mut offsets = Vec::with_capacity(users.len() + 1);
        let mut row_count = 0;
        for &user in &users {
            offsets.push(row_count);
            row_count += std::mem::replace(&mut cursors[user as usize], row_count);
        }
        offsets.push(row_count);
        let mut rows = vec![0; row_count as usize];
        for (&user, row) in self.row_users.iter().zip(0..) {
            if let Some(cursor) = cursors.get_mut(user as usize) {
                rows[*cursor as usize] = row;
                *cursor += 1;
            }
        }
        UserGroups { users, offsets, rows }
    }

    /// Orders two rows by their non-null (name, value) pairs, as derived ids are ordered.
    pub(super) fn compare_values(&self, left_row: u32, right_row: u32) -> Ordering {
        let iter_pairs = |row| {
            let ranks = self.name_order.iter().enumerate();
            ranks.filter_map(move |(rank, &index)| Some((rank, self.properties[index].get(row)?)))
        };
        iter_pairs(left_row).cmp(iter_pairs(right_row))
    }
}

fn append_codes(column: &DictionaryColumn, dictionary: &mut DictionaryBuilder, output: &mut Vec<u32>) {
    let mut code_map = CodeMap::new(column.dictionary.len(), column.codes.len());
    let mut intern = |index| dictionary.intern(column.dictionary.get(index));
    output.extend(column.codes.iter().map(|&code| code_map.translate(code, &mut intern)));
}
