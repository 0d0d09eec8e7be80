//! Flat results, saved reports and exports of a selection.

use serde_json::json;

use crate::shell::{Shell, assert_contains, wait_for_success};

const EVENTS: &str = "user_id,timestamp,event_type,event_id,campaign,users,revenue
ana,2026-11-01T09:00:00Z,click,1,=1+1,5,
ana,2026-11-02T09:00:00Z,purchase,2,,5,19.99
ben,2026-11-01T10:00:00Z,click,3,spring,6,
";

fn start_shell() -> Shell {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", EVENTS);
    shell.run("load ads events.csv");
    shell
}

#[test]
fn every_type_of_result_has_a_flat_form() {
    let shell = start_shell();
    let (click, purchase) = (json!({"event": "click"}), json!({"event": "purchase"}));
    let snapshot = shell.run_json(r#"query ads {"type":"count"}"#)["snapshot"].take();
    let cases = [
        (
            json!({"type": "count", "events": click, "breakdown": ["campaign", "users"], "interval": "day", "sum": "revenue"}),
            "campaign,group_users,period,events,users,sum,is_complete,is_partial,snapshot\n\
             \"'=1+1\",5,\"2026-11-01\",1,1,0,true,false,S\nspring,6,\"2026-11-01\",1,1,0,true,false,S\n",
        ),
        (
            json!({"type": "funnel", "steps": [click, purchase], "time_to_convert": true}),
            "step,users,mean_seconds,is_complete,snapshot\n1,2,,false,S\n2,1,86400,false,S\n",
        ),
        (
            json!({"type": "retention", "start": click, "return": purchase, "periods": 1}),
            "cohort,cohort_size,period,users,is_complete,is_partial,snapshot\n\
             \"2026-11-01\",2,0,0,true,false,S\n\"2026-11-01\",2,1,1,false,false,S\n",
        ),
        (
            json!({"type": "paths", "anchor": click, "limit": 1}),
            "path,users,is_complete,snapshot,is_truncated\n\"[\"\"click\"\"]\",1,false,S,true\n",
        ),
        (
            json!({"type": "attribution", "conversion": purchase, "touches": [click], "value": "revenue"}),
            "model,conversions,value,is_attributed,snapshot\nlast_touch,1,19.99,true,S\n",
        ),
        (
            json!({"type": "frequency", "events": click, "conversion": purchase, "max_frequency": 1}),
            "reach,events,frequency,users,exposures,converters,snapshot\n2,2,1,2,2,1,S\n",
        ),
        (json!({"type": "users"}), "user_id,events,snapshot\nana,2,S\nben,1,S\n"),
        (
            json!({"type": "count", "events": purchase, "sample": {"rows": [{}], "cell": "/users"}}),
            "user_id,snapshot\nana,S\n",
        ),
        (
            json!({"type": "timeline", "user_id": "ben"}),
            "campaign,users,revenue,timestamp,event_type,event_id,snapshot\nspring,6,,\"2026-11-01T10:00:00Z\",click,\"3\",S\n",
        ),
    ];
    for (query, expected) in cases {
        assert_eq!(
            shell.run(&format!("query ads {query} --output -")),
            expected.replace(",S", &format!(",{snapshot}"))
        );
        shell.run(&format!("query ads {query} --output result.parquet"));
    }
}

#[test]
fn a_default_limit_never_cuts_a_flat_result() {
    let shell = Shell::start_cluster(1);
    let rows = (0..101).map(|user| format!("{user},2026-11-01,click\n"));
    shell.write_file("events.csv", "user_id,timestamp,event_type\n".to_owned() + &String::from_iter(rows));
    shell.run("load ads events.csv");
    assert_contains(&shell.run_failing(r#"query ads {"type":"users"} --output users.csv"#), &["set limit"]);
    assert!(!shell.get_path("users.csv").exists());
    assert_eq!(shell.run(r#"query ads {"type":"users","limit":200} --output -"#).matches(",false\n").count(), 101);
}

#[test]
fn a_report_is_run_linked_and_restored() {
    let shell = start_shell();
    let fetch_url = |url: &str| wait_for_success(shell.spawn_script(&format!("curl --silent '{}'", url.trim())));
    assert_contains(&shell.run_failing(r#"report save ads a/b {"type":"count","sum":"cost"}"#), &["unknown property"]);
    shell.run(r#"report save ads a/b {"type":"count","sum":"revenue"} --owner ana --define amount=/sum"#);
    assert_contains(&shell.run("report run ads a/b"), &["19.99"]);
    assert_eq!(shell.run_json("report run ads a/b --param amount=users")["rows"][0]["sum"], 16);
    let (first_url, url) = (shell.run("report link ads a/b"), shell.run("report link ads a/b"));
    assert_contains(&fetch_url(&first_url), &["unauthorized"]);
    assert_contains(&fetch_url(&url), &["events,users,sum,snapshot\n3,2,19.99,"]);
    shell.run("backup ads backup");
    shell.run("report unlink ads a/b");
    assert_contains(&fetch_url(&url), &["unauthorized"]);
    shell.run("report delete ads a/b");
    assert_eq!(shell.run_json("report list ads"), json!({"reports": []}));

    shell.run("restore copy backup");
    let report = shell.run_json("report list copy")["reports"][0].take();
    assert_eq!(
        json!([report["name"], report["owner"], report["query"]["sum"], report["has_link"], report["parameters"]]),
        json!(["a/b", "ana", "revenue", false, {"amount": ["/sum"]}])
    );
}

#[test]
fn a_dashboard_runs_its_reports_and_is_restored() {
    let shell = start_shell();
    shell.run(r#"report save ads some {"type":"count","events":{"event":"click"}} --define type=/events/event"#);
    shell.run(r#"report save ads all {"type":"count"}"#);
    assert_contains(&shell.run_failing("dashboard save ads main some absent"), &["\"absent\" does not exist"]);
    shell.run("dashboard save ads main some all --owner ana");
    let responses = shell.run_json("dashboard run ads main --param type=purchase");
    assert_eq!(["some", "all"].map(|name| responses[name]["rows"][0]["events"].clone()), [1, 3]);
    assert_contains(&shell.run_failing("dashboard run ads main --param other=1"), &["unknown parameter", "type"]);

    shell.run("report delete ads some");
    let output = shell.run_to_exit("dashboard run ads main");
    assert!(!output.status.success() && output.stdout.starts_with(b"all\n"));
    assert_contains(&String::from_utf8_lossy(&output.stderr), &["\"some\" does not exist"]);
    shell.run("backup ads backup");
    shell.run("dashboard delete ads main");
    assert_eq!(shell.run_json("dashboard list ads"), json!({"dashboards": []}));
    shell.run("restore copy backup");
    let expected = json!([{"name": "main", "owner": "ana", "reports": ["some", "all"]}]);
    assert_eq!(shell.run_json("dashboard list copy")["dashboards"], expected);
}

#[test]
fn an_export_takes_a_range_a_matcher_and_columns() {
    let shell = start_shell();
    let matcher = json!({"any": [{"event": "purchase"}, {"where": [{"property": "users", "op": "gt", "value": 5}]}]});
    shell.run(&format!("export ads out --to 2026-11-02 --events {matcher} --columns campaign"));
    shell.run("load copy out");
    let rows = shell.query_rows("copy", json!({"type": "count", "breakdown": ["campaign"]}));
    assert_eq!(rows, json!([{"group": ["spring"], "events": 1, "users": 1}]));
    assert_eq!(shell.run_json("dataset list")["datasets"][1]["properties"], json!({"campaign": "string"}));
    assert_contains(&shell.run_failing("export ads other --columns cost"), &["columns", "\"cost\""]);
}
