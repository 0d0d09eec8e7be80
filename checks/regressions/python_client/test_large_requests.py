"""Lists of ids and filters that exceed one body or one URL."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import userseq


def load_users(client, dataset, user_ids):
    count = len(user_ids)
    columns = {"user_id": user_ids, "timestamp": ["2026-11-01"] * count, "event_type": ["click"] * count}
    client.load(dataset, pa.table({**columns, "page": user_ids, "plan": ["free"] * count}))


@pytest.mark.parametrize(
    ("user_count", "padding"), [(10_000, "x" * 123), (10_001, "x"), (2000, "é" * 300)], ids=["long", "many", "escaped"]
)
def test_erase_users_takes_more_ids_than_one_request(cluster, user_count, padding):
    client, dataset = userseq.Client(cluster.urls), f"erased_{user_count}"
    user_ids = [f"{index:05}{padding}" for index in range(user_count)]
    load_users(client, dataset, [*user_ids, "kept"])
    client.erase_users(dataset, user_ids)
    assert client.read_events(dataset)["user_id"].to_pylist() == ["kept"]


def test_export_takes_a_filter_that_exceeds_a_url(cluster):
    client, pages = userseq.Client(cluster.urls), [f"/{index}".ljust(90, "x") for index in range(1000)]
    load_users(client, "filtered", [pages[0], pages[-1], "other"])
    matcher, expected = userseq.Event(where=[userseq.Property("page").is_in(pages)]), [pages[0], pages[-1]]
    for columns in [None, ["page"]]:
        events = client.read_events("filtered", matcher, columns=columns)
        assert (sorted(events["page"].to_pylist()), "plan" in events.column_names) == (expected, columns is None)
    matcher_json = json.dumps({"where": [{"property": "page", "op": "in", "value": pages}]})
    directory = cluster.directory / "filtered"
    cluster.run_checked_command("export", "filtered", directory, "--events", matcher_json)
    assert sorted(pq.read_table(directory)["page"].to_pylist()) == expected
    status, reply = cluster.request("POST", "/v1/datasets/filtered/export?columns=page", {"columns": "plan"})
    assert (status, reply["error"]["message"]) == (400, "columns is both in the URL and in the body")
