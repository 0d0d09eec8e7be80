//! Estimates the relative speed and the backlog of each node from the scans of recent queries.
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
/// An estimate reflects about this much of the node's own recent scan time. So that of a node which has fallen behind,
/// and scans all the time, changes fastest.
const AVERAGING_SECONDS: f64 = 1.0;
/// Shares follow the mean of the estimates over this much scan time, since noise should move no cached users.
const TREND_SECONDS: f64 = 20.0;
/// While a node has few samples, the mean covers this fraction of them.
const TREND_SAMPLE_FRACTION: f64 = 0.25;
/// The mean stays within this factor of the estimate, so that a real change moves shares at once.
const MAX_TREND_FACTOR: f64 = 1.4;
/// After such a change, a node counts as having at most this many seconds of samples, so that the mean soon closes the rest.
const SECONDS_AFTER_CHANGE: f64 = 6.0;
/// One query has at most the weight of this much scan time, so that one stall moves little.
const MAX_QUERY_SECONDS: f64 = 0.2;
const SPEED_LIMITS: (f64, f64) = (0.1, 10.0);
/// The weight of the newest query in a node's backlog.
const BACKLOG_WEIGHT: f64 = 0.3;
/// A node gets as much less as removes its backlog in this time, plus a multiple of its wait. The sum exceeds the delay
/// with which samples arrive, or shares would oscillate.
const DRAIN_SECONDS: f64 = 3.0;
const DRAIN_WAIT_FACTOR: f64 = 2.0;
const BACKLOG_FACTOR_LIMITS: (f64, f64) = (0.5, 1.1);

/// What the nodes showed in one query.
#[derive(Serialize, Deserialize)]
pub(super) struct SpeedSample {
    observations: Vec<Observation>,
}

#[derive(Serialize, Deserialize)]
struct Observation {
    node_id: NodeId,
    /// Relative to the median.
    speed: f32,
    /// The weight of the observation. It is at least the median, or a node with a small share would hardly regain speed.
    busy_seconds: f32,
    /// How much longer than the median the scan waited, as a fraction of the time in which that should end.
    backlog: Option<f32>,
}

impl SpeedSample {
    /// Returns `None` if the scans were too few or too short to tell. A node whose share others have scanned has done nothing in the
    /// median time.
    pub fn new(scans: &[ScanRecord], bypassed_nodes: &[NodeId]) -> Option<Self> {
        let scans = Vec::from_iter(scans.iter().filter(|scan| !scan.share.has_heavy_user && scan.busy_seconds > 0.0));
        let get_speed = |scan: &ScanRecord| scan.share.sum_widths() as f64 / scan.busy_seconds;
        let median_seconds = find_median(scans.iter().map(|scan| scan.busy_seconds))?;
        let median_speed = find_median(scans.iter().map(|scan| get_speed(scan)))?;
        let median_wait = find_median(scans.iter().map(|scan| scan.wait_seconds))?;
        let observations = scans.iter().map(|scan| Observation {
            node_id: scan.share.node_id,
            speed: (get_speed(scan) / median_speed) as f32,
            busy_seconds: scan.busy_seconds.max(median_seconds) as f32,
            backlog: Some(
                ((scan.wait_seconds - median_wait)
                    / (DRAIN_SECONDS + DRAIN_WAIT_FACTOR * scan.wait_seconds.max(median_wait))) as f32,
            ),
        });
        let observe_bypass =
            |&node_id: &NodeId| Observation { node_id, speed: 0.0, busy_seconds: median_seconds as f32, backlog: None };
        let observations = observations.chain(bypassed_nodes.iter().map(observe_bypass)).collect();
        (scans.len() > 1 && median_seconds >= MIN_MEDIAN_SECONDS).then_some(Self { observations })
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
}

struct Estimate {
    speed: f64,
    mean_speed: f64,
    sampled_seconds: f64,
    backlog: f64,
}

impl SpeedTable {
    /// Returns the speed of `node_id` relative to the median node, less what it needs to catch up.
    pub fn get_speed(&self, node_id: NodeId) -> f64 {
        self.estimates.get(&node_id).map_or(1.0, |estimate| estimate.mean_speed * (1.0 - estimate.backlog))
    }

