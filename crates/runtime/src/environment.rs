//! The lifetime of one boot of a node.
//!
//! Invariant: after [`Environment::shut_down`] no task of the environment is polled and no blocking job starts.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::{Host, JobPriority, SystemHost};

/// Clock, randomness and task spawning for one boot of one node. Clones share the same lifetime.
#[derive(Clone)]
pub struct Environment {
    host: Arc<dyn Host>,
    shutdown: CancellationToken,
    tracker: TaskTracker,
    /// The first call of [`Self::get_next_tick`].
    tick_origin: Arc<OnceLock<Instant>>,
}

impl Environment {
    /// Creates an environment on `host`.
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { host, shutdown: CancellationToken::new(), tracker: TaskTracker::new(), tick_origin: Arc::default() }
    }

    /// Creates an environment on [`SystemHost`].
    pub fn from_system() -> Self {
        Self::new(Arc::new(SystemHost))
    }

    /// Creates an environment that can be shut down by itself, and that shuts down with this one.
    pub fn create_child(&self) -> Self {
        Self { shutdown: self.shutdown.child_token(), ..Self::new(Arc::new(ParentHost(self.clone()))) }
    }

    /// Returns the wall clock in microseconds since the Unix epoch. Use `tokio::time` for durations.
    pub fn get_wall_time(&self) -> i64 {
        self.host.get_wall_time()
    }

    /// Returns 64 random bits.
    pub fn generate_random(&self) -> u64 {
        self.host.generate_random()
    }

    /// Returns a random duration between half of `duration` and one and a half times `duration`.
    pub fn add_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(0.5 + (self.generate_random() % 1024) as f64 / 1024.0)
    }

    /// Returns the next multiple of `period`, counted from an origin that all tasks of this environment share.
    pub fn get_next_tick(&self, period: Duration) -> Instant {
        let now = Instant::now();
        let elapsed = now - *self.tick_origin.get_or_init(|| now);
        now + period - Duration::from_nanos((elapsed.as_nanos() % period.as_nanos().max(1)) as u64)
    }

    /// Sleeps until [`Self::get_next_tick`]. Periodic local work uses this, so that its tasks share their wake-ups: on a busy
    /// core, one of those costs more than most tasks do.
    pub async fn sleep_until_tick(&self, period: Duration) {
        tokio::time::sleep_until(self.get_next_tick(period)).await;
    }

    /// Runs `future` in the background until it completes, is aborted, or the node shuts down.
    pub fn spawn<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (sender, receiver) = oneshot::channel();
        let token = self.shutdown.child_token();
        let cancellation = token.clone();
        self.host.spawn_task(Box::pin(self.tracker.track_future(async move {
            tokio::select! {
                biased;
                () = cancellation.cancelled() => {}
                output = future => drop(sender.send(output)),
            }
        })));
        Task { receiver, token, aborts_on_drop: false }
    }

    /// Runs `job` on the blocking pool. If the future is dropped, a job that has started runs to its end, and one
    /// that is waiting for a thread is discarded.
    ///
    /// After shutdown the job does not run and the future never completes.
    ///
    /// # Panics
    /// If `job` panics.
    pub async fn run_blocking<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_blocking_at(JobPriority::Normal, job).await
    }

    /// Like [`Self::run_blocking`]. A job whose priority has no pool gets a thread of its own, so limit their number.
    pub async fn run_blocking_at<T: Send + 'static>(
        &self,
        priority: JobPriority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let (shutdown, token) = (self.shutdown.clone(), self.tracker.token());
        self.host.spawn_blocking(
            priority,
            Box::new(move || {
                let _token = token;
                let is_needed = !shutdown.is_cancelled() && !sender.is_closed();
                drop(sender.send(is_needed.then(job)));
            }),
        );
        match receiver.await {
            Ok(Some(output)) => output,
            Ok(None) => std::future::pending().await,
            Err(_) => panic!("a blocking job panicked or its runtime stopped"),
        }
    }

    /// Adds to the query load, which the budget of background work follows. Both times are sums over the scan threads
    /// since the last call, and `busy_time` includes `disk_time`.
    pub fn record_scans(&self, busy_time: Duration, disk_time: Duration) {
        self.host.record_scans(busy_time, disk_time);
    }

    /// Returns the share of its full rate, from 0.1 to 1, that the query load leaves to a background transfer.
    pub fn get_transfer_share(&self) -> f64 {
        self.host.get_transfer_share()
    }

    /// Cancels every task, as the death of the process would.
    pub fn shut_down(&self) {
        self.shutdown.cancel();
        self.tracker.close();
    }

    /// Returns whether [`Self::shut_down`] was called.
    pub fn is_shut_down(&self) -> bool {
        self.shutdown.is_cancelled()
    }

    /// Waits until the node has shut down, every task is dropped and every blocking job has returned.
    pub async fn wait_until_stopped(&self) {
        self.tracker.wait().await;
    }
}

/// Makes the tasks and jobs of a child environment count as its parent's.
struct ParentHost(Environment);

impl Host for ParentHost {
    fn get_wall_time(&self) -> i64 {
        self.0.get_wall_time()
    }

    fn generate_random(&self) -> u64 {
        self.0.generate_random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.0.host.spawn_task(Box::pin(self.0.tracker.track_future(task)));
    }

    fn spawn_blocking(&self, priority: JobPriority, job: Box<dyn FnOnce() + Send>) {
        let token = self.0.tracker.token();
        self.0.host.spawn_blocking(
            priority,
            Box::new(move || {
                job();
                drop(token);
            }),
        );
    }

    fn record_scans(&self, busy_time: Duration, disk_time: Duration) {
        self.0.record_scans(busy_time, disk_time);
    }

    fn get_transfer_share(&self) -> f64 {
        self.0.get_transfer_share()
    }
}

/// The task was aborted, panicked, or its node shut down.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the task was cancelled")]
pub struct Cancelled;

/// The handle of a spawned task. Dropping it detaches the task, unless [`Task::abort_on_drop`] was called.
#[derive(Debug)]
pub struct Task<T> {
    receiver: oneshot::Receiver<T>,
    token: CancellationToken,
    aborts_on_drop: bool,
}

impl<T> Task<T> {
    /// Cancels the task at its next suspension point.
    pub fn abort(&self) {
        self.token.cancel();
    }

    /// Ties the task to this handle.
    #[must_use]
    pub fn abort_on_drop(mut self) -> Self {
        self.aborts_on_drop = true;
        self
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T, Cancelled>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.receiver).poll(context).map_err(|_| Cancelled)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if self.aborts_on_drop {
            self.abort();
        }
    }
}
