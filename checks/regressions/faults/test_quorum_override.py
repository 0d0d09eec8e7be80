"""`override-quorum` gives up only the commits that the surviving log lacks."""

import json
import shutil
import time
from pathlib import Path

import pytest

from support.harness import Cluster, wait_until
from support.manual_cluster import ManualCluster


def create_csv(event_count, timestamp):
    return "user_id,timestamp,event_type\n" + "".join(f"u{number},{timestamp},click\n" for number in range(event_count))


def list_run_files(cluster, indexes):
    return [path for index in indexes for path in Path(cluster.nodes[index]["data_dir"]).glob("replicas/*/*.run")]


def get_nodes(cluster, index):
    status, body = cluster.request("GET", "/v1/cluster", index=index)
    return {cluster.urls.index(node["url"]): node for node in body["nodes"]} if status == 200 else {}


def is_log_truncated(cluster):
    replies = [cluster.request("GET", "/metrics", index=index) for index in range(6)]
    return all(status == 200 and b"userseq_log_segments 0" in body for status, body in replies)


def copy_disk(cluster, index):
    cluster.kill_nodes(index)
    shutil.copytree(cluster.nodes[index]["data_dir"], cluster.directory / "copy")


@pytest.mark.extended
def test_override_from_older_log_deletes_no_store():
    """An override from an older log deletes no store.

    Steps: six nodes, so the three voters are one replica group and the other three nodes hold half of the partitions.
    1. Load 10,000 events into a new dataset. Copy the disk of one voter before the log floor passes the load. (A down
       non-voter holds the floor meanwhile, so that the timing is deterministic.)
    2. With all nodes up, commit one batch of 100 events, and wait until the log is truncated.
    3. Lose the three voters. Start the copy, which has the load's commit, and run `cluster override-quorum`.
    """
    loaded_event_count = 10_000
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        nodes = wait_until(
            lambda: (nodes := get_nodes(cluster, 0)) and sum(node["voter"] for node in nodes.values()) == 3 and nodes,
            30,
            "three voters",
        )
        voters = [index for index, node in nodes.items() if node["voter"]]
        non_voters = [index for index in nodes if index not in voters]
        leader = next(index for index in voters if nodes[index]["leader"])
        survivor = next(index for index in voters if index != leader)

        cluster.kill_nodes(non_voters[0])
        wait_until(lambda: get_nodes(cluster, leader)[non_voters[0]]["state"] == "down", 30, "the non-voter to be down")
        path = cluster.write_file("events.csv", create_csv(loaded_event_count, 1790000000))
        result = cluster.run_command("load", "ads", path, "--url", cluster.urls[survivor])
        assert result.returncode == 0, result.stderr
        cluster.declare_append("ads", survivor)
        copy_disk(cluster, survivor)
        cluster.restart_nodes(survivor)
        cluster.restart_nodes(non_voters[0])
        wait_until(
            lambda: all(cluster.request("GET", "/v1/ready", index=index)[0] == 200 for index in range(6)),
            60,
            "readiness",
        )

        status, reply = cluster.request(
            "POST", "/v1/datasets/ads/events", create_csv(100, 1790000001), {"Content-Type": "text/csv"}, index=leader
        )
        assert status == 200, reply
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]}, index=leader)[0] == 200
        wait_until(lambda: is_log_truncated(cluster), 40, "the log's truncation")
        wait_until(
            lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 40, "full replication"
        )
        time.sleep(5)
        run_files = list_run_files(cluster, non_voters)

        cluster.kill_nodes(*(index for index in voters if index != survivor))
        cluster.kill_nodes(survivor)
        shutil.rmtree(cluster.nodes[survivor]["data_dir"])
        shutil.move(cluster.directory / "copy", cluster.nodes[survivor]["data_dir"])
        cluster.restart_nodes(survivor)
        time.sleep(4)
        result = cluster.run_command(
            "cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]
        )
        assert result.returncode == 0, result.stderr

        time.sleep(10)
        deadline = time.monotonic() + 20
        while (reply := cluster.query("ads", {"type": "count"}, index=survivor))[
            0
        ] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        remaining_file_count = sum(path.exists() for path in run_files)
        event_count = reply[1]["rows"][0]["events"] if reply[0] == 200 else None
        assert event_count is not None and event_count >= loaded_event_count, (
            f"the nodes that never failed kept {remaining_file_count} of {len(run_files)} run files; the count is {event_count}, "
            f"expected at least {loaded_event_count}: {reply[0]} {json.dumps(reply[1])[:200]}"
        )


EVENT_COUNT = 1000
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


