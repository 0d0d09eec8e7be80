//! Every endpoint, as a token with a row filter sees it.
//!
//! Whatever belongs to the other advertiser has [`HIDDEN_MARKER`] in its text, and no response may contain that.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};
use userseq_client::wire::Token;
use userseq_model::{Event, EventBatch, OwnedId, Query, QueryResponse, RowFilter, Schema, compare_results};
use userseq_model::{MICROS_PER_SECOND, PropertyType, format_timestamp};
use userseq_reference::{Commit, CommitKind, Dataset, LATEST_SNAPSHOT};
use userseq_server::security::{Principal, Role};

use crate::harness::{DATASET, Reply, TestCluster, wait_until};

const HIDDEN_MARKER: &str = "zenith";
/// The dataset that has only the events that pass the filter.
const SELECTED_DATASET: &str = "selected";
const DATASET_PATH: &str = "/v1/datasets/{dataset}";

/// A cluster with the events of two advertisers, who share most users.
pub struct Fixture {
    pub cluster: TestCluster,
    pub admin_token: String,
    pub filtered_token: String,
    pub other_token: String,
    selected_events: Vec<Event>,
    /// The method and route of each request with `filtered_token` that has succeeded.
    served_operations: Mutex<BTreeSet<(String, String)>>,
}

fn create_events() -> Vec<Event> {
    let create_event = |index: u64| {
        let random = xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes());
        let (user, advertiser) = (random % 40, [Some("acme"), Some(HIDDEN_MARKER), None][(random >> 8) as usize % 3]);
        let (name, is_hidden) = (advertiser.unwrap_or(HIDDEN_MARKER), advertiser != Some("acme"));
        let properties = [
            advertiser.map(|name| ("advertiser", name.into())),
            Some(("campaign", format!("{name}-{}", (random >> 16) % 3).as_str().into())),
            Some(("revenue", userseq_model::Value::from_millionths((random >> 24) as i64 % 50 * 500_000))),
        ];
        let types = ["impression", "click", "purchase", if is_hidden { HIDDEN_MARKER } else { "click" }];
        Event {
            user_id: OwnedId::parse(&if is_hidden && user < 5 { format!("{name}{user}") } else { user.to_string() }),
            timestamp: (1_790_000_000 + index as i64 * 1_000) * MICROS_PER_SECOND,
            event_type: types[(random >> 40) as usize % 4].to_owned(),
            event_id: OwnedId::Integer(index),
            properties: properties.into_iter().flatten().map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    };
    (0..900).map(create_event).collect()
}

fn format_csv(events: &[Event]) -> String {
    let format_row = |Event { user_id, timestamp, event_type, event_id, properties }: &Event| {
        let values = ["advertiser", "campaign", "revenue"].map(|name| properties.get(name).map(ToString::to_string));
        let (time, values) = (format_timestamp(*timestamp), values.map(Option::unwrap_or_default).join(","));
        format!("{},{time},{event_type},{},{values}\n", user_id.as_id(), event_id.as_id())
    };
    let rows = String::from_iter(events.iter().map(format_row));
    format!("user_id,timestamp,event_type,event_id,advertiser,campaign,revenue\n{rows}")
}

