//! Live batches and exports.

use bytes::Bytes;
use reqwest::Method;
use serde_json::{Value, json};
use userseq_client::wire::MAX_EVENT_BODY_BYTES;
use userseq_formats::limits::MAX_BODY_BYTES;
use userseq_formats::{Format, WriteOptions, encode_batches, read_body};
use userseq_model::PropertyType;

use crate::harness::{DATASET, Reply, TestCluster, create_csv};

#[tokio::test(flavor = "multi_thread")]
async fn every_format_gives_the_same_identities() {
    let cluster = TestCluster::start_single_node().await;
    let schema = cluster.client.get_dataset(DATASET).await.unwrap().to_schema();
    let csv = create_csv([1, 2, 2]);
    let batches = read_body(Bytes::from(csv.clone()), Format::Csv, &schema).unwrap().batches;
    for format in [Format::Csv, Format::Ndjson, Format::Arrow, Format::Parquet] {
        let body = encode_batches(&batches, format, &schema, WriteOptions::default()).unwrap();
        let commit = cluster.client.send_events(DATASET, format.content_type(), body.into(), None).await.unwrap();
        assert_eq!(commit.event_count, 3);
    }
    let compressed = zstd::encode_all(csv.as_bytes(), 1).unwrap();
    let commit = cluster.send_events("text/csv; charset=utf-8", compressed).await.expect_json();
    assert_eq!(cluster.count_events(commit["sequence"].as_u64().unwrap()).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idempotency_key_is_bound_to_its_events() {
    let cluster = TestCluster::start_single_node().await;
    let send = async |csv: String| cluster.client.send_events(DATASET, "text/csv", csv.into(), Some("batch-1")).await;
    let commit = send(create_csv([1, 2])).await.unwrap();
    assert_eq!(send(create_csv([2, 1])).await.unwrap(), commit);
    for other_events in [create_csv([1, 3]), create_csv([1]), create_csv([1, 2]).replace("summer", "winter")] {
        let error = send(other_events).await.unwrap_err();
        assert_eq!(error.code(), Some(userseq_model::ErrorCode::Conflict));
        assert!(error.to_string().contains("Idempotency-Key"), "{error}");
    }
    assert_eq!(send(create_csv([1, 2])).await.unwrap(), commit);
    assert_eq!(cluster.count_events(commit.sequence).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_bad_row_rejects_the_whole_batch() {
    let cluster = TestCluster::start_single_node().await;
    let bad_row = format!("{}3,yesterday,click,summer\n", create_csv([1, 2]));
    let reply = cluster.send_events("text/csv", bad_row).await;
    for message_part in ["timestamp", "yesterday", "4"] {
        reply.expect_error(400, "invalid_request", message_part);
    }
    let unknown_column = r#"{"user_id": 1, "timestamp": 1790000000, "event_type": "click", "colour": "red"}"#;
    cluster.send_events("application/x-ndjson", unknown_column).await.expect_error(400, "invalid_request", "colour");
    assert_eq!(cluster.count_events(cluster.commit_csv(create_csv([9])).await.sequence).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_batch_is_a_commit() {
    let cluster = TestCluster::start_single_node().await;
    let commit = cluster.commit_csv(create_csv([])).await;
    assert_eq!((commit.event_count, cluster.count_events(commit.sequence).await), (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_over_the_limit_are_refused_before_and_after_decompression() {
    let cluster = TestCluster::start_single_node().await;
    let reply = cluster.send_events("text/csv", vec![0; MAX_EVENT_BODY_BYTES + 1]).await;
    reply.expect_error(413, "too_large", &MAX_EVENT_BODY_BYTES.to_string());

    let frame = zstd::encode_all(&[b'\n'; 1 << 20][..], 1).unwrap();
    let compressed = frame.repeat((MAX_BODY_BYTES >> 20) as usize + 1);
    cluster.send_events("application/x-ndjson", compressed).await.expect_error(413, "too_large", "");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_holds_exactly_its_snapshot() {
    let cluster = TestCluster::start_single_node().await;
    let schema = cluster.client.get_dataset(DATASET).await.unwrap().to_schema();
    let first = cluster.commit_csv(create_csv(0..100)).await.sequence;
    let snapshot = cluster.query(json!({"type": "count", "min_snapshot": first})).await["snapshot"].as_u64().unwrap();
    assert_eq!(cluster.count_events(cluster.commit_csv(create_csv(100..150)).await.sequence).await, 150);

    let mut export = cluster.client.export(DATASET, Some(snapshot)).await.unwrap();
    let mut file = Vec::new();
    while let Some(chunk) = export.read_chunk().await.unwrap() {
        file.extend(chunk);
    }
    let batches = read_body(file.into(), Format::Parquet, &schema).unwrap().batches;
    assert_eq!((export.snapshot, batches.iter().map(|batch| batch.len()).sum()), (snapshot, 100));

    let newest = cluster.send(Method::GET, "/v1/datasets/ads/export?format=ndjson", "").await;
    assert_eq!(newest.text.lines().count(), 150);
    assert!(cluster.client.export(DATASET, None).await.unwrap().snapshot > snapshot);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_batches_agree_on_the_name_and_the_type_of_a_new_column() {
    let cluster = TestCluster::start_single_node().await;
    for index in 0..10 {
        let send_batch = async |name: String, value: Value| {
            let event = json!({"user_id": 1, "timestamp": "2026-11-02T10:00:00Z", "event_type": "click", name: value});
            let request =
                cluster.build_request(0, Method::POST, &format!("/v1/datasets/{DATASET}/events?add_columns=true"));
            Reply::receive(request.header("content-type", "application/x-ndjson").body(event.to_string()))
                .await
                .expect_json()
        };
        tokio::join!(
            send_batch(format!("unit_price{index}"), json!(1)),
            send_batch(format!("unit_price{index}"), json!(1.5)),
            send_batch(format!("unitPrice{index}"), Value::Null),
        );
    }
    let properties = cluster.client.get_dataset(DATASET).await.unwrap().to_schema().properties;
    assert_eq!(properties.len(), 12, "{properties:?}");
    assert!(properties[2..].iter().all(|property| property.property_type == PropertyType::Decimal), "{properties:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_adds_no_property_that_the_dataset_has_in_another_spelling() {
    let cluster = TestCluster::start_single_node().await;
    let body = json!({"dataset": {"properties": {"Campaign": "string", "Ad Group": "string"}}}).to_string();
    cluster.send(Method::POST, &format!("/v1/datasets/{DATASET}/loads"), body).await.expect_json();
    let definition = serde_json::from_value(json!({"properties": {"adGroup": "string"}})).unwrap();
    let properties = cluster.client.add_columns(DATASET, &definition).await.unwrap().properties;
    assert_eq!(Vec::from_iter(properties.keys()), ["campaign", "revenue", "Ad Group"]);
}
