"""`abandon-data` neither undoes nor widens a deletion."""

import json
import shutil
import time

import pytest

from support.data_directories import copy_data_directory
from support.harness import Cluster, wait_until
from support.manual_cluster import ManualCluster
from support.replica_groups import EVENT_COUNT, abandon_group, commit_batch, count_events, format_rows, list_nodes
from support.wall_clock import WallClock

CLOCK_RATE = 1_500
DAY_SECONDS = 86_400


def run_for_one_day(cluster, clock):
    """Run node 0 until a deletion has left the list of the last day. Return a bound on the lead of its wall clock."""
    cluster.create_dataset("reference")
    path = "/v1/datasets/reference/deletions"
    assert cluster.request("POST", path, {"user_ids": ["ana"]})[0] == 200
    cluster.kill_nodes(0)
    environment = {**clock.environment, "FAKETIME": f"+0 x{CLOCK_RATE}", "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
    start_time = time.monotonic()
    cluster.start_node(0, environment, join_indexes=[])
    wait_until(lambda: cluster.request("GET", path) == (200, {"deletions": []}), 400, "a day of the catalog's clock")
    cluster.kill_nodes(0)
    return int((time.monotonic() - start_time) * CLOCK_RATE)


def commit_and_truncate(cluster, index, event_type, day_count):
    rows = [(f"u{number}", time.time() - day_count * DAY_SECONDS, event_type) for number in range(EVENT_COUNT)]
    sequence = cluster.send_rows("ads", rows, index=index)
    assert cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=index)[0] == 200
    wait_until(
        lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1], 60, "the truncation"
    )


def find_group(cluster):
    """Return the replicas of a partition with at most one voter, which is last, unless a partition is moving."""
    voter_urls = {node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["voter"]}
    partitions = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"]
    groups = [partition["replicas"] for partition in partitions if len(voter_urls & set(partition["replicas"])) < 2]
    if not groups or any(partition["incoming"] for partition in partitions):
        return None
    return [cluster.urls.index(url) for url in sorted(groups[0], key=voter_urls.__contains__)]


@pytest.mark.slow
def test_abandon_data_accepts_copy_that_lacks_only_expiry():
    """`abandon-data` accepts a copy that lacks only an expiry.

    Steps: one node runs for 24 hours, with its clocks accelerated by libfaketime. It restarts at normal speed, and five
    more join. Commit 1,000 events that are 200 days old and 1,000 newer ones, and copy the data directory of a node
    that is no voter. Commit one more batch, set a time to live of 90 days, and wait until the log is truncated past the
    expiry. Destroy the replica group of that node, start it from the copy, which is seconds old, and run `cluster
    abandon-data` with the other two.
    """
    with ManualCluster(6, thread_count=1) as cluster:
        clock = WallClock(cluster.directory)
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        clock.set_offset(run_for_one_day(cluster, clock))
        cluster.node_options = ["--flush-interval", "1s", "--snapshot-retention", "1s"]
        for indexes in (range(3), range(3, 6)):
            for index in indexes:
                cluster.start_node(index, clock.environment)
            cluster.wait_until_healthy(range(indexes.stop))
        cluster.create_dataset("ads")
        commit_and_truncate(cluster, 0, "expired", 200)
        commit_and_truncate(cluster, 0, "kept", 10)
        restored, *destroyed = group = wait_until(lambda: find_group(cluster), 60, "a second replica group")
        survivor = next(index for index in range(6) if index not in group)

        cluster.kill_nodes(restored)
        shutil.copytree(cluster.get_data_directory(restored), cluster.directory / "copy")
        cluster.start_node(restored, clock.environment)
        cluster.wait_until_healthy(range(6))
        commit_and_truncate(cluster, survivor, "before_expiry", 10)
        assert cluster.request("PUT", "/v1/datasets/ads/time-to-live", {"time_to_live": "90d"})[0] == 200
        wait_until(lambda: "expired" not in count_events(cluster, survivor), 30, "the expiry")
        commit_and_truncate(cluster, survivor, "after_expiry", 10)

        cluster.kill_nodes(*group)
        cluster.start_node(restored, clock.environment, data_directory=cluster.directory / "copy")

        def list_states():
            nodes = cluster.request("GET", "/v1/cluster", index=survivor)[1]["nodes"]
            return sorted(node["state"] for node in nodes)

        wait_until(lambda: cluster.request("GET", "/v1/ready", index=restored)[0] == 200, 30, "readiness")
        wait_until(lambda: list_states() == ["down"] * 2 + ["up"] * 4, 60, "two nodes to be declared down")
        urls = [cluster.urls[index] for index in destroyed]
        result = cluster.run_command(
            "cluster", "abandon-data", *urls, "--accept-data-loss", "--url", cluster.urls[survivor]
        )
        assert "were deleted" not in result.stderr, f"abandon-data refuses the copy: {result.stderr}"
        assert result.returncode == 0, result.stderr
        counts = count_events(cluster, survivor)
        assert counts.get("kept") == EVENT_COUNT and "expired" not in counts, f"the event counts are {counts}"