fn list_queries() -> Vec<Value> {
    let [impression, click, purchase] = ["impression", "click", "purchase"].map(|name| json!({"event": name}));
    let is_other = json!({"property": "advertiser", "op": "ne", "value": "acme"});
    vec![
        json!({"type": "count", "breakdown": ["advertiser", "campaign", "event_type"], "sum": "revenue"}),
        json!({"type": "count", "events": {"any": [{"where": [is_other]}, click]}, "first_time": true, "from": "2026-09-22"}),
        json!({"type": "count", "user_filters": [{"where": [is_other]}]}),
        json!({"type": "count", "user_filters": [{"max_count": 7}], "breakdown": "initial",
               "computed": [{"name": "initial", "property": "campaign", "extract": "^[a-z]+"}]}),
        json!({"type": "funnel", "steps": [impression, click], "order": "adjacent"}),
        json!({"type": "funnel", "steps": [click, purchase], "exclude": [{"after_step": 1}], "breakdown": "campaign"}),
        json!({"type": "funnel", "steps": [click, purchase], "sample": {"rows": [{}], "cell": "/users/1", "limit": 99}}),
        json!({"type": "retention", "start": impression, "return": {}, "periods": 5}),
        json!({"type": "paths", "anchor": click, "label": "campaign", "end": purchase, "flows": 3}),
        json!({"type": "attribution", "conversion": purchase, "touches": [{}], "value": "revenue", "breakdown": "campaign",
               "models": ["last_touch", "linear", "markov"]}),
        json!({"type": "frequency", "conversion": purchase}),
        json!({"type": "users"}),
        json!({"type": "timeline", "user_id": 7}),
    ]
}

impl Fixture {
    pub async fn start() -> Self {
        let cluster = TestCluster::start(1, true).await;
        let issue_token = |advertiser: &str| {
            let row_filter = RowFilter::parse([format!("advertiser={advertiser}").as_str()]).unwrap();
            cluster
                .secret
                .as_ref()
                .unwrap()
                .issue_token(&Principal { row_filter, ..Principal::new("client", Role::Read) })
        };
        let (filtered_token, other_token, events) = (issue_token("acme"), issue_token(HIDDEN_MARKER), create_events());
        let is_selected = |event: &&Event| event.properties.get("advertiser") == Some(&"acme".into());
        let selected_events = Vec::from_iter(events.iter().filter(is_selected).cloned());
        let definition = r#"{"properties": {"campaign": "string", "revenue": "decimal", "advertiser": "string"}}"#;
        for (name, events) in [(DATASET, &events), (SELECTED_DATASET, &selected_events)] {
            cluster.client.put_dataset(name, &serde_json::from_str(definition).unwrap()).await.unwrap();
            let commit = cluster.client.send_events(name, "text/csv", format_csv(events).into(), None).await.unwrap();
            cluster.count_events(commit.sequence).await;
        }
        let (admin_token, served_operations) = (cluster.issue_admin_token().unwrap(), Mutex::default());
        let fixture = Self { cluster, admin_token, filtered_token, other_token, selected_events, served_operations };
        fixture.save_hidden_objects().await;
        fixture
    }

    async fn save_hidden_objects(&self) {
        self.send_as(&self.admin_token, "PUT /v1/datasets/zenith", "").await.expect_json();
        let audience = self.send_as(&self.admin_token, "PUT D/audiences/zenith", json!({"type": "users"})).await;
        self.cluster.count_events(audience.expect_json()["sequence"].as_u64().unwrap()).await;
        let report = json!({"query": {"type": "count", "events": {"event": HIDDEN_MARKER}}});
        for token in [&self.admin_token, &self.other_token] {
            self.send_as(token, "PUT D/reports/weekly", &report).await.expect_json();
            let view = json!({"sql": "CREATE VIEW totals AS SELECT count(*) AS zenith FROM ads"});
            self.send_as(token, "POST /v1/sql", view).await.expect_json();
        }
    }

    /// `request` is a method and a path, in which `D` stands for the path of [`DATASET`].
    pub async fn send_as(&self, token: &str, request: &str, body: impl ToString) -> Reply {
        let request = request.replacen(" D", &format!(" /v1/datasets/{DATASET}"), 1);
        let (method, path) = request.split_once(' ').unwrap();
        let request = self.cluster.build_request(0, method.parse().unwrap(), path).header("content-type", "text/csv");
        Reply::receive(request.bearer_auth(token).body(body.to_string())).await
    }

