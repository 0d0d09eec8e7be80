//! The queue that decides which queries of the whole cluster run, wait or are refused.
//!
//! A query starts when another has finished, so the rate of admissions follows whatever limits the cluster: scans,
//! merges, the network or one heavy user.
//!
//! A ticket *outranks* those of a principal with far more work in the queue, and those of its own principal that
//! are far costlier or repeat one shape far more often. It neither waits for them nor is refused because of them. Among the others, principals take turns by
//! weight, then zones, then the coordinators of a zone. A query is refused by the number of queries that would go before
//! it, so the backlog of one principal, node or zone gets only its own queries refused.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::SetOnce;
use tokio::time::Instant;
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::NodeId;

use super::costs::CostModel;
use super::ticket::{Owner, Ticket};

/// Enough to keep every core busy while other queries wait for the network or for a straggler.
const MIN_WINDOW: usize = 16;
/// Some node of a large cluster is always late, so it runs a query for every node, up to this many. The others then have
/// work while the shares follow that node.
const MAX_WINDOW: usize = 32;
/// The most windows of queries that run for one principal, outranked or not. All together may fill twice as many.
const MAX_PRINCIPAL_WINDOW_COUNT: usize = 2;
/// The ratio of cost, of work or of tickets from which one ticket outranks another.
const OUTRANKING_RATIO: f64 = 4.0;
/// A waiting query is passed by those that arrive within this multiple of the difference of their costs.
const COST_DELAY_RATE: f64 = 2.0;
/// Scans that cost less than this pass others by up to a second. They have little of the work, so that costs the others
/// little. Ordering all scans by cost would lengthen the slowest (`journal/fair-scheduling.md`).
const SMALL_COST_SECONDS: f64 = 0.02;
/// A principal's running queries delay its next one only beyond this much work, or this many of one shape.
const ORDINARY_WORK_SECONDS: f64 = 2.0;
const ORDINARY_SHAPE_COUNT: usize = 7;
/// A ticket that is not renewed for this long belongs to a coordinator that has stopped.
pub(super) const TICKET_LIFETIME: Duration = Duration::from_secs(3);
/// A query is refused if it would finish later than this at the recent rate, or once it has waited this long.
const MAX_DELAY: Duration = Duration::from_secs(8);
/// The bounds on the tickets of a burst, whatever the recent rate, which one late node lowers for seconds. The upper one
/// holds a query from every analyst.
const MIN_BURST_WINDOW_COUNT: usize = 3;
const MAX_BURST_TICKET_COUNT: f64 = 1024.0;
/// The approximate number of completions that give the recent rate.
const RATE_SAMPLE_COUNT: u32 = 16;
/// Keeps one stall from causing refusals after it has ended.
const MAX_COMPLETION_INTERVAL: Duration = Duration::from_secs(1);
/// This many recent refusals halve the queue. A long queue absorbs a burst, but only adds delay to a lasting overload.
const HALVING_REFUSAL_COUNT: f64 = 16.0;
/// The time constant with which refusals stop being recent.
const REFUSAL_DECAY_TIME: Duration = Duration::from_secs(5);
/// So many refusals shorten even the longest queue to its minimum.
const MAX_REFUSAL_COUNT: usize = 1024;

/// How a ticket was started.
#[derive(Clone, Copy, Debug)]
pub(super) struct Start {
    pub arrival_time: Instant,
    /// The position of its scans in the order of service.
    pub order_time: Instant,
    pub weight: f64,
}

/// Is set once a ticket may run.
pub(super) type StartSignal = Arc<SetOnce<Start>>;

/// What a ticket and its principal ask of the cluster.
#[derive(Clone, Copy, Default)]
struct Demand {
    principal_hash: u64,
    cost_seconds: f64,
    /// The principal's tickets with the same profile.
    shape_count: usize,
    /// The principal's part of the weight of its group, which the members with tickets share.
    weight: f64,
    /// Of all tickets of the principal.
    total_seconds: f64,
    ticket_count: f64,
}

impl Demand {
    fn outranks(&self, other: &Self) -> bool {
        if self.principal_hash == other.principal_hash {
            return self.cost_seconds * OUTRANKING_RATIO < other.cost_seconds
                || other.shape_count > ORDINARY_SHAPE_COUNT.max(self.shape_count * OUTRANKING_RATIO as usize);
        }
        let ratio = OUTRANKING_RATIO * other.weight / self.weight;
        self.total_seconds * ratio < other.total_seconds || self.ticket_count * ratio < other.ticket_count
    }
}

