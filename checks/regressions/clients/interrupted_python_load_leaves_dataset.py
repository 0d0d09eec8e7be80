"""Ctrl-C during Python's `load` leaves the load open, and the dataset that it created with the frame's types.

Steps: `load` creates a dataset from 3 million rows whose `revenue` is text by mistake. SIGINT arrives while the slices are sent, as
from a notebook's stop button. The frame is then loaded with `revenue` as numbers.
Got: the dataset still exists, with an open load. The second load succeeds but stores the numbers as text, so `sum` gets 400, and only
an admin can drop the dataset.
Expected: "A missing dataset is created with the frame's column types, and a failed load removes it again" (`Client.load`), as
after Ctrl-C in `userseq load`.
Cause: `_run_load` (python/src/userseq/client.py) aborts the load only for a `RequestError`, not for `KeyboardInterrupt` or
`MemoryError`. `_retain_replaced_events` does handle `BaseException`.
Control: the first load fails because of a row without a user instead.
"""

import os
import signal
import threading

import pyarrow as pa
from userseq import Client, RequestError

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

ROW_COUNT = 3_000_000


def create_frame(user_ids, revenue):
    constants = {"timestamp": 1_790_000_000, "event_type": "purchase", "revenue": revenue}
    return pa.table(
        {"user_id": user_ids} | {name: pa.repeat(value, len(user_ids)) for name, value in constants.items()}
    )


def list_open_loads(cluster):
    status, reply = cluster.request("GET", "/v1/datasets/ads/loads")
    return [load for load in reply["loads"] if load["state"] == "open"] if status == 200 else []


def interrupt_load(cluster):
    wait_until(lambda: list_open_loads(cluster), 60, "an open load")
    os.kill(os.getpid(), signal.SIGINT)


def case():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    frame = create_frame([None if IS_CONTROL else 0, *range(1, ROW_COUNT)], "19.99")
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        if not IS_CONTROL:
            threading.Thread(target=interrupt_load, args=(cluster,), daemon=True).start()
        try:
            client.load("ads", frame)
            raise AssertionError("the load finished before the signal")
        except (RequestError, KeyboardInterrupt) as error:
            assert isinstance(error, RequestError) == IS_CONTROL, error
        open_loads = list_open_loads(cluster)
        client.load("ads", create_frame([1], 19.99))
        status, reply = cluster.query("ads", {"type": "count", "sum": "revenue"})
        check(status == 200 and not open_loads, f"open loads: {open_loads}; the sum of revenue got {status} {reply}")


run_case(case)
