//! Transposes the blocks of a unit into per-user lists of pieces.

use std::cell::OnceCell;
use std::ops::Range;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use userseq_model::Id;
use userseq_storage::{Block, PackedColumn, StorageError};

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
    blocks: Vec<BlockUsers>,
    sources: Vec<BoundSource<'a>>,
    user_count: usize,
}

struct BlockUsers {
    /// The indexes in the block of the unit's users.
    indexes: Range<usize>,
    /// Their numbers in the unit.
    user_numbers: Vec<u32>,
}

struct BoundSource<'a> {
    source: Source<'a>,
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
            let source_count = sources.len();
            for section in block.sections() {
                section_id += 1;
                let context = SectionContext { plan, block: address, section, section_id, error };
                for selection_index in 0..plan.selections.len() {
                    let source = context.bind_source(selection_index)?;
                    sources.extend(source.map(|source| BoundSource { source, selection_index, block_index }));
                }
            }
            let hashes = block.user_hashes()?;
            let hash_range = unit.hash_range.intersect(run.hash_range).expect("the unit lists blocks that overlap it");
            let start = hashes.partition_point(0..hashes.len(), |hash| (hash as u64) < hash_range.first);
            let end = hashes.partition_point(start..hashes.len(), |hash| hash as u64 <= hash_range.last);
            let indexes = if sources.len() > source_count { start..end } else { 0..0 };
            let user_numbers = numbering.assign_numbers(&block, indexes.clone(), unit.blocks.len() == 1)?;
            blocks.push(BlockUsers { indexes, user_numbers });
        }
        Ok(Self { plan, blocks, sources, user_count: numbering.user_count as usize })
    }

    /// Groups the pieces by user and selection, with a counting sort.
    pub fn list_users(&'a self) -> Result<UnitUsers<'a>, StorageError> {
        let selection_count = self.plan.selections.len();
        let mut keyed_pieces = Vec::new();
        let mut columns = <[Vec<i64>; 4]>::default();
        for source in &self.sources {
            self.collect_pieces(source, &mut columns, &mut keyed_pieces)?;
        }
        let mut piece_offsets = vec![0u32; self.user_count * selection_count + 2];
        keyed_pieces.iter().for_each(|(key, _)| piece_offsets[key + 2] += 1);
        (1..piece_offsets.len()).for_each(|index| piece_offsets[index] += piece_offsets[index - 1]);
        let mut order = vec![0u32; keyed_pieces.len()];
        for (index, (key, _)) in keyed_pieces.iter().enumerate() {
            order[piece_offsets[key + 1] as usize] = index as u32;
            piece_offsets[key + 1] += 1;
        }
        piece_offsets.pop();
        let pieces = order.iter().map(|index| keyed_pieces[*index as usize].1.clone()).collect();
        Ok(UnitUsers { pieces, piece_offsets, selection_count })
    }

    fn collect_pieces(
        &self,
        bound: &'a BoundSource<'a>,
        [user_indexes, row_offsets, first_times, last_times]: &mut [Vec<i64>; 4],
        keyed_pieces: &mut Vec<(usize, Piece<'a>)>,
    ) -> Result<(), StorageError> {
        let (section, users) = (&bound.source.section, &self.blocks[bound.block_index]);
        let listed_users = section.user_indexes()?;
        let [start, end] = [users.indexes.start, users.indexes.end]
            .map(|limit| listed_users.partition_point(0..listed_users.len(), |index| (index as usize) < limit));
        let user_indexes = unpack_rows(&listed_users, start..end, user_indexes);
        let row_offsets = unpack_rows(&section.user_offsets()?, start..end + 1, row_offsets);
        let first_times = unpack_rows(&section.first_timestamps()?, start..end, first_times);
        let last_times = unpack_rows(&section.last_timestamps()?, start..end, last_times);
        let times = &self.plan.selections[bound.selection_index].times;
        keyed_pieces.reserve(end - start);
        for (index, user_index) in user_indexes.iter().enumerate() {
            if first_times[index] < times.end && last_times[index] >= times.start {
                let user_number = users.user_numbers[*user_index as usize - users.indexes.start] as usize;
                let rows = row_offsets[index] as usize..row_offsets[index + 1] as usize;
                let piece = Piece::new(&bound.source, rows, first_times[index], last_times[index]);
                keyed_pieces.push((user_number * self.plan.selections.len() + bound.selection_index, piece));
            }
        }
        Ok(())
    }
}

fn unpack_rows<'b>(column: &PackedColumn, rows: Range<usize>, buffer: &'b mut Vec<i64>) -> &'b [i64] {
    buffer.resize(buffer.len().max(rows.len() + simd::OUTPUT_SLACK), 0);
    let count = simd::unpack_numbers(column, rows, None, buffer);
    &buffer[..count]
}

/// Gives a user the same number in every block. Users are equal only if their ids are: hashes can collide.
#[derive(Default)]
struct UserNumbering<'a> {
    users: HashTable<(u64, Id<'a>, u32)>,
    user_count: u32,
}

impl<'a> UserNumbering<'a> {
    fn assign_numbers(
        &mut self,
        block: &Block<'a>,
        indexes: Range<usize>,
        is_only_block: bool,
    ) -> Result<Vec<u32>, StorageError> {
        if is_only_block || indexes.is_empty() {
            self.user_count += indexes.len() as u32;
            return Ok((0..indexes.len() as u32).collect());
        }
        // The hashes of a unit share their high bits, which the table relies on.
        let spread = |hash: u64| hash.rotate_right(7);
        let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
        self.users.reserve(indexes.len().saturating_sub(self.users.len()), |user| spread(user.0));
        let numbers = indexes.map(|index| {
            let (hash, id) = (hashes.get(index) as u64, ids.get(index));
            match self.users.entry(spread(hash), |user| user.0 == hash && user.1 == id, |user| spread(user.0)) {
                Entry::Occupied(entry) => entry.get().2,
                Entry::Vacant(entry) => {
                    self.user_count += 1;
                    entry.insert((hash, id, self.user_count - 1)).get().2
                }
            }
        });
        Ok(numbers.collect())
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
