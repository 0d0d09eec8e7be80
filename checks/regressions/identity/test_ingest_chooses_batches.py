"""`ingest FILE` is one commit: a live batch if it is small and ids decide which of its rows are new, and otherwise a load."""

import json

import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,event_id,auction\n"
# Each row has an `event_id` and an `auction`, which is the key.
ONLY_ID, ONLY_KEY, BOTH_IDS, NO_ID = "e{0},", ",a{0}", "both{0},both{0}", ","


def format_clicks(user_id, rows):
    lines = (f"{user_id},2026-11-01T10:00:00Z,click,{row.format(index)}\n" for index, row in enumerate(rows))
    return HEADER + "".join(lines)


def write_clicks(cluster, command, user_id, rows):
    cluster.run_checked_command(command, "ads", cluster.write_file("clicks.csv", format_clicks(user_id, rows)))


def count_loads(cluster):
    return len(cluster.request("GET", "/v1/datasets/ads/loads")[1]["loads"])


@pytest.fixture(autouse=True)
def keyed_dataset(cluster):
    cluster.run_checked_command("dataset", "put", "ads", "auction=string", "--key", "auction")


@pytest.mark.parametrize(
    ("stored_rows", "rows", "is_load"),
    [
        ([BOTH_IDS, ONLY_ID], [BOTH_IDS, ONLY_ID], False),
        ([BOTH_IDS, ONLY_KEY], [BOTH_IDS, ONLY_KEY], False),
        ([BOTH_IDS], [ONLY_KEY, ONLY_ID], True),
        ([BOTH_IDS], [ONLY_ID, NO_ID], True),
        ([ONLY_KEY], [ONLY_ID], True),
        ([NO_ID], [BOTH_IDS], True),
    ],
)
def test_file_is_load_only_if_ids_are_ambiguous(cluster, stored_rows, rows, is_load):
    write_clicks(cluster, "load", "ana", stored_rows)
    write_clicks(cluster, "ingest", "ben", rows)
    assert (count_loads(cluster), count_events(cluster)) == (1 + is_load, len(stored_rows + rows))


def test_ties_with_event_ids_in_distant_batches_all_count(cluster):
    """The ties of each user have equal values, and the views between them exceed a live batch. Each file is sent twice."""
    view_count = 150_000
    for user_id in ["ana", "ben", "ana", "ben"]:
        header, first_click, *other_clicks = format_clicks(user_id, [BOTH_IDS, ONLY_ID, BOTH_IDS]).splitlines(True)
        views = [f"{user_id}{index},2026-11-01T10:00:00Z,view,{index},\n" for index in range(view_count)]
        path = cluster.write_file("clicks.csv", "".join([header, other_clicks[0], *views, first_click, *other_clicks]))
        summary = json.loads(cluster.run_checked_command("ingest", "ads", path, "--format", "json").stdout)
        assert summary["batch_count"] == 1
    assert count_events(cluster) == 2 * (view_count + 3)


def test_batch_of_file_is_refused_beside_rows_without_ids(cluster):
    """The command then sends a load."""
    write_clicks(cluster, "ingest", "ana", [NO_ID])
    status, reply = cluster.request(
        "POST",
        "/v1/datasets/ads/events",
        format_clicks("ana", [ONLY_ID]),
        {"Content-Type": "text/csv", "Userseq-Files": "{}"},
    )
    assert (status, reply["error"]["code"], count_events(cluster)) == (409, "ambiguous_identity", 1)


def test_invalid_last_row_stops_file_before_its_first_batch(cluster):
    content = format_clicks("ana", [ONLY_ID] * 300_000) + "ana,yesterday,click,last,\n"
    assert "yesterday" in cluster.run_command("ingest", "ads", cluster.write_file("clicks.csv", content)).stderr
    assert count_events(cluster) == 0


@pytest.mark.parametrize("last_row", [ONLY_ID, NO_ID])
def test_rejected_row_is_listed_once(cluster, last_row):
    content = format_clicks("ana", [ONLY_ID, last_row]).replace("2026-11-01T10:00:00Z", "yesterday", 1)
    output_path = cluster.directory / "rejected.json"
    path = cluster.write_file("clicks.csv", content)
    result = cluster.run_checked_command("ingest", "ads", path, "--rejected-rows", output_path)
    assert "skipped 1 invalid rows" in result.stderr
    assert (len(output_path.read_text().splitlines()), count_events(cluster)) == (1, 1)


