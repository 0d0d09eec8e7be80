//! One boot of one machine: its wall clock, its tasks and its blocking pool.

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use userseq_model::Timestamp;
use userseq_runtime::{Environment, Host, JobPriority};
use userseq_storage::MemoryDisk;
use userseq_storage::sync::YieldReason;

use crate::job::{Job, Suspension};
use crate::scan_thread::ScanThread;
use crate::scheduler::{Scheduler, TaskGroup};
use crate::{Random, ScanCost};

/// 2026-01-01T00:00:00Z.
const START_TIME: Timestamp = 1_767_225_600_000_000;
/// The usual pause of a job, in milliseconds.
const SHORT_PAUSE: RangeInclusive<u64> = 1..=4;
/// A job that has written to the disk draws its longest pause from these, so that some merges span an epoch.
const MAX_LONG_PAUSES: [u64; 4] = [4, 4, 40, 600];
/// The share of its yields at which a job with pauses takes one.
const PAUSE_PROBABILITY: f64 = 0.25;
/// Makes a scan so late that another replica takes over its end, in milliseconds.
const SCAN_PAUSE: RangeInclusive<u64> = 20..=80;
const SCAN_PAUSE_PROBABILITY: f64 = 0.05;

/// The true time, which the clients read and from which a machine's wall clock may deviate.
#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub(crate) fn start() -> Self {
        Self(Instant::now())
    }

    pub(crate) fn get_time(self) -> Timestamp {
        START_TIME + self.0.elapsed().as_micros() as i64
    }
}

/// How a boot ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The process dies. Unsynced writes survive, and peers get connection errors.
    Kill,
    /// The machine loses power. Unsynced writes are lost or torn, and peers get no answer.
    PowerLoss,
}

/// The faults of a machine that outlast a boot.
#[derive(Default)]
pub(crate) struct HostFaults {
    /// The error of the wall clock in microseconds.
    pub clock_offset: i64,
    /// The periods in which `clock_offset` was not 0.
    pub wrong_clock_periods: Vec<Range<Timestamp>>,
    /// The most time that a blocking job waits, beyond its normal few milliseconds.
    pub max_job_delay: Duration,
    /// Without it, scans take only the time of their random pauses.
    pub scan_cost: Option<ScanCost>,
}

pub(crate) struct SimulatedHost {
    pub environment: Environment,
    pub disk: MemoryDisk,
    scheduler: Scheduler,
    random: Random,
    faults: Arc<Mutex<HostFaults>>,
    tasks: Arc<TaskGroup>,
    /// Starts with the first scan that has a cost.
    scan_thread: OnceLock<Arc<ScanThread>>,
    crash: Mutex<Option<Crash>>,
    /// The crash that is due once the disk's operation count exceeds this number.
    crash_trigger: Mutex<Option<(u64, Crash)>>,
}

/// The host as its environment holds it, without a reference cycle.
struct HostHandle(Weak<SimulatedHost>, Clock);