    /// Sends a request with the filtered token. Each `{name=value}` in `request` is a parameter of its route.
    async fn send(&self, request: &str, body: impl ToString) -> Reply {
        let select_parts = |index: usize, text: &str| {
            let parts =
                text.split('/').map(|segment| match segment.strip_prefix('{').and_then(|it| it.split_once('=')) {
                    Some((name, value)) => [format!("{{{name}}}"), value.replacen('}', "", 1)][index].clone(),
                    None => segment.to_owned(),
                });
            Vec::from_iter(parts).join("/")
        };
        let reply = self.send_as(&self.filtered_token, &select_parts(1, request), body).await;
        let content = format!("{:?} {}", reply.headers, reply.text);
        assert!(!content.contains(HIDDEN_MARKER), "{request} discloses the other advertiser: {content}");
        let operation =
            select_parts(0, request.split('?').next().unwrap()).replacen(" D", &format!(" {DATASET_PATH}"), 1);
        let (method, route) = operation.split_once(' ').unwrap();
        self.served_operations.lock().extend((reply.status == 200).then(|| (method.to_lowercase(), route.to_owned())));
        reply
    }

    /// Asserts that `reply` has the result of the reference on the selected events.
    #[track_caller]
    fn check_result(&self, query_json: &Value, reply: &Reply) {
        let types = [("campaign", PropertyType::String), ("revenue", PropertyType::Decimal)];
        let schema = Schema::with_properties(types.into_iter().chain([("advertiser", PropertyType::String)])).unwrap();
        let query = Query::parse(&query_json.to_string(), &schema).unwrap();
        reply.expect_json();
        let response = QueryResponse::from_json(query.query_type(), &reply.text).unwrap();
        let batches = vec![EventBatch::from_events(&schema, &self.selected_events)];
        let commit = Commit { sequence: 1, kind: CommitKind::Live, batches };
        let expected =
            Dataset::replay(&schema, [&commit]).run_query(&query, LATEST_SNAPSHOT, response.get_complete_until());
        assert_eq!(compare_results(&query, &expected.unwrap(), &response.result), Ok(()), "{query_json}");
        assert!(response.stats.has_row_filter && response.stats.event_count == 0);
    }

    async fn check_queries(&self) {
        for query in list_queries() {
            // Equal queries that are in flight together share an execution, unless their filters differ.
            let send_other = |token| self.send_as(token, "POST D/query", &query);
            let (_, reply, _) = tokio::join!(
                send_other(&self.admin_token),
                self.send("POST D/query", &query),
                send_other(&self.other_token)
            );
            self.check_result(&query, &reply);
            assert_eq!(self.send("POST D/query?format=csv", &query).await.status, 200);
        }
        let list_warnings = async |event_type| {
            let query = json!({"type": "count", "events": {"event": event_type}, "sum": "revenue"});
            self.send("POST D/query", query).await.expect_json()["warnings"].clone()
        };
        assert_eq!(list_warnings(HIDDEN_MARKER).await, list_warnings("absent").await);
        for query in [json!({"breakdown": "absent"}), json!({"user_filters": [{"audience": "absent"}]})] {
            let query = query.to_string().replacen('{', r#"{"type": "count", "#, 1);
            self.send("POST D/query", query).await.expect_error(400, "invalid_request", "absent");
        }
        let query = json!({"type": "count", "user_filters": [{"audience": HIDDEN_MARKER}]});
        self.send_as(&self.filtered_token, "POST D/query", query).await.expect_error(400, "invalid_request", "unknown");
    }

    async fn check_sql(&self) {
        let statements = [
            "SELECT * FROM $T ORDER BY timestamp",
            "SELECT count(*), count(DISTINCT user_id), max(timestamp), sum(revenue) FROM $T",
            "SELECT user_id, lag(campaign) OVER (PARTITION BY user_id ORDER BY timestamp) FROM $T ORDER BY timestamp",
            "SELECT count(*) FROM $T a JOIN $T b USING (user_id) WHERE a.user_id = '7' OR b.advertiser IS NULL",
            // No expression is evaluated for a hidden row, or its error would quote that row.
            "SELECT count(*) FROM $T WHERE replace(campaign, 'acme-', '')::int > 0",
            r#"SELECT * FROM analysis('$T', '{"type": "count", "breakdown": "campaign"}') ORDER BY campaign"#,
            r#"SELECT touch_campaign, count(*) FROM attributed_touches('$T',
               '{"type": "attribution", "conversion": {"event": "purchase"}, "touches": [{}]}') GROUP BY 1 ORDER BY 1"#,
        ];
        for sql in statements {
            let [body, expected_body] = [DATASET, SELECTED_DATASET].map(|name| json!({"sql": sql.replace("$T", name)}));
            let expected = self.send_as(&self.admin_token, "POST /v1/sql", expected_body).await.expect_json();
            assert_eq!(self.send("POST /v1/sql", body).await.expect_json()["rows"], expected["rows"], "{sql}");
        }
        for sql in ["SELECT * FROM information_schema.columns", "SELECT relname FROM pg_catalog.pg_class"] {
            self.send("POST /v1/sql", json!({"sql": sql})).await.expect_json();
        }
        for sql in ["SELECT * FROM totals", "SELECT * FROM report('ads', 'weekly')", "SELECT * FROM ads.zenith"] {
            let reply = self.send_as(&self.filtered_token, "POST /v1/sql", json!({"sql": sql})).await;
            reply.expect_error(400, "invalid_request", "");
        }
        let sql = "CREATE VIEW totals AS SELECT count(*) AS total FROM ads; SELECT * FROM totals";
        let rows = &self.send("POST /v1/sql", json!({"sql": sql})).await.expect_json()["rows"];
        assert_eq!(*rows, json!([[self.selected_events.len()]]));
        self.send("POST /v1/sql", json!({"sql": "DROP VIEW totals"})).await.expect_json();
        self.send_as(&self.other_token, "POST /v1/sql", json!({"sql": "SELECT * FROM totals"})).await.expect_json();
    }

