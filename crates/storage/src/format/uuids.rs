//! Columns of UUIDs, which take 16 bytes each instead of the 36 of their text and 3 of its offset.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::Id;
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use super::{ColumnDescriptor, Container, ContainerWriter};
use crate::{PackedColumn, Result};

/// Room for the text of an id that is not stored as text.
#[derive(Clone, Copy, Debug)]
pub struct IdBuffer([u8; Hyphenated::LENGTH]);

impl Default for IdBuffer {
    fn default() -> Self {
        Self([0; Hyphenated::LENGTH])
    }
}

/// Hyphenated UUIDs in one letter case.
#[derive(Debug, Deserialize, Serialize)]
pub(super) struct UuidsDescriptor {
    /// The high and the low 64 bits.
    halves: [ColumnDescriptor; 2],
    is_uppercase: bool,
}

impl UuidsDescriptor {
    /// Writes `ids`, or nothing unless there are some and each can be spelled exactly from its number.
    pub fn write<'a>(writer: &mut ContainerWriter, ids: impl Iterator<Item = Id<'a>>) -> Option<Self> {
        let (mut numbers, mut has_lowercase, mut is_uppercase) = (Vec::new(), false, false);
        for id in ids {
            let Id::Text(text) = id else { return None };
            let bytes: &[u8; Hyphenated::LENGTH] = text.as_bytes().try_into().ok()?;
            numbers.push(<[u64; 2]>::from(Uuid::try_parse_ascii(bytes).ok()?.as_u64_pair()));
            has_lowercase |= bytes.iter().fold(false, |any, byte| any | byte.is_ascii_lowercase());
            is_uppercase |= bytes.iter().fold(false, |any, byte| any | byte.is_ascii_uppercase());
        }
        if numbers.is_empty() || (has_lowercase && is_uppercase) {
            return None;
        }
        let halves = [0, 1].map(|half| writer.write_column(numbers.iter().map(|number| number[half] as i64)));
        Some(Self { halves, is_uppercase })
    }

    /// Writes the UUIDs at the indexes in `range`.
    pub fn copy(writer: &mut ContainerWriter, uuids: Uuids, range: Range<usize>) -> Self {
        Self {
            halves: uuids.halves.map(|half| writer.copy_column(half, range.clone())),
            is_uppercase: uuids.is_uppercase,
        }
    }

    pub fn read<'a>(&self, container: &'a Container) -> Result<Uuids<'a>> {
        let [high, low] = self.halves.each_ref().map(|half| container.read_column(half));
        Ok(Uuids { halves: [high?, low?], is_uppercase: self.is_uppercase })
    }
}

/// A column of UUIDs.
#[derive(Clone, Copy, Debug)]
pub struct Uuids<'a> {
    halves: [PackedColumn<'a>; 2],
    is_uppercase: bool,
}

impl Uuids<'_> {
    pub(crate) fn has_len(&self, len: usize) -> bool {
        self.halves.iter().all(|half| half.len() == len)
    }

    pub(super) fn get<'b>(&self, index: usize, buffer: &'b mut IdBuffer) -> &'b str {
        let [high, low] = self.halves.each_ref().map(|half| half.get(index) as u64);
        let uuid = Uuid::from_u64_pair(high, low).hyphenated();
        if self.is_uppercase { uuid.encode_upper(&mut buffer.0) } else { uuid.encode_lower(&mut buffer.0) }
    }
}
