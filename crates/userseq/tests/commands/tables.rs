//! Lookup tables, user tables, audiences and computed properties.

use std::fmt::Write;

use serde_json::{Value, json};

use crate::shell::{Shell, assert_contains};

const USER_COUNT: u32 = 3_000;

fn get_advertiser(campaign: u32) -> String {
    if campaign.is_multiple_of(7) { String::new() } else { format!("brand-{}", campaign % 5) }
}

fn get_country(user: u32) -> &'static str {
    ["de", "fr", "", "jp"][user as usize % 4]
}

fn is_in_crm(user: u32) -> bool {
    !user.is_multiple_of(3)
}

/// Returns the events `numbers`. Each column whose name starts with `joined_` has what a table or a computation gives.
fn format_events(numbers: std::ops::Range<u32>) -> String {
    let mut text =
        "user_id,timestamp,event_type,event_id,campaign,creative,page,revenue,joined_advertiser,joined_budget,\
                    joined_size,joined_country,joined_score,joined_member,joined_section,joined_band\n"
            .to_owned();
    for number in numbers {
        let hash = number.wrapping_mul(2_654_435_761) >> 8;
        let (user, creative, revenue) = (hash % USER_COUNT, hash / 7 % 50, hash / 11 % 100);
        // Half of the users see one campaign only, which storage keeps once per user.
        let campaign = if user % 2 == 0 { user % 40 } else { hash / 13 % 40 };
        let event_type = ["impression", "impression", "click", "purchase"][hash as usize / 17 % 4];
        let (time, section) = (1_790_000_000 + u64::from(number) * 20, ["shoes", "hats", ""][hash as usize / 19 % 3]);
        let budget = if campaign < 30 { format!("{campaign}.0000001") } else { String::new() };
        let advertiser = if campaign < 30 { get_advertiser(campaign) } else { String::new() };
        let size = if creative % 2 == 0 { format!("size-{}", creative % 3) } else { String::new() };
        let is_member = is_in_crm(user);
        let (country, score) =
            if is_member { (get_country(user), (user % 9).to_string()) } else { ("", String::new()) };
        let band = ["< 10", "\"[10, 49.5)\"", ">= 49.5"][usize::from(revenue >= 10) + usize::from(revenue >= 50)];
        writeln!(
            text,
            "u{user},{time},{event_type},{number},c{campaign},{creative},/{section}/{creative},{revenue},{advertiser},\
             {budget},{size},{country},{score},{is_member},{section},{band}"
        )
        .unwrap();
    }
    text
}

fn put_tables(shell: &Shell) {
    let campaigns = (0..30).map(|campaign| format!("c{campaign},{},{campaign}.0000001\n", get_advertiser(campaign)));
    shell.write_file("campaigns.csv", "campaign,advertiser,budget\n".to_owned() + &String::from_iter(campaigns));
    let creatives = (0..50).step_by(2).map(|creative| format!("size-{},{creative}\n", creative % 3));
    shell.write_file("creatives.csv", "size,Creative\n".to_owned() + &String::from_iter(creatives));
    let users = (0..USER_COUNT).filter(|user| is_in_crm(*user));
    let users = users.map(|user| format!("u{user},{},{}\n", get_country(user), user % 9));
    shell.write_file("crm.csv", "user_id,country,score\n".to_owned() + &String::from_iter(users));
    assert_eq!(shell.run_json("table put ads campaigns campaigns.csv --key campaign")["row_count"], 30);
    shell.run("table put ads creatives creatives.csv --key creative");
    assert_eq!(shell.run_json("table put ads crm crm.csv --key user_id")["row_count"], 2_000);
}