    async fn check_exports(&self) {
        let pin = self.send("PUT D/pins/{pin_id=7}", json!({"seconds": 60})).await.expect_json();
        let matcher =
            r#"{"where": [{"property": "revenue", "op": "gt", "value": 3.5}], "any": [{"event": "click"}, {}]}"#;
        let part = format!("snapshot={}&part=1&part_count=2", pin["snapshot"]);
        for parameters in ["", "columns=campaign", "from=2026-09-25", &format!("events={matcher}"), &part] {
            let request = format!("GET /v1/datasets/{SELECTED_DATASET}/export?format=csv&{parameters}");
            let expected = self.send_as(&self.admin_token, &request, "").await.text;
            let actual = self.send(&format!("GET D/export?format=csv&{parameters}"), "").await.text;
            assert!(expected.lines().count() > 10, "{expected}");
            assert_eq!(BTreeSet::from_iter(actual.lines()), BTreeSet::from_iter(expected.lines()), "{parameters}");
        }
        let request = format!("GET /v1/datasets/{SELECTED_DATASET}/tiles?{part}");
        let expected = self.send_as(&self.admin_token, &request, "").await.expect_json();
        assert_eq!(self.send(&format!("GET D/tiles?{part}"), "").await.expect_json(), expected);
        let tiles = expected["tiles"].as_object().unwrap().iter().step_by(2);
        let body = json!({"tiles": Vec::from_iter(tiles.clone().map(|(tile, _)| tile.parse::<i64>().unwrap()))});
        let row_count = self.send(&format!("POST D/export?format=ndjson&{part}"), body).await.text.lines().count();
        assert_eq!(row_count as u64, tiles.map(|(_, sums)| sums[0].as_u64().unwrap()).sum::<u64>());
        self.send("PATCH D/pins/{pin_id=7}", json!({"seconds": 0})).await.expect_json();
    }

