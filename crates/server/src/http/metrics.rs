//! The Prometheus metrics of one node. A scrape reads only local state, so its cost does not grow with the cluster.

use std::sync::atomic::AtomicU64;

use axum::Extension;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use userseq_model::{QueryResponse, QueryResult, get_lag_seconds};
use userseq_runtime::Traffic;

use super::access::Caller;
use super::error::ApiResult;
use super::{Api, ApiState};
use crate::security::Role;

const PREFIX: &str = "userseq";
const OPEN_METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const LATENCY_BUCKETS: [f64; 13] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0];

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

/// The counters and histograms. Label values come from fixed sets, never from a request.
pub(super) struct Metrics {
    registry: Registry,
    requests: Family<Labels<2>, Counter>,
    request_seconds: Family<Labels<1>, Histogram>,
    query_seconds: Family<Labels<1>, Histogram>,
    query_cpu_seconds: Family<Labels<1>, Counter<f64, AtomicU64>>,
    query_phase_seconds: Family<Labels<1>, Histogram>,
    live_events: Counter,
}

impl Metrics {
    pub fn new() -> Self {
        let create_histogram: fn() -> Histogram = || Histogram::new(LATENCY_BUCKETS);
        let mut metrics = Self {
            registry: Registry::with_prefix(PREFIX),
            requests: Family::default(),
            request_seconds: Family::new_with_constructor(create_histogram),
            query_seconds: Family::new_with_constructor(create_histogram),
            query_cpu_seconds: Family::default(),
            query_phase_seconds: Family::new_with_constructor(create_histogram),
            live_events: Counter::default(),
        };
        let Self {
            registry,
            requests,
            request_seconds,
            query_seconds,
            query_cpu_seconds,
            query_phase_seconds,
            live_events,
        } = &mut metrics;
        registry.register("http_requests", "Requests by route and status", requests.clone());
        registry.register("http_request_seconds", "Request latency by route", request_seconds.clone());
        registry.register("query_seconds", "Latency of answered queries by type", query_seconds.clone());
        registry.register("query_cpu_seconds", "CPU time that answered queries report", query_cpu_seconds.clone());
        registry.register("query_phase_seconds", "Critical path of answered queries", query_phase_seconds.clone());
        registry.register("live_events", "Rows in the live batches that this node acknowledged", live_events.clone());
        metrics
    }

    pub fn record_request(&self, route: &str, status: u16, seconds: f64) {
        self.requests.get_or_create(&[("route", route.to_owned()), ("status", status.to_string())]).inc();
        self.request_seconds.get_or_create(&[("route", route.to_owned())]).observe(seconds);
    }

    pub fn record_query(&self, response: &QueryResponse, seconds: f64) {
        let query_type = match response.result {
            QueryResult::Count { .. } => "count",
            QueryResult::Funnel { .. } => "funnel",
            QueryResult::Retention { .. } => "retention",
            QueryResult::Paths { .. } => "paths",
            QueryResult::Attribution { .. } => "attribution",
            QueryResult::Frequency { .. } => "frequency",
            QueryResult::Users { .. } => "users",
            QueryResult::Timeline { .. } => "timeline",
        };
        let labels = [("type", query_type.to_owned())];
        self.query_seconds.get_or_create(&labels).observe(seconds);
        self.query_cpu_seconds.get_or_create(&labels).inc_by(response.stats.cpu_seconds);
        for (phase, seconds) in response.stats.critical_path.list_phases() {
            self.query_phase_seconds.get_or_create(&[("phase", phase.to_owned())]).observe(seconds);
        }
    }

    pub fn record_live_events(&self, event_count: u64) {
        self.live_events.inc_by(event_count);
    }
}

/// Returns this node's metrics as OpenMetrics text.
#[utoipa::path(get, path = "/metrics", responses((status = OK)))]
pub(super) async fn get_metrics(State(api): ApiState, Extension(principal): Caller) -> ApiResult<impl IntoResponse> {
    principal.authorize_cluster(Role::Read)?;
    let mut gauges = collect_gauges(&api).await;
    register_rpc_traffic(&api, &mut gauges);
    let mut text = String::new();
    encode_registry(&mut text, &api.metrics.registry)
        .and_then(|()| encode(&mut text, &gauges))
        .expect("writing to a string cannot fail");
    Ok(([(CONTENT_TYPE, OPEN_METRICS_CONTENT_TYPE)], text))
}

