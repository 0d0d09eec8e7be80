//! Authenticates tokens and authorizes principals.

use std::sync::Arc;

use userseq_catalog::TABLE_STORAGE_PREFIX;
use userseq_cluster::Node;
use userseq_model::{Error, ErrorCode, Principal, Result, Role, format_timestamp};

use crate::{Revocations, read_dataset};

/// Returns the principal of a token that has a valid signature. The token may be expired or revoked.
pub type TokenVerifier = Box<dyn Fn(&str) -> Result<Principal> + Send + Sync>;

/// Decides who the bearer of a token is.
pub struct Authenticator {
    node: Node,
    token_verifier: Option<TokenVerifier>,
    revocations: Arc<Revocations>,
}

impl Authenticator {
    pub(crate) fn new(node: Node, token_verifier: Option<TokenVerifier>, revocations: Arc<Revocations>) -> Self {
        Self { node, token_verifier, revocations }
    }

    /// Returns whether the node has a cluster secret.
    pub fn requires_token(&self) -> bool {
        self.token_verifier.is_some()
    }

    /// The revoked tokens.
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// Returns the principal of `token`, unless it is forged, expired or revoked, or this node is too far behind the
    /// catalog to know. A front end with long-lived connections must call it for every request.
    pub async fn authenticate(&self, token: &str) -> Result<Principal> {
        let principal = self.verify_signature(token)?;
        if self.requires_token() {
            self.check_validity(&principal, self.revocations.confirm_recent()).await?;
        }
        Ok(self.node.catalog().get_state().resolve_namespace(&principal, None).unwrap_or(principal))
    }

    /// The first half of [`Self::authenticate`].
    pub fn verify_signature(&self, token: &str) -> Result<Principal> {
        self.token_verifier.as_ref().map_or_else(|| Ok(Principal::for_loopback()), |verify_token| verify_token(token))
    }

    /// Fails if `principal` is expired or revoked, either before or after `refresh` has updated [`Self::revocations`].
    pub async fn check_validity(&self, principal: &Principal, refresh: impl Future<Output = Result<()>>) -> Result<()> {
        self.check_known_validity(principal)?;
        refresh.await?;
        self.check_known_validity(principal)
    }

    fn check_known_validity(&self, principal: &Principal) -> Result<()> {
        let refuse =
            |reason: &str| Err(Error::new(ErrorCode::Unauthorized, format!("token {:?} {reason}", principal.name)));
        let now = self.node.get_corrected_time();
        if let Some(expires_at) = principal.expires_at.filter(|expires_at| *expires_at <= now) {
            return refuse(&format!("expired at {}", format_timestamp(expires_at)));
        }
        if *principal != Principal::for_report_link() && self.revocations.is_revoked(&principal.name) {
            return refuse("is revoked; its replacement needs another name");
        }
        Ok(())
    }
}

/// Checks that `principal` has `role` on all events of the dataset `name`.
pub fn authorize_dataset(principal: &Principal, role: Role, name: &str) -> Result<()> {
    check_dataset_name(name)?;
    principal.authorize_dataset(role, name)
}

/// Checks that `principal` may read the events of the dataset `name` that pass its row filter, whose properties the dataset
/// must have. The caller must disclose no other events, and no object outside the principal's namespace.
pub async fn authorize_filtered_access(node: &Node, principal: &Principal, name: &str) -> Result<()> {
    check_dataset_name(name)?;
    principal.authorize_filtered_access(name)?;
    if principal.row_filter.is_empty() || principal.row_filter.to_matcher(&node.get_dataset(name).await?.schema).is_ok()
    {
        return Ok(());
    }
    // Another node may have just added the property.
    principal.row_filter.to_matcher(&read_dataset(node, name).await?.schema).map(drop)
}

/// Refuses the hidden storage of a table.
fn check_dataset_name(name: &str) -> Result<()> {
    if name.starts_with(TABLE_STORAGE_PREFIX) {
        return Err(Error::invalid_request(format!("dataset name {name:?} must not start with '.'")));
    }
    Ok(())
}
