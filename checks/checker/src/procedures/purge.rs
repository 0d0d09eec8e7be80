//! Erased, expired and dropped events leave every file, and an old disk does not bring them back.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use userseq_client::wire::DatasetDefinition;
use userseq_formats::{Format, WriteOptions, encode_batches};
use userseq_model::query::QueryType;
use userseq_model::{DeletionFilter, Event, EventBatch, MICROS_PER_DAY, OwnedId, QueryResponse, Timestamp};
use userseq_testkit::cluster::LocalCluster;

use crate::Workload;
use crate::fault_targets::FaultTargets;
use crate::faults::{Action, define_fault};
use crate::files::list_files;
use crate::injection::Injection;
use crate::record::get_wall_time;
use crate::session::Session;

/// Each is the user id, the event id and a property value of the event that one kind of deletion removes.
const ERASED: &str = "marker-of-erasure";
const EXPIRED: &str = "marker-of-expiry";
const DROPPED: &str = "marker-of-drop";
/// Well above the snapshot retention and two flush intervals.
const PURGE_TIMEOUT: Duration = Duration::from_secs(360);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub fn check_purge(cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let session = &*workload.session;
    workload.wait_for("the markers are stored", store_markers(session))?;
    let stored_markers: BTreeSet<&str> = find_markers(cluster, session).into_iter().map(|(marker, _)| marker).collect();
    ensure!(stored_markers.len() == 3, "a search of the files finds only {stored_markers:?} before the deletions");

    let injection = Injection::new(define_fault("purge", Action::Kill, FaultTargets::FirstZone), cluster, workload)?;
    injection.copy_data_directories()?;
    let sequence = injection.run(|_| workload.wait_for("the markers are deleted", delete_markers(session)))?;
    let first_duration = wait_until_purged(cluster, workload, sequence)?;

    let fault = define_fault("purge", Action::RestoreOldDisk, FaultTargets::FirstZone);
    Injection::new(fault, cluster, workload)?
        .run(|_| workload.wait_for("the nodes with old disks answer", check_deleted_everywhere(session, sequence)))?;
    let second_duration = wait_until_purged(cluster, workload, sequence)?;
    let note =
        format!("purge: complete {first_duration:.0?} after the outage, and {second_duration:.0?} after old disks");
    session.record.lock().notes.push(note);
    Ok(())
}

fn get_dataset_name(session: &Session, suffix: &str) -> String {
    format!("{}_{suffix}", session.datasets[0].name)
}

fn create_event(marker: &str, timestamp: Timestamp) -> Event {
    Event {
        user_id: OwnedId::parse(marker),
        timestamp,
        event_type: "click".to_owned(),
        event_id: OwnedId::parse(marker),
        properties: [("page".to_owned(), marker.into())].into(),
    }
}

/// Puts the event to erase in a dataset of the workload, and those to expire and to drop in datasets of their own.
async fn store_markers(session: &Session) -> Result<()> {
    let (client, schema, now) =
        (session.connect_retrying_client()?, &session.datasets[0].domain.schema, get_wall_time());
    session.write_live_rows(0, &[create_event(ERASED, now)]).await?;
    client.compact(&session.datasets[0].name).await?;
    for (suffix, marker) in [("expiring", EXPIRED), ("dropped", DROPPED)] {
        let name = get_dataset_name(session, suffix);
        let rows = [create_event(marker, now - 2 * MICROS_PER_DAY), create_event("recent", now)];
        let body =
            encode_batches(&[EventBatch::from_events(schema, &rows)], Format::Ndjson, schema, WriteOptions::default())?;
        client.put_dataset(&name, &DatasetDefinition::from_schema(schema)).await?;
        client.send_events(&name, Format::Ndjson.content_type(), body.into(), Some(marker)).await?;
        client.compact(&name).await?;
    }
    Ok(())
}

/// Deletes the markers while some member is down. Returns a sequence from which all are deleted.
async fn delete_markers(session: &Session) -> Result<u64> {
    let (client, expiring_name) = (session.connect_retrying_client()?, get_dataset_name(session, "expiring"));
    client.set_time_to_live(&expiring_name, Some("1d")).await?;
    while count_events(&client, &expiring_name).await?.stats.event_count != 1 {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    session.delete_events(0, DeletionFilter::Users([ERASED.to_owned()].into())).await?;
    let sequence = client.drop_dataset(&get_dataset_name(session, "dropped")).await?.sequence;
    ensure!(!client.get_purge_status(sequence).await?.is_complete, "the purge is confirmed while a member is down");
    Ok(sequence)
}

async fn count_events(client: &userseq_client::Client, dataset: &str) -> Result<QueryResponse> {
    Ok(QueryResponse::from_json(QueryType::Count, &client.query(dataset, r#"{"type": "count"}"#).await?)?)
}

/// Checks the first answers of every node about the expired and the dropped event. The record covers the erased one.
async fn check_deleted_everywhere(session: &Session, sequence: u64) -> Result<()> {
    for node in session.list_nodes() {
        loop {
            let dropped = count_events(&node.client, &get_dataset_name(session, "dropped")).await;
            ensure!(dropped.is_err(), "{} answers for a dropped dataset: {dropped:?}", node.url);
            if let Ok(response) = count_events(&node.client, &get_dataset_name(session, "expiring")).await {
                let is_current = response.snapshot >= sequence && response.stats.event_count == 1;
                ensure!(is_current, "{} answers {response:?} after the expiry up to sequence {sequence}", node.url);
                break;
            }
            tokio::time::sleep(userseq_testkit::cluster::POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Waits until the cluster confirms the purge of `sequence`, and requires that no file has a marker by then.
fn wait_until_purged(cluster: &LocalCluster, workload: &Workload, sequence: u64) -> Result<Duration> {
    let (client, started_at) = (workload.session.connect_retrying_client()?, Instant::now());
    loop {
        let status =
            workload.wait_for("the purge status is known", async { Ok(client.get_purge_status(sequence).await?) })?;
        if status.is_complete {
            let markers = find_markers(cluster, &workload.session);
            ensure!(markers.is_empty(), "the purge is confirmed, but files still have deleted bytes: {markers:?}");
            return Ok(started_at.elapsed());
        }
        ensure!(started_at.elapsed() < PURGE_TIMEOUT, "the purge is not complete after {PURGE_TIMEOUT:?}: {status:?}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Searches the data directories of the members and every log.
fn find_markers(cluster: &LocalCluster, session: &Session) -> Vec<(&'static str, PathBuf)> {
    let member_urls = session.list_urls();
    let members = cluster.nodes.iter().filter(|node| member_urls.contains(&node.url));
    let mut paths: Vec<PathBuf> = members.flat_map(|node| list_files(&node.data_dir)).collect();
    paths.extend(list_files(cluster.directory()).into_iter().filter(|path| path.parent() == Some(cluster.directory())));
    let search_file = |path: PathBuf| {
        // A running node may delete a file at any time.
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let markers = [ERASED, EXPIRED, DROPPED].into_iter().filter(move |marker| text.contains(marker));
        markers.map(move |marker| (marker, path.clone()))
    };
    paths.into_iter().flat_map(search_file).collect()
}
