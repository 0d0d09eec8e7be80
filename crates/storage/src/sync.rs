//! The locks that blocking jobs share. They are those of `parking_lot`, and also the points at which a single-threaded
//! simulation may switch from one job to another.
//!
//! A job must hold no other kind of lock while it takes one of these or writes to a [`crate::Disk`].

use std::cell::Cell;

use parking_lot::MutexGuard;

/// Why a job offers its thread to others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum YieldReason {
    /// It is about to take a lock.
    Lock,
    /// It is about to write to a disk.
    DiskWrite,
    /// It cannot continue until another job has run.
    Blocked,
    /// It is about to scan a unit of users.
    Scan,
}

thread_local! {
    static YIELD_HANDLER: Cell<Option<fn(YieldReason)>> = const { Cell::new(None) };
}

/// Makes the locks of this thread call `handler` instead of blocking. `None` restores the default.
pub fn set_yield_handler(handler: Option<fn(YieldReason)>) {
    YIELD_HANDLER.set(handler);
}

/// Lets a simulation suspend a scan. Otherwise it does nothing.
pub fn yield_before_scan() {
    YIELD_HANDLER.get().inspect(|yield_thread| yield_thread(YieldReason::Scan));
}

/// A mutual exclusion lock.
#[derive(Debug, Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    /// Creates an unlocked mutex.
    pub fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    /// Waits for the lock.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        let Some(yield_thread) = YIELD_HANDLER.get() else { return self.0.lock() };
        yield_thread(YieldReason::Lock);
        while self.0.is_locked() {
            yield_thread(YieldReason::Blocked);
        }
        self.0.lock()
    }
}

#[derive(Debug)]
pub(crate) struct Condvar(parking_lot::Condvar);

impl Condvar {
    pub fn new() -> Self {
        Self(parking_lot::Condvar::new())
    }

    pub fn wait_while<T>(&self, guard: &mut MutexGuard<'_, T>, mut condition: impl FnMut(&mut T) -> bool) {
        let Some(yield_thread) = YIELD_HANDLER.get() else { return self.0.wait_while(guard, condition) };
        while condition(guard) {
            MutexGuard::unlocked(guard, || yield_thread(YieldReason::Blocked));
        }
    }

    pub fn notify_all(&self) {
        self.0.notify_all();
    }
}
