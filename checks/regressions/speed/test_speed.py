"""Workloads whose cost must not grow with ties, bots or concurrent loads."""

import contextlib
import datetime
import itertools
import json
import os
import random
import resource
import statistics
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pyarrow
import pyarrow as pa
import pyarrow.parquet
import pytest
import userseq

from support.harness import Cluster
from support.kafka_broker import KafkaBroker, consume_until_end, count_events

HEADER = "user_id,timestamp,event_type,signup_date,item\n"
EVENT_COUNT = 10_000_000
TYPE_COUNT = 200


def write_events(path):
    generator, rows = numpy.random.default_rng(1), numpy.arange(EVENT_COUNT)
    type_codes = generator.integers(0, TYPE_COUNT, EVENT_COUNT, dtype="int32")
    type_names = [f"type_{index}" for index in range(TYPE_COUNT)]
    pyarrow.parquet.write_table(
        pyarrow.table(
            {
                "user_id": rows * 0,
                "timestamp": pyarrow.array(1_760_000_000_000_000 + rows * 250_000, pyarrow.timestamp("us", "UTC")),
                "event_type": pyarrow.DictionaryArray.from_arrays(type_codes, type_names),
                "campaign": generator.integers(0, 50, EVENT_COUNT),
            }
        ),
        path,
    )


@pytest.mark.slow
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="One thread attributes all conversions of a bot, so several models over millions of them take more than "
    "ten seconds",
)
def test_attribution_of_bot_takes_under_ten_seconds():
    """The attribution of a bot takes under ten seconds.

    Steps: one node with eight threads. Load one bot with ten million events of 200 types. Attribute every event to all
    earlier events with all seven models, and `"timeout": "10s"`.
    """
    query = {
        "type": "attribution",
        "conversion": {},
        "touches": [{}],
        "breakdown": ["campaign"],
        "models": ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley", "markov"],
        "timeout": "10s",
    }
    with Cluster(1, node_options=["--memory-limit", "4GB"], thread_count=8) as cluster:
        write_events(cluster.directory / "events.parquet")
        cluster.run_command("load", "ads", cluster.directory / "events.parquet").check_returncode()
        status, response = cluster.query("ads", query, timeout=90)
        if status != 200:
            pytest.fail(f"status {status}: {response.get('error')}")


@pytest.mark.slow
@pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="Concurrent loads of rows with a date property commit at one load per second"
)
def test_concurrent_loads_commit_within_15_seconds():
    """Concurrent loads commit within 15 seconds.

    Steps: on three idle nodes, send 24 Python loads of two distinct rows each at the same time.
    """
    load_count = 24
    timeout_seconds = 15
    with Cluster(3) as cluster:

        def send_load(number):
            row = {"timestamp": 1790000000, "event_type": "click", "signup_date": datetime.date(2026, 1, 2)}
            rows = [{"user_id": 2 * number + offset, **row} for offset in range(2)]
            userseq.Client(cluster.urls[number % 3]).load("ads", pa.Table.from_pylist(rows))

        send_load(load_count)
        start_time = time.monotonic()
        with ThreadPoolExecutor(load_count) as executor:
            list(executor.map(send_load, range(load_count)))
        duration = time.monotonic() - start_time
        print(f"{load_count} loads took {duration:.1f} s")
        if duration >= timeout_seconds:
            pytest.fail(f"{load_count} loads of two rows took {duration:.1f} s")


def format_row(item):
    return f"anonymous,2026-11-01,view,2026-10-01,{item}\n"


