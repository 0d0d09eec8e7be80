//! Transposes the blocks of a unit into per-user lists of pieces.

pub(super) mod batch;
pub(super) mod numbering;
mod small_users;
pub(super) mod user_filter;

use std::cell::OnceCell;
use std::ops::Range;

use userseq_model::{Id, Timestamp};
use userseq_storage::{Block, PackedColumn, RunReader, StorageError, StoredId};

use self::numbering::UserNumbering;
use crate::scan::driver::unit::Unit;
use crate::scan::events::chunk::split_rows;
use crate::scan::events::source::{SectionContext, Source};
use crate::scan::{Batch, Cursors, Piece, Plan, Series, WorkList, simd};

/// The number of entries that are decoded at once; they fit the first-level cache, and a byte indexes them.
const ENTRY_CHUNK_LEN: usize = 1 << u8::BITS;

/// The events of one user.
#[derive(Clone, Copy)]
pub(crate) struct User<'a> {
    pieces: &'a [Piece<'a>],
    /// The offset in `pieces` of each selection, and the end of the last.
    piece_offsets: &'a [u32],
}

impl<'a> User<'a> {
    pub fn new(pieces: &'a [Piece<'a>], piece_offsets: &'a [u32]) -> Self {
        Self { pieces, piece_offsets }
    }

    pub fn selection_count(self) -> usize {
        self.piece_offsets.len() - 1
    }

    /// Returns the user's events of the selection `selection_index`.
    #[inline]
    pub fn get_series(self, selection_index: usize) -> Series<'a> {
        self.get_union(selection_index..selection_index + 1)
    }

    /// Returns the user's events of consecutive, disjoint selections.
    #[inline]
    pub fn get_union(self, selections: Range<usize>) -> Series<'a> {
        Series {
            pieces: &self.pieces
                [self.piece_offsets[selections.start] as usize..self.piece_offsets[selections.end] as usize],
        }
    }
}

/// The sources of a unit, and the users that they hold.
pub(crate) struct UnitSources<'a> {
    plan: &'a Plan,
    blocks: Vec<BlockUsers<'a>>,
    sources: Vec<BoundSource<'a>>,
    user_count: usize,
}

struct BlockUsers<'a> {
    block: Block<'a>,
    /// The indexes in the block of the unit's users.
    indexes: Range<usize>,
    /// Their numbers in the unit.
    user_numbers: Vec<u32>,
}

struct BoundSource<'a> {
    source: Source<'a>,
    /// If the section has hidden rows: their mask, and the faster source for the users who have none.
    unmasked: Option<(PackedColumn<'a>, Source<'a>)>,
    selection_index: usize,
    /// An index into [`UnitSources::blocks`].
    block_index: usize,
}

impl<'a> UnitSources<'a> {
    /// `readers` has one reader for each block of `unit`.
    pub fn new(
        plan: &'a Plan,
        unit: &Unit,
        readers: &'a [RunReader],
        error: &'a OnceCell<StorageError>,
    ) -> Result<Self, StorageError> {
        let (mut blocks, mut sources, mut section_id) = (Vec::new(), Vec::new(), 0);
        let mut numbering = UserNumbering::default();
        for (block_index, &address) in unit.blocks.iter().enumerate() {
            let run = &plan.runs[address.run_index];
            let block = readers[block_index].read_block(address.block_index)?;
            let hash_range = unit.hash_range.intersect(run.hash_range).expect("the unit lists blocks that overlap it");
            let (users, source_count) = (block.find_users(hash_range)?, sources.len());
            for section in block.sections().filter(|_| !users.is_empty()) {
                section_id += 1;
                let context = SectionContext { plan, block: address, section, section_id, error };
                let hidden_rows = run.view.hidden_rows(address.block_index, section.type_code());
                let (first_time, last_time) = section.time_range();
                for (selection_index, selection) in plan.selections.iter().enumerate() {
                    if first_time >= selection.times.end || last_time < selection.times.start {
                        continue;
                    }
                    let Some(source) = context.bind_source(selection_index, hidden_rows)? else { continue };
                    let unmasked =
                        hidden_rows.map(|_| context.bind_source(selection_index, None)).transpose()?.flatten();
                    sources.push(BoundSource {
                        source,
                        unmasked: hidden_rows.zip(unmasked),
                        selection_index,
                        block_index,
                    });
                }
            }
            let indexes = if sources.len() > source_count { users } else { 0..0 };
            let user_numbers = numbering.assign_numbers(&block, indexes.clone())?;
            blocks.push(BlockUsers { block, indexes, user_numbers });
        }
        Ok(Self { plan, blocks, sources, user_count: numbering.user_count as usize })
    }

    /// Returns the hash and id of each user, by number.
    pub fn list_user_ids(&self) -> Result<Vec<(u64, StoredId<'a>)>, StorageError> {
        let mut users = vec![(0, Id::Integer(0).into()); self.user_count];
        for BlockUsers { block, indexes, user_numbers } in &self.blocks {
            let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
            for (index, number) in indexes.clone().zip(user_numbers) {
                users[*number as usize] = (hashes.get(index) as u64, ids.get(index));
            }
        }
        Ok(users)
    }

