//! Runs the shell examples of the documentation, with loopback addresses in place of theirs.

use std::fs;

use userseq_testkit::cluster::{reserve_ports, wait_until};

use crate::shell::{Background, Shell, assert_contains, format_purchases, wait_for_success};

/// Returns the shell blocks of the section of `page` that has `heading`.
fn list_examples(page: &str, heading: &str) -> Vec<String> {
    let text = fs::read_to_string(format!("{}/../../{page}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let (_, rest) = text.split_once(&format!("# {heading}\n")).unwrap_or_else(|| panic!("{page} lacks {heading:?}"));
    let blocks = rest.split("\n##").next().unwrap().split("```").skip(1).step_by(2);
    blocks.filter_map(|block| block.strip_prefix("sh\n")).map(|block| block.replace("\\\n", "")).collect()
}

/// Runs the last example of a section against the shell's cluster, after `replacements`, and returns its output.
fn run_example(shell: &Shell, page: &str, heading: &str, replacements: &[(&str, &str)]) -> String {
    let mut script = list_examples(page, heading).pop().unwrap();
    for (text, replacement) in replacements {
        assert_contains(&script, &[text]);
        script = script.replace(text, replacement);
    }
    wait_for_success(shell.spawn_script(&script.replace("http://127.0.0.1:7700", shell.url.as_ref().unwrap())))
}

#[test]
fn generated_events_are_loaded_queried_and_deleted() {
    let shell = Shell::start_cluster(1);
    for (page, heading, expected_texts) in [
        ("README.md", "Your own data", ["last_touch", "time_decay", "watermark"]),
        ("docs/cli.md", "Command line", ["click", "purchase", "watermark"]),
    ] {
        assert_contains(&run_example(&shell, page, heading, &[("10e6", "20000")]), &expected_texts);
        assert_eq!(shell.count_events("ads"), 20_000);
    }
    run_example(&shell, "docs/backup.md", "Backup and restore", &[("/backups", "."), ("restore ads", "restore copy")]);
    run_example(&shell, "docs/deletion.md", "Deleting data", &[("  #", " --yes #")]);
    assert_eq!(shell.run_json("dataset list")["datasets"][0]["name"], "copy");
    assert_eq!(shell.count_events("copy"), 20_000);
}

#[test]
fn files_are_loaded() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", format_purchases(&[(1, "1.5")]));
    let preparation = "userseq generate events --events 1000 --bots 0 --seed 0
        userseq generate - --events 1000 --bots 0 --seed 1 --file-format ndjson > events.ndjson
        userseq generate - --events 1000 --bots 0 --seed 2 > a.parquet
        userseq generate - --events 1000 --bots 0 --seed 3 > b.parquet
        sed s/event_type/event/ events.csv | gzip > log.csv.gz";
    wait_for_success(shell.spawn_script(preparation));
    run_example(&shell, "docs/loading.md", "Loading events", &[("tail -f", "cat")]);
    run_example(&shell, "docs/loading.md", "One load from many machines", &[]);
    assert_eq!((shell.count_events("ads"), shell.count_events("shop")), (4000, 1));
}

#[test]
fn curl_commits_a_batch_and_queries_it() {
    let output = run_example(&Shell::start_cluster(1), "docs/http-api.md", "HTTP interface", &[]);
    assert_contains(&output, &[r#""event_count":2"#, r#""users":[1,1]"#]);
}

#[test]
fn a_cluster_with_a_secret_is_founded_grown_and_shrunk() {
    let (mut shell, mut port_reservations) = (Shell::create_offline(), Vec::new());
    let hosts = Vec::from_iter(["a1", "b1", "c1", "c4"].into_iter().zip(reserve_ports(4, &mut port_reservations)..));
    let localize = |script: &str| {
        let replace_host = |script: String, &(host, port)| {
            script.replace(&format!("{host}.example:7700"), &format!("127.0.0.1:{port}"))
        };
        let script = hosts.iter().fold(script.to_owned(), replace_host);
        assert!(![".example", "0.0.0.0", "/var/"].iter().any(|text| script.contains(text)), "{script}");
        script
    };
    shell.run("secret create cluster.secret");
    let token = shell.run("token create --secret-file cluster.secret --name operator --role admin");
    shell.variables.push(("USERSEQ_TOKEN", token.trim().to_owned()));
    shell.url = Some(localize("a1.example:7700"));

    let example = list_examples("docs/operations.md", "Running a cluster").remove(0);
    let (node_command, founding_commands) = example.split_once('\n').unwrap();
    let start_node = |host: &str| {
        let command = node_command
            .replace("/var/lib/userseq", host)
            .replace("--listen 0.0.0.0", &format!("--listen {host}.example"))
            .replace("--advertise a1", &format!("--advertise {host}"))
            .replace("--zone a", &format!("--zone {}", &host[..1]));
        Background::discard_log(shell.spawn_script(&format!("exec {}", localize(&command))))
    };
    let count_nodes = || shell.run_json("status --retry-timeout 120s")["nodes"].as_array().unwrap().len();
    let _nodes = ["a1", "b1", "c1"].map(start_node);
    assert_contains(&wait_for_success(shell.spawn_script(&localize(founding_commands))), &["0 unavailable"]);

    let _added_node = start_node("c4");
    wait_until("the node has joined", || Ok(count_nodes() == 4)).unwrap();
    wait_for_success(shell.spawn_script(&localize(&list_examples("docs/operations.md", "Shrinking")[0])));
    assert_eq!(count_nodes(), 3);

    let curl_example = localize(&list_examples("docs/security.md", "Set up a cluster")[1]);
    assert_contains(&wait_for_success(shell.spawn_script(&curl_example)), &["under_replicated_partitions"]);
    assert_eq!(run_example(&shell, "docs/security.md", "Revoking a token", &[]), "dashboards\n");
}
