"""The event types of a load that was aborted count against the limit for good, so valid batches and loads get 413.

Steps: one node with `--memory-limit 2GB`, so the limit is 10,000 types. Commit one click. Send 10 parts of 1,000 rows whose
`event_type` and `event_id` are swapped (9,999 types), and run `load-abort`. Then send a live batch with one purchase, and
load the corrected file. `--control` aborts a load whose columns are not swapped.

Got: both get 413 "the dataset would have 10001 distinct values of event_type", although the dataset has one event.

Expected: both commit. docs/limits.md limits the distinct values of a dataset, and an aborted load leaves nothing
(docs/cli.md, load). Release 0.3.0 accepts both.

Cause: `add_event_types` (crates/cluster/src/log/admission/event_types.rs) records the hashes when a slice is staged.
`AbortLoad` does not remove them; only the deletion of a selection or a drop does.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,event_id\n"
SWAPPED_HEADER = "user_id,timestamp,event_id,event_type\n"
ROWS = [f"u{index},2026-11-01T10:00:00Z,view,e{index}\n" for index in range(9999)]


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def case():
    with Cluster(1, node_options=["--memory-limit", "2GB"]) as cluster:
        run_checked_command(cluster, "load", "ads", cluster.write_file("a.csv", HEADER + "a,2026-11-01,click,1\n"))
        run_checked_command(cluster, "load-begin", "ads", "--idempotency-key", "night")
        for part in range(10):
            content = (HEADER if IS_CONTROL else SWAPPED_HEADER) + "".join(ROWS[part * 1000 : (part + 1) * 1000])
            path = cluster.write_file(f"part-{part}.csv", content)
            run_checked_command(cluster, "load-add", "ads", "--load", "night", "--part", part, path)
        run_checked_command(cluster, "load-abort", "ads", "--load", "night")
        batch = HEADER + "a,2026-11-02,purchase,2\n"
        status, body = cluster.request("POST", "/v1/datasets/ads/events", batch, {"Content-Type": "text/csv"})
        result = cluster.run_command("load", "ads", cluster.write_file("corrected.csv", HEADER + "".join(ROWS)))
        check(
            status == 200 and result.returncode == 0,
            f"the live batch got {status} {body}, and the corrected load exited with {result.returncode} {result.stderr}",
        )


run_case(case)
