//! Estimates the relative speed of each node from the scans of recent queries.
//!
//! All nodes scan for the same queries, so comparing them within a query cancels its cost. A speed includes whatever
//! else delays a scan: other roles of the node, other processes, or denser data. It excludes reads from disk: moving
//! a share away from a cold node would make its neighbours cold.
//!
//! A node that stalls now and then has an ordinary speed, but a backlog that every query waits for. So a node that is late,
//! for whatever reason, also counts as slower until a few dozen queries after it has caught up.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use userseq_runtime::NodeId;

use super::protocol::ScanRecord;

/// Shorter scans measure mostly their fixed cost, which does not shrink with a share.
const MIN_MEDIAN_SECONDS: f64 = 0.008;
/// An estimate reflects about this much of the median node's recent scan time. Takeovers absorb faster changes.
const AVERAGING_SECONDS: f64 = 2.5;
/// A new estimate starts at the median, with the weight of this much scan time.
const PRIOR_SECONDS: f64 = 0.2;
/// One query has at most the weight of this much scan time.
const MAX_QUERY_SECONDS: f64 = 0.25;
/// A sample counts as if it were within this factor of the estimate, so that one stall moves little.
const MAX_SAMPLE_FACTOR: f64 = 2.5;
/// Shares follow an estimate only once it has changed by this factor, so that noise does not move cached data.
const HYSTERESIS_FACTOR: f64 = 1.06;
/// A scan is late if it takes this much longer than the median scan, and this many times as long.
const LATE_SECONDS: f64 = 0.3;
const LATE_FACTOR: f64 = 1.5;
/// Each late scan divides its node's speed by this factor, up to the second in all.
const PENALTY_FACTORS: (f64, f64) = (1.25, 6.0);
/// A small cluster cannot spare a node, so the limit is also 1 plus 1 for every this many nodes.
const NODES_PER_PENALTY_FACTOR: f64 = 4.0;
/// The part of a penalty's logarithm that remains after a scan that was not late.
const PENALTY_DECAY: f64 = 0.95;
const SPEED_LIMITS: (f64, f64) = (0.1, 10.0);

/// The speeds that the nodes showed in one query.
#[derive(Serialize, Deserialize)]
pub(super) struct SpeedSample {
    median_seconds: f64,
    /// The logarithm of each node's speed relative to the median.
    log_speeds: Vec<(NodeId, f32)>,
    late_nodes: BTreeSet<NodeId>,
}

impl SpeedSample {
    /// Returns `None` if the scans were too few or too short to tell.
    pub fn new(scans: &[ScanRecord], hedged_nodes: &[NodeId]) -> Option<Self> {
        let scans = Vec::from_iter(scans.iter().filter(|scan| !scan.share.has_heavy_user && scan.busy_seconds > 0.0));
        let get_log_speed = |scan: &ScanRecord| (scan.share.sum_widths() as f64 / scan.busy_seconds).ln();
        let median_seconds = find_median(scans.iter().map(|scan| scan.busy_seconds))?;
        let median = find_median(scans.iter().map(|scan| get_log_speed(scan)))?;
        let log_speeds = scans.iter().map(|scan| (scan.share.node_id, (get_log_speed(scan) - median) as f32)).collect();
        let median_elapsed = find_median(scans.iter().map(|scan| scan.elapsed_seconds))?;
        let max_elapsed = (median_elapsed + LATE_SECONDS).max(median_elapsed * LATE_FACTOR);
        let late_scans = scans.iter().filter(|scan| scan.elapsed_seconds > max_elapsed);
        let late_nodes = late_scans.map(|scan| scan.share.node_id).chain(hedged_nodes.iter().copied()).collect();
        (scans.len() > 1 && median_seconds >= MIN_MEDIAN_SECONDS).then_some(Self {
            median_seconds,
            log_speeds,
            late_nodes,
        })
    }
}

fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}

#[derive(Default)]
pub(super) struct SpeedTable {
    estimates: BTreeMap<NodeId, Estimate>,
    /// Grows whenever [`Self::get_speed`] changes for some node.
    pub version: u64,
}

#[derive(Default)]
struct Estimate {
    log_speed: f64,
    log_penalty: f64,
    published_log_speed: f64,
    sampled_seconds: f64,
}

impl SpeedTable {
    /// Returns the speed of `node_id` relative to the median node.
    pub fn get_speed(&self, node_id: NodeId) -> f64 {
        self.estimates.get(&node_id).map_or(1.0, |estimate| estimate.published_log_speed.exp())
    }

