"""A live feed that saturates the CPUs delays queries beyond ten seconds, and the full queue then refuses others.

Steps: 24 nodes share two cores. For 45 s, 120 senders post batches of 1,000 events, beside two counts a second.
Got: the slowest count took 14 s. With Arrow batches it took 33 s, and 13 of 90 counts got 429. Both ran on a dev build.
Expected: every count is answered within ten seconds.
Likely cause: a scan competes with the network and feed threads of all nodes, and the admission of batches ignores queries.
Control: one sender, with a batch a second.
"""

import contextlib
import itertools
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case

NODE_COUNT, BATCH_EVENT_COUNT, FEED_SECONDS = 24, 1000, 45
SENDER_COUNT, QUERY_COUNT = 1 if IS_CONTROL else 120, 2 * FEED_SECONDS


def encode_batch(batch_index: int) -> str:
    indexes = range(batch_index * BATCH_EVENT_COUNT, (batch_index + 1) * BATCH_EVENT_COUNT)
    rows = (f"{index * 7919 % 10**7},2026-06-01T00:00:00Z,click,{index}\n" for index in indexes)
    return "user_id,timestamp,event_type,event_id\n" + "".join(rows)


def case() -> None:
    os.environ["TOKIO_WORKER_THREADS"] = "1"
    with Cluster(NODE_COUNT, ["--memory-limit", "512MiB"], thread_count=1) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        cores = sorted(os.sched_getaffinity(0))[-2:]
        for pid in 2 * list(cluster.pids.values()):
            for path in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(path.name), cores)
        batch_indexes, deadline = itertools.count(), time.monotonic() + FEED_SECONDS

        def send_batches(sender_index: int) -> None:
            while time.monotonic() < deadline:
                body, headers = encode_batch(next(batch_indexes)), {"Content-Type": "text/csv"}
                status, _ = cluster.request("POST", "/v1/datasets/ads/events", body, headers, sender_index % NODE_COUNT)
                assert status != 400
                time.sleep(1 if IS_CONTROL else 0 if status == 200 else 0.1)

        def run_count(query_index: int) -> tuple[int, float]:
            time.sleep(query_index / 2)
            start_time = time.monotonic()
            status, _ = cluster.query("ads", {"type": "count", "cache": False}, query_index % NODE_COUNT, timeout=70)
            return status, time.monotonic() - start_time

        with ThreadPoolExecutor(SENDER_COUNT + QUERY_COUNT) as executor:
            outcomes = executor.map(run_count, range(QUERY_COUNT))
            list(executor.map(send_batches, range(SENDER_COUNT)))
            statuses, durations = zip(*outcomes, strict=True)
        check(
            set(statuses) == {200} and max(durations) <= 10,
            f"counts by status: {dict(Counter(statuses))}; the slowest took {max(durations):.1f} s",
        )


run_case(case)
