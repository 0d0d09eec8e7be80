//! Assembles a node from its configuration: listener, TLS, disk, cluster node and routes.
//!
//! Invariant: without a cluster secret a node neither listens on nor joins anything but loopback.

use std::io;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use userseq_catalog::{Catalog, CatalogConfig};
use userseq_cluster::Node;
use userseq_postgres::PostgresServer;
use userseq_runtime::grpc::GrpcTransport;
use userseq_runtime::{Environment, Rpc};
use userseq_service::Services;
use userseq_sql::{FragmentLoader, SqlService};
use userseq_storage::{Disk, DiskCounters, LocalDisk};

use crate::NodeConfig;
use crate::http::{Api, NodeAccess, create_read_only_router, create_router, run_schedules};
use crate::hung_disk::wait_until_disk_hangs;
use crate::listener::accept_connections;
use crate::memory::start_column_cache;
use crate::objects::ObjectReader;
use crate::outputs::OutputWriter;
use crate::resumption::{is_writable, wait_until_restart_is_due, wait_until_writable};
use crate::security::{ClusterSecret, NodeTls, SecurityError};
use crate::spool::DiskSpool;
use crate::volatile_disk::open_volatile_disk;

/// Holds the connections of a burst of dashboard queries.
const LISTEN_BACKLOG: u32 = 4096;
/// A compaction cannot be interrupted and may take minutes, so a process does not wait for it.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// The reason that a node did not start.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// An address is not `HOST:PORT`, does not resolve or cannot be bound.
    #[error("cannot use {option} {address:?}")]
    Address {
        /// The command-line option that gave the address.
        option: &'static str,
        /// The address.
        address: String,
        /// The cause.
        source: io::Error,
    },
    /// An address is reachable from other machines, and there is no secret.
    #[error(
        "{option} {address:?} is not a loopback address, so the node requires --secret-file; \
         create one with `userseq secret create FILE` and copy it to every node"
    )]
    MissingSecret {
        /// The command-line option that gave the address.
        option: &'static str,
        /// The address.
        address: String,
    },
    /// The secret is unusable.
    #[error(transparent)]
    Security(#[from] SecurityError),
    /// The allowed locations cannot be opened.
    #[error("cannot use --allow-location or --allow-output")]
    Location(#[from] userseq_s3::S3Error),
    /// The data directory cannot be opened.
    #[error("cannot open data directory {}", path.display())]
    DataDirectory {
        /// The directory.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The node's files are unusable.
    #[error(transparent)]
    Node(#[from] userseq_model::Error),
}

/// Why [`run_node`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeExit {
    /// The shutdown was requested.
    Stopped,
    /// A disk failure took the node out of service, and the disk works again.
    RestartIsDue,
}

/// Runs the node of this process until `shutdown` completes, or until it should restart after a disk failure, which
/// is after `restart_delay` unless space is freed sooner. The process should then exit or replace itself: whatever was
/// acknowledged is durable, and background jobs may still be running.
pub async fn run_node(
    config: NodeConfig,
    restart_delay: Duration,
    shutdown: impl Future<Output = ()>,
) -> Result<NodeExit, ServerError> {
    raise_open_file_limit();
    let (server, node, disk, counters) = Server::start_node(config).await?;
    let wait_for_restart = async {
        match &node {
            Some(node) => wait_until_restart_is_due(node, &disk, &counters, restart_delay).await,
            None => wait_until_writable(&disk).await,
        }
        tracing::warn!("the disk accepts writes again, so the node restarts");
    };
    let exit = tokio::select! {
        () = shutdown => NodeExit::Stopped,
        () = wait_for_restart => NodeExit::RestartIsDue,
    };
    let _ = tokio::time::timeout(STOP_TIMEOUT, server.stop()).await;
    Ok(exit)
}

/// The usual soft limit of 1,024 descriptors is less than the connections of one busy node.
fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, ?limit, "cannot raise the limit on open files");
    }
}

/// A running node. Dropping it stops the node.
pub struct Server {
    environment: Environment,
    address: String,
}

impl Server {
    /// Starts to serve. The node joins its cluster in the background.
    pub async fn start(config: NodeConfig) -> Result<Self, ServerError> {
        Ok(Self::start_node(config).await?.0)
    }

