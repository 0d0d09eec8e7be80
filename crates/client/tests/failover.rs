//! The client's failover and retries, against mock nodes that answer from a script.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use bytes::Bytes;
use tokio::net::{TcpListener, TcpSocket};
use userseq_client::wire::{Commit, ErrorBody, IDEMPOTENCY_KEY_HEADER};
use userseq_client::{Client, ClientError, ClientOptions};
use userseq_model::{Error, ErrorCode};

const COMMIT: Commit = Commit { sequence: 7, event_count: 1, conflict_count: 0, identity_warning: None };

/// Answers with the scripted errors, then with `COMMIT`, and records the idempotency key of each batch. Every query gets
/// the first error, if there is one.
struct MockNode {
    url: String,
    received_keys: Arc<Mutex<Vec<String>>>,
}

impl MockNode {
    async fn start(errors: &[ErrorCode]) -> Self {
        let errors = Arc::new(Mutex::new(VecDeque::from(errors.to_vec())));
        let received_keys = Arc::new(Mutex::new(Vec::new()));
        let keys = Arc::clone(&received_keys);
        let query_error = errors.lock().unwrap().front().map(|code| Error::new(*code, "scripted"));
        let query_handler = move || async move {
            let Some(error) = query_error else { return "answer".into_response() };
            (StatusCode::from_u16(error.code.http_status()).unwrap(), axum::Json(ErrorBody { error })).into_response()
        };
        let handler = move |headers: HeaderMap| async move {
            keys.lock().unwrap().push(headers[IDEMPOTENCY_KEY_HEADER].to_str().unwrap().to_owned());
            let Some(code) = errors.lock().unwrap().pop_front() else { return axum::Json(COMMIT).into_response() };
            let body = axum::Json(ErrorBody { error: Error::new(code, "scripted") });
            let retry_after = (code == ErrorCode::Overloaded).then_some([("retry-after", "1")]);
            (StatusCode::from_u16(code.http_status()).unwrap(), retry_after, body).into_response()
        };
        let router = Router::new()
            .route("/v1/datasets/events/events", axum::routing::post(handler))
            .route("/v1/datasets/events/query", axum::routing::post(query_handler));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async { axum::serve(listener, router).await });
        Self { url, received_keys }
    }

    fn get_keys(&self) -> Vec<String> {
        self.received_keys.lock().unwrap().clone()
    }
}

/// Returns a socket that holds a port without listening, so that connections are refused, and its address.
fn reserve_closed_port() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

fn create_client(urls: &[&str], retry_timeout: Duration) -> Client {
    Client::new(urls, &ClientOptions { token: None, retry_timeout }).unwrap()
}

async fn send_batch(client: &Client) -> Result<Commit, ClientError> {
    client.send_events("events", "text/csv", Bytes::new(), None).await
}

#[tokio::test]
async fn fails_over_with_the_same_key_and_stays_on_the_working_node() {
    let (_socket, closed_address) = reserve_closed_port();
    let (failing, working) = (MockNode::start(&[ErrorCode::NoQuorum]).await, MockNode::start(&[]).await);
    let client = create_client(&[&closed_address, &failing.url, &working.url], Duration::ZERO);
    assert_eq!(send_batch(&client).await.unwrap(), COMMIT);
    assert_eq!(send_batch(&client).await.unwrap(), COMMIT);

    let keys = working.get_keys();
    assert_eq!(failing.get_keys(), keys[..1]);
    assert_ne!(keys[0], keys[1]);
}

#[tokio::test]
async fn fails_over_from_a_node_that_accepts_connections_and_never_answers() {
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let working = MockNode::start(&[]).await;
    let client = create_client(&[&paused.local_addr().unwrap().to_string(), &working.url], Duration::ZERO);
    assert_eq!(send_batch(&client).await.unwrap(), COMMIT);
}

#[tokio::test]
async fn a_query_is_hedged_while_its_first_request_stays_outstanding() {
    // Both nodes ignore health probes. The first answers only once the second has received the query.
    let is_hedged = Arc::new(tokio::sync::SetOnce::new());
    let mut urls = Vec::new();
    for is_first_node in [true, false] {
        let is_hedged = Arc::clone(&is_hedged);
        let handler = move || async move {
            if !is_first_node {
                is_hedged.set(()).unwrap();
                std::future::pending::<()>().await;
            }
            is_hedged.wait().await;
            "first answer"
        };
        let router = Router::new().route("/v1/datasets/events/query", axum::routing::post(handler));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(async { axum::serve(listener, router.fallback(std::future::pending::<()>)).await });
    }
    let run_query = async |urls: [&str; 2]| create_client(&urls, Duration::ZERO).query("events", "{}").await.unwrap();
    assert_eq!(run_query([&urls[0], &urls[1]]).await, "first answer");

    let (paused, working) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), MockNode::start(&[]).await);
    assert_eq!(run_query([&paused.local_addr().unwrap().to_string(), &working.url]).await, "answer");
}

