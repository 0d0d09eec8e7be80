//! One HTTP/2 connection to a peer, which carries unary gRPC calls.
//!
//! It queues the headers and the message of a call together, so that a small request is one write and one packet. The
//! client of `tonic` takes three, and a virtual network charges by the packet (`journal/node-overhead.md`).

use std::convert::Infallible;
use std::error::Error;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use bytes::buf::Chain;
use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use h2::client::SendRequest;
use h2::{Ping, PingPong, Reason, RecvStream, SendStream};
use http::header::{CONTENT_TYPE, TE};
use http::uri::{Authority, Scheme};
use http::{HeaderValue, StatusCode, Uri};
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tonic::{Code, Status};
use tower::ServiceExt;

use super::{MAX_MESSAGE_SIZE, PATH_PREFIX};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection whose peer lost power is closed after an unanswered ping. It is pinged once calls have received nothing for
/// this long.
const PING_INTERVAL: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// Keeps the path of an idle connection open through address translators and on-demand tunnels.
const TCP_KEEPALIVE_TIME: Duration = Duration::from_secs(20);
const STREAM_WINDOW_SIZE: u32 = 4 << 20;
const CONNECTION_WINDOW_SIZE: u32 = 32 << 20;
/// A message follows a flag for compression and its big-endian length.
const MESSAGE_HEADER_SIZE: usize = 5;

pub(super) type CallError = Box<dyn Error + Send + Sync>;
/// A message header and its message.
type Body = Chain<Bytes, Bytes>;

/// How a node authenticates its peers and itself.
#[derive(Clone)]
pub struct PeerTls {
    /// It must offer the protocol `h2`.
    pub connector: TlsConnector,
    /// The name in every peer's certificate.
    pub server_name: ServerName<'static>,
}

/// It closes once it is dropped and its calls have ended, and is never opened again.
pub(super) struct Connection {
    scheme: Scheme,
    authority: Authority,
    sender: Shared<BoxFuture<'static, Result<SendRequest<Body>, String>>>,
    liveness: Arc<Liveness>,
}

/// What the calls share with the task that drives their connection.
#[derive(Default)]
struct Liveness {
    /// When a call first waited after the last data from the peer.
    silence_start_time: Mutex<Option<Instant>>,
    ping_request: Notify,
    /// Why the connection has ended, or could not be opened.
    failure: SetOnce<String>,
}

impl Connection {
    pub fn open(address: &str, tls: Option<PeerTls>) -> Result<Self, CallError> {
        let (authority, liveness) = (Authority::try_from(address)?, Arc::<Liveness>::default());
        let scheme = if tls.is_some() { Scheme::HTTPS } else { Scheme::HTTP };
        let uri = Uri::builder().scheme(Scheme::HTTP).authority(authority.clone()).path_and_query("/").build()?;
        Ok(Self::start(scheme, authority, liveness.clone(), connect(uri, tls, liveness)))
    }

    /// Runs `handshake` in the background, so that a call with a short timeout does not abort a slow one.
    fn start(
        scheme: Scheme,
        authority: Authority,
        liveness: Arc<Liveness>,
        handshake: impl Future<Output = Result<SendRequest<Body>, CallError>> + Send + 'static,
    ) -> Self {
        let task_liveness = liveness.clone();
        let task = tokio::spawn(async move {
            let outcome = timeout(PING_INTERVAL + PING_TIMEOUT, handshake).await;
            let outcome = outcome.unwrap_or_else(|_| Err("the handshake timed out".into()));
            outcome.map_err(|error| task_liveness.record_failure(describe_root_cause(&*error)))
        });
        let sender = task.map(|outcome| outcome.unwrap_or_else(|error| Err(error.to_string()))).boxed().shared();
        Self { scheme, authority, sender, liveness }
    }

    pub fn has_failed(&self) -> bool {
        self.liveness.failure.initialized()
    }

    /// Returns the response to `message`. Dropping the future resets its stream.
    pub async fn call(&self, service: &str, message: Bytes) -> Result<Bytes, CallError> {
        let sender = self.sender.clone().await?;
        tokio::select! {
            biased;
            outcome = self.exchange_messages(sender, service, message) => {
                outcome.map_err(|error| self.liveness.failure.get().map_or(error, |failure| failure.as_str().into()))
            }
            never = self.liveness.request_pings() => match never {},
        }
    }

