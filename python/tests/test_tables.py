"""Tables, audiences and the query options that derive values, against a real node."""

from datetime import UTC, datetime, timedelta
from typing import Any

import pandas as pd
import pytest
import urllib3

from userseq import (
    Buckets,
    Client,
    Count,
    Event,
    Extract,
    Funnel,
    Property,
    RequestError,
    Sample,
    Table,
    UserFilter,
    Users,
)


@pytest.fixture(autouse=True)
def load_events(client: Client, dataset: str) -> None:
    now = datetime.now(UTC)
    events = {
        "user_id": ["ana", "ana", "ben", "ben", "cho"],
        "timestamp": [now - timedelta(days=day_count) for day_count in (20, 2, 3, 2, 1)],
        "event_type": ["click", "purchase", "click", "click", "click"],
        "campaign": [1, 1, 2, 3, 4],
    }
    client.load(dataset, pd.DataFrame(events))


def count_users(client: Client, dataset: str, group: str, **options: Any) -> dict[Any, int]:
    return {row["group"][0]: row["users"] for row in client.query(dataset, Count(breakdown=[group], **options)).rows}


def test_a_lookup_table_gives_reach_per_advertiser(client: Client, dataset: str) -> None:
    frame = pd.DataFrame({"campaign": [1, 2, 3], "advertiser": ["acme", "acme", "acme ltd"]})
    assert client.put_table(dataset, "campaigns", frame, key="campaign") == 3
    assert count_users(client, dataset, "campaigns.advertiser") == {"acme": 2, "acme ltd": 1, None: 1}
    computed = [Extract("brand", "campaigns.advertiser", r"^\w+")]
    assert count_users(client, dataset, "brand", computed=computed) == {"acme": 2, None: 1}
    assert client.list_tables(dataset) == [Table("campaigns", "campaign", {"advertiser": "string"}, 3, "loopback")]
    assert client.read_table(dataset, "campaigns").sort_by("campaign")["campaign"].to_pylist() == ["1", "2", "3"]
    with pytest.raises(RequestError, match="repeat the key"):
        client.put_table(dataset, "campaigns", frame.assign(campaign=1), key="campaign")
    client.drop_table(dataset, "campaigns")
    assert client.list_tables(dataset) == []


def test_one_request_puts_a_table(client: Client, dataset: str, node_url: str) -> None:
    url = f"{node_url}/v1/datasets/{dataset}/tables/kinds?key=event_type"
    commit = urllib3.request("PUT", url, body="event_type;is_paid\nclick;true\n", timeout=60).json()
    assert count_users(client, dataset, "kinds.is_paid", min_snapshot=commit["sequence"]) == {True: 3, None: 1}


def test_audiences_are_saved_imported_and_read(client: Client, dataset: str) -> None:
    assert client.save_audience(dataset, "buyers", Users(Event("purchase"))) == 1
    drop_outs = Funnel([Event("click"), Event("purchase")], sample=Sample("/users/0", rows=[{}], minus="/users/1"))
    assert client.save_audience(dataset, "lost", drop_outs) == 2
    assert sorted(client.read_table(dataset, "lost")["user_id"].to_pylist()) == ["ben", "cho"]
    client.put_table(dataset, "vips", pd.DataFrame({"user_id": ["ben", "dan"]}), key="user_id")
    filters = [UserFilter(audience="lost")]
    assert count_users(client, dataset, "vips.is_member", user_filters=filters) == {True: 1, False: 1}


def test_alternatives_own_ranges_and_relative_times(client: Client, dataset: str) -> None:
    events = Event(any=[Event("purchase"), Event(where=[Property("campaign").ge(3)])])
    computed = [Buckets("band", "campaign", [2, 4])]
    assert count_users(client, dataset, "band", events=events, computed=computed) == {"< 2": 1, "[2, 4)": 1, ">= 4": 1}
    new_users = [UserFilter(to="today-7d", max_count=0)]
    assert count_users(client, dataset, "event_type", from_="today-7d", user_filters=new_users) == {"click": 2}
