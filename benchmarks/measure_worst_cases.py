"""Measure workloads with bots, ties, overload and irregular Kafka messages, and check their event counts.

It uses the clusters and the Kafka broker of the regression tests, and so needs their packages:

    PYTHONPATH=checks/regressions USERSEQ_BIN=target/release/userseq python benchmarks/measure_worst_cases.py
"""

# mypy: disable-error-code="import-not-found,import-untyped"

import argparse
import contextlib
import hashlib
import itertools
import json
import os
import random
import resource
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from support.bot_attribution import ALL_MODELS_QUERY, start_bot_cluster
from support.harness import Cluster, get_binary_path
from support.kafka_broker import KafkaBroker, consume_until_end, count_events
from support.memory_watchdog import MemoryWatchdog

HEADER = "user_id,timestamp,event_type"


@contextlib.contextmanager
def print_duration(title: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"  {title}: {time.monotonic() - start_time:.2f} s")


def send_batch(cluster: Cluster, body: str, node_index: int = 0) -> tuple[int, float]:
    """Return the status and the seconds of one live CSV batch."""
    start_time = time.monotonic()
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}, node_index)
    assert status not in (400, 409), reply
    return status, time.monotonic() - start_time


def format_bot_rows(columns: str, values: Iterable[str], event_type: str = "view") -> str:
    """Return CSV whose rows share their user, timestamp and event type, and end in `values`."""
    return f"{HEADER},{columns}\n" + "".join(f"bot,2026-11-01,{event_type},{value}\n" for value in values)


def format_dated_rows(items: Iterable[int], event_type: str = "view") -> str:
    return format_bot_rows("signup_date,item", (f"2026-10-01,{item}" for item in items), event_type)


def load_rows(cluster: Cluster, content: str, file_name: str = "events.csv") -> None:
    cluster.run_checked_command("load", "ads", cluster.write_file(file_name, content))


def create_dataset(cluster: Cluster, **properties: str) -> None:
    status, reply = cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})
    assert status == 200, reply


def pin_nodes(cluster: Cluster, core_count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))[-core_count:]
    # The second pass covers threads that start during the first.
    for pid in 2 * list(cluster.pids.values()):
        for path in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(path.name), cores)


def measure_bot_attribution() -> None:
    """Every event of a bot with ten million of 200 types is attributed to all earlier ones, by all models."""
    with start_bot_cluster() as cluster:
        with print_duration("query"):
            status, reply = cluster.query("ads", ALL_MODELS_QUERY, timeout=90)
        print(f"  status {status}", reply if status != 200 else "")


def measure_bot_commit() -> None:
    """A load of one user's ties commits after an unrelated live event, beside as many stored ties."""
    for row_count in (600_000, 2_400_000):
        with Cluster(1) as cluster:
            create_dataset(cluster, signup_date="string", item="integer")
            load_rows(cluster, format_dated_rows(range(row_count)))
            path = cluster.write_file("clicks.csv", format_dated_rows(range(row_count), "click"))
            cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "clicks")
            cluster.run_checked_command("load-add", "ads", "--load", "clicks", "--part", 0, path)
            assert send_batch(cluster, f"{HEADER}\n7,2026-11-02T08:00:00Z,view\n")[0] == 200
            with print_duration(f"commit of {row_count} rows"):
                cluster.run_checked_command("load-commit", "ads", "--load", "clicks", "--parts", 1)
            assert count_events(cluster) == 2 * row_count + 1


def measure_bot_restore() -> None:
    """A bot with ten million unique URLs is restored under `--memory-limit 400MB`."""
    event_count, memory_limit = 10_000_000, 400_000_000
    with Cluster(1, ["--memory-limit", str(memory_limit)]) as cluster:
        watchdog, path = MemoryWatchdog(cluster, 2 * memory_limit), cluster.directory / "bot.csv"
        with open(path, "w") as file:
            file.write(f"{HEADER},url\n")
            for index in range(event_count):
                url = f"https://example.com/{hashlib.sha256(str(index).encode()).hexdigest()}"
                file.write(f"0,{1_780_000_000_000 + index * 7919 % event_count},click,{url}\n")
        watchdog.run_command("load", "ads", path, "--threads", 1)
        watchdog.run_command("backup", "ads", cluster.directory / "backup")
        cluster.run_checked_command("restore", "copy", cluster.directory / "backup", timeout=600)
        print(f"  peak memory of the restore: {watchdog.peak_bytes / 1e6:.0f} MB")
        assert watchdog.count_events("copy") == event_count


def measure_ties() -> None:
    """Two writes each have 20,000 distinct events of one user, timestamp and type."""
    row_count = 20_000
    cases: list[tuple[str, str, Callable[[int], str]]] = [
        ("load", "event_id", lambda index: f"{100 + index}.0"),
        ("load", "event_id,url", lambda index: f"NULL,/p{index}"),
        ("ingest", "seen_at", lambda index: f"2026-11-01T10:00:00.{index:06}Z"),
        ("ingest", "seconds", lambda index: f"{10 + index / 1000:.3f}"),
    ]
    for command, columns, format_value in cases:
        with Cluster(1) as cluster:
            create_dataset(cluster, url="string", seen_at="string", seconds="decimal")
            for start in (0, row_count):
                content = format_bot_rows(columns, map(format_value, range(start, start + row_count)))
                with print_duration(f"{command} of values such as {format_value(start)}"):
                    cluster.run_checked_command(command, "ads", cluster.write_file("events.csv", content))
            assert count_events(cluster) == 2 * row_count


