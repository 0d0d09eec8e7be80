//! The origin check of a node without a secret, and TLS and tokens with one.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use reqwest::Method;
use userseq_client::wire::{DatasetDefinition, Token};
use userseq_client::{Client, ClientOptions};
use userseq_model::ErrorCode;
use userseq_server::security::{ClusterSecret, Principal, Role};
use userseq_server::{NodeConfig, Server};

use crate::harness::{
    DATASET, QUERY_PATH, Reply, TestCluster, create_client, create_config, create_csv, issue_token, wait_until,
};
use crate::queries::{BLOCKED_QUERY, wait_until_running};

const RPC_PATH: &str = "/userseq.Node/query.probe";

#[tokio::test(flavor = "multi_thread")]
async fn a_loopback_node_refuses_other_origins() {
    let cluster = TestCluster::start_single_node().await;
    let send = |path, (name, value): (&str, &str)| {
        Reply::receive(cluster.build_request(0, Method::POST, path).header(name, value).body(r#"{"type": "count"}"#))
    };
    let foreign_headers = [
        ("origin", "http://other.invalid"),
        ("origin", "http://127.0.0.1:1"),
        ("origin", "null"),
        ("sec-fetch-site", "cross-site"),
        ("sec-fetch-site", "same-site"),
        ("host", "rebound.invalid"),
        ("host", "localhost.invalid:80"),
    ];
    for header in foreign_headers {
        send(QUERY_PATH, header).await.expect_error(403, "forbidden", "");
        send(RPC_PATH, header).await.expect_error(403, "forbidden", "");
    }
    for header in [("origin", cluster.get_url(0).as_str()), ("host", "localhost:80"), ("sec-fetch-site", "none")] {
        let reply = send(QUERY_PATH, header).await;
        reply.expect_json();
        assert!(!reply.headers.contains_key("access-control-allow-origin"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_with_a_secret_replicate_and_answer_over_tls() {
    let cluster = TestCluster::start(3, true).await;
    assert_eq!(cluster.count_events(cluster.commit_csv(create_csv(0..50)).await.sequence).await, 50);
    let status = cluster.client.get_cluster().await.unwrap();
    assert!(status.nodes.len() == 3 && status.nodes.iter().all(|node| node.url.starts_with("https://")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_secret_requires_tls_and_a_valid_token() {
    let cluster = TestCluster::start(1, true).await;
    let secret = cluster.secret.as_ref().unwrap();
    let send = |token: &str| Reply::receive(cluster.build_request(0, Method::GET, "/v1/cluster").bearer_auth(token));
    let admin_token = issue_token(secret, Role::Admin, &[]);
    send(&admin_token).await.expect_json();

    cluster.send(Method::GET, "/v1/cluster", "").await.expect_error(401, "unauthorized", "Bearer");
    cluster.send(Method::GET, "/metrics", "").await.expect_error(401, "unauthorized", "Bearer");
    send(&admin_token[..40]).await.expect_error(401, "unauthorized", "not a complete");
    let expired = Principal { expires_at: Some(0), ..Principal::new("old", Role::Admin) };
    send(&secret.issue_token(&expired)).await.expect_error(401, "unauthorized", "expired");
    let claims = Token::parse(&admin_token).unwrap().claims;
    let edited = Token { claims, ..Token::parse(&issue_token(secret, Role::Read, &[])).unwrap() };
    send(&edited.to_string()).await.expect_error(401, "unauthorized", "not issued");
    let rpc_request = cluster.build_request(0, Method::POST, RPC_PATH).bearer_auth(&admin_token);
    Reply::receive(rpc_request).await.expect_error(401, "unauthorized", "secret");

    let plain_client = create_client(&cluster.servers[0], None);
    plain_client.check_readiness().await.unwrap();
    assert!(plain_client.get_cluster().await.unwrap_err().to_string().contains("requires https"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_refuses_a_node_without_its_secret() {
    let token = TestCluster::start_nodes(1, true).await.issue_admin_token();
    let options = ClientOptions { token, retry_timeout: Duration::ZERO };
    for has_secret in [true, false] {
        let cluster = TestCluster::start_nodes(1, has_secret).await;
        let error = Client::new(&[cluster.get_url(0)], &options).unwrap().check_health().await.unwrap_err();
        assert!(error.to_string().contains("TLS failed"), "{error:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_the_secret_cannot_join_and_says_why() {
    let cluster = TestCluster::start(1, true).await;
    let directory = tempfile::tempdir().unwrap();
    let other_secret_file = directory.path().join("secret");
    ClusterSecret::create_file(&other_secret_file).unwrap();
    for (name, secret_file) in [("none", None), ("other", Some(other_secret_file.as_path()))] {
        let join = vec![cluster.servers[0].address().to_owned()];
        let config = NodeConfig { join, ..create_config(&directory.path().join(name), secret_file) };
        let server = Server::start(config).await.unwrap();
        let options = ClientOptions { token: None, retry_timeout: Duration::ZERO };
        let client = Client::new(&[server.address()], &options).unwrap();
        let names_cause = async || client.check_readiness().await.unwrap_err().to_string().contains("--secret-file");
        wait_until("the node reports that it cannot join", names_cause).await;
    }
    assert_eq!(cluster.client.get_cluster().await.unwrap().nodes.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_route_requires_its_role_and_dataset() {
    let cluster = TestCluster::start(1, true).await;
    let secret = cluster.secret.as_ref().unwrap();
    let finished_part = r#"{"attempt": 1, "slice_count": 0, "event_count": 0}"#;
    let routes = [
        (Role::Read, Method::GET, "/v1/datasets/ads", ""),
        (Role::Read, Method::POST, QUERY_PATH, ""),
        (Role::Read, Method::GET, "/v1/datasets/ads/export?format=csv", ""),
        (Role::Read, Method::POST, "/v1/datasets/ads/export", r#"{"tiles": []}"#),
        (Role::Read, Method::GET, "/v1/datasets/ads/tiles?snapshot=0&part=0&part_count=1", ""),
        (Role::Read, Method::GET, "/v1/datasets/ads/offsets", ""),
        (Role::Read, Method::GET, "/v1/datasets/ads/tables", ""),
        (Role::Read, Method::GET, "/v1/datasets/ads/tables/crm/export", ""),
        (Role::Read, Method::PUT, "/v1/datasets/ads/tables/crm?key=user_id", ""),
        (Role::Write, Method::PUT, "/v1/datasets/ads/tables/crm?key=user_id&owner=ana", ""),
        (Role::Read, Method::PUT, "/v1/datasets/ads/audiences/all", ""),
        (Role::Write, Method::PUT, "/v1/datasets/ads/audiences/all?owner=ana", ""),
        (Role::Read, Method::DELETE, "/v1/datasets/ads/tables/crm", ""),
        (Role::Read, Method::GET, "/v1/datasets/ads/reports", ""),
        (Role::Read, Method::GET, "/v1/datasets/ads/views", ""),
        (
            Role::Write,
            Method::POST,
            "/v1/datasets/ads/views",
            r#"{"name": "v", "owner": "", "definition": "CREATE VIEW v AS SELECT * FROM ads", "datasets": ["ads"]}"#,
        ),
        (Role::Read, Method::PUT, "/v1/datasets/ads/reports/all", r#"{"query": {}}"#),
        (Role::Read, Method::GET, "/v1/datasets/ads/reports/all/result", ""),
        (Role::Read, Method::POST, "/v1/datasets/ads/reports/all/link", ""),
        (Role::Read, Method::DELETE, "/v1/datasets/ads/reports/all/link", ""),
        (Role::Read, Method::DELETE, "/v1/datasets/ads/reports/all", ""),
        (
            Role::Admin,
            Method::POST,
            "/v1/datasets/ads/loads",
            r#"{"replace": {"from": "2026-01-01", "to": "2026-01-02"}}"#,
        ),
        (Role::Write, Method::PUT, "/v1/datasets/ads", ""),
        (Role::Write, Method::POST, "/v1/datasets/ads/events", ""),
        (Role::Write, Method::POST, "/v1/datasets/ads/inference/statistics", ""),
        (Role::Write, Method::POST, "/v1/datasets/ads/inference/schema", "[]"),
        (Role::Write, Method::POST, "/v1/datasets/ads/loads", ""),
        (Role::Write, Method::PUT, "/v1/datasets/ads/loads/99/parts/0/attempts/1/slices/0", ""),
        (Role::Write, Method::PUT, "/v1/datasets/ads/loads/99/parts/0", finished_part),
        (Role::Write, Method::PUT, "/v1/datasets/ads/loads/99/parts/0/fingerprint", "1"),
        (Role::Write, Method::POST, "/v1/datasets/ads/loads/99/commit", ""),
        (Role::Write, Method::DELETE, "/v1/datasets/ads/loads/99", ""),
        (Role::Read, Method::GET, "/v1/datasets/ads/status", ""),
        (Role::Write, Method::GET, "/v1/datasets/ads/status?all_events=true", ""),
        (Role::Admin, Method::POST, "/v1/datasets/ads/compact", ""),
        (Role::Admin, Method::POST, "/v1/datasets/ads/renames", r#"{"from": "absent", "to": "other"}"#),
        (Role::Read, Method::GET, "/metrics", ""),
        (Role::Read, Method::GET, "/v1/cluster", ""),
        (Role::Read, Method::GET, "/v1/cluster/partitions", ""),
        (Role::Admin, Method::GET, "/v1/cluster/revocations", ""),
        (Role::Admin, Method::POST, "/v1/cluster/revocations", r#"{"name": "nobody"}"#),
        (Role::Admin, Method::POST, "/v1/cluster/init", ""),
        (Role::Admin, Method::POST, "/v1/cluster/remove-node", r#"{"node": "nobody"}"#),
        (Role::Admin, Method::POST, "/v1/cluster/override-quorum", ""),
        (Role::Admin, Method::POST, "/v1/cluster/abandon-data", r#"{"lost_nodes": ["unknown:1"]}"#),
    ];
    for (required_role, method, path, body) in routes {
        for role in [Role::Read, Role::Write, Role::Admin] {
            for datasets in [&[][..], &[DATASET], &["other"]] {
                let is_in_scope = datasets.iter().all(|name| path.starts_with(&format!("/v1/datasets/{name}")));
                let request = cluster.build_request(0, method.clone(), path).body(body);
                let reply = Reply::receive(request.bearer_auth(issue_token(secret, role, datasets))).await;
                let is_allowed = role >= required_role && is_in_scope;
                assert_eq!(reply.status != 403, is_allowed, "{role} on {datasets:?}: {method} {path}: {}", reply.text);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_report_belongs_to_its_owner_and_its_link_opens_nothing_else() {
    let cluster = TestCluster::start(1, true).await;
    let send = |name: &str, role, method, path: &str, body: &'static str| {
        let claims = Principal::new(name, role);
        let token = cluster.secret.as_ref().unwrap().issue_token(&claims);
        Reply::receive(cluster.build_request(0, method, path).bearer_auth(token).body(body))
    };
    let (path, link_path) = ("/v1/datasets/ads/reports/all", "/v1/datasets/ads/reports/all/link");
    let definition = r#"{"query": {"type": "count"}}"#;
    let create_link = async || {
        send("ana", Role::Read, Method::POST, link_path, "").await.expect_json()["path"].as_str().unwrap().to_owned()
    };
    assert_eq!(send("ana", Role::Read, Method::PUT, path, definition).await.expect_json()["owner"], "ana");
    send("ben", Role::Read, Method::PUT, "/v1/datasets/ads/reports/other", definition).await.expect_json();
    for (method, path) in
        [(Method::PUT, path), (Method::DELETE, path), (Method::POST, link_path), (Method::DELETE, link_path)]
    {
        send("ben", Role::Write, method, path, definition).await.expect_error(403, "forbidden", "belongs to");
    }
    assert_eq!(send("root", Role::Admin, Method::PUT, path, definition).await.expect_json()["owner"], "ana");

    let (replaced_link, link) = (create_link().await, create_link().await);
    let reply = cluster.send(Method::GET, &link, "").await;
    assert!(reply.status == 200 && reply.text.starts_with("events,users,snapshot\n0,0,"), "{}", reply.text);
    for path in [replaced_link, link.replace("/all/", "/other/"), link.replace("/ads/", "/absent/")] {
        cluster.send(Method::GET, &path, "").await.expect_error(401, "unauthorized", "wrong, revoked or expired");
    }
    for (method, path) in
        [(Method::POST, &link), (Method::DELETE, &link), (Method::GET, &link.replace("/link", "/result"))]
    {
        cluster.send(method, path, "").await.expect_error(401, "unauthorized", "Bearer");
    }
    send("root", Role::Admin, Method::POST, "/v1/cluster/revocations", r#"{"name": "ana"}"#).await.expect_json();
    cluster.send(Method::GET, &link, "").await.expect_error(401, "unauthorized", "wrong, revoked or expired");
}

#[tokio::test(flavor = "multi_thread")]
async fn listings_show_only_what_the_token_covers() {
    let cluster = TestCluster::start(1, true).await;
    let connect = |role, datasets| {
        create_client(&cluster.servers[0], Some(issue_token(cluster.secret.as_ref().unwrap(), role, datasets)))
    };
    cluster.client.put_dataset("other", &DatasetDefinition::default()).await.unwrap();
    let (reader, writer) = (connect(Role::Read, &[DATASET]), connect(Role::Write, &[]));
    assert_eq!(reader.list_datasets().await.unwrap().len(), 1);

    let cancel_query = async {
        wait_until_running(&cluster, 1).await;
        let id = reader.list_queries().await.unwrap().remove(0).id;
        assert_eq!(writer.list_queries().await.unwrap(), []);
        assert_eq!(writer.cancel_query(&id).await.unwrap_err().code(), Some(ErrorCode::NotFound));
        reader.cancel_query(&id).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(reader.query(DATASET, BLOCKED_QUERY), cancel_query);
    assert_eq!(outcome.unwrap_err().code(), Some(ErrorCode::Cancelled));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dataset_token_can_poll_the_snapshot() {
    let cluster = TestCluster::start(1, true).await;
    let token = issue_token(cluster.secret.as_ref().unwrap(), Role::Read, &[DATASET]);
    create_client(&cluster.servers[0], Some(token)).get_snapshot().await.unwrap();
    cluster.send(Method::GET, "/v1/cluster/snapshot", "").await.expect_error(401, "unauthorized", "Bearer");
}

#[test]
fn a_secret_file_is_private_never_replaced_and_long_enough() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("secret");
    ClusterSecret::create_file(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(ClusterSecret::create_file(&path).is_err());

    std::fs::write(&path, "password\n").unwrap();
    let message = ClusterSecret::read_file(&path).err().unwrap().to_string();
    assert!(message.contains("8 bytes") && !message.contains("password"));
}

/// Tokens must stay valid across releases. The signature was computed with Python's `hmac`.
#[test]
fn the_token_key_derivation_is_stable() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "0123456789abcdef0123456789abcdef\r\n").unwrap();
    let token = issue_token(&ClusterSecret::read_file(file.path()).unwrap(), Role::Read, &[]);
    assert_eq!(token.split('.').nth(2), Some("CDWtS6skB08b9rwSFp_lw7OKxOpeHIgZn2NQDQWJ9dM"));
}

/// HTTP/2 clients close a connection after 100 empty frames, and Parquet has no output until a row group ends.
#[tokio::test(flavor = "multi_thread")]
async fn many_exports_share_one_tls_connection() {
    let cluster = TestCluster::start(1, true).await;
    let commit = cluster.commit_csv(create_csv(0..200_000)).await;
    assert_eq!(cluster.count_events(commit.sequence).await, 200_000);
    for _ in 0..60 {
        let (mut export, mut file) = (cluster.client.export(DATASET, None).await.unwrap(), Vec::new());
        while let Some(chunk) = export.read_chunk().await.unwrap() {
            file.extend(chunk);
        }
        assert!(file.ends_with(b"PAR1"));
    }
}
