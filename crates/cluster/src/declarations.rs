//! Declares how a dataset identifies its rows. A key is first checked against one replica of each partition.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_catalog::{
    CatalogError, CatalogState, Dataset, DeclareAppend, DeclareKey, IdempotencyKey, Rejection, RequestedChange,
    Sequence,
};
use userseq_model::{Coverage, DeclaredKey, Error, ErrorCode, HashRange, KeyCollision, Result, format_timestamp};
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
    type Response = Result<KeyScan>;
}

/// What a key does to the events of a hash range.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeyScan {
    collision: Option<KeyCollision>,
    keyless_rows: Coverage,
}

impl KeyScan {
    fn merge(mut self, other: Self) -> Self {
        self.keyless_rows.merge(&other.keyless_rows);
        Self { collision: self.collision.or(other.collision), ..self }
    }
}

impl PartitionScanner {
    pub async fn find_key_collision(self: Arc<Self>, request: FindKeyCollision) -> Result<KeyScan> {
        let DeclareKey { dataset_id, key, checked_sequence, .. } = request.declaration;
        let scans = self.scan_stores((dataset_id, request.range, checked_sequence), move |snapshot, range| {
            let collision = snapshot.find_key_collision(range, &key)?;
            Ok(KeyScan { collision, keyless_rows: snapshot.find_keyless_rows(range, &key)? })
        });
        Ok(scans.await?.into_iter().fold(KeyScan::default(), KeyScan::merge))
    }
}

impl Node {
    /// Declares the `key` of a dataset and whether it is `append`, each unless it is `None`, and unless a request had
    /// `request_key` within the last hour.
    ///
    /// Fails with `conflict` if the key would merge events that were acknowledged before the call.
    pub async fn declare_identity(
        &self,
        name: &str,
        key: Option<DeclaredKey>,
        append: Option<bool>,
        request_key: Option<IdempotencyKey>,
    ) -> Result<Arc<Dataset>> {
        loop {
            let dataset = self.resolve_request_target(name, request_key).await?;
            let (state, dataset_id) = (self.catalog().get_state(), dataset.id);
            let is_repeat = request_key.is_some_and(|key| state.find_request_sequence(key).is_some());
            let mut declaration = key
                .clone()
                .filter(|key| *key != dataset.identity.key && !is_repeat)
                .map(|key| DeclareKey { dataset_id, key, checked_sequence: state.last_sequence, keyless_rows: None });
            if let Some(command) = &mut declaration {
                // An invalid key is refused before the scan.
                CatalogState::clone(&state).apply(command).map_err(CatalogError::Rejected)?;
                let (checked_sequence, keyless_rows) = check_key(&self.context, &dataset, &command.key).await?;
                (command.checked_sequence, command.keyless_rows) = (checked_sequence, Some(keyless_rows));
            }
            // A request that changes nothing needs only the record of its key.
            let append = append.filter(|append| *append != dataset.identity.append);
            if declaration.is_none() && append.is_none() && request_key.is_none() {
                return Ok(dataset);
            }
            let append = append.map(|append| DeclareAppend { dataset_id, append });
            match self
                .change_dataset_once(name, request_key, RequestedChange::DeclareIdentity(declaration, append))
                .await
            {
                Err(CatalogError::Rejected(Rejection::Stale(_))) => {}
                outcome => return Ok(outcome?),
            }
        }
    }
}

/// Fails if `key` would merge events of `dataset`. Returns the snapshot that it has checked, which has every known commit,
/// and the rows in it whose key is null.
pub(crate) async fn check_key(context: &Context, dataset: &Dataset, key: &DeclaredKey) -> Result<(Sequence, Coverage)> {
    let state = context.catalog.get_state();
    let last_sequence = state.last_sequence;
    if !state.may_have_commits(dataset) {
        return Ok((last_sequence, Coverage::default()));
    }
    let publication = context.catalog.wait_until(|state| state.published.sequence >= last_sequence);
    let state = tokio::time::timeout(context.settings().bulk_rpc_timeout, publication).await;
    let state = state.map_err(|_| ClusterError::ReplicaBehind(last_sequence))?;
    let checked_sequence = state.published.sequence;
    let declaration = DeclareKey { dataset_id: dataset.id, key: key.clone(), checked_sequence, keyless_rows: None };
    let create_request = |range| FindKeyCollision { declaration: declaration.clone(), range };
    let scans = call_partitions(context, &state, create_request).await?;
    let KeyScan { collision, keyless_rows } = scans.into_iter().fold(KeyScan::default(), KeyScan::merge);
    let Some(KeyCollision { user_id, timestamp, event_type }) = collision else {
        return Ok((checked_sequence, keyless_rows));
    };
    let message = format!(
        "the key {:?} would merge stored events, such as two {event_type:?} events of user {:?} at {}; add a \
         property that distinguishes them to the key, or delete or replace them first",
        declaration.key.get_names(),
        user_id.as_id().to_string(),
        format_timestamp(timestamp)
    );
    Err(Error::new(ErrorCode::Conflict, message))
}
