//! The shares of all users, which follow the speeds of the nodes a cell at a time.
//!
//! A cell that its new node has cached moves at no cost, so those level the scan times as often as the speeds change.
//! Any other cell costs its new node as much as a hundred scans of it, in reads and in builds of projections. So it
//! moves only from a node that is far behind, and the rate of such moves bounds their cost.

use std::collections::BTreeMap;

use userseq_catalog::Placement;
use userseq_model::HashRange;
use userseq_runtime::NodeId;

use super::segments::{ALL_CELLS, CELL_COUNT, Cells, Rank, Segment, list_segments};
use super::shares::{Share, assign_cells, create_shares, index_nodes};

/// A cached cell moves if that ends the scan of its new node this much before that of its old one, as a fraction of the
/// mean time.
const MIN_WARM_GAIN: f64 = 0.04;
const MIN_COLD_GAIN: f64 = 0.25;
/// It returns to its nominal node even at this loss, so that the shares of equal nodes become the nominal ones again.
const MAX_RETURN_LOSS: f64 = 0.01;
/// A node gets uncached cells for at most this fraction of a mean share in a second, after a burst of [`MAX_INTAKE`].
const INTAKE_RATE: f64 = 0.004;
const MAX_INTAKE: f64 = 0.1;

pub struct Division {
    segments: Vec<Segment>,
    nodes: Vec<Node>,
    /// For each segment, the indexes of its replicas in `nodes`.
    node_indexes: Vec<Vec<usize>>,
    /// For each segment, the fraction of a mean share that one cell is.
    cell_sizes: Vec<f64>,
}

struct Node {
    id: NodeId,
    /// In mean shares.
    size: f64,
    /// The mean is 1.
    speed: f64,
    /// The size of the uncached cells that the node may still get.
    intake: f64,
}

impl Node {
    fn predict_time(&self, added_size: f64) -> f64 {
        (self.size + added_size) / self.speed
    }
}

impl Division {
    /// Leaves each cell with its node in `previous`, or without that with its nominal node, if that is a replica of the
    /// best rank. The other cells go to the replicas with the least work. No rank may be [`Rank::Excluded`].
    pub fn new(
        placement: &Placement,
        previous: Option<&Self>,
        get_rank: impl Fn(NodeId) -> Rank,
        get_nominal_speed: impl Fn(NodeId) -> f64,
        get_speed: impl Fn(NodeId) -> f64,
    ) -> Self {
        let list_all = |get_rank: &dyn Fn(NodeId) -> Rank| {
            list_segments(placement, &[HashRange::FULL], get_rank).expect("no replica is excluded")
        };
        let (mut nominal_segments, mut segments) = (list_all(&|_| Rank::Healthy), list_all(&get_rank));
        assign_cells(&mut nominal_segments, get_nominal_speed);
        let previous_shares = previous.map_or(Vec::new(), Self::list_shares).into_iter();
        let previous_ranges = BTreeMap::from_iter(
            previous_shares.filter(|share| share.is_divisible).map(|share| (share.node_id, share.ranges)),
        );
        for (segment, nominal) in segments.iter_mut().zip(&nominal_segments).filter(|(_, other)| !other.has_heavy_user)
        {
            for replica in &mut segment.replicas {
                let nominal_replica = nominal.replicas.iter().find(|other| other.node_id == replica.node_id);
                replica.nominal_cells = nominal_replica.expect("ranks change no segment").cells;
                replica.cells = match previous {
                    None => replica.nominal_cells,
                    Some(_) => previous_ranges.get(&replica.node_id).map_or(0, |ranges| nominal.find_cells(ranges)),
                };
            }
        }
        let (node_ids, node_indexes) = index_nodes(segments.iter());
        let hashes_per_size = HashRange::FULL.width() as f64 / node_ids.len() as f64 * f64::from(CELL_COUNT);
        let cell_sizes = Vec::from_iter(segments.iter().map(|segment| segment.range.width() as f64 / hashes_per_size));
        let create_node = |id| {
            let previous_node = previous.and_then(|previous| previous.nodes.iter().find(|node| node.id == id));
            Node { id, size: 0.0, speed: 1.0, intake: previous_node.map_or(MAX_INTAKE, |node| node.intake) }
        };
        let mut nodes = Vec::from_iter(node_ids.into_iter().map(create_node));
        for ((segment, indexes), cell_size) in segments.iter().zip(&node_indexes).zip(&cell_sizes) {
            for (replica, &index) in segment.replicas.iter().zip(indexes) {
                nodes[index].size += f64::from(replica.cells.count_ones()) * cell_size;
            }
        }
        let mut division = Self { segments, nodes, node_indexes, cell_sizes };
        division.set_speeds(get_speed);
        while division.visit_segments(assign_free_cell) {}
        division
    }

