//! The options that every client command shares, and waiting on the cluster's state.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use userseq_client::{Client, ClientOptions};
use userseq_model::{ErrorCode, Schema};

use crate::output::OutputFormat;
use crate::progress::start_spinner;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);

/// The cluster to talk to and the form of the output.
#[derive(Args)]
#[command(next_help_heading = "Client options")]
pub struct ClientArguments {
    /// Nodes of the cluster, tried in turn. A cluster with a secret also needs a token in USERSEQ_TOKEN
    #[arg(long = "url", env = "USERSEQ_URL", value_name = "URL[,URL...]", value_delimiter = ',', global = true)]
    pub urls: Vec<String>,
    /// Print tables, or the HTTP response as JSON
    #[arg(long, value_enum, default_value = "table", global = true)]
    pub format: OutputFormat,
    /// How long to retry an unreachable or overloaded cluster [default: 30s for writes, 0s for reads]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, global = true)]
    retry_timeout: Option<Duration>,
}

impl ClientArguments {
    /// Creates a client for reads. It tries each URL once, so that a person sees a failure at once.
    pub fn create_reader(&self) -> Result<Client> {
        self.create_client(Duration::ZERO)
    }

    /// Creates a client for writes. It retries for long enough to outlast a failover.
    pub fn create_writer(&self) -> Result<Client> {
        self.create_client(self.get_write_retry_timeout())
    }

    pub fn get_write_retry_timeout(&self) -> Duration {
        self.retry_timeout.unwrap_or(ClientOptions::default().retry_timeout)
    }

    /// Returns these arguments with only `url`, so that a client cannot fail over.
    pub fn select_url(&self, url: &str) -> Self {
        Self { urls: vec![url.to_owned()], ..*self }
    }

    /// Returns these arguments, with `urls` if they have none.
    pub fn with_default_urls(&self, urls: Vec<String>) -> Self {
        Self { urls: if self.urls.is_empty() { urls } else { self.urls.clone() }, ..*self }
    }

    /// Returns these arguments with `urls` before their own.
    pub fn prepend_urls(&self, mut urls: Vec<String>) -> Self {
        urls.extend(self.urls.iter().filter(|url| !urls.contains(url)).cloned().collect::<Vec<_>>());
        Self { urls, ..*self }
    }

    fn create_client(&self, default_retry_timeout: Duration) -> Result<Client> {
        let retry_timeout = self.retry_timeout.unwrap_or(default_retry_timeout);
        Ok(Client::new(self.get_urls()?, &ClientOptions { token: read_token(), retry_timeout })?)
    }

    /// Returns the URLs, of which there is at least one.
    pub fn get_urls(&self) -> Result<&[String]> {
        ensure!(!self.urls.is_empty(), "pass --url or set USERSEQ_URL (`userseq cluster start` runs a local cluster)");
        Ok(&self.urls)
    }
}

/// Returns the bearer token. It is never an argument, because other users can read the arguments of a process.
pub fn read_token() -> Option<String> {
    std::env::var("USERSEQ_TOKEN").ok().filter(|token| !token.is_empty())
}

/// Parses a duration argument with the syntax of queries, such as `90s`.
pub fn parse_duration(text: &str) -> userseq_model::Result<Duration> {
    userseq_model::parse_duration(text).map(|micros| Duration::from_micros(micros.unsigned_abs()))
}

/// Returns the schema of `dataset`, or `None` if the dataset does not exist.
pub async fn find_schema(client: &Client, dataset: &str) -> Result<Option<Schema>> {
    Ok(ignore_not_found(client.get_dataset(dataset).await)?.map(|dataset| dataset.to_schema()))
}

/// Returns `None` in place of the error `not_found`.
pub fn ignore_not_found<T>(reply: Result<T, userseq_client::ClientError>) -> Result<Option<T>> {
    match reply {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Polls `condition` until it holds. Returns `false` if `timeout` passes first.
pub async fn wait_until(timeout: Duration, condition: impl AsyncFn() -> bool) -> bool {
    let polling = async {
        while !condition().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(timeout, polling).await.is_ok()
}

/// Waits until queries see the commit `sequence`, so that the next command of a script does. The commit is already
/// durable, so a timeout is only a warning.
pub async fn wait_until_visible(client: &Client, sequence: u64) {
    let spinner = start_spinner("Waiting until the commit is visible");
    let is_visible = async || client.get_snapshot().await.is_ok_and(|status| status.snapshot >= sequence);
    if !wait_until(VISIBILITY_TIMEOUT, is_visible).await {
        spinner.finish_and_clear();
        eprintln!("warning: commit {sequence} is saved but not yet visible; queries can wait for it with min_snapshot");
    }
}
