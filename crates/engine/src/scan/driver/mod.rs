//! Runs an analysis over every user of a plan, on the scan threads.

pub(super) mod scanner;
pub(super) mod unit;
mod unit_queue;

use std::cell::OnceCell;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::HashRange;
use userseq_storage::StoredId;
use userseq_storage::sync::yield_before_scan;

use self::unit::{Unit, UnitPart, plan_units};
use self::unit_queue::UnitQueue;
use crate::derived::UnitMappings;
use crate::memory::MemoryAccount;
use crate::pool::Pool;
use crate::scan::users::batch::UserList;
use crate::scan::users::sources::UnitSources;
use crate::scan::{BatchScanner, Plan, User, UserSet};
use crate::{ScanControl, ScanError};

/// About the most that a part of a bot needs. More parts than fit the budget would make the scan start again on one thread.
const PART_MEMORY_BYTES: usize = 200_000_000;

/// Passes every user who passes the user filters to a clone of `empty_scanner`, and returns their sum.
pub(crate) fn scan_users<S: BatchScanner>(
    pool: &Pool,
    plan: &Arc<Plan>,
    control: &ScanControl,
    empty_scanner: S,
) -> Result<S::Output, ScanError> {
    let (mut output, account) = (S::Output::default(), MemoryAccount::new(control));
    for scanner in run_scanners(pool, plan, control, empty_scanner)? {
        let scanner_bytes = scanner.memory_bytes();
        account.run_charged(|| scanner.finish(&mut output))?;
        control.release_memory(scanner_bytes);
    }
    Ok(output)
}

/// Like [`scan_users`], but returns the scanner of each thread. Their memory is still charged to `control`.
pub(crate) fn run_scanners<S: BatchScanner>(
    pool: &Pool,
    plan: &Arc<Plan>,
    control: &ScanControl,
    empty_scanner: S,
) -> Result<Vec<S>, ScanError> {
    // One per thread, created by its first unit.
    let scanners: Arc<[Mutex<Option<S>>]> = (0..pool.worker_count()).map(|_| Mutex::new(None)).collect();
    let (shared_scanners, is_large) = (scanners.clone(), empty_scanner.has_large_units());
    let scan_unit = move |unit: &OpenUnit| {
        let mut scanner = shared_scanners[unit.thread_index].lock();
        let scanner = scanner.get_or_insert_with(|| empty_scanner.clone());
        scanner.select_part(unit.part);
        scanner.scan_set(unit.users.clone(), &|bytes| unit.scan.accounts[unit.thread_index].set_usage(bytes))?;
        Ok(scanner.memory_bytes())
    };
    let affordable_count = control.lock_reservation().pool().get_max_reservation_bytes() / PART_MEMORY_BYTES;
    let max_part_count =
        affordable_count.clamp(1, if S::HAS_PARTS && !control.is_sequential() { pool.worker_count() } else { 1 });
    run_units(pool, plan, control, UnitDivision::Whole { max_part_count, is_large }, |_| true, scan_unit)?;
    Ok(scanners.iter().filter_map(|scanner| scanner.lock().take()).collect())
}

/// Opens each unit whose hash range passes `is_needed` when its turn comes, and passes its users to `visit` in
/// batches. That returns the bytes that its thread then uses.
pub(crate) fn visit_units(
    pool: &Pool,
    plan: &Arc<Plan>,
    control: &ScanControl,
    is_needed: impl Fn(HashRange) -> bool + Send + Sync + 'static,
    visit: impl Fn(&OpenUnit) -> Result<usize, ScanError> + Send + Sync + 'static,
) -> Result<(), ScanError> {
    run_units(pool, plan, control, UnitDivision::ByHash, is_needed, visit)
}

/// How many of the users of a unit are opened together.
#[derive(Clone, Copy)]
enum UnitDivision {
    /// All, in each of the unit's parts.
    Whole { max_part_count: usize, is_large: bool },
    /// Those of a hash range that makes about one batch.
    ByHash,
}

