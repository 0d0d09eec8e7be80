//! Numbers groups as they occur, where there are too many possible ones for an array.
//!
//! The values of a group are packed into one 64-bit key. A number other than a boolean first gets a 32-bit id, and so
//! does a key that has no room for the next value.

use userseq_model::PropertyType;

use super::code_groups::CodeGroups;
use super::key_table::KeyTable;
use super::local_key::LocalKey;
use crate::scan::events::source::FieldColumn;
use crate::scan::plan::FieldPlan;
use crate::scan::simd::vectorize;
use crate::scan::{Chunk, ChunkBuffer};

/// The ids of null, false and true.
const BOOLEAN_ID_COUNT: usize = 3;

#[derive(Clone)]
pub(crate) struct HashedGroups {
    /// The widest first, which keeps the keys dense.
    parts: Vec<KeyPart>,
    /// If so, the id of the number is the group, and `groups` stays empty.
    is_one_number: bool,
    groups: KeyTable,
    /// Used if the only part is a text field.
    code_groups: CodeGroups,
    keys: ChunkBuffer<u64>,
    ids: ChunkBuffer<u32>,
    numbers: [ChunkBuffer<i64>; 2],
}

#[derive(Clone)]
struct KeyPart {
    /// `None` for the period.
    field_index: Option<usize>,
    bit_count: u32,
    /// Whether `prefixes` replaces the key so far by an id.
    shortens_key: bool,
    prefixes: KeyTable,
    /// If so, the id of a value is that value plus one, and `numbers` stays empty.
    is_boolean: bool,
    /// The id of a number is its index here plus one.
    numbers: KeyTable,
}

/// Returns `number` as the key of a [`KeyTable`]. Numbers around zero stay adjacent.
#[inline(always)]
fn to_number_key(number: i64) -> u64 {
    (number ^ i64::MIN) as u64
}

impl HashedGroups {
    pub fn new<'a>(fields: impl Iterator<Item = &'a FieldPlan>, period_count: Option<usize>) -> Self {
        let fields = Vec::from_iter(fields);
        let is_one_number = period_count.is_none() && matches!(fields[..], [field] if field.dictionary().is_none());
        let create_part = |field_index, id_count: Option<usize>, is_boolean: bool| {
            let id_count = if is_boolean { Some(BOOLEAN_ID_COUNT) } else { id_count };
            let bit_count = id_count.map_or(u32::BITS, |count| count.next_power_of_two().ilog2());
            let (prefixes, numbers) = Default::default();
            KeyPart { field_index, bit_count, shortens_key: false, prefixes, is_boolean, numbers }
        };
        let mut parts = Vec::from_iter(fields.iter().enumerate().map(|(index, field)| {
            create_part(Some(index), field.id_count(), field.property_type == PropertyType::Boolean)
        }));
        parts.extend(period_count.map(|count| create_part(None, Some(count), false)));
        parts.sort_by_key(|part| std::cmp::Reverse(part.bit_count));
        let mut used_bit_count = 0;
        for part in &mut parts {
            part.shortens_key = used_bit_count + part.bit_count > u64::BITS;
            used_bit_count = part.bit_count + if part.shortens_key { u32::BITS } else { used_bit_count };
        }
        let (groups, code_groups, keys, ids, numbers) = Default::default();
        Self { parts, is_one_number, groups, code_groups, keys, ids, numbers }
    }

    #[inline]
    pub fn group_count(&self) -> usize {
        match self.is_one_number {
            true if self.parts[0].is_boolean => BOOLEAN_ID_COUNT,
            true => self.parts[0].numbers.keys().len() + 1,
            false => self.groups.keys().len(),
        }
    }

    #[inline]
    pub fn get_group(&mut self, fields: &[FieldColumn], row: usize, period: u32) -> u32 {
        let key = self.parts.iter_mut().fold(0, |key, part| {
            let id = part.field_index.map_or(period, |index| part.get_id(&fields[index], row));
            let prefix = if part.shortens_key { part.prefixes.intern_key(key).into() } else { key };
            prefix << part.bit_count | u64::from(id)
        });
        if self.is_one_number { key as u32 } else { self.groups.intern_key(key) }
    }

    /// Sets `groups` to the group of each event of `chunk`. If periods count, they are passed in `groups`.
    pub fn read_groups(&mut self, fields: &[FieldColumn], chunk: &Chunk, groups: &mut [u32]) {
        if let ([part], [field]) = (&mut self.parts[..], fields) {
            if let FieldColumn::Text { codes, ids } = field
                && self.code_groups.select_run(ids, chunk.len())
            {
                let intern_ids = |ids: &[u32], groups: &mut [u32]| self.groups.intern_keys(ids, u64::from, groups);
                return self.code_groups.read_groups(ids, chunk.read_codes(codes, &mut self.ids), groups, intern_ids);
            }
            let ids = part.read_ids(field, chunk, &mut self.ids, &mut self.numbers);
            return match self.is_one_number {
                true => groups.copy_from_slice(ids),
                false => self.groups.intern_keys(ids, u64::from, groups),
            };
        }
        let keys = self.keys.get_slice(chunk);
        keys.fill(0);
        for part in &mut self.parts {
            if part.shortens_key {
                let prefix_ids = self.ids.get_slice(chunk);
                part.prefixes.intern_keys(keys, u64::from, prefix_ids);
                keys.iter_mut().zip(prefix_ids).for_each(|(key, id)| *key = (*id).into());
            }
            let ids = match part.field_index {
                Some(index) => part.read_ids(&fields[index], chunk, &mut self.ids, &mut self.numbers),
                None => &*groups,
            };
            let (pairs, bit_count) = (keys.iter_mut().zip(ids), part.bit_count);
            vectorize(
                #[inline(always)]
                || pairs.for_each(|(key, id)| *key = *key << bit_count | u64::from(*id)),
            );
        }
        self.groups.intern_keys(keys, u64::from, groups);
    }

    #[inline]
    pub fn get_key(&self, group: usize) -> LocalKey {
        let mut key = if self.is_one_number { group as u64 } else { self.groups.keys()[group] };
        let mut local_key = LocalKey::default();
        for part in self.parts.iter().rev() {
            match (part.field_index, key & ((1 << part.bit_count) - 1)) {
                (None, period) => local_key.period = period as u32,
                (_, 0) => {}
                (Some(index), id) if part.is_boolean => local_key.set_value(index, id as i64 - 1),
                (Some(index), id) => {
                    let number = part.numbers.keys().get(id as usize - 1).map(|key| *key as i64 ^ i64::MIN);
                    local_key.set_value(index, number.unwrap_or(id as i64));
                }
            }
            key >>= part.bit_count;
            if part.shortens_key {
                key = part.prefixes.keys()[key as usize];
            }
        }
        local_key
    }

    pub fn memory_bytes(&self) -> usize {
        let tables = self.parts.iter().flat_map(|part| [&part.prefixes, &part.numbers]).chain([&self.groups]);
        tables.map(KeyTable::memory_bytes).sum::<usize>() + self.code_groups.memory_bytes()
    }
}

