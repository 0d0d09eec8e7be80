//! A network that delays, reorders and loses messages, and whose links fail in one direction or both.
//!
//! A request travels independently of its caller: it may arrive after the caller has timed out or crashed, and the
//! cancellation of its handler is another message. A blocked link loses some messages and holds the others until it
//! is unblocked, as retransmission would.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;
use userseq_runtime::{Rpc, Transport, TransportError};
use xxhash_rust::xxh3::Xxh3;

use crate::host::{Clock, SimulatedHost};
use crate::processor::{MessageCost, Processor};
use crate::scheduler::Scheduler;
use crate::{Cluster, Crash, Random};

/// Random faults that apply to every link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    /// The probability that a message is lost.
    pub loss_probability: f64,
    /// The probability that a message is delayed by up to `max_delay`.
    pub delay_probability: f64,
    /// See `delay_probability`.
    pub max_delay: Duration,
}

/// What a scripted case does to the calls of one service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interference {
    /// Requests wait until the interference ends.
    HoldRequests,
    /// The handler runs, and its caller gets a connection error.
    ResetResponses,
}

struct Endpoint {
    rpc: Rpc,
    host: Arc<SimulatedHost>,
    processor: Processor,
}

#[derive(Default)]
struct State {
    endpoints: BTreeMap<String, Arc<Endpoint>>,
    blocked_links: BTreeSet<(String, String)>,
    /// The callers and recipients between which calls fail, although responses may travel that way.
    blocked_connections: BTreeSet<(String, String)>,
    conditions: Conditions,
    message_cost: MessageCost,
    /// By the prefix of the service name and, if it applies to one only, the caller.
    interferences: BTreeMap<(&'static str, Option<String>), Interference>,
    call_counts: BTreeMap<&'static str, u64>,
    digest: Xxh3,
}

/// The network of a simulation. Cheap to clone.
#[derive(Clone)]
pub struct Network {
    state: Arc<Mutex<State>>,
    changes: Arc<Notify>,
    scheduler: Scheduler,
    random: Random,
    clock: Clock,
}

struct Call {
    source: String,
    destination: String,
    service: &'static str,
}

impl Network {
    pub(crate) fn new(scheduler: Scheduler, random: Random, clock: Clock) -> Self {
        Self { state: Arc::default(), changes: Arc::default(), scheduler, random, clock }
    }

    /// Connects a boot at `address`, in place of the previous one.
    pub(crate) fn connect(&self, address: &str, host: Arc<SimulatedHost>) -> Rpc {
        let transport = Interface { network: self.clone(), address: address.to_owned() };
        let rpc = Rpc::new(host.environment.clone(), Arc::new(transport), address);
        self.state
            .lock()
            .endpoints
            .insert(address.to_owned(), Arc::new(Endpoint { rpc: rpc.clone(), host, processor: Processor::default() }));
        rpc
    }

    pub(crate) fn disconnect_all(&self) {
        drop(std::mem::take(&mut self.state.lock().endpoints));
    }

    /// Blocks or unblocks the messages from `source` to `destination`, requests and responses alike.
    pub(crate) fn set_link_blocked(&self, source: &str, destination: &str, is_blocked: bool) {
        let link = (source.to_owned(), destination.to_owned());
        self.update(
            |state| if is_blocked { state.blocked_links.insert(link) } else { state.blocked_links.remove(&link) },
        );
    }

    /// Drops the calls from machine `source` to machine `destination` until [`Self::heal`], as a firewall does. Calls in the
    /// other direction still get their responses.
    pub fn block_connections(&self, source: usize, destination: usize) {
        let link = (Cluster::format_address(source), Cluster::format_address(destination));
        self.update(|state| state.blocked_connections.insert(link));
    }

    /// Replaces the random faults.
    pub fn set_conditions(&self, conditions: Conditions) {
        self.update(|state| state.conditions = conditions);
    }

    /// Sets the CPU time that each later message costs its sender and its receiver.
    pub fn set_message_cost(&self, cost: MessageCost) {
        self.update(|state| state.message_cost = cost);
    }

    /// Interferes with every service whose name starts with `service_prefix`, until [`Self::heal`].
    pub fn interfere(&self, service_prefix: &'static str, interference: Interference) {
        self.update(|state| state.interferences.insert((service_prefix, None), interference));
    }

    /// Like [`Self::interfere`], for the calls that machine `index` sends.
    pub fn interfere_with_machine(&self, index: usize, service_prefix: &'static str, interference: Interference) {
        let source = Some(Cluster::format_address(index));
        self.update(|state| state.interferences.insert((service_prefix, source), interference));
    }

    /// Reverses [`Self::interfere`].
    pub fn end_interference(&self, service_prefix: &'static str) {
        self.update(|state| state.interferences.remove(&(service_prefix, None)));
    }

    /// Ends every network fault.
    pub fn heal(&self) {
        self.update(|state| {
            state.blocked_links.clear();
            state.blocked_connections.clear();
            state.interferences.clear();
            state.conditions = Conditions::default();
        });
    }

