//! Memory that requests wait for before they allocate it.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use userseq_model::{Error, ErrorCode, Result};

/// A semaphore counts at most `u32::MAX` permits at a time.
const BYTES_PER_PERMIT: usize = 1 << 10;

/// Requests are served in order of arrival.
pub(super) struct MemoryBudget {
    semaphore: Arc<Semaphore>,
    capacity_bytes: usize,
    /// Who uses it, for the error message.
    description: &'static str,
    timeout: Duration,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: usize, description: &'static str, timeout: Duration) -> Self {
        Self {
            semaphore: Semaphore::new(capacity_bytes / BYTES_PER_PERMIT).into(),
            capacity_bytes,
            description,
            timeout,
        }
    }

    /// Returns the most that one reservation takes, so that two always fit.
    pub fn get_max_reservation_bytes(&self) -> usize {
        self.capacity_bytes / 2
    }

    /// Waits for `byte_count` bytes, which return when the permit is dropped. Fails with `overloaded` after the timeout.
    pub async fn reserve(&self, byte_count: usize) -> Result<OwnedSemaphorePermit> {
        let permit_count = byte_count.min(self.get_max_reservation_bytes()) / BYTES_PER_PERMIT;
        let permit = self.semaphore.clone().acquire_many_owned(permit_count.try_into().unwrap_or(u32::MAX));
        tokio::time::timeout(self.timeout, permit).await.ok().and_then(std::result::Result::ok).ok_or_else(|| {
            let Self { description, capacity_bytes, .. } = self;
            Error::new(
                ErrorCode::Overloaded,
                format!("{description} use all {capacity_bytes} bytes that a node has for them"),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reservation_waits_for_room_until_the_timeout() {
        let budget = MemoryBudget::new(1 << 20, "the tests", Duration::from_secs(5));
        let (first, _second) = (budget.reserve(1 << 30).await.unwrap(), budget.reserve(1 << 19).await.unwrap());
        assert_eq!(budget.reserve(1 << 10).await.unwrap_err().code, ErrorCode::Overloaded);
        assert!(budget.reserve(0).await.is_ok());
        let (third, ()) = tokio::join!(biased; budget.reserve(1 << 19), async { drop(first) });
        assert!(third.is_ok());
    }
}
