//! Groups of tokens, and the report of their usage.

use serde_json::json;

use crate::security::{create_token, use_token};
use crate::shell::{Shell, assert_contains, format_purchases};

#[test]
fn usage_is_summed_over_all_nodes_and_attributed_to_callers_and_groups() {
    let mut shell = Shell::create_offline();
    shell.run("secret create cluster.secret");
    let _cluster = shell.start_cluster_with(3, "--secret-file cluster.secret");
    let [operator, robot, analyst] = [("operator", "admin"), ("bi-robot", "read"), ("bi-ann", "read")]
        .map(|(name, role)| create_token(&shell, name, role));
    use_token(&mut shell, &operator);
    shell.write_file("events.csv", format_purchases(&[(1, "1.5")]));
    shell.run("load ads events.csv");
    shell.run("group set analysts --member bi-* --weight 4");
    shell.run("group set robots --member bi-robot --max-running-queries 1 --max-queued-queries 0");
    for (arguments, message) in [
        ("--member bi-robot", r#"already in group "robots""#),
        ("--member a*b", "only prefixes"),
        ("--member a --weight 0", "weight is 0"),
    ] {
        assert_contains(&shell.run_failing(&format!("group set analysts {arguments}")), &[message]);
    }
    assert_eq!(shell.run_json("group list")["groups"]["analysts"]["weight"], 4);

    let urls = shell.url.clone().unwrap();
    for url in urls.split(',') {
        shell.url = Some(url.to_owned());
        use_token(&mut shell, &robot);
        shell.run(r#"query ads {"type":"count"}"#);
    }
    use_token(&mut shell, &analyst);
    shell.run(r#"query ads {"type":"count"}"#);
    assert_contains(&shell.run_failing("group delete robots"), &["requires admin"]);
    let list_usage = |shell: &Shell| {
        let report = shell.run_json("usage");
        let callers = report["callers"].as_array().unwrap().iter();
        let mut rows = Vec::from_iter(callers.map(|row| json!([row["caller"], row["group"], row["query_count"]])));
        rows.retain(|row| row[0].as_str().unwrap().starts_with("bi-"));
        rows.sort_by_key(ToString::to_string);
        json!(rows)
    };
    assert_eq!(list_usage(&shell), json!([["bi-ann", "analysts", 1]]));
    use_token(&mut shell, &operator);
    assert_eq!(list_usage(&shell), json!([["bi-ann", "analysts", 1], ["bi-robot", "robots", 3]]));
    shell.run("group delete robots");
    assert_eq!(list_usage(&shell)[1], json!(["bi-robot", "analysts", 3]));
}
