"""Declared keys, where the writes have different columns."""

import csv

import pytest

from support.kafka_broker import count_events


def format_click(**values):
    row = {"user_id": "ann", "timestamp": "2026-03-01T10:00:00Z", "event_type": "click"} | values
    return f"{','.join(row)}\n{','.join(map(str, row.values()))}\n"


def write_click(cluster, **values):
    return cluster.write_file("_".join(["click", *values]), format_click(**values))


def send_click(cluster, **values):
    status, reply = cluster.request(
        "POST", "/v1/datasets/ads/events", format_click(**values), {"Content-Type": "text/csv"}
    )
    assert status in (200, 409), reply
    return reply


def check_rows(cluster, names, expected):
    assert count_events(cluster) == len(expected)
    lines = cluster.request("GET", "/v1/datasets/ads/export?format=csv")[1].decode().splitlines()
    assert sorted([row[name] for name in names] for row in csv.DictReader(lines)) == expected


@pytest.fixture(autouse=True)
def create_dataset(cluster):
    cluster.run_checked_command("dataset", "put", "ads", "auction=integer", "revenue=integer", "campaign=string")


@pytest.mark.parametrize(
    ("loaded", "live"),
    [
        ({}, {"auction": 1}),
        ({"event_id": "e"}, {"event_id": "e", "auction": 1}),
        ({"event_id": "e", "auction": 1}, {"event_id": "e"}),
    ],
)
def test_first_batch_after_key_declaration_adds_nothing_or_is_refused(cluster, loaded, live):
    cluster.run_checked_command("load", "ads", write_click(cluster, **loaded))
    cluster.run_checked_command("dataset", "put", "ads", "--key", "auction")
    reply = send_click(cluster, **live)
    assert count_events(cluster) == 1, reply


@pytest.mark.parametrize("order", [1, -1])
def test_live_copies_with_one_event_id_count_once_if_only_one_has_the_key(cluster, order):
    cluster.run_checked_command("dataset", "put", "ads", "--key", "auction")
    for revenue, values in enumerate([{}, {"auction": 1}][::order]):
        assert "sequence" in send_click(cluster, event_id="e", revenue=revenue, **values)
    check_rows(cluster, ["event_id", "revenue"], [["e", "0"]])


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("is_one_load", [False, True])
def test_loaded_copies_with_one_event_id_are_refused_if_only_one_has_the_key(cluster, order, is_one_load):
    cluster.run_checked_command("dataset", "put", "ads", "--key", "auction", "--append")
    paths = [write_click(cluster, event_id="e"), write_click(cluster, event_id="e", auction=1)][::order]
    if not is_one_load:
        cluster.run_checked_command("load", "ads", paths.pop())
    assert "only one has a value for the key" in cluster.run_command("load", "ads", *paths).stderr
    assert count_events(cluster) == (not is_one_load)


def get_identity(cluster, dataset="ads"):
    return cluster.request("GET", f"/v1/datasets/{dataset}")[1].get("identity", {"key": [], "append": False})


def test_refused_load_declares_nothing(cluster):
    send_click(cluster)
    result = cluster.run_command("load", "ads", write_click(cluster, auction=1), "--key", "auction")
    assert "nothing was committed" in result.stderr
    paths = [cluster.write_file(f"{revenue}.csv", format_click(auction=1, revenue=revenue)) for revenue in (1, 2)]
    assert cluster.run_command("load", "ads", *paths, "--key", "auction", "--append").returncode == 1
    assert get_identity(cluster) == {"key": [], "append": False}


def test_load_is_refused_if_its_key_would_merge_stored_events(cluster):
    for event_id in "ef":
        send_click(cluster, event_id=event_id, auction=1)
    assert (
        "would merge" in cluster.run_command("load", "ads", write_click(cluster, auction=1), "--key", "auction").stderr
    )
    assert (get_identity(cluster)["key"], count_events(cluster)) == ([], 2)


def test_load_by_key_keeps_event_id_that_file_lacks(cluster):
    send_click(cluster, event_id="e", auction=1)
    cluster.run_checked_command("load", "ads", write_click(cluster, auction=1, revenue=7), "--key", "auction")
    check_rows(cluster, ["event_id", "revenue"], [["e", "7"]])
    assert get_identity(cluster)["key"] == ["auction"]


def test_export_creates_dataset_with_its_declarations(cluster):
    cluster.run_checked_command("load", "ads", write_click(cluster, auction=1), "--key", "auction", "--append")
    for dataset, options, expected in [("all", [], ["auction"]), ("part", ["--columns", "revenue"], [])]:
        cluster.run_checked_command("export", "ads", cluster.directory / dataset, *options)
        cluster.run_checked_command("load", dataset, cluster.directory / dataset)
        assert get_identity(cluster, dataset) == {"key": expected, "append": bool(expected)}
