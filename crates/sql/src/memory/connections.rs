//! Bounds the memory that connections keep between statements.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use userseq_engine::{MemoryPool, Reservation};
use userseq_model::{Error, ErrorCode, Principal, Result};

/// Charges the prepared statements and the parameters of each caller, over all its connections.
pub(crate) struct ConnectionMemory {
    node_pool: MemoryPool,
    max_caller_bytes: usize,
    by_caller: Mutex<BTreeMap<String, Weak<MemoryPool>>>,
}

/// Bytes of a caller's share and of the node's query memory, which return to both when this is dropped.
pub struct ConnectionCharge {
    _reservations: [Reservation; 2],
    _caller_pool: Arc<MemoryPool>,
}

impl ConnectionMemory {
    pub fn new(node_pool: MemoryPool, max_caller_bytes: usize) -> Self {
        Self { node_pool, max_caller_bytes, by_caller: Mutex::default() }
    }

    pub fn create_charge(&self, principal: &Principal, byte_count: usize) -> Result<ConnectionCharge> {
        let caller_pool = {
            let mut by_caller = self.by_caller.lock();
            by_caller.retain(|_, pool| pool.strong_count() > 0);
            let pool = by_caller.get(&principal.name).and_then(Weak::upgrade);
            let pool = pool.unwrap_or_else(|| MemoryPool::new(self.max_caller_bytes).into());
            by_caller.insert(principal.name.clone(), Arc::downgrade(&pool));
            pool
        };
        let caller_reservation = caller_pool.reserve(byte_count).map_err(|_| {
            let message = format!(
                "the prepared statements and parameters of {:?} would take over {} bytes on this node; use DEALLOCATE",
                principal.name, self.max_caller_bytes
            );
            Error::new(ErrorCode::TooLarge, message)
        })?;
        let reservations = [caller_reservation, self.node_pool.reserve(byte_count)?];
        Ok(ConnectionCharge { _reservations: reservations, _caller_pool: caller_pool })
    }
}
