//! A backup is exactly one snapshot despite writes and a failure, and restores into a cluster of any size.

use std::fs;

use anyhow::{Context, Result, anyhow};
use serde_json::Value as Json;
use userseq_client::{Client, ClientOptions};
use userseq_model::QueryResponse;
use userseq_testkit::cluster::{LocalCluster, WAIT_TIMEOUT, read_output, wait_until};
use userseq_testkit::history::Export;
use userseq_testkit::parse_query;

use crate::Workload;
use crate::audit::{decode_export, download_export};
use crate::fault_targets::FaultTargets;
use crate::faults::{Action, define_fault};
use crate::injection::Injection;
use crate::session::Session;

/// Small files make the backup last until after the failure.
const FILE_EVENT_COUNT: &str = "10";
const RESTORED_QUERY_COUNT: usize = 200;

pub fn check_backup(cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let session = &*workload.session;
    let (name, location) = (&session.datasets[0].name, tempfile::tempdir()?);
    workload.wait_for("the dataset has events", session.commit_bulk_load(0))?;
    let (binary, urls) = (cluster.binary().to_owned(), session.list_urls());
    let mut backup = cluster.create_client_command(&urls, session.options.token.as_deref());
    backup.args(["backup", name]).arg(location.path()).args(["--file-events", FILE_EVENT_COUNT]);

    let injection = Injection::new(define_fault("back-up", Action::Kill, FaultTargets::AnyNode), cluster, workload)?;
    let backup = std::thread::spawn(move || read_output(&mut backup));
    wait_until("the backup has begun", || Ok(backup.is_finished() || fs::read_dir(location.path())?.count() > 1))?;
    let output = injection.run(|_| backup.join().map_err(|_| anyhow!("the backup's thread panicked"))?)?;
    let snapshot = serde_json::from_str::<Json>(&output)?["snapshot"].as_u64().context("backup printed no snapshot")?;

    let target_node_count = if urls.len() == 4 { 1 } else { 4 };
    let target = LocalCluster::start(&binary, target_node_count)?;
    read_output(target.create_client_command(&target.list_urls(), None).args(["restore", name]).arg(location.path()))?;
    let client = Client::new(&target.list_urls(), &ClientOptions { token: None, retry_timeout: WAIT_TIMEOUT })?;
    let export = workload.wait_for("the restored dataset is read", read_restored_dataset(session, client, snapshot))?;
    let mut record = session.record.lock();
    record.histories[0].exports.push(export);
    record.notes.push(format!("back-up: {output} from {} nodes was restored into {target_node_count}", urls.len()));
    Ok(())
}

/// Reads the events and some answers of a dataset that was restored from `snapshot`.
async fn read_restored_dataset(session: &Session, client: Client, snapshot: u64) -> Result<Export> {
    let (dataset, random, mut answers) = (&session.datasets[0], &mut session.fork_random(), Vec::new());
    for _ in 0..RESTORED_QUERY_COUNT {
        let json = dataset.domain.generate_query(random).to_string();
        let query_type = parse_query(&json, &dataset.domain.schema)?.query_type();
        let response = QueryResponse::from_json(query_type, &client.query(&dataset.name, &json).await?)?;
        answers.push((json, response));
    }
    let (_, bytes) = download_export(client, &dataset.name, true).await?;
    Ok(Export {
        has_generated_ids: true,
        source: "a restored backup".to_owned(),
        snapshot,
        batches: decode_export(bytes, dataset)?,
        answers,
    })
}
