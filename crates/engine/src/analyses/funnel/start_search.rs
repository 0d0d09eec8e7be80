//! Links the second step of a [held funnel](super::held_chains) to its starts by searching, for many users at once.
//!
//! The starts are counted by [`first_step`](super::first_step). Only a few of their rows are read here, around each
//! event of the second step.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::Funnel;

use super::Steps;
use super::held_chains::{ChainEnd, HeldChains, MAX_LISTED_ROWS, MAX_STEPS, NO_START};
use super::held_starts::{count_affordable_probes, search_back};
use super::scanner::FunnelScanner;
use super::strategy::Strategy;
use crate::ScanError;
use crate::control::get_heap_bytes;
use crate::memory::push_charged;
use crate::scan::{
    BatchScanner, Bitmap, Cursors, EventRef, GroupSums, MemoryCheck, Plan, Seek, Series, UserBatch, seek_all,
};

/// The starts are searched for once this many events of the second step are listed.
const PENDING_EVENT_COUNT: usize = 256;

#[derive(Clone)]
pub(crate) struct StartSearchScanner {
    steps: Arc<Steps>,
    plan: Arc<Plan>,
    held: HeldChains,
    funnel: Arc<Funnel>,
    /// Takes the users who have too many events to list or to search for. It is created for the first.
    general_scanner: Option<Box<FunnelScanner<MAX_STEPS>>>,
}

/// Events of one user that may have their starts in one cursor.
struct Run {
    user: u32,
    cursor_index: u32,
    events: Range<usize>,
    /// The seeks of the first of them. The others follow all rows of the cursor.
    seeks: Range<usize>,
}

#[derive(Default)]
struct StartSearch<'a> {
    /// Those of the second step, ordered by user and then time.
    events: Vec<EventRef<'a>>,
    /// Per event: the time of the latest start found.
    start_times: Vec<Timestamp>,
    /// Ordered by user.
    runs: Vec<Run>,
    seeks: Vec<Seek>,
    users: Vec<(u32, Range<usize>)>,
    /// The users who are left to the general scanner.
    rejected_users: Bitmap,
}

impl<'a> StartSearch<'a> {
    /// Lists the events of `user` in the second step, and the seeks for them in the first.
    #[inline]
    fn add_user(&mut self, steps: &Steps, user: u32, selections: &[Cursors<'a>]) {
        let first_index = self.events.len();
        for piece in selections[1].iter_pieces(user) {
            piece.for_each_chunk(piece.rows(), |chunk| self.events.extend(chunk.iter_events()));
        }
        let events = &mut self.events[first_index..];
        events.sort_by_key(|event| event.time);
        let Some(last_event) = events.last() else { return };
        let (first_run_index, end_time) = (self.runs.len(), steps.start_times.end);
        let get_end_time = |event: &EventRef| end_time.min(event.time + 1);
        let cursors = selections[0].enumerate_user(user, last_event.time);
        for (cursor_index, cursor) in cursors.filter(|(_, cursor)| cursor.first_time < end_time) {
            let start = events.partition_point(|event| event.time < cursor.first_time);
            let end = events.partition_point(|event| event.time <= cursor.last_time + steps.window);
            let seeks = events[start..end].iter().map(|event| Seek { time: get_end_time(event), cursor_index, row: 0 });
            let first_seek_index = self.seeks.len();
            let seeks = seeks.take_while(|seek| seek.time <= cursor.last_time);
            seeks.for_each(|seek| push_charged(&mut self.seeks, seek));
            let (events, seeks) = (first_index + start..first_index + end, first_seek_index..self.seeks.len());
            self.runs.push(Run { user, cursor_index, events, seeks });
        }
        // A start in a later cursor usually spares the search of an earlier one.
        self.runs[first_run_index..].reverse();
        self.users.push((user, first_index..self.events.len()));
    }

    /// Sets `start_times`, or rejects the user.
    fn find_starts(&mut self, steps: &Steps, starts: &Cursors) {
        let cursors = starts.as_slice();
        seek_all(cursors, &mut self.seeks);
        self.seeks
            .iter()
            .for_each(|seek| cursors[seek.cursor_index as usize].source.prefetch_key(seek.row as usize - 1));
        self.start_times.clear();
        self.start_times.resize(self.events.len(), NO_START);
        for run in &self.runs {
            let (cursor, seeks) = (&cursors[run.cursor_index as usize], &self.seeks[run.seeks.clone()]);
            let mut probe_budget = count_affordable_probes(cursor.rows().len(), run.events.len());
            let mut search = |(offset, index): (usize, usize)| {
                let (event, start_time) = (&self.events[index], &mut self.start_times[index]);
                let rows = cursor.rows().start..seeks.get(offset).map_or(cursor.end, |seek| seek.row) as usize;
                let min_time = steps.start_times.start.max(event.time - steps.window).max(*start_time + 1);
                *start_time =
                    search_back(cursor.source, rows, event, min_time, &mut probe_budget)?.unwrap_or(*start_time);
                Some(())
            };
            if run.events.clone().enumerate().try_for_each(&mut search).is_none() {
                self.rejected_users.insert(run.user as usize);
            }
        }
    }

    fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.events) + get_heap_bytes(&self.start_times) + get_heap_bytes(&self.seeks)
    }
}

