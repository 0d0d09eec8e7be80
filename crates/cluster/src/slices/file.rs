//! The format and the names of the files of log segments.
//!
//! ```text
//! | index length: u32 little-endian | index: tagged frame of Index | slice | slice | ... |
//! ```
//!
//! The frame carries the format version and the index's checksum; each slice carries its own. The ranges tile the hash
//! space, and one without rows has zero bytes. Only formats 1 and 2 wrote more than one.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, LeaseId, SegmentId};
use userseq_model::HashRange;
use userseq_runtime::frame::{Encoding, FrameError};
use userseq_storage::{Slice, StorageError};

use crate::migration;

pub(super) const INDEX_VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
struct Index {
    /// The hash range and the byte count of each slice.
    sections: Vec<(HashRange, usize)>,
}

/// Names the files of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FileKey(pub SegmentId);

impl FileKey {
    /// Reverses `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let (lease_id, number) = text.strip_prefix("segment-")?.split_once('-')?;
        Some(Self(SegmentId { lease_id: LeaseId(lease_id.parse().ok()?), number: number.parse().ok()? }))
    }

    /// Returns whether committed records prove that no replica will ever need the rows.
    pub fn is_garbage(self, state: &CatalogState) -> bool {
        state.is_segment_garbage(self.0)
    }
}

impl fmt::Display for FileKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "segment-{}-{}", self.0.lease_id, self.0.number)
    }
}

/// All rows of one [`FileKey`] whose user hash is in `range`.
pub(crate) struct RangeSlice {
    pub range: HashRange,
    /// `None` if there are no such rows.
    pub slice: Option<Slice>,
}

impl RangeSlice {
    fn as_bytes(&self) -> &[u8] {
        self.slice.as_ref().map_or(&[], |slice| slice.as_bytes())
    }
}

impl From<Slice> for RangeSlice {
    fn from(slice: Slice) -> Self {
        Self { range: HashRange::FULL, slice: Some(slice) }
    }
}

/// Returns the content of a file that holds `range slices`.
pub(crate) fn encode_file<'a>(range_slices: impl IntoIterator<Item = &'a RangeSlice>) -> Bytes {
    let describe = |it: &'a RangeSlice| ((it.range, it.as_bytes().len()), it.as_bytes());
    let (sections, contents): (Vec<_>, Vec<_>) = range_slices.into_iter().map(describe).unzip();
    let index = Encoding::Tagged.encode(INDEX_VERSION, &Index { sections });
    let index_length = (index.len() as u32).to_le_bytes();
    let mut parts = vec![&index_length[..], &index];
    parts.extend(contents);
    parts.concat().into()
}

/// Verifies and returns the range slices of `file`. `name` is for error messages.
pub(super) fn decode_file(name: &str, file: &Bytes) -> Result<Vec<RangeSlice>, StorageError> {
    let decode_range_slice = |(range, bytes): (HashRange, Bytes)| {
        Ok(RangeSlice { range, slice: (!bytes.is_empty()).then(|| Slice::decode(bytes)).transpose()? })
    };
    decode_sections(name, file, decode_index)?.into_iter().map(decode_range_slice).collect()
}

fn decode_index(index: &[u8]) -> Result<Vec<(HashRange, usize)>, FrameError> {
    match index.first() {
        Some(..INDEX_VERSION) => migration::decode_segment_index(index),
        _ => Encoding::Tagged.decode(INDEX_VERSION, index).map(|index: Index| index.sections),
    }
}

/// Returns the labelled sections of `file`. It verifies the index, but not the sections' bytes.
pub(crate) fn decode_sections<Label>(
    name: &str,
    file: &Bytes,
    decode_index: impl Fn(&[u8]) -> Result<Vec<(Label, usize)>, FrameError>,
) -> Result<Vec<(Label, Bytes)>, StorageError> {
    let create_error = |reason: String| StorageError::Corrupt { name: name.to_owned(), reason };
    let create_truncation_error = || create_error(format!("it ends after {} bytes", file.len()));
    let (index_length, rest) = file.split_first_chunk().ok_or_else(create_truncation_error)?;
    let index_length = u32::from_le_bytes(*index_length) as usize;
    let (index, mut rest) = rest.split_at_checked(index_length).ok_or_else(create_truncation_error)?;
    let index = decode_index(index).map_err(|error| create_error(error.to_string()))?;
    let mut sections = Vec::new();
    for (label, byte_count) in index {
        sections.push((label, file.slice_ref(rest.split_off(..byte_count).ok_or_else(create_truncation_error)?)));
    }
    if !rest.is_empty() {
        return Err(create_error(format!("it has {} bytes after its last slice", rest.len())));
    }
    Ok(sections)
}
