//! Declarations of identity, and the write histories that loaders and backups exchange with the catalog.

use userseq_api::{Dataset, IdentityChange};
use userseq_catalog::{LoadId, PartAttempt, RecordPartHistory};
use userseq_model::{ParseSettings, Principal, Result, Role, WriteHistory};

use super::{RequestKey, WriteService};
use crate::{authorize_dataset, describe_dataset};

impl WriteService {
    /// Declares how the dataset `name` identifies its rows without an `event_id`.
    pub async fn declare_identity(
        &self,
        principal: &Principal,
        name: &str,
        change: IdentityChange,
        key: RequestKey,
    ) -> Result<Dataset> {
        authorize_dataset(principal, Role::Write, name)?;
        let key = key.bind(&(&change.key, change.append));
        self.node.resolve_request_target(name, key).await?;
        let change = self.resolve_key(name, change).await?;
        Ok(describe_dataset(
            &self.node,
            principal,
            &*self.node.declare_identity(name, change.key, change.append, key).await?,
        ))
    }

    /// Makes `change` take effect with the commit of a load, or at once if an abort of the load would drop the dataset.
    pub(super) async fn declare_with_load(
        &self,
        principal: &Principal,
        name: &str,
        load_id: LoadId,
        change: IdentityChange,
    ) -> Result<()> {
        match self.node.get_dataset(name).await?.is_provisional {
            true => self.declare_identity(principal, name, change, RequestKey::default()).await.map(drop),
            false => {
                self.extend_load(load_id, &[], &ParseSettings::default(), &self.resolve_key(name, change).await?).await
            }
        }
    }

    /// Returns what the dataset `name` remembers of its writes.
    pub async fn get_write_history(&self, principal: &Principal, name: &str) -> Result<WriteHistory> {
        authorize_dataset(principal, Role::Read, name)?;
        let dataset = self.node.refresh_dataset(name).await?;
        Ok(self.node.catalog().get_state().export_write_history(&dataset))
    }

    /// Adds `history` to that of an attempt, before it finishes its part.
    pub async fn record_part_history(
        &self,
        principal: &Principal,
        name: &str,
        part: PartAttempt,
        history: WriteHistory,
    ) -> Result<()> {
        self.authorize_load(principal, name, part.load_id.0).await?;
        Ok(self.node.catalog().propose(RecordPartHistory { part, history }).await?)
    }
}
