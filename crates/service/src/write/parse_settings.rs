//! Changes the parse settings of a dataset, and records those that the parts of a load depend on.

use serde_json::Value;
use userseq_catalog::{CatalogError, ChangeParseSettings, ExtendAttempt, PartAttempt, Rejection, RequestedChange};
use userseq_model::{Error, ParseSettings, Principal, Result, Role};

use super::{RequestKey, WriteService};
use crate::authorize_dataset;

impl WriteService {
    /// Applies the JSON merge `patch` (RFC 7386) to the settings of the dataset `name`, and returns the result.
    pub async fn patch_parse_settings(
        &self,
        principal: &Principal,
        name: &str,
        patch: &Value,
        allows_reread: bool,
        key: RequestKey,
    ) -> Result<ParseSettings> {
        authorize_dataset(principal, Role::Write, name)?;
        let key = key.bind(&(patch.to_string(), allows_reread));
        loop {
            let dataset = self.node.resolve_request_target(name, key).await?;
            let previous = dataset.schema.parsing.clone();
            let mut json = serde_json::json!(previous);
            json_patch::merge(&mut json, patch);
            let settings = serde_json::from_value(json).map_err(|cause| Error::invalid_request(cause.to_string()))?;
            let command = ChangeParseSettings { dataset_id: dataset.id, previous, settings, allows_reread };
            match self.node.change_dataset_once(name, key, RequestedChange::ChangeParseSettings(command)).await {
                Err(CatalogError::Rejected(Rejection::Stale(_))) => {}
                outcome => return Ok(ParseSettings::clone(&outcome?.schema.parsing)),
            }
        }
    }

    /// Records the `settings` on which rows of `part` depend, unless the load already has them. They become the load's
    /// if that attempt finishes the part.
    pub async fn record_part_settings(
        &self,
        principal: &Principal,
        name: &str,
        part: PartAttempt,
        settings: ParseSettings,
    ) -> Result<()> {
        self.authorize_load(principal, name, part.load_id.0).await?;
        let catalog = self.node.catalog();
        let known_settings =
            catalog.get_state().get_attempt_dataset(part).map(|dataset| dataset.schema.parsing.clone());
        if !settings.is_empty() && known_settings.and_then(|mut known| known.merge(&settings)) != Ok(false) {
            catalog.propose(ExtendAttempt { part, properties: Vec::new(), settings: settings.into() }).await?;
        }
        Ok(())
    }
}
