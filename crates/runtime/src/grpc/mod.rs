//! The production transport: unary gRPC calls with opaque payloads, on the port that also serves HTTP.

mod connection;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use bytes::{Buf, BufMut, Bytes};
use futures::TryFutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

pub use self::connection::PeerTls;
use self::connection::{CallError, Connection, describe_root_cause};
use crate::{Rpc, Transport, TransportError};

/// The path prefix of every RPC. The service name follows it.
pub const PATH_PREFIX: &str = "/userseq.Node/";
/// The size limit of a request or response, in bytes.
pub const MAX_MESSAGE_SIZE: usize = 1 << 30;

/// A connection closes once it has started no call for one to two such periods and its calls have ended.
const IDLE_PERIOD: Duration = Duration::from_secs(120);
/// The same for the catalog, whose lasting connections are never idle. It rids the voters of the others sooner.
const CATALOG_IDLE_PERIOD: Duration = Duration::from_secs(10);

/// Returns the routes that serve `rpc`. Merge them into the node's router, and set `TCP_NODELAY` on its connections.
pub fn create_router(rpc: Rpc) -> axum::Router {
    axum::Router::new().route(&format!("{PATH_PREFIX}{{service}}"), axum::routing::post(serve_call)).with_state(rpc)
}

async fn serve_call(
    State(rpc): State<Rpc>,
    Path(service): Path<String>,
    request: axum::extract::Request,
) -> http::Response<tonic::body::Body> {
    let mut server = tonic::server::Grpc::new(BytesCodec).max_decoding_message_size(MAX_MESSAGE_SIZE);
    server.unary(Dispatcher { rpc, service }, request).await
}

#[derive(Clone)]
struct Dispatcher {
    rpc: Rpc,
    service: String,
}

impl tonic::server::UnaryService<Bytes> for Dispatcher {
    type Response = Bytes;
    type Future = BoxFuture<'static, Result<tonic::Response<Bytes>, Status>>;

    fn call(&mut self, request: tonic::Request<Bytes>) -> Self::Future {
        let Self { rpc, service } = self.clone();
        Box::pin(async move { Ok(tonic::Response::new(rpc.dispatch(&service, request.into_inner()).await)) })
    }
}

/// The client side. Connections open on first use and reconnect by themselves.
///
/// Each [`ConnectionClass`] has its own connection to a peer, so that its calls never queue behind those of another.
pub struct GrpcTransport {
    /// By [`ConnectionClass`].
    channels: [Mutex<Channels>; 4],
    tls: Option<PeerTls>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum ConnectionClass {
    /// Raft, heartbeats and probes, whose rate does not depend on the load.
    Control,
    /// The commands and lookups that go to the catalog's leader.
    Proposal,
    /// The live batches and segments that an acknowledgement waits for.
    Log,
    /// Queries, loads, copies and reads of the log.
    Data,
}

impl ConnectionClass {
    fn from_service(service: &str) -> Self {
        if service.starts_with("catalog.submit") || service == "catalog.find_repeated_reply" {
            Self::Proposal
        } else if service.starts_with("catalog.") {
            Self::Control
        } else if service.starts_with("log.append_batch") || service == "slices.write_file" {
            Self::Log
        } else {
            Self::Data
        }
    }
}

/// The channels that were used in this period, and those that were last used in the previous one.
struct Channels {
    period: Duration,
    period_start: Instant,
    current: HashMap<String, Arc<Connection>>,
    previous: HashMap<String, Arc<Connection>>,
}

impl Channels {
    fn new(period: Duration) -> Self {
        Self { period, period_start: Instant::now(), current: HashMap::new(), previous: HashMap::new() }
    }

    fn drop_idle_channels(&mut self) {
        if self.period_start.elapsed() >= self.period {
            (self.period_start, self.previous) = (Instant::now(), std::mem::take(&mut self.current));
        }
    }

    fn find_channel(&mut self, address: &str) -> Option<Arc<Connection>> {
        self.current.extend(self.previous.remove_entry(address));
        self.current.get(address).filter(|connection| !connection.has_failed()).cloned()
    }
}

impl GrpcTransport {
    /// Creates a transport that uses TLS if `tls` is given, and plain HTTP/2 otherwise.
    pub fn new(tls: Option<PeerTls>) -> Self {
        let idle_periods = [CATALOG_IDLE_PERIOD, CATALOG_IDLE_PERIOD, IDLE_PERIOD, IDLE_PERIOD];
        Self { channels: idle_periods.map(Channels::new).map(Mutex::new), tls }
    }

    fn get_channel(&self, address: &str, service: &str) -> Result<Arc<Connection>, CallError> {
        self.channels.iter().for_each(|channels| channels.lock().drop_idle_channels());
        let mut channels = self.channels[ConnectionClass::from_service(service) as usize].lock();
        if let Some(channel) = channels.find_channel(address) {
            return Ok(channel);
        }
        let channel = Arc::new(Connection::open(address, self.tls.clone())?);
        channels.current.insert(address.to_owned(), channel.clone());
        Ok(channel)
    }
}

impl Transport for GrpcTransport {
    fn call<'a>(
        &'a self,
        address: &'a str,
        service: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, TransportError>> {
        let call = async move { self.get_channel(address, service)?.call(service, request).await };
        let describe_error =
            move |error: CallError| TransportError(format!("{address}: {}", describe_root_cause(&*error)));
        Box::pin(call.map_err(describe_error))
    }
}

struct BytesCodec;

impl Codec for BytesCodec {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, item: Bytes, destination: &mut EncodeBuf<'_>) -> Result<(), Status> {
        destination.put(item);
        Ok(())
    }
}

impl Decoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, source: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(source.copy_to_bytes(source.remaining())))
    }
}