struct Entry {
    ticket: Ticket,
    demand: Demand,
    arrival_time: Instant,
    renewal_time: Instant,
    start_signal: StartSignal,
}

struct Refusal {
    time: Instant,
    zone_hash: u64,
    demand: Demand,
}

pub(super) struct AdmissionQueue {
    /// In order of arrival.
    entries: Vec<Entry>,
    /// A ticket starts while fewer than this many run that it does not outrank.
    window: usize,
    costs: CostModel,
    last_completion_time: Instant,
    /// The moving average of the time between two completions while the cluster is busy.
    completion_interval: Duration,
    /// The newest ones that overload has caused, oldest first.
    refusals: VecDeque<Refusal>,
}

impl AdmissionQueue {
    pub fn new() -> Self {
        Self {
            entries: Vec::new(),
            window: MIN_WINDOW,
            costs: CostModel::default(),
            last_completion_time: Instant::now(),
            completion_interval: Duration::ZERO,
            refusals: VecDeque::new(),
        }
    }

    pub fn set_node_count(&mut self, node_count: usize) {
        self.window = node_count.clamp(MIN_WINDOW, MAX_WINDOW);
    }

    /// Returns the coordinator of the newest other ticket for the same query as `ticket`, unless that waits behind the
    /// many queries of another principal, or for the limit of its group.
    pub fn find_duplicate(&self, ticket: Ticket) -> Option<NodeId> {
        let is_duplicate = |entry: &&Entry| {
            let is_foreign = entry.demand.principal_hash != ticket.owner.principal_hash;
            let is_held_up =
                entry.demand.ticket_count > self.window as f64 || entry.ticket.owner.max_running_queries.is_some();
            entry.ticket.query_hash == ticket.query_hash
                && entry.ticket != ticket
                && !entry.is_expired(Instant::now())
                && !(is_foreign && !entry.is_running() && is_held_up)
        };
        ticket.query_hash.and(self.entries.iter().rfind(is_duplicate)).map(|entry| entry.ticket.coordinator)
    }

    /// Renews `ticket`, or appends it if it is new. The error is a refusal.
    pub fn enqueue_ticket(&mut self, ticket: Ticket) -> Result<StartSignal> {
        self.renew_ticket(ticket);
        let (now, ticket_count) = (Instant::now(), self.entries.len());
        self.entries.retain(|entry| !entry.is_expired(now));
        if self.entries.len() < ticket_count {
            self.advance_queue();
        }
        if let Some(index) = self.entries.iter().position(|entry| entry.ticket == ticket) {
            let entry = &self.entries[index];
            if entry.is_running() || entry.arrival_time.elapsed() < MAX_DELAY {
                return Ok(Arc::clone(&entry.start_signal));
            }
            return Err(self.refuse_entry(index));
        }
        let (index, signal, demand) = (self.entries.len(), StartSignal::default(), Demand::default());
        self.entries.push(Entry { ticket, demand, arrival_time: now, renewal_time: now, start_signal: signal.clone() });
        self.update_demands();
        if self.count_preceding_tickets(index) >= self.get_capacity(&self.entries[index]) {
            return Err(self.refuse_entry(index));
        }
        self.start_entries();
        if let Some(limit) = ticket.owner.max_queued_queries
            && !signal.initialized()
            && self.iter_group(ticket.owner).filter(|entry| !entry.is_running()).count() > limit as usize
        {
            self.entries.pop();
            let message = format!("the token's group has reached max_queued_queries={limit}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(signal)
    }

    pub fn renew_ticket(&mut self, ticket: Ticket) {
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.ticket == ticket) {
            entry.renewal_time = Instant::now();
        }
    }

    /// `cost_seconds` is the measured cost of the query, if it has one.
    pub fn release_ticket(&mut self, ticket: Ticket, cost_seconds: Option<f64>) {
        if let Some(cost_seconds) = cost_seconds {
            self.costs.add_sample(ticket.profile, cost_seconds);
        }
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
        for other in self.entries.iter_mut().filter(|other| other.ticket.profile.has_same_type(ticket.profile)) {
            other.demand.cost_seconds = self.costs.estimate_seconds(other.ticket.profile);
        }
        self.advance_queue();
    }

    fn refuse_entry(&mut self, index: usize) -> Error {
        let Entry { ticket, demand, .. } = self.entries.remove(index);
        let message = if let Some(limit) = self.find_reached_limit(ticket.owner) {
            format!("the token's group has reached max_running_queries={limit}, and the query would wait too long")
        } else {
            if self.refusals.len() == MAX_REFUSAL_COUNT {
                self.refusals.pop_front();
            }
            self.refusals.push_back(Refusal { time: Instant::now(), zone_hash: ticket.zone_hash, demand });
            let (ticket_count, own_count) = (self.entries.len(), demand.ticket_count - 1.0);
            format!(
                "the cluster is overloaded: {ticket_count} queries are running or queued, {own_count} of this caller"
            )
        };
        Error::new(ErrorCode::Overloaded, message)
    }

    fn iter_group(&self, owner: Owner) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(move |entry| entry.ticket.owner.group_hash == owner.group_hash)
    }