    /// Returns no node if a voter cannot start because its disk accepts no writes. It then serves only its Raft log.
    async fn start_node(
        config: NodeConfig,
    ) -> Result<(Self, Option<Node>, Arc<dyn Disk>, Arc<DiskCounters>), ServerError> {
        let secret = config.secret_file.as_deref().map(ClusterSecret::read_file).transpose()?;
        if secret.is_none() {
            require_loopback(&config).await?;
        }
        let objects = ObjectReader::new(&config.allowed_locations, config.data_directory.clone())?;
        let outputs = OutputWriter::new(&config.allowed_outputs)?;
        let listen_address = resolve_address("--listen", &config.listen).await?;
        let (listener, bound_port) = bind_listener(listen_address).map_err(with_address("--listen", &config.listen))?;
        let (host, port) =
            split_advertised_address(&config.advertise).map_err(with_address("--advertise", &config.advertise))?;
        let address = format!("{host}:{}", if port == 0 { bound_port } else { port });
        let host = host.trim_matches(['[', ']']);
        let tls = secret.as_ref().map(|secret| NodeTls::new(secret, host)).transpose()?;
        let (acceptor, peer_config) = tls.map(|tls| (tls.acceptor, tls.peer_config)).unzip();

        let server = Self { environment: Environment::from_system(), address };
        let environment = server.environment.clone();
        let rpc = Rpc::new(environment.clone(), Arc::new(GrpcTransport::new(peer_config.clone())), &server.address);
        let disk = LocalDisk::open(&config.data_directory)
            .map_err(|source| ServerError::DataDirectory { path: config.data_directory.clone(), source })?;
        let counters = disk.get_counters();
        counters.transfer_observer.get_or_init(|| userseq_runtime::charge_disk_operation);
        // The kernel keeps its page cache within the memory of a machine or a control group, but knows no other limit.
        let disk: Arc<dyn Disk> =
            Arc::new(if config.memory_limit.is_some() { disk.without_page_cache() } else { disk });
        let node_config = create_node_config(&config);
        let node = match Node::start(node_config.clone(), rpc.clone(), disk.clone()).await {
            Ok(node) => node,
            Err(error) if is_writable(&disk).await => return Err(error.into()),
            Err(error) => {
                let read_only_server =
                    Self { environment: Environment::from_system(), address: server.address.clone() };
                server.stop().await;
                let (server, transport) = (read_only_server, Arc::new(GrpcTransport::new(peer_config)));
                let rpc = Rpc::new(server.environment.clone(), transport, &server.address);
                Catalog::start_read_only(rpc.clone(), disk.clone(), node_config.catalog)
                    .await
                    .map_err(|_| error.clone())?;
                tracing::error!(%error, "the node starts once its disk accepts writes, and meanwhile only reports its Raft log");
                let access = NodeAccess { has_secret: secret.is_some(), advertised_host: host.into() };
                let reason = "this node starts once its disk accepts writes and has 16 MiB free".to_owned();
                let router = create_read_only_router(rpc, access, reason);
                server.environment.spawn(accept_connections(
                    server.environment.clone(),
                    listener,
                    acceptor,
                    router,
                    None,
                ));
                return Ok((server, None, disk, counters));
            }
        };
        let (catalog, task_counters) = (node.catalog().clone(), counters.clone());
        environment.spawn(async move {
            let fault = wait_until_disk_hangs(&task_counters, || catalog.get_state().last_sequence).await;
            catalog.take_out_of_service(&fault);
        });
        let secret_id = secret.as_ref().map(|secret| secret.get_id());
        let token_verifier = secret.map(|secret| Box::new(move |token: &str| secret.verify_token(token)) as _);
        let spool = Arc::new(DiskSpool::new(config.data_directory.clone(), disk.clone()));
        let services = Services::start(&environment, &node, &node_config, disk.clone(), spool, token_verifier).await;
        let sql = SqlService::new(environment.clone(), node.clone(), &node_config, services.queries.clone());
        let postgres = PostgresServer::new(sql.clone(), services.authenticator.clone(), acceptor.as_ref());
        let api = Api::new(
            environment.clone(),
            node.clone(),
            &node_config,
            services,
            sql,
            (host, secret_id),
            (objects, outputs),
        );
        environment.spawn(run_schedules(api.clone()));
        let router = create_router(api, rpc);
        environment.spawn(accept_connections(environment.clone(), listener, acceptor, router, Some(postgres)));
        tracing::info!(listen = %listen_address, advertise = server.address, zone = config.zone, "the node started");
        Ok((server, Some(node), disk, counters))
    }

    /// The advertised `HOST:PORT`.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Stops the node, and waits until it has closed its port and writes no more files.
    pub async fn stop(self) {
        self.environment.shut_down();
        self.environment.wait_until_stopped().await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.environment.shut_down();
    }
}

