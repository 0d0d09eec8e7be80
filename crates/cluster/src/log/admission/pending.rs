//! The batches that wait for their commit on one node.
//!
//! A burst may queue freely until many batches are overdue. From then on the queue holds only as many events as the
//! node committed within the last `max_delay`. By Little's law their delay is then `max_delay`, and each commit makes
//! room for one more batch, so the writers neither idle nor fall further behind.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use userseq_model::{Error, ErrorCode, Result};

/// Every batch counts as at least this many events, so that tiny batches cannot queue without bound.
const MIN_BATCH_COST: usize = 64;
/// A few large batches may be slow without a queue, so only this many overdue ones start the limit.
const MAX_OVERDUE_BATCH_COUNT: usize = 16;
/// This many batches may be pending however few were committed.
const MIN_BATCH_LIMIT: usize = 2;
/// The limit ends this many times `max_delay` after its last refusal.
const LIMIT_DURATION_FACTOR: u32 = 2;

pub(super) struct PendingBatches {
    capacity: usize,
    max_delay: Duration,
    /// The start time and the cost of each batch, by number, and thus oldest first.
    batches: BTreeMap<u64, (Instant, usize)>,
    cost: usize,
    next_number: u64,
    /// The time and the cost of each commit of the last `max_delay`, oldest first.
    commits: VecDeque<(Instant, usize)>,
    committed_cost: usize,
    limit_end_time: Instant,
}

impl PendingBatches {
    /// Creates a queue of at most `capacity` events.
    pub fn new(capacity: usize, max_delay: Duration) -> Self {
        let (batches, commits, limit_end_time) = (BTreeMap::new(), VecDeque::new(), Instant::now());
        Self { capacity, max_delay, batches, cost: 0, next_number: 0, commits, committed_cost: 0, limit_end_time }
    }

    /// Adds a batch and returns its number. A batch above the capacity needs an empty queue.
    pub fn insert(&mut self, event_count: usize) -> Result<u64> {
        let cost = event_count.max(MIN_BATCH_COST).min(self.capacity);
        if self.cost + cost > self.capacity {
            self.start_limiting();
            let message = format!("the queue of uncommitted batches is full ({} events)", self.capacity);
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        self.check_delay()?;
        let number = self.next_number;
        (self.cost, self.next_number) = (self.cost + cost, number + 1);
        self.batches.insert(number, (Instant::now(), cost));
        Ok(number)
    }

    /// Removes batch `number` if it is pending, and returns its cost.
    pub fn remove(&mut self, number: u64) -> usize {
        let cost = self.batches.remove(&number).map_or(0, |(_, cost)| cost);
        self.cost -= cost;
        cost
    }

    pub fn record_commit(&mut self, number: u64) {
        let cost = self.remove(number);
        self.commits.push_back((Instant::now(), cost));
        self.committed_cost += cost;
        self.remove_old_commits();
    }

    pub fn start_limiting(&mut self) {
        self.limit_end_time = Instant::now() + self.max_delay * LIMIT_DURATION_FACTOR;
    }

    /// Fails if one more batch would wait for longer than `max_delay`.
    pub fn check_delay(&mut self) -> Result<()> {
        self.remove_old_commits();
        let is_overdue = |(start_time, _): &(Instant, usize)| start_time.elapsed() > self.max_delay;
        let is_limited = Instant::now() < self.limit_end_time
            || self.batches.values().nth(MAX_OVERDUE_BATCH_COUNT - 1).is_some_and(is_overdue);
        if !is_limited || self.batches.len() < MIN_BATCH_LIMIT || self.cost < self.committed_cost {
            return Ok(());
        }
        self.start_limiting();
        let (batch_count, max_delay) = (self.batches.len(), self.max_delay);
        let message = format!("{batch_count} batches wait for a commit, more than this node commits in {max_delay:?}");
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    fn remove_old_commits(&mut self) {
        while let Some((_, cost)) = self.commits.pop_front_if(|(time, _)| time.elapsed() > self.max_delay) {
            self.committed_cost -= cost;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_DELAY: Duration = Duration::from_millis(1500);
    const TICKS_PER_SECOND: usize = 100;
    /// The time of a commit that does not queue.
    const BASE_DELAY: Duration = Duration::from_millis(300);

    /// Offers `offered_count` batches in each tick to a writer that commits one, and returns for each second the
    /// number that were accepted and the longest delay.
    async fn run_writer(offered_count: usize, second_count: usize) -> Vec<(usize, Duration)> {
        let (mut pending, mut queue) = (PendingBatches::new(usize::MAX, MAX_DELAY), VecDeque::new());
        let mut seconds = vec![(0, Duration::ZERO); second_count];
        for tick in 0..second_count * TICKS_PER_SECOND {
            let (accepted_count, max_delay) = &mut seconds[tick / TICKS_PER_SECOND];
            for number in (0..offered_count).filter_map(|_| pending.insert(1_000).ok()) {
                queue.push_back((number, Instant::now()));
                *accepted_count += 1;
            }
            if let Some((number, time)) = queue.pop_front_if(|(_, time)| time.elapsed() >= BASE_DELAY) {
                pending.record_commit(number);
                *max_delay = time.elapsed().max(*max_delay);
            }
            tokio::time::advance(Duration::from_secs(1) / TICKS_PER_SECOND as u32).await;
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn a_feed_within_the_capacity_is_never_refused() {
        assert_eq!(run_writer(1, 10).await, [(TICKS_PER_SECOND, BASE_DELAY); 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_overloaded_writer_accepts_its_capacity_in_every_second() {
        for (offered_count, settling_seconds) in [(2, 7), (5, 15)] {
            let seconds = run_writer(offered_count, 60).await;
            let is_steady =
                |&(count, delay): &(usize, Duration)| count == TICKS_PER_SECOND && delay < MAX_DELAY * 11 / 10;
            assert!(seconds[settling_seconds..].iter().all(is_steady), "{seconds:?}");
        }
    }
}
