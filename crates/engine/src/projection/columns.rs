//! The columns of a projection, and the dense ids of their values. Id 0 is null.

use std::ops::Range;
use std::sync::{Arc, Weak};

use indexmap::IndexSet;
use parking_lot::RwLock;
use userseq_model::query::{Field, Predicate};
use userseq_model::{PropertyType, Value};
use userseq_storage::{PropertyView, RunView, Section, StorageError};

use crate::dictionary::{CodeMap, DictionaryCache, SharedDictionary, Strings};
use crate::scan::{is_text_match, simd};

/// The most rows that [`BoundColumn::read_ids`] reads at once.
pub(super) const CHUNK_ROWS: usize = 1024;
/// An attribute with more ids has [runs](super::id_runs) in place of planes.
pub(super) const MAX_PLANE_ID_COUNT: usize = 256;
/// Null, false and true.
const BOOLEAN_ID_COUNT: usize = 3;

pub(super) type RowBuffer<T> = [T; CHUNK_ROWS + simd::OUTPUT_SLACK];
type Integers = RwLock<IndexSet<i64, foldhash::fast::RandomState>>;

/// What gives the values of a column their ids. The stored ids of a projection are valid only with the same one.
#[derive(Clone)]
pub(super) enum IdSpace {
    Text(Weak<RwLock<Strings>>),
    Boolean,
    /// Id `i` is element `i - 1`.
    Integers(Arc<Integers>),
}

impl IdSpace {
    pub fn memory_bytes(&self) -> usize {
        if let Self::Integers(integers) = self { integers.read().capacity() * 3 * size_of::<u64>() } else { 0 }
    }
}

/// A stored property with the means to translate its values in the runs of one scan.
#[derive(Clone)]
pub(super) struct BoundColumn {
    pub field: Field,
    ids: BoundIds,
    /// A bound on the ids, unless more can appear during the scan.
    pub id_count: Option<usize>,
}

#[derive(Clone)]
enum BoundIds {
    /// It has one code map for each run.
    Text(SharedDictionary, Vec<Arc<CodeMap>>),
    Boolean,
    Integers(Arc<Integers>),
}

/// Returns whether a projection can have `field` as a column.
pub(super) fn is_projectable(field: &Field) -> bool {
    field.property_index.is_some() && field.property_type != PropertyType::Decimal
}

impl BoundColumn {
    /// `field` must be [projectable](is_projectable).
    pub fn new(field: &Field, views: &[RunView], dictionaries: &DictionaryCache) -> Result<Self, StorageError> {
        let (ids, id_count) = match field.property_type {
            PropertyType::String => {
                let (dictionary, code_maps) = dictionaries.translate_runs(field, views.iter().map(RunView::run))?;
                let has_all_ids = code_maps.iter().all(|code_map| code_map.get_ids().is_some());
                let id_count = has_all_ids.then(|| dictionary.read().entries().len() + 1);
                (BoundIds::Text(dictionary, code_maps), id_count)
            }
            PropertyType::Boolean => (BoundIds::Boolean, Some(BOOLEAN_ID_COUNT)),
            _ => (BoundIds::Integers(Arc::default()), None),
        };
        Ok(Self { field: field.clone(), ids, id_count })
    }

    pub fn has_many_ids(&self) -> bool {
        self.id_count.is_none_or(|count| count > MAX_PLANE_ID_COUNT)
    }

    pub fn get_id_space(&self) -> IdSpace {
        match &self.ids {
            BoundIds::Text(dictionary, _) => IdSpace::Text(Arc::downgrade(dictionary)),
            BoundIds::Boolean => IdSpace::Boolean,
            BoundIds::Integers(integers) => IdSpace::Integers(integers.clone()),
        }
    }

    /// Makes a column of integers use the ids of `space`, which is that of the same field.
    pub fn adopt_id_space(&mut self, space: &IdSpace) {
        if let IdSpace::Integers(integers) = space {
            self.ids = BoundIds::Integers(integers.clone());
        }
    }

