"""The names and types of a frame's columns."""

from decimal import Decimal

import pandas
import pandas as pd
import pyarrow
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import userseq
from userseq import Client, RequestError

from support.harness import Cluster


def test_whole_decimal32_column_becomes_integer(cluster):
    """A whole `decimal32` column becomes an `integer`.

    Steps: load a frame whose `quantity` is `decimal32(9, 0)`, as drivers can export NUMERIC(9), with the values 9 and
    10. Put a table with the same column.
    """
    quantities = pa.array([Decimal(9), Decimal(10)], pa.decimal32(9, 0))
    columns = {"user_id": ["ana", "ben"], "quantity": quantities}
    client = Client(cluster.urls[0])
    client.load("ads", pa.table({**columns, "timestamp": ["2026-11-01"] * 2, "event_type": ["buy"] * 2}))
    client.put_table("ads", "crm", pa.table(columns), key="user_id")
    types = [client.get_dataset("ads").properties["quantity"], client.list_tables("ads")[0].columns["quantity"]]
    assert types == ["integer"] * 2, f"the property and the table's column have the types {types}"


def test_pandas_index_does_not_change_event_identity():
    """A pandas index does not change event identity."""
    events = pd.DataFrame(
        {"user_id": ["ana", "ben", "cho"], "timestamp": pd.Timestamp("2026-11-01 10:00"), "event_type": "click"}
    )
    index = pd.RangeIndex(1, 4, name="event_id")
    concatenated = pd.concat([events[2:], events[:2]], keys=["web", "app"])
    frame_pairs = {
        "named_index": (events.set_axis(index), events.assign(event_id=list(index))),
        "multi_index": (concatenated, concatenated.reset_index(drop=True)),
    }
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        event_counts = {}
        for dataset_name, (indexed_frame, plain_frame) in frame_pairs.items():
            try:
                client.load(dataset_name, indexed_frame)
            except (TypeError, ValueError, userseq.RequestError):
                pass
            client.load(dataset_name, plain_frame)
            event_counts[dataset_name] = client.query(dataset_name, userseq.Count()).rows[0]["events"]
        assert set(event_counts.values()) == {3}, f"event counts are {event_counts}, expected 3 in each"


def test_pandas_period_is_not_stored_as_its_ordinal():
    """A pandas period is not stored as its ordinal.

    Steps: a frame has the column `month = timestamp.dt.to_period("M")`. `Client.load` creates a dataset from it.
    """
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        times = pandas.to_datetime(["2026-11-01 10:00"])
        frame = pandas.DataFrame({"user_id": ["ana"], "timestamp": times, "event_type": ["click"]})
        months = frame["timestamp"].dt.to_period("M")
        try:
            client.load("shop", frame.assign(month=months))
        except (RequestError, TypeError, ValueError) as error:
            assert "month" in str(error), error
            return
        values = client.read_events("shop")["month"].to_pylist()
        assert values == ["2026-11"], f"month is stored as {values}, expected ['2026-11']"


def load_file(cluster, frame):
    frame.to_parquet(cluster.directory / "day.parquet")
    result = cluster.run_command("load", "ads", cluster.directory / "day.parquet")
    assert result.returncode == 0, result.stderr


def test_add_columns_does_not_duplicate_punctuated_column():
    """`add_columns` does not duplicate a punctuated column.

    Steps: `userseq load` creates a dataset from a Parquet file with `User ID` and `Cost ($)`, which becomes `cost`.
    Python loads the same rows with `add_columns=True`. Then `userseq load` loads a file of the next day with the same
    columns.
    """
    frame = pd.DataFrame(
        {"User ID": ["ana", "ben"], "Timestamp": "2026-11-01", "Event Type": "click", "Cost ($)": [5, 7]}
    )
    with Cluster(1) as cluster, userseq.Client(cluster.urls) as client:
        load_file(cluster, frame)
        client.load("ads", frame, add_columns=True, key="cost")
        load_file(cluster, frame.assign(Timestamp="2026-11-02"))
        row = client.query("ads", userseq.Count(sum="cost")).rows[0]
        actual, expected = (list(client.get_dataset("ads").properties), row["events"], row["sum"]), (["cost"], 4, 24)
        assert actual == expected, f"the properties, event count and sum are {actual}, expected {expected}"


