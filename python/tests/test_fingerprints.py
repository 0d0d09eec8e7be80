"""The fingerprint of a keyed load depends on the values of its frame, and on nothing else."""

from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import pyarrow as pa
import pytest

from userseq import _fingerprints
from userseq._fingerprints import fingerprint_values

VALUE_PAIRS: list[tuple[Any, Any]] = [
    (1, 2),
    (0.5, 1.5),
    (True, False),
    ("a", ""),
    (b"a", b"b"),
    (Decimal("1.5"), Decimal("2.5")),
    (datetime(2024, 3, 1), datetime(2024, 3, 2)),
    (date(2024, 3, 1), date(2024, 3, 2)),
    (time(1), time(2)),
    (timedelta(1), timedelta(2)),
    (UUID(int=1).bytes, UUID(int=2).bytes),
    ([1], [2]),
    ({"cost": 1}, {"cost": 2}),
]


def fingerprint_column(column: Any) -> int:
    return fingerprint_values(pa.table({"value": column}))


@pytest.mark.parametrize(("first", "second"), VALUE_PAIRS)
def test_only_the_values_count(first: Any, second: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_fingerprints, "BLOCK_ROW_COUNT", 3)
    array = pa.array([first, None, second, None])
    source = pa.array([second, first, second, second, first])
    validity = pa.py_buffer(bytes([0b01011]))
    children = source.flatten() if isinstance(first, dict) else [source.values] if isinstance(first, list) else None
    buffers = [validity, *source.buffers()[1 : source.type.num_buffers]]
    masked = pa.Array.from_buffers(source.type, 4, buffers, offset=1, children=children)
    assert masked.equals(array)
    layouts = [masked, pa.chunked_array([array[:1], array[:0], masked[1:]])]
    layouts += [] if children else [array.dictionary_encode()]
    assert set(map(fingerprint_column, layouts)) == {fingerprint_column(array)}
    others = [array[::-1], array.take([2, 1, 0, 3]), array.take([0, 2, 1, 3]), array.take([0, 1, 2, 0]), array[:3]]
    assert len(set(map(fingerprint_column, [array, *others]))) == 1 + len(others)


def test_names_types_and_the_boundaries_of_strings_count() -> None:
    columns = [["ab", "c"], ["a", "bc"], ["", ""], [None, None], [1, 0], [True, False]]
    columns += [pa.array([1, 0], pa.timestamp(unit)) for unit in ["s", "ms"]]
    columns += [pa.array([bytes(16)] * 2, column_type) for column_type in [pa.uuid(), pa.binary(16)]]
    fingerprints = {fingerprint_values(pa.table({name: column})) for column in columns for name in "xy"}
    assert len(fingerprints) == 2 * len(columns)


def test_the_rows_around_a_slice_do_not_count() -> None:
    assert fingerprint_column(pa.array(["a", "bc", "d"], pa.large_string())[1:2]) == fingerprint_column(["bc"])
