"""Erasures, expiry and drops take effect within their bounds."""

import glob
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster, wait_until
from support.manual_cluster import ManualCluster
from support.wall_clock import LIBRARY_PATTERNS, WallClock, parse_time


@pytest.mark.extended
def test_files_of_dropped_dataset_are_deleted_while_tables_change():
    """The files of a dropped dataset are deleted while tables change.

    Steps: a dataset has 100 small audiences, and one more is saved every 3 s, as by a scheduled job or by many
    analysts. Drop another dataset, and watch the directories of its stores for 60 s.
    """
    csv_headers = {"Content-Type": "text/csv"}
    audience_count = 100
    save_interval = 3
    observation_seconds = 60
    with Cluster() as cluster:

        def send(method, path, body=None, headers=None):
            status, reply = cluster.request(method, path, body, headers)
            assert status == 200, f"{method} {path}: {status} {reply}"
            return reply

        def list_store_directories():
            return set(cluster.directory.glob("cluster/node-*/replicas/*"))

        def create_dataset(name):
            rows = "".join(f"user{index},2026-11-02T10:00:00Z,click\n" for index in range(200))
            send("PUT", f"/v1/datasets/{name}", {})
            sequence = send(
                "POST", f"/v1/datasets/{name}/events", "user_id,timestamp,event_type\n" + rows, csv_headers
            )["sequence"]
            send("POST", f"/v1/datasets/{name}/query", {"type": "count", "min_snapshot": sequence})
            send("POST", f"/v1/datasets/{name}/compact")

        def save_audience(name):
            send("PUT", f"/v1/datasets/ads/audiences/{name}", {"type": "users"})

        def save_periodically():
            while not is_stopped.is_set():
                deadline = time.monotonic() + save_interval
                save_audience("recent")
                is_stopped.wait(deadline - time.monotonic())

        create_dataset("old")
        dropped_directories = list_store_directories()
        create_dataset("ads")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(save_audience, [f"audience{index}" for index in range(audience_count)]))
        is_stopped = threading.Event()
        saver = threading.Thread(target=save_periodically)
        saver.start()
        try:
            time.sleep(save_interval)
            sequence = send("DELETE", "/v1/datasets/old")["sequence"]
            try:
                wait_until(
                    lambda: not dropped_directories & list_store_directories(), observation_seconds, "the deletion"
                )
            except TimeoutError:
                remaining_count = len(dropped_directories & list_store_directories())
                pytest.fail(
                    f"{observation_seconds} s after the drop, {remaining_count} of {len(dropped_directories)} store "
                    f"directories remain; purge status: {send('GET', f'/v1/cluster/purges/{sequence}')}"
                )
        finally:
            is_stopped.set()
            saver.join()


def list_user_ids(cluster):
    status, body = cluster.query("ads", {"type": "users"})
    assert status == 200, body
    return {row["user_id"] for row in body["rows"]}


def test_erase_users_file_erases_or_refuses_float_formatted_ids():
    """`erase --users-file` erases or refuses float-formatted ids.

    Steps: load a CSV whose ids are `101.0` and `102.0`, as pandas writes a column with a null, and `alice` and `bob`
    from a second file. Erase a list with the same `101.0`. Then erase a list that is two files with a byte order mark,
    concatenated.
    """
    lists = {"101": "101.0\n", "bob": "\ufeffalice\n" + "\ufeffbob\n"}
    with Cluster(1) as cluster:
        for user_ids in (["101.0", "102.0"], ["alice", "bob"]):
            rows = "".join(f"{user_id},2026-11-01T10:00:00Z,click\n" for user_id in user_ids)
            path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
            result = cluster.run_command("load", "ads", path)
            assert result.returncode == 0, result.stderr
        assert list_user_ids(cluster) >= set(lists)
        remaining_ids = []
        for user_id, content in lists.items():
            path = cluster.write_file("users.txt", content)
            result = cluster.run_command("erase", "ads", "--users-file", path, "--yes")
            if result.returncode == 0 and user_id in list_user_ids(cluster):
                remaining_ids.append(user_id)
        assert not remaining_ids, f"the erasures succeeded, and the users {remaining_ids} keep their events"


USER_ID = "qZxKwVjYpLmTbR"


def send_with_retries(cluster, method, path, body=None):
    """The node's timeouts are `CLOCK_RATE` times shorter, so 5xx is repeated."""
    for _ in range(100):
        status, reply = cluster.request(method, path, body, timeout=5)
        if 0 < status < 500:
            return status, reply
        time.sleep(0.01)
    raise TimeoutError(f"{method} {path}: {status} {reply}")