fn register_rpc_traffic(api: &Api, registry: &mut Registry) {
    let traffic = api.node.get_rpc_traffic();
    let mut add = |name: &str, help: &str, get_count: fn(&Traffic) -> u64| {
        let family = Family::<Labels<1>, Counter>::default();
        for (service, traffic) in &traffic {
            family.get_or_create(&[("service", (*service).to_owned())]).inc_by(get_count(traffic));
        }
        registry.register(name, help, family);
    };
    add("rpc_sent_messages", "Requests and responses sent to other nodes", |traffic| traffic.sent.message_count);
    add("rpc_sent_bytes", "Their payload", |traffic| traffic.sent.byte_count);
    add("rpc_received_messages", "Requests and responses from other nodes", |traffic| traffic.received.message_count);
    add("rpc_received_bytes", "Their payload", |traffic| traffic.received.byte_count);
}

async fn collect_gauges(api: &Api) -> Registry {
    let progress = api.node.read_progress().await.unwrap_or_default();
    let mut registry = Registry::with_prefix(PREFIX);
    let mut add = |name: &str, help: &str, value: f64| registry.register(name, help, ConstGauge::new(value));
    add("ready", "Whether this node can answer queries", f64::from(api.node.check_ready().is_ok()));
    add("running_queries", "Queries that this node is coordinating", api.queries.count_running_queries() as f64);

    let (event_count, byte_count) =
        progress.ranges.iter().fold((0, 0), |sums, range| (sums.0 + range.event_count, sums.1 + range.byte_count));
    let recovering_count = progress.ranges.iter().filter(|range| range.is_recovering).count();
    add("stored_events", "Events in this node's replicas", event_count as f64);
    add("stored_bytes", "Size of this node's replicas", byte_count as f64);
    add("disk_available_bytes", "Free space on this node's disk", progress.available_bytes as f64);
    add("recovering_replicas", "Replicas that this node is copying from a peer", recovering_count as f64);

    let cache = api.node.get_cache_statistics();
    add("cache_bytes", "Size of the cached columns", cache.byte_count as f64);
    add("cache_capacity_bytes", "Size above which columns are evicted", cache.capacity_bytes as f64);
    add("run_read_bytes", "Bytes read from run files since the node started", cache.read_bytes as f64);
    add("cache_displaced_bytes", "Bytes evicted while in use since the node started", cache.displaced_bytes as f64);
    let projections = api.node.get_projection_statistics();
    add("projection_bytes", "Size of the projections", projections.byte_count as f64);
    add(
        "projection_built_rows",
        "Rows added to projections since the node started",
        projections.built_row_count as f64,
    );

    let stores = api.node.list_store_statistics();
    let delta_event_count: u64 = stores.iter().map(|store| store.delta_event_count).sum();
    let max_layer_count = stores.iter().map(|store| store.layer_count - store.sealed_layer_count).max().unwrap_or(0);
    add("delta_events", "Stored events that no compaction has folded into a base", delta_event_count as f64);
    add("max_store_layers", "The most layers in one store, apart from its sealed windows", max_layer_count as f64);
    let pending_swap_count = stores.iter().filter(|store| store.has_pending_swap).count();
    add("pending_swaps", "Stores whose base swap is due or running", pending_swap_count as f64);

    // Until then the catalog's state may be empty or stale, and a missing series is better than a wrong one.
    if api.node.catalog().is_ready() {
        let state = api.node.catalog().get_state();
        let lag_seconds = get_lag_seconds(state.published.watermark, api.environment.get_wall_time());
        let under_replicated_count = api.node.count_under_replicated_partitions().await;
        let unavailable_count = api.node.count_unavailable_partitions().await;
        add("snapshot", "The newest snapshot", api.node.record_returned_snapshot().sequence.0 as f64);
        add("watermark_lag_seconds", "The current time minus the watermark", lag_seconds);
        add("log_segments", "Log segments that some replica has not flushed", state.segments.len() as f64);
        add(
            "under_replicated_partitions",
            "Partitions with too few current replicas or zones",
            under_replicated_count as f64,
        );
        add("unavailable_partitions", "Partitions with no live, intact replica", unavailable_count as f64);
    }
    registry
}
