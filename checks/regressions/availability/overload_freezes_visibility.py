"""After a short overload of the live feed, visibility stalls for about two minutes.

Steps: 60 nodes share one core, which stands for a large cluster whose CPUs are saturated. They are healthy before the
overload. 120 senders post batches of 1,000 events for 30 s, and stop.
Got: over 2 million events are acknowledged. 60 s later the watermark has not moved since the overload began; it
recovers after 95 to 135 s. No node is declared down.
Expected: 429s keep the backlog at about 5 s of work (docs/operations.md), and the lag is under 10 s a minute later.
The script goes on for five minutes, to report when it recovers. It needs one idle core, numpy and pyarrow.
Control: one sender, with a batch a second.
"""

import contextlib
import itertools
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

NODE_COUNT, ENTRY_NODE_COUNT, BATCH_EVENT_COUNT = 60, 30, 1000
SENDER_COUNT = 1 if IS_CONTROL else 120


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


def case():
    os.environ["TOKIO_WORKER_THREADS"] = "1"
    with Cluster(NODE_COUNT, ["--memory-limit", "512MiB"], thread_count=1) as cluster:
        batch_indexes = itertools.count()

        def get_lag_seconds():
            status, body = cluster.request("GET", "/v1/cluster/snapshot", index=NODE_COUNT - 1, timeout=5)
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
                        NODE_COUNT - 1 - sender_index % ENTRY_NODE_COUNT,
                        max(0.1, deadline - time.monotonic()),
                    )[0]
                )
                time.sleep(1 if IS_CONTROL else 0 if statuses[-1] == 200 else 0.1)
            return statuses

        cluster.request("PUT", "/v1/datasets/ads", {})
        restrict_to_last_core(cluster.pids.values())
        time.sleep(10)
        wait_until(lambda: get_lag_seconds() < 5, 15, "a healthy cluster on one core")
        deadline = time.monotonic() + 30
        with ThreadPoolExecutor(SENDER_COUNT) as executor:
            status_counts = Counter(itertools.chain(*executor.map(send_batches, range(SENDER_COUNT))))
        while (lag_seconds := get_lag_seconds()) >= 10 and time.monotonic() < deadline + 300:
            print(f"{time.monotonic() - deadline:.0f} s after the overload, lag_seconds is {lag_seconds:.0f}")
            time.sleep(5)
        recovery_seconds = time.monotonic() - deadline
        check(
            recovery_seconds <= 60,
            f"lag_seconds is {lag_seconds:.0f} after {recovery_seconds:.0f} s; "
            f"batches by status: {dict(status_counts)}",
        )


run_case(case)