    /// Returns the number of calls that have been sent to each service.
    pub fn get_call_counts(&self) -> BTreeMap<&'static str, u64> {
        self.state.lock().call_counts.clone()
    }

    /// Returns a hash of the time, source, destination and service of every call.
    pub(crate) fn get_digest(&self) -> u64 {
        self.state.lock().digest.digest()
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) {
        change(&mut self.state.lock());
        self.changes.notify_waiters();
    }

    async fn wait_while(&self, condition: impl Fn(&State) -> bool) {
        while condition(&self.state.lock()) {
            self.changes.notified().await;
        }
    }

    fn record_call(&self, Call { source, destination, service }: &Call) {
        tracing::trace!("{service} to {destination}");
        let mut state = self.state.lock();
        *state.call_counts.entry(service).or_default() += 1;
        for field in
            [&self.clock.get_time().to_le_bytes(), source.as_bytes(), destination.as_bytes(), service.as_bytes()]
        {
            state.digest.update(field);
        }
    }

    async fn consume_cpu_time(&self, address: &str, duration: Duration) {
        let endpoint = self.state.lock().endpoints.get(address).cloned();
        if let Some(endpoint) = endpoint {
            endpoint.processor.consume_time(duration).await;
        }
    }

    /// Returns whether a message of `byte_count` bytes arrives, at the time that it does.
    async fn transmit(&self, source: &str, destination: &str, service: &str, byte_count: usize) -> bool {
        tracing::trace!("{service} carries {byte_count} bytes from {source} to {destination}");
        let cpu_time = self.state.lock().message_cost.compute_duration(service, byte_count);
        self.consume_cpu_time(source, cpu_time).await;
        let conditions = self.state.lock().conditions;
        let is_delayed = self.random.draw_bool(conditions.delay_probability);
        let max_delay = if is_delayed { conditions.max_delay.as_millis() as u64 } else { 0 };
        sleep(self.random.draw_duration(1..=3 + max_delay)).await;
        let link = (source.to_owned(), destination.to_owned());
        let is_blocked = |state: &State| state.blocked_links.contains(&link);
        let loss_probability = if is_blocked(&self.state.lock()) { 0.7 } else { conditions.loss_probability };
        if self.random.draw_bool(loss_probability) {
            return false;
        }
        self.wait_while(is_blocked).await;
        self.consume_cpu_time(destination, cpu_time).await;
        true
    }

    /// Carries a call to its handler and the response back. Dropping `reply` without a value resets the connection.
    async fn carry_call(self, call: Call, request: Bytes, mut reply: oneshot::Sender<Bytes>) {
        let has_interference = |state: &State, expected| {
            state.interferences.iter().any(|((prefix, source), actual)| {
                *actual == expected
                    && call.service.starts_with(prefix)
                    && source.iter().all(|source| *source == call.source)
            })
        };
        self.wait_while(|state| has_interference(state, Interference::HoldRequests)).await;
        let is_blocked =
            self.state.lock().blocked_connections.contains(&(call.source.clone(), call.destination.clone()));
        if is_blocked || !self.transmit(&call.source, &call.destination, call.service, request.len()).await {
            return self.lose_call(reply).await;
        }
        let Some(endpoint) = self.state.lock().endpoints.get(&call.destination).cloned() else { return };
        let cancellation = async {
            reply.closed().await;
            if !self.transmit(&call.source, &call.destination, call.service, 0).await {
                pending::<()>().await;
            }
        };
        let response = tokio::select! {
            biased;
            response = endpoint.rpc.dispatch(call.service, request) => response,
            () = cancellation => return,
        };
        let crash = endpoint.host.get_crash();
        if crash == Some(Crash::PowerLoss)
            || !self.transmit(&call.destination, &call.source, call.service, response.len()).await
        {
            return self.lose_call(reply).await;
        }
        if crash.is_none() && !has_interference(&self.state.lock(), Interference::ResetResponses) {
            // The caller may have left.
            let _ = reply.send(response);
        }
    }

    /// Leaves the caller without a response until it gives up or the connection's keep-alive fails.
    async fn lose_call(&self, mut reply: oneshot::Sender<Bytes>) {
        let keep_alive_timeout = self.random.draw_duration(100..=15_000);
        let _ = tokio::time::timeout(keep_alive_timeout, reply.closed()).await;
    }
}

/// One machine's side of the network.
struct Interface {
    network: Network,
    address: String,
}

impl Transport for Interface {
    fn call<'a>(
        &'a self,
        address: &'a str,
        service: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, TransportError>> {
        Box::pin(async move {
            let call = Call { source: self.address.clone(), destination: address.to_owned(), service };
            self.network.record_call(&call);
            let (reply, response) = oneshot::channel();
            self.network.scheduler.spawn(self.network.clone().carry_call(call, request, reply));
            response.await.map_err(|_| TransportError(format!("{address}: connection reset")))
        })
    }
}