/// Checks that queries of every type answer alike with derived fields and with the stored columns that equal them.
fn check_derived_fields(shell: &Shell, dataset: &str) {
    let test =
        |property: &str, op: &str, value: Value| json!({"where": [{"property": property, "op": op, "value": value}]});
    let (impression, click, purchase) =
        (json!({"event": "impression"}), json!({"event": "click"}), json!({"event": "purchase"}));
    let crm_filter = json!([test("crm.is_member", "eq", json!(true))]);
    let queries = [
        json!({"type": "count", "breakdown": ["campaigns.advertiser", "crm.country"], "sum": "campaigns.budget"}),
        json!({"type": "count", "breakdown": ["creatives.size", "crm.score", "crm.is_member"], "sum": "crm.score"}),
        json!({"type": "count", "breakdown": ["section", "band"], "events": test("campaigns.budget", "gt", json!(12))}),
        json!({"type": "count", "breakdown": ["campaigns.budget"], "events": test("creatives.size", "regex", json!("[01]"))}),
        json!({"type": "count", "user_filters": [test("crm.country", "ne", json!("de"))], "interval": "day"}),
        json!({"type": "funnel", "steps": [impression, click], "hold_constant": {"property": "campaigns.advertiser"},
               "breakdown": ["crm.country"], "user_filters": crm_filter}),
        json!({"type": "funnel", "steps": [impression, click], "order": "any", "user_filters": crm_filter}),
        json!({"type": "retention", "start": test("section", "eq", json!("hats")), "return": click, "periods": 3,
               "breakdown": ["creatives.size"], "user_filters": crm_filter}),
        json!({"type": "paths", "anchor": click, "label": "campaigns.advertiser", "depth": 2, "user_filters": crm_filter}),
        json!({"type": "frequency", "breakdown": ["campaigns.advertiser"], "user_filters": crm_filter}),
        json!({"type": "attribution", "conversion": purchase, "value": "campaigns.budget", "touches": [click],
               "breakdown": ["campaigns.advertiser"], "models": ["last_touch", "linear", "markov"], "user_filters": crm_filter}),
    ];
    let stored_names = [
        ("campaigns.advertiser", "advertiser"),
        ("campaigns.budget", "budget"),
        ("creatives.size", "size"),
        ("crm.country", "country"),
        ("crm.score", "score"),
        ("crm.is_member", "member"),
        ("section", "section"),
        ("band", "band"),
    ];
    for mut query in queries {
        let stored_json = stored_names.iter().fold(query.to_string(), |json, (derived, stored)| {
            json.replace(&format!("\"{derived}\""), &format!("\"joined_{stored}\""))
        });
        let expected_rows = shell.query_rows(dataset, serde_json::from_str(&stored_json).unwrap());
        assert_ne!(expected_rows, json!([]), "{query}");
        query["computed"] = json!([{"name": "section", "property": "page", "extract": "^/([a-z]+)/"},
                                   {"name": "band", "property": "revenue", "buckets": [10, 49.5]}]);
        assert_eq!(shell.query_rows(dataset, query.clone()), expected_rows, "{query}");
    }
}

fn count_users(shell: &Shell, filter: Value) -> u64 {
    shell.query_rows("ads", json!({"type": "count", "user_filters": [filter]}))[0]["users"].as_u64().unwrap()
}

#[test]
fn derived_fields_equal_stored_ones_through_deltas_compaction_and_a_restore() {
    let shell = Shell::start_cluster(4);
    shell.write_file("base.csv", format_events(0..40_000));
    shell.write_file("live.csv", format_events(40_000..42_000));
    shell.run("load ads base.csv");
    put_tables(&shell);
    check_derived_fields(&shell, "ads");
    shell.send_live_rows("ads", "live.csv");
    shell.run("erase ads u1 u2 --yes");
    check_derived_fields(&shell, "ads");
    shell.run("dataset compact ads");
    check_derived_fields(&shell, "ads");

    shell.run("backup ads backup --file-events 900");
    shell.run("restore copy backup");
    check_derived_fields(&shell, "copy");
    let tables = shell.run_json("table list copy")["tables"].take();
    assert_eq!(tables, shell.run_json("table list ads")["tables"]);
    assert_eq!(
        tables[2],
        json!({"name": "crm", "key": "user_id", "columns": {"country": "string", "score": "integer"}, "row_count": 1_998,
               "owner": "loopback"})
    );
    assert_eq!(shell.run_json("dataset list")["datasets"].as_array().unwrap().len(), 2);
}

