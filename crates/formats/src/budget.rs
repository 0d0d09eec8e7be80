//! Bounds the memory of decoded request bodies, which compression makes independent of the bytes that were sent.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::body::BODY_NAME;
use crate::{Error, Result};

/// Bodies of up to this fraction of the budget may exceed it by the same fraction, so large ones cannot starve a feed.
const SMALL_BODY_DIVISOR: u64 = 8;
/// Bodies of up to this fraction of the budget are decoded even if the process has no free memory.
const TINY_BODY_DIVISOR: u64 = 64;

/// The memory that all decoded bodies of a process share. Clones share it too.
#[derive(Clone, Debug)]
pub struct BodyBudget {
    max_bytes: u64,
    usage: Arc<Mutex<BudgetUsage>>,
    read_free_bytes: fn() -> usize,
}

#[derive(Debug, Default)]
struct BudgetUsage {
    reserved_bytes: u64,
    /// The number of reservations that are not tiny.
    large_body_count: usize,
}

impl BodyBudget {
    /// Returns a budget of `max_bytes`, all of which one body may take.
    pub fn new(max_bytes: u64) -> Self {
        Self { max_bytes, usage: Arc::default(), read_free_bytes: || usize::MAX }
    }

    /// Admits a second body that is not tiny only while `read_free_bytes` says that the process can grow by what all need.
    pub fn with_free_memory(self, read_free_bytes: fn() -> usize) -> Self {
        Self { read_free_bytes, ..self }
    }

    pub(crate) fn create_reservation(&self) -> BodyReservation {
        BodyReservation { budget: self.clone(), byte_count: 0 }
    }

    fn is_large(&self, byte_count: u64) -> bool {
        byte_count > self.max_bytes / TINY_BODY_DIVISOR
    }

    fn release_bytes(&self, usage: &mut BudgetUsage, byte_count: u64) {
        usage.reserved_bytes -= byte_count;
        usage.large_body_count -= usize::from(self.is_large(byte_count));
    }
}

/// The share of one body in a [`BodyBudget`]. Hold it until the events are stored.
#[derive(Debug)]
pub struct BodyReservation {
    budget: BodyBudget,
    byte_count: u64,
}

impl BodyReservation {
    /// Adds `byte_count`. A failure releases the whole share under the same lock, so competing bodies never all fail.
    pub(crate) fn grow(&mut self, byte_count: u64) -> Result<()> {
        let (max_bytes, mut usage) = (self.budget.max_bytes, self.budget.usage.lock());
        self.budget.release_bytes(&mut usage, self.byte_count);
        let byte_count = std::mem::take(&mut self.byte_count) + byte_count;
        if byte_count > max_bytes {
            let message = format!(
                "needs over {max_bytes} bytes of memory once decoded; send smaller batches, or raise --memory-limit"
            );
            return Err(Error::TooLarge { input: BODY_NAME.to_owned(), message });
        }
        let small_body_bytes = max_bytes / SMALL_BODY_DIVISOR;
        let total_bytes = usage.reserved_bytes + byte_count;
        let excess_bytes = total_bytes.saturating_sub(max_bytes);
        if excess_bytes > if byte_count <= small_body_bytes { small_body_bytes } else { 0 } {
            return Err(Error::Overloaded);
        }
        // The copies of a body that are encoded and applied do not exist yet, and take about as much as it has reserved.
        let is_large = self.budget.is_large(byte_count);
        if is_large && usage.large_body_count > 0 && total_bytes > (self.budget.read_free_bytes)() as u64 {
            return Err(Error::Overloaded);
        }
        (usage.reserved_bytes, self.byte_count) = (total_bytes, byte_count);
        usage.large_body_count += usize::from(is_large);
        Ok(())
    }
}

impl Drop for BodyReservation {
    fn drop(&mut self) {
        self.budget.release_bytes(&mut self.budget.usage.lock(), self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sole_or_tiny_body_may_exceed_the_free_memory() {
        let budget = BodyBudget::new(6_400).with_free_memory(|| 1_000);
        let [mut first, mut second] = [(); 2].map(|()| budget.create_reservation());
        first.grow(600).unwrap();
        second.grow(400).unwrap();
        assert!(matches!(second.grow(1), Err(Error::Overloaded)));
        first.grow(5_000).unwrap();
        second.grow(100).unwrap();
        assert!(matches!(second.grow(1), Err(Error::Overloaded)));
    }

    #[test]
    fn tiny_bodies_do_not_starve_a_body_above_the_free_memory() {
        let budget = BodyBudget::new(6_400).with_free_memory(|| 1_000);
        let mut tiny_bodies = [(); 3].map(|()| budget.create_reservation());
        tiny_bodies.iter_mut().for_each(|body| body.grow(100).unwrap());
        for _ in 0..2 {
            let mut large_body = budget.create_reservation();
            large_body.grow(2_000).unwrap();
            large_body.grow(3_000).unwrap();
            assert!(matches!(budget.create_reservation().grow(101), Err(Error::Overloaded)));
        }
    }
}
