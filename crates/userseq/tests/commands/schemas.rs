//! New columns, several columns for `user_id`, and the event order of a load.

use serde_json::json;

use crate::shell::{Shell, assert_contains};

#[test]
fn user_id_is_the_first_column_with_a_value() {
    let shell = Shell::start_cluster(1);
    let csv = "device,timestamp,event_type,account\nd1,2026-11-01,click,ana\nd2,2026-11-02,click,\nd3,2026-11-03,click,NULL\n,2026-11-04,click,7\n";
    shell.write_file("events.csv", csv);
    let ndjson =
        [json!({"account": null, "device": "d4"}), json!({"device": "d5"}), json!({"account": "ben", "device": "d6"})];
    let add_required_keys = |row: serde_json::Value| {
        row.to_string().replace('{', r#"{"timestamp": "2026-11-01", "event_type": "click", "#) + "\n"
    };
    shell.write_file("events.ndjson", ndjson.map(add_required_keys).concat());
    shell.run("load ads events.csv events.ndjson --user-id account,device");
    let list_users = |dataset| {
        let rows = shell.query_rows(dataset, json!({"type": "users"}));
        let mut user_ids =
            Vec::from_iter(rows.as_array().unwrap().iter().map(|row| row["user_id"].as_str().unwrap().to_owned()));
        user_ids.sort();
        user_ids.join(",")
    };
    assert_eq!(list_users("ads"), "7,ana,ben,d2,d3,d4,d5");

    shell.write_file(
        "flat.csv",
        "user_id,timestamp,event_type,account\nd1,2026-11-01,click,ana\nd2,2026-11-02,click,\n",
    );
    shell.run("load flat flat.csv");
    shell.run("export flat exported");
    shell.run("load parquet exported --user-id account,user_id");
    assert_eq!(list_users("parquet"), "ana,d2");

    assert_contains(&shell.run_failing("load ads events.csv --user-id acount,device"), &["no column \"acount\""]);
    shell.write_file("empty.csv", "device,timestamp,event_type,account\n,2026-11-01,click,\n");
    assert_contains(&shell.run_failing("load ads empty.csv --user-id account,device"), &["device"]);
}

#[test]
fn new_columns_are_added_only_on_request_and_with_valid_rows() {
    let shell = Shell::start_cluster(1);
    shell.write_file("first.csv", "user_id,timestamp,event_type,ad_group\nana,2026-11-01,click,a\n");
    shell.run("load ads first.csv --append");
    for (command, column) in [("load", "cost"), ("ingest", "bid")] {
        let header = format!("user_id,timestamp,event_type,Ad Group,{column}");
        shell.write_file("invalid.csv", format!("{header},other\nana,never,click,b,1.5,x\n"));
        assert_contains(&shell.run_failing(&format!("{command} ads invalid.csv --add-columns")), &["never"]);
        shell.write_file("later.csv", format!("{header}\nana,2026-11-02,click,b,1.5\n"));
        assert_contains(&shell.run_failing(&format!("{command} ads later.csv")), &["unknown column", "--add-columns"]);
        shell.run(&format!("{command} ads later.csv --add-columns"));
        assert_eq!(shell.query_rows("ads", json!({"type": "count", "sum": column}))[0]["sum"], 1.5);
    }
    assert_eq!(
        shell.run_json("dataset list")["datasets"][0]["properties"],
        json!({"ad_group": "string", "cost": "decimal", "bid": "decimal"})
    );
}

#[test]
fn a_load_sets_the_event_order_of_a_new_dataset_only() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-01,ask\nana,2026-11-01,open\n");
    for _ in 0..2 {
        shell.run("load ads events.csv --event-order open,ask");
    }
    assert_eq!(shell.query_rows("ads", json!({"type": "timeline", "user_id": "ana"}))[0]["event_type"], "open");
    assert_contains(&shell.run_failing("load ads events.csv --event-order ask,open"), &["event_order"]);
}

#[test]
fn a_part_is_read_with_the_type_that_an_earlier_part_gave_its_load() {
    let shell = Shell::start_cluster(1);
    for (name, code) in [("empty.csv", ""), ("0.csv", "free"), ("1.csv", "7")] {
        shell.write_file(name, format!("user_id,timestamp,event_type,code\nana,2026-11-01,click,{code}\n"));
    }
    shell.run("load ads empty.csv --append");
    shell.run("load-begin ads --idempotency-key monday");
    shell.run("load-add ads --load monday --part 0 0.csv");
    shell.run("load-add ads --load monday --part 1 1.csv");
    let get_properties = || shell.run_json("dataset list")["datasets"][0]["properties"].take();
    assert_eq!(get_properties(), json!({"code": "unknown"}));
    assert_eq!(shell.run_json("load-commit ads --load monday --parts 2")["inserted_count"], 2);
    assert_eq!(get_properties(), json!({"code": "string"}));
}