@pytest.mark.slow
def test_batches_of_shared_id_commit_beside_fast_feed():
    """Batches of a shared id commit beside a fast feed.

    Steps: under `--memory-limit 2GiB`, store 2,000 events of one user and date, with a date property and no `event_id`.
    Run a feed of other users that has ids and needs no lookup. 32 writers each send batches of one new event of that
    user and date.
    """
    stored_count = 2000
    writer_count = 32
    duration_seconds = 10
    max_median_seconds = 1.5
    feed_body = "user_id,timestamp,event_type,event_id\n" + "".join(
        f"{index},TIME,view,1\n" for index in range(140_000)
    )
    with Cluster(3, node_options=["--memory-limit", "2GiB"]) as cluster:
        path = cluster.write_file("events.csv", HEADER + "".join(map(format_row, range(stored_count))))
        cluster.run_command("load", "ads", path, check=True)
        deadline, counter = time.monotonic() + duration_seconds, itertools.count(stored_count)

        def send_batches(build_body, interval_seconds):
            latencies = []
            while (start_time := time.monotonic()) < deadline:
                body, headers = build_body(next(counter)), {"Content-Type": "text/csv"}
                status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers, timeout=60)
                assert status in (200, 429), reply
                latencies.append(time.monotonic() - start_time)
                time.sleep(max(0, interval_seconds - latencies[-1]))
            return latencies

        with ThreadPoolExecutor(writer_count + 1) as executor:
            feed = executor.submit(send_batches, lambda index: feed_body.replace("TIME", str(1793520000 + index)), 0.2)
            writers = [
                executor.submit(send_batches, lambda index: HEADER + format_row(index), 1) for _ in range(writer_count)
            ]
        latencies = [latency for writer in writers for latency in writer.result()]
        median_seconds = statistics.median(latencies)
        print(f"{len(feed.result())} feed batches, {len(latencies)} others with a median of {median_seconds:.1f} s")
        assert median_seconds <= max_median_seconds, f"expected a median of at most {max_median_seconds} s"


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.slow
def test_live_event_does_not_slow_load_of_bot():
    """A live event does not slow the load of a bot.

    Steps: load 600,000 views of a shared id with a date as their timestamp, a date property and no `event_id`. Stage
    600,000 clicks of that id and day, send one live event of another user, and commit the load.
    """
    # live_event_slows_commit_of_large_bot.py sets another count.
    row_count = 600_000
    max_cpu_seconds = 6

    def write_events(cluster, event_type):
        rows = "".join(f"anonymous,2026-11-01,{event_type},2026-10-01,{index}\n" for index in range(row_count))
        return cluster.write_file(f"{event_type}.csv", HEADER + rows)

    with Cluster(1) as cluster:
        cluster.run_command("load", "ads", write_events(cluster, "view"), check=True)
        cluster.run_command("load-begin", "ads", "--idempotency-key", "clicks", check=True)
        path = write_events(cluster, "click")
        cluster.run_command("load-add", "ads", "--load", "clicks", "--part", 0, path, check=True)
        body = "user_id,timestamp,event_type\n7,2026-11-02T08:00:00Z,view\n"
        assert cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0] == 200
        start_seconds = read_cpu_seconds(cluster.pids[0])
        cluster.run_command("load-commit", "ads", "--load", "clicks", "--parts", 1, check=True)
        cpu_seconds = read_cpu_seconds(cluster.pids[0]) - start_seconds
        print(f"the commit took {cpu_seconds:.1f} CPU seconds")
        assert cpu_seconds <= max_cpu_seconds, f"expected at most {max_cpu_seconds} CPU seconds, got {cpu_seconds:.1f}"


BATCH_EVENT_COUNT = 1000


def encode_batch(batch_index: int) -> str:
    indexes = range(batch_index * BATCH_EVENT_COUNT, (batch_index + 1) * BATCH_EVENT_COUNT)
    rows = (f"{index * 7919 % 10**7},2026-06-01T00:00:00Z,click,{index}\n" for index in indexes)
    return "user_id,timestamp,event_type,event_id\n" + "".join(rows)


