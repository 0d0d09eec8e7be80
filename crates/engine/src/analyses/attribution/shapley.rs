//! The Shapley model. A conversion counts for the coalitions that contain all its groups, so those groups share it
//! equally.
//!
//! The conversions' windows slide over the touches. A running total of shares is subtracted from a group when it
//! enters the window and added when it leaves, which costs nothing per pair of group and conversion.

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::{Level, Simd, dispatch};
use userseq_model::Timestamp;
use userseq_model::query::UNBOUNDED_RANGE;

use super::super::grow_to;
use super::super::lists::{Column, Columns, EventList, ListReader};
use super::common_touches::{CommonTouches, SumKind};
use super::credit::FixedCredit;
use super::credit_table::CreditTable;
use super::own_touches::OwnTouches;
use super::tier::ConversionBatch;
use crate::control::get_heap_bytes;
use crate::scan::{Grouper, Groups, NEVER, Plan, Series};

#[derive(Clone)]
pub(super) struct Shapley {
    reader: ListReader,
    /// Per class: the touches that have yet to enter the window, and those that have yet to leave it.
    classes: Vec<[TouchQueue; 2]>,
    window: Window,
    /// These stay in the window for the whole batch, and pass through no queue.
    pub common_touches: CommonTouches,
}

/// The touches of a series in time order, decoded one part at a time.
#[derive(Clone, Default)]
struct TouchQueue {
    part: EventList,
    /// The number of touches of `part` that have been removed.
    removed_count: usize,
    /// The times after `part`.
    unread_times: Range<Timestamp>,
}

