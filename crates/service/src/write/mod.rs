//! The write service: live batches, bulk loads, tables, deletions and the definitions of datasets.

mod batches;
mod definitions;
mod deletions;
mod identity;
mod inference;
mod load_columns;
mod loads;
mod new_columns;
mod parse_settings;
mod parser;
mod renames;
mod slices;
mod tables;

use std::sync::Arc;

use serde::Serialize;
use tokio::sync::Semaphore;
use userseq_catalog::IdempotencyKey;
use userseq_cluster::{Node, NodeConfig};
use userseq_formats::BodyBudget;
use userseq_runtime::Environment;

pub use self::batches::BatchRequest;
pub use self::inference::{ColumnStatistics, InferenceOptions, InferredSchema};
pub use self::slices::SliceOptions;
pub use self::tables::TableRequest;
use crate::upload::{UploadBudget, UploadSpool};

/// The memory for request bodies on a node without a memory limit.
const DEFAULT_UPLOAD_BYTES: u64 = 2 << 30;
/// Decoded bodies may take half of the memory limit, and at least this, which holds a full slice of a client's load.
const MIN_DECODED_BODY_BYTES: u64 = 256 << 20;

/// Commits the writes that one node receives.
pub struct WriteService {
    environment: Environment,
    node: Node,
    uploads: UploadBudget,
    slice_uploads: UploadBudget,
    decoded_bodies: BodyBudget,
    /// Bounds the bodies that are parsed at one time, and with them the threads and the memory for decompression.
    parser_slots: Arc<Semaphore>,
    max_reader_table_count: usize,
}

impl WriteService {
    pub(crate) fn new(environment: Environment, node: Node, config: &NodeConfig, spool: Arc<dyn UploadSpool>) -> Self {
        let upload_bytes = config.memory_limit.map_or(DEFAULT_UPLOAD_BYTES, |limit| limit / 16);
        let decoded_bytes = config.memory_limit.map_or(u64::MAX, |limit| (limit / 2).max(MIN_DECODED_BODY_BYTES));
        Self {
            environment,
            node,
            uploads: UploadBudget::new(upload_bytes as usize, Arc::clone(&spool)),
            slice_uploads: UploadBudget::for_slices(upload_bytes as usize / 2, spool),
            decoded_bodies: BodyBudget::new(decoded_bytes).with_free_memory(config.settings.read_free_bytes),
            // A live batch need not wait for a table or for the inference of a schema, even on one core.
            parser_slots: Arc::new(Semaphore::new(config.thread_count + 2)),
            max_reader_table_count: config.settings.max_reader_table_count,
        }
    }
}

/// A client's idempotency key, with the operation and the target of its request. The default is no key.
#[derive(Clone, Debug, Default)]
pub struct RequestKey(Option<[String; 3]>);

impl RequestKey {
    /// `operation` and `target` may have any form, such as an HTTP method and path.
    pub fn new(idempotency_key: Option<String>, operation: String, target: String) -> Self {
        Self(idempotency_key.map(|key| [key, operation, target]))
    }

    /// Returns a key that only the copies of this request have. `content` is what its body asks for.
    pub fn bind(&self, content: &impl Serialize) -> Option<IdempotencyKey> {
        self.0.as_ref().map(|request| IdempotencyKey::hash_request(&(request, content)))
    }
}