def find_files(cluster):
    paths = []
    for path in (cluster.directory / "cluster").glob("node-*/**/*"):
        try:
            if path.is_file() and USER_ID.encode() in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory / "cluster")))
        except FileNotFoundError:
            pass
    return sorted(paths)


@pytest.mark.slow
def test_open_replacement_does_not_block_purge_past_its_deadline():
    """An open replacement does not block a purge past its deadline.

    Steps: one node runs with all its clocks accelerated by libfaketime, with `--snapshot-retention 3s --flush-interval
    2s`.
    1. Load a user, begin a replacement of an unrelated time range, and erase the user.
    2. Keep the load active with `write` requests. A pin of a second dataset, in which a user is erased afterwards, gets
       410 once the catalog's clock has advanced by 12 hours.
    3. Go on for two more hours of the node's clock, return to normal speed, and keep the load active while polling
       `purge-status`.
    """
    clock_rate = 1000
    timeout_seconds = 200
    purge_timeout_seconds = 30
    dataset_path = "/v1/datasets/ads"
    pin_path = "/v1/datasets/reference/pins/1"
    with Cluster(1, node_options=["--snapshot-retention", "3s", "--flush-interval", "2s"]) as cluster:
        for dataset, user_id in [("ads", USER_ID), ("reference", "ana")]:
            events_path = cluster.write_file(
                "events.csv", f"user_id,timestamp,event_type\n{user_id},2026-11-02T09:00:00Z,click\n"
            )
            cluster.run_checked_command("load", dataset, events_path)
        cluster.kill_nodes(0)
        library_path = next(path for pattern in LIBRARY_PATTERNS for path in glob.glob(pattern))
        rate_path = cluster.write_file("clock_rate", "+0 x1\n")
        environment = {
            **os.environ,
            "LD_PRELOAD": library_path,
            "FAKETIME_TIMESTAMP_FILE": str(rate_path),
            "FAKETIME_XRESET": "1",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "DONT_FAKE_MONOTONIC": "0",
            "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        }
        cluster.pids[0] = cluster.spawn_process(cluster.nodes[0]["argv"], env=environment).pid
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "the node to be ready")
        snapshot = send_with_retries(cluster, "PUT", pin_path, {"seconds": 3600})[1]["snapshot"]
        load_id = cluster.request(
            "POST", f"{dataset_path}/loads", {"replace": {"from": "2020-01-01", "to": "2020-01-02"}}
        )[1]["load_id"]
        load_path = f"{dataset_path}/loads/{load_id}"
        sequence = cluster.request("POST", f"{dataset_path}/deletions", {"user_ids": [USER_ID]})[1]["sequence"]
        assert cluster.request("POST", "/v1/datasets/reference/deletions", {"user_ids": ["ana"]})[0] == 200

        def touch_load():
            time.sleep(0.1)
            return send_with_retries(
                cluster, "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 0, "event_count": 0}
            )[0]

        cluster.write_file("clock_rate.tmp", f"+0 x{clock_rate}\n").replace(rate_path)
        started_at = time.monotonic()
        while (pin_status := send_with_retries(cluster, "PATCH", pin_path, {"seconds": 3600})[0]) == 200:
            node_hours = (time.monotonic() - started_at) * clock_rate / 3600
            assert touch_load() == 200 or node_hours > 11, f"the load ended after {node_hours:.1f} hours"
            assert time.monotonic() - started_at < timeout_seconds, (
                f"the reference pin is valid after {timeout_seconds} s"
            )
        assert pin_status == 410 and (time.monotonic() - started_at) * clock_rate >= 12 * 3600, pin_status
        deadline = time.monotonic() + 2 * 3600 / clock_rate
        while time.monotonic() < deadline:
            touch_load()
        cluster.write_file("clock_rate.tmp", "+0 x1\n").replace(rate_path)
        deadline = time.monotonic() + purge_timeout_seconds
        while (
            not (status := send_with_retries(cluster, "GET", f"/v1/cluster/purges/{sequence}")[1])["is_complete"]
            and time.monotonic() < deadline
        ):
            touch_load()
        export = send_with_retries(
            cluster, "GET", f"{dataset_path}/export?format=csv&snapshot={snapshot}&part=0&part_count=1"
        )
        paths = find_files(cluster)
        assert status["is_complete"] and USER_ID not in str(export) and not paths, (
            f"14 hours after the erasure the purge status is {status}; the export gives {export}; the user is in {paths}"
        )


