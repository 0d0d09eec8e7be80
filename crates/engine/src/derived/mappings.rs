//! Keeps the mappings of runs in memory for a scan, and charges it for them.

use std::sync::Arc;

use userseq_storage::{Run, RunReader, StorageError};

use crate::ScanControl;
use crate::memory::{TemporaryCharge, charge_shared_growth};

/// Returns a reader that holds every mapping of `run`, and the bytes that the thread's scan was charged for them.
pub(super) fn pin_mappings(run: &Arc<Run>) -> Result<(RunReader, usize), StorageError> {
    let (reader, mut total_bytes) = (run.open_reader(), 0);
    for offset in 0..run.count_derived_properties() {
        let build_charge = TemporaryCharge::begin();
        let byte_count = reader.prepare_derived_property(offset)?;
        drop(build_charge);
        charge_shared_growth(byte_count);
        total_bytes += byte_count;
    }
    Ok((reader, total_bytes))
}

/// Returns whether the mappings of `run` are pinned only while a unit reads it. The column cache may evict them
/// otherwise, unless the run is in memory: it then keeps them itself.
pub(super) fn is_pinned_per_unit(control: &ScanControl, run: &Run) -> bool {
    control.is_sequential() && run.count_derived_properties() > 0 && !run.is_in_memory()
}

/// The mappings that the current unit of a sequential scan reads.
#[derive(Default)]
pub(crate) struct UnitMappings(Vec<(RunReader, usize)>);

impl UnitMappings {
    /// Pins the mappings of `runs`, and releases those of all other runs.
    pub fn replace_runs<'a>(
        &mut self,
        control: &ScanControl,
        runs: impl Iterator<Item = &'a Arc<Run>> + Clone,
    ) -> Result<(), StorageError> {
        let is_reader_of = |reader: &RunReader, run: &Run| std::ptr::eq(&**reader, run);
        let unused = self.0.extract_if(.., |(reader, _)| !runs.clone().any(|run| is_reader_of(reader, run)));
        control.release_memory(unused.map(|(_, byte_count)| byte_count).sum());
        for run in runs.filter(|run| is_pinned_per_unit(control, run)) {
            if !self.0.iter().any(|(reader, _)| is_reader_of(reader, run)) {
                self.0.push(pin_mappings(run)?);
            }
        }
        Ok(())
    }
}
