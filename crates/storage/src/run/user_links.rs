//! Finds the users that two blocks of different runs share.
//!
//! Every scan joins the blocks of a delta with those of the base. Both are immutable, so the result is cached.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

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

/// The slots for the links from the blocks of one run, by the address of the other run.
#[derive(Debug, Default)]
pub(super) struct LinkSlots(Mutex<HashMap<usize, RunLinkSlots>>);

#[derive(Debug)]
struct RunLinkSlots {
    /// It keeps the address from being reused.
    other_run: Weak<Run>,
    /// By the indexes of the two blocks.
    slots: HashMap<[usize; 2], Arc<CacheSlot<UserLinks>>>,
}

impl LinkSlots {
    fn get_slot(&self, other_run: &Arc<Run>, block_indexes: [usize; 2]) -> Arc<CacheSlot<UserLinks>> {
        let (mut runs, address) = (self.0.lock(), Arc::as_ptr(other_run).addr());
        if !runs.contains_key(&address) {
            runs.retain(|_, slots| slots.other_run.strong_count() > 0);
        }
        let create_slots = || RunLinkSlots { other_run: Arc::downgrade(other_run), slots: HashMap::new() };
        runs.entry(address).or_insert_with(create_slots).slots.entry(block_indexes).or_default().clone()
    }
}

impl<'a> Block<'a> {
    /// Finds the users of this block in `other`. Users are equal only if their ids are: hashes can collide.
    pub fn link_users(&self, other: &Block) -> Result<&'a UserLinks> {
        let slot = self.run.link_slots.get_slot(&other.run.run, [self.index(), other.index()]);
        self.run.container.get_or_compute(&slot, |_| {
            let indexes = self.find_users(other.info().hash_range())?;
            let (hashes, ids) = (self.user_hashes()?, self.user_ids()?);
            let (other_hashes, other_ids) = (other.user_hashes()?, other.user_ids()?);
            let mut candidates = 0..other_hashes.len();
            let find_other_index = |index: usize| {
                let hash = hashes.get(index);
                candidates.start = other_hashes.gallop(candidates.clone(), |other| (other as u64) < hash as u64);
                let mut colliding = candidates.clone().take_while(|candidate| other_hashes.get(*candidate) == hash);
                colliding
                    .find(|candidate| other_ids.get(*candidate) == ids.get(index))
                    .map_or(NO_INDEX, |index| index as u32)
            };
            Ok(UserLinks { first_index: indexes.start, other_indexes: indexes.map(find_other_index).collect() })
        })
    }
}
