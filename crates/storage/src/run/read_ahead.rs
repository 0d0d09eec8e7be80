//! Lets the disk fetch the next blocks while a scan works on this one.
//!
//! A scan reads the same columns of every block, with a reader for each. Once two readers have missed the cache in
//! nearby blocks, the second one asks the disk for its own columns of the blocks that follow.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;

use super::{BlockDescriptor, RunReader};
use crate::format::{ColumnDescriptor, PropertyDescriptor};

/// Enough to keep a disk busy at about 3 MB a block.
const READ_AHEAD_BLOCK_COUNT: usize = 4;
/// Misses that are further apart belong to different scans or to look-ups.
const MAX_SEQUENTIAL_DISTANCE: usize = 8;

/// Identifies a column, or those of a property, in all blocks of a run.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ColumnKey {
    UserHashes,
    Fixed { type_code: u32, index: usize },
    Property { type_code: u32, index: usize },
}

struct Extent<'a> {
    key: ColumnKey,
    byte_range: Range<usize>,
    column: &'a ColumnDescriptor,
    /// The values derived from it stand for the column.
    property: Option<&'a PropertyDescriptor>,
}

/// Returns the columns that scans read.
fn list_extents(block: &BlockDescriptor) -> Vec<Extent<'_>> {
    let describe =
        |key, column| Extent { key, byte_range: ColumnDescriptor::get_byte_range(column), column, property: None };
    let mut extents = vec![describe(ColumnKey::UserHashes, &block.user_hashes)];
    for section in block.sections.get_decoded_sections() {
        let (type_code, rows) = (section.type_code, &section.rows);
        let columns = [
            &section.user_indexes,
            &section.user_offsets,
            &section.first_timestamps,
            &section.last_timestamps,
            &rows.timestamps,
        ];
        extents.extend(
            columns.into_iter().zip(0..).map(|(column, index)| describe(ColumnKey::Fixed { type_code, index }, column)),
        );
        // The properties follow the timestamps, each with the columns of its layout before its values.
        let mut start = rows.timestamps.get_byte_range().end;
        for property in &rows.properties {
            let end = [&property.values, &property.validity].map(|column| column.get_byte_range().end);
            let end = end.into_iter().fold(start, usize::max);
            let key = ColumnKey::Property { type_code, index: property.index };
            extents.push(Extent { key, byte_range: start..end, column: &property.values, property: Some(property) });
            start = end;
        }
    }
    extents
}

impl Drop for RunReader {
    fn drop(&mut self) {
        let (container, blocks, block_index) =
            (&self.container, &self.footer.blocks, self.last_block.load(Ordering::Relaxed));
        let Some((file, block)) = container.get_missed_file().zip(blocks.get(block_index)) else { return };
        let distance = block_index.checked_sub(self.last_missed_block.swap(block_index, Ordering::Relaxed));
        if !distance.is_some_and(|distance| (1..=MAX_SEQUENTIAL_DISTANCE).contains(&distance)) {
            return;
        }
        let is_used = |extent: &Extent| {
            container.has_used(&extent.column.slot)
                || extent.property.is_some_and(|property| {
                    container.has_used(&property.expanded) || container.has_used(&property.entry_dictionaries)
                })
        };
        let used_keys = BTreeSet::from_iter(list_extents(block).into_iter().filter(is_used).map(|extent| extent.key));
        let is_missing = |extent: &Extent| {
            used_keys.contains(&extent.key)
                && !extent.column.is_loaded()
                && !extent.property.is_some_and(|property| property.was_used_since(0))
        };
        let extents = blocks[block_index + 1..].iter().take(READ_AHEAD_BLOCK_COUNT).flat_map(list_extents);
        extents.filter(is_missing).for_each(|extent| file.prefetch_range(extent.byte_range));
    }
}
