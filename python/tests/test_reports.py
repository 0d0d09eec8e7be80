"""Reports, their links and exports, against a real node."""

import io
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pandas as pd
import pyarrow.parquet as pq
import pytest
import urllib3

from userseq import Client, Count, Dashboard, Event, RequestError, Users


@pytest.fixture(autouse=True)
def load_events(client: Client, dataset: str) -> None:
    timestamps = [datetime(2026, 11, 1, hour) for hour in (8, 9, 10)]
    events = {"user_id": "ana", "timestamp": timestamps, "event_type": "purchase", "revenue": [1.5, 2, 4], "shop": "=a"}
    client.load(dataset, pd.DataFrame(events))
    client.query(dataset, Count())


def test_a_link_serves_the_result_until_it_is_revoked(client: Client, dataset: str, node_url: str) -> None:
    client.save_report(dataset, "Revenue / shop", Count(sum="revenue", breakdown=["shop"]))
    assert client.run_report(dataset, "Revenue / shop").rows[0]["sum"] == Decimal("7.5")
    url = node_url + client.create_report_link(dataset, "Revenue / shop")
    assert [(report.owner, report.has_link) for report in client.list_reports(dataset)] == [("loopback", True)]
    table = pq.read_table(io.BytesIO(urllib3.request("GET", f"{url}&format=parquet", timeout=60).data))
    assert table.select(["shop", "events", "sum"]).to_pylist() == [{"shop": "=a", "events": 3, "sum": Decimal("7.5")}]
    client.revoke_report_link(dataset, "Revenue / shop")
    assert urllib3.request("GET", url, timeout=60).status == 401
    client.delete_report(dataset, "Revenue / shop")
    with pytest.raises(RequestError, match="does not exist"):
        client.run_report(dataset, "Revenue / shop")


def test_arguments_replace_the_values_of_parameters(client: Client, dataset: str) -> None:
    query = {
        "type": "count",
        "from": "2026-01-01",
        "events": {"where": [{"property": "revenue", "op": "in", "value": [2]}]},
    }
    client.save_report(dataset, "sales", query, parameters={"since": "/from", "amounts": "/events/where/0/value"})
    assert client.list_reports(dataset)[0].parameters["since"] == ["/from"]
    assert client.run_report(dataset, "sales").rows[0]["events"] == 1
    arguments = {"amounts": [Decimal("1.5"), 2, 4.0], "since": datetime(2026, 11, 1, 9)}
    assert client.run_report(dataset, "sales", arguments).rows[0]["events"] == 2
    with pytest.raises(ValueError, match="has no value"):
        client.run_report(dataset, "sales", {"amounts": []})


def test_a_dashboard_has_the_result_of_each_report(client: Client, dataset: str) -> None:
    client.save_report(dataset, "some", Count(events=Event("purchase")), parameters={"type": "/events/event"})
    client.save_report(dataset, "all", Count())
    client.save_dashboard(dataset, "main", ["some", "all"])
    assert client.list_dashboards(dataset) == [Dashboard("main", "loopback", ["some", "all"])]
    results = client.run_dashboard(dataset, "main", {"type": "click"})
    assert [(name, result.rows[0]["events"]) for name, result in results.items()] == [("some", 0), ("all", 3)]
    client.delete_report(dataset, "all")
    with pytest.raises(RequestError, match="'all' does not exist"):
        client.run_dashboard(dataset, "main")
    client.delete_dashboard(dataset, "main")
    assert client.list_dashboards(dataset) == []


def test_schedules_are_saved_listed_and_deleted(client: Client, dataset: str) -> None:
    schedule = client.schedule_audience(
        dataset, "buyers", Users(), every=timedelta(days=1), start=datetime(2100, 1, 1, 6), timezone="Asia/Tokyo"
    )
    assert (schedule.next_due_at, schedule.last_due_at) == (datetime(2099, 12, 31, 21, tzinfo=UTC), None)
    assert client.list_schedules(dataset) == [schedule]
    client.delete_schedule(dataset, "buyers")
    client.save_report(dataset, "sales", Count(events=Event("purchase")), parameters={"type": "/events/event"})
    with pytest.raises(RequestError, match="--allow-output"):
        client.schedule_report(dataset, "daily", "sales", "s3://logs", arguments={"type": "click"}, every="1d")
    assert client.list_schedules(dataset) == []


def test_events_are_read_by_range_matcher_and_columns(client: Client, dataset: str) -> None:
    table = client.read_events(dataset, Event("purchase"), start=datetime(2026, 11, 1, 9), columns=["revenue"])
    assert table.column_names[4:] == ["revenue"]
    assert table["revenue"].to_pylist() == [2, 4]
