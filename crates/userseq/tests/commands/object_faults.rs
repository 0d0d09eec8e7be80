//! Loads and backups against a loopback mock for S3 that refuses, throttles and stalls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde_json::json;
use tokio::runtime::Runtime;

use crate::objects::{list_variables, start_cluster};
use crate::shell::{assert_contains, format_purchases};

enum Fault {
    Status(StatusCode),
    Delay(Duration),
    Response(Response),
    /// Sends half of the requested bytes, and closes the connection after the duration.
    CutBody(Duration),
}

/// Chooses the fault of a request from its method and key.
type FaultPlan = Box<dyn FnMut(&Method, &str) -> Option<Fault> + Send>;

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, Bytes>,
    fault_plan: Option<FaultPlan>,
    /// The key and the `x-amz-date` of each request.
    signing_times: BTreeSet<(String, HeaderValue)>,
}

/// Serves the bucket `logs`. A range request gets the rest of the object, so objects to load must be small.
struct FaultyServer {
    endpoint: String,
    bucket: Arc<Mutex<Bucket>>,
    _runtime: Runtime,
}

impl FaultyServer {
    fn start(keys: &[&str]) -> Self {
        let objects = keys.iter().zip(1..).map(|(key, id)| (key.to_string(), format_purchases(&[(id, "1")]).into()));
        let (runtime, bucket) =
            (Runtime::new().unwrap(), Arc::new(Mutex::new(Bucket { objects: objects.collect(), ..Bucket::default() })));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let router =
            Router::new().fallback(handle_request).layer(DefaultBodyLimit::disable()).with_state(bucket.clone());
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { endpoint, bucket, _runtime: runtime }
    }

    fn plan_faults(&self, plan: impl FnMut(&Method, &str) -> Option<Fault> + Send + 'static) {
        self.bucket.lock().fault_plan = Some(Box::new(plan));
    }
}

async fn handle_request(
    State(bucket): State<Arc<Mutex<Bucket>>>,
    Query(parameters): Query<BTreeMap<String, String>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let path = uri.path().replace("%3D", "=");
    let key = path.strip_prefix("/logs/").unwrap_or_default();
    let fault = bucket.lock().fault_plan.as_mut().and_then(|plan| plan(&method, key));
    bucket.lock().signing_times.insert((key.to_owned(), headers["x-amz-date"].clone()));
    let mut cut_delay = None;
    match fault {
        Some(Fault::Response(response)) => return response,
        Some(Fault::CutBody(delay)) => cut_delay = Some(delay),
        Some(Fault::Status(status)) => return status.into_response(),
        Some(Fault::Delay(delay)) => tokio::time::sleep(delay).await,
        None => {}
    }
    let objects = &mut bucket.lock().objects;
    match (method, objects.get(key).cloned()) {
        (Method::GET, _) if key.is_empty() => format_listing(objects, &parameters["prefix"]).into_response(),
        (Method::PUT, _) => {
            objects.insert(key.to_owned(), body);
            [("etag", "1")].into_response()
        }
        (Method::GET | Method::HEAD, Some(content)) => {
            let bounds = headers.get("range").and_then(|range| range.to_str().ok()?["bytes=".len()..].split_once('-'));
            let first_byte = bounds.map_or(0, |(first_byte, _)| first_byte.parse().unwrap());
            let range = format!("bytes {first_byte}-{}/{}", content.len() - 1, content.len());
            let (content, length) = (content.slice(first_byte..), (content.len() - first_byte).to_string());
            let body = cut_delay.map_or_else(|| content.clone().into(), |delay| cut_body(&content, delay));
            let headers = [("etag", "1"), ("content-range", &range), ("content-length", &length)];
            (StatusCode::PARTIAL_CONTENT, headers, body).into_response()
        }
        (_, None) => StatusCode::NOT_FOUND.into_response(),
        _ => StatusCode::FORBIDDEN.into_response(),
    }
}

fn cut_body(content: &Bytes, delay: Duration) -> Body {
    let failure = stream::once(tokio::time::sleep(delay)).map(|()| Err(std::io::Error::other("injected fault")));
    Body::from_stream(stream::iter([Ok(content.slice(..content.len() / 2))]).chain(failure))
}

fn format_listing(objects: &BTreeMap<String, Bytes>, prefix: &str) -> String {
    let entries = objects.iter().filter(|(key, _)| key.starts_with(prefix)).map(|(key, content)| {
        let fields = format!("<Key>{key}</Key><Size>{}</Size><ETag>1</ETag>", content.len());
        format!("<Contents>{fields}<LastModified>2026-11-01T00:00:00Z</LastModified></Contents>")
    });
    format!("<ListBucketResult>{}</ListBucketResult>", entries.collect::<String>())
}

