//! The [`IdScheme`] of a dataset, as a client that generates the ids of live rows knows it.
//!
//! A restore or the load of an export replaces the scheme until the dataset has a row without an id or key. So the client reads
//! it again before the first such row that it commits.

use anyhow::Result;
use userseq_client::Client;
use userseq_model::{Coverage, DeclaredKey, EventBatch, IdScheme, Schema};

/// The last scheme that a client has read.
pub struct FeedScheme {
    pub scheme: IdScheme,
    /// Whether the client has committed a row without an id or key.
    is_final: bool,
}

impl FeedScheme {
    pub async fn fetch(client: &Client, dataset: &str) -> Result<Self> {
        Ok(Self { scheme: client.get_id_scheme(dataset).await?, is_final: false })
    }

    /// Reads the scheme again if `batches` depend on it. Returns `true` if their ids are outdated.
    pub async fn refresh(
        &mut self,
        (client, dataset): (&Client, &str),
        batches: &[EventBatch],
        (schema, key): (&Schema, &DeclaredKey),
    ) -> Result<bool> {
        if self.is_final || !has_unidentified_rows(batches, key) {
            return Ok(false);
        }
        let previous = std::mem::replace(&mut self.scheme, client.get_id_scheme(dataset).await?);
        Ok(!previous.generates_ids_of(&self.scheme, schema))
    }

    /// Records that `batches` have committed.
    pub fn record_commit(&mut self, batches: &[EventBatch], key: &DeclaredKey) {
        self.is_final = self.is_final || has_unidentified_rows(batches, key);
    }
}

fn has_unidentified_rows(batches: &[EventBatch], key: &DeclaredKey) -> bool {
    Coverage::from_batches(batches, key).has_generated_ids()
}
