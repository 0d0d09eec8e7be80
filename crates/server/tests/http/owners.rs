//! Readers own tables, audiences and views, and can harm neither each other nor a writer with them.

use serde_json::{Value, json};
use userseq_server::security::{Principal, Role};

use crate::harness::{DATASET, Reply, TestCluster, create_csv};

const ALL_USERS: &str = r#"{"type": "users"}"#;

/// A secured node whose dataset has the users 0 to 9.
pub struct Fixture {
    pub cluster: TestCluster,
}

impl Fixture {
    pub async fn start() -> Self {
        let cluster = TestCluster::start(1, true).await;
        cluster.count_events(cluster.commit_csv(create_csv(0..10)).await.sequence).await;
        Self { cluster }
    }

    /// `request` is a method and a path, in which `D` stands for the path of [`DATASET`]. The caller `etl` has the
    /// role `write`, `admin` and `operator` have `admin`, and all others `read`.
    pub fn build_request(&self, caller: &str, request: &str, body: impl ToString) -> reqwest::RequestBuilder {
        let role = match caller {
            "etl" => Role::Write,
            "admin" | "operator" => Role::Admin,
            _ => Role::Read,
        };
        let token = self.cluster.secret.as_ref().unwrap().issue_token(&Principal::new(caller, role));
        let request = request.replacen(" D", &format!(" /v1/datasets/{DATASET}"), 1);
        let (method, path) = request.split_once(' ').unwrap();
        let request = self.cluster.build_request(0, method.parse().unwrap(), path).header("content-type", "text/csv");
        request.bearer_auth(token).body(body.to_string())
    }

    pub async fn send(&self, caller: &str, request: &str, body: impl ToString) -> Reply {
        Reply::receive(self.build_request(caller, request, body)).await
    }

    /// Sends a write that must succeed, and waits until queries see it.
    async fn commit(&self, caller: &str, request: &str, body: impl ToString) {
        let commit = self.send(caller, request, body).await.expect_json();
        self.cluster.count_events(commit["sequence"].as_u64().unwrap()).await;
    }

    async fn run_sql(&self, caller: &str, sql: &str) -> Value {
        self.send(caller, "POST /v1/sql", json!({"sql": sql})).await.expect_json()["rows"].clone()
    }

