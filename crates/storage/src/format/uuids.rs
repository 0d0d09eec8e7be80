//! UUIDs and other numbers of 32 hexadecimal digits, which are stored as numbers and spelled again exactly.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use uuid_simd::{AsOut, AsciiCase};

use super::{ColumnDescriptor, Container, ContainerWriter};
use crate::{PackedColumn, Result};

const HYPHENATED_LEN: usize = 36;
const DIGIT_COUNT: usize = 32;
/// Rotating the high half by this many bits moves the version to its top, where packing removes it.
const VERSION_ROTATION: u32 = 48;

/// Room for the text of an id that is not stored as text.
#[derive(Clone, Copy, Debug)]
pub struct IdBuffer([u8; HYPHENATED_LEN]);

impl Default for IdBuffer {
    fn default() -> Self {
        Self([0; HYPHENATED_LEN])
    }
}

/// How a number is spelled. Within one style, spellings have the order of their numbers.
///
/// Format 2 stored a flag for uppercase, whose encoding equals that of the first two variants.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum UuidStyle {
    Lowercase,
    Uppercase,
    LowercaseWithoutHyphens,
    UppercaseWithoutHyphens,
}

impl UuidStyle {
    fn has_hyphens(self) -> bool {
        matches!(self, Self::Lowercase | Self::Uppercase)
    }
}

/// A UUID and its spelling.
#[derive(Clone, Copy, Debug)]
pub struct StyledUuid {
    /// The high and the low 64 bits.
    pub(crate) halves: [u64; 2],
    pub(crate) style: UuidStyle,
}

impl StyledUuid {
    /// Returns the UUID whose spelling is exactly `text`, if there is one.
    #[inline]
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let bytes = text.as_bytes();
        let has_hyphens = bytes.len() == HYPHENATED_LEN;
        if !has_hyphens && bytes.len() != DIGIT_COUNT {
            return None;
        }
        let mut octets = [0; 16];
        let parse = if has_hyphens { uuid_simd::parse_hyphenated } else { uuid_simd::parse_simple };
        let number = u128::from_be_bytes(*parse(bytes, octets.as_out()).ok()?);
        let halves = [(number >> 64) as u64, number as u64];
        // Bit 6 is set only in letters, and bit 5 is clear only in uppercase ones.
        let words = bytes.as_chunks::<4>().0.iter().map(|&word| u32::from_le_bytes(word));
        let (lower, upper) =
            words.fold((0, 0), |(lower, upper), word| (lower | word & word << 1, upper | word & !word << 1));
        let style = match (lower & 0x4040_4040 != 0, upper & 0x4040_4040 != 0, has_hyphens) {
            (true, true, _) => return None,
            (_, false, true) => UuidStyle::Lowercase,
            (_, true, true) => UuidStyle::Uppercase,
            (_, false, false) => UuidStyle::LowercaseWithoutHyphens,
            (_, true, false) => UuidStyle::UppercaseWithoutHyphens,
        };
        Some(Self { halves, style })
    }

    #[inline]
    pub(crate) fn spell(self, buffer: &mut IdBuffer) -> &str {
        let octets = (u128::from(self.halves[0]) << 64 | u128::from(self.halves[1])).to_be_bytes();
        let is_uppercase = matches!(self.style, UuidStyle::Uppercase | UuidStyle::UppercaseWithoutHyphens);
        let case = if is_uppercase { AsciiCase::Upper } else { AsciiCase::Lower };
        let text: &[u8] = if self.style.has_hyphens() {
            uuid_simd::format_hyphenated(&octets, buffer.0.as_out(), case)
        } else {
            let digits = buffer.0.first_chunk_mut().expect("the buffer has room for the digits");
            uuid_simd::format_simple(&octets, digits.as_out(), case)
        };
        // SAFETY: hexadecimal digits and hyphens are ASCII.
        unsafe { str::from_utf8_unchecked(text) }
    }

    /// Returns whether the letter case matters for this number.
    #[inline]
    pub(crate) fn has_letters(self) -> bool {
        self.halves.iter().any(|half| half & (half << 1 | half << 2) & 0x8888_8888_8888_8888 != 0)
    }

    /// Returns whether `style` gives the same spelling.
    #[inline]
    pub(crate) fn has_style(self, style: UuidStyle) -> bool {
        self.style == style || (self.style.has_hyphens() == style.has_hyphens() && !self.has_letters())
    }
}

/// UUIDs of one style, in any order.
#[derive(Debug, Deserialize, Serialize)]
pub(super) struct UuidsDescriptor {
    halves: [ColumnDescriptor; 2],
    style: UuidStyle,
}

impl UuidsDescriptor {
    /// Writes `uuids` with their high halves rotated, or nothing unless there are some and they have one style.
    pub fn write(writer: &mut ContainerWriter, uuids: &[StyledUuid]) -> Option<Self> {
        let style = uuids.iter().find(|uuid| uuid.has_letters()).or(uuids.first())?.style;
        uuids.iter().all(|uuid| uuid.has_style(style)).then(|| {
            let high =
                writer.write_column(uuids.iter().map(|uuid| uuid.halves[0].rotate_left(VERSION_ROTATION) as i64));
            Self { halves: [high, writer.write_column(uuids.iter().map(|uuid| uuid.halves[1] as i64))], style }
        })
    }

    /// Writes the UUIDs at the indexes in `range`, with their rotation unchanged.
    pub fn copy(writer: &mut ContainerWriter, uuids: Uuids, range: Range<usize>) -> Self {
        Self { halves: uuids.halves.map(|half| writer.copy_column(half, range.clone())), style: uuids.style }
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container, is_rotated: bool) -> Result<Uuids<'a>> {
        let [high, low] = self.halves.each_ref().map(|half| container.read_column(half));
        Ok(Uuids { halves: [high?, low?], style: self.style, is_rotated })
    }
}

/// A column of UUIDs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Uuids<'a> {
    pub halves: [PackedColumn<'a>; 2],
    style: UuidStyle,
    pub is_rotated: bool,
}

impl Uuids<'_> {
    #[inline]
    pub fn get(&self, index: usize) -> StyledUuid {
        let [high, low] = self.halves.each_ref().map(|half| half.get(index) as u64);
        let high = if self.is_rotated { high.rotate_right(VERSION_ROTATION) } else { high };
        StyledUuid { halves: [high, low], style: self.style }
    }
}
