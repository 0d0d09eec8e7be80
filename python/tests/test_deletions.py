"""Erasure, expiry and dropping a dataset, against a real node."""

from datetime import datetime, timedelta

import pandas as pd
import pytest

from userseq import Client, Count, RequestError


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
