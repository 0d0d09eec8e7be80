"""After `override-quorum`, a store that was flushed in mid-epoch keeps lost commits and skips new ones.

Steps, on three nodes with default settings:
  1. Load 1,000 `old` events. Commit to another dataset, which closes an epoch, and kill follower A once that is visible.
  2. Within the next epoch, commit a bulk load of 1,000 `lost` events and then a live batch. Each store flushes directly
     after a load, which is now in the middle of the epoch.
  3. Kill B and C. Start A, and run `cluster override-quorum --accept-data-loss`. The commits of step 2 are gone.
  4. Start B and C with their disks, and wait until the cluster is healthy.
  5. Commit 1,000 `new` events, which get the sequence of the lost load, and one more event. Count on every node.
With --control, step 2 has no live batch. The flush is then at the end of the epoch, and B and C rebuild their stores.

Got: answers lack about a tenth of the `new` events, which were acknowledged after the override, and have `lost` events instead.
The status is healthy and there is no warning. The error survives flushes and a restart of all nodes.
Expected: exactly the `old` and `new` events on every node.

Cause: a store records the hash of the log only when it completes an epoch (`apply_unless_frozen`,
crates/cluster/src/replica/state.rs:215), and `check_history` (state.rs:265) compares only that tag. The commits that it has
applied beyond the tag are never compared, so the follower skips the new commits with the same sequences, and the next
epoch overwrites the tag with the new history's hash.
"""

import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 1000
BATCH_EVENT_COUNT = 100_000
TIMESTAMP = 1790000000
CSV_HEADERS = {"Content-Type": "text/csv"}


def create_rows(event_type, event_count):
    return [(f"user-{index}", TIMESTAMP, event_type) for index in range(event_count)]


def format_rows(rows):
    return "user_id,timestamp,event_type\n" + "".join(
        f"{user_id},{timestamp},{event_type}\n" for user_id, timestamp, event_type in rows
    )


def stage_load(cluster, rows):
    path = f"/v1/datasets/ads/loads/{cluster.request('POST', '/v1/datasets/ads/loads')[1]['load_id']}"
    assert cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", format_rows(rows), CSV_HEADERS)[0] == 200
    assert (
        cluster.request("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": len(rows)})[0] == 200
    )
    return path


def count_events(cluster, index, min_snapshot):
    status, answer = cluster.query(
        "ads", {"type": "count", "breakdown": ["event_type"], "min_snapshot": min_snapshot, "cache": False}, index=index
    )
    return status == 200 and {row["group"][0]: row["events"] for row in answer["rows"]}


def case():
    with ManualCluster(3) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        cluster.create_dataset("other")
        assert cluster.request("POST", stage_load(cluster, create_rows("old", EVENT_COUNT)) + "/commit")[0] == 200
        load_path, batch_body = (
            stage_load(cluster, create_rows("lost", EVENT_COUNT)),
            format_rows(create_rows("lost_batch", BATCH_EVENT_COUNT)),
        )
        leader_url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"])
        leader_index = cluster.urls.index(leader_url.rstrip("/"))
        survivor_index, other_index = (leader_index + 1) % 3, (leader_index + 2) % 3

        time.sleep(3)
        sequence = cluster.send_rows("other", create_rows("click", 1))
        assert count_events(cluster, survivor_index, sequence)
        cluster.kill_nodes(survivor_index)
        assert cluster.request("POST", f"{load_path}/commit", index=leader_index)[0] == 200
        if not IS_CONTROL:
            assert (
                cluster.request("POST", "/v1/datasets/ads/events", batch_body, CSV_HEADERS, index=leader_index)[0]
                == 200
            )
        time.sleep(2)

        cluster.kill_nodes(leader_index, other_index)
        cluster.start_node(survivor_index)
        wait_until(
            lambda: (
                cluster.run_command(
                    "cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor_index]
                ).returncode
                == 0
            ),
            60,
            "the override",
        )
        cluster.start_node(leader_index)
        cluster.start_node(other_index)
        cluster.wait_until_healthy([0, 1, 2])

        cluster.send_rows("ads", create_rows("new", EVENT_COUNT))
        sequence = cluster.send_rows("ads", create_rows("last", 1))
        expected = {"old": EVENT_COUNT, "new": EVENT_COUNT, "last": 1}
        for index in [0, 1, 2] * 3:
            counts = wait_until(lambda: count_events(cluster, index, sequence), 60, f"an answer of node {index}")
            check(counts == expected, f"node {index} counts {counts} at min_snapshot {sequence}; expected {expected}")


run_case(case)