@pytest.mark.slow
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A live feed that saturates the CPUs delays queries beyond ten seconds, and the full queue then refuses "
    "others",
)
def test_queries_are_answered_beside_overloading_feed():
    """Queries are answered beside an overloading feed.

    Steps: 24 nodes share two cores. For 45 s, 120 senders post batches of 1,000 events, beside two counts a second.
    """
    node_count = 24
    feed_seconds = 45
    sender_count = 120
    query_count = 2 * feed_seconds
    os.environ["TOKIO_WORKER_THREADS"] = "1"
    with Cluster(node_count, ["--memory-limit", "512MiB"], thread_count=1) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        cores = sorted(os.sched_getaffinity(0))[-2:]
        for pid in 2 * list(cluster.pids.values()):
            for path in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(path.name), cores)
        batch_indexes, deadline = itertools.count(), time.monotonic() + feed_seconds

        def send_batches(sender_index: int) -> None:
            while time.monotonic() < deadline:
                body, headers = encode_batch(next(batch_indexes)), {"Content-Type": "text/csv"}
                status, _ = cluster.request("POST", "/v1/datasets/ads/events", body, headers, sender_index % node_count)
                assert status != 400
                time.sleep(0 if status == 200 else 0.1)

        def run_count(query_index: int) -> tuple[int, float]:
            time.sleep(query_index / 2)
            start_time = time.monotonic()
            status, _ = cluster.query("ads", {"type": "count", "cache": False}, query_index % node_count, timeout=70)
            return status, time.monotonic() - start_time

        with ThreadPoolExecutor(sender_count + query_count) as executor:
            outcomes = executor.map(run_count, range(query_count))
            list(executor.map(send_batches, range(sender_count)))
            statuses, durations = zip(*outcomes, strict=True)
        if not (set(statuses) == {200} and max(durations) <= 10):
            pytest.fail(f"counts by status: {dict(Counter(statuses))}; the slowest took {max(durations):.1f} s")


def format_rows(prefix, row_count):
    value = "2026-01-02"
    rows = "".join(f"{prefix}-{index},1790000000,click,{value}\n" for index in range(row_count))
    return "user_id,timestamp,event_type,signup_date\n" + rows


@pytest.mark.slow
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="Concurrent small loads with a date property stall a feed for two seconds each (promise W11)",
)
def test_concurrent_loads_do_not_stall_feed():
    """Concurrent loads do not stall a feed.

    Steps: on three nodes, run a feed of one-row batches without ids and with a date, and 12 `load` commands of 200
    rows.
    """
    load_count = 12
    max_wait_seconds = 12
    with Cluster(3) as cluster, ThreadPoolExecutor(load_count) as executor:

        def send_load(number):
            path = cluster.write_file(f"{number}.csv", format_rows(f"load{number}", 200))
            result = cluster.run_command("load", "ads", path)
            assert result.returncode == 0, result.stderr

        send_load(load_count)
        loads, latencies = [executor.submit(send_load, number) for number in range(load_count)], []
        while not all(load.done() for load in loads):
            start_time, body = time.monotonic(), format_rows(f"live{len(latencies)}", 1)
            status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
            assert status == 200, reply
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.02)
        for load in loads:
            load.result()
        wait_seconds = sum(latency for latency in latencies if latency > 0.5)
        description = f"the feed waited {wait_seconds:.1f} s, and one batch {max(latencies):.1f} s"
        print(description)
        if wait_seconds >= max_wait_seconds:
            pytest.fail(description)


@pytest.mark.slow
def test_load_of_ties_with_float_event_ids_takes_linear_time():
    """A load of ties with float event ids takes linear time.

    Steps: load 20,000 clicks of a bot on one date, with event ids as pandas writes them beside a null. Load 20,000
    others.
    """
    row_count = 20_000
    timeout_seconds = 20
    suffix = ".0"
    with Cluster(1) as cluster:
        for first_id in (100, 100 + row_count):
            rows = "".join(f"bot,2026-11-01,click,{first_id + index}{suffix}\n" for index in range(row_count))
            path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,event_id\n" + rows)
            try:
                result = cluster.run_command("load", "ads", path, timeout=timeout_seconds)
            except subprocess.TimeoutExpired:
                pytest.fail(f"a load of {row_count} rows takes over {timeout_seconds} s")
            assert result.returncode == 0, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == 2 * row_count, f"the dataset has {event_count} events"