def measure_shared_id_feed() -> None:
    """300 batches have 1,000 events of one timestamp each, and a third of them one shared id."""
    with Cluster(1) as cluster:
        create_dataset(cluster, day="string", url="string")
        shared_id, seconds = "00000000-0000-0000-0000-000000000000", []
        for start in range(0, 300_000, 1000):
            rows = (
                f"{index if index % 3 else shared_id},2026-11-01 08:00,impression,2026-11-01,/page/{index}\n"
                for index in range(start, start + 1000)
            )
            seconds.append(send_batch(cluster, f"{HEADER},day,url\n" + "".join(rows))[1])
        print(f"  fastest of the first 20 batches: {min(seconds[:20]):.3f} s; of the last: {min(seconds[-20:]):.3f} s")


def measure_shared_id_beside_feed() -> None:
    """32 writers each add one event a second to 2,000 ties, beside a feed of 700,000 events a second."""
    feed_body = f"{HEADER},event_id\n" + "".join(f"{index},TIME,view,1\n" for index in range(140_000))
    with Cluster(3, ["--memory-limit", "2GiB"]) as cluster, ThreadPoolExecutor(33) as executor:
        create_dataset(cluster, signup_date="string", item="integer")
        load_rows(cluster, format_dated_rows(range(2000)))
        deadline, counter = time.monotonic() + 10, itertools.count(2000)

        def send_batches(build_body: Callable[[int], str], interval_seconds: float) -> list[float]:
            latencies = []
            while time.monotonic() < deadline:
                latencies.append(send_batch(cluster, build_body(next(counter)))[1])
                time.sleep(max(0, interval_seconds - latencies[-1]))
            return latencies

        feed = executor.submit(send_batches, lambda index: feed_body.replace("TIME", str(1793520000 + index)), 0.2)
        writers = [executor.submit(send_batches, lambda index: format_dated_rows([index]), 1) for _ in range(32)]
        median_seconds = statistics.median(latency for writer in writers for latency in writer.result())
        print(f"  median latency beside {len(feed.result())} feed batches: {median_seconds:.2f} s")


def measure_concurrent_loads() -> None:
    """24 loads of 200 rows without ids and of one hour run at once, beside a feed of one-row batches of another type."""

    def format_rows(prefix: str, row_count: int, event_type: str = "click") -> str:
        rows = (f"{prefix}-{index},1790000000,{event_type},2026-01-02\n" for index in range(row_count))
        return f"{HEADER},signup_date\n" + "".join(rows)

    with Cluster(3) as cluster, ThreadPoolExecutor(24) as executor:
        create_dataset(cluster, signup_date="string")
        latencies: list[float] = []
        with print_duration("all loads"):
            file_names = [f"{index}.csv" for index in range(24)]
            loads = [executor.submit(load_rows, cluster, format_rows(name, 200), name) for name in file_names]
            while not all(load.done() for load in loads):
                latencies.append(send_batch(cluster, format_rows(f"live{len(latencies)}", 1, "view"))[1])
                time.sleep(0.02)
        for load in loads:
            load.result()
        print(f"  slowest batch: {max(latencies):.2f} s")


def overload_feed(cluster: Cluster, row_count: int, seconds: float, retry_seconds: float) -> list[tuple[float, int]]:
    """Send batches of `row_count` rows from 120 threads, and return the send time and the status of each."""
    rows = (f"{index * 7919 % 10**4}#,2026-06-01T00:00:00Z,click,#{index:05}\n" for index in range(row_count))
    template = f"{HEADER},event_id\n" + "".join(rows)
    batch_numbers, deadline, outcomes = itertools.count(1), time.monotonic() + seconds, []

    def send_batches(sender_index: int) -> None:
        while (send_time := time.monotonic()) < deadline:
            body = template.replace("#", str(next(batch_numbers)))
            status, _ = send_batch(cluster, body, sender_index % cluster.node_count)
            outcomes.append((send_time, status))
            time.sleep(0 if status == 200 else retry_seconds)

    with ThreadPoolExecutor(120) as executor:
        list(executor.map(send_batches, range(120)))
    return sorted(outcomes)


def measure_first_burst() -> None:
    """A feed of 20,000-event batches overloads three new nodes on one core for 30 s."""
    with Cluster(3, ["--memory-limit", "1GB"], thread_count=1) as cluster:
        create_dataset(cluster)
        pin_nodes(cluster, 1)
        outcomes = overload_feed(cluster, 20_000, seconds=30, retry_seconds=1)
    groups = itertools.groupby(outcomes, key=lambda outcome: outcome[1] == 200)
    refusals = [list(group) for is_accepted, group in groups if not is_accepted]
    refusal_seconds = max((group[-1][0] - group[0][0] for group in refusals), default=0)
    print(f"  batches by status: {dict(Counter(status for _, status in outcomes))}")
    print(f"  longest time without an accepted batch: {refusal_seconds:.1f} s")


