//! Bitmaps of the rows of a run that a snapshot must not see.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::packed::Packing;
use crate::{PADDING_BYTES, PackedColumn, Result, Run, Section};

/// The hidden rows of one run.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Mask {
    /// One for each (block index, type code) that has a hidden row.
    sections: BTreeMap<(usize, u32), SectionMask>,
    hidden_count: usize,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct SectionMask {
    /// Padded.
    #[serde(with = "serde_bytes")]
    bitmap: Vec<u8>,
    /// The latest timestamp of a hidden row, once a scan has asked for it.
    #[serde(skip)]
    last_time: OnceLock<Option<i64>>,
    /// The number of hidden rows, once it was asked for.
    #[serde(skip)]
    row_count: OnceLock<usize>,
}

impl SectionMask {
    /// Returns the bitmap, which has `byte_count` bytes if it is new.
    fn edit_bitmap(&mut self, byte_count: usize) -> &mut [u8] {
        self.last_time.take();
        self.row_count.take();
        self.bitmap.resize(byte_count.max(self.bitmap.len()), 0);
        &mut self.bitmap
    }

    fn find_last_time(&self, timestamps: PackedColumn) -> Option<i64> {
        let list_rows = |(index, &byte): (usize, &u8)| {
            let remainders = std::iter::successors(Some(byte), |bits| Some(bits & bits.wrapping_sub(1)));
            remainders.take_while(|bits| *bits != 0).map(move |bits| 8 * index + bits.trailing_zeros() as usize)
        };
        let rows = || self.bitmap.iter().enumerate().flat_map(list_rows).take_while(|row| *row < timestamps.len());
        *self.last_time.get_or_init(|| rows().map(|row| timestamps.get(row)).max())
    }
}

