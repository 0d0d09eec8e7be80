//! Links the second step of a [held funnel](super::held_chains) to its starts in one pass, which also counts them.
//!
//! The pass remembers the latest start of each value, and pauses at each event of the second step to hand it over.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::Funnel;

use super::super::grow_to;
use super::Steps;
use super::held_chains::{ChainEnd, HeldChains, MAX_LISTED_ROWS, MAX_STEPS, NO_START};
use super::scanner::FunnelScanner;
use super::start_stamps::StartStamps;
use super::strategy::Strategy;
use crate::control::get_heap_bytes;
use crate::scan::{ChunkBuffer, GroupSums, Piece, Plan, Scanner, User, UserBatch};

/// The funnel must be grouped by its held property.
#[derive(Clone)]
pub(crate) struct ForwardJoinScanner {
    steps: Arc<Steps>,
    plan: Arc<Plan>,
    held: HeldChains,
    latest: StartStamps,
    /// Per event of one chunk: the number of starts before it, and then the stamp of its start.
    pauses: Vec<u32>,
    chunk_stamps: ChunkBuffer<u32>,
    chunk_times: ChunkBuffer<Timestamp>,
    funnel: Arc<Funnel>,
    /// Created for the first user who exceeds [`MAX_LISTED_ROWS`].
    sweep_scanner: Option<Box<FunnelScanner<MAX_STEPS>>>,
}

impl ForwardJoinScanner {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel) -> Self {
        let steps = Arc::new(Steps::new(plan, funnel));
        Self {
            plan: plan.clone(),
            held: HeldChains::new(plan, &steps),
            latest: StartStamps::default(),
            pauses: Vec::new(),
            chunk_stamps: ChunkBuffer::default(),
            chunk_times: ChunkBuffer::default(),
            funnel: Arc::new(funnel.clone()),
            sweep_scanner: None,
            steps,
        }
    }

    /// Counts the starts of `piece` in `times`, and links the events of the second step to them.
    #[inline]
    fn join_piece(&mut self, piece: &Piece, times: &Range<Timestamp>) {
        let Self {
            steps,
            held: HeldChains { grouper, chains: events, .. },
            latest,
            pauses,
            chunk_stamps,
            chunk_times,
            ..
        } = self;
        let (rows, window) = (piece.find_rows(times), steps.window);
        let (first_stamp, timestamps) = (latest.begin_pass(rows.len()), piece.source.timestamps);
        let link = |event: &mut ChainEnd, stamp: u32| {
            let deadline = timestamps.get(rows.start + stamp.saturating_sub(first_stamp) as usize).wrapping_add(window);
            event.deadline = event.deadline.max(select_unpredictable(stamp >= first_stamp, deadline, NO_START));
        };
        let mut index = events.partition_point(|event| event.time < piece.first_time);
        piece.for_each_chunk(rows.clone(), |chunk| {
            let (groups, times) = (grouper.read_groups(chunk), chunk.read_raw_times(chunk_times));
            let stamps = chunk.read_rows(first_stamp.wrapping_sub(rows.start as u32), chunk_stamps);
            let last_time = times.get_last_time();
            let event_count = events[index..].partition_point(|event| event.time < last_time);
            let (events, pauses) =
                (&mut events[index..][..event_count], &mut grow_to(pauses, event_count)[..event_count]);
            times.count_until(events, |event| event.time, pauses);
            latest.grow(groups.group_count);
            latest.join_starts((groups.as_slice(), stamps), events.iter().map(|event| event.held_group), pauses);
            events.iter_mut().zip(pauses).for_each(|(event, stamp)| link(event, *stamp));
            index += event_count;
        });
        for event in events[index..].iter_mut().take_while(|event| event.time <= piece.last_time + window) {
            link(event, latest.get_stamp(event.held_group));
        }
    }
}

impl Scanner for ForwardJoinScanner {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut UserBatch) {
        batch.narrow_to(0, &self.steps.start_times);
    }

    fn prefetch(&self, user: User) {
        user.get_series(0).prefetch_stream(true);
    }

    fn scan_user(&mut self, user: User) {
        if user.get_union(1..self.steps.held.end).count_rows() > MAX_LISTED_ROWS {
            let create_scanner = || Box::new(FunnelScanner::new(&self.plan, &self.funnel, Strategy::General, false));
            return self.sweep_scanner.get_or_insert_with(create_scanner).scan_user(user);
        }
        let (starts, start_times) = (user.get_series(0), self.steps.start_times.clone());
        self.held.align_codes(starts, |left, right| self.latest.swap_groups(left, right));
        self.held.list_events(user.get_series(1), &(start_times.start..start_times.end + self.steps.window));
        self.latest.grow(self.held.grouper.group_count());
        self.latest.begin_user(starts.estimate_events());
        starts.pieces.iter().for_each(|piece| self.join_piece(piece, &start_times));
        self.latest.end_user();
        let mut has_chains = self.held.count_second_step();
        for step in 2..self.steps.count {
            has_chains = has_chains && self.held.count_later_step(step, user.get_series(step));
        }
    }

    fn memory_bytes(&self) -> usize {
        self.held.memory_bytes()
            + self.latest.memory_bytes()
            + get_heap_bytes(&self.pauses)
            + self.sweep_scanner.as_ref().map_or(0, |scanner| scanner.memory_bytes())
    }

    fn finish(self, output: &mut GroupSums) {
        self.sweep_scanner.into_iter().for_each(|scanner| scanner.finish(output));
        self.held.finish(&self.latest.user_counts, output);
    }
}
