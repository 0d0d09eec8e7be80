//! A whole run on one machine.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use userseq_testkit::cluster::LocalCluster;

use crate::faults::{FAULTS, generate_faults};
use crate::injection::inject_fault;
use crate::procedures::{run_procedure, upgrade_cluster};
use crate::{Fault, Procedure, Report, Workload, WorkloadOptions, find_fault};

/// Long enough for an earlier release to leave flushed runs, a catalog checkpoint and a truncated log.
const EARLIER_RELEASE_DURATION: Duration = Duration::from_secs(100);

/// A cluster on this machine, and what is done to it.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct LocalOptions {
    /// The `userseq` executable.
    pub binary: PathBuf,
    /// The number of nodes at the start.
    #[arg(long = "nodes", default_value_t = 6)]
    pub node_count: u16,
    /// Gives the cluster a secret, so that all traffic uses TLS and clients need tokens.
    #[arg(long = "secure")]
    pub is_secure: bool,
    /// Makes the initial nodes divide their stores into time windows of about this many rows.
    #[arg(long = "window-rows", conflicts_with = "earlier_binary")]
    pub window_row_count: Option<usize>,
    /// Starts with this executable of an earlier release, and upgrades under load before anything else.
    #[arg(long = "upgrade-from")]
    pub earlier_binary: Option<PathBuf>,
    /// The procedures to run, in order, before the faults.
    #[arg(long, value_delimiter = ',')]
    pub procedures: Vec<Procedure>,
    /// How long the procedure `soak` lasts.
    #[arg(long, default_value_t = 1_200)]
    pub soak_seconds: u64,
    /// The faults in order; by default every kind once, or none if there are procedures.
    #[arg(long, value_delimiter = ',', value_parser = find_fault)]
    pub faults: Vec<Fault>,
    /// Draws this many faults at random instead.
    #[arg(long = "random-faults", conflicts_with = "faults")]
    pub random_fault_count: Option<usize>,
    /// The least time that each fault lasts.
    #[arg(long, default_value_t = 8)]
    pub fault_seconds: u64,
}

/// Starts a cluster, and runs procedures and faults under load. After a violation the cluster's directory is kept,
/// with its log and the record.
pub fn check_local_cluster(options: &LocalOptions, workload_options: WorkloadOptions) -> Result<Report> {
    let first_binary = options.earlier_binary.as_ref().unwrap_or(&options.binary);
    let (mut cluster, mut token) = (LocalCluster::start(first_binary, options.node_count)?, None);
    if let Some(row_count) = options.window_row_count {
        cluster.restart_with_option(&format!("--window-rows={row_count}"))?;
    }
    if options.is_secure {
        cluster.restart_with_secret()?;
        token = Some(cluster.create_token("checker", &["--role", "admin"])?);
    }
    let is_earlier_release = options.earlier_binary.is_some();
    let workload =
        Workload::start(&cluster.list_urls(), WorkloadOptions { token, is_earlier_release, ..workload_options })?;
    if let Err(error) = run_steps(options, &mut cluster, &workload) {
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

fn run_steps(options: &LocalOptions, cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    if options.earlier_binary.is_some() {
        std::thread::sleep(EARLIER_RELEASE_DURATION);
        upgrade_cluster(&options.binary, cluster, workload)?;
    }
    options.procedures.iter().try_for_each(|procedure| run_procedure(*procedure, options, cluster, workload))?;
    let faults = match options.random_fault_count {
        Some(fault_count) => generate_faults(workload.session.options.seed, fault_count),
        None if options.faults.is_empty() && options.procedures.is_empty() => FAULTS.to_vec(),
        None => options.faults.clone(),
    };
    let duration = Duration::from_secs(options.fault_seconds);
    faults.into_iter().try_for_each(|fault| inject_fault(fault, duration, cluster, workload))
}
