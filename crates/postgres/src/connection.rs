//! Reads and answers the messages of one connection.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use pgwire::api::cancel::DefaultCancelHandler;
use pgwire::api::{ClientInfo, NoopHandler, PgWireConnectionState};
use pgwire::error::{ErrorInfo, PgWireError};
use pgwire::messages::PgWireFrontendMessage;
use pgwire::tokio::server::{negotiate_tls, process_error, process_message};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use userseq_model::catch_panic;

use crate::extended::ExtendedHandler;
use crate::{Connection, PostgresServer};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);
/// The protocol library would buffer a gigabyte.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The last message, such as a request to cancel, may come with the end of the stream.
const CLOSE_GRACE_PERIOD: Duration = Duration::from_secs(1);

impl PostgresServer {
    /// Serves a client until it disconnects, which cancels its running statement. The connection is also closed if
    /// `eviction` completes while it waits for a message.
    pub async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        eviction: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let stream = stream.into_std()?;
        let (watched_stream, stream) = (TcpStream::from_std(stream.try_clone()?)?, TcpStream::from_std(stream)?);
        tokio::select! {
            biased;
            outcome = self.answer_messages(stream, eviction) => outcome,
            outcome = wait_until_closed(&watched_stream) => outcome,
        }
    }

    async fn answer_messages(self: Arc<Self>, stream: TcpStream, eviction: impl Future<Output = ()>) -> io::Result<()> {
        let (startup_deadline, mut eviction) = (Instant::now() + STARTUP_TIMEOUT, pin!(eviction));
        let remote_address = stream.peer_addr()?.ip();
        let Some(mut socket) = timeout_at(startup_deadline, negotiate_tls(stream, self.acceptor.clone())).await??
        else {
            return Ok(());
        };
        let cancel_handler = Arc::new(DefaultCancelHandler::new(self.cancellations.clone()));
        let connection = Arc::new(Connection {
            session: self.sql.open_session(),
            server: self,
            remote_address,
            token: OnceLock::new(),
        });
        let (extended_handler, copy_handler) = (Arc::new(ExtendedHandler(connection.clone())), Arc::new(NoopHandler));
        loop {
            use PgWireConnectionState::{AuthenticationInProgress, AwaitingStartup};
            let is_starting = matches!(socket.state(), AwaitingStartup | AuthenticationInProgress);
            let read_message = poll_fn(|context| match catch_panic(|| socket.poll_next_unpin(context)) {
                Err(_) => Poll::Ready(Err("a message is malformed".to_owned())),
                Ok(Poll::Pending) if socket.read_buffer().len() > MAX_MESSAGE_BYTES => {
                    Poll::Ready(Err(format!("a message has over {MAX_MESSAGE_BYTES} bytes")))
                }
                Ok(poll) => poll.map(|message| message.transpose().map_err(|error| error.to_string())),
            });
            let message = tokio::select! {
                biased;
                message = read_message => message,
                () = sleep_until(startup_deadline), if is_starting => Err(format!("the startup took over {STARTUP_TIMEOUT:?}")),
                () = &mut eviction => Err("the node has too many connections".to_owned()),
            };
            let message = match message {
                Ok(None | Some(PgWireFrontendMessage::Terminate(_))) => return Ok(()),
                Ok(Some(message)) => message,
                Err(reason) => {
                    let error = ErrorInfo::new("FATAL".to_owned(), "08000".to_owned(), reason);
                    return process_error(&mut socket, PgWireError::UserError(error.into()), true).await;
                }
            };
            let (is_extended, connection) = (message.is_extended_query(), connection.clone());
            let (extended, copy, cancel) = (extended_handler.clone(), copy_handler.clone(), cancel_handler.clone());
            if let Err(error) =
                process_message(message, &mut socket, connection.clone(), connection, extended, copy, cancel).await
            {
                process_error(&mut socket, error, is_extended || is_starting).await?;
                if is_starting {
                    return Ok(());
                }
            }
        }
    }
}

/// Reads nothing. The protocol library does not look at the socket while a statement runs.
async fn wait_until_closed(stream: &TcpStream) -> io::Result<()> {
    while !stream.ready(Interest::READABLE).await?.is_read_closed() {
        let _ = stream.try_io::<()>(Interest::READABLE, || Err(io::ErrorKind::WouldBlock.into()));
    }
    sleep(CLOSE_GRACE_PERIOD).await;
    Ok(())
}
