//! Links each event of a step to the first event that can follow it at the next step.

use std::hint::select_unpredictable;

use super::super::grow_to;
use super::super::lists::Column;
use super::Steps;
use super::step_lists::StepLists;
use crate::control::get_heap_bytes;

#[derive(Clone, Default)]
pub(super) struct Linker {
    /// Per held value: how far its first event so far is from the end of its list. All are 0 between two passes.
    distances: Vec<u32>,
    links: Column<u32>,
}

impl Linker {
    /// Sets `successors` to indexes in the list of the step after `step`, with its length for none. Returns whether
    /// tied events of `step` can have different successors although they have one value, or `None` if they need a matching.
    pub fn link_step(
        &mut self,
        steps: &Steps,
        lists: &StepLists,
        step: usize,
        successors: &mut Column<u32>,
    ) -> Option<bool> {
        let (count, is_held) = (lists.count_events(step), steps.continues_hold(step + 1));
        if lists.repeats_list(step + 1) {
            match is_held {
                true => self.link_equal_values(lists, step, successors),
                false => successors.assign(1..count as u32 + 1),
            }
            successors.truncate(count);
            return Some(false);
        }
        let (events, next_events) = (lists.get_list(step), lists.get_list(step + 1));
        let skips_ties = steps.may_repeat_event[step + 1] && lists.has_unique_times(step + 1);
        next_events.rank_events(events, count, i64::from(skips_ties), successors);
        let may_be_own = steps.may_repeat_event[step + 1] && !skips_ties;
        // The best of the tied events that begin a hold can be any of them.
        let is_pair = steps.is_overlapping_pair(step + 1) && steps.held.start != step + 1;
        if may_be_own && !is_pair {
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
        if may_be_own && is_pair {
            let mut links = std::mem::take(&mut self.links);
            if is_held {
                self.link_equal_values(lists, step + 1, &mut links);
            }
            let [get_id, get_next_id] = [step, step + 1].map(|step| lists.build_identifier(step));
            for (index, successor) in successors.iter_mut().enumerate() {
                let following = if is_held { links.get_padded()[*successor as usize] } else { *successor + 1 };
                *successor =
                    select_unpredictable(get_id(index) == get_next_id(*successor as usize), following, *successor);
            }
            self.links = links;
        }
        Some(may_be_own && is_pair)
    }

    /// Sets `links` to the next event that has the same held value, for each in the list of `step`.
    pub fn link_equal_values(&mut self, lists: &StepLists, step: usize, links: &mut Column<u32>) {
        let values = &*lists.get_list(step).values;
        let (distances, len) = (grow_to(&mut self.distances, lists.reader.key_grouper.group_count()), values.len());
        let (mut distance, links) = (0, &mut links.reset(len)[..len]);
        let mut link = |value: u32| {
            distance += 1;
            len as u32 - std::mem::replace(&mut distances[value as usize], distance)
        };
        // Each block is copied, so that its loads do not wait for the addresses of its stores.
        let ((first_values, blocks), (first_links, link_blocks)) =
            (values.as_rchunks::<8>(), links.as_rchunks_mut::<8>());
        for (&block, links) in blocks.iter().zip(link_blocks).rev() {
            (0..8).rev().for_each(|index| links[index] = link(block[index]));
        }
        first_links.iter_mut().zip(first_values).rev().for_each(|(output, value)| *output = link(*value));
        clear_distances(distances, values);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.distances) + self.links.memory_bytes()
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
