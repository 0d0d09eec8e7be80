//! Counts the events and the distinct users of one selection by group and period, and may sum their operand.
//!
//! If the breakdown has a text field with many values, and the events are numerous enough, the groups are the codes of
//! the run being scanned. Their counts move to a table by id, which the threads share, whenever the run changes.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::{PropertyType, Timestamp};

use super::super::{grow_to, swap_states};
use super::group_counts::{GroupCounts, split_counts};
use super::overflow::get_high_half;
use super::{HIGH_SUM, SUM};
use crate::ScanError;
use crate::control::get_heap_bytes;
use crate::scan::{
    Chunk, ChunkBuffer, GroupSelector, GroupSums, Grouper, Groups, IdLayout, IdTable, MAX_SMALL_USER_ROWS, Plan,
    RowUsers, Series, SharedIdTables, SlotBuffers, Slots, Source, UserBatch, UserSet,
};
use crate::top_groups::GroupFilter;

const BYTES_PER_GROUP: usize = 24;
/// The first rows of a large user are loaded this many users ahead.
const PREFETCH_DISTANCE: usize = 4;
const PREFETCHED_ROWS: usize = 128;
/// The slots of a section are computed only for a query that may count one of its rows in this many.
const MAX_SECTION_ROWS_PER_EVENT: usize = 16;
/// Matches are listed if a section probably has this many rows for each.
const MIN_ROWS_PER_LISTED_EVENT: usize = 32;

#[derive(Clone)]
pub(crate) struct EventCounter {
    plan: Arc<Plan>,
    grouper: Grouper,
    selector: Option<GroupSelector>,
    counts: GroupCounts,
    sums: Option<Sums>,
    /// Whether a row of the output has only the users, instead of the events, the users and any sum.
    has_only_users: bool,
    /// All clones share them. Absent if the breakdown has no [layout](IdLayout).
    id_tables: Option<Arc<SharedIdTables>>,
    users: ChunkBuffer<u32>,
    slot_buffers: SlotBuffers,
}

#[derive(Clone)]
struct Sums {
    by_group: Vec<i128>,
    /// The [high sums](super::overflow) of a decimal, for the groups that need one.
    high_by_group: Option<Vec<i128>>,
    /// Converts an element of `by_group` to the unit of the output.
    factor: i128,
    operands: [ChunkBuffer<i64>; 2],
}

impl EventCounter {
    /// Its rows are the events, the users, and if `plan` has an operand its sum, with the high sum for a decimal.
    pub fn new(plan: &Arc<Plan>) -> Self {
        let sums = plan.operand.as_ref().map(|field| Sums {
            by_group: Vec::new(),
            high_by_group: (field.property_type == PropertyType::Decimal).then(Vec::new),
            factor: field.numbers.get_sum_factor().into(),
            operands: Default::default(),
        });
        Self { sums, ..Self::with_grouper(plan, Grouper::for_breakdown(plan, BYTES_PER_GROUP)) }
    }

    /// Its rows are the users alone.
    pub fn for_users(plan: &Arc<Plan>) -> Self {
        Self { has_only_users: true, ..Self::with_grouper(plan, Grouper::for_breakdown(plan, BYTES_PER_GROUP)) }
    }

    /// Its rows are the events and the users of all periods together.
    pub fn without_periods(plan: &Arc<Plan>) -> Self {
        Self::with_grouper(plan, Grouper::for_values(plan, BYTES_PER_GROUP))
    }

    fn with_grouper(plan: &Arc<Plan>, grouper: Grouper) -> Self {
        let (selector, counts, sums, has_only_users, users, slot_buffers) = Default::default();
        let id_tables = IdLayout::new(plan).map(|layout| Arc::new(SharedIdTables::new(layout)));
        Self { plan: plan.clone(), grouper, selector, counts, sums, has_only_users, id_tables, users, slot_buffers }
    }

