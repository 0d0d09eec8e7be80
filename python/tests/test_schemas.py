"""Datasets that gain columns, against a real node."""

import subprocess
from datetime import UTC, datetime
from pathlib import Path

import pandas as pd
import pytest
from conftest import BINARY

from userseq import Client, Count, RequestError

EVENT = {"user_id": "ana", "timestamp": datetime(2026, 11, 1, tzinfo=UTC), "event_type": "click"}


def test_new_columns_are_added_only_on_request_and_with_valid_rows(client: Client, dataset: str) -> None:
    client.load(dataset, pd.DataFrame([EVENT]), event_order=["open", "click"])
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


@pytest.mark.parametrize("user_column", ["User ID", "user_id"])
def test_a_load_names_properties_as_the_command_line_does(
    client: Client, node_url: str, dataset: str, tmp_path: Path, user_column: str
) -> None:
    names = ["Ad Group", "XMLHttp2Request", "$os", "Cost (€)", "utmURL", "A1B2c", "Größe", "%", "Geo.CityName", "ABc"]
    frame = pd.DataFrame([EVENT | dict.fromkeys(names, "text")]).rename(columns={"user_id": user_column})
    frame.to_parquet(tmp_path / "day.parquet")
    subprocess.run([BINARY, "load", f"{dataset}_file", tmp_path / "day.parquet", "--url", node_url], check=True)
    expected = client.get_dataset(f"{dataset}_file").properties
    client.load(dataset, frame)
    client.load(dataset, frame.rename(columns={"Ad Group": "adgroup"}), add_columns=True)
    assert client.get_dataset(dataset).properties == expected
