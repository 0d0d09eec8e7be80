//! The source of time, randomness and execution of one node.

use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;

/// What the operating system provides to a node. A simulation substitutes a deterministic implementation.
pub trait Host: Send + Sync + 'static {
    /// Returns the wall clock in microseconds since the Unix epoch. It may jump in either direction.
    fn get_wall_time(&self) -> i64;
    /// Returns 64 random bits.
    fn generate_random(&self) -> u64;
    /// Polls `task` to completion in the background.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
    /// Runs `job` where it may block or use the CPU for a long time.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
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

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }
}
