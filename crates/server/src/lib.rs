//! Runs a node: one port that serves the HTTP interface and node-to-node RPC.

mod config;
mod heap_meter;
mod http;
mod hung_disk;
mod listener;
mod memory;
mod objects;
mod outputs;
mod resumption;
pub mod security;
mod server;
mod spool;
mod volatile_disk;

pub use config::NodeConfig;
pub use heap_meter::{HEAP_METER, HeapMeter};
pub use objects::AllowedLocation;
pub use server::{NodeExit, Server, ServerError, run_node};
pub use userseq_runtime::{ClusterId, set_job_end_hook};
