"""`ingest FILE` sends live batches if ids decide which of its rows are new, and otherwise commits one load."""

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
        assert summary["batch_count"] > 1
    assert count_events(cluster) == 2 * (view_count + 3)


def test_batch_of_file_is_refused_beside_rows_without_ids(cluster):
    """The command has chosen batches before those rows arrived."""
    write_clicks(cluster, "ingest", "ana", [NO_ID])
    status, reply = cluster.request(
        "POST", "/v1/datasets/ads/events?from_file=true", format_clicks("ana", [ONLY_ID]), {"Content-Type": "text/csv"}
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


def test_refusal_of_known_file_names_command_that_has_option(cluster):
    path = cluster.write_file("clicks.csv", HEADER + "ana,2026-11-01 10:00:00,click,,\n")
    cluster.run_checked_command("ingest", "ads", path)
    result = cluster.run_command("ingest", "ads", path, "--timezone", "Asia/Tokyo")
    assert "`userseq load --allow-reread`" in result.stderr, result.stderr


def test_load_and_feed_with_event_ids_are_both_accepted(cluster):
    write_clicks(cluster, "load", "ana", [BOTH_IDS, ONLY_ID])
    cluster.run_checked_command("ingest", "ads", input=format_clicks("ben", [BOTH_IDS, ONLY_ID]))
    write_clicks(cluster, "load", "cai", [BOTH_IDS, ONLY_ID])
    assert count_events(cluster) == 6
