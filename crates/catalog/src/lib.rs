//! The replicated metadata of a cluster: members, datasets, commit records and placement. It holds no events.
//!
//! Every node runs a [`Catalog`], which offers a copy of the [`CatalogState`], accepts commands and forwards the
//! node's [`Progress`]. A few nodes are Raft voters; the others follow through a tree. The Raft leader closes epochs,
//! publishes snapshots, detects failures and plans the placement.

mod config;
mod error;
mod handle;
mod progress;
mod state;

pub use config::CatalogConfig;
pub use error::{CatalogError, Rejection};
pub use handle::Catalog;
pub use progress::{Progress, RangeProgress};
pub use state::*;
