"""A single Kafka broker on loopback for the reproduction scripts. Standard library only.

It serves ApiVersions, Metadata 4, ListOffsets 2, Fetch 4, Produce 3, FindCoordinator 0 and OffsetForLeaderEpoch 2, with
uncompressed record batches of format 2.

Unlike librdkafka's mock cluster, it can add partitions and delete the oldest offsets.
"""

import bisect
import json
import socket
import socketserver
import struct
import subprocess
import threading
import time
from dataclasses import dataclass, field

import google_crc32c

from support.harness import find_free_ports, get_binary_path

PRODUCE = 0
FETCH = 1
LIST_OFFSETS = 2
METADATA = 3
FIND_COORDINATOR = 10
API_VERSIONS = 18
OFFSET_FOR_LEADER_EPOCH = 23
VERSION_RANGES = {
    PRODUCE: (3, 3),
    FETCH: (4, 4),
    LIST_OFFSETS: (2, 2),
    METADATA: (4, 4),
    FIND_COORDINATOR: (0, 0),
    API_VERSIONS: (0, 3),
    OFFSET_FOR_LEADER_EPOCH: (2, 2),
}
OFFSET_OUT_OF_RANGE = 1
UNKNOWN_TOPIC_OR_PARTITION = 3
MESSAGE_TOO_LARGE = 10
BROKER_ID = 1
TRANSACTIONAL_FLAG = 0x10
CONTROL_FLAG = 0x20


def encode_varint(value):
    value, encoded = (value << 1) ^ (value >> 63), bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def encode_field(content):
    return encode_varint(-1) if content is None else encode_varint(len(content)) + content


def encode_string(text):
    return struct.pack(">h", len(text)) + text.encode()


def encode_array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def encode_compact(items):
    """Encode a string or an array of under 127 items for a flexible version of a response."""
    return bytes([len(items) + 1]) + (items.encode() if isinstance(items, str) else b"".join(items))


def add_checksum(batch):
    return batch[:17] + struct.pack(">I", google_crc32c.value(batch[21:])) + batch[21:]


def encode_batch(base_offset, records, attributes=0, producer_id=-1):
    """Encode (key, value) pairs."""
    bodies = [
        b"\0\0" + encode_varint(index) + encode_field(key) + encode_field(value) + b"\0"
        for index, (key, value) in enumerate(records)
    ]
    timestamp = int(time.time() * 1000)
    content = struct.pack(
        ">ibIhiqqqhii", 0, 2, 0, attributes, len(records) - 1, timestamp, timestamp, producer_id, 0, 0, len(records)
    ) + b"".join(encode_varint(len(body)) + body for body in bodies)
    return add_checksum(struct.pack(">qi", base_offset, len(content)) + content)


class Decoder:
    def __init__(self, content, position=0):
        self.content, self.position = content, position

    def read_struct(self, layout):
        values = struct.unpack_from(">" + layout, self.content, self.position)
        self.position += struct.calcsize(">" + layout)
        return values if len(values) > 1 else values[0]

    def read_bytes(self, byte_count):
        if byte_count < 0:
            return None
        self.position += byte_count
        return self.content[self.position - byte_count : self.position]

    def read_string(self):
        return (self.read_bytes(self.read_struct("h")) or b"").decode()

    def read_varint(self):
        value = shift = 0
        while (byte := self.read_struct("B")) & 0x80:
            value, shift = value | (byte & 0x7F) << shift, shift + 7
        value |= byte << shift
        return (value >> 1) ^ -(value & 1)

    def read_field(self):
        return self.read_bytes(self.read_varint())


