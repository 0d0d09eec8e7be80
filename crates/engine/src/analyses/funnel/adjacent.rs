//! Funnels whose steps are consecutive events. A start then has exactly one chain.
//!
//! If the first or the second step is rare, the events around each of its matches are searched for. Otherwise all
//! events are read in order.

use std::ops::Range;

use super::Steps;
use super::adjacent_pass::AdjacentPass;
use super::costs::{estimate_read_cost, estimate_search_cost};
use super::counts::{Chain, FunnelCounts};
use super::items::{Item, ItemReader};
use super::slab::SlabReader;
use super::steps::Roles;
use crate::memory::{reserve_exact_charged, sort_charged};
use crate::scan::{EventRef, Series, User};

/// This many are searched for before all events are read, since one of them is often final.
const MAX_TRIED_CHAINS: usize = 4;

/// Records the chains of `user`: all of them, or the one from `only_start`.
pub(super) fn add_chains<'a>(
    steps: &Steps,
    user: User<'a>,
    only_start: Option<EventRef<'a>>,
    (pass, slabs): (Option<&mut AdjacentPass>, &mut SlabReader),
    counts: &mut FunnelCounts,
) {
    slabs.item_reader.begin_user();
    if let Some(start) = only_start {
        return search_chain(steps, user, start, &mut slabs.item_reader, counts);
    }
    let (events, reader) = (steps.get_all_events(user), &mut slabs.item_reader);
    let rare_count = steps.get_series(user, 0).count_rows().min(steps.get_series(user, 1).count_rows());
    let search_cost = rare_count * steps.count * estimate_search_cost(events);
    if rare_count <= 1 || search_cost <= estimate_read_cost(steps, user, events.count_rows()) {
        search_chains(steps, user, usize::MAX, reader, counts);
    } else if let Some(pass) = pass.filter(|_| steps.fits_lists(user)) {
        if counts.can_end_early() && pass.is_search_promising() {
            let is_final = search_chains(steps, user, MAX_TRIED_CHAINS, reader, counts);
            pass.credit_search(is_final);
            if is_final {
                return;
            }
            counts.discard_chains();
        }
        pass.add_chains(steps, user, counts);
    } else if !search_chains(steps, user, MAX_TRIED_CHAINS, reader, counts) {
        read_all_chains(steps, user, slabs, counts);
    }
}

/// Records every start, and the chains through up to `max_count` events of the rarer of the first two steps. Returns
/// whether the depths of `user` are then final.
fn search_chains(
    steps: &Steps,
    user: User,
    max_count: usize,
    reader: &mut ItemReader,
    counts: &mut FunnelCounts,
) -> bool {
    let (starts, events) = (steps.get_series(user, 0), steps.get_all_events(user));
    if steps.breakdown_step == 0 {
        starts.pieces.iter().for_each(|piece| counts.add_starts(piece, piece.find_rows(&steps.start_times), 1, 0));
    }
    let rare_step = usize::from(steps.get_series(user, 1).count_rows() < starts.count_rows());
    let (rare_series, times) = (steps.get_series(user, rare_step), steps.find_chain_times(user));
    let (max_depth, matches) = (
        steps.find_max_depth(user),
        std::iter::successors(rare_series.find_first(times.clone()), |event| rare_series.find_following(event)),
    );
    for (index, event) in matches.take_while(|event| event.time < times.end).enumerate() {
        if index == max_count {
            return false;
        }
        let start = if rare_step == 0 {
            Some(event)
        } else {
            events.find_preceding(&event).filter(|event| starts.contains(event))
        };
        if let Some(start) = start.filter(|start| steps.start_times.contains(&start.time)) {
            search_chain(steps, user, start, reader, counts);
            if counts.is_user_final(steps, user, max_depth) {
                break;
            }
        }
    }
    true
}

/// Returns the chain from `start` and its group, if it reaches the breakdown step. `find_next` returns the next
/// event if it matches the given step.
#[inline(always)]
fn follow_chain(
    steps: &Steps,
    start: Item,
    mut find_next: impl FnMut(usize) -> Option<Item>,
) -> Option<(usize, Chain)> {
    let (mut last, mut depth, mut group) = (start, 1, start.group);
    while depth < steps.count
        && let Some(item) = find_next(depth)
        && item.time - start.time <= steps.window
        && steps.limits[depth].is_none_or(|limit| item.time - last.time <= limit)
        && (!steps.continues_hold(depth) || item.value == last.value)
    {
        group = if depth == steps.breakdown_step { item.group } else { group };
        (last, depth) = (item, depth + 1);
    }
    (depth > steps.breakdown_step).then_some((group as usize, Chain { depth, start: start.time, finish: last.time }))
}

