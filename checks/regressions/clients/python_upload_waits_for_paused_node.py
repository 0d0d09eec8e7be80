"""A large Python upload waits the whole request timeout for a paused node.

Steps: three nodes. A client has made a request to its first node, which is then paused. It ingests a frame of about 15 MB.
Got: the call takes 30 s.
Expected: under 15 s. If "a silent node fails a health check of 2 s that another passes", the client tries the next node "without
waiting for the timeout" (docs/python.md).
Cause: `_ProbingConnection` (python/src/userseq/_transport.py) probes only in `getresponse`. A body that exceeds the socket
buffers blocks before that, in `send`.
Control: the frame has 100 rows.
Needs: the Python client and pyarrow.
"""

import os
import signal
import time

import pyarrow as pa
import userseq

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT = 100 if IS_CONTROL else 300_000


def case():
    table = pa.table(
        {
            "user_id": [os.urandom(16).hex() for _ in range(ROW_COUNT)],
            "timestamp": ["2026-11-01"] * ROW_COUNT,
            "event_type": ["click"] * ROW_COUNT,
        }
    )
    with Cluster(3, thread_count=1) as cluster:
        client = userseq.Client(cluster.urls)
        client.put_dataset("ads", {})
        cluster.signal_node(client._transport._preferred_index, signal.SIGSTOP)
        time.sleep(8)
        start_time = time.monotonic()
        client.ingest("ads", table)
        elapsed_seconds = time.monotonic() - start_time
        check(elapsed_seconds < 15, f"the batch took {elapsed_seconds:.0f} s, expected under 15")


run_case(case)
