"""Requests while a large dataset is migrated after the upgrade."""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster, get_binary_path, wait_until

CSV_HEADERS = {"Content-Type": "text/csv"}


def send_backlog(cluster: Cluster, index: int, template: str, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        body = template.replace("PREFIX", str(random.randrange(178_000, 179_000)))
        if cluster.request("POST", "/v1/datasets/feed/events", body, CSV_HEADERS, index=index % 3)[0] != 200:
            stop_event.wait(1)


@pytest.mark.releases
def test_backlog_of_one_dataset_fails_no_write_of_another():
    """The backlog of one dataset fails no write of another.

    Steps: 0.3.0 creates `feed` and `bids`, with one event each. After the upgrade, three nodes share one core, and
    `feed` gets as many batches as back-pressure admits, as it does after the stop of all nodes. Once the lag is 8 s,
    `bids` gets a `load` and an `ingest` of one row, and a batch with one row that has no id and seven decimal places.
    """
    header = "user_id,timestamp,event_type,cost\n"
    producer_count = 24
    min_lag_seconds = 8
    with Cluster(3, thread_count=1, binary_path=get_binary_path("0.3.0")) as cluster:
        path = cluster.write_file("events.csv", f"{header}ann,2026-11-01,bid,1.5\n")
        for dataset_name in ("feed", "bids"):
            cluster.run_command("load", dataset_name, path).check_returncode()
        cluster.stop()
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, [min(cores)])
        cluster.binary_path = get_binary_path()
        cluster.start()
        os.sched_setaffinity(0, cores)
        for dataset_name in ("feed", "bids"):
            cluster.declare_append(dataset_name)

        rows = (f"{random.randrange(300_000)},PREFIX{random.randrange(10_000):04},click,1.5\n" for _ in range(100_000))
        template, stop_event = header + "".join(rows), threading.Event()
        with ThreadPoolExecutor(producer_count + 2) as executor:
            try:
                for index in range(producer_count):
                    executor.submit(send_backlog, cluster, index, template, stop_event)
                wait_until(
                    lambda: cluster.request("GET", "/v1/cluster/snapshot")[1]["lag_seconds"] > min_lag_seconds,
                    90,
                    f"a lag of {min_lag_seconds} s",
                )
                load, ingest = (
                    executor.submit(cluster.run_command, command, "bids", path, "--retry-timeout", "5s")
                    for command in ("load", "ingest")
                )
                body = f"{header}bob,2026-12-01,bid,0.0000121\n"
                status, reply = cluster.request("POST", "/v1/datasets/bids/events", body, CSV_HEADERS)
                load, ingest = load.result(), ingest.result()
            finally:
                stop_event.set()
        assert load.returncode == 0 and status in (200, 429) and "has not applied" not in ingest.stderr, (
            f"load: {load.stderr!r}; ingest: {ingest.stderr!r}; batch: {status} {reply}"
        )
