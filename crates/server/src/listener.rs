//! Accepts connections on the node's one port: HTTP/1.1 and HTTP/2, with or without TLS.

use std::net::SocketAddr;
use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tower::Layer;
use userseq_runtime::Environment;

type ConnectionError = Box<dyn std::error::Error + Send + Sync>;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Also how long an idle HTTP/1.1 connection stays open. It exceeds the 90 s after which clients close theirs.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const PING_INTERVAL: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const STREAM_WINDOW_SIZE: u32 = 4 << 20;
const CONNECTION_WINDOW_SIZE: u32 = 32 << 20;
/// All calls from one peer share a connection, and long ones must not keep short ones waiting for a stream.
const MAX_CONCURRENT_STREAMS: u32 = 16_384;
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE_RECORD: u8 = 0x16;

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

/// Serves `router` until `environment` shuts down.
pub(crate) async fn accept_connections(
    environment: Environment,
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
    router: Router,
) {
    loop {
        match listener.accept().await {
            Ok((stream, remote_address)) => {
                let connection = negotiate_connection(stream, remote_address, acceptor.clone(), router.clone());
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
    acceptor: Option<TlsAcceptor>,
    router: Router,
) -> Result<(), ConnectionError> {
    stream.set_nodelay(true)?;
    let mut first_byte = [0];
    tokio::time::timeout(HEADER_TIMEOUT, stream.peek(&mut first_byte)).await??;
    let Some(acceptor) = acceptor.filter(|_| first_byte == [TLS_HANDSHAKE_RECORD]) else {
        return serve_connection(stream, ConnectionInfo { remote_address, protection: Protection::Plain }, router)
            .await;
    };
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    let protection = match stream.get_ref().1.peer_certificates() {
        Some(_) => Protection::NodeCertificate,
        None => Protection::Encrypted,
    };
    serve_connection(stream, ConnectionInfo { remote_address, protection }, router).await
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: ConnectionInfo,
    router: Router,
) -> Result<(), ConnectionError> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .initial_stream_window_size(STREAM_WINDOW_SIZE)
        .initial_connection_window_size(CONNECTION_WINDOW_SIZE)
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
        // Cancelled queries and hedged requests reset their streams, possibly many at once.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize);
    let service = TowerToHyperService::new(Extension(connection).layer(router));
    builder.serve_connection(TokioIo::new(stream), service).await
}
