//! The queue that decides which queries of the whole cluster run, wait or are refused.
//!
//! A query starts when another has finished, so the rate of admissions follows whatever limits the cluster: scans,
//! merges, the network or one heavy user.
//!
//! Zones take turns, and so do the coordinators of a zone. A query is refused by the number of queries that would go
//! before it, so the backlog of one node or zone, as after a pause, gets only its own queries refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::Instant;
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::NodeId;

/// Enough to keep every core busy while other queries wait for the network or for a straggler.
const MIN_WINDOW: usize = 16;
/// Some node of a large cluster is always late, so it runs a query for every this many nodes, up to [`MAX_WINDOW`].
const NODES_PER_RUNNING_QUERY: usize = 8;
const MAX_WINDOW: usize = 32;
/// A ticket that is not renewed for this long belongs to a coordinator that has stopped.
pub(super) const TICKET_LIFETIME: Duration = Duration::from_secs(3);
/// A query is refused if it would finish later than this at the recent rate, or once it has waited this long.
const MAX_DELAY: Duration = Duration::from_secs(8);
/// The bounds on the tickets of a burst, whatever the recent rate. The upper one holds a query from every analyst.
const BURST_TICKET_COUNTS: (f64, f64) = (48.0, 1024.0);
/// The approximate number of completions that give the recent rate.
const RATE_SAMPLE_COUNT: u32 = 16;
/// Keeps one stall from causing refusals after it has ended.
const MAX_COMPLETION_INTERVAL: Duration = Duration::from_secs(1);
/// This many recent refusals halve the queue. A long queue absorbs a burst, but only adds delay to a lasting overload.
const HALVING_REFUSAL_COUNT: f64 = 16.0;
/// The time constant with which refusals stop being recent.
const REFUSAL_DECAY_TIME: Duration = Duration::from_secs(5);

/// Identifies one execution of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ticket {
    pub id: u64,
    /// The hash of the name of the query's principal.
    pub principal_hash: u64,
    pub coordinator: NodeId,
    /// The hash of the coordinator's zone.
    pub zone_hash: u64,
    /// The hash of the dataset and the query text, if the execution may be shared.
    pub query_hash: Option<u64>,
    /// Whether the query reads one user.
    pub is_lookup: bool,
}

/// Is set to the arrival time of a ticket once it may run.
pub(super) type StartSignal = Arc<SetOnce<Instant>>;

struct Entry {
    ticket: Ticket,
    arrival_time: Instant,
    renewal_time: Instant,
    start_signal: StartSignal,
}

pub(super) struct AdmissionQueue {
    /// In order of arrival.
    entries: Vec<Entry>,
    /// The number of queries that run at a time.
    window: usize,
    last_completion_time: Instant,
    /// The moving average of the time between two completions while the cluster is busy.
    completion_interval: Duration,
    /// By zone hash: the time of the last refusal, and the decayed number of refusals then.
    refusals: BTreeMap<u64, (Instant, f64)>,
}

impl AdmissionQueue {
    pub fn new() -> Self {
        Self {
            entries: Vec::new(),
            window: MIN_WINDOW,
            last_completion_time: Instant::now(),
            completion_interval: Duration::ZERO,
            refusals: BTreeMap::new(),
        }
    }

    pub fn set_node_count(&mut self, node_count: usize) {
        self.window = (node_count / NODES_PER_RUNNING_QUERY).clamp(MIN_WINDOW, MAX_WINDOW);
    }

    /// Returns the coordinator of the newest other ticket for the same query as `ticket`.
    pub fn find_duplicate(&self, ticket: Ticket) -> Option<NodeId> {
        let is_duplicate = |entry: &&Entry| {
            entry.ticket.query_hash == ticket.query_hash && entry.ticket != ticket && !entry.is_expired(Instant::now())
        };
        ticket.query_hash.and(self.entries.iter().rfind(is_duplicate)).map(|entry| entry.ticket.coordinator)
    }

    /// Renews `ticket`, or appends it if it is new. The error is a refusal.
    pub fn enqueue_ticket(&mut self, ticket: Ticket) -> Result<StartSignal> {
        self.renew_ticket(ticket);
        self.advance_queue();
        let ticket_count = self.entries.len();
        match self.entries.iter().find(|entry| entry.ticket == ticket) {
            Some(entry) if entry.is_running() || entry.arrival_time.elapsed() < MAX_DELAY => {
                Ok(Arc::clone(&entry.start_signal))
            }
            None if self.count_preceding_tickets(ticket) < self.get_capacity(ticket.zone_hash) => {
                let (now, signal) = (Instant::now(), StartSignal::default());
                self.entries.push(Entry { ticket, arrival_time: now, renewal_time: now, start_signal: signal.clone() });
                self.advance_queue();
                Ok(signal)
            }
            _ => {
                self.entries.retain(|entry| entry.ticket != ticket);
                self.refusals
                    .insert(ticket.zone_hash, (Instant::now(), self.count_recent_refusals(ticket.zone_hash) + 1.0));
                let message = format!("the cluster is overloaded: {ticket_count} queries are running or queued");
                Err(Error::new(ErrorCode::Overloaded, message))
            }
        }
    }