@dataclass
class Partition:
    start_offset: int = 0
    end_offset: int = 0
    batch_end_offsets: list = field(default_factory=list)
    batches: list = field(default_factory=list)
    # (producer id, first offset, offset of the marker) of each aborted transaction.
    aborted_transactions: list = field(default_factory=list)
    # The first offset of each leader epoch.
    epoch_start_offsets: list = field(default_factory=lambda: [0])

    def elect_leader(self) -> None:
        """Begin a leader epoch. A partition loses messages only through an election."""
        self.epoch_start_offsets.append(self.end_offset)

    def find_epoch_end(self, epoch: int) -> tuple[int, int]:
        """Return `epoch` and the offset after it, or (-1, -1) for an epoch that has not begun."""
        end_offsets = [*self.epoch_start_offsets[1:], self.end_offset]
        return (epoch, max(end_offsets[epoch], self.start_offset)) if epoch < len(end_offsets) else (-1, -1)

    def append_batch(self, batch):
        epoch = struct.pack(">i", len(self.epoch_start_offsets) - 1)
        self.batches.append(struct.pack(">q", self.end_offset) + batch[8:12] + epoch + batch[16:])
        self.end_offset += struct.unpack_from(">i", batch, 23)[0] + 1
        self.batch_end_offsets.append(self.end_offset)


