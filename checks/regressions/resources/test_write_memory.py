"""Writes and merges stay within `--memory-limit`."""

import io
import os
import random
import re
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.decimal_slice import stage_decimal_slice
from support.harness import Cluster, get_binary_path, wait_until
from support.memory_watchdog import MemoryWatchdog
from support.node_processes import list_exited_nodes, measure_peak_bytes, wait_for_exits

BATCH_ROW_COUNT = 50_000
MAX_RESIDENT_BYTES = 600_000_000
STEP_MILLISECONDS = 0
BATCH_COUNT = 200


def send_batch(cluster, batch_index):
    """Send one batch until it is acknowledged. Return False if a node has exited first."""
    event_ids = range(batch_index * BATCH_ROW_COUNT, (batch_index + 1) * BATCH_ROW_COUNT)
    rows = "".join(
        f"7,{1_780_000_000_000 + event_id * STEP_MILLISECONDS},click,{event_id},c{event_id % 50},{event_id % 100}\n"
        for event_id in event_ids
    )
    headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-{batch_index}"}
    for _ in range(120):
        status, response = cluster.request(
            "POST", "/v1/datasets/ads/events", "user_id,timestamp,event_type,event_id,campaign,cost\n" + rows, headers
        )
        if status == 200 or list_exited_nodes(cluster):
            return status == 200
        assert status in (429, 503), (status, response)
        time.sleep(0.5)
    raise TimeoutError(f"batch {batch_index} was refused for 60 s")


@pytest.mark.extended
def test_bot_at_one_timestamp_is_merged_within_memory_limit():
    """A bot at one timestamp is merged within the memory limit.

    Steps: one node with `--memory-limit 400MB`. A watchdog stands in for the kernel's OOM killer: it kills the node if
    its anonymous memory exceeds 1.5 times the limit. Send ten million events of one user with one timestamp and
    distinct ids, in live batches of 50,000. Then run `dataset compact`.
    """
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, MAX_RESIDENT_BYTES)
        properties = {"campaign": "string", "cost": "integer"}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        batch_count = 0
        while batch_count < BATCH_COUNT and send_batch(cluster, batch_count):
            batch_count += 1
        print(f"peak memory after the feed: {watchdog.peak_bytes} bytes")
        cluster.request("POST", "/v1/datasets/ads/compact", timeout=150)
        exited_nodes = wait_for_exits(cluster, 5)
        print(f"acknowledged events: {batch_count * BATCH_ROW_COUNT}; peak memory: {watchdog.peak_bytes} bytes")
        assert not exited_nodes, f"nodes that exceeded {MAX_RESIDENT_BYTES} bytes: {exited_nodes}"


