//! The format and the names of slice files: log segments and the staged slices of bulk loads.
//!
//! ```text
//! | index length: u32 little-endian | index: frame of [(hash range, byte count)] | slice | slice | ... |
//! ```
//!
//! The frame carries the format version and the index's checksum; each slice carries its own. A range without rows
//! has an entry of zero bytes, so that "no rows" differs from "not stored here".
//!
//! A *bundle* has the same layout, with keys in place of hash ranges and whole slice files in place of slices.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, LeaseId, LoadId, Placement, SegmentId};
use userseq_model::HashRange;
use userseq_runtime::{NodeId, frame};
use userseq_storage::{Slice, StorageError};

use crate::SliceAddress;

/// Identifies the rows of a slice file. Every node that has the key has the same rows for any range that it stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum FileKey {
    Segment(SegmentId),
    Staged(LoadId, SliceAddress),
}

impl FileKey {
    /// Reverses `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        Some(match text.split('-').collect::<Vec<_>>()[..] {
            ["segment", lease_id, number] => {
                Self::Segment(SegmentId { lease_id: LeaseId(lease_id.parse().ok()?), number: number.parse().ok()? })
            }
            ["load", load_id, part, attempt, slice_index] => {
                let (part, attempt, slice_index) =
                    (part.parse().ok()?, attempt.parse().ok()?, slice_index.parse().ok()?);
                Self::Staged(LoadId(load_id.parse().ok()?), SliceAddress { part, attempt, slice_index })
            }
            _ => return None,
        })
    }

    /// Returns whether committed records prove that no replica will ever need the rows.
    pub fn is_garbage(self, state: &CatalogState) -> bool {
        match self {
            Self::Segment(segment_id) => state.is_segment_garbage(segment_id),
            Self::Staged(load_id, address) => {
                let finished_part = state.loads.get(&load_id).and_then(|load| load.parts.get(&address.part));
                state.is_load_garbage(load_id) || finished_part.is_some_and(|part| part.attempt != address.attempt)
            }
        }
    }
}

impl fmt::Display for FileKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(SegmentId { lease_id, number }) => write!(formatter, "segment-{lease_id}-{number}"),
            Self::Staged(load_id, SliceAddress { part, attempt, slice_index }) => {
                write!(formatter, "load-{load_id}-{part}-{attempt}-{slice_index}")
            }
        }
    }
}

/// All rows of one [`FileKey`] whose user hash is in `range`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub range: HashRange,
    /// `None` if there are no such rows.
    pub slice: Option<Slice>,
}

impl Piece {
    /// Returns the rows of `slice` in `range`.
    pub fn cut(slice: &Slice, range: HashRange) -> Result<Self, StorageError> {
        let slice = (slice.count_rows(range)? > 0).then(|| slice.cut(range)).transpose()?;
        Ok(Self { range, slice })
    }

    /// Returns the pieces in which a new file stores `slice`. Nodes that store every partition need no cut.
    pub fn cut_by_partition(slice: Slice, placement: &Placement) -> Result<Vec<Self>, StorageError> {
        let first_nodes: BTreeSet<NodeId> = placement.partitions[0].iter_nodes().collect();
        if placement.partitions.iter().all(|partition| first_nodes == partition.iter_nodes().collect()) {
            return Ok(vec![Self::from(slice)]);
        }
        placement.partitions.iter().map(|partition| Self::cut(&slice, partition.range)).collect()
    }

    fn as_bytes(&self) -> &[u8] {
        self.slice.as_ref().map_or(&[], |slice| slice.as_bytes())
    }
}

impl From<Slice> for Piece {
    fn from(slice: Slice) -> Self {
        Self { range: HashRange::FULL, slice: Some(slice) }
    }
}

/// Returns the content of a file that holds `pieces`.
pub(crate) fn encode_file<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> Bytes {
    encode_sections(pieces.into_iter().map(|piece| (piece.range, piece.as_bytes())))
}

/// Verifies and returns the pieces of `file`. `name` is for error messages.
pub(super) fn decode_file(name: &str, file: &Bytes) -> Result<Vec<Piece>, StorageError> {
    let decode_piece = |(range, bytes): (HashRange, Bytes)| {
        Ok(Piece { range, slice: (!bytes.is_empty()).then(|| Slice::decode(bytes)).transpose()? })
    };
    decode_sections(name, file)?.into_iter().map(decode_piece).collect()
}

/// Returns the index of `sections`, followed by their bytes.
pub(super) fn encode_sections<'a, Label: Serialize>(sections: impl Iterator<Item = (Label, &'a [u8])>) -> Bytes {
    let (index, contents): (Vec<_>, Vec<_>) = sections.map(|(label, bytes)| ((label, bytes.len()), bytes)).unzip();
    let index = frame::encode(&index);
    let index_length = (index.len() as u32).to_le_bytes();
    let mut parts = vec![&index_length[..], &index];
    parts.extend(contents);
    parts.concat().into()
}

/// Reverses [`encode_sections`]. It verifies the index, but not the sections' bytes.
pub(super) fn decode_sections<Label: DeserializeOwned>(
    name: &str,
    file: &Bytes,
) -> Result<Vec<(Label, Bytes)>, StorageError> {
    let create_error = |reason: String| StorageError::Corrupt { name: name.to_owned(), reason };
    let create_truncation_error = || create_error(format!("it ends after {} bytes", file.len()));
    let (index_length, rest) = file.split_first_chunk().ok_or_else(create_truncation_error)?;
    let index_length = u32::from_le_bytes(*index_length) as usize;
    let (index, mut rest) = rest.split_at_checked(index_length).ok_or_else(create_truncation_error)?;
    let index: Vec<(Label, usize)> = frame::decode(index).map_err(|error| create_error(error.to_string()))?;
    let mut sections = Vec::new();
    for (label, byte_count) in index {
        sections.push((label, file.slice_ref(rest.split_off(..byte_count).ok_or_else(create_truncation_error)?)));
    }
    if !rest.is_empty() {
        return Err(create_error(format!("it has {} bytes after its last slice", rest.len())));
    }
    Ok(sections)
}
