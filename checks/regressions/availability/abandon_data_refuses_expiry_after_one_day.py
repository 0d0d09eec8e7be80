"""Once a cluster has run for a day, `abandon-data` refuses an old copy that lacks only an expiry of the current time to live.

Steps: one node runs for 24 hours, with its clocks accelerated by libfaketime. It restarts at normal speed, and five more join.
Commit 1,000 events that are 200 days old and 1,000 newer ones, and copy the data directory of a node that is no voter. Commit one
more batch, set a time to live of 90 days, and wait until the log is truncated past the expiry. Destroy the replica group of that
node, start it from the copy, which is seconds old, and run `cluster abandon-data` with the other two. With --control, the cluster
has not run for a day.

Got: "is the best remaining copy ..., but it may hold events that were deleted after its last commit. To give up its events, stop
its node, remove that directory ...". The only way to resume queries is to delete the last copy of half of the users' events.
Expected: exit 0, all 1,000 newer events, and no expired one. docs/operations.md: "Nothing is given up that one replica still has",
and "an expiry of the current time to live is repeated".

Cause: `is_list_complete` in `may_lack_deletion` (crates/cluster/src/replica/deficits.rs:287) holds only during the first day of the
catalog's clock, or if a deletion up to the copy's next sequence is still listed. With a time to live of 30 days or more, each daily
expiry removes the previous one from the list, so it never holds for a copy that lacks one. `PurgeRecord::previous_sequence` shows
that the dataset has had no other deletion since the copy.
Needs: libfaketime, and a disk that syncs several hundred times per second.
"""

import shutil
import time

from manual_cluster import ManualCluster
from wall_clock import WallClock

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 1_000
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


def count_events(cluster, index):
    query = {"type": "count", "breakdown": ["event_type"], "cache": False}
    wait_until(lambda: cluster.query("ads", query, index=index)[0] == 200, 30, "an answer")
    return {row["group"][0]: row["events"] for row in cluster.query("ads", query, index=index)[1]["rows"]}


def find_group(cluster):
    """Return the replicas of a partition with at most one voter, which is last, unless a partition is moving."""
    voter_urls = {node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["voter"]}
    partitions = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"]
    groups = [partition["replicas"] for partition in partitions if len(voter_urls & set(partition["replicas"])) < 2]
    if not groups or any(partition["incoming"] for partition in partitions):
        return None
    return [cluster.urls.index(url) for url in sorted(groups[0], key=voter_urls.__contains__)]


def case():
    with ManualCluster(6, thread_count=1) as cluster:
        clock = WallClock(cluster.directory)
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        if IS_CONTROL:
            cluster.kill_nodes(0)
        else:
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
        check("were deleted" not in result.stderr, f"abandon-data refuses the copy: {result.stderr}")
        assert result.returncode == 0, result.stderr
        counts = count_events(cluster, survivor)
        check(counts.get("kept") == EVENT_COUNT and "expired" not in counts, f"the event counts are {counts}")


run_case(case)
