"""Values of pandas, Polars and NumPy mean the same in loads, producers, conditions and erasures."""

from datetime import datetime, timedelta
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from userseq import Client, Count, Event, Funnel, Property, RequestError, Sample, Users, _frames

CLICK = {"user_id": "ana", "timestamp": datetime(2024, 3, 1), "event_type": "click"}
CLICKS = pd.DataFrame([CLICK, CLICK | {"user_id": "ben"}, CLICK | {"user_id": "cho"}])


def count_events(client: Client, dataset: str, events: Event | None = None, min_snapshot: int | None = None) -> int:
    return int(client.query(dataset, Count(events, min_snapshot=min_snapshot)).rows[0]["events"])


@pytest.mark.parametrize("event_id", [float("nan"), np.float32("nan"), pd.NA, None, ""])
@pytest.mark.parametrize("name", ["event_id", "eventId"])
def test_a_null_event_id_is_no_id(client: Client, dataset: str, name: str, event_id: Any) -> None:
    client.put_dataset(dataset, {})
    with client.create_producer(dataset, batch_size=1) as producer:
        for value in [event_id, event_id, "e1", "e1"]:
            producer.send(CLICK | {name: value})
        assert count_events(client, dataset, min_snapshot=producer.flush()) == 3


def test_a_producer_spells_values_as_a_load_does(client: Client, dataset: str) -> None:
    times = pd.to_datetime([None, "2024-02-01 10:00:00", "2024-02-01 10:00:00.250"], format="ISO8601")
    columns = {"zoned": times.tz_localize("Europe/Berlin"), "naive": times, "numpy": times.as_unit("ns").to_numpy()}
    prices = np.array([19.99, 0.1, np.nan], np.float32)
    client.load(dataset, CLICKS.assign(**columns, price=prices), append=True)
    query = Count(breakdown=["zoned", "naive"]), Count(breakdown=["numpy", "price"])
    expected = [[row | {"events": 2} for row in client.query(dataset, count).rows] for count in query]
    with client.create_producer(dataset) as producer:
        for index, user_id in enumerate(CLICKS["user_id"]):
            values = {name: column[index] for name, column in columns.items()}
            producer.send(CLICK | values | {"user_id": user_id, "price": prices[index]})
        sequence = producer.flush()
    assert [client.query(dataset, count.to_dict() | {"min_snapshot": sequence}).rows for count in query] == expected


def test_a_midnight_without_a_zone_is_a_date_in_a_load_and_in_a_producer(client: Client, dataset: str) -> None:
    hours = pd.to_datetime(["2024-02-01 00:00", "2024-02-01 00:00", "2024-02-01 01:00"])
    client.load(dataset, CLICKS.assign(hour=hours), append=True)
    with client.create_producer(dataset) as producer:
        producer.send(CLICK | {"hour": hours[0]})
        sequence = producer.flush()
    rows = client.query(dataset, Count(breakdown=["hour"]).to_dict() | {"min_snapshot": sequence}).rows
    assert {row["group"][0]: row["events"] for row in rows} == {"2024-02-01": 3, "2024-02-01T01:00:00Z": 1}


def test_a_float32_condition_matches_the_loaded_value(client: Client, dataset: str) -> None:
    frame = CLICKS.assign(price=np.array([19.99, 0.1, 0.1], np.float32))
    client.load(dataset, frame)
    prices, price = frame["price"][:1], Property("price")
    collections: list[Any] = [prices, prices.unique(), prices.to_frame(), pl.Series(prices), pa.array(prices)]
    for condition in [price.eq(prices[0]), *map(price.is_in, collections)]:
        assert count_events(client, dataset, Event(where=[condition])) == 1


def test_erase_users_takes_the_values_of_a_frame_and_not_its_column_names(client: Client, dataset: str) -> None:
    client.load(dataset, CLICKS)
    arguments: list[Any] = [CLICKS, {"user_id": ["cho"]}]
    for argument in arguments:
        with pytest.raises(TypeError, match="expected"):
            client.erase_users(dataset, argument)
    frames: list[Any] = [pd.DataFrame({"user_id": ["x", "ana"]}, index=[9, 2]), pl.DataFrame({"user_id": ["ben"]})]
    for frame in frames:
        client.erase_users(dataset, frame)
    assert [row["user_id"] for row in client.query(dataset, Users()).rows] == ["cho"]


