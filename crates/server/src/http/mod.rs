//! The HTTP interface: its routes and what their handlers share. `docs/http-api.md` gives an overview.
//!
//! Handlers do no CPU-heavy work on the async threads, and are dropped when their client disconnects.

mod access;
mod audit;
mod body;
mod cluster;
mod dashboards;
mod datasets;
mod deletions;
mod download;
mod error;
mod events;
mod export;
mod extract;
mod flat_results;
mod identity;
mod inference;
mod loads;
mod metrics;
mod objects;
mod offsets;
mod openapi;
mod parse_settings;
mod queries;
mod query_parameters;
mod read_only;
mod reports;
mod response_length;
mod revocations;
mod schedule_runner;
mod schedules;
mod scheduling;
mod sql;
mod tables;
mod views;

use std::sync::Arc;

use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::get;
use axum::{Json, Router};
use tokio::sync::Semaphore;
use userseq_cluster::{Node, NodeConfig};
use userseq_runtime::{Environment, Rpc, grpc};
use userseq_service::{Authenticator, QueryService, Services, WriteService};
use userseq_sql::SqlService;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::metrics::Metrics;
pub(crate) use self::schedule_runner::run_schedules;
use crate::objects::ObjectReader;
use crate::outputs::OutputWriter;
pub(crate) use access::NodeAccess;
pub(crate) use read_only::create_read_only_router;

/// One object per GiB of the memory limit is read at a time. Each takes about 300 MB.
const MEMORY_BYTES_PER_OBJECT: u64 = 1 << 30;

/// The state that all handlers share.
pub(crate) struct Api {
    environment: Environment,
    node: Node,
    authenticator: Arc<Authenticator>,
    queries: Arc<QueryService>,
    writes: Arc<WriteService>,
    sql: Arc<SqlService>,
    advertised_host: String,
    /// That of the cluster secret, if there is one.
    secret_id: Option<u64>,
    objects: ObjectReader,
    outputs: OutputWriter,
    /// Bounds the objects that are downloaded or parsed at one time.
    object_slots: Semaphore,
    metrics: Metrics,
}

/// The extractor of the shared state.
type ApiState = axum::extract::State<Arc<Api>>;

impl Api {
    /// Returns whether the secret has been replaced since a link or a schedule recorded `secret_id`.
    fn is_secret_replaced(&self, secret_id: Option<u64>) -> bool {
        self.secret_id.zip(secret_id).is_some_and(|(current_id, recorded_id)| current_id != recorded_id)
    }

    pub fn new(
        environment: Environment,
        node: Node,
        config: &NodeConfig,
        Services { authenticator, queries, writes }: Services,
        sql: Arc<SqlService>,
        (advertised_host, secret_id): (&str, Option<u64>),
        (objects, outputs): (ObjectReader, OutputWriter),
    ) -> Arc<Self> {
        let max_object_count =
            config.memory_limit.map_or(usize::MAX, |limit| (limit / MEMORY_BYTES_PER_OBJECT) as usize);
        Arc::new(Self {
            secret_id,
            environment,
            node,
            authenticator,
            queries,
            writes,
            sql,
            advertised_host: advertised_host.to_owned(),
            objects,
            outputs,
            object_slots: Semaphore::new(config.thread_count.min(max_object_count).max(1)),
            metrics: Metrics::new(),
        })
    }

    async fn read_available_bytes(&self) -> userseq_model::Result<u64> {
        Ok(self.node.read_progress().await?.available_bytes)
    }
}

/// Returns every route of a node's port.
pub(crate) fn create_router(api: Arc<Api>, rpc: Rpc) -> Router {
    let health_routes =
        OpenApiRouter::new().routes(routes!(cluster::check_health)).routes(routes!(cluster::check_readiness));
    let (health_routes, health_document) = health_routes.split_for_parts();
    let (client_routes, client_document) = create_client_routes().split_for_parts();
    let document = Json(Arc::new(openapi::complete_document(client_document.merge_from(health_document))));
    let (has_secret, advertised_host) = (api.authenticator.requires_token(), api.advertised_host.as_str().into());
    let node_routes = create_node_routes(rpc, NodeAccess { has_secret, advertised_host });
    client_routes
        .route_layer(from_fn_with_state(document.0.clone(), query_parameters::check_query_parameters))
        .route("/v1/openapi.json", get(|| async { document }))
        .method_not_allowed_fallback(error::reject_method)
        .fallback(error::reject_route)
        .layer(from_fn(response_length::check_response_length))
        .layer(from_fn_with_state(api.clone(), audit::audit_request))
        .merge(
            health_routes.merge(userseq_workbench::create_router()).method_not_allowed_fallback(error::reject_method),
        )
        .with_state(api)
        .merge(node_routes)
}

