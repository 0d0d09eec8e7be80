//! The scans of this node that a [helper](super::takeover) may shorten.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use userseq_engine::{ProjectionState, ScanControl};
use userseq_model::HashRange;

use super::helping::Offer;
use super::plan::subtract_ranges;

enum ScanState {
    /// For its snapshot or a slot, with the ranges that it keeps.
    Waiting(Vec<HashRange>),
    Running(ScanControl),
}

#[derive(Default)]
pub(super) struct ScanTable(Mutex<BTreeMap<u64, ScanState>>);

/// Cancels and unlists a scan when it is dropped.
pub(super) struct ListedScan<'a> {
    table: &'a ScanTable,
    scan_id: u64,
    control: Option<ScanControl>,
}

impl ScanTable {
    pub fn add_scan(&self, scan_id: u64, ranges: &[HashRange]) -> ListedScan<'_> {
        self.0.lock().insert(scan_id, ScanState::Waiting(ranges.to_vec()));
        ListedScan { table: self, scan_id, control: None }
    }

    /// Returns the hashes that the scan gives up for `offer`, if any. `estimate_seconds` returns the time that a running
    /// scan has taken so far, if the rest will go as fast.
    pub fn shorten_scan(
        &self,
        scan_id: u64,
        offer: &Offer,
        estimate_seconds: impl FnOnce(&ScanControl) -> Option<f64>,
    ) -> Option<HashRange> {
        match self.0.lock().get_mut(&scan_id)? {
            ScanState::Waiting(ranges) => {
                let last_hash = ranges.last()?.last;
                let released = HashRange::new(offer.find_min_hash(last_hash)?, last_hash);
                *ranges = subtract_ranges(ranges, &[released]);
                Some(released)
            }
            ScanState::Running(control) => {
                let own_seconds = estimate_seconds(control);
                control.shorten(|progress| offer.choose_units(progress, own_seconds))
            }
        }
    }
}

impl ListedScan<'_> {
    /// Returns that of the latest attempt.
    pub fn get_projection_state(&self) -> Option<ProjectionState> {
        self.control.as_ref()?.get_projection_state()
    }

    /// Lets `control` shorten the scan from now on. Returns the ranges that it has kept, if it was waiting.
    pub fn start(&mut self, control: &ScanControl) -> Option<Vec<HashRange>> {
        self.control = Some(control.clone());
        match self.table.0.lock().insert(self.scan_id, ScanState::Running(control.clone()))? {
            ScanState::Waiting(ranges) => Some(ranges),
            ScanState::Running(_) => None,
        }
    }
}

impl Drop for ListedScan<'_> {
    fn drop(&mut self) {
        self.control.iter().for_each(ScanControl::cancel);
        self.table.0.lock().remove(&self.scan_id);
    }
}