    /// Counts only the groups that pass `filter`.
    pub fn with_filter(self, filter: Option<Arc<GroupFilter>>) -> Self {
        Self { selector: filter.map(|filter| GroupSelector::new(&self.plan, filter)), ..self }
    }

    pub fn grouper(&self) -> &Grouper {
        &self.grouper
    }

    /// Counts the events in `times` that `users` have in the first selection. Clones that call this share counts, so
    /// the outputs of all must be added up.
    pub fn add_set(&mut self, mut users: UserSet, times: &Range<Timestamp>) -> Result<(), ScanError> {
        let Some((source, event_count)) = users.find_main_source(0, times) else { return Ok(()) };
        self.choose_numbering(source, event_count);
        let (section, is_unfiltered) = (source.section, source.test.accepts_all());
        let counts_values = self.selector.is_none() && self.sums.is_none() && !self.grouper.has_period();
        let has_few_groups = GroupCounts::has_few_groups(self.grouper.group_count());
        let needs_slots = counts_values
            && event_count * MAX_SECTION_ROWS_PER_EVENT >= section.row_count()
            // The slots of a part of an entry are counted no faster than few groups.
            && (!has_few_groups || (is_unfiltered && source.is_within(times)));
        let slots = if needs_slots { Slots::read(&self.plan, source)? } else { None };
        if let Some(slots) = slots.as_ref().filter(|_| is_unfiltered) {
            let Self { grouper, counts, slot_buffers, .. } = self;
            users.take_single_entries(0, source, (times, usize::MAX), |entries| {
                slots.visit_entries(entries, slot_buffers, |chunk, event_counts| {
                    counts.add_distinct_users(grouper.read_groups(chunk), event_counts);
                });
            })?;
        } else if !is_unfiltered
            && self.selector.is_none()
            && event_count * MIN_ROWS_PER_LISTED_EVENT <= section.row_count()
        {
            let Self { grouper, counts, sums, .. } = self;
            counts.begin_batch(section.entry_count());
            users.take_single_entries(0, source, (times, usize::MAX), |entries| {
                entries.visit_matches(|chunk, users| {
                    group_events(chunk, grouper, &mut None, sums, |_, groups| counts.add_small_users(groups, users));
                });
            })?;
        } else if section.row_count() <= MAX_SMALL_USER_ROWS * section.entry_count() {
            let takes_all = is_unfiltered && !has_few_groups;
            self.counts.begin_batch(section.entry_count());
            let max_row_count = if takes_all { usize::MAX } else { MAX_SMALL_USER_ROWS };
            users.take_single_entries(0, source, (times, max_row_count), |entries| {
                entries.visit_rows(|chunk, row_users| self.add_rows(chunk, row_users));
            })?;
        }
        for part in users.split() {
            self.add_users(&mut part.read_selections(0..1)?, times, slots.as_ref());
        }
        Ok(())
    }

    /// Like [`Self::add_set`], but shares nothing. It may [narrow](UserBatch::narrow_to) the batch to the events.
    pub fn add_batch(&mut self, batch: &mut UserBatch, times: &Range<Timestamp>) {
        self.add_users(batch, times, None);
    }

    /// Chooses the numbering of the groups for about `event_count` events of `source`.
    fn choose_numbering(&mut self, source: &Source, event_count: usize) {
        if let Some(tables) = self.id_tables.clone()
            && let Some(code_map) = self.grouper.choose_run_codes(&tables.layout, source, event_count)
        {
            self.share_counts(&tables);
            self.grouper.number_by_codes(&tables.layout, code_map);
        } else if self.grouper.has_period() && self.selector.is_none() {
            self.grouper.expect_events(event_count);
        }
    }

    fn needs_values(&self) -> bool {
        !self.grouper.is_trivial() || self.sums.is_some()
    }

