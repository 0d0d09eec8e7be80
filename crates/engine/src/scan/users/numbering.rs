//! Gives a user the same number in every block of a unit. Users are equal only if their ids are: hashes can collide.

use std::ops::Range;

use hashbrown::HashTable;
use userseq_storage::{Block, StorageError, StoredId};

pub(super) const NO_NUMBER: u32 = u32::MAX;

/// The first block is the densest and holds most users, so the others are merged against it. Only the users that it
/// lacks enter a hash table.
#[derive(Default)]
pub(crate) struct UserNumbering<'a> {
    first_block: Option<(Block<'a>, Range<usize>)>,
    other_users: HashTable<(u64, StoredId<'a>, u32)>,
    pub user_count: u32,
}

impl<'a> UserNumbering<'a> {
    /// Returns the numbers of the users of `block` at `indexes`, or `None` if they count from 0. A user whose element of
    /// `is_needed` is false may get [`NO_NUMBER`].
    pub fn assign_numbers(
        &mut self,
        block: &Block<'a>,
        indexes: Range<usize>,
        is_needed: Option<&[bool]>,
    ) -> Result<Option<Vec<u32>>, StorageError> {
        let Some((first_block, first_indexes)) = self.first_block.clone().filter(|_| !indexes.is_empty()) else {
            self.user_count += indexes.len() as u32;
            self.first_block = self.first_block.take().or((!indexes.is_empty()).then(|| (*block, indexes.clone())));
            return Ok(None);
        };
        let (first_hashes, first_ids) = (first_block.user_hashes()?, first_block.user_ids()?);
        let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
        let mut candidates = first_indexes.clone();
        let numbers = indexes.map(|index| {
            if is_needed.is_some_and(|is_needed| !is_needed[index]) {
                return NO_NUMBER;
            }
            let (hash, id) = (hashes.get(index), ids.get(index));
            if !candidates.is_empty()
                && first_hashes.get(candidates.start) == hash
                && first_ids.get(candidates.start) == id
            {
                candidates.start += 1;
                return (candidates.start - 1 - first_indexes.start) as u32;
            }
            candidates.start = first_hashes.gallop(candidates.clone(), |other| (other as u64) < hash as u64);
            let mut colliding = candidates.clone().take_while(|candidate| first_hashes.get(*candidate) == hash);
            match colliding.find(|candidate| first_ids.get(*candidate) == id) {
                Some(candidate) => {
                    candidates.start = candidate + 1;
                    (candidate - first_indexes.start) as u32
                }
                None => self.get_other_number(hash as u64, id),
            }
        });
        Ok(Some(numbers.collect()))
    }

    fn get_other_number(&mut self, hash: u64, id: StoredId<'a>) -> u32 {
        // The hashes of a unit share their high bits, which the table relies on.
        let spread = |hash: u64| hash.rotate_right(7);
        let entry = self.other_users.entry(spread(hash), |user| user.0 == hash && user.1 == id, |user| spread(user.0));
        let add_user = || {
            self.user_count += 1;
            (hash, id, self.user_count - 1)
        };
        entry.or_insert_with(add_user).get().2
    }
}