class KafkaBroker:
    """Context manager. `topics` maps each name to its number of partitions. Each has `topic_id`, if that is given."""

    def __init__(self, topics, max_batch_bytes=1048588, topic_id=None):
        self.topic_id = topic_id
        self.topics = {name: [Partition() for _ in range(count)] for name, count in topics.items()}
        self.max_batch_bytes, self.condition, self.connections = max_batch_bytes, threading.Condition(), set()

    def __enter__(self):
        broker = self

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                broker.connections.add(self.connection)
                try:
                    while len(header := self.rfile.read(4)) == 4:
                        response = broker.handle_request(self.rfile.read(struct.unpack(">i", header)[0]))
                        self.wfile.write(struct.pack(">i", len(response)) + response)
                except OSError:
                    pass
                broker.connections.discard(self.connection)

        self.port = find_free_ports(1)
        self.address = f"127.0.0.1:{self.port}"
        socketserver.ThreadingTCPServer.allow_reuse_address = True
        self.server = socketserver.ThreadingTCPServer(("127.0.0.1", self.port), Handler)
        self.server.daemon_threads = True
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.server.shutdown()
        self.server.server_close()

    def append_messages(self, topic, partition_index, values, is_committed=None):
        """Append one batch of dictionaries or bytes. With `is_committed`, it is a transaction and gets a marker."""
        records = [
            (None, json.dumps(value, separators=(",", ":")).encode() if isinstance(value, dict) else value)
            for value in values
        ]
        with self.condition:
            partition = self.topics[topic][partition_index]
            if is_committed is None:
                partition.append_batch(encode_batch(0, records))
            else:
                first_offset, producer_id = partition.end_offset, 1000 + partition.end_offset
                marker = [(struct.pack(">hh", 0, is_committed), struct.pack(">hi", 0, 0))]
                partition.append_batch(encode_batch(0, records, TRANSACTIONAL_FLAG, producer_id))
                partition.append_batch(encode_batch(0, marker, TRANSACTIONAL_FLAG | CONTROL_FLAG, producer_id))
                if not is_committed:
                    partition.aborted_transactions.append((producer_id, first_offset, partition.end_offset - 1))
            self.condition.notify_all()

    def add_partition(self, topic):
        with self.condition:
            self.topics[topic].append(Partition())

    def delete_messages(self, topic, partition_index):
        """Advance the log start offset to the end offset, as retention does."""
        with self.condition:
            partition = self.topics[topic][partition_index]
            partition.start_offset = partition.end_offset

    def close_connections(self):
        for connection in list(self.connections):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def list_messages(self, topic):
        """Return (key, value, headers) of each message."""
        messages = []
        for batch in [batch for partition in self.topics[topic] for batch in partition.batches]:
            decoder = Decoder(batch, 57)
            for _ in range(decoder.read_struct("i")):
                decoder.read_varint(), decoder.read_struct("b"), decoder.read_varint(), decoder.read_varint()
                key, value = decoder.read_field(), decoder.read_field()
                headers = [(decoder.read_field().decode(), decoder.read_field()) for _ in range(decoder.read_varint())]
                messages.append((key, value, dict(headers)))
        return messages

    def handle_request(self, content):
        request = Decoder(content)
        api_key, version, correlation_id = request.read_struct("hhi")
        request.read_string()
        handlers = {
            PRODUCE: self.handle_produce,
            FETCH: self.handle_fetch,
            LIST_OFFSETS: self.handle_list_offsets,
            METADATA: self.handle_metadata_with_ids if self.topic_id else self.handle_metadata,
            FIND_COORDINATOR: self.handle_find_coordinator,
            OFFSET_FOR_LEADER_EPOCH: self.handle_offset_for_leader_epoch,
            API_VERSIONS: lambda _: self.handle_api_versions(version),
        }
        with self.condition:
            return struct.pack(">i", correlation_id) + handlers[api_key](request)

    def handle_api_versions(self, version):
        version_ranges = VERSION_RANGES | ({METADATA: (10, 10)} if self.topic_id else {})
        entries = [struct.pack(">hhh", key, *versions) for key, versions in version_ranges.items()]
        if version == 3:
            return b"\0\0" + bytes([len(entries) + 1]) + b"".join(entry + b"\0" for entry in entries) + bytes(5)
        return b"\0\0" + encode_array(entries) + bytes(4 if version else 0)

    def encode_address(self):
        return struct.pack(">i", BROKER_ID) + encode_string("127.0.0.1") + struct.pack(">i", self.port)

    def handle_find_coordinator(self, _):
        return b"\0\0" + self.encode_address()

    def handle_metadata(self, request):
        topic_count = request.read_struct("i")
        names = list(self.topics) if topic_count < 0 else [request.read_string() for _ in range(topic_count)]
        replicas, topics = encode_array([struct.pack(">i", BROKER_ID)]), []
        for name in names:
            partitions = [
                struct.pack(">hii", 0, index, BROKER_ID) + replicas * 2
                for index in range(len(self.topics.get(name, [])))
            ]
            error_code = 0 if partitions else UNKNOWN_TOPIC_OR_PARTITION
            topics.append(struct.pack(">h", error_code) + encode_string(name) + b"\0" + encode_array(partitions))
        return (
            bytes(4)
            + encode_array([self.encode_address() + b"\xff\xff"])
            + encode_string("cluster")
            + struct.pack(">i", BROKER_ID)
            + encode_array(topics)
        )

    def handle_metadata_with_ids(self, request):
        """Answer version 10, in which the headers and every structure end with an empty list of tags."""
        names = []
        for _ in range(request.read_struct("xB") - 1):
            names.append(request.read_bytes(request.read_struct("16xB") - 1).decode())
            request.read_bytes(1)
        replicas, topics = encode_compact([struct.pack(">i", BROKER_ID)]), []
        for name in names:
            partitions = [
                struct.pack(">hiii", 0, index, BROKER_ID, -1) + replicas * 2 + encode_compact([]) + b"\0"
                for index in range(len(self.topics[name]))
            ]
            topic_id = self.topic_id.to_bytes(16, "big")
            topics.append(bytes(2) + encode_compact(name) + topic_id + b"\0" + encode_compact(partitions) + bytes(5))
        broker = struct.pack(">i", BROKER_ID) + encode_compact("127.0.0.1") + struct.pack(">i", self.port) + bytes(2)
        cluster = encode_compact([broker]) + encode_compact("cluster") + struct.pack(">i", BROKER_ID)
        return bytes(5) + cluster + encode_compact(topics) + bytes(5)

    def handle_list_offsets(self, request):
        request.read_struct("ib")
        topics = []
        for _ in range(request.read_struct("i")):
            name, entries = request.read_string(), []
            for _ in range(request.read_struct("i")):
                index, timestamp = request.read_struct("iq")
                partition = self.topics[name][index]
                offset = partition.start_offset if timestamp == -2 else partition.end_offset
                entries.append(struct.pack(">ihqq", index, 0, -1, offset))
            topics.append(encode_string(name) + encode_array(entries))
        return bytes(4) + encode_array(topics)

    def handle_offset_for_leader_epoch(self, request: Decoder) -> bytes:
        topics = []
        for _ in range(request.read_struct("i")):
            name, entries = request.read_string(), []
            for _ in range(request.read_struct("i")):
                index, _, epoch = request.read_struct("iii")
                entries.append(struct.pack(">hiiq", 0, index, *self.topics[name][index].find_epoch_end(epoch)))
            topics.append(encode_string(name) + encode_array(entries))
        return bytes(4) + encode_array(topics)

    def handle_fetch(self, request):
        _, max_wait_milliseconds, _, remaining_bytes, _ = request.read_struct("iiiib")
        requested = [
            (request.read_string(), [request.read_struct("iqi") for _ in range(request.read_struct("i"))])
            for _ in range(request.read_struct("i"))
        ]
        self.condition.wait_for(
            lambda: any(
                offset != self.topics[name][index].end_offset
                for name, entries in requested
                for index, offset, _ in entries
            ),
            max_wait_milliseconds / 1000,
        )
        topics = []
        for name, entries in requested:
            encoded_entries = []
            for index, offset, max_bytes in entries:
                partition, records = self.topics[name][index], bytearray()
                error_code = 0 if partition.start_offset <= offset <= partition.end_offset else OFFSET_OUT_OF_RANGE
                first_index = bisect.bisect_right(partition.batch_end_offsets, offset)
                for batch in [] if error_code else partition.batches[first_index:]:
                    if remaining_bytes <= 0 or (records and len(records) + len(batch) > max_bytes):
                        break
                    records += batch
                    remaining_bytes -= len(batch)
                aborted = [
                    struct.pack(">qq", producer_id, first_offset)
                    for producer_id, first_offset, last_offset in partition.aborted_transactions
                    if last_offset >= offset
                ]
                encoded_entries.append(
                    struct.pack(">ihqq", index, error_code, partition.end_offset, partition.end_offset)
                    + encode_array(aborted)
                    + struct.pack(">i", len(records))
                    + records
                )
            topics.append(encode_string(name) + encode_array(encoded_entries))
        return bytes(4) + encode_array(topics)

    def handle_produce(self, request):
        request.read_string(), request.read_struct("hi")
        topics = []
        for _ in range(request.read_struct("i")):
            name, entries = request.read_string(), []
            for _ in range(request.read_struct("i")):
                index = request.read_struct("i")
                partition, batch = self.topics[name][index], request.read_bytes(request.read_struct("i"))
                error_code = MESSAGE_TOO_LARGE if len(batch) > self.max_batch_bytes else 0
                entries.append(struct.pack(">ihqq", index, error_code, partition.end_offset, -1))
                if not error_code:
                    partition.append_batch(batch)
            topics.append(encode_string(name) + encode_array(entries))
        self.condition.notify_all()
        return encode_array(topics) + bytes(4)


def build_consume_command(cluster, broker_address, *options):
    """USERSEQ_BIN must be a build with `--features kafka`."""
    return [
        get_binary_path(),
        "consume",
        "ads",
        "--url",
        ",".join(cluster.urls),
        "--brokers",
        broker_address,
        "--topic",
        "events",
        *map(str, options),
    ]


def consume_until_end(cluster, broker_address, *options):
    return subprocess.run(
        build_consume_command(cluster, broker_address, "--until-end", *options),
        capture_output=True,
        text=True,
        timeout=120,
    )


def count_events(cluster):
    """Return the number of events of the dataset `ads`, including those of every acknowledged commit."""
    snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
    return sum(row["events"] for row in cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"])