@pytest.mark.slow
def test_bot_with_unique_urls_is_merged_within_memory_limit():
    """A bot with unique URLs is merged within the memory limit.

    Steps: three nodes with `--memory-limit 500MB`. A watchdog stands in for the kernel's OOM killer: it kills a node
    whose anonymous memory exceeds 1.5 times the limit. Send up to ten million events of one user in live batches of
    25,000, each event with a landing URL of 139 bytes that has its own click id.
    """
    user_count = 1
    BATCH_COUNT = 400
    batch_row_count = 25_000
    url_prefix = (
        "https://shop.example.com/landing/summer-sale?utm_source=network&utm_medium=display&utm_term=shoes&click_id="
    )
    max_resident_bytes = 750_000_000

    def send_batch(cluster, batch_index):
        """Send one batch until it is acknowledged. Return False if a node has exited first."""
        click_ids, first_id = os.urandom(16 * batch_row_count).hex(), batch_index * batch_row_count
        rows = "".join(
            f"{(first_id + row) % user_count},{1_780_000_000_000 + (first_id + row) * 250},click,{first_id + row},"
            f"{url_prefix}{click_ids[32 * row : 32 * row + 32]}\n"
            for row in range(batch_row_count)
        )
        headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-{batch_index}"}
        for _ in range(120):
            status, response = cluster.request(
                "POST", "/v1/datasets/ads/events", "user_id,timestamp,event_type,event_id,url\n" + rows, headers
            )
            if status == 200 or list_exited_nodes(cluster):
                return status == 200
            assert status in (429, 503), (status, response)
            time.sleep(0.5)
        raise TimeoutError(f"batch {batch_index} was refused for 60 s")

    with Cluster(3, node_options=["--memory-limit", "500MB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, max_resident_bytes)
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
        batch_count = 0
        while batch_count < BATCH_COUNT and send_batch(cluster, batch_count):
            batch_count += 1
        exited_nodes = wait_for_exits(cluster, 30)
        print(f"acknowledged events: {batch_count * batch_row_count}; peak memory: {watchdog.peak_bytes} bytes")
        assert not exited_nodes, f"nodes that exceeded {max_resident_bytes} bytes: {exited_nodes}"


@pytest.mark.extended
def test_identical_rows_of_one_user_load_within_memory_limit():
    """The identical rows of one user load within the memory limit.

    Steps: one node with `--memory-limit 400MB`. A watchdog stands in for the kernel's OOM killer: it kills the node if
    its anonymous memory exceeds 1.5 times the limit. Load ten million rows of one user, without ids and with one
    timestamp and one URL, as a bot with a stuck clock gives.
    """
    row_count = 10_000_000
    max_resident_bytes = 600_000_000

    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        path = cluster.directory / "bot.csv"
        with open(path, "w") as file:
            file.write("user_id,timestamp,event_type,url\n")
            file.writelines("7,1780000000000,click,/a\n" for _ in range(row_count))
        MemoryWatchdog(cluster, max_resident_bytes)
        result = cluster.run_command("load", "ads", path, "--threads", 1, "--retry-timeout", "2s")
        assert not wait_for_exits(cluster, 2), f"the node exceeded {max_resident_bytes} bytes"
        assert result.returncode == 0, result.stderr


ROW_COUNT = 13_000_000


def encode_batch():
    rows, output = numpy.arange(ROW_COUNT), io.BytesIO()
    table = pyarrow.table(
        {
            "user_id": rows % 100_000,
            "timestamp": pyarrow.array(1_780_000_000_000_000 + rows, pyarrow.timestamp("us", "UTC")),
            "event_type": pyarrow.DictionaryArray.from_arrays(numpy.zeros(ROW_COUNT, "int32"), ["click"]),
        }
    )
    pyarrow.parquet.write_table(
        table,
        output,
        compression="zstd",
        use_dictionary=["event_type"],
        column_encoding=dict.fromkeys(["user_id", "timestamp"], "DELTA_BINARY_PACKED"),
    )
    return output.getvalue()


@pytest.mark.extended
def test_decoded_batches_stay_within_memory_limit():
    """Decoded batches stay within the memory limit.

    Steps: one node with `--memory-limit 1GB` and four threads. A watchdog stands in for the kernel's OOM killer: it
    kills the node if its anonymous memory exceeds 1.5 times the limit. Send four Parquet batches of 13 million rows at
    once.
    """
    batch_count = 4
    max_resident_bytes = 1_500_000_000

    with Cluster(1, node_options=["--memory-limit", "1GB"], thread_count=4) as cluster:
        watchdog = MemoryWatchdog(cluster, max_resident_bytes)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        body, headers = encode_batch(), {"Content-Type": "application/vnd.apache.parquet"}
        with ThreadPoolExecutor(batch_count) as executor:
            futures = [
                executor.submit(cluster.request, "POST", "/v1/datasets/ads/events", body, headers, timeout=120)
                for _ in range(batch_count)
            ]
        statuses = [future.result()[0] for future in futures]
        print(f"body size: {len(body)} bytes; statuses: {statuses}; peak memory: {watchdog.peak_bytes} bytes")
        assert watchdog.peak_bytes <= max_resident_bytes and not list_exited_nodes(cluster), (
            f"the node exited or exceeded {max_resident_bytes} bytes; statuses: {statuses}"
        )


def read_peak_memory_mb(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024 // 1_000_000


@pytest.mark.extended
def test_erasure_with_many_audiences_stays_within_memory_limit():
    """An erasure with many audiences stays within the memory limit.

    Steps, on four nodes with `--memory-limit 512MB`:
    1. Load 200 events, and put 40 audiences of two users.
    2. Run `erase --users-file` with 150,000 UUIDs (5.6 MB).
    3. Restart the node that is not a voter, wait until it is ready, and read the peak resident memory of every node.
    """
    audience_count = 40
    user_count = 150_000
    memory_limit_mb = 512
    with Cluster(4, node_options=["--memory-limit", f"{memory_limit_mb}MB"], thread_count=1) as cluster:
        rows = "".join(f"u{index},1790000000,click\n" for index in range(200))
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        )
        for index in range(audience_count):
            status, response = cluster.request(
                "PUT",
                f"/v1/datasets/ads/tables/audience{index}?key=user_id",
                "user_id\nu1\nu2\n",
                {"Content-Type": "text/csv"},
            )
            assert status == 200, response
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        restarted_index = next(cluster.urls.index(node["url"]) for node in nodes if not node["voter"])
        user_ids = "".join(f"{uuid.UUID(int=random.getrandbits(128))}\n" for _ in range(user_count))
        process = cluster.run_command(
            "erase", "ads", "--users-file", cluster.write_file("users.txt", user_ids), "--yes"
        )
        assert process.returncode == 0, process.stderr
        cluster.kill_nodes(restarted_index)
        cluster.restart_nodes(restarted_index)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=restarted_index)[0] == 200, 120, "readiness")
        peaks = {index: read_peak_memory_mb(pid) for index, pid in sorted(cluster.pids.items())}
        assert max(peaks.values()) <= memory_limit_mb, (
            f"peak memory in MB by node is {peaks} with a limit of {memory_limit_mb}; node {restarted_index} restarted"
        )


