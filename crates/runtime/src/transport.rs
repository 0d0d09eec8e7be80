//! The byte-level network interface.

use bytes::Bytes;
use futures::future::BoxFuture;

/// Delivers one request to [`crate::Rpc::dispatch`] of the node at an address and returns its response.
pub trait Transport: Send + Sync + 'static {
    /// Sends `request` to `service` at `address`. It has no timeout; dropping the future abandons the call.
    fn call<'a>(
        &'a self,
        address: &'a str,
        service: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, TransportError>>;
}

/// The connection failed. The request may or may not have been handled.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct TransportError(pub String);
