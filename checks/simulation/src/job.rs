//! Runs a blocking job as a coroutine, which yields before each lock of a store and each change of a directory.
//!
//! Invariant: [`CURRENT_YIELDER`] is set only while the coroutine that owns it is running.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, Yielder};
use userseq_engine::{SimulatedScan, set_scan_simulator};
use userseq_storage::sync::{YieldReason, set_yield_handler};
use userseq_storage::{Disk, DiskFile, DiskReader, MemoryDisk};

/// The stack size of the threads that run jobs in production.
const STACK_BYTES: usize = 2 << 20;

thread_local! {
    static CURRENT_YIELDER: Cell<Option<*const Yielder<(), Suspension>>> = const { Cell::new(None) };
    static UNUSED_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// Why a job has yielded.
pub(crate) enum Suspension {
    Storage(YieldReason),
    /// It must be resumed once the scan has been served.
    Scan(Box<SimulatedScan>),
}

/// A job that has not finished. Dropping it unwinds its stack.
pub(crate) struct Job(Coroutine<(), Suspension, ()>);

// SAFETY: `Host` requires `Send` tasks, but the scheduler polls and drops all of them on the thread of their run.
unsafe impl Send for Job {}

impl Job {
    pub(crate) fn new(function: Box<dyn FnOnce() + Send>) -> Self {
        let stack = UNUSED_STACKS.with_borrow_mut(Vec::pop);
        let stack = stack.unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("the stack is allocated"));
        Self(Coroutine::with_stack(stack, |yielder, ()| {
            CURRENT_YIELDER.set(Some(yielder));
            function();
        }))
    }

    /// Runs the job until it yields, or returns `None` if it finishes.
    pub(crate) fn resume(mut self, has_scan_cost: bool) -> Option<(Self, Suspension)> {
        let _guard = HandlerGuard::install(has_scan_cost);
        match self.0.resume(()).as_yield() {
            Some(reason) => Some((self, reason)),
            None => {
                UNUSED_STACKS.with_borrow_mut(|stacks| stacks.push(self.0.into_stack()));
                None
            }
        }
    }
}

/// Makes the storage locks yield while it exists, which a panic of the job also ends.
struct HandlerGuard;

impl HandlerGuard {
    fn install(has_scan_cost: bool) -> Self {
        set_scan_simulator(has_scan_cost.then_some(|scan| suspend_job(Suspension::Scan(Box::new(scan)))));
        set_yield_handler(Some(yield_job));
        Self
    }
}

impl Drop for HandlerGuard {
    fn drop(&mut self) {
        set_scan_simulator(None);
        set_yield_handler(None);
        CURRENT_YIELDER.set(None);
    }
}

fn yield_job(reason: YieldReason) {
    suspend_job(Suspension::Storage(reason));
}

fn suspend_job(suspension: Suspension) {
    if let Some(yielder) = CURRENT_YIELDER.get() {
        // SAFETY: the yielder is on the stack of the running coroutine, by the invariant of this module.
        unsafe { &*yielder }.suspend(suspension);
        CURRENT_YIELDER.set(Some(yielder));
    }
}

/// A disk whose jobs yield before they change a directory. Removing a file is exempt, because destructors do that
/// under any lock.
#[derive(Debug)]
pub(crate) struct YieldingDisk(pub MemoryDisk);

impl YieldingDisk {
    fn yield_for_write(&self) -> &MemoryDisk {
        yield_job(YieldReason::DiskWrite);
        &self.0
    }
}

impl Disk for YieldingDisk {
    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.yield_for_write().create_directory(path)
    }

    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        self.yield_for_write().create_file(path)
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskReader>> {
        self.0.open_file(path)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        self.0.list(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.yield_for_write().rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.yield_for_write().link(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.yield_for_write().remove_directory(path)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.yield_for_write().sync_directory(path)
    }

    fn available_bytes(&self) -> io::Result<u64> {
        self.0.available_bytes()
    }
}
