//! Admits or refuses each query once, before any node scans for it.
//!
//! Every node has an [`AdmissionQueue`], but all coordinators use that of the same node: the responsive member with
//! the highest id. The queue is soft state. While coordinators disagree on its node, more queries run at a time than
//! intended, and no answer changes.
//!
//! Cancellation: dropping a [`Permit`] releases its ticket.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::CatalogState;
use userseq_model::{Principal, Result};
use userseq_runtime::{NodeId, Peer, Request};
use xxhash_rust::xxh3::xxh3_64;

use super::admission_queue::{AdmissionQueue, TICKET_LIFETIME};
use super::balancer::{Assignment, Balancer, ScanReport};
use super::costs::QueryProfile;
use super::health::HealthMonitor;
use super::plan::{Rank, Share};
use super::protocol::Cost;
use super::ticket::{Owner, QueryOrder, Ticket};
use super::usage::{Usage, UsageLog};
use crate::context::Context;
use crate::replica::Replicas;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A coordinator moves to the next node's queue if a reply is this late.
const REPLY_TIMEOUT: Duration = Duration::from_millis(400);
/// After this many other nodes have failed, a coordinator uses its own queue.
const MAX_REMOTE_QUEUE_COUNT: usize = 2;

/// Adds a ticket to the queue unless it is there, and waits for its turn.
#[derive(Serialize, Deserialize)]
struct Enqueue {
    ticket: Ticket,
    /// With `None` the reply is immediate, and may be [`Status::Duplicate`].
    max_wait: Option<Duration>,
    needs_shares: bool,
}

impl Request for Enqueue {
    const SERVICE: &'static str = "query.enqueue";
    type Response = Result<Status>;
}

/// What the admission queue tells a query that may run.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Grant {
    pub order: QueryOrder,
    pub wait_time: Duration,
    /// The shares of all replicas, if the query asked for them.
    pub assignment: Option<Arc<Assignment>>,
    #[serde(skip)]
    cpu_seconds: Arc<Mutex<f64>>,
}

impl Grant {
    /// Charges the CPU time of a round to the query's principal. The sum guides the admission of similar queries.
    pub fn record_cost(&self, cost: &Cost) {
        *self.cpu_seconds.lock() += cost.cpu_seconds;
    }
}

#[derive(Serialize, Deserialize)]
enum Status {
    Queued,
    Running(Grant),
    /// This coordinator has a ticket for the same query, so the new ticket was not added.
    Duplicate(NodeId),
}

#[derive(Serialize, Deserialize)]
enum Update {
    Renew(Ticket),
    /// With the cost of the query, if it has completed.
    Release(Ticket, Option<f64>),
    AddReport(ScanReport),
    /// Whether the node is still warming up after a restart.
    SetCold(NodeId, bool),
}

impl Request for Update {
    const SERVICE: &'static str = "query.update_admission";
    type Response = ();
}

pub(super) struct Admission {
    context: Arc<Context>,
    health: Arc<HealthMonitor>,
    queue: Mutex<AdmissionQueue>,
    /// Admits the lookups of one user, so that they do not wait for scans.
    lookup_queue: Mutex<AdmissionQueue>,
    usage: Arc<UsageLog>,
    pub balancer: Balancer,
}

/// A coordinator's side of a ticket.
pub(super) struct Permit {
    admission: Arc<Admission>,
    ticket: Ticket,
    needs_shares: bool,
    /// The nodes whose queues to use before this node's own. The ticket is in the first one's.
    queue_nodes: Vec<Peer>,
    status: Status,
    principal_name: String,
    usage: Usage,
    cpu_seconds: Arc<Mutex<f64>>,
    is_complete: bool,
}

impl Admission {
    pub fn start(context: Arc<Context>, health: Arc<HealthMonitor>) -> Arc<Self> {
        let [queue, lookup_queue] = [(); 2].map(|()| Mutex::new(AdmissionQueue::new()));
        let (usage, balancer) = (UsageLog::start(&context), Balancer::default());
        let admission = Arc::new(Self { context, health, queue, lookup_queue, usage, balancer });
        admission
            .context
            .register(&admission, |admission, request| async move { admission.enqueue_ticket(request).await });
        admission.context.register(&admission, |admission, update| async move { admission.apply_update(update) });
        admission
    }

