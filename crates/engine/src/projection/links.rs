//! For each event of the second step of a funnel, the rows of another step that can precede or follow it.

use std::ops::Range;
use std::sync::Arc;

use userseq_storage::StorageError;

use super::budget::{BuildBudget, BuildError};
use super::cell::{BoundPart, CellParts, get_relation};
use super::exact_times::read_buckets;
use super::nearest::NearestRows;
use super::overlap::visit_matching_segments;
use super::part::gallop;
use super::rows::RowSource;
use crate::control::get_heap_bytes;
use crate::memory::{TemporaryCharge, push_charged};

/// A row of the second step, and the rows `start..end` of another part. Those have its user, its key unless that part
/// has none, and are either all that are not later or all that are not earlier. There is at least one.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    pub row: u32,
    pub start: u32,
    pub end: u32,
}

/// The links from one part to another.
pub(super) struct Links {
    /// Ascending.
    pub list: Vec<Link>,
    pub nearest_rows: Option<NearestRows>,
}

impl Links {
    fn new(second: (&RowSource, &BoundPart), other: (&RowSource, &BoundPart)) -> Result<Self, StorageError> {
        let list = list_links(second, other)?;
        Ok(Self { nearest_rows: NearestRows::new(&list, &second.1.part, &other.1.part), list })
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.list) + self.nearest_rows.as_ref().map_or(0, NearestRows::memory_bytes)
    }
}

/// The links of one part of the second step: indexed by step, and then by its part. The second step has none.
pub(super) type PartLinks = Vec<Vec<Arc<Links>>>;

/// Returns the links of each part of the second of `steps`, if there is one, and builds those that are missing.
pub(super) fn get_chain_links(steps: &[CellParts], budget: &mut BuildBudget) -> Result<Vec<PartLinks>, BuildError> {
    let get_part_links = |second: &BoundPart| {
        let get_step_links = |(index, step): (usize, &CellParts)| {
            let get_links = |other: &BoundPart| {
                let compute = || Links::new((steps[1].source, second), (step.source, other));
                get_relation((&second.part, &second.part.links), &other.part, budget, compute)
            };
            step.parts.iter().filter(|_| index != 1).map(get_links).collect()
        };
        steps.iter().enumerate().map(get_step_links).collect()
    };
    steps.get(1).iter().flat_map(|step| &step.parts).map(get_part_links).collect()
}

/// Returns the ascending links from `second` to `other`: backward if that has starts, and otherwise forward.
fn list_links(second: (&RowSource, &BoundPart), other: (&RowSource, &BoundPart)) -> Result<Vec<Link>, StorageError> {
    let (part, other_part, _charge) = (&*second.1.part, &*other.1.part, TemporaryCharge::begin());
    let (mut links, mut tied_links) = (Vec::new(), Vec::new());
    let (mut rank_hint, mut other_rank_hint) = (0, 0);
    let (earlier, later) = if other.0.has_exact_times { (part, other_part) } else { (other_part, part) };
    if later.times.end <= earlier.times.start {
        return Ok(links);
    }
    visit_matching_segments(second, other, |key, segment, other_segment| {
        let Range { start, end } = other_part.find_rows(other_segment, &mut other_rank_hint);
        let mut position = start;
        for row in part.find_rows(segment, &mut rank_hint) {
            let time = part.exact_times[row];
            if other.0.has_exact_times {
                position = gallop(position..end, |row| other_part.exact_times[row] < time);
                if position < end {
                    push_charged(&mut links, Link { row: row as u32, start: position as u32, end: end as u32 });
                }
                continue;
            }
            let bucket = other_part.scale.get_bucket(time);
            let is_before = |row: usize| other_part.compare_bucket(row, bucket).is_lt();
            position = if is_before(end - 1) { end } else { gallop(position..end - 1, is_before) };
            if position < end && other_part.compare_bucket(position, bucket).is_eq() {
                let user = other_part.segment_users.get(other_segment);
                push_charged(&mut tied_links, ((user, key, time), links.len()));
            }
            push_charged(&mut links, Link { row: row as u32, start: start as u32, end: position as u32 });
        }
    })?;
    // The stable sort leaves the links of a user in the order of their keys and times, like the rows.
    tied_links.sort_by_key(|((user, ..), _)| *user);
    let requests = tied_links.iter().map(|((user, _, time), _)| (*user, other_part.scale.get_bucket(*time)));
    let (exact_rows, mut start) = (read_buckets(other.0, other.1, requests.collect())?, 0);
    for (last @ (user, key, time), index) in tied_links {
        let first = (user, key, other_part.scale.get_times(other_part.scale.get_bucket(time)).start);
        start = gallop(start..exact_rows.len(), |index| exact_rows[index].get_order() < first);
        let end = gallop(start..exact_rows.len(), |index| exact_rows[index].get_order() <= last);
        links[index].end += (end - start) as u32;
    }
    links.retain(|link| link.start < link.end);
    links.shrink_to_fit();
    Ok(links)
}
