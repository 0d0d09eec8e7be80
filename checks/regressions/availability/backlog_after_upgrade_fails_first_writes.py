"""While one dataset's feed works off its backlog after an upgrade, the other datasets take no load and no feed.

Steps: 0.3.0 creates `feed` and `bids`, with one event each. After the upgrade, three nodes share one core, and `feed` gets as
many batches as back-pressure admits, as it does after the stop of all nodes. Once the lag is 8 s, `bids` gets a `load` and an
`ingest` of one row, and a batch with one row that has no id and seven decimal places.
Got: all fail with 503 "a replica has not applied sequence N" (the batch sometimes with 429) while the lag exceeds 5 s. The commands fail
also with the default `--retry-timeout`, after 40 s. `feed` has batches acknowledged all the time.
Expected: the load commits, and the batches commit or get 429 (docs/operations.md, Back-pressure). Every node is up, and the
changelog says that these writes wait for a scan.
Cause: `scan_rounded_ranges` in crates/cluster/src/rounded_ranges.rs waits only `rpc_timeout` (5 s) for the publication of the
last commit of any dataset. Each retry waits for a newer commit, and back-pressure keeps the lag at 5 s or more.
Control: `bids` has had a load between the upgrade and the backlog.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

HEADER = "user_id,timestamp,event_type,cost\n"
CSV_HEADERS = {"Content-Type": "text/csv"}
PRODUCER_COUNT = 24
MIN_LAG_SECONDS = 8


def send_backlog(cluster: Cluster, index: int, template: str, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        body = template.replace("PREFIX", str(random.randrange(178_000, 179_000)))
        if cluster.request("POST", "/v1/datasets/feed/events", body, CSV_HEADERS, index=index % 3)[0] != 200:
            stop_event.wait(1)


def case() -> None:
    with Cluster(3, thread_count=1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        path = cluster.write_file("events.csv", f"{HEADER}ann,2026-11-01,bid,1.5\n")
        for dataset_name in ("feed", "bids"):
            cluster.run_command("load", dataset_name, path).check_returncode()
        cluster.stop()
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, [min(cores)])
        cluster.binary_path = get_binary_path()
        cluster.start()
        os.sched_setaffinity(0, cores)
        if IS_CONTROL:
            cluster.run_command("load", "bids", path).check_returncode()

        rows = (f"{random.randrange(300_000)},PREFIX{random.randrange(10_000):04},click,1.5\n" for _ in range(100_000))
        template, stop_event = HEADER + "".join(rows), threading.Event()
        with ThreadPoolExecutor(PRODUCER_COUNT + 2) as executor:
            try:
                for index in range(PRODUCER_COUNT):
                    executor.submit(send_backlog, cluster, index, template, stop_event)
                wait_until(
                    lambda: cluster.request("GET", "/v1/cluster/snapshot")[1]["lag_seconds"] > MIN_LAG_SECONDS,
                    90,
                    f"a lag of {MIN_LAG_SECONDS} s",
                )
                load, ingest = (
                    executor.submit(cluster.run_command, command, "bids", path, "--retry-timeout", "5s")
                    for command in ("load", "ingest")
                )
                body = f"{HEADER}bob,2026-12-01,bid,0.0000121\n"
                status, reply = cluster.request("POST", "/v1/datasets/bids/events", body, CSV_HEADERS)
                load, ingest = load.result(), ingest.result()
            finally:
                stop_event.set()
        check(
            load.returncode == 0 and status in (200, 429) and "has not applied" not in ingest.stderr,
            f"load: {load.stderr!r}; ingest: {ingest.stderr!r}; batch: {status} {reply}",
        )


run_case(case)
