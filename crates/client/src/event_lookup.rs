//! The lookup of stored events by key.

use bytes::Bytes;
use reqwest::{Method, RequestBuilder};
use userseq_model::EventKey;

use crate::{Client, ClientError};

impl Client {
    /// Returns an Arrow stream of the events that have one of the sorted `keys`, or no bytes if there is none.
    /// The events that the load `load_id` replaces are left out.
    pub async fn find_events(
        &self,
        dataset: &str,
        keys: &[EventKey],
        load_id: Option<u64>,
    ) -> Result<Bytes, ClientError> {
        let body = Bytes::from(EventKey::encode_list(keys));
        let customize = |request: RequestBuilder| request.query(&[("load_id", load_id)]).body(body.clone());
        self.connection.send((Method::POST, &["datasets", dataset, "events", "lookup"]), customize).await
    }
}
