//! The scan threads, shared fairly between queries.
//!
//! A job is a list of small tasks. A free thread takes the next task of the job with the lowest priority value: the
//! [position](crate::ScanOrder) of its query, plus a delay that grows with the service that its scan has received. So a
//! look-up overtakes a scan and a scan a long one, ordinary scans are not interleaved, and none starves. All nodes get the
//! same positions, and shares of similar duration, so they serve queries in the same order.
//!
//! Each thread that joins a job is woken, builds its own state and starts with cold caches. So a job starts on few
//! threads, and gets more as its progress shows that they have enough to do (`journal/scan-pruning.md`).
//!
//! A task cannot be preempted, and that of a bot may take minutes. While all threads are in such tasks, the pool is
//! *stalled*, and a short job runs on an extra thread of its own.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use userseq_model::{Error, Result, catch_panic};
use userseq_storage::get_thread_read_time;

use crate::{PoolUsage, ScanControl};

/// For each range of service time per thread, how much delay a unit of service adds.
const DELAY_RATES: [(Range<Duration>, u32); 3] = [
    // Look-ups end in this range, and so overtake the scans of the last two seconds.
    (Duration::from_millis(2)..Duration::from_millis(4), 1000),
    // Ordinary scans end before this one. Interleaving them lengthens all (`journal/query-balancing.md`).
    (ORDINARY_JOB_SERVICE..LONG_JOB_SERVICE, 4),
    // While others wait, a long scan gets 1/16 of the time, which leaves enough for a node that was already busy.
    (LONG_JOB_SERVICE..Duration::MAX, 16),
];
/// On a busy core, heartbeats, the log and the merging of replies get three times the time of a scan thread.
const NICENESS: i32 = 5;
const ORDINARY_JOB_SERVICE: Duration = Duration::from_millis(800);
const LONG_JOB_SERVICE: Duration = Duration::from_secs(2);
const FIRST_THREAD_LIMIT: usize = 2;
/// The ages of a job at which its thread limit is raised. At the last one it is lifted.
const THREAD_LIMIT_AGES: [Duration; 3] =
    [Duration::from_millis(1), Duration::from_millis(6), Duration::from_millis(14)];
/// A job gets enough threads for its remaining tasks to take this long.
const TARGET_DURATION: Duration = Duration::from_millis(6);
/// The pool is stalled while the task of every thread is at least this old.
const STALLED_TASK_AGE: Duration = Duration::from_millis(250);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// The thread index that the tasks on an extra thread see. The thread with that index skips their job meanwhile.
const EXTRA_THREAD_INDEX: usize = 0;

/// Of all pools of the process since [`take_scan_thread_usage`].
static THREAD_USAGE: Mutex<Option<PoolUsage>> = Mutex::new(None);

/// Returns how the scan threads of this process were used since the last call. The times are sums over the threads.
pub fn take_scan_thread_usage() -> PoolUsage {
    THREAD_USAGE.lock().take().unwrap_or_default()
}

/// Runs the task with the given index on the thread with the given index.
type Task = dyn Fn(usize, usize) + Send + Sync;

pub(crate) struct Pool {
    shared: Arc<Shared>,
    thread_count: usize,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: Vec<QueuedJob>,
    /// Per thread: when its task began, if it has one.
    task_start_times: Vec<Option<Instant>>,
    is_closed: bool,
}

struct QueuedJob {
    job: Arc<Job>,
    remaining_tasks: Range<usize>,
}

struct Job {
    task: Box<Task>,
    control: ScanControl,
    /// Carries panics to the caller. It disconnects when the last task has ended.
    panics: mpsc::Sender<Error>,
    /// The most tasks that may run at once.
    thread_limit: AtomicUsize,
    running_count: AtomicUsize,
    finished_count: AtomicUsize,
    has_extra_thread: AtomicBool,
}

