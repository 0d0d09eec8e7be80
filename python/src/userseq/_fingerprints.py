"""Hashes the values of a frame, so that equal frames have one fingerprint however Arrow lays them out."""

import hashlib
import zlib
from collections.abc import Iterator

import pyarrow as pa

from userseq._frames import _get_storage, _is_extension, _trim_dictionary, encode_table

# Bounds the memory of the copies that are hashed.
BLOCK_ROW_COUNT = 1 << 16
# The limits by which release 0.3.0 sliced a table. Its fingerprint depends on them.
LEGACY_SLICE_BYTES = 32 << 20
LEGACY_SLICE_CELL_COUNT = 8 << 20


def fingerprint_values(table: pa.Table) -> int:
    """Return a 64-bit hash that is independent of chunks, dictionary encoding and the bytes behind nulls."""
    hasher = hashlib.sha256(repr((table.num_rows, table.column_names)).encode())
    for column in table.columns:
        for start in range(0, len(column), BLOCK_ROW_COUNT):
            for content in _encode_values(column.slice(start, BLOCK_ROW_COUNT)):
                hasher.update(len(content).to_bytes(8, "little"))
                hasher.update(content)
    return int.from_bytes(hasher.digest()[:8], "big")


def fingerprint_table(table: pa.Table) -> int:
    """Return a 64-bit hash of the buffers of a result of `read_frame`. Releases up to 0.3.0 sent its low 32 bits."""
    fields = [
        field.with_type(pa.large_string()) if pa.types.is_string_view(field.type) else field for field in table.schema
    ]
    checksum, hasher = 0, hashlib.sha256()
    for rows in _split_legacy_table(table.cast(pa.schema(fields)).replace_schema_metadata()):
        body = encode_table(rows.combine_chunks())
        checksum = zlib.crc32(body, checksum)
        hasher.update(body)
    return int.from_bytes(hasher.digest()[:4], "big") << 32 | checksum


def _split_legacy_table(table: pa.Table) -> Iterator[pa.Table]:
    is_small = table.nbytes <= LEGACY_SLICE_BYTES and table.num_rows * table.num_columns <= LEGACY_SLICE_CELL_COUNT
    if is_small or table.num_rows <= 256:
        yield table
    else:
        yield from _split_legacy_table(table.slice(0, table.num_rows // 2))
        yield from _split_legacy_table(table.slice(table.num_rows // 2))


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