@pytest.mark.slow
def test_load_of_ties_with_null_event_ids_takes_linear_time():
    """A load of ties with null event ids takes linear time.

    Steps: load 15,000 clicks of a bot on one date, with distinct URLs and the event id NULL, as a database exports a
    missing one. Load 15,000 others.
    """
    row_count = 15_000
    timeout_seconds = 20
    event_id = "NULL"
    with Cluster(1) as cluster:
        for first_index in (0, row_count):
            rows = "".join(f"bot,2026-11-01,click,{event_id},/p{first_index + index}\n" for index in range(row_count))
            path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,event_id,url\n" + rows)
            try:
                result = cluster.run_command("load", "ads", path, timeout=timeout_seconds)
            except subprocess.TimeoutExpired:
                pytest.fail(f"a load of {row_count} rows takes over {timeout_seconds} s")
            assert result.returncode == 0, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == 2 * row_count, f"the dataset has {event_count} events"


def test_batch_of_ties_with_time_property_takes_linear_time():
    """A batch of ties with a time property takes linear time.

    Steps: `timestamp` is a day, and the property `seen_at` has the time of day. The user `anonymous` gets two live
    batches of 10,000 new events without an `event_id`. The second is sent when the first is visible.
    """
    event_count = 10_000
    timeout_seconds = 15

    def send_batch(cluster, day, hour):
        times = [f"2026-03-01T{hour}:00:00.{index:06}Z" for index in range(event_count)]
        events = [
            {"user_id": "anonymous", "timestamp": day, "event_type": "view", "seen_at": seen_at} for seen_at in times
        ]
        body, headers = "\n".join(map(json.dumps, events)), {"Content-Type": "application/x-ndjson"}
        return cluster.request("POST", "/v1/datasets/ads/events", body, headers, timeout=timeout_seconds)

    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"seen_at": "string"}})[0] == 200
        sequence = send_batch(cluster, "2026-03-01", 10)[1]["sequence"]
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        started_at = time.monotonic()
        status, reply = send_batch(cluster, "2026-03-01", 11)
        print(f"the second batch took {time.monotonic() - started_at:.2f} s")
        assert status == 200, f"the second batch of {event_count} events got {status} {reply}"


SHARED_ID = "00000000-0000-0000-0000-000000000000"
DAY = "2026-11-01"


def measure_batch_seconds(cluster, batch_index):
    body = "user_id,timestamp,event_type,day,url\n" + "".join(
        f"{index if index % 3 else SHARED_ID},2026-11-01 08:00,impression,{DAY},/page/{index}\n"
        for index in range(batch_index * 1000, (batch_index + 1) * 1000)
    )
    start_time = time.monotonic()
    reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert reply[0] in (200, 429), reply
    return time.monotonic() - start_time


@pytest.mark.slow
def test_shared_id_does_not_slow_feed():
    """A shared id does not slow a feed.

    Steps: send 300 batches of 1,000 new events of one minute, to which their timestamps are truncated. A third have the
    all-zero advertising id. Each has the property `day`. Compare the shortest times of the first and the last 20
    batches.
    """
    batch_count = 300
    sample_count = 20
    max_ratio = 4
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"day": "string", "url": "string"}})[0] == 200
        seconds = [measure_batch_seconds(cluster, index) for index in range(batch_count)]
        first_seconds, last_seconds = map(min, [seconds[:sample_count], seconds[-sample_count:]])
        description = f"a batch takes {first_seconds:.3f} s at first, and {last_seconds:.3f} s at the end"
        assert last_seconds < max_ratio * first_seconds, description