impl SimulatedHost {
    pub(crate) fn boot(
        address: &str,
        disk: MemoryDisk,
        faults: Arc<Mutex<HostFaults>>,
        scheduler: Scheduler,
        random: Random,
        clock: Clock,
    ) -> Arc<Self> {
        let tasks = TaskGroup::new(tracing::error_span!(parent: None, "node", address = %address));
        Arc::new_cyclic(|host| {
            let environment = Environment::new(Arc::new(HostHandle(host.clone(), clock)));
            let (scan_thread, crash, crash_trigger) = Default::default();
            Self { environment, disk, scheduler, random, faults, tasks, scan_thread, crash, crash_trigger }
        })
    }

    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.scheduler.set_paused(&self.tasks, is_paused);
    }

    /// Ends the boot, unless it has ended. No destructor of the node reaches the disk.
    pub(crate) fn crash(&self, crash: Crash) {
        if self.get_crash().is_some() {
            return;
        }
        *self.crash.lock() = Some(crash);
        self.disk.restart();
        self.environment.shut_down();
        self.set_paused(false);
    }

    pub(crate) fn get_crash(&self) -> Option<Crash> {
        *self.crash.lock()
    }

    /// Lets `operation_count` more disk operations succeed and crashes at the next, before the node sees its outcome.
    pub(crate) fn crash_after(&self, operation_count: u64, crash: Crash) {
        self.disk.fail_after(operation_count);
        *self.crash_trigger.lock() = Some((self.disk.operation_count() + operation_count, crash));
    }

    /// Runs `job` with random pauses, in which other jobs and tasks run. A scan that has a cost takes that instead.
    async fn run_job(&self, mut job: Job, priority: JobPriority) {
        let scan_cost = self.faults.lock().scan_cost.filter(|_| priority == JobPriority::Scan);
        let (has_pauses, mut max_long_pause) = (self.random.draw_bool(0.5), None);
        while let Some((suspended_job, suspension)) = job.resume(scan_cost.is_some()) {
            job = suspended_job;
            let reason = match suspension {
                Suspension::Storage(reason) => reason,
                Suspension::Scan(scan) => {
                    let scan_thread = self.scan_thread.get_or_init(|| self.start_scan_thread());
                    scan_thread.wait_for_service(*scan, scan_cost.expect("the job was resumed with a cost")).await;
                    continue;
                }
            };
            self.crash_if_due();
            if reason == YieldReason::DiskWrite {
                max_long_pause.get_or_insert_with(|| self.random.pick(MAX_LONG_PAUSES));
            }
            let pause = match (reason, max_long_pause) {
                (YieldReason::Blocked, _) => SHORT_PAUSE,
                _ if scan_cost.is_some() => continue,
                (YieldReason::Scan, _) if self.random.draw_bool(SCAN_PAUSE_PROBABILITY) => SCAN_PAUSE,
                _ if !has_pauses || !self.random.draw_bool(PAUSE_PROBABILITY) => continue,
                (YieldReason::Lock, Some(max_pause)) => 1..=max_pause,
                _ => SHORT_PAUSE,
            };
            sleep(self.random.draw_duration(pause)).await;
        }
        self.crash_if_due();
    }

    /// Like a job, the thread outlasts a crash, so that the scans in its queue end.
    fn start_scan_thread(&self) -> Arc<ScanThread> {
        let scan_thread = Arc::new(ScanThread::new());
        let (own_thread, faults) = (scan_thread.clone(), self.faults.clone());
        let get_cost = move || faults.lock().scan_cost.expect("a cost is never removed");
        self.scheduler.spawn_in_group(&self.tasks, Box::pin(async move { own_thread.serve_scans(get_cost).await }));
        scan_thread
    }

    fn crash_if_due(&self) {
        let trigger = self.crash_trigger.lock().take_if(|(limit, _)| self.disk.operation_count() > *limit);
        if let Some((_, crash)) = trigger {
            tracing::info!("{crash:?} during a disk operation");
            self.crash(crash);
        }
    }
}

impl Host for HostHandle {
    fn get_wall_time(&self) -> i64 {
        self.1.get_time() + self.0.upgrade().map_or(0, |host| host.faults.lock().clock_offset)
    }

    fn generate_random(&self) -> u64 {
        self.0.upgrade().map_or(0, |host| host.random.draw(0..=u64::MAX))
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        if let Some(host) = self.0.upgrade() {
            host.scheduler.spawn_in_group(&host.tasks, task);
        }
    }

    /// A job starts after a random delay, so jobs complete in any order.
    fn spawn_blocking(&self, priority: JobPriority, job: Box<dyn FnOnce() + Send>) {
        let Some(host) = self.0.upgrade() else { return };
        let max_delay = host.faults.lock().max_job_delay + host.random.pick([0, 0, 1, 4].map(Duration::from_millis));
        let delay = host.random.draw_duration(0..=max_delay.as_millis() as u64);
        self.spawn_task(Box::pin(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            host.run_job(Job::new(job), priority).await;
        }));
    }

    fn get_transfer_share(&self) -> f64 {
        self.0.upgrade().and_then(|host| Some(host.scan_thread.get()?.get_transfer_share())).unwrap_or(1.0)
    }
}
