//! The replicated metadata of a cluster: members, datasets, commit records and placement. It holds no events.
//!
//! Every node runs a [`Catalog`], which offers a copy of the [`CatalogState`], accepts commands and forwards the
//! node's [`Progress`].
//!
//! | module | runs on | job |
//! |---|---|---|
//! | `state` | every node | the state and the commands that change it |
//! | `state::migration` | every node | read the files, and replay the commands, of earlier releases |
//! | `join`, `original`, `invitation`, `client`, `commit_rounds` | every node | find the cluster, register, route commands to the leader |
//! | `tree` | every node | carry changes down, and health and progress up |
//! | `raft` | 1 to 5 voters | order the commands |
//! | `leader` | the Raft leader | close epochs, publish snapshots, detect failures, choose voters and placement |

mod branch_file;
mod client;
mod commit_rounds;
mod config;
mod context;
mod error;
mod feed;
mod handle;
mod identity;
mod invitation;
mod join;
mod leader;
mod leader_status;
mod original;
mod progress;
mod raft;
mod state;
mod tree;

pub use config::CatalogConfig;
pub use error::{CatalogError, Rejection};
pub use handle::Catalog;
pub use progress::{Progress, RangeProgress};
pub use state::*;
