//! Runs an analysis over every user of a plan, on the scan threads.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use userseq_model::{HashRange, Id};

use super::batch::UserList;
use super::unit::{Unit, plan_units};
use super::user_filter::apply_user_filters;
use super::users::UnitSources;
use super::{Batch, BatchScanner, Plan, User};
use crate::pool::Pool;
use crate::{ScanControl, ScanError};

/// Passes every user who passes the user filters to a clone of `empty_scanner`, and returns their sum.
pub(crate) fn scan_users<S: BatchScanner>(
    pool: &Pool,
    plan: &Arc<Plan>,
    control: &ScanControl,
    empty_scanner: S,
) -> Result<S::Output, ScanError> {
    // One per thread, created by its first unit.
    let scanners: Arc<[Mutex<Option<S>>]> = (0..pool.worker_count()).map(|_| Mutex::new(None)).collect();
    let shared_scanners = scanners.clone();
    let scan_unit = move |unit: &OpenUnit| {
        let mut scanner = shared_scanners[unit.thread_index].lock();
        let scanner = scanner.get_or_insert_with(|| empty_scanner.clone());
        scanner.scan_batch(unit.read_batch()?, &|bytes| unit.scan.charge_thread_memory(unit.thread_index, bytes))?;
        Ok(scanner.memory_bytes())
    };
    visit_units(pool, plan, control, |_| true, scan_unit)?;
    let mut output = S::Output::default();
    scanners.iter().filter_map(|scanner| scanner.lock().take()).for_each(|scanner| scanner.finish(&mut output));
    Ok(output)
}

/// Opens each unit whose hash range passes `is_needed` when its turn comes, and passes it to `visit`, which returns
/// the bytes that its thread then uses.
pub(crate) fn visit_units(
    pool: &Pool,
    plan: &Arc<Plan>,
    control: &ScanControl,
    is_needed: impl Fn(HashRange) -> bool + Send + Sync + 'static,
    visit: impl Fn(&OpenUnit) -> Result<usize, ScanError> + Send + Sync + 'static,
) -> Result<(), ScanError> {
    let scan = Arc::new(Scan {
        plan: plan.clone(),
        units: plan_units(plan),
        control: control.clone(),
        charged_bytes: (0..pool.worker_count()).map(|_| AtomicUsize::new(0)).collect(),
        error: Mutex::new(None),
        is_parallel: pool.has_threads(),
    });
    let shared_scan = scan.clone();
    pool.run(scan.units.len(), move |unit_index, thread_index| {
        let unit = &shared_scan.units[unit_index];
        if is_needed(unit.hash_range) {
            shared_scan.run_task(unit, thread_index, &visit);
        }
    })?;
    scan.error.lock().take().map_or(Ok(()), Err)
}

type Visitor<'a> = &'a dyn Fn(&OpenUnit) -> Result<usize, ScanError>;

struct Scan {
    plan: Arc<Plan>,
    units: Vec<Unit>,
    control: ScanControl,
    /// The peak memory of each thread so far.
    charged_bytes: Vec<AtomicUsize>,
    error: Mutex<Option<ScanError>>,
    /// Whether units run on other threads than the caller's, whose CPU time is measured already.
    is_parallel: bool,
}

impl Scan {
    fn run_task(&self, unit: &Unit, thread_index: usize, visit: Visitor) {
        if self.error.lock().is_some() {
            return;
        }
        let visit_unit = || self.visit_unit(unit, thread_index, visit);
        if let Err(error) = if self.is_parallel { self.control.measure_cpu(visit_unit) } else { visit_unit() } {
            self.error.lock().get_or_insert(error);
        }
    }

    fn visit_unit(&self, unit: &Unit, thread_index: usize, visit: Visitor) -> Result<(), ScanError> {
        self.control.check_cancelled()?;
        let error = OnceCell::new();
        let sources = UnitSources::new(&self.plan, unit, &error)?;
        let memory_bytes = visit(&OpenUnit { scan: self, sources: &sources, users: OnceCell::new(), thread_index })?;
        drop(sources);
        if let Some(error) = error.into_inner() {
            return Err(error.into());
        }
        self.charge_thread_memory(thread_index, memory_bytes)
    }

    /// Counts the growth of a thread's peak memory against the budget.
    fn charge_thread_memory(&self, thread_index: usize, memory_bytes: usize) -> Result<(), ScanError> {
        let charged_bytes = self.charged_bytes[thread_index].fetch_max(memory_bytes, Ordering::Relaxed);
        self.control.charge_memory(memory_bytes.saturating_sub(charged_bytes))
    }
}

/// The users of one unit.
pub(crate) struct OpenUnit<'a> {
    scan: &'a Scan,
    sources: &'a UnitSources<'a>,
    users: OnceCell<UserList<'a>>,
    thread_index: usize,
}

/// A user with their id.
pub(crate) struct IdentifiedUser<'a> {
    pub hash: u64,
    pub id: Id<'a>,
    pub events: User<'a>,
}

impl<'a> OpenUnit<'a> {
    /// Returns the users who pass the user filters.
    fn read_batch(&self) -> Result<Batch<'a>, ScanError> {
        let mut batch = self.sources.read_batch()?;
        apply_user_filters(&self.scan.plan, &mut batch);
        Ok(batch)
    }

    /// Returns the users who pass the user filters, in no particular order.
    pub fn identify_users(&self) -> Result<Vec<IdentifiedUser<'_>>, ScanError> {
        let (batch, ids) = (self.read_batch()?, self.sources.list_user_ids()?);
        let users = self.users.get_or_init(|| batch.list_users());
        let ids = batch.users.iter().map(|user| ids[*user as usize]).enumerate();
        Ok(ids.map(|(index, (hash, id))| IdentifiedUser { hash, id, events: users.get_user(index) }).collect())
    }
}