#[test]
fn a_table_is_part_of_the_snapshot_and_bad_ones_are_refused() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", "user_id,timestamp,event_type,campaign,geo.city\n1,2026-11-01,click,a,Oslo\n");
    shell.run("load ads events.csv");
    let put_table = |rows: &str| {
        shell.write_file("table.csv", rows);
        "table put ads campaigns table.csv --key campaign"
    };
    let get_groups = |column: &str, snapshot: &Value| {
        let query = json!({"type": "count", "breakdown": [format!("campaigns.{column}")], "snapshot": snapshot});
        shell.query_rows("ads", query)[0]["group"].take()
    };
    shell.run(put_table("campaign,advertiser\na,acme\na,acme\n"));
    let first_snapshot = shell.run_json("table list ads")["snapshot"].take();
    assert_contains(
        &shell.run_failing(put_table("campaign,agency\na,x\na,y\n")),
        &["key \"a\"", "agency = \"y\"", "keep-first"],
    );
    assert_contains(&shell.run_failing(put_table("campaign,agency\na,x\n,y\n")), &["table.csv", "row 3", "campaign"]);
    assert_contains(&shell.run_failing(put_table("id,agency\na,x\n")), &["no column campaign"]);
    assert_contains(&shell.run_failing("table put ads campaigns table.csv --key id"), &["unknown property \"id\""]);
    assert_contains(
        &shell.run_failing("table put ads geo table.csv --key campaign --rename id=campaign"),
        &["\"geo.city\""],
    );
    assert_contains(&shell.run_failing("dataset put ads campaigns.name=string"), &["clash"]);
    assert_eq!(get_groups("advertiser", &Value::Null), json!(["acme"]));

    shell.run(put_table("campaign,agency\na,7\n"));
    assert_eq!(get_groups("agency", &Value::Null), json!([7]));
    assert_eq!(shell.run("table export ads campaigns -"), "campaign,\"agency\"\na,7\n");
    shell.run("table drop ads campaigns --yes");
    assert_eq!(get_groups("advertiser", &first_snapshot), json!(["acme"]));
    let query = json!({"type": "count", "breakdown": ["campaigns.advertiser"], "snapshot": first_snapshot});
    assert_contains(&shell.run(&format!("query ads {query} --format table")), &["acme"]);
    assert_contains(
        &shell.run_failing(r#"query ads {"type":"count","breakdown":["campaigns.agency"]}"#),
        &["unknown property"],
    );
    assert_eq!(shell.run_json("table list ads")["tables"], json!([]));
}

#[test]
fn an_audience_is_saved_from_filters_or_a_cell_or_imported() {
    let shell = Shell::start_cluster(3);
    shell.write_file("events.csv", format_events(0..6_000));
    shell.run("load ads events.csv");
    let (all_count, buyer_filter) = (count_users(&shell, json!({})), json!({"event": "purchase"}));
    let buyer_count = count_users(&shell, buyer_filter.clone());
    let save_audience =
        |name: &str, query: Value| shell.run_json(&format!("audience save ads {name} {query}"))["row_count"].take();
    assert_eq!(
        save_audience("buyers", json!({"type": "users", "user_filters": [buyer_filter], "limit": 1})),
        buyer_count
    );
    assert_eq!(count_users(&shell, json!({"audience": "buyers"})), buyer_count);
    assert_eq!(count_users(&shell, json!({"not_audience": "buyers"})), all_count - buyer_count);
    assert_eq!(count_users(&shell, json!({"not_audience": "buyers", "event": "purchase"})), 0);

    let mut funnel = json!({"type": "funnel", "steps": [{"event": "impression"}, {"event": "click"}]});
    let users = shell.query_rows("ads", funnel.clone())[0]["users"].take();
    let drop_out_count = users[0].as_u64().unwrap() - users[1].as_u64().unwrap();
    funnel["sample"] = json!({"rows": [{"group": []}], "cell": "/users/0", "minus": "/users/1"});
    assert_eq!(save_audience("lost", funnel.clone()), drop_out_count);
    (funnel["sample"], funnel["user_filters"]) = (Value::Null, json!([{"audience": "lost"}]));
    assert_eq!(shell.query_rows("ads", funnel)[0]["users"], json!([drop_out_count, 0]));
    assert_eq!(save_audience("nobody", json!({"type": "users", "events": {"event": "refund"}})), 0);

    shell.run("audience export ads buyers buyers.parquet");
    assert_eq!(shell.run_json("audience import ads copy buyers.parquet")["row_count"], buyer_count);
    assert_eq!(count_users(&shell, json!({"audience": "copy", "not_audience": "buyers"})), 0);
    assert_eq!(shell.run_json("audience import ads everybody events.csv")["row_count"], all_count);
    let first_buyer = shell.run("audience export ads buyers -").lines().nth(1).unwrap().to_owned();
    shell.run(&format!("erase ads {first_buyer} --yes"));
    shell.run("load ads events.csv");
    assert_eq!(count_users(&shell, json!({"audience": "buyers"})), buyer_count - 1);
}