    /// Returns a permit that is not in any queue yet.
    pub fn create_permit(
        self: &Arc<Self>,
        principal: &Principal,
        profile: QueryProfile,
        query_hash: Option<u64>,
        needs_shares: bool,
    ) -> Permit {
        let (id, zone_hash) =
            (self.context.environment().generate_random(), xxh3_64(self.context.config.catalog.zone.as_bytes()));
        let owner = Owner::new(&self.context.catalog.get_state(), principal);
        let ticket = Ticket { id, owner, profile, coordinator: self.context.node_id(), zone_hash, query_hash };
        Permit {
            admission: Arc::clone(self),
            ticket,
            needs_shares,
            queue_nodes: self.list_queue_nodes(),
            status: Status::Queued,
            principal_name: principal.name.clone(),
            usage: Usage::default(),
            cpu_seconds: Arc::default(),
            is_complete: false,
        }
    }

    /// Returns the shares of `grant`, or if it has none those of this node's balancer.
    pub fn get_assignment(&self, grant: &Grant, state: &CatalogState, rotation: usize) -> Arc<Assignment> {
        match grant.assignment.clone() {
            Some(assignment) if !assignment.shares.is_empty() => assignment,
            Some(_) => self.balancer.get_divided_shares(state),
            None => self.balancer.get_undivided_shares(state, rotation),
        }
    }

    /// Lets the shares of later queries follow the speeds that the first round of a query has shown.
    pub fn report_scans(&self, shares: &[Share], cost: &Cost) {
        if let Some(report) = ScanReport::new(shares, cost) {
            self.send_update(self.list_queue_nodes().first(), Update::AddReport(report));
        }
    }

    /// Asks for no share until this node has warmed up after its start.
    pub async fn report_warm_up(self: Arc<Self>, replicas: Arc<Replicas>) {
        self.context.catalog.wait_until_ready().await;
        let completion = &replicas.warm_up_requests.first_pass_completion;
        let report = |is_cold| {
            self.send_update(self.list_queue_nodes().first(), Update::SetCold(self.context.node_id(), is_cold));
        };
        while !completion.initialized() {
            report(true);
            if tokio::time::timeout(RENEWAL_INTERVAL, completion.wait()).await.is_ok() {
                report(false);
            }
        }
    }

    /// Returns the nodes whose queues to use before this node's own.
    fn list_queue_nodes(&self) -> Vec<Peer> {
        let state = self.context.catalog.get_state();
        let peers = state.members.values().rev().filter(|member| member.is_up()).map(|member| &member.peer);
        let peers = peers.take_while(|peer| peer.id != self.context.node_id());
        peers.filter(|peer| self.health.get_rank(peer) < Rank::Down).take(MAX_REMOTE_QUEUE_COUNT).cloned().collect()
    }

    fn get_queue(&self, ticket: Ticket) -> &Mutex<AdmissionQueue> {
        if ticket.profile.is_lookup { &self.lookup_queue } else { &self.queue }
    }

    async fn enqueue_ticket(&self, Enqueue { ticket, max_wait, needs_shares }: Enqueue) -> Result<Status> {
        let start_signal = {
            let mut queue = self.get_queue(ticket).lock();
            queue.set_node_count(self.context.catalog.get_state().members.len());
            if let Some(coordinator) = queue.find_duplicate(ticket).filter(|_| max_wait.is_none()) {
                return Ok(Status::Duplicate(coordinator));
            }
            queue.enqueue_ticket(ticket)?
        };
        if let Some(max_wait) = max_wait {
            let _ = tokio::time::timeout(max_wait, start_signal.wait()).await;
        }
        let Some(start) = start_signal.get() else { return Ok(Status::Queued) };
        let now = Duration::from_micros(self.context.environment().get_wall_time().max(0) as u64);
        let time = (now + (start.order_time - Instant::now())).saturating_sub(start.order_time.elapsed());
        let order = QueryOrder { time, principal_hash: ticket.owner.principal_hash, weight: start.weight };
        let assignment = needs_shares.then(|| self.balancer.get_divided_shares(&self.context.catalog.get_state()));
        let wait_time = start.arrival_time.elapsed();
        Ok(Status::Running(Grant { order, wait_time, assignment, cpu_seconds: Arc::default() }))
    }

