//! Reads the [`RoundedRanges`] that exports record, for the dataset into which they are loaded.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use parking_lot::Mutex;
use userseq_model::{RoundedRanges, Schema};

use crate::check::visit_batches;
use crate::parallel::map_in_parallel;
use crate::reader::Layout;
use crate::{Error, Input, Result};

/// The key of the schema metadata in which a written file keeps its dataset's ranges, as JSON, if there are any.
pub(crate) const ROUNDED_RANGES_KEY: &str = "userseq.rounded_ranges";

impl Input {
    /// Returns the union of the ranges of `inputs`, or no ranges if the union would round a row that its own input compares
    /// to all places. Even the parts of one export differ if their dataset got its ranges meanwhile.
    pub fn find_rounded_ranges(inputs: &[Self], schema: &Schema) -> Result<RoundedRanges> {
        let recorded_ranges = map_in_parallel(inputs.iter(), Self::read_rounded_ranges)?;
        let mut union = RoundedRanges::default();
        for (input, ranges) in inputs.iter().zip(&recorded_ranges) {
            match ranges.covers(&RoundedRanges::create_unbounded()) {
                true => input.scan_rounded_ranges(schema, &mut union)?,
                false => union.merge(ranges),
            }
        }
        for (input, ranges) in inputs.iter().zip(&recorded_ranges).filter(|(_, ranges)| !ranges.covers(&union)) {
            let has_conflict = AtomicBool::new(false);
            let (outcome, _) = visit_batches(input, schema, &AtomicU32::new(0), |batch, _| {
                has_conflict
                    .fetch_or(union.count_rounded_rows(batch) > ranges.count_rounded_rows(batch), Ordering::Relaxed);
            });
            outcome?;
            if has_conflict.into_inner() {
                return Ok(RoundedRanges::default());
            }
        }
        Ok(union)
    }

    /// Returns the ranges that an export has recorded, which are unbounded if they were not known. Other files have none.
    fn read_rounded_ranges(&self) -> Result<RoundedRanges> {
        let Layout::Arrow(schema) = self.open_reader()?.layout else { return Ok(RoundedRanges::default()) };
        let ranges = schema.metadata().get(ROUNDED_RANGES_KEY).map(|json| serde_json::from_str(json)).transpose();
        let describe =
            |cause| Error::from_input(self.name(), format!("invalid metadata {ROUNDED_RANGES_KEY}: {cause}"));
        Ok(ranges.map_err(describe)?.unwrap_or_default())
    }

    /// Adds the rows of the input to `ranges`. The result does not depend on the order in which threads finish.
    fn scan_rounded_ranges(&self, schema: &Schema, ranges: &mut RoundedRanges) -> Result<()> {
        let ranges_by_unit = Mutex::new(BTreeMap::<u32, RoundedRanges>::new());
        let (outcome, _) = visit_batches(self, schema, &AtomicU32::new(0), |batch, unit_number| {
            let mut batch_ranges = RoundedRanges::default();
            batch_ranges.add_batch(batch, schema);
            ranges_by_unit.lock().entry(unit_number).or_default().merge(&batch_ranges);
        });
        outcome?;
        ranges_by_unit.into_inner().values().for_each(|unit_ranges| ranges.merge(unit_ranges));
        Ok(())
    }
}
