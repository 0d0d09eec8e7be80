//! Gives a user the same number in every block of a unit. Users are equal only if their ids are: hashes can collide.

use std::borrow::Cow;
use std::ops::Range;

use hashbrown::HashTable;
use userseq_model::HashRange;
use userseq_storage::{Block, StorageError, StoredId};

use super::sources::{UnitBlock, UnitSources};
use crate::scan::bitmap::Bitmap;

/// Translates between the indexes of the users of one block and their numbers in the unit.
pub(super) enum BlockNumbers {
    /// The block's users are numbered by their indexes, which are below this count.
    First { user_count: usize },
    Other {
        /// The number of each user from `first_index` on who has one.
        numbers: Vec<u32>,
        first_index: usize,
        /// The same numbers as a set, and the index of the user of each, in their order.
        number_set: Bitmap,
        indexes: Vec<u32>,
    },
}

impl BlockNumbers {
    /// Returns the indexes of the block's users among `numbers`.
    pub fn find_indexes<'a>(&self, numbers: &'a Bitmap) -> Cow<'a, Bitmap> {
        match self {
            Self::First { user_count } if numbers.is_below(*user_count) => Cow::Borrowed(numbers),
            Self::First { user_count } => {
                let mut indexes = Bitmap::from_range(0..*user_count);
                indexes.intersect(numbers);
                Cow::Owned(indexes)
            }
            Self::Other { number_set, indexes, .. } => {
                Cow::Owned(numbers.extract(number_set.words()).iter().map(|rank| indexes[rank] as usize).collect())
            }
        }
    }

    /// Returns the numbers of the users at `indexes`, who must have one.
    pub fn find_numbers(&self, indexes: Bitmap) -> Bitmap {
        let Self::Other { numbers, first_index, .. } = self else { return indexes };
        indexes.iter().map(|index| numbers[index - first_index] as usize).collect()
    }

    /// Like [`Self::find_numbers`], in place.
    #[inline]
    pub fn replace_indexes(&self, indexes: &mut [u32]) {
        if let Self::Other { numbers, first_index, .. } = self {
            indexes.iter_mut().for_each(|index| *index = numbers[*index as usize - first_index]);
        }
    }
}

/// Numbers the users of `hash_range`. Returns the translation for each block of `sources`, and the set of all numbers.
///
/// The first block is the densest and holds most users, so the others are merged against it. Only the users that it
/// lacks enter a hash table.
pub(super) fn number_users(
    sources: &UnitSources,
    hash_range: HashRange,
) -> Result<(Vec<BlockNumbers>, Bitmap), StorageError> {
    let find_users = |unit_block: &UnitBlock| {
        unit_block.hash_range.intersect(hash_range).map_or(Ok(0..0), |range| unit_block.block.find_users(range))
    };
    let Some((first_block, other_blocks)) = sources.blocks.split_first() else { return Ok(Default::default()) };
    let (first_indexes, user_count) = (find_users(first_block)?, first_block.block.info().user_count);
    let mut all_numbers = Bitmap::from_range(first_indexes.clone());
    let mut blocks = vec![BlockNumbers::First { user_count }];
    let mut numbering =
        UserNumbering { first_block: first_block.block, first_indexes, other_users: HashTable::new(), user_count };
    for (unit_block, block_index) in other_blocks.iter().zip(1..) {
        let index_range = find_users(unit_block)?;
        let mut needed_indexes = sources.find_users_with_entries(block_index)?;
        needed_indexes.intersect(&Bitmap::from_range(index_range.clone()));
        let numbers = numbering.assign_numbers(unit_block.block, index_range.clone(), &needed_indexes)?;
        let mut ranks = Vec::from_iter(needed_indexes.iter().map(|index| numbers[index - index_range.start]));
        let number_set = Bitmap::from_iter(ranks.iter().map(|number| *number as usize));
        number_set.build_ranks().replace_indexes(&mut ranks);
        let mut indexes = vec![0; ranks.len()];
        needed_indexes.iter().zip(ranks).for_each(|(index, rank)| indexes[rank as usize] = index as u32);
        blocks.push(BlockNumbers::Other { numbers, first_index: index_range.start, number_set, indexes });
    }
    all_numbers.unite(Bitmap::from_range(user_count..numbering.user_count));
    Ok((blocks, all_numbers))
}

struct UserNumbering<'a> {
    first_block: Block<'a>,
    first_indexes: Range<usize>,
    other_users: HashTable<(u64, StoredId<'a>, u32)>,
    /// The next number.
    user_count: usize,
}

impl<'a> UserNumbering<'a> {
    /// Returns an element for each user of `block` in `index_range`, which is the number of those in `needed_indexes`.
    fn assign_numbers(
        &mut self,
        block: Block<'a>,
        index_range: Range<usize>,
        needed_indexes: &Bitmap,
    ) -> Result<Vec<u32>, StorageError> {
        let mut numbers = vec![0; index_range.len()];
        if needed_indexes.is_empty() {
            return Ok(numbers);
        }
        let (first_hashes, first_ids) = (self.first_block.user_hashes()?, self.first_block.user_ids()?);
        let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
        let mut candidates = self.first_indexes.clone();
        for index in needed_indexes.iter() {
            let (hash, id) = (hashes.get(index), ids.get(index));
            candidates.start = first_hashes.gallop(candidates.clone(), |other| (other as u64) < hash as u64);
            let mut colliding = candidates.clone().take_while(|candidate| first_hashes.get(*candidate) == hash);
            numbers[index - index_range.start] = match colliding.find(|candidate| first_ids.get(*candidate) == id) {
                Some(candidate) => {
                    candidates.start = candidate + 1;
                    candidate as u32
                }
                None => self.get_other_number(hash as u64, id),
            };
        }
        Ok(numbers)
    }

    fn get_other_number(&mut self, hash: u64, id: StoredId<'a>) -> u32 {
        // The hashes of a unit share their high bits, which the table relies on.
        let spread = |hash: u64| hash.rotate_right(7);
        let entry = self.other_users.entry(spread(hash), |user| user.0 == hash && user.1 == id, |user| spread(user.0));
        let add_user = || {
            self.user_count += 1;
            (hash, id, self.user_count as u32 - 1)
        };
        entry.or_insert_with(add_user).get().2
    }
}
