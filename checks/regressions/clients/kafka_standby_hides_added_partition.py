"""With a standby consumer, neither process finds an added partition, so its messages are not committed.

Steps: two `consume` processes read a topic of eight partitions, which docs/sources.md describes as a standby. Each partition
gets two messages a second. A ninth partition is added, with one message.
Got: after 45 s no process has read it (nor after 325 s, with DISCOVERY_TIMEOUT=325). Both only warn "another consumer has committed".
Expected: "Added partitions are found within 10 seconds" (docs/sources.md).
Cause: crates/userseq/src/kafka/mod.rs:94 creates `wait_for_other_partitions` again after every conflict, and that function sleeps
10 s before its first request (line 148). Both processes lose a conflict every two or three seconds. The timer that gives back
a contested partition (line 93) is reset in the same way.
Control: one process.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import os
import time

from kafka_broker import KafkaBroker, build_consume_command

from harness import IS_CONTROL, Cluster, check, run_case

PARTITION_COUNT, ROUND_SECONDS, WARM_UP_SECONDS = 8, 0.5, 8
DISCOVERY_TIMEOUT = int(os.environ.get("DISCOVERY_TIMEOUT", "45"))


def create_event(user_id):
    return {"user_id": user_id, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}


def case():
    with Cluster() as cluster, KafkaBroker({"events": PARTITION_COUNT}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        command = build_consume_command(cluster, broker.address, "--threads", 8)
        processes = [cluster.spawn_process(command) for _ in range(1 if IS_CONTROL else 2)]

        def produce_until(predicate, timeout):
            deadline = time.monotonic() + timeout
            while time.monotonic() < deadline and not predicate():
                for partition in range(PARTITION_COUNT):
                    broker.append_messages("events", partition, [create_event(time.monotonic_ns())])
                time.sleep(ROUND_SECONDS)
            return predicate()

        def get_offsets():
            return cluster.request("GET", "/v1/datasets/ads/offsets/events")[1]["offsets"]

        produce_until(lambda: False, WARM_UP_SECONDS)
        assert len(get_offsets()) == PARTITION_COUNT
        broker.add_partition("events")
        broker.append_messages("events", PARTITION_COUNT, [create_event("added")])
        is_found = produce_until(lambda: str(PARTITION_COUNT) in get_offsets(), DISCOVERY_TIMEOUT)
        assert all(process.poll() is None for process in processes)
        check(
            is_found,
            f"partition {PARTITION_COUNT} is unread {DISCOVERY_TIMEOUT} s after it was added; the offsets are {get_offsets()}",
        )


run_case(case)