    /// `space` must be that of the same field.
    pub fn has_id_space(&self, space: &IdSpace) -> bool {
        match (&self.ids, space) {
            (BoundIds::Text(dictionary, _), IdSpace::Text(other)) => Arc::as_ptr(dictionary) == other.as_ptr(),
            (BoundIds::Integers(integers), IdSpace::Integers(other)) => Arc::ptr_eq(integers, other),
            _ => true,
        }
    }

    pub fn get_dictionary(&self) -> Option<&SharedDictionary> {
        if let BoundIds::Text(dictionary, _) = &self.ids { Some(dictionary) } else { None }
    }

    /// Returns what a [`LocalKey`](crate::scan::LocalKey) holds for `id`, unless that is null.
    pub fn get_key_value(&self, id: u32) -> Option<i64> {
        let index = id.checked_sub(1)?;
        Some(match &self.ids {
            BoundIds::Text(..) => id.into(),
            BoundIds::Boolean => index.into(),
            BoundIds::Integers(integers) => integers.read()[index as usize],
        })
    }

    /// Returns for each id whether it passes `predicate`, unless the ids have no bound or the predicate is unsupported.
    pub fn list_accepted_ids(&self, predicate: &Predicate) -> Option<Vec<bool>> {
        let mut accepted = vec![matches!(predicate, Predicate::NotIn(_) | Predicate::IsNull)];
        match (&self.ids, predicate) {
            (BoundIds::Text(dictionary, _), _) => {
                let strings = dictionary.read();
                let texts = strings.entries().iter().take(self.id_count? - 1);
                accepted.extend(texts.map(|text| is_text_match(predicate, text)));
            }
            (BoundIds::Boolean, Predicate::In(operands) | Predicate::NotIn(operands)) => {
                accepted.extend([false, true].map(|value| operands.contains(&Value::Boolean(value)) != accepted[0]));
            }
            (BoundIds::Boolean, Predicate::IsNull | Predicate::IsNotNull) => accepted.extend([!accepted[0]; 2]),
            _ => return None,
        }
        Some(accepted)
    }

    pub fn read_property<'a>(&self, section: Section<'a>) -> Result<PropertyView<'a>, StorageError> {
        section.property_as(get_property_index(&self.field), self.field.property_type)
    }

    /// Writes the ids of up to [`CHUNK_ROWS`] `rows` of `property`, which belongs to the run `run_index`.
    pub fn read_ids(&self, run_index: usize, property: &PropertyView, rows: Range<usize>, ids: &mut RowBuffer<u32>) {
        let get_number = |row: usize| (property.validity.get(row) != 0).then(|| property.values.get(row));
        match &self.ids {
            BoundIds::Text(_, code_maps) => {
                let row_count = simd::unpack_codes(&property.values, rows, None, ids);
                code_maps[run_index].translate_codes(&mut ids[..row_count]);
            }
            BoundIds::Boolean => {
                ids.iter_mut()
                    .zip(rows)
                    .for_each(|(id, row)| *id = get_number(row).map_or(0, |value| 1 + value as u32));
            }
            BoundIds::Integers(integers) => {
                let (known_integers, mut new_offsets) = (integers.read(), Vec::new());
                for (offset, row) in rows.clone().enumerate() {
                    match get_number(row).map(|number| known_integers.get_index_of(&number)) {
                        Some(None) => new_offsets.push(offset),
                        index => ids[offset] = index.flatten().map_or(0, |index| index as u32 + 1),
                    }
                }
                drop(known_integers);
                if !new_offsets.is_empty() {
                    let mut integers = integers.write();
                    for offset in new_offsets {
                        ids[offset] = integers.insert_full(property.values.get(rows.start + offset)).0 as u32 + 1;
                    }
                }
            }
        }
    }
}

fn get_property_index(field: &Field) -> usize {
    field.property_index.expect("a column of a projection is a property")
}