impl Pool {
    /// Starts `thread_count` threads. With none, jobs run on the caller's thread.
    pub fn new(thread_count: usize) -> Self {
        let shared = Arc::<Shared>::default();
        shared.queue.lock().task_start_times.resize(thread_count, None);
        for thread_index in 0..thread_count {
            let shared = shared.clone();
            let builder = std::thread::Builder::new().name(format!("scan-{thread_index}"));
            let run_thread = move || {
                let _ = rustix::process::nice(NICENESS);
                shared.run_tasks(thread_index, thread_count as u32);
            };
            builder.spawn(run_thread).expect("cannot start a scan thread");
        }
        Self { shared, thread_count }
    }

    pub fn has_threads(&self) -> bool {
        self.thread_count > 0
    }

    /// Returns the number of distinct thread indexes that tasks can see.
    pub fn worker_count(&self) -> usize {
        self.thread_count.max(1)
    }

    /// Calls `task(task_index, thread_index)` for every index below `task_count`, and waits for all of them or for a panic.
    pub fn run(
        &self,
        control: &ScanControl,
        task_count: usize,
        task: impl Fn(usize, usize) + Send + Sync + 'static,
    ) -> Result<()> {
        if !self.has_threads() || task_count == 0 {
            return catch_panic(|| (0..task_count).for_each(|task_index| task(task_index, 0)));
        }
        let (panics, panic_receiver) = mpsc::channel();
        let (start, max_limit) =
            (Instant::now(), if control.is_sequential() { 1 } else { task_count.min(self.thread_count) });
        let mut limit = FIRST_THREAD_LIMIT.min(max_limit);
        let job = Arc::new(Job::new(Box::new(task), control, panics, limit));
        let weak_job = Arc::downgrade(&job);
        self.shared.queue.lock().jobs.push(QueuedJob { job, remaining_tasks: 0..task_count });
        self.wake_threads(limit);
        let mut ages = THREAD_LIMIT_AGES.iter();
        while let Some(age) = ages.next().filter(|_| limit < max_limit) {
            match panic_receiver.recv_timeout(age.saturating_sub(start.elapsed())) {
                Err(RecvTimeoutError::Timeout) => {}
                outcome => return outcome.map_or(Ok(()), Err),
            }
            let Some(job) = weak_job.upgrade() else { break };
            let finished_count = if ages.len() == 0 { 0 } else { job.finished_count.load(Ordering::Relaxed) };
            let new_limit = choose_thread_limit(limit, *age, finished_count, task_count).min(max_limit);
            let queue = self.shared.queue.lock();
            job.thread_limit.store(new_limit, Ordering::Relaxed);
            drop(queue);
            self.wake_threads(new_limit - std::mem::replace(&mut limit, new_limit));
        }
        loop {
            let delay = self.shared.queue.lock().get_min_time_until_stall();
            match panic_receiver.recv_timeout(delay.max(STALL_CHECK_INTERVAL)) {
                Err(RecvTimeoutError::Timeout) => self.run_starved_tasks(&weak_job),
                outcome => return outcome.map_or(Ok(()), Err),
            }
        }
    }

    /// Runs tasks of `job` on an extra thread for as long as it is [starved](Queue::find_starved_job).
    fn run_starved_tasks(&self, job: &Weak<Job>) {
        if self.shared.queue.lock().find_starved_job(job).is_none() {
            return;
        }
        let run_thread = || {
            let _ = rustix::process::nice(NICENESS);
            let mut queue = self.shared.queue.lock();
            while let Some(index) = queue.find_starved_job(job) {
                let (job, task_index) = queue.take_job_task(index);
                job.has_extra_thread.store(true, Ordering::Relaxed);
                MutexGuard::unlocked(&mut queue, || {
                    job.run_task(task_index, EXTRA_THREAD_INDEX, self.thread_count as u32)
                });
                job.has_extra_thread.store(false, Ordering::Relaxed);
                self.shared.has_work.notify_all();
                MutexGuard::unlocked(&mut queue, || drop(job));
            }
        };
        // If no thread can be started, the job waits for the pool.
        std::thread::scope(|scope| {
            _ = std::thread::Builder::new().name("scan-extra".into()).spawn_scoped(scope, run_thread)
        });
    }

