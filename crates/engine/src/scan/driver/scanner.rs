//! The two forms of an analysis: one user at a time, or a batch of users at once.

use super::unit::UnitPart;
use crate::ScanError;
use crate::scan::{User, UserBatch, UserSet};

/// How many users ahead of the scan [`Scanner::prefetch`] runs.
const PREFETCH_DISTANCE: usize = 2;
/// The number of users between two measurements of a scanner. They add the buffers that are not charged as they grow.
const MEMORY_CHECK_INTERVAL: usize = 1024;

/// Fails if a scanner of the given size exceeds the memory budget.
pub(crate) type MemoryCheck<'a> = &'a dyn Fn(usize) -> Result<(), ScanError>;

/// The state of an analysis on one thread. Each thread starts from a clone of the same empty scanner.
pub(crate) trait BatchScanner: Clone + Send + Sync + 'static {
    /// The sum of the scanners of all threads.
    type Output: Default;

    /// Whether several threads may each scan a part of the unit of a bot.
    const HAS_PARTS: bool = false;

    /// Whether the scanner spends so little on a user that opening a unit's runs would be much of its cost.
    fn has_large_units(&self) -> bool {
        false
    }

    /// Makes the following calls do only the work of `part`.
    fn select_part(&mut self, _part: UnitPart) {}

    /// Adds the users of `batch` to the state. A state that one user can grow by much must call `check_memory`.
    fn scan_batch(&mut self, batch: UserBatch, check_memory: MemoryCheck) -> Result<(), ScanError>;

    /// Adds the users of a unit. A scanner that can count some of them without their pieces replaces it.
    fn scan_set(&mut self, users: UserSet, check_memory: MemoryCheck) -> Result<(), ScanError> {
        self.scan_batches(users, check_memory)
    }

    /// Adds `users` in batches.
    fn scan_batches(&mut self, users: UserSet, check_memory: MemoryCheck) -> Result<(), ScanError> {
        users.split().try_for_each(|part| {
            self.scan_batch(part.read_batch()?, check_memory)?;
            check_memory(self.memory_bytes())
        })
    }

    /// Returns the size of the state and of the buffers that grow with a user's events.
    fn memory_bytes(&self) -> usize;

    /// Adds the state to `output`.
    fn finish(self, output: &mut Self::Output);
}

/// A [`BatchScanner`] that takes one user at a time.
pub(crate) trait Scanner: Clone + Send + Sync + 'static {
    type Output: Default;

    const HAS_PARTS: bool = false;

    fn has_large_units(&self) -> bool {
        false
    }

    fn select_part(&mut self, _part: UnitPart) {}

    /// Adds some users of `batch` to the state without their pieces, and removes them from it.
    fn take_users(&mut self, _batch: &mut UserBatch) -> Result<(), ScanError> {
        Ok(())
    }

    /// Removes from `batch` users and rows that cannot affect the result, before their pieces are built.
    fn narrow_batch(&self, _batch: &mut UserBatch) {}

    /// Starts loading the data that [`Self::scan_user`] will soon need for `user`.
    fn prefetch(&self, user: User);

    /// Adds one user to the state.
    fn scan_user(&mut self, user: User);

    fn memory_bytes(&self) -> usize;

    fn finish(self, output: &mut Self::Output);
}

impl<S: Scanner> BatchScanner for S {
    type Output = S::Output;

    const HAS_PARTS: bool = <S as Scanner>::HAS_PARTS;

    fn has_large_units(&self) -> bool {
        Scanner::has_large_units(self)
    }

    fn select_part(&mut self, part: UnitPart) {
        Scanner::select_part(self, part);
    }

    fn scan_batch(&mut self, mut batch: UserBatch, check_memory: MemoryCheck) -> Result<(), ScanError> {
        self.take_users(&mut batch)?;
        if batch.users.is_empty() {
            return Ok(());
        }
        self.narrow_batch(&mut batch);
        let (users, user_count) = (batch.list_users(), batch.users.len());
        for index in 0..user_count {
            if index + PREFETCH_DISTANCE < user_count {
                self.prefetch(users.get_user(index + PREFETCH_DISTANCE));
            }
            self.scan_user(users.get_user(index));
            if (index + 1) % MEMORY_CHECK_INTERVAL == 0 {
                check_memory(Scanner::memory_bytes(self))?;
            }
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        Scanner::memory_bytes(self)
    }

    fn finish(self, output: &mut Self::Output) {
        Scanner::finish(self, output);
    }
}