@pytest.mark.extended
def test_abandon_data_does_not_undo_committed_replacement():
    """`abandon-data` does not undo a committed replacement.

    Steps: six nodes and 1,000 events on one day. Copy the data directory of a node that is no voter. Replace that day
    with `load --replace-from`; no answer has the old events. Before the log is truncated (by default that takes about a
    minute after each commit), destroy the replica group of that node, start it from the copy, and run `cluster
    abandon-data` with the other two.
    """
    with Cluster(6, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_batch(cluster, voter, "deleted", "2026-11-01")
        copy_data_directory(cluster, group[0])
        # A node of the other group that flushes rarely holds the log.
        slow_node = next(index for index in range(6) if index != voter and index not in group)
        cluster.kill_nodes(slow_node)
        argv = cluster.nodes[slow_node]["argv"]
        argv[argv.index("--flush-interval") + 1] = "40s"
        cluster.restart_nodes(slow_node)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=slow_node)[0] == 200, 30, "readiness")
        path = cluster.write_file("corrected.csv", format_rows("corrected", "2026-11-01"))
        replaced_range = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
        sequence = json.loads(
            cluster.run_checked_command("load", "ads", path, *replaced_range, "--url", cluster.urls[voter]).stdout
        )["sequence"]
        wait_until(lambda: "deleted" not in count_events(cluster, voter), 30, "the load to be visible")

        result = abandon_group(cluster, voter, group)
        if result.returncode != 0:
            assert "were deleted" in result.stderr, result.stderr
            return print(f"abandon-data refused: {result.stderr}")
        purge_path = f"/v1/cluster/purges/{sequence}"
        wait_until(lambda: cluster.request("GET", purge_path, index=voter)[1].get("is_complete"), 90, "the purge")
        counts = count_events(cluster, voter)
        assert "deleted" not in counts, f"the purge is complete, but deleted events have returned: {counts}"


@pytest.mark.extended
def test_abandon_data_does_not_undo_deletion_by_time():
    """`abandon-data` does not undo a deletion by time.

    Steps: six nodes and a dataset with a time to live of ten years. Commit 1,000 old and 1,000 newer events, and copy
    the data directory of a node that is no voter. Delete the old events with `{"before": DATE}`, commit another batch
    and wait until the log is truncated. Destroy the replica group of that node, start it from the copy, and run
    `cluster abandon-data` with the other two.
    """

    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        assert cluster.request("PUT", "/v1/datasets/ads/time-to-live", {"time_to_live": "3650d"})[0] == 200
        old_date, cutoff_date, new_date = (
            time.strftime("%Y-%m-%d", time.gmtime(time.time() - day_count * 86_400)) for day_count in (30, 20, 10)
        )
        commit_batch(cluster, voter, "deleted", old_date)
        commit_batch(cluster, voter, "kept", new_date)
        copy_data_directory(cluster, group[0])
        status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"before": f"{cutoff_date}T00:00:00Z"})
        assert status == 200, reply
        commit_batch(cluster, voter, "lost", new_date)
        assert "deleted" not in count_events(cluster, voter)

        result = abandon_group(cluster, voter, group)
        if result.returncode != 0:
            assert "were deleted" in result.stderr, result.stderr
            return print(f"abandon-data refused: {result.stderr}")
        time.sleep(5)
        counts = count_events(cluster, voter)
        assert "deleted" not in counts, f"deleted events have returned: {counts}"


def set_time_to_live(cluster, time_to_live):
    assert cluster.request("PUT", "/v1/datasets/ads/time-to-live", {"time_to_live": time_to_live})[0] == 200


