//! The scans of this node that a [helper](super::takeover) may shorten.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use userseq_engine::{ProjectionState, ScanControl};
use userseq_model::{HashRange, intersect_ranges, subtract_ranges};

use super::helping::Offer;

struct ScanState {
    kept_ranges: Vec<HashRange>,
    /// `None` while the scan waits for its snapshot or a slot.
    control: Option<ScanControl>,
}

impl ScanState {
    /// Returns the parts of `ranges` that no earlier release had. The engine knows of none before the scan started.
    fn release_hashes(&mut self, ranges: &[HashRange]) -> Vec<HashRange> {
        let released_ranges = intersect_ranges(&self.kept_ranges, ranges);
        self.kept_ranges = subtract_ranges(&self.kept_ranges, ranges);
        released_ranges
    }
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
        self.0.lock().insert(scan_id, ScanState { kept_ranges: ranges.to_vec(), control: None });
        ListedScan { table: self, scan_id, control: None }
    }

    /// Returns the hashes that the scan gives up for `offer`. `estimate_seconds` returns the time that a running scan has
    /// taken so far, if the rest will go as fast.
    pub fn shorten_scan(
        &self,
        scan_id: u64,
        offer: &Offer,
        estimate_seconds: impl FnOnce(&ScanControl) -> Option<f64>,
    ) -> Vec<HashRange> {
        let mut scans = self.0.lock();
        let Some(state) = scans.get_mut(&scan_id) else { return Vec::new() };
        let ranges = match &state.control {
            None => offer.choose_ranges(&state.kept_ranges),
            Some(control) => {
                let own_seconds = estimate_seconds(control);
                control.shorten(&offer.ranges, |progress| offer.choose_width(progress, own_seconds))
            }
        };
        state.release_hashes(&ranges)
    }
}

impl ListedScan<'_> {
    /// Returns that of the latest attempt.
    pub fn get_projection_state(&self) -> Option<ProjectionState> {
        self.control.as_ref()?.get_projection_state()
    }

    /// Lets `control` shorten the scan from now on. Returns the ranges that it has kept.
    pub fn start(&mut self, control: &ScanControl) -> Option<Vec<HashRange>> {
        self.control = Some(control.clone());
        let mut scans = self.table.0.lock();
        let state = scans.get_mut(&self.scan_id)?;
        state.control = Some(control.clone());
        Some(state.kept_ranges.clone())
    }
}

impl Drop for ListedScan<'_> {
    fn drop(&mut self) {
        self.control.iter().for_each(ScanControl::cancel);
        self.table.0.lock().remove(&self.scan_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_helpers_never_get_the_same_hash() {
        let mut state = ScanState { kept_ranges: vec![HashRange::new(100, 999)], control: None };
        let releases = [700, 400, 400].map(|first_hash| state.release_hashes(&[HashRange::new(first_hash, u64::MAX)]));
        assert_eq!(releases, [vec![HashRange::new(700, 999)], vec![HashRange::new(400, 699)], vec![]]);
    }
}
