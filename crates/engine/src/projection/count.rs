//! Counts the events and the distinct users of each group from projections, a cell at a time.

use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::query::Field;

use super::binding::BoundCell;
use super::budget::{BuildBudget, BuildError};
use super::cache::ProjectionCache;
use super::cell::{BoundPart, CellParts};
use super::chains::Chains;
use super::columns::BoundColumn;
use super::kernels::{GroupCounts, IdPrefix, grow_buffer, select_prefixes};
use super::links::get_chain_links;
use super::selection::ProjectedSelection;
use crate::memory::{TemporaryCharge, abort_if_cancelled, charge_growth};
use crate::scan::simd::find_segments;
use crate::scan::{GroupSums, IdTable, LocalKey, Plan, SharedIdTables};
use crate::tasks::Tasks;
use crate::{ProjectionState, ScanError};

/// What a pass allocates for a row of a part, in bits, and for one with an exact time.
const BUFFER_BITS_PER_ROW: (usize, usize) = (6, 200);

/// A count by the breakdown of a plan. See [`Counted`](super::Counted).
pub(crate) struct ProjectedCount {
    pub(super) plan: Arc<Plan>,
    pub(super) cache: Arc<ProjectionCache>,
    /// One, or one for each step of a funnel. They have the same cells.
    pub(super) steps: Vec<ProjectedSelection>,
    pub(super) window: i64,
    pub(super) counts_events: bool,
    /// The column of each field of the breakdown.
    pub(super) breakdown: Vec<BoundColumn>,
    /// The prefixes that select each combination of the breakdown's attributes, in the order of the tables' layout.
    pub(super) passes: Vec<Vec<(Field, IdPrefix)>>,
    pub(super) tables: Arc<SharedIdTables>,
    /// The buffers that no thread is using.
    pub(super) idle_buffers: Mutex<Vec<(UserCounter, Vec<u64>)>>,
}

/// Counts a user once in a group, over all parts of a cell.
#[derive(Default)]
pub(super) struct UserCounter {
    /// Per part: the segments that count there.
    segments: Vec<Vec<u64>>,
    shared_bits: Vec<u8>,
    counts: GroupCounts,
}

impl UserCounter {
    /// Counts the rows in `mask` of the part at `index`. It must follow those of all earlier parts.
    fn add_part(
        &mut self,
        CellParts { parts, overlaps, .. }: &CellParts,
        index: usize,
        mask: &[u64],
        counts_events: bool,
    ) {
        grow_buffer(&mut self.segments, parts.len());
        let (part, (earlier_segments, segments)) = (&parts[index].part, self.segments.split_at_mut(index));
        let segments = &mut grow_buffer(&mut segments[0], part.word_count())[..part.word_count()];
        if find_segments(&part.segment_ends, mask, segments) {
            for (overlap, earlier) in overlaps[index].iter().zip(&*earlier_segments) {
                overlap.subtract_segments(segments, earlier, &mut self.shared_bits);
            }
            if counts_events {
                self.counts.add_part(part, [mask, segments])
            } else {
                self.counts.add_part(part, [segments])
            }
        }
    }
}

impl ProjectedCount {
    /// Returns whether it counts all steps of a funnel.
    pub fn has_chains(&self) -> bool {
        self.steps.len() > 1
    }

