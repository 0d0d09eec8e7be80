//! Divides a long history into *windows* of time (`journal/time-windows.md`).
//!
//! The layers of a window are *sealed*: merges of new commits leave them alone. All other layers are *open*, and a short
//! history has only those. Windows decide which rows are merged together, never which are visible, so any layer may hold any time.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::{MICROS_PER_DAY, Timestamp};

use super::layer::Layer;
use super::state::State;
use crate::{Result, RunView};

/// New rows are merged into a window once they and its late layers have one row in this many of it.
const LATE_ROW_DIVISOR: usize = 64;
/// The windows that end within this many window lengths of the last one are those that most queries read.
const RECENT_WINDOW_COUNT: i64 = 2;

/// The lengths of a store's windows. They may change between two openings of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WindowLayout {
    /// The microseconds of one unit of the other lengths.
    pub unit_micros: i64,
    /// Windows end at multiples of this.
    pub window_length: i64,
    /// The newest window grows, and an expiring one is cut, at multiples of this.
    pub step_length: i64,
    /// The rows that are younger than this stay open, and every night rewrites them. With 2 days in place of 16, a night
    /// writes half as much, and the analyst mix takes over a tenth more CPU (`journal/time-windows.md`).
    pub open_length: i64,
    /// A store gets no window until its history is longer than this.
    pub min_history_length: i64,
    /// A window with fewer rows is joined with the next. As many of the newest rows stay open, whatever their times.
    pub min_rows: usize,
    /// The target row count of a sealed run, which a purge rewrites whole for one erased user.
    pub run_rows: usize,
}

impl Default for WindowLayout {
    fn default() -> Self {
        Self {
            unit_micros: MICROS_PER_DAY,
            window_length: 28,
            step_length: 7,
            open_length: 16,
            min_history_length: 45,
            min_rows: 1 << 19,
            run_rows: 1 << 20,
        }
    }
}

/// The window of a sealed layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(super) struct Window {
    /// The window has the times from the end of the previous one until this one.
    pub end: Timestamp,
    /// Whether the layer has rows that arrived after the window was sealed, and were too few to rewrite it.
    pub is_late: bool,
}

/// The rows of one output of a merge. The outputs of a merge tile all times.
#[derive(Clone, Debug)]
pub(super) struct OutputPlan {
    pub times: Range<Timestamp>,
    pub window: Option<Window>,
}

impl OutputPlan {
    pub fn for_all_times(window: Option<Window>) -> Self {
        Self { times: Timestamp::MIN..Timestamp::MAX, window }
    }
}

/// A merge of the open layers that seals their older rows.
#[derive(Default)]
pub(super) struct SealingPlan {
    /// The sealed layers that are merged too.
    pub input_ids: Vec<u64>,
    /// Ascending. The last one is open.
    pub outputs: Vec<OutputPlan>,
    /// The rows that leave the open layers.
    pub sealed_row_count: usize,
}

/// The number of visible rows, by the unit of their timestamps.
pub(super) type Histogram = BTreeMap<i64, usize>;

fn round_down(value: i64, multiple: i64) -> i64 {
    value.div_euclid(multiple) * multiple
}

impl WindowLayout {
    /// Returns a layout for fault tests, in which any events soon have windows of at least `row_count` rows.
    pub fn create_minimal(row_count: usize) -> Self {
        Self {
            unit_micros: 1,
            window_length: 4,
            step_length: 2,
            open_length: 1,
            min_history_length: 0,
            min_rows: row_count,
            run_rows: 8 * row_count,
        }
    }

    /// Returns whether `layers`, which are open, may have rows to seal. It reads no column.
    pub(super) fn may_seal(&self, layers: &[&Layer], has_windows: bool) -> bool {
        let time_ranges = layers.iter().flat_map(|layer| &layer.runs).map(|run| run.run.time_range());
        let bounds = time_ranges.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
        let min_length = if has_windows { self.open_length } else { self.min_history_length };
        bounds.is_some_and(|(first, last)| last.saturating_sub(first) > min_length * self.unit_micros)
            && layers.iter().map(|layer| layer.estimate_visible_rows()).sum::<usize>() > self.min_rows
    }

    pub(super) fn count_rows_by_unit(&self, views: impl Iterator<Item = RunView>) -> Result<Histogram> {
        let mut counts = hashbrown::HashMap::<i64, usize>::new();
        for view in views {
            for block_index in view.run.find_block_indexes(view.hash_range) {
                let reader = view.run.open_transient_reader();
                let block = reader.read_block(block_index)?;
                let users = block.find_users(view.hash_range)?;
                block.visit_sections(|section, _| {
                    let rows = section.user_offsets()?.get_offset_range(section.find_entries(users.clone())?);
                    let (hidden, mut row_numbers) = (view.hidden_rows(block_index, section.type_code()), rows.clone());
                    section.timestamps()?.visit_chunks(rows, |timestamps| {
                        for (timestamp, row) in timestamps.iter().zip(&mut row_numbers) {
                            if hidden.is_none_or(|hidden| hidden.get_raw(row) == 0) {
                                *counts.entry(timestamp.div_euclid(self.unit_micros)).or_default() += 1;
                            }
                        }
                    });
                    Ok(())
                })?;
            }
        }
        Ok(counts.into_iter().collect())
    }

