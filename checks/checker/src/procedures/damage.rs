//! Files that are damaged under a running node change no answer, fail no query, and are replaced.

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use userseq_client::Client;
use userseq_testkit::cluster::{LocalCluster, POLL_INTERVAL};

use crate::Workload;
use crate::fault_targets::FaultTargets;
use crate::faults::{Action, define_fault};
use crate::files::{damage_file_in_place, list_files};
use crate::injection::{Injection, ZONES};
use crate::reader::create_audit_query;
use crate::record::Operation;
use crate::session::{Node, Session};

/// The size above which a file is certain to have been damaged.
const MIN_FILE_BYTES: usize = 200;
/// What a node logs when it finds damage.
const REBUILD_MESSAGE: &str = "must be rebuilt";

pub fn check_damage(cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let session = &*workload.session;
    let member_urls = session.list_urls();
    let targets = cluster.nodes.iter().filter(|node| node.zone == ZONES[0] && member_urls.contains(&node.url));
    let nodes = targets.clone().map(|node| session.connect_node(&node.url)).collect::<Result<Vec<Node>>>()?;
    let directories: Vec<PathBuf> = targets.map(|node| node.data_dir.join("replicas")).collect();
    let rebuild_count = cluster.read_log()?.matches(REBUILD_MESSAGE).count();

    let injection =
        Injection::new(define_fault("damage-open-files", Action::None, FaultTargets::None), cluster, workload)?;
    let (file_count, duration) = injection.run(|_| {
        workload.wait_for("the events are in files", compact_datasets(session))?;
        workload.wait_for("the intact files are read", read_replicas(session, &nodes))?;
        // A node may delete a file between the listing and the damage.
        let paths = directories.iter().flat_map(|directory| list_files(directory));
        let mut files = Vec::from_iter(paths.filter_map(|path| Some((damage_file_in_place(&path).ok()?, path))));
        files.retain(|(bytes, _)| bytes.len() > MIN_FILE_BYTES);
        ensure!(!files.is_empty(), "{directories:?} have no files");
        let (file_count, damaged_at) = (files.len(), Instant::now());
        workload.wait_for("the damaged files are read", read_replicas(session, &nodes))?;
        workload.wait_for("the damaged files are merged", compact_datasets(session))?;
        workload.wait_for("the damaged files are replaced", async {
            while !files.is_empty() {
                files.retain(|(damaged_bytes, path)| fs::read(path).is_ok_and(|bytes| bytes == *damaged_bytes));
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Ok(())
        })?;
        Ok((file_count, damaged_at.elapsed()))
    })?;
    workload.wait_for("the repaired replicas are read", read_replicas(session, &nodes))?;
    let rebuild_count = cluster.read_log()?.matches(REBUILD_MESSAGE).count() - rebuild_count;
    session.record.lock().notes.push(format!(
        "damage-open-files: {file_count} damaged files were gone after {duration:.1?}, by {rebuild_count} rebuilds"
    ));
    Ok(())
}

/// Gives each dataset new events and merges them into its base.
async fn compact_datasets(session: &Session) -> Result<()> {
    for (dataset_index, dataset) in session.datasets.iter().enumerate() {
        session.commit_bulk_load(dataset_index).await?;
        let compact = |client: Client| async move { client.compact(&dataset.name).await };
        session.retry_request(Operation::Compaction, compact).await?;
    }
    Ok(())
}

/// Queries and exports every dataset through each of `nodes`. A failed query is judged with the record.
async fn read_replicas(session: &Session, nodes: &[Node]) -> Result<()> {
    let mut query = create_audit_query();
    query["cache"] = false.into();
    for dataset_index in 0..session.datasets.len() {
        for node in nodes {
            session.run_query(dataset_index, node, query.clone()).await?.ok();
            session.record_export_through(dataset_index, Some(node)).await?;
        }
    }
    Ok(())
}