fn run_units(
    pool: &Pool,
    plan: &Arc<Plan>,
    control: &ScanControl,
    division: UnitDivision,
    is_needed: impl Fn(HashRange) -> bool + Send + Sync + 'static,
    visit: impl Fn(&OpenUnit) -> Result<usize, ScanError> + Send + Sync + 'static,
) -> Result<(), ScanError> {
    let (max_part_count, is_large) = match division {
        UnitDivision::Whole { max_part_count, is_large } => (max_part_count, is_large && !control.is_sequential()),
        UnitDivision::ByHash => (1, false),
    };
    let ranges = control.lock_tail().remaining_ranges.clone().unwrap_or_else(|| vec![HashRange::FULL]);
    let ranges = control.lock_tail().list_kept_ranges(&ranges);
    let scan = Arc::new(Scan {
        division,
        plan: plan.clone(),
        units: plan_units(plan, &ranges, pool.worker_count(), max_part_count, is_large),
        control: control.clone(),
        accounts: (0..pool.worker_count()).map(|_| MemoryAccount::new(control)).collect(),
        error: Mutex::new(None),
        large_unit_lock: Mutex::new(()),
        mappings: Mutex::default(),
        is_parallel: pool.has_threads(),
    });
    let shared_scan = scan.clone();
    control.lock_tail().start_pass(scan.units.iter().filter(|unit| unit.part.index == 0).map(|unit| unit.hash_range));
    // A search by hash needs the units in their order.
    let get_run =
        |unit: &Unit| Some(unit.blocks.first().filter(|_| matches!(division, UnitDivision::Whole { .. }))?.run_index);
    let run_indexes = Vec::from_iter(scan.units.iter().map(get_run));
    let queue = Mutex::new(UnitQueue::new(&run_indexes, pool.worker_count(), !plan.has_all_users()));
    let outcome = pool.run(control, scan.units.len(), move |_, thread_index| {
        let unit = &shared_scan.units[queue.lock().claim_unit(thread_index)];
        yield_before_scan();
        let is_kept = shared_scan.control.lock_tail().claim_unit(unit.hash_range);
        if is_kept && is_needed(unit.hash_range) {
            shared_scan.run_task(unit, thread_index, (&is_needed, &visit));
        }
    });
    control.lock_tail().end_pass();
    scan.mappings.lock().replace_runs(control, std::iter::empty())?;
    outcome?;
    scan.error.lock().take().map_or(Ok(()), Err)
}

/// The two callbacks of [`visit_units`].
type Visitor<'a> = (&'a dyn Fn(HashRange) -> bool, &'a dyn Fn(&OpenUnit) -> Result<usize, ScanError>);

struct Scan {
    plan: Arc<Plan>,
    units: Vec<Unit>,
    division: UnitDivision,
    control: ScanControl,
    /// One per thread.
    accounts: Vec<MemoryAccount>,
    error: Mutex<Option<ScanError>>,
    /// Admits one unit at a time of those with very many sections, each of which takes about 2 KB while it is scanned.
    large_unit_lock: Mutex<()>,
    mappings: Mutex<UnitMappings>,
    /// Whether units run on other threads than the caller's, whose CPU time is measured already.
    is_parallel: bool,
}

impl Scan {
    fn run_task(&self, unit: &Unit, thread_index: usize, visit: Visitor) {
        if self.error.lock().is_some() {
            return;
        }
        let visit_unit = || self.accounts[thread_index].run_charged(|| self.visit_unit(unit, thread_index, visit))?;
        if let Err(error) = if self.is_parallel { self.control.measure_cpu(visit_unit) } else { visit_unit() } {
            self.error.lock().get_or_insert(error);
        }
    }

    fn visit_unit(&self, unit: &Unit, thread_index: usize, (is_needed, visit): Visitor) -> Result<(), ScanError> {
        let runs = unit.blocks.iter().map(|address| self.plan.runs[address.run_index].view.run());
        let _guard = runs.clone().any(|run| run.has_many_sections()).then(|| self.large_unit_lock.lock());
        self.control.check_cancelled()?;
        if self.control.is_sequential() {
            self.mappings.lock().replace_runs(&self.control, runs.clone())?;
        }
        let error = OnceCell::new();
        let readers: Vec<_> = runs.map(|run| self.control.open_reader(run)).collect();
        let sources = UnitSources::new(&self.plan, unit, &readers, &self.control, &error)?;
        let batch_count = sources.count_batches(unit).min(match self.division {
            UnitDivision::Whole { .. } => 1,
            UnitDivision::ByHash => usize::try_from(unit.hash_range.width()).unwrap_or(usize::MAX),
        });
        for hash_range in (batch_count > 0).then(|| unit.hash_range.split(batch_count)).into_iter().flatten() {
            if is_needed(hash_range)
                && let users = UserSet::new(&sources, hash_range)?
                && !users.is_empty()
            {
                let memory_bytes =
                    visit(&OpenUnit { scan: self, users, pieces: OnceCell::new(), part: unit.part, thread_index })?;
                self.accounts[thread_index].set_usage(memory_bytes)?;
            }
        }
        drop(sources);
        error.into_inner().map_or(Ok(()), |error| Err(error.into()))
    }
}

/// Users of one unit.
pub(crate) struct OpenUnit<'a> {
    scan: &'a Scan,
    users: UserSet<'a>,
    pieces: OnceCell<UserList<'a>>,
    part: UnitPart,
    thread_index: usize,
}

/// A user with their id.
pub(crate) struct IdentifiedUser<'a> {
    pub hash: u64,
    pub id: StoredId<'a>,
    pub events: User<'a>,
}

impl OpenUnit<'_> {
    /// Returns the users who pass the user filters, in no particular order.
    pub fn identify_users(&self) -> Result<Vec<IdentifiedUser<'_>>, ScanError> {
        let (batch, ids) = (self.users.read_batch()?, self.users.list_user_ids()?);
        let users = self.pieces.get_or_init(|| batch.list_users());
        let ids = batch.users.iter().map(|user| ids[*user as usize]).enumerate();
        Ok(ids.map(|(index, (hash, id))| IdentifiedUser { hash, id, events: users.get_user(index) }).collect())
    }
}
