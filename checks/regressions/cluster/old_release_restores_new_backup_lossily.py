"""Release 0.2.0 does not refuse a backup of this release, and silently restores other values.

Steps: load a cost of 0.0000004, save a report and back up. Restore with release 0.2.0 (USERSEQ_0_2_0_BIN), as after a
rollback. `--control` has a cost of 0.25.

Got: exit 0 without a warning. The cost is 0, and the report is dropped.

Expected: a refusal that names the version, or the same sum. ARCHITECTURE.md: "Every stored file is versioned"; 0.2.0
refuses a manifest whose version is not 1.

Cause: `VERSION` (crates/backup/src/manifest.rs:16) is still 1, although a backup now has 12 decimal places, tables,
reports and `complete_until`.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

COST = "0.25" if IS_CONTROL else "0.0000004"


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def get_total_cost(cluster):
    status, body = cluster.query("ads", {"type": "count", "sum": "cost"})
    assert status == 200, body
    return body["rows"][0]["sum"]


def case():
    with Cluster(1) as cluster, Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as old_cluster:
        content = f"user_id,timestamp,event_type,cost\na,2026-11-01T10:00:00Z,impression,{COST}\n"
        run_checked_command(cluster, "load", "ads", cluster.write_file("events.csv", content))
        assert cluster.request("PUT", "/v1/datasets/ads/reports/total", {"query": {"type": "count"}})[0] == 200
        run_checked_command(cluster, "backup", "ads", cluster.directory / "backup")
        result = old_cluster.run_command("restore", "ads", cluster.directory / "backup")
        if result.returncode != 0:
            check("version" in result.stderr, f"the refusal names no version: {result.stderr.strip()}")
            return
        actual, expected = get_total_cost(old_cluster), get_total_cost(cluster)
        check(actual == expected, f"the restore succeeds, and the sum is {actual}, expected {expected}")


run_case(case)
