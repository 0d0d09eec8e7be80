//! Serves SQL over the PostgreSQL protocol, simple and extended.
//!
//! Invariant: the token is checked again for every statement, so that its expiry or revocation ends an open session's access.

mod authentication;
mod connection;
mod encoding;
mod errors;
mod extended;
mod parameters;
mod simple;

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use pgwire::api::ConnectionManager;
use tokio_rustls::TlsAcceptor;
use userseq_service::Authenticator;
use userseq_sql::{Session, SqlService};

/// The first byte of a connection: the high byte of a short length. No HTTP request or TLS record starts with it.
pub const FIRST_BYTE: u8 = 0;

/// What the connections of one node share.
pub struct PostgresServer {
    sql: Arc<SqlService>,
    authenticator: Arc<Authenticator>,
    /// With it, a client needs TLS and a token.
    acceptor: Option<TlsAcceptor>,
    cancellations: Arc<ConnectionManager>,
}

struct Connection {
    server: Arc<PostgresServer>,
    remote_address: IpAddr,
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
        Arc::new(Self { sql, authenticator, acceptor, cancellations: ConnectionManager::new().into() })
    }
}
