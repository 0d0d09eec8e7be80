//! An open file that is accessible only through the disk's counters, so that no call on it can hang unnoticed.

use std::fs::File;
use std::sync::Arc;

use crate::DiskCounters;

#[derive(Debug)]
pub(crate) struct CountedFile<F = File> {
    /// `None` only while it is dropped.
    file: Option<F>,
    counters: Arc<DiskCounters>,
    /// The size of the file. Closing it may write or free that many bytes.
    pub byte_count: usize,
}

impl<F> CountedFile<F> {
    pub fn new(file: F, counters: Arc<DiskCounters>, byte_count: usize) -> Self {
        Self { file: Some(file), counters, byte_count }
    }

    /// Calls `operation`, which concerns `byte_count` bytes of the file, and counts it.
    pub fn run_operation<T>(&self, byte_count: usize, operation: impl FnOnce(&F) -> T) -> T {
        self.counters.count_transfer(byte_count, || operation(self.file.as_ref().expect("the file is open")))
    }
}

impl<F> Drop for CountedFile<F> {
    fn drop(&mut self) {
        self.counters.count_transfer(self.byte_count, || drop(self.file.take()));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Calls its function when it is closed.
    struct MockFile<'a>(&'a dyn Fn());

    impl Drop for MockFile<'_> {
        fn drop(&mut self) {
            self.0();
        }
    }

    #[test]
    fn closing_a_file_counts_as_an_operation() {
        let (counters, was_counted) = (Arc::<DiskCounters>::default(), Cell::new(false));
        drop(CountedFile::new(MockFile(&|| was_counted.set(!counters.is_idle())), counters.clone(), 0));
        assert!(was_counted.get() && counters.is_idle());
    }
}
