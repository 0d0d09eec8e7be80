"""Restarting one zone at a time fails no query of a client with URLs in several zones.

Steps, on three nodes in three zones with default settings, under a live feed:
  For each zone in turn: stop its node, start it again, and wait until /v1/ready succeeds and under_replicated_partitions
  is 0, as docs/installation.md prescribes. The first zone stays down for DOWNTIME_SECONDS, like a machine that reboots.
  A client sends queries throughout, and tries every node before it counts a failure.
With --control, the script also pauses the feed until the restarted node has replayed the log.

Got: under_replicated_partitions is 0 as soon as a node has started, although it is millions of events behind. Once the
third zone stops, neither restarted node has the published snapshot, and queries fail with 503 partition_unavailable on
every running node.
Expected: no query fails. under_replicated_partitions stays above 0 until the returned replicas can answer.

Cause: count_current_replicas (cluster/src/status.rs) counts a replica as current if applied_sequence >= log_floor. A
node that was down holds the log floor, so that is true however far it is behind the published snapshot.
"""

import itertools
import threading
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

DOWNTIME_SECONDS = 60
BATCH_EVENT_COUNT, EVENTS_PER_SECOND, SENDER_COUNT = 20_000, 300_000, 4
BATCH = (
    "user_id,timestamp,event_type,event_id,campaign\n"
    + "".join(
        f"{number * 7919 % 1_000_003},2026-06-01T{number % 24:02}:00:00Z,click,BATCH{number:05},c{number % 100}\n"
        for number in range(BATCH_EVENT_COUNT)
    )
).encode()


def send_batches(cluster, batch_numbers, is_feed_paused, is_stopping):
    while not is_stopping.is_set():
        if is_feed_paused.is_set():
            time.sleep(0.1)
            continue
        start, number = time.monotonic(), next(batch_numbers)
        body = BATCH.replace(b"BATCH", str(number).encode())
        for offset in range(3):
            if (
                cluster.request(
                    "POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}, index=(number + offset) % 3
                )[0]
                == 200
            ):
                break
        is_stopping.wait(start + SENDER_COUNT * BATCH_EVENT_COUNT / EVENTS_PER_SECOND - time.monotonic())


def send_queries(cluster, failures, is_stopping):
    while not is_stopping.wait(0.2):
        replies = []
        # Twice over all nodes, so that a request that was in flight at a stop is repeated.
        for index in (0, 1, 2) * 2:
            replies.append(cluster.query("ads", {"type": "timeline", "user_id": "7", "limit": 1}, index=index))
            if replies[-1][0] == 200:
                break
        else:
            failures.append(replies[-3:])


def is_replicated(cluster, index):
    status, body = cluster.request("GET", "/v1/cluster", index=index)
    return (
        status == 200
        and body["under_replicated_partitions"] == 0
        and cluster.request("GET", "/v1/ready", index=index)[0] == 200
    )


def list_event_counts(cluster, index):
    return [node["event_count"] for node in cluster.request("GET", "/v1/cluster", index=index)[1]["nodes"]]


def case():
    with Cluster(node_count=3) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {"properties": {"campaign": "string"}})
        is_feed_paused, is_stopping, failures, batch_numbers = (
            threading.Event(),
            threading.Event(),
            [],
            itertools.count(1),
        )
        threads = [
            threading.Thread(target=send_batches, args=(cluster, batch_numbers, is_feed_paused, is_stopping))
            for _ in range(SENDER_COUNT)
        ]
        threads.append(threading.Thread(target=send_queries, args=(cluster, failures, is_stopping)))
        [thread.start() for thread in threads]
        try:
            time.sleep(5)
            for index, downtime in enumerate([DOWNTIME_SECONDS, 0, 15]):
                cluster.kill_nodes(index)
                time.sleep(downtime)
                start = time.monotonic()
                cluster.restart_nodes(index)
                wait_until(
                    lambda: is_replicated(cluster, index),
                    120,
                    f"under_replicated_partitions 0 after the start of node {index}",
                )
                print(
                    f"node {index}: ready and no under-replicated partition after {time.monotonic() - start:.1f} s; events per node: {list_event_counts(cluster, index)}",
                    flush=True,
                )
                if IS_CONTROL and index < 2:
                    is_feed_paused.set()
                    wait_until(lambda: len(set(list_event_counts(cluster, index))) == 1, 120, "the replay of the log")
                    is_feed_paused.clear()
        finally:
            is_stopping.set()
            [thread.join() for thread in threads]
        check(not failures, f"{len(failures)} queries failed twice on every node; the first: {failures[:1]}")


run_case(case)