    async fn exchange_messages(
        &self,
        mut sender: SendRequest<Body>,
        service: &str,
        message: Bytes,
    ) -> Result<Bytes, CallError> {
        if message.len() > MAX_MESSAGE_SIZE {
            return Err(format!("the request has {} bytes, more than {MAX_MESSAGE_SIZE}", message.len()).into());
        }
        let uri = Uri::builder().scheme(self.scheme.clone()).authority(self.authority.clone());
        let request = http::Request::post(uri.path_and_query(format!("{PATH_PREFIX}{service}")).build()?)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/grpc"))
            .header(TE, HeaderValue::from_static("trailers"))
            .body(())?;
        let mut header = [0; MESSAGE_HEADER_SIZE];
        header[1..].copy_from_slice(&(message.len() as u32).to_be_bytes());
        let body = Bytes::copy_from_slice(&header).chain(message);
        // It fails here if the peer is closing the connection, or if the stream ids are exhausted.
        let (response, mut stream) = sender
            .send_request(request, false)
            .inspect_err(|error| _ = self.liveness.record_failure(describe_root_cause(error)))?;
        stream.send_data(body, true)?;
        let mut reset_guard = ResetGuard(Some(stream));
        let (head, mut stream) = response.await?.into_parts();
        reset_guard.0 = None;

        let body = self.read_body(&mut stream).await?;
        if head.status != StatusCode::OK {
            return Err(format!("HTTP status {}: {}", head.status, String::from_utf8_lossy(&body)).into());
        }
        let trailers = poll_fn(|context| stream.poll_trailers(context)).await?.unwrap_or(head.headers);
        match Status::from_header_map(&trailers) {
            Some(status) if status.code() != Code::Ok => Err(status.into()),
            Some(_) if parse_body_size(&body) == Some(body.len()) => Ok(body.slice(MESSAGE_HEADER_SIZE..)),
            _ => Err(format!("the response of {} bytes is not one gRPC message", body.len()).into()),
        }
    }

    async fn read_body(&self, stream: &mut RecvStream) -> Result<Bytes, CallError> {
        let mut body = BytesMut::new();
        while let Some(chunk) = stream.data().await.transpose()? {
            self.liveness.record_data();
            stream.flow_control().release_capacity(chunk.len())?;
            if body.len() + chunk.len() > MESSAGE_HEADER_SIZE + MAX_MESSAGE_SIZE {
                return Err(format!("the response has more than {MAX_MESSAGE_SIZE} bytes").into());
            }
            if body.is_empty() {
                body.reserve(parse_body_size(&chunk).unwrap_or(0));
            }
            body.extend_from_slice(&chunk);
        }
        Ok(body.freeze())
    }
}

/// Resets the stream of an abandoned call, which frees the part of the request that is still queued.
struct ResetGuard(Option<SendStream<Body>>);

impl Drop for ResetGuard {
    fn drop(&mut self) {
        if let Some(stream) = &mut self.0 {
            stream.send_reset(Reason::CANCEL);
        }
    }
}

/// Returns the size of the body that starts with `prefix`, if that has a valid message header.
fn parse_body_size(prefix: &[u8]) -> Option<usize> {
    let [0, length @ ..] = *prefix.first_chunk::<MESSAGE_HEADER_SIZE>()? else { return None };
    let message_size = u32::from_be_bytes(length) as usize;
    (message_size <= MAX_MESSAGE_SIZE).then_some(MESSAGE_HEADER_SIZE + message_size)
}

impl Liveness {
    fn record_data(&self) {
        *self.silence_start_time.lock() = None;
    }

    /// Returns `failure`. Only the first one is kept.
    fn record_failure(&self, failure: String) -> String {
        let _ = self.failure.set(failure.clone());
        failure
    }

    /// Runs beside each call. Silence adds up over calls that are abandoned, and an idle connection needs no timer.
    async fn request_pings(&self) -> Infallible {
        loop {
            let start_time = *self.silence_start_time.lock().get_or_insert_with(Instant::now);
            sleep_until(start_time + PING_INTERVAL).await;
            if *self.silence_start_time.lock() == Some(start_time) {
                self.ping_request.notify_one();
                sleep(PING_INTERVAL).await;
            }
        }
    }

    /// Sends the requested pings until one is not answered, and returns the failure.
    async fn send_pings(&self, mut ping_pong: PingPong) -> String {
        loop {
            self.ping_request.notified().await;
            match timeout(PING_TIMEOUT, ping_pong.ping(Ping::opaque())).await {
                Ok(Ok(_)) => self.record_data(),
                Ok(Err(error)) => return describe_root_cause(&error),
                Err(_) => return format!("no answer to a ping within {PING_TIMEOUT:?}"),
            }
        }
    }
}

async fn connect(uri: Uri, tls: Option<PeerTls>, liveness: Arc<Liveness>) -> Result<SendRequest<Body>, CallError> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_keepalive(Some(TCP_KEEPALIVE_TIME));
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let stream = connector.oneshot(uri).await?.into_inner();
    match tls {
        Some(tls) => start_http2(tls.connector.connect(tls.server_name, stream).await?, liveness).await,
        None => start_http2(stream, liveness).await,
    }
}

