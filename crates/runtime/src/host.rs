//! The source of time, randomness and execution of one node.

use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;

/// The share of a contended core that a blocking job gets. Scan threads come between the first two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobPriority {
    /// That of heartbeats and the log.
    Normal,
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