/// Answers 503 to the requests that `is_affected` selects, for `duration` from the first of them.
fn throttle_requests(
    duration: Duration,
    is_affected: fn(&Method, &str) -> bool,
) -> impl FnMut(&Method, &str) -> Option<Fault> {
    let mut start = None;
    move |method, key| {
        let is_throttled = is_affected(method, key) && start.get_or_insert_with(Instant::now).elapsed() < duration;
        is_throttled.then_some(Fault::Status(StatusCode::SERVICE_UNAVAILABLE))
    }
}

#[test]
fn a_load_outlasts_throttling_and_keeps_its_finished_parts() {
    let server = FaultyServer::start(&["ads/a.csv", "ads/b.csv"]);
    let (shell, _nodes) = start_cluster(&server.endpoint, 1);
    server.plan_faults(throttle_requests(Duration::from_secs(15), |_, key| key == "ads/b.csv"));
    assert_eq!(shell.run_json("load ads s3://logs/ads/")["event_count"], 2);

    let command = "load ads s3://logs/ads/ --threads 1 --idempotency-key second";
    server.plan_faults(throttle_requests(Duration::MAX, |_, key| key == "ads/b.csv"));
    assert_contains(&shell.run_failing(&format!("{command} --retry-timeout 1s")), &["ads/b.csv", "503"]);
    server.plan_faults(|_, key| (key == "ads/a.csv").then_some(Fault::Status(StatusCode::FORBIDDEN)));
    assert_eq!(shell.run_json(command)["event_count"], 2);
}

#[test]
fn a_load_repeats_a_request_that_hangs() {
    let server = FaultyServer::start(&["ads/a.csv"]);
    let (shell, _nodes) = start_cluster(&server.endpoint, 1);
    let mut delay = Some(Fault::Delay(Duration::from_secs(3600)));
    server.plan_faults(move |_, key| delay.take_if(|_| key == "ads/a.csv"));
    assert_eq!(shell.run_json("load ads s3://logs/ads/")["event_count"], 1);
}

#[test]
fn keys_with_empty_segments_are_loaded() {
    let server = FaultyServer::start(&["ads/a.csv", "ads//a.csv", "ads/day///b.csv"]);
    let (shell, _nodes) = start_cluster(&server.endpoint, 1);
    for (location, expected_count) in [("ads", 3), ("ads//a.csv", 1), ("ads/day//", 1)] {
        assert_eq!(shell.run_json(&format!("load ads s3://logs/{location}"))["event_count"], expected_count);
    }
    assert_eq!(shell.count_events("ads"), 3);
}

