//! The geometry of shares: a *segment* is cut into equal *cells*, and each cell is scanned by one of its replicas.
//!
//! Every replica has a fixed *anchor* in the segment, and always gets the cells nearest to it. So it knows from its share
//! and the placement alone which users it would get next, and can cache those.

use userseq_catalog::{Partition, Placement};
use userseq_model::{HashRange, coalesce_ranges, subtract_ranges};
use userseq_runtime::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A partition this many times narrower than the average was split repeatedly, which only a heavy user causes.
const HEAVY_USER_NARROWING: u128 = 3;
pub(super) const CELL_COUNT: u32 = 96;
pub(super) const ALL_CELLS: Cells = (1 << CELL_COUNT) - 1;

/// A bit for each cell of a segment.
pub(super) type Cells = u128;

/// How willing a caller is to use a replica. It uses only the best rank that a range has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Healthy,
    /// Recently slow, or refused a scan.
    Degraded,
    /// Believed to be down. The belief may be stale, so such a replica is still the last resort.
    Down,
    /// Already asked for these ranges.
    Excluded,
}

/// Adjacent partitions that have the same replicas.
pub(super) struct Segment {
    pub range: HashRange,
    /// Those of the best rank, by node id.
    pub replicas: Vec<Replica>,
    pub has_heavy_user: bool,
}

pub(super) struct Replica {
    pub node_id: NodeId,
    /// From 0 to 1. The lower it is, the likelier the node scans the segment.
    pub preference_cost: f64,
    anchor: Anchor,
    /// Those that the node scans.
    pub cells: Cells,
    /// Those that it scans while all nodes are healthy and have their nominal speeds.
    pub nominal_cells: Cells,
    /// Those that it has cached.
    pub warm_cells: Cells,
}

#[derive(Clone, Copy)]
enum Anchor {
    Middle,
    Start,
    End,
}

impl Replica {
    /// Returns the `count` of `cells` that are nearest to the anchor, or all if they are fewer.
    pub fn choose_cells(&self, mut cells: Cells, count: u32) -> Cells {
        let (all_cells, middle) = (cells, CELL_COUNT / 2);
        for _ in 0..count.min(cells.count_ones()) {
            let (lower, upper) = (cells & ((1 << middle) - 1), cells >> middle);
            let index = match self.anchor {
                Anchor::Start => cells.trailing_zeros(),
                Anchor::End => cells.ilog2(),
                Anchor::Middle if lower != 0 && middle - lower.ilog2() <= upper.trailing_zeros() => lower.ilog2(),
                Anchor::Middle => middle + upper.trailing_zeros(),
            };
            cells &= !(1 << index);
        }
        all_cells & !cells
    }
}

impl Segment {
    /// Returns the distance from the first hash to the start of the cell at `index`.
    fn get_offset(&self, index: u32) -> u128 {
        self.range.width() * u128::from(index) / u128::from(CELL_COUNT)
    }

    /// Returns the ascending hashes of `cells`. The cells of a tiny segment may have none.
    pub fn list_ranges(&self, mut cells: Cells) -> Vec<HashRange> {
        let mut ranges = Vec::new();
        while cells != 0 {
            let first_index = cells.trailing_zeros();
            let end_index = first_index + (cells >> first_index).trailing_ones();
            cells = cells >> end_index << end_index;
            let (start, end) = (self.get_offset(first_index), self.get_offset(end_index));
            if start < end {
                ranges.push(HashRange::new(self.range.first + start as u64, self.range.first + (end - 1) as u64));
            }
        }
        ranges
    }

    /// Returns the cells whose first hash is in `ranges`.
    pub fn find_cells(&self, ranges: &[HashRange]) -> Cells {
        let count_earlier_cells = |offset: u128| (offset * u128::from(CELL_COUNT)).div_ceil(self.range.width());
        ranges.iter().filter_map(|range| range.intersect(self.range)).fold(0, |cells, range| {
            let start = u128::from(range.first - self.range.first);
            cells | ((1 << count_earlier_cells(start + range.width())) - (1 << count_earlier_cells(start)))
        })
    }
}

