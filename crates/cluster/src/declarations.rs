//! Declares how a dataset identifies its rows. A key is first checked against one replica of each partition.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogError, CatalogState, Dataset, DeclareAppend, DeclareKey, Rejection, Sequence};
use userseq_model::{DeclaredKey, Error, ErrorCode, HashRange, KeyCollision, Result, format_timestamp};
use userseq_runtime::Request;

use crate::Node;
use crate::context::Context;
use crate::error::ClusterError;
use crate::partition_scan::{PartitionScanner, call_partitions};

#[derive(Serialize, Deserialize)]
pub(crate) struct FindKeyCollision {
    declaration: DeclareKey,
    range: HashRange,
}

impl Request for FindKeyCollision {
    const SERVICE: &'static str = "replica.find_key_collision";
    type Response = Result<Option<KeyCollision>>;
}

impl PartitionScanner {
    pub async fn find_key_collision(self: Arc<Self>, request: FindKeyCollision) -> Result<Option<KeyCollision>> {
        let DeclareKey { dataset_id, key, checked_sequence } = request.declaration;
        let scans = self.scan_stores((dataset_id, request.range, checked_sequence), move |snapshot, range| {
            snapshot.find_key_collision(range, &key)
        });
        Ok(scans.await?.into_iter().flatten().next())
    }
}

impl Node {
    /// Declares the `key` of a dataset and whether it is `append`, each unless it is `None`. Safe to repeat.
    ///
    /// Fails with `conflict` if the key would merge events that were acknowledged before the call.
    pub async fn declare_identity(
        &self,
        name: &str,
        key: Option<DeclaredKey>,
        append: Option<bool>,
    ) -> Result<Arc<Dataset>> {
        let mut dataset = self.refresh_dataset(name).await?;
        while let Some(key) = key.clone().filter(|key| *key != dataset.identity.key) {
            let state = self.catalog().get_state();
            let mut command = DeclareKey { dataset_id: dataset.id, key, checked_sequence: state.last_sequence };
            // An invalid key is refused before the scan.
            CatalogState::clone(&state).apply(&command).map_err(CatalogError::Rejected)?;
            command.checked_sequence = check_key(&self.context, &dataset, &command.key).await?;
            match self.catalog().propose(command).await {
                Err(CatalogError::Rejected(Rejection::Stale(_))) => {}
                outcome => dataset = outcome?,
            }
        }
        if let Some(append) = append.filter(|append| *append != dataset.identity.append) {
            dataset = self.catalog().propose(DeclareAppend { dataset_id: dataset.id, append }).await?;
        }
        Ok(dataset)
    }
}

/// Fails if `key` would merge events of `dataset`. Returns the snapshot that it has checked, which has every known commit.
pub(crate) async fn check_key(context: &Context, dataset: &Dataset, key: &DeclaredKey) -> Result<Sequence> {
    let state = context.catalog.get_state();
    let last_sequence = state.last_sequence;
    if !state.may_have_commits(dataset) {
        return Ok(last_sequence);
    }
    let publication = context.catalog.wait_until(|state| state.published.sequence >= last_sequence);
    let state = tokio::time::timeout(context.settings().bulk_rpc_timeout, publication).await;
    let state = state.map_err(|_| ClusterError::ReplicaBehind(last_sequence))?;
    let checked_sequence = state.published.sequence;
    let declaration = DeclareKey { dataset_id: dataset.id, key: key.clone(), checked_sequence };
    let create_request = |range| FindKeyCollision { declaration: declaration.clone(), range };
    let collision = call_partitions(context, &state, create_request).await?.into_iter().flatten().next();
    let Some(KeyCollision { user_id, timestamp, event_type }) = collision else { return Ok(checked_sequence) };
    let message = format!(
        "the key {:?} would merge stored events, such as two {event_type:?} events of user {:?} at {}; add a \
         property that distinguishes them to the key, or delete or replace them first",
        declaration.key.get_names(),
        user_id.as_id().to_string(),
        format_timestamp(timestamp)
    );
    Err(Error::new(ErrorCode::Conflict, message))
}
