//! Joins the events of one step to those of the next, backward in time.

use std::hint::select_unpredictable;

use fearless_simd::{Level, Simd, dispatch};
use userseq_model::Timestamp;

use super::super::grow_to;
use super::event_lists::EventList;
use super::finish_times::{StepTimes, UNREACHABLE};
use crate::control::get_heap_bytes;
use crate::scan::rank_times;
use crate::scan::simd::vectorize;

/// The events whose depths are computed together.
const LANE_COUNT: usize = 8;
/// With this many events for each one of the next step, those that share their chains are taken in vectors.
const MIN_EVENTS_PER_SEGMENT: usize = 4;

/// The move from one step to the next.
pub(super) struct Transition<'a, const N: usize> {
    pub step: usize,
    pub events: &'a EventList,
    pub next_events: &'a EventList,
    /// For each of `next_events`: when the chains through it first reach each step.
    pub next_times: &'a [StepTimes<N>],
    /// For each of `events`: the latest time of the next step, if the move has a limit or an exclusion.
    pub deadlines: Option<&'a [Timestamp]>,
    /// The least time between the two events: 1 if they could otherwise be the same, and else 0.
    pub min_gap: i64,
    pub window: i64,
    /// If the steps share the held value: a bound on its groups.
    pub value_count: Option<usize>,
    /// Whether the earliest event of the next step has the best chains.
    pub is_earliest_best: bool,
}

/// The chains through each event of a step.
pub(super) struct Depths<'a> {
    pub starts: &'a [Timestamp],
    /// Is set to the number of steps up to the last that lies in the window, taking the event's own for granted.
    pub depths: &'a mut [u32],
    /// Unless it is empty, it is set to the time of `last_step`.
    pub finishes: &'a mut [Timestamp],
    pub last_step: usize,
}

#[derive(Clone, Default)]
pub(super) struct StepJoin<const N: usize> {
    /// Per held value: its index in `chains`. That is 0, whose chains stay empty, unless the next step has the value.
    slots: Vec<u32>,
    chains: Vec<OpenChains<N>>,
    ranks: Vec<u32>,
}

/// The best chains through the events of the next step that the pass has seen.
#[derive(Clone, Copy, Default)]
struct OpenChains<const N: usize> {
    times: StepTimes<N>,
    /// For each of `times`, when its chain enters the next step. Only a move with deadlines keeps it.
    entry_times: StepTimes<N>,
}

impl<const N: usize> OpenChains<N> {
    /// Adds the chains through an event at `time`, which is not later than those so far.
    #[inline(always)]
    fn add_event(&mut self, time: Timestamp, times: &StepTimes<N>, has_deadlines: bool, is_earliest_best: bool) {
        if has_deadlines {
            let select = |step: usize, new, old| select_unpredictable(times.0[step] == UNREACHABLE, old, new);
            self.entry_times = StepTimes::from_fn(|step| select(step, time, self.entry_times.0[step]));
            self.times = StepTimes::from_fn(|step| select(step, times.0[step], self.times.0[step]));
        } else if is_earliest_best {
            self.times = *times;
        } else {
            self.times = self.times.min(times);
        }
    }

    #[inline(always)]
    fn get_times(&self, deadline: Option<Timestamp>) -> StepTimes<N> {
        let Some(deadline) = deadline else { return self.times };
        let is_open = |step: usize| self.entry_times.0[step] <= deadline;
        StepTimes::from_fn(|step| select_unpredictable(is_open(step), self.times.0[step], UNREACHABLE))
    }
}

impl<const N: usize> StepJoin<N> {
    /// Sets `outputs` to when the chains through each event first reach each step.
    pub fn compute_times(&mut self, transition: &Transition<N>, outputs: &mut [StepTimes<N>]) {
        let own_step =
            StepTimes::<N>::from_fn(|step| if step == transition.step { Timestamp::MIN } else { UNREACHABLE });
        self.join_events(
            transition,
            outputs,
            &transition.events.times,
            #[inline(always)]
            move |time, times, _| StepTimes::from_fn(|step| times.0[step].min(own_step.0[step].max(time))),
        );
    }

    pub fn compute_depths(&mut self, transition: &Transition<N>, output: Depths) {
        let is_dense = transition.events.len() >= MIN_EVENTS_PER_SEGMENT * transition.next_events.len();
        if is_dense && transition.value_count.is_none() {
            return vectorize(
                #[inline(always)]
                || self.join_segments(transition, output),
            );
        }
        let (Depths { starts, depths, finishes, last_step }, own_depth) = (output, transition.step + 1);
        if finishes.is_empty() {
            return self.join_events(
                transition,
                depths,
                starts,
                #[inline(always)]
                move |_, _, later_count| (own_depth + later_count) as u32,
            );
        }
        // An incomplete chain has no finish, so its depth is stored there, below all times.
        self.join_events(
            transition,
            finishes,
            starts,
            #[inline(always)]
            move |_, times, later_count| {
                let depth = own_depth + later_count;
                select_unpredictable(depth > last_step, times.0[last_step % N], Timestamp::MIN + depth as i64)
            },
        );
        let decode_depth = |finish: i64| finish.abs_diff(Timestamp::MIN).min(last_step as u64 + 1) as u32;
        vectorize(
            #[inline(always)]
            || depths.iter_mut().zip(finishes).for_each(|(depth, finish)| *depth = decode_depth(*finish)),
        );
    }