@pytest.mark.extended
def test_abandon_data_does_not_undo_expiry():
    """`abandon-data` does not undo an expiry.

    Steps: six nodes. Commit 1,000 events that are 200 days old and 1,000 newer ones, and copy the data directory of a
    node that is no voter. Set a time to live of 90 days, which deletes the old events, and wait until the log is
    truncated. Destroy the replica group of that node, start it from the copy, and run `cluster abandon-data` with the
    other two. Wait for the purge of the expiry.
    """

    with Cluster(6, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        old_date, new_date = (
            time.strftime("%Y-%m-%d", time.gmtime(time.time() - day_count * 86_400)) for day_count in (200, 10)
        )
        commit_batch(cluster, voter, "expired", old_date)
        commit_batch(cluster, voter, "kept", new_date)
        copy_data_directory(cluster, group[0])
        set_time_to_live(cluster, "90d")
        wait_until(lambda: "expired" not in count_events(cluster, voter), 30, "the expiry")
        sequence = cluster.request("GET", "/v1/datasets/ads/deletions")[1]["deletions"][0]["sequence"]
        commit_batch(cluster, voter, "lost", new_date)

        result = abandon_group(cluster, voter, group)
        if result.returncode != 0:
            assert "were deleted" in result.stderr, result.stderr
            return print(f"abandon-data refused: {result.stderr}")
        purge_path = f"/v1/cluster/purges/{sequence}"
        wait_until(lambda: cluster.request("GET", purge_path, index=voter)[1].get("is_complete"), 90, "the purge")
        counts = count_events(cluster, voter)
        assert "expired" not in counts, f"the purge is complete, but expired events have returned: {counts}"


@pytest.mark.extended
def test_abandon_data_does_not_widen_committed_replacement():
    """`abandon-data` does not widen a committed replacement.

    Steps: six nodes and 1,000 events on one day. Begin a load that replaces that day and add its part. Commit 1,000
    live events on that day, copy the data directory of a node that is no voter, and commit a batch for another day.
    Commit the load; the live events are all there. Before the log is truncated (a stopped node holds it here; by
    default it takes about a minute), destroy the replica group of that node, start it from the copy, and run `cluster
    abandon-data` with the other two.
    """
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_batch(cluster, voter, "replaced", "2026-11-01")
        replaced_range = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "correction", *replaced_range)
        path = cluster.write_file("corrected.csv", format_rows("corrected", "2026-11-01"))
        cluster.run_checked_command("load-add", "ads", "--load", "correction", "--part", 0, path)
        commit_batch(cluster, voter, "live", "2026-11-01")
        copy_data_directory(cluster, group[0])
        commit_batch(cluster, voter, "lost", "2026-11-05")

        cluster.kill_nodes(group[2])
        cluster.run_checked_command(
            "load-commit", "ads", "--load", "correction", "--parts", 1, "--url", cluster.urls[voter]
        )
        wait_until(lambda: "corrected" in count_events(cluster, voter), 30, "the load to be visible")
        counts = count_events(cluster, voter)
        assert counts["live"] == EVENT_COUNT, counts

        result = abandon_group(cluster, voter, group)
        if result.returncode != 0:
            assert "no loss is recorded" in result.stderr, result.stderr
            return print(f"abandon-data refused: {result.stderr}")
        time.sleep(3)
        counts = count_events(cluster, voter)
        losses = cluster.request("GET", "/v1/cluster", index=voter)[1].get("losses")
        assert counts["live"] == EVENT_COUNT, f"expected {EVENT_COUNT} live events, got {counts}, with {losses=}"


@pytest.mark.extended
def test_abandon_data_does_not_widen_open_replacement():
    """`abandon-data` does not widen an open replacement.

    Steps: six nodes and 1,000 events on one day. Begin a load that replaces that day. Commit 1,000 live events on that
    day, copy the data directory of a node that is no voter, and commit a batch for another day. Destroy the replica
    group of that node, start it from the copy, and run `cluster abandon-data` with the other two. The live events are
    all there. Add a part to the load and commit it.
    """

    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_batch(cluster, voter, "replaced", "2026-11-01")
        replaced_range = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
        result = cluster.run_command("load-begin", "ads", "--idempotency-key", "correction", *replaced_range)
        assert result.returncode == 0, result.stderr
        commit_batch(cluster, voter, "live", "2026-11-01")
        copy_data_directory(cluster, group[0])
        commit_batch(cluster, voter, "lost", "2026-11-05")
        result = abandon_group(cluster, voter, group)
        assert result.returncode == 0, result.stderr
        time.sleep(3)
        counts = count_events(cluster, voter)
        assert counts["live"] == EVENT_COUNT, counts

        path = cluster.write_file("corrected.csv", format_rows("corrected", "2026-11-01"))
        for command in (["load-add", "ads", "--part", 0, path], ["load-commit", "ads", "--parts", 1]):
            result = cluster.run_command(*command, "--load", "correction", "--url", cluster.urls[voter], timeout=60)
            if result.returncode != 0:
                return print(f"{command[0]} refused: {result.stderr}")
        wait_until(lambda: "corrected" in count_events(cluster, voter), 30, "the load to be visible")
        counts, losses = (
            count_events(cluster, voter),
            cluster.request("GET", "/v1/cluster", index=voter)[1].get("losses"),
        )
        assert counts["live"] == EVENT_COUNT, f"expected {EVENT_COUNT} live events, got {counts}, with {losses=}"