    async fn check_reports(&self) {
        let query = &list_queries()[0];
        assert_eq!(self.send("GET D/reports/{report=weekly}/result", "").await.status, 404);
        assert_eq!(self.send("GET D/reports/{report=weekly}", "").await.status, 404);
        self.send("PUT D/reports/{report=weekly}", json!({"query": query})).await.expect_json();
        assert_eq!(self.send("GET D/reports/{report=weekly}", "").await.expect_json()["query"], *query);
        let reports = &self.send("GET D/reports", "").await.expect_json()["reports"];
        assert!(reports.as_array().unwrap().len() == 1 && reports[0]["name"] == "weekly", "{reports}");
        self.check_result(query, &self.send("GET D/reports/{report=weekly}/result", "").await);
        let link = self.send("POST D/reports/{report=weekly}/link", "").await.expect_json();
        let (path, token) = link["path"].as_str().unwrap().split_once('?').unwrap();
        let stored_name = path.rsplit('/').nth(1).unwrap();
        let reply = self.send(&format!("GET D/reports/{{report={stored_name}}}/link?{token}&format=json"), "").await;
        self.check_result(query, &reply);
        // That link would serve all events, for a query that the filtered token can change.
        let reply = self.send_as(&self.admin_token, &format!("POST {path}"), "").await;
        reply.expect_error(403, "forbidden", "lacks the row filter");
        self.send("DELETE D/reports/{report=weekly}/link", "").await.expect_json();
        self.send("DELETE D/reports/{report=weekly}", "").await.expect_json();
        self.send_as(&self.other_token, "GET D/reports/weekly/result", "").await.expect_json();
    }

    async fn check_dashboards(&self) {
        for token in [&self.admin_token, &self.other_token] {
            self.send_as(token, "PUT D/dashboards/zenith", json!({"reports": ["weekly"]})).await.expect_json();
        }
        assert_eq!(self.send_as(&self.filtered_token, "GET D/dashboards/zenith", "").await.status, 404);
        assert_eq!(self.send("PUT D/dashboards/{dashboard=main}", json!({"reports": ["weekly"]})).await.status, 404);
        let definition = json!({"reports": ["weekly"], "is_unchecked": true});
        self.send("PUT D/dashboards/{dashboard=main}", definition).await.expect_json();
        let content = self.send("GET D/dashboards/{dashboard=main}", "").await.expect_json();
        assert_eq!(content, json!({"reports": [], "missing_reports": ["weekly"]}));
        assert_eq!(self.send("GET D/dashboards", "").await.expect_json()["dashboards"].as_array().unwrap().len(), 1);
        self.send("DELETE D/dashboards/{dashboard=main}", "").await.expect_json();
    }

