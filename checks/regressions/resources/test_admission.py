"""Long queries and overloading feeds leave capacity for other requests."""

import contextlib
import itertools
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import numpy as np
import pyarrow
import pyarrow as pa
import pyarrow.parquet
import pytest

from support.harness import Cluster, wait_until
from support.long_funnels import FUNNEL, count_running_queries, load_datasets


@pytest.mark.extended
def test_eight_long_scans_do_not_block_lookup():
    """Eight long scans do not block a lookup.

    Steps: one node. Load ten million events of 100,000 users, and a second dataset of one event. Start eight funnels
    that each need seconds of CPU time. While all are running, request a `timeline` of the second dataset with
    `"timeout": "3s"`.
    """
    scan_count = 8
    with Cluster(1, node_options=["--memory-limit", "4GB"], thread_count=1) as cluster:
        load_datasets(cluster)
        for _ in range(scan_count):
            threading.Thread(target=cluster.query, args=("ads", FUNNEL), kwargs={"timeout": 120}, daemon=True).start()
        wait_until(lambda: count_running_queries(cluster) >= 7, 10, "seven running funnels")
        time.sleep(1)
        status, response = cluster.query("small", {"type": "timeline", "user_id": 7, "timeout": "3s"})
        running_count = count_running_queries(cluster)
        assert running_count >= 7, f"only {running_count} funnels outlasted the lookup; raise EVENT_COUNT"
        assert status == 200, f"beside {running_count} funnels, the lookup got {status}: {response}"


VISIBILITY_TIMEOUT = 120


def send_checked(cluster, method, path, body=None):
    status, response = cluster.request(method, path, body, {"Content-Type": "text/csv"}, timeout=VISIBILITY_TIMEOUT)
    assert status == 200, (method, path, status, response)
    return response


@pytest.mark.extended
def test_erasures_with_many_audiences_do_not_stall_visibility():
    """Erasures with many audiences do not stall visibility.

    Steps, on three healthy nodes with default settings:
    1. Load 200 events into `ads`, and save 100 audiences (the limit is 200).
    2. Send 200 erasures of one user each, in sequence. All are acknowledged within a few seconds.
    3. Send a live batch to the dataset `other`, and query it with `min_snapshot`.
    """
    audience_count = 100
    erasure_count = 200
    header = "user_id,timestamp,event_type\n"
    with Cluster(3) as cluster:
        events_path = cluster.write_file(
            "events.csv", header + "".join(f"u{index},1790000000,click\n" for index in range(200))
        )
        for dataset_name in ("ads", "other"):
            cluster.run_checked_command("load", dataset_name, events_path)
        cluster.declare_append("other")
        for index in range(audience_count):
            sequence = send_checked(
                cluster, "PUT", f"/v1/datasets/ads/tables/audience{index}?key=user_id", "user_id\nu1\nu2\n"
            )["sequence"]
        send_checked(cluster, "POST", "/v1/datasets/other/query", {"type": "count", "min_snapshot": sequence})
        for index in range(erasure_count):
            while (
                status := cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": [f"u{index}"]})[0]
            ) == 429:
                time.sleep(1)
            assert status == 200, status
        sequence = send_checked(cluster, "POST", "/v1/datasets/other/events", header + "new,1790000001,click\n")[
            "sequence"
        ]
        start_time = time.monotonic()
        query = {"type": "count", "min_snapshot": sequence, "timeout": f"{VISIBILITY_TIMEOUT}s"}
        status, answer = cluster.query("other", query, timeout=VISIBILITY_TIMEOUT + 30)
        assert status in (200, 504), (status, answer)
        elapsed_seconds = time.monotonic() - start_time
        listing_status = cluster.request("GET", "/v1/datasets/other/tables")[0]
        assert status == 200 and elapsed_seconds < 120, (
            f"the batch of another dataset is {'' if status == 200 else 'not '}visible after {elapsed_seconds:.0f} s "
            f"(status {status}); listing its tables gives {listing_status}"
        )


BATCH_EVENT_COUNT = 1000


def encode_batch(batch_index):
    indexes = np.arange(batch_index * BATCH_EVENT_COUNT, (batch_index + 1) * BATCH_EVENT_COUNT)
    table = pa.table(
        {
            "user_id": indexes * 7919 % 10**7,
            "timestamp": 1_790_000_000_000 + indexes,
            "event_type": ["click"] * BATCH_EVENT_COUNT,
            "event_id": indexes,
        }
    )
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def restrict_to_last_core(pids):
    for pid in 2 * list(pids):  # The second pass covers threads created during the first.
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), [max(os.sched_getaffinity(0))])