@pytest.mark.extended
def test_many_event_types_are_refused_or_stay_within_memory_limit():
    """Many event types are refused or stay within the memory limit.

    Steps: three nodes with `--memory-limit 500MB`. A watchdog stands in for the kernel's OOM killer: it kills a node
    whose anonymous memory exceeds twice the limit. A feed has the header names `event_type` and `event_id` swapped, and
    sends up to 60 CSV batches of 50,000 rows (2 MB each). Query another dataset.
    """
    header = "user_id,timestamp,event_type,event_id"
    batch_count = 60
    batch_row_count = 50_000
    max_resident_bytes = 1_000_000_000

    with Cluster(3, node_options=["--memory-limit", "500MB"]) as cluster:
        watchdog = MemoryWatchdog(cluster, max_resident_bytes)
        for name in ["ads", "other"]:
            assert cluster.request("PUT", f"/v1/datasets/{name}", {})[0] == 200
        statuses = []
        while len(statuses) < batch_count and not list_exited_nodes(cluster):
            first_id = len(statuses) * batch_row_count
            rows = "".join(
                f"{event_id % 20_000},2026-01-01T00:00:00Z,{event_id},click\n"
                for event_id in range(first_id, first_id + batch_row_count)
            )
            body = f"{header}\n{rows}"
            statuses.append(cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0])
            time.sleep(0.2)
        exited_nodes = wait_for_exits(cluster, 30)
        status, _ = cluster.query("other", {"type": "count", "timeout": "10s"})
        print(f"batch statuses: {statuses}; peak memory: {watchdog.peak_bytes} bytes")
        assert not exited_nodes, (
            f"nodes that exceeded {max_resident_bytes} bytes"
            f": {exited_nodes}; a query of another dataset got status {status}"
        )
        assert status == 200, f"a query of another dataset got status {status}"


def compress_zeros(codec: str) -> bytes:
    output = pyarrow.BufferOutputStream()
    with pyarrow.CompressedOutputStream(output, codec) as stream:
        for _ in range(1000):
            stream.write(bytes(1_000_000))
    return output.getvalue().to_pybytes()


def read_stored_size(header: bytes) -> int:
    """Return the third field of a page header. The first three are each a tag and a zigzag varint."""
    stream, value = io.BytesIO(header), 0
    for _ in range(3):
        stream.read(1)
        value, shift, byte = 0, 0, 0x80
        while byte & 0x80:
            byte = stream.read(1)[0]
            value, shift = value | (byte & 0x7F) << shift, shift + 7
    return value // 2


@pytest.mark.extended
def test_parquet_page_that_expands_past_its_declared_size_is_refused():
    """A Parquet page that expands past its declared size is refused.

    Steps: one node with `--memory-limit 400MB`, and a watchdog that kills it at 1.5 times the limit. Write a valid file
    whose last column is one page of 5 MB. Overwrite the start of that page's data with 1 GB of compressed zeros, and
    send it as a live batch.
    """
    memory_limit = 400_000_000
    row_count = 1000
    # In the footer: the path of the column `p`, the tag of its codec, and LZ4_RAW or LZ4 as a zigzag varint.
    lz4_raw_codec = b"\x01p\x15\x0e"
    lz4_codec = b"\x01p\x15\x0a"

    def encode_body(codec: str) -> bytes:
        texts = [random.Random(row).randbytes(5000).hex() for row in range(row_count)]
        keys = {
            "user_id": range(row_count),
            "timestamp": [1_780_000_000] * row_count,
            "event_type": ["click"] * row_count,
        }
        output = io.BytesIO()
        pyarrow.parquet.write_table(
            pyarrow.table({**keys, "p": texts}),
            output,
            compression=codec,
            use_dictionary=False,
            data_page_size=1 << 30,
            data_page_version="1.0",
        )
        body = bytearray(output.getvalue())
        chunk = pyarrow.parquet.read_metadata(output).row_group(0).column(3)
        stored_size, zeros = read_stored_size(body[chunk.data_page_offset :]), compress_zeros(codec)
        start = chunk.data_page_offset + chunk.total_compressed_size - stored_size
        assert len(zeros) <= stored_size and (codec != "lz4" or body.count(lz4_raw_codec) == 1)
        body[start : start + len(zeros)] = zeros
        return bytes(body).replace(lz4_raw_codec, lz4_codec)

    with Cluster(1, node_options=["--memory-limit", str(memory_limit)]) as cluster:
        watchdog = MemoryWatchdog(cluster, 1.5 * memory_limit)
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"p": "string"}})[0] == 200
        for codec in ["lz4", "gzip", "brotli"]:
            headers = {"Content-Type": "application/vnd.apache.parquet"}
            status, answer = cluster.request("POST", "/v1/datasets/ads/events", encode_body(codec), headers)
            watchdog.check_nodes(f"{codec} got {status} {answer}")
            assert status == 400, f"{codec} got {status} {answer}"


