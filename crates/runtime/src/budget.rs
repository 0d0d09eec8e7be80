//! The one budget of a process for all work other than queries. It follows the load of the queries.
//!
//! Such work may use what the scans of the last seconds have left of the cores and of the disk, and a minimum share in any
//! case. A job that has overdrawn the budget pauses before it starts, or after a read or a write.

use std::cell::Cell;
use std::num::NonZero;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::JobPriority;

/// The time constant of the query load, and the time for which unused budget is saved.
const LOAD_DECAY_TIME: Duration = Duration::from_secs(2);
/// A lower query load limits nothing.
const MIN_LOAD: f64 = 0.05;
/// The share of the cores that the live feed always has.
const MIN_FEED_SHARE: f64 = 0.2;
/// The share of the cores, of the disk's time and of the rate of repair that other work always has.
const MIN_BACKGROUND_SHARE: f64 = 0.1;
/// The longest pause before a job. A larger debt is forgiven.
const MAX_START_PAUSE: Duration = Duration::from_secs(3);
/// The longest pause within a job, which may hold a lock.
const MAX_INNER_PAUSE: Duration = Duration::from_millis(100);

pub(crate) static BUDGET: LazyLock<Mutex<Budget>> = LazyLock::new(|| Budget::new(count_cores(), Instant::now()).into());

