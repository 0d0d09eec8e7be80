//! Access to the columns of a run.

use std::ops::Deref;
use std::sync::Arc;

use userseq_model::HashRange;

use super::{Block, Run};
use crate::format::{Container, Retention};
use crate::{CacheSlot, CacheValue, Result};

/// Reads the columns of a [`Run`], and keeps those that it has read in memory until it is dropped.
///
/// Opening one is cheap. Use one for each unit of work, so that a pass over more data than memory can finish.
#[derive(Debug)]
pub struct RunReader {
    run: Arc<Run>,
    pub(crate) container: Container,
}

impl Run {
    /// Returns a reader whose columns stay in the node's cache.
    pub fn open_reader(self: &Arc<Self>) -> RunReader {
        RunReader { run: self.clone(), container: Container::new(self.stored.clone(), Retention::Cached) }
    }

    /// Returns a reader that adds nothing to the node's cache, for data that will not be read again soon.
    pub fn open_transient_reader(self: &Arc<Self>) -> RunReader {
        RunReader { run: self.clone(), container: Container::new(self.stored.clone(), Retention::Transient) }
    }
}

impl Deref for RunReader {
    type Target = Run;

    fn deref(&self) -> &Run {
        &self.run
    }
}

impl RunReader {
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
