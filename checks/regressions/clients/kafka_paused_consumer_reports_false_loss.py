"""A consumer that was paused reports messages as lost that its standby has committed, and exits.

Steps: a consumer commits one message and is paused. A second consumer commits ten more. Retention deletes all eleven. The first
consumer continues, and a twelfth message arrives.
Got: exit 1, 'has deleted offsets 1 to 10 of partition 0 before they were read; to accept the loss, set auto.offset.reset=earliest'.
The dataset has all eleven events, and the advice would hide a later, real loss.
Expected: "one that was paused or started twice commits nothing again: it warns and resumes at the stored offsets" (docs/sources.md).
Cause: `choose_first_offset` (crates/userseq/src/kafka/reader.rs) compares the oldest offset with the reader's own position, and
`Worker::run` (worker.rs) returns that error without reading the stored offsets again.
Control: retention deletes nothing.
Needs: kafka_broker.py, and a build with `--features kafka`.
"""

import signal
import time

from kafka_broker import KafkaBroker, build_consume_command, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case, wait_until


def append_events(broker, indexes):
    events = [{"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"} for index in indexes]
    broker.append_messages("events", 0, events)


def case():
    with KafkaBroker({"events": 1}) as broker, Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        append_events(broker, [0])
        consumer = cluster.spawn_process(build_consume_command(cluster, broker.address))
        wait_until(lambda: count_events(cluster) == 1, 30, "the first event")
        consumer.send_signal(signal.SIGSTOP)
        # The fetch that is in flight returns without messages.
        time.sleep(1.5)
        append_events(broker, range(1, 11))
        assert consume_until_end(cluster, broker.address).returncode == 0 and count_events(cluster) == 11
        if not IS_CONTROL:
            broker.delete_messages("events", 0)
        consumer.send_signal(signal.SIGCONT)
        append_events(broker, [11])
        wait_until(lambda: consumer.poll() is not None or count_events(cluster) == 12, 30, "the last event")
        last_line = (cluster.directory / "processes.log").read_text().splitlines()[-1]
        check(consumer.poll() is None, f"the consumer exited with {consumer.returncode}: {last_line}")


run_case(case)
