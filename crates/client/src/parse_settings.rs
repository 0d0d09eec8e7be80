//! The settings that decide how the input of a dataset is parsed.

use reqwest::Method;
use userseq_model::ParseSettings;

use crate::wire::SliceAddress;
use crate::{Client, ClientError};

impl Client {
    /// Applies the JSON merge `patch` to the settings of `dataset`, and returns the result.
    pub async fn patch_parse_settings(
        &self,
        dataset: &str,
        patch: &serde_json::Value,
        allows_reread: bool,
    ) -> Result<ParseSettings, ClientError> {
        self.fetch_once((Method::PATCH, &["datasets", dataset, "parsing"]), |request| {
            request.query(&[("allow_reread", allows_reread)]).json(patch)
        })
        .await
    }

    /// Records the `settings` on which the slice at `address` depends. Fails with `conflict` if the load has others.
    pub async fn record_part_settings(
        &self,
        dataset: &str,
        load_id: u64,
        address: SliceAddress,
        settings: &ParseSettings,
    ) -> Result<(), ClientError> {
        let [load_id, part, attempt] = [load_id, address.part.into(), address.attempt].map(|id| id.to_string());
        let path = ["datasets", dataset, "loads", &load_id, "parts", &part, "attempts", &attempt, "parsing"];
        self.execute((Method::PUT, &path), |request| request.json(settings)).await
    }
}
