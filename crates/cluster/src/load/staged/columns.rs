//! Records which columns the file of each staged slice has. Every row set has them for all its slices, even without a row of
//! those, so that all hash ranges find the same columns.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use userseq_storage::{FileColumns, Slice};

use crate::SliceAddress;

/// The properties of a slice.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SliceColumns {
    names: BTreeSet<String>,
    /// Whether the slice was parsed by itself. All such slices of a part are one file, which has the columns of each. Any other
    /// slice lists all columns of its file.
    is_partial: bool,
}

impl SliceColumns {
    pub fn new(slice: &Slice, is_partial: bool) -> Self {
        Self { names: slice.list_properties().into_iter().map(|property| property.name).collect(), is_partial }
    }
}

/// The columns of each slice of a list, by the slice's index. It has no addresses, which a retry replaces with aliases.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnTable {
    /// Distinct. `None` stands for a slice that an earlier format has staged, which counts as having every column.
    entries: Vec<Option<SliceColumns>>,
    /// For each slice, an index into `entries`.
    entry_indexes: Vec<usize>,
}

impl<'a> FromIterator<Option<&'a SliceColumns>> for ColumnTable {
    fn from_iter<I: IntoIterator<Item = Option<&'a SliceColumns>>>(slices: I) -> Self {
        let (mut entries, mut indexes) = (Vec::new(), BTreeMap::new());
        let find_index = |columns: Option<&'a SliceColumns>| {
            *indexes.entry(columns).or_insert_with(|| {
                entries.push(columns.cloned());
                entries.len() - 1
            })
        };
        let entry_indexes = slices.into_iter().map(find_index).collect();
        Self { entries, entry_indexes }
    }
}

impl ColumnTable {
    /// Returns the table of `slice_count` slices that an earlier format has staged.
    pub fn for_legacy_slices(slice_count: usize) -> Self {
        std::iter::repeat_n(None, slice_count).collect()
    }

    pub(super) fn get_columns(&self, slice_index: usize) -> Option<&SliceColumns> {
        self.entries[self.entry_indexes[slice_index]].as_ref()
    }

    /// Returns the columns of the file of each slice. `addresses` are those of the slices, and must be of whole parts.
    pub(super) fn list_file_columns(&self, addresses: &[SliceAddress]) -> FileColumns {
        let slices = addresses.iter().enumerate().map(|(index, address)| (address.part, self.get_columns(index)));
        let mut names_by_part = BTreeMap::<u32, BTreeSet<String>>::new();
        for (part, columns) in slices.clone() {
            if let Some(SliceColumns { names, is_partial: true }) = columns {
                names_by_part.entry(part).or_default().extend(names.iter().cloned());
            }
        }
        slices
            .map(|(part, columns)| columns.map(|it| if it.is_partial { &names_by_part[&part] } else { &it.names }))
            .collect()
    }
}
