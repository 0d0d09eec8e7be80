"""A dataset that is restored from one with abandoned events answers without the warning.

Steps: one node. Load events, empty one of its run files, and run `cluster abandon-data`. Back the dataset up, restore it
under another name, and query the copy. With --control, the original is queried.

Got: the copy lacks the same events, but its answer has no warning.
Expected: docs/operations.md: every answer of a dataset that has lost events says so.

Cause: the manifest has the warning, but `restore_backup` (crates/backup/src/restore.rs) does not pass it to the cluster.
"""

from harness import IS_CONTROL, Cluster, check, run_case, wait_until


def case():
    with Cluster(1, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        rows = "".join(f"u{number},2026-11-01T12:00:00Z,click\n" for number in range(1000))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        assert cluster.run_command("load", "ads", path).returncode == 0
        data_directory = cluster.directory / cluster.nodes[0]["data_dir"]
        wait_until(lambda: not any((data_directory / "slices").iterdir()), 30, "the truncation of the log")
        cluster.kill_nodes(0)
        min((data_directory / "replicas").glob("*/*.run")).write_bytes(b"")
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
        assert cluster.run_command("cluster", "abandon-data", "--accept-data-loss").returncode == 0
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 30, "an answer")
        assert cluster.run_command("backup", "ads", cluster.directory / "backup").returncode == 0
        assert cluster.run_command("restore", "copy", cluster.directory / "backup").returncode == 0
        status, answer = cluster.query("ads" if IS_CONTROL else "copy", {"type": "count"})
        assert status == 200 and sum(row["events"] for row in answer["rows"]) < 1000, answer
        check("incomplete" in str(answer.get("warnings")), f"the answer has no warning: {answer}")


run_case(case)
