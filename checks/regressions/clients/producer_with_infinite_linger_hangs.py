"""A producer with `linger_seconds=math.inf` accepts events, and then blocks in `flush` and at exit forever.

Steps: a child process creates such a producer to commit only full batches and on `flush`. It sends one event, and flushes 0.2 s later.
Got: the background thread dies with "OverflowError: timestamp out of range for platform time_t". The event is never sent.
Expected: `flush` returns, or `create_producer` raises `ValueError`.
Cause: `_take_batch` (python/src/userseq/producer.py) passes the time to `Condition.wait` without the limit `threading.TIMEOUT_MAX`, outside
the `try` of `_commit_batches`.
Control: `linger_seconds` is an hour.
Needs: the Python client.
"""

import subprocess
import sys

from harness import IS_CONTROL, BugFound, Cluster, run_case

PROGRAM = """
import sys, time, userseq
try:
    producer = userseq.Client(sys.argv[1]).create_producer("shop", linger_seconds=float(sys.argv[2]))
except ValueError:
    sys.exit(0)
producer.send({"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"})
time.sleep(0.2)
assert producer.flush()
"""


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/shop", {"properties": {}})[0] == 200
        argv = [sys.executable, "-c", PROGRAM, cluster.urls[0], "3600" if IS_CONTROL else "inf"]
        try:
            subprocess.run(argv, check=True, capture_output=True, timeout=10)
        except subprocess.TimeoutExpired as error:
            raise BugFound(f"flush did not return within 10 s: {(error.stderr or b'')[-80:]!r}") from error


run_case(case)
