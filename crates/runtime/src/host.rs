//! The source of time, randomness and execution of one node.

use std::num::NonZero;
use std::sync::LazyLock;
use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};

const FEED_THREADS_PER_CORE: usize = 2;
const FEED_NICENESS: i32 = 8;

/// The threads of [`JobPriority::Feed`]. Their number bounds the share of the cores that they can take from scans.
static FEED_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(FEED_THREADS_PER_CORE * (core_count + 1)).thread_name("feed");
    builder.on_thread_start(|| _ = rustix::process::nice(FEED_NICENESS));
    builder.build().expect("the runtime has no driver that can fail")
});

/// The share of a contended core that a blocking job gets. Scan threads come between the first two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobPriority {
    /// That of heartbeats and of the syncs of the log.
    Normal,
    /// A third of a core beside a scan thread, and at most two thirds for all such jobs together. It is for the work that grows
    /// with the live feed, so that neither an overload of the feed nor one of the scans starves the other.
    Feed,
    /// A quarter of a core beside a scan thread, for work that a client waits for.
    Low,
    /// A tenth of a core beside a scan thread, for work that only has to finish some time.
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
        let niceness = match priority {
            JobPriority::Normal => return drop(tokio::task::spawn_blocking(job)),
            JobPriority::Feed => return drop(FEED_POOL.spawn_blocking(job)),
            JobPriority::Low => 10,
            JobPriority::Background => 15,
        };
        // A thread cannot regain its priority, so it does not come from the pool. On Linux the value applies to this
        // thread and to those that it starts, and also sets their I/O priority.
        let run_job = move || {
            let _ = rustix::process::nice(niceness);
            job();
        };
        std::thread::Builder::new().name("background".to_owned()).spawn(run_job).expect("cannot start a thread");
    }
}
