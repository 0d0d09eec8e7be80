"""Concurrent loads of rows with a date property commit at one load per second.

Steps: on three idle nodes, send 24 Python loads of two distinct rows each at the same time.
Result: the last returns after about 24 s. The wait grows by a second with every queued load.
Expected: all return within 15 s, as before load commits were queued.
Cause: `propose_commit` in crates/cluster/src/load/commit.rs holds `lock_load_commits` while `compare_earlier_loads`
waits until the replicas have applied the previous load and recounted this one, which takes about a second.
Control: the rows have no date property.
"""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import userseq

from harness import IS_CONTROL, Cluster, check, run_case

LOAD_COUNT, TIMEOUT_SECONDS = 24, 15


def check_concurrent_loads():
    with Cluster(3) as cluster:

        def send_load(number):
            row = {"timestamp": 1790000000, "event_type": "click", "signup_date": datetime.date(2026, 1, 2)}
            if IS_CONTROL:
                del row["signup_date"]
            rows = [{"user_id": 2 * number + offset, **row} for offset in range(2)]
            userseq.Client(cluster.urls[number % 3]).load("ads", pa.Table.from_pylist(rows))

        send_load(LOAD_COUNT)
        start_time = time.monotonic()
        with ThreadPoolExecutor(LOAD_COUNT) as executor:
            list(executor.map(send_load, range(LOAD_COUNT)))
        duration = time.monotonic() - start_time
        print(f"{LOAD_COUNT} loads took {duration:.1f} s")
        check(duration < TIMEOUT_SECONDS, f"{LOAD_COUNT} loads of two rows took {duration:.1f} s")


run_case(check_concurrent_loads)
