//! Runs an analysis over every user of a plan, on the scan threads.

use std::cell::OnceCell;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use userseq_model::{HashRange, Id};

use super::unit::{Unit, plan_units};
use super::users::{UnitSources, UnitUsers};
use super::{Plan, User};
use crate::pool::Pool;
use crate::{ScanControl, ScanError};

/// How many users ahead of the scan [`Scanner::prefetch`] runs.
const PREFETCH_DISTANCE: usize = 4;
/// The number of users between two checks of the memory budget. One unit can create a million groups.
pub(crate) const MEMORY_CHECK_INTERVAL: usize = 1024;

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

/// Passes every user who passes the user filters to a clone of `empty_scanner`, and returns their sum.
pub(crate) fn scan_users<S: Scanner>(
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
        unit.feed_scanner(scanner)?;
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
        let users = sources.list_users()?;
        let memory_bytes = visit(&OpenUnit { scan: self, plan: &self.plan, sources: &sources, users, thread_index })?;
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
    plan: &'a Plan,
    sources: &'a UnitSources<'a>,
    users: UnitUsers<'a>,
    thread_index: usize,
}

/// A user with their id.
pub(crate) struct IdentifiedUser<'a> {
    pub hash: u64,
    pub id: Id<'a>,
    pub events: User<'a>,
}

impl OpenUnit<'_> {
    /// Passes the users who pass the user filters to `scanner`.
    fn feed_scanner(&self, scanner: &mut impl Scanner) -> Result<(), ScanError> {
        let user_count = self.users.user_count();
        for number in 0..user_count {
            if number + PREFETCH_DISTANCE < user_count {
                let next_user = self.users.get_user(number + PREFETCH_DISTANCE);
                self.list_user_filters()
                    .for_each(|(_, index)| next_user.get_series(index).prefetch_search(self.plan.range.start));
                scanner.prefetch(next_user);
            }
            let user = self.users.get_user(number);
            if self.passes_user_filters(user) {
                scanner.scan_user(user);
            }
            if (number + 1) % MEMORY_CHECK_INTERVAL == 0 {
                self.scan.charge_thread_memory(self.thread_index, scanner.memory_bytes())?;
            }
        }
        Ok(())
    }

    /// Returns the users who pass the user filters, in no particular order.
    pub fn identify_users(&self) -> Result<Vec<IdentifiedUser<'_>>, ScanError> {
        let ids = self.sources.list_user_ids()?.into_iter().enumerate();
        let users = ids.map(|(number, (hash, id))| IdentifiedUser { hash, id, events: self.users.get_user(number) });
        Ok(users.filter(|user| self.passes_user_filters(user.events)).collect())
    }

    /// Iterates over the accepted counts and the selection index of each user filter.
    #[inline]
    fn list_user_filters(&self) -> impl Iterator<Item = (&RangeInclusive<u64>, usize)> {
        let Plan { selections, user_filter_counts, .. } = self.plan;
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