    fn find_reached_limit(&self, owner: Owner) -> Option<u32> {
        let count_running = || self.iter_group(owner).filter(|entry| entry.is_running()).count();
        owner.max_running_queries.filter(|limit| count_running() >= *limit as usize)
    }

    fn advance_queue(&mut self) {
        self.update_demands();
        self.start_entries();
    }

    fn update_demands(&mut self) {
        let (mut totals, mut member_counts) = (BTreeMap::<u64, (f64, f64)>::new(), BTreeMap::<u64, f64>::new());
        let mut shape_counts = BTreeMap::<_, usize>::new();
        for Entry { ticket, demand, .. } in &mut self.entries {
            *shape_counts.entry((ticket.owner.principal_hash, ticket.profile)).or_default() += 1;
            if demand.ticket_count == 0.0 {
                demand.cost_seconds = self.costs.estimate_seconds(ticket.profile);
            }
            let (total_seconds, ticket_count) = totals.entry(ticket.owner.principal_hash).or_default();
            *member_counts.entry(ticket.owner.group_hash).or_default() += f64::from(*ticket_count == 0.0);
            *total_seconds += demand.cost_seconds;
            *ticket_count += 1.0;
        }
        for Entry { ticket: Ticket { owner, profile, .. }, demand, .. } in &mut self.entries {
            demand.principal_hash = owner.principal_hash;
            demand.shape_count = shape_counts[&(owner.principal_hash, *profile)];
            demand.weight = f64::from(owner.group_weight) / member_counts[&owner.group_hash].max(1.0);
            (demand.total_seconds, demand.ticket_count) = totals[&owner.principal_hash];
        }
    }

    fn start_entries(&self) {
        let (mut running, mut waiting): (Vec<&Entry>, Vec<&Entry>) =
            self.entries.iter().partition(|entry| entry.is_running());
        while running.len() < 2 * MAX_PRINCIPAL_WINDOW_COUNT * self.window {
            let turns = waiting.iter().enumerate();
            let turns = turns.filter_map(|(index, entry)| Some((self.get_turn(entry, &running)?, index)));
            let Some((_, index)) = turns.min() else { break };
            let entry = waiting.remove(index);
            running.push(entry);
            let (order_time, weight) = (Instant::now() + entry.get_order_delay(&running), entry.demand.weight);
            let _ = entry.start_signal.set(Start { arrival_time: entry.arrival_time, order_time, weight });
        }
    }

    /// Returns `None` if `entry` must wait. Of the others, the lowest starts first.
    fn get_turn(&self, entry: &Entry, running: &[&Entry]) -> Option<impl Ord + use<>> {
        let Entry { ticket, demand, .. } = entry;
        let (mut group_count, mut principal_count) = (0, 0);
        let (mut competitor_count, mut zone_count, mut coordinator_count) = (0, 0, 0);
        for other in running {
            group_count += u32::from(other.ticket.owner.group_hash == ticket.owner.group_hash);
            principal_count += usize::from(other.demand.principal_hash == demand.principal_hash);
            if !demand.outranks(&other.demand) {
                competitor_count += 1;
                zone_count += usize::from(other.ticket.zone_hash == ticket.zone_hash);
                coordinator_count += usize::from(other.ticket.coordinator == ticket.coordinator);
            }
        }
        let may_start = competitor_count < self.window
            && principal_count < MAX_PRINCIPAL_WINDOW_COUNT * self.window
            && ticket.owner.max_running_queries.is_none_or(|limit| group_count < limit);
        let due_time = entry.arrival_time + Duration::from_secs_f64(COST_DELAY_RATE * demand.cost_seconds);
        // The bits of floats that are not negative have the order of their values.
        let principal_turn = (principal_count as f64 / demand.weight).to_bits();
        may_start.then_some((principal_turn, zone_count, coordinator_count, due_time))
    }

