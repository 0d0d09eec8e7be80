//! Typed request and response over a [`Transport`].
//!
//! A request is a [`frame`] of (recipient, request); a response is a frame of `Result<(), RpcError>` and, after
//! `Ok`, the handler's result. The first part of each is compact, and the second has the [`Request::ENCODING`].
//! Invariant: a handler runs only if the request names this node and this cluster, and its sender has no other branch,
//! or if its type is [`Request::IS_PUBLIC`].

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::frame::{self, Encoding, FrameError};
use crate::{ClusterId, Environment, NodeId, Peer, Traffic, Transport};

/// The version of all messages. A release that changes any of them raises it, and nodes refuse every other version.
pub const WIRE_VERSION: u8 = 6;

/// A timer that fires later than this shows that the node is short of CPU.
const MIN_TIMER_LATENESS: Duration = Duration::from_millis(10);
/// About this many threads must be scheduled in turn for a call on a new connection.
const WAKEUPS_PER_CALL: u32 = 20;
const MAX_TIMEOUT_FACTOR: u32 = 4;

/// A request type.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A name that is unique among request types, made of letters, digits, `.` and `_`.
    const SERVICE: &'static str;
    /// Whether nodes that do not know the cluster id yet may send and receive the request.
    const IS_PUBLIC: bool = false;
    /// The encoding of the request and its response. Those sent for every query, batch or epoch should be compact.
    const ENCODING: Encoding = Encoding::Tagged;
    /// The handler's result. Use a `Result` for application errors.
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// The reason that a call returned no response. Only after `Refused` is it certain that the handler did not run.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RpcError {
    /// The connection failed or the recipient shut down.
    #[error("connection failed: {0}")]
    Unreachable(String),
    /// No response arrived within the timeout.
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// The recipient is another node, belongs to another cluster, or does not offer the service yet.
    #[error("request refused: {0}")]
    Refused(String),
    /// The request or the response could not be decoded.
    #[error("invalid message: {0}")]
    Frame(#[from] FrameError),
}

/// Distinguishes clusters that have grown from copies of one disk, and so have one [`ClusterId`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchId(pub u64);

#[derive(Serialize, Deserialize)]
struct Recipient {
    cluster_id: Option<ClusterId>,
    node_id: Option<NodeId>,
    branch_ids: Vec<BranchId>,
}

type Handler = Arc<dyn Fn(&Rpc, &[u8]) -> Result<BoxFuture<'static, Bytes>, RpcError> + Send + Sync>;

/// The RPC client and server of one node. Cheap to clone.
#[derive(Clone)]
pub struct Rpc(Arc<Shared>);

struct Shared {
    environment: Environment,
    transport: Arc<dyn Transport>,
    address: String,
    identity: OnceLock<(ClusterId, NodeId)>,
    branch_ids: RwLock<Vec<BranchId>>,
    handlers: RwLock<BTreeMap<&'static str, Handler>>,
    traffic: Mutex<BTreeMap<&'static str, Traffic>>,
}

impl Rpc {
    /// Creates the endpoint of the node that advertises `address`. Calls to that address bypass `transport`.
    pub fn new(environment: Environment, transport: Arc<dyn Transport>, address: impl Into<String>) -> Self {
        let (address, identity, handlers) = (address.into(), OnceLock::new(), RwLock::default());
        let (branch_ids, traffic) = Default::default();
        let rpc = Self(Arc::new(Shared { environment, transport, address, identity, branch_ids, handlers, traffic }));
        // Handlers hold clones of the endpoint. Dropping them at shutdown breaks the reference cycle.
        let guard = HandlerGuard(rpc.clone());
        rpc.environment().spawn(async move {
            let _guard = guard;
            std::future::pending::<()>().await;
        });
        rpc
    }

    /// The environment that runs the handlers.
    pub fn environment(&self) -> &Environment {
        &self.0.environment
    }

    /// The advertised `HOST:PORT` of this node.
    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Sets the ids that requests carry and must match. Only the first call has an effect.
    pub fn set_identity(&self, cluster_id: ClusterId, node_id: NodeId) {
        self.0.identity.get_or_init(|| (cluster_id, node_id));
    }

    /// Sets the branches of this node's history, oldest first. Those of a request's sender must be a prefix or an extension.
    pub fn set_branch_ids(&self, branch_ids: &[BranchId]) {
        *self.0.branch_ids.write() = branch_ids.to_vec();
    }

    /// Serves requests of type `R`. Each runs as a task, which is **cancelled if the caller abandons the call**:
    /// spawn the work that must not stop halfway.
    pub fn register<R, F>(&self, handler: impl Fn(R) -> F + Send + Sync + 'static)
    where
        R: Request,
        F: Future<Output = R::Response> + Send + 'static,
    {
        let handler: Handler = Arc::new(move |rpc, payload| {
            let (recipient, payload) = frame::decode_prefix(payload)?;
            if !R::IS_PUBLIC {
                rpc.check_recipient(&recipient)?;
            }
            let response = handler(R::ENCODING.decode_payload(payload)?);
            Ok(Box::pin(async move { encode_message::<R>(&Ok::<(), RpcError>(()), &response.await) }))
        });
        let previous = self.0.handlers.write().insert(R::SERVICE, handler);
        assert!(previous.is_none(), "service {} is registered twice", R::SERVICE);
    }

    /// Calls `peer`, which may be this node.
    pub async fn call<R: Request>(&self, peer: &Peer, request: &R, timeout: Duration) -> Result<R::Response, RpcError> {
        self.send(&peer.address, Some(peer.id), request, timeout).await
    }

    /// Calls whichever node listens on `address`.
    pub async fn call_address<R: Request>(
        &self,
        address: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
        self.send(address, None, request, timeout).await
    }

    /// Returns the messages that this node has exchanged with others, by service.
    pub fn get_traffic(&self) -> BTreeMap<&'static str, Traffic> {
        self.0.traffic.lock().clone()
    }

