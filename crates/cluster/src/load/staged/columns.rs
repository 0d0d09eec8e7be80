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

/// Slices that have the same columns.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ColumnGroup {
    pub columns: SliceColumns,
    pub addresses: Vec<SliceAddress>,
}

/// The columns of some slices. A slice that an earlier format has staged is absent, and counts as having every column.
pub(super) struct ColumnIndex<'a>(BTreeMap<SliceAddress, &'a SliceColumns>);

impl<'a> ColumnIndex<'a> {
    /// Indexes the slices of `groups` that are among the ascending `addresses`.
    pub fn new(groups: impl Iterator<Item = &'a ColumnGroup>, addresses: &[SliceAddress]) -> Self {
        let entries = groups.flat_map(|group| group.addresses.iter().map(|address| (*address, &group.columns)));
        Self(entries.filter(|(address, _)| addresses.binary_search(address).is_ok()).collect())
    }

    pub fn list_groups(&self) -> Vec<ColumnGroup> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        self.0.iter().for_each(|(&address, &columns)| groups.entry(columns).or_default().push(address));
        groups.into_iter().map(|(columns, addresses)| ColumnGroup { columns: columns.clone(), addresses }).collect()
    }

    /// Returns the columns of the file of each of `addresses`. The index must have all slices of their parts.
    pub fn list_file_columns(&self, addresses: &[SliceAddress]) -> FileColumns {
        let mut names_by_part = BTreeMap::<u32, BTreeSet<String>>::new();
        for (address, columns) in self.0.iter().filter(|(_, columns)| columns.is_partial) {
            names_by_part.entry(address.part).or_default().extend(columns.names.iter().cloned());
        }
        let find_names = |address: &SliceAddress| {
            self.0
                .get(address)
                .map(|columns| if columns.is_partial { &names_by_part[&address.part] } else { &columns.names })
        };
        addresses.iter().map(find_names).collect()
    }
}