fn search_chain<'a>(
    steps: &Steps,
    user: User<'a>,
    mut event: EventRef<'a>,
    reader: &mut ItemReader,
    counts: &mut FunnelCounts,
) {
    let start = reader.read_event(&event, Roles::for_step(0), &mut counts.grouper);
    let find_next = |step: usize| {
        event = steps.get_all_events(user).find_following(&event)?;
        let is_match = steps.get_series(user, step).contains(&event);
        is_match.then(|| reader.read_event(&event, Roles::for_step(step), &mut counts.grouper))
    };
    if let Some((group, chain)) = follow_chain(steps, start, find_next) {
        counts.add_chain(group, chain);
    }
}

fn read_all_chains(steps: &Steps, user: User, slabs: &mut SlabReader, counts: &mut FunnelCounts) {
    let (mut times, mut later_items) = (steps.find_chain_times(user), Vec::new());
    slabs.begin_user(user, |_, roles| Some(roles));
    let events = steps.get_all_events(user);
    while let Some(Range { start, end }) = slabs.split_last_slab(user, &mut times) {
        let tie_times = start..start + i64::from(events.has_large_tie(start));
        slabs.read_slab(user, &(tie_times.end..end), &mut counts.grouper);
        let (item_count, items) = (slabs.items.len(), &mut slabs.items);
        for tied_items in items.chunk_by_mut(|left, right| left.time == right.time).filter(|items| items.len() > 1) {
            sort_tied_items(tied_items, events);
        }
        reserve_exact_charged(items, item_count + later_items.len());
        items.append(&mut later_items);
        add_listed_chains(steps, items, item_count, counts);
        later_items.extend(items.drain(..).take(steps.count));
        if !tie_times.is_empty() {
            let mut first_items = Vec::new();
            events.visit_tie(&tie_times, |index, rows| {
                let kept_count = slabs.items.len();
                slabs.append_tied_rows(user, &events.pieces[index], rows, &mut counts.grouper);
                first_items.extend(slabs.items[kept_count..].iter().take(steps.count - first_items.len()));
                let start_count = slabs.items.len().saturating_sub(steps.count);
                add_listed_chains(steps, &slabs.items, start_count, counts);
                slabs.items.drain(..start_count);
            });
            let start_count = slabs.items.len();
            slabs.items.extend(&later_items);
            add_listed_chains(steps, &slabs.items, start_count, counts);
            later_items.splice(..0, first_items);
        }
        if times.is_empty() || counts.is_user_final(steps, user, steps.find_max_depth(user)) {
            return;
        }
    }
}

/// Records the chains from the first `start_count` of `items`, which are consecutive events.
fn add_listed_chains(steps: &Steps, items: &[Item], start_count: usize, counts: &mut FunnelCounts) {
    for first_index in (0..start_count).step_by(u64::BITS as usize) {
        let pairs = items[first_index..].windows(2).take((start_count - first_index).min(u64::BITS as usize));
        let mut start_bits =
            pairs.rfold(0, |bits, pair| bits << 1 | u64::from(pair[0].roles.steps & pair[1].roles.steps >> 1 & 1));
        while start_bits != 0 {
            let items = &items[first_index + start_bits.trailing_zeros() as usize..];
            let find_next = |step: usize| items.get(step).copied().filter(|item| item.roles.has_step(step));
            if let Some((group, chain)) = follow_chain(steps, items[0], find_next) {
                counts.add_chain(group, chain);
            }
            start_bits &= start_bits - 1;
        }
    }
}

/// Puts `items` of one timestamp, which belong to `events`, in event order.
fn sort_tied_items(items: &mut [Item], events: Series) {
    let time = items[0].time;
    let pieces: Vec<_> =
        events.pieces.iter().filter(|piece| (piece.first_time..=piece.last_time).contains(&time)).collect();
    let resolve = |item: &Item| {
        let event = pieces.iter().find_map(|piece| {
            let row = item.event.checked_sub(EventRef { source: piece.source, row: 0, time }.id())? as usize;
            piece.rows().contains(&row).then_some(EventRef { source: piece.source, row, time })
        });
        event.expect("the series holds every event")
    };
    sort_charged(items, |left, right| resolve(left).compare(&resolve(right)));
}
