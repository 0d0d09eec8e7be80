//! Reads and answers the messages of one connection.

use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::SinkExt;
use pgwire::api::cancel::DefaultCancelHandler;
use pgwire::api::query::send_ready_for_query;
use pgwire::api::{ClientInfo, ConnectionHandle, NoopHandler, PgWireConnectionState};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::extendedquery::{CloseComplete, TARGET_TYPE_BYTE_PORTAL, TARGET_TYPE_BYTE_STATEMENT};
use pgwire::messages::response::TransactionStatus;
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use pgwire::tokio::server::{negotiate_tls, process_error, process_message};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::extended::NamedObjects;
use crate::messages::{Message, read_message};
use crate::{Client, Connection, PostgresServer};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);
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
        let remote_address = stream.peer_addr()?;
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
        let mut objects = NamedObjects::default();
        loop {
            use PgWireConnectionState::{AuthenticationInProgress, AwaitingStartup, AwaitingSync};
            let is_starting = matches!(socket.state(), AwaitingStartup | AuthenticationInProgress);
            let message = tokio::select! {
                biased;
                message = read_message(&mut socket) => message,
                () = sleep_until(startup_deadline), if is_starting => Err(format!("the startup took over {STARTUP_TIMEOUT:?}")),
                () = &mut eviction => Err("the node has too many connections".to_owned()),
            };
            let Message { content: message, encoding_error } = match message {
                Ok(None | Some(Message { content: PgWireFrontendMessage::Terminate(_), .. })) => return Ok(()),
                Ok(Some(message)) => message,
                Err(reason) => {
                    let error = ErrorInfo::new("FATAL".to_owned(), "08000".to_owned(), reason);
                    return process_error(&mut socket, PgWireError::UserError(error.into()), true).await;
                }
            };
            let is_extended = message.is_extended_query();
            let outcome = if is_starting {
                let [simple, extended, copy] = [(); 3].map(|()| Arc::new(NoopHandler));
                process_message(
                    message,
                    &mut socket,
                    connection.clone(),
                    simple,
                    extended,
                    copy,
                    cancel_handler.clone(),
                )
                .await
            } else if let Some(error) = encoding_error.filter(|_| !matches!(socket.state(), AwaitingSync)) {
                Err(error)
            } else {
                // The future of every connection, also over HTTP, would otherwise have its size.
                Box::pin(connection.answer_message(&mut socket, &mut objects, message)).await
            };
            if let Err(error) = outcome {
                connection.audit_refusal(&error);
                process_error(&mut socket, error, is_extended || is_starting).await?;
                if is_starting {
                    return Ok(());
                }
            }
        }
    }
}

impl Connection {
    /// The handlers of the protocol library would keep statements, portals and encoded rows without a bound.
    async fn answer_message(
        &self,
        client: &mut impl Client,
        objects: &mut NamedObjects,
        message: PgWireFrontendMessage,
    ) -> PgWireResult<()> {
        use PgWireFrontendMessage::{Bind, Close, Describe, Execute, Flush, Parse, Query, Sync};
        let cancellation = client.session_extensions().get::<Arc<ConnectionHandle>>().expect("the startup has ended");
        match message {
            Sync(_) => finish_exchange(client, objects).await,
            _ if matches!(client.state(), PgWireConnectionState::AwaitingSync) => Ok(()),
            Query(query) => {
                run_cancellable(&cancellation, self.answer_query(client, objects, &query.query)).await?;
                finish_exchange(client, objects).await
            }
            Parse(message) => run_cancellable(&cancellation, self.prepare_statement(client, objects, message)).await,
            Bind(message) => self.create_portal(client, objects, message).await,
            Describe(message) => match (message.target_type, &message.name.unwrap_or_default()) {
                (TARGET_TYPE_BYTE_STATEMENT, name) => {
                    run_cancellable(&cancellation, self.describe_statement(client, objects, name)).await
                }
                (TARGET_TYPE_BYTE_PORTAL, name) => {
                    run_cancellable(&cancellation, self.describe_portal(client, objects, name)).await
                }
                (target_type, _) => Err(PgWireError::InvalidTargetType(target_type)),
            },
            Execute(message) => run_cancellable(&cancellation, self.execute_portal(client, objects, message)).await,
            Close(message) => {
                match (message.target_type, &message.name.unwrap_or_default()) {
                    (TARGET_TYPE_BYTE_STATEMENT, name) => objects.drop_statements(Some(name)),
                    (TARGET_TYPE_BYTE_PORTAL, name) => objects.close_portals(Some(name)),
                    (target_type, _) => return Err(PgWireError::InvalidTargetType(target_type)),
                }
                Ok(client.feed(PgWireBackendMessage::CloseComplete(CloseComplete::new())).await?)
            }
            Flush(_) => Ok(client.flush().await?),
            _ => Ok(()),
        }
    }
}

async fn run_cancellable(
    cancellation: &ConnectionHandle,
    work: impl Future<Output = PgWireResult<()>>,
) -> PgWireResult<()> {
    let cancel_request = cancellation.start_query().await;
    tokio::select! {
        biased;
        outcome = work => outcome,
        _ = cancel_request => Err(PgWireError::QueryCanceled),
    }
}

/// Ends the implicit transaction, if any, and asks for the next query.
async fn finish_exchange(client: &mut impl Client, objects: &mut NamedObjects) -> PgWireResult<()> {
    let status = client.transaction_status();
    if status == TransactionStatus::Idle {
        objects.close_portals(None);
    }
    client.set_state(PgWireConnectionState::ReadyForQuery);
    send_ready_for_query(client, status).await
}

/// Reads nothing. The protocol library does not look at the socket while a statement runs.
async fn wait_until_closed(stream: &TcpStream) -> io::Result<()> {
    while !stream.ready(Interest::READABLE).await?.is_read_closed() {
        let _ = stream.try_io::<()>(Interest::READABLE, || Err(io::ErrorKind::WouldBlock.into()));
    }
    sleep(CLOSE_GRACE_PERIOD).await;
    Ok(())
}
