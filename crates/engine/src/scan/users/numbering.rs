//! Gives a user the same number in every block of a unit.

use std::borrow::Cow;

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
/// The first block is the densest and holds most users, so the others are linked to it. Only the users that it
/// lacks enter a hash table.
pub(super) fn number_users(
    sources: &UnitSources,
    hash_range: HashRange,
) -> Result<(Vec<BlockNumbers>, Bitmap), StorageError> {
    let find_users = |unit_block: &UnitBlock| {
        unit_block.hash_range.intersect(hash_range).map_or(Ok(0..0), |range| unit_block.block.find_users(range))
    };
    let Some((first_block, other_blocks)) = sources.blocks.split_first() else { return Ok(Default::default()) };
    let user_count = first_block.block.info().user_count;
    let first_indexes = find_users(first_block)?;
    let mut all_numbers = Bitmap::from_range(first_indexes.clone());
    let mut blocks = vec![BlockNumbers::First { user_count }];
    let mut new_users = NewUsers { numbers: HashTable::new(), next_number: user_count as u32 };
    for (unit_block, block_index) in other_blocks.iter().zip(1..) {
        let (block, index_range) = (&unit_block.block, find_users(unit_block)?);
        let mut needed_indexes = sources.find_users_with_entries(block_index);
        needed_indexes.intersect(&Bitmap::from_range(index_range.clone()));
        let (needed_indexes, mut numbers) = (needed_indexes.list_indexes(), vec![0; index_range.len()]);
        let mut ranks = Vec::new();
        if !needed_indexes.is_empty() {
            let links = block.link_users(&first_block.block)?;
            // The first block may also hold users for whom its run is no longer valid.
            let is_valid = |index: &u32| first_indexes.contains(&(*index as usize));
            let get_number = |index: &u32| links.get_other_index(*index as usize).filter(is_valid).unwrap_or(NEW_USER);
            ranks.extend(needed_indexes.iter().map(get_number));
            new_users.assign_numbers(block, &needed_indexes, &mut ranks, block_index == other_blocks.len())?;
        }
        needed_indexes
            .iter()
            .zip(&ranks)
            .for_each(|(index, number)| numbers[*index as usize - index_range.start] = *number);
        let number_set = Bitmap::from_iter(ranks.iter().map(|number| *number as usize));
        number_set.build_ranks().replace_indexes(&mut ranks);
        let mut indexes = vec![0; ranks.len()];
        needed_indexes.iter().zip(ranks).for_each(|(index, rank)| indexes[rank as usize] = *index);
        all_numbers.unite(number_set.clone());
        blocks.push(BlockNumbers::Other { numbers, first_index: index_range.start, number_set, indexes });
    }
    Ok((blocks, all_numbers))
}

/// Stands for the number of a user whom the first block lacks, until it is assigned.
const NEW_USER: u32 = u32::MAX;

/// The users whom the first block lacks.
struct NewUsers<'a> {
    numbers: HashTable<(u64, StoredId<'a>, u32)>,
    next_number: u32,
}

impl<'a> NewUsers<'a> {
    /// Replaces each [`NEW_USER`] among the `numbers` of the users of `block` at `indexes`.
    fn assign_numbers(
        &mut self,
        block: &Block<'a>,
        indexes: &[u32],
        numbers: &mut [u32],
        is_last_block: bool,
    ) -> Result<(), StorageError> {
        if is_last_block && self.numbers.is_empty() {
            for number in numbers {
                let is_new = *number == NEW_USER;
                *number = std::hint::select_unpredictable(is_new, self.next_number, *number);
                self.next_number += u32::from(is_new);
            }
            return Ok(());
        }
        // The hashes of a unit share their high bits, which the table relies on.
        let spread = |hash: u64| hash.rotate_right(7);
        let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
        for (index, number) in indexes.iter().zip(numbers).filter(|(_, number)| **number == NEW_USER) {
            let (hash, id) = (hashes.get(*index as usize) as u64, ids.get(*index as usize));
            let entry = self.numbers.entry(spread(hash), |user| user.0 == hash && user.1 == id, |user| spread(user.0));
            *number = entry.or_insert((hash, id, self.next_number)).get().2;
            self.next_number += u32::from(*number == self.next_number);
        }
        Ok(())
    }
}
