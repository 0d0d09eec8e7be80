"""Loads that are empty, interrupted, repeated or cut into slices, against a real node."""

from typing import Any

import pandas as pd
import pyarrow as pa
import pytest

from userseq import Client, Count, RequestError, UnavailableError, _frames

CLICKS = pd.DataFrame({"user_id": ["ana", "ben"], "timestamp": "2024-03-01T10:00:00Z", "event_type": "click"})
DAY = ("2024-03-01", "2024-03-02")


def count_events(client: Client, dataset: str) -> int:
    return int(client.query(dataset, Count()).rows[0]["events"])


def raise_after_request(monkeypatch: pytest.MonkeyPatch, path_suffix: str, error: BaseException) -> None:
    """Raise `error` once, in place of the reply to the next request whose path ends with `path_suffix`."""
    send_request, errors = Client._request, [error]

    def send_and_raise(client: Client, method: str, path: str, *arguments: Any, **options: Any) -> dict[str, Any]:
        reply = send_request(client, method, path, *arguments, **options)
        if path.endswith(path_suffix) and errors:
            raise errors.pop()
        return reply

    monkeypatch.setattr(Client, "_request", send_and_raise)


def test_a_frame_without_columns_replaces_nothing(client: Client, dataset: str) -> None:
    client.load(dataset, CLICKS)
    client.put_table(dataset, "buyers", CLICKS[["user_id"]], key="user_id")
    structs = [pa.table({"record": [{}]}), pa.table({"record": [{"fields": {}}]})[:0]]
    for frame in [pd.DataFrame([]), pd.DataFrame(index=["a", "b"]), *structs]:
        with pytest.raises(ValueError, match="no columns"):
            client.put_table(dataset, "buyers", frame, key="user_id")
        with pytest.raises(ValueError, match="no columns"):
            client.load(dataset, frame, replace_range=DAY)
    assert client.load(dataset, pd.DataFrame([])).event_count == 0
    assert (client.list_tables(dataset)[0].row_count, count_events(client, dataset)) == (2, 2)
    client.load(dataset, CLICKS[:0], replace_range=DAY)
    assert count_events(client, dataset) == 0


@pytest.mark.parametrize(
    ("path_suffix", "error_type", "key"),
    [
        ("/loads", KeyboardInterrupt, None),
        ("/slices/0", KeyboardInterrupt, "monday"),
        ("/slices/0", MemoryError, None),
        ("/parts/0", UnavailableError, None),
    ],
)
def test_an_interrupted_load_removes_its_dataset(
    client: Client, dataset: str, monkeypatch: pytest.MonkeyPatch, path_suffix: str, error_type: Any, key: str | None
) -> None:
    raise_after_request(monkeypatch, path_suffix, error_type())
    with pytest.raises(error_type):
        client.load(dataset, CLICKS, idempotency_key=key)
    assert dataset not in [other.name for other in client.list_datasets()]


def test_a_keyed_load_resumes_after_an_outage(client: Client, dataset: str, monkeypatch: pytest.MonkeyPatch) -> None:
    raise_after_request(monkeypatch, "/parts/0", UnavailableError())
    with pytest.raises(UnavailableError):
        client.load(dataset, CLICKS, idempotency_key="monday")
    raise_after_request(monkeypatch, "/slices/0", AssertionError("the part was sent again"))
    assert client.load(dataset, CLICKS, idempotency_key="monday").event_count == 2


def test_a_key_accepts_an_equal_frame(client: Client, dataset: str) -> None:
    frame = CLICKS.assign(age=pd.array([30, -1], dtype="Int64"))
    frame.loc[1, "age"] = pd.NA
    commit = client.load(dataset, frame, idempotency_key="monday")
    equal_frame = CLICKS.assign(age=pd.array([30, None], dtype="Int64"))
    assert client.load(dataset, equal_frame, idempotency_key="monday") == commit


def create_purchases(first_revenue: str, last_revenue: str) -> pa.Table:
    """Return a table whose halves each have one revenue."""
    revenues = [first_revenue, *[None] * 598, last_revenue]
    return pa.table({"user_id": range(600), "timestamp": [10**9] * 600, "event_type": ["buy"] * 600, "cost": revenues})


def test_all_slices_of_a_frame_settle_a_number(client: Client, dataset: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_frames, "MAX_SLICE_ROW_COUNT", 300)
    cases = [
        (("1.250", "2.500,00"), 3750),
        (("2.500,00", "1.250"), 3750),
        (("1,250", "2.00"), 1252),
        (("1.250", "2.75"), 4),
    ]
    for index, (revenues, expected_sum) in enumerate([*cases, (("1,25", "2.500,75"), 2502)]):
        client.put_dataset(name := f"{dataset}_{index}", {"cost": "decimal"})
        client.load(name, create_purchases(*revenues))
        assert client.query(name, Count(sum="cost")).rows[0]["sum"] == expected_sum


def test_slices_do_not_read_a_number_in_two_ways(client: Client, dataset: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_frames, "MAX_SLICE_ROW_COUNT", 300)
    client.put_dataset(dataset, {"cost": "decimal"})
    for revenues in [("1.25", "2.500,75"), ("2.500,75", "1.25"), ("1.250", "2,500"), ("2,500", "1.250")]:
        with pytest.raises(RequestError, match="separator"):
            client.load(dataset, create_purchases(*revenues))
    assert count_events(client, dataset) == 0
    client.update_parse_settings(dataset, {"decimal_separator": "point"})
    client.load(dataset, create_purchases("1.250", "2,500"))
    assert client.query(dataset, Count(sum="cost")).rows[0]["sum"] == 2501.25
