//! The endpoint of a node's metrics.

use std::convert::identity;

use reqwest::Method;

use crate::{Client, ClientError};

impl Client {
    /// Returns the value of the metric `name`, which has no labels, on one node, if that node reports it.
    pub async fn read_gauge(&self, name: &str) -> Result<Option<f64>, ClientError> {
        let text: String = self.connection.send((Method::GET, &["metrics"]), identity).await?;
        Ok(text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()))
    }
}
