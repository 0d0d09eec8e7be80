//! Estimates the relative speed of each node from the scans of recent queries.
//!
//! All nodes scan for the same queries, so comparing them within a query cancels its cost. A speed includes whatever
//! else delays a scan: other roles of the node, other processes, denser data, or a cache that is too small for the share.
//! So a share that outgrows the cache shrinks until its reads from disk no longer make its node late.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use userseq_runtime::NodeId;

use super::protocol::ScanRecord;

/// Shorter scans measure mostly their fixed cost, which does not shrink with a share.
const MIN_MEDIAN_SECONDS: f64 = 0.008;
/// An estimate reflects about this much of the median node's recent scan time. Takeovers absorb faster changes.
const AVERAGING_SECONDS: f64 = 2.5;
/// Shares follow the mean of the estimates over this much scan time, since moving a tenth of a share costs its new node
/// about half a second of builds and reads, and background jobs slow a node for only a few seconds.
const TREND_SECONDS: f64 = 30.0;
/// That mean stays within this factor of the estimate, so that a large change moves shares at once.
const MAX_TREND_FACTOR: f64 = 1.5;
/// While a node has few samples, the mean covers this fraction of them.
const TREND_SAMPLE_FRACTION: f64 = 0.25;
/// A new estimate starts at the median, with the weight of this much scan time.
const PRIOR_SECONDS: f64 = 0.2;
/// One query has at most the weight of this much scan time.
const MAX_QUERY_SECONDS: f64 = 0.25;
/// A sample counts as if it were within this factor of the estimate, so that one stall moves little. A node
/// that was bypassed counts as this much slower.
const MAX_SAMPLE_FACTOR: f64 = 3.0;
/// Shares follow a mean only once it has changed by this factor, so that noise does not move cached data.
const HYSTERESIS_FACTOR: f64 = 1.06;
const SPEED_LIMITS: (f64, f64) = (0.1, 10.0);

/// The speeds that the nodes showed in one query.
#[derive(Serialize, Deserialize)]
pub(super) struct SpeedSample {
    median_seconds: f64,
    /// The logarithm of each node's speed relative to the median.
    log_speeds: Vec<(NodeId, f32)>,
}

impl SpeedSample {
    /// Returns `None` if the scans were too few or too short to tell.
    pub fn new(scans: &[ScanRecord], bypassed_nodes: &[NodeId]) -> Option<Self> {
        let scans = Vec::from_iter(scans.iter().filter(|scan| !scan.share.has_heavy_user && scan.busy_seconds > 0.0));
        let get_log_speed = |scan: &ScanRecord| (scan.share.sum_widths() as f64 / scan.busy_seconds).ln();
        let median_seconds = find_median(scans.iter().map(|scan| scan.busy_seconds))?;
        let median = find_median(scans.iter().map(|scan| get_log_speed(scan)))?;
        let log_speeds = scans.iter().map(|scan| (scan.share.node_id, (get_log_speed(scan) - median) as f32));
        let log_speeds = log_speeds.chain(bypassed_nodes.iter().map(|node_id| (*node_id, f32::NEG_INFINITY))).collect();
        (scans.len() > 1 && median_seconds >= MIN_MEDIAN_SECONDS).then_some(Self { median_seconds, log_speeds })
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
    mean_log_speed: f64,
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
            let rate = weight / AVERAGING_SECONDS.min(PRIOR_SECONDS + estimate.sampled_seconds);
            // Slow samples are averaged as times, since a mean of logarithms would hide rare stalls.
            estimate.log_speed += if step < 0.0 { -(rate * (-step).exp_m1()).ln_1p() } else { rate * step };
            estimate.log_speed = estimate.log_speed.clamp(SPEED_LIMITS.0.ln(), SPEED_LIMITS.1.ln());
            let mean_rate = weight / (TREND_SAMPLE_FRACTION * estimate.sampled_seconds).clamp(weight, TREND_SECONDS);
            let lag = (1.0 - mean_rate) * (estimate.mean_log_speed - estimate.log_speed);
            estimate.mean_log_speed = estimate.log_speed + lag.clamp(-MAX_TREND_FACTOR.ln(), MAX_TREND_FACTOR.ln());
            if (estimate.mean_log_speed - estimate.published_log_speed).abs() > HYSTERESIS_FACTOR.ln() {
                estimate.published_log_speed = estimate.mean_log_speed;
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
        create_bypassing_sample(&busy_seconds, &[])
    }

    fn create_bypassing_sample(busy_seconds: &[f64], bypassed_nodes: &[NodeId]) -> Option<SpeedSample> {
        let create_record = |((range, number), &busy_seconds): (_, &f64)| {
            let share = Share::new(NodeId(number), vec![range]);
            ScanRecord { share, busy_seconds }
        };
        let scans = Vec::from_iter(HashRange::FULL.split(3).zip(0..).zip(busy_seconds).map(create_record));
        SpeedSample::new(&scans, bypassed_nodes)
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
    fn a_short_slowdown_moves_shares_little_unless_it_is_large() {
        let measure_speed = |slowdown: f64, sample_count: usize| {
            let mut table = SpeedTable::default();
            (0..1200).for_each(|_| table.add_sample(&create_sample([0.1; 3]).unwrap()));
            (0..sample_count).for_each(|_| table.add_sample(&create_sample([0.1, 0.1, 0.1 * slowdown]).unwrap()));
            table.get_speed(NodeId(2))
        };
        assert_eq!(measure_speed(1.5, 50), 1.0);
        assert!(measure_speed(1.5, 1200) < 0.72 && measure_speed(3.0, 50) < 0.6);
    }

    #[test]
    fn a_node_that_is_bypassed_gets_less_until_it_answers_again() {
        let mut table = SpeedTable::default();
        (0..50).for_each(|_| table.add_sample(&create_sample([0.1; 3]).unwrap()));
        (0..40).for_each(|_| table.add_sample(&create_bypassing_sample(&[0.1; 2], &[NodeId(2)]).unwrap()));
        assert!(table.get_speed(NodeId(2)) < 0.16 && table.get_speed(NodeId(1)) == 1.0);
        (0..110).for_each(|_| table.add_sample(&create_sample([0.1; 3]).unwrap()));
        assert!(table.get_speed(NodeId(2)) > 0.6);
        (0..200).for_each(|_| table.add_sample(&create_sample([0.1; 3]).unwrap()));
        assert!(table.get_speed(NodeId(2)) > 0.9);
    }

    #[test]
    fn short_scans_are_no_sample() {
        assert!(create_sample([0.001, 0.002, 0.1]).is_none());
    }
}