impl StartSearchScanner {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel) -> Self {
        let steps = Arc::new(Steps::new(plan, funnel));
        let (held, funnel) = (HeldChains::new(plan, &steps), Arc::new(funnel.clone()));
        Self { steps, plan: plan.clone(), held, funnel, general_scanner: None }
    }

    /// Counts the users who are listed in `search`, and removes them.
    fn count_users<'a>(&mut self, search: &mut StartSearch<'a>, selections: &[Cursors<'a>]) {
        search.find_starts(&self.steps, &selections[0]);
        let (mut groups, mut pieces) = (Vec::new(), Vec::new());
        self.held.grouper.list_groups(&search.events, &mut groups);
        for (user, indexes) in
            search.users.drain(..).filter(|(user, _)| !search.rejected_users.contains(*user as usize))
        {
            self.held.chains.clear();
            self.held.chains.extend(indexes.map(|index| ChainEnd {
                time: search.events[index].time,
                deadline: search.start_times[index] + self.steps.window,
                held_group: groups[index],
            }));
            let mut has_chains = self.held.count_second_step();
            for (step, cursors) in selections.iter().enumerate().take(self.steps.count).skip(2) {
                if !has_chains || !cursors.has_user(user) {
                    break;
                }
                pieces.clear();
                pieces.extend(cursors.iter_pieces(user));
                has_chains = self.held.count_later_step(step, Series { pieces: &pieces });
            }
        }
        search.events.clear();
        search.runs.clear();
        search.seeks.clear();
    }
}

impl BatchScanner for StartSearchScanner {
    type Output = GroupSums;

    fn scan_batch(&mut self, mut batch: UserBatch, check_memory: MemoryCheck) -> Result<(), ScanError> {
        let Range { start, end } = self.steps.start_times;
        batch.retain_users_with(0);
        batch.narrow_to(1, &(start..end + self.steps.window));
        let mut search = StartSearch::default();
        for &user in &batch.users {
            let cursors = batch.selections[1..self.steps.held.end].iter().flat_map(|cursors| cursors.iter_user(user));
            if cursors.map(|cursor| cursor.rows().len()).sum::<usize>() > MAX_LISTED_ROWS {
                search.rejected_users.insert(user as usize);
                continue;
            }
            search.add_user(&self.steps, user, &batch.selections);
            if search.events.len() >= PENDING_EVENT_COUNT {
                check_memory(self.memory_bytes() + search.memory_bytes())?;
                self.count_users(&mut search, &batch.selections);
            }
        }
        self.count_users(&mut search, &batch.selections);
        if search.rejected_users.is_empty() {
            return Ok(());
        }
        let create_scanner = || Box::new(FunnelScanner::new(&self.plan, &self.funnel, Strategy::HeldStarts, true));
        let batch = UserBatch { users: search.rejected_users.list_indexes(), ..batch };
        self.general_scanner.get_or_insert_with(create_scanner).scan_batch(batch, check_memory)
    }

    fn memory_bytes(&self) -> usize {
        self.held.memory_bytes() + self.general_scanner.as_ref().map_or(0, |scanner| scanner.memory_bytes())
    }

    fn finish(self, output: &mut GroupSums) {
        self.general_scanner.into_iter().for_each(|scanner| scanner.finish(output));
        self.held.finish(&[], output);
    }
}
