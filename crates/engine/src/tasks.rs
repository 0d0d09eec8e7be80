//! Runs the steps that follow a scan on the scan threads, under its budget and its cancellation.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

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
            match (&mut *shared_outputs.lock(), output) {
                (Ok(outputs), Ok(output)) => outputs.push(output),
                (outputs @ Ok(_), Err(error)) => *outputs = Err(error),
                (Err(_), _) => {}
            }
        })?;
        std::mem::replace(&mut *outputs.lock(), Ok(Vec::new()))
    }
}

fn run_charged<T>(control: &ScanControl, work: impl FnOnce() -> T) -> Result<T, ScanError> {
    control.check_cancelled()?;
    MemoryAccount::new(control).run_charged(work)
}
