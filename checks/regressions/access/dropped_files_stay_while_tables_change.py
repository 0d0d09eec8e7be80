"""The files of a dropped dataset are never deleted while tables or audiences are saved every few seconds.

Steps: a dataset has 100 small audiences, and one more is saved every 3 s, as by a scheduled job or by many analysts. Drop
another dataset, and watch the directories of its stores for 60 s. The control stops saving before the drop.

Got: all 48 store directories of the dropped dataset are still there after 60 s, and `purge-status` stays incomplete. They go
only once the saves pause. Replaced tables and partitions that have moved away use the same cleanup, so the disk fills.
Expected: "The files of a dropped dataset: within seconds" (docs/deletion.md).

Cause: `reconcile_forever` (crates/cluster/src/replica/placement.rs) calls `remove_unused` only when its wait for a change of
the datasets times out, and every change restarts that timeout. Each saved table is a new dataset. The timeout is 1 s plus
0.5 s for every 256 stores, so 4 s here, and 7 s at the limit of 200 tables of one dataset.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

CSV_HEADERS = {"Content-Type": "text/csv"}
AUDIENCE_COUNT = 100
SAVE_INTERVAL = 3
OBSERVATION_SECONDS = 60


def case():
    with Cluster() as cluster:

        def send(method, path, body=None, headers=None):
            status, reply = cluster.request(method, path, body, headers)
            assert status == 200, f"{method} {path}: {status} {reply}"
            return reply

        def list_store_directories():
            return set(cluster.directory.glob("cluster/node-*/replicas/*"))

        def create_dataset(name):
            rows = "".join(f"user{index},2026-11-02T10:00:00Z,click\n" for index in range(200))
            send("PUT", f"/v1/datasets/{name}", {})
            sequence = send(
                "POST", f"/v1/datasets/{name}/events", "user_id,timestamp,event_type\n" + rows, CSV_HEADERS
            )["sequence"]
            send("POST", f"/v1/datasets/{name}/query", {"type": "count", "min_snapshot": sequence})
            send("POST", f"/v1/datasets/{name}/compact")

        def save_audience(name):
            send("PUT", f"/v1/datasets/ads/audiences/{name}", {"type": "users"})

        def save_periodically():
            while not is_stopped.is_set():
                deadline = time.monotonic() + SAVE_INTERVAL
                save_audience("recent")
                is_stopped.wait(deadline - time.monotonic())

        create_dataset("old")
        dropped_directories = list_store_directories()
        create_dataset("ads")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(save_audience, [f"audience{index}" for index in range(AUDIENCE_COUNT)]))
        is_stopped = threading.Event()
        saver = threading.Thread(target=save_periodically)
        saver.start()
        try:
            time.sleep(SAVE_INTERVAL)
            if IS_CONTROL:
                is_stopped.set()
            sequence = send("DELETE", "/v1/datasets/old")["sequence"]
            try:
                wait_until(
                    lambda: not dropped_directories & list_store_directories(), OBSERVATION_SECONDS, "the deletion"
                )
            except TimeoutError:
                remaining_count = len(dropped_directories & list_store_directories())
                check(
                    False,
                    f"{OBSERVATION_SECONDS} s after the drop, {remaining_count} of {len(dropped_directories)} store "
                    f"directories remain; purge status: {send('GET', f'/v1/cluster/purges/{sequence}')}",
                )
        finally:
            is_stopped.set()
            saver.join()


run_case(case)