async fn start_http2(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    liveness: Arc<Liveness>,
) -> Result<SendRequest<Body>, CallError> {
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(STREAM_WINDOW_SIZE).initial_connection_window_size(CONNECTION_WINDOW_SIZE);
    let (sender, mut connection) = builder.enable_push(false).handshake(stream).await?;
    let ping_pong = connection.ping_pong().expect("this is the first call");
    tokio::spawn(async move {
        let failure = tokio::select! {
            biased;
            outcome = &mut connection => {
                outcome.map_or_else(|error| describe_root_cause(&error), |()| "the connection was closed".to_owned())
            }
            failure = liveness.send_pings(ping_pong) => failure,
        };
        // Dropping `connection` then fails the calls.
        liveness.record_failure(failure);
    });
    Ok(sender)
}

pub(super) fn describe_root_cause(mut error: &dyn Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use http::HeaderMap;
    use tokio::io::DuplexStream;
    use tokio_util::io::InspectWriter;

    use super::*;

    const MESSAGE: Bytes = Bytes::from_static(&[7; 100]);

    /// Returns a connection, the peer's end of it, and the number of its writes.
    fn open_in_memory() -> (Connection, DuplexStream, Arc<AtomicUsize>) {
        let ((stream, peer_stream), write_count) = (tokio::io::duplex(1 << 20), Arc::<AtomicUsize>::default());
        let (counter, liveness) = (write_count.clone(), Arc::<Liveness>::default());
        let stream = InspectWriter::new(stream, move |_| _ = counter.fetch_add(1, Ordering::Relaxed));
        let handshake = start_http2(stream, liveness.clone());
        (Connection::start(Scheme::HTTP, Authority::from_static("peer"), liveness, handshake), peer_stream, write_count)
    }

    /// Answers each request after `delay` with the first `body_size` bytes of its body.
    async fn serve_echoes(stream: DuplexStream, delay: Duration, body_size: usize) {
        let mut server = h2::server::handshake(stream).await.unwrap();
        while let Some(Ok((request, mut responder))) = server.accept().await {
            tokio::spawn(async move {
                let body = request.into_body().data().await.unwrap().unwrap();
                sleep(delay).await;
                let (mut stream, mut trailers) =
                    (responder.send_response(http::Response::new(()), false).unwrap(), HeaderMap::new());
                stream.send_data(body.slice(..body_size.min(body.len())), false).unwrap();
                Status::ok("").add_header(&mut trailers).unwrap();
                stream.send_trailers(trailers).unwrap();
            });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_call_takes_one_write_even_after_an_idle_period() {
        let (connection, peer_stream, write_count) = open_in_memory();
        tokio::spawn(serve_echoes(peer_stream, Duration::ZERO, usize::MAX));
        let mut write_counts = Vec::new();
        for _ in 0..4 {
            assert_eq!(connection.call("echo", MESSAGE).await.unwrap(), MESSAGE);
            sleep(10 * PING_INTERVAL).await;
            write_counts.push(write_count.swap(0, Ordering::Relaxed));
        }
        assert_eq!(write_counts[1..], [1, 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_call_is_awaited_while_the_peer_answers_pings() {
        let (connection, peer_stream, _) = open_in_memory();
        tokio::spawn(serve_echoes(peer_stream, 10 * PING_TIMEOUT, usize::MAX));
        assert_eq!(connection.call("echo", MESSAGE).await.unwrap(), MESSAGE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_peer_fails_the_connection_whether_or_not_calls_are_abandoned() {
        for call_timeout in [PING_INTERVAL / 10, 10 * PING_TIMEOUT] {
            let ((connection, _peer_stream, _), start_time) = (open_in_memory(), Instant::now());
            while !connection.has_failed() && start_time.elapsed() < 10 * PING_TIMEOUT {
                assert!(!matches!(timeout(call_timeout, connection.call("echo", MESSAGE)).await, Ok(Ok(_))));
            }
            assert_eq!(start_time.elapsed().as_secs(), (PING_INTERVAL + PING_TIMEOUT).as_secs());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_truncated_response_fails_its_call() {
        let (connection, peer_stream, _) = open_in_memory();
        tokio::spawn(serve_echoes(peer_stream, Duration::ZERO, 50));
        let error = connection.call("echo", MESSAGE).await.unwrap_err();
        assert_eq!(error.to_string(), "the response of 50 bytes is not one gRPC message");
    }

    #[tokio::test(start_paused = true)]
    async fn a_dropped_connection_closes() {
        let (connection, peer_stream, _) = open_in_memory();
        let server = tokio::spawn(serve_echoes(peer_stream, Duration::ZERO, usize::MAX));
        connection.call("echo", MESSAGE).await.unwrap();
        drop(connection);
        timeout(PING_TIMEOUT, server).await.unwrap().unwrap();
    }
}
