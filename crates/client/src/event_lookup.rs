//! The lookup of stored events by key.

use bytes::Bytes;
use reqwest::{Method, RequestBuilder};

use crate::{Client, ClientError};

impl Client {
    /// Returns an Arrow stream of the events that match the encoded `filter` of a reload check, or no bytes if there is none.
    /// The events that the load `load_id` replaces are left out.
    pub async fn find_events(&self, dataset: &str, filter: Bytes, load_id: Option<u64>) -> Result<Bytes, ClientError> {
        let customize = |request: RequestBuilder| request.query(&[("load_id", load_id)]).body(filter.clone());
        self.connection.send((Method::POST, &["datasets", dataset, "events", "lookup"]), customize).await
    }
}
