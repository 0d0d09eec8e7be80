//! The warnings of answers, in each form of output.

use serde_json::{Value, json};

use crate::shell::{Shell, assert_contains};

fn start_cluster() -> Shell {
    let shell = Shell::start_cluster(3);
    let events = "user_id,timestamp,event_type,campaign,product,revenue
ana,2026-11-02T09:00:00Z,click,spring,,
ana,2026-11-02T10:00:00Z,purchase,,shoes,80
ben,2026-11-02T09:00:00Z,click,summer,,
cho,2026-11-02T10:00:00Z,purchase,,,20
";
    shell.write_file("events.csv", events);
    shell.write_file("products.csv", "product,price\nshoes,80\n");
    shell.write_file("crm.csv", "user_id,budget\nana,5\n");
    shell.run("load ads events.csv");
    shell.run("table put ads products products.csv --key product");
    shell.run("table put ads crm crm.csv --key user_id");
    shell
}

fn assert_warnings(shell: &Shell, query: &Value, expected_prefixes: &[&str]) {
    let response = shell.run_json(&format!("query ads {query}"));
    let warnings = response["warnings"].as_array().unwrap();
    assert_eq!(warnings.len(), expected_prefixes.len(), "{query} has {warnings:?}");
    for (warning, prefix) in warnings.iter().zip(expected_prefixes) {
        assert!(warning.as_str().unwrap().starts_with(prefix), "{query} has {warning}");
    }
}

#[test]
fn every_analysis_names_a_property_that_its_events_never_have() {
    let shell = start_cluster();
    let (purchase, condition) =
        (json!({"event": "purchase"}), json!({"property": "product", "op": "eq", "value": "hats"}));
    let list_queries = |event_type: &str| {
        let (events, filtered) = (json!({"event": event_type}), json!({"event": event_type, "where": [condition]}));
        let by_condition = json!({"where": [{"property": "event_type", "op": "eq", "value": event_type}]});
        let computed = json!([{"name": "initial", "property": "product", "extract": "."}]);
        let exclusion = json!({"any": [filtered], "after_step": 1});
        [
            json!({"type": "count", "events": events, "breakdown": ["product"]}),
            json!({"type": "count", "events": by_condition, "breakdown": ["product"]}),
            json!({"type": "count", "events": {"any": [events]}, "breakdown": ["products.price"]}),
            json!({"type": "count", "events": events, "computed": computed, "breakdown": ["initial"]}),
            json!({"type": "count", "events": {"event": event_type, "any": [{"where": [condition]}]}}),
            json!({"type": "count", "user_filters": [filtered]}),
            json!({"type": "funnel", "steps": [events, purchase], "breakdown": ["product"]}),
            json!({"type": "funnel", "steps": [purchase, events], "breakdown": ["product"], "breakdown_step": 2}),
            json!({"type": "funnel", "steps": [purchase, events], "breakdown": ["product"], "order": "any"}),
            json!({"type": "funnel", "steps": [purchase, events], "hold_constant": {"property": "product"}}),
            json!({"type": "funnel", "steps": [purchase, purchase], "exclude": [exclusion]}),
            json!({"type": "retention", "start": events, "return": {"event": "click"}, "breakdown": ["product"]}),
            json!({"type": "retention", "start": purchase, "return": filtered}),
            json!({"type": "paths", "anchor": {"event": "click"}, "events": events, "label": "product"}),
            json!({"type": "attribution", "conversion": purchase, "touches": [events], "breakdown": ["product"]}),
            json!({"type": "attribution", "conversion": events, "touches": [purchase], "match_property": "product"}),
            json!({"type": "frequency", "events": events, "breakdown": ["product"]}),
            json!({"type": "users", "events": filtered}),
            json!({"type": "timeline", "user_id": "ben", "events": filtered}),
        ]
    };
    for (click_query, purchase_query) in list_queries("click").iter().zip(&list_queries("purchase")) {
        assert_warnings(&shell, purchase_query, &[]);
        assert_warnings(&shell, click_query, &[r#"no event of type "click" has the property "product""#]);
    }
    let query = json!({"type": "count", "events": {"event": "click"}, "measures": ["revenue"]});
    assert_warnings(&shell, &query, &[r#"no event of type "click" has the property "revenue""#]);
    assert_warnings(&shell, &list_queries("view")[0], &[r#"the dataset has no events of type "view""#]);
    shell.run("erase ads ana --yes");
    assert_warnings(&shell, &json!({"type": "count", "breakdown": ["product"]}), &["no event has the property"]);
}

#[test]
fn summed_table_columns_and_grouped_first_times_are_named_in_every_output() {
    let shell = start_cluster();
    let query = json!({"type": "count", "sum": "crm.budget", "measures": ["revenue", "products.price"]});
    assert_warnings(&shell, &query, &[r#""crm.budget" is summed once per event"#, r#""products.price" is summed"#]);
    for mut query in [
        json!({"type": "count"}),
        json!({"type": "funnel", "steps": [{}, {}]}),
        json!({"type": "retention", "start": {}, "return": {}}),
    ] {
        (query["first_time"], query["breakdown"]) = (json!(true), json!(["crm.budget"]));
        assert_warnings(&shell, &query, &[]);
        query["breakdown"] = json!(["campaign"]);
        assert_warnings(&shell, &query, &["first_time selects each user's first match of all"]);
    }

    let query = json!({"type": "count", "events": {"event": ["click", "käuf"]}, "breakdown": ["product"]});
    let expected = [r#"no events of type "käuf""#, r#"has the property "product""#];
    assert_contains(&shell.run(&format!("query ads {query} --format table")), &expected);
    let output = shell.run_to_exit(&format!("query ads {query} --output result.csv"));
    assert_contains(&String::from_utf8_lossy(&output.stderr), &expected);
    let query = json!({"type": "count", "events": {"event": Vec::from_iter((0..200).map(|index| index.to_string()))}});
    let output = shell.run_to_exit(&format!("query ads {query} --output result.csv"));
    assert_contains(&String::from_utf8_lossy(&output.stderr), &["190 more warnings"]);
}

#[test]
fn a_restore_warns_of_erased_users_before_it_writes() {
    let shell = start_cluster();
    shell.run("backup ads backup");
    // The dataset has events, so this restore fails before its first write.
    assert_contains(
        &String::from_utf8_lossy(&shell.run_to_exit("restore ads backup").stderr),
        &["warning: this restores any user who was erased after"],
    );
}

#[test]
fn event_type_keys_that_differ_only_in_spaces_conflict() {
    let shell = start_cluster();
    let command = "table put ads types types.csv --key event_type";
    shell.write_file("types.csv", "event_type,stage\nclick ,early\n click,late\n");
    assert_contains(&shell.run_failing(command), &[r#"key "click""#, "--on-conflict"]);
    shell.run(&format!("{command} --on-conflict keep-first"));
    let query = json!({"type": "count", "events": {"event": "click"}, "breakdown": ["types.stage"]});
    assert_eq!(shell.query_rows("ads", query)[0]["group"], json!(["early"]));
}
