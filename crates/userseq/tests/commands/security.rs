//! Secrets and tokens, on a cluster with TLS.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use userseq_testkit::cluster::wait_until;

use crate::shell::{Background, Shell, assert_contains, format_purchases};

pub fn create_token(shell: &Shell, name: &str, role: &str) -> String {
    shell.run(&format!("token create --secret-file cluster.secret --name {name} --role {role}")).trim().to_owned()
}

pub fn use_token(shell: &mut Shell, token: &str) {
    shell.variables = vec![("USERSEQ_TOKEN", token.to_owned())];
}

#[test]
fn a_revoked_token_is_refused_by_every_node_and_after_a_restart() {
    let mut shell = Shell::create_offline();
    shell.run("secret create cluster.secret");
    let cluster = shell.start_cluster_with(3, "--secret-file cluster.secret");
    let list_commands = shell.url.as_ref().unwrap().split(',').map(|url| format!("dataset list --url {url}"));
    let list_commands = Vec::from_iter(list_commands);
    let [admin_token, leaked_token, other_token] = [("operator", "admin"), ("leaked", "write"), ("other", "read")]
        .map(|(name, role)| create_token(&shell, name, role));
    use_token(&mut shell, &leaked_token);
    shell.write_file("a.csv", format_purchases(&[(1, "1.5")]));
    shell.run("load ads a.csv");
    assert_contains(&shell.run_failing("token revoke operator"), &["requires admin"]);

    use_token(&mut shell, &admin_token);
    shell.run(r#"audience save ads nobody {"type":"users","events":{"event":"audited_type"}}"#);
    shell.run("token revoke leaked");
    assert_eq!(shell.run("token list-revoked"), "leaked\n");
    use_token(&mut shell, &leaked_token);
    for command in &list_commands {
        wait_until("the node has the revocation", || Ok(!shell.run_to_exit(command).status.success())).unwrap();
    }
    assert_eq!(cluster.stop(Signal::TERM), Some(0));
    let _cluster = shell.start_cluster_with(3, "--secret-file cluster.secret");
    for command in &list_commands {
        assert_contains(&shell.run_failing(command), &["\"leaked\" is revoked"]);
    }
    use_token(&mut shell, &other_token);
    assert_eq!(shell.count_events("ads"), 1);
    shell.run(r#"query ads {"type":"timeline","user_id":"private-id"}"#);
    shell.run_failing(r#"query ads {"type":"timeline","user":"private-id"}"#);

    let read_file = |name: &str| fs::read_to_string(shell.get_path(name)).unwrap();
    let output =
        ["node-0.log", "node-1.log", "node-2.log", "cluster.json"].map(|name| read_file(&format!("data/{name}")));
    let output = output.concat();
    for parts in [
        ["\"leaked\"", "/commit"],
        ["\"operator\"", "revoked a token"],
        ["\"leaked\"", "status=401"],
        ["\"operator\"", "audited_type"],
        ["\"other\"", "count"],
        ["\"other\"", "timeline"],
        ["\"other\"", "(invalid query)"],
    ] {
        assert!(output.lines().any(|line| parts.iter().all(|part| line.contains(part))), "{parts:?} in:\n{output}");
    }
    for secret in [read_file("cluster.secret").trim(), &admin_token, &leaked_token, "private-id"] {
        assert!(!output.contains(secret));
    }
}

#[test]
fn a_node_without_the_catalog_accepts_no_token_that_may_be_revoked() {
    let mut shell = Shell::create_offline();
    shell.run("secret create cluster.secret");
    let [admin_token, leaked_token] = ["operator", "leaked"].map(|name| create_token(&shell, name, "admin"));
    use_token(&mut shell, &admin_token);
    let mut nodes = shell.start_nodes(3, "--secret-file cluster.secret");
    let address = shell.url.as_ref().unwrap().split(',').next().unwrap().to_owned();
    shell.url = Some(address.clone());
    shell.run("dataset put ads");
    shell.run("token revoke leaked");
    wait_until("the node has stored the revocation", || Ok(shell.get_path("node-0/revocations").exists())).unwrap();

    nodes.truncate(1);
    wait_until("the node refuses queries", || {
        let output = shell.run_to_exit(r#"query ads {"type":"count"} --retry-timeout 1s"#);
        Ok(String::from_utf8_lossy(&output.stderr).contains("cannot learn whether the credentials are revoked"))
    })
    .unwrap();

    drop(nodes);
    let node_options = format!("--zone zone-0 --listen {address} --threads 2 --secret-file cluster.secret");
    let _node = Background::discard_log(shell.spawn(&format!("node --data-dir node-0 {node_options}")));
    let command = "cluster override-quorum --accept-data-loss --retry-timeout 120s";
    use_token(&mut shell, &leaked_token);
    assert_contains(&shell.run_failing(command), &["\"leaked\" is revoked"]);
    use_token(&mut shell, &admin_token);
    let message = shell.run_failing(command);
    let (name, _) = message.split_once("--name ").unwrap().1.split_once('`').unwrap();
    let override_token = create_token(&shell, name, "admin");
    use_token(&mut shell, &override_token);
    shell.run(command);
}

#[test]
fn a_token_with_a_row_filter_queries_and_exports_only_its_events() {
    let mut shell = Shell::create_offline();
    shell.run("secret create cluster.secret");
    let _cluster = shell.start_cluster_with(1, "--secret-file cluster.secret");
    let [writer_token, client_token] =
        ["write", "read --where revenue=1.5"].map(|role| create_token(&shell, "a", role));
    let command = "token create --secret-file cluster.secret --name a --role write --where revenue=1.5";
    assert_contains(&shell.run_failing(command), &["requires the role read"]);
    use_token(&mut shell, &writer_token);
    shell.write_file("a.csv", format_purchases(&[(1, "1.5"), (2, "7")]));
    shell.run("load ads a.csv");
    use_token(&mut shell, &client_token);
    assert_eq!(shell.count_events("ads"), 1);
    shell.run("export ads exported");
    assert_contains(&shell.run_failing("backup ads saved"), &["has the row filter revenue=1.5"]);
    use_token(&mut shell, &writer_token);
    shell.run("load copy exported");
    assert_eq!(shell.count_events("copy"), 1);
}

#[test]
fn the_tables_of_readers_are_restored_with_their_owners() {
    let mut shell = Shell::create_offline();
    shell.run("secret create cluster.secret");
    let _cluster = shell.start_cluster_with(1, "--secret-file cluster.secret -- --max-reader-tables 3");
    let [writer_token, reader_token, filtered_token] =
        [("etl", "write"), ("ana", "read"), ("ben", "read --where geo.city=Oslo")]
            .map(|(name, role)| create_token(&shell, name, role));
    shell.write_file("old.csv", "user_id,timestamp,event_type,event_id\n1,2026-11-01,click,1\n");
    shell.write_file("new.csv", "user_id,timestamp,event_type,event_id,geo.city\n2,2026-11-02,click,2,Oslo\n");
    use_token(&mut shell, &writer_token);
    shell.run("load ads old.csv");
    use_token(&mut shell, &reader_token);
    shell.run("audience import ads geo old.csv");
    use_token(&mut shell, &writer_token);
    shell.run("load ads new.csv --add-columns");
    use_token(&mut shell, &filtered_token);
    shell.run(r#"audience save ads geo2 {"type":"users"}"#);
    shell.run("audience import ads imported old.csv");
    // The full quota stops neither the restore nor the refresh below.
    assert_contains(&shell.run_failing("audience import ads another old.csv"), &["--max-reader-tables"]);

    use_token(&mut shell, &writer_token);
    shell.run("backup ads backup");
    shell.run("restore copy backup");
    let tables = shell.run_json("table list ads")["tables"].take();
    assert_eq!((&shell.run_json("table list copy")["tables"], tables.as_array().unwrap().len()), (&tables, 3));
    assert_eq!(
        shell.query_rows("copy", json!({"type": "count", "breakdown": "geo.city"})).as_array().unwrap().len(),
        2
    );
    assert_contains(&shell.run_failing("audience import copy geo old.csv"), &["belongs to \"ana\""]);
    use_token(&mut shell, &reader_token);
    shell.run("audience import copy geo new.csv");
    assert_eq!(shell.run_json("table list copy --owner ana")["tables"].as_array().unwrap().len(), 1);
}
