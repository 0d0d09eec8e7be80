//! Requests that are repeated after a change of the schema, and requests that reuse a key or an address.

use reqwest::Method;
use serde_json::json;

use crate::harness::{EVENTS_PATH, Reply, TestCluster};

const DATASET_PATH: &str = "/v1/datasets/ads";
const LOADS_PATH: &str = "/v1/datasets/ads/loads";

async fn put_properties(cluster: &TestCluster, names: &str, property_type: &str) {
    let properties = serde_json::Map::from_iter(names.split(',').map(|name| (name.to_owned(), json!(property_type))));
    cluster.send(Method::PUT, DATASET_PATH, json!({"properties": properties}).to_string()).await.expect_json();
}

async fn send_csv(cluster: &TestCluster, (method, path): (Method, &str), key: &str, body: String) -> Reply {
    let request = cluster.build_request(0, method, path).header("idempotency-key", key);
    Reply::receive(request.header("content-type", "text/csv").body(body)).await
}

/// Sends one event whose properties `names` have `values`.
async fn send_row(cluster: &TestCluster, route: (Method, &str), key: &str, names: &str, values: &str) -> Reply {
    let body = format!("user_id,timestamp,event_type,event_id,{names}\n1,1790000000,click,1,{values}\n");
    send_csv(cluster, route, key, body).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_slice_keeps_the_rows_of_its_first_copy() {
    let cluster = TestCluster::start_single_node().await;
    put_properties(&cluster, "a,b", "unknown").await;
    put_properties(&cluster, "c", "integer").await;
    let path = format!("{LOADS_PATH}/{}", cluster.send(Method::POST, LOADS_PATH, "").await.expect_json()["load_id"]);
    let slice_path = format!("{path}/parts/0/attempts/1/slices/0");
    let stage_slice = async |values| send_row(&cluster, (Method::PUT, &slice_path), "key", "a,b,c", values).await;
    let first_reply = stage_slice("NULL,x,1").await.expect_json();
    for (name, property_type) in [("b", "string"), ("a", "string"), ("c", "decimal"), ("d", "string")] {
        put_properties(&cluster, name, property_type).await;
        assert_eq!(stage_slice("NULL,x,1").await.expect_json(), first_reply, "{name}");
    }
    stage_slice("NULL,y,1").await.expect_error(409, "conflict", "was sent with other rows");
    let part = r#"{"attempt": 1, "slice_count": 1, "event_count": 1}"#;
    cluster.send(Method::PUT, &format!("{path}/parts/0"), part).await.expect_json();
    let commit = cluster.send(Method::POST, &format!("{path}/commit"), "").await.expect_json();
    let query = json!({"type": "count", "breakdown": ["a", "b"], "min_snapshot": commit["sequence"]});
    assert_eq!(cluster.query(query).await["rows"][0]["group"], json!([null, "x"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn all_64_bits_of_the_fingerprint_of_a_load_or_a_part_are_compared() {
    let cluster = TestCluster::start_single_node().await;
    let [first, second] = [1, 2].map(|high_bits: u64| high_bits << 32 | 7);
    let table = json!({"name": "plans", "key": "user_id", "columns": {}});
    for (key, table) in [("events", None), ("table", Some(table))] {
        let begin_load = async |fingerprint: u64| {
            let request = cluster.build_request(0, Method::POST, LOADS_PATH).header("idempotency-key", key);
            Reply::receive(request.body(json!({"fingerprint": fingerprint, "table": table}).to_string())).await
        };
        let load = begin_load(first).await.expect_json();
        begin_load(second).await.expect_error(409, "conflict", "whose input differs");
        // The clients of earlier releases send only the low bits.
        for fingerprint in [first, 7] {
            assert_eq!(begin_load(fingerprint).await.expect_json(), load);
        }
        for (part, fingerprint, status) in [(0, first, 200), (0, second, 409), (0, first, 200), (1, second, 200)] {
            let path = format!("{LOADS_PATH}/{}/parts/{part}/fingerprint", load["load_id"]);
            assert_eq!(cluster.send(Method::PUT, &path, fingerprint.to_string()).await.status, status);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_null_word_in_a_string_differs_from_an_empty_cell_under_one_key() {
    let cluster = TestCluster::start_single_node().await;
    for (name, first_type) in [("a", "string"), ("b", "unknown")] {
        let send_batch = async |values| send_row(&cluster, (Method::POST, EVENTS_PATH), name, name, values).await;
        put_properties(&cluster, name, first_type).await;
        send_batch("").await.expect_json();
        put_properties(&cluster, name, "string").await;
        send_batch("NULL").await.expect_error(409, "conflict", "for another body");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_with_many_columns_of_null_words_can_be_repeated() {
    let cluster = TestCluster::start_single_node().await;
    let (names, values) = ("a,b,c,d,e,f,g", ["NULL"; 7].join(","));
    let send_batch = async || send_row(&cluster, (Method::POST, EVENTS_PATH), "key", names, &values).await;
    put_properties(&cluster, names, "unknown").await;
    put_properties(&cluster, "c,d,e,f,g", "string").await;
    let first_reply = send_batch().await.expect_json();
    put_properties(&cluster, "a", "string").await;
    put_properties(&cluster, "b", "integer").await;
    assert_eq!(send_batch().await.expect_json(), first_reply);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_key_is_bound_to_the_decompressed_bytes_of_its_body() {
    let cluster = TestCluster::start_single_node().await;
    let send_batch = async |body: Vec<u8>| {
        let request = cluster.build_request(0, Method::POST, EVENTS_PATH).header("idempotency-key", "key");
        Reply::receive(request.header("content-type", "text/csv").body(body)).await
    };
    put_properties(&cluster, "a,b", "unknown").await;
    let header = "user_id,timestamp,event_type,event_id,a,b";
    let rows = ["1,1790000000,click,7,NULL,N/A", "2,1790000000,click,7,,"];
    let body = [header, rows[0], rows[1], ""].join("\n").into_bytes();
    let first_reply = send_batch(body.clone()).await.expect_json();
    put_properties(&cluster, "a", "string").await;
    put_properties(&cluster, "b", "decimal").await;
    for copy in [zstd::encode_all(&body[..], 0).unwrap(), body] {
        assert_eq!(send_batch(copy).await.expect_json(), first_reply);
    }
    let reordered_body = [header, rows[1], rows[0], ""].join("\n");
    send_batch(reordered_body.into()).await.expect_error(409, "conflict", "for another body");
    let query = json!({"type": "count", "min_snapshot": first_reply["sequence"]});
    assert_eq!(cluster.query(query).await["stats"]["event_count"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_can_be_repeated_after_its_column_has_become_another_property() {
    let cluster = TestCluster::start_single_node().await;
    let send_batch = async || send_row(&cluster, (Method::POST, EVENTS_PATH), "key", "adGroup", "shoes").await;
    put_properties(&cluster, "ad_group", "string").await;
    let first_reply = send_batch().await.expect_json();
    put_properties(&cluster, "adGroup", "string").await;
    assert_eq!(send_batch().await.expect_json(), first_reply);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_can_be_repeated_although_a_later_property_cannot_hold_its_column() {
    let cluster = TestCluster::start_single_node().await;
    put_properties(&cluster, "ad_group", "string").await;
    for name in ["adGroup", "eventId"] {
        let send_batch = async |value: &str| {
            let body = format!("user_id,timestamp,event_type,{name}\n1,1790000000,click,{value}\n");
            send_csv(&cluster, (Method::POST, EVENTS_PATH), name, body).await
        };
        let first_reply = send_batch("shoes").await.expect_json();
        put_properties(&cluster, name, "integer").await;
        assert_eq!(send_batch("shoes").await.expect_json(), first_reply);
        send_batch("hats").await.expect_error(400, "invalid_request", "hats");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slice_of_a_table_can_be_repeated_after_the_property_of_its_key_has_got_a_type() {
    let cluster = TestCluster::start_single_node().await;
    put_properties(&cluster, "is_paid", "unknown").await;
    let request = json!({"table": {"name": "labels", "key": "is_paid", "columns": {"label": "string"}}});
    let load = cluster.send(Method::POST, LOADS_PATH, request.to_string()).await.expect_json();
    let path = format!("{LOADS_PATH}/{}", load["load_id"]);
    let slice_path = format!("{path}/parts/0/attempts/1/slices/0");
    let stage_slice = async |key: &str| {
        send_csv(&cluster, (Method::PUT, &slice_path), "key", format!("is_paid,label\n{key},paid\n")).await
    };
    let first_reply = stage_slice("yes").await.expect_json();
    send_row(&cluster, (Method::POST, EVENTS_PATH), "key", "is_paid", "true").await.expect_json();
    assert_eq!(stage_slice("yes").await.expect_json(), first_reply);
    stage_slice("no").await.expect_error(409, "conflict", "was sent with other rows");
    let part = r#"{"attempt": 1, "slice_count": 1, "event_count": 1}"#;
    cluster.send(Method::PUT, &format!("{path}/parts/0"), part).await.expect_json();
    let commit = cluster.send(Method::POST, &format!("{path}/commit"), "").await.expect_json();
    let query = json!({"type": "count", "breakdown": ["labels.label"], "min_snapshot": commit["sequence"]});
    assert_eq!(cluster.query(query).await["rows"][0]["group"], json!(["paid"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_encodes_the_body_of_a_slice_identically() {
    let cluster = TestCluster::start(3, false).await;
    let path = format!("{LOADS_PATH}/{}", cluster.send(Method::POST, LOADS_PATH, "").await.expect_json()["load_id"]);
    let format_row =
        |row: u32| format!("u{},{},type-{},c{},{row}.5\n", row % 700, 1790000000 + row % 9, row % 50, row % 999);
    let body =
        format!("user_id,timestamp,event_type,campaign,revenue\n{}", String::from_iter((0..5_000).map(format_row)));
    for index in 0..3 {
        let request = cluster.build_request(index, Method::PUT, &format!("{path}/parts/0/attempts/1/slices/0"));
        let reply = Reply::receive(request.header("content-type", "text/csv").body(body.clone())).await;
        assert_eq!(reply.expect_json()["event_count"], 5_000);
    }
}
