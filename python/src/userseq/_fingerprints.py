"""Hashes the values of a frame, so that equal frames have one fingerprint however Arrow lays them out.

The generated ids of a loaded frame depend on the result, so it must never change.
"""

import hashlib
from collections.abc import Iterator, Mapping

import pyarrow as pa

from userseq._frames import _get_storage, _is_extension, _trim_dictionary

# Bounds the memory of the copies that are hashed.
BLOCK_ROW_COUNT = 1 << 16


def fingerprint_values(table: pa.Table) -> int:
    """Return a 64-bit hash that is independent of chunks, dictionary encoding and the bytes behind nulls."""
    hasher = hashlib.sha256(repr((table.num_rows, table.column_names)).encode())
    for column in table.columns:
        for start in range(0, len(column), BLOCK_ROW_COUNT):
            for content in _encode_values(column.slice(start, BLOCK_ROW_COUNT)):
                hasher.update(len(content).to_bytes(8, "little"))
                hasher.update(content)
    return int.from_bytes(hasher.digest()[:8], "big")


def fingerprint_load(table: pa.Table, options: Mapping[str, object]) -> int:
    """Return a 64-bit hash of the values and the parse `options` of a load."""
    fingerprint = fingerprint_values(table)
    if settings := sorted((name, value) for name, value in options.items() if value is not None):
        return int.from_bytes(hashlib.sha256(repr((fingerprint, settings)).encode()).digest()[:8], "big")
    return fingerprint


def _encode_values(column: pa.ChunkedArray) -> Iterator[bytes | pa.Buffer]:
    column_type = column.type
    if pa.types.is_dictionary(column_type):
        chunks = [_trim_dictionary(chunk).dictionary_decode() for chunk in column.chunks]
        yield from _encode_values(pa.chunked_array(chunks))
    elif _is_extension(column_type):
        yield str(column_type).encode()
        yield from _encode_values(_get_storage(column))
    elif pa.types.is_struct(column_type):
        yield repr([field.name for field in column_type]).encode()
        for child in column.flatten():
            yield from _encode_values(child)
    elif pa.types.is_string(column_type) or pa.types.is_large_string(column_type):
        yield from _encode_strings(column.cast(pa.large_string()))
    elif pa.types.is_boolean(column_type):
        yield b"bool"
        yield from _encode_values(column.cast(pa.uint8()))
    elif pa.types.is_integer(column_type) or pa.types.is_floating(column_type) or pa.types.is_temporal(column_type):
        yield str(column_type).encode()
        yield _copy_fixed_width_values(column.is_null().cast(pa.uint8()))
        yield _copy_fixed_width_values(column.drop_null())
    else:
        yield repr((str(column_type), column.to_pylist())).encode()


def _encode_strings(column: pa.ChunkedArray) -> Iterator[bytes | pa.Buffer]:
    yield b"string"
    yield _copy_fixed_width_values(column.is_null().cast(pa.uint8()))
    if values := [chunk for chunk in column.drop_null().chunks if len(chunk)]:
        # The offsets of a concatenation start at 0, and its data has no unused bytes.
        yield from pa.concat_arrays(values).buffers()[1:]


def _copy_fixed_width_values(column: pa.ChunkedArray) -> bytes:
    width = column.type.byte_width
    return b"".join(
        chunk.buffers()[1].slice(chunk.offset * width, len(chunk) * width) for chunk in column.chunks if len(chunk)
    )