    /// Returns all users of the unit.
    pub fn read_batch(&'a self) -> Result<Batch<'a>, StorageError> {
        let mut buffers = EntryBuffers::default();
        let selections = (0..self.plan.selections.len()).map(|index| self.read_selection(index, &mut buffers));
        Ok(Batch::new(self.user_count, selections.collect::<Result<_, _>>()?))
    }

    fn read_selection(&'a self, index: usize, buffers: &mut EntryBuffers) -> Result<Cursors<'a>, StorageError> {
        let mut sources = Vec::new();
        for bound in self.sources.iter().rev().filter(|bound| bound.selection_index == index) {
            let (BlockUsers { block, indexes, .. }, section) = (&self.blocks[bound.block_index], bound.source.section);
            let is_whole_block = indexes.len() == block.info().user_count;
            sources.push((
                bound,
                if is_whole_block {
                    0..section.user_indexes()?.len()
                } else {
                    section.find_entries(indexes.clone())?
                },
            ));
        }
        let mut cursors = Cursors::new(self.user_count, sources.iter().map(|(_, entries)| entries.len()).sum());
        for (bound, entries) in sources {
            for entries in split_rows(entries, ENTRY_CHUNK_LEN) {
                self.read_entries(bound, entries, buffers, &mut cursors)?;
            }
        }
        Ok(cursors)
    }

    fn read_entries(
        &self,
        bound: &'a BoundSource<'a>,
        entries: Range<usize>,
        buffers: &mut EntryBuffers,
        cursors: &mut Cursors<'a>,
    ) -> Result<(), StorageError> {
        let (section, users) = (&bound.source.section, &self.blocks[bound.block_index]);
        let EntryBuffers { user_indexes, row_offsets, first_times, last_times, indexes } = buffers;
        // One more entry holds the end of the last user's rows.
        simd::unpack_codes(&section.user_offsets()?, entries.start..entries.end + 1, None, row_offsets);
        simd::unpack_numbers(&section.first_timestamps()?, entries.clone(), None, first_times);
        simd::unpack_numbers(&section.last_timestamps()?, entries.clone(), None, last_times);
        simd::unpack_codes(&section.user_indexes()?, entries.clone(), None, user_indexes);
        let (user_numbers, first_user_index) = (&users.user_numbers[..], users.indexes.start);
        let get_rows = |index: usize| row_offsets[index] as usize..row_offsets[index + 1] as usize;
        let mut add_pieces = |source, indexes: &[u8]| {
            let build_piece = |index: usize| {
                let user = user_numbers[user_indexes[index] as usize - first_user_index];
                (user, Piece::new(source, get_rows(index), first_times[index], last_times[index]))
            };
            cursors.add_pieces(source, indexes.iter().map(|index| build_piece((*index).into())));
        };
        let (times, (first_time, last_time)) =
            (self.plan.selections[bound.selection_index].times.clone(), section.time_range());
        let all_indexes = (0..entries.len().min(ENTRY_CHUNK_LEN)).map(|index| index as u8);
        if times.contains(&first_time) && times.contains(&last_time) {
            indexes.clear();
            indexes.extend(all_indexes);
        } else {
            let is_needed = |index: usize| (first_times[index] < times.end) & (last_times[index] >= times.start);
            indexes.assign_selected(all_indexes.map(|index| (is_needed(index.into()), index)));
        }
        if let Some((hidden_rows, unmasked)) = &bound.unmasked {
            let mut unmasked_indexes = Vec::with_capacity(indexes.len());
            indexes.update_and_retain(|&mut index| {
                let rows = get_rows(index.into());
                let hidden_count = hidden_rows.count_ones(rows.clone());
                unmasked_indexes.push_if(hidden_count == 0, index);
                (1..rows.len()).contains(&hidden_count)
            });
            add_pieces(unmasked, &unmasked_indexes);
        }
        add_pieces(&bound.source, indexes);
        Ok(())
    }
}

/// The decoded columns of up to [`ENTRY_CHUNK_LEN`] entries of a section.
struct EntryBuffers {
    user_indexes: [u32; ENTRY_CHUNK_LEN + simd::OUTPUT_SLACK],
    row_offsets: [u32; ENTRY_CHUNK_LEN + 1 + simd::OUTPUT_SLACK],
    first_times: [Timestamp; ENTRY_CHUNK_LEN + simd::OUTPUT_SLACK],
    last_times: [Timestamp; ENTRY_CHUNK_LEN + simd::OUTPUT_SLACK],
    /// The entries that the selection needs.
    indexes: Vec<u8>,
}

impl Default for EntryBuffers {
    fn default() -> Self {
        Self { user_indexes: [0; _], row_offsets: [0; _], first_times: [0; _], last_times: [0; _], indexes: Vec::new() }
    }
}
