//! Runs the steps that follow a scan on the scan threads, under its budget and its cancellation.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::HashRange;
use userseq_storage::sync::yield_before_scan;

use crate::memory::MemoryAccount;
use crate::pool::Pool;
use crate::{ScanControl, ScanError};

#[derive(Clone, Copy)]
pub(crate) struct Tasks<'a> {
    pub pool: &'a Pool,
    pub control: &'a ScanControl,
}

impl Tasks<'_> {
    /// Runs `work` on this thread.
    pub fn run_charged<T>(self, work: impl FnOnce() -> T) -> Result<T, ScanError> {
        run_charged(self.control, work)
    }

    /// Runs a pass of a scan over `units`, which ascend, on the scan threads. Returns the outputs of `task` for the
    /// indexes of those that the scan [keeps](ScanControl::shorten), in any order.
    pub fn map_units<T: Send + 'static>(
        self,
        units: Vec<HashRange>,
        task: impl Fn(usize) -> Result<T, ScanError> + Send + Sync + 'static,
    ) -> Result<Vec<T>, ScanError> {
        let (outputs, control, is_parallel) =
            (Arc::new(Mutex::new(Ok(Vec::new()))), self.control.clone(), self.pool.has_threads());
        let shared_outputs = outputs.clone();
        control.lock_tail().start_pass(units.iter().copied());
        let outcome = self.pool.run(self.control, units.len(), move |index, _| {
            // The thread has no account yet, which a suspended scan would leave to others.
            yield_before_scan();
            if control.lock_tail().claim_unit(units[index]) && shared_outputs.lock().is_ok() {
                let run_task = || run_charged(&control, || task(index))?;
                add_output(&shared_outputs, if is_parallel { control.measure_cpu(run_task) } else { run_task() });
            }
        });
        self.control.lock_tail().end_pass();
        outcome?;
        std::mem::replace(&mut *outputs.lock(), Ok(Vec::new()))
    }

    /// Returns the outputs of `task` for `indexes`, in any order. Unless `is_parallel`, it runs on this thread.
    pub fn map_indexes<T: Send + 'static>(
        self,
        indexes: Range<usize>,
        is_parallel: bool,
        task: impl Fn(usize) -> T + Send + Sync + 'static,
    ) -> Result<Vec<T>, ScanError> {
        if !is_parallel || self.pool.worker_count() == 1 {
            return indexes.map(|index| self.run_charged(|| task(index))).collect();
        }
        self.map_on_pool(indexes, task)
    }

    /// Like [`Self::map_indexes`], but always on the scan threads, where other queries can overtake it.
    pub fn map_on_pool<T: Send + 'static>(
        self,
        indexes: Range<usize>,
        task: impl Fn(usize) -> T + Send + Sync + 'static,
    ) -> Result<Vec<T>, ScanError> {
        let outputs = Arc::new(Mutex::new(Ok(Vec::new())));
        let (shared_outputs, control) = (outputs.clone(), self.control.clone());
        self.pool.run(self.control, indexes.len(), move |offset, _| {
            if shared_outputs.lock().is_err() {
                return;
            }
            let output = control.measure_cpu(|| run_charged(&control, || task(indexes.start + offset)));
            add_output(&shared_outputs, output);
        })?;
        std::mem::replace(&mut *outputs.lock(), Ok(Vec::new()))
    }
}

fn run_charged<T>(control: &ScanControl, work: impl FnOnce() -> T) -> Result<T, ScanError> {
    control.check_cancelled()?;
    MemoryAccount::new(control).run_charged(work)
}

/// Keeps the first error in place of all outputs.
fn add_output<T>(outputs: &Mutex<Result<Vec<T>, ScanError>>, output: Result<T, ScanError>) {
    match (&mut *outputs.lock(), output) {
        (Ok(outputs), Ok(output)) => outputs.push(output),
        (outputs @ Ok(_), Err(error)) => *outputs = Err(error),
        (Err(_), _) => {}
    }
}
