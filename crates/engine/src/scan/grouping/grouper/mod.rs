//! Gives each combination of field values and period a small integer, so that analyses count in arrays.

mod by_run;
mod nested;
mod renumbering;

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;

use self::renumbering::FIRST_DENSITY_CHECK;
use super::code_order::CodeOrder;
use super::hashed_groups::HashedGroups;
use super::local_key::LocalKey;
use super::run_codes::RunCodes;
use crate::calendar::Calendar;
use crate::memory::abort_scan;
use crate::scan::events::source::{FieldColumn, Source};
use crate::scan::{Chunk, ChunkBuffer, EventRef, GroupSums, Groups, IdLayout, Piece, Plan, SlotBuffers, Slots, simd};

/// The most memory that one thread spends on counters for groups that may never occur.
const MAX_DIRECT_BYTES: usize = 4 << 20;
/// The same once a thread's first unit has an event for every few groups.
const MAX_DENSE_DIRECT_BYTES: usize = 32 << 20;
const DIRECT_GROUPS_PER_EVENT: usize = 4;
/// Counters for more groups than this are not allocated in advance unless the data has as many rows.
const MIN_DIRECT_GROUPS: usize = 4096;

#[derive(Clone)]
pub(crate) struct Grouper {
    plan: Arc<Plan>,
    /// Indexes into the fields of a source.
    fields: Range<usize>,
    has_period: bool,
    /// Replaces the period of every event.
    fixed_period: Option<u32>,
    numbering: Numbering,
    bytes_per_group: usize,
    /// The number of hashed groups at which they are next compared with the number of ids.
    next_density_check: usize,
    /// The rows that [`Self::align_codes`] has seen, and the number at which they are next compared with the ids.
    row_count: usize,
    next_row_check: usize,
    slot_buffers: Option<SlotBuffers>,
    groups: ChunkBuffer<u32>,
    ids: ChunkBuffer<u32>,
    timestamps: ChunkBuffer<Timestamp>,
}

#[derive(Clone)]
enum Numbering {
    /// The group is a mixed-radix number whose digits are the text ids and, last, the period. `order` permutes the
    /// first field's.
    Direct { radixes: Vec<u32>, group_count: usize, order: CodeOrder },
    /// Groups are numbered as they occur.
    Hashed(HashedGroups),
    /// The group is the id of the only field, whose dictionary may grow, or else the index of the ids in `layout`. It
    /// replaces `Hashed` once many groups occur.
    Ids { group_count: usize, layout: Option<IdLayout> },
    /// The group is made of the codes of one run. It replaces `Hashed` on request.
    Codes(RunCodes),
}

impl Grouper {
    /// Groups by the plan's breakdown and periods, for an analysis that keeps `bytes_per_group`.
    pub fn for_breakdown(plan: &Arc<Plan>, bytes_per_group: usize) -> Self {
        Self::new(plan, 0..plan.breakdown.len(), plan.calendar.is_some(), bytes_per_group)
    }

    /// Groups by the plan's breakdown alone.
    pub fn for_values(plan: &Arc<Plan>, bytes_per_group: usize) -> Self {
        Self::new(plan, 0..plan.breakdown.len(), false, bytes_per_group)
    }

    /// Groups by the plan's key, if it has one.
    pub fn for_key(plan: &Arc<Plan>, bytes_per_group: usize) -> Self {
        let index = plan.breakdown.len();
        Self::new(plan, index..index + usize::from(plan.key.is_some()), false, bytes_per_group)
    }

    /// Returns a new grouper by the same fields alone.
    pub fn without_period(&self, bytes_per_group: usize) -> Self {
        Self::new(&self.plan, self.fields.clone(), false, bytes_per_group)
    }

    fn new(plan: &Arc<Plan>, fields: Range<usize>, has_period: bool, bytes_per_group: usize) -> Self {
        let max_group_count = (MAX_DIRECT_BYTES / bytes_per_group).min(plan.count_rows().max(MIN_DIRECT_GROUPS));
        let numbering = Numbering::new(plan, fields.clone(), has_period, max_group_count);
        let (groups, ids, timestamps) = Default::default();
        let next_density_check = if fields.len() == 1 && !has_period { FIRST_DENSITY_CHECK } else { usize::MAX };
        Self {
            plan: plan.clone(),
            bytes_per_group,
            next_density_check,
            row_count: 0,
            next_row_check: usize::MAX,
            fields,
            has_period,
            fixed_period: None,
            numbering,
            slot_buffers: None,
            groups,
            ids,
            timestamps,
        }
    }

