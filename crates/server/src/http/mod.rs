//! The HTTP interface: its routes and what their handlers share. `docs/http-api.md` documents every endpoint.
//!
//! Handlers do no CPU-heavy work on the async threads, and are dropped when their client disconnects.

mod access;
mod audit;
mod body;
mod cluster;
mod datasets;
mod error;
mod events;
mod export;
mod extract;
mod loads;
mod metrics;
mod queries;

use std::sync::Arc;

use axum::Router;
use axum::middleware::from_fn_with_state;
use axum::routing::{delete, get, post, put};
use tokio::sync::Semaphore;
use userseq_cluster::{Node, NodeConfig};
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::{Environment, Rpc, grpc};

use self::body::UploadBudget;
use self::metrics::Metrics;
use self::queries::RunningQueries;
use crate::security::ClusterSecret;

/// The memory for request bodies on a node without a memory limit.
const DEFAULT_UPLOAD_BYTES: u64 = 2 << 30;

/// The state that all handlers share.
pub(crate) struct Api {
    environment: Environment,
    node: Node,
    secret: Option<ClusterSecret>,
    advertised_host: String,
    uploads: UploadBudget,
    /// Bounds the bodies that are parsed at one time, and with them the threads and the memory for decompression.
    parser_slots: Arc<Semaphore>,
    running_queries: RunningQueries,
    metrics: Metrics,
}

/// The extractor of the shared state.
type ApiState = axum::extract::State<Arc<Api>>;

impl Api {
    pub fn new(
        environment: Environment,
        node: Node,
        config: &NodeConfig,
        secret: Option<ClusterSecret>,
        advertised_host: &str,
    ) -> Arc<Self> {
        Arc::new(Self {
            environment,
            node,
            secret,
            advertised_host: advertised_host.to_owned(),
            uploads: UploadBudget::new(config.memory_limit.map_or(DEFAULT_UPLOAD_BYTES, |limit| limit / 16) as usize),
            // A live batch need not wait for the slices of a bulk load, even on one core.
            parser_slots: Arc::new(Semaphore::new(config.thread_count + 2)),
            running_queries: RunningQueries::default(),
            metrics: Metrics::new(),
        })
    }

    /// Runs `work` to its end even if the client disconnects.
    async fn run_to_completion<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let outcome = self.environment.spawn(work).await;
        outcome.map_err(|_| Error::new(ErrorCode::NoQuorum, "the node is shutting down"))?
    }
}

/// Returns every route of a node's port.
pub(crate) fn create_router(api: Arc<Api>, rpc: Rpc) -> Router {
    let unauthenticated_routes = Router::new()
        .route("/v1/health", get(cluster::check_health))
        .route("/v1/ready", get(cluster::check_readiness))
        .method_not_allowed_fallback(error::reject_method);
    let node_routes = grpc::create_router(rpc).route_layer(from_fn_with_state(api.clone(), access::authenticate_node));
    create_client_routes()
        .layer(from_fn_with_state(api.clone(), audit::audit_request))
        .merge(unauthenticated_routes)
        .with_state(api)
        .merge(node_routes)
}

fn create_client_routes() -> Router<Arc<Api>> {
    const SLICE_PATH: &str = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}/attempts/{attempt}/slices/{index}";
    Router::new()
        .route("/metrics", get(metrics::get_metrics))
        .route("/v1/cluster", get(cluster::get_cluster))
        .route("/v1/cluster/partitions", get(cluster::list_partitions))
        .route("/v1/cluster/init", post(cluster::init_cluster))
        .route("/v1/cluster/remove-node", post(cluster::remove_node))
        .route("/v1/cluster/override-quorum", post(cluster::override_quorum))
        .route("/v1/queries", get(queries::list_queries))
        .route("/v1/queries/{query_id}", delete(queries::cancel_query))
        .route("/v1/datasets", get(datasets::list_datasets))
        .route("/v1/datasets/{dataset}", get(datasets::get_dataset).put(datasets::put_dataset))
        .route("/v1/datasets/{dataset}/compact", post(datasets::compact_dataset))
        .route("/v1/datasets/{dataset}/events", post(events::commit_events))
        .route("/v1/datasets/{dataset}/query", post(queries::run_query))
        .route("/v1/datasets/{dataset}/export", get(export::export_dataset))
        .route("/v1/datasets/{dataset}/loads", post(loads::begin_load))
        .route("/v1/datasets/{dataset}/loads/{load_id}", delete(loads::abort_load))
        .route("/v1/datasets/{dataset}/loads/{load_id}/commit", post(loads::commit_load))
        .route("/v1/datasets/{dataset}/loads/{load_id}/parts/{part}", put(loads::finish_part))
        .route(SLICE_PATH, put(loads::add_slice))
        .method_not_allowed_fallback(error::reject_method)
        .fallback(error::reject_route)
}
