//! Reads the distinct values of a user, with their numbers of events, in place of the events.
//!
//! A user repeats few of a property's values. Storage lists those of each entry as *slots*, so a count by that property
//! finds the groups of several times fewer values.

use std::ops::Range;
use std::rc::Rc;

use userseq_storage::{EntryDictionaries, PackedColumn, StorageError};

use crate::scan::conditions::filter::{MASK_ROWS, RowTest};
use crate::scan::events::chunk::{CHUNK_ROWS, ChunkMask, split_rows};
use crate::scan::events::source::FieldColumn;
use crate::scan::{Chunk, ChunkBuffer, Groups, Piece, Plan, SingleEntries, Source, simd};

/// Counting rows by slot first pays only if a slot has this many of them on average.
const MIN_ROWS_PER_COUNTED_SLOT: usize = 3;

/// The slots of one section, for the only field of the breakdown.
pub(crate) struct Slots<'a> {
    /// A source whose rows are the slots. Only its first field may be read.
    source: Source<'a>,
    dictionaries: EntryDictionaries<'a>,
    row_offsets: PackedColumn<'a>,
}

#[derive(Clone, Default)]
pub(crate) struct SlotBuffers {
    chunk_values: ChunkBuffer<u32>,
    /// By the slot within one entry.
    event_counts: Vec<u32>,
    mask: Vec<u64>,
}

impl<'a> Slots<'a> {
    /// Fewer rows of a user do not pay for finding their slots.
    pub const MIN_PIECE_ROWS: usize = 64;

    /// Returns the slots of `source`, unless storage has none at hand or the breakdown is not one property.
    pub fn read(plan: &Plan, source: &Source<'a>) -> Result<Option<Self>, StorageError> {
        let [field] = &plan.breakdown[..] else { return Ok(None) };
        let read_dictionaries = |index| source.section.request_entry_dictionaries(index, field.property_type);
        let has_column = matches!(source.fields[0], FieldColumn::Text { .. } | FieldColumn::Numbers { .. });
        let dictionaries = field.property_index.filter(|_| has_column).map(read_dictionaries).transpose()?;
        let Some(dictionaries) = dictionaries.flatten() else { return Ok(None) };
        let (mut slot_source, values) = (source.with_test(RowTest::Constant(true)), dictionaries.values);
        slot_source.fields = Rc::new([match source.fields[0] {
            FieldColumn::Text { ids, .. } => FieldColumn::Text { codes: values.values, ids },
            _ => FieldColumn::Numbers { values: values.values, validity: values.validity },
        }]);
        Ok(Some(Self { source: slot_source, dictionaries, row_offsets: source.section.user_offsets()? }))
    }

    #[inline]
    pub fn belong_to(&self, source: &Source) -> bool {
        source.section_id == self.source.section_id
    }

    /// Passes the slots of `entries` to `visit`, with their numbers of rows.
    pub fn visit_entries(
        &self,
        entries: SingleEntries,
        SlotBuffers { chunk_values, mask, .. }: &mut SlotBuffers,
        mut visit: impl FnMut(&Chunk, &[u32]),
    ) {
        let EntryDictionaries { slot_offsets, row_counts, .. } = &self.dictionaries;
        let mut visit_chunk = |chunk: &Chunk| visit(chunk, chunk.read_codes(row_counts, chunk_values));
        if let Some(entries) = entries.find_range() {
            return self.for_each_chunk(slot_offsets.get_offset_range(entries), visit_chunk);
        }
        let (Some((first, _)), Some((last, _))) = (entries.iter().next(), entries.iter().next_back()) else { return };
        let slots = slot_offsets.get_offset_range(first as usize..last as usize + 1);
        mask.clear();
        mask.resize(slots.len().next_multiple_of(CHUNK_ROWS) / MASK_ROWS, 0);
        for (entry, _) in entries.iter() {
            let entry_slots = slot_offsets.get_offset_range(entry as usize..entry as usize + 1);
            set_bits(mask, entry_slots.start - slots.start..entry_slots.end - slots.start);
        }
        for (slots, mask) in split_rows(slots, CHUNK_ROWS).zip(mask.as_chunks_mut().0) {
            Chunk::select_matches(&self.source, slots, mask).inspect(&mut visit_chunk);
        }
    }

    #[inline]
    fn for_each_chunk(&self, slots: Range<usize>, visit: impl FnMut(&Chunk)) {
        Piece::new(&self.source, slots.clone(), 0, 0).for_each_chunk(slots, visit);
    }

    /// Passes to `visit` the slots of the matches among `rows` of `piece`, with their numbers of events. Returns false
    /// instead if reading the rows is as fast. The slots must [belong to](Self::belong_to) the source of `piece`.
    pub fn visit_piece(
        &self,
        piece: &Piece,
        rows: Range<usize>,
        SlotBuffers { chunk_values, event_counts, .. }: &mut SlotBuffers,
        mut visit: impl FnMut(&Chunk, &[u32]),
    ) -> bool {
        let offsets = &self.row_offsets;
        let entry = offsets.partition_point(1..offsets.len(), |offset| offset as usize <= rows.start) - 1;
        let slots = self.dictionaries.slot_offsets.get_offset_range(entry..entry + 1);
        if piece.is_unfiltered() && rows == offsets.get_offset_range(entry..entry + 1) {
            self.for_each_chunk(slots, |chunk| {
                visit(chunk, chunk.read_codes(&self.dictionaries.row_counts, chunk_values));
            });
            return true;
        }
        if rows.len() < MIN_ROWS_PER_COUNTED_SLOT * slots.len() {
            return false;
        }
        event_counts.clear();
        event_counts.resize(slots.len() + simd::OUTPUT_SLACK, 0);
        piece.for_each_chunk(rows, |chunk| {
            let row_slots = Groups::new(chunk.read_codes(&self.dictionaries.row_slots, chunk_values), slots.len());
            let event_counts = &mut event_counts[..];
            row_slots.for_each_counted(|slot, event_count| event_counts[slot] += event_count as u32);
        });
        for chunk_slots in split_rows(slots.clone(), CHUNK_ROWS) {
            let (event_counts, mut mask) = (&event_counts[chunk_slots.start - slots.start..], ChunkMask::default());
            simd::mark_nonzero(event_counts, chunk_slots.len(), &mut mask);
            if let Some(chunk) = Chunk::select_matches(&self.source, chunk_slots, &mut mask) {
                visit(&chunk, chunk.select_values(event_counts, chunk_values));
            }
        }
        true
    }
}

/// `bits` must not be empty.
#[inline]
fn set_bits(words: &mut [u64], bits: Range<usize>) {
    let (first_word, last_word) = (bits.start / MASK_ROWS, (bits.end - 1) / MASK_ROWS);
    let (first_bits, last_bits) =
        (u64::MAX << (bits.start % MASK_ROWS), u64::MAX >> (bits.end.wrapping_neg() % MASK_ROWS));
    if first_word == last_word {
        words[first_word] |= first_bits & last_bits;
    } else {
        words[first_word] |= first_bits;
        words[first_word + 1..last_word].fill(u64::MAX);
        words[last_word] |= last_bits;
    }
}