    pub fn add_sample(&mut self, sample: &SpeedSample) {
        for &Observation { node_id, speed, busy_seconds, backlog } in &sample.observations {
            let initial = Estimate { speed: 1.0, mean_speed: 1.0, sampled_seconds: 0.0, backlog: 0.0 };
            let estimate = self.estimates.entry(node_id).or_insert(initial);
            let weight = f64::from(busy_seconds).min(MAX_QUERY_SECONDS);
            estimate.sampled_seconds += weight;
            estimate.speed += weight / AVERAGING_SECONDS * (f64::from(speed).min(SPEED_LIMITS.1) - estimate.speed);
            estimate.speed = estimate.speed.max(SPEED_LIMITS.0);
            let mean_rate = weight / (TREND_SAMPLE_FRACTION * estimate.sampled_seconds).clamp(weight, TREND_SECONDS);
            let mean_speed = estimate.mean_speed + mean_rate * (estimate.speed - estimate.mean_speed);
            estimate.mean_speed =
                mean_speed.clamp(estimate.speed / MAX_TREND_FACTOR, estimate.speed * MAX_TREND_FACTOR);
            if estimate.mean_speed != mean_speed {
                estimate.sampled_seconds = estimate.sampled_seconds.min(SECONDS_AFTER_CHANGE);
            }
            if let Some(backlog) = backlog {
                let backlog = f64::from(backlog).clamp(1.0 - BACKLOG_FACTOR_LIMITS.1, 1.0 - BACKLOG_FACTOR_LIMITS.0);
                estimate.backlog += BACKLOG_WEIGHT * (backlog - estimate.backlog);
            }
        }
    }

    /// Forgets the nodes that fail `is_retained`.
    pub fn retain_nodes(&mut self, is_retained: impl Fn(NodeId) -> bool) {
        self.estimates.retain(|node_id, _| is_retained(*node_id));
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
            ScanRecord { share, busy_seconds, wait_seconds: 0.0, warm_ranges: None }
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

    fn create_steady_table() -> SpeedTable {
        let mut table = SpeedTable::default();
        (0..1200).for_each(|_| table.add_sample(&create_sample([0.1; 3]).unwrap()));
        table
    }

    #[test]
    fn noise_changes_no_speed_by_enough_to_move_a_share() {
        let mut table = create_steady_table();
        for seconds in [0.07, 0.13].repeat(20) {
            table.add_sample(&create_sample([0.1, 0.1, seconds]).unwrap());
            assert!((table.get_speed(NodeId(2)) - 1.0).abs() < 0.01);
        }
    }

    #[test]
    fn a_large_slowdown_shows_within_two_seconds_and_a_small_one_slowly() {
        let measure_speed = |slowdown: f64, sample_count: usize| {
            let mut table = create_steady_table();
            (0..sample_count).for_each(|_| table.add_sample(&create_sample([0.1, 0.1, 0.1 * slowdown]).unwrap()));
            table.get_speed(NodeId(2))
        };
        assert!(measure_speed(1.15, 20) > 0.98 && measure_speed(1.15, 1200) < 0.88);
        assert!(measure_speed(2.5, 8) < 0.71 && measure_speed(2.5, 25) < 0.48);
    }

    #[test]
    fn a_node_gets_less_while_it_has_a_backlog() {
        let mut table = create_steady_table();
        let mut measure_speed = |wait_seconds| {
            let create_record = |(number, wait_seconds)| ScanRecord {
                share: Share::new(NodeId(number), vec![HashRange::FULL]),
                busy_seconds: 0.1,
                wait_seconds,
                warm_ranges: None,
            };
            let scans = [(0, 0.0), (1, 0.0), (2, wait_seconds)].map(create_record);
            (0..20).for_each(|_| table.add_sample(&SpeedSample::new(&scans, &[]).unwrap()));
            (table.get_speed(NodeId(2)) * 100.0).round()
        };
        assert_eq!([0.6, 60.0, 0.0].map(&mut measure_speed), [86.0, 51.0, 100.0]);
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
    fn a_node_with_a_small_share_regains_its_speed_as_fast_as_any() {
        let mut table = create_steady_table();
        (0..40).for_each(|_| table.add_sample(&create_bypassing_sample(&[0.1; 2], &[NodeId(2)]).unwrap()));
        let create_record = |(number, width): (u64, u64)| ScanRecord {
            share: Share::new(NodeId(number), vec![HashRange::new(1, width)]),
            busy_seconds: width as f64 / 1000.0,
            wait_seconds: 0.0,
            warm_ranges: None,
        };
        let scans = [(0, 100), (1, 100), (2, 10)].map(create_record);
        (0..20).for_each(|_| table.add_sample(&SpeedSample::new(&scans, &[]).unwrap()));
        assert!(table.get_speed(NodeId(2)) > 0.6);
    }

    #[test]
    fn short_scans_are_no_sample() {
        assert!(create_sample([0.001, 0.002, 0.1]).is_none());
    }
}