@pytest.mark.extended
def test_override_quorum_warns_of_lost_erasure_that_can_be_repeated():
    """`override-quorum` warns of a lost erasure, which can then be repeated.

    Steps: three nodes and the events of two users. Kill one node, erase a user, and destroy the other two. Start the
    first and run `cluster override-quorum` and `abandon-data`.
    """
    with Cluster(3, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"], thread_count=1) as cluster:
        path = cluster.write_file("a.csv", "user_id,timestamp,event_type\nana,2026-11-01,view\nben,2026-11-01,view\n")
        cluster.run_checked_command("load", "ads", path)
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        survivor, *lost_indexes = (
            cluster.urls.index(node["url"]) for node in sorted(nodes, key=lambda node: node["leader"])
        )
        wait_until(
            lambda: cluster.query("ads", {"type": "count", "min_snapshot": 1}, index=survivor)[0] == 200, 30, "the load"
        )
        cluster.kill_nodes(survivor)
        result = cluster.run_command("erase", "ads", "ana", "--yes", "--url", cluster.urls[lost_indexes[0]])
        assert result.returncode == 0, result.stderr
        cluster.kill_nodes(*lost_indexes)
        cluster.restart_nodes(survivor)
        arguments = ["cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]]

        def run_override():
            result = cluster.run_command(*arguments)
            assert result.stderr.startswith("warning: an override can bring erased users back")
            return result.returncode == 0

        wait_until(run_override, 30, "the override")
        arguments[1:2] = ["abandon-data", *(cluster.urls[index] for index in lost_indexes)]
        wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 30, "the removal of the lost nodes")
        query = {"type": "count", "min_snapshot": 2}
        wait_until(lambda: cluster.query("ads", query, index=survivor)[0] == 200, 30, "an answer")
        cluster.run_checked_command("erase", "ads", "ana", "--yes", "--url", cluster.urls[survivor])
        assert cluster.query("ads", query, index=survivor)[1]["rows"][0]["users"] == 1


@pytest.mark.slow
def test_pin_expires_after_range_erasure():
    """A pin expires after a range erasure.

    Steps: one node runs with all its clocks accelerated by libfaketime. Two datasets get a pin each, which is renewed
    continually (`PATCH D/pins/{id}`, role `read`). In `ads` a time range is erased. In `reference` a user is erased
    afterwards, so the 410 for its pin shows that the catalog's clock has advanced by 12 hours.
    """
    clock_rate = 1000
    timeout_seconds = 110

    def send_with_retries(cluster, method, path, body=None):
        """The node's timeouts are `CLOCK_RATE` times shorter, so 5xx is repeated."""
        for _ in range(100):
            status, reply = cluster.request(method, path, body, timeout=2)
            if 0 < status < 500:
                return status, reply
            time.sleep(0.01)
        raise TimeoutError(f"{method} {path}: {status} {reply}")

    def renew_pin(cluster, dataset):
        return send_with_retries(cluster, "PATCH", f"/v1/datasets/{dataset}/pins/1", {"seconds": 3600})

    with Cluster(1) as cluster:
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-02T09:00:00Z,click\n")
        for dataset in ["ads", "reference"]:
            cluster.run_checked_command("load", dataset, events_path)
        cluster.kill_nodes(0)
        library_path = next(path for pattern in LIBRARY_PATTERNS for path in glob.glob(pattern))
        rate_path = cluster.write_file("clock_rate", "+0 x1\n")
        environment = {
            **os.environ,
            "LD_PRELOAD": library_path,
            "FAKETIME_TIMESTAMP_FILE": str(rate_path),
            "FAKETIME_XRESET": "1",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "DONT_FAKE_MONOTONIC": "0",
            "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        }
        cluster.pids[0] = cluster.spawn_process(cluster.nodes[0]["argv"], env=environment).pid
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "the node to be ready")
        snapshots = {
            dataset: send_with_retries(cluster, "PUT", f"/v1/datasets/{dataset}/pins/1", {"seconds": 3600})[1][
                "snapshot"
            ]
            for dataset in ["ads", "reference"]
        }
        request = {"from": "2026-11-02T00:00:00Z", "to": "2026-11-03T00:00:00Z"}
        sequence = cluster.request("POST", "/v1/datasets/ads/deletions", request)[1]["sequence"]
        assert cluster.request("POST", "/v1/datasets/reference/deletions", {"user_ids": ["ana"]})[0] == 200
        cluster.write_file("clock_rate.tmp", f"+0 x{clock_rate}\n").replace(rate_path)
        started_at = time.monotonic()
        while (reference_reply := renew_pin(cluster, "reference"))[0] == 200:
            renew_pin(cluster, "ads")
            assert time.monotonic() - started_at < timeout_seconds, (
                f"the reference pin is valid after {timeout_seconds} s"
            )
            time.sleep(0.1)
        node_hours = (time.monotonic() - started_at) * clock_rate / 3600
        assert reference_reply[0] == 410 and node_hours >= 12, (reference_reply, node_hours)
        for _ in range(20):
            status, _reply = renew_pin(cluster, "ads")
            time.sleep(0.1)
        purge = send_with_retries(cluster, "GET", f"/v1/cluster/purges/{sequence}")[1]
        export = send_with_retries(
            cluster, "GET", f"/v1/datasets/ads/export?format=csv&snapshot={snapshots['ads']}&part=0&part_count=1"
        )
        assert status == 410, (
            f"after {node_hours:.0f} hours on the node's clock, the pin before the user erasure gets 410, and the pin before "
            f"the range erasure gets {status}; is_complete={purge['is_complete']}; the export gives {export}"
        )


def get_last_cutoff(cluster):
    status, body = cluster.request("GET", "/v1/datasets/ads/deletions")
    return (
        status == 200
        and body["deletions"]
        and max(body["deletions"], key=lambda deletion: deletion["sequence"])["before"]
    )


@pytest.mark.extended
def test_one_slow_clock_does_not_stop_expiry():
    """One slow clock does not stop expiry.

    Steps, on three nodes:
    1. Set a time to live of 60 s. An expiry commits every 2 s.
    2. The wall clock of node 2 jumps back by 30 days. Restart a follower among the other two, with 5 s of downtime.
    3. Correct the clock. All three nodes are up and all clocks are right from here on.
    4. Write 100 events that are one hour old, and wait for 20 s, which is ten expiry intervals.
    """
    clock_offset_seconds = -30 * 86400
    shifted_node_index = 2
    event_count = 100
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == shifted_node_index else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        assert cluster.request("PUT", "/v1/datasets/ads/time-to-live", {"time_to_live": "60s"})[0] == 200
        wait_until(lambda: get_last_cutoff(cluster), 30, "the first expiry")

        clock.set_offset(clock_offset_seconds)
        leader_url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"])
        follower_index = next(index for index in (0, 1) if cluster.urls[index] != leader_url.rstrip("/"))
        cluster.kill_nodes(follower_index)
        time.sleep(5)
        cluster.start_node(follower_index)
        clock.set_offset(0)
        cluster.wait_until_healthy([0, 1, 2])

        sequence = cluster.send_rows(
            "ads", [(f"user-{index}", time.time() - 3600, "click") for index in range(event_count)]
        )
        time.sleep(20)
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        assert status == 200, answer
        visible_count, cutoff = sum(row["events"] for row in answer["rows"]), get_last_cutoff(cluster)
        assert visible_count == 0, (
            f"{visible_count} events that are one hour old are visible under a time to live of 60 s; "
            f"the last cutoff, {cutoff}, is {(time.time() - parse_time(cutoff)) / 86400:.2f} days old"
        )


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments, "--format", "json")
    assert result.returncode == 0, f"{arguments}: {result.stderr}"
    return json.loads(result.stdout)