    async fn check_tables(&self) {
        assert_eq!(self.send("GET D/tables", "").await.expect_json()["tables"], json!([]));
        assert_eq!(self.send_as(&self.filtered_token, "GET D/tables/zenith/export", "").await.status, 404);
        assert_eq!(self.send_as(&self.filtered_token, "DELETE D/tables/zenith", "").await.status, 404);
        // The other tokens have the same name, and save the same audience first.
        let query = json!({"type": "users", "user_filters": [{"event": "purchase", "min_count": 2}]});
        for token in [&self.admin_token, &self.other_token] {
            self.send_as(token, "PUT D/audiences/buyers", &query).await.expect_json();
        }
        self.send("PUT D/audiences/{table=buyers}", &query).await.expect_json();
        let request = format!("POST /v1/datasets/{SELECTED_DATASET}/query");
        let expected = self.send_as(&self.admin_token, &request, &query).await.expect_json();
        let expected_ids = expected["rows"].as_array().unwrap().iter().map(|row| row["user_id"].as_str().unwrap());
        let rows = self.send("GET D/tables/{table=buyers}/export?format=csv", "").await.text.replace('"', "");
        assert_eq!(BTreeSet::from_iter(rows.lines().skip(1)), BTreeSet::from_iter(expected_ids));
        let reply =
            self.send_as(&self.admin_token, "PUT D/audiences/buyers@advertiser=acme?owner=client", &query).await;
        reply.expect_error(403, "forbidden", "lacks the row filter");
        let reply = self.send_as(&self.filtered_token, "PUT D/audiences/buyers@advertiser=zenith", &query).await;
        reply.expect_error(400, "invalid_request", "table name");

        self.send("PUT D/tables/{table=labels}?key=campaign", "campaign,label\nacme-0,first\n").await.expect_json();
        let tables = self.send("GET D/tables", "").await.expect_json()["tables"].clone();
        assert_eq!(Vec::from_iter(tables.as_array().unwrap().iter().map(|table| &table["name"])), ["buyers", "labels"]);
        let query = json!({"type": "count", "breakdown": "labels.label", "user_filters": [{"audience": "buyers"}]});
        self.send("POST D/query", query).await.expect_json();
        self.send("DELETE D/tables/{table=buyers}", "").await.expect_json();
        self.send_as(&self.other_token, "GET D/tables/buyers/export", "")
            .await
            .headers
            .get("userseq-snapshot")
            .unwrap();

        // A load is open only to the namespace that began it. The end of the test sends each step for a load of events.
        let request = json!({"table": {"name": "crm", "key": "user_id"}});
        let load = self.send_as(&self.other_token, "POST D/loads", request).await.expect_json();
        let reply = self.send(&format!("POST D/loads/{}/commit", load["load_id"]), "").await;
        reply.expect_error(403, "forbidden", "has the row filter");
    }

    async fn check_schedules(&self) {
        let definition = json!({"every": "1d", "audience": {"name": "everybody", "query": {"type": "users"}}});
        for token in [&self.admin_token, &self.other_token] {
            self.send_as(token, "PUT D/schedules/zenith", &definition).await.expect_json();
        }
        self.send("PUT D/schedules/{schedule=daily}", &definition).await.expect_json();
        let list_schedules = async || self.send("GET D/schedules", "").await.expect_json()["schedules"].take();
        wait_until("the schedule has run", async || list_schedules().await[0]["last_due_at"].is_string()).await;
        assert_eq!(list_schedules().await.as_array().unwrap().len(), 1);
        let user_ids = BTreeSet::from_iter(self.selected_events.iter().map(|event| event.user_id.as_id().to_string()));
        let tables = self.send("GET D/tables?name=everybody", "").await.expect_json();
        assert_eq!(tables["tables"][0]["row_count"], user_ids.len());
        assert_eq!(self.send_as(&self.filtered_token, "DELETE D/schedules/zenith", "").await.status, 404);
        self.send("DELETE D/schedules/{schedule=daily}", "").await.expect_json();
    }

    async fn check_running_queries(&self) {
        let create_query = |name| json!({"type": "count", "events": {"event": name}, "min_snapshot": 1_000_000});
        let list_queries = async || self.send("GET /v1/queries", "").await.expect_json()["queries"].clone();
        let cancel_queries = async {
            let list_all = async || self.send_as(&self.admin_token, "GET /v1/queries", "").await.expect_json();
            wait_until("both queries run", async || list_all().await["queries"].as_array().unwrap().len() == 2).await;
            let own_id = list_queries().await[0]["id"].clone();
            for query in list_all().await["queries"].as_array().unwrap() {
                let id = query["id"].as_str().unwrap();
                let status = self.send(&format!("DELETE /v1/queries/{{query_id={id}}}"), "").await.status;
                assert_eq!(status, if query["id"] == own_id { 200 } else { 404 });
                self.send_as(&self.admin_token, &format!("DELETE /v1/queries/{id}"), "").await;
            }
        };
        let other_query = self.send_as(&self.other_token, "POST D/query", create_query(HIDDEN_MARKER));
        tokio::join!(other_query, self.send("POST D/query", create_query("click")), cancel_queries);
    }

