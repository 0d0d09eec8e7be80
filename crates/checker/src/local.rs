//! A whole run on one machine.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use userseq_testkit::cluster::LocalCluster;

use crate::injection::inject_fault;
use crate::{Fault, Report, Workload, WorkloadOptions};

/// Starts `node_count` nodes with the executable `binary`, and injects `faults` under load, each for at least
/// `fault_duration`. After a violation the cluster's directory is kept, with its log and the record.
pub fn check_local_cluster(
    binary: &Path,
    node_count: u16,
    faults: &[Fault],
    fault_duration: Duration,
    options: WorkloadOptions,
) -> Result<Report> {
    let mut cluster = LocalCluster::start(binary, node_count)?;
    let workload = Workload::start(&cluster.list_urls(), options)?;
    if let Err(error) =
        faults.iter().try_for_each(|fault| inject_fault(*fault, fault_duration, &mut cluster, &workload))
    {
        workload.session.report_violation(format!("{error:#}"));
    }
    let mut report = workload.finish(false);
    let log = cluster.read_log()?;
    report.violations.extend(log.lines().filter(|line| line.contains("panicked")).map(str::to_owned));
    if !report.violations.is_empty() {
        cluster.keep_directory();
        report.write_record(&cluster.directory().join("record.ndjson"))?;
        eprintln!("the logs, data and record are in {}", cluster.directory().display());
    }
    Ok(report)
}
