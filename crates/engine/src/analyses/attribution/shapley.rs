//! The Shapley model. A conversion counts for the coalitions that contain all its groups, so those groups share it
//! equally.
//!
//! The conversions' windows slide over the touches. A running total of shares is subtracted from a group when it
//! enters the window and added when it leaves, which costs nothing per pair of group and conversion.

use std::ops::Range;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::credit::FixedCredit;
use super::credit_table::CreditTable;
use super::tier::Batch;
use crate::control::get_heap_bytes;
use crate::scan::{ChunkBuffer, Grouper, Series, SortedRuns};

/// The time and group of a touch.
type Touch = (Timestamp, u32);

#[derive(Clone, Default)]
pub(super) struct Shapley {
    /// Per class: the touches that have yet to enter the window, and those that have yet to leave it.
    classes: Vec<[TouchQueue; 2]>,
    window: Window,
}

/// The touches of a series in time order, decoded one part at a time.
#[derive(Clone, Default)]
struct TouchQueue {
    part: SortedRuns<Touch>,
    /// The number of touches of `part` that have been removed.
    removed_count: usize,
    /// The times after `part`.
    unread_times: Range<Timestamp>,
    timestamps: ChunkBuffer<Timestamp>,
}

impl TouchQueue {
    fn read_part(&mut self, series: Series, grouper: &mut Grouper) {
        let times = self.unread_times.start..series.find_part_end(self.unread_times.clone());
        (self.removed_count, self.unread_times.start) = (0, times.end);
        self.part.clear();
        for piece in series.pieces {
            piece.for_each_chunk(piece.find_rows(&times), |chunk| {
                let groups = grouper.read_groups(chunk).as_slice();
                self.part
                    .extend(chunk.read_timestamps(&mut self.timestamps).iter().copied().zip(groups.iter().copied()));
            });
            self.part.end_run();
        }
        self.part.merge(|touch| touch.0);
    }

    /// Removes the touches before `time`, and passes their groups to `visit`.
    #[inline]
    fn remove_before(&mut self, time: Timestamp, series: Series, grouper: &mut Grouper, mut visit: impl FnMut(usize)) {
        loop {
            for (_, group) in self.part.as_slice()[self.removed_count..].iter().take_while(|touch| touch.0 < time) {
                visit(*group as usize);
                self.removed_count += 1;
            }
            if self.unread_times.start >= time.min(self.unread_times.end) {
                return;
            }
            self.read_part(series, grouper);
        }
    }
}

#[derive(Clone, Default)]
struct Window {
    /// Per group.
    touch_counts: Vec<u32>,
    group_count: usize,
    total_share: FixedCredit,
}

impl Window {
    #[inline]
    fn add_touch(&mut self, group: usize, table: &mut CreditTable) {
        let touch_count = &mut grow_to(&mut self.touch_counts, group + 1)[group];
        if *touch_count == 0 {
            self.group_count += 1;
            table.add(group, -self.total_share);
        }
        *touch_count += 1;
    }

    #[inline]
    fn remove_touch(&mut self, group: usize, table: &mut CreditTable) {
        self.touch_counts[group] -= 1;
        if self.touch_counts[group] == 0 {
            self.group_count -= 1;
            table.add(group, self.total_share);
        }
    }
}

impl Shapley {
    /// Adds the batch's credit to `table`, and returns that of the conversions that have touches.
    pub fn share_credit(&mut self, batch: Batch, grouper: &mut Grouper, table: &mut CreditTable) -> FixedCredit {
        self.begin_batch(batch, grouper);
        let (window, mut attributed) = (&mut self.window, FixedCredit::default());
        for conversion in batch.conversions {
            let (event, mut own_group) = (batch.get_event(conversion), None);
            for ([entering, leaving], (series, lookback)) in self.classes.iter_mut().zip(batch.iter_classes()) {
                let times = conversion.get_window(lookback);
                entering.remove_before(times.end, series, grouper, |group| window.add_touch(group, table));
                leaving.remove_before(times.start, series, grouper, |group| window.remove_touch(group, table));
                if !times.is_empty() && series.contains(&event) {
                    own_group = Some(grouper.get_group(&event));
                }
            }
            // A conversion does not serve itself.
            own_group.inspect(|group| window.remove_touch(*group, table));
            if window.group_count > 0 {
                window.total_share += FixedCredit::from_conversion(conversion.value).divide(window.group_count);
                attributed += FixedCredit::from_conversion(conversion.value);
            }
            own_group.inspect(|group| window.add_touch(*group, table));
        }
        for ([_, leaving], (series, _)) in self.classes.iter_mut().zip(batch.iter_classes()) {
            leaving.remove_before(Timestamp::MAX, series, grouper, |group| window.remove_touch(group, table));
        }
        attributed
    }

    fn begin_batch(&mut self, batch: Batch, grouper: &mut Grouper) {
        let (first, last) = (batch.conversions[0], batch.conversions[batch.conversions.len() - 1]);
        grow_to(&mut self.classes, batch.tier.lookbacks.len());
        for ([entering, leaving], (series, lookback)) in self.classes.iter_mut().zip(batch.iter_classes()) {
            entering.unread_times = first.get_window(lookback).start..last.time() + 1;
            entering.read_part(series, grouper);
            leaving.part.clear();
            leaving.part.add_run(entering.part.as_slice().iter().copied());
            (leaving.removed_count, leaving.unread_times) = (0, entering.unread_times.clone());
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.classes.iter().flatten().map(|queue| queue.part.memory_bytes()).sum::<usize>()
            + get_heap_bytes(&self.window.touch_counts)
    }
}
