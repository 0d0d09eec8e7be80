//! Chooses one stored copy of each slice of a load, for one hash range.

use std::sync::Arc;

use userseq_model::HashRange;
use userseq_storage::{FileColumns, MergeInput, Origins, Slice, StorageError};

use super::columns::ColumnTable;
use super::file::{StoredPart, StoredRowSet};
use crate::SliceAddress;

/// Row sets that together have each of some slices at most once.
pub(crate) struct Selection {
    /// The requested slices.
    addresses: Vec<SliceAddress>,
    /// Each with the position of each of its slices among the requested ones, if it is selected.
    pub(super) sources: Vec<(Arc<StoredRowSet>, Vec<Option<u32>>)>,
    /// The requested slices that no set has.
    pub(super) missing_addresses: Vec<SliceAddress>,
}

impl Selection {
    /// Selects, for each of the ascending `addresses`, the first intact one of `row_sets` that covers `range`.
    pub(super) fn new<'a>(
        row_sets: impl Iterator<Item = &'a Arc<StoredRowSet>>,
        addresses: &[SliceAddress],
        range: HashRange,
    ) -> Self {
        let (mut sources, mut is_selected) = (Vec::new(), vec![false; addresses.len()]);
        for set in row_sets.filter(|set| set.index.range.covers(range) && !set.is_damaged()) {
            let select = |address| {
                let index = addresses.binary_search(address).ok()?;
                (!std::mem::replace(&mut is_selected[index], true)).then_some(index as u32)
            };
            let positions: Vec<_> = set.index.addresses.iter().map(select).collect();
            sources.extend(positions.iter().any(Option::is_some).then(|| (set.clone(), positions)));
        }
        let missing_addresses = addresses.iter().zip(is_selected).filter(|(_, is_selected)| !is_selected);
        Self {
            addresses: addresses.to_vec(),
            sources,
            missing_addresses: missing_addresses.map(|(address, _)| *address).collect(),
        }
    }

    /// Returns the columns of the requested slices, none of which may be missing.
    pub(super) fn collect_columns(&self) -> ColumnTable {
        let mut slices = vec![None; self.addresses.len()];
        for (set, positions) in &self.sources {
            for (index, position) in positions.iter().enumerate() {
                position.inspect(|&position| slices[position as usize] = Some(set.index.columns.get_columns(index)));
            }
        }
        slices.into_iter().map(|columns| columns.expect("a row set has the slice")).collect()
    }

    /// Returns the columns for each origin of [`Self::read_inputs`]. The selection must be of whole parts.
    pub fn list_file_columns(&self) -> FileColumns {
        self.collect_columns().list_file_columns(&self.addresses)
    }

    /// Returns whether a read has found damage, so that the load must be fetched again.
    pub fn is_damaged(&self) -> bool {
        self.sources.iter().any(|(set, _)| set.is_damaged())
    }

    /// Reads every part that overlaps `range`, so that [`Self::is_damaged`] is current. Blocks.
    pub fn verify_parts(&self, range: HashRange) {
        // A failure has marked its row set.
        let _ = self.read_inputs(range, |set, part| set.read_part(part).map(|_| None));
    }

    /// Estimates the encoded size of the rows in `range`.
    pub fn estimate_bytes(&self, range: HashRange) -> u64 {
        let estimate_part = |part: &StoredPart| {
            part.byte_count as u128 * part.range.intersect(range).map_or(0, HashRange::width) / part.range.width()
        };
        self.sources.iter().flat_map(|(set, _)| &set.index.parts).map(estimate_part).sum::<u128>() as u64
    }

    /// Returns the results of `read_part` for the parts that overlap `range`. Their origins give the input order.
    pub(super) fn read_inputs(
        &self,
        range: HashRange,
        mut read_part: impl FnMut(&StoredRowSet, &StoredPart) -> Result<Option<Slice>, StorageError>,
    ) -> Result<Vec<MergeInput>, StorageError> {
        let mut inputs = Vec::new();
        for (set, positions) in &self.sources {
            let origins = match positions[..] {
                [Some(position)] => Origins::Fixed(position),
                _ => Origins::Mapped(positions.iter().map(|position| position.unwrap_or(0)).collect()),
            };
            let excluded_origins =
                Vec::from_iter((0..positions.len() as u32).filter(|&index| positions[index as usize].is_none()));
            let create_input =
                |slice| MergeInput { slice, origins: origins.clone(), excluded_origins: excluded_origins.clone() };
            for part in set.index.parts.iter().filter(|part| part.range.intersect(range).is_some()) {
                inputs.extend(read_part(set, part)?.map(create_input));
            }
        }
        Ok(inputs)
    }
}
