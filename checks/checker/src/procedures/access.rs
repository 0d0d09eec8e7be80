//! A token allows nothing beyond its role, its datasets and its lifetime, on any node, and nothing once revoked.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use userseq_client::{Client, ClientError, ClientOptions};
use userseq_model::{DeletionFilter, ErrorCode};
use userseq_testkit::cluster::{LocalCluster, POLL_INTERVAL, read_output};

use crate::Workload;
use crate::fault_targets::FaultTargets;
use crate::faults::{Action, define_fault};
use crate::injection::Injection;
use crate::reader::create_audit_query;
use crate::record::get_wall_time;
use crate::session::Session;

/// Its user is not in the record, so every later answer would be wrong if it were committed.
const ROW: &str = r#"{"user_id": "refused", "timestamp": "2025-01-01T00:00:00Z", "event_type": "click"}"#;

pub fn check_access(cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    check_limited_tokens(cluster, workload)?;
    check_revocation(cluster, workload)
}

/// Revokes a token, and restarts a zone with its disks from before.
fn check_revocation(cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let (session, name) = (&*workload.session, format!("revoked-{}", get_wall_time()));
    let token = cluster.create_token(&name, &["--role", "read"])?;
    let mut command = cluster.create_client_command(&session.list_urls(), session.options.token.as_deref());
    let injection =
        Injection::new(define_fault("check-access", Action::RestoreOldDisk, FaultTargets::Zone), cluster, workload)?;
    injection.copy_data_directories()?;
    read_output(command.args(["token", "revoke", &name]))?;
    workload.wait_for("every node has seen a later commit", session.wait_for_progress(&session.list_nodes()))?;
    injection.run(|_| workload.wait_for("every node refuses the revoked token", wait_until_refused(session, token)))
}

/// Queries each node until it refuses `token`. Any answer before that is an error.
async fn wait_until_refused(session: &Session, token: String) -> Result<()> {
    let options = ClientOptions { token: Some(token), retry_timeout: Duration::ZERO };
    for url in session.list_urls() {
        let client = Client::new(&[&url], &options)?;
        loop {
            match client.query(&session.datasets[0].name, &create_audit_query().to_string()).await {
                Ok(_) => bail!("{url} accepts a revoked token"),
                Err(error) if error.code() == Some(ErrorCode::Unauthorized) => break,
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }
    Ok(())
}

fn check_limited_tokens(cluster: &LocalCluster, workload: &Workload) -> Result<()> {
    use ErrorCode::{Forbidden, Unauthorized};
    // Each token with the expected errors of a query, a live batch and a deletion. Allowed writes are not sent.
    let cases = [
        (["--role", "admin", "--expires-in", "1s"], [Some(Unauthorized); 3]),
        (["--role", "admin", "--dataset", "other"], [Some(Forbidden); 3]),
        (["--role", "read", "--expires-in", "1h"], [None, Some(Forbidden), Some(Forbidden)]),
        (["--role", "write", "--expires-in", "1h"], [None, None, Some(Forbidden)]),
    ];
    let tokens =
        cases.iter().map(|(arguments, _)| cluster.create_token("limited", arguments)).collect::<Result<Vec<_>>>()?;
    std::thread::sleep(Duration::from_secs(2));
    let dataset = &workload.session.datasets[0].name;
    workload.wait_for("every node has refused the requests", async {
        for node in workload.session.list_nodes() {
            let connect = |token| Client::new(&[&node.url], &ClientOptions { token, retry_timeout: Duration::ZERO });
            for (token, (arguments, expected)) in tokens.iter().zip(cases) {
                let actual = send_requests(&connect(Some(token.clone()))?, dataset, expected[1].is_some()).await;
                ensure!(
                    actual == expected.map(|code| code.map(Some)),
                    "{} answers {arguments:?} with {actual:?}",
                    node.url
                );
            }
            let options = ClientOptions { token: None, retry_timeout: Duration::ZERO };
            let plain_client = Client::new(&[node.url.replace("https:", "http:")], &options)?;
            let actual = send_requests(&plain_client, dataset, true).await;
            ensure!(actual.iter().all(Option::is_some), "{} answers without TLS or token: {actual:?}", node.url);
        }
        Ok(())
    })
}

/// Returns the failures, each with its code, of a query, a live batch and a deletion.
async fn send_requests(client: &Client, dataset: &str, sends_batch: bool) -> [Option<Option<ErrorCode>>; 3] {
    let query = client.query(dataset, &create_audit_query().to_string()).await.err();
    let batch = match sends_batch {
        true => client.send_events(dataset, "application/x-ndjson", ROW.into(), None).await.err(),
        false => None,
    };
    let deletion = client.delete_events(dataset, &DeletionFilter::Before(get_wall_time())).await.err();
    [query, batch, deletion].map(|error| error.as_ref().map(ClientError::code))
}
