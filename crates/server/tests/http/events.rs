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
async fn an_idempotency_key_is_bound_to_its_body() {
    let cluster = TestCluster::start_single_node().await;
    let send = async |csv: String| cluster.client.send_events(DATASET, "text/csv", csv.into(), Some("batch-1")).await;
    let commit = send(create_csv([1, 2])).await.unwrap();
    for other_body in
        [create_csv([2, 1]), create_csv([1, 3]), create_csv([1]), create_csv([1, 2]).replace("summer", "winter")]
    {
        let error = send(other_body).await.unwrap_err();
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
    let path = format!("/v1/datasets/{DATASET}/loads");
    let load = cluster.send(Method::POST, &path, body).await.expect_json();
    cluster.send(Method::POST, &format!("{path}/{}/commit", load["load_id"]), "").await.expect_json();
    let definition = serde_json::from_value(json!({"properties": {"adGroup": "string"}})).unwrap();
    let properties = cluster.client.add_columns(DATASET, &definition).await.unwrap().properties;
    assert_eq!(Vec::from_iter(properties.keys()), ["campaign", "revenue", "Ad Group"]);
}

/// Sends `body` to `path` once the node has begun to handle the request and `change` is done. Returns the response.
async fn send_after_change(cluster: &TestCluster, method_and_path: &str, body: &str, change: impl Future) -> Value {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let address = cluster.servers[0].address();
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let head = format!(
        "{method_and_path} HTTP/1.1\r\nHost: {address}\r\nContent-Type: text/csv\r\nContent-Length: {}\r\n\
         Expect: 100-continue\r\nConnection: close\r\n\r\n",
        body.len()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut interim_response = *b"HTTP/1.1 100 Continue\r\n\r\n";
    stream.read_exact(&mut interim_response).await.unwrap();
    change.await;
    stream.write_all(body.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}

async fn put_property(cluster: &TestCluster, name: &str, property_type: &str) {
    let definition = json!({"properties": {name: property_type}}).to_string();
    cluster.send(Method::PUT, &format!("/v1/datasets/{DATASET}"), definition).await.expect_json();
}

async fn list_values(cluster: &TestCluster, name: &str, commit: &Value) -> Vec<Value> {
    let mut answer =
        cluster.query(json!({"type": "count", "breakdown": [name], "min_snapshot": commit["sequence"]})).await;
    let values = answer["rows"].as_array_mut().unwrap().iter_mut().map(|row| row["group"][0].take());
    values.filter(|value| !value.is_null()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_is_read_with_the_schema_that_was_acknowledged_before_it_arrived() {
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    // The property that exists at first, its type, the column that then becomes a string, and its value.
    let cases = [("a", "unknown", "a", "NULL"), ("b", "unknown", "b", "2026"), ("c_d", "string", "cD", "x")];
    for (is_load, suffix) in [(false, "1"), (true, "2")] {
        for (first_name, first_type, name, value) in cases {
            let (first_name, name) = (format!("{first_name}{suffix}"), format!("{name}{suffix}"));
            put_property(&cluster, &first_name, first_type).await;
            let body = format!("user_id,timestamp,event_type,{name}\n{name},1790000000,click{suffix},{value}\n");
            let change = put_property(&cluster, &name, "string");
            let commit = if is_load {
                let load = cluster.send(Method::POST, &format!("{path}/loads"), "").await.expect_json();
                let path = format!("{path}/loads/{}", load["load_id"]);
                send_after_change(&cluster, &format!("PUT {path}/parts/0/attempts/1/slices/0"), &body, change).await;
                let part = r#"{"attempt": 1, "slice_count": 1, "event_count": 1}"#;
                cluster.send(Method::PUT, &format!("{path}/parts/0"), part).await.expect_json();
                cluster.send(Method::POST, &format!("{path}/commit"), "").await.expect_json()
            } else {
                send_after_change(&cluster, &format!("POST {path}/events"), &body, change).await
            };
            assert_eq!(list_values(&cluster, &name, &commit).await, [value], "{name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_not_read_with_the_types_of_a_dropped_dataset() {
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    let recreate_dataset = async {
        cluster.send(Method::DELETE, &path, "").await.expect_json();
        put_property(&cluster, "campaign", "unknown").await;
    };
    let body = "user_id,timestamp,event_type,campaign\n1,1790000000,click,7\n";
    let commit = send_after_change(&cluster, &format!("POST {path}/events"), body, recreate_dataset).await;
    assert_eq!(list_values(&cluster, "campaign", &commit).await, [7]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_of_null_words_can_be_repeated_after_its_property_has_become_a_string() {
    let cluster = TestCluster::start_single_node().await;
    let send = async |key: &str, row: &str| {
        let request =
            cluster.build_request(0, Method::POST, crate::harness::EVENTS_PATH).header("idempotency-key", key);
        let body = format!("user_id,timestamp,event_type,event_id,campaign,country\n1,1790000000,click,{row}\n");
        Reply::receive(request.header("content-type", "text/csv").body(body)).await
    };
    put_property(&cluster, "country", "unknown").await;
    let requests = [("derived", ",NULL,NULL"), ("explicit", "7,summer,NULL")];
    let mut first_replies = Vec::new();
    for (key, row) in requests {
        first_replies.push(send(key, row).await.expect_json());
    }
    put_property(&cluster, "country", "string").await;
    for ((key, row), first_reply) in requests.into_iter().zip(first_replies) {
        assert_eq!(send(key, row).await.expect_json(), first_reply, "{key}");
    }
    assert_eq!(send("explicit", "8,summer,NULL").await.status, 409);
}