/// Puts `table` while the property `code` has no type, and then loads each of `files`, which are lists of its values.
fn put_table_and_load(shell: &Shell, dataset: &str, table: &str, files: &[&[&str]]) {
    let load = |values: &[&str], event_type: &str| {
        let rows = values.iter().map(|value| format!("ana,2026-11-01,{event_type},{value}\n"));
        shell.write_file("events.csv", "user_id,timestamp,event_type,code\n".to_owned() + &String::from_iter(rows));
        shell.run(&format!("load {dataset} events.csv --append"));
    };
    load(&[""], "view");
    shell.write_file("codes", table);
    shell.run(&format!("table put {dataset} codes codes --key code"));
    files.iter().for_each(|values| load(values, "buy"));
}

#[test]
fn a_key_matches_the_events_that_have_its_cell_whatever_their_other_rows_are() {
    let shell = Shell::start_cluster(1);
    let cases = [
        ("120.0,a 7.0,b 120,a", "", json!({"120": "a", "120.0": "a", "7": "b", "7.0": "b", "7.5": null})),
        ("7.0,a", "--float-labels integer", json!({"7": "a", "7.0": "a"})),
        ("120.0,a", "--float-labels text", json!({"120": null, "120.0": "a"})),
        ("\"120.0\",a", "", json!({"120": null, "120.0": "a"})),
        ("120.0,a \"2.0\",b \"1.10\",c", "", json!({"120": "a", "120.0": "a", "2": null, "2.0": "b"})),
        ("120,a", "", json!({"120": "a", "120.0": null})),
        ("2.0,a 2.1.3,b", "", json!({"2": null, "2.0": "a"})),
        ("120.0,a 1.10,b 2,c", "", json!({"120": "a", "120.0": "a", "1.1": null, "2.0": null})),
        ("120.0,a 120,b 5.0,c 5.00,d 1.10,e", "", json!({"120": "b", "120.0": "a", "5": null, "5.00": "d"})),
        (
            "01/03/2026,a 02/02/2026,b",
            "--date-order dmy",
            json!({"01/03/2026": "a", "2026-03-01": "a", "03/01/2026": null, "2026-01-03": null, "2026-02-02": "b"}),
        ),
        ("01/03/2026,a TBD,b", "--date-order mdy", json!({"01/03/2026": "a", "2026-01-03": "a", "2026-03-01": null})),
        ("01/03/2026,31/03/2026", "", json!({"01/03/2026": "2026-03-31", "2026-03-01": "2026-03-31"})),
    ];
    let query = json!({"type": "count", "breakdown": ["code", "codes.label"]});
    for (index, (rows, options, expected)) in cases.into_iter().enumerate() {
        let create_event =
            |code| json!({"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", "code": code});
        let events = expected.as_object().unwrap().keys().map(|code| format!("{}\n", create_event(code)));
        shell.write_file("events.ndjson", String::from_iter(events));
        shell.run(&format!("load ads{index} events.ndjson"));
        let check_put = |arguments: &str| {
            shell.run(format!("table put ads{index} codes --key code {arguments}").trim());
            let result_rows = shell.query_rows(&format!("ads{index}"), query.clone());
            let groups = result_rows.as_array().unwrap().iter().map(|row| &row["group"]);
            let labels = Value::from_iter(groups.map(|group| (group[0].as_str().unwrap(), group[1].clone())));
            assert_eq!(labels, expected, "{rows}: {arguments}");
        };
        shell.write_file("codes.csv", format!("code,label\n{}\n", rows.replace(' ', "\n")));
        check_put(&format!("codes.csv {options}"));
        for extension in ["csv", "ndjson", "parquet"].into_iter().filter(|_| index == 0) {
            shell.run(&format!("table export ads{index} codes export.{extension}"));
            check_put(&format!("export.{extension}"));
        }
    }
}

