"""Repeated, interrupted and replacing loads, and loads of exports."""

import contextlib
import json
import os
import signal
import threading

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet
import pytest
import userseq
from userseq import Client, Count, RequestError

from support.harness import Cluster, wait_until


def test_exhausted_stream_does_not_empty_replaced_range():
    """An exhausted stream does not empty a replaced range.

    Steps: call `load` with a `RecordBatchReader`, as database drivers return one, a `replace_range` and an
    `idempotency_key`. It is refused for a new column. Repeat the call with `add_columns=True`.
    """
    columns = {"user_id": ["ana", "ben"], "timestamp": ["2026-11-01T10:00:00Z"] * 2, "event_type": ["click"] * 2}
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.load("ads", pa.table(columns))
        table = pa.table({**columns, "cost": [1, 2]})
        frame = table.to_reader()
        options = {"replace_range": ("2026-11-01", "2026-11-02"), "idempotency_key": "2026-11-01"}
        for add_columns in (False, True):
            with contextlib.suppress(RequestError, ValueError):
                client.load("ads", frame, add_columns=add_columns, **options)
        event_count = client.query("ads", Count()).rows[0]["events"]
        assert event_count == 2, f"the day has {event_count} events, expected 2"


def test_frame_without_columns_is_refused():
    """A frame without columns is refused.

    Steps: a job builds `pandas.DataFrame(records)` from a source that returned nothing, which has no columns. It passes
    that to `put_table` for an existing user table, and to `load` with `replace_range`.
    """
    empty_frame = pd.DataFrame([])
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.load("ads", pd.DataFrame([{"user_id": "ana", "timestamp": "2026-11-01 10:00", "event_type": "click"}]))
        client.put_table("ads", "crm", pd.DataFrame([{"user_id": "ana", "tier": "gold"}]), key="user_id")
        with contextlib.suppress(RequestError, ValueError):
            client.put_table("ads", "crm", empty_frame, key="user_id")
        with contextlib.suppress(RequestError, ValueError):
            client.load("ads", empty_frame, replace_range=("2026-11-01", "2026-11-02"))
        [table], event_count = client.list_tables("ads"), client.query("ads", Count()).rows[0]["events"]
        assert table.row_count == 1 and event_count == 1, f"the dataset has {table} and {event_count} of 1 events"


def create_frame(user_ids, revenue):
    constants = {"timestamp": 1_790_000_000, "event_type": "purchase", "revenue": revenue}
    return pa.table(
        {"user_id": user_ids} | {name: pa.repeat(value, len(user_ids)) for name, value in constants.items()}
    )


def list_open_loads(cluster):
    status, reply = cluster.request("GET", "/v1/datasets/ads/loads")
    return [load for load in reply["loads"] if load["state"] == "open"] if status == 200 else []


def interrupt_load(cluster):
    wait_until(lambda: list_open_loads(cluster), 60, "an open load")
    os.kill(os.getpid(), signal.SIGINT)


def test_interrupted_load_removes_its_new_dataset():
    """An interrupted load removes its new dataset.

    Steps: `load` creates a dataset from 3 million rows whose `revenue` is text by mistake. SIGINT arrives while the
    slices are sent, as from a notebook's stop button. The frame is then loaded with `revenue` as numbers.
    """
    row_count = 3_000_000
    signal.signal(signal.SIGINT, signal.default_int_handler)
    frame = create_frame([0, *range(1, row_count)], "19.99")
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        threading.Thread(target=interrupt_load, args=(cluster,), daemon=True).start()
        try:
            client.load("ads", frame)
            raise AssertionError("the load finished before the signal")
        except (RequestError, KeyboardInterrupt) as error:
            assert not isinstance(error, RequestError), error
        open_loads = list_open_loads(cluster)
        client.load("ads", create_frame([1], 19.99))
        status, reply = cluster.query("ads", {"type": "count", "sum": "revenue"})
        assert status == 200 and not open_loads, f"open loads: {open_loads}; the sum of revenue got {status} {reply}"


PURCHASE_COUNT = 30


