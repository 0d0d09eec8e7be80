//! Funnels in any order whose steps have equal or disjoint matchers, with one flat pass per pair of matchers.
//!
//! No event can then fill the steps of two matchers. So the depth from a start is a sum over the matchers: their events
//! in its window, up to their number of steps.

use userseq_model::Timestamp;

use super::Steps;
use super::counts::{ChainColumns, FunnelCounts};
use super::event_lists::{Columns, EventList, ListReader, fits_lists};
use crate::control::get_heap_bytes;
use crate::memory::reserve_charged;
use crate::scan::{Groups, User};

#[derive(Clone)]
pub(super) struct AnyOrderPasses {
    reader: ListReader,
    /// Indexed by selection.
    lists: Vec<EventList>,
    depths: Vec<u32>,
    finishes: Vec<Timestamp>,
}

impl AnyOrderPasses {
    pub fn new(reader: ListReader, steps: &Steps) -> Self {
        Self { reader, lists: vec![EventList::default(); steps.roles.len()], depths: Vec::new(), finishes: Vec::new() }
    }

    /// Records the chains of `user`. Returns false, having recorded nothing, if the user has too many events.
    pub fn add_chains(&mut self, steps: &Steps, user: User, counts: &mut FunnelCounts) -> bool {
        if !fits_lists(steps, user) {
            return false;
        }
        let Self { reader, lists, depths, finishes } = self;
        let times = steps.start_times.start..steps.start_times.end + steps.window;
        for (selection, list) in lists.iter_mut().enumerate() {
            let columns = Columns { grouper: Some(&mut counts.grouper), ..Columns::default() };
            reader.read_list(user.get_series(selection), &times, columns, list);
        }
        for list in &*lists {
            let starts = &list.times[..list.times.partition_point(|time| *time < steps.start_times.end)];
            reserve_charged(depths, starts.len());
            reserve_charged(finishes, starts.len());
            depths.clear();
            depths.resize(starts.len(), 0);
            finishes.clear();
            finishes.extend_from_slice(starts);
            for (events, roles) in lists.iter().zip(&steps.roles) {
                add_steps(starts, &events.times, roles.steps.count_ones() as usize, steps.window, depths, finishes);
            }
            let groups = Groups::new(&list.groups[..starts.len()], counts.grouper.group_count());
            counts.add_chains(ChainColumns { groups, depths, starts, finishes });
        }
        true
    }

    pub fn memory_bytes(&self) -> usize {
        self.reader.memory_bytes()
            + self.lists.iter().map(EventList::memory_bytes).sum::<usize>()
            + get_heap_bytes(&self.depths)
            + get_heap_bytes(&self.finishes)
    }
}

/// Extends the chain of each of `starts` by the first `step_count` of `events` that lie in its window.
fn add_steps(
    starts: &[Timestamp],
    mut events: &[Timestamp],
    step_count: usize,
    window: i64,
    depths: &mut [u32],
    finishes: &mut [Timestamp],
) {
    for ((&start, depth), finish) in starts.iter().zip(depths).zip(finishes) {
        while events.first().is_some_and(|time| *time < start) {
            events = &events[1..];
        }
        for &time in events.iter().take(step_count) {
            *depth += u32::from(time <= start + window);
            *finish = time.max(*finish);
        }
    }
}
