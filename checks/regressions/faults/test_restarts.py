"""Restarts of nodes and zones under load."""

import itertools
import os
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster, wait_until
from support.history_cluster import NamespaceCluster

CSV_HEADERS = {"Content-Type": "text/csv"}
LINEAGE_EXCHANGE_SECONDS = 5


def send_batch(node, timeout):
    """Return the first successful (status, reply), or the last one within `timeout` seconds."""
    body, deadline = "user_id,timestamp,event_type\nana,1790000000,click\n", time.monotonic() + timeout
    while True:
        status, reply, _ = node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        if status == 200 or time.monotonic() > deadline:
            return status, reply
        time.sleep(0.5)


def has_lost_vote(node, observer):
    status, body, _ = observer.send_request("GET", "/v1/cluster")
    return status == 200 and not any(entry["voter"] and node.address in entry["url"] for entry in body["nodes"])


def wait_for_lineage_exchange(cluster):
    assert cluster.wait_until_healthy(60)
    wait_until(lambda: len(cluster.find_nodes("voter")) == 3, 60, "three voters")
    time.sleep(LINEAGE_EXCHANGE_SECONDS)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_former_voter_does_not_invalidate_restart_record():
    """A former voter does not invalidate a restart record.

    Steps, on four nodes that are all in `--join`:
    1. Pause the voter X until the fourth node has replaced it. Resume it; it stays a member without a vote.
    2. Reboot the machine of voter V, and wait until the cluster is healthy.
    3. At any later time, kill voter D and restart the process of V. Send a batch for 40 seconds.
    """
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 4, thread_count=1) as cluster:
        wait_for_lineage_exchange(cluster)
        # Zone a has two nodes, so its vote does not move back.
        former_voter, voter, dead_voter = sorted(cluster.find_nodes("voter"), key=lambda node: node.zone)
        assert voter.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        cluster.signal_node(former_voter, signal.SIGSTOP)
        wait_until(lambda: has_lost_vote(former_voter, voter), 60, "the paused voter to be replaced")
        cluster.signal_node(former_voter, signal.SIGCONT)
        wait_for_lineage_exchange(cluster)

        cluster.kill_node(voter)
        cluster.clear_volatile_record(voter)
        cluster.start_node(voter)
        wait_for_lineage_exchange(cluster)
        assert former_voter not in cluster.find_nodes("voter")

        cluster.kill_node(dead_voter)
        cluster.kill_node(voter)
        cluster.start_node(voter)
        status, reply = send_batch(former_voter, 40)
        assert status == 200, f"40 s after the restart of a process, a batch got {status} {reply}"


BATCH_EVENT_COUNT = 20_000
EVENTS_PER_SECOND = 300_000
SENDER_COUNT = 4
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


@pytest.mark.slow
def test_rolling_restart_fails_no_query():
    """A rolling restart fails no query.

    Steps, on three nodes in three zones with default settings, under a live feed: For each zone in turn: stop its node,
    start it again, and wait until /v1/ready succeeds and under_replicated_partitions is 0, as docs/operations.md
    prescribes. The first zone stays down for 60 s, like a machine that reboots. A client sends queries
    throughout, and tries every node before it counts a failure.
    """
    downtime_seconds = 60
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
            for index, downtime in enumerate([downtime_seconds, 0, 15]):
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
        finally:
            is_stopping.set()
            [thread.join() for thread in threads]
        assert not failures, f"{len(failures)} queries failed twice on every node; the first: {failures[:1]}"


def send_file(cluster, path):
    def send_once():
        status, body = cluster.request(
            "POST",
            "/v1/datasets/ads/events",
            path.read_bytes(),
            {"Content-Type": "application/vnd.apache.parquet"},
            timeout=120,
        )
        return body["sequence"] if status == 200 else None

    return wait_until(send_once, 120, f"the commit of {path.name}")


def restrict_to_one_core(pid):
    core = min(os.sched_getaffinity(0))
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        try:
            os.sched_setaffinity(int(thread_id), {core})
        except ProcessLookupError:
            pass


def get_healthy_status(cluster, index):
    status, body = cluster.request("GET", "/v1/cluster", index=index)
    is_healthy = (
        status == 200
        and body["under_replicated_partitions"] == 0
        and all(node["state"] == "up" for node in body["nodes"])
    )
    return body if is_healthy else None