def test_load_refuses_key_of_another_load():
    """A load refuses the key of another load.

    Steps: `load-begin --idempotency-key KEY` and `load-add --part 0` stage 100 clicks. In one dataset `load-commit`
    commits them; in a second the load stays open. Then `client.load(dataset, frame, idempotency_key=KEY)` loads 30
    purchases into each.
    """
    key = "2026-11-30"
    with Cluster() as cluster:
        rows = "".join(f"user{index},2026-11-30T10:00:00Z,click\n" for index in range(100))
        clicks_path = cluster.write_file("clicks.csv", f"user_id,timestamp,event_type\n{rows}")
        frame = pa.Table.from_pylist(
            [
                {"user_id": f"user{index}", "timestamp": "2026-11-30T11:00:00Z", "event_type": "purchase"}
                for index in range(PURCHASE_COUNT)
            ]
        )
        client, problems = userseq.Client(cluster.urls), []
        for dataset in ["committed", "open"]:
            cluster.run_checked_command("load-begin", dataset, clicks_path, "--idempotency-key", key)
            cluster.run_checked_command("load-add", dataset, "--load", key, "--part", 0, clicks_path)
            if dataset == "committed":
                cluster.run_checked_command("load-commit", dataset, "--load", key, "--parts", 1)
            try:
                commit = client.load(dataset, frame, idempotency_key=key)
            except userseq.RequestError:
                continue
            query = {"type": "count", "events": {"event": "purchase"}, "min_snapshot": commit.sequence}
            purchase_count = sum(row["events"] for row in cluster.query(dataset, query)[1]["rows"])
            if purchase_count != PURCHASE_COUNT:
                problems.append(
                    f"key of the {dataset} load: load returned event_count={commit.event_count}, and "
                    f"{purchase_count} of {PURCHASE_COUNT} purchases are stored"
                )
        assert not problems, "; ".join(problems)


def test_keyed_load_accepts_equal_frame():
    """A keyed load accepts an equal frame.

    Steps: a job sets a sentinel in an `Int64` column to null, saves the frame as Parquet, and loads it with a key. The
    next run reads the saved frame, which `equals` the first, and repeats the load.
    """
    frame = pd.DataFrame({"user_id": ["ana", "ben"], "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"})
    frame["age"] = pd.array([30, -1], dtype="Int64")
    frame.loc[frame["age"] < 0, "age"] = pd.NA
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        frame.to_parquet(cluster.directory / "day.parquet")
        commit = client.load("ads", frame, idempotency_key="2026-11-01")
        repeated_frame = pd.read_parquet(cluster.directory / "day.parquet")
        assert repeated_frame.equals(frame)
        try:
            assert client.load("ads", repeated_frame, idempotency_key="2026-11-01") == commit
        except RequestError as error:
            pytest.fail(f"repeating the load of an equal frame raised {error}")


def test_load_of_export_keeps_event_order():
    """A load of an export keeps the event order."""
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        events_path = cluster.write_file(
            "events.csv",
            "user_id,timestamp,event_type\nana,2026-11-01T10:00:00Z,view\nana,2026-11-01T10:00:00Z,add_to_cart\n",
        )
        cluster.run_command("load", "ads", events_path, "--event-order", "view,add_to_cart").check_returncode()
        cluster.run_command("export", "ads", cluster.directory / "export").check_returncode()
        (export_path,) = (cluster.directory / "export").glob("*.parquet")
        client.load("copy", pyarrow.parquet.read_table(export_path))
        funnel = userseq.Funnel([userseq.Event("view"), userseq.Event("add_to_cart")], order="adjacent")
        copy_users, source_users = (client.query(name, funnel).rows[0]["users"] for name in ("copy", "ads"))
        assert copy_users == source_users, f"the funnel's users are {copy_users} in the copy, expected {source_users}"


EVENT = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "event_id": "NA"}


def count_after_event(cluster, client, dataset):
    headers = {"Content-Type": "application/x-ndjson"}
    commit = cluster.request("POST", f"/v1/datasets/{dataset}/events", json.dumps(EVENT), headers)[1]
    return client.query(dataset, Count(min_snapshot=commit["sequence"])).rows[0]["events"]


def test_load_of_export_keeps_ids_and_types():
    """A load of an export keeps ids and types.

    Steps: a live batch has an event with the id `"NA"`; `revenue` is a `decimal` and still null. `load` copies
    `read_events` to a new dataset, into which the feed then repeats the event.
    """
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("ads", {"revenue": "decimal"})
        assert count_after_event(cluster, client, "ads") == 1
        client.load("copy", client.read_events("ads"))
        event_count, properties = count_after_event(cluster, client, "copy"), client.get_dataset("copy").properties
        assert event_count == 1 and properties == {"revenue": "decimal"}, (
            f"the copy has {event_count} events, expected 1, and the properties {properties}"
        )


def test_reused_polars_stream_does_not_empty_replaced_range(cluster):
    """A reused Polars stream does not empty a replaced range.

    Steps: pass `LazyFrame.collect_batches()` to `load` with `replace_range`. The call fails on a new column, so repeat
    it with `add_columns=True` and the same object.
    """
    replace_range = ("2026-11-01", "2026-11-02")
    frame = pl.DataFrame({"user_id": ["ana"], "timestamp": ["2026-11-01"], "event_type": ["buy"]})
    corrected_frame = frame.lazy().with_columns(revenue=5)
    client = Client(cluster.urls[0])
    client.load("ads", frame)
    stream = corrected_frame.collect_batches()
    with contextlib.suppress(RequestError):
        client.load("ads", stream, replace_range=replace_range)
    with contextlib.suppress(ValueError):
        client.load("ads", stream, replace_range=replace_range, add_columns=True)
    event_count = client.read_events("ads").num_rows
    assert event_count == 1, f"the range has {event_count} events instead of 1"