def test_an_index_does_not_change_the_identity_of_events(client: Client, dataset: str) -> None:
    with pytest.raises(ValueError, match=r"'event_id'.*reset_index"):
        client.load(dataset, CLICKS.set_axis(pd.RangeIndex(1, 4, name="event_id")))
    concatenated = pd.concat([CLICKS[2:], CLICKS[:2]], keys=["web", "app"])
    client.load(dataset, concatenated)
    client.load(dataset, concatenated.reset_index(drop=True))
    client.put_dataset(live_dataset := f"{dataset}_live", {})
    for frame in [concatenated, CLICKS]:
        client.ingest(live_dataset, frame)
    assert count_events(client, live_dataset) == 3
    assert (client.get_dataset(dataset).properties, count_events(client, dataset)) == ({}, 3)
    client.load(dataset, CLICKS.drop(columns="user_id").set_axis(pd.RangeIndex(1, 4, name="user_id")))
    assert {row["user_id"] for row in client.query(dataset, Users()).rows} == {"1", "2", "3", "ana", "ben", "cho"}


def test_an_index_level_that_a_dataset_stores_is_still_sent(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {"__index_level_1__": "integer"})
    client.load(dataset, pd.concat([CLICKS[2:], CLICKS[:2]], keys=["web", "app"]))
    assert client.query(dataset, Count(sum="__index_level_1__")).rows[0]["sum"] == 3


def test_a_copy_of_exported_events_has_their_event_order(client: Client, dataset: str) -> None:
    client.load(dataset, CLICKS, event_order=["view", "click"])
    client.load(f"{dataset}_copy", client.read_events(dataset))
    assert client.get_dataset(f"{dataset}_copy").event_order == ["view", "click"]


def test_a_sample_becomes_a_frame_of_user_ids(client: Client, dataset: str) -> None:
    client.load(dataset, CLICKS)
    funnel = Funnel([Event("click"), Event("click")], breakdown=["event_type"], sample=Sample("/users/0", rows=[{}]))
    assert sorted(client.query(dataset, funnel).to_pandas()["user_id"]) == ["ana", "ben", "cho"]


def test_a_slice_of_narrow_rows_has_at_most_a_million() -> None:
    slices = _frames.split_table(pa.table({"user_id": np.zeros(2_400_000, dtype=np.int32)}))
    assert [(first_row, rows.num_rows) for first_row, rows in slices] == [
        (first_row, 600_000) for first_row in range(0, 2_400_000, 600_000)
    ]


def test_slices_carry_only_the_dictionary_entries_that_they_use(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_frames, "MAX_SLICE_BYTES", 100_000)
    texts = [None, *(f"{index:0100}" for index in range(5000))]
    urls = pa.array(texts).dictionary_encode()
    polars_urls = _frames.convert_to_table(pl.DataFrame({"url": pl.Series(texts, dtype=pl.Categorical)}))["url"]
    table = pa.table({"url": urls, "page": pa.StructArray.from_arrays([urls], ["url"]), "polars": polars_urls})
    slices = [rows for _, rows in _frames.split_table(table)]
    assert sum(len(_frames.encode_table(rows)) for rows in slices) < 2 * table.nbytes
    assert [row for rows in slices for row in rows.to_pylist()] == table.to_pylist()


@pytest.mark.parametrize("bound", [float("nan"), pd.NaT, np.datetime64("NaT", "us")])
def test_a_missing_value_is_not_an_open_bound(client: Client, dataset: str, bound: Any) -> None:
    client.load(dataset, CLICKS)
    with pytest.raises(ValueError, match="'from' is"):
        client.erase_events(dataset, start=bound, end=bound)
    with pytest.raises(ValueError, match="'to' is"):
        client.query(dataset, Count(to=bound))


def test_a_datetime_is_not_compared_with_text_in_another_spelling() -> None:
    times: Any = CLICKS["timestamp"]
    for build_condition, value in [(Property("p").ge, times[0]), (Property("p").is_in, times.to_numpy())]:
        with pytest.raises(TypeError, match="stored spelling"):
            build_condition(value)


