use std::collections::VecDeque;

use tokio::time::advance;
use userseq_catalog::DatasetId;

use super::*;
use crate::query::costs::QueryProfile;

const SERVICE_TIME: Duration = Duration::from_millis(200);

fn create_owner(number: u64) -> Owner {
    Owner {
        principal_hash: number,
        group_hash: number,
        group_weight: 1,
        max_running_queries: None,
        max_queued_queries: None,
    }
}

fn create_profile(type_name: &str) -> QueryProfile {
    QueryProfile::new(DatasetId(1), type_name, "", 0)
}

/// A cluster that completes one query per [`SERVICE_TIME`].
struct Model {
    queue: AdmissionQueue,
    tickets: VecDeque<Ticket>,
    started_tickets: VecDeque<Ticket>,
    next_id: u64,
    /// Of the next tickets.
    owner: Owner,
    profile: QueryProfile,
}

impl Model {
    fn new() -> Self {
        let mut queue = AdmissionQueue::new();
        queue.costs.add_sample(create_profile("cheap"), 0.02);
        queue.costs.add_sample(create_profile("costly"), 1.0);
        Self {
            queue,
            tickets: VecDeque::new(),
            started_tickets: VecDeque::new(),
            next_id: 0,
            owner: create_owner(0),
            profile: create_profile("other"),
        }
    }

    /// Spreads the queries over three zones, and returns the number of refusals.
    fn submit_as(&mut self, owner: Owner, type_name: &str, query_count: u64) -> usize {
        (self.owner, self.profile) = (owner, create_profile(type_name));
        (0..query_count).map(|index| self.submit_to_coordinator(1, index % 3)).sum()
    }

    fn list_running(&self) -> Vec<&Entry> {
        self.queue.entries.iter().filter(|entry| entry.is_running()).collect()
    }

    /// Completes the query that has run for the longest time, and returns its ticket.
    fn complete_oldest_query(&mut self) -> Ticket {
        let mut new_tickets = Vec::from_iter(self.list_running().iter().map(|entry| entry.ticket));
        new_tickets.retain(|ticket| !self.started_tickets.contains(ticket));
        self.started_tickets.extend(new_tickets);
        let ticket = self.started_tickets.pop_front().unwrap();
        self.tickets.retain(|other| *other != ticket);
        self.queue.release_ticket(ticket, None);
        ticket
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
                owner: self.owner,
                coordinator: NodeId(number),
                zone_hash: number % 3,
                query_hash: Some(self.next_id),
                profile: self.profile,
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
            self.queue.release_ticket(self.tickets.pop_front().expect("the cluster is never idle"), None);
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

#[tokio::test(start_paused = true)]
async fn a_flood_neither_refuses_nor_delays_other_principals_or_cheaper_queries() {
    // The type of the flood, and the principals and the type of the others.
    for (flood_type, numbers, type_name) in [
        ("costly", [1, 2], "costly"),
        ("cheap", [1, 2], "costly"),
        ("other", [1, 1], "other"),
        ("costly", [0, 0], "cheap"),
        ("other", [0, 0], "costly"),
    ] {
        let mut model = Model::new();
        assert!(model.submit_as(create_owner(0), flood_type, 2000) > 0);
        for number in numbers {
            assert_eq!(model.submit_as(create_owner(number), type_name, 1), 0);
            assert!(model.is_running(model.tickets.len() - 1), "{type_name} beside {flood_type}");
        }
        assert_eq!(model.submit_as(create_owner(0), flood_type, 1), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_refusals_of_a_flood_leave_room_for_a_burst_of_all_analysts() {
    let mut model = Model::new();
    assert!(model.submit_as(create_owner(0), "other", 2000) > 0);
    assert_eq!((1..=600).map(|number| model.submit_as(create_owner(number), "other", 1)).sum::<usize>(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_scans_of_a_cheap_query_precede_those_of_earlier_costly_ones() {
    let mut model = Model::new();
    model.submit_as(create_owner(0), "costly", 64);
    model.advance_time(Duration::from_millis(500)).await;
    model.submit_as(create_owner(0), "cheap", 1);
    let running = model.list_running();
    let first = running.iter().min_by_key(|entry| entry.start_signal.get().unwrap().order_time).unwrap();
    assert_eq!(first.ticket.profile, create_profile("cheap"));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_cheap_queries_does_not_starve_a_costly_one_of_its_principal() {
    let mut model = Model::new();
    model.submit_as(create_owner(0), "cheap", 40);
    model.submit_as(create_owner(0), "costly", 1);
    for coordinator in (0..3).cycle().take(200) {
        model.advance_time(Duration::from_millis(20)).await;
        if model.complete_oldest_query().profile == create_profile("costly") {
            return;
        }
        model.profile = create_profile("cheap");
        model.submit_to_coordinator(1, coordinator);
    }
    panic!("the costly query has not run");
}

#[tokio::test(start_paused = true)]
async fn groups_get_slots_by_weight_and_their_members_share_them() {
    let mut model = Model::new();
    let create_member = |number| Owner { group_hash: 9, group_weight: 3, ..create_owner(number) };
    let owners = [create_owner(0), create_member(1), create_member(2)];
    for _ in 0..20 {
        assert!(owners.iter().all(|owner| model.submit_as(*owner, "other", 1) == 0));
    }
    let mut completion_counts = [0_u32; 3];
    for _ in 0..800 {
        model.advance_time(Duration::from_millis(10)).await;
        let owner = model.complete_oldest_query().owner;
        completion_counts[owner.principal_hash as usize] += 1;
        assert_eq!(model.submit_as(owner, "other", 1), 0);
    }
    let is_close =
        completion_counts.iter().zip([200, 300, 300]).all(|(count, expected)| count.abs_diff(expected) <= 20);
    assert!(is_close, "{completion_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn the_limits_of_a_group_hold_for_all_its_members_together_on_an_idle_cluster() {
    let mut model = Model::new();
    let create_member = |number| Owner {
        group_hash: 9,
        max_running_queries: Some(2),
        max_queued_queries: Some(3),
        ..create_owner(number)
    };
    assert_eq!([1, 2].map(|number| model.submit_as(create_member(number), "other", 4)), [0, 3]);
    assert_eq!(model.list_running().len(), 2);
    model.complete_oldest_query();
    assert_eq!(model.list_running().len(), 2);
    model.submit_as(create_owner(0), "other", 10);
    assert_eq!(model.list_running().len(), 12);
}

#[tokio::test(start_paused = true)]
async fn ordinary_scans_keep_their_order_and_only_small_ones_pass_them() {
    let mut model = Model::new();
    for (type_name, cost_seconds) in [("a", 0.2), ("b", 0.05), ("c", 0.1), ("small", 0.004)] {
        model.queue.costs.add_sample(create_profile(type_name), cost_seconds);
        model.submit_as(create_owner(0), type_name, 1);
        model.advance_time(Duration::from_millis(200)).await;
    }
    let mut running = model.list_running();
    running.sort_by_key(|entry| entry.start_signal.get().unwrap().order_time);
    assert_eq!(Vec::from_iter(running.iter().map(|entry| entry.ticket.id)), [4, 1, 2, 3]);
}