#[test]
fn a_key_matches_the_events_that_have_its_text_whatever_type_they_get() {
    let shell = Shell::start_cluster(1);
    let cases: [(&str, &[&[&str]], Value); _] = [
        ("code,label\n03.5,a\n10.5,b\n", &[&["10.5"], &["03.5"]], json!([[3.5, "a"], [10.5, "b"]])),
        ("code,label\n03,a\n7,b\n07,c\n007,d\n", &[&["7"], &["03"]], json!([[3, "a"], [7, "b"]])),
        ("code,label\n1,a\nNo,b\n", &[&["true"], &["No"]], json!([[false, "b"], [true, "a"]])),
        (r#"{"code":"1.10","label":"a"}"#, &[&["1.10"]], json!([[1.1, "a"]])),
        ("code,label\n1.10,a\n2.0.1,b\n", &[&["1.10"]], json!([[1.1, "a"]])),
        (
            "code,label\n1.10,a\n2.0.1,b\n",
            &[&["1.1", "1.10", "2.0.1"]],
            json!([["1.1", null], ["1.10", "a"], ["2.0.1", "b"]]),
        ),
        (
            "code,label\n01/03/2026,a\n13/03/2026,b\n",
            &[&["01/03/2026", "TBD"], &["03/01/2026", "13/03/2026"]],
            json!([["01/03/2026", "a"], ["03/01/2026", null], ["13/03/2026", "b"], ["TBD", null]]),
        ),
        (
            "code,label\n03/01/2026,a\n03/13/2026,b\nTBD,c\n",
            &[&["01/03/2026", "13/03/2026"]],
            json!([["2026-03-01", "a"], ["2026-03-13", "b"]]),
        ),
    ];
    let query = json!({"type": "count", "events": {"event": "buy"}, "breakdown": ["code", "codes.label"]});
    for (index, (table, files, expected)) in cases.into_iter().enumerate() {
        put_table_and_load(&shell, &format!("ads{index}"), table, files);
        let rows = shell.query_rows(&format!("ads{index}"), query.clone());
        assert_eq!(Value::from_iter(rows.as_array().unwrap().iter().map(|row| row["group"].clone())), expected);
    }
    put_table_and_load(&shell, "versions", "code,label\n1.1,a\n1.10,b\n2.0.1,c\n", &[&["1.10"]]);
    assert_contains(&shell.run_failing(&format!("query versions {query}")), &["\"1.1\"", "\"1.10\"", "decimal"]);
    put_table_and_load(&shell, "numbers", "code,label\n1,a\n1.0,b\n2.0.1,c\n", &[&["1.5"]]);
    assert_contains(&shell.run_failing(&format!("query numbers {query}")), &["1.0", "their rows differ"]);
}

#[test]
fn two_spellings_of_a_date_are_one_key_only_in_a_column_of_dates() {
    let shell = Shell::start_cluster(1);
    let query = json!({"type": "count", "events": {"event": "buy"}, "breakdown": ["code", "codes.label"]});
    for (dataset, rows, labels) in [
        ("texts", "13/03/2026,a\n13/3/2026,b\n14/03/2026,c\n14/3/2026,d\n2.0.1,e", json!(["b", "d", null])),
        ("dates", "13/03/2026,a\n13/3/2026,a\n14/3/2026,b", json!(["a", "b", null])),
    ] {
        put_table_and_load(&shell, dataset, &format!("code,label\n{rows}\n"), &[&["13/3/2026", "TBD"], &["14/3/2026"]]);
        let rows = shell.query_rows(dataset, query.clone());
        assert_eq!(Value::from_iter(rows.as_array().unwrap().iter().map(|row| row["group"][1].clone())), labels);
    }
    shell.write_file("codes", "code,label\n13/03/2026,a\n13/3/2026,b\n");
    assert_contains(&shell.run_failing("table put dates codes codes --key code"), &["2026-03-13"]);
}