    fn apply_update(&self, update: Update) {
        match update {
            Update::Renew(ticket) => self.get_queue(ticket).lock().renew_ticket(ticket),
            Update::Release(ticket, cost_seconds) => self.get_queue(ticket).lock().release_ticket(ticket, cost_seconds),
            Update::AddReport(report) => self.balancer.add_report(report),
            Update::SetCold(node_id, is_cold) => self.balancer.set_cold(node_id, is_cold),
        }
    }

    /// Sends `update` to `peer`, or to this node, and does not wait for the reply. A ticket's lifetime covers a lost one.
    fn send_update(&self, peer: Option<&Peer>, update: Update) {
        let Some(peer) = peer.cloned() else { return self.apply_update(update) };
        let rpc = self.context.rpc.clone();
        self.context.environment().spawn(async move { rpc.call(&peer, &update, TICKET_LIFETIME).await });
    }
}

impl Permit {
    /// Enters the queue, or returns the coordinator that already has the same query in it. The error is a refusal.
    pub async fn enqueue_unless_duplicate(&mut self) -> Result<Option<NodeId>> {
        self.refresh_status(None).await?;
        Ok(if let Status::Duplicate(coordinator) = self.status { Some(coordinator) } else { None })
    }

    /// Calls `execute` once it is the ticket's turn, or returns a refusal.
    pub async fn run_when_admitted<T, F: Future<Output = Result<T>>>(
        mut self,
        execute: impl FnOnce(Grant) -> F,
    ) -> Result<T> {
        let grant = loop {
            match std::mem::replace(&mut self.status, Status::Queued) {
                Status::Running(grant) => break grant,
                _ => self.refresh_status(Some(RENEWAL_INTERVAL)).await?,
            }
        };
        self.usage = Usage { query_count: 1, admission_seconds: grant.wait_time.as_secs_f64(), ..self.usage };
        self.cpu_seconds = Arc::clone(&grant.cpu_seconds);
        let outcome = tokio::select! {
            biased;
            outcome = execute(grant) => outcome,
            never = self.renew_periodically() => match never {},
        };
        self.is_complete = outcome.is_ok();
        outcome
    }

    async fn renew_periodically(&self) -> Infallible {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            self.send_update(Update::Renew(self.ticket));
        }
    }

    async fn refresh_status(&mut self, max_wait: Option<Duration>) -> Result<()> {
        let request = Enqueue { ticket: self.ticket, max_wait, needs_shares: self.needs_shares };
        let outcome = loop {
            let Some(peer) = self.queue_nodes.first() else { break self.admission.enqueue_ticket(request).await };
            match self.admission.context.rpc.call(peer, &request, max_wait.unwrap_or_default() + REPLY_TIMEOUT).await {
                Ok(outcome) => break outcome,
                Err(_) => {
                    self.admission.health.record_failure(peer);
                    self.send_update(Update::Release(self.ticket, None));
                    self.queue_nodes.remove(0);
                }
            }
        };
        self.status = outcome.inspect_err(|_| self.usage.refusal_count = 1)?;
        Ok(())
    }

    fn send_update(&self, update: Update) {
        self.admission.send_update(self.queue_nodes.first(), update);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Admission { context, usage, .. } = &*self.admission;
        self.usage.cpu_seconds = *self.cpu_seconds.lock();
        if self.usage != Usage::default() {
            usage.add_usage(&self.principal_name, self.usage);
        }
        // A node without scan threads is simulated, and must not act on real CPU times.
        let thread_count = context.config.thread_count * context.catalog.get_state().members.len();
        let cost_seconds = (self.is_complete && thread_count > 0).then(|| self.usage.cpu_seconds / thread_count as f64);
        self.send_update(Update::Release(self.ticket, cost_seconds));
    }
}
