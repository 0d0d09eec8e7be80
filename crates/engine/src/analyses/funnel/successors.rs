//! Links each event of a step to the first event that can follow it at the next step.

use super::super::grow_to;
use super::super::lists::Column;
use super::Steps;
use super::step_lists::StepLists;
use crate::control::get_heap_bytes;

#[derive(Clone, Default)]
pub(super) struct Linker {
    /// Per held value: how far its first event so far is from the end of its list. All are 0 between two passes.
    distances: Vec<u32>,
}

impl Linker {
    /// Sets `successors` to indexes in the list of the step after `step`, with its length for none. Returns `None` if
    /// distinct events of one timestamp compete for the two steps, unless both have the same list.
    pub fn link_step(
        &mut self,
        steps: &Steps,
        lists: &StepLists,
        step: usize,
        successors: &mut Column<u32>,
    ) -> Option<()> {
        let (count, is_held) = (lists.count_events(step), steps.continues_hold(step + 1));
        if lists.repeats_list(step + 1) {
            match is_held {
                true => self.link_equal_values(lists, step, successors),
                false => successors.assign(1..count as u32 + 1),
            }
            successors.truncate(count);
            return Some(());
        }
        let (events, next_events) = (lists.get_list(step), lists.get_list(step + 1));
        let skips_ties = steps.may_repeat_event[step + 1] && lists.has_unique_times(step + 1);
        next_events.rank_events(events, count, i64::from(skips_ties), successors);
        if steps.may_repeat_event[step + 1] && !skips_ties {
            check_ties::<true>(lists, [step, step + 1], successors)?;
        }
        if is_held {
            let distances = grow_to(&mut self.distances, lists.reader.key_grouper.group_count());
            let (next_values, len, mut index) = (&*next_events.values, next_events.len() as u32, next_events.len());
            for (successor, value) in successors.iter_mut().zip(&events.values[..count]).rev() {
                while index > *successor as usize {
                    index -= 1;
                    distances[next_values[index] as usize] = len - index as u32;
                }
                *successor = len - distances[*value as usize];
            }
            clear_distances(distances, &next_values[index..]);
        }
        Some(())
    }

    /// Sets `links` to the next event that has the same held value, for each in the list of `step`.
    pub fn link_equal_values(&mut self, lists: &StepLists, step: usize, links: &mut Column<u32>) {
        let values = &*lists.get_list(step).values;
        let (distances, len) = (grow_to(&mut self.distances, lists.reader.key_grouper.group_count()), values.len());
        for ((link, value), distance) in links.reset(len)[..len].iter_mut().zip(values).rev().zip(1..) {
            *link = len as u32 - std::mem::replace(&mut distances[*value as usize], distance);
        }
        clear_distances(distances, values);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.distances)
    }
}

fn clear_distances(distances: &mut [u32], values: &[u32]) {
    const CLEARED_PER_STORE: usize = 4;
    match distances.len() < CLEARED_PER_STORE * values.len() {
        true => distances.fill(0),
        false => values.iter().for_each(|value| distances[*value as usize] = 0),
    }
}

/// Returns `None` if an event of `step` has the time of another event of `other_step`. `ranks` has, for each event,
/// the number of earlier events of `other_step`. If `SKIPS_OWN`, the event itself is then counted among those.
pub(super) fn check_ties<const SKIPS_OWN: bool>(
    lists: &StepLists,
    [step, other_step]: [usize; 2],
    ranks: &mut [u32],
) -> Option<()> {
    let (other_times, mut has_tie) = (lists.get_list(other_step).times.get_padded(), false);
    let [get_id, get_other_id] = [step, other_step].map(|step| lists.build_identifier(step));
    for (index, (rank, time)) in ranks.iter_mut().zip(&*lists.get_list(step).times).enumerate() {
        let other_index = *rank as usize;
        let is_tied = other_times[other_index] == *time;
        has_tie |= (other_times[other_index + 1] == *time) | (is_tied & (get_id(index) != get_other_id(other_index)));
        *rank += u32::from(SKIPS_OWN & is_tied);
    }
    (!has_tie).then_some(())
}
