//! An asynchronous client of the HTTP interface, and the request and response types that it shares with the server.
//!
//! A [`Client`] fails over between the URLs of a cluster and retries with backoff. Retries are safe: reads have no
//! effect, and every write carries an idempotency key or a fixed address.

mod client;
mod connection;
pub mod deletions;
mod error;
pub mod export;
pub mod revocations;
pub mod sources;
pub mod token;
pub mod wire;

pub use client::{Client, ClientOptions, generate_idempotency_key};
pub use error::ClientError;
