//! A segment tree that spreads credit over ranges of touches in proportion to their weights.
//!
//! Credit is added to the few nodes that tile the ranges, and pushed down to the touches once at the end. Weights
//! are only added and are relative to the latest touch of their node, so nothing cancels or becomes NaN.

use std::collections::BTreeMap;
use std::ops::Range;

use userseq_model::Timestamp;

#[derive(Clone, Copy, Default)]
struct Node {
    latest_timestamp: Timestamp,
    /// The total weight of the node's touches, where a touch at `latest_timestamp` weighs 1.
    weight: f64,
}

/// Node `i` has the children `2i` and `2i + 1`, and the second half of the nodes are the touches.
pub struct CreditTree {
    nodes: Vec<Node>,
    /// The credit added to each node.
    credits: BTreeMap<usize, [f64; 2]>,
    half_life: f64,
}

impl CreditTree {
    /// Creates a tree over touches at `timestamps`. An infinite `half_life` weighs them equally.
    pub fn new(timestamps: &[Timestamp], half_life: f64) -> Self {
        let mut tree = Self { nodes: Vec::with_capacity(2 * timestamps.len()), credits: BTreeMap::new(), half_life };
        tree.nodes.resize(timestamps.len(), Node::default());
        tree.nodes.extend(timestamps.iter().map(|&latest_timestamp| Node { latest_timestamp, weight: 1.0 }));
        for parent in (1..timestamps.len()).rev() {
            tree.nodes[parent] = tree.combine_nodes(&[2 * parent, 2 * parent + 1]);
        }
        tree
    }

    /// Shares `credit` among the touches in `ranges`.
    pub fn spread_credit(&mut self, ranges: &[Range<usize>], credit: [i128; 2]) {
        let touch_count = self.nodes.len() / 2;
        let mut indexes = Vec::new();
        for range in ranges {
            let (mut start, mut end) = (touch_count + range.start, touch_count + range.end);
            while start < end {
                indexes.extend((start % 2 == 1).then_some(start));
                indexes.extend((end % 2 == 1).then_some(end - 1));
                (start, end) = (start.div_ceil(2), end / 2);
            }
        }
        self.add_node_credit(&indexes, credit.map(|counter| counter as f64));
    }

    /// Removes all credit, and calls `add_credit` with that of each touch.
    pub fn drain_credit(&mut self, mut add_credit: impl FnMut(usize, [i128; 2])) {
        // Depth first, so that the touches do not all have credit at once. No ancestor of the first node has any.
        let mut indexes = Vec::new();
        while let Some(index) = indexes.pop().or_else(|| self.credits.keys().next().copied()) {
            let credit = self.credits.remove(&index).expect("the node has credit");
            match index.checked_sub(self.nodes.len() / 2) {
                Some(touch) => add_credit(touch, credit.map(|counter| counter.round() as i128)),
                None => {
                    let children = [2 * index, 2 * index + 1];
                    self.add_node_credit(&children, credit);
                    indexes.extend(children);
                }
            }
        }
    }

    /// Returns the weight of the node `index` where a touch at `timestamp` weighs 1.
    fn get_weight(&self, index: usize, timestamp: Timestamp) -> f64 {
        let node = &self.nodes[index];
        node.weight * ((node.latest_timestamp - timestamp) as f64 / self.half_life).exp2()
    }

    fn combine_nodes(&self, indexes: &[usize]) -> Node {
        let latest_timestamp =
            indexes.iter().map(|index| self.nodes[*index].latest_timestamp).max().unwrap_or_default();
        let weight = indexes.iter().map(|index| self.get_weight(*index, latest_timestamp)).sum();
        Node { latest_timestamp, weight }
    }

    fn add_node_credit(&mut self, indexes: &[usize], credit: [f64; 2]) {
        let total = self.combine_nodes(indexes);
        for &index in indexes {
            let share = self.get_weight(index, total.latest_timestamp) / total.weight;
            for (counter, increment) in self.credits.entry(index).or_default().iter_mut().zip(credit) {
                *counter += share * increment;
            }
        }
    }
}
