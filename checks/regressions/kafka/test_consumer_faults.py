"""Faults of consumers, brokers and nodes."""

import contextlib
import gzip
import json
import re
import signal
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import google_crc32c
import pytest

from support.harness import Cluster, find_free_ports, send_request, wait_until
from support.history_cluster import NamespaceCluster
from support.kafka_broker import (
    KafkaBroker,
    build_consume_command,
    consume_until_end,
    count_events,
    encode_batch,
    encode_string,
)

REQUEST_COUNT = 40


def get_memory_kb(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@pytest.mark.extended
def test_consumer_has_constant_memory():
    """A consumer has constant memory.

    Steps: a consumer with `--metrics-listen` reads an empty topic of 1,000 partitions. Its anonymous memory is measured
    over 60 idle seconds, and then over 40 requests for /metrics.
    """
    idle_seconds = 60
    warm_up_request_count = 5
    max_idle_growth_kb = 1000
    max_request_growth_kb = 6000
    with Cluster() as cluster, KafkaBroker({"events": 1000}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        address = f"127.0.0.1:{find_free_ports(1)}"
        pid = cluster.spawn_process(
            build_consume_command(cluster, broker.address, "--threads", 1, "--metrics-listen", address)
        ).pid

        def request_metrics(request_count):
            for _ in range(request_count):
                assert send_request("GET", f"http://{address}/metrics")[0] == 200

        time.sleep(15)
        start_kb = get_memory_kb(pid)
        time.sleep(idle_seconds)
        idle_growth_kb = get_memory_kb(pid) - start_kb
        request_metrics(warm_up_request_count)
        start_kb = get_memory_kb(pid)
        request_metrics(REQUEST_COUNT)
        request_growth_kb = get_memory_kb(pid) - start_kb
        assert idle_growth_kb < max_idle_growth_kb and request_growth_kb < max_request_growth_kb, (
            f"the memory grew by {idle_growth_kb} kB in {idle_seconds} idle seconds, and by {request_growth_kb} kB in {REQUEST_COUNT} requests"
        )


def create_events(prefix, event_count):
    return [
        {"user_id": f"{prefix}{index}", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "event_id": index}
        for index in range(event_count)
    ]


def test_consumer_refills_recreated_dataset_or_fails():
    """A consumer refills a recreated dataset or fails.

    Steps: a topic has two partitions. `consume` commits 10 messages of partition 0. The dataset is dropped and created
    again, which drops its offsets. Partition 1 then gets its first 5 messages.
    """
    timeout_seconds = 30
    with Cluster() as cluster, KafkaBroker({"events": 2}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages("events", 0, create_events("first", 10))
        consumer = cluster.spawn_process(build_consume_command(cluster, broker.address))
        wait_until(lambda: count_events(cluster) == 10, 30, "the first 10 events")
        assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages("events", 1, create_events("second", 5))
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: consumer.poll() or count_events(cluster) == 15, timeout_seconds, "15 events")
        event_count = count_events(cluster)
        assert event_count == 15 or consumer.poll(), (
            f"after {timeout_seconds} s the consumer's exit status is {consumer.poll()}, and the dataset has {event_count} of 15 events"
        )


DATASET_PATH = "/v1/datasets/ads"


def append_events(broker, indexes, **properties):
    fields = {"timestamp": "2026-11-01T10:00:00Z", "event_type": "buy", **properties}
    broker.append_messages("events", 0, [{"user_id": index, "event_id": index, **fields} for index in indexes])


def wait_for_offset(node, offset):
    def is_stored():
        status, reply, _ = node.send_request("GET", f"{DATASET_PATH}/offsets/events")
        return status == 200 and reply["offsets"].get("0") == offset

    wait_until(is_stored, 90, f"offset {offset}")


@pytest.mark.usefixtures("private_namespaces")
def test_isolated_node_causes_no_dead_letters():
    """An isolated node causes no dead letters.

    Steps: three nodes in private namespaces. A consumer with all three URLs and a dead-letter topic commits one
    message. The follower that it uses is cut off from its peers; clients still reach it. The property `coupon` is
    declared through another node. After that is acknowledged, ten messages with a `coupon` are produced.
    """
    with (
        tempfile.TemporaryDirectory() as directory,
        KafkaBroker({"events": 1, "dead": 1}) as broker,
        NamespaceCluster(directory, 3, thread_count=1) as cluster,
    ):
        leader = cluster.find_nodes("leader")[0]
        cut_node = next(node for node in cluster.nodes if node is not leader)
        other_nodes = [node for node in cluster.nodes if node is not cut_node]
        assert leader.send_request("PUT", DATASET_PATH, {"properties": {}})[0] == 200
        urls = ",".join(node.address for node in [cut_node, *other_nodes])
        options = ["--url", urls, "--brokers", broker.address, "--topic", "events", "--dead-letter-topic", "dead"]
        consumer = subprocess.Popen([cluster.binary_path, "consume", "ads", *options])
        try:
            append_events(broker, [0])
            wait_for_offset(leader, 1)
            rules = cluster.build_cut_rules([cut_node], other_nodes) + cluster.build_cut_rules(other_nodes, [cut_node])
            cluster.set_rules(rules)
            assert leader.send_request("PUT", DATASET_PATH, {"properties": {"coupon": "string"}})[0] == 200
            append_events(broker, range(1, 11), coupon="SUMMER")
            wait_for_offset(leader, 11)
        finally:
            consumer.kill()
            consumer.wait()
        cluster.set_rules([])
        query = {"type": "count", "min_snapshot": leader.send_request("GET", f"{DATASET_PATH}/tables")[1]["snapshot"]}
        event_count = leader.send_request("POST", f"{DATASET_PATH}/query", query, timeout=70)[1]["rows"][0]["events"]
        errors = [headers["userseq-error"] for _, _, headers in broker.list_messages("dead")]
        assert event_count == 11 and not errors, (
            f"offset 11 is stored with {event_count} events, expected 11; {len(errors)} dead letters: {errors[:1]}"
        )


CHECKSUM_START = 17
CHECKSUM_END = 21
RECORDS_START = 61


def encode_damaged_batch(codec: int) -> bytes:
    events = [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"} for user_id in range(100, 130)]
    batch = encode_batch(0, [(None, json.dumps(event).encode()) for event in events], codec)
    header, records = batch[CHECKSUM_END:RECORDS_START], batch[RECORDS_START:]
    records = gzip.compress(records) if codec else records
    damaged_records = records[:-40] if codec else records.replace(b"129", b"929")
    content = (
        batch[12:CHECKSUM_START] + struct.pack(">I", google_crc32c.value(header + records)) + header + damaged_records
    )
    return struct.pack(">qi", 0, len(content)) + content


def test_damaged_record_batch_is_detected():
    """A damaged record batch is detected.

    Steps: one batch has a changed digit in a user id. In a second run, a gzip batch has lost the end of its stream.
    """
    gzip_codec = 1
    for codec in (0, gzip_codec):
        with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker, tempfile.NamedTemporaryFile("w") as config:
            print(file=config, flush=True)
            assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
            broker.topics["events"][0].append_batch(encode_damaged_batch(codec))
            command = build_consume_command(cluster, broker.address, "--until-end", "--kafka-config", config.name)
            try:
                error_output = subprocess.run(command, capture_output=True, text=True, timeout=60).stderr
            except subprocess.TimeoutExpired:
                error_output = "nothing within 60 s"
            if "CRC" not in error_output:
                pytest.fail(f"for a damaged batch of codec {codec}, consume printed {error_output!r}")


def test_paused_consumer_resumes_at_stored_offsets():
    """A paused consumer resumes at the stored offsets.

    Steps: a consumer commits one message and is paused. A second consumer commits ten more. Retention deletes all
    eleven. The first consumer continues, and a twelfth message arrives.
    """

    def append_events(broker, indexes):
        events = [{"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"} for index in indexes]
        broker.append_messages("events", 0, events)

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
        broker.delete_messages("events", 0)
        consumer.send_signal(signal.SIGCONT)
        append_events(broker, [11])
        wait_until(lambda: consumer.poll() is not None or count_events(cluster) == 12, 30, "the last event")
        last_line = (cluster.directory / "processes.log").read_text().splitlines()[-1]
        assert consumer.poll() is None, f"the consumer exited with {consumer.returncode}: {last_line}"


def test_consumer_needs_no_group_coordinator():
    """A consumer needs no group coordinator.

    Steps: the leader of all partitions is healthy. The brokers name another broker as the coordinator of the group
    `userseq`, and the consumer cannot connect to that one. `consume --until-end` reads 1,000 messages.
    """
    message_count = 1000
    timeout_seconds = 40
    with Cluster() as cluster, KafkaBroker({"events": 1}) as broker, socket.socket() as refusing_socket:
        refusing_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        refusing_socket.bind(("127.0.0.1", port := find_free_ports(1)))
        broker.handle_find_coordinator = lambda _: (
            struct.pack(">hi", 0, 2) + encode_string("127.0.0.1") + struct.pack(">i", port)
        )
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages(
            "events",
            0,
            [
                {"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "view"}
                for index in range(message_count)
            ],
        )
        process = cluster.spawn_process(build_consume_command(cluster, broker.address, "--until-end"))
        try:
            process.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            pass
        warnings = [
            line
            for line in (cluster.directory / "processes.log").read_text().splitlines()
            if line.startswith("warning")
        ]
        event_count = count_events(cluster)
        assert process.poll() == 0 and event_count == message_count, (
            f"exit {process.poll()} with {event_count} of {message_count} events, after {len(warnings)} warnings such as {warnings[:1]}"
        )


class ThrottledBroker(KafkaBroker):
    def handle_fetch(self, request):
        self.condition.wait(0.1)
        return super().handle_fetch(request)


def test_until_end_fails_on_sigterm():
    """`--until-end` fails on SIGTERM.

    Steps: a broker serves 5,000 messages in about five seconds. `consume --until-end` gets SIGTERM after its first
    commit, as from a scheduler that evicts the job.
    """
    batch_count = 50
    batch_size = 100
    with Cluster() as cluster, ThrottledBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        for batch_index in range(batch_count):
            broker.append_messages(
                "events",
                0,
                [
                    {
                        "user_id": f"user{batch_index}",
                        "timestamp": "2026-11-01T10:00:00Z",
                        "event_type": "click",
                        "event_id": index,
                    }
                    for index in range(batch_size)
                ],
            )
        config_path = cluster.write_file("kafka.properties", "max.partition.fetch.bytes=10000\n")
        command = build_consume_command(cluster, broker.address, "--until-end", "--kafka-config", config_path)
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True
        )
        cluster.processes.append(process)
        wait_until(
            lambda: cluster.request("GET", "/v1/datasets/ads/offsets/events")[1]["offsets"], 30, "the first commit"
        )
        process.terminate()
        _, stderr = process.communicate(timeout=60)
        if process.returncode != 0:
            return
        event_count = count_events(cluster)
        assert event_count == batch_count * batch_size, (
            f"consume --until-end exited with 0 and stderr {stderr!r}; the dataset has {event_count} of {batch_count * batch_size} events"
        )


def test_batch_of_wide_messages_stays_within_body_limit():
    """A batch of wide messages stays within the body limit.

    Steps: a dataset has 300 decimal properties, of which each event sets one. Eight partitions have a backlog of 10,000
    messages of about 100 bytes each. `consume --until-end --threads 1 --dead-letter-topic invalid` runs up to five
    times.
    """
    property_count = 300
    partition_count = 8
    partition_message_count = 10_000
    producer_batch_size = 1000
    used_property_count = property_count
    with Cluster() as cluster, KafkaBroker({"events": partition_count, "invalid": 1}) as broker:
        properties = {f"metric{index}": "decimal" for index in range(property_count)}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        message_count = partition_count * partition_message_count
        events = [
            {
                "user_id": index,
                "timestamp": "2026-11-01T10:00:00Z",
                "event_type": "view",
                "event_id": index,
                f"metric{index % used_property_count}": 1.5,
            }
            for index in range(message_count)
        ]
        for batch_index, start in enumerate(range(0, message_count, producer_batch_size)):
            broker.append_messages("events", batch_index % partition_count, events[start : start + producer_batch_size])
        errors = []
        for _ in range(5):
            outcome = consume_until_end(cluster, broker.address, "--threads", 1, "--dead-letter-topic", "invalid")
            print(f"exit {outcome.returncode}, {count_events(cluster)} events, stderr {outcome.stderr!r}")
            if outcome.returncode == 0:
                break
            errors.append(outcome.stderr)
        event_count = count_events(cluster)
        assert not errors and event_count == message_count, (
            f"{len(errors)} runs failed, and the dataset has {event_count} of {message_count} events"
        )


@pytest.mark.extended
def test_worker_does_not_return_to_unresponsive_node():
    """A worker does not return to an unresponsive node.

    Steps: the first of three nodes is paused (a machine that is switched off behaves alike), and the cluster has
    declared it down. `consume --until-end --threads 1` reads a backlog of 100,000 messages of 1 KB.
    """
    message_count = 100_000
    producer_batch_size = 500
    max_seconds = 16
    with Cluster() as cluster, KafkaBroker({"events": 4}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"page": "string"}})[0] == 200
        for batch_index, start in enumerate(range(0, message_count, producer_batch_size)):
            broker.append_messages(
                "events",
                batch_index % 4,
                [
                    {"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "view", "page": "x" * 900}
                    for index in range(start, start + producer_batch_size)
                ],
            )
        cluster.signal_node(0, signal.SIGSTOP)

        def is_declared_down():
            status, body = cluster.request("GET", "/v1/cluster", index=1, timeout=5)
            return status == 200 and any(node["state"] == "down" for node in body["nodes"])

        wait_until(is_declared_down, 60, "node 0 to be declared down")
        start_time = time.monotonic()
        outcome = consume_until_end(cluster, broker.address, "--threads", 1)
        elapsed_seconds = time.monotonic() - start_time
        assert outcome.returncode == 0, outcome.stderr
        print(f"{elapsed_seconds:.1f} s: {outcome.stdout.strip()}")
        assert elapsed_seconds < max_seconds, (
            f"{message_count} messages took {elapsed_seconds:.1f} s, expected under {max_seconds} s"
        )