@pytest.mark.extended
def test_override_discards_lost_commits_of_store_that_was_flushed_in_mid_epoch():
    """An override discards lost commits of a store that was flushed in mid-epoch.

    Steps, on three nodes with default settings:
    1. Load 1,000 `old` events. Commit to another dataset, which closes an epoch, and kill follower A once that is
       visible.
    2. Within the next epoch, commit a bulk load of 1,000 `lost` events and then a live batch. Each store flushes
       directly after a load, which is now in the middle of the epoch.
    3. Kill B and C. Start A, and run `cluster override-quorum --accept-data-loss`. The commits of step 2 are gone.
    4. Start B and C with their disks, and wait until the cluster is healthy.
    5. Commit 1,000 `new` events, which get the sequence of the lost load, and one more event. Count on every node. The
       flush is then at the end of the epoch, and B and C rebuild their stores.
    """
    batch_event_count = 100_000
    with ManualCluster(3) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.create_dataset("other")
        assert cluster.request("POST", stage_load(cluster, create_rows("old", EVENT_COUNT)) + "/commit")[0] == 200
        load_path, batch_body = (
            stage_load(cluster, create_rows("lost", EVENT_COUNT)),
            format_rows(create_rows("lost_batch", batch_event_count)),
        )
        leader_url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"])
        leader_index = cluster.urls.index(leader_url.rstrip("/"))
        survivor_index, other_index = (leader_index + 1) % 3, (leader_index + 2) % 3

        time.sleep(3)
        sequence = cluster.send_rows("other", create_rows("click", 1))
        assert count_events(cluster, survivor_index, sequence)
        cluster.kill_nodes(survivor_index)
        assert cluster.request("POST", f"{load_path}/commit", index=leader_index)[0] == 200
        assert cluster.request("POST", "/v1/datasets/ads/events", batch_body, CSV_HEADERS, index=leader_index)[0] == 200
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
            assert counts == expected, f"node {index} counts {counts} at min_snapshot {sequence}; expected {expected}"


OLD_EVENT_COUNT = 10_000


def send_batch(cluster, index, event_count, timestamp):
    rows = "".join(f"u{number},{timestamp},click\n" for number in range(event_count))
    status, body = cluster.request(
        "POST",
        "/v1/datasets/ads/events",
        "user_id,timestamp,event_type\n" + rows,
        {"Content-Type": "text/csv"},
        index=index,
    )
    assert status == 200, body
    assert cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]}, index=index)[0] == 200


def poll_event_count(cluster, index, timeout):
    """Return the event count and None, or None and the last error if no query succeeds within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        status, body = cluster.query("ads", {"type": "count"}, index=index)
        if status == 200:
            return sum(row["events"] for row in body["rows"]), None
        if time.monotonic() > deadline:
            return None, f"{status} {json.dumps(body)[:160]}"
        time.sleep(0.5)


def run_scenario():
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        send_batch(cluster, 0, OLD_EVENT_COUNT, 1790000000)
        wait_until(
            lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "the log's truncation"
        )
        nodes = {cluster.urls.index(node["url"]): node for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}
        leader = next(index for index, node in nodes.items() if node["leader"])
        survivor, follower = (index for index, node in nodes.items() if node["voter"] and not node["leader"])
        non_voters = [index for index, node in nodes.items() if not node["voter"]]

        cluster.kill_nodes(survivor)
        send_batch(cluster, leader, 100, 1790000001)
        cluster.kill_nodes(leader, follower)
        cluster.restart_nodes(survivor)
        time.sleep(4)
        result = cluster.run_command(
            "cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]
        )
        assert result.returncode == 0, result.stderr

        event_count, error = poll_event_count(cluster, survivor, 20)
        if error:
            print(f"after the override: {error}")
            for index in non_voters:
                cluster.kill_nodes(index)
                cluster.restart_nodes(index)
                wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 60, "readiness")
            print("after a restart of the three replicas:", poll_event_count(cluster, survivor, 10))
            result = cluster.run_command(
                "cluster",
                "abandon-data",
                cluster.urls[leader],
                cluster.urls[follower],
                "--accept-data-loss",
                "--url",
                cluster.urls[survivor],
            )
            print(f"abandon-data exited with {result.returncode} {result.stderr}")
            event_count, error = poll_event_count(cluster, survivor, 20)
        assert not error and event_count >= OLD_EVENT_COUNT, (
            f"the dataset has {event_count} events ({error=}), expected at least {OLD_EVENT_COUNT}"
        )


@pytest.mark.extended
def test_override_keeps_intact_partitions_on_other_nodes():
    """An override keeps intact partitions on other nodes.

    Steps: six nodes, so the three voters are one replica group and the other three nodes hold half of the partitions.
    Commit 10,000 events and wait until the log is truncated past them. Kill one voter. Commit one batch of 100 events.
    Kill the other two voters for good, and start the first again. Run `cluster override-quorum --accept-data-loss`. If
    queries still fail, restart the three other nodes, and then run `cluster abandon-data` with the two lost voters, as
    docs/failures.md prescribes.
    """
    # If the leader replaces the killed voter before it is killed itself, the new voter has the commit.
    for _ in range(3):
        run_scenario()