@pytest.mark.slow
def test_replaying_replicas_count_as_under_replicated():
    """Replaying replicas count as under-replicated.

    Steps: three nodes. Send 14 million wide events as live batches. Restart one node at a time, on one shared core,
    and, as docs/operations.md prescribes, wait after each until `status` shows it `up` and no under-replicated
    partition. While the third node is stopped, run `userseq query` with all three URLs.
    """
    event_count = 14_000_000
    with Cluster(3, node_options=["--memory-limit", "12GiB", "--flush-interval", "10m"], thread_count=1) as cluster:
        events_directory = cluster.directory / "events"
        cluster.run_checked_command("generate", events_directory, "--events", event_count, "--shape", "wide")
        first_path, *other_paths = sorted(events_directory.iterdir())
        cluster.run_checked_command("load", "ads", first_path)
        with ThreadPoolExecutor(2) as executor:
            sequence = max(executor.map(lambda path: send_file(cluster, path), other_paths))
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence}, timeout=90)[0] == 200
        wait_until(
            lambda: all(
                node["event_count"] == event_count for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]
            ),
            60,
            "every node to apply the batches",
        )

        leader_url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"])
        *first_indexes, last_index = sorted(range(3), key=lambda index: cluster.urls[index] == leader_url)
        for index in first_indexes:
            cluster.kill_nodes(index)
            cluster.restart_nodes(index)
            restrict_to_one_core(cluster.pids[index])
            status = wait_until(lambda: get_healthy_status(cluster, index), 120, "0 under-replicated partitions")
            print(
                f"node {index} restarted; 0 under-replicated; event counts {[node['event_count'] for node in status['nodes']]}"
            )
        cluster.kill_nodes(last_index)
        result = cluster.run_command("query", "ads", '{"type": "count"}')
        unavailable_count = cluster.request("GET", "/v1/cluster", index=first_indexes[0])[1]["unavailable_partitions"]
        assert result.returncode == 0, f"{result.stderr.strip()}; unavailable_partitions={unavailable_count}"


def is_healthy(cluster):
    status, body = cluster.request("GET", "/v1/cluster")
    return (
        status == 200
        and body["under_replicated_partitions"] == 0
        and all(node["state"] == "up" and node["voter"] for node in body["nodes"])
    )


@pytest.mark.extended
def test_commits_continue_if_voter_restarts_beside_dead_one():
    """Commits continue if a voter restarts beside a dead one.

    Steps, on three nodes with default settings. Only processes are killed: no disk and no record in /dev/shm is
    touched.
    1. Kill node A. Restart node B while A is down. Start A again. The cluster is healthy and commits.
    2. Later, kill node C and leave it down. Commits continue.
    3. Restart the process of A.
    """
    node_a = 0
    node_b = 1
    node_c = 2
    recovery_timeout_seconds = 45

    def send_batch(cluster, index):
        body = f"user_id,timestamp,event_type,event_id\nana,2026-06-01T00:00:00Z,click,{time.time_ns()}\n"
        return cluster.request(
            "POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}, index=index, timeout=15
        )

    def wait_for_commit(cluster, index):
        wait_until(lambda: send_batch(cluster, index)[0] == 200, 60, f"a commit on node {index}")

    with Cluster(node_count=3) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        wait_until(lambda: is_healthy(cluster), 60, "a healthy cluster")
        time.sleep(3)

        cluster.kill_nodes(node_a)
        wait_for_commit(cluster, node_b)
        cluster.kill_nodes(node_b)
        cluster.restart_nodes(node_b)
        wait_for_commit(cluster, node_b)
        cluster.restart_nodes(node_a)
        wait_until(lambda: is_healthy(cluster), 60, "a healthy cluster after the return of node A")
        for index in (node_a, node_b, node_c):
            wait_for_commit(cluster, index)
        time.sleep(15)

        cluster.kill_nodes(node_c)
        wait_for_commit(cluster, node_b)
        cluster.kill_nodes(node_a)
        cluster.restart_nodes(node_a)
        deadline = time.monotonic() + recovery_timeout_seconds
        while (reply := send_batch(cluster, node_b))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        assert reply[0] == 200, (
            f"no commit for {recovery_timeout_seconds} s after a process restart beside a dead voter: {reply}; "
            f"readiness of the restarted node: {cluster.request('GET', '/v1/ready', index=node_a)}"
        )


CLICK_COUNT = 5000


def format_csv(row_count, event_type):
    rows = (f"user{index},2026-11-02T10:00:00Z,{event_type},{index}\n" for index in range(row_count))
    return "user_id,timestamp,event_type,event_id\n" + "".join(rows)


