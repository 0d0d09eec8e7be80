"""Erasure, expiry and dropping a dataset, against a real node."""

from datetime import date, datetime, timedelta

import pandas as pd
import pytest

from userseq import Client, Count, Event, Property, RequestError


def test_erasure_deletes_only_the_listed_users(client: Client, dataset: str) -> None:
    frame = pd.DataFrame({"user_id": ["1", "2", "12"], "timestamp": datetime(2024, 3, 1), "event_type": "click"})
    client.load(dataset, frame)
    with pytest.raises(TypeError, match="collection"):
        client.erase_users(dataset, "12")
    sequence = client.erase_users(dataset, pd.Series([12]).to_numpy())
    assert client.query(dataset, Count()).rows[0]["events"] == 2
    assert not client.is_purged(sequence)


def test_time_to_live_is_off_until_it_is_set(client: Client, dataset: str) -> None:
    assert client.put_dataset(dataset, {}).time_to_live is None
    client.set_time_to_live(dataset, timedelta(days=90))
    assert client.put_dataset(dataset, {"page": "string"}).time_to_live == timedelta(days=90)
    assert client.set_time_to_live(dataset, None).time_to_live is None


def test_dropped_dataset_is_not_found(client: Client, dataset: str) -> None:
    client.put_dataset(dataset, {})
    client.drop_dataset(dataset)
    with pytest.raises(RequestError, match="does not exist"):
        client.get_dataset(dataset)


def test_a_load_replaces_its_range_and_an_erasure_takes_a_matcher(client: Client, dataset: str) -> None:
    def create_frame(*hours: int) -> pd.DataFrame:
        timestamps = [datetime(2024, 3, 1) + timedelta(hours=hour) for hour in hours]
        return pd.DataFrame({"user_id": "1", "timestamp": timestamps, "event_type": "click", "hour": hours})

    def list_hours() -> list[int]:
        return [row["group"][0] for row in client.query(dataset, Count(breakdown=["hour"])).rows]

    day = (date(2024, 3, 1), date(2024, 3, 2))
    client.load(dataset, create_frame(-1, 0, 5, 24), append=True)
    with pytest.raises(RequestError, match="2024-03-02T00:00:00Z, but the load replaces"):
        client.load(dataset, create_frame(7, 24), replace_range=day)
    client.load(dataset, create_frame(7, 8), replace_range=day)
    assert list_hours() == [-1, 7, 8, 24]
    client.erase_events(dataset, Event(where=[Property("hour").ne(8)]), start=day[0], end=day[1])
    assert list_hours() == [-1, 8, 24]

    class SlowFrame:
        """Commits a live event while it is converted."""

        def __arrow_c_stream__(self, requested_schema: object = None) -> object:
            client.ingest(dataset, create_frame(9))
            return create_frame(10).__arrow_c_stream__(requested_schema)

    client.load(dataset, SlowFrame(), replace_range=day)
    assert list_hours() == [-1, 9, 10, 24]
