//! Merges the files of an open load.
//!
//! Every slice leaves a part on every node, so the larger the cluster, the smaller the parts, and the more of their
//! bytes are footers and repeated dictionaries. A merge joins them into few parts per partition, which are narrow
//! enough that preparing the load reads each about once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use userseq_catalog::{CatalogState, Dataset, Load, LoadId, LoadStatus, PartAttempt};
use userseq_model::{HashRange, PropertyType, Result, Schema};
use userseq_runtime::JobPriority;
use userseq_storage::{MAX_SLICE_ROWS, Slice, StorageError};

use super::file::{StagedFile, StoredRowSet};
use super::{RowSet, Selection, StagedLoads};
use crate::context::Context;
use crate::{NodeConfig, SliceAddress};

/// Parts with at least this many bytes on average are compact enough as they are.
pub(super) const MIN_COMPACT_PART_BYTES: usize = 384 << 10;
/// The parts of a merge may have this many rows however small a block is.
const MIN_PART_ROW_LIMIT: usize = 1 << 15;
/// The output of a merge is merged again if it is below this fraction of the input of a full merge.
const SMALL_OUTPUT_DIVISOR: usize = 8;
/// Parts are made narrow enough for a load of this many times the size so far.
const EXPECTED_GROWTH: u64 = 4;
/// Writes wait once this many merges are due.
const MAX_BACKLOG: usize = 4;

/// Returns the files that should be merged, smallest first.
fn list_candidates(files: &[Arc<StagedFile>], config: &NodeConfig) -> Vec<Arc<StagedFile>> {
    let (mut kept_bytes, mut kept_count) = (0, 0);
    let is_candidate = |file: &&Arc<StagedFile>| {
        if file.is_merged() {
            return file.byte_count < config.get_staged_merge_bytes() / SMALL_OUTPUT_DIVISOR
                && file.row_count < MAX_SLICE_ROWS / SMALL_OUTPUT_DIVISOR;
        }
        // The stores can share these in memory, which costs less than a merge.
        let is_kept = file.byte_count >= file.iter_parts().count().max(1) * MIN_COMPACT_PART_BYTES
            && kept_bytes + file.byte_count <= config.get_shared_staged_bytes()
            && kept_count < 2 * config.settings.staged_merge_file_count;
        if is_kept {
            (kept_bytes, kept_count) = (kept_bytes + file.byte_count, kept_count + 1);
        }
        !is_kept
    };
    let mut candidates: Vec<_> = files.iter().filter(is_candidate).cloned().collect();
    candidates.sort_by_key(|file| file.byte_count);
    candidates
}

/// Returns the number of merges that `candidates` are enough for.
fn count_due_merges(candidates: &[Arc<StagedFile>], config: &NodeConfig) -> usize {
    let byte_count: usize = candidates.iter().map(|file| file.byte_count).sum();
    (byte_count / config.get_staged_merge_bytes()).max(candidates.len() / config.settings.staged_merge_file_count)
}

/// Returns the inputs of the next merge, if one is due.
fn choose_inputs(files: &[Arc<StagedFile>], config: &NodeConfig) -> Option<Vec<Arc<StagedFile>>> {
    let mut candidates = list_candidates(files, config);
    if count_due_merges(&candidates, config) == 0 {
        return None;
    }
    if candidates.len() >= config.settings.staged_merge_file_count {
        // Without the largest ones, a row of many tiny slices is merged only a logarithmic number of times.
        candidates.truncate(candidates.len() - candidates.len() / 4);
    }
    let (mut byte_count, mut row_count) = (0, 0);
    let fits_merge = |file: &Arc<StagedFile>| {
        let fits = byte_count < config.get_staged_merge_bytes() && row_count + file.row_count <= MAX_SLICE_ROWS;
        (byte_count, row_count) = (byte_count + file.byte_count, row_count + file.row_count);
        fits
    };
    let inputs: Vec<_> = candidates.into_iter().take_while(fits_merge).collect();
    (inputs.len() > 1 || inputs.iter().any(|file| !file.is_merged())).then_some(inputs)
}

/// Returns the types of `set` that `schema` does not hold. Their attempt may never finish, so a merge must not give them to
/// other rows.
fn list_wider_types(set: &StoredRowSet, schema: &Schema) -> Result<BTreeMap<String, PropertyType>, StorageError> {
    // All parts of a set have the same properties.
    let Some(part) = set.index.parts.first() else { return Ok(BTreeMap::new()) };
    let properties = set.read_part(part)?.list_properties().into_iter();
    let mut types = BTreeMap::from_iter(properties.map(|property| (property.name, property.property_type)));
    for property in &schema.properties {
        if types.get(&property.name).is_some_and(|stored_type| property.property_type.holds(*stored_type)) {
            types.remove(&property.name);
        }
    }
    Ok(types)
}

/// What one merge needs to know.
struct MergePlan {
    inputs: Vec<Arc<StagedFile>>,
    load: Arc<Load>,
    /// With the types of the finished parts.
    dataset: Arc<Dataset>,
    partition_ranges: Vec<HashRange>,
    /// The size of all files of the load, in units of the input of one job that prepares it.
    job_count: f64,
    max_part_rows: usize,
}