    fn wake_threads(&self, count: usize) {
        (0..count).for_each(|_| _ = self.shared.has_work.notify_one());
    }
}

/// Returns the threads for a job that has finished `finished_count` tasks in the time `age`, on at most `limit` threads.
fn choose_thread_limit(limit: usize, age: Duration, finished_count: usize, task_count: usize) -> usize {
    let remaining_time = age.as_secs_f64() * (task_count - finished_count) as f64 / finished_count as f64;
    limit.max((limit as f64 * remaining_time / TARGET_DURATION.as_secs_f64()) as usize)
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.has_work.notify_all();
    }
}

impl Shared {
    fn run_tasks(&self, thread_index: usize, thread_count: u32) {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            let Some((job, task_index)) = queue.take_task(thread_index) else {
                self.has_work.wait(&mut queue);
                continue;
            };
            let job_address = Arc::as_ptr(&job);
            queue.task_start_times[thread_index] = Some(Instant::now());
            let service_time =
                MutexGuard::unlocked(&mut queue, move || job.run_task(task_index, thread_index, thread_count));
            queue.task_start_times[thread_index] = None;
            for other in queue.jobs.iter().filter(|other| Arc::as_ptr(&other.job) != job_address) {
                other.job.control.update_pool_usage(|usage| usage.queue_time += service_time);
            }
        }
    }
}

impl Job {
    fn new(task: Box<Task>, control: &ScanControl, panics: mpsc::Sender<Error>, thread_limit: usize) -> Self {
        let (running_count, finished_count, has_extra_thread) = Default::default();
        Self {
            task,
            control: control.clone(),
            panics,
            thread_limit: thread_limit.into(),
            running_count,
            finished_count,
            has_extra_thread,
        }
    }

    fn accepts_thread(&self, thread_index: usize) -> bool {
        self.running_count.load(Ordering::Relaxed) < self.thread_limit.load(Ordering::Relaxed)
            && !(thread_index == EXTRA_THREAD_INDEX && self.has_extra_thread.load(Ordering::Relaxed))
    }

    /// Returns the service time of the task.
    fn run_task(&self, task_index: usize, thread_index: usize, thread_count: u32) -> Duration {
        let (start, start_read_time) = (Instant::now(), get_thread_read_time());
        let thread_index = if self.control.is_sequential() { 0 } else { thread_index };
        if let Err(error) = catch_panic(|| (self.task)(task_index, thread_index)) {
            // The caller stops listening after the first panic.
            self.panics.send(error).ok();
        }
        self.finished_count.fetch_add(1, Ordering::Relaxed);
        self.running_count.fetch_sub(1, Ordering::Relaxed);
        let (wall_time, disk_time) = (start.elapsed(), get_thread_read_time() - start_read_time);
        {
            let mut usage = THREAD_USAGE.lock();
            let usage = usage.get_or_insert_default();
            (usage.service_time, usage.disk_time) = (usage.service_time + wall_time, usage.disk_time + disk_time);
        }
        let service_time = wall_time / thread_count;
        self.control.get_order().charge_service(service_time, Instant::now());
        self.control.update_pool_usage(|usage| {
            usage.service_time += service_time;
            usage.disk_time += disk_time / thread_count;
        });
        service_time
    }
}

/// The tasks of a cancelled scan go first: they return at once, and it holds its memory until they have. So do those of a
/// scan whose other units were taken over.
pub(crate) fn get_scan_priority(control: &ScanControl, now: Instant) -> Duration {
    if control.is_cancelled() || control.lock_tail().is_drained() {
        return Duration::ZERO;
    }
    let service_time = control.get_pool_usage().service_time;
    let delays = DELAY_RATES.map(|(range, rate)| service_time.min(range.end).saturating_sub(range.start) * rate);
    control.get_order().get_position_at(now) + delays.iter().sum::<Duration>()
}

impl Queue {
    fn take_task(&mut self, thread_index: usize) -> Option<(Arc<Job>, usize)> {
        let open_jobs = self.jobs.iter().enumerate().filter(|(_, queued)| queued.job.accepts_thread(thread_index));
        let now = Instant::now();
        let (index, _) = open_jobs.min_by_key(|(_, queued)| get_scan_priority(&queued.job.control, now))?;
        Some(self.take_job_task(index))
    }

