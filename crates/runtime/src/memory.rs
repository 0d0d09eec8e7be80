//! A deterministic host and network for tests on a paused, single-threaded tokio runtime.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use crate::{Environment, Host, JobPriority, Rpc, Transport, TransportError};

/// The wall time at which a [`MemoryNetwork`] starts: 2026-01-01T00:00:00Z.
const START_TIME: i64 = 1_767_225_600_000_000;
const ONE_WAY_LATENCY: Duration = Duration::from_millis(1);

/// A host with seeded randomness and a wall clock that follows tokio's. Blocking jobs run on the caller's thread.
pub struct MemoryHost {
    start: Instant,
    clock_offset: AtomicI64,
    random: Mutex<ChaCha8Rng>,
    log_job_delay: Mutex<Duration>,
    /// `Some` while paused: the tasks to wake on resumption.
    suspended_tasks: Arc<Mutex<Option<Vec<Waker>>>>,
}

impl MemoryHost {
    /// Sets the error of the wall clock, in microseconds.
    pub fn set_clock_offset(&self, offset: i64) {
        self.clock_offset.store(offset, Ordering::Relaxed);
    }

    /// Delays each later job of [`JobPriority::Log`], as a slow disk would.
    pub fn set_log_job_delay(&self, delay: Duration) {
        *self.log_job_delay.lock() = delay;
    }

    /// Stops polling the host's tasks, as `SIGSTOP` would.
    pub fn pause(&self) {
        self.suspended_tasks.lock().get_or_insert_default();
    }

    /// Reverses [`Self::pause`].
    pub fn resume(&self) {
        let wakers = self.suspended_tasks.lock().take();
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}

impl Host for MemoryHost {
    fn get_wall_time(&self) -> i64 {
        START_TIME + self.start.elapsed().as_micros() as i64 + self.clock_offset.load(Ordering::Relaxed)
    }

    fn generate_random(&self) -> u64 {
        self.random.lock().next_u64()
    }

    fn spawn_task(&self, mut task: BoxFuture<'static, ()>) {
        let suspended_tasks = self.suspended_tasks.clone();
        tokio::spawn(std::future::poll_fn(move |context| {
            if let Some(wakers) = &mut *suspended_tasks.lock() {
                wakers.push(context.waker().clone());
                return Poll::Pending;
            }
            task.as_mut().poll(context)
        }));
    }

    fn spawn_blocking(&self, priority: JobPriority, job: Box<dyn FnOnce() + Send>) {
        let delay = *self.log_job_delay.lock();
        if priority != JobPriority::Log || delay.is_zero() {
            return job();
        }
        self.spawn_task(Box::pin(async move {
            tokio::time::sleep(delay).await;
            job();
        }));
    }
}

/// Nodes in one process, connected with a fixed latency. Cheap to clone.
#[derive(Clone)]
pub struct MemoryNetwork(Arc<Mutex<Network>>);

struct Network {
    start: Instant,
    random: ChaCha8Rng,
    endpoints: BTreeMap<String, Rpc>,
    blocked_links: BTreeSet<(String, String)>,
    blocked_calls: BTreeSet<(String, String)>,
    /// The time that each message to or from an address takes beyond the latency.
    delays: BTreeMap<String, Duration>,
    received_counts: BTreeMap<String, u64>,
    /// The destinations of each address.
    peers: BTreeMap<String, BTreeSet<String>>,
}

impl MemoryNetwork {
    /// Creates an empty network. `seed` determines the randomness of all its hosts.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Network {
            start: Instant::now(),
            random: ChaCha8Rng::seed_from_u64(seed),
            endpoints: BTreeMap::new(),
            blocked_links: BTreeSet::new(),
            blocked_calls: BTreeSet::new(),
            delays: BTreeMap::new(),
            received_counts: BTreeMap::new(),
            peers: BTreeMap::new(),
        })))
    }

    /// Boots a node at `address`, replacing the previous one. Kill it with [`Environment::shut_down`].
    pub fn add_node(&self, address: &str) -> (Rpc, Arc<MemoryHost>) {
        let mut network = self.0.lock();
        let host = Arc::new(MemoryHost {
            start: network.start,
            clock_offset: AtomicI64::new(0),
            random: Mutex::new(ChaCha8Rng::from_rng(&mut network.random)),
            log_job_delay: Mutex::default(),
            suspended_tasks: Arc::default(),
        });
        let transport = MemoryTransport { network: self.clone(), source: address.to_owned() };
        let rpc = Rpc::new(Environment::new(host.clone()), Arc::new(transport), address);
        network.endpoints.insert(address.to_owned(), rpc.clone());
        (rpc, host)
    }

    /// Drops every message from `source` to `destination`, requests and responses alike.
    pub fn block_link(&self, source: &str, destination: &str) {
        self.0.lock().blocked_links.insert((source.to_owned(), destination.to_owned()));
    }

    /// Drops the requests from `source` to `destination`, as a firewall would. Calls in the other direction succeed.
    pub fn block_calls(&self, source: &str, destination: &str) {
        self.0.lock().blocked_calls.insert((source.to_owned(), destination.to_owned()));
    }

    /// Delays each later message to or from `address`, as an overloaded machine would.
    pub fn set_delay(&self, address: &str, delay: Duration) {
        self.0.lock().delays.insert(address.to_owned(), delay);
    }

    /// Unblocks every link.
    pub fn unblock_links(&self) {
        self.0.lock().blocked_calls.clear();
        self.0.lock().blocked_links.clear();
    }

    /// Returns the number of messages that each address has received since the previous call.
    pub fn take_received_counts(&self) -> BTreeMap<String, u64> {
        std::mem::take(&mut self.0.lock().received_counts)
    }

    /// Returns the number of addresses that each address has sent to since the previous call, reachable or not.
    pub fn take_peer_counts(&self) -> BTreeMap<String, usize> {
        std::mem::take(&mut self.0.lock().peers).into_iter().map(|(address, peers)| (address, peers.len())).collect()
    }

    /// Completes when a message arrives, and never if the link is blocked.
    async fn transmit(&self, source: &str, destination: &str) {
        self.0.lock().peers.entry(source.to_owned()).or_default().insert(destination.to_owned());
        let delays =
            [source, destination].map(|address| self.0.lock().delays.get(address).copied().unwrap_or_default());
        tokio::time::sleep(ONE_WAY_LATENCY + delays[0].max(delays[1])).await;
        if self.0.lock().blocked_links.contains(&(source.to_owned(), destination.to_owned())) {
            return std::future::pending().await;
        }
        *self.0.lock().received_counts.entry(destination.to_owned()).or_default() += 1;
    }
}

struct MemoryTransport {
    network: MemoryNetwork,
    source: String,
}

impl Transport for MemoryTransport {
    fn call<'a>(
        &'a self,
        address: &'a str,
        service: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, TransportError>> {
        Box::pin(async move {
            if self.network.0.lock().blocked_calls.contains(&(self.source.clone(), address.to_owned())) {
                return std::future::pending().await;
            }
            self.network.transmit(&self.source, address).await;
            let endpoint = self.network.0.lock().endpoints.get(address).cloned();
            let response = match endpoint.filter(|rpc| !rpc.environment().is_shut_down()) {
                Some(rpc) => Ok(rpc.dispatch(service, request).await),
                None => Err(TransportError(format!("{address}: connection refused"))),
            };
            self.network.transmit(address, &self.source).await;
            response
        })
    }
}
