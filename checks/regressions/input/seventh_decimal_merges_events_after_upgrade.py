"""Rows without an id that differ after the sixth decimal place merge, in times that only this release has written.

Steps: a dataset of 0.3.0 has one view of January, and no decimal. After the upgrade, the feed sends bids of 1 December with the
revenues 1.5 and 2.5. Then two batches each have one bid of noon of that day, with the revenues 0.0000121 and 0.0000124.
Got: both are acknowledged, and count once. The dataset keeps `has_rounded_identities` for good.
Expected: 5 events. Six places apply only where an earlier release wrote rows with a decimal (docs/loading.md, Columns).
Cause: the scan for the ranges waits for the first batch with a seventh place, and cannot tell the rows that this release
has committed until then from those of the earlier one.
Control: the first of those revenues is 1.5000001, so that the scan runs before the first batch.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until


def send_rows(cluster: Cluster, rows: str) -> int:
    content = f"user_id,timestamp,event_type,revenue\n{rows}"
    path = "/v1/datasets/ads/events?add_columns=true"
    status, reply = cluster.request("POST", path, content, {"Content-Type": "text/csv"})
    assert status == 200, reply
    return reply["sequence"]


def case() -> None:
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        old_path = cluster.write_file("old.csv", "user_id,timestamp,event_type\nann,2026-01-01,view\n")
        cluster.run_command("load", "ads", old_path).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 60, "the first answer")

        first_revenue = "1.5000001" if IS_CONTROL else "1.5"
        send_rows(cluster, f"bob,2026-12-01T00:00:00Z,bid,{first_revenue}\nbob,2026-12-01T23:00:00Z,bid,2.5\n")
        for revenue in ("0.0000121", "0.0000124"):
            sequence = send_rows(cluster, f"cho,2026-12-01T12:00:00Z,bid,{revenue}\n")
        row = cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]["rows"][0]
        check(row["events"] == 5, f"expected 5 acknowledged events, got {row}")


run_case(case)