    /// Returns the unit before which the open rows of `histogram` are sealed, if any are.
    fn find_cutoff(&self, histogram: &Histogram, has_windows: bool) -> Option<i64> {
        // A few events with wrong dates must decide neither end.
        let find_unit = |counts: &mut dyn Iterator<Item = (&i64, &usize)>| {
            let mut sums = counts.scan(0, |sum, (unit, count)| {
                *sum += count;
                Some((*unit, *sum))
            });
            sums.find(|(_, sum)| *sum >= self.min_rows).map(|(unit, _)| unit)
        };
        let (first, last) = (find_unit(&mut histogram.iter())?, find_unit(&mut histogram.iter().rev())?);
        (has_windows || last - first > self.min_history_length)
            .then(|| round_down(last - self.open_length, self.step_length))
    }

    /// Plans the sealing of the open rows in `histogram`. With `allows_late_layers`, a window that gets few is not rewritten.
    pub(super) fn plan_sealing(&self, state: &State, histogram: &Histogram, allows_late_layers: bool) -> SealingPlan {
        let mut layers_by_end = BTreeMap::<Timestamp, Vec<&Layer>>::new();
        for (window, layer) in state.iter_sealed_layers() {
            layers_by_end.entry(window.end).or_default().push(layer);
        }
        let (mut plan, mut start) = (SealingPlan::default(), Timestamp::MIN);
        let cutoff = self.find_cutoff(histogram, !layers_by_end.is_empty()).unwrap_or(i64::MIN);
        for (&unit, _) in histogram.range(..cutoff) {
            let end = (round_down(unit, self.window_length) + self.window_length) * self.unit_micros;
            layers_by_end.entry(end).or_default();
        }
        let (mut counts, mut row_count) = (histogram.range(..cutoff).peekable(), 0);
        for (end, layers) in layers_by_end {
            let sealed_end = end.min(cutoff.saturating_mul(self.unit_micros));
            while let Some((_, count)) = counts.next_if(|(unit, _)| **unit * self.unit_micros < sealed_end) {
                row_count += count;
            }
            if row_count == 0 || (layers.is_empty() && row_count < self.min_rows) {
                continue;
            }
            let is_late = |layer: &&&Layer| layer.window.is_some_and(|window| window.is_late);
            let late_rows: usize = layers.iter().filter(is_late).map(|layer| layer.estimate_visible_rows()).sum();
            let window_rows: usize = layers.iter().map(|layer| layer.estimate_visible_rows()).sum();
            let is_rewritten = layers.iter().all(|layer| !layer.is_claimed)
                && (!allows_late_layers || (row_count + late_rows) * LATE_ROW_DIVISOR >= window_rows);
            let inputs = layers.iter().filter(|layer| is_rewritten || is_late(layer));
            plan.input_ids.extend(inputs.map(|layer| layer.id));
            // Windows without new rows may precede this one. No input has rows in their times.
            let times = std::mem::replace(&mut start, sealed_end)..sealed_end;
            plan.outputs.push(OutputPlan { times, window: Some(Window { end, is_late: !is_rewritten }) });
            plan.sealed_row_count += std::mem::take(&mut row_count);
        }
        plan.outputs.push(OutputPlan { times: start..Timestamp::MAX, window: None });
        plan
    }

    /// Plans the rewrite of the window that ends at `end`, and whose times before `cutoff` have expired. The step that
    /// expires next becomes a window of its own, so that the following nights rewrite only that.
    pub(super) fn plan_expiry(&self, end: Timestamp, cutoff: Timestamp) -> Vec<OutputPlan> {
        let step_micros = self.step_length * self.unit_micros;
        let boundary = round_down(cutoff, step_micros).saturating_add(step_micros);
        let create_output = |times, end| OutputPlan { times, window: Some(Window { end, is_late: false }) };
        if boundary >= end {
            return vec![create_output(Timestamp::MIN..Timestamp::MAX, end)];
        }
        vec![create_output(Timestamp::MIN..boundary, boundary), create_output(boundary..Timestamp::MAX, end)]
    }
}

impl State {
    pub fn iter_open_layers(&self) -> impl Iterator<Item = &Layer> {
        self.iter_current_layers().filter(|layer| layer.window.is_none())
    }

    pub fn iter_sealed_layers(&self) -> impl Iterator<Item = (Window, &Layer)> {
        self.iter_current_layers().filter_map(|layer| Some((layer.window?, layer)))
    }

    pub fn has_windows(&self) -> bool {
        self.iter_sealed_layers().next().is_some()
    }

    /// Tells the cache which runs are of other windows than the recent ones.
    pub fn mark_old_windows(&self, layout: &WindowLayout) {
        let min_end = find_old_end(self.iter_current_layers(), layout);
        for (window, layer) in self.iter_sealed_layers() {
            layer.runs.iter().for_each(|run| run.run.stored.set_old(window.end <= min_end));
        }
    }
}

/// Returns those of `layers` that most queries read: the open ones, and those of the last windows.
pub(super) fn filter_recent_layers<'a>(
    layers: impl Iterator<Item = &'a Layer> + Clone,
    layout: &WindowLayout,
) -> impl Iterator<Item = &'a Layer> {
    let min_end = find_old_end(layers.clone(), layout);
    layers.filter(move |layer| layer.window.is_none_or(|window| window.end > min_end))
}

/// Returns the time up to which the windows of `layers` are not recent.
fn find_old_end<'a>(layers: impl Iterator<Item = &'a Layer>, layout: &WindowLayout) -> Timestamp {
    let last_end = layers.filter_map(|layer| layer.window).map(|window| window.end).max().unwrap_or(0);
    last_end.saturating_sub(RECENT_WINDOW_COUNT * layout.window_length * layout.unit_micros)
}
