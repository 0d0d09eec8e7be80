//! Subjects DataFusion to the memory budget and the cancellation of a query.
//!
//! Invariant: the first failure is final. So an operator cannot react to a refused allocation by emitting a group twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::{cmp, fmt};

use datafusion::arrow::array::RecordBatch;
use datafusion::error::DataFusionError;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, TaskContext};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::TryStreamExt;
use parking_lot::Mutex;
use userseq_engine::{ScanControl, ScanError};
use userseq_model::{Error, ErrorCode};

use super::block_on;
use super::rows::{compact_batch, count_bytes};
use crate::error::{REWRITE_ADVICE, Result, convert_error};
use crate::memory::extent::Extent;
use crate::memory::ledger::LedgerGuard;
use crate::memory::operators::add_charges;

const MAX_CHARGE_BYTES: usize = 1 << 48;

pub(crate) struct Budget {
    control: ScanControl,
    /// The limit on the rows that one plan returns.
    pub max_output_bytes: usize,
    plan_bytes: AtomicUsize,
    has_failed: AtomicBool,
    failure: Mutex<Option<ScanError>>,
}

impl Budget {
    pub fn new(control: ScanControl, max_output_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            control,
            max_output_bytes,
            plan_bytes: 0.into(),
            has_failed: false.into(),
            failure: Mutex::default(),
        })
    }

    /// Runs `work` on this thread. One call returns the recorded failure, and concurrent ones a cancellation.
    pub fn run<T>(self: &Arc<Self>, work: impl Future<Output = Result<T>>) -> Result<T, ScanError> {
        let _ledger = LedgerGuard::new(self);
        let outcome = block_on(async { self.check().map(|()| work)?.await })?;
        if self.check().is_err() {
            return Err(self.failure.lock().take().unwrap_or(ScanError::Cancelled));
        }
        Ok(outcome.map_err(convert_error)?)
    }

    /// Fails all work under this budget with `error`, and returns an error that stops the current plan.
    pub fn record_failure(&self, error: ScanError) -> DataFusionError {
        let mut failure = self.failure.lock();
        if !self.has_failed.swap(true, Ordering::Relaxed) {
            *failure = Some(error);
        }
        create_stop_error()
    }

    pub fn check(&self) -> Result<()> {
        let is_stopped = self.has_failed.load(Ordering::Relaxed) || self.control.is_cancelled();
        if is_stopped { Err(create_stop_error()) } else { Ok(()) }
    }

    pub fn charge_memory(&self, byte_count: usize) -> Result<()> {
        self.control.charge_memory(byte_count).map_err(|error| match error {
            ScanError::Query(error) if error.code == ErrorCode::TooLarge => {
                self.refuse("exceeds a node's memory budget")
            }
            error => self.record_failure(error),
        })
    }

    /// Charges the largest plan of the statement until the budget is dropped. That includes the plans of its views.
    pub fn charge_plan(&self, byte_count: usize) -> Result<()> {
        let byte_count = byte_count.min(MAX_CHARGE_BYTES);
        self.charge_memory(byte_count.saturating_sub(self.plan_bytes.fetch_max(byte_count, Ordering::Relaxed)))
    }

    pub fn release_memory(&self, byte_count: usize) {
        self.control.release_memory(byte_count);
    }

    pub fn check_output_size(&self, byte_count: usize) -> Result<()> {
        if byte_count > self.max_output_bytes {
            return Err(self.refuse(&format!("moves over {} MiB of rows in one stage", self.max_output_bytes >> 20)));
        }
        Ok(())
    }

    fn refuse(&self, problem: &str) -> DataFusionError {
        self.record_failure(
            Error::new(ErrorCode::TooLarge, format!("the statement {problem}; {REWRITE_ADVICE}")).into(),
        )
    }

    /// Returns the rows of `plan`, whose [size](count_bytes) stays charged.
    pub async fn collect_rows(
        self: &Arc<Self>,
        plan: Arc<dyn ExecutionPlan>,
        state: &SessionState,
    ) -> Result<Vec<RecordBatch>> {
        let disk_manager = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
        let runtime = RuntimeEnvBuilder::new().with_memory_pool(self.clone()).with_disk_manager_builder(disk_manager);
        let context = TaskContext::from(state).with_runtime(runtime.build_arc()?);
        let plan = add_charges(plan, self, state.config().batch_size())?;
        let mut stream = execute_stream(plan, context.into())?;
        let (mut batches, mut total_bytes) = (Vec::new(), 0);
        while let Some(batch) = stream.try_next().await? {
            // The copy has its own bytes for each use of a text that the rows share.
            let mut copy_charge = Charge::new(self);
            copy_charge.resize(Extent::measure_batch(&batch).total_bytes)?;
            let batch = [compact_batch(&batch)?];
            drop(copy_charge);
            total_bytes += count_bytes(&batch);
            self.check_output_size(total_bytes)?;
            self.charge_memory(count_bytes(&batch))?;
            batches.extend(batch);
        }
        Ok(batches)
    }
}

fn create_stop_error() -> DataFusionError {
    DataFusionError::Execution("the statement has failed or was cancelled".to_owned())
}

/// Bytes of a budget, which return to it when this is dropped.
#[derive(Debug)]
pub(crate) struct Charge {
    budget: Arc<Budget>,
    byte_count: usize,
}

impl Charge {
    pub fn new(budget: &Arc<Budget>) -> Self {
        Self { budget: budget.clone(), byte_count: 0 }
    }

    pub fn resize(&mut self, byte_count: usize) -> Result<()> {
        // A bound may have saturated, and the sum of all charges must not wrap.
        let old_byte_count = std::mem::replace(&mut self.byte_count, byte_count.min(MAX_CHARGE_BYTES));
        match self.byte_count.cmp(&old_byte_count) {
            cmp::Ordering::Greater => return self.budget.charge_memory(self.byte_count - old_byte_count),
            cmp::Ordering::Less => self.budget.release_memory(old_byte_count - self.byte_count),
            cmp::Ordering::Equal => {}
        }
        Ok(())
    }

    pub fn grow(&mut self, byte_count: usize) -> Result<()> {
        self.resize(self.byte_count.saturating_add(byte_count))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.release_memory(self.byte_count);
    }
}

impl MemoryPool for Budget {
    fn name(&self) -> &str {
        "query budget"
    }

    fn grow(&self, _: &MemoryReservation, byte_count: usize) {
        // The next check sees a failure.
        let _ = self.charge_memory(byte_count);
    }

    fn shrink(&self, _: &MemoryReservation, byte_count: usize) {
        self.release_memory(byte_count);
    }

    fn try_grow(&self, _: &MemoryReservation, byte_count: usize) -> Result<()> {
        self.charge_memory(byte_count)
    }

    fn reserved(&self) -> usize {
        self.control.memory_bytes()
    }
}

impl fmt::Display for Budget {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl fmt::Debug for Budget {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
