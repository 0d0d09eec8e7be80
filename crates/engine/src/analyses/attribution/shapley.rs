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
use crate::scan::{Grouper, SortedRuns};

/// The time and group of a touch.
type Touch = (Timestamp, u32);

#[derive(Clone, Default)]
pub(super) struct Shapley {
    /// Per class: its touches, and the indexes of those in the window.
    classes: Vec<(SortedRuns<Touch>, Range<usize>)>,
    window: Window,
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
        self.read_touches(batch, grouper);
        let (window, mut attributed) = (&mut self.window, FixedCredit::default());
        for conversion in batch.conversions {
            let (event, mut own_group) = (batch.get_event(conversion), None);
            for ((touches, indexes), (series, lookback)) in self.classes.iter_mut().zip(batch.iter_classes()) {
                let (touches, times) = (touches.as_slice(), conversion.get_window(lookback));
                for (_, group) in touches[indexes.end..].iter().take_while(|touch| touch.0 < times.end) {
                    window.add_touch(*group as usize, table);
                    indexes.end += 1;
                }
                for (_, group) in touches[indexes.clone()].iter().take_while(|touch| touch.0 < times.start) {
                    window.remove_touch(*group as usize, table);
                    indexes.start += 1;
                }
                if !times.is_empty() && series.contains(&event) {
                    own_group = Some(grouper.get_group(&event));
                }
            }
            // A conversion does not serve itself.
            own_group.inspect(|group| window.remove_touch(*group, table));
            if window.group_count > 0 {
                window.total_share += FixedCredit::whole(conversion.value).divide(window.group_count);
                attributed += FixedCredit::whole(conversion.value);
            }
            own_group.inspect(|group| window.add_touch(*group, table));
        }
        for (touches, indexes) in &self.classes {
            touches.as_slice()[indexes.clone()]
                .iter()
                .for_each(|(_, group)| window.remove_touch(*group as usize, table));
        }
        attributed
    }

    fn read_touches(&mut self, batch: Batch, grouper: &mut Grouper) {
        let (first, last) = (batch.conversions[0], batch.conversions[batch.conversions.len() - 1]);
        self.classes.resize(batch.tier.lookbacks.len(), Default::default());
        for ((touches, indexes), (series, lookback)) in self.classes.iter_mut().zip(batch.iter_classes()) {
            touches.clear();
            *indexes = 0..0;
            for piece in series.pieces {
                piece.for_each_chunk(piece.find_rows(&(first.get_window(lookback).start..last.time() + 1)), |chunk| {
                    let groups = grouper.read_groups(chunk);
                    touches
                        .extend(chunk.iter_events().enumerate().map(|(index, event)| (event.time, groups.get(index))));
                });
                touches.end_run();
            }
            touches.merge(|touch| touch.0);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.classes.iter().map(|(touches, _)| touches.memory_bytes()).sum::<usize>()
            + get_heap_bytes(&self.window.touch_counts)
    }
}