thread_local! {
    /// The CPU time of this thread when its job was last charged, if that job may pause after its reads and writes.
    static CHARGED_CPU_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

#[derive(Clone, Copy)]
enum Resource {
    FeedCpu,
    /// A part of [`Self::FeedCpu`].
    ReplicationCpu,
    BackgroundCpu,
    BackgroundDisk,
}

/// The recent load of the scans, and what other work may use beside it. A simulated host has one of its own.
pub struct Budget {
    core_count: f64,
    update_time: Instant,
    /// The recent shares of the time of all cores that scans have computed, and have waited for the disk.
    cpu_load: f64,
    disk_load: f64,
    /// By [`Resource`]: the seconds that may be used without a pause. A debt is negative.
    credits: [f64; 4],
}

impl Budget {
    /// Starts without load.
    pub fn new(core_count: usize, now: Instant) -> Self {
        Self { core_count: core_count as f64, update_time: now, cpu_load: 0.0, disk_load: 0.0, credits: [0.0; 4] }
    }

    /// Both times are sums over threads, and `busy_time` includes `disk_time`.
    pub fn record_scans(&mut self, busy_time: Duration, disk_time: Duration, now: Instant) {
        self.advance_time(now);
        self.cpu_load += busy_time.saturating_sub(disk_time).div_duration_f64(LOAD_DECAY_TIME) / self.core_count;
        self.disk_load += disk_time.div_duration_f64(LOAD_DECAY_TIME) / self.core_count;
    }

    /// Returns the share of its full rate that a background transfer may have.
    pub fn get_transfer_share(&mut self, now: Instant) -> f64 {
        self.advance_time(now);
        get_spare_share(self.cpu_load + self.disk_load, MIN_BACKGROUND_SHARE).unwrap_or(1.0)
    }

    /// Returns the seconds of `resource` that may be used in a second, or `None` if there is no limit.
    fn get_rate(&self, resource: Resource) -> Option<f64> {
        match resource {
            Resource::FeedCpu | Resource::ReplicationCpu => {
                Some(get_spare_share(self.cpu_load, MIN_FEED_SHARE)? * self.core_count)
            }
            // Such jobs stretch the scans by about their minimum share, and so would count twice.
            Resource::BackgroundCpu => {
                Some((get_spare_share(self.cpu_load, 0.0)? + MIN_BACKGROUND_SHARE) * self.core_count)
            }
            Resource::BackgroundDisk => get_spare_share(self.disk_load, MIN_BACKGROUND_SHARE),
        }
    }

    fn advance_time(&mut self, now: Instant) {
        let elapsed = now - self.update_time;
        self.update_time += elapsed;
        let decay = (-elapsed.div_duration_f64(LOAD_DECAY_TIME)).exp();
        (self.cpu_load, self.disk_load) = (self.cpu_load * decay, self.disk_load * decay);
        for resource in [Resource::FeedCpu, Resource::ReplicationCpu, Resource::BackgroundCpu, Resource::BackgroundDisk]
        {
            let (rate, credit) = (self.get_rate(resource), &mut self.credits[resource as usize]);
            let refill = |rate: f64| (*credit + rate * elapsed.as_secs_f64()).min(rate * LOAD_DECAY_TIME.as_secs_f64());
            *credit = rate.map_or(0.0, refill);
        }
    }

    /// Returns the time until `resource` has no debt.
    fn charge_time(&mut self, resource: Resource, used_time: Duration, now: Instant) -> Duration {
        self.advance_time(now);
        if matches!(resource, Resource::ReplicationCpu) {
            self.charge_time(Resource::FeedCpu, used_time, now);
        }
        let Some(rate) = self.get_rate(resource) else { return Duration::ZERO };
        let credit = &mut self.credits[resource as usize];
        *credit = (*credit - used_time.as_secs_f64()).max(-rate * MAX_START_PAUSE.as_secs_f64());
        Duration::from_secs_f64((-*credit).max(0.0) / rate)
    }
}

fn get_spare_share(load: f64, min_share: f64) -> Option<f64> {
    (load >= MIN_LOAD).then(|| (1.0 - load).max(min_share))
}

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Runs `job` on this thread, within the budget of `priority`.
pub(crate) fn run_budgeted_job(priority: JobPriority, job: impl FnOnce()) {
    let (resource, may_pause) = match priority {
        JobPriority::Log | JobPriority::Normal | JobPriority::Scan | JobPriority::Unbudgeted => return job(),
        // Commits wait for the locks of these jobs.
        JobPriority::Feed => (Resource::FeedCpu, false),
        JobPriority::Replication => (Resource::ReplicationCpu, false),
        JobPriority::Bulk | JobPriority::Low | JobPriority::Background => (Resource::BackgroundCpu, true),
    };
    let pause = BUDGET.lock().charge_time(resource, Duration::ZERO, Instant::now());
    std::thread::sleep(pause);
    let start_cpu_time = read_thread_cpu_time();
    CHARGED_CPU_TIME.set(may_pause.then_some(start_cpu_time));
    job();
    let cpu_time = read_thread_cpu_time() - CHARGED_CPU_TIME.take().unwrap_or(start_cpu_time);
    BUDGET.lock().charge_time(resource, cpu_time, Instant::now());
}

/// Charges a read, a write or a sync that took `disk_time` to the background job of this thread, if there is one, and
/// pauses that while the budget is overdrawn.
pub fn charge_disk_operation(disk_time: Duration) {
    let Some(charged_cpu_time) = CHARGED_CPU_TIME.get() else { return };
    let (cpu_time, now, mut budget) = (read_thread_cpu_time(), Instant::now(), BUDGET.lock());
    CHARGED_CPU_TIME.set(Some(cpu_time));
    let cpu_pause = budget.charge_time(Resource::BackgroundCpu, cpu_time - charged_cpu_time, now);
    let disk_pause = budget.charge_time(Resource::BackgroundDisk, disk_time, now);
    drop(budget);
    std::thread::sleep(cpu_pause.max(disk_pause).min(MAX_INNER_PAUSE));
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Runs jobs that always have work beside scans that take `(cpu_load, disk_load)` of the cores, in phases of 60 s.
    /// Returns what the jobs got in each phase, in percent of one core or of the disk.
    fn measure_usage(core_count: usize, job_count: usize, resource: Resource, loads: &[(f64, f64)]) -> Vec<u32> {
        let mut now = Instant::now();
        let (mut budget, mut resume_times) = (Budget::new(core_count, now), vec![now; job_count]);
        let run_phase = |&(cpu_load, disk_load): &(f64, f64)| {
            let mut step_count = 0;
            for step in 0..7000 {
                now += STEP;
                let [busy_time, disk_time] =
                    [cpu_load + disk_load, disk_load].map(|load| STEP.mul_f64(load * core_count as f64));
                budget.record_scans(busy_time, disk_time, now);
                for resume_time in resume_times.iter_mut().filter(|time| **time <= now) {
                    *resume_time = now + budget.charge_time(resource, STEP, now);
                    // The first ten seconds are not measured.
                    step_count += u32::from(step >= 1000);
                }
            }
            (step_count + 30) / 60
        };
        loads.iter().map(run_phase).collect()
    }

    #[test]
    fn background_work_gets_what_queries_leave_and_a_tenth() {
        let loads = [(0.0, 0.0), (0.6, 0.0), (1.0, 0.0), (0.0, 0.0)];
        assert_eq!(measure_usage(1, 1, Resource::BackgroundCpu, &loads), [100, 50, 10, 100]);
    }

    #[test]
    fn the_budget_is_for_all_jobs_together_and_grows_with_the_cores() {
        assert_eq!(measure_usage(1, 5, Resource::BackgroundCpu, &[(1.0, 0.0)]), [10]);
        assert_eq!(measure_usage(32, 16, Resource::BackgroundCpu, &[(1.01, 0.0)]), [320]);
    }

    #[test]
    fn the_feed_keeps_a_fifth_of_the_cores() {
        assert_eq!(measure_usage(1, 4, Resource::FeedCpu, &[(1.0, 0.0)]), [20]);
    }

    #[test]
    fn replication_delays_other_work_of_the_feed_and_is_not_delayed_by_it() {
        let measure_pause = |charged_resource, paused_resource| {
            let now = Instant::now();
            let mut budget = Budget::new(1, now);
            budget.record_scans(LOAD_DECAY_TIME, Duration::ZERO, now);
            budget.charge_time(charged_resource, Duration::from_millis(200), now);
            budget.charge_time(paused_resource, Duration::ZERO, now).as_secs_f64().round()
        };
        assert_eq!(measure_pause(Resource::FeedCpu, Resource::ReplicationCpu), 0.0);
        assert_eq!(measure_pause(Resource::ReplicationCpu, Resource::FeedCpu), 1.0);
        assert_eq!(measure_pause(Resource::ReplicationCpu, Resource::ReplicationCpu), 1.0);
    }

    #[test]
    fn the_disk_is_limited_only_while_scans_wait_for_it() {
        assert_eq!(measure_usage(1, 1, Resource::BackgroundDisk, &[(1.0, 0.0), (0.0, 1.0)]), [100, 10]);
    }

    #[test]
    fn transfers_slow_down_with_the_query_load_and_recover() {
        let now = Instant::now();
        let mut budget = Budget::new(1, now);
        budget.record_scans(LOAD_DECAY_TIME, Duration::ZERO, now);
        assert_eq!([0, 60].map(|seconds| budget.get_transfer_share(now + Duration::from_secs(seconds))), [0.1, 1.0]);
    }
}
