//! `complete_until`, and the marks of rows that depend on it.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use userseq_testkit::cluster::wait_until;

use crate::shell::{Shell, assert_contains};

/// Commits clicks at `timestamps` with `command`, and returns the sequence.
fn commit_clicks(shell: &Shell, command: &str, timestamps: &[&str]) -> Value {
    let rows: String = timestamps.iter().map(|timestamp| format!("ann,{timestamp},click,1\n")).collect();
    shell.write_file("clicks.csv", format!("user_id,timestamp,event_type,event_id\n{rows}"));
    shell.run_json(&format!("{command} ads clicks.csv"))["sequence"].take()
}

#[test]
fn complete_until_follows_the_commits_and_ignores_their_future_events() {
    let shell = Shell::start_cluster(3);
    let query_count = |dataset: &str, field: &str, sequence: &Value| {
        shell.run_json(&format!("query {dataset} {}", json!({"type": "count", field: sequence})))
    };
    shell.run("dataset put ads");
    assert_eq!(query_count("ads", "min_snapshot", &json!(0))["complete_until"], Value::Null);

    let soon = Timestamp::now() + SignedDuration::from_secs(15);
    let load = commit_clicks(&shell, "load", &["2024-03-01T10:00:00Z", &soon.to_string(), "2099-01-01T00:00:00Z"]);
    let loaded = query_count("ads", "min_snapshot", &load);
    assert_eq!(loaded["complete_until"], "2024-03-01T10:00:00Z");
    commit_clicks(&shell, "ingest", &["2024-03-03T10:00:00Z", &soon.to_string()]);
    wait_until("the watermark passes the future event", || {
        Ok(shell.run_json("status")["watermark"].as_str().unwrap().parse::<Timestamp>()? > soon)
    })
    .unwrap();
    let late_batch = commit_clicks(&shell, "ingest", &["2024-03-02T10:00:00Z"]);
    assert_eq!(query_count("ads", "min_snapshot", &late_batch)["complete_until"], "2024-03-03T10:00:00Z");
    assert_eq!(query_count("ads", "snapshot", &loaded["snapshot"])["complete_until"], "2024-03-01T10:00:00Z");

    shell.run("erase ads --from 2024-03-03 --to 2024-03-04 --yes");
    shell.run("backup ads backup");
    let restore = shell.run_json("restore copy backup")["sequence"].take();
    assert_eq!(query_count("copy", "min_snapshot", &restore)["complete_until"], "2024-03-03T10:00:00Z");
}

#[test]
fn tables_mark_what_can_still_grow_and_what_the_range_cuts() {
    let shell = Shell::start_cluster(1);
    commit_clicks(&shell, "load", &["2024-03-01T10:00:00Z", "2024-03-02T10:00:00Z", "2024-03-03T10:00:00Z"]);
    let render = |query: Value| shell.run(&format!("query ads {query}"));
    let text = render(json!({"type": "count", "interval": "day", "from": "2024-03-01T09:00:00Z"}));
    assert_contains(&text, &["2024-03-01~", "2024-03-02 ", "2024-03-03*", "* The data ends", "~ The range covers"]);
    assert_contains(&text, &["complete until 2024-03-03T10:00:00Z"]);

    let text = render(json!({"type": "funnel", "steps": [{}, {}], "interval": "day", "window": "1d"}));
    let second_steps = text.lines().filter(|line| line.contains("2. any event"));
    assert_eq!(Vec::from_iter(second_steps.map(|line| line.contains("event*"))), [false, true, true], "{text}");

    for (to, is_open) in [("2024-03-02T10:00:00Z", false), ("2024-03-02T10:00:01Z", true)] {
        let text = render(json!({"type": "funnel", "steps": [{}, {"within": "1d"}], "to": to}));
        assert_eq!([text.contains("2. any event*"), text.contains("* The data ends")], [is_open; 2], "{text}");
        let text = render(json!({"type": "paths", "anchor": {}, "window": "1d", "to": to}));
        assert_eq!(text.contains("can still grow longer"), is_open, "{text}");
    }

    let retention = |mode| json!({"type": "retention", "start": {}, "return": {}, "periods": 3, "mode": mode});
    assert_eq!(shell.query_rows("ads", retention("on"))[0]["complete_periods"], 2);
    assert_contains(&render(retention("on")), &["0.0%   100.0%   100.0%*\n"]);
    assert_contains(&render(retention("on_or_after")), &["100.0%*  100.0%*  100.0%*\n", "* A lower bound"]);
}

/// Nodes with different databases would otherwise cut the days of one answer differently.
#[test]
fn the_time_zone_database_of_the_machine_is_ignored() {
    let mut shell = Shell::create_offline();
    // A valid TZif file with one local time type: UTC.
    let counts = [0u32, 0, 0, 0, 1, 4].map(u32::to_be_bytes).concat();
    std::fs::create_dir_all(shell.get_path("zones/Asia")).unwrap();
    shell.write_file("zones/Asia/Tokyo", [&b"TZif"[..], &[0; 16], &counts, &[0; 6], b"UTC\0"].concat());
    shell.variables.push(("TZDIR", shell.get_path("zones").display().to_string()));
    let _nodes = shell.start_nodes(1, "");
    commit_clicks(&shell, "load", &["2024-03-01T20:00:00Z"]);
    let rows = shell.query_rows("ads", json!({"type": "count", "interval": "day", "timezone": "Asia/Tokyo"}));
    assert_eq!(rows[0]["period"], "2024-03-02");
}