def test_refusal_of_known_file_names_option_of_ingest(cluster):
    path = cluster.write_file("clicks.csv", HEADER + "ana,2026-11-01 10:00:00,click,,\n")
    cluster.run_checked_command("ingest", "ads", path)
    result = cluster.run_command("ingest", "ads", path, "--timezone", "Asia/Tokyo")
    assert "--allow-reread" in result.stderr and count_events(cluster) == 1, result.stderr
    cluster.run_checked_command("ingest", "ads", path, "--timezone", "Asia/Tokyo", "--allow-reread")
    assert count_events(cluster) == 2


def test_file_with_more_intervals_than_history_holds_is_accepted(cluster):
    """The history joins the two nearest of 33 intervals. Here a stored row without an id lies between them."""

    def format_row(hour, event_id):
        return f"ana,{1793491200 + 3600 * hour},click,{event_id},\n"

    cluster.run_checked_command("load", "ads", cluster.write_file("old.csv", HEADER + format_row(2, "")))
    hours = [0, 4, *range(100, 4100, 100)]
    path = cluster.write_file("new.csv", HEADER + "".join(format_row(hour, "e1") for hour in hours))
    for _ in range(2):
        cluster.run_checked_command("ingest", "ads", path)
        assert count_events(cluster) == 1 + len(hours)


@pytest.mark.parametrize("client_name", ["command_line", "http"])
def test_refused_write_adds_no_column(cluster, client_name):
    write_clicks(cluster, "load", "ana", [NO_ID])
    content = "user_id,timestamp,event_type,event_id,cost\nana,2026-11-01T10:00:00Z,click,e1,5\n"
    if client_name == "http":
        headers = {"Content-Type": "text/csv"}
        assert cluster.request("POST", "/v1/datasets/ads/events?add_columns=true", content, headers)[0] == 409
    else:
        result = cluster.run_command("ingest", "ads", cluster.write_file("costs.csv", content), "--add-columns")
        assert "may duplicate stored events" in result.stderr, result.stderr
    assert "cost" not in json.dumps(cluster.request("GET", "/v1/datasets/ads")[1])


def test_batch_has_generated_ids_of_load(cluster):
    """With `append`, only those ids show that a file which is read without its key repeats the stored events."""
    cluster.declare_append("ads")
    path = cluster.write_file("clicks.csv", format_clicks("ana", [ONLY_KEY] * 3))
    cluster.run_checked_command("dataset", "put", "loaded", "auction=string", "--key", "auction")
    cluster.run_checked_command("load", "loaded", path)
    cluster.run_checked_command("ingest", "ads", path)
    assert (count_events(cluster), count_loads(cluster)) == (3, 0)
    assert cluster.query("loaded", {"type": "count"})[0] == 200
    exports = [
        cluster.request("GET", f"/v1/datasets/{name}/export?format=csv&generated_ids=true")
        for name in ["ads", "loaded"]
    ]
    assert exports[0] == exports[1] and exports[0][0] == 200
    assert "may count twice" in cluster.run_command("load", "ads", path, "--rename", "auction=").stderr


def test_load_and_feed_with_event_ids_are_both_accepted(cluster):
    write_clicks(cluster, "load", "ana", [BOTH_IDS, ONLY_ID])
    cluster.run_checked_command("ingest", "ads", input=format_clicks("ben", [BOTH_IDS, ONLY_ID]))
    write_clicks(cluster, "load", "cai", [BOTH_IDS, ONLY_ID])
    assert count_events(cluster) == 6


@pytest.mark.parametrize("rows", [(BOTH_IDS, ONLY_ID), (ONLY_ID, BOTH_IDS)])
@pytest.mark.parametrize(("command", "view_count"), [("load", 0), ("ingest", 0), ("ingest", 200_000)])
def test_tie_with_other_event_id_is_added_if_only_one_has_key(cluster, command, view_count, rows):
    write_clicks(cluster, "load", "ana", rows[:1])
    views = "".join(f"user{index},2026-11-01T10:00:00Z,view,1,\n" for index in range(view_count))
    cluster.run_checked_command(command, "ads", cluster.write_file("more.csv", format_clicks("ana", rows[1:]) + views))
    assert count_events(cluster) == 2 + view_count
