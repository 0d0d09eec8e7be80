//! What an operator does to a running cluster. A procedure runs under the workload, and may inject several faults.

mod access;
mod backup;
mod damage;
mod membership;
mod overload;
mod purge;
mod soak;

use std::time::Duration;

use anyhow::Result;
use userseq_testkit::cluster::LocalCluster;

pub use self::membership::upgrade_cluster;
use crate::{LocalOptions, Workload};

/// A sequence of operations and the checks of what is promised about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Procedure {
    /// Sends requests with tokens that do not allow them. Needs `--secure`.
    CheckAccess,
    /// Erases, expires and drops events while a zone is down, then brings back old disks.
    Purge,
    /// Backs up a dataset while a node dies, and restores it into a cluster of another size.
    BackUp,
    /// Restarts one zone after the other.
    RestartZones,
    /// Adds nodes up to 3 and then up to 30, and removes them again.
    GrowAndShrink,
    /// Damages the replicas of a running zone after queries have read them.
    DamageOpenFiles,
    /// Sends more live events than the cluster can take.
    OverloadFeed,
    /// Holds the number of events steady for `--soak-seconds`, and requires the same of disk and memory.
    Soak,
}

pub fn run_procedure(
    procedure: Procedure,
    options: &LocalOptions,
    cluster: &mut LocalCluster,
    workload: &Workload,
) -> Result<()> {
    eprintln!("running {procedure:?}");
    let outcome = match procedure {
        Procedure::CheckAccess => access::check_access(cluster, workload),
        Procedure::Purge => purge::check_purge(cluster, workload),
        Procedure::BackUp => backup::check_backup(cluster, workload),
        Procedure::RestartZones => membership::restart_zones(cluster, workload),
        Procedure::GrowAndShrink => membership::grow_and_shrink(cluster, workload),
        Procedure::DamageOpenFiles => damage::check_damage(cluster, workload),
        Procedure::OverloadFeed => overload::check_overload(cluster, workload),
        Procedure::Soak => soak::check_soak(Duration::from_secs(options.soak_seconds), cluster, workload),
    };
    outcome.map_err(|error| error.context(format!("procedure {procedure:?}")))
}
