//! Funnels whose steps are consecutive events. A start then has exactly one chain.

use super::Steps;
use super::chains::{BestChains, Chain};
use crate::scan::{EventRef, Grouper, User};

/// Records the chain of every start event.
pub(super) fn add_all_chains(steps: &Steps, user: User, grouper: &mut Grouper, chains: &mut BestChains) {
    let (starts, seconds) = (user.get_series(0), user.get_series(1));
    if starts.count_rows() <= seconds.count_rows() {
        return starts.for_each_chunk(&steps.start_times, |chunk| {
            chunk.iter_events().for_each(|start| add_chain(steps, user, start, grouper, chains));
        });
    }
    // Only the starts just before an event of the second step get past the first.
    if steps.breakdown_step == 0 {
        starts.for_each_chunk(&steps.start_times, |chunk| {
            grouper
                .read_groups(chunk)
                .for_each_distinct(|group| chains.add(group, Chain { depth: 1, ..Chain::default() }));
        });
    }
    seconds.for_each_chunk(&(steps.start_times.start..steps.start_times.end + steps.window), |chunk| {
        let previous_events =
            chunk.iter_events().filter_map(|second| steps.get_all_events(user).find_preceding(&second));
        for start in previous_events.filter(|event| steps.start_times.contains(&event.time) && starts.contains(event)) {
            add_chain(steps, user, start, grouper, chains);
        }
    });
}

/// Records the chain from `start`, if it reaches the step of the breakdown.
pub(super) fn add_chain<'a>(
    steps: &Steps,
    user: User<'a>,
    start: EventRef<'a>,
    grouper: &mut Grouper,
    chains: &mut BestChains,
) {
    let (mut last, mut depth) = (start, 1);
    let mut grouped_event = (steps.breakdown_step == 0).then_some(start);
    while depth < steps.count
        && let Some(event) = steps.get_all_events(user).find_following(&last)
        && event.time - start.time <= steps.window
        && steps.limits[depth].is_none_or(|limit| event.time - last.time <= limit)
        && user.get_series(depth).contains(&event)
        && (!steps.continues_hold(depth) || event.get_key() == last.get_key())
    {
        grouped_event = grouped_event.or((depth == steps.breakdown_step).then_some(event));
        (last, depth) = (event, depth + 1);
    }
    if let Some(event) = grouped_event {
        chains.add(grouper.get_group(&event), Chain { depth, start: start.time, finish: last.time });
    }
}