    pub fn renew_ticket(&mut self, ticket: Ticket) {
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.ticket == ticket) {
            entry.renewal_time = Instant::now();
        }
    }

    pub fn release_ticket(&mut self, ticket: Ticket) {
        let Some(index) = self.entries.iter().position(|entry| entry.ticket == ticket) else { return };
        let entry = self.entries.remove(index);
        if entry.is_running() {
            // With fewer queries, the interval measures their arrivals and not the cluster.
            if self.entries.len() >= self.window / 2 {
                let interval = self.last_completion_time.max(entry.arrival_time).elapsed().min(MAX_COMPLETION_INTERVAL);
                self.completion_interval =
                    (self.completion_interval * (RATE_SAMPLE_COUNT - 1) + interval) / RATE_SAMPLE_COUNT;
            }
            self.last_completion_time = Instant::now();
        }
        self.advance_queue();
    }

    fn advance_queue(&mut self) {
        let now = Instant::now();
        self.entries.retain(|entry| !entry.is_expired(now));
        self.refusals.retain(|_, (time, _)| time.elapsed() < 4 * REFUSAL_DECAY_TIME);
        let mut running: Vec<Ticket> =
            self.entries.iter().filter(|entry| entry.is_running()).map(|entry| entry.ticket).collect();
        while running.len() < self.window {
            let count_running = |entry: &&Entry| {
                let in_zone = || running.iter().filter(|other| other.zone_hash == entry.ticket.zone_hash);
                (in_zone().count(), in_zone().filter(|other| other.coordinator == entry.ticket.coordinator).count())
            };
            let Some(next) = self.entries.iter().filter(|entry| !entry.is_running()).min_by_key(count_running) else {
                break;
            };
            let _ = next.start_signal.set(next.arrival_time);
            running.push(next.ticket);
        }
    }

    /// Estimates how many tickets would finish before the new `ticket`.
    fn count_preceding_tickets(&self, ticket: Ticket) -> usize {
        let mut counts = BTreeMap::<u64, BTreeMap<NodeId, usize>>::new();
        for Entry { ticket, .. } in &self.entries {
            *counts.entry(ticket.zone_hash).or_default().entry(ticket.coordinator).or_default() += 1;
        }
        let own_zone = counts.remove(&ticket.zone_hash).unwrap_or_default();
        let coordinator_turn_count = own_zone.get(&ticket.coordinator).unwrap_or(&0) + 1;
        let zone_count: usize = own_zone.values().map(|count| coordinator_turn_count.min(*count)).sum();
        zone_count + counts.values().map(|zone| zone.values().sum::<usize>().min(zone_count + 1)).sum::<usize>()
    }

    /// Returns the number of preceding tickets at which those of a zone are refused. A few always wait, so that no slot stays idle.
    fn get_capacity(&self, zone_hash: u64) -> usize {
        let (min_count, max_count) = BURST_TICKET_COUNTS;
        let burst_count = MAX_DELAY.div_duration_f64(self.completion_interval).clamp(min_count, max_count);
        let refusal_count = self.count_recent_refusals(zone_hash) * self.refusals.len() as f64;
        let capacity = burst_count / (1.0 + refusal_count / HALVING_REFUSAL_COUNT);
        (capacity.round() as usize).max(self.window + 2)
    }

    fn count_recent_refusals(&self, zone_hash: u64) -> f64 {
        let decay =
            |(time, count): &(Instant, f64)| count * (-time.elapsed().div_duration_f64(REFUSAL_DECAY_TIME)).exp();
        self.refusals.get(&zone_hash).map_or(0.0, decay)
    }
}

impl Entry {
    fn is_running(&self) -> bool {
        self.start_signal.initialized()
    }

