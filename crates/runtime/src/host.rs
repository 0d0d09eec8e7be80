//! The source of time, randomness and execution of one node.

use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};

use crate::budget::{BUDGET, count_cores, run_budgeted_job};

const FEED_THREADS_PER_CORE: usize = 2;
/// More than the jobs that can exist at a time: each caller limits its own.
const MAX_WAITING_THREAD_COUNT: usize = 512;
/// Scan threads have 5. Beside one, these get a third, a quarter and a tenth of a core until the budget pauses them.
const FEED_NICENESS: i32 = 8;
const LOW_NICENESS: i32 = 10;
const BACKGROUND_NICENESS: i32 = 15;

static LOG_POOL: LazyLock<Runtime> = LazyLock::new(|| create_pool("log", MAX_WAITING_THREAD_COUNT, 0));
static SCAN_POOL: LazyLock<Runtime> = LazyLock::new(|| create_pool("query", MAX_WAITING_THREAD_COUNT, 0));
static FEED_POOL: LazyLock<Runtime> =
    LazyLock::new(|| create_pool("feed", FEED_THREADS_PER_CORE * (count_cores() + 1), FEED_NICENESS));
static REPLICATION_POOL: LazyLock<Runtime> =
    LazyLock::new(|| create_pool("replication", count_cores() + 1, FEED_NICENESS));
static BULK_POOL: LazyLock<Runtime> = LazyLock::new(|| create_pool("bulk", count_cores() + 1, LOW_NICENESS));

static JOB_END_HOOK: OnceLock<fn()> = OnceLock::new();

/// Makes the thread of each blocking job of [`SystemHost`] call `hook` after the job. Only the first call has an effect.
pub fn set_job_end_hook(hook: fn()) {
    JOB_END_HOOK.get_or_init(|| hook);
}

fn create_pool(name: &str, thread_count: usize, niceness: i32) -> Runtime {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(thread_count).thread_name(name);
    builder.on_thread_start(move || _ = rustix::process::nice(niceness));
    builder.build().expect("the runtime has no driver that can fail")
}

/// How a blocking job competes with scans. The budget that follows their load is described in `docs/balancing.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobPriority {
    /// Above scans, and never queued behind other work: the syncs of segments and of Raft.
    Log,
    /// Above scans: the short steps of a request.
    Normal,
    /// A job that hands its work to the scan threads and waits for them. It takes no thread from a short step.
    Scan,
    /// Below scans, but never paused, for work that queries or the catalog depend on.
    Unbudgeted,
    /// The work that grows with the live feed. It has a budget of its own, so that neither an overload of the feed nor one
    /// of the scans starves the other.
    Feed,
    /// The part of that work which scans wait for: reading and applying the log. It counts against the budget of the feed,
    /// but pauses only if it overdraws that by itself.
    Replication,
    /// A short step of a load or an export, in the background budget. These share a thread per core, so they must not wait
    /// for each other or for the network.
    Bulk,
    /// Work that a client waits for, in the background budget.
    Low,
    /// Work that only has to finish some time, in the background budget.
    Background,
}

/// What the operating system provides to a node. A simulation substitutes a deterministic implementation.
pub trait Host: Send + Sync + 'static {
    /// Returns the wall clock in microseconds since the Unix epoch. It may jump in either direction.
    fn get_wall_time(&self) -> i64;
    /// Returns 64 random bits.
    fn generate_random(&self) -> u64;
    /// Polls `task` to completion in the background.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
    /// Runs `job` where it may block or use the CPU for a long time.
    fn spawn_blocking(&self, priority: JobPriority, job: Box<dyn FnOnce() + Send>);
    /// See [`crate::Environment::record_scans`]. By default nothing is budgeted.
    fn record_scans(&self, _busy_time: Duration, _disk_time: Duration) {}
    /// See [`crate::Environment::get_transfer_share`].
    fn get_transfer_share(&self) -> f64 {
        1.0
    }
}

/// The system clock, system entropy and the current tokio runtime.
#[derive(Debug, Clone, Copy, Default)]
pub struct SystemHost;

impl Host for SystemHost {
    fn get_wall_time(&self) -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_micros() as i64)
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_blocking(&self, priority: JobPriority, job: Box<dyn FnOnce() + Send>) {
        let job = move || {
            run_budgeted_job(priority, job);
            JOB_END_HOOK.get().inspect(|hook| hook());
        };
        let niceness = match priority {
            JobPriority::Normal => return drop(tokio::task::spawn_blocking(job)),
            JobPriority::Log => return drop(LOG_POOL.spawn_blocking(job)),
            JobPriority::Scan => return drop(SCAN_POOL.spawn_blocking(job)),
            JobPriority::Feed => return drop(FEED_POOL.spawn_blocking(job)),
            JobPriority::Replication => return drop(REPLICATION_POOL.spawn_blocking(job)),
            JobPriority::Bulk => return drop(BULK_POOL.spawn_blocking(job)),
            JobPriority::Unbudgeted | JobPriority::Low => LOW_NICENESS,
            JobPriority::Background => BACKGROUND_NICENESS,
        };
        // A thread cannot regain its priority, so it does not come from the pool. On Linux the value applies to this
        // thread and to those that it starts, and also sets their I/O priority.
        let run_job = move || {
            let _ = rustix::process::nice(niceness);
            job();
        };
        std::thread::Builder::new().name("background".to_owned()).spawn(run_job).expect("cannot start a thread");
    }

    fn record_scans(&self, busy_time: Duration, disk_time: Duration) {
        BUDGET.lock().record_scans(busy_time, disk_time, Instant::now());
    }

    fn get_transfer_share(&self) -> f64 {
        BUDGET.lock().get_transfer_share(Instant::now())
    }
}
