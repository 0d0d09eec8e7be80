"""After an upgrade, the scan for the rounded ranges of a large dataset stalls writes.

Steps: three nodes of 0.3.0 load 40 million events: clicks with ids and revenues, and bids without ids, which have a revenue only
on the last day. After the upgrade the nodes share two cores. A feed writes to a second dataset, and waits until each batch is
visible. The large dataset gets one row without an id and with a seventh decimal place.
Got: that batch has no reply after 30 s.
Expected: every batch is acknowledged and visible within 4 s.
Cause: the scan decoded each row, on 16 threads of each replica, with a higher priority than the feed.
Control: the row has six places, and an id.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

MAX_SECONDS = 4


def write_history(directory: Path) -> None:
    directory.mkdir()
    generator, row_count = np.random.default_rng(1), 1_000_000
    for index in range(40):
        is_click, seconds = index % 2 == 0, generator.integers(0, 30 * 86_400, row_count)
        columns = {
            "user_id": generator.integers(0, 100_000, row_count),
            "timestamp": pa.array(1_790_000_000 + seconds, pa.timestamp("s", "UTC")),
            "event_type": pa.repeat("click" if is_click else "bid", row_count),
            "revenue": pa.array(seconds % 7 + 0.5, mask=None if is_click else seconds < 29 * 86_400),
        }
        for name in ["ad", "campaign", "country", "device", *(["event_id"] if is_click else [])]:
            numbers = pa.array(generator.integers(0, 1 << 60 if name == "event_id" else 100, row_count))
            columns[name] = pc.binary_join_element_wise(name, numbers.cast(pa.string()), "-")
        pq.write_table(pa.table(columns), directory / f"{index}.parquet")


def measure_batch(cluster: Cluster, dataset: str, row: str) -> float:
    """Return the seconds until `row` is visible."""
    content = f"user_id,timestamp,event_type,event_id,revenue\n{row}\n"
    start_time = time.monotonic()
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset}/events", content, {"Content-Type": "text/csv"})
    check(status == 200, f"a batch of {dataset} got {status}: {reply}")
    status, reply = cluster.query("other", {"type": "count", "min_snapshot": reply["sequence"]})
    check(status == 200, f"the query after a batch of {dataset} got {status}: {reply}")
    return time.monotonic() - start_time


def case() -> None:
    with Cluster(3, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        input_directory = cluster.directory / "input"
        small_path = cluster.write_file("small.csv", "user_id,timestamp,event_type,revenue\nann,2026-01-01,bid,0.5\n")
        write_history(input_directory)
        for dataset, path in (("ads", input_directory), ("other", small_path)):
            cluster.run_command("load", dataset, path, timeout=500).check_returncode()
        cluster.stop()
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 120, "the first answer")
        measure_batch(cluster, "other", "ann,2027-01-01,bid,1,0.5")

        with ThreadPoolExecutor() as executor:
            row = "ann,2027-01-01,bid," + ("1,0.000012" if IS_CONTROL else ",0.0000121")
            first_batch = executor.submit(measure_batch, cluster, "ads", row)
            feed_seconds = []
            while not first_batch.done() or len(feed_seconds) < 5:
                feed_seconds.append(measure_batch(cluster, "other", "ann,2027-01-01,bid,1,0.5"))
        message = f"the batch took {first_batch.result():.1f} s, and the other feed up to {max(feed_seconds):.1f} s"
        check(max(first_batch.result(), *feed_seconds) <= MAX_SECONDS, message)
        print(message)


run_case(case)
