"""A module-level producer in a `forkserver` child accepts events that are never sent, and the child exits with 0.

Steps: a program creates its producer at module level, and starts a `multiprocessing` child with the start method
`forkserver` (the default on Linux from Python 3.14). The child imports the module, so it has a producer of its own. It
sends 100 events and returns. With --control, the start method is `spawn`.

Got: exit code 0, no message, and none of the events stored.
Expected: 100 events. docs/python.md: "A producer that is still open when the interpreter or a `multiprocessing` child
exits is flushed then".

Cause: `Producer.__init__` (python/src/userseq/producer.py) registers `multiprocessing.util.Finalize`. The child imports
the main module before `BaseProcess._bootstrap`, whose `_after_fork` clears the registry of finalizers. The process id is
the child's, so `_check_process` passes.
Needs: the Python package `userseq`.
"""

import subprocess
import sys

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 100
PROGRAM = """
import multiprocessing
import userseq

producer = userseq.Client({urls!r}).create_producer("ads", linger_seconds=5)

def send_events():
    for index in range({event_count}):
        producer.send(dict(user_id=index, timestamp="2026-11-01T10:00:00Z", event_type="click"))

if __name__ == "__main__":
    child = multiprocessing.get_context({start_method!r}).Process(target=send_events)
    child.start()
    child.join()
    raise SystemExit(child.exitcode)
"""


def case():
    with Cluster(node_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        start_method = "spawn" if IS_CONTROL else "forkserver"
        program = PROGRAM.format(urls=cluster.urls, event_count=EVENT_COUNT, start_method=start_method)
        process = subprocess.run(
            [sys.executable, cluster.write_file("program.py", program)], capture_output=True, text=True, timeout=60
        )
        if "RuntimeError: the producer" in process.stderr:
            return
        assert process.returncode == 0, process.stderr
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
        check(
            event_count == EVENT_COUNT, f"{event_count} of {EVENT_COUNT} events are stored; stderr: {process.stderr!r}"
        )


run_case(case)
