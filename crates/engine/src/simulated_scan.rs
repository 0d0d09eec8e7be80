//! Lets a simulation give the first round of a scan a duration that does not depend on its data.
//!
//! The simulation makes the first pass over the scan's hashes, in units of its own, while the scan can be shortened as
//! usual. The engine then scans the hashes that were kept.

use std::cell::Cell;
use std::time::{Duration, Instant};

use userseq_model::{HashRange, Query};
use userseq_storage::Snapshot;

use crate::pool::get_scan_priority;
use crate::request::Round;
use crate::{PoolUsage, ScanControl, ScanRequest};

thread_local! {
    static SIMULATOR: Cell<Option<fn(SimulatedScan)>> = const { Cell::new(None) };
}

/// Makes each first round on this thread call `simulator`, which must return once it has served the scan.
pub fn set_scan_simulator(simulator: Option<fn(SimulatedScan)>) {
    SIMULATOR.set(simulator);
}

/// Returns the `inputs` that the scan has kept, or `None` if it is not simulated.
pub(crate) fn simulate_scan(
    request: &ScanRequest,
    inputs: &[(Snapshot, HashRange)],
    control: &ScanControl,
) -> Option<Vec<(Snapshot, HashRange)>> {
    let simulator = SIMULATOR.get().filter(|_| matches!(request.round, Round::First))?;
    let ranges = inputs.iter().map(|(_, range)| *range).collect();
    simulator(SimulatedScan { request: request.clone(), control: control.clone(), ranges });
    control.lock_tail().end_pass();
    Some(control.list_kept_inputs(inputs))
}

/// A scan as a simulated scan thread sees it.
pub struct SimulatedScan {
    request: ScanRequest,
    control: ScanControl,
    ranges: Vec<HashRange>,
}

impl SimulatedScan {
    /// Returns the query of the scan.
    pub fn get_query(&self) -> &Query {
        self.request.query()
    }

    /// Divides the scan at the multiples of `unit_width`, and returns the units in ascending order.
    pub fn start_pass(&self, unit_width: u64) -> Vec<HashRange> {
        let divide_range = |range: &HashRange| {
            let range = *range;
            let starts = (range.first / unit_width..=range.last / unit_width).map(move |index| index * unit_width);
            starts.filter_map(move |start| range.intersect(HashRange::new(start, start.saturating_add(unit_width - 1))))
        };
        let mut units = Vec::from_iter(self.ranges.iter().flat_map(divide_range));
        units.sort_unstable();
        self.control.lock_tail().start_pass(units.iter().copied());
        units
    }

    /// Returns whether the scan still needs `unit`, which it then cannot give up.
    pub fn claim_unit(&self, unit: HashRange) -> bool {
        !self.control.is_cancelled() && self.control.lock_tail().claim_unit(unit)
    }

    /// A free thread serves the scan with the lowest value. Simulated service is charged to no account, so the real clock
    /// has no effect.
    pub fn get_priority(&self) -> Duration {
        get_scan_priority(&self.control, Instant::now())
    }

    /// Changes what [`ScanControl::get_pool_usage`] returns.
    pub fn update_pool_usage(&self, update: impl FnOnce(&mut PoolUsage)) {
        self.control.update_pool_usage(update);
    }
}
