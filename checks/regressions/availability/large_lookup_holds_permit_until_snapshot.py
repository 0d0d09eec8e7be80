"""Beside a fast feed, a node commits only a few batches a second that have an event of a shared id.

Steps: under `--memory-limit 2GiB`, store 2,000 events of one user and date, with a date property and no `event_id`. Run a
feed of other users that has ids and needs no lookup. 32 writers each send batches of one new event of that user and date.
Got: 8 to 13 of the 32 batches a second, with a median latency of 3 s. The build before the permits commits all 32.
Expected: a batch "waits for the next snapshot behind a load, a deletion or a fast feed" (docs/loading.md), which is about a
second, and not for one snapshot for each few batches before it.
Cause: `find_events` (crates/cluster/src/event_lookup.rs) takes the permit and then calls `fetch_events`, which reads the
last sequence again and waits for its publication. The permit is held during that wait, although it uses no memory.
Control: the user has 500 stored events, so the lookups are not large.
"""

import itertools
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

STORED_COUNT = 500 if IS_CONTROL else 2000
WRITER_COUNT = 32
DURATION_SECONDS = 10
MAX_MEDIAN_SECONDS = 1.5
HEADER = "user_id,timestamp,event_type,signup_date,item\n"
FEED_BODY = "user_id,timestamp,event_type,event_id\n" + "".join(f"{index},TIME,view,1\n" for index in range(140_000))


def format_row(item):
    return f"anonymous,2026-11-01,view,2026-10-01,{item}\n"


def case():
    with Cluster(3, node_options=["--memory-limit", "2GiB"]) as cluster:
        path = cluster.write_file("events.csv", HEADER + "".join(map(format_row, range(STORED_COUNT))))
        cluster.run_command("load", "ads", path, check=True)
        deadline, counter = time.monotonic() + DURATION_SECONDS, itertools.count(STORED_COUNT)

        def send_batches(build_body, interval_seconds):
            latencies = []
            while (start_time := time.monotonic()) < deadline:
                body, headers = build_body(next(counter)), {"Content-Type": "text/csv"}
                status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers, timeout=60)
                assert status in (200, 429), reply
                latencies.append(time.monotonic() - start_time)
                time.sleep(max(0, interval_seconds - latencies[-1]))
            return latencies

        with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
            feed = executor.submit(send_batches, lambda index: FEED_BODY.replace("TIME", str(1793520000 + index)), 0.2)
            writers = [
                executor.submit(send_batches, lambda index: HEADER + format_row(index), 1) for _ in range(WRITER_COUNT)
            ]
        latencies = [latency for writer in writers for latency in writer.result()]
        median_seconds = statistics.median(latencies)
        print(f"{len(feed.result())} feed batches, {len(latencies)} others with a median of {median_seconds:.1f} s")
        check(median_seconds <= MAX_MEDIAN_SECONDS, f"expected a median of at most {MAX_MEDIAN_SECONDS} s")


run_case(case)
