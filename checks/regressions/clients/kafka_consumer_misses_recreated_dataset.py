"""After its dataset is dropped and re-created, a running consumer fills it from only some partitions, without a warning.

Steps: a topic has two partitions. `consume` commits 10 messages of partition 0. The dataset is dropped and created again, which
drops its offsets. Partition 1 then gets its first 5 messages.
Got: the consumer keeps running and prints nothing. After 30 s the new dataset has the 5 messages of partition 1, and none of
partition 0. They arrive only when a partition with an old offset gets a message, or the consumer restarts. A drop and a
`restore` behave alike for the messages after the backup.
Expected: all 15 messages, as after a restart, or the consumer exits with an error.
Cause: `Worker::copy_partitions` (crates/userseq/src/kafka/worker.rs) addresses the dataset by name, keeps its positions in
memory, and notices other stored offsets only through a 409 for a partition that it advances.
Control: the consumer is restarted after the dataset is re-created.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import contextlib

from kafka_broker import KafkaBroker, build_consume_command, count_events

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

TIMEOUT_SECONDS = 30


def create_events(prefix, event_count):
    return [
        {"user_id": f"{prefix}{index}", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "event_id": index}
        for index in range(event_count)
    ]


def case():
    with Cluster() as cluster, KafkaBroker({"events": 2}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages("events", 0, create_events("first", 10))
        consumer = cluster.spawn_process(build_consume_command(cluster, broker.address))
        wait_until(lambda: count_events(cluster) == 10, 30, "the first 10 events")
        assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        if IS_CONTROL:
            consumer.terminate()
            consumer.wait()
            consumer = cluster.spawn_process(build_consume_command(cluster, broker.address))
        broker.append_messages("events", 1, create_events("second", 5))
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: consumer.poll() or count_events(cluster) == 15, TIMEOUT_SECONDS, "15 events")
        event_count = count_events(cluster)
        check(
            event_count == 15 or (consumer.poll() and not IS_CONTROL),
            f"after {TIMEOUT_SECONDS} s the consumer's exit status is {consumer.poll()}, and the dataset has {event_count} of 15 events",
        )


run_case(case)
