//! Access to the columns of a run.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use userseq_model::HashRange;

use super::{Block, Run};
use crate::cache::Demand;
use crate::format::{Container, Retention};
use crate::{CacheSlot, CacheValue, Result};

/// Reads the columns of a [`Run`], and keeps those that it has read in memory until it is dropped.
///
/// Opening one is cheap. Use one for each unit of work, so that a pass over more data than memory can finish.
#[derive(Debug)]
pub struct RunReader {
    pub(super) run: Arc<Run>,
    pub(crate) container: Container,
    /// The index of the block that was opened last.
    pub(super) last_block: AtomicUsize,
}

impl Run {
    /// Returns a reader whose columns stay in the node's cache.
    pub fn open_reader(self: &Arc<Self>) -> RunReader {
        self.open_reader_with(Retention::Cached)
    }

    /// Returns a reader whose new columns are the first to leave the node's cache, and whose uses keep none in it.
    pub fn open_speculative_reader(self: &Arc<Self>) -> RunReader {
        self.open_reader_with(Retention::Preloaded(Demand::Speculative(0)))
    }

    /// Returns a reader that adds nothing to the node's cache, for data that will not be read again soon.
    pub fn open_transient_reader(self: &Arc<Self>) -> RunReader {
        self.open_reader_with(Retention::Transient)
    }

    pub(crate) fn open_reader_with(self: &Arc<Self>, retention: Retention) -> RunReader {
        let retention = if self.is_cacheable() { retention } else { Retention::Transient };
        let container = Container::new(self.stored.clone(), retention);
        RunReader { run: self.clone(), container, last_block: usize::MAX.into() }
    }
}

impl Deref for RunReader {
    type Target = Run;

    fn deref(&self) -> &Run {
        &self.run
    }
}

impl RunReader {
    /// Returns the container, which keeps the columns that were read.
    pub(crate) fn into_container(mut self) -> Container {
        let unused_container = self.container.reopen();
        std::mem::replace(&mut self.container, unused_container)
    }

    /// Returns a reader of the same run that has read nothing yet.
    pub(crate) fn reopen(&self) -> Self {
        self.run.open_reader()
    }

    /// Like [`Self::reopen`], for a [transient](Run::open_transient_reader) reader.
    pub(crate) fn reopen_transient(&self) -> Self {
        self.run.open_transient_reader()
    }

    /// Returns the block at `index`, without reading any column.
    #[inline]
    pub fn read_block(&self, index: usize) -> Result<Block<'_>> {
        Ok(Block::new(self, index))
    }

    /// Returns the blocks that may hold users of `range`.
    pub fn find_blocks(&self, range: HashRange) -> impl Iterator<Item = Block<'_>> {
        self.find_block_indexes(range).map(|index| Block::new(self, index))
    }

    /// Returns the value of `slot`, which is cached like a column. Unless it is in memory, `compute` makes it with a
    /// transient reader of the run.
    pub fn get_or_compute<T: CacheValue>(
        &self,
        slot: &CacheSlot<T>,
        compute: impl FnOnce(&Self) -> Result<T>,
    ) -> Result<&T> {
        self.container.get_or_compute(slot, |_| compute(&self.run.open_transient_reader()))
    }
}
