"""A pin does not keep a table that is replaced, so a backup that has not saved it yet must start again.

Steps: pin a snapshot as `backup` does, replace a table, and write until the retention has passed. Export the table's part of the
pinned snapshot. With --control, the table is not replaced.

Got: 404. Expected: the rows of the snapshot.

Cause: `drop_unused_tables` (crates/catalog/src/state/tables.rs) ignores pins.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

PATH, HEADERS = "/v1/datasets/ads", {"Content-Type": "text/csv"}


def send_batch(cluster):
    body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
    assert cluster.request("POST", f"{PATH}/events", body, HEADERS)[0] == 200


def put_table(cluster, plan):
    path = cluster.write_file(f"{plan}.csv", f"user_id,plan\nana,{plan}\n")
    result = cluster.run_command("table", "put", "ads", "accounts", path, "--key", "user_id")
    assert result.returncode == 0, result.stderr


def case():
    with Cluster(1, node_options=["--snapshot-retention", "1s"]) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        send_batch(cluster)
        put_table(cluster, "free")
        snapshot = cluster.request("PUT", f"{PATH}/pins/1", {"seconds": 600})[1]["snapshot"]
        if not IS_CONTROL:
            put_table(cluster, "paid")
        export_path = f"{PATH}/tables/accounts/export?format=csv&snapshot={snapshot}&part=0&part_count=1"
        for _ in range(30):
            send_batch(cluster)
            time.sleep(1)
        status, reply = cluster.request("GET", export_path)
        check(status == 200, f"expected 200 for the table of the pinned snapshot, got {status} {reply}")


run_case(case)
