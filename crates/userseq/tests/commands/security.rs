//! Secrets and tokens, on a cluster with TLS.

use std::fs;

use rustix::process::Signal;
use userseq_testkit::cluster::wait_until;

use crate::shell::{Shell, assert_contains, format_purchases};

fn create_token(shell: &Shell, name: &str, role: &str) -> String {
    shell.run(&format!("token create --secret-file cluster.secret --name {name} --role {role}")).trim().to_owned()
}

fn use_token(shell: &mut Shell, token: &str) {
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

    let read_file = |name: &str| fs::read_to_string(shell.get_path(name)).unwrap();
    let output =
        ["node-0.log", "node-1.log", "node-2.log", "cluster.json"].map(|name| read_file(&format!("data/{name}")));
    let output = output.concat();
    for parts in [
        ["\"leaked\"", "/commit"],
        ["\"operator\"", "revoked a token"],
        ["\"other\"", "count"],
        ["\"other\"", "timeline"],
    ] {
        assert!(output.lines().any(|line| parts.iter().all(|part| line.contains(part))), "{parts:?} in:\n{output}");
    }
    for secret in [read_file("cluster.secret").trim(), &admin_token, &leaked_token, "private-id"] {
        assert!(!output.contains(secret));
    }
}
