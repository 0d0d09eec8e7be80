//! Commits the changes that a client may send several times, through several nodes.

use userseq_catalog::{ApplyOnce, DatasetId, IdempotencyKey, RequestedChange, Sequence};
use userseq_model::{ErrorCode, Result};

use crate::Node;

impl Node {
    /// Applies `change`, or returns the outcome of the request that had `key` within the last hour.
    ///
    /// A `change` that is `not_found` counts as such a request: it may repeat one that removed its target, and its own
    /// late copy must spare a target that is created afterwards.
    pub async fn apply_once(&self, key: Option<IdempotencyKey>, change: Result<RequestedChange>) -> Result<Sequence> {
        let (change, own_error) = match change {
            Err(error) if error.code == ErrorCode::NotFound && key.is_some() => {
                (RequestedChange::NotFound, Some(error))
            }
            change => (change?, None),
        };
        let key = key.unwrap_or_else(|| self.context.generate_idempotency_key(DatasetId(0)));
        self.catalog().propose(ApplyOnce { key, change }).await?.map_err(|error| own_error.unwrap_or(error))
    }
}