def erase_user(cluster, key):
    return cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": ["alice"]}, {"Idempotency-Key": key})


def test_keyed_erasure_applies_or_is_refused_after_restore():
    """A keyed erasure applies or is refused after a restore.

    Steps: back up a dataset. Erase `alice` with `Idempotency-Key: ticket-17`. Drop the dataset, and restore it under
    its name. Repeat the erasure, as docs/deletion.md instructs ("After a restore, repeat the erasures that followed the
    backup").
    """
    with Cluster() as cluster:
        content = "user_id,timestamp,event_type\nalice,2026-11-01T10:00:00Z,click\nbob,2026-11-01T10:00:00Z,click\n"
        run_checked_command(cluster, "load", "ads", cluster.write_file("events.csv", content))
        run_checked_command(cluster, "backup", "ads", cluster.directory / "backup")
        status, first_reply = erase_user(cluster, "ticket-17")
        assert status == 200, first_reply
        run_checked_command(cluster, "dataset", "drop", "ads", "--yes")
        arguments = ["restore", "ads", cluster.directory / "backup", "--with-erased-users"]
        restore_sequence = run_checked_command(cluster, *arguments)["sequence"]
        status, reply = erase_user(cluster, "ticket-17")
        if status == 409:
            return
        assert status == 200, reply
        query = {"type": "timeline", "user_id": "alice", "min_snapshot": max(restore_sequence, reply["sequence"])}
        rows = cluster.query("ads", query)[1]["rows"]
        print("deletions:", cluster.request("GET", "/v1/datasets/ads/deletions"))
        assert not rows, (
            f"the erasure after the restore (sequence {restore_sequence}) got 200 with {reply}, as the first did "
            f"({first_reply}), and alice still has {len(rows)} event"
        )