/// What decodes the touches of one class.
type TouchSource<'a, 'b> = (Series<'a>, &'b mut ListReader, &'b mut Grouper);

impl TouchQueue {
    fn read_part(&mut self, (series, reader, grouper): &mut TouchSource) {
        let [times, _] = series.split_off_part(&mut self.unread_times.clone());
        (self.removed_count, self.unread_times.start) = (0, times.end);
        reader.read_list(*series, &times, Columns { grouper: Some(grouper), ..Columns::default() }, &mut self.part);
    }

    /// Returns a time that is after all removed touches and not after any other.
    #[inline]
    fn get_next_time(&self) -> Timestamp {
        self.part.times.get_padded()[self.removed_count].min(self.unread_times.start)
    }

    /// Removes the touches before `time`, and passes their groups to `visit`.
    #[inline(always)]
    fn remove_before<S: Simd>(
        &mut self,
        simd: S,
        time: Timestamp,
        source: &mut TouchSource,
        mut visit: impl FnMut(Groups),
    ) {
        let indexes = self.removed_count..self.part.seek(simd, self.removed_count, time);
        if !indexes.is_empty() {
            self.removed_count = indexes.end;
            visit(Groups::new(&self.part.groups[indexes], source.2.group_count()));
        }
        // These move together, so they need no order.
        let unlisted_times = self.unread_times.start..time.min(self.unread_times.end);
        if !unlisted_times.is_empty() {
            source.0.for_each_chunk(&unlisted_times, |chunk| visit(source.2.read_groups(chunk)));
            self.unread_times.start = unlisted_times.end;
            self.read_part(source);
        }
    }
}

#[derive(Clone, Default)]
struct Window {
    /// Per group.
    touch_counts: Vec<u32>,
    group_count: usize,
    total_share: FixedCredit,
    /// The groups that are entering or leaving.
    moved_groups: Column<u32>,
}

impl Window {
    /// Adds touches of `groups` to the window, or removes them.
    #[inline]
    fn move_touches<const IS_ENTERING: bool>(&mut self, groups: Groups, table: &mut CreditTable) {
        let touch_counts = grow_to(&mut self.touch_counts, groups.group_count);
        let (moved_groups, mut len) = (self.moved_groups.reset(groups.as_slice().len()), 0);
        let update = |group: usize, count: usize| {
            let old_count = touch_counts[group];
            touch_counts[group] = if IS_ENTERING { old_count + count as u32 } else { old_count - count as u32 };
            old_count.min(touch_counts[group]) == 0
        };
        groups.update_and_select(update, |group| (moved_groups[len], len) = (group, len + 1));
        self.group_count = if IS_ENTERING { self.group_count + len } else { self.group_count - len };
        if self.total_share != FixedCredit::default() {
            let credit = if IS_ENTERING { -self.total_share } else { self.total_share };
            table.add_equal(Groups::new(&moved_groups[..len], groups.group_count), credit);
        }
        if self.group_count == 0 {
            self.total_share = FixedCredit::default();
        }
    }
}

impl Shapley {
    pub fn new(plan: &Arc<Plan>) -> Self {
        Self {
            reader: ListReader::new(plan),
            classes: Vec::new(),
            window: Window::default(),
            common_touches: CommonTouches::default(),
        }
    }

    /// Adds the batch's credit to `table`, and returns that of the conversions that have touches.
    pub fn share_credit(
        &mut self,
        batch: ConversionBatch,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) -> FixedCredit {
        self.begin_batch(batch, grouper);
        self.move_unqueued_touches::<true>(batch, grouper, table);
        let attributed = dispatch!(Level::new(), simd => self.slide_window(simd, batch, grouper, table));
        self.move_unqueued_touches::<false>(batch, grouper, table);
        attributed
    }

    /// Adds the common touches and those before them to the window, or removes the common ones and those after them.
    #[inline]
    fn move_unqueued_touches<const IS_ENTERING: bool>(
        &mut self,
        batch: ConversionBatch,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) {
        let (Self { window, common_touches, .. }, conversions) = (self, batch.conversions);
        if !common_touches.is_enabled() {
            return;
        }
        for (class, (series, lookback)) in batch.iter_classes().enumerate() {
            let Some(times) = common_touches.find_times(conversions, lookback, &UNBOUNDED_RANGE) else { continue };
            let other_times = match IS_ENTERING {
                true => conversions[0].get_window(lookback).start..times.start,
                false => times.end..conversions[conversions.len() - 1].time() + 1,
            };
            series.for_each_chunk(&other_times, |chunk| {
                window.move_touches::<IS_ENTERING>(grouper.read_groups(chunk), table);
            });
            let sums = common_touches.update_sums((class, series), (SumKind::Counts, None), times, grouper);
            // One touch stands for all of its group.
            sums.for_each_group(series, grouper, |group, _| {
                window.move_touches::<IS_ENTERING>(Groups::new(&[group as u32], group + 1), table);
            });
        }
    }

    #[inline(always)]
    fn slide_window<S: Simd>(
        &mut self,
        simd: S,
        batch: ConversionBatch,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) -> FixedCredit {
        let (Self { reader, classes, window, .. }, mut attributed) = (self, FixedCredit::default());
        let own_touches = OwnTouches::new(batch, 0..batch.tier.lookbacks.len());
        for conversion in batch.conversions {
            for ([entering, leaving], (series, lookback)) in classes.iter_mut().zip(batch.iter_classes()) {
                let (times, source) = (conversion.get_window(lookback), &mut (series, &mut *reader, &mut *grouper));
                // Touches that are older than the window never enter it.
                if entering.get_next_time() < times.start {
                    let end_time = entering.get_next_time();
                    leaving.remove_before(simd, end_time, source, |groups| window.move_touches::<false>(groups, table));
                    entering.remove_before(simd, times.start, source, |_| {});
                    leaving.remove_before(simd, times.start, source, |_| {});
                }
                entering.remove_before(simd, times.end, source, |groups| window.move_touches::<true>(groups, table));
                leaving.remove_before(simd, times.start, source, |groups| window.move_touches::<false>(groups, table));
            }
            // A conversion does not serve itself.
            let is_own = conversion.min_touch_time <= conversion.time() && own_touches.contains(conversion);
            let own_group = is_own.then(|| [grouper.get_group(&batch.get_event(conversion)) as u32]);
            let own_groups = own_group.as_ref().map(|groups| Groups::new(groups, grouper.group_count()));
            own_groups.inspect(|groups| window.move_touches::<false>(*groups, table));
            if window.group_count > 0 {
                window.total_share += FixedCredit::from_conversion(conversion.value).divide(window.group_count);
                attributed += FixedCredit::from_conversion(conversion.value);
            }
            own_groups.inspect(|groups| window.move_touches::<true>(*groups, table));
        }
        for ([_, leaving], (series, _)) in classes.iter_mut().zip(batch.iter_classes()) {
            let source = &mut (series, &mut *reader, &mut *grouper);
            leaving.remove_before(simd, NEVER, source, |groups| window.move_touches::<false>(groups, table));
        }
        attributed
    }

    fn begin_batch(&mut self, batch: ConversionBatch, grouper: &mut Grouper) {
        let (first, last) = (batch.conversions[0], batch.conversions[batch.conversions.len() - 1]);
        grow_to(&mut self.classes, batch.tier.lookbacks.len());
        for ([entering, leaving], (series, lookback)) in self.classes.iter_mut().zip(batch.iter_classes()) {
            let times = first.get_window(lookback).start..last.time() + 1;
            let source = &mut (series, &mut self.reader, &mut *grouper);
            if let Some(common_times) = self.common_touches.find_times(batch.conversions, lookback, &UNBOUNDED_RANGE) {
                (leaving.unread_times, entering.unread_times) =
                    (times.start..common_times.start, common_times.end..times.end);
                [leaving, entering].into_iter().for_each(|queue| queue.read_part(source));
                continue;
            }
            entering.unread_times = times;
            entering.read_part(source);
            leaving.part.copy_from(&entering.part);
            (leaving.removed_count, leaving.unread_times) = (0, entering.unread_times.clone());
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.classes.iter().flatten().map(|queue| queue.part.memory_bytes()).sum::<usize>()
            + self.reader.memory_bytes()
            + self.common_touches.memory_bytes()
            + get_heap_bytes(&self.window.touch_counts)
            + self.window.moved_groups.memory_bytes()
    }
}