impl MergePlan {
    fn merge_files(&self) -> Result<Vec<RowSet>, StorageError> {
        let mut groups: BTreeMap<_, Vec<&Arc<StoredRowSet>>> = BTreeMap::new();
        for set in self.inputs.iter().flat_map(|file| &file.row_sets).filter(|set| !set.is_damaged()) {
            groups.entry((set.index.range, list_wider_types(set, &self.dataset.schema)?)).or_default().push(set);
        }
        groups.into_iter().map(|((range, _), sets)| self.merge_sets(range, &sets)).collect()
    }

    fn merge_sets(&self, range: HashRange, sets: &[&Arc<StoredRowSet>]) -> Result<RowSet, StorageError> {
        let is_needed = |address: &SliceAddress| {
            let part = self.load.parts.get(&address.part);
            part.is_none_or(|part| [part.attempt, PartAttempt::compute_alias(part.attempt)].contains(&address.attempt))
        };
        let addresses = sets.iter().flat_map(|set| &set.index.addresses).copied().filter(is_needed);
        let addresses = Vec::from_iter(BTreeSet::from_iter(addresses));
        let selection = Selection::new(sets.iter().copied(), &addresses, range);
        if !selection.missing_addresses.is_empty() {
            let (name, reason) = (format!("load {}", self.load.id), "a concurrent read found damaged rows".to_owned());
            return Err(StorageError::Corrupt { name, reason });
        }
        let inputs = selection.read_inputs(range, |set, part| set.read_part(part).map(Some))?;
        let input_bytes: usize = self.inputs.iter().map(|file| file.byte_count).sum();
        let mut parts = Vec::new();
        for partition_range in self.partition_ranges.iter().filter_map(|other| other.intersect(range)) {
            let job_count = self.job_count * selection.estimate_bytes(partition_range) as f64 / input_bytes as f64;
            let count_rows = |range| inputs.iter().map(|input| input.slice.count_rows(range)).sum::<Result<usize, _>>();
            let part_count = count_rows(partition_range)?.div_ceil(self.max_part_rows).max(job_count.ceil() as usize);
            for part_range in partition_range.split(part_count.next_power_of_two()) {
                if count_rows(part_range)? > 0 {
                    parts.push(Slice::merge(&inputs, &[part_range])?);
                }
            }
        }
        Ok(RowSet { range, addresses, parts, columns: selection.collect_columns() })
    }
}

impl StagedLoads {
    /// Returns whether writes to `load_id` should wait for merges.
    pub(super) fn is_merge_overdue(&self, load_id: LoadId) -> bool {
        let config = &self.context.config;
        count_due_merges(&list_candidates(&self.list_files(load_id), config), config) >= MAX_BACKLOG
    }

    /// Runs one merge of the files of `load_id`, if one is due, and returns whether one was.
    pub(super) async fn merge_files(self: &Arc<Self>, load_id: LoadId) -> Result<bool> {
        let _guard = self.maintenance_lock.lock().await;
        let Some(plan) = self.plan_merge(load_id, &self.context.catalog.get_state()) else { return Ok(false) };
        let _reservation =
            self.context.reserve_disk_space(plan.inputs.iter().map(|file| file.byte_count as u64).sum()).await?;
        let (loads, nonce) = (self.clone(), self.context.environment().generate_random());
        let replace_inputs = move |context: &Context| {
            // Rows that turn out to be damaged fail this merge, and the next one leaves them out.
            let output = StagedFile::write(&*context.disk, load_id, nonce, true, &plan.merge_files()?)?;
            let mut files_by_load = loads.files_by_load.lock();
            let files = files_by_load.entry(load_id).or_default();
            files.retain(|file| plan.inputs.iter().all(|input| !Arc::ptr_eq(file, input)));
            files.push(output);
            drop(files_by_load);
            plan.inputs.iter().try_for_each(|input| input.remove(&*context.disk))
        };
        self.context.run_storage_job_at(JobPriority::Low, replace_inputs).await?;
        Ok(true)
    }

    fn plan_merge(&self, load_id: LoadId, state: &CatalogState) -> Option<MergePlan> {
        let load = state.loads.get(&load_id).filter(|load| load.status == LoadStatus::Open)?.clone();
        let (config, files) = (&self.context.config, self.list_files(load_id));
        let load_bytes: u64 = files.iter().map(|file| file.byte_count as u64).sum();
        Some(MergePlan {
            inputs: choose_inputs(&files, config)?,
            dataset: state.get_load_dataset(&load).ok()?,
            load,
            partition_ranges: state.placement.partitions.iter().map(|partition| partition.range).collect(),
            job_count: (EXPECTED_GROWTH * load_bytes) as f64 / config.get_load_job_bytes() as f64,
            max_part_rows: config.get_store_options().block_rows.max(MIN_PART_ROW_LIMIT),
        })
    }
}
