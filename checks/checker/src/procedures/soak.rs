//! A cluster whose number of events is steady uses steady resources.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use userseq_model::{DeletionFilter, MICROS_PER_DAY};
use userseq_testkit::cluster::{LocalCluster, LocalNode};

use crate::Workload;
use crate::files::list_files;
use crate::record::get_wall_time;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// How often every event is deleted.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// Later than any event of the workload.
const EXPIRY_CUTOFF_OFFSET: i64 = 3_650 * MICROS_PER_DAY;
/// The most growth from the second quarter of the run to the fourth. Growth in proportion to time would give 2.33.
const MAX_GROWTH_FACTOR: f64 = 1.3;

type MeasureNode = fn(&LocalNode) -> Result<f64>;

const RESOURCES: [(&str, MeasureNode); 4] = [
    ("MB on disk", |node| {
        let sizes = list_files(&node.data_dir).into_iter().filter_map(|path| Some(fs::metadata(path).ok()?.len()));
        Ok(sizes.sum::<u64>() as f64 / 1e6)
    }),
    ("files", |node| Ok(list_files(&node.data_dir).len() as f64)),
    ("MB of anonymous memory", |node| {
        let status = fs::read_to_string(format!("/proc/{}/status", node.get_pid()?))?;
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).context("RssAnon is not reported")?;
        Ok(line.trim_end_matches("kB").trim().parse::<f64>()? * 1_024.0 / 1e6)
    }),
    ("file descriptors", |node| Ok(fs::read_dir(format!("/proc/{}/fd", node.get_pid()?))?.count() as f64)),
];

pub fn check_soak(duration: Duration, cluster: &LocalCluster, workload: &Workload) -> Result<()> {
    let session = &*workload.session;
    let member_urls = session.list_urls();
    let members: Vec<&LocalNode> = cluster.nodes.iter().filter(|node| member_urls.contains(&node.url)).collect();
    // By resource and quarter of the run, the samples of the node that uses the most.
    let mut samples: [[Vec<f64>; 4]; RESOURCES.len()] = Default::default();
    let (started_at, mut next_expiry_at) = (Instant::now(), Instant::now());
    while let quarter @ 0..4 = (4.0 * started_at.elapsed().div_duration_f64(duration)) as usize {
        if Instant::now() >= next_expiry_at {
            next_expiry_at += EXPIRY_INTERVAL;
            for dataset_index in 0..session.datasets.len() {
                let filter = DeletionFilter::Before(get_wall_time() + EXPIRY_CUTOFF_OFFSET);
                workload.wait_for("the events are expired", session.delete_events(dataset_index, filter))?;
            }
        }
        for ((_, measure_node), quarters) in RESOURCES.iter().zip(&mut samples) {
            let usages = members.iter().map(|node| measure_node(node)).collect::<Result<Vec<f64>>>()?;
            quarters[quarter].push(usages.into_iter().fold(0.0, f64::max));
        }
        std::thread::sleep(SAMPLE_INTERVAL);
    }
    for ((name, _), quarters) in RESOURCES.iter().zip(samples) {
        let means = quarters.map(|samples| samples.iter().sum::<f64>() / samples.len() as f64);
        let note = format!("soak: the busiest node had a mean of {means:.1?} {name} in the four quarters");
        let record = &mut *session.record.lock();
        let is_flat = means[3] <= MAX_GROWTH_FACTOR * means[1];
        if is_flat { &mut record.notes } else { &mut record.violations }.push(note);
    }
    Ok(())
}