#[tokio::test]
async fn retries_transient_errors() {
    let node = MockNode::start(&[ErrorCode::PartitionUnavailable, ErrorCode::Overloaded]).await;
    assert_eq!(send_batch(&create_client(&[&node.url], Duration::from_secs(600))).await.unwrap(), COMMIT);
    assert_eq!(node.get_keys().len(), 3);
}

#[tokio::test]
async fn does_not_retry_before_retry_after_or_on_another_node() {
    let (overloaded, other) = (MockNode::start(&[ErrorCode::Overloaded]).await, MockNode::start(&[]).await);
    let client = create_client(&[&overloaded.url, &other.url], Duration::from_millis(900));
    assert_eq!(send_batch(&client).await.unwrap_err().code(), Some(ErrorCode::Overloaded));
    assert_eq!((overloaded.get_keys().len(), other.get_keys().len()), (1, 0));
}

#[tokio::test]
async fn a_refused_query_asks_one_more_node() {
    let (overloaded, other) = (MockNode::start(&[ErrorCode::Overloaded]).await, MockNode::start(&[]).await);
    let run_query = async |urls: &[&str]| create_client(urls, Duration::ZERO).query("events", "{}").await;
    assert_eq!(run_query(&[&overloaded.url, &other.url]).await.unwrap(), "answer");
    let error = run_query(&[&overloaded.url, &overloaded.url, &other.url]).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Overloaded));
}

#[tokio::test]
async fn retries_a_refused_batch_on_the_next_node() {
    let (overloaded, other) = (MockNode::start(&[ErrorCode::Overloaded]).await, MockNode::start(&[]).await);
    let client = create_client(&[&overloaded.url, &other.url], Duration::from_secs(600));
    assert_eq!(send_batch(&client).await.unwrap(), COMMIT);
    assert_eq!((overloaded.get_keys(), client.get_refusal_count()), (other.get_keys(), 1));
}

#[tokio::test]
async fn requests_that_wait_for_one_node_share_a_probe() {
    const BATCH_COUNT: usize = 50;
    let (paused, working) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), MockNode::start(&[]).await);
    let client = create_client(&[&paused.local_addr().unwrap().to_string(), &working.url], Duration::ZERO);
    let batches = (0..BATCH_COUNT).map(|_| client.clone()).map(|client| async move { send_batch(&client).await });
    for outcome in batches.collect::<tokio::task::JoinSet<_>>().join_all().await {
        assert_eq!(outcome.unwrap(), COMMIT);
    }
    let paused = paused.into_std().unwrap();
    assert_eq!(paused.incoming().map_while(Result::ok).count(), BATCH_COUNT + 1);
}

#[tokio::test]
async fn does_not_retry_an_invalid_request() {
    let node = MockNode::start(&[ErrorCode::InvalidRequest]).await;
    let error = send_batch(&create_client(&[&node.url], Duration::from_secs(600))).await.unwrap_err();
    assert_eq!((error.code(), error.to_string().as_str()), (Some(ErrorCode::InvalidRequest), "scripted"));
}

#[tokio::test]
async fn reports_the_error_of_a_node_in_preference_to_a_connection_error() {
    let (_socket, closed_address) = reserve_closed_port();
    let node = MockNode::start(&[ErrorCode::PartitionUnavailable]).await;
    let error = send_batch(&create_client(&[&node.url, &closed_address], Duration::ZERO)).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::PartitionUnavailable));
}

#[test]
fn rejects_invalid_urls_and_tokens_without_quoting_the_token() {
    let describe_error = |url: &str, token: Option<&str>| {
        let options = ClientOptions { token: token.map(str::to_owned), ..ClientOptions::default() };
        Client::new(&[url], &options).err().unwrap().to_string()
    };
    assert!(describe_error("ftp://127.0.0.1", None).contains("http or https"));
    assert!(describe_error("https://127.0.0.1", None).contains("USERSEQ_TOKEN"));
    assert!(describe_error("127.0.0.1:port", None).contains("127.0.0.1:port"));
    assert!(!describe_error("127.0.0.1:1", Some("userseq1.confidential")).contains("confidential"));
}