    /// Lets [`Self::align_codes`] also renumber a breakdown by several fields, and do so once many rows were read.
    pub fn with_packed_ids(self) -> Self {
        if self.has_period { self } else { Self { next_density_check: FIRST_DENSITY_CHECK, next_row_check: 0, ..self } }
    }

    /// Says that about `event_count` events are next. If no group has occurred yet, that may pay for numbering more
    /// groups in advance.
    pub fn expect_events(&mut self, event_count: usize) {
        if matches!(&self.numbering, Numbering::Hashed(groups) if groups.group_count() == 0) {
            let max_group_count =
                (MAX_DENSE_DIRECT_BYTES / self.bytes_per_group).min(DIRECT_GROUPS_PER_EVENT * event_count);
            self.numbering = Numbering::new(&self.plan, self.fields.clone(), self.has_period, max_group_count);
        }
    }

    /// Puts events in `period` from now on, whatever their time.
    #[inline]
    pub fn fix_period(&mut self, period: usize) {
        self.fixed_period = Some(period as u32);
    }

    /// Returns whether all events fall in group 0.
    #[inline]
    pub fn is_trivial(&self) -> bool {
        self.fields.is_empty() && !self.has_period
    }

    /// Returns a bound on the groups returned so far.
    #[inline]
    pub fn group_count(&self) -> usize {
        match &self.numbering {
            Numbering::Direct { group_count, .. } | Numbering::Ids { group_count, .. } => *group_count,
            Numbering::Hashed(groups) => groups.group_count(),
            Numbering::Codes(codes) => codes.group_count(),
        }
    }

    pub fn is_numbered_in_advance(&self) -> bool {
        matches!(self.numbering, Numbering::Direct { .. })
    }

    /// Returns the most codes that a text field has in the run of `source`, or 0 without such a field.
    pub fn count_codes(&self, source: &Source) -> usize {
        let count_codes = |field: &_| if let FieldColumn::Text { ids, .. } = field { ids.code_count() } else { 0 };
        source.fields[self.fields.clone()].iter().map(count_codes).max().unwrap_or(0)
    }

    pub fn has_period(&self) -> bool {
        self.has_period
    }

    /// Returns the number of groups so far, or 0 if so few are possible that they were numbered in advance.
    pub fn count_hashed_groups(&self) -> usize {
        if let Numbering::Hashed(groups) = &self.numbering { groups.group_count() } else { 0 }
    }

    #[inline]
    fn find_period(&self, time: Timestamp) -> u32 {
        let find_period = || self.plan.calendar.as_ref().map_or(0, |calendar| calendar.find_period(time) as u32);
        if self.has_period { self.fixed_period.unwrap_or_else(find_period) } else { 0 }
    }

    #[inline]
    pub fn get_group(&mut self, event: &EventRef) -> usize {
        let period = self.find_period(event.time);
        self.numbering.get_group(event.source, self.fields.clone(), event.row, period) as usize
    }

    /// Sets `groups` to the group of each of `events`.
    pub fn list_groups(&mut self, events: &[EventRef], groups: &mut Vec<u32>) {
        groups.clear();
        let Numbering::Direct { radixes, order, .. } = &self.numbering else {
            for event in events {
                event.prefetch_fields(self.fields.end);
            }
            return groups.extend(events.iter().map(|event| self.get_group(event) as u32));
        };
        groups.resize(events.len(), 0);
        for (field_index, &radix) in self.fields.clone().zip(radixes) {
            for (group, event) in groups.iter_mut().zip(events) {
                *group = *group * radix + event.source.fields[field_index].get_id(event.row);
            }
            if field_index == self.fields.start {
                groups.iter_mut().for_each(|id| *id = order.get_digit(*id));
            }
        }
        if let Some(&radix) = radixes.get(self.fields.len()) {
            groups
                .iter_mut()
                .zip(events)
                .for_each(|(group, event)| *group = *group * radix + self.find_period(event.time));
        }
    }

