//! One node of a cluster, without its HTTP interface. [`Node`] is the entry point.
//!
//! ```text
//! live batch -> log::Log -> segment file on three nodes -> catalog commit
//! bulk load  -> load     -> staged files on each partition's replicas -> catalog commit
//! replica    <- its hash range of those files (slices), in commit order
//! query      -> query::Coordinator -> tree over hash ranges -> scans of replicas -> merged partial results
//! ```
//!
//! A replica's content is a function of a prefix of the catalog's commit log and of nothing else. A replica with an
//! old, empty or damaged disk is therefore only behind: it replays the log, or copies a peer if the log is truncated.
//!
//! This crate observes the world only through [`userseq_runtime::Rpc`], its environment and a
//! [`userseq_storage::Disk`], so it runs deterministically under simulation.

mod abandonment;
mod compaction;
mod config;
mod context;
mod dataset_status;
mod declarations;
mod deletion;
mod download;
mod error;
mod export;
mod load;
mod log;
mod migration;
mod multicast;
mod node;
mod partition_scan;
mod pins;
mod query;
mod replica;
mod requests;
mod slices;
mod space;
mod stale_schema;
mod status;
mod tables;
mod widening;

pub use abandonment::describe_losses;
pub use config::{NodeConfig, Settings};
pub use deletion::UnpurgedNode;
pub use export::{Export, ExportContent};
pub use load::{CommitOptions, LoadHandle, LoadReceipt, SliceAddress};
pub use log::IngestTicket;
pub use node::{BatchKey, CommitReceipt, Node};
pub use query::{Answer, Usage};
pub use status::{ClusterStatus, NodeStatus};
pub use tables::TableDefinition;
pub use userseq_engine::{Evictor, MemoryPool, Reservation};
pub use widening::NewColumns;
