//! Renames properties, and translates the names in declarations to the stored ones.

use userseq_api::{Dataset, IdentityChange, RenameRequest};
use userseq_catalog::{RenameProperty, RequestedChange};
use userseq_model::{DeclaredKey, Principal, Result, Role};

use super::{RequestKey, WriteService};
use crate::{authorize_dataset, describe_dataset};

impl WriteService {
    /// Renames a property of the dataset `name`. That changes the SQL of all its readers, so it needs the role `admin`.
    pub async fn rename_property(
        &self,
        principal: &Principal,
        name: &str,
        request: RenameRequest,
        key: RequestKey,
    ) -> Result<Dataset> {
        authorize_dataset(principal, Role::Admin, name)?;
        let (key, RenameRequest { from, to, ignore_views }) = (key.bind(&request), request);
        let dataset = self.node.resolve_request_target(name, key).await?;
        let command =
            RenameProperty { dataset_id: dataset.id, from, to, ignores_views: ignore_views, ignores_loads: true };
        let dataset = self.node.change_dataset_once(name, key, RequestedChange::RenameProperty(command)).await?;
        Ok(describe_dataset(&self.node, principal, &dataset))
    }

    /// Returns `change` with the stored names of the dataset `name` in its key.
    pub(super) async fn resolve_key(&self, name: &str, change: IdentityChange) -> Result<IdentityChange> {
        let Some(key) = &change.key else { return Ok(change) };
        let mut dataset = self.node.get_dataset(name).await?;
        if key.get_names().iter().any(|name| dataset.schema.resolve_property(name).is_none()) {
            dataset = self.node.refresh_dataset(name).await?;
        }
        let key = DeclaredKey::new(key.get_names().iter().map(|name| dataset.schema.get_stored_name(name)));
        Ok(IdentityChange { key: Some(key), ..change })
    }
}
