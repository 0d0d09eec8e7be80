//! Accepts connections on the node's one port: HTTP/1.1, HTTP/2 and PostgreSQL, with or without TLS.
//!
//! Invariant: the connections of clients take at most half of the file descriptors, so the node can always open its
//! files. When they do, each is closed after its current request, and new ones wait for that.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tower::Layer;
use userseq_postgres::PostgresServer;
use userseq_runtime::Environment;

type ConnectionError = Box<dyn std::error::Error + Send + Sync>;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Also how long an idle HTTP/1.1 connection stays open. It exceeds the 90 s after which clients close theirs.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const PING_INTERVAL: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The HTTP/2 windows of a stream and of its connection.
const NODE_WINDOW_SIZES: (u32, u32) = (4 << 20, 32 << 20);
/// An upload that waits for memory fills the window of its stream. If those of one client filled that of the connection,
/// the upload that has the memory could not finish.
const CLIENT_WINDOW_SIZES: (u32, u32) = (1 << 20, 256 << 20);
/// All calls from one peer share a connection, and long ones must not keep short ones waiting for a stream.
const MAX_CONCURRENT_STREAMS: u32 = 16_384;
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE_RECORD: u8 = 0x16;
/// The first bytes that an HTTP/2 client sends without TLS.
const HTTP2_PREFACE_START: [u8; 3] = *b"PRI";
/// The connections of clients take at most this fraction of the process's file descriptors.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 2;
/// Subtracted from the limit first, for the runtime and the files that concurrent jobs write, whatever the limit is.
const RESERVED_DESCRIPTOR_COUNT: u64 = 64;
/// A connection has this long to send its first request before it may be closed for a new one.
const MIN_CONNECTION_AGE: Duration = Duration::from_secs(1);

/// How a connection is protected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Protection {
    /// No TLS.
    Plain,
    /// TLS without a client certificate.
    Encrypted,
    /// TLS with the certificate of a node of this cluster.
    NodeCertificate,
}

/// The connection on which a request arrived. Every request has it as an extension.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ConnectionInfo {
    pub remote_address: SocketAddr,
    pub protection: Protection,
}

/// Bounds the connections of clients.
struct ConnectionLimit {
    permits: Arc<Semaphore>,
    exhaustion: Arc<Notify>,
}

impl ConnectionLimit {
    fn from_descriptor_limit() -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let permit_count =
            (descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT) / DESCRIPTOR_LIMIT_DIVISOR).max(1);
        let permits = Semaphore::new(permit_count.min(Semaphore::MAX_PERMITS as u64) as usize);
        Self { permits: Arc::new(permits), exhaustion: Arc::default() }
    }

    /// Waits for room, and meanwhile asks the open connections to close.
    async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        loop {
            if self.permits.available_permits() == 0 {
                self.exhaustion.notify_waiters();
            }
            if let Ok(permit) = timeout(ACCEPT_RETRY_DELAY, self.permits.clone().acquire_owned()).await {
                return permit.expect("the semaphore is never closed");
            }
        }
    }
}

/// The share of one connection in a [`ConnectionLimit`].
struct ConnectionSlot {
    permit: OwnedSemaphorePermit,
    exhaustion: Arc<Notify>,
    start_time: Instant,
}

impl ConnectionSlot {
    async fn wait_until_needed(&self) {
        sleep_until(self.start_time + MIN_CONNECTION_AGE).await;
        self.exhaustion.notified().await;
    }

    /// Runs one step of the handshake, unless it takes longer than `max_duration` or the slot is needed.
    async fn run_step<T>(
        &self,
        max_duration: Duration,
        step: impl Future<Output = std::io::Result<T>>,
    ) -> Result<T, ConnectionError> {
        tokio::select! {
            biased;
            outcome = timeout(max_duration, step) => Ok(outcome??),
            () = self.wait_until_needed() => Err("the node has too many connections".into()),
        }
    }
}

/// Serves `router` until `environment` shuts down.
pub(crate) async fn accept_connections(
    environment: Environment,
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    postgres: Option<Arc<PostgresServer>>,
) {
    let limit = ConnectionLimit::from_descriptor_limit();
    loop {
        let permit = limit.acquire_permit().await;
        match listener.accept().await {
            Ok((stream, remote_address)) => {
                let exhaustion = limit.exhaustion.clone();
                let slot = ConnectionSlot { permit, exhaustion, start_time: Instant::now() };
                let connection = negotiate_connection(
                    stream,
                    remote_address,
                    slot,
                    acceptor.clone(),
                    router.clone(),
                    postgres.clone(),
                );
                environment.spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%remote_address, %error, "connection ended with an error");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// A node with TLS also reads plain requests, to answer health checks and to tell other clients that it needs TLS.
async fn negotiate_connection(
    stream: TcpStream,
    remote_address: SocketAddr,
    slot: ConnectionSlot,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    postgres: Option<Arc<PostgresServer>>,
) -> Result<(), ConnectionError> {
    stream.set_nodelay(true)?;
    let mut first_bytes = [0; HTTP2_PREFACE_START.len()];
    slot.run_step(HEADER_TIMEOUT, stream.peek(&mut first_bytes)).await?;
    if first_bytes[0] == userseq_postgres::FIRST_BYTE {
        let postgres = postgres.ok_or("the node has not started")?;
        // It takes a second descriptor.
        let _second_permit = slot.permit.semaphore().clone().try_acquire_owned()?;
        return Ok(postgres.serve_connection(stream, slot.wait_until_needed()).await?);
    }
    // Without a secret, nothing but their protocol tells the other nodes from clients.
    let is_plain_node = acceptor.is_none() && first_bytes == HTTP2_PREFACE_START;
    let Some(acceptor) = acceptor.filter(|_| first_bytes[0] == TLS_HANDSHAKE_RECORD) else {
        let connection = ConnectionInfo { remote_address, protection: Protection::Plain };
        return serve_connection(stream, connection, (!is_plain_node).then_some(slot), router).await;
    };
    let stream = slot.run_step(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await?;
    let (protection, slot) = match stream.get_ref().1.peer_certificates() {
        Some(_) => {
            drop(slot);
            (Protection::NodeCertificate, None)
        }
        None => (Protection::Encrypted, Some(slot)),
    };
    serve_connection(stream, ConnectionInfo { remote_address, protection }, slot, router).await
}

/// The connection of another node has no `slot`, and is never closed for a new one.
async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: ConnectionInfo,
    slot: Option<ConnectionSlot>,
    router: Router,
) -> Result<(), ConnectionError> {
    let (stream_window_size, connection_window_size) =
        if slot.is_some() { CLIENT_WINDOW_SIZES } else { NODE_WINDOW_SIZES };
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .initial_stream_window_size(stream_window_size)
        .initial_connection_window_size(connection_window_size)
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
        // Cancelled queries and hedged requests reset their streams, possibly many at once.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize);
    let service = TowerToHyperService::new(Extension(connection).layer(router));
    let mut serving = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if let Some(slot) = &slot {
        tokio::select! {
            outcome = &mut serving => return outcome,
            () = slot.wait_until_needed() => serving.as_mut().graceful_shutdown(),
        }
    }
    serving.await
}
