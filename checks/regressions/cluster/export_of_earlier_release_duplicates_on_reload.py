"""A Parquet export from before the upgrade gives a dataset in which the files of 0.2.0 count twice.

Steps: 0.2.0 loads 100 rows without ids, and rounds their revenues. 0.3.0 exports the dataset as Parquet. After the upgrade,
`load` creates a dataset from that file alone, and the original file is loaded there again.
Got: 200 events, without a warning. With 0.3.0 the same steps give 100.
Expected: 100, or a refusal. "A Parquet or Arrow `export` passes them on if `userseq load` creates a dataset from its local files
alone" (docs/loading.md, Columns), which names no release. The known issue lists only other ways to move the rows.
Cause: `read_rounded_ranges` in crates/formats takes a file without the metadata for one of an exact dataset. A backup of the
same release is recognised by its version.
Control: this release writes the export.
Needs: the releases in USERSEQ_0_2_0_BIN and USERSEQ_RELEASED_BIN.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def restart_cluster(cluster: Cluster, variable: str) -> None:
    cluster.stop()
    cluster.binary_path = get_binary_path(variable)
    cluster.start()


def case() -> None:
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as cluster:
        rows = "".join(f"{user},2026-11-01T10:00:00Z,bid,0.0000121\n" for user in range(100))
        path = cluster.write_file("old.csv", f"user_id,timestamp,event_type,revenue\n{rows}")
        cluster.run_command("load", "ads", path).check_returncode()
        restart_cluster(cluster, "USERSEQ_BIN" if IS_CONTROL else "USERSEQ_RELEASED_BIN")
        output_directory = cluster.directory / "export"
        cluster.run_command("export", "ads", output_directory).check_returncode()
        restart_cluster(cluster, "USERSEQ_BIN")

        cluster.run_command("load", "moved", output_directory).check_returncode()
        cluster.run_command("load", "moved", path)
        event_count = cluster.query("moved", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 100, f"expected 100 events after the reload, got {event_count}")


run_case(case)