def commit_load_after_erasure(cluster, dataset_path):
    nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
    leader_index = next(cluster.urls.index(node["url"].rstrip("/")) for node in nodes if node["leader"])
    paused_index = (leader_index + 1) % 3

    def send(method, path, body=None, headers=None):
        status, reply = cluster.request(method, path, body, headers, index=leader_index)
        assert status == 200, f"{method} {path}: {status} {reply}"
        return reply

    def wait_until_published(sequence):
        wait_until(lambda: send("GET", "/v1/cluster/snapshot")["snapshot"] >= sequence, 60, f"snapshot {sequence}")

    clicks, backlog = format_csv(CLICK_COUNT, "click"), [format_csv(100_000, f"view{index}") for index in range(4)]
    send("PUT", dataset_path, {})
    wait_until_published(send("POST", f"{dataset_path}/events", clicks, CSV_HEADERS)["sequence"])
    load_path = f"{dataset_path}/loads/{send('POST', f'{dataset_path}/loads', {})['load_id']}"
    send("PUT", f"{load_path}/parts/0/attempts/1/slices/0", clicks, CSV_HEADERS)
    send("PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": CLICK_COUNT})
    time.sleep(1)
    cluster.signal_node(paused_index, signal.SIGSTOP)
    for batch in backlog:
        send("POST", f"{dataset_path}/events", batch, CSV_HEADERS)
    user_ids = [f"user{index}" for index in range(CLICK_COUNT)]
    wait_until_published(send("POST", f"{dataset_path}/deletions", {"user_ids": user_ids})["sequence"])
    resumption = threading.Timer(0.3, cluster.signal_node, [paused_index, signal.SIGCONT])
    resumption.start()
    report = send("POST", f"{load_path}/commit")
    resumption.join()
    return report


@pytest.mark.extended
def test_lagging_replica_does_not_change_counts_of_load():
    """A lagging replica does not change the counts of a load.

    Steps: the dataset has 5,000 clicks, and an open load has the same 5,000. Pause one follower for about two seconds.
    Meanwhile send four live batches, erase the users of the clicks, wait until the erasure is published, and begin the
    commit of the load.
    """
    attempt_count = 3
    with Cluster() as cluster:
        for attempt in range(attempt_count):
            report = commit_load_after_erasure(cluster, f"/v1/datasets/ads{attempt}")
            assert (report["inserted_count"], report["replaced_count"]) == (CLICK_COUNT, 0), (
                f"the load reported {report}, expected inserted_count {CLICK_COUNT} and replaced_count 0"
            )
            time.sleep(3)


def build_body(numbers):
    return "user_id,timestamp,event_type,event_id\n" + "".join(f"{n},1790000000,click,{n}\n" for n in numbers)


@pytest.mark.extended
def test_load_after_restart_counts_its_replaced_events():
    """A load after a restart counts its replaced events.

    Steps: send 400,000 events as live batches, and wait until a query counts them. Stage a load of 1,000 of those
    events. Kill all nodes, start them, and repeat the commit until it succeeds.
    """
    batch_count = 20
    batch_row_count = 20_000
    load_row_count = 1_000
    with Cluster(3, node_options=["--flush-interval", "10m"], thread_count=1) as cluster:

        def send(method, path, body=None, headers=None):
            def try_request():
                status, reply = cluster.request(method, "/v1/datasets/ads" + path, body, headers)
                return status == 200 and [reply]

            return wait_until(try_request, 90, f"{method} {path}")[0]

        send("PUT", "", {})
        for index in range(batch_count):
            numbers = range(index * batch_row_count, (index + 1) * batch_row_count)
            sequence = send("POST", "/events", build_body(numbers), CSV_HEADERS)["sequence"]
            # Each batch gets an epoch of its own.
            send("POST", "/query", {"type": "count", "min_snapshot": sequence})
        path = f"/loads/{send('POST', '/loads')['load_id']}"
        send("PUT", f"{path}/parts/0/attempts/1/slices/0", build_body(numbers[:load_row_count]), CSV_HEADERS)
        send("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": load_row_count})

        cluster.kill_nodes(0, 1, 2)
        cluster.restart_nodes(0, 1, 2)
        report = send("POST", f"{path}/commit")
        event_count = send("POST", "/query", {"type": "count", "min_snapshot": report["sequence"]})["rows"][0]["events"]
        assert event_count == batch_count * batch_row_count, event_count
        assert report["replaced_count"] == load_row_count, f"the load added no event, but reports {report}"