def test_a_whole_variance_above_the_exact_floats_fits_a_frame(client: Client, dataset: str) -> None:
    client.load(dataset, CLICKS[:2].assign(micros=[10_000_000, 200_000_000]))
    assert client.query(dataset, Count(measures=["micros"])).to_pandas()["user_variance_of_micros"][0] == 1.805e16


def test_a_range_index_counts_as_a_column_only_in_its_own_frame(client: Client, dataset: str) -> None:
    frame = CLICKS.drop(columns="user_id").set_axis(pd.RangeIndex(1, 4, name="user_id"))
    with pytest.raises(RequestError, match="no column user_id"):
        client.load(dataset, pa.table(frame).take([2, 1, 0]))
    with pytest.raises(TypeError, match="expected one column"):
        client.erase_users(dataset, frame[["event_type"]])


def test_a_declared_property_is_no_event_id(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {})
    with client.create_producer(dataset) as producer:
        client.put_dataset(dataset, {"EventID": "string"})
        for _, row in pd.DataFrame([CLICK | {"eventId": "concert"}] * 2).iterrows():
            producer.send(row)
        rows = client.query(dataset, Count(breakdown=["EventID"], min_snapshot=producer.flush())).rows
    assert [(row["group"], row["events"]) for row in rows] == [(["concert"], 2)]


@pytest.mark.parametrize("is_categorical", [False, True])
def test_periods_are_not_stored_as_ordinals(client: Client, dataset: str, is_categorical: bool) -> None:
    months = CLICKS["timestamp"].dt.to_period("M")
    with pytest.raises(RequestError, match=r'"month".*pandas\.period'):
        client.load(dataset, CLICKS.assign(month=months.astype("category") if is_categorical else months))


def test_an_extension_type_has_the_properties_of_its_storage(client: Client, dataset: str) -> None:
    client.load(dataset, CLICKS.assign(age=pd.interval_range(20, 50, periods=3)))
    assert client.get_dataset(dataset).properties == {"age.left": "integer", "age.right": "integer"}


def test_a_table_that_has_lost_its_range_index_is_no_list_of_users(client: Client, dataset: str) -> None:
    table = pa.Table.from_pandas(pd.DataFrame({"orders": [7, 8]}).rename_axis("user_id"))
    with pytest.raises(TypeError, match="RangeIndex 'user_id'"):
        client.erase_users(dataset, table)


@pytest.mark.parametrize("interval", ["day", "hour"])
def test_a_period_may_start_in_year_zero(client: Client, dataset: str, interval: Any) -> None:
    client.load(
        dataset, CLICKS.assign(timestamp=["0001-01-01T00:00:00Z", "1969-12-31T12:00:00Z", "2024-02-29T12:00:00Z"])
    )
    periods = client.query(dataset, Count(interval=interval, timezone="Etc/GMT+5")).to_arrow()["period"]
    expected = ["0000-12-31", "1969-12-31", "2024-02-29"]
    assert [text[:10] for text in periods.cast(pa.string()).to_pylist()] == expected


def test_a_slice_of_a_nested_column_has_only_its_own_text() -> None:
    frame = pl.DataFrame({"url": [f"{index:0100}" for index in range(5000)]}).select(
        page=pl.struct(link=pl.struct("url"), digest=pl.col("url").cast(pl.Binary), kind=pl.lit("a", pl.Categorical)),
        history=pl.concat_list("url"),
        pair=pl.concat_list("url", "url").list.to_array(2),
    )[10:20]
    table = _frames.convert_to_table(frame)
    assert table.to_pylist() == frame.to_dicts()
    assert len(_frames.encode_table(table)) < 10_000


@pytest.mark.parametrize("is_categorical", [False, True])
def test_small_chunks_do_not_enlarge_a_body(is_categorical: bool) -> None:
    table = pa.table({"user_id": range(2000), "page": pa.array(["home"] * 2000).dictionary_encode()})
    table = table if is_categorical else table.drop_columns("page")
    body = _frames.encode_table(pa.Table.from_batches(table.to_batches(max_chunksize=1)))
    assert len(body) < 2 * table.nbytes
    assert pa.ipc.open_stream(body).read_all().to_pylist() == table.to_pylist()


