//! Finds the users that blocks of different runs share.
//!
//! Every scan joins the blocks of all runs, and a derived column joins a block with one of a table. Blocks are immutable,
//! so the results are cached. Users are equal only if their ids are: hashes can collide.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use userseq_model::HashRange;

use super::{Block, Run};
use crate::{CacheSlot, CacheValue, Result};

const NO_INDEX: u32 = u32::MAX;

/// For the users of one block, their indexes in another.
#[derive(Debug)]
pub struct UserLinks {
    first_index: usize,
    /// For the users from `first_index` on whose hashes are in the range of the other block.
    other_indexes: Vec<u32>,
}

impl UserLinks {
    /// Returns the index in the other block of the user at `index`, if it has that user.
    #[inline]
    pub fn get_other_index(&self, index: usize) -> Option<u32> {
        self.other_indexes.get(index.wrapping_sub(self.first_index)).copied().filter(|index| *index != NO_INDEX)
    }
}

impl CacheValue for UserLinks {
    fn byte_count(&self) -> usize {
        self.other_indexes.byte_count()
    }
}

/// The users of one block merged with those of a list of blocks, and numbered from 0 in the order of their hashes and ids.
#[derive(Debug)]
pub struct MergedUsers {
    /// The index of the block's first user in the hash range of the merge.
    pub first_index: usize,
    /// A bit for the number of each of the block's users in that range.
    pub own_numbers: Vec<u64>,
    /// A bit for the number of each user of the list.
    pub earlier_numbers: Vec<u64>,
}

impl CacheValue for MergedUsers {
    fn byte_count(&self) -> usize {
        self.own_numbers.byte_count() + self.earlier_numbers.byte_count()
    }

    /// Its two bits for a user come from that user's hash and id in every block.
    fn is_costly(&self) -> bool {
        true
    }
}

/// Stands for a list of blocks, each with a hash range. No other list ever has the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlockListId(u64);

/// The list before a block, the index of that block, and its first and last hash.
type MergeKey = (Option<BlockListId>, usize, [u64; 2]);
/// The list that ends with that block, and its merge.
type MergeSlot = (BlockListId, Arc<CacheSlot<MergedUsers>>);

/// The slots for the links and the merges of the blocks of one run.
#[derive(Debug, Default)]
pub(super) struct LinkSlots {
    /// By the address of the other run.
    links: Mutex<HashMap<usize, RunLinkSlots>>,
    merges: Mutex<HashMap<MergeKey, MergeSlot>>,
}

#[derive(Debug)]
struct RunLinkSlots {
    /// It keeps the address from being reused.
    other_run: Weak<Run>,
    /// By the indexes of the two blocks.
    slots: HashMap<[usize; 2], Arc<CacheSlot<UserLinks>>>,
}

impl LinkSlots {
    fn get_slot(&self, other_run: &Arc<Run>, block_indexes: [usize; 2]) -> Arc<CacheSlot<UserLinks>> {
        let (mut runs, address) = (self.links.lock(), Arc::as_ptr(other_run).addr());
        if !runs.contains_key(&address) {
            runs.retain(|_, slots| slots.other_run.strong_count() > 0);
        }
        let create_slots = || RunLinkSlots { other_run: Arc::downgrade(other_run), slots: HashMap::new() };
        runs.entry(address).or_insert_with(create_slots).slots.entry(block_indexes).or_default().clone()
    }

    fn get_merge_slot(&self, key: MergeKey) -> MergeSlot {
        static LIST_COUNT: AtomicU64 = AtomicU64::new(0);
        let mut merges = self.merges.lock();
        if merges.len() == merges.capacity() && !merges.contains_key(&key) {
            merges.retain(|_, (_, slot)| Arc::strong_count(slot) > 1 || slot.is_loaded());
        }
        let create_slot = || (BlockListId(LIST_COUNT.fetch_add(1, Ordering::Relaxed)), Arc::default());
        merges.entry(key).or_insert_with(create_slot).clone()
    }
}

