"""A Parquet body of 5 MB ends a node if a gzip, Brotli or framed LZ4 page expands beyond the size in its header.

Steps: one node with `--memory-limit 400MB`, and a watchdog that kills it at 1.5 times the limit. Write a valid file whose last column
is one page of 5 MB. Overwrite the start of that page's data with 1 GB of compressed zeros, and send it as a live batch.
`--control` sends the valid files.

Got: the node is killed.

Expected: 400, and the node stays up.

Cause: the Parquet library compares the size of these pages with the header only once it has decompressed all of their data.
"""

import io
import random

import pyarrow
import pyarrow.parquet
from memory_watchdog import MemoryWatchdog

from harness import IS_CONTROL, Cluster, check, run_case

MEMORY_LIMIT, ROW_COUNT = 400_000_000, 1000
# In the footer: the path of the column `p`, the tag of its codec, and LZ4_RAW or LZ4 as a zigzag varint.
LZ4_RAW_CODEC, LZ4_CODEC = b"\x01p\x15\x0e", b"\x01p\x15\x0a"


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


def encode_body(codec: str) -> bytes:
    texts = [random.Random(row).randbytes(5000).hex() for row in range(ROW_COUNT)]
    keys = {"user_id": range(ROW_COUNT), "timestamp": [1_780_000_000] * ROW_COUNT, "event_type": ["click"] * ROW_COUNT}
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
    if IS_CONTROL:
        return bytes(body)
    chunk = pyarrow.parquet.read_metadata(output).row_group(0).column(3)
    stored_size, zeros = read_stored_size(body[chunk.data_page_offset :]), compress_zeros(codec)
    start = chunk.data_page_offset + chunk.total_compressed_size - stored_size
    assert len(zeros) <= stored_size and (codec != "lz4" or body.count(LZ4_RAW_CODEC) == 1)
    body[start : start + len(zeros)] = zeros
    return bytes(body).replace(LZ4_RAW_CODEC, LZ4_CODEC)


def case() -> None:
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT)]) as cluster:
        watchdog = MemoryWatchdog(cluster, 1.5 * MEMORY_LIMIT)
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"p": "string"}})[0] == 200
        for codec in ["lz4", "gzip", "brotli"]:
            headers = {"Content-Type": "application/vnd.apache.parquet"}
            status, answer = cluster.request("POST", "/v1/datasets/ads/events", encode_body(codec), headers)
            watchdog.check_nodes(f"{codec} got {status} {answer}")
            check(status == (200 if IS_CONTROL else 400), f"{codec} got {status} {answer}")


run_case(case)
