//! Runs an analysis over every user of a plan, on the scan threads.

use std::cell::OnceCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;

use super::unit::{Unit, plan_units};
use super::users::UnitSources;
use super::{Plan, User};
use crate::pool::Pool;
use crate::{ScanControl, ScanError};

/// How many users ahead of the scan [`Scanner::prefetch`] runs.
const PREFETCH_DISTANCE: usize = 4;

/// The state of an analysis on one thread. Each thread starts from a clone of the same empty scanner.
pub(crate) trait Scanner: Clone + Send + Sync + 'static {
    /// The sum of the scanners of all threads.
    type Output: Default;

    /// Starts loading the data that [`Self::scan_user`] will soon need for `user`.
    fn prefetch(&self, user: User);

    /// Adds one user to the state.
    fn scan_user(&mut self, user: User);

    /// Returns the size of the state and of the buffers that grow with a user's events.
    fn memory_bytes(&self) -> usize;

    /// Adds the state to `output`.
    fn finish(self, output: &mut Self::Output);
}

struct Scan<S> {
    plan: Arc<Plan>,
    units: Vec<Unit>,
    control: ScanControl,
    empty_scanner: S,
    /// One per thread, created by its first unit.
    workers: Vec<Mutex<Option<Worker<S>>>>,
    error: Mutex<Option<ScanError>>,
    /// Whether units run on other threads than the caller's, whose CPU time is measured already.
    is_parallel: bool,
}

struct Worker<S> {
    scanner: S,
    charged_bytes: usize,
}

/// Passes every user who passes the user filters to a clone of `empty_scanner`, and returns their sum.
pub(crate) fn scan_users<S: Scanner>(
    pool: &Pool,
    plan: &Arc<Plan>,
    control: &ScanControl,
    empty_scanner: S,
) -> Result<S::Output, ScanError> {
    let scan = Arc::new(Scan {
        plan: plan.clone(),
        units: plan_units(plan),
        control: control.clone(),
        empty_scanner,
        workers: (0..pool.worker_count()).map(|_| Mutex::new(None)).collect(),
        error: Mutex::new(None),
        is_parallel: pool.has_threads(),
    });
    let shared_scan = scan.clone();
    pool.run(scan.units.len(), move |unit_index, thread_index| shared_scan.run_task(unit_index, thread_index));
    if let Some(error) = scan.error.lock().take() {
        return Err(error);
    }
    let mut output = S::Output::default();
    scan.workers.iter().filter_map(|worker| worker.lock().take()).for_each(|worker| worker.scanner.finish(&mut output));
    Ok(output)
}

impl<S: Scanner> Scan<S> {
    fn run_task(&self, unit_index: usize, thread_index: usize) {
        if self.error.lock().is_some() {
            return;
        }
        let scan_unit = || {
            let mut worker = self.workers[thread_index].lock();
            let worker = worker.get_or_insert_with(|| Worker { scanner: self.empty_scanner.clone(), charged_bytes: 0 });
            self.scan_unit(&self.units[unit_index], worker)
        };
        if let Err(error) = if self.is_parallel { self.control.measure_cpu(scan_unit) } else { scan_unit() } {
            self.error.lock().get_or_insert(error);
        }
    }

    fn scan_unit(&self, unit: &Unit, worker: &mut Worker<S>) -> Result<(), ScanError> {
        self.control.check_cancelled()?;
        let error = OnceCell::new();
        let sources = UnitSources::new(&self.plan, unit, &error)?;
        let users = sources.list_users()?;
        let user_count = users.user_count();
        for number in 0..user_count {
            if number + PREFETCH_DISTANCE < user_count {
                let next_user = users.get_user(number + PREFETCH_DISTANCE);
                self.list_user_filters()
                    .for_each(|(_, index)| next_user.get_series(index).prefetch_search(self.plan.range.start));
                worker.scanner.prefetch(next_user);
            }
            let user = users.get_user(number);
            if self.passes_user_filters(user) {
                worker.scanner.scan_user(user);
            }
        }
        drop(users);
        drop(sources);
        if let Some(error) = error.into_inner() {
            return Err(error.into());
        }
        let added_bytes = worker.scanner.memory_bytes().saturating_sub(worker.charged_bytes);
        worker.charged_bytes += added_bytes;
        self.control.charge_memory(added_bytes)
    }

    /// Iterates over the accepted counts and the selection index of each user filter.
    #[inline]
    fn list_user_filters(&self) -> impl Iterator<Item = (&RangeInclusive<u64>, usize)> {
        let Plan { selections, user_filter_counts, .. } = &*self.plan;
        user_filter_counts.iter().zip(selections.len() - user_filter_counts.len()..)
    }

    #[inline]
    fn passes_user_filters(&self, user: User) -> bool {
        let range = &self.plan.range;
        self.list_user_filters().all(|(counts, selection_index)| {
            let series = user.get_series(selection_index);
            // The number of rows bounds the count, and often decides without reading a column.
            let row_count = series.count_rows();
            match (*counts.start(), row_count as u64 <= *counts.end()) {
                (0, true) => true,
                (1, true) => series.find_first(range.clone()).is_some(),
                (min_count, _) => {
                    row_count as u64 >= min_count && counts.contains(&(series.count_events(range) as u64))
                }
            }
        })
    }
}
