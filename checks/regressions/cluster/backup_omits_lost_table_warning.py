"""After `abandon-data` gives up rows of a table, `backup` saves the partial table without a warning.

Steps: one node, 1,000 events and a user table `crm` with a row for each user. Damage one run file of the table, restart, and
run `cluster abandon-data --accept-data-loss`, as docs/operations.md prescribes. Back up the dataset, restore it under
another name, and count by `crm.country`. `--control` damages a run file of the events instead.

Got: the source refuses the query (400, table "crm" has lost rows), but `backup`, `table export` and `table list` succeed
with about 940 rows and print nothing. The restored dataset answers the query without a warning, and counts the other
users under null. `status` names the loss only as dataset ".table-3".

Expected: `backup` warns or fails. docs/operations.md: "every answer carries a warning, `export` and `backup` print it".

Cause: the loss is recorded under the id of the table's storage dataset. crates/server/src/http/datasets.rs:72 calls
`describe_losses` (crates/cluster/src/abandonment.rs:109) only with the owner's id, and only queries check the storage id
(crates/cluster/src/query/tables.rs:67).
"""

from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

USER_COUNT = 1000


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result


def case():
    with Cluster(1, node_options=["--flush-interval", "1s"]) as cluster:
        events = "".join(f"u{number},1790000000,click\n" for number in range(USER_COUNT))
        rows = "".join(f"u{number},de\n" for number in range(USER_COUNT))
        run_checked_command(
            cluster, "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + events)
        )
        run_checked_command(
            cluster,
            "table",
            "put",
            "ads",
            "crm",
            cluster.write_file("crm.csv", "user_id,country\n" + rows),
            "--key",
            "user_id",
        )
        data_directory = Path(cluster.nodes[0]["data_dir"])
        wait_until(lambda: not any((data_directory / "slices").iterdir()), 60, "the truncation of the log")
        cluster.kill_nodes(0)
        # A store's directory starts with its dataset id, and the table has the higher one.
        run_paths = sorted(
            data_directory.glob("replicas/*/*.run"), key=lambda path: int(path.parent.name.split("-")[0])
        )
        run_path = run_paths[0 if IS_CONTROL else -1]
        run_path.write_bytes(run_path.read_bytes()[:100])
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
        run_checked_command(cluster, "cluster", "abandon-data", "--accept-data-loss")
        assert cluster.request("GET", "/v1/cluster")[1]["losses"]
        wait_until(lambda: cluster.request("GET", "/v1/cluster")[1]["snapshot"] >= 3, 30, "the snapshot of the loss")
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 30, "queries to resume")

        backup = cluster.run_command("backup", "ads", cluster.directory / "backup")
        if backup.returncode == 0 and not backup.stderr.strip():
            run_checked_command(cluster, "restore", "restored", cluster.directory / "backup")
            answer = cluster.query("restored", {"type": "count", "breakdown": ["crm.country"]})[1]
            check(
                False,
                f"backup printed no warning; the restored dataset gives {answer['rows']}, warnings={answer['warnings']}",
            )


run_case(case)
