//! Loads from S3-compatible storage, and backups to it. The ignored tests need SeaweedFS's `weed` on the `PATH`.

use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStoreExt, RetryConfig};
use serde_json::json;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use userseq_testkit::cluster::{reserve_ports, wait_until};

use crate::shell::{Background, Shell, assert_contains, format_purchases};

const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";
const PORT_OPTIONS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];

/// A SeaweedFS server on loopback with the bucket `logs`.
struct ObjectServer {
    endpoint: String,
    builder: AmazonS3Builder,
    bucket: AmazonS3,
    runtime: Runtime,
    _process: Background,
    _directory: TempDir,
    _port_reservations: Vec<std::net::UdpSocket>,
}

impl ObjectServer {
    fn start() -> Self {
        let (directory, mut port_reservations) = (TempDir::new().unwrap(), Vec::new());
        let credentials = [json!({"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY})];
        let identity =
            json!({"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]});
        std::fs::write(directory.path().join("s3.json"), json!({"identities": [identity]}).to_string()).unwrap();
        let first_port = reserve_ports(PORT_OPTIONS.len() as u16, &mut port_reservations);
        let mut command = Command::new("weed");
        command.args(["server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]);
        command.args(["-s3.config=s3.json", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=100"]);
        command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        command.args(PORT_OPTIONS.iter().zip(first_port..).map(|(option, port)| format!("-{option}={port}")));
        let process = command.current_dir(&directory).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        let endpoint = format!("http://127.0.0.1:{first_port}");
        let builder = AmazonS3Builder::new().with_endpoint(&endpoint).with_allow_http(true).with_bucket_name("logs");
        let builder = builder.with_access_key_id(ACCESS_KEY).with_secret_access_key(SECRET_KEY);
        let server = Self {
            builder: builder.clone(),
            bucket: builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() }).build().unwrap(),
            endpoint,
            runtime: Runtime::new().unwrap(),
            _process: Background(process.expect("cannot run weed")),
            _directory: directory,
            _port_reservations: port_reservations,
        };
        // An administrator's first write creates the bucket.
        wait_until("the server accepts a write", || Ok(server.put_object("private/a.csv", "secret").is_ok())).unwrap();
        server
    }

    fn put_object(&self, key: &str, content: impl Into<Vec<u8>>) -> object_store::Result<()> {
        self.runtime.block_on(self.bucket.put(&key.into(), content.into().into())).map(drop)
    }
}

/// Starts nodes that may read `s3://logs/ads` at `endpoint`. The commands of the shell have no credentials.
pub fn start_cluster(endpoint: &str, node_count: u16) -> (Shell, Vec<Background>) {
    let mut shell = Shell::create_offline();
    shell.variables = list_variables(endpoint);
    let nodes = shell.start_nodes(node_count, "--allow-location s3://logs/ads");
    shell.variables.clear();
    (shell, nodes)
}

pub fn list_variables(endpoint: &str) -> Vec<(&'static str, String)> {
    let variables = [
        ("AWS_ENDPOINT", endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
    ];
    variables.map(|(name, value)| (name, value.to_owned())).into()
}

#[test]
fn a_location_that_is_not_allowed_is_never_requested() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (shell, _nodes) = start_cluster(&format!("http://{}", listener.local_addr().unwrap()), 1);
    for url in ["s3://logs", "s3://logs/private/a.csv", "s3://logs/ads2/a.csv", "s3://other/ads/a.csv"] {
        assert_contains(&shell.run_failing(&format!("load ads {url}")), &["--allow-location"]);
    }
    assert_contains(&shell.run_failing("load ads s3://logs/ads/../private/a.csv"), &["invalid location"]);
    assert_contains(&shell.run_failing("load ads s3://logs/ads a.csv"), &["cannot mix"]);
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn nodes_load_a_prefix_like_local_files_and_a_backup_restores() {
    let server = ObjectServer::start();
    let (mut shell, mut nodes) = start_cluster(&server.endpoint, 3);
    shell.run("generate events --events 1500000");
    for entry in std::fs::read_dir(shell.get_path("events")).unwrap().map(Result::unwrap) {
        let key = format!("ads/day=1/{}", entry.file_name().display());
        server.put_object(&key, std::fs::read(entry.path()).unwrap()).unwrap();
    }
    server.put_object("ads/_temporary/a.csv", "not events").unwrap();
    shell.run("load local events");
    drop(nodes.pop());

    let commit = shell.run_json("load ads s3://logs/ads/ --idempotency-key first");
    assert_eq!(commit["event_count"], 1_500_000);
    assert_eq!(shell.run_json("load ads s3://logs/ads --idempotency-key first"), commit);
    shell.variables = list_variables(&server.endpoint);
    shell.run("backup ads s3://logs/backups/full");
    assert_eq!(shell.run_json("backup ads s3://logs/backups/ads --previous s3://logs/backups/full/")["file_count"], 0);
    // A request for a key with an empty segment is signed twice.
    shell.run("export ads s3://logs/exports//ads");
    shell.run("restore restored s3://logs/backups/ads");
    let query = json!({"type": "count", "breakdown": ["event_type", "campaign"], "sum": "revenue"});
    let expected_rows = shell.query_rows("local", query.clone());
    assert_eq!(shell.query_rows("ads", query.clone()), expected_rows);
    assert_eq!(shell.query_rows("restored", query), expected_rows);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_large_object_is_uploaded_in_parts() {
    let server = ObjectServer::start();
    let bucket = userseq_s3::Bucket::open(server.builder.clone(), Duration::from_secs(60)).unwrap();
    let content = Bytes::from(Vec::from_iter(0..=250_u8).repeat(userseq_s3::UPLOAD_PART_BYTES / 250));
    let path = "backups/large".into();
    server.runtime.block_on(async {
        bucket.write_object(&path, content.clone()).await.unwrap();
        // The entity tag of a multipart upload ends in the number of its parts.
        assert_contains(&bucket.read_metadata(&path).await.unwrap().e_tag.unwrap(), &["-2"]);
        assert!(bucket.read_object(&path, None, None).await.unwrap().0 == content);
    });
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_load_of_objects_is_atomic_and_ordered_by_key() {
    let server = ObjectServer::start();
    let (shell, _nodes) = start_cluster(&server.endpoint, 1);
    let rename_column = |csv: String| csv.replace("revenue", "amount");
    server.put_object("ads/a.csv", rename_column(format_purchases(&[(1, "1.5")]))).unwrap();
    server.put_object("ads/b.csv", rename_column(format_purchases(&[(1, "100"), (2, "2")]))).unwrap();
    assert_contains(&shell.run_failing("load ads s3://logs/ads --rename amount=revenue"), &["nothing was committed"]);
    let command = "load ads s3://logs/ads --rename amount=revenue --on-conflict keep-first";
    shell.run(command);
    let query = json!({"type": "count", "sum": "revenue"});
    let expected_rows = shell.query_rows("ads", query.clone());
    assert_contains(&expected_rows.to_string(), &["\"events\":2", "3.5"]);

    server.put_object("ads/c.csv", rename_column(format_purchases(&[(3, "3")]))).unwrap();
    server.put_object("ads/d.csv", rename_column(format_purchases(&[(4, "4"), (5, "five")]))).unwrap();
    assert_contains(&shell.run_failing(command), &["s3://logs/ads/d.csv: row 3", "five"]);
    assert_contains(&shell.run_failing("load ads s3://logs/ads/missing.csv"), &["has no objects"]);
    assert_eq!(shell.query_rows("ads", query), expected_rows);
    assert_eq!(shell.run_json("load ads s3://logs/ads/c.csv --rename amount=revenue")["event_count"], 1);
}