    /// Handles an encoded request and returns the encoded response. The server side of a transport calls this.
    pub async fn dispatch(&self, service: &str, request: Bytes) -> Bytes {
        let known_service = self.0.handlers.read().get_key_value(service).map(|(service, _)| *service);
        known_service.inspect(|service| self.count_received(service, &request));
        let response = self.run_handler(service, request).await;
        known_service.inspect(|service| self.count_sent(service, &response));
        response
    }

    fn count_sent(&self, service: &'static str, message: &[u8]) {
        self.0.traffic.lock().entry(service).or_default().sent.add_message(message);
    }

    fn count_received(&self, service: &'static str, message: &[u8]) {
        self.0.traffic.lock().entry(service).or_default().received.add_message(message);
    }

    async fn run_handler(&self, service: &str, request: Bytes) -> Bytes {
        let (rpc, service) = (self.clone(), service.to_owned());
        let task = self.environment().spawn(async move {
            let handler = rpc.0.handlers.read().get(service.as_str()).cloned();
            let handler = handler.ok_or_else(|| RpcError::Refused(format!("service {service} is not available")))?;
            let response = handler(&rpc, frame::verify_with_version(WIRE_VERSION, &request)?)?;
            drop(request);
            Ok(response.await)
        });
        let result = task.abort_on_drop().await;
        result
            .unwrap_or_else(|_| Err(RpcError::Unreachable("the node shut down".to_owned())))
            .unwrap_or_else(|error| frame::encode_with_version(WIRE_VERSION, &Err::<(), _>(error)).into())
    }

    async fn send<R: Request>(
        &self,
        address: &str,
        node_id: Option<NodeId>,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
        let branch_ids = self.0.branch_ids.read().clone();
        let recipient = Recipient { cluster_id: self.0.identity.get().map(|identity| identity.0), node_id, branch_ids };
        let request = encode_message::<R>(&recipient, request);
        let exchange = async {
            if address == self.address() {
                return Ok(self.run_handler(R::SERVICE, request).await);
            }
            self.count_sent(R::SERVICE, &request);
            let response = self.0.transport.call(address, R::SERVICE, request).await;
            response
                .inspect(|response| self.count_received(R::SERVICE, response))
                .map_err(|error| RpcError::Unreachable(error.0))
        };
        let response = tokio::select! {
            biased;
            response = exchange => response?,
            () = wait_for_timeout(timeout) => return Err(RpcError::Timeout(timeout)),
        };
        let (status, payload): (Result<(), RpcError>, _) =
            frame::decode_prefix(frame::verify_with_version(WIRE_VERSION, &response)?)?;
        status?;
        Ok(R::ENCODING.decode_payload(payload)?)
    }

    fn check_recipient(&self, recipient: &Recipient) -> Result<(), RpcError> {
        let address = self.address();
        let reason = match (self.0.identity.get(), recipient.node_id) {
            (None, _) => format!("{address} has not joined a cluster"),
            (Some((cluster_id, _)), _) if recipient.cluster_id != Some(*cluster_id) => {
                format!("{address} belongs to another cluster, {cluster_id}")
            }
            _ if self.0.branch_ids.read().iter().zip(&recipient.branch_ids).any(|(own_id, id)| own_id != id) => {
                format!("{address} belongs to another cluster, which has grown from a copy of the same data directory")
            }
            (Some((_, node_id)), Some(expected)) if expected != *node_id => {
                format!("{address} is node {node_id}, expected node {expected}")
            }
            _ => return Ok(()),
        };
        Err(RpcError::Refused(reason))
    }
}

/// Waits for `timeout`, and for longer while this node's timers fire late. A node that is starved of CPU cannot tell a
/// slow peer from its own delay, and its retries and suspicions would add to the load.
async fn wait_for_timeout(timeout: Duration) {
    let mut deadline = Instant::now() + timeout;
    let last_deadline = deadline + timeout * (MAX_TIMEOUT_FACTOR - 1);
    loop {
        sleep_until(deadline).await;
        let lateness = deadline.elapsed();
        if lateness < MIN_TIMER_LATENESS || Instant::now() >= last_deadline {
            return;
        }
        deadline = (Instant::now() + lateness * WAKEUPS_PER_CALL).min(last_deadline);
    }
}

struct HandlerGuard(Rpc);

impl Drop for HandlerGuard {
    fn drop(&mut self) {
        let handlers = std::mem::take(&mut *self.0.0.handlers.write());
        drop(handlers);
    }
}

fn encode_message<R: Request>(header: &impl Serialize, body: &impl Serialize) -> Bytes {
    R::ENCODING.encode_with_header(WIRE_VERSION, header, body).into()
}