/// Returns segments whose replicas have no cells yet. The error is a range whose replicas are all excluded.
pub(super) fn list_segments(
    placement: &Placement,
    ranges: &[HashRange],
    get_rank: impl Fn(NodeId) -> Rank,
) -> Result<Vec<Segment>, HashRange> {
    let partitions = &placement.partitions;
    let max_heavy_width = HashRange::FULL.width() / (HEAVY_USER_NARROWING * partitions.len().max(1) as u128);
    let is_heavy = |range: HashRange| range.width() < max_heavy_width;
    let mut segments = Vec::new();
    for &range in ranges {
        let chunks = placement.find_partitions(range).chunk_by(|left, right| {
            is_heavy(left.range) == is_heavy(right.range)
                && left.replicas.len() == right.replicas.len()
                && left.replicas.iter().all(|node_id| right.replicas.contains(node_id))
        });
        for chunk in chunks {
            let (first, last) = (&chunk[0], &chunk[chunk.len() - 1]);
            let range = HashRange::new(first.range.first.max(range.first), last.range.last.min(range.last));
            let ranks: Vec<Rank> = first.replicas.iter().map(|node_id| get_rank(*node_id)).collect();
            let best_rank = ranks.iter().min().filter(|rank| **rank != Rank::Excluded).ok_or(range)?;
            let best_replicas = first.replicas.iter().zip(&ranks).filter(|(_, rank)| *rank == best_rank);
            let mut replicas = Vec::from_iter(best_replicas.map(|(node_id, _)| create_replica(first, *node_id)));
            replicas.sort_unstable_by_key(|replica| replica.node_id);
            segments.push(Segment { range, replicas, has_heavy_user: is_heavy(first.range) });
        }
    }
    Ok(segments)
}

/// The most preferred replica is anchored in the middle, so that its cells stay one range while the others take some.
fn create_replica(partition: &Partition, node_id: NodeId) -> Replica {
    let get_cost =
        |node_id: NodeId| xxh3_64_with_seed(&node_id.0.to_le_bytes(), partition.range.first) as f64 / u64::MAX as f64;
    let preference_cost = get_cost(node_id);
    let anchor = match partition.replicas.iter().filter(|other| get_cost(**other) < preference_cost).count() {
        0 => Anchor::Middle,
        1 => Anchor::Start,
        _ => Anchor::End,
    };
    Replica { node_id, preference_cost, anchor, cells: 0, nominal_cells: 0, warm_cells: 0 }
}

/// Returns the coalesced ranges of which `node_id` is a replica.
pub fn list_stored_ranges(placement: &Placement, node_id: NodeId) -> Vec<HashRange> {
    let partitions = placement.partitions.iter().filter(|partition| partition.replicas.contains(&node_id));
    coalesce_ranges(partitions.map(|partition| partition.range).collect())
}

/// Returns the coalesced ranges of `share` and of its *margins*: the cells that `node_id` would get next, up to
/// `fraction` of each segment that it stores. Margins include all heavy users, since any replica may get those.
pub fn add_margins(placement: &Placement, node_id: NodeId, share: &[HashRange], fraction: f64) -> Vec<HashRange> {
    let segments = list_segments(placement, &list_stored_ranges(placement, node_id), |_| Rank::Healthy);
    let segments = segments.expect("no replica is excluded");
    let margins = segments.iter().flat_map(|segment| {
        let replica = segment.replicas.iter().find(|replica| replica.node_id == node_id).expect("the node stores it");
        let count = if segment.has_heavy_user { CELL_COUNT } else { (fraction * f64::from(CELL_COUNT)) as u32 };
        segment.list_ranges(replica.choose_cells(ALL_CELLS & !segment.find_cells(share), count))
    });
    let margins = subtract_ranges(&Vec::from_iter(margins), share);
    coalesce_ranges([share, &margins].concat())
}
