"""Identity declarations and parse settings, against a real node."""

from typing import Any

import pyarrow as pa
import pytest

from userseq import Client, Count, DeliveryError, RequestError, _frames

CLICK = {"user_id": 7, "timestamp": "2024-03-01T10:00:00Z", "event_type": "click"}
FEED = [CLICK | {"auction": auction} for auction in ["a", "b"]]
NIGHTLY_FRAME = pa.Table.from_pylist([event | {"cost": 5} for event in FEED])


def send_feed(client: Client, dataset: str) -> int | None:
    with client.create_producer(dataset) as producer:
        for event in FEED:
            producer.send(event)
        return producer.flush()


def query_totals(client: Client, dataset: str, min_snapshot: int | None = None) -> tuple[int, Any]:
    row = client.query(dataset, Count(sum="cost", min_snapshot=min_snapshot)).rows[0]
    return row["events"], row["sum"]


@pytest.mark.parametrize(("declaration", "expected_count"), [({"key": "auction"}, 2), ({"append": True}, 4)])
def test_a_load_that_overlaps_a_producer_needs_a_declaration(
    client: Client, dataset: str, declaration: dict[str, Any], expected_count: int
) -> None:
    client.put_dataset(dataset, {"auction": "string", "cost": "integer"})
    sequence = send_feed(client, dataset)
    with pytest.raises(RequestError, match="ambiguous_identity"):
        client.load(dataset, NIGHTLY_FRAME)
    assert query_totals(client, dataset, sequence) == (2, 0)
    description = client.declare_identity(dataset, **declaration)
    assert (description.key, description.append) == ((["auction"], False) if "key" in declaration else ([], True))
    client.load(dataset, NIGHTLY_FRAME)
    assert query_totals(client, dataset) == (expected_count, 10)


def test_a_producer_after_a_load_is_refused_or_matched_by_its_key(client: Client, dataset: str) -> None:
    client.load(dataset, NIGHTLY_FRAME)
    with pytest.raises(DeliveryError, match="ambiguous_identity"):
        send_feed(client, dataset)
    client.load(keyed_dataset := f"{dataset}_keyed", NIGHTLY_FRAME, key=["auction"])
    assert query_totals(client, keyed_dataset, send_feed(client, keyed_dataset)) == (2, 10)


@pytest.mark.parametrize("method", ["load", "ingest"])
def test_the_same_frame_twice_adds_nothing(client: Client, dataset: str, method: str) -> None:
    client.put_dataset(dataset, {"auction": "string", "cost": "integer"})
    for _ in range(2):
        getattr(client, method)(dataset, NIGHTLY_FRAME)
    assert query_totals(client, dataset) == (2, 10)


def test_generated_ids_let_a_load_correct_exported_events(client: Client, dataset: str) -> None:
    client.load(dataset, NIGHTLY_FRAME)
    events = client.read_events(dataset, generated_ids=True)
    client.load(dataset, events.drop_columns("cost").append_column("cost", [[1, 2]]))
    assert query_totals(client, dataset) == (2, 3)


def test_an_option_is_stored_and_overrides_the_stored_setting(client: Client, dataset: str) -> None:
    def create_frame(event_id: int) -> pa.Table:
        return pa.Table.from_pylist([CLICK | {"event_id": event_id, "cost": "1.500"}])

    client.put_dataset(dataset, {"cost": "decimal"})
    client.load(dataset, create_frame(1), decimal_separator="comma")
    assert client.get_dataset(dataset).parse_settings["decimal_separator"] == "comma"
    client.ingest(dataset, create_frame(2))
    client.ingest(dataset, create_frame(3), decimal_separator="point")
    assert client.update_parse_settings(dataset, {"decimal_separator": "point"}) == client.get_dataset(dataset)
    client.ingest(dataset, create_frame(4))
    assert query_totals(client, dataset) == (4, 3003)
    with pytest.raises(TypeError, match="decimal_sep"):
        client.ingest(dataset, create_frame(5), decimal_sep="comma")  # type: ignore[call-arg]


def test_all_slices_of_a_frame_decide_its_types(client: Client, dataset: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_frames, "MAX_SLICE_ROW_COUNT", 300)
    frame = pa.Table.from_pylist([CLICK] * 600).append_column("cost", [[None] * 599 + [1.5]])
    client.load(dataset, frame.append_column("hash", pa.array([1] * 599 + [2**63], pa.uint64())))
    assert client.get_dataset(dataset).properties == {"cost": "decimal", "hash": "string"}
