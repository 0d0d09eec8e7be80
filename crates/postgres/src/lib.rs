//! Serves SQL over the PostgreSQL protocol, simple and extended.
//!
//! Invariant: the token is checked again for every statement, so that its expiry or revocation ends an open session's access.

mod authentication;
mod connection;
mod cursors;
mod encoding;
mod errors;
mod extended;
mod messages;
mod parameters;
mod simple;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use futures::Sink;
use pgwire::api::{ClientInfo, ConnectionManager};
use pgwire::messages::PgWireBackendMessage;
use tokio_rustls::TlsAcceptor;
use userseq_engine::Evictor;
use userseq_service::Authenticator;
use userseq_sql::{Session, SqlService};

use crate::cursors::Cursors;

/// The first byte of a connection: the high byte of a short length. No HTTP request or TLS record starts with it.
pub const FIRST_BYTE: u8 = 0;

/// What the connections of one node share.
pub struct PostgresServer {
    sql: Arc<SqlService>,
    authenticator: Arc<Authenticator>,
    /// With it, a client needs TLS and a token.
    acceptor: Option<TlsAcceptor>,
    cancellations: Arc<ConnectionManager>,
    cursors: Arc<Cursors>,
    _cursor_evictor: Arc<Evictor>,
}

/// The socket of a connection.
trait Client: ClientInfo + Sink<PgWireBackendMessage, Error = io::Error> + Unpin + Send {}

impl<C: ClientInfo + Sink<PgWireBackendMessage, Error = io::Error> + Unpin + Send> Client for C {}

struct Connection {
    server: Arc<PostgresServer>,
    remote_address: SocketAddr,
    session: Session,
    token: OnceLock<String>,
}

impl PostgresServer {
    /// Creates the server of a node, with the certificate of its `http_acceptor`.
    pub fn new(
        sql: Arc<SqlService>,
        authenticator: Arc<Authenticator>,
        http_acceptor: Option<&TlsAcceptor>,
    ) -> Arc<Self> {
        let acceptor = http_acceptor.map(|acceptor| {
            let mut config = acceptor.config().clone();
            Arc::make_mut(&mut config).alpn_protocols = vec![b"postgresql".to_vec()];
            TlsAcceptor::from(config)
        });
        let (cursors, max_idle_bytes) = (Arc::<Cursors>::default(), sql.max_idle_result_bytes());
        let evicted_cursors = cursors.clone();
        let evictor = sql.query_memory_pool().register_evictor(move || evicted_cursors.evict_cursor(max_idle_bytes));
        Arc::new(Self {
            sql,
            authenticator,
            acceptor,
            cancellations: ConnectionManager::new().into(),
            cursors,
            _cursor_evictor: evictor,
        })
    }
}
