//! Gives a user the same number in every block of a unit.
//!
//! The numbers follow the order in which every block stores its users. So a set of one block's users and the set of
//! their numbers are translated 64 users at a time, and no scan does anything for each user of another run.

use userseq_storage::StorageError;

use super::sources::UnitBlock;
use crate::scan::bitmap::Bitmap;

/// Translates between the indexes of the users of one block and their numbers in the unit.
#[derive(Default)]
pub(super) struct BlockNumbers {
    /// The index of the first user who has a number.
    pub first_index: usize,
    /// The numbers of the users from there on. `None` if each number equals its index.
    pub numbers: Option<Bitmap>,
}

impl BlockNumbers {
    /// Returns the indexes of the block's users among `numbers`.
    pub fn find_indexes(&self, numbers: &Bitmap) -> Bitmap {
        self.numbers.as_ref().map_or_else(|| numbers.clone(), |all| numbers.extract_from(self.first_index, all.words()))
    }

    /// Returns the numbers of those users at `indexes` who have one.
    pub fn find_numbers(&self, indexes: &[u64]) -> Bitmap {
        let deposit = |all: &Bitmap| Bitmap::deposit_words(indexes, self.first_index, all.words());
        self.numbers.as_ref().map_or_else(|| indexes.to_vec().into(), deposit)
    }
}

/// Numbers the users of `blocks`. The merge of each block with those before it is cached, so a new run at the end of
/// the list costs only in proportion to its own users.
pub(super) fn number_users(blocks: &[UnitBlock]) -> Result<Vec<BlockNumbers>, StorageError> {
    let (mut merges, mut list_id) = (Vec::with_capacity(blocks.len()), None);
    for UnitBlock { block, hash_range, .. } in blocks {
        let list_earlier_blocks = || {
            let numbers = compose_merges(&merges).into_iter().zip(blocks);
            numbers.map(|((first_index, numbers), earlier)| (earlier.block, first_index, numbers.list_indexes()))
        };
        let (id, merge) = block.merge_users(list_id, *hash_range, list_earlier_blocks)?;
        merges.push((merge.first_index, &merge.own_numbers[..], &merge.earlier_numbers[..]));
        list_id = Some(id);
    }
    let numbers = compose_merges(&merges).into_iter();
    Ok(numbers.map(|(first_index, numbers)| BlockNumbers { first_index, numbers: Some(numbers) }).collect())
}

/// Takes the first index, the own numbers and the earlier numbers of consecutive merges. Returns the first index of each
/// block, and the numbers that its users have after the last merge.
fn compose_merges(merges: &[(usize, &[u64], &[u64])]) -> Vec<(usize, Bitmap)> {
    let mut final_numbers: Option<Bitmap> = None;
    let mut blocks = Vec::from_iter(merges.iter().rev().map(|&(first_index, own_numbers, earlier_numbers)| {
        let [own_numbers, earlier_numbers] = [own_numbers, earlier_numbers].map(|words| {
            let deposit = |positions: &Bitmap| Bitmap::deposit_words(words, 0, positions.words());
            final_numbers.as_ref().map_or_else(|| words.to_vec().into(), deposit)
        });
        final_numbers = Some(earlier_numbers);
        (first_index, own_numbers)
    }));
    blocks.reverse();
    blocks
}
