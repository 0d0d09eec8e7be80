//! Collects, for a span of time, the events that the sweep needs, in time order.
//!
//! A chain takes the first event of a step that it can, unless an exclusion or a held value can make a later one
//! better. So where the previous step has few events, only their successors are looked up and the rest is not read.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;

use super::Steps;
use super::starts::Starts;
use super::sweep_state::ValueNumbers;
use crate::control::get_heap_bytes;
use crate::scan::{EventId, Piece, Plan, Series, SortedRuns, User};

/// A slab takes about this many rows from each piece at most.
const SLAB_ROWS: usize = 4096;
/// Looking up one successor costs about as much as sweeping this many rows.
const LOOK_UP_COST_ROWS: usize = 3;
/// The value of an item whose step is not held, and of a chain that has not reached a held step.
pub(super) const NO_VALUE: u32 = u32::MAX;

/// An event in the role of one step, or of an exclusion after that step.
#[derive(Clone, Copy)]
pub(super) struct Item {
    pub time: Timestamp,
    pub event: EventId,
    /// The number of the held value, or [`NO_VALUE`].
    pub value: u32,
    /// The group of a start event.
    pub group: u32,
    pub step: u8,
    pub is_exclusion: bool,
}

/// The time of an event of a step, and the time by which every chain through it has left its window.
type Predecessor = (Timestamp, Timestamp);

#[derive(Clone)]
pub(super) struct Slab {
    steps: Arc<Steps>,
    items: SortedRuns<Item>,
    /// The events of the step that was collected last, if the next one is looked up from them.
    predecessors: SortedRuns<Predecessor>,
    successors: Vec<Predecessor>,
    /// By type id: whether such start events take part in the sweep, because another step accepts them too.
    pub is_swept_start: Vec<bool>,
    pub has_swept_starts: bool,
}

impl Slab {
    pub fn new(plan: &Plan, steps: &Arc<Steps>) -> Self {
        let is_swept =
            |type_id| plan.accepts_type(0, type_id) && (1..steps.count).any(|step| plan.accepts_type(step, type_id));
        let is_swept_start: Vec<bool> = (0..=plan.event_types.len() as u32).map(is_swept).collect();
        Self {
            steps: steps.clone(),
            items: SortedRuns::default(),
            predecessors: SortedRuns::default(),
            successors: Vec::new(),
            has_swept_starts: is_swept_start.contains(&true),
            is_swept_start,
        }
    }

    /// Returns the items of the last part of `times`, and shortens `times` to what precedes that part.
    #[inline]
    pub fn collect<const N: usize>(
        &mut self,
        user: User,
        times: &mut Range<Timestamp>,
        values: &mut ValueNumbers,
        starts: &mut Starts<N>,
    ) -> &mut [Item] {
        // No chain passes a step that has no events.
        let step_count = (0..self.steps.count).take_while(|step| !user.get_series(*step).has_no_rows()).count();
        let steps = usize::from(!self.has_swept_starts)..step_count;
        let slab_times = self.find_start(user, steps.clone(), times)..times.end;
        times.end = slab_times.start;
        self.items.clear();
        let mut is_looked_up = false;
        for step in steps {
            let (series, exclusions) = (user.get_series(step), self.steps.get_exclusions(user, step));
            let first_item = self.items.as_slice().len();
            if is_looked_up {
                self.look_up_successors(series, step, &slab_times);
            } else {
                self.read_items(series, step, false, &slab_times, values, starts);
            }
            let items = &self.items.as_slice()[first_item..];
            let was_looked_up = is_looked_up;
            // Each look-up thins the events, which pays off over several further steps.
            let is_far_from_end = step + LOOK_UP_COST_ROWS < step_count;
            is_looked_up = step > 0
                && step + 1 < step_count
                && self.steps.takes_first_event(step + 1)
                && (is_far_from_end || user.get_series(step + 1).count_rows() > LOOK_UP_COST_ROWS * items.len());
            if is_looked_up {
                self.predecessors.clear();
                if was_looked_up {
                    self.predecessors.add_run(self.successors.iter().copied());
                } else {
                    for run in items.chunk_by(|left, right| left.time <= right.time) {
                        self.predecessors.add_run(run.iter().map(|item| (item.time, item.time + self.steps.window)));
                    }
                }
            }
            self.read_items(exclusions, step, true, &slab_times, values, starts);
        }
        self.items.merge(|item| item.time)
    }

