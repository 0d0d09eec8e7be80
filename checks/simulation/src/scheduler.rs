//! A single-threaded executor that polls ready tasks in a seeded random order.
//!
//! Tokio supplies only the paused clock. Its own scheduler would not do: it polls in wake order, which explores few
//! interleavings, and `tokio::sync::watch` wakes its receivers in an order that cannot be seeded on stable tokio.
//!
//! Invariant: the next task depends only on the seed and on the set of ready tasks, not on the order of their wakes.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::Span;

use crate::Random;

/// More polls than this at one instant of simulated time mean that some task loops without waiting.
const MAX_POLLS_PER_INSTANT: u64 = 2_000_000;
const MAIN_TASK_ID: TaskId = 0;

type TaskId = u64;

/// Tasks that pause together and log under one span: one boot of a node, or the simulation's own tasks.
pub(crate) struct TaskGroup {
    span: Span,
    is_paused: AtomicBool,
    suspended_tasks: Mutex<BTreeSet<TaskId>>,
}

impl TaskGroup {
    pub(crate) fn new(span: Span) -> Arc<Self> {
        Arc::new(Self { span, is_paused: AtomicBool::new(false), suspended_tasks: Mutex::default() })
    }
}

struct Task {
    future: BoxFuture<'static, ()>,
    waker: Waker,
    group: Arc<TaskGroup>,
}

#[derive(Default)]
struct ReadyQueue {
    /// Sorted.
    task_ids: Vec<TaskId>,
    /// Present while the scheduler waits for the clock.
    scheduler_waker: Option<Waker>,
}

impl ReadyQueue {
    fn insert(&mut self, task_id: TaskId) {
        if let Err(index) = self.task_ids.binary_search(&task_id) {
            self.task_ids.insert(index, task_id);
        }
        if let Some(waker) = self.scheduler_waker.take() {
            waker.wake();
        }
    }
}

struct TaskWaker {
    task_id: TaskId,
    ready_queue: Weak<Mutex<ReadyQueue>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if let Some(ready_queue) = self.ready_queue.upgrade() {
            ready_queue.lock().insert(self.task_id);
        }
    }
}

#[derive(Default)]
struct TaskTable {
    /// A task is absent while it is being polled.
    tasks: BTreeMap<TaskId, Task>,
    last_task_id: TaskId,
}

/// The executor. Clones share the same tasks.
#[derive(Clone)]
pub(crate) struct Scheduler {
    table: Arc<Mutex<TaskTable>>,
    ready_queue: Arc<Mutex<ReadyQueue>>,
    random: Random,
    default_group: Arc<TaskGroup>,
}

impl Scheduler {
    pub(crate) fn new(random: Random) -> Self {
        let default_group = TaskGroup::new(Span::none());
        Self { table: Arc::default(), ready_queue: Arc::default(), random, default_group }
    }

    /// Spawns a task that belongs to no node.
    pub(crate) fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn_in_group(&self.default_group, Box::pin(future));
    }

    pub(crate) fn spawn_in_group(&self, group: &Arc<TaskGroup>, future: BoxFuture<'static, ()>) {
        let mut table = self.table.lock();
        table.last_task_id += 1;
        let task_id = table.last_task_id;
        table.tasks.insert(task_id, Task { future, waker: self.create_waker(task_id), group: group.clone() });
        self.ready_queue.lock().insert(task_id);
    }

    pub(crate) fn set_paused(&self, group: &TaskGroup, is_paused: bool) {
        group.is_paused.store(is_paused, Ordering::Relaxed);
        for task_id in std::mem::take(&mut *group.suspended_tasks.lock()) {
            self.ready_queue.lock().insert(task_id);
        }
    }

    /// Polls `main` and every spawned task until `main` completes.
    ///
    /// # Panics
    /// If a task panics or loops without letting the clock advance.
    pub(crate) async fn run<T>(&self, main: impl Future<Output = T>) -> T {
        let mut main = pin!(main);
        let main_waker = self.create_waker(MAIN_TASK_ID);
        main_waker.wake_by_ref();
        let (mut instant, mut poll_count) = (Instant::now(), 0);
        let poll_ready_tasks = std::future::poll_fn(|context| {
            if instant != Instant::now() {
                (instant, poll_count) = (Instant::now(), 0);
            }
            while let Some(task_id) = self.take_ready_task(context.waker()) {
                poll_count += 1;
                assert!(poll_count < MAX_POLLS_PER_INSTANT, "busy loop: {poll_count} polls at one instant");
                if task_id != MAIN_TASK_ID {
                    self.poll_task(task_id);
                } else if let Poll::Ready(output) = main.as_mut().poll(&mut Context::from_waker(&main_waker)) {
                    return Poll::Ready(output);
                }
            }
            Poll::Pending
        });
        tokio::task::unconstrained(poll_ready_tasks).await
    }

    /// Drops every task, which breaks the reference cycles between tasks and their hosts.
    pub(crate) fn drop_tasks(&self) {
        loop {
            let tasks = std::mem::take(&mut self.table.lock().tasks);
            if tasks.is_empty() {
                return;
            }
        }
    }

    fn create_waker(&self, task_id: TaskId) -> Waker {
        Arc::new(TaskWaker { task_id, ready_queue: Arc::downgrade(&self.ready_queue) }).into()
    }

    fn take_ready_task(&self, scheduler_waker: &Waker) -> Option<TaskId> {
        let mut ready_queue = self.ready_queue.lock();
        match ready_queue.task_ids.len() {
            0 => {
                ready_queue.scheduler_waker = Some(scheduler_waker.clone());
                None
            }
            1 => ready_queue.task_ids.pop(),
            task_count => Some(ready_queue.task_ids.remove(self.random.draw(0..task_count))),
        }
    }

    fn poll_task(&self, task_id: TaskId) {
        let Some(mut task) = self.table.lock().tasks.remove(&task_id) else { return };
        if task.group.is_paused.load(Ordering::Relaxed) {
            task.group.suspended_tasks.lock().insert(task_id);
        } else if task
            .group
            .span
            .in_scope(|| task.future.as_mut().poll(&mut Context::from_waker(&task.waker)))
            .is_ready()
        {
            return;
        }
        self.table.lock().tasks.insert(task_id, task);
    }
}
