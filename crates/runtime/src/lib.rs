//! Everything that protocol code may observe besides its disk: wall clock, randomness, tasks and network.
//!
//! Protocol code receives an [`Environment`] and an [`Rpc`] and measures durations with `tokio::time`. The same code
//! then runs in production ([`SystemHost`], [`grpc`]) and, deterministically, on a paused runtime ([`memory`]).

mod budget;
mod environment;
pub mod frame;
pub mod grpc;
mod host;
mod identity;
pub mod memory;
mod rpc;
mod traffic;
mod transport;

pub use budget::{Budget, charge_disk_operation};
pub use environment::{Cancelled, Environment, Task};
pub use frame::Encoding;
pub use host::{Host, JobPriority, SystemHost, set_job_end_hook};
pub use identity::{ClusterId, NodeId, Peer};
pub use rpc::{BranchId, Request, Rpc, RpcError, WIRE_VERSION};
pub use traffic::{Traffic, Volume};
pub use transport::{Transport, TransportError};
