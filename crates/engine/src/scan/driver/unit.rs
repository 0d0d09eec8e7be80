//! Divides a scan into units of work: hash ranges that follow block boundaries.

use std::cmp::Reverse;

use userseq_model::HashRange;
use userseq_storage::{BlockInfo, RunView};

use crate::scan::Plan;

/// A unit ends at the first block boundary after this many events.
const UNIT_EVENT_COUNT: u64 = 400_000;
/// A *large* unit joins up to this many, while it has fewer than [`LARGE_UNIT_USER_COUNT`] users. Every unit opens all
/// minor runs, however few of its users they have.
const MAX_JOINED_UNIT_COUNT: usize = 4;
const LARGE_UNIT_USER_COUNT: usize = 4096;
/// Fewer would leave threads idle at the end of a scan.
const MIN_LARGE_UNITS_PER_THREAD: usize = 4;
/// A run is *minor* if another one of its hashes has this many times its events, unless it is sealed. Its blocks end no unit.
const MINOR_RUN_DIVISOR: usize = 8;

/// A unit has no more parts than it has this many events, which only a bot gives it.
const PART_EVENT_COUNT: u64 = 1 << 20;

/// One of several visits of a unit, among which an analysis divides the work on a bot.
#[derive(Clone, Copy)]
pub(crate) struct UnitPart {
    pub index: usize,
    pub count: usize,
}

