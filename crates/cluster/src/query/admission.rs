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
use userseq_model::Result;
use userseq_runtime::{NodeId, Peer, Request};

use super::admission_queue::{AdmissionQueue, TICKET_LIFETIME, Ticket};
use super::health::HealthMonitor;
use super::plan::Rank;
use crate::context::Context;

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
}

impl Request for Enqueue {
    const SERVICE: &'static str = "query.enqueue";
    type Response = Result<Status>;
}

/// What the admission queue tells a query that may run.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Grant {
    /// The time since the Unix epoch at which the query entered the queue.
    pub arrival_time: Duration,
    pub wait_time: Duration,
}

#[derive(Serialize, Deserialize)]
enum Status {
    Queued,
    Running(Grant),
    /// This coordinator has a ticket for the same query, so the new ticket was not added.
    Duplicate(NodeId),
}

#[derive(Serialize, Deserialize)]
enum TicketUpdate {
    Renew(Ticket),
    Release(Ticket),
}

impl Request for TicketUpdate {
    const SERVICE: &'static str = "query.update_ticket";
    type Response = ();
}

pub(super) struct Admission {
    context: Arc<Context>,
    health: Arc<HealthMonitor>,
    queue: Mutex<AdmissionQueue>,
}

/// A coordinator's side of a ticket.
pub(super) struct Permit {
    admission: Arc<Admission>,
    ticket: Ticket,
    /// The nodes whose queues to use before this node's own. The ticket is in the first one's.
    queue_nodes: Vec<Peer>,
    status: Status,
}

impl Admission {
    pub fn start(context: Arc<Context>, health: Arc<HealthMonitor>) -> Arc<Self> {
        let admission = Arc::new(Self { context, health, queue: Mutex::new(AdmissionQueue::new()) });
        admission
            .context
            .register(&admission, |admission, request| async move { admission.enqueue_ticket(request).await });
        admission.context.register(&admission, |admission, update| async move { admission.update_ticket(update) });
        admission
    }

    /// Returns a permit that is not in any queue yet.
    pub fn create_permit(self: &Arc<Self>, query_hash: Option<u64>) -> Permit {
        let (state, coordinator) = (self.context.catalog.get_state(), self.context.node_id());
        let peers = state.members.values().rev().filter(|member| member.is_up()).map(|member| &member.peer);
        let peers = peers.take_while(|peer| peer.id != coordinator);
        let peers = peers.filter(|peer| self.health.get_rank(peer) < Rank::Down).take(MAX_REMOTE_QUEUE_COUNT);
        let ticket = Ticket { id: self.context.environment().generate_random(), coordinator, query_hash };
        Permit { admission: Arc::clone(self), ticket, queue_nodes: peers.cloned().collect(), status: Status::Queued }
    }

    async fn enqueue_ticket(&self, Enqueue { ticket, max_wait }: Enqueue) -> Result<Status> {
        let start_signal = {
            let mut queue = self.queue.lock();
            if let Some(coordinator) = queue.find_duplicate(ticket).filter(|_| max_wait.is_none()) {
                return Ok(Status::Duplicate(coordinator));
            }
            queue.enqueue_ticket(ticket)?
        };
        if let Some(max_wait) = max_wait {
            let _ = tokio::time::timeout(max_wait, start_signal.wait()).await;
        }
        let Some(arrival_instant) = start_signal.get() else { return Ok(Status::Queued) };
        let now = Duration::from_micros(self.context.environment().get_wall_time().max(0) as u64);
        let wait_time = arrival_instant.elapsed();
        Ok(Status::Running(Grant { arrival_time: now.saturating_sub(wait_time), wait_time }))
    }

    fn update_ticket(&self, update: TicketUpdate) {
        match update {
            TicketUpdate::Renew(ticket) => self.queue.lock().renew_ticket(ticket),
            TicketUpdate::Release(ticket) => self.queue.lock().release_ticket(ticket),
        }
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
        tokio::select! {
            biased;
            outcome = execute(grant) => outcome,
            never = self.renew_periodically() => match never {},
        }
    }

    async fn renew_periodically(&self) -> Infallible {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            self.send_update(TicketUpdate::Renew(self.ticket));
        }
    }

    async fn refresh_status(&mut self, max_wait: Option<Duration>) -> Result<()> {
        let request = Enqueue { ticket: self.ticket, max_wait };
        self.status = loop {
            let Some(peer) = self.queue_nodes.first() else { break self.admission.enqueue_ticket(request).await? };
            match self.admission.context.rpc.call(peer, &request, max_wait.unwrap_or_default() + REPLY_TIMEOUT).await {
                Ok(status) => break status?,
                Err(_) => {
                    self.admission.health.record_failure(peer);
                    self.send_update(TicketUpdate::Release(self.ticket));
                    self.queue_nodes.remove(0);
                }
            }
        };
        Ok(())
    }

    /// Does not wait for the reply. The ticket's lifetime covers a lost update.
    fn send_update(&self, update: TicketUpdate) {
        let Some(peer) = self.queue_nodes.first().cloned() else { return self.admission.update_ticket(update) };
        let rpc = self.admission.context.rpc.clone();
        self.admission.context.environment().spawn(async move { rpc.call(&peer, &update, TICKET_LIFETIME).await });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.send_update(TicketUpdate::Release(self.ticket));
    }
}