impl<'a> Block<'a> {
    /// Finds the users of this block in `other`.
    pub fn link_users(&self, other: &Block) -> Result<&'a UserLinks> {
        let slot = self.run.link_slots.get_slot(&other.run.run, [self.index(), other.index()]);
        self.run.container.get_or_compute(&slot, |_| {
            let indexes = self.find_users(other.info().hash_range())?;
            let mut search = self.create_search(other, 0..other.info().user_count)?;
            let other_indexes = indexes.clone().map(|index| search(index).map_or(NO_INDEX, |index| index as u32));
            Ok(UserLinks { first_index: indexes.start, other_indexes: other_indexes.collect() })
        })
    }

    /// Merges this block's users in `hash_range` with those of the blocks of `earlier_list`, and returns the id of the
    /// list that ends with this block. Unless the merge is cached, `list_earlier_blocks` must give each of those blocks,
    /// its [first index](MergedUsers::first_index), and the numbers that its users have in `earlier_list`.
    pub fn merge_users<I: Iterator<Item = (Block<'a>, usize, Vec<u32>)>>(
        &self,
        earlier_list: Option<BlockListId>,
        hash_range: HashRange,
        list_earlier_blocks: impl FnOnce() -> I,
    ) -> Result<(BlockListId, &'a MergedUsers)> {
        let key = (earlier_list, self.index(), [hash_range.first, hash_range.last]);
        let (id, slot) = self.run.link_slots.get_merge_slot(key);
        let merge = self.run.container.get_or_compute(&slot, |_| {
            let (indexes, mut earlier_count) = (self.find_users(hash_range)?, 0);
            // Per user: how many users of the list precede them, and whether the list has them.
            let mut ranks = vec![(0, false); indexes.len()];
            for (other, first_index, numbers) in list_earlier_blocks() {
                let Some(last_number) = numbers.last() else { continue };
                earlier_count = earlier_count.max(*last_number as usize + 1);
                let mut search = self.create_search(&other, first_index..first_index + numbers.len())?;
                for (index, rank) in indexes.clone().zip(&mut ranks).filter(|(_, rank)| !rank.1) {
                    *rank = match search(index) {
                        Ok(other_index) => (numbers[other_index - first_index], true),
                        Err(other_index) if other_index == first_index => *rank,
                        Err(other_index) => (rank.0.max(numbers[other_index - first_index - 1] + 1), false),
                    };
                }
            }
            Ok(MergedUsers::from_ranks(indexes.start, &ranks, earlier_count))
        })?;
        Ok((id, merge))
    }

    /// Returns a function that takes ascending indexes of this block's users, and searches for each among the
    /// `candidates` of `other` as [`slice::binary_search`] does.
    fn create_search<'b>(
        &self,
        other: &Block<'b>,
        mut candidates: Range<usize>,
    ) -> Result<impl FnMut(usize) -> std::result::Result<usize, usize> + use<'a, 'b>> {
        let (hashes, ids) = (self.user_hashes()?, self.user_ids()?);
        let (other_hashes, other_ids) = (other.user_hashes()?, other.user_ids()?);
        Ok(move |index| {
            let hash = hashes.get(index);
            candidates.start = other_hashes.gallop(candidates.clone(), |other| (other as u64) < hash as u64);
            while !candidates.is_empty() && other_hashes.get(candidates.start) == hash {
                match other_ids.get(candidates.start).cmp(&ids.get(index)) {
                    std::cmp::Ordering::Less => candidates.start += 1,
                    std::cmp::Ordering::Equal => return Ok(candidates.start),
                    std::cmp::Ordering::Greater => break,
                }
            }
            Err(candidates.start)
        })
    }
}

impl MergedUsers {
    fn from_ranks(first_index: usize, ranks: &[(u32, bool)], earlier_count: usize) -> Self {
        let count = earlier_count + ranks.iter().filter(|(_, is_shared)| !is_shared).count();
        let (mut own_numbers, mut earlier_numbers) = (vec![0; count.div_ceil(64)], vec![u64::MAX; count.div_ceil(64)]);
        earlier_numbers.last_mut().into_iter().for_each(|word| *word >>= count.wrapping_neg() % 64);
        let mut new_count = 0;
        for &(rank, is_shared) in ranks {
            let number = rank as usize + new_count;
            own_numbers[number / 64] |= 1 << (number % 64);
            earlier_numbers[number / 64] &= !(u64::from(!is_shared) << (number % 64));
            new_count += usize::from(!is_shared);
        }
        Self { first_index, own_numbers, earlier_numbers }
    }
}