fn create_node_routes(rpc: Rpc, access: NodeAccess) -> Router {
    grpc::create_router(rpc).route_layer(from_fn_with_state(access, access::authenticate_node))
}

/// Each handler declares its own method and path, for both the router and the OpenAPI document.
fn create_client_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(cluster::get_cluster))
        .routes(routes!(cluster::get_snapshot))
        .routes(routes!(cluster::list_partitions))
        .routes(routes!(cluster::init_cluster))
        .routes(routes!(cluster::remove_node))
        .routes(routes!(cluster::override_quorum))
        .routes(routes!(revocations::revoke_token))
        .routes(routes!(revocations::list_revocations))
        .routes(routes!(scheduling::put_group))
        .routes(routes!(scheduling::delete_group))
        .routes(routes!(scheduling::list_groups))
        .routes(routes!(scheduling::get_usage))
        .routes(routes!(cluster::abandon_data))
        .routes(routes!(datasets::list_datasets))
        .routes(routes!(datasets::get_dataset))
        .routes(routes!(datasets::put_dataset))
        .routes(routes!(datasets::rename_property))
        .routes(routes!(datasets::get_dataset_status))
        .routes(routes!(datasets::compact_dataset))
        .routes(routes!(parse_settings::get_parse_settings))
        .routes(routes!(parse_settings::patch_parse_settings))
        .routes(routes!(parse_settings::record_part_settings))
        .routes(routes!(identity::declare_identity))
        .routes(routes!(identity::get_write_history))
        .routes(routes!(identity::record_part_history))
        .routes(routes!(deletions::delete_events))
        .routes(routes!(deletions::list_deletions))
        .routes(routes!(deletions::get_last_erasure))
        .routes(routes!(deletions::drop_dataset))
        .routes(routes!(deletions::set_time_to_live))
        .routes(routes!(deletions::get_purge_status))
        .routes(routes!(events::commit_events))
        .routes(routes!(offsets::list_offsets))
        .routes(routes!(offsets::get_offsets))
        .routes(routes!(inference::collect_statistics))
        .routes(routes!(inference::infer_schema))
        .routes(routes!(loads::list_loads))
        .routes(routes!(loads::begin_load))
        .routes(routes!(loads::add_slice))
        .routes(routes!(loads::finish_part))
        .routes(routes!(loads::record_part_fingerprint))
        .routes(routes!(loads::commit_load))
        .routes(routes!(loads::abort_load))
        .routes(routes!(objects::list_objects))
        .routes(routes!(objects::infer_definition))
        .routes(routes!(objects::load_object))
        .routes(routes!(tables::list_tables))
        .routes(routes!(tables::put_table))
        .routes(routes!(tables::save_audience))
        .routes(routes!(tables::export_table))
        .routes(routes!(tables::drop_table))
        .routes(routes!(reports::list_reports))
        .routes(routes!(reports::get_report))
        .routes(routes!(reports::put_report))
        .routes(routes!(reports::delete_report))
        .routes(routes!(reports::run_report))
        .routes(routes!(reports::create_link))
        .routes(routes!(reports::revoke_link))
        .routes(routes!(reports::follow_link))
        .routes(routes!(dashboards::list_dashboards))
        .routes(routes!(dashboards::get_dashboard))
        .routes(routes!(dashboards::put_dashboard))
        .routes(routes!(dashboards::delete_dashboard))
        .routes(routes!(schedules::list_schedules))
        .routes(routes!(schedules::put_schedule))
        .routes(routes!(schedules::delete_schedule))
        .routes(routes!(queries::run_query))
        .routes(routes!(sql::run_sql))
        .routes(routes!(views::list_views))
        .routes(routes!(views::restore_view))
        .routes(routes!(queries::list_queries))
        .routes(routes!(queries::cancel_query))
        .routes(routes!(export::export_dataset))
        .routes(routes!(export::export_tiles))
        .routes(routes!(export::list_tiles))
        .routes(routes!(export::create_pin))
        .routes(routes!(export::renew_pin))
        .routes(routes!(metrics::get_metrics))
}
