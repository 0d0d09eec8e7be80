//! Reads the [`RoundedRanges`] that exports record, for the dataset into which they are loaded.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use parking_lot::Mutex;
use userseq_model::{RoundedRanges, Schema};

use super::EVENT_ORDER_KEY;
use crate::check::visit_batches;
use crate::parallel::map_in_parallel;
use crate::reader::Layout;
use crate::{Error, Input, Result};

/// The key of the schema metadata in which a written file keeps its dataset's ranges, as JSON.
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

    /// Returns the ranges that an export has recorded, which are unbounded if they were not known, as in a release before
    /// 0.4.0. Other files have none.
    fn read_rounded_ranges(&self) -> Result<RoundedRanges> {
        let Layout::Arrow(schema) = self.open_reader()?.layout else { return Ok(RoundedRanges::default()) };
        let Some(json) = schema.metadata().get(ROUNDED_RANGES_KEY) else {
            let is_export = schema.metadata().contains_key(EVENT_ORDER_KEY);
            return Ok(if is_export { RoundedRanges::create_unbounded() } else { RoundedRanges::default() });
        };
        let describe =
            |cause| Error::from_input(self.name(), format!("invalid metadata {ROUNDED_RANGES_KEY}: {cause}"));
        serde_json::from_str(json).map_err(describe)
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

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow_ipc::writer::StreamWriter;

    use super::*;
    use crate::{Format, ReadOptions, WriteOptions, encode_batches};

    fn read_ranges(bytes: Vec<u8>) -> RoundedRanges {
        let input = Input::from_bytes("events", bytes.into(), Some(Format::Arrow), &ReadOptions::default());
        input.unwrap().read_rounded_ranges().unwrap()
    }

    #[test]
    fn only_an_export_of_an_earlier_release_has_unknown_ranges() {
        let export = encode_batches(&[], Format::Arrow, &Schema::default(), WriteOptions::default()).unwrap();
        let schema = arrow_ipc::reader::StreamReader::try_new(export.as_slice(), None).unwrap().schema();
        let encode_with_metadata = |metadata| {
            let writer = StreamWriter::try_new(Vec::new(), &(*schema).clone().with_metadata(metadata));
            writer.unwrap().into_inner().unwrap()
        };
        let legacy_metadata = HashMap::from([(EVENT_ORDER_KEY.to_owned(), "[]".to_owned())]);
        assert_eq!(read_ranges(encode_with_metadata(legacy_metadata)), RoundedRanges::create_unbounded());
        assert!(read_ranges(encode_with_metadata(HashMap::new())).is_empty());
        assert!(read_ranges(export).is_empty());
    }
}