    async fn check_descriptions(&self) {
        for request in ["GET /v1/datasets", "GET D", "GET /v1/cluster/snapshot", "GET /v1/cluster/usage"] {
            self.send(request, "").await.expect_json();
        }
        for request in ["GET D/parsing", "GET /v1/health", "GET /v1/ready"] {
            self.send(request, "").await.expect_json();
        }
        let reply = self.send_as(&self.filtered_token, "GET /v1/datasets/zenith", "").await;
        reply.expect_error(403, "forbidden", "lacks the property");
    }
}

/// Returns a value of the OpenAPI `schema` that has only its required fields.
fn create_minimal_value(document: &Value, schema: &Value) -> Value {
    if let Some(reference) = schema["$ref"].as_str() {
        return create_minimal_value(document, document.pointer(&reference[1..]).unwrap());
    }
    let create_field = |name: &Value| {
        let name = name.as_str().unwrap();
        (name.to_owned(), create_minimal_value(document, &schema["properties"][name]))
    };
    match schema["type"].as_str() {
        Some("string") => json!("1"),
        Some("integer") => json!(1),
        Some("array") => json!([]),
        Some("boolean") => json!(false),
        _ => Value::Object(schema["required"].as_array().into_iter().flatten().map(create_field).collect()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_endpoint_applies_the_row_filter_or_refuses_the_token() {
    let fixture = Fixture::start().await;
    fixture.check_descriptions().await;
    fixture.check_queries().await;
    fixture.check_sql().await;
    fixture.check_exports().await;
    fixture.check_reports().await;
    fixture.check_dashboards().await;
    fixture.check_tables().await;
    fixture.check_schedules().await;
    fixture.check_running_queries().await;

    // Whatever was not checked above must be refused, even if the token claims the highest role.
    let document = fixture.send_as(&fixture.admin_token, "GET /v1/openapi.json", "").await.expect_json();
    let row_filter = RowFilter::parse(["advertiser=acme"]).unwrap();
    let claims = Principal { row_filter, ..Principal::new("client", Role::Admin) };
    let token = fixture.cluster.secret.as_ref().unwrap().issue_token(&claims);
    let (served_operations, mut failures) = (fixture.served_operations.lock().clone(), Vec::new());
    for (route, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap().iter().filter(|(name, _)| *name != "parameters") {
            if served_operations.contains(&(method.clone(), route.clone())) {
                continue;
            }
            let path = route.replace("{dataset}", DATASET);
            let segments = path.split('/').map(|segment| if segment.starts_with('{') { "1" } else { segment });
            let schema = &operation["requestBody"]["content"]["application/json"]["schema"];
            let body = match route.rsplit('/').next().unwrap() {
                "schema" => json!([]),
                "time-to-live" => json!({"time_to_live": null}),
                "write-history" => json!(userseq_model::WriteHistory::default()),
                _ => create_minimal_value(&document, schema),
            };
            let method = Method::from_bytes(method.to_uppercase().as_bytes()).unwrap();
            let reply =
                fixture.send_as(&token, &format!("{method} {}", Vec::from_iter(segments).join("/")), body).await;
            if reply.status != 403 || !reply.text.contains("has the row filter") {
                failures.push(format!("{method} {route}: {} {}", reply.status, reply.text));
            }
        }
    }
    assert!(failures.is_empty(), "these endpoints are neither checked by this test nor refused: {failures:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_token_with_a_row_filter_has_a_claim_that_earlier_releases_refuse() {
    let directory = tempfile::tempdir().unwrap();
    let secret = userseq_server::security::ClusterSecret::create_file(&directory.path().join("secret")).unwrap();
    for terms in [&[][..], &["advertiser=acme"]] {
        let row_filter = RowFilter::parse(terms.iter().copied()).unwrap();
        let token =
            Token::parse(&secret.issue_token(&Principal { row_filter, ..Principal::new("client", Role::Read) }));
        let claims: Value = serde_json::from_slice(&token.unwrap().claims).unwrap();
        assert_eq!(claims.get("row_filter").is_some(), !terms.is_empty());
    }
}
