"""While a range replacement is open, every purge leaves one more full copy of the dataset on each disk.

Steps: load 200,000 events and run `load-begin --replace-from`, as a multi-machine correction does, or as a killed `load`
leaves it for an hour. Erase one user per second for 60 s, and wait for longer than `--snapshot-retention`.
The control begins a load without a replacement.

Got: `replicas/` grows by the size of the dataset at each purge, to over 15 times that size, and stays so until the load ends.
A purge is due every second per 100,000 events, so one hour adds about 360 million events' worth of files to a node.
Expected: the retained snapshot and the newest one, so at most about three times the size. docs/deletion.md says that replicas
"retain the snapshot at its beginning", and docs/operations.md asks for half of the disk to be free.

Cause: a store has only a floor. `get_snapshot_floor` (crates/cluster/src/replica/mod.rs) holds it at the base of the
replacement, and `remove_expired_layers` (crates/storage/src/store/state.rs) keeps every layer that was retired above the
floor, although no readable snapshot has those in between. A pin of an export or a backup holds the floor in the same way.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 200_000
ERASURE_COUNT = 60
MAX_SIZE_RATIO = 5


def measure_replica_bytes(cluster):
    byte_count = 0
    for path in cluster.directory.glob("cluster/node-0/replicas/*/*.run"):
        try:
            byte_count += path.stat().st_size
        except FileNotFoundError:
            continue
    return byte_count


def run_successfully(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"


def case():
    with Cluster(node_options=["--flush-interval", "2s", "--snapshot-retention", "2s"]) as cluster:
        rows = "".join(f"user{index % 20_000},{1793613600 + index},click,{index}\n" for index in range(EVENT_COUNT))
        run_successfully(
            cluster, "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + rows)
        )
        initial_bytes = measure_replica_bytes(cluster)
        replacement = [] if IS_CONTROL else ["--replace-from", "2026-11-02", "--replace-to", "2026-11-03", "--yes"]
        run_successfully(cluster, "load-begin", "ads", "--idempotency-key", "correction", *replacement)
        for index in range(ERASURE_COUNT):
            status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": [f"user{index}"]})
            assert status == 200, reply
            time.sleep(1)
        time.sleep(25)
        size_ratio = measure_replica_bytes(cluster) / initial_bytes
        check(
            size_ratio <= MAX_SIZE_RATIO,
            f"the runs of node 0 take {size_ratio:.1f} times their initial {initial_bytes} bytes",
        )


run_case(case)
