"""The producer delivers every event that it accepts, or raises."""

import contextlib
import multiprocessing
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pandas
import pandas as pd
import pyarrow
import pyarrow as pa
import pytest
import userseq
from userseq import Client, Count, Event, Property, RequestError

from support.harness import Cluster, wait_until

EVENT_COUNT = 20


def send_events(producer):
    for index in range(EVENT_COUNT):
        producer.send({"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"})
        time.sleep(0.05)


def start_sender(urls):
    thread = threading.Thread(target=send_events, args=[userseq.Client(urls).create_producer("ads")])
    thread.start()


def test_producer_stays_open_for_threads_of_child_process(cluster):
    """A producer stays open for the threads of a child process.

    Steps: the target of a `spawn` child creates a producer, starts a thread (no daemon) that sends 20 events in one
    second, and returns.
    """
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    child = multiprocessing.get_context("spawn").Process(target=start_sender, args=[cluster.urls])
    child.start()
    child.join()
    snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
    event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
    assert event_count == EVENT_COUNT, f"{event_count} of {EVENT_COUNT} events are stored; exit code {child.exitcode}"


def test_delivery_error_has_events_of_every_failed_batch():
    """A delivery error has the events of every failed batch.

    Steps: one thread sends events in `with client.create_producer(...)`, as in docs/python.md, while all nodes are
    down. It catches `DeliveryError` outside the block and sends `error.events` again when the nodes are back.
    """
    with Cluster() as cluster, userseq.Client(cluster.urls, retry_timeout=3) as client:
        client.put_dataset("ads", {})
        sent_count, failed_events = 0, []
        try:
            with client.create_producer("ads") as producer:
                cluster.kill_nodes(0, 1, 2)
                for sent_count in range(1, 5001):
                    producer.send({"user_id": sent_count, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"})
        except userseq.DeliveryError as error:
            failed_events = error.events
        cluster.restart_nodes(0, 1, 2)
        wait_until(lambda: cluster.request("GET", "/v1/datasets/ads/tables")[0] == 200, 60, "the cluster")
        with client.create_producer("ads") as producer:
            for event in failed_events:
                producer.send(event)
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        stored_count = sum(row["events"] for row in client.query("ads", userseq.Count(min_snapshot=snapshot)).rows)
        assert stored_count == sent_count, (
            f"{sent_count} events were sent and DeliveryError listed {len(failed_events)}; after resending those, {stored_count} are stored"
        )


def create_event(user_id):
    return {"user_id": user_id, "timestamp": "2026-11-01T10:00:00Z", "event_type": "purchase"}


def test_flush_raises_in_every_thread_whose_batch_failed():
    """`flush` raises in every thread whose batch failed.

    Steps: two threads share a producer, whose docstring says "Thread-safe". All nodes are down. Each thread sends one
    event and calls `flush`.
    """
    user_ids = ["ana", "ben"]
    with Cluster() as cluster, userseq.Client(cluster.urls, retry_timeout=3) as client:
        client.put_dataset("ads", {})
        producer, barrier = client.create_producer("ads", linger_seconds=5), threading.Barrier(len(user_ids))
        producer.send(create_event("earlier"))
        producer.flush()

        def send_and_flush(user_id):
            producer.send(create_event(user_id))
            barrier.wait()
            try:
                return producer.flush()
            except userseq.DeliveryError as error:
                return error

        cluster.kill_nodes(0, 1, 2)
        with ThreadPoolExecutor(len(user_ids)) as executor:
            outcomes = dict(zip(user_ids, executor.map(send_and_flush, user_ids)))
        with contextlib.suppress(userseq.DeliveryError):
            producer.close()
        cluster.restart_nodes(0, 1, 2)
        wait_until(lambda: cluster.request("GET", "/v1/datasets/ads/tables")[0] == 200, 60, "the cluster")
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        for user_id, outcome in outcomes.items():
            print(f"{user_id}: flush gave {outcome!r:.90}")
        flushed_count = sum(not isinstance(outcome, Exception) for outcome in outcomes.values())
        stored_count = client.query("ads", userseq.Count(min_snapshot=snapshot)).rows[0]["events"] - 1
        assert stored_count >= flushed_count, (
            f"flush succeeded in {flushed_count} threads, and {stored_count} of their events are stored"
        )


CHILD_EVENT_COUNT = 100


def send_from_child(urls, event_type, producer):
    producer = producer or userseq.Client(urls).create_producer("ads")
    for index in range(CHILD_EVENT_COUNT):
        producer.send({"user_id": f"user{index}", "timestamp": "2026-11-01T10:00:00Z", "event_type": event_type})


def count_events(cluster, event_type):
    snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
    answer = cluster.query("ads", {"type": "count", "events": {"event": event_type}, "min_snapshot": snapshot})[1]
    return sum(row["events"] for row in answer["rows"])


def test_producer_in_forked_child_delivers_its_events():
    """A producer in a forked child delivers its events.

    Steps: a child with the start method `fork` (the default on Linux before Python 3.14) sends 100 events and returns.
    1. The child creates its own client and producer.
    2. The child uses a producer that the parent created before the fork.
    """
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        context, problems = multiprocessing.get_context("fork"), []
        with userseq.Client(cluster.urls).create_producer("ads") as parent_producer:
            for name, producer in [("own", None), ("inherited", parent_producer)]:
                child = context.Process(target=send_from_child, args=(cluster.urls, name, producer), daemon=True)
                child.start()
                child.join(30)
                assert child.exitcode is not None, f"the child with the {name} producer did not exit within 30 s"
                parent_producer.flush()
                if child.exitcode == 0 and (event_count := count_events(cluster, name)) != CHILD_EVENT_COUNT:
                    problems.append(
                        f"{name} producer: exit code 0, and {event_count} of {CHILD_EVENT_COUNT} events are stored"
                    )
        assert not problems, f"Python {sys.version.split()[0]}: " + "; ".join(problems)


FORKSERVER_PROGRAM = """
import multiprocessing
import userseq

producer = userseq.Client({urls!r}).create_producer("ads", linger_seconds=5)

def send_events():
    for index in range({event_count}):
        producer.send(dict(user_id=index, timestamp="2026-11-01T10:00:00Z", event_type="click"))

if __name__ == "__main__":
    child = multiprocessing.get_context({start_method!r}).Process(target=send_events)
    child.start()
    child.join()
    raise SystemExit(child.exitcode)
"""


def test_producer_in_forkserver_child_delivers_its_events(cluster):
    """A producer in a forkserver child delivers its events.

    Steps: a program creates its producer at module level, and starts a `multiprocessing` child with the start method
    `forkserver` (the default on Linux from Python 3.14). The child imports the module, so it has a producer of its own.
    It sends 100 events and returns.
    """
    EVENT_COUNT = 100
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    start_method = "forkserver"
    program = FORKSERVER_PROGRAM.format(urls=cluster.urls, event_count=EVENT_COUNT, start_method=start_method)
    process = subprocess.run(
        [sys.executable, cluster.write_file("program.py", program)], capture_output=True, text=True, timeout=60
    )
    if "RuntimeError: the producer" in process.stderr:
        return
    assert process.returncode == 0, process.stderr
    snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
    event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
    assert event_count == EVENT_COUNT, f"{event_count} of {EVENT_COUNT} events are stored; stderr: {process.stderr!r}"


def test_producer_can_send_rows_of_python_load(cluster):
    """A producer can send the rows of a Python load.

    Steps: load a frame with `user_id`, `timestamp`, `event_type`, `eventId` and `$os`. Send an event with the same keys
    with a producer.
    """

    def create_event(event_id):
        id_column = "eventId"
        return {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", id_column: event_id, "$os": "ios"}

    client = userseq.Client(cluster.urls[0])
    client.load("ads", pyarrow.Table.from_pylist([create_event("a")]))
    try:
        with client.create_producer("ads") as producer:
            producer.send(create_event("b"))
    except userseq.UserseqError as error:
        pytest.fail(f"the producer is refused: {error}")


def test_producer_spells_durations_like_load():
    """A producer spells durations like a load.

    Steps: load a frame whose `watch_time` is 90 seconds, and send an event with the same `timedelta` through a
    producer. Count by `watch_time`, and with `Property("watch_time").eq(timedelta(seconds=90))`.
    """
    watch_time = timedelta(seconds=90)
    event = {"timestamp": "2026-11-01T10:00:00Z", "event_type": "video", "watch_time": watch_time}
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        try:
            client.load("ads", pa.Table.from_pylist([{**event, "user_id": "ana"}]), append=True)
            with client.create_producer("ads") as producer:
                producer.send({**event, "user_id": "ben"})
                sequence = producer.flush()
            rows = client.query("ads", Count(breakdown=["watch_time"], min_snapshot=sequence)).rows
            assert len(rows) == 1, f"one value has the groups {[row['group'] for row in rows]}"
            matcher = Event(where=[Property("watch_time").eq(watch_time)])
            match_count = client.query("ads", Count(matcher, min_snapshot=sequence)).rows[0]["events"]
            assert match_count == 2, f"the condition matches {match_count} of 2 events"
        except (TypeError, RequestError) as error:
            assert "watch_time" in str(error), error


def test_producer_spells_timestamps_like_load():
    """A producer spells timestamps like a load."""
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben"],
            "timestamp": pd.Timestamp("2026-11-01 10:00Z"),
            "event_type": "click",
            "event_id": ["1", "2"],
            "installed_at": pd.to_datetime([None, "2026-10-30 10:00"]).tz_localize("Europe/Berlin"),
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("loaded", events)
        client.put_dataset("live", {"installed_at": "string"})
        try:
            with client.create_producer("live") as producer:
                for event in events.to_dict("records"):
                    producer.send(event)
                sequence = producer.flush()
        except (TypeError, ValueError, userseq.DeliveryError):
            return
        query = userseq.Count(breakdown=["installed_at"], min_snapshot=sequence)
        live_groups, loaded_groups = (
            [row["group"] for row in client.query(name, query).rows] for name in ("live", "loaded")
        )
        assert live_groups == loaded_groups, f"groups of installed_at are {live_groups}, expected {loaded_groups}"


def test_equal_events_with_nan_event_id_each_count():
    """Equal events with a NaN `event_id` each count."""
    event = {
        "user_id": "ana",
        "timestamp": "2026-11-01T10:00:00Z",
        "event_type": "impression",
        "event_id": float("nan"),
    }
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.put_dataset("ads", {})
        with client.create_producer("ads") as producer:
            for _ in range(2):
                producer.send(event)
                sequence = producer.flush()
        event_count = client.query("ads", userseq.Count(min_snapshot=sequence)).rows[0]["events"]
        assert event_count == 2, f"the dataset has {event_count} events, expected 2"


def test_producer_accepts_row_of_data_frame():
    """A producer accepts a row of a data frame.

    Steps: `for _, row in frame.iterrows(): producer.send(row)`.
    """
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("shop", {})
        frame = pandas.DataFrame(
            {"user_id": ["ana", "bob"], "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
        )
        with client.create_producer("shop") as producer:
            try:
                for _, row in frame.iterrows():
                    producer.send(row)
            except TypeError as error:
                pytest.fail(f"send raised {error!r}")
            sequence = producer.flush()
        rows = client.query("shop", {"type": "count", "min_snapshot": sequence}).rows
        assert rows[0]["events"] == 2, f"the count is {rows}, expected 2 events"


def test_producer_accepts_camel_case_event_id():
    """A producer accepts a camel-case event id."""
    event = {"userId": "ana", "timestamp": "2026-11-01T10:00:00Z", "eventType": "click", "eventId": "e1"}
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.put_dataset("ads", {})
        try:
            with client.create_producer("ads") as producer:
                producer.send(event)
                sequence = producer.flush()
        except userseq.DeliveryError as error:
            pytest.fail(f"the producer raised DeliveryError: {error}")
        rows = client.query("ads", {"type": "timeline", "user_id": "ana", "min_snapshot": sequence}).rows
        event_ids = [row["event_id"] for row in rows]
        assert event_ids == ["e1"], f"event ids are {event_ids}, expected ['e1']"


def test_producer_does_not_take_declared_property_as_event_id():
    """A producer does not take a declared property as the event id.

    Steps: a ticket shop's dataset has the properties `eventId` (the concert) and `seat`. A producer sends the purchases
    of two seats by one user at one time, without an `event_id`, and flushes.
    """
    name = "eventId"
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("shop", {name: "string", "seat": "string"})
        event = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "purchase", name: "concert-7"}
        with client.create_producer("shop") as producer:
            for seat in ("A1", "A2"):
                producer.send({**event, "seat": seat})
            sequence = producer.flush()
        rows = client.query("shop", {"type": "count", "breakdown": [name], "min_snapshot": sequence}).rows
        counts = {row["group"][0]: row["events"] for row in rows}
        assert counts == {"concert-7": 2}, f"the events by {name} are {counts}, expected 2 for concert-7"


LINGER_PROGRAM = """
import sys, time, userseq
try:
    producer = userseq.Client(sys.argv[1]).create_producer("shop", linger_seconds=float(sys.argv[2]))
except ValueError:
    sys.exit(0)
producer.send({"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"})
time.sleep(0.2)
assert producer.flush()
"""


def test_infinite_linger_does_not_block_flush(cluster):
    """An infinite linger does not block `flush`.

    Steps: a child process creates such a producer to commit only full batches and on `flush`. It sends one event, and
    flushes 0.2 s later.
    """
    assert cluster.request("PUT", "/v1/datasets/shop", {"properties": {}})[0] == 200
    argv = [sys.executable, "-c", LINGER_PROGRAM, cluster.urls[0], "inf"]
    try:
        subprocess.run(argv, check=True, capture_output=True, timeout=10)
    except subprocess.TimeoutExpired as error:
        pytest.fail(f"flush did not return within 10 s: {(error.stderr or b'')[-80:]!r}")
