//! What a node knows of revoked credentials, and whether that knowledge is current.
//!
//! Invariants:
//! - A revoked name that the node has seen is refused after a restart too, before the node has reached the catalog.
//! - The knowledge counts as current only while the node's copy of the catalog advances, which it does in every epoch.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_catalog::Catalog;
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::{Environment, frame};
use userseq_storage::Disk;

const PATH: &str = "revocations";
/// How long a node that is cut off from the catalog goes on accepting credentials. It outlasts an election.
const MAX_STATE_AGE: Duration = Duration::from_secs(15);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Follows the revocations of the catalog.
pub struct Revocations {
    catalog: Catalog,
    /// The names that the file had at the start.
    stored_names: BTreeSet<String>,
    last_change_time: Mutex<Option<Instant>>,
}

impl Revocations {
    /// Reads the names that earlier runs stored on `disk`, and keeps the file up to date.
    pub(crate) async fn start(environment: &Environment, catalog: Catalog, disk: Arc<dyn Disk>) -> Arc<Self> {
        let reader = Arc::clone(&disk);
        let stored_names = environment.run_blocking(move || read_names(&*reader)).await.unwrap_or_else(|error| {
            tracing::warn!(%error, path = PATH, "cannot read the revoked names; the catalog will supply them");
            BTreeSet::new()
        });
        let revocations = Arc::new(Self { catalog, stored_names, last_change_time: Mutex::new(None) });
        environment.spawn(Arc::clone(&revocations).record_changes());
        environment.spawn(Arc::clone(&revocations).store_names(environment.clone(), disk));
        revocations
    }

    /// Returns whether this node knows that the tokens with `name` are revoked.
    pub fn is_revoked(&self, name: &str) -> bool {
        self.stored_names.contains(name) || self.catalog.get_state().revoked_token_names.contains(name)
    }

    /// Fails unless this node has had contact with the catalog within [`MAX_STATE_AGE`].
    pub async fn confirm_recent(&self) -> Result<()> {
        self.catalog.check_ready()?;
        let is_recent = self.last_change_time.lock().is_some_and(|time| time.elapsed() < MAX_STATE_AGE);
        if is_recent { Ok(()) } else { self.confirm_current().await }
    }

    /// Fails unless this node has every revocation that was acknowledged before the call.
    pub async fn confirm_current(&self) -> Result<()> {
        self.catalog.check_ready()?;
        let state = tokio::time::timeout(CONFIRMATION_TIMEOUT, self.catalog.read_linearizable()).await;
        state.ok().and_then(Result::ok).map(drop).ok_or_else(|| {
            let message = "this node cannot learn whether the credentials are revoked: the catalog does not answer";
            Error::new(ErrorCode::NoQuorum, message)
        })
    }

    async fn record_changes(self: Arc<Self>) {
        let mut position = self.catalog.get_state().position;
        loop {
            position = self.catalog.wait_until(|state| state.position != position).await.position;
            *self.last_change_time.lock() = Some(Instant::now());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn store_names(self: Arc<Self>, environment: Environment, disk: Arc<dyn Disk>) {
        let mut name_count = 0;
        loop {
            let state = self.catalog.wait_until(|state| state.revoked_token_names.len() != name_count).await;
            let names = BTreeSet::from_iter(self.stored_names.iter().chain(&state.revoked_token_names));
            let (disk, content) = (Arc::clone(&disk), frame::encode(&names));
            match environment.run_blocking(move || disk.write_atomic(PATH, &content)).await {
                Ok(()) => name_count = state.revoked_token_names.len(),
                Err(error) => {
                    tracing::warn!(%error, path = PATH, "cannot store the revoked names");
                    tokio::time::sleep(CONFIRMATION_TIMEOUT).await;
                }
            }
        }
    }
}

fn read_names(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    match disk.read(PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        content => frame::decode(&content?).map_err(io::Error::other),
    }
}