    /// Counts events of several users.
    #[inline]
    fn add_rows(&mut self, chunk: &Chunk, row_users: &RowUsers) {
        if !self.needs_values() {
            return self.counts.add_ungrouped_events(chunk.select_values(row_users, &mut self.users));
        }
        let Self { grouper, selector, counts, sums, users, .. } = self;
        group_events(chunk, grouper, selector, sums, |chunk, groups| {
            counts.add_small_users(groups, chunk.select_values(row_users, users));
        });
    }

    fn add_users(&mut self, batch: &mut UserBatch, times: &Range<Timestamp>, slots: Option<&Slots>) {
        if !batch.selections[0].is_within(times) {
            batch.narrow_to(0, times);
        }
        self.counts.begin_batch(batch.user_count);
        let other_users = batch.visit_small_users(0, times, |chunk, row_users| self.add_rows(chunk, row_users));
        let needs_values = self.needs_values();
        let Self { grouper, selector, counts, sums, slot_buffers, .. } = self;
        let mut pieces = Vec::new();
        for (index, &user) in other_users.iter().enumerate() {
            if let Some(&later_user) =
                other_users.get(index + PREFETCH_DISTANCE).filter(|_| needs_values && slots.is_none())
            {
                for cursor in batch.selections[0].iter_user(later_user) {
                    cursor.source.prefetch_values(cursor.rows().start..cursor.rows().start + PREFETCHED_ROWS);
                }
            }
            pieces.clear();
            pieces.extend(batch.selections[0].iter_pieces(user));
            let series = Series { pieces: &pieces };
            if !needs_values {
                counts.add_ungrouped_user(series.count_events(times));
                continue;
            }
            grouper.align_direct_codes(series, |left, right| swap_groups(counts, sums, left, right));
            let event_count = series.estimate_events();
            let slots = slots.filter(|_| event_count >= Slots::MIN_PIECE_ROWS);
            counts.begin_user(user, slots.is_none().then_some(event_count), grouper.group_count());
            for piece in series.pieces {
                let rows = piece.find_rows(times);
                let add_slots = |chunk: &Chunk, event_counts: &[u32]| {
                    counts.add_counted_events(grouper.read_groups(chunk), event_counts);
                };
                let slots = slots.filter(|slots| slots.belong_to(piece.source) && !rows.is_empty());
                if !slots.is_some_and(|slots| slots.visit_piece(piece, rows.clone(), slot_buffers, add_slots)) {
                    piece.for_each_chunk(rows, |chunk| {
                        group_events(chunk, grouper, selector, sums, |_, groups| counts.add_events(groups));
                    });
                }
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + self.selector.as_ref().map_or(0, GroupSelector::memory_bytes)
            + self.counts.memory_bytes()
            + self.sums.as_ref().map_or(0, |sums| {
                get_heap_bytes(&sums.by_group) + sums.high_by_group.as_ref().map_or(0, get_heap_bytes)
            })
    }

    /// Returns the indexes, among the events and the users, of the counts with which a row starts.
    fn get_row_counts(&self) -> Range<usize> {
        usize::from(self.has_only_users)..2
    }

    /// Moves all counts to `tables`.
    fn share_counts(&mut self, tables: &SharedIdTables) {
        if self.grouper.group_count() == 0 {
            return;
        }
        let (row_counts, id_count) = (self.get_row_counts(), self.grouper.prepare_indexes(&tables.layout));
        let Self { grouper, counts, sums, has_only_users, .. } = self;
        let width = row_counts.len() + sums.as_ref().map_or(0, |sums| 1 + usize::from(sums.high_by_group.is_some()));
        let mut table = tables.lock_table(width, id_count);
        let mut groups = Vec::new();
        let mut add_sums = |table: &mut IdTable, groups: &[u32], ids: &[u32]| {
            let Some(Sums { by_group, high_by_group, factor, .. }) = sums else { return };
            for (group, id) in groups.iter().zip(ids) {
                table.add_counter(*id, SUM, std::mem::take(&mut by_group[*group as usize]) * *factor);
                if let Some(high_sum) = high_by_group.as_mut().and_then(|sums| sums.get_mut(*group as usize)) {
                    table.add_counter(*id, HIGH_SUM, std::mem::take(high_sum));
                }
            }
        };
        counts.drain_cells(|ids, counts| {
            groups.clear();
            groups.extend_from_slice(ids);
            grouper.translate_groups(&tables.layout, ids);
            let counts = counts.iter().map(|counts| split_counts(*counts));
            match has_only_users {
                true => table.add_rows(ids, counts.map(|[_, user_count]| [user_count])),
                false => table.add_rows(ids, counts),
            }
            add_sums(&mut table, &groups, ids);
        });
        let other_counts = counts.take_other_counts();
        let groups = Vec::from_iter(other_counts.iter().map(|(group, _)| *group as u32));
        let mut ids = groups.clone();
        grouper.translate_groups(&tables.layout, &mut ids);
        for (id, (_, counts)) in ids.iter().zip(other_counts) {
            (counts[row_counts.clone()].iter().zip(0..))
                .for_each(|(count, offset)| table.add_counter(*id, offset, (*count).into()));
        }
        add_sums(&mut table, &groups, &ids);
    }

    /// Adds to `output` the row of each group that has events.
    pub fn finish(mut self, output: &mut GroupSums) {
        if let Some(tables) = self.id_tables.take().filter(|_| self.grouper.has_run_codes()) {
            self.share_counts(&tables);
            return output.add_id_tables(tables);
        }
        let (row_counts, mut row) = (self.get_row_counts(), Vec::new());
        self.counts.finish(|group, counts| {
            row.clear();
            row.extend(counts[row_counts.clone()].iter().map(|count| i128::from(*count)));
            row.extend(self.sums.as_ref().map(|sums| sums.by_group.get(group).unwrap_or(&0) * sums.factor));
            let high_sums = self.sums.as_ref().and_then(|sums| sums.high_by_group.as_ref());
            row.extend(high_sums.map(|sums| sums.get(group).unwrap_or(&0)));
            self.grouper.add_to_sums(group, &row, output);
        });
    }
}

fn swap_groups(counts: &mut GroupCounts, sums: &mut Option<Sums>, left: usize, right: usize) {
    counts.swap_groups(left, right);
    if let Some(Sums { by_group, high_by_group, .. }) = sums {
        [by_group].into_iter().chain(high_by_group).for_each(|sums| swap_states(sums, left, right));
    }
}

/// Sums the operands of the selected events of `chunk`, and passes these events and their groups to `count`.
#[inline(always)]
fn group_events(
    chunk: &Chunk,
    grouper: &mut Grouper,
    selector: &mut Option<GroupSelector>,
    sums: &mut Option<Sums>,
    count: impl FnOnce(&Chunk, Groups),
) {
    let selected_events = selector.as_mut().map(|selector| selector.select_events(chunk));
    let Some(chunk) = selected_events.as_ref().map_or(Some(chunk), Option::as_ref) else { return };
    let groups = grouper.read_groups(chunk);
    count(chunk, groups);
    if let Some(Sums { by_group, high_by_group, operands: [buffer, scratch], .. }) = sums {
        let by_group = grow_to(by_group, groups.group_count);
        match chunk.read_operands(buffer, scratch) {
            Some(operands) => groups.update_states(by_group, operands, |sum, _, operand| *sum += i128::from(operand)),
            None => {
                let mut addends = chunk.iter_rows().map(|row| chunk.source.get_operand().get_addend(row));
                let mut high_by_group = high_by_group.as_mut().map(|sums| grow_to(sums, groups.group_count));
                groups.for_each(|group| {
                    let addend = addends.next().unwrap_or(0);
                    by_group[group] = by_group[group].wrapping_add(addend);
                    high_by_group.iter_mut().for_each(|sums| sums[group] += get_high_half(addend));
                });
            }
        }
    }
}
