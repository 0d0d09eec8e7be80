"""A column keeps its values if its table is a slice, or if another column has more chunks."""

import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest
import userseq
from userseq._frames import convert_to_table, encode_table

USER_IDS = ["ana", "ben", "cho", "dan"]
CAMPAIGNS = ["spring", "spring", "summer", "summer"]


def create_table(column, is_chunked):
    user_ids = pa.chunked_array([USER_IDS[:2], USER_IDS[2:]] if is_chunked else [USER_IDS])
    return pa.table({"user_id": user_ids, "timestamp": ["2026-11-01"] * 4, "event_type": ["click"] * 4, "ad": column})


@pytest.mark.parametrize("layout", ["chunked", "sliced", "whole"])
def test_run_end_encoded_column_keeps_values(cluster, layout):
    table = create_table(pc.run_end_encode(pa.array(CAMPAIGNS)), is_chunked=layout == "chunked")
    with userseq.Client(cluster.urls) as client:
        client.load("ads", table.slice(2) if layout == "sliced" else table)
        campaign = client.sql("SELECT ad FROM ads WHERE user_id = 'dan'")[0][0].as_py()
    if campaign != "summer":
        pytest.fail(f"campaign of dan: expected 'summer', actual {campaign!r}")


@pytest.mark.parametrize("is_chunked", [True, False])
def test_struct_with_null_member_loads(cluster, is_chunked):
    table = create_table(pa.array([{"campaign": name, "coupon": None} for name in CAMPAIGNS]), is_chunked)
    with userseq.Client(cluster.urls) as client:
        try:
            assert client.load("ads", table).event_count == 4
        except pa.ArrowInvalid as error:
            pytest.fail(f"expected a commit, actual {error}")


def test_text_with_nulls_keeps_bytes_of_plain_cast():
    """Release 0.5.0 sent these bytes, and its generated ids depend on them."""
    frame = pl.DataFrame({"campaign": [None, "spring", "spring", None, "spring"]})
    expected_table = pa.table(frame).cast(pa.schema({"campaign": pa.large_string()})).replace_schema_metadata({})
    assert encode_table(convert_to_table(frame)) == encode_table(expected_table)
