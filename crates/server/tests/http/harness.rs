//! Starts nodes and sends them raw requests.

use std::path::Path;
use std::time::{Duration, Instant};

use reqwest::header::HeaderMap;
use reqwest::{Body, Certificate, Method, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;
use userseq_client::wire::{Commit, DatasetDefinition};
use userseq_client::{Client, ClientOptions};
use userseq_server::security::{ClusterSecret, Principal, Role};
use userseq_server::{NodeConfig, Server};

pub const DATASET: &str = "ads";
pub const QUERY_PATH: &str = "/v1/datasets/ads/query";
pub const EVENTS_PATH: &str = "/v1/datasets/ads/events";
const TIMEOUT: Duration = Duration::from_secs(120);

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns a CSV file with one click of each user in `user_ids`.
pub fn create_csv(user_ids: impl IntoIterator<Item = u32>) -> String {
    let rows: String = user_ids.into_iter().map(|id| format!("{id},2026-11-01T00:00:00Z,click,summer\n")).collect();
    format!("user_id,timestamp,event_type,campaign\n{rows}")
}

pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl Reply {
    pub async fn receive(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        Self { status, headers, text: response.text().await.unwrap() }
    }

    #[track_caller]
    pub fn expect_json(&self) -> Value {
        assert_eq!(self.status, 200, "{}", self.text);
        serde_json::from_str(&self.text).unwrap()
    }

    #[track_caller]
    pub fn expect_error(&self, status: u16, code: &str, message_part: &str) {
        assert_eq!(self.status, status, "{}", self.text);
        assert_eq!(self.headers["content-type"], "application/json");
        let body: Value = serde_json::from_str(&self.text).unwrap();
        assert_eq!(body["error"]["code"], code);
        assert!(body["error"]["message"].as_str().unwrap().contains(message_part), "{}", self.text);
    }
}

pub struct TestCluster {
    pub servers: Vec<Server>,
    pub secret: Option<ClusterSecret>,
    /// An administrator's client of the first node.
    pub client: Client,
    http: reqwest::Client,
    _directory: TempDir,
}

impl TestCluster {
    /// Starts one node without a secret, with the dataset [`DATASET`].
    pub async fn start_single_node() -> Self {
        Self::start(1, false).await
    }

    /// Starts a cluster with the dataset [`DATASET`].
    pub async fn start(node_count: usize, has_secret: bool) -> Self {
        let cluster = Self::start_nodes(node_count, has_secret).await;
        assert!(cluster.client.init_cluster(node_count).await.unwrap());
        for server in &cluster.servers {
            create_client(server, cluster.issue_admin_token()).check_readiness().await.unwrap();
        }
        let definition = json!({"properties": {"campaign": "string", "revenue": "decimal"}});
        let definition: DatasetDefinition = serde_json::from_value(definition).unwrap();
        cluster.client.put_dataset(DATASET, &definition).await.unwrap();
        cluster
    }

    /// Starts nodes that belong to no cluster yet.
    pub async fn start_nodes(node_count: usize, has_secret: bool) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let secret_file = has_secret.then(|| directory.path().join("secret"));
        let secret = secret_file.as_deref().map(|path| ClusterSecret::create_file(path).unwrap());
        let mut servers: Vec<Server> = Vec::new();
        for index in 0..node_count {
            let config = NodeConfig {
                join: servers.iter().map(|server| server.address().to_owned()).collect(),
                zone: format!("zone{index}"),
                ..create_config(&directory.path().join(index.to_string()), secret_file.as_deref())
            };
            servers.push(Server::start(config).await.unwrap());
        }
        let authority = secret.as_ref().map(|secret| Certificate::from_pem(secret.get_authority_pem().as_bytes()));
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(authority.transpose().unwrap());
        let client = create_client(&servers[0], secret.as_ref().map(|secret| issue_token(secret, Role::Admin, &[])));
        Self { servers, secret, client, http: http.build().unwrap(), _directory: directory }
    }

    pub fn issue_admin_token(&self) -> Option<String> {
        self.secret.as_ref().map(|secret| issue_token(secret, Role::Admin, &[]))
    }

    pub fn get_url(&self, index: usize) -> String {
        format!("{}://{}", if self.secret.is_some() { "https" } else { "http" }, self.servers[index].address())
    }

    /// Builds a request without credentials to the node `index`.
    pub fn build_request(&self, index: usize, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.get_url(index)))
    }

    pub async fn send(&self, method: Method, path: &str, body: impl Into<Body>) -> Reply {
        Reply::receive(self.build_request(0, method, path).body(body)).await
    }

    pub async fn send_events(&self, content_type: &str, body: impl Into<Body>) -> Reply {
        let request = self.build_request(0, Method::POST, EVENTS_PATH);
        Reply::receive(request.header("content-type", content_type).body(body)).await
    }

    pub async fn commit_csv(&self, csv: String) -> Commit {
        self.client.send_events(DATASET, "text/csv", csv.into(), None).await.unwrap()
    }

    pub async fn query(&self, query: Value) -> Value {
        serde_json::from_str(&self.client.query(DATASET, &query.to_string()).await.unwrap()).unwrap()
    }

    /// Counts the events in a snapshot that includes `sequence`.
    pub async fn count_events(&self, sequence: u64) -> u64 {
        self.query(json!({"type": "count", "min_snapshot": sequence})).await["rows"][0]["events"].as_u64().unwrap()
    }
}

pub fn create_config(directory: &Path, secret_file: Option<&Path>) -> NodeConfig {
    NodeConfig {
        thread_count: Some(1),
        secret_file: secret_file.map(Path::to_owned),
        ..NodeConfig::new(directory.to_owned())
    }
}

pub fn create_client(server: &Server, token: Option<String>) -> Client {
    Client::new(&[server.address()], &ClientOptions { token, retry_timeout: TIMEOUT }).unwrap()
}

/// Returns a token that is named after its role.
pub fn issue_token(secret: &ClusterSecret, role: Role, datasets: &[&str]) -> String {
    let datasets = datasets.iter().map(|name| (*name).to_owned()).collect();
    secret.issue_token(&Principal { datasets, ..Principal::new(&role.to_string(), role) })
}
