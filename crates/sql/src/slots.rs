//! Bounds the threads that statements take on their coordinator. No caller gets more than half of them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use userseq_model::Principal;

pub(crate) struct Slots {
    count: usize,
    shared: Arc<Semaphore>,
    by_caller: Mutex<BTreeMap<String, Weak<Semaphore>>>,
}

/// The slots of one caller, and then those of all.
pub(crate) struct CallerSlots([Arc<Semaphore>; 2]);

impl Slots {
    pub fn new(count: usize) -> Self {
        Self { count, shared: Semaphore::new(count).into(), by_caller: Mutex::default() }
    }

    pub fn get_caller_slots(&self, principal: &Principal) -> CallerSlots {
        let mut by_caller = self.by_caller.lock();
        by_caller.retain(|_, slots| slots.strong_count() > 0);
        let own = by_caller.get(&principal.name).and_then(Weak::upgrade);
        let own = own.unwrap_or_else(|| Semaphore::new(self.count / 2).into());
        by_caller.insert(principal.name.clone(), Arc::downgrade(&own));
        CallerSlots([own, self.shared.clone()])
    }
}

impl CallerSlots {
    /// Dropping the result frees the slot.
    pub async fn acquire_slot(&self) -> impl Send + use<> {
        let [own, shared] = self.0.clone();
        (own.acquire_owned().await, shared.acquire_owned().await)
    }
}