def test_batch_of_ties_with_three_decimal_places_takes_linear_time():
    """A batch of ties with three decimal places takes linear time.

    Steps: `timestamp` is a day, and `seconds` has values such as `12.345`. The user `anonymous` gets two CSV batches of
    15,000 new events without an `event_id`. The second is sent when the first is visible.
    """
    event_count = 15_000
    timeout_seconds = 15

    def send_batch(cluster, first_value):
        values = [f"{first_value + index / 1000:.3f}{''}" for index in range(event_count)]
        rows = "".join(f"anonymous,2026-03-01,view,{value}\n" for value in values)
        body, headers = "user_id,timestamp,event_type,seconds\n" + rows, {"Content-Type": "text/csv"}
        return cluster.request("POST", "/v1/datasets/ads/events", body, headers, timeout=timeout_seconds)

    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"seconds": "decimal"}})[0] == 200
        sequence = send_batch(cluster, 10)[1]["sequence"]
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        started_at = time.monotonic()
        status, reply = send_batch(cluster, 50)
        print(f"the second batch took {time.monotonic() - started_at:.2f} s")
        assert status == 200, f"the second batch of {event_count} events got {status} {reply}"


OPTIONAL_FIELDS = [f"field{letter}x" for letter in "ABCDEFGHIJKLMNOP"]


def build_message(index, generator):
    message = {"userId": index, "timestamp": 1793520000, "eventType": "view", "eventId": index}
    message["cost%" if index % 100 == 99 else "cost"] = 1
    return message | {name: 1 for name in OPTIONAL_FIELDS if index == 0 or generator.random() < 0.5}


@pytest.mark.slow
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="`consume` makes a request for nearly every message if one has a refused field and the messages have "
    "optional fields",
)
def test_refused_messages_with_optional_fields_do_not_slow_consumer():
    """Refused messages with optional fields do not slow a consumer.

    Steps: 20,000 messages have `userId`, and a random half of 16 optional fields in camel case. One in a hundred has
    `cost%`, which the dataset refuses beside `cost`. Run `consume` with `--dead-letter-topic`.
    """
    message_count = 20_000
    max_seconds = 7
    generator = random.Random(1)
    messages = [build_message(index, generator) for index in range(message_count)]
    with Cluster(3) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        cluster.run_command("load", "ads", cluster.write_file("first.ndjson", json.dumps(messages[0])), check=True)
        for start in range(0, message_count, 1000):
            broker.append_messages("events", 0, messages[start : start + 1000])
        start_time = time.monotonic()
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        seconds = time.monotonic() - start_time
        assert count_events(cluster) == message_count * 99 // 100
        print(f"{message_count} messages took {seconds:.1f} s")
        if seconds > max_seconds:
            pytest.fail(f"expected at most {max_seconds} s, got {seconds:.1f}")


MESSAGE_COUNT = 200_000


def measure_cpu_seconds(cluster, broker, first_index, id_columns):
    generator = random.Random(1)
    fields = {"timestamp": 1793520000, "event_type": "click", "campaign": "spring"}
    for start in range(first_index, first_index + MESSAGE_COUNT, 1000):
        indexes = range(start, start + 1000)
        messages = [{generator.choice(id_columns): index, "event_id": index, **fields} for index in indexes]
        broker.append_messages("events", 0, messages)
    start_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    consume_until_end(cluster, broker.address).check_returncode()
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_seconds


@pytest.mark.slow
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="`consume` takes many times the CPU time if one producer of a topic writes `userId` and another `user_id`",
)
def test_two_naming_styles_do_not_slow_consumer():
    """Two naming styles do not slow a consumer.

    Steps: consume 200,000 messages with `user_id` into a dataset of 40 properties, and then 200,000 of which a random
    half has `userId`. Compare the CPU time of the two commands.
    """
    max_ratio = 5
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        properties = dict.fromkeys(["campaign", *(f"property_{index}" for index in range(39))], "string")
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        uniform_seconds = measure_cpu_seconds(cluster, broker, 0, ["user_id"])
        id_columns = ["user_id", "userId"]
        mixed_seconds = measure_cpu_seconds(cluster, broker, MESSAGE_COUNT, id_columns)
        assert count_events(cluster) == 2 * MESSAGE_COUNT
        description = f"{mixed_seconds:.2f} CPU seconds with {id_columns}, and {uniform_seconds:.2f} with user_id"
        print(description)
        if mixed_seconds >= max_ratio * uniform_seconds:
            pytest.fail(description)