impl UnitPart {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

/// The users of a hash range, and the blocks that may hold their events.
#[derive(Clone)]
pub(crate) struct Unit {
    pub hash_range: HashRange,
    /// The unit before it was cut to the scanned range. It stays the same while minor runs come and go.
    pub numbered_range: HashRange,
    /// Those of the major runs come first, the earliest first. Minor runs follow, the largest first.
    pub blocks: Vec<BlockAddress>,
    /// That of the largest ordinary unit that it joins.
    event_count: u64,
    /// Counts a user once per block.
    pub user_count: usize,
    pub part: UnitPart,
}

#[derive(Clone, Copy)]
pub(crate) struct BlockAddress {
    pub run_index: usize,
    pub block_index: usize,
}

/// Returns the parts of disjoint units with the scanned users in the ascending `ranges`. With several threads the
/// largest come first, so that a bot does not start last.
/// Otherwise they are in hash order, which leaves the most for another replica to take over.
pub(crate) fn plan_units(
    plan: &Plan,
    ranges: &[HashRange],
    thread_count: usize,
    max_part_count: usize,
    is_large: bool,
) -> Vec<Unit> {
    let spare_count = plan.count_rows() / (thread_count * MIN_LARGE_UNITS_PER_THREAD * PART_EVENT_COUNT as usize);
    let max_joined_count = if is_large { 1 << spare_count.clamp(1, MAX_JOINED_UNIT_COUNT).ilog2() } else { 1 };
    let mut units = Vec::new();
    for (input_index, (snapshot, input_range)) in plan.inputs.iter().enumerate() {
        let blocks = list_blocks(plan, input_index);
        let cut_unit = |unit: Unit| {
            let ranges =
                ranges.iter().filter_map(move |range| range.intersect(unit.hash_range)?.intersect(*input_range));
            ranges.map(move |hash_range| Unit { hash_range, ..unit.clone() })
        };
        let mut input_units =
            Vec::from_iter(cut_units(snapshot.hash_range(), &blocks, max_joined_count).into_iter().flat_map(cut_unit));
        for block in &blocks {
            let first_index = input_units.partition_point(|unit| unit.hash_range.last < block.hash_range.first);
            for unit in &mut input_units[first_index..] {
                let Some(overlap) = unit.hash_range.intersect(block.hash_range) else { break };
                unit.blocks.push(block.address);
                unit.user_count +=
                    (block.info.user_count as u128 * overlap.width() / block.info.hash_range().width()) as usize;
            }
        }
        for unit in input_units.into_iter().filter(|unit| !unit.blocks.is_empty()) {
            let count = ((unit.event_count / PART_EVENT_COUNT) as usize).clamp(1, max_part_count);
            let parts = std::iter::repeat_n(unit, count).enumerate();
            units.extend(parts.map(|(index, unit)| Unit { part: UnitPart { index, count }, ..unit }));
        }
    }
    if thread_count > 1 {
        units.sort_by_key(|unit| Reverse(unit.event_count / (4 * UNIT_EVENT_COUNT)));
    }
    units
}

struct ScannedBlock {
    address: BlockAddress,
    info: BlockInfo,
    /// The part of the block that is valid.
    hash_range: HashRange,
    is_major: bool,
}

/// Returns the blocks of one input, in the order of [`Unit::blocks`].
fn list_blocks(plan: &Plan, input_index: usize) -> Vec<ScannedBlock> {
    let runs = plan.runs.iter().enumerate().filter(|(_, run)| run.input_index == input_index);
    let mut runs = Vec::from_iter(runs.map(|(run_index, run)| (run_index, &run.view)));
    let all_runs = runs.clone();
    let is_major = |view: &RunView| {
        let mut others = all_runs.iter().filter(|(_, other)| other.hash_range().intersect(view.hash_range()).is_some());
        view.is_sealed()
            || others.all(|(_, other)| other.run().event_count() < MINOR_RUN_DIVISOR * view.run().event_count())
    };
    // Searches skip the later pieces of a user, if those come later. The order also keeps the time slices of a user.
    runs.sort_by_cached_key(|(_, view)| match is_major(view) {
        true => (false, view.run().time_range().0),
        false => (true, -(view.run().event_count() as i64)),
    });
    let mut blocks = Vec::new();
    for (run_index, view) in runs {
        let is_major = is_major(view);
        blocks.extend(view.run().blocks().iter().enumerate().filter_map(|(block_index, info)| {
            let (address, hash_range) = (BlockAddress { run_index, block_index }, view.hash_range());
            Some(ScannedBlock { address, info: *info, hash_range: hash_range.intersect(info.hash_range())?, is_major })
        }));
    }
    blocks
}

/// Tiles `hash_range` with units that end where major `blocks` do. Each joins up to `max_joined_count` ordinary ones.
fn cut_units(hash_range: HashRange, blocks: &[ScannedBlock], max_joined_count: usize) -> Vec<Unit> {
    let mut blocks = Vec::from_iter(blocks.iter().filter(|block| block.is_major));
    blocks.sort_by_key(|block| block.hash_range.last);
    // The last hash and the `event_count` of each unit.
    let mut ends: Vec<(u64, u64)> = Vec::new();
    // Of the last unit: the ordinary units that it joins, the events of the last of those, and its users.
    let (mut joined_count, mut part_event_count, mut user_count) = (0, 0, 0);
    for block in blocks {
        let (last, event_count) = (block.hash_range.last, block.info.event_count as u64);
        if ends.last().is_none_or(|end| part_event_count >= UNIT_EVENT_COUNT && end.0 != last) {
            if ends.is_empty() || joined_count == max_joined_count || user_count >= LARGE_UNIT_USER_COUNT {
                ends.push((last, 0));
                (joined_count, user_count) = (0, 0);
            }
            (joined_count, part_event_count) = (joined_count + 1, 0);
        }
        let end = ends.last_mut().expect("the first block starts a unit");
        (part_event_count, user_count) = (part_event_count + event_count, user_count + block.info.user_count);
        *end = (last, end.1.max(part_event_count));
    }
    // After a split, the major runs may have no valid block.
    let last_event_count = ends.pop().map_or(0, |end| end.1);
    ends.push((hash_range.last, last_event_count));
    let mut first = hash_range.first;
    let create_unit = |(last, event_count): (u64, u64)| {
        let hash_range = HashRange::new(std::mem::replace(&mut first, last.wrapping_add(1)), last);
        Unit {
            hash_range,
            numbered_range: hash_range,
            blocks: Vec::new(),
            event_count,
            user_count: 0,
            part: UnitPart::WHOLE,
        }
    };
    ends.into_iter().map(create_unit).collect()
}