def test_add_columns_does_not_duplicate_matching_property():
    """`add_columns` does not duplicate a matching property."""
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "click",
            "ad_group": ["shoes", "hats"],
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events, key="ad_group")
        client.load("ads", events.rename(columns={"ad_group": "Ad Group"}), add_columns=True)
        property_names = list(client.get_dataset("ads").properties)
        event_count = client.query("ads", userseq.Count()).rows[0]["events"]
        assert (property_names, event_count) == (["ad_group"], 2), (
            f"properties are {property_names} with {event_count} events, expected ['ad_group'] with 2"
        )


def test_load_names_properties_like_command_line():
    """A load names properties like the command line."""
    events = pd.DataFrame(
        {"User ID": ["ana"], "Timestamp": pd.Timestamp("2026-11-01 10:00"), "Event Type": "click", "Ad Group": "shoes"}
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        property_names = list(client.get_dataset("ads").properties)
        assert property_names == ["ad_group"], f"properties are {property_names}, expected ['ad_group']"


def test_load_does_not_merge_columns_that_differ_in_punctuation(cluster):
    """A load does not merge columns that differ in punctuation.

    Steps: load a frame with `User ID` and `Cost ($)`, then one with `User ID` and `Cost (€)`, with `add_columns=True`.
    """
    event = {"User ID": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "buy"}
    client = userseq.Client(cluster.urls[0])
    client.load("ads", pa.Table.from_pylist([event | {"Cost ($)": 5}]))
    try:
        client.load("ads", pa.Table.from_pylist([event | {"Cost (€)": 7}]), add_columns=True)
    except userseq.RequestError:
        return
    properties = client.get_dataset("ads").properties
    assert len(properties) == 2, f"two columns are stored in the properties {properties}"


def test_load_accepts_names_with_vowel_signs(cluster):
    """A load accepts names with vowel signs.

    Steps: load a frame with `User ID` and a column whose name has a combining vowel sign into a new dataset.
    """
    names = ["कीमत", "விலை", "ราคาสินค้า"]
    client, errors = userseq.Client(cluster.urls[0]), []
    for index, name in enumerate(names):
        row = {"User ID": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "buy", name: 5}
        try:
            client.load(f"ads{index}", pa.Table.from_pylist([row]))
        except userseq.RequestError as error:
            errors.append(str(error))
    assert not errors, f"{len(errors)} of {len(names)} valid loads are refused: {errors[:1]}"


def test_load_accepts_names_that_differ_by_leading_underscore(cluster):
    """A load accepts names that differ by a leading underscore.

    Steps: load a frame with `userId`, `_id` and `id` into a new dataset.
    """
    user_column = "userId"
    row = {user_column: "ana", "timestamp": "2026-11-01", "event_type": "buy", "_id": "65f1a", "id": 7}
    try:
        userseq.Client(cluster.urls[0]).load("ads", pyarrow.Table.from_pylist([row]))
    except userseq.RequestError as error:
        pytest.fail(f"the frame is refused: {error}")
    properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
    assert len(properties) == 2, f"the properties are {properties}, expected two"


def test_sorted_arrow_table_keeps_its_users(cluster):
    """A sorted Arrow table keeps its users.

    Steps:
    1. Write a pandas frame with the index `user_id` and the ids 1, 2 and 3 to Parquet. That `RangeIndex` is only
       metadata.
    2. Read it with pyarrow, sort it by `timestamp`, which keeps the metadata, and `load` it.
    """
    expected = {1: "click", 2: "view", 3: "purchase"}
    timestamps = pd.to_datetime(["2026-11-03", "2026-11-02", "2026-11-01"])
    frame = pd.DataFrame({"user_id": list(expected), "timestamp": timestamps, "event_type": list(expected.values())})
    client, path = userseq.Client(cluster.urls), cluster.directory / "events.parquet"
    frame.set_index("user_id").to_parquet(path)
    try:
        client.load("ads", pq.read_table(path).sort_by("timestamp"))
    except (ValueError, userseq.RequestError):
        return
    stored = {int(row["user_id"]): row["event_type"] for row in client.read_events("ads").to_pylist()}
    assert stored == expected, f"the events by user are {stored}, expected {expected}"
