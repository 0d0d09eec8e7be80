"""`consume` does not verify the checksum of a record batch that was damaged on the broker's disk.

Steps: one batch has a changed digit in a user id. In a second run, a gzip batch has lost the end of its stream.
Got: exit 0 with the wrong user id; then no output and no end.
Expected: an error that names the checksum, both times.
Cause: librdkafka's `check.crcs` is off by default, and it fetches a batch with incomplete records again without end.
Control: `--kafka-config` has `check.crcs=true`.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

import gzip
import json
import struct
import subprocess
import tempfile

from kafka_broker import KafkaBroker, build_consume_command, encode_batch

from harness import IS_CONTROL, Cluster, check, run_case

GZIP_CODEC = 1
CHECKSUM_START, CHECKSUM_END, RECORDS_START = 17, 21, 61


def compute_crc32c(content: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def encode_damaged_batch(codec: int) -> bytes:
    events = [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"} for user_id in range(100, 130)]
    batch = encode_batch(0, [(None, json.dumps(event).encode()) for event in events], codec)
    header, records = batch[CHECKSUM_END:RECORDS_START], batch[RECORDS_START:]
    records = gzip.compress(records) if codec else records
    damaged_records = records[:-40] if codec else records.replace(b"129", b"929")
    content = batch[12:CHECKSUM_START] + struct.pack(">I", compute_crc32c(header + records)) + header + damaged_records
    return struct.pack(">qi", 0, len(content)) + content


def case() -> None:
    for codec in (0, GZIP_CODEC):
        with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker, tempfile.NamedTemporaryFile("w") as config:
            print("check.crcs=true" if IS_CONTROL else "", file=config, flush=True)
            assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
            broker.topics["events"][0].append_batch(encode_damaged_batch(codec))
            command = build_consume_command(cluster, broker.address, "--until-end", "--kafka-config", config.name)
            try:
                error_output = subprocess.run(command, capture_output=True, text=True, timeout=60).stderr
            except subprocess.TimeoutExpired:
                error_output = "nothing within 60 s"
            check("CRC" in error_output, f"for a damaged batch of codec {codec}, consume printed {error_output!r}")


run_case(case)
