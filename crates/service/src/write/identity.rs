//! Declarations of identity, and the write histories that loaders and backups exchange with the catalog.

use userseq_api::{Dataset, IdentityChange};
use userseq_catalog::{LoadId, PartAttempt, RecordPartHistory};
use userseq_model::{Error, ErrorCode, ParseSettings, Principal, Result, Role, WriteHistory};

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

    /// Makes `change` take effect with the commit of a load. If that is committed, the dataset must have the declarations.
    pub(super) async fn declare_with_load(&self, name: &str, load_id: LoadId, change: IdentityChange) -> Result<()> {
        let change = self.resolve_key(name, change).await?;
        self.extend_load(load_id, &[], &ParseSettings::default(), &change).await?;
        let state = self.node.catalog().get_state();
        let identity = &state.get_load_dataset(state.get_load(load_id)?)?.identity;
        if change.key.is_some_and(|key| key != identity.key) || change.append.is_some_and(|it| it != identity.append) {
            let message = format!(
                "the idempotency key was used for load {load_id}, and the dataset has another key or append than this \
                 request declares; use a new key, or `userseq dataset put`"
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        Ok(())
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