    /// Moves cells towards equal scan times, `seconds` after the previous call. Returns whether any has moved.
    pub fn move_cells(&mut self, seconds: f64, get_speed: impl Fn(NodeId) -> f64) -> bool {
        self.set_speeds(get_speed);
        self.nodes.iter_mut().for_each(|node| node.intake = MAX_INTAKE.min(node.intake + seconds * INTAKE_RATE));
        std::iter::repeat_with(|| self.visit_segments(move_cell)).take_while(|has_moved| *has_moved).count() > 0
    }

    /// `get_ranges` returns all that a node has cached, or `None` if that has not changed.
    pub fn set_warm_ranges<'a>(&mut self, get_ranges: impl Fn(NodeId) -> Option<&'a [HashRange]>) {
        for segment in &mut self.segments {
            for index in 0..segment.replicas.len() {
                if let Some(ranges) = get_ranges(segment.replicas[index].node_id) {
                    segment.replicas[index].warm_cells = segment.find_cells(ranges) | segment.replicas[index].cells;
                }
            }
        }
    }

    /// Returns whether `node_id` is of the best rank for some users, and so may get a share.
    pub fn has_node(&self, node_id: NodeId) -> bool {
        self.nodes.iter().any(|node| node.id == node_id)
    }

    pub fn list_shares(&self) -> Vec<Share> {
        create_shares(&self.segments)
    }

    fn set_speeds(&mut self, get_speed: impl Fn(NodeId) -> f64) {
        self.nodes.iter_mut().for_each(|node| node.speed = get_speed(node.id));
        let mean_speed = self.nodes.iter().map(|node| node.speed).sum::<f64>() / self.nodes.len() as f64;
        self.nodes.iter_mut().for_each(|node| node.speed /= mean_speed);
    }

    /// Lets `choose_move` move one cell of each segment, so that all neighbours of a node take turns. Returns whether it has.
    fn visit_segments(&mut self, choose_move: fn(&Segment, &[&Node], f64) -> Option<Move>) -> bool {
        let mut has_moved = false;
        for ((segment, indexes), &size) in self.segments.iter_mut().zip(&self.node_indexes).zip(&self.cell_sizes) {
            let nodes = Vec::from_iter(indexes.iter().map(|&index| &self.nodes[index]));
            let chosen_move = if segment.has_heavy_user { None } else { choose_move(segment, &nodes, size) };
            let Some(Move { cell, source, target, intake }) = chosen_move else { continue };
            if let Some(source) = source {
                segment.replicas[source].cells &= !cell;
                self.nodes[indexes[source]].size -= size;
            }
            segment.replicas[target].cells |= cell;
            segment.replicas[target].warm_cells |= cell;
            let node = &mut self.nodes[indexes[target]];
            (node.size, node.intake, has_moved) = (node.size + size, node.intake - intake, true);
        }
        has_moved
    }
}

/// `source` and `target` are indexes of the replicas of a segment.
struct Move {
    cell: Cells,
    source: Option<usize>,
    target: usize,
    intake: f64,
}

fn assign_free_cell(segment: &Segment, nodes: &[&Node], size: f64) -> Option<Move> {
    let free_cells = segment.replicas.iter().fold(ALL_CELLS, |cells, replica| cells & !replica.cells);
    let compare_times =
        |left: &usize, right: &usize| nodes[*left].predict_time(size).total_cmp(&nodes[*right].predict_time(size));
    let target = (0..nodes.len()).filter(|_| free_cells != 0).min_by(compare_times)?;
    Some(Move { cell: segment.replicas[target].choose_cells(free_cells, 1), source: None, target, intake: 0.0 })
}

/// Returns the move with the largest surplus over the gain that it needs.
fn move_cell(segment: &Segment, nodes: &[&Node], size: f64) -> Option<Move> {
    let pairs = (0..nodes.len()).flat_map(|source| (0..nodes.len()).map(move |target| (source, target)));
    let moves = pairs.filter(|(source, target)| source != target).filter_map(|(source, target)| {
        let (cells, replica) = (segment.replicas[source].cells, &segment.replicas[target]);
        let gain = nodes[source].predict_time(0.0) - nodes[target].predict_time(size);
        let warm_cells = cells & replica.warm_cells;
        let cold_cells = if nodes[target].intake > 0.0 { cells } else { 0 };
        let options = [
            (warm_cells & replica.nominal_cells, -MAX_RETURN_LOSS, 0.0),
            (warm_cells, MIN_WARM_GAIN, 0.0),
            (cold_cells & replica.nominal_cells, MIN_COLD_GAIN, size),
            (cold_cells, MIN_COLD_GAIN, size),
        ];
        let (cells, min_gain, intake) =
            options.into_iter().find(|(cells, min_gain, _)| *cells != 0 && gain > *min_gain)?;
        Some((gain - min_gain, Move { cell: replica.choose_cells(cells, 1), source: Some(source), target, intake }))
    });
    moves.max_by(|(left, _), (right, _)| left.total_cmp(right)).map(|(_, best_move)| best_move)
}