    /// Returns the group of each event of `chunk`.
    #[inline]
    pub fn read_groups<'a>(&'a mut self, chunk: &Chunk<'a, '_>) -> Groups<'a> {
        match (&mut self.numbering, &chunk.source.fields[self.fields.clone()]) {
            (Numbering::Direct { order, .. }, [field]) if !self.has_period => {
                _ = chunk.read_digits(field, order, &mut self.groups)
            }
            (Numbering::Ids { group_count, layout }, fields) => {
                chunk.read_ids(&fields[layout.map_or(0, |layout| layout.main_index)], &mut self.groups);
                layout.inspect(|layout| layout.append_minor_ids(fields, chunk, [&mut self.groups, &mut self.ids]));
                cover_ids(group_count, self.groups.get_slice(chunk));
            }
            (Numbering::Codes(codes), fields) => codes.read_groups(fields, chunk, [&mut self.groups, &mut self.ids]),
            _ => self.combine_fields(chunk),
        }
        let group_count = self.group_count();
        Groups::new(self.groups.get_slice(chunk), group_count)
    }

    /// Passes to `visit` the groups of the matches among `rows` of `piece`, with numbers of events that for each group
    /// add up to its own. Returns false instead if [reading all groups](Self::read_groups) is as fast.
    pub fn visit_counted_groups(
        &mut self,
        piece: &Piece,
        rows: Range<usize>,
        mut visit: impl FnMut(Groups, &[u32]),
    ) -> bool {
        if !matches!(self.numbering, Numbering::Ids { layout: None, .. })
            || self.fields.start > 0
            || rows.len() < Slots::MIN_PIECE_ROWS
        {
            return false;
        }
        let slots = Slots::read(&self.plan, piece.source).unwrap_or_else(|error| abort_scan(error.into()));
        let Some(slots) = slots else { return false };
        let mut buffers = self.slot_buffers.take().unwrap_or_default();
        let visit_slots = |chunk: &Chunk, event_counts: &[u32]| visit(self.read_groups(chunk), event_counts);
        let is_visited = slots.visit_piece(piece, rows, &mut buffers, visit_slots);
        self.slot_buffers = Some(buffers);
        is_visited
    }

    /// Returns again what [`Self::read_groups`] returned last, for `chunk`.
    #[inline]
    pub(super) fn get_last_groups(&mut self, chunk: &Chunk) -> &[u32] {
        self.groups.get_slice(chunk)
    }

    fn combine_fields(&mut self, chunk: &Chunk) {
        let calendar = self.plan.calendar.as_ref().filter(|_| self.has_period && self.fixed_period.is_none());
        let timestamps = if calendar.is_some() { chunk.read_timestamps(&mut self.timestamps) } else { &[] };
        let append_periods = |calendar: &Calendar, groups: &mut [u32]| match chunk.has_one_user {
            true => calendar.append_periods(timestamps, groups),
            false => calendar.append_unsorted_periods(timestamps, groups),
        };
        let fixed_period = self.fixed_period.unwrap_or(0);
        let fields = &chunk.source.fields[self.fields.clone()];
        if let Numbering::Direct { radixes, order, .. } = &self.numbering {
            match fields.first() {
                Some(field) => _ = chunk.read_digits(field, order, &mut self.groups),
                None => self.groups.get_slice(chunk).fill(0),
            }
            let groups = self.groups.get_slice(chunk);
            for (field, &radix) in fields.iter().zip(radixes).skip(1) {
                let pairs = groups.iter_mut().zip(&*chunk.read_digits(field, &CodeOrder::default(), &mut self.ids));
                simd::vectorize(
                    #[inline(always)]
                    || pairs.for_each(|(group, id)| *group = *group * radix + *id),
                );
            }
            if let Some(calendar) = calendar {
                append_periods(calendar, groups);
            } else if let Some(radix) = radixes.get(fields.len()) {
                groups.iter_mut().for_each(|group| *group = *group * radix + fixed_period);
            }
        } else if let Numbering::Hashed(hashed_groups) = &mut self.numbering {
            let groups = self.groups.get_slice(chunk);
            if self.has_period {
                groups.fill(fixed_period);
            }
            calendar.inspect(|calendar| append_periods(calendar, groups));
            hashed_groups.read_groups(fields, chunk, groups);
        }
    }

    /// Adds `counters` to the node's sums for `group`.
    #[inline]
    pub fn add_to_sums(&self, group: usize, counters: &[i128], sums: &mut GroupSums) {
        sums.add_row(&self.plan, &self.get_key(group), self.group_count(), counters);
    }

    /// Adds each group's `width` `counters` to the node's sums, without their trailing zeros.
    pub fn add_rows_to_sums<T: Copy + Into<i128>>(&self, counters: &[T], width: usize, sums: &mut GroupSums) {
        let mut row = Vec::new();
        for (group, counters) in counters.chunks(width).enumerate() {
            if let Some(last_index) = counters.iter().rposition(|counter| (*counter).into() != 0) {
                row.splice(.., counters[..=last_index].iter().map(|counter| (*counter).into()));
                self.add_to_sums(group, &row, sums);
            }
        }
    }

    /// Adds `count` to the node's sum for an ordered pair of groups.
    pub fn add_pair_to_sums(&self, groups: [usize; 2], count: u64, sums: &mut GroupSums) {
        sums.add_pair(groups.map(|group| self.get_key(group)), count);
    }

    #[inline]
    pub(super) fn get_key(&self, group: usize) -> LocalKey {
        match &self.numbering {
            Numbering::Hashed(groups) => groups.get_key(group),
            Numbering::Ids { layout: None, .. } => LocalKey::from_id(group as u32),
            Numbering::Ids { layout: Some(layout), .. } => layout.unpack_key(group as u32),
            Numbering::Codes(_) => unreachable!("groups of codes are translated in bulk"),
            Numbering::Direct { radixes, .. } => {
                LocalKey::from_digits(self.restore_id_order(group), radixes, self.fields.len())
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match &self.numbering {
            Numbering::Direct { order, .. } => order.memory_bytes(),
            Numbering::Hashed(groups) => groups.memory_bytes(),
            Numbering::Ids { .. } => 0,
            Numbering::Codes(codes) => codes.memory_bytes(),
        }
    }
}

/// Raises `group_count` above all of `ids`.
#[inline]
fn cover_ids(group_count: &mut usize, ids: &[u32]) {
    let max_id = simd::vectorize(
        #[inline(always)]
        || ids.iter().fold(0, |max_id, id| max_id.max(*id)),
    );
    *group_count = (*group_count).max(max_id as usize + 1);
}

impl Numbering {
    /// Numbers the groups in advance if at most `max_group_count` are possible.
    fn new(plan: &Plan, fields: Range<usize>, has_period: bool, max_group_count: usize) -> Self {
        let iter_fields = || plan.iter_fields().skip(fields.start).take(fields.len());
        let period_count = plan.calendar.as_ref().filter(|_| has_period).map(|calendar| calendar.period_count());
        let radixes: Option<Vec<usize>> =
            iter_fields().map(|field| field.id_count()).chain(period_count.map(Some)).collect();
        match radixes.filter(|radixes| radixes.iter().copied().fold(1, usize::saturating_mul) <= max_group_count) {
            Some(radixes) => Self::Direct {
                group_count: radixes.iter().product(),
                radixes: radixes.into_iter().map(|radix| radix as u32).collect(),
                order: CodeOrder::default(),
            },
            None => Self::Hashed(HashedGroups::new(iter_fields(), period_count)),
        }
    }

    #[inline]
    fn get_group(&mut self, source: &Source, fields: Range<usize>, row: usize, period: u32) -> u32 {
        let fields = &source.fields[fields];
        match self {
            Self::Direct { radixes, order, .. } => {
                let Some((first_field, other_fields)) = fields.split_first() else { return period };
                let first_digit = order.get_digit(first_field.get_id(row));
                let digits = other_fields.iter().zip(&radixes[1..]);
                let group = digits.fold(first_digit, |group, (field, radix)| group * radix + field.get_id(row));
                radixes.get(fields.len()).map_or(group, |radix| group * radix + period)
            }
            Self::Hashed(groups) => groups.get_group(fields, row, period),
            Self::Codes(codes) => codes.get_group(fields, row),
            Self::Ids { group_count, layout } => {
                let get_id = |index: usize| fields[index].get_id(row);
                let id = layout.map_or_else(|| get_id(0), |layout| layout.pack_ids(get_id));
                *group_count = (*group_count).max(id as usize + 1);
                id
            }
        }
    }
}
