//! The sizes of a store.

use std::sync::Arc;

use crate::{ColumnCache, RunObserver, WindowLayout};

/// Settings of a [`Store`](crate::Store). They never change what a snapshot contains.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The row count above which a block is closed. A user with more rows is stored as time slices.
    pub block_rows: usize,
    /// The target row count of a run, whose blocks share dictionaries.
    pub run_rows: usize,
    /// Runs get fewer rows where building their dictionaries would take more memory than this.
    pub max_dictionary_bytes: usize,
    /// Gives every string and integer property of every run inverted lists, so that tests with few events use them.
    /// Off by default, because it costs bytes and CPU for lists that rule out few users (`journal/wide-format.md`).
    pub indexes_all_properties: bool,
    /// The most rows of merged unflushed layers that are kept in memory. More are written to disk at once.
    pub max_memory_layer_rows: usize,
    /// The rows up to which flushed layers are merged in memory, without rewriting their files, however small the
    /// store. The limit grows with the store.
    pub min_cached_rows: usize,
    /// How a long history is divided by time.
    pub window_layout: WindowLayout,
    /// Where the columns of the run files are kept once they are read. Clones of the options share it.
    pub column_cache: Arc<ColumnCache>,
    /// Is told of large runs before they serve. Clones of the options share it.
    pub run_observer: RunObserver,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            block_rows: 1 << 20,
            run_rows: 32 << 20,
            max_dictionary_bytes: 512 << 20,
            indexes_all_properties: false,
            max_memory_layer_rows: 8 << 20,
            min_cached_rows: 1 << 16,
            window_layout: WindowLayout::default(),
            column_cache: Arc::default(),
            run_observer: RunObserver::default(),
        }
    }
}
