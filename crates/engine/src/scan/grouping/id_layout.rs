//! Packs the ids of a breakdown of text fields into one index, if at most one field has a large dictionary.
//!
//! ```text
//! index = id of the main field * minor_count + the mixed-radix number of the ids of the other fields
//! ```

use userseq_model::query::MAX_BREAKDOWN_FIELDS;

use super::code_order::CodeOrder;
use crate::scan::events::source::FieldColumn;
use crate::scan::{Chunk, ChunkBuffer, LocalKey, Plan, simd};

/// The most counters that a thread keeps for the codes of one run, unless there is only one field.
const MAX_RUN_INDEX_COUNT: usize = 4 << 20;

#[derive(Clone, Copy, Default)]
pub(crate) struct IdLayout {
    /// The index in the breakdown of the field with the most values.
    pub main_index: usize,
    /// The number of ids of each other field, and 1 for the main one and for absent ones.
    pub radixes: [u32; MAX_BREAKDOWN_FIELDS],
    /// The product of `radixes`.
    pub minor_count: u32,
    /// The most indexes that the codes of one run make.
    pub max_run_index_count: usize,
}

impl IdLayout {
    /// Returns the layout of the breakdown of `plan`, unless it has none or the indexes would be too many.
    pub fn new(plan: &Plan) -> Option<Self> {
        let fields = plan.breakdown.iter().enumerate();
        let (main_index, main_field) =
            fields.clone().max_by_key(|(_, field)| field.id_count().unwrap_or(usize::MAX))?;
        let mut radixes = [1; MAX_BREAKDOWN_FIELDS];
        for (index, field) in fields.filter(|(index, _)| *index != main_index) {
            radixes[index] = field.id_count()?.try_into().ok()?;
        }
        let minor_count = radixes.into_iter().try_fold(1, u32::checked_mul)?;
        let code_counts = main_field.code_maps.iter().map(|code_map| code_map.code_count());
        // A property has no code map if no run has the times of the query.
        let max_code_count = code_counts.clone().max().or(main_field.property_index.map(|_| 1))?;
        let max_run_index_count = max_code_count * minor_count as usize;
        // Other scans may add their strings to the dictionary at any time, which this leaves room for.
        let max_id_count = 4 * (main_field.dictionary()?.read().entries().len() + code_counts.sum::<usize>());
        let fits =
            max_run_index_count <= MAX_RUN_INDEX_COUNT && u32::try_from(max_id_count * minor_count as usize).is_ok();
        (minor_count == 1 || fits).then_some(Self { main_index, radixes, minor_count, max_run_index_count })
    }

    /// Returns a bound on the indexes of the ids so far.
    pub fn count_indexes(&self, plan: &Plan) -> usize {
        let dictionary = plan.breakdown[self.main_index].dictionary().expect("the main field is text");
        let index_count = (dictionary.read().entries().len() + 1) * self.minor_count as usize;
        assert!(u32::try_from(index_count).is_ok(), "the breakdown has {index_count} indexes, which exceeds 32 bits");
        index_count
    }

    /// `get_id` returns the id of the field at an index of the breakdown.
    #[inline]
    pub fn pack_ids(&self, get_id: impl Fn(usize) -> u32) -> u32 {
        let minor_fields = self.radixes.iter().enumerate().filter(|(_, radix)| **radix > 1);
        minor_fields.fold(get_id(self.main_index), |index, (field_index, radix)| index * radix + get_id(field_index))
    }

    /// Turns the numbers of the main field in `groups` into indexes, with the other `fields` of the events of `chunk`.
    #[inline]
    pub(super) fn append_minor_ids(
        &self,
        fields: &[FieldColumn],
        chunk: &Chunk,
        [groups, ids]: [&mut ChunkBuffer<u32>; 2],
    ) {
        for (field, radix) in fields.iter().zip(self.radixes).filter(|(_, radix)| *radix > 1) {
            let pairs = groups.get_slice(chunk).iter_mut().zip(&*chunk.read_digits(field, &CodeOrder::default(), ids));
            simd::vectorize(
                #[inline(always)]
                || pairs.for_each(|(group, id)| *group = *group * radix + *id),
            );
        }
    }

    #[inline]
    pub fn unpack_key(&self, index: u32) -> LocalKey {
        let (mut key, ids) = (LocalKey::default(), self.unpack_ids(index).into_iter().enumerate());
        ids.filter(|(_, id)| *id != 0).for_each(|(index, id)| key.set_value(index, id.into()));
        key
    }

    /// Returns the id of each field.
    #[inline]
    pub fn unpack_ids(&self, mut index: u32) -> [u32; MAX_BREAKDOWN_FIELDS] {
        let mut ids = [0; MAX_BREAKDOWN_FIELDS];
        for (id, radix) in ids.iter_mut().zip(self.radixes).rev().filter(|(_, radix)| *radix > 1) {
            (*id, index) = (index % radix, index / radix);
        }
        ids[self.main_index] = index;
        ids
    }
}
