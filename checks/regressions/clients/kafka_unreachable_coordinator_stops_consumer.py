"""The consumer reconnects without end while the coordinator of a group that it never joins is unreachable.

Steps: the leader of all partitions is healthy. The brokers name another broker as the coordinator of the group `userseq`, and the
consumer cannot connect to that one. `consume --until-end` reads 1,000 messages.
Got: it prints "GroupCoordinator: ... Connection refused; reconnecting" and starts a new client, ten times a second, and never ends.
It commits only if a fetch wins the race with that error; against librdkafka's mock cluster it committed nothing for 12 s.
Expected: it reads the topic. docs/sources.md: "The consumer joins no consumer group and stores nothing in Kafka".
Cause: crates/userseq/src/kafka/reader.rs:148 discards the client at any transport error, also one of a broker that leads none of its
partitions, and every new client connects to the coordinator at once (connection.rs:27 sets `group.id`).
Control: the coordinator is the healthy broker.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import socket
import struct
import subprocess

from kafka_broker import KafkaBroker, build_consume_command, count_events, encode_string

from harness import IS_CONTROL, Cluster, check, find_free_ports, run_case

MESSAGE_COUNT, TIMEOUT_SECONDS = 1000, 40


def case():
    with Cluster() as cluster, KafkaBroker({"events": 1}) as broker, socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", port := find_free_ports(1)))
        if not IS_CONTROL:
            broker.handle_find_coordinator = lambda _: (
                struct.pack(">hi", 0, 2) + encode_string("127.0.0.1") + struct.pack(">i", port)
            )
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages(
            "events",
            0,
            [
                {"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "view"}
                for index in range(MESSAGE_COUNT)
            ],
        )
        process = cluster.spawn_process(build_consume_command(cluster, broker.address, "--until-end"))
        try:
            process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            pass
        warnings = [
            line
            for line in (cluster.directory / "processes.log").read_text().splitlines()
            if line.startswith("warning")
        ]
        event_count = count_events(cluster)
        check(
            process.poll() == 0 and event_count == MESSAGE_COUNT,
            f"exit {process.poll()} with {event_count} of {MESSAGE_COUNT} events, after {len(warnings)} warnings such as {warnings[:1]}",
        )


run_case(case)