def measure_queries_beside_overload() -> None:
    """A feed of 1,000-event batches overloads 24 nodes on two cores for 45 s, beside two counts a second."""
    with (
        mock.patch.dict(os.environ, TOKIO_WORKER_THREADS="1"),
        Cluster(24, ["--memory-limit", "512MiB"], thread_count=1) as cluster,
        ThreadPoolExecutor(90) as executor,
    ):
        create_dataset(cluster)
        pin_nodes(cluster, 2)

        def run_count(query_index: int) -> tuple[int, float]:
            time.sleep(query_index / 2)
            start_time = time.monotonic()
            status, _ = cluster.query("ads", {"type": "count", "cache": False}, query_index % 24, timeout=70)
            return status, time.monotonic() - start_time

        outcomes = executor.map(run_count, range(90))
        overload_feed(cluster, 1000, seconds=45, retry_seconds=0.1)
        statuses, durations = zip(*outcomes, strict=True)
        print(f"  counts by status: {dict(Counter(statuses))}; slowest: {max(durations):.1f} s")


def measure_busy_core() -> None:
    """A node on one core is offered 90,000 events a second for a minute, alone and beside four busy processes."""
    rows = (f"{index * 7919 % 10**5},2026-06-01T00:00:00Z,click,#{index:05}\n" for index in range(90_000))
    template, core = f"{HEADER},event_id\n" + "".join(rows), max(os.sched_getaffinity(0))
    for process_count in (0, 4):
        with tempfile.TemporaryDirectory() as directory:
            # A wrapper puts the processes in the node's scheduling group, within which its niceness counts.
            wrapper_path, busy_loop = Path(directory, "userseq"), f"taskset -c {core} sh -c 'while :; do :; done' &\n"
            wrapper_path.write_text(f'#!/bin/sh\n{busy_loop * process_count}exec "{get_binary_path()}" "$@"\n')
            wrapper_path.chmod(0o755)
            with Cluster(1, ["--memory-limit", "1GB"], thread_count=1, binary_path=wrapper_path) as cluster:
                create_dataset(cluster)
                pin_nodes(cluster, 1)
                start_time, statuses = time.monotonic(), []
                for index in range(60):
                    time.sleep(max(0, start_time + index - time.monotonic()))
                    statuses.append(send_batch(cluster, template.replace("#", str(index + 1)))[0])
                lag_seconds = cluster.request("GET", "/v1/cluster")[1]["lag_seconds"]
        print(f"  {process_count} processes: batches by status {dict(Counter(statuses))}; lag {lag_seconds:.1f} s")


def consume_messages(cluster: Cluster, title: str, messages: list[dict[str, object]]) -> None:
    with KafkaBroker({"events": 1, "invalid": 1}) as broker:
        for start in range(0, len(messages), 1000):
            broker.append_messages("events", 0, messages[start : start + 1000])
        start_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        with print_duration(title):
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        print(f"  CPU of the consumer: {resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_seconds:.2f} s")


def measure_kafka_refused_fields() -> None:
    """20,000 messages have a random half of 16 optional fields, and one in a hundred has an undeclared field."""
    generator, optional_names = random.Random(1), [f"field{letter}x" for letter in "ABCDEFGHIJKLMNOP"]
    messages: list[dict[str, object]] = []
    for index in range(20_000):
        names = [name for name in optional_names if index == 0 or generator.random() < 0.5]
        fields = dict.fromkeys(["cost%" if index % 100 == 99 else "cost", *names], 1)
        messages.append({"userId": index, "timestamp": 1793520000, "eventType": "view", "eventId": index, **fields})
    with Cluster(3) as cluster:
        load_rows(cluster, json.dumps(messages[0]), "first.ndjson")
        consume_messages(cluster, "consume", messages)
        assert count_events(cluster) == 19_800


def measure_kafka_naming_styles() -> None:
    """200,000 messages spell `user_id` in one or two ways, in a dataset of 40 properties."""
    generator, fields = random.Random(1), {"timestamp": 1793520000, "event_type": "click", "campaign": "spring"}
    for names in (["user_id"], ["user_id", "userId"]):
        with Cluster(1) as cluster:
            create_dataset(cluster, campaign="string", **{f"property_{index}": "string" for index in range(39)})
            messages = [{generator.choice(names): index, "event_id": index, **fields} for index in range(200_000)]
            consume_messages(cluster, " and ".join(names), messages)
            assert count_events(cluster) == len(messages)


def main() -> None:
    cases = {name.removeprefix("measure_"): value for name, value in globals().items() if name.startswith("measure_")}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=cases, default=list(cases))
    for name in parser.parse_args().only:
        print(f"{name}: {cases[name].__doc__}", flush=True)
        cases[name]()


if __name__ == "__main__":
    main()
