"""Datasets that gain columns, against a real node."""

from datetime import UTC, datetime

import pandas as pd
import pytest

from userseq import Client, Count, RequestError

EVENT = {"user_id": "ana", "timestamp": datetime(2026, 11, 1, tzinfo=UTC), "event_type": "click"}


def test_new_columns_are_added_only_on_request_and_with_valid_rows(client: Client, dataset: str) -> None:
    client.load(dataset, pd.DataFrame([EVENT]), event_order=["open", "click"], append=True)
    with pytest.raises(RequestError, match="unknown column"):
        client.ingest(dataset, pd.DataFrame([EVENT | {"cost": 1.5}]))
    with pytest.raises(RequestError, match="never"):
        client.ingest(dataset, pd.DataFrame([EVENT | {"other": 1, "timestamp": "never"}]), add_columns=True)
    client.ingest(dataset, pd.DataFrame([EVENT | {"cost": 1.5}]), add_columns=True)
    client.load(dataset, pd.DataFrame([EVENT | {"cost": 2, "slot": 3}]), add_columns=True)
    with client.create_producer(dataset, add_columns=True) as producer:
        producer.send(EVENT | {"geo": {"city": "Oslo"}})
    description = client.get_dataset(dataset)
    assert description.properties == {"cost": "decimal", "slot": "integer", "geo.city": "string"}
    assert description.event_order == ["open", "click"]
    assert client.query(dataset, Count(sum="cost")).rows[0]["sum"] == 3.5


def test_the_node_names_the_columns_of_a_load(client: Client, dataset: str) -> None:
    row = {"User ID": "ana", "Timestamp": EVENT["timestamp"], "Event Type": "click", "Ad Group": "shoes", "Cost ($)": 5}
    client.load(dataset, pd.DataFrame([row]))
    client.load(dataset, pd.DataFrame([row]), add_columns=True)
    assert client.query(dataset, Count()).rows[0]["events"] == 1
    client.load(dataset, pd.DataFrame([row | {"User ID": "ben", "$os": "iPadOS", "os": "ios"}]), add_columns=True)
    assert list(client.get_dataset(dataset).properties) == ["ad_group", "cost", "$os", "os"]
