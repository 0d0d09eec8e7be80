"""A load that is prepared under a key processes an earlier load, which had no key, with that load's identities."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster, wait_until

CSV_HEADERS = {"Content-Type": "text/csv"}
PATH = "/v1/datasets/ads"
USER_COUNT = 1000
DAY = {"from": "2026-11-02", "to": "2026-11-03"}
PROPERTIES = {"auction_id": "string", "campaign": "string", "cost": "integer"}


def send_checked(cluster, method, path, body=None, headers=None):
    status, reply = cluster.request(method, path, body, headers, timeout=120)
    assert status == 200, (method, path, reply)
    return reply


def format_clicks(columns, values, timestamp="2026-11-02T10:00:00Z", user_count=USER_COUNT):
    rows = "".join(f"u{index},{timestamp},click,a{index},{values}\n" for index in range(user_count))
    return f"user_id,timestamp,event_type,auction_id,{columns}\n{rows}"


def stage_load(cluster, request, content):
    """Begin a load with `request`, stage `content` as its only part, and return the path of its commit."""
    path = f"{PATH}/loads/{send_checked(cluster, 'POST', f'{PATH}/loads', request)['load_id']}"
    reply = send_checked(cluster, "PUT", f"{path}/parts/0/attempts/1/slices/0", content, CSV_HEADERS)
    send_checked(
        cluster, "PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": reply["event_count"]}
    )
    return f"{path}/commit"


def count_clicks(cluster, sequence, index=0):
    query = {"type": "count", "events": {"event": "click"}, "min_snapshot": sequence, "cache": False, **DAY}
    status, reply = cluster.query("ads", query, index, 90)
    assert status == 200, reply
    return reply["rows"][0]["events"]


def create_writes(effect):
    """Return the feed's batch, the file that replaces its day, and the backfill that is matched by `auction_id`."""
    backfill = format_clicks("cost", "5")
    if effect == "doubled":
        return format_clicks("campaign", "feed"), format_clicks("campaign", "file"), backfill
    file_without_clicks = "user_id,timestamp,event_type,event_id\nana,2026-11-02T10:00:00Z,purchase,1\n"
    return format_clicks("event_id", "e1"), file_without_clicks, backfill


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("effect", ["doubled", "lost"])
def test_load_with_key_beside_replacement_counts_once(effect, has_trigger):
    """A backfill that declares the key commits after a replacement of its day. Each of its clicks counts once.

    With the trigger, the backfill's commit has begun before the replacement commits. The order needs no race here:
    the first attempt is refused for 20 conflicting rows, and the second has `keep-first`.
    """
    batch, replacement, backfill = create_writes(effect)
    with Cluster(1) as cluster:
        send_checked(cluster, "PUT", PATH, {"properties": PROPERTIES})
        count_clicks(cluster, send_checked(cluster, "POST", f"{PATH}/events", batch, CSV_HEADERS)["sequence"])
        replacement_path = stage_load(cluster, {"replace": DAY}, replacement)
        backfill += format_clicks("cost", "6", user_count=20).partition("\n")[2]
        backfill_path = stage_load(cluster, {"dataset": {"identity": {"key": ["auction_id"]}}}, backfill)
        if has_trigger:
            status, reply = cluster.request("POST", backfill_path)
            assert (status, reply["error"]["code"]) == (409, "conflict"), reply
        count_clicks(cluster, send_checked(cluster, "POST", replacement_path)["sequence"])
        commit = send_checked(cluster, "POST", f"{backfill_path}?on_conflict=keep-first")
        actual_count = count_clicks(cluster, commit["sequence"])
        if actual_count != USER_COUNT:
            pytest.fail(f"expected {USER_COUNT} clicks, got {actual_count}; the backfill reported {commit}")


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_consecutive_commits_with_new_key_lose_nothing(has_trigger):
    """Beside a feed of another week, one client commits a replacement and then a backfill that declares the key.

    With the trigger it waits for the replacement's acknowledgement, and otherwise also until that is visible.
    """
    batch, replacement, backfill = create_writes("lost")
    with Cluster(3) as cluster, ThreadPoolExecutor(1) as pool:

        def send_feed(deadline, is_stopping):
            while not is_stopping.wait(0.02) and time.time() < deadline:
                rows = format_clicks("event_id", "e1", f"2026-11-09T10:00:{time.time() % 60:09.6f}Z", 5000)
                cluster.request("POST", f"{PATH}/events", rows, CSV_HEADERS)

        for round_index in range(12):
            send_checked(cluster, "PUT", PATH, {"properties": PROPERTIES})
            count_clicks(cluster, send_checked(cluster, "POST", f"{PATH}/events", batch, CSV_HEADERS)["sequence"])
            is_stopping = threading.Event()
            feed = pool.submit(send_feed, time.time() + 30, is_stopping)
            replacement_path = stage_load(cluster, {"replace": DAY}, replacement)
            backfill_path = stage_load(cluster, {"dataset": {"identity": {"key": ["auction_id"]}}}, backfill)
            sequence = send_checked(cluster, "POST", replacement_path)["sequence"]
            if not has_trigger:
                count_clicks(cluster, sequence)
                time.sleep(1)
            sequence = send_checked(cluster, "POST", backfill_path)["sequence"]
            is_stopping.set()
            feed.result()
            if (actual_count := count_clicks(cluster, sequence)) != USER_COUNT:
                pytest.fail(f"round {round_index}: expected {USER_COUNT} clicks, got {actual_count}")
            send_checked(cluster, "DELETE", PATH)


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("effect", ["doubled", "lost"])
def test_restarted_replica_equals_peers_after_key_declaration(effect, has_trigger):
    """One client replaces a day, declares the key and loads a backfill, strictly in turn, while one node is down.

    With the trigger the node restarts after the backfill, and otherwise before the key is declared.
    """
    batch, replacement, backfill = create_writes(effect)
    with Cluster(3) as cluster:

        def restart_node():
            cluster.restart_nodes(2)
            wait_until(lambda: cluster.request("GET", "/v1/ready", index=2)[0] == 200, 60, "node 2")
            time.sleep(8)
            assert send_checked(cluster, "GET", "/v1/cluster")["under_replicated_partitions"] == 0

        send_checked(cluster, "PUT", PATH, {"properties": PROPERTIES})
        count_clicks(cluster, send_checked(cluster, "POST", f"{PATH}/events", batch, CSV_HEADERS)["sequence"])
        cluster.kill_nodes(2)
        wait_until(lambda: cluster.request("PUT", PATH, {"properties": PROPERTIES})[0] == 200, 60, "a leader")
        for minute in range(20):
            later_batch = format_clicks("event_id", "e1", f"2026-11-09T10:{minute:02}:00Z", 100_000)
            send_checked(cluster, "POST", f"{PATH}/events", later_batch, CSV_HEADERS)
            time.sleep(0.5)
        send_checked(cluster, "POST", stage_load(cluster, {"replace": DAY}, replacement))
        if not has_trigger:
            restart_node()
        send_checked(cluster, "PUT", f"{PATH}/identity", {"key": ["auction_id"]})
        sequence = send_checked(cluster, "POST", stage_load(cluster, {}, backfill))["sequence"]
        assert count_clicks(cluster, sequence) == USER_COUNT
        if has_trigger:
            restart_node()
        counts = [count_clicks(cluster, sequence, index % 3) for index in range(6)]
        cluster.kill_nodes(1)
        counts += [count_clicks(cluster, sequence, index) for index in (0, 2)]
        if set(counts) != {USER_COUNT}:
            pytest.fail(f"expected {USER_COUNT} clicks in every answer, got {counts}")
