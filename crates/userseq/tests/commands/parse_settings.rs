//! `dataset parsing`, and the settings and aliases that each command stores and follows.

use serde_json::json;

use crate::shell::{Shell, assert_contains, wait_for_success};

fn write_row(shell: &Shell, user_id: &str, column: &str, value: &str) {
    let content = format!("User ID|timestamp|event_type|event_id|{column}\n{user_id}|2026-11-01|buy|1|{value}\n");
    shell.write_file(user_id, content);
}

#[test]
fn each_command_stores_the_settings_that_the_others_follow() {
    let shell = Shell::start_cluster(1);
    for (name, value) in [("proof", "0,5"), ("ambiguous", "1.250"), ("opposite", "0.25")] {
        write_row(&shell, name, "cost", value);
    }
    for (first, later) in [("load", "ingest"), ("ingest", "load")] {
        shell.run(&format!("dataset put {first} cost=decimal"));
        shell.run(&format!("load {first} opposite --dry-run"));
        shell.run(&format!("{first} {first} proof"));
        shell.run(&format!("{later} {first} ambiguous"));
        assert_contains(&shell.run_failing(&format!("{later} {first} opposite")), &["row 2", "--decimal-separator"]);
        shell.run(&format!("{later} {first} opposite --decimal-separator point"));
        assert_eq!(shell.query_rows(first, json!({"type": "count", "sum": "cost"}))[0]["sum"], 1250.75);
        assert_contains(&shell.run(&format!("dataset parsing {first}")), &["decimal_separator", "comma"]);
    }
    let settings = shell.run_json("dataset parsing load decimal_separator= aliases.order.total=cost date_order=dmy");
    assert_eq!([&settings["decimal_separator"], &settings["date_order"]], [&json!(null), &json!("dmy")]);
    assert_eq!(settings["aliases"], json!({"order.total": "cost"}));
}

#[test]
fn a_backup_and_an_export_keep_settings_and_aliases() {
    let shell = Shell::start_cluster(1);
    for (name, column, value) in
        [("first", "Cost ($)", "0,5"), ("later", "Cost ($)", "1.250"), ("euros", "Cost (€)", "6")]
    {
        write_row(&shell, name, column, value);
    }
    for command in
        ["load ads first", "backup ads backup", "restore restored backup", "export ads export", "load moved export"]
    {
        shell.run(command);
    }
    for dataset in ["ads", "restored", "moved"] {
        assert_contains(&shell.run_failing(&format!("load {dataset} euros")), &["Cost (€)", "--rename"]);
        assert_contains(&shell.run_failing(&format!("load {dataset} euros --dry-run")), &["1 problems"]);
        shell.run(&format!("load {dataset} later"));
        assert_eq!(shell.query_rows(dataset, json!({"type": "count", "sum": "cost"}))[0]["sum"], 1250.5);
    }
}

#[test]
fn the_parts_of_a_load_follow_its_sample_and_its_finished_parts() {
    let shell = Shell::start_cluster(1);
    for (name, value) in [("number", "2027"), ("float", "120.0"), ("short", "7.0"), ("empty", ""), ("word", "SPRING")] {
        write_row(&shell, name, "coupon", value);
    }
    shell.run("dataset put ads coupon=unknown");
    shell.run("load-begin ads word --idempotency-key night");
    for (part, name) in ["number", "float", "empty", "short", "word"].into_iter().enumerate() {
        shell.run(&format!("load-add ads --load night --part {part} {name}"));
    }
    shell.run("load-commit ads --load night --parts 5");
    let rows = shell.query_rows("ads", json!({"type": "count", "breakdown": ["coupon"]}));
    let mut coupons = Vec::from_iter(rows.as_array().unwrap().iter().filter_map(|row| row["group"][0].as_str()));
    coupons.sort_unstable();
    assert_eq!(coupons, ["120", "2027", "7", "SPRING"]);
}

#[test]
fn a_float_id_and_a_text_id_need_an_option_in_different_parts() {
    let shell = Shell::start_cluster(1);
    ["07", "7.0"].into_iter().for_each(|user_id| write_row(&shell, user_id, "cost", "1"));
    for (dataset, first, second) in [("text", "07", "7.0"), ("float", "7.0", "07")] {
        shell.run(&format!("load-begin {dataset} {first} --idempotency-key night"));
        shell.run(&format!("load-add {dataset} --load night --part 0 {first}"));
        let command = format!("load-add {dataset} --load night --part 1 {second}");
        assert_contains(&shell.run_failing(&command), &[second, "--float-labels integer or verbatim"]);
        shell.run(&format!("{command} --float-labels integer"));
        shell.run(&format!("load-commit {dataset} --load night --parts 2"));
        assert_contains(&shell.query_rows(dataset, json!({"type": "users"})).to_string(), &[r#""07""#, r#""7""#]);
    }
}

#[test]
fn a_table_follows_the_settings_of_its_dataset_unless_it_contradicts_them() {
    let shell = Shell::start_cluster(1);
    write_row(&shell, "ana", "code", "7.0");
    shell.run("dataset put ads code=string");
    shell.run("dataset parsing ads decimal_separator=comma date_order=dmy float_labels.code=integer");
    shell.run("load ads ana");
    for (rows, expected) in [
        ("7.0,1.250,01/03/2026", json!([1250, "2026-03-01"])),
        ("\"7.0\",1.250,01/03/2026\n8,0.5,01/13/2026", json!([1.25, "2026-01-03"])),
    ] {
        shell.write_file("codes.csv", format!("code,budget,start\n{rows}\n"));
        let request =
            "curl -fsS -T codes.csv -H content-type:text/csv $USERSEQ_URL/v1/datasets/ads/tables/sent?key=code";
        wait_for_success(shell.spawn_script(request));
        shell.run("table put ads put codes.csv --key code");
        for table in ["sent", "put"] {
            let query = json!({"type": "count", "breakdown": [format!("{table}.budget"), format!("{table}.start")]});
            assert_eq!(shell.query_rows("ads", query)[0]["group"], expected, "{table}");
        }
    }
}

#[test]
fn a_json_stream_reports_an_option_whose_column_no_row_has() {
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads");
    let keys = r#""user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", "event_id": 1"#;
    shell.write_file("rows", format!("{{{keys}}}\n{{{keys}, \"account\": null, \"geo\": {{\"city\": 1}}}}\n"));
    let ingest = |options| shell.spawn_script(&format!("userseq ingest ads --rename geo= {options} < rows"));
    wait_for_success(ingest("--user-id account,user_id"));
    let output = ingest("--user-id acount,user_id --rename account=").wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let expected_parts = ["warning: standard input: no column", "error: ", "\"acount\", which --user-id names"];
    assert_contains(&String::from_utf8_lossy(&output.stderr), &expected_parts);
}