    /// Estimates how many tickets would finish before the new one at `index`: the fewest of any order of turns.
    fn count_preceding_tickets(&self, index: usize) -> usize {
        let Entry { ticket, demand, .. } = &self.entries[index];
        let mut zones = BTreeMap::<u64, BTreeMap<NodeId, usize>>::new();
        let mut principals = BTreeMap::<u64, (f64, f64)>::new();
        for other in self.entries[..index].iter().filter(|other| !demand.outranks(&other.demand)) {
            *zones.entry(other.ticket.zone_hash).or_default().entry(other.ticket.coordinator).or_default() += 1;
            principals.entry(other.demand.principal_hash).or_insert((0.0, other.demand.weight)).0 += 1.0;
        }
        let principal_turn_count = principals.get(&demand.principal_hash).map_or(0.0, |(count, _)| *count) + 1.0;
        let count_by_principal: f64 =
            principals.values().map(|(count, weight)| count.min(principal_turn_count * weight / demand.weight)).sum();
        let own_zone = zones.remove(&ticket.zone_hash).unwrap_or_default();
        let coordinator_turn_count = own_zone.get(&ticket.coordinator).unwrap_or(&0) + 1;
        let zone_count: usize = own_zone.values().map(|count| coordinator_turn_count.min(*count)).sum();
        let other_zone_count: usize = zones.values().map(|zone| zone.values().sum::<usize>().min(zone_count + 1)).sum();
        (zone_count + other_zone_count).min(count_by_principal as usize)
    }

    /// Returns the number of preceding tickets at which `entry` is refused. A few always wait, so that no slot stays idle.
    fn get_capacity(&self, entry: &Entry) -> usize {
        let mut zone_refusal_counts = BTreeMap::<u64, f64>::new();
        let refusals = self.refusals.iter().rev().take_while(|refusal| refusal.time.elapsed() < 4 * REFUSAL_DECAY_TIME);
        for refusal in refusals.filter(|refusal| !entry.demand.outranks(&refusal.demand)) {
            let age = refusal.time.elapsed().div_duration_f64(REFUSAL_DECAY_TIME);
            *zone_refusal_counts.entry(refusal.zone_hash).or_default() += (-age).exp();
        }
        let refusal_count =
            zone_refusal_counts.get(&entry.ticket.zone_hash).unwrap_or(&0.0) * zone_refusal_counts.len() as f64;
        let (min_count, max_count) = ((MIN_BURST_WINDOW_COUNT * self.window) as f64, MAX_BURST_TICKET_COUNT);
        let burst_count = MAX_DELAY.div_duration_f64(self.completion_interval).clamp(min_count, max_count);
        let capacity = burst_count / (1.0 + refusal_count / HALVING_REFUSAL_COUNT);
        (capacity.round() as usize).max(self.window + 2)
    }
}

impl Entry {
    fn is_running(&self) -> bool {
        self.start_signal.initialized()
    }

    /// Returns how far behind its admission the scans of this entry are served. It is among `running`.
    fn get_order_delay(&self, running: &[&Self]) -> Duration {
        let Demand { principal_hash, cost_seconds, shape_count, .. } = self.demand;
        // The work that the principal would get before this query ends, if its running queries took turns.
        let own_entries = running.iter().filter(|other| other.demand.principal_hash == principal_hash);
        let work_seconds: f64 = own_entries.map(|other| other.demand.cost_seconds.min(cost_seconds)).sum();
        let free_seconds = if shape_count > ORDINARY_SHAPE_COUNT { 0.0 } else { ORDINARY_WORK_SECONDS };
        let backlog_seconds = COST_DELAY_RATE * (work_seconds - free_seconds).max(0.0);
        Duration::from_secs_f64((cost_seconds / SMALL_COST_SECONDS).min(1.0) + cost_seconds + backlog_seconds)
    }

    fn is_expired(&self, now: Instant) -> bool {
        now >= self.renewal_time + TICKET_LIFETIME
    }
}