    fn is_expired(&self, now: Instant) -> bool {
        now >= self.renewal_time + TICKET_LIFETIME
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tokio::time::advance;

    use super::*;

    const SERVICE_TIME: Duration = Duration::from_millis(200);

    /// A cluster that completes one query per [`SERVICE_TIME`].
    struct Model {
        queue: AdmissionQueue,
        tickets: VecDeque<Ticket>,
        next_id: u64,
    }

    impl Model {
        fn new() -> Self {
            Self { queue: AdmissionQueue::new(), tickets: VecDeque::new(), next_id: 0 }
        }

        /// Returns the number of refusals.
        fn submit_queries(&mut self, query_count: usize) -> usize {
            self.submit_to_coordinator(query_count, 1)
        }

        /// Coordinator `number` is in zone `number % 3`.
        fn submit_to_coordinator(&mut self, query_count: usize, number: u64) -> usize {
            let expected_count = self.tickets.len() + query_count;
            for _ in 0..query_count {
                self.next_id += 1;
                let ticket = Ticket {
                    id: self.next_id,
                    principal_hash: 0,
                    coordinator: NodeId(number),
                    zone_hash: number % 3,
                    query_hash: Some(self.next_id),
                    is_lookup: false,
                };
                self.tickets.extend(self.queue.enqueue_ticket(ticket).map(|_| ticket));
            }
            expected_count - self.tickets.len()
        }

        /// Submits `arrival_count` queries before each completion. Returns the number of refusals.
        async fn complete_queries(&mut self, completion_count: usize, arrival_count: usize) -> usize {
            let mut refusal_count = 0;
            for _ in 0..completion_count {
                refusal_count += self.submit_queries(arrival_count);
                self.advance_time(SERVICE_TIME).await;
                self.queue.release_ticket(self.tickets.pop_front().expect("the cluster is never idle"));
            }
            refusal_count
        }

        async fn advance_time(&mut self, duration: Duration) {
            advance(duration).await;
            self.tickets.iter().for_each(|ticket| self.queue.renew_ticket(*ticket));
        }

        fn is_running(&mut self, index: usize) -> bool {
            self.queue.enqueue_ticket(self.tickets[index]).unwrap().initialized()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn tickets_start_in_order_of_arrival() {
        let mut model = Model::new();
        model.submit_queries(MIN_WINDOW + 2);
        for _ in 0..2 {
            assert!(model.is_running(MIN_WINDOW - 1) && !model.is_running(MIN_WINDOW));
            model.complete_queries(1, 0).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_on_a_saturated_cluster_is_admitted_if_it_finishes_within_the_maximum_delay() {
        let mut model = Model::new();
        assert_eq!(model.submit_queries(39), 0);
        assert_eq!(model.complete_queries(500, 1).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn lasting_overload_shortens_the_queue_until_it_ends() {
        let mut model = Model::new();
        model.complete_queries(200, 2).await;
        assert_eq!(model.complete_queries(100, 2).await, 100);
        assert!(model.tickets.len() < 20, "{} tickets are queued", model.tickets.len());

        model.complete_queries(model.tickets.len(), 0).await;
        model.advance_time(3 * REFUSAL_DECAY_TIME).await;
        assert_eq!(model.submit_queries(40), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_of_a_node_or_a_zone_neither_refuses_nor_delays_the_queries_of_others() {
        for (flooding_count, other_numbers) in [(1, [3, 4]), (100, [1, 2])] {
            let mut model = Model::new();
            model.submit_queries(MIN_WINDOW);
            model.complete_queries(100, 1).await;
            model.complete_queries(MIN_WINDOW, 0).await;
            let refusal_count: usize =
                (0..300).map(|index| model.submit_to_coordinator(1, index % flooding_count * 3)).sum();
            assert!(refusal_count > 200);
            let backlog_count = model.tickets.len();
            for number in other_numbers {
                assert_eq!(model.submit_to_coordinator(4, number), 0);
            }
            model.complete_queries(8, 0).await;
            assert!((backlog_count - 8..backlog_count).all(|index| model.is_running(index)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_queued_ticket_is_refused_after_the_maximum_delay() {
        let mut model = Model::new();
        model.submit_queries(MIN_WINDOW + 1);
        model.advance_time(MAX_DELAY).await;
        assert!(model.is_running(0));
        let error = model.queue.enqueue_ticket(model.tickets[MIN_WINDOW]).unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
    }

    #[tokio::test(start_paused = true)]
    async fn the_tickets_of_a_stopped_coordinator_expire() {
        let mut model = Model::new();
        model.submit_queries(MIN_WINDOW);
        let duplicate = Ticket { coordinator: NodeId(2), ..model.tickets[0] };
        assert_eq!(model.queue.find_duplicate(duplicate), Some(NodeId(1)));
        advance(TICKET_LIFETIME).await;
        assert_eq!(model.queue.find_duplicate(duplicate), None);
        assert!(model.queue.enqueue_ticket(duplicate).unwrap().initialized());
    }
}
