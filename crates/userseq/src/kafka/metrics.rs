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
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use super::Consumer;
use super::connection::TopicConnection;

const OPEN_METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type ScrapeReply = oneshot::Sender<Result<String>>;

/// Answers `GET /metrics` on `listener`.
pub async fn serve_metrics(consumer: Arc<Consumer>, listener: TcpListener) -> Result<()> {
    let connection = Arc::new(TopicConnection::open_without_log(&consumer.topic)?);
    let scrapes = start_scrape_thread(consumer, Arc::clone(&connection));
    let handle_request = async move || match request_scrape(&scrapes).await {
        Ok(text) => Ok(([(CONTENT_TYPE, OPEN_METRICS_CONTENT_TYPE)], text)),
        Err(error) => Err((StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n"))),
    };
    tokio::select! {
        outcome = axum::serve(listener, Router::new().route("/metrics", get(handle_request))) => Ok(outcome?),
        () = connection.discard_events() => unreachable!("the stream of events does not end"),
    }
}

/// Runs all scrapes on one thread, because the allocators keep the freed memory of a scrape for the thread that ran it.
fn start_scrape_thread(consumer: Arc<Consumer>, connection: Arc<TopicConnection>) -> mpsc::Sender<ScrapeReply> {
    let (scrapes, mut receiver) = mpsc::channel::<ScrapeReply>(1);
    let serve_scrapes = async move {
        while let Some(mut reply) = receiver.recv().await {
            tokio::select! {
                biased;
                () = reply.closed() => {}
                outcome = encode_metrics(&consumer, &connection) => drop(reply.send(outcome)),
            }
        }
    };
    tokio::task::spawn_blocking(|| Handle::current().block_on(serve_scrapes));
    scrapes
}

async fn request_scrape(scrapes: &mpsc::Sender<ScrapeReply>) -> Result<String> {
    let (reply, outcome) = oneshot::channel();
    scrapes.send(reply).await?;
    outcome.await?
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