/// Rows of one run, in a few bytes each however many rows the run has. It is the postcard form of [`SparseSections`].
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct MaskDifference(#[serde(with = "serde_bytes")] Box<[u8]>);

/// For each (block index, type code): the bytes of its bitmap that are not 0, each with its distance from the previous one.
type SparseSections = Vec<((usize, u32), Vec<(usize, u8)>)>;

impl MaskDifference {
    /// Returns the key of the section, the index and the value of each byte that is not 0.
    fn decode_bytes(&self) -> Option<impl Iterator<Item = ((usize, u32), usize, u8)>> {
        let sections: SparseSections = postcard::from_bytes(&self.0).ok()?;
        Some(sections.into_iter().flat_map(|(key, bytes)| {
            bytes.into_iter().scan(0_usize, move |index, (distance, byte)| {
                *index = index.saturating_add(distance);
                Some((key, *index, byte))
            })
        }))
    }
}

fn count_bitmap_bytes(row_count: usize) -> usize {
    row_count.div_ceil(8) + PADDING_BYTES
}

impl Mask {
    pub fn hidden_count(&self) -> usize {
        self.hidden_count
    }

    /// Returns the number of hidden rows in the block `block_index`.
    pub fn count_block_rows(&self, block_index: usize) -> usize {
        let count_rows = |SectionMask { bitmap, row_count, .. }: &SectionMask| {
            *row_count.get_or_init(|| bitmap.iter().map(|byte| byte.count_ones() as usize).sum())
        };
        self.sections.range((block_index, 0)..(block_index + 1, 0)).map(|(_, mask)| count_rows(mask)).sum()
    }

    /// Hides `rows` of `section`, which is in the block `block_index`.
    pub fn hide_rows(&mut self, block_index: usize, section: Section, rows: impl Iterator<Item = usize>) {
        let mut rows = rows.filter(|&row| row < section.row_count()).peekable();
        if rows.peek().is_none() {
            return;
        }
        let mask = self.sections.entry((block_index, section.type_code())).or_default();
        let bitmap = mask.edit_bitmap(count_bitmap_bytes(section.row_count()));
        for row in rows {
            self.hidden_count += usize::from(bitmap[row / 8] >> (row % 8) & 1 == 0);
            bitmap[row / 8] |= 1 << (row % 8);
        }
    }

    /// Hides the rows of `run` whose origin is at least `first_hidden_origin`.
    pub fn hide_origins(&mut self, run: &Arc<Run>, first_hidden_origin: usize) -> Result<()> {
        for block_index in 0..run.blocks().len() {
            let run = run.open_transient_reader();
            for section in run.read_block(block_index)?.sections() {
                let origins = run.container.read_column(&section.descriptor.rows.origins)?;
                let rows = (0..origins.len()).filter(|&row| origins.get(row) as usize >= first_hidden_origin);
                self.hide_rows(block_index, section, rows);
            }
        }
        Ok(())
    }

    /// Returns the number of hidden rows that `other`, a mask of the same run, does not hide.
    pub fn count_rows_not_in(&self, other: Option<&Self>) -> usize {
        let count_section = |(key, mask): (_, &SectionMask)| {
            let pairs = mask.bitmap.iter().zip(&other?.sections.get(key)?.bitmap);
            Some(pairs.map(|(byte, other_byte)| (byte & other_byte).count_ones() as usize).sum::<usize>())
        };
        self.hidden_count - self.sections.iter().filter_map(count_section).sum::<usize>()
    }

    /// Also hides the rows that `other`, a mask of the same run, hides.
    pub fn extend(&mut self, other: &Self) {
        for (key, SectionMask { bitmap: other_bitmap, .. }) in &other.sections {
            let bitmap = self.sections.entry(*key).or_default().edit_bitmap(other_bitmap.len());
            for (byte, other_byte) in bitmap.iter_mut().zip(other_bitmap) {
                self.hidden_count += (other_byte & !*byte).count_ones() as usize;
                *byte |= other_byte;
            }
        }
    }

    /// Shows the rows that `other`, a mask of the same run, hides.
    pub fn subtract(&mut self, other: &Self) {
        for (key, other_mask) in &other.sections {
            let Some(mask) = self.sections.get_mut(key) else { continue };
            for (byte, other_byte) in mask.edit_bitmap(0).iter_mut().zip(&other_mask.bitmap) {
                self.hidden_count -= (other_byte & *byte).count_ones() as usize;
                *byte &= !other_byte;
            }
        }
    }

    /// Returns the hidden rows that `other`, a mask of the same run, does not hide.
    pub fn compute_difference(&self, other: &Self) -> MaskDifference {
        let list_bytes = |(key, mask): (&(usize, u32), &SectionMask)| {
            let other_bitmap = other.sections.get(key).map_or(&[][..], |mask| &mask.bitmap);
            let (mut bytes, mut previous_index) = (Vec::new(), 0);
            for (index, byte) in mask.bitmap.iter().enumerate().filter(|(_, byte)| **byte != 0) {
                let byte = byte & !other_bitmap.get(index).unwrap_or(&0);
                if byte != 0 {
                    bytes.push((index - std::mem::replace(&mut previous_index, index), byte));
                }
            }
            (!bytes.is_empty()).then_some((*key, bytes))
        };
        let sections: SparseSections = self.sections.iter().filter_map(list_bytes).collect();
        MaskDifference(postcard::to_vec(&sections).expect("integers are serializable").into())
    }

    /// Returns whether `difference` is well-formed, and has only rows that this mask hides.
    pub fn includes(&self, difference: &MaskDifference) -> bool {
        let is_hidden = |(key, index, byte): ((usize, u32), usize, u8)| {
            self.sections.get(&key).and_then(|mask| mask.bitmap.get(index)).is_some_and(|hidden| byte & !hidden == 0)
        };
        difference.decode_bytes().is_some_and(|mut bytes| bytes.all(is_hidden))
    }

    /// Shows the rows of `difference`, which this mask [includes](Self::includes).
    pub fn subtract_difference(&mut self, difference: &MaskDifference) {
        for (key, index, byte) in difference.decode_bytes().expect("the difference is well-formed") {
            let hidden = &mut self.sections.get_mut(&key).expect("the mask includes the rows").edit_bitmap(0)[index];
            self.hidden_count -= (*hidden & byte).count_ones() as usize;
            *hidden &= !byte;
        }
    }

    /// Drops the bitmaps that hide no row, so that scans need not read them.
    pub fn remove_empty_sections(&mut self) {
        self.sections.retain(|_, mask| mask.bitmap.iter().any(|byte| *byte != 0));
    }

    /// Returns the block index, the type code and the row of the first hidden row.
    pub fn find_first_row(&self) -> Option<(usize, u32, usize)> {
        self.sections.iter().find_map(|(&(block_index, type_code), SectionMask { bitmap, .. })| {
            let index = bitmap.iter().position(|&byte| byte != 0)?;
            Some((block_index, type_code, 8 * index + bitmap[index].trailing_zeros() as usize))
        })
    }

    /// Returns a column in which 1 marks a hidden row of a section of `run`, if it has any.
    #[inline]
    pub fn find_bitmap(&self, run: &Run, block_index: usize, type_code: u32) -> Option<PackedColumn<'_>> {
        let bitmap = &self.sections.get(&(block_index, type_code))?.bitmap;
        let len = run.count_section_rows(block_index, type_code)?;
        Some(PackedColumn::new(bitmap, Packing { len, base: 0, scale: 1, width: 1 }))
    }

    /// Returns the latest timestamp among the hidden rows of `section`, which is in the block `block_index`.
    pub fn find_last_time(&self, block_index: usize, section: Section) -> Result<Option<i64>> {
        let Some(mask) = self.sections.get(&(block_index, section.type_code())) else { return Ok(None) };
        Ok(mask.find_last_time(section.timestamps()?))
    }

    /// Returns whether every bitmap has the size of a section of `run`.
    pub fn matches_run(&self, run: &Run) -> bool {
        self.sections.iter().all(|(&(block_index, type_code), SectionMask { bitmap, .. })| {
            run.count_section_rows(block_index, type_code).map(count_bitmap_bytes) == Some(bitmap.len())
        })
    }
}