    /// Returns the start of a slab that ends with `times`.
    #[inline]
    fn find_start(&self, user: User, steps: Range<usize>, times: &Range<Timestamp>) -> Timestamp {
        let pieces = user.get_union(steps).pieces.iter().chain(self.steps.get_all_exclusions(user).pieces);
        let starts = pieces.filter(|piece| piece.rows().len() > SLAB_ROWS).filter_map(|piece| {
            let row = piece.seek(times.end).checked_sub(SLAB_ROWS).filter(|row| *row > piece.rows().start)?;
            Some(piece.get_event(row).time)
        });
        starts.fold(times.start, Timestamp::max)
    }

    /// Adds every event of `series` in `times`.
    #[inline]
    fn read_items<const N: usize>(
        &mut self,
        series: Series,
        step: usize,
        is_exclusion: bool,
        times: &Range<Timestamp>,
        values: &mut ValueNumbers,
        starts: &mut Starts<N>,
    ) {
        let (is_start, is_held) = (step == 0 && !is_exclusion, self.steps.held.contains(&step) && !is_exclusion);
        let times = times.start..if is_start { times.end.min(self.steps.start_times.end) } else { times.end };
        let is_needed = |piece: &&Piece| !is_start || self.is_swept_start[piece.source.type_id as usize];
        for piece in series.pieces.iter().filter(is_needed) {
            piece.for_each_chunk(piece.find_rows(&times), |chunk| {
                let [groups, held_groups] = starts.read_groups(chunk, is_start, is_held);
                self.items.extend(chunk.iter_events().enumerate().map(|(index, event)| Item {
                    time: event.time,
                    event: event.id(),
                    value: held_groups.map_or(NO_VALUE, |groups| values.get_number(groups.get(index) as usize)),
                    group: groups.map_or(0, |groups| groups.get(index)),
                    step: step as u8,
                    is_exclusion,
                }));
            });
            self.items.end_run();
        }
    }

    /// Adds the events of `series` in `times` that are the first after a predecessor, or tied with one.
    fn look_up_successors(&mut self, series: Series, step: usize, times: &Range<Timestamp>) {
        let Self { steps, items, predecessors, successors, .. } = self;
        // The slab's first event may follow an event of an earlier slab.
        let earlier_slab = (times.start, times.start + steps.window);
        let is_shared = steps.overlaps_other[step];
        successors.clear();
        for &(mut time, deadline) in std::iter::once(&earlier_slab).chain(&*predecessors.merge(|(time, _)| *time)) {
            // An event at the predecessor's own time may be taken by another step, and the next one is then needed.
            for may_be_taken in [is_shared, false] {
                let known_index =
                    successors.len() - successors.iter().rev().take_while(|known| known.0 >= time).count();
                if known_index == successors.len() {
                    let Some(event) = series.find_first(time..times.end.min(deadline + 1)) else { break };
                    let build_item = |id| Item {
                        time: event.time,
                        event: id,
                        value: NO_VALUE,
                        group: 0,
                        step: step as u8,
                        is_exclusion: false,
                    };
                    if is_shared {
                        items.extend(
                            series.iter_events_at(event.time).take(steps.count).map(|event| build_item(event.id())),
                        );
                    } else {
                        items.extend([build_item(event.id())].into_iter());
                    }
                    successors.push((event.time, deadline));
                }
                let successor = &mut successors[known_index];
                successor.1 = successor.1.max(deadline);
                if !may_be_taken || successor.0 > time {
                    break;
                }
                time += 1;
            }
        }
        items.end_run();
    }

    pub fn memory_bytes(&self) -> usize {
        self.items.memory_bytes() + self.predecessors.memory_bytes() + get_heap_bytes(&self.successors)
    }
}
