//! A group in the terms of one node's scan, and its translation to values that every node understands.

use std::cmp::Ordering;
use std::ops::Range;

use parking_lot::RwLockReadGuard;
use userseq_model::Value;
use userseq_model::query::MAX_BREAKDOWN_FIELDS;

use crate::dictionary::Strings;
use crate::group_key::{GroupValue, combine_hashes, encode_period, encode_value, hash_value};
use crate::scan::Plan;

/// Whether it is valid, then its low and its high half.
const NUMBER_WORD_COUNT: usize = 3;
pub(crate) const MAX_VALUE_WORD_COUNT: usize = MAX_BREAKDOWN_FIELDS * NUMBER_WORD_COUNT;

/// The number or text id of each field, and the index of the period.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct LocalKey {
    pub values: [i64; MAX_BREAKDOWN_FIELDS],
    /// One bit per field.
    pub validity: u32,
    pub period: u32,
}

impl LocalKey {
    /// Decodes a mixed-radix `group` whose digits are `field_count` text ids, and possibly a period.
    pub fn from_digits(group: usize, radixes: &[u32], field_count: usize) -> Self {
        let (mut key, mut remainder) = (Self::default(), group as u32);
        for (index, radix) in radixes.iter().enumerate().rev() {
            match remainder % radix {
                period if index == field_count => key.period = period,
                0 => {}
                id => key.set_value(index, id.into()),
            }
            remainder /= radix;
        }
        key
    }

    /// Returns the key of a single text field.
    #[inline]
    pub fn from_id(id: u32) -> Self {
        let mut key = Self { validity: (id != 0).into(), ..Self::default() };
        key.values[0] = id.into();
        key
    }

    #[inline]
    pub fn set_value(&mut self, index: usize, value: i64) {
        self.values[index] = value;
        self.validity |= 1 << index;
    }

    /// Appends the values, of the breakdown of `plan`, in the form that a [`KeyReader`] reads.
    #[inline]
    pub fn write_values(&self, plan: &Plan, words: &mut Vec<u32>) {
        for (index, (field, value)) in plan.breakdown.iter().zip(self.values).enumerate() {
            match field.dictionary() {
                Some(_) => words.push(value as u32),
                None => words.extend([self.validity >> index & 1, value as u32, (value >> u32::BITS) as u32]),
            }
        }
    }
}

/// Returns the number of words that [`LocalKey::write_values`] appends.
pub(crate) fn count_value_words(plan: &Plan) -> usize {
    plan.breakdown.iter().map(|field| if field.dictionary().is_some() { 1 } else { NUMBER_WORD_COUNT }).sum()
}

/// Reads the words of [`LocalKey::write_values`]. It must be dropped soon, since no string can be added meanwhile.
pub(crate) struct KeyReader<'a> {
    plan: &'a Plan,
    dictionaries: Vec<Option<RwLockReadGuard<'a, Strings>>>,
}

impl<'a> KeyReader<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        // A breakdown may name a field twice, so the locks must be reentrant.
        let dictionaries = plan.breakdown.iter().map(|field| Some(field.dictionary()?.read_recursive()));
        Self { plan, dictionaries: dictionaries.collect() }
    }

    /// Removes the value of the field `index` from the start of `words`.
    #[inline]
    fn read_value(&self, index: usize, words: &mut &[u32]) -> GroupValue<'_> {
        let dictionary = self.dictionaries[index].as_deref();
        let value_words;
        (value_words, *words) = words.split_at(if dictionary.is_some() { 1 } else { NUMBER_WORD_COUNT });
        match dictionary {
            _ if value_words[0] == 0 => GroupValue::Null,
            Some(strings) => GroupValue::Text(strings.entries().get(value_words[0] as usize - 1)),
            None => {
                let code = i64::from(value_words[1]) | i64::from(value_words[2]) << u32::BITS;
                match self.plan.breakdown[index].numbers.decode(code) {
                    Value::Decimal(amount) => GroupValue::Decimal(amount),
                    _ => GroupValue::Number(code),
                }
            }
        }
    }

    #[inline]
    pub fn iter_values(&self, mut words: &[u32]) -> impl Iterator<Item = GroupValue<'_>> {
        (0..self.dictionaries.len()).map(move |index| self.read_value(index, &mut words))
    }

    pub fn compare_values(&self, left: &[u32], right: &[u32]) -> Ordering {
        self.iter_values(left).cmp(self.iter_values(right))
    }

    /// Prepares for [`Self::hash_values`].
    #[inline]
    pub fn prefetch_hashes(&self, mut words: &[u32]) {
        for dictionary in &self.dictionaries {
            dictionary.as_ref().inspect(|strings| strings.prefetch_value_hash(words[0]));
            words = &words[if dictionary.is_some() { 1 } else { NUMBER_WORD_COUNT }..];
        }
    }

    /// Equals [`hash_group`](crate::group_key::hash_group) of the encoded key, but reads no string.
    #[inline]
    pub fn hash_values(&self, mut words: &[u32]) -> u32 {
        combine_hashes(self.dictionaries.iter().enumerate().map(|(index, dictionary)| match dictionary {
            Some(strings) if words[0] != 0 => strings.get_value_hash(*words.split_off_first().expect("it was read")),
            _ => hash_value(self.read_value(index, &mut words)),
        }))
    }

    /// Returns a bound on the ids of the only field, which must be text.
    pub fn count_ids(&self) -> usize {
        self.dictionaries[0].as_deref().expect("the only field is text").entries().len() + 1
    }

    /// Passes each of `ids` of the only field, which must be text, to `visit` with the hash of its group.
    #[inline]
    pub fn visit_id_hashes(&self, ids: Range<usize>, mut visit: impl FnMut(usize, u32)) {
        let strings = self.dictionaries[0].as_deref().expect("the only field is text");
        ids.for_each(|id| {
            visit(id, if id == 0 { hash_value(GroupValue::Null) } else { strings.get_value_hash(id as u32) })
        });
    }

    pub fn encode_values(&self, words: &[u32], key: &mut Vec<u8>) {
        self.iter_values(words).for_each(|value| encode_value(value, key));
    }

    /// Appends the [encoded key](crate::group_key) of the values in `words` and the period with the index `period`.
    pub fn encode_key(&self, words: &[u32], period: u32, key: &mut Vec<u8>) {
        self.encode_values(words, key);
        if let Some(calendar) = &self.plan.calendar {
            encode_period(calendar.get_ordinal(period as usize), key);
        }
    }
}
