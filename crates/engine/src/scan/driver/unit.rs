//! Divides a scan into units of work: hash ranges that follow block boundaries.

use std::cmp::Reverse;

use userseq_model::HashRange;
use userseq_storage::BlockInfo;

use crate::scan::Plan;

/// A unit ends at the first block boundary after this many events.
const UNIT_EVENT_COUNT: u64 = 400_000;

/// The users of a hash range, and the blocks that may hold their events.
pub(crate) struct Unit {
    pub hash_range: HashRange,
    /// The largest block comes first.
    pub blocks: Vec<BlockAddress>,
    event_count: u64,
    /// Counts a user once per block.
    pub user_count: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct BlockAddress {
    pub run_index: usize,
    pub block_index: usize,
}

/// Returns units that tile the scanned ranges. With several threads the largest come first, so that a bot does not start
/// last. Otherwise they are in hash order, which leaves the most for another replica to take over.
pub(crate) fn plan_units(plan: &Plan, thread_count: usize) -> Vec<Unit> {
    let mut units = Vec::new();
    for (input_index, (_, input_range)) in plan.inputs.iter().enumerate() {
        let mut blocks = list_blocks(plan, input_index);
        blocks.sort_by_key(|block| block.hash_range.last);
        let mut input_units = cut_units(*input_range, &blocks);
        blocks.sort_by_key(|block| Reverse(block.density));
        for block in blocks {
            let first_index = input_units.partition_point(|unit| unit.hash_range.last < block.hash_range.first);
            let later_units = input_units[first_index..].iter_mut();
            later_units
                .take_while(|unit| unit.hash_range.first <= block.hash_range.last)
                .for_each(|unit| unit.blocks.push(block.address));
        }
        units.append(&mut input_units);
    }
    if thread_count > 1 {
        units.sort_by_key(|unit| Reverse(unit.event_count / (4 * UNIT_EVENT_COUNT)));
    }
    units
}

struct ScannedBlock {
    address: BlockAddress,
    /// The part of the block to read.
    hash_range: HashRange,
    event_count: u64,
    user_count: usize,
    /// Events per hash, scaled up; the base's blocks have the most.
    density: u128,
}

fn list_blocks(plan: &Plan, input_index: usize) -> Vec<ScannedBlock> {
    let mut blocks = Vec::new();
    for (run_index, run) in plan.runs.iter().enumerate().filter(|(_, run)| run.input_index == input_index) {
        for (block_index, info) in run.view.run().blocks().iter().enumerate() {
            let &BlockInfo { first_hash, last_hash, .. } = info;
            let (block_range, event_count) = (HashRange::new(first_hash, last_hash), info.event_count as u64);
            if let Some(hash_range) = block_range.intersect(run.hash_range) {
                // Equal densities keep the time slices of a user in order, which lets searches skip the later ones.
                let density = match info.user_count {
                    1 => u128::MAX,
                    _ => (u128::from(event_count) << 64) / block_range.width(),
                };
                blocks.push(ScannedBlock {
                    address: BlockAddress { run_index, block_index },
                    hash_range,
                    event_count,
                    user_count: (info.user_count as u128 * hash_range.width() / block_range.width()) as usize,
                    density,
                });
            }
        }
    }
    blocks
}

/// Cuts `input_range` at the ends of `blocks`, which are sorted by their last hash.
fn cut_units(input_range: HashRange, blocks: &[ScannedBlock]) -> Vec<Unit> {
    let mut units: Vec<Unit> = Vec::new();
    for block in blocks {
        let last = block.hash_range.last;
        match units.last_mut() {
            Some(unit) if unit.event_count < UNIT_EVENT_COUNT || unit.hash_range.last == last => {
                unit.hash_range.last = last;
                unit.event_count += block.event_count;
                unit.user_count += block.user_count;
            }
            previous => {
                let first = previous.map_or(input_range.first, |unit| unit.hash_range.last + 1);
                units.push(Unit {
                    hash_range: HashRange::new(first, last),
                    blocks: Vec::new(),
                    event_count: block.event_count,
                    user_count: block.user_count,
                });
            }
        }
    }
    units
}