@pytest.mark.slow
def test_visibility_recovers_after_overload():
    """Visibility recovers after an overload.

    Steps: 60 nodes share one core, which stands for a large cluster whose CPUs are saturated. They are healthy before
    the overload. 120 senders post batches of 1,000 events for 30 s, and stop.
    """
    node_count = 60
    entry_node_count = 30
    sender_count = 120
    os.environ["TOKIO_WORKER_THREADS"] = "1"
    with Cluster(node_count, ["--memory-limit", "512MiB"], thread_count=1) as cluster:
        batch_indexes = itertools.count()

        def get_lag_seconds():
            status, body = cluster.request("GET", "/v1/cluster/snapshot", index=node_count - 1, timeout=5)
            return body["lag_seconds"] if status == 200 else float("inf")

        def send_batches(sender_index):
            statuses = []
            while time.monotonic() < deadline:
                statuses.append(
                    cluster.request(
                        "POST",
                        "/v1/datasets/ads/events",
                        encode_batch(next(batch_indexes)),
                        {"Content-Type": "application/vnd.apache.arrow.stream"},
                        node_count - 1 - sender_index % entry_node_count,
                        max(0.1, deadline - time.monotonic()),
                    )[0]
                )
                time.sleep(0 if statuses[-1] == 200 else 0.1)
            return statuses

        cluster.request("PUT", "/v1/datasets/ads", {})
        restrict_to_last_core(cluster.pids.values())
        time.sleep(10)
        wait_until(lambda: get_lag_seconds() < 5, 15, "a healthy cluster on one core")
        deadline = time.monotonic() + 30
        with ThreadPoolExecutor(sender_count) as executor:
            status_counts = Counter(itertools.chain(*executor.map(send_batches, range(sender_count))))
        while (lag_seconds := get_lag_seconds()) >= 10 and time.monotonic() < deadline + 300:
            print(f"{time.monotonic() - deadline:.0f} s after the overload, lag_seconds is {lag_seconds:.0f}")
            time.sleep(5)
        recovery_seconds = time.monotonic() - deadline
        assert recovery_seconds <= 60, (
            f"lag_seconds is {lag_seconds:.0f} after {recovery_seconds:.0f} s; batches by status: {dict(status_counts)}"
        )


@pytest.mark.extended
def test_sixteen_long_queries_do_not_refuse_lookup():
    """Sixteen long queries do not refuse a lookup.

    Steps: one node. Load ten million events, and a second dataset of one event. Start sixteen funnels that each need
    seconds of CPU time. While they run, request a `timeline` of the second dataset.
    """
    funnel_count = 16
    with Cluster(1, node_options=["--memory-limit", "4GB"], thread_count=1) as cluster:
        load_datasets(cluster)
        for _ in range(funnel_count):
            threading.Thread(target=cluster.query, args=("ads", FUNNEL), kwargs={"timeout": 120}, daemon=True).start()
        wait_until(lambda: count_running_queries(cluster) >= funnel_count, 10, "the funnels to start")
        time.sleep(1)
        status, response = cluster.query("small", {"type": "timeline", "user_id": 7})
        running_count = count_running_queries(cluster)
        assert running_count >= funnel_count, f"only {running_count} funnels outlasted the lookup"
        assert status == 200, f"beside {running_count} funnels, the lookup got {status}: {response}"


EVENT_COUNT = 10_000_000
USER_COUNT = 1
EVENT_TYPES = ["click"] + [f"type_{index}" for index in range(199)]


def get_cpu_seconds(cluster):
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in cluster.pids.values()]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def write_events(path):
    generator, rows = numpy.random.default_rng(1), numpy.arange(EVENT_COUNT)
    type_codes = generator.choice(200, EVENT_COUNT, p=[0.602] + [0.002] * 199).astype("int32")
    campaign_codes = generator.integers(0, 50, EVENT_COUNT, dtype="int32")
    step_micros = 30 * 86_400_000_000 // EVENT_COUNT
    pyarrow.parquet.write_table(
        pyarrow.table(
            {
                "user_id": rows % USER_COUNT,
                "timestamp": pyarrow.array(1_760_000_000_000_000 + rows * step_micros, pyarrow.timestamp("us", "UTC")),
                "event_type": pyarrow.DictionaryArray.from_arrays(type_codes, EVENT_TYPES),
                "campaign": pyarrow.DictionaryArray.from_arrays(campaign_codes, [f"c{index}" for index in range(50)]),
            }
        ),
        path,
    )


@pytest.mark.extended
def test_scan_stops_at_its_timeout():
    """A scan stops at its timeout.

    Steps: three nodes with two scan threads each. Load one bot with ten million events of 200 types, and a small second
    dataset. Run a last-touch attribution of clicks to any earlier event with `"timeout": "2s"`, and retry it after each
    504. Then measure the CPU time that the nodes use with no query running, and count the small dataset with
    `"timeout": "5s"`.
    """
    attempt_count = 6
    max_idle_cpu_seconds = 3
    attribution = {
        "type": "attribution",
        "conversion": {"event": "click"},
        "touches": [{}],
        "breakdown": ["campaign"],
        "timeout": "2s",
    }
    with Cluster(3, node_options=["--memory-limit", "4GB"]) as cluster:
        write_events(cluster.directory / "ads.parquet")
        small_rows = "".join(f"{user},2026-01-01T00:00:00Z,click\n" for user in range(100))
        small_path = cluster.write_file("small.csv", "user_id,timestamp,event_type\n" + small_rows)
        for name, path in [("ads", cluster.directory / "ads.parquet"), ("small", small_path)]:
            cluster.run_checked_command("load", name, path)
        print("statuses:", [cluster.query("ads", attribution)[0] for _ in range(attempt_count)])
        time.sleep(10)
        running_queries = [cluster.request("GET", "/v1/queries", index=index)[1]["queries"] for index in range(3)]
        assert running_queries == [[], [], []], running_queries
        start_cpu_seconds = get_cpu_seconds(cluster)
        time.sleep(10)
        idle_cpu_seconds = get_cpu_seconds(cluster) - start_cpu_seconds
        status, response = cluster.query("small", {"type": "count", "timeout": "5s"})
        assert idle_cpu_seconds <= max_idle_cpu_seconds and status == 200, (
            f"from 10 to 20 s after the last query ended, the nodes used {idle_cpu_seconds:.1f} CPU seconds; "
            f"a count of 100 events then got {status} {response.get('error', '')}"
        )
