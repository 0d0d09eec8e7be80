"""Loading data frames, and the producer, against a real node."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from decimal import Decimal
from typing import Any

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from userseq import Client, Count, DeliveryError, Producer, RequestError, _frames

CLICK = {"user_id": 7, "timestamp": datetime(2024, 3, 1), "event_type": "click"}
COLUMNS: dict[str, list[Any]] = {
    "User ID": ["007", "7"],
    "timestamp": [datetime(2024, 3, 1)] * 2,
    "event_type": ["click", "purchase"],
    "revenue": [None, 19.99],
    "quantity": [1, 2],
    "is_new": [True, False],
    "campaign": ["x", None],
}


def count_events(client: Client, dataset: str, min_snapshot: int | None = None) -> int:
    return int(client.query(dataset, Count(min_snapshot=min_snapshot)).rows[0]["events"])


def test_every_kind_of_frame_loads_the_same_events(client: Client, dataset: str) -> None:
    client.load(dataset, pd.DataFrame(COLUMNS, index=[5, 3]).astype({"campaign": "category"}), key="quantity")
    expected = {"revenue": "decimal", "quantity": "integer", "is_new": "boolean", "campaign": "string"}
    assert client.get_dataset(dataset).properties == expected
    assert client.get_dataset(dataset) in client.list_datasets()
    client.load(dataset, pl.DataFrame(COLUMNS).with_columns(pl.col("event_type").cast(pl.Categorical)))
    assert client.ingest(dataset, pa.table(COLUMNS)).event_count == 2
    rows = client.query(dataset, Count(sum="revenue")).rows
    assert rows == [{"group": [], "events": 2, "users": 2, "sum": Decimal("19.99")}]


def test_structs_flatten_and_an_empty_column_gets_its_type_later(client: Client, dataset: str) -> None:
    client.load(dataset, pa.Table.from_pylist([{**CLICK, "order": {"cost": None}}]))
    assert client.get_dataset(dataset).properties["order.cost"] == "unknown"
    client.load(dataset, pa.Table.from_pylist([{**CLICK, "user_id": "other", "order": {"cost": 0.0000124}}]))
    assert client.query(dataset, Count(sum="order.cost")).to_arrow()["sum"].to_pylist() == [Decimal("0.0000124")]


def test_a_repeated_key_returns_the_first_commit(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {}, append=True)
    frame = pa.Table.from_pylist([CLICK])
    assert client.load(dataset, frame, idempotency_key="a") == client.load(dataset, frame, idempotency_key="a")
    assert client.ingest(dataset, frame, idempotency_key="b") == client.ingest(dataset, frame, idempotency_key="b")
    other_frame = pa.Table.from_pylist([CLICK | {"user_id": "another"}])
    for write, key in [(client.load, "a"), (client.ingest, "b")]:
        with pytest.raises(RequestError, match="use a new key"):
            write(dataset, other_frame, idempotency_key=key)


def test_a_load_of_several_slices_is_atomic(client: Client, dataset: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_frames, "MAX_SLICE_BYTES", 1)
    with pytest.raises(RequestError, match='data frame: row 1000, column "user_id"'):
        client.load(dataset, pa.Table.from_pylist([{**CLICK, "user_id": 1}] * 999 + [{**CLICK, "user_id": None}]))
    assert dataset not in [existing.name for existing in client.list_datasets()]
    assert client.load(dataset, pa.Table.from_pylist([CLICK] * 1000)).event_count == 1000
    assert count_events(client, dataset) == 1000


def test_producer_counts_identical_events_from_many_threads(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {"revenue": "decimal"})
    with client.create_producer(dataset, batch_size=50) as producer, ThreadPoolExecutor(4) as pool:
        list(pool.map(producer.send, [{**CLICK, "revenue": Decimal("0.1")}] * 333))
        sequence = producer.flush()
    row = client.query(dataset, Count(sum="revenue", min_snapshot=sequence)).rows[0]
    assert (row["events"], row["sum"]) == (333, Decimal("33.3"))
    with pytest.raises(ValueError, match="closed"):
        producer.send(CLICK)


def test_producer_flushes_when_the_interpreter_exits(client: Client, node_url: str, dataset: str) -> None:
    client.put_dataset(dataset, {})
    event = {**CLICK, "timestamp": "2024-03-01"}
    program = (
        f"import userseq; userseq.Client({node_url!r}).create_producer({dataset!r}, linger_seconds=3600).send({event})"
    )
    subprocess.run([sys.executable, "-c", program], check=True)
    with client.create_producer(dataset) as producer:
        producer.send(CLICK)
        assert count_events(client, dataset, producer.flush()) == 2


def test_producer_returns_the_events_of_a_rejected_batch(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {})
    with client.create_producer(dataset, linger_seconds=3600) as producer:
        producer.send(CLICK)
        producer.send({**CLICK, "colour": "red"})
        with pytest.raises(DeliveryError, match=r"row 2.*colour") as error:
            producer.flush()
        client.put_dataset(dataset, {"colour": "string"})
        for event in error.value.events * 2:
            producer.send(event)
        assert count_events(client, dataset, producer.flush()) == 2


def test_producer_commits_a_partial_batch_unprompted() -> None:
    is_committed = threading.Event()

    def commit_batch(body: bytes) -> int:
        is_committed.set()
        return 1

    with Producer(commit_batch, batch_size=1000, linger_seconds=0.01) as producer:
        producer.send(CLICK)
        assert is_committed.wait(timeout=120)


def test_producer_reports_each_failed_event_once() -> None:
    def commit_batch(body: bytes) -> int:
        time.sleep(0.001)
        raise ConnectionError

    producer, failed_ids = Producer(commit_batch, batch_size=3, linger_seconds=0), list[int]()
    for event_id in range(51):
        try:
            producer.send({**CLICK, "event_id": event_id}) if event_id < 50 else producer.close()
        except DeliveryError as error:
            failed_ids += [event["event_id"] for event in error.events]
    assert sorted(failed_ids) == list(range(50))


def test_conflicting_rows_fail_a_load_and_are_counted(client: Client, dataset: str) -> None:
    order = pa.Table.from_pylist([{**CLICK, "event_id": "o1", "revenue": revenue} for revenue in [10, 30, 10]])
    with pytest.raises(RequestError, match=r"revenue = 10 .* revenue = 30"):
        client.load(dataset, order)
    assert dataset not in [other.name for other in client.list_datasets()]
    commit = client.load(dataset, order, on_conflict="keep-first")
    assert (commit.inserted_count, commit.replaced_count, commit.duplicate_count, commit.conflict_count) == (1, 0, 1, 1)
    assert client.ingest(dataset, order).conflict_count == 1
