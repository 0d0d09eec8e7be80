"""Loads of frames that take several slices."""

import numpy
import numpy as np
import pandas
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import userseq
from userseq import Client, Count, Event, Property, RequestError

from support.harness import Cluster
from support.tcp_proxy import TcpProxy


class CountingProxy(TcpProxy):
    byte_count = max_byte_count = 0

    def forward_request(self, chunk, node):
        self.byte_count += len(chunk)
        if self.byte_count > self.max_byte_count:
            raise ConnectionResetError
        node.sendall(chunk)


def test_load_does_not_repeat_large_dictionary():
    """A load does not repeat a large dictionary.

    Steps: a frame of 500,000 rows and 67 MB has a dictionary-encoded (pandas `category`) column of distinct URLs.
    `client.load` sends it through a proxy that counts the bytes, and closes the connections at 20 times the size of the
    frame.
    """
    row_count = 500_000
    max_amplification = 20
    urls = pa.array(
        [
            f"https://shop.example/catalog/products/{index:09}?utm_source=newsletter&utm_medium=email"
            for index in range(row_count)
        ]
    )
    frame = pa.table(
        {
            "user_id": pa.array(range(row_count)),
            "timestamp": ["2026-11-01T10:00:00Z"] * row_count,
            "event_type": ["view"] * row_count,
            "url": urls.dictionary_encode(),
        }
    )
    with (
        Cluster() as cluster,
        CountingProxy(cluster.urls[0]) as proxy,
        userseq.Client([proxy.url], retry_timeout=1) as client,
    ):
        proxy.max_byte_count = max_amplification * frame.nbytes
        try:
            assert client.load("ads", frame).event_count == row_count
        except userseq.UnavailableError as error:
            assert proxy.byte_count > proxy.max_byte_count, error
            pytest.fail(
                f"the load of {frame.nbytes} bytes was unfinished after sending {proxy.byte_count} bytes: {error}"
            )


def test_load_does_not_repeat_text_of_struct():
    """A load does not repeat the text of a struct.

    Steps: a Polars frame has 1.2 million events with `properties: {"url": ...}`, as `polars.read_ndjson` gives for
    nested JSON. It is loaded, and its first 1,000 rows are then sent with `ingest`.
    """
    row_count = 1_200_000
    batch_row_count = 1000
    frame = pl.select(user_id=pl.int_range(row_count)).with_columns(
        timestamp=pl.lit(1_790_000_000),
        event_type=pl.lit("view"),
        url=pl.lit(f"https://shop.example/{'x' * 100}/") + pl.col("user_id").cast(pl.String),
    )
    frame = frame.with_columns(properties=pl.struct("url")).drop("url")
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("ads", {"properties.url": "string"}, append=True)
        problems = []
        for write, rows in [(client.load, frame), (client.ingest, frame.head(batch_row_count))]:
            try:
                assert write("ads", rows).event_count == len(rows)
            except RequestError as error:
                problems.append(f"{write.__name__} of {len(rows)} rows: {error}")
        assert not problems, "; ".join(problems)


def test_narrow_frame_fits_budget_for_decoded_bodies():
    """A narrow frame fits the budget for decoded bodies.

    Steps: one node with `--memory-limit 500MB`. `Client.load` a frame of 2.4 million events (32-bit user ids,
    timestamps and a categorical type), then `Client.put_table` a frame of 3 million user ids.
    """
    event_count = 2_400_000
    user_count = 3_000_000
    indexes = numpy.arange(event_count)
    events = pandas.DataFrame(
        {
            "user_id": (indexes % 100_000).astype("int32"),
            "timestamp": pandas.to_datetime(1_780_000_000 + indexes, unit="s", utc=True),
            "event_type": pandas.Categorical.from_codes(indexes % 2, ["click", "page_view"]),
        }
    )
    users, errors = pandas.DataFrame({"user_id": numpy.arange(user_count)}), []
    with Cluster(1, node_options=["--memory-limit", "500MB"]) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        client = userseq.Client(cluster.urls[0])
        try:
            assert client.load("ads", events).event_count == event_count
        except userseq.RequestError as error:
            errors.append(f"load: {error}")
        try:
            assert client.put_table("ads", "customers", users, key="user_id") == user_count
        except userseq.RequestError as error:
            errors.append(f"put_table: {error}")
    assert not errors, "; ".join(errors)


def test_frame_without_ids_loads_under_small_memory_limit():
    """A frame without ids loads under a small memory limit.

    Steps: start a node with `--memory-limit 512MiB`. Load a frame of a million rows without `event_id`, whose `string`
    property `campaign_id` is a float column, as pandas makes of integers with nulls.
    """
    row_count = 1_000_000
    numbers = np.arange(row_count)
    campaign_ids = pd.Series(numbers % 5000).where(numbers % 20 > 0)
    frame = pd.DataFrame(
        {
            "user_id": numbers,
            "timestamp": pd.to_datetime(1790000000 + numbers % 86400, unit="s", utc=True),
            "event_type": pd.Categorical.from_codes(numbers % 2, ["click", "view"]),
            "campaign_id": campaign_ids,
        }
    )
    with Cluster(1, node_options=["--memory-limit", "512MiB"]) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"campaign_id": "string"}})[0] == 200
        try:
            commit = userseq.Client(cluster.urls[0]).load("ads", frame)
        except userseq.RequestError as error:
            pytest.fail(f"the load was refused: {error}")
        assert commit.event_count == row_count, f"the load committed {commit}"


def test_rows_of_another_slice_settle_ambiguous_date():
    """The rows of another slice settle an ambiguous date.

    Steps: load a frame of 1,000,002 events whose `timestamp` is the text `01/02/2026` in every row but the last, which
    has `13/02/2026`.
    """
    row_count = 1_000_002
    timestamps = ["01/02/2026"] * (row_count - 1) + ["13/02/2026"]
    frame = pa.table({"user_id": range(row_count), "timestamp": timestamps, "event_type": pa.repeat("buy", row_count)})
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        try:
            client.load("ads", frame)
        except RequestError as error:
            assert "01/02/2026" in error.message, error
            pytest.fail(f"the load raised {error}")
        event_count = client.query("ads", Count(from_="2026-02-01")).rows[0]["events"]
        assert event_count == row_count, f"February has {event_count} of {row_count} events"


def test_every_slice_reads_numbers_alike():
    """Every slice reads numbers alike.

    Steps: `revenue` is a `decimal`. A frame of 1,000,002 events, as `pandas.read_csv` gives for a German file, has that
    column as text: `1.250` in its first row, and `1.250` and `2.500,75` in its last two.
    """
    row_count = 1_000_002
    frame = pa.table(
        {
            "user_id": range(row_count),
            "timestamp": pa.repeat(1_790_000_000, row_count),
            "event_type": pa.repeat("purchase", row_count),
            "revenue": ["1.250", *[None] * (row_count - 3), "1.250", "2.500,75"],
        }
    )
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("ads", {"revenue": "decimal"})
        try:
            client.load("ads", frame)
        except RequestError as error:
            assert error.code in ("invalid_request", "conflict"), error
            return
        rows = client.query("ads", Count(Event(where=[Property("revenue").is_not_null()]), breakdown=["revenue"])).rows
        counts = {str(row["group"][0]): row["events"] for row in rows}
        assert counts == {"1250": 2, "2500.75": 1}, f"the events per revenue are {counts}, expected 1250 twice"
