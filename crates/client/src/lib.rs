//! An asynchronous client of the HTTP interface.
//!
//! A [`Client`] fails over between the URLs of a cluster and retries with backoff. Retries are safe: reads have no
//! effect, and every write carries an idempotency key or a fixed address.

mod client;
mod connection;
mod dashboards;
mod deletions;
mod error;
mod export;
mod metrics;
mod parse_settings;
mod reports;
mod revocations;
mod schedules;
mod scheduling;
mod sources;
mod tables;

pub use client::{Client, ClientOptions, generate_idempotency_key};
pub use error::ClientError;
pub use export::Export;
pub use userseq_api as wire;
