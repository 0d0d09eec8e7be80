//! The batches that wait for their commit on one node.
//!
//! A burst may queue freely until many batches are overdue. From then on the queue holds only as many events as the
//! node committed within the last `max_delay`. By Little's law their delay is then `max_delay`, and each commit makes
//! room for one more batch, so the writers neither idle nor fall further behind. If even a short queue takes
//! half of `max_delay`, as on a slow disk, twice its delay applies instead: the limit would otherwise shrink to nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use userseq_model::{Error, ErrorCode, Result};

/// Every batch counts as at least this many events, so that tiny batches cannot queue without bound.
const MIN_BATCH_COST: usize = 64;
/// A queue that holds up to this fraction of its capacity admits a batch of any size, so a light feed cannot starve one.
const NEARLY_EMPTY_DIVISOR: usize = 8;
/// A few large batches may be slow without a queue, so only this many overdue ones start the limit.
const MAX_OVERDUE_BATCH_COUNT: usize = 16;
/// This many batches may be pending however few were committed. Such a queue counts as short.
const MIN_BATCH_LIMIT: usize = 4;
/// The limit ends this many times `max_delay` after its last refusal.
const LIMIT_DURATION_FACTOR: u32 = 2;

#[derive(Clone, Copy)]
struct PendingBatch {
    start_time: Instant,
    cost: usize,
    found_short_queue: bool,
}

pub(super) struct PendingBatches {
    capacity: usize,
    max_delay: Duration,
    /// The delay of the last batch that found a short queue, or of a faster one since.
    base_delay: Duration,
    /// By number, and thus oldest first.
    batches: BTreeMap<u64, PendingBatch>,
    cost: usize,
    next_number: u64,
    /// The time and the cost of each commit within the target delay, oldest first.
    commits: VecDeque<(Instant, usize)>,
    committed_cost: usize,
    limit_end_time: Instant,
}

impl PendingBatches {
    /// Creates a queue that is full at `capacity` events.
    pub fn new(capacity: usize, max_delay: Duration) -> Self {
        let (base_delay, batches, cost, next_number, commits, committed_cost) = Default::default();
        let limit_end_time = Instant::now();
        Self { capacity, max_delay, base_delay, batches, cost, next_number, commits, committed_cost, limit_end_time }
    }

    /// Adds a batch and returns its number. A batch above the capacity needs a nearly empty queue.
    pub fn insert(&mut self, event_count: usize) -> Result<u64> {
        let cost = event_count.max(MIN_BATCH_COST).min(self.capacity);
        if self.cost + cost > self.capacity && self.cost > self.capacity / NEARLY_EMPTY_DIVISOR {
            self.start_limiting();
            let message = format!("the queue of uncommitted batches is full ({} events)", self.capacity);
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        self.check_delay()?;
        let number = self.next_number;
        (self.cost, self.next_number) = (self.cost + cost, number + 1);
        let found_short_queue = self.batches.len() < MIN_BATCH_LIMIT;
        self.batches.insert(number, PendingBatch { start_time: Instant::now(), cost, found_short_queue });
        Ok(number)
    }

    /// Removes batch `number` if it is pending.
    pub fn remove(&mut self, number: u64) {
        self.cost -= self.batches.remove(&number).map_or(0, |batch| batch.cost);
    }

    pub fn record_commit(&mut self, number: u64) {
        let PendingBatch { start_time, cost, found_short_queue } = self.batches[&number];
        self.remove(number);
        let delay = start_time.elapsed();
        self.base_delay = if found_short_queue { delay } else { delay.min(self.base_delay) };
        self.commits.push_back((Instant::now(), cost));
        self.committed_cost += cost;
        self.remove_old_commits();
    }

    pub fn start_limiting(&mut self) {
        self.limit_end_time = Instant::now() + self.max_delay * LIMIT_DURATION_FACTOR;
    }

    /// Fails if one more batch would wait for longer than the target delay.
    pub fn check_delay(&mut self) -> Result<()> {
        self.remove_old_commits();
        let is_overdue = |batch: &PendingBatch| batch.start_time.elapsed() > self.get_target_delay();
        let is_limited = Instant::now() < self.limit_end_time
            || self.batches.values().nth(MAX_OVERDUE_BATCH_COUNT - 1).is_some_and(is_overdue);
        if !is_limited || self.batches.len() < MIN_BATCH_LIMIT || self.cost < self.committed_cost {
            return Ok(());
        }
        self.start_limiting();
        let (batch_count, max_delay) = (self.batches.len(), self.get_target_delay());
        let message =
            format!("{batch_count} batches wait for a commit, more than this node commits in {max_delay:.1?}");
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    fn get_target_delay(&self) -> Duration {
        self.max_delay.max(2 * self.base_delay)
    }

    fn remove_old_commits(&mut self) {
        let target_delay = self.get_target_delay();
        while let Some((_, cost)) = self.commits.pop_front_if(|(time, _)| time.elapsed() > target_delay) {
            self.committed_cost -= cost;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_DELAY: Duration = Duration::from_millis(1500);
    const TICKS_PER_SECOND: usize = 100;
    const BASE_DELAY: Duration = Duration::from_millis(300);

    /// Offers `offered_count` batches in each tick to a writer that commits one after `base_delay`, and returns for each second the
    /// number that were accepted and the longest delay.
    async fn run_writer(base_delay: Duration, offered_count: usize, second_count: usize) -> Vec<(usize, Duration)> {
        let (mut pending, mut queue) = (PendingBatches::new(usize::MAX, MAX_DELAY), VecDeque::new());
        let mut seconds = vec![(0, Duration::ZERO); second_count];
        for tick in 0..second_count * TICKS_PER_SECOND {
            let (accepted_count, max_delay) = &mut seconds[tick / TICKS_PER_SECOND];
            for number in (0..offered_count).filter_map(|_| pending.insert(1_000).ok()) {
                queue.push_back((number, Instant::now()));
                *accepted_count += 1;
            }
            if let Some((number, time)) = queue.pop_front_if(|(_, time)| time.elapsed() >= base_delay) {
                pending.record_commit(number);
                *max_delay = time.elapsed().max(*max_delay);
            }
            tokio::time::advance(Duration::from_secs(1) / TICKS_PER_SECOND as u32).await;
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn a_feed_within_the_capacity_is_never_refused() {
        assert_eq!(run_writer(BASE_DELAY, 1, 10).await, [(TICKS_PER_SECOND, BASE_DELAY); 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_commits_do_not_lower_the_throughput() {
        for base_seconds in [2, 5] {
            let seconds = run_writer(Duration::from_secs(base_seconds), 1, 120).await;
            assert!(seconds[60..].iter().all(|&(count, _)| count == TICKS_PER_SECOND), "{seconds:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_overloaded_writer_accepts_its_capacity_in_every_second() {
        for (offered_count, settling_seconds) in [(2, 7), (5, 15)] {
            let seconds = run_writer(BASE_DELAY, offered_count, 60).await;
            let is_steady =
                |&(count, delay): &(usize, Duration)| count == TICKS_PER_SECOND && delay < MAX_DELAY * 11 / 10;
            assert!(seconds[settling_seconds..].iter().all(is_steady), "{seconds:?}");
        }
    }
}