#[test]
fn objects_are_read_together_like_the_files_of_a_directory() {
    let server = FaultyServer::start(&[]);
    let objects = [
        ("ads/coupon=NULL/a.csv", "\"Unit Price\",size", "\"NULL\",1"),
        ("ads/coupon=__HIVE_DEFAULT_PARTITION__/a.csv", "unit_price,size", "5,XL"),
        ("ads/coupon=a/a.csv", "unit_price,size", "1.5,2"),
    ];
    for (key, columns, values) in objects {
        let csv = format!("user_id,timestamp,event_type,{columns}\nana,2026-11-01,click,{values}\n");
        server.bucket.lock().objects.insert(key.to_owned(), csv.into());
    }
    let (shell, _nodes) = start_cluster(&server.endpoint, 1);
    let output = shell.run_to_exit("load ads s3://logs/ads/ s3://logs/ads/coupon=a");
    assert_contains(&String::from_utf8_lossy(&output.stderr), &[r#""size" has numbers but is a string"#, "XL"]);
    let rows = shell.query_rows("ads", json!({"type": "count", "breakdown": ["coupon"], "sum": "Unit Price"}));
    let sums = rows.as_array().unwrap().iter().map(|row| (row["group"][0].as_str(), row["sum"].as_f64()));
    assert_eq!(
        BTreeMap::from_iter(sums),
        [(None, Some(5.0)), (Some("NULL"), Some(0.0)), (Some("a"), Some(1.5))].into()
    );
}

/// The mock never deletes.
#[test]
fn a_backup_outlasts_throttling_and_a_slow_link_and_needs_no_deletion() {
    let server = FaultyServer::start(&[]);
    let (mut shell, _nodes) = start_cluster(&server.endpoint, 1);
    shell.run("generate events --events 300000 --ids uuid");
    shell.run("load ads events");
    shell.variables = list_variables(&server.endpoint);
    let mut throttle = throttle_requests(Duration::from_secs(15), |_, key| key.ends_with("manifest.json"));
    server.plan_faults(move |method, key| {
        let is_large_upload = method == Method::PUT && key.ends_with(".parquet");
        throttle(method, key).or(is_large_upload.then_some(Fault::Delay(Duration::from_secs(32))))
    });
    shell.run("backup ads s3://logs/backup");
    assert_eq!(shell.run_json("restore copy s3://logs/backup")["event_count"], 300_000);
}

#[test]
fn an_incomplete_listing_loads_nothing() {
    let server = FaultyServer::start(&["ads/a.csv"]);
    let (shell, _nodes) = start_cluster(&server.endpoint, 1);
    let page = format_listing(&server.bucket.lock().objects, "ads/");
    for token in ["", "<NextContinuationToken/>"] {
        let page = page.replace("<Contents>", &format!("<IsTruncated>true</IsTruncated>{token}<Contents>"));
        server.plan_faults(move |_, key| key.is_empty().then(|| Fault::Response(page.clone().into_response())));
        assert_contains(&shell.run_failing("load ads s3://logs/ads/"), &["truncated", "NextContinuationToken"]);
    }
    let mut fault = Some(Fault::Response("<Error><Code>InternalError</Code></Error>".into_response()));
    server.plan_faults(move |_, _| fault.take());
    assert_eq!(shell.run_json("load ads s3://logs/ads/")["event_count"], 1);
    assert_eq!(shell.count_events("ads"), 1);
}

#[test]
fn a_policy_for_the_keys_below_a_prefix_suffices() {
    let server = FaultyServer::start(&["ads/a.csv"]);
    let (shell, _nodes) = start_cluster(&server.endpoint, 1);
    server.plan_faults(|_, key| matches!(key, "ads" | "ads/b.csv").then_some(Fault::Status(StatusCode::FORBIDDEN)));
    assert_eq!(shell.run_json("load ads s3://logs/ads")["event_count"], 1);
    assert_contains(&shell.run_failing("load ads s3://logs/ads/b.csv"), &["ads/b.csv", "403"]);
}

#[test]
fn a_wrong_region_is_named_and_not_retried() {
    let server = FaultyServer::start(&["ads/a.csv"]);
    let (shell, _nodes) = start_cluster(&server.endpoint, 1);
    for status in [StatusCode::MOVED_PERMANENTLY, StatusCode::BAD_REQUEST] {
        let mut fault = Some(Fault::Response((status, [("x-amz-bucket-region", "eu-west-1")]).into_response()));
        server.plan_faults(move |_, _| fault.take());
        assert_contains(&shell.run_failing("load ads s3://logs/ads/"), &["eu-west-1", "AWS_REGION"]);
    }
}

#[test]
fn retries_are_signed_again_and_a_cut_download_resumes() {
    let server = FaultyServer::start(&["ads/a.csv"]);
    let (mut shell, _nodes) = start_cluster(&server.endpoint, 1);
    shell.run("load ads s3://logs/ads/");
    shell.variables = list_variables(&server.endpoint);
    let stalled_upload = (StatusCode::BAD_REQUEST, "<Error><Code>RequestTimeout</Code></Error>");
    let mut fault = Some(Fault::Response(stalled_upload.into_response()));
    server.plan_faults(move |method, _| fault.take_if(|_| method == Method::PUT));
    shell.run("backup ads s3://logs/backup");

    server.bucket.lock().signing_times.clear();
    server.plan_faults(throttle_requests(Duration::from_secs(2), |_, key| key == "backup/manifest.json"));
    shell.run("restore first s3://logs/backup");
    let signing_times = std::mem::take(&mut server.bucket.lock().signing_times);
    assert!(signing_times.iter().filter(|(key, _)| key == "backup/manifest.json").count() > 1, "{signing_times:?}");

    // Each transfer outlasts the retry timeout before it is cut.
    let mut cut_delays = vec![Duration::from_millis(1500); 2];
    server.plan_faults(move |_, key| cut_delays.pop_if(|_| key.ends_with(".parquet")).map(Fault::CutBody));
    assert_eq!(shell.run_json("restore second s3://logs/backup --retry-timeout 1s")["event_count"], 1);
}