def test_chunks_whose_dictionaries_exceed_their_index_type_are_encoded() -> None:
    chunks = [pa.DictionaryArray.from_arrays(pa.array([0], pa.int8()), [str(index)]) for index in range(300)]
    table = pa.table({"page": pa.chunked_array(chunks)})
    assert pa.ipc.open_stream(_frames.encode_table(table)).read_all().to_pylist() == table.to_pylist()


@pytest.mark.parametrize("row_count", [3, 600])
def test_a_copy_of_exported_events_has_their_ids_and_types(
    client: Client, dataset: str, row_count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_frames, "MAX_SLICE_ROW_COUNT", 300)
    description = client.put_dataset(dataset, {"revenue": "decimal", "page": "string", "note": "unknown"})
    with client.create_producer(dataset) as producer:
        for index in range(row_count):
            producer.send(CLICK | {"user_id": index, "event_id": "NA"})
        count_events(client, dataset, min_snapshot=producer.flush())
    client.load(f"{dataset}_copy", client.read_events(dataset))
    assert client.get_dataset(f"{dataset}_copy").properties == description.properties
    assert client.read_events(f"{dataset}_copy")["event_id"].to_pylist() == ["NA"] * row_count


def test_a_producer_spells_durations_as_a_load_does(client: Client, dataset: str) -> None:
    durations = pd.to_timedelta(["90s", "0s", "-1.5s", "40 days 1us", "1ns", "-1us", None]).as_unit("ns")
    events = [CLICK | {"user_id": index} for index in range(len(durations))]
    client.load(
        dataset,
        pd.DataFrame(events).assign(pandas=durations, numpy=durations, builtin=durations.floor("us")),
        append=True,
    )
    query = Count(breakdown=["pandas", "numpy", "builtin"])
    expected = [row | {"events": 2} for row in client.query(dataset, query).rows]
    with client.create_producer(dataset) as producer:
        for event, duration, numpy_duration in zip(events, durations, durations.to_numpy(), strict=True):
            builtin = None if pd.isna(duration) else duration.to_pytimedelta()
            producer.send(event | {"pandas": duration, "numpy": numpy_duration, "builtin": builtin})
        sequence = producer.flush()
    assert client.query(dataset, query.to_dict() | {"min_snapshot": sequence}).rows == expected


@pytest.mark.parametrize("duration", [timedelta(seconds=90), pd.Timedelta("90s"), np.timedelta64(90, "ns")])
def test_a_duration_is_not_compared_as_text(duration: Any) -> None:
    with pytest.raises(TypeError, match=r"'watch_time'.*PT90S"):
        Property("watch_time").gt(duration)


def test_a_float16_has_one_value_in_loads_producers_and_conditions(client: Client, dataset: str) -> None:
    frame = CLICKS.assign(price=np.array([0.1, 2, 3], np.float16))
    client.load(dataset, frame, append=True)
    prices, price = frame["price"][:1], Property("price")
    with client.create_producer(dataset) as producer:
        producer.send(CLICK | {"price": prices[0]})
        sequence = producer.flush()
    collections: list[Any] = [prices, prices.to_numpy(), prices.to_frame()]
    for condition in [price.eq(prices[0]), *map(price.is_in, collections)]:
        assert count_events(client, dataset, Event(where=[condition]), sequence) == 2


@pytest.mark.parametrize("timezone", ["UTC", "Europe/Berlin"])
def test_a_time_zone_may_have_any_letter_case(client: Client, dataset: str, timezone: str) -> None:
    client.load(dataset, CLICKS)
    periods = client.query(dataset, Count(interval="hour", timezone=timezone.lower())).to_pandas()["period"]
    assert (str(periods.dt.tz), periods[0]) == (timezone, pd.Timestamp("2024-03-01T00:00Z"))


def test_an_export_does_not_duplicate_a_copy_that_lost_its_ids(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {"page": "string"})
    with client.create_producer(dataset) as producer:
        producer.send(CLICK | {"event_id": "NA", "page": "home"})
        count_events(client, dataset, min_snapshot=producer.flush())
    events = client.read_events(dataset)
    assert client.load(dataset, events).replaced_count == 1
    # Without the metadata of an export, `NA` is no id.
    client.load(f"{dataset}_copy", events.replace_schema_metadata())
    for write in [client.load, client.ingest]:
        with pytest.raises(RequestError, match="ambiguous_identity"):
            write(f"{dataset}_copy", events)