impl KeyPart {
    /// Returns the id of the value of `row`, with 0 for null.
    #[inline]
    fn get_id(&mut self, field: &FieldColumn, row: usize) -> u32 {
        match field {
            FieldColumn::ConstantText(_) | FieldColumn::Text { .. } => field.get_id(row),
            _ if self.is_boolean => field.get(row).map_or(0, |value| u32::from(value != 0) + 1),
            _ => field.get(row).map_or(0, |number| self.numbers.intern_key(to_number_key(number)) + 1),
        }
    }

    /// Like [`Self::get_id`], for the events of `chunk`.
    #[inline]
    fn read_ids<'b>(
        &mut self,
        field: &FieldColumn,
        chunk: &Chunk,
        buffer: &'b mut ChunkBuffer<u32>,
        [number_buffer, validity_buffer]: &mut [ChunkBuffer<i64>; 2],
    ) -> &'b [u32] {
        match field {
            FieldColumn::ConstantText(_) | FieldColumn::Text { .. } => _ = chunk.read_ids(field, buffer),
            FieldColumn::Numbers { validity, .. } if validity.width() == 0 && validity.base() == 0 => {
                buffer.get_slice(chunk).fill(0)
            }
            FieldColumn::Numbers { values, validity } if self.is_boolean => {
                let ids = chunk.read_codes(values, buffer);
                ids.iter_mut().for_each(|id| *id = u32::from(*id != 0) + 1);
                if validity.width() > 0 {
                    let pairs = ids.iter_mut().zip(chunk.read_column(validity, validity_buffer));
                    pairs.for_each(|(id, is_valid)| *id *= *is_valid as u32);
                }
            }
            FieldColumn::Numbers { values, validity } => {
                let (numbers, ids) = (chunk.read_column(values, number_buffer), buffer.get_slice(chunk));
                self.numbers.intern_keys(numbers, to_number_key, ids);
                let pairs = ids.iter_mut().zip(chunk.read_column(validity, validity_buffer));
                pairs.for_each(|(id, is_valid)| *id = (*id + 1) * *is_valid as u32);
            }
            FieldColumn::ExtendedDecimals { .. } => {
                let pairs = buffer.get_slice(chunk).iter_mut().zip(chunk.iter_rows());
                pairs.for_each(|(id, row)| *id = self.get_id(field, row));
            }
        }
        buffer.get_slice(chunk)
    }
}