    /// Adds to `sums` the users that the scan still covers. `scan_runs` must count them from the runs, and is called
    /// with the scan restricted to the cells that are not built, if there are any.
    pub fn count_groups(
        mut self,
        tasks: Tasks,
        mut sums: Vec<GroupSums>,
        scan_runs: impl FnOnce() -> Result<Vec<GroupSums>, ScanError>,
    ) -> Result<Vec<GroupSums>, ScanError> {
        for cells in self.steps.iter_mut().map(|step| &mut step.projection.cells) {
            let cut_cell = |cell: BoundCell| {
                let kept_ranges = tasks.control.lock_tail().list_kept_ranges(&[cell.hash_range]);
                kept_ranges.into_iter().map(move |hash_range| BoundCell { hash_range, ..cell.clone() })
            };
            *cells = std::mem::take(cells).into_iter().flat_map(cut_cell).collect();
        }
        let count = Arc::new(self);
        let (starts, shared_count) = (&count.steps[0].projection, count.clone());
        let count_cell = move |index| Ok((index, BuildError::extract_storage_error(shared_count.count_cell(index))?));
        let outcome = tasks.map_units(starts.cells.iter().map(|cell| cell.hash_range).collect(), count_cell);
        count.idle_buffers.lock().clear();
        count.cache.evict_excess();
        let (mut cell_sizes, mut missing_ranges, mut deferred_ranges) = (Vec::new(), Vec::new(), Vec::new());
        for (index, outcome) in outcome? {
            let cell = &starts.cells[index];
            deferred_ranges.extend(matches!(outcome, Err(BuildError::Deferred)).then_some(cell.cell.hash_range));
            match outcome {
                Ok(sizes) => cell_sizes.push(sizes),
                Err(_) => missing_ranges.push(cell.hash_range),
            }
        }
        for (index, ProjectedSelection { projection, .. }) in count.steps.iter().enumerate() {
            let [row_count, byte_count] = [0, 1].map(|size| cell_sizes.iter().map(|sizes| sizes[index][size]).sum());
            count.cache.record_size(&projection.subject, row_count, byte_count + projection.id_bytes);
        }
        tasks.control.record_projection_state(ProjectionState::Built);
        if !deferred_ranges.is_empty() {
            count.cache.record_misses(tasks.control, &starts.subject, deferred_ranges);
        }
        if !missing_ranges.is_empty() {
            missing_ranges.sort_unstable();
            tasks.control.lock_tail().remaining_ranges = Some(missing_ranges);
            let outcome = scan_runs();
            tasks.control.lock_tail().remaining_ranges = None;
            sums.extend(outcome?);
        }
        count.cache.record_scan(count.has_chains());
        let own_sums = tasks.run_charged(|| count.build_sums(&mut sums))?;
        sums.push(own_sums);
        Ok(sums)
    }

    /// Returns the rows and the bytes of the parts of each step. A deferred cell has added nothing to the tables.
    fn count_cell(&self, cell_index: usize) -> Result<Vec<[usize; 2]>, BuildError> {
        let _charge = TemporaryCharge::begin();
        let budget = &mut BuildBudget::for_scan(
            &self.cache,
            self.steps[0].projection.cells[cell_index].cell.count_cached_rows(),
        );
        let parts = self.steps.iter().map(|step| step.get_parts(cell_index, budget)).collect::<Result<Vec<_>, _>>()?;
        let links = get_chain_links(&parts, budget)?;
        let steps = self.steps.iter().zip(parts).map(|(step, parts)| step.match_cell(cell_index, parts));
        let steps = steps.collect::<Result<Vec<_>, _>>()?;
        let count_buffer_bytes = |BoundPart { part, .. }: &BoundPart| {
            (part.row_count * BUFFER_BITS_PER_ROW.0 + part.exact_times.len() * BUFFER_BITS_PER_ROW.1) / 8
                + part.group_keys.len() * 3 * size_of::<u32>()
        };
        charge_growth(steps.iter().flat_map(|step| &step.cell_parts.parts).map(count_buffer_bytes).sum());
        let mut chains = self.has_chains().then(|| Chains::new(&steps, links, self.window));
        let (mut counter, mut pass_mask) = self.idle_buffers.lock().pop().unwrap_or_default();
        for (prefixes, pass_index) in self.passes.iter().zip(0..) {
            abort_if_cancelled();
            let lacks_rows = |(field, prefix): &(Field, IdPrefix)| {
                prefix.value == 0
                    && steps[0].cell_parts.parts.iter().all(|bound| !bound.part.get_attribute(field).has_nulls)
            };
            if prefixes.iter().any(lacks_rows) {
                continue;
            }
            for (index, (bound, mask)) in steps[0].cell_parts.parts.iter().zip(&steps[0].masks).enumerate() {
                if !prefixes.is_empty() {
                    select_prefixes(
                        &bound.part,
                        prefixes,
                        mask,
                        &mut grow_buffer(&mut pass_mask, mask.len())[..mask.len()],
                    );
                }
                let mask = if prefixes.is_empty() { mask } else { &pass_mask[..mask.len()] };
                counter.add_part(&steps[0].cell_parts, index, mask, self.counts_events);
                chains.iter_mut().for_each(|chains| chains.set_starts(index, mask));
            }

            let mut has_users = self.add_to_table(&mut counter.counts, pass_index, 0);
            for step_index in 1..steps.len() {
                let Some(chains) = chains.as_mut().filter(|_| has_users) else { break };
                if step_index == 1 {
                    chains.find_second_step(prefixes.is_empty())?
                } else {
                    chains.find_later_step(step_index)?
                }
                for (index, part_chains) in chains.parts.iter().enumerate() {
                    counter.add_part(&steps[1].cell_parts, index, &part_chains.mask, false);
                }
                has_users = self.add_to_table(&mut counter.counts, pass_index, step_index);
            }
        }
        self.idle_buffers.lock().push((counter, pass_mask));
        let measure_parts = |parts: &[BoundPart]| {
            parts
                .iter()
                .fold([0, 0], |[rows, bytes], bound| [rows + bound.part.row_count, bytes + bound.part.memory_bytes()])
        };
        Ok(steps.iter().map(|step| measure_parts(&step.cell_parts.parts)).collect())
    }