    async fn find_owner(&self, name: &str) -> Option<String> {
        self.cluster.client.find_table(DATASET, name).await.unwrap().unwrap().owner
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_its_owner_replaces_a_table_unless_a_writer_names_the_new_one() {
    let fixture = Fixture::start().await;
    for _ in 0..2 {
        fixture.commit("ana", "PUT D/audiences/buyers", ALL_USERS).await;
    }
    for caller in ["ben", "etl", "admin"] {
        for (request, body) in
            [("PUT D/audiences/buyers", ALL_USERS), ("PUT D/tables/buyers?key=user_id", "user_id\n1\n")]
        {
            fixture.send(caller, request, body).await.expect_error(409, "conflict", r#"belongs to "ana""#);
        }
    }
    fixture.send("ben", "DELETE D/tables/buyers", "").await.expect_error(403, "forbidden", r#"belongs to "ana""#);
    fixture.send("ben", "PUT D/audiences/buyers?owner=ben", ALL_USERS).await.expect_error(403, "forbidden", "owner");
    assert_eq!(fixture.run_sql("ben", "SELECT count(*) FROM buyers").await, json!([[10]]));

    fixture.commit("etl", "PUT D/audiences/buyers?owner=ben", ALL_USERS).await;
    assert_eq!(fixture.find_owner("buyers").await.as_deref(), Some("ben"));
    fixture.commit("ben", "DELETE D/tables/buyers", "").await;

    // Like a table of an earlier release.
    fixture.commit("etl", "PUT D/audiences/shared?owner=", ALL_USERS).await;
    fixture.commit("admin", "PUT D/audiences/shared", ALL_USERS).await;
    assert_eq!(fixture.find_owner("shared").await, None);
    fixture.send("ana", "PUT D/audiences/shared", ALL_USERS).await.expect_error(409, "conflict", "role write");
    fixture.send("ana", "DELETE D/tables/shared", "").await.expect_error(403, "forbidden", "role write");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_table_of_a_reader_neither_blocks_nor_hides_a_property() {
    let fixture = Fixture::start().await;
    fixture.commit("ana", "PUT D/tables/geo?key=user_id", "user_id,city,zip\n1,Rome,a1\n").await;
    fixture.commit("ana", "PUT D/audiences/all", ALL_USERS).await;
    let csv = "user_id,timestamp,event_type,geo.city,all.is_member\n1,2026-11-02T00:00:00Z,view,Oslo,false\n";
    fixture.commit("etl", "POST D/events?add_columns=true", csv).await;
    // Nor does the property stop a refresh.
    fixture.commit("ana", "PUT D/audiences/all", ALL_USERS).await;
    let query = json!({"type": "count", "events": {"event": "view"}, "user_filters": [{"audience": "all"}],
                       "breakdown": ["geo.city", "geo.zip", "all.is_member"]});
    let answer = fixture.cluster.query(query).await;
    assert_eq!(answer["rows"][0]["group"], json!(["Oslo", "a1", false]));
    assert_eq!(
        answer["warnings"],
        json!([r#""geo.city" is the property, which hides the table's column of that name"#])
    );

    fixture.commit("ana", "DELETE D/tables/geo", "").await;
    fixture.send("ana", "PUT D/audiences/geo", ALL_USERS).await.expect_error(400, "invalid_request", "clash");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_reaches_no_load_but_that_of_its_own_table() {
    let fixture = Fixture::start().await;
    let begin_load = async |caller, body: Value| {
        Reply::receive(fixture.build_request(caller, "POST D/loads", body).header("idempotency-key", "nightly")).await
    };
    let own_id =
        begin_load("ana", json!({"table": {"name": "crm", "key": "user_id"}})).await.expect_json()["load_id"].clone();
    let other_id = begin_load("etl", json!({})).await.expect_json()["load_id"].clone();
    assert_ne!(own_id, other_id);
    begin_load("ana", json!({})).await.expect_error(403, "forbidden", "requires write");
    for (caller, load_id) in [("ben", &own_id), ("ana", &other_id)] {
        for (method, suffix) in [("PUT", "/parts/0/attempts/0/slices/0"), ("POST", "/commit"), ("DELETE", "")] {
            let reply = fixture.send(caller, &format!("{method} D/loads/{load_id}{suffix}"), "user_id\n1\n").await;
            reply.expect_error(403, "forbidden", "requires write");
        }
    }
    fixture.send("ana", &format!("DELETE D/loads/{own_id}"), "").await.expect_json();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_table_changes_no_view() {
    let fixture = Fixture::start().await;
    fixture.send("etl", "PUT /v1/datasets/web", "").await.expect_json();
    fixture.commit("ana", "PUT D/tables/spend", "amount\n1\n").await;
    let definition = "VIEW totals AS SELECT sum(amount) + (SELECT count(*) FROM web) AS total FROM spend";
    fixture.run_sql("ana", &format!("CREATE {definition}; CREATE VIEW outer_totals AS SELECT * FROM totals")).await;
    fixture.commit("ben", "PUT D/tables/totals", "total\n20\n").await;
    fixture.run_sql("ana", &format!("CREATE OR REPLACE {definition}")).await;
    for (caller, request) in
        [("ben", "PUT /v1/datasets/web/tables/spend"), ("etl", "PUT /v1/datasets/web/tables/spend?owner=etl")]
    {
        fixture.commit(caller, request, "amount\n300\n").await;
        let sql = "SELECT (a.total + b.total + c.total)::int FROM totals a, outer_totals b, ads.totals c";
        assert_eq!(fixture.run_sql("cho", sql).await, json!([[22]]));
    }
    // Outside the view, the table of a writer comes first.
    assert_eq!(fixture.run_sql("cho", "SELECT amount FROM spend").await, json!([[300]]));

    let run_with_warnings = async |sql: &str| {
        let response = fixture.send("cho", "POST /v1/sql", json!({"sql": sql})).await.expect_json();
        (response["rows"].clone(), response.to_string())
    };
    fixture.commit("etl", "PUT /v1/datasets/web/tables/totals", "total\n4000\n").await;
    let (rows, text) = run_with_warnings("SELECT total::int FROM totals").await;
    assert!(rows == json!([[1]]) && text.contains("write web.totals"), "{text}");
    fixture.send("etl", "PUT /v1/datasets/totals", "").await.expect_json();
    let (rows, text) = run_with_warnings("SELECT total::int, (SELECT count(*) FROM totals) FROM outer_totals").await;
    assert!(rows == json!([[1, 0]]) && text.contains("hides the view"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_its_owner_or_an_admin_changes_a_dashboard() {
    let (fixture, definition) = (Fixture::start().await, json!({"reports": ["weekly"]}));
    fixture.send("ben", "PUT D/reports/weekly", json!({"query": {"type": "count"}})).await.expect_json();
    fixture.send("ana", "PUT D/dashboards/main", &definition).await.expect_json();
    for caller in ["ben", "etl"] {
        for request in ["PUT D/dashboards/main", "DELETE D/dashboards/main"] {
            fixture.send(caller, request, &definition).await.expect_error(403, "forbidden", r#"belongs to "ana""#);
        }
        fixture.send(caller, "GET D/dashboards/main", "").await.expect_json();
    }
    let request = fixture.build_request("ana", "PUT D/dashboards/main", &definition).header("if-none-match", "*");
    Reply::receive(request).await.expect_error(409, "conflict", "already exists");
    assert_eq!(fixture.send("admin", "PUT D/dashboards/main", &definition).await.expect_json()["owner"], "ana");
}
