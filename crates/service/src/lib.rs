//! What a node does for its clients, independent of their protocol. [`Services`] is the entry point.
//!
//! Invariants:
//! - Every operation takes a [`Principal`] and authorizes it before it reads an upload or discloses anything.
//! - [`authorize_dataset`] refuses a principal with a row filter. Only an operation that applies the filter, and uses the
//!   principal's namespace, calls [`authorize_filtered_access`] instead.
//! - Operations do no CPU-heavy work on the async threads, and dropping their future is safe at any point.
//! - Like `userseq_cluster`, this crate observes the world only through its environment and a [`Disk`], so it runs
//!   deterministically under simulation.

mod access;
mod datasets;
mod query;
mod revocations;
mod upload;
mod write;

use std::sync::Arc;

pub use access::{Authenticator, TokenVerifier, authorize_dataset, authorize_filtered_access};
pub use datasets::{describe_dataset, read_dataset, read_dataset_with_quorum};
pub use query::{AdmittedExport, ExportPart, ExportPermit, ExportRequest, QueryService, SnapshotReader};
pub use revocations::Revocations;
pub use upload::{SpoolFile, SpoolHandle, Upload, UploadSpool};
use userseq_cluster::{Node, NodeConfig};
pub use userseq_model::{Principal, Role};
use userseq_runtime::Environment;
use userseq_storage::Disk;
pub use write::{
    BatchRequest, ColumnStatistics, InferenceOptions, InferredSchema, RequestKey, SliceOptions, TableRequest,
    WriteService,
};

/// The tracing target of the audit log.
pub const AUDIT_TARGET: &str = "userseq::audit";

/// The services of one node. Cheap to clone; all front ends must share one instance, since it holds the memory budgets.
#[derive(Clone)]
pub struct Services {
    /// Turns a token into a [`Principal`].
    pub authenticator: Arc<Authenticator>,
    /// Reads.
    pub queries: Arc<QueryService>,
    /// Writes.
    pub writes: Arc<WriteService>,
}

impl Services {
    /// Starts the services of `node`, which runs with `config` on `disk`. Without a `token_verifier`, every caller is an
    /// administrator.
    pub async fn start(
        environment: &Environment,
        node: &Node,
        config: &NodeConfig,
        disk: Arc<dyn Disk>,
        spool: Arc<dyn UploadSpool>,
        token_verifier: Option<TokenVerifier>,
    ) -> Self {
        let revocations = Revocations::start(environment, node.catalog().clone(), disk).await;
        Self {
            authenticator: Arc::new(Authenticator::new(node.clone(), token_verifier, revocations)),
            queries: Arc::new(QueryService::new(environment.clone(), node.clone(), config)),
            writes: Arc::new(WriteService::new(environment.clone(), node.clone(), config, spool)),
        }
    }
}
