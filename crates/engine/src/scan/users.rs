//! Transposes the blocks of a unit into per-user lists of pieces.

use std::cell::OnceCell;
use std::ops::Range;

use userseq_model::{Id, Timestamp};
use userseq_storage::{Block, PackedColumn, StorageError};

use super::numbering::UserNumbering;
use super::source::{SectionContext, Source};
use super::unit::Unit;
use super::{Piece, Plan, Series, simd};

/// The events of one user.
#[derive(Clone, Copy)]
pub(crate) struct User<'a> {
    pieces: &'a [Piece<'a>],
    /// The offset in `pieces` of each selection, and the end of the last.
    piece_offsets: &'a [u32],
}

impl<'a> User<'a> {
    pub(super) fn new(pieces: &'a [Piece<'a>], piece_offsets: &'a [u32]) -> Self {
        Self { pieces, piece_offsets }
    }

    pub(super) fn selection_count(self) -> usize {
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
pub(super) struct UnitSources<'a> {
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

/// The pieces of a unit, ordered by user and then by selection.
pub(super) struct UnitUsers<'a> {
    pieces: Vec<Piece<'a>>,
    piece_offsets: Vec<u32>,
    selection_count: usize,
}

impl<'a> UnitSources<'a> {
    pub fn new(plan: &'a Plan, unit: &Unit, error: &'a OnceCell<StorageError>) -> Result<Self, StorageError> {
        let (mut blocks, mut sources, mut section_id) = (Vec::new(), Vec::new(), 0);
        let mut numbering = UserNumbering::default();
        for (block_index, &address) in unit.blocks.iter().enumerate() {
            let run = &plan.runs[address.run_index];
            let block = run.view.run().read_block(address.block_index)?;
            let hash_range = unit.hash_range.intersect(run.hash_range).expect("the unit lists blocks that overlap it");
            let (users, source_count) = (block.find_users(hash_range)?, sources.len());
            for section in block.sections().filter(|_| !users.is_empty()) {
                section_id += 1;
                let context = SectionContext { plan, block: address, section, section_id, error };
                let hidden_rows = run.view.hidden_rows(address.block_index, section.type_code());
                for selection_index in 0..plan.selections.len() {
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
    pub fn list_user_ids(&self) -> Result<Vec<(u64, Id<'a>)>, StorageError> {
        let mut users = vec![(0, Id::Integer(0)); self.user_count];
        for BlockUsers { block, indexes, user_numbers } in &self.blocks {
            let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
            for (index, number) in indexes.clone().zip(user_numbers) {
                users[*number as usize] = (hashes.get(index) as u64, ids.get(index));
            }
        }
        Ok(users)
    }

    /// Groups the pieces by user and selection, with a counting sort.
    pub fn list_users(&'a self) -> Result<UnitUsers<'a>, StorageError> {
        let selection_count = self.plan.selections.len();
        let entries: Vec<Range<usize>> = self
            .sources
            .iter()
            .map(|bound| bound.source.section.find_entries(self.blocks[bound.block_index].indexes.clone()))
            .collect::<Result<_, _>>()?;
        let mut table = EntryTable::with_capacity(entries.iter().map(|entries| entries.len() + 1).sum());
        for (bound, entries) in self.sources.iter().zip(&entries) {
            self.read_entries(bound, entries.clone(), &mut table)?;
        }
        // The pieces that are not needed sort last, and are cut off.
        let key_count = self.user_count * selection_count;
        let mut piece_offsets = vec![0u32; key_count + 3];
        let keys = || table.keys.iter().map(|key| (*key as usize).min(key_count));
        keys().for_each(|key| piece_offsets[key + 2] += 1);
        piece_offsets.iter_mut().fold(0, |sum, offset| {
            *offset += sum;
            *offset
        });
        let mut order = vec![0u32; table.keys.len()];
        for (index, key) in keys().enumerate() {
            order[piece_offsets[key + 1] as usize] = index as u32;
            piece_offsets[key + 1] += 1;
        }
        piece_offsets.truncate(key_count + 1);
        let pieces = order[..piece_offsets[key_count] as usize].iter().map(|index| table.build_piece(*index as usize));
        Ok(UnitUsers { pieces: pieces.collect(), piece_offsets, selection_count })
    }

    fn read_entries(
        &self,
        bound: &'a BoundSource<'a>,
        entries: Range<usize>,
        table: &mut EntryTable<'a>,
    ) -> Result<(), StorageError> {
        let (section, users) = (&bound.source.section, &self.blocks[bound.block_index]);
        // One more entry holds the end of the last user's rows.
        let (start, entry_count) = (table.sources.len(), entries.len());
        table.sources.resize(start + entry_count + 1, &bound.source);
        simd::unpack_codes(
            &section.user_offsets()?,
            entries.start..entries.end + 1,
            None,
            &mut table.row_offsets[start..],
        );
        simd::unpack_numbers(&section.first_timestamps()?, entries.clone(), None, &mut table.first_times[start..]);
        simd::unpack_numbers(&section.last_timestamps()?, entries.clone(), None, &mut table.last_times[start..]);
        simd::unpack_codes(&section.user_indexes()?, entries, None, &mut table.user_indexes);
        let (times, selection_count) = (&self.plan.selections[bound.selection_index].times, self.plan.selections.len());
        let spans = table.first_times[start..].iter().zip(&table.last_times[start..]);
        table.keys.extend(table.user_indexes[..entry_count].iter().zip(spans).map(|(user_index, (first, last))| {
            let user_number = users.user_numbers[*user_index as usize - users.indexes.start];
            let key = user_number * selection_count as u32 + bound.selection_index as u32;
            std::hint::select_unpredictable((*first < times.end) & (*last >= times.start), key, UNUSED_KEY)
        }));
        table.keys.push(UNUSED_KEY);
        if let Some((hidden_rows, unmasked)) = &bound.unmasked {
            for index in start..start + entry_count {
                let rows = table.get_rows(index);
                match hidden_rows.count_ones(rows.clone()) {
                    0 => table.sources[index] = unmasked,
                    hidden_count if hidden_count == rows.len() => table.keys[index] = UNUSED_KEY,
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

/// The per-user entries of all sources of a unit, one source after another.
struct EntryTable<'a> {
    sources: Vec<&'a Source<'a>>,
    /// The position in the order of users and selections, or [`UNUSED_KEY`].
    keys: Vec<u32>,
    row_offsets: Vec<u32>,
    first_times: Vec<Timestamp>,
    last_times: Vec<Timestamp>,
    /// Of the current source alone.
    user_indexes: Vec<u32>,
}

const UNUSED_KEY: u32 = u32::MAX;

impl<'a> EntryTable<'a> {
    fn with_capacity(entry_count: usize) -> Self {
        let len = entry_count + simd::OUTPUT_SLACK;
        Self {
            sources: Vec::with_capacity(entry_count),
            keys: Vec::with_capacity(entry_count),
            row_offsets: vec![0; len],
            first_times: vec![0; len],
            last_times: vec![0; len],
            user_indexes: vec![0; len],
        }
    }

    #[inline]
    fn get_rows(&self, index: usize) -> Range<usize> {
        self.row_offsets[index] as usize..self.row_offsets[index + 1] as usize
    }

    #[inline]
    fn build_piece(&self, index: usize) -> Piece<'a> {
        Piece::new(self.sources[index], self.get_rows(index), self.first_times[index], self.last_times[index])
    }
}

impl UnitUsers<'_> {
    pub fn user_count(&self) -> usize {
        (self.piece_offsets.len() - 1) / self.selection_count
    }

    #[inline]
    pub fn get_user(&self, number: usize) -> User<'_> {
        User {
            pieces: &self.pieces,
            piece_offsets: &self.piece_offsets[number * self.selection_count..][..=self.selection_count],
        }
    }
}
