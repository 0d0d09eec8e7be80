"""A damaged log segment stops a single node for good; `abandon-data` succeeds and changes nothing.

Steps: one node with the datasets `ads` and `other`. Send a live batch to `ads`, kill the node before its next flush, flip
one bit in that batch's file in `slices/`, and start the node. Send a batch to `other`. Run
`cluster abandon-data --accept-data-loss`, the documented remedy for a damaged file in a cluster of one node, and wait.
`--control` flips no bit.

Got: every query of `ads` fails with 503 partition_unavailable, before and after `abandon-data`, which exits with 0 and
records no loss. No later commit of any dataset becomes visible, although writes are acknowledged. `status` reports 0
unavailable and 0 under-replicated partitions throughout, and /v1/ready is 200.

Expected: `abandon-data` records the damaged batch as lost, the 1,000 flushed events of `ads` are readable, and `other`
shows its new batch. Before that, `status` counts the partitions that cannot answer.

Cause: crates/cluster/src/replica/deficits.rs:55 treats a segment as lost only if `segment.holders` is empty, and only
`AbandonNodes` removes holders: those that are down. A holder that is up with a damaged or missing file stays listed, so
the follower retries the read forever. crates/cluster/src/status.rs:121 counts a replica as current if
`applied_sequence >= log_floor`, although it is behind the published snapshot.
"""

import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

BATCH_EVENT_COUNT = 1000


def send_batch(cluster, dataset_name, timestamp):
    rows = "".join(f"u{number},{timestamp},click\n" for number in range(BATCH_EVENT_COUNT))
    status, body = cluster.request(
        "POST",
        f"/v1/datasets/{dataset_name}/events",
        "user_id,timestamp,event_type\n" + rows,
        {"Content-Type": "text/csv"},
    )
    assert status == 200, body
    return body["sequence"]


def count_events(cluster, dataset_name, **fields):
    status, body = cluster.query(dataset_name, {"type": "count", **fields})
    return sum(row["events"] for row in body["rows"]) if status == 200 else f"status {status}"


def case():
    with Cluster(1) as cluster:
        for dataset_name in ("ads", "other"):
            assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {})[0] == 200
            send_batch(cluster, dataset_name, 1790000000)
            assert cluster.run_command("dataset", "compact", dataset_name).returncode == 0
        slices_directory = Path(cluster.nodes[0]["data_dir"]) / "slices"
        earlier_paths = set(slices_directory.iterdir())
        assert (
            count_events(cluster, "ads", min_snapshot=send_batch(cluster, "ads", 1790000001)) == 2 * BATCH_EVENT_COUNT
        )
        cluster.kill_nodes(0)
        (segment_path,) = set(slices_directory.iterdir()) - earlier_paths
        if not IS_CONTROL:
            content = bytearray(segment_path.read_bytes())
            content[len(content) // 2] ^= 1
            segment_path.write_bytes(content)
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
        send_batch(cluster, "other", 1790000002)
        result = cluster.run_command("cluster", "abandon-data", "--accept-data-loss")

        deadline = time.monotonic() + 30
        while True:
            ads_count, other_count = count_events(cluster, "ads"), count_events(cluster, "other")
            is_recovered = isinstance(ads_count, int) and other_count == 2 * BATCH_EVENT_COUNT
            if is_recovered or time.monotonic() > deadline:
                break
            time.sleep(1)
        status = cluster.request("GET", "/v1/cluster")[1]
        check(
            is_recovered,
            f"30 s after abandon-data (exit {result.returncode}): ads gives {ads_count}, other has {other_count} of "
            f"{2 * BATCH_EVENT_COUNT} events, unavailable_partitions={status['unavailable_partitions']}, "
            f"losses={status.get('losses')}, lag_seconds={status['lag_seconds']}",
        )


run_case(case)