    /// Moves `counts` to the counters from `offset` on of their keys in the pass `pass_index`. Returns whether there
    /// were any.
    fn add_to_table(&self, counts: &mut GroupCounts, pass_index: u32, offset: usize) -> bool {
        let (pass_count, (keys, rows)) = (self.passes.len() as u32, counts.take_rows());
        let Some(max_key) = keys.iter().copied().max() else { return false };
        let id_count = (max_key + 1).checked_mul(pass_count).expect("the layout bounds the ids") as usize;
        keys.iter_mut().for_each(|key| *key = *key * pass_count + pass_index);
        let mut table =
            self.tables.lock_table(self.count_counters(), id_count.max(self.tables.layout.max_run_index_count));
        if self.counts_events {
            table.add_rows(keys, rows)
        } else {
            table.add_rows_at(offset, keys, rows.map(|[user_count, _]| [user_count]))
        }
        true
    }

    /// `other_sums` are those of the scan's other passes. A scan has one table by id, so the result may take theirs over.
    fn build_sums(&self, other_sums: &mut [GroupSums]) -> GroupSums {
        let (mut sums, mut table) = (GroupSums::default(), self.tables.take_sum());
        if self.has_chains() {
            table.subtract_next_counters();
        }
        let has_key = self.steps[0].projection.source.key.is_some();
        if has_key && self.breakdown.iter().all(|column| column.get_dictionary().is_some()) {
            let tables = SharedIdTables::from_table(table);
            for other_tables in other_sums.iter_mut().filter_map(|sums| sums.id_tables.take()) {
                self.add_table(&tables, &other_tables.take_sum());
            }
            sums.add_id_tables(Arc::new(tables));
            return sums;
        }
        let (row_count, mut row) = (table.count_rows(), Vec::new());
        for id in 0..table.id_count() {
            if table.read_row(id, &mut row) {
                let mut key = LocalKey::default();
                for (index, (column, id)) in self.breakdown.iter().zip(table.layout.unpack_ids(id as u32)).enumerate() {
                    column.get_key_value(id).inspect(|value| key.set_value(index, *value));
                }
                sums.add_row(&self.plan, &key, row_count, &row);
            }
        }
        sums.flush(&self.plan);
        sums
    }

    /// Adds `other`, which may have another layout, to `tables`.
    fn add_table(&self, tables: &SharedIdTables, other: &IdTable) {
        let convert_id = |id: usize| {
            let ids = other.layout.unpack_ids(id as u32);
            (id, tables.layout.pack_ids(|index| ids[index]))
        };
        let ids = (0..other.id_count()).filter(|id| other.has_row(*id)).map(convert_id);
        let id_count = ids.clone().map(|(_, id)| id as usize + 1).max().unwrap_or(0);
        let (mut table, mut row) = (tables.lock_table(self.count_counters(), id_count), Vec::new());
        for (other_id, id) in ids {
            other.read_row(other_id, &mut row);
            assert!(row.iter().skip(table.width()).all(|counter| *counter == 0), "the passes have different counters");
            row.iter()
                .take(table.width())
                .enumerate()
                .for_each(|(offset, counter)| table.add_counter(id, offset, *counter));
        }
    }

    fn count_counters(&self) -> usize {
        self.steps.len() + usize::from(self.counts_events)
    }
}
