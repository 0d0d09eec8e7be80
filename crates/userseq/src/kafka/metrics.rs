//! Serves the lag of a consumer to Prometheus.

use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use super::Consumer;
use super::connection::TopicConnection;

const OPEN_METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Answers `GET /metrics` on `listener`.
pub async fn serve_metrics(consumer: Arc<Consumer>, listener: TcpListener) -> Result<()> {
    let connection = Arc::new(TopicConnection::open_without_log(&consumer.topic)?);
    let polled_connection = Arc::clone(&connection);
    let handle_request = async move || match encode_metrics(&consumer, &connection).await {
        Ok(text) => Ok(([(CONTENT_TYPE, OPEN_METRICS_CONTENT_TYPE)], text)),
        Err(error) => Err((StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n"))),
    };
    tokio::select! {
        outcome = axum::serve(listener, Router::new().route("/metrics", get(handle_request))) => Ok(outcome?),
        () = polled_connection.discard_events() => unreachable!("the stream of events does not end"),
    }
}

/// Asks both clusters, so that the lag also grows while a worker is stuck, and for a partition that nobody reads.
async fn encode_metrics(consumer: &Consumer, connection: &TopicConnection) -> Result<String> {
    let offsets = consumer.client.get_offsets(&consumer.dataset, &consumer.source).await?;
    let [lags, committed_offsets] = [(); 2].map(|()| Family::<[(&str, String); 3], Gauge>::default());
    for (partition, range) in connection.fetch_offset_ranges(&connection.list_partitions()?)? {
        let labels = [
            ("dataset", consumer.dataset.clone()),
            ("topic", consumer.topic.name.clone()),
            ("partition", partition.to_string()),
        ];
        let next_offset = offsets.get(&partition).copied().unwrap_or(range.start);
        committed_offsets.get_or_create(&labels).set(next_offset.cast_signed());
        lags.get_or_create(&labels).set(range.end.saturating_sub(next_offset).cast_signed());
    }
    let (mut registry, mut text) = (Registry::with_prefix("userseq_consumer"), String::new());
    registry.register("lag_messages", "Offsets of the topic that the dataset has not committed", lags);
    registry.register("committed_offset", "The next offset to read", committed_offsets);
    encode(&mut text, &registry)?;
    Ok(text)
}