    pub fn add_sample(&mut self, sample: &SpeedSample) {
        let (weight, max_step) = (sample.median_seconds.min(MAX_QUERY_SECONDS), MAX_SAMPLE_FACTOR.ln());
        for &(node_id, log_speed) in &sample.log_speeds {
            let estimate = self.estimates.entry(node_id).or_default();
            estimate.sampled_seconds += weight;
            let step = (f64::from(log_speed) - estimate.log_speed).clamp(-max_step, max_step);
            estimate.log_speed += step * weight / AVERAGING_SECONDS.min(PRIOR_SECONDS + estimate.sampled_seconds);
            estimate.log_speed = estimate.log_speed.clamp(SPEED_LIMITS.0.ln(), SPEED_LIMITS.1.ln());
            if !sample.late_nodes.contains(&node_id) {
                estimate.log_penalty *= PENALTY_DECAY;
            }
        }
        let max_penalty = PENALTY_FACTORS.1.min(1.0 + sample.log_speeds.len() as f64 / NODES_PER_PENALTY_FACTOR);
        for &node_id in &sample.late_nodes {
            let Estimate { log_penalty, .. } = self.estimates.entry(node_id).or_default();
            *log_penalty = (*log_penalty + PENALTY_FACTORS.0.ln()).min(max_penalty.ln());
        }
        for estimate in self.estimates.values_mut() {
            let log_speed = (estimate.log_speed - estimate.log_penalty).max(SPEED_LIMITS.0.ln());
            if (log_speed - estimate.published_log_speed).abs() > HYSTERESIS_FACTOR.ln() {
                estimate.published_log_speed = log_speed;
                self.version += 1;
            }
        }
    }

    /// Forgets the nodes that fail `is_member`.
    pub fn retain_nodes(&mut self, is_member: impl Fn(NodeId) -> bool) {
        self.estimates.retain(|node_id, _| is_member(*node_id));
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::HashRange;

    use super::*;
    use crate::query::plan::Share;

    /// Returns the sample of a query in which three nodes scanned equal shares.
    fn create_sample(busy_seconds: [f64; 3]) -> Option<SpeedSample> {
        create_queued_sample(busy_seconds, 0.0)
    }

    /// The last node also waited for `last_queue_seconds`.
    fn create_queued_sample(busy_seconds: [f64; 3], last_queue_seconds: f64) -> Option<SpeedSample> {
        let create_record = |((range, number), busy_seconds): (_, f64)| {
            let queue_seconds = if number == 2 { last_queue_seconds } else { 0.0 };
            let share = Share { node_id: NodeId(number), ranges: vec![range], successor: None, has_heavy_user: false };
            ScanRecord { share, busy_seconds, elapsed_seconds: busy_seconds + queue_seconds }
        };
        SpeedSample::new(&Vec::from_iter(HashRange::FULL.split(3).zip(0..).zip(busy_seconds).map(create_record)), &[])
    }

    #[test]
    fn a_lasting_difference_is_learned_whatever_the_queries_cost() {
        let mut table = SpeedTable::default();
        for cost in [0.02, 0.12, 0.1].repeat(20) {
            table.add_sample(&create_sample([cost, 3.0 * cost, cost / 2.0]).unwrap());
        }
        for (number, expected_speed) in [(0, 1.0), (1, 1.0 / 3.0), (2, 2.0)] {
            assert!((table.get_speed(NodeId(number)) / expected_speed - 1.0).abs() < 0.1);
        }
    }

    #[test]
    fn noise_moves_no_share() {
        let mut table = SpeedTable::default();
        (0..50).for_each(|_| table.add_sample(&create_sample([0.1; 3]).unwrap()));
        for seconds in [0.08, 0.125].repeat(20) {
            table.add_sample(&create_sample([0.1, 0.1, seconds]).unwrap());
        }
        assert_eq!(table.version, 0);
    }

    #[test]
    fn a_node_with_a_backlog_gets_less_until_it_has_caught_up() {
        let mut table = SpeedTable::default();
        (0..5).for_each(|_| table.add_sample(&create_queued_sample([0.1; 3], 1.0).unwrap()));
        assert!((0.55..0.62).contains(&table.get_speed(NodeId(2))) && table.get_speed(NodeId(1)) == 1.0);
        (0..80).for_each(|_| table.add_sample(&create_sample([0.1; 3]).unwrap()));
        assert!(table.get_speed(NodeId(2)) > 0.9);
    }

    #[test]
    fn short_scans_are_no_sample() {
        assert!(create_sample([0.001, 0.002, 0.1]).is_none());
    }
}
