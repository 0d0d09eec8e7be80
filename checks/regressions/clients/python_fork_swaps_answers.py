"""A client that was used before a `fork` gives each process the answers to the queries of the others, without an error.

Steps: a module-level `Client` sends one request. A `multiprocessing.Pool` with the start method `fork` (the default on Linux before
Python 3.14) then counts eight event types with it. Event type `tN` has N events.
Got: counts of other event types, such as 2, 3, 4, 8 for t1 to t4. Some runs also get 400 for a valid query. The acknowledgements of
writes travel the same way.
Expected: each process gets its own answer, or an error that says that the client cannot be used after a fork. docs/python.md names no
such limit.
Cause: python/src/userseq/_transport.py:32 keeps one connection pool and never compares the process id, so the children share a socket.
Control: the client sends nothing before the fork.
Needs: the Python package `userseq`.
"""

import multiprocessing

import userseq

from harness import IS_CONTROL, Cluster, check, run_case

TYPE_NUMBERS, ROUND_COUNT = list(range(1, 9)), 5
client = None


def count_events(type_number):
    """Return None for an error, which is no wrong answer."""
    try:
        return client.query("ads", {"type": "count", "events": {"event": f"t{type_number}"}, "timeout": "2s"}).rows[0][
            "events"
        ]
    except Exception:
        return None


def case():
    global client
    with Cluster() as cluster:
        rows = "".join(
            f"user{index},2026-11-01T10:00:00Z,t{number}\n" for number in TYPE_NUMBERS for index in range(number)
        )
        assert (
            cluster.run_command(
                "load", "ads", cluster.write_file("events.csv", f"user_id,timestamp,event_type\n{rows}")
            ).returncode
            == 0
        )
        for _ in range(ROUND_COUNT):
            client = userseq.Client(cluster.urls, request_timeout=2, retry_timeout=1)
            if not IS_CONTROL:
                assert count_events(1) == 1
            with multiprocessing.get_context("fork").Pool(4) as pool:
                event_counts = pool.map(count_events, TYPE_NUMBERS, chunksize=1)
                pool.close()
                pool.join()
            check(
                all(count in (number, None) for count, number in zip(event_counts, TYPE_NUMBERS)),
                f"the counts of t1 to t8 are {event_counts}, expected {TYPE_NUMBERS}",
            )


run_case(case)
