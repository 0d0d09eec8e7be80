//! What a statement can read: datasets, their tables, views and the native analyses.

pub(crate) mod analysis;
mod columns;
mod matchers;
pub(crate) mod names;
pub(crate) mod pruning;
mod reader;
pub(crate) mod series;
pub(crate) mod stored;
pub(crate) mod touches;
pub(crate) mod view_binding;
pub(crate) mod view_times;
