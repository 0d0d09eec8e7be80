//! The state that the clients of one run share, and the recording of their failed requests.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};
use userseq_client::{Client, ClientError, ClientOptions};
use userseq_model::{ErrorCode, Event};
use userseq_testkit::random::{Domain, DomainSize, Random, create_random, pick};

use crate::WorkloadOptions;
use crate::record::{Failure, Operation, Record, get_wall_time};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(40);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than any fault.
const CLIENT_RETRY_TIMEOUT: Duration = Duration::from_secs(3_600);
/// Starts the name under which the record lists a client that fails over.
pub const FAILOVER_PREFIX: &str = "failover client";
const DOMAIN_SIZE: DomainSize = DomainSize { user_count: 2_000, max_tick_count: 400, max_step_count: 6 };

/// A client of exactly one node, without retries, so that the record shows every attempt.
#[derive(Clone)]
pub struct Node {
    pub url: String,
    pub client: Client,
}

/// A dataset of the run.
pub struct Dataset {
    pub name: String,
    pub domain: Domain,
    /// A sample of the rows sent so far, which later writes repeat and correct.
    pub sent_rows: Mutex<Vec<Event>>,
    /// The rows without an id that were sent to an earlier release.
    pub rows_without_ids: Mutex<std::collections::HashSet<Event>>,
}

pub struct Session {
    pub options: WorkloadOptions,
    pub datasets: Vec<Dataset>,
    pub nodes: Mutex<Vec<Node>>,
    pub record: Mutex<Record>,
    /// Each live batch holds it shared until its last retry, so an upgrade can wait for them.
    pub live_batch_lock: tokio::sync::RwLock<()>,
    is_earlier_release: AtomicBool,
    random: Mutex<Random>,
}

impl Node {
    /// Returns when a client gives up on a request. A query waits out a pause, so that the answer of a node that has
    /// just woken is checked too. A write moves on to another node, although the first attempt may still commit.
    async fn wait_until_abandoned(&self, operation: Operation) {
        let wait_until_unresponsive = async {
            loop {
                sleep(HEALTH_TIMEOUT).await;
                if operation != Operation::Query && timeout(HEALTH_TIMEOUT, self.client.check_health()).await.is_err() {
                    break;
                }
            }
        };
        timeout(REQUEST_TIMEOUT, wait_until_unresponsive).await.ok();
    }
}

impl Failure {
    /// Returns whether a fault or overload can explain the failure.
    pub fn is_transient(&self) -> bool {
        use ErrorCode::{NoQuorum, Overloaded, PartitionUnavailable, Timeout};
        matches!(self.code, None | Some(NoQuorum | Overloaded | PartitionUnavailable | Timeout))
    }
}

impl Session {
    pub fn new(options: WorkloadOptions) -> Self {
        let mut random = create_random(options.seed);
        let run_id = get_wall_time();
        let create_dataset = |index| Dataset {
            name: format!("check_{run_id}_{index}"),
            domain: Domain::generate(&mut random, DOMAIN_SIZE),
            sent_rows: Mutex::default(),
            rows_without_ids: Mutex::default(),
        };
        let datasets = (0..options.dataset_count).map(create_dataset).collect();
        let is_earlier_release = options.is_earlier_release.into();
        Self {
            options,
            datasets,
            live_batch_lock: tokio::sync::RwLock::default(),
            is_earlier_release,
            nodes: Mutex::default(),
            record: Mutex::default(),
            random: Mutex::new(random),
        }
    }

    /// Returns whether the nodes may run an earlier release, which gets only requests whose meaning has not changed.
    pub fn is_earlier_release(&self) -> bool {
        self.is_earlier_release.load(Ordering::Relaxed)
    }

    /// Records that every node runs the current release from now on.
    pub fn record_upgrade(&self) {
        self.record.lock().histories.iter_mut().for_each(|history| history.upgraded_at = get_wall_time());
        self.is_earlier_release.store(false, Ordering::Relaxed);
    }

    /// Returns a new generator for one task.
    pub fn fork_random(&self) -> Random {
        Random::from_rng(&mut *self.random.lock())
    }

    pub fn connect_node(&self, url: &str) -> Result<Node> {
        let options = ClientOptions { token: self.options.token.clone(), retry_timeout: Duration::ZERO };
        Ok(Node { url: url.to_owned(), client: Client::new(&[url], &options)? })
    }

    /// Returns a client that tries each node once, in random order. Its name is unique, because any node may answer.
    pub fn connect_failover_client(&self) -> Result<Node> {
        let (mut urls, random) = (self.list_urls(), &mut self.fork_random());
        urls.shuffle(random);
        let options = ClientOptions { token: self.options.token.clone(), retry_timeout: Duration::ZERO };
        Ok(Node {
            url: format!("{FAILOVER_PREFIX} {:x}", random.random::<u64>()),
            client: Client::new(&urls, &options)?,
        })
    }

    /// Returns a client that fails over and retries by itself.
    pub fn connect_retrying_client(&self) -> Result<Client> {
        let options = ClientOptions { token: self.options.token.clone(), retry_timeout: CLIENT_RETRY_TIMEOUT };
        Ok(Client::new(&self.list_urls(), &options)?)
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.nodes.lock().iter().map(|node| node.url.clone()).collect()
    }

    pub fn list_nodes(&self) -> Vec<Node> {
        self.nodes.lock().clone()
    }

    pub fn pick_node(&self) -> Node {
        pick(&mut self.random.lock(), &self.list_nodes())
    }

    pub fn pick_dataset(&self) -> usize {
        self.random.lock().random_range(0..self.datasets.len())
    }

    pub fn report_violation(&self, message: String) {
        self.record.lock().violations.push(message);
    }

    /// Awaits `request` to `node`, and records its failure.
    pub async fn attempt_request<T>(
        &self,
        operation: Operation,
        node: &Node,
        request: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, Failure> {
        let sent_at = get_wall_time();
        let (code, message) = tokio::select! {
            outcome = request => match outcome {
                Ok(reply) => return Ok(reply),
                Err(error) => (error.code(), format!("{:#}", anyhow::Error::new(error))),
            },
            () = node.wait_until_abandoned(operation) => (None, "the node did not reply".to_owned()),
        };
        let failure = Failure { operation, node: node.url.clone(), sent_at, failed_at: get_wall_time(), code, message };
        self.record.lock().failures.push(failure.clone());
        Err(failure)
    }

    /// Sends an idempotent request to random nodes until one accepts or rejects it.
    pub async fn retry_request<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        operation: Operation,
        send: impl Fn(Client) -> F,
    ) -> Result<T> {
        loop {
            let (node, was_earlier_release) = (self.pick_node(), self.is_earlier_release());
            match self.attempt_request(operation, &node, send(node.client.clone())).await {
                Ok(reply) => return Ok(reply),
                // An internal error is a violation, but the outcome of the request must still be found.
                Err(failure) if failure.is_transient() || failure.code == Some(ErrorCode::Internal) => {
                    sleep(RETRY_DELAY).await;
                }
                // After an upgrade, a write may precede the declaration of `append`.
                Err(failure) if failure.code == Some(ErrorCode::AmbiguousIdentity) && was_earlier_release => {
                    sleep(RETRY_DELAY).await;
                }
                Err(failure) => anyhow::bail!("{} rejected a request: {}", failure.node, failure.message),
            }
        }
    }
}