@pytest.mark.extended
def test_wrong_slice_count_ends_no_node():
    """A wrong `slice_count` ends no node.

    Steps: on three nodes with `--memory-limit 1GB`, begin a load over HTTP and stage one slice. Finish the part with
    `slice_count` 1,000,000,000 (for example, a loader that swaps it with `event_count`), and commit. A watchdog stands
    in for the kernel's OOM killer: it kills a node whose anonymous memory exceeds 1.5 times the limit.
    """
    slice_count = 1_000_000_000
    max_resident_bytes = 1_500_000_000

    with Cluster(3, node_options=["--memory-limit", "1GB"]) as cluster:
        MemoryWatchdog(cluster, max_resident_bytes)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        load_path = f"/v1/datasets/ads/loads/{cluster.request('POST', '/v1/datasets/ads/loads', {})[1]['load_id']}"
        rows = "user_id,timestamp,event_type\n7,2026-11-01T10:00:00Z,click\n"
        slice_path = f"{load_path}/parts/0/attempts/1/slices/0"
        assert cluster.request("PUT", slice_path, rows, {"Content-Type": "text/csv"})[0] == 200
        part = {"attempt": 1, "slice_count": slice_count, "event_count": 1}
        print("finish the part:", cluster.request("PUT", f"{load_path}/parts/0", part))
        print("commit:", cluster.request("POST", f"{load_path}/commit", timeout=30))
        time.sleep(8)
        exited_nodes = list_exited_nodes(cluster)
        assert not exited_nodes, (
            f"slice_count={slice_count}: nodes that exceeded {max_resident_bytes} bytes or exited: {exited_nodes}"
        )
        status, response = cluster.query("ads", {"type": "count"})
        assert status == 200, f"a count query got {status}: {response}"


@pytest.mark.extended
def test_slice_with_three_decimal_places_stays_within_memory_limit():
    """A slice with three decimal places stays within the memory limit.

    Steps: under `--memory-limit 1GiB`, stage one slice of 55 MiB: 600,000 rows without an `event_id`, with ten numbers
    such as `12.345`.
    """
    max_peak_mib = 1100
    with Cluster(1, node_options=["--memory-limit", "1GiB"]) as cluster:
        status, _reply = stage_decimal_slice(cluster, scale=3)
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{cluster.pids[0]}/status").read_text())[1]) >> 10
        print(f"status {status}, peak {peak_mib} MiB")
        assert peak_mib <= max_peak_mib, f"expected a peak of at most {max_peak_mib} MiB, got {peak_mib}"


@pytest.mark.extended
def test_large_slice_with_three_decimal_places_is_accepted():
    """A large slice with three decimal places is accepted.

    Steps: stage one slice of 600,000 rows without an `event_id`, each with ten numbers such as `12.345`.
    """
    with Cluster(1, node_options=["--memory-limit", "1GiB"]) as cluster:
        status, reply = stage_decimal_slice(cluster, scale=3)
        assert status == 200, reply


def measure_ingest_bytes(cluster, row_count):
    rows = "".join(f"{index % 1000},{1_700_000_000 + index},click,\n" for index in range(row_count))
    argv = [get_binary_path(), "ingest", "ads", "--url", cluster.urls[0]]
    return measure_peak_bytes(argv, input="user_id,timestamp,event_type,event_id\n" + rows, text=True)


@pytest.mark.extended
def test_ingest_of_endless_stream_has_constant_memory():
    """`ingest` of an endless stream has constant memory.

    Steps: two streams of distinct rows are piped to `ingest`, the second eight times as long as the first.
    """
    row_counts = (500_000, 4_000_000)
    max_growth_bytes = 100 << 20
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        peaks = [measure_ingest_bytes(cluster, row_count) for row_count in row_counts]
        assert peaks[1] - peaks[0] < max_growth_bytes, f"the peaks for {row_counts} rows are {peaks} bytes"