    /// Sets the element of `outputs` of each event from its element of `inputs`, from when the chains through it
    /// first reach each later step, and from how many of those times lie in the window from its input.
    #[inline(always)]
    fn join_events<T>(
        &mut self,
        transition: &Transition<N>,
        outputs: &mut [T],
        inputs: &[Timestamp],
        get_output: impl Fn(Timestamp, StepTimes<N>, usize) -> T + Copy,
    ) {
        let next_values = transition.value_count.map_or(&[][..], |_| &transition.next_events.values);
        let (slots, mut slot_count) = (grow_to(&mut self.slots, transition.value_count.unwrap_or(0)), 1);
        for value in next_values.iter().map(|value| *value as usize) {
            let is_new = slots[value] == 0;
            slots[value] = select_unpredictable(is_new, slot_count, slots[value]);
            slot_count += u32::from(is_new);
        }
        self.chains.clear();
        let state = (&*slots, grow_to(&mut self.chains, slot_count as usize));
        let columns = (outputs, inputs);
        dispatch!(Level::new(), simd => match (transition.value_count, transition.deadlines) {
            (None, None) => run_pass::<_, _, N, false, false>(simd, transition, state, columns, get_output),
            (None, Some(_)) => run_pass::<_, _, N, false, true>(simd, transition, state, columns, get_output),
            (Some(_), None) => run_pass::<_, _, N, true, false>(simd, transition, state, columns, get_output),
            (Some(_), Some(_)) => run_pass::<_, _, N, true, true>(simd, transition, state, columns, get_output),
        });
        next_values.iter().for_each(|value| slots[*value as usize] = 0);
    }

    /// Without a held value, all events between two events of the next step have the same chains.
    #[inline(always)]
    fn join_segments(&mut self, transition: &Transition<N>, output: Depths) {
        let Transition { step, events, next_events, next_times, deadlines, min_gap, window, is_earliest_best, .. } =
            *transition;
        let Depths { starts, depths, finishes, last_step } = output;
        let ranks = &mut grow_to(&mut self.ranks, next_events.len() + 1)[..=next_events.len()];
        rank_times(&events.times, &next_events.times, |time| time + 1 - min_gap, &mut ranks[1..]);
        depths[ranks[next_events.len()] as usize..].fill(step as u32 + 1);
        let mut chains = OpenChains::<N>::default();
        for ((&time, times), ranks) in next_events.times.iter().zip(next_times).zip(ranks.windows(2)).rev() {
            chains.add_event(time, times, deadlines.is_some(), is_earliest_best);
            let (first_index, mut end) = (ranks[0] as usize, ranks[1] as usize);
            if let Some(finishes) = finishes.get_mut(first_index..end) {
                finishes.fill(chains.times.0[last_step]);
            }
            // A vector may reach into earlier segments, which are computed later.
            while end > first_index && end >= LANE_COUNT {
                end -= LANE_COUNT;
                let load = |column: &[Timestamp]| *column[end..].first_chunk::<LANE_COUNT>().expect("a vector fits");
                let (starts, deadlines) = (load(starts), deadlines.map_or([UNREACHABLE; _], load));
                let mut counts = [step as u64 + 1; LANE_COUNT];
                for later_step in step + 1..=last_step {
                    let (min_start, entry_time) =
                        (chains.times.0[later_step] - window, chains.entry_times.0[later_step]);
                    for lane in 0..LANE_COUNT {
                        counts[lane] += u64::from((starts[lane] >= min_start) & (deadlines[lane] >= entry_time));
                    }
                }
                depths[end..][..LANE_COUNT].iter_mut().zip(counts).for_each(|(depth, count)| *depth = count as u32);
            }
            for index in first_index..end {
                let times = chains.get_times(deadlines.map(|deadlines| deadlines[index]));
                depths[index] = (step + 1 + times.count_until(starts[index] + window)) as u32;
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.slots) + get_heap_bytes(&self.chains) + get_heap_bytes(&self.ranks)
    }
}

/// The loop of [`StepJoin::join_events`].
#[inline(always)]
fn run_pass<S: Simd, T, const N: usize, const IS_HELD: bool, const HAS_DEADLINES: bool>(
    simd: S,
    transition: &Transition<N>,
    (slots, held_chains): (&[u32], &mut [OpenChains<N>]),
    (outputs, inputs): (&mut [T], &[Timestamp]),
    get_output: impl Fn(Timestamp, StepTimes<N>, usize) -> T,
) {
    let Transition { events, next_events, next_times, deadlines, min_gap, window, is_earliest_best, .. } = *transition;
    let (len, next_len) = (events.len(), next_events.len());
    let (times, inputs, outputs) = (&events.times[..len], &inputs[..len], &mut outputs[..len]);
    let (next_event_times, next_times) = (&next_events.times[..next_len], &next_times[..next_len]);
    let deadlines = &deadlines.unwrap_or(times)[..len];
    let (values, next_values) =
        if IS_HELD { (&events.values[..len], &next_events.values[..next_len]) } else { (&[][..], &[][..]) };
    let (mut next_count, mut only_chains) = (next_len, OpenChains::default());
    for index in (0..len).rev() {
        while next_event_times.get(next_count.wrapping_sub(1)).is_some_and(|time| *time >= times[index] + min_gap) {
            next_count -= 1;
            let chains = if IS_HELD {
                &mut held_chains[slots[next_values[next_count] as usize] as usize]
            } else {
                &mut only_chains
            };
            chains.add_event(next_event_times[next_count], &next_times[next_count], HAS_DEADLINES, is_earliest_best);
        }
        let chains = if IS_HELD { &held_chains[slots[values[index] as usize] as usize] } else { &only_chains };
        let step_times = chains.get_times(HAS_DEADLINES.then(|| deadlines[index]));
        outputs[index] =
            get_output(inputs[index], step_times, step_times.count_in_vectors(simd, inputs[index] + window));
    }
}
