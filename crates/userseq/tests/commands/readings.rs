//! Every path refuses to store a row under a second reading, and reads the keys of a lookup table like events.

use serde_json::json;

use crate::shell::{Shell, assert_contains, wait_for_success};

const HEADER: &str = "user_id,timestamp,event_type";

#[test]
fn every_path_finds_one_old_row_and_a_replacement_corrects_it() {
    let shell = Shell::start_cluster(3);
    let format_rows = |count| String::from_iter((0..count).map(|user| format!("u{user},2026-03-01,buy,N/A\n")));
    shell.write_file("old.csv", format!("{HEADER},country\nu77,2026-03-01,buy,N/A\n"));
    shell.write_file("new.csv", format!("{HEADER},country\n{}", format_rows(100)));
    shell.run("load ads old.csv");
    shell.run("dataset put ads country=string");
    let post =
        "curl --silent -H 'Content-Type: text/csv' --data-binary @new.csv ${USERSEQ_URL%%,*}/v1/datasets/ads/events";
    let http_output = wait_for_success(shell.spawn_script(post));
    for output in [shell.run_failing("load ads new.csv"), shell.run_failing("ingest ads new.csv"), http_output] {
        assert_contains(&output, &["u77", "country null", "--replace-from"]);
    }
    shell.run("load ads new.csv --replace-from 2026-03-01 --replace-to 2026-03-02 --yes");
    shell.run("load ads new.csv");
    assert_eq!(shell.count_events("ads"), 100);
}

#[test]
fn a_lookup_key_matches_the_same_field_of_an_event() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", format!("{HEADER},price\nu,2026-03-01,buy,19.50\n"));
    shell.write_file("prices.csv", "price,tier\n19.50,low\n");
    shell.run("load ads events.csv");
    let put =
        "curl --silent --fail -X PUT --data-binary @prices.csv $USERSEQ_URL/v1/datasets/ads/tables/http?key=price";
    wait_for_success(shell.spawn_script(put));
    shell.run("table put ads local prices.csv --key price");
    let rows = shell.query_rows("ads", json!({"type": "count", "breakdown": ["local.tier", "http.tier"]}));
    assert_eq!(rows[0]["group"], json!(["low", "low"]));
}
