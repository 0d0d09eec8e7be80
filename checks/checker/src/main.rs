//! The command line of the checker. `checks/README.md` describes it.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, Subcommand};
use userseq_checker::{LocalOptions, Report, Workload, WorkloadOptions, check_local_cluster};

/// Checks the guarantees of userseq on real processes, under load and faults.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    target: Target,
    #[command(flatten)]
    options: WorkloadOptions,
    /// Writes every request, reply and fault to this file as lines of JSON.
    #[arg(long)]
    record: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Target {
    /// Starts a cluster on this machine and injects faults into it, one at a time.
    Local(LocalOptions),
    /// Runs against an existing cluster while something else injects faults. Every node must be up again at the end.
    Remote {
        /// The URL of every node.
        #[arg(long = "url", value_delimiter = ',', required = true)]
        urls: Vec<String>,
        /// How long to run.
        #[arg(long)]
        seconds: u64,
    },
}

fn main() -> Result<ExitCode> {
    let Arguments { target, options, record } = Arguments::parse();
    let report = match target {
        Target::Local(local_options) => check_local_cluster(&local_options, options)?,
        Target::Remote { urls, seconds } => {
            let workload = Workload::start(&urls, options)?;
            std::thread::sleep(Duration::from_secs(seconds));
            workload.finish(true)
        }
    };
    publish_report(&report, record.as_deref())
}

fn publish_report(report: &Report, record_path: Option<&Path>) -> Result<ExitCode> {
    println!("{report}");
    if let Some(path) = record_path {
        report.write_record(path)?;
    }
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