fn create_node_config(config: &NodeConfig) -> userseq_cluster::NodeConfig {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut settings = userseq_cluster::Settings::default();
    settings.repair_bytes_per_second = config.repair_rate.unwrap_or(settings.repair_bytes_per_second);
    settings.max_reader_table_count = config.max_reader_table_count.unwrap_or(settings.max_reader_table_count);
    settings.flush_interval = config.flush_interval.unwrap_or(settings.flush_interval);
    settings.store.window_layout =
        config.window_row_count.map(userseq_storage::WindowLayout::create_minimal).unwrap_or_default();
    let thread_count = config.thread_count.unwrap_or(core_count).max(1);
    let memory_limit = config.resolve_memory_limit();
    if let Some(limit_bytes) = memory_limit {
        settings.store.column_cache = start_column_cache(limit_bytes, thread_count, config);
        settings.read_free_bytes = || crate::HEAP_METER.get_free_bytes();
    }
    let volatile_disk = open_volatile_disk()
        .inspect_err(|error| tracing::info!(%error, "after any restart, a voter on this node waits for all others"));
    let mut catalog = CatalogConfig {
        volatile_disk: volatile_disk.ok(),
        join: config.join.clone(),
        cluster_id: config.cluster_id,
        zone: config.zone.clone(),
        ..CatalogConfig::default()
    };
    catalog.snapshot_retention = config.snapshot_retention.unwrap_or(catalog.snapshot_retention);
    userseq_cluster::NodeConfig {
        catalog,
        thread_count,
        memory_limit,
        program_loader: Some(Arc::new(FragmentLoader)),
        settings,
    }
}

fn with_address(option: &'static str, address: &str) -> impl FnOnce(io::Error) -> ServerError {
    move |source| ServerError::Address { option, address: address.to_owned(), source }
}

fn split_advertised_address(address: &str) -> io::Result<(&str, u16)> {
    if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()) {
        return Err(io::Error::other("other nodes cannot connect to it; give this machine's name or address"));
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.filter(|(host, _)| !host.is_empty()).ok_or_else(|| io::Error::other("expected HOST:PORT"))
}

async fn resolve_address(option: &'static str, address: &str) -> Result<SocketAddr, ServerError> {
    let resolved = tokio::net::lookup_host(address).await;
    let first = resolved.and_then(|mut addresses| addresses.next().ok_or(io::ErrorKind::NotFound.into()));
    first.map_err(with_address(option, address))
}

async fn require_loopback(config: &NodeConfig) -> Result<(), ServerError> {
    let join_addresses = config.join.iter().map(|address| ("--join", address));
    for (option, address) in
        [("--listen", &config.listen), ("--advertise", &config.advertise)].into_iter().chain(join_addresses)
    {
        let mut resolved = tokio::net::lookup_host(address).await.map_err(with_address(option, address))?;
        if !resolved.all(|resolved| resolved.ip().is_loopback()) {
            return Err(ServerError::MissingSecret { option, address: address.clone() });
        }
    }
    Ok(())
}

/// Returns the listener and its port.
fn bind_listener(address: SocketAddr) -> io::Result<(TcpListener, u16)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let port = socket.local_addr()?.port();
    Ok((socket.listen(LISTEN_BACKLOG)?, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_advertised_address_needs_a_specific_host_and_a_port() {
        assert_eq!(split_advertised_address("[::1]:7700").unwrap(), ("[::1]", 7700));
        for address in ["0.0.0.0:7700", "[::]:7700", ":7700", "localhost"] {
            assert!(split_advertised_address(address).is_err(), "{address}");
        }
    }

    /// Calls only the check, which opens no socket.
    #[tokio::test]
    async fn every_address_must_be_loopback() {
        let find_refused_option = async |listen: &str, advertise: &str, join: &str| {
            let config = NodeConfig {
                listen: listen.to_owned(),
                advertise: advertise.to_owned(),
                join: vec![join.to_owned()],
                ..NodeConfig::new(PathBuf::new())
            };
            require_loopback(&config).await.err().map(|error| match error {
                ServerError::MissingSecret { option, .. } => option,
                error => panic!("unexpected error: {error}"),
            })
        };
        assert_eq!(find_refused_option("127.0.0.1:1", "localhost:1", "[::1]:1").await, None);
        assert_eq!(find_refused_option("0.0.0.0:1", "127.0.0.1:1", "127.0.0.1:1").await, Some("--listen"));
        assert_eq!(find_refused_option("127.0.0.1:1", "[::]:1", "127.0.0.1:1").await, Some("--advertise"));
        assert_eq!(find_refused_option("127.0.0.1:1", "127.0.0.1:1", "0.0.0.0:1").await, Some("--join"));
    }
}
