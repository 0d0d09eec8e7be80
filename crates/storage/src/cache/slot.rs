//! Finds or loads a cached value, and keeps it alive for a reader.

use std::fmt;
use std::sync::{Arc, Weak};

use hashbrown::HashMap;
use parking_lot::Mutex;

use super::{CacheOwner, CacheValue, Demand, Entry, SharedEntry};
use crate::Result;

/// Refers to one value while it is in memory. Use a slot with one run only.
pub struct CacheSlot<T>(Mutex<SlotState<T>>);

struct SlotState<T> {
    entry: Weak<Entry<T>>,
    /// The [score](super::usage) of all values that the slot has had.
    score_time: u64,
}

impl<T> CacheSlot<T> {
    /// Returns whether the value is in memory, so that using it would read nothing.
    pub(crate) fn is_loaded(&self) -> bool {
        self.0.try_lock().is_some_and(|state| state.entry.strong_count() > 0)
    }

    /// Returns whether the value is in memory, and was last used at `time` of its cache's clock or later.
    pub(crate) fn was_used_since(&self, time: u64) -> bool {
        let entry = self.0.try_lock().and_then(|state| state.entry.upgrade());
        entry.is_some_and(|entry| entry.usage.get_last_use_time() >= time)
    }
}

impl<T> Default for CacheSlot<T> {
    fn default() -> Self {
        Self(Mutex::new(SlotState { entry: Weak::new(), score_time: 0 }))
    }
}

impl<T> fmt::Debug for CacheSlot<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CacheSlot").field("is_loaded", &self.is_loaded()).finish()
    }
}

/// The values that one reader has borrowed, by address. None is removed before the whole set is dropped.
#[derive(Default)]
pub(crate) struct Pins(Mutex<HashMap<usize, SharedEntry>>);

impl Pins {
    /// Returns the value of `slot`, calling `load` unless it is in memory. Concurrent callers wait for one load. With
    /// an `owner`, the value also enters that owner's cache.
    #[inline]
    pub fn get_or_load<T: CacheValue>(
        &self,
        slot: &CacheSlot<T>,
        owner: Option<(&CacheOwner, Demand)>,
        load: impl FnOnce() -> Result<T>,
    ) -> Result<&T> {
        // It is dropped after the lock, so that a background job does not pause while a scan waits for the slot.
        let _deferral;
        let mut state = slot.0.lock();
        let SlotState { entry: weak_entry, score_time } = &mut *state;
        if !self.0.lock().contains_key(&weak_entry.as_ptr().addr()) {
            let entry = match weak_entry.upgrade() {
                Some(entry) => entry,
                None => {
                    _deferral = userseq_disk::ObserverDeferral::begin();
                    Arc::new(Entry::new(load()?))
                }
            };
            *weak_entry = Arc::downgrade(&entry);
            self.insert(entry, owner, score_time);
        }
        // SAFETY: `self` holds an entry at this address. The weak pointer keeps the address from being reused, so it is
        // the slot's entry, and it lives unchanged until `self` is dropped.
        Ok(unsafe { &(*weak_entry.as_ptr()).value })
    }

    /// Returns whether the value of `slot` is among these.
    pub fn contains<T>(&self, slot: &CacheSlot<T>) -> bool {
        slot.0.try_lock().is_some_and(|state| self.0.lock().contains_key(&state.entry.as_ptr().addr()))
    }

    fn insert(&self, entry: SharedEntry, owner: Option<(&CacheOwner, Demand)>, score_time: &mut u64) {
        if let Some((owner, demand)) = owner {
            owner.record_use(&entry, demand, score_time);
        }
        self.0.lock().insert(Arc::as_ptr(&entry).addr(), entry);
    }
}

impl fmt::Debug for Pins {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Pins").finish_non_exhaustive()
    }
}
