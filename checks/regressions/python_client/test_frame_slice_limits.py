"""`Client.load` takes a frame of any size, so each of its slices must be within the limits of a request."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from userseq import Client, RequestError


def build_frame(row_count, columns):
    indexes = np.arange(row_count)
    reserved_columns = {"user_id": indexes, "timestamp": indexes + 1_790_000_000, "event_type": ["view"] * row_count}
    return pa.table(reserved_columns | columns)


def build_map_frame(row_count=300_000, key_count=500):
    keys = pa.array([f"key_{index % key_count}" for index in range(row_count)])
    parameters = pa.MapArray.from_arrays(np.arange(row_count + 1, dtype="int32"), keys, np.arange(row_count))
    return build_frame(row_count, {"params": parameters})


def build_struct_frame(row_count=300_000, field_count=300):
    names = [f"flag_{index}" for index in range(field_count)]
    flags = pa.StructArray.from_arrays([pa.array(np.ones(row_count, dtype=bool))] * field_count, names)
    return build_frame(row_count, {"flags": flags})


def build_long_text_frame(row_count=256, column_count=10):
    texts = pa.array([f"{index:060000}" for index in range(row_count)])
    return build_frame(row_count, {f"text_{index}": texts for index in range(column_count)})


def build_dictionary_id_frame(row_count=1_000_000, user_count=1000):
    names = [f"{index:x>300}" for index in range(user_count)]
    user_ids = pa.DictionaryArray.from_arrays(np.arange(row_count, dtype="int32") % user_count, names)
    return build_frame(row_count, {"user_id": user_ids})


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize(
    "build_input", [build_map_frame, build_struct_frame, build_long_text_frame, build_dictionary_id_frame]
)
def test_frame_that_expands_on_node_loads(cluster, build_input, has_trigger):
    """The trigger is `Client.load` instead of `userseq load` of the same rows as Parquet."""
    frame = build_input()
    if not has_trigger:
        pq.write_table(frame, cluster.directory / "events.parquet")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet")
        return
    with Client(cluster.urls) as client:
        try:
            assert client.load("ads", frame).event_count == frame.num_rows
            assert client.load("ads", frame).inserted_count == 0
        except RequestError as error:
            assert error.code == "too_large", error
            pytest.fail(f"the load of {frame.num_rows} rows failed: {error}")
