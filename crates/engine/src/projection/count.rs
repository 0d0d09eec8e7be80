//! Counts the events and the distinct users of each group from projections, a cell at a time.

use std::sync::Arc;

use userseq_model::HashRange;
use userseq_storage::StorageError;

use super::cache::ProjectionCache;
use super::cell::{BoundPart, CellParts};
use super::chains::Chains;
use super::columns::BoundColumn;
use super::kernels::{GroupCounts, IdPrefix, grow_buffer, select_prefixes};
use super::selection::ProjectedSelection;
use crate::ScanError;
use crate::memory::{TemporaryCharge, abort_if_cancelled, charge_growth};
use crate::scan::simd::find_segments;
use crate::scan::{GroupSums, LocalKey, Plan, SharedIdTables};
use crate::tasks::Tasks;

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
    pub(super) passes: Vec<Vec<IdPrefix>>,
    pub(super) tables: Arc<SharedIdTables>,
}

/// Counts a user once in a group, over all parts of a cell.
#[derive(Default)]
struct UserCounter {
    /// Per part: the segments that count there.
    segments: Vec<Vec<u64>>,
    shared_bits: Vec<u64>,
    counts: GroupCounts,
}

impl UserCounter {
    /// Counts the rows in `mask` of the part at `index`. It must follow those of all earlier parts.
    fn add_part(&mut self, CellParts { parts, overlaps }: &CellParts, index: usize, mask: &[u64], counts_events: bool) {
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
    /// Counts all users or, after another pass of the same scan, those whom that has kept.
    pub fn count_groups(mut self, tasks: Tasks) -> Result<GroupSums, ScanError> {
        let kept_range = HashRange::new(0, tasks.control.lock_tail().last_kept_hash.unwrap_or(u64::MAX));
        for cells in self.steps.iter_mut().map(|step| &mut step.projection.cells) {
            cells.retain_mut(|cell| {
                cell.hash_range.intersect(kept_range).map(|range| cell.hash_range = range).is_some()
            });
        }
        let count = Arc::new(self);
        let (units, shared_count) = (count.steps[0].projection.cells.iter().map(|cell| cell.hash_range), count.clone());
        let outcome = tasks.map_units(units.collect(), move |index| Ok(shared_count.count_cell(index)?));
        count.cache.evict_excess();
        let cell_sizes = outcome?;
        for (index, ProjectedSelection { projection, .. }) in count.steps.iter().enumerate() {
            let [row_count, byte_count] = [0, 1].map(|size| cell_sizes.iter().map(|sizes| sizes[index][size]).sum());
            count.cache.record_size(&projection.subject, row_count, byte_count + projection.id_bytes);
        }
        count.cache.record_scan(count.steps.len() > 1);
        tasks.run_charged(|| count.build_sums())
    }

    /// Returns the rows and the bytes of the parts of each step.
    fn count_cell(&self, cell_index: usize) -> Result<Vec<[usize; 2]>, StorageError> {
        let _charge = TemporaryCharge::begin();
        let steps =
            self.steps.iter().map(|step| step.match_cell(cell_index, &self.cache)).collect::<Result<Vec<_>, _>>()?;
        let count_buffer_bytes = |BoundPart { part, .. }: &BoundPart| {
            (part.row_count * BUFFER_BITS_PER_ROW.0 + part.exact_times.len() * BUFFER_BITS_PER_ROW.1) / 8
                + part.group_keys.len() * 3 * size_of::<u32>()
        };
        charge_growth(steps.iter().flat_map(|step| &step.cell_parts.parts).map(count_buffer_bytes).sum());
        let mut chains = (steps.len() > 1).then(|| Chains::new(&steps, self.window, &self.cache)).transpose()?;
        let (mut counter, mut pass_mask) = (UserCounter::default(), Vec::new());
        for (prefixes, pass_index) in self.passes.iter().zip(0..) {
            abort_if_cancelled();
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
                    chains.find_second_step()?
                } else {
                    chains.find_later_step(step_index)?
                }
                for (index, part_chains) in chains.parts.iter().enumerate() {
                    counter.add_part(&steps[1].cell_parts, index, &part_chains.mask, false);
                }
                has_users = self.add_to_table(&mut counter.counts, pass_index, step_index);
            }
        }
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
        let width = self.steps.len() + usize::from(self.counts_events);
        let mut table = self.tables.lock_table(width, id_count.max(self.tables.layout.max_run_index_count));
        if self.counts_events {
            table.add_rows(keys, rows)
        } else {
            table.add_rows_at(offset, keys, rows.map(|[user_count, _]| [user_count]))
        }
        true
    }

    fn build_sums(&self) -> GroupSums {
        let (mut sums, mut table) = (GroupSums::default(), self.tables.take_sum());
        if self.steps.len() > 1 {
            table.subtract_next_counters();
        }
        let has_key = self.steps[0].projection.source.key.is_some();
        if has_key && self.breakdown.iter().all(|column| column.get_dictionary().is_some()) {
            sums.add_id_tables(Arc::new(SharedIdTables::from_table(table)));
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
}