    fn get_min_time_until_stall(&self) -> Duration {
        let task_ages = self.task_start_times.iter().map(|time| time.map_or(Duration::ZERO, |time| time.elapsed()));
        STALLED_TASK_AGE.saturating_sub(task_ages.min().unwrap_or_default())
    }

    /// Returns the index of `job` if the pool is stalled, none of its tasks runs, and it is short so far or cancelled.
    fn find_starved_job(&self, job: &Weak<Job>) -> Option<usize> {
        let is_stalled = self.get_min_time_until_stall().is_zero();
        self.jobs.iter().position(|QueuedJob { job: other, .. }| {
            is_stalled
                && Arc::as_ptr(other) == job.as_ptr()
                && other.running_count.load(Ordering::Relaxed) == 0
                && (other.control.is_cancelled() || other.control.get_pool_usage().service_time < ORDINARY_JOB_SERVICE)
        })
    }

    fn take_job_task(&mut self, index: usize) -> (Arc<Job>, usize) {
        let queued = &mut self.jobs[index];
        let task_index = queued.remaining_tasks.next().expect("a queued job has a task");
        queued.job.running_count.fetch_add(1, Ordering::Relaxed);
        let job = if queued.remaining_tasks.is_empty() { self.jobs.remove(index).job } else { queued.job.clone() };
        (job, task_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ScanOrder;

    fn create_control() -> ScanControl {
        ScanControl::new(0)
    }

    fn add_job(queue: &mut Queue, arrival_time: Duration, task_count: usize) {
        let control = create_control().with_order(ScanOrder::from_time(arrival_time));
        let job = Arc::new(Job::new(Box::new(|_, _| ()), &control, mpsc::channel().0, usize::MAX));
        queue.jobs.push(QueuedJob { job, remaining_tasks: 0..task_count });
    }

    #[test]
    fn jobs_start_in_the_order_of_their_queries_and_not_of_their_own_arrival() {
        let mut queue = Queue::default();
        [3, 1, 2].into_iter().for_each(|seconds| add_job(&mut queue, Duration::from_secs(seconds), 1));
        let jobs = std::iter::from_fn(|| queue.take_task(0));
        assert_eq!(Vec::from_iter(jobs.map(|(job, _)| job.control.get_order().time.as_secs())), [1, 2, 3]);
    }

    #[test]
    fn a_later_query_overtakes_an_ordinary_scan_only_for_its_first_milliseconds() {
        let mut queue = Queue::default();
        [0, 1].into_iter().for_each(|seconds| add_job(&mut queue, Duration::from_secs(seconds), 100));
        let mut order = Vec::new();
        while let Some((job, _)) = queue.take_task(0) {
            job.control.update_pool_usage(|usage| usage.service_time += Duration::from_millis(3));
            order.push(job.control.get_order().time.as_secs());
        }
        assert_eq!(order[..5], [0, 0, 1, 0, 0]);
        assert!(order[102..].iter().all(|&seconds| seconds == 1), "{order:?}");
    }

    #[test]
    fn the_jobs_of_an_account_with_much_recent_service_go_last() {
        let mut queue = Queue::default();
        [1, 2].into_iter().for_each(|seconds| add_job(&mut queue, Duration::from_secs(seconds), 1));
        queue.jobs[0].job.control.get_order().charge_service(Duration::from_secs(1000), Instant::now());
        assert_eq!(queue.take_task(0).unwrap().0.control.get_order().time.as_secs(), 2);
    }

    #[test]
    fn runs_every_task_once() {
        for thread_count in [0, 3] {
            let sum = Arc::new(AtomicUsize::new(0));
            let task_sum = sum.clone();
            Pool::new(thread_count)
                .run(&create_control(), 100, move |index, _| _ = task_sum.fetch_add(index, Ordering::Relaxed))
                .unwrap();
            assert_eq!(sum.load(Ordering::Relaxed), 4950);
        }
    }

    #[test]
    fn a_job_gets_threads_in_proportion_to_its_remaining_time() {
        let limits = [100, 50, 10, 1, 0].map(|finished| choose_thread_limit(2, TARGET_DURATION, finished, 100));
        assert_eq!(limits, [2, 2, 18, 198, usize::MAX]);
    }

    #[test]
    fn tasks_that_wait_for_each_other_get_all_threads() {
        let barrier = std::sync::Barrier::new(5);
        assert_eq!(Pool::new(5).run(&create_control(), 5, move |_, _| _ = barrier.wait()), Ok(()));
    }

    #[test]
    fn the_tasks_of_a_cancelled_scan_go_first() {
        let mut queue = Queue::default();
        [1, 2].into_iter().for_each(|seconds| add_job(&mut queue, Duration::from_secs(seconds), 1));
        queue.jobs[1].job.control.cancel();
        assert!(queue.take_task(0).unwrap().0.control.is_cancelled());
    }

    #[test]
    fn a_short_job_runs_while_a_long_task_occupies_every_thread() {
        let (pool, (started, start_receiver)) = (Pool::new(1), mpsc::channel());
        let (finished, finish_receiver) = mpsc::channel();
        let finish_receiver = Mutex::new(finish_receiver);
        std::thread::scope(|scope| {
            let long_job = scope.spawn(|| {
                pool.run(&create_control(), 1, move |_, _| {
                    started.send(()).unwrap();
                    finish_receiver.lock().recv_timeout(Duration::from_secs(60)).unwrap();
                })
            });
            start_receiver.recv().unwrap();
            pool.run(&create_control(), 3, |_, _| ()).unwrap();
            finished.send(()).unwrap();
            assert_eq!(long_job.join().unwrap(), Ok(()));
        });
    }

    #[test]
    fn sequential_tasks_never_overlap_and_see_one_thread_index() {
        let lock = Mutex::new(());
        let task = move |_, thread_index| assert!(thread_index == 0 && lock.try_lock().is_some());
        assert_eq!(Pool::new(4).run(&create_control().with_sequential_tasks(), 10_000, task), Ok(()));
    }

    #[test]
    fn a_panic_fails_only_its_job() {
        let pool = Pool::new(1);
        assert!(pool.run(&create_control(), 3, |index, _| assert_ne!(index, 1)).is_err());
        assert_eq!(pool.run(&create_control(), 3, |_, _| ()), Ok(()));
    }

    #[test]
    fn a_long_job_does_not_overload_a_busy_pool() {
        let mut queue = Queue::default();
        let task_time = LONG_JOB_SERVICE / 10;
        add_job(&mut queue, Duration::ZERO, usize::MAX);
        for step in 0..2000 {
            // Short jobs take nine tenths of the time.
            if step % 10 != 0 {
                add_job(&mut queue, task_time * step, 1);
            }
            let (job, _) = queue.take_task(0).unwrap();
            job.control.update_pool_usage(|usage| usage.service_time += task_time);
            assert!(queue.jobs.len() < 12, "{} jobs wait at step {step}", queue.jobs.len());
        }
    }

    #[test]
    fn a_short_job_overtakes_a_long_one() {
        const LONG_TASK_COUNT: usize = 100_000;
        let pool = Pool::new(1);
        let is_short_job_done = Arc::new(AtomicBool::new(false));
        let (started, start_receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            let is_done = is_short_job_done.clone();
            scope.spawn(|| {
                pool.run(&create_control(), LONG_TASK_COUNT, move |_, _| {
                    if !is_done.load(Ordering::Relaxed) {
                        started.send(()).unwrap();
                        std::thread::sleep(Duration::from_millis(1));
                    }
                })
            });
            start_receiver.recv().unwrap();
            let is_done = is_short_job_done.clone();
            pool.run(&create_control(), 1, move |_, _| is_done.store(true, Ordering::Relaxed)).unwrap();
        });
        assert!(start_receiver.iter().count() < LONG_TASK_COUNT / 2);
    }
}
